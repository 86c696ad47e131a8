//! The state of all drives, and the calls that need no I/O.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::first_child::FirstChild;
use kvfence_core::location::Placement;
use kvfence_core::time::Timestamp;

use super::admission::{Admission, AdmissionMode};
use super::config::{Config, ConfigError, ENTRY_BYTES, PARTITION_BYTES};
use super::drive::Drive;
use super::ended_copies::{EndCause, EndedCopy};
use super::health::DriveHealth;
use super::index::{Index, Stage};
use super::retention::Retention;
use super::secrets::KeyMemory;
use super::statistics::{Counters, TenantUsage};
use crate::block::{AgeOrigin, BlockInfo, BlockName, Confirmation, TenantLimits};

/// The most entries that one call removes, so that the caller's lock is held for a bounded time.
pub(super) const MAX_REMOVALS_PER_CALL: usize = 512;

/// The most ended copies that wait for the host. Further ones are not reported.
const MAX_ENDED_COPY_COUNT: usize = 16_384;

/// A block that has a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    /// The block's commit.
    pub info: BlockInfo,
    /// The drive that has the record.
    pub drive_index: usize,
    /// Whether that drive is healthy. Otherwise the block cannot be read now, but its age still counts.
    pub is_readable: bool,
    /// Whether the write has ended. Otherwise the block has left memory during it, and may still be lost.
    pub is_written: bool,
}

/// The index and the queues of all drives. The [module](super) describes the order of calls.
pub struct DiskState {
    pub(super) config: Config,
    pub(super) index: Index,
    pub(super) drives: Vec<Drive>,
    pub(super) admission: Admission,
    /// What remains of [`Config::first_fill_bytes`].
    pub(super) first_fill_bytes: u64,
    pub(super) retention: Retention,
    pub(super) counters: Counters,
    /// Whether a full drive or index has cost a record other than a moved one since the state was created.
    pub(super) has_evicted: bool,
    /// The end of [`Config::restart_timeout`] after the last moved record, until [`Self::check_health`] sees it pass.
    pub(super) return_deadline: Option<Timestamp>,
    /// See [`Self::get_lost_copy_count`].
    pub(super) lost_copy_count: u64,
    /// See [`Self::take_late_record_count`].
    pub(super) late_record_count: u64,
    pub(super) ended_copies: VecDeque<EndedCopy>,
    /// The partition at which the maintenance continues.
    pub(super) maintenance_cursor: usize,
    pub(super) is_writable: bool,
}

impl DiskState {
    /// Creates the state of empty drives.
    ///
    /// # Panics
    /// If `key_memory` is smaller than [`Config::count_key_bytes`].
    pub fn new(config: Config, key_memory: KeyMemory, now: Timestamp) -> Result<Self, ConfigError> {
        config.validate()?;
        Ok(Self {
            index: Index::new(&config, key_memory),
            drives: config.drives.iter().copied().map(Drive::new).collect(),
            admission: Admission::new(&config, now),
            first_fill_bytes: config.first_fill_bytes,
            retention: Retention::new(&config),
            counters: Counters::default(),
            has_evicted: false,
            return_deadline: None,
            lost_copy_count: 0,
            late_record_count: 0,
            ended_copies: VecDeque::new(),
            maintenance_cursor: 0,
            is_writable: true,
            config,
        })
    }

    /// Returns the block's record, unless it is purged, expired, or unwritten and in memory. This is not a use.
    pub fn probe(&self, name: BlockName, limits: TenantLimits) -> Option<Probe> {
        let entry = self.index.get(self.find_record(name, limits)?);
        let drive_index = usize::from(entry.drive_index);
        let (is_readable, is_written) = (self.drives[drive_index].is_healthy(), entry.stage == Stage::Stored);
        Some(Probe { info: entry.info, drive_index, is_readable, is_written })
    }

    /// Records that a restore or a put named the block, wherever it is and also if it is absent. Reclamation keeps
    /// used records, and admission learns from the uses that memory missed.
    pub fn record_use(&mut self, name: BlockName, is_in_memory: bool) {
        self.admission.record_use(name, is_in_memory);
        if let Some(slot) = self.index.find(name) {
            let record_bytes = self.index.count_record_bytes(slot);
            let entry = self.index.get_mut(slot);
            let log = &mut self.drives[usize::from(entry.drive_index)].log;
            if entry.stage == Stage::Stored {
                let idle_segment_count = log.sequence - entry.last_use.max(log.get_sequence(entry.offset));
                self.retention.record_use(&name.namespace.tenant, record_bytes, idle_segment_count, log);
            }
            entry.last_use = log.sequence;
            if entry.is_moved && self.return_deadline.is_none() {
                log.update_record(&mut self.index, slot, |index| index.get_mut(slot).is_moved = false);
            }
        }
    }

    /// Makes the block's entry, written or not, at least as old as `age_origin` says.
    pub fn raise_age(&mut self, name: BlockName, age_origin: AgeOrigin) {
        if let Some(slot) = self.index.find(name) {
            self.index.raise_age(slot, age_origin);
        }
    }

    /// Sets the first child of the block's entry, written or not.
    pub fn set_first_child(&mut self, name: BlockName, first_child: FirstChild) {
        if let Some(slot) = self.index.find(name) {
            self.index.get_mut(slot).info.first_child = first_child;
        }
    }

    /// Sets the placement of the block's entry, written or not, and clears its confirmation.
    pub fn set_placement(&mut self, name: BlockName, placement: Placement) {
        if let Some(slot) = self.index.find(name) {
            self.index.get_mut(slot).info.placement = placement;
            self.confirm_entry(slot, Confirmation::None);
        }
    }

    /// Removes the block's entry, written or not, and overwrites its key. Returns whether it had one.
    pub fn remove(&mut self, name: BlockName) -> bool {
        self.index.find(name).map(|slot| self.remove_entry(slot)).is_some()
    }

    /// Makes the blocks of `tenant`, or of one of its model versions, unreadable at once, also for the jobs in
    /// flight. Returns their number. It visits no block: [`Self::run_maintenance`] overwrites the keys.
    pub fn purge(&mut self, tenant: &str, model_version: Option<&str>) -> u64 {
        self.index.purge(tenant, model_version)
    }

    /// Returns the number of blocks that [`Self::purge`] would cover and that the host's memory lacks.
    pub fn count_evicted_blocks(&self, tenant: &str, model_version: Option<&str>) -> u64 {
        self.index.count_evicted(tenant, model_version)
    }

    /// Purges every tenant and overwrites every key, in one call.
    pub fn clear(&mut self) {
        self.index.erase_all();
    }

    /// Refuses all later offers and starts no further write. Reads continue.
    pub fn stop_writes(&mut self) {
        self.is_writable = false;
    }

    /// Combines [`Self::stop_writes`] and [`Self::clear`].
    pub fn close(&mut self) {
        self.stop_writes();
        self.clear();
    }

    /// Returns how long a further read of `tenant` with `rank` would wait for the drive, at its recent rate.
    pub fn estimate_read_wait(
        &self,
        drive_index: usize,
        tenant: &str,
        rank: u32,
        now: Timestamp,
    ) -> Duration {
        let drive = &self.drives[drive_index];
        drive.read_meter.estimate_wait(drive.reads.count_bytes_ahead(tenant, rank), now)
    }

    /// Returns the parameters.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Returns the totals.
    pub fn get_counters(&self) -> Counters {
        self.counters
    }

    /// Returns a drive's health at the last [`Self::check_health`] or finished job.
    pub fn get_drive_health(&self, drive_index: usize) -> DriveHealth {
        self.drives[drive_index].monitor.health
    }

    /// Returns which of the tenant's blocks are written.
    pub fn get_admission_mode(&self, tenant: &str) -> AdmissionMode {
        self.admission.get_mode(tenant)
    }

    /// Returns the tenants that have entries, by name.
    pub fn list_tenants(&self) -> Vec<(Arc<str>, TenantUsage)> {
        self.index.iter_tenants().map(|(name, usage)| (name.clone(), usage)).collect()
    }

    /// Returns the number of entries, including purged ones whose keys are not yet overwritten.
    pub fn count_entries(&self) -> usize {
        self.index.count_entries()
    }

    /// Returns the memory that is charged against [`Config::index_bytes`].
    pub fn count_index_bytes(&self) -> u64 {
        self.index.count_memory_bytes()
    }

    pub(super) fn find_record(&self, name: BlockName, limits: TenantLimits) -> Option<u32> {
        self.index.find(name).filter(|&slot| {
            let entry = self.index.get(slot);
            (entry.stage == Stage::Stored || entry.is_evicted) && !limits.is_expired(entry.info.age_origin)
        })
    }

    /// The only way in which an entry ends.
    pub(super) fn remove_entry(&mut self, slot: u32) {
        let entry = self.index.get(slot);
        let drive_index = usize::from(entry.drive_index);
        if entry.stage == Stage::Queued {
            self.refund_write(drive_index, self.index.count_record_bytes(slot));
            self.drives[drive_index].dequeue_write(&mut self.index, slot);
        } else {
            self.drives[drive_index].log.remove_record(&mut self.index, slot);
        }
        self.index.remove(slot);
    }

    /// Removes an entry for `cause`, unless it is purged.
    pub(super) fn end_entry(&mut self, slot: u32, cause: EndCause) {
        if matches!(cause, EndCause::Capacity | EndCause::Quota) {
            self.record_loss(slot);
        }
        let (entry, partition) = (self.index.get(slot), self.index.get_partition(slot));
        if entry.is_evicted && self.ended_copies.len() < MAX_ENDED_COPY_COUNT {
            let tenant = &partition.namespace.tenant;
            self.ended_copies.push_back(EndedCopy {
                id: self.index.compute_block_id(slot),
                tenant: tenant.clone(),
                cause: if partition.is_purged { EndCause::Purge } else { cause },
                age_origin: entry.info.age_origin,
                record_bytes: self.index.count_record_bytes(slot),
                limit_bytes: match cause {
                    EndCause::Quota => self.index.get_usage(tenant).record_bytes,
                    _ => self.config.count_capacity_bytes(),
                },
                population: (partition.by_age.len() * self.index.partitions.len()) as u64,
            });
        }
        self.remove_entry(slot);
    }

    /// Removes an entry for space on a drive or in the index. That of a duplicate is no eviction.
    pub(super) fn evict_entry(&mut self, slot: u32) {
        if self.index.get(slot).is_duplicate() {
            return self.remove_entry(slot);
        }
        self.has_evicted |= self.index.is_slot_live(slot) && !self.index.get(slot).is_moved;
        self.counters.evicted_blocks += u64::from(self.index.is_slot_live(slot));
        self.end_entry(slot, EndCause::Capacity);
    }

    /// Returns the oldest copy that the host has not taken.
    pub fn pop_ended_copy(&mut self) -> Option<EndedCopy> {
        self.ended_copies.pop_front()
    }

    /// Returns the drive with the most records for its size.
    pub(super) fn find_densest_drive(&self) -> usize {
        let compute_density = |index: usize| {
            let log = &self.drives[index].log;
            log.record_count as f64 / log.layout.count_bytes() as f64
        };
        let indexes = 0..self.drives.len();
        indexes
            .max_by(|&left, &right| compute_density(left).total_cmp(&compute_density(right)))
            .expect("a tier has a drive")
    }

    /// Removes duplicates, and then the oldest records, until an entry of a new namespace fits. Returns `false` if there are too few.
    pub(super) fn free_index_memory(&mut self) -> bool {
        while self.index.count_memory_bytes() + ENTRY_BYTES + PARTITION_BYTES > self.config.index_bytes {
            let find_oldest = || self.drives[self.find_densest_drive()].log.find_oldest_record();
            let Some(slot) = self.index.find_duplicate().or_else(find_oldest) else { return false };
            self.evict_entry(slot);
        }
        true
    }

    /// Removes a duplicate of the tenant, or else its oldest entry, if its records exceed `max_bytes`. Returns whether it did.
    pub(super) fn evict_above_quota(&mut self, tenant: &str, max_bytes: u64) -> bool {
        if self.index.get_usage(tenant).record_bytes <= max_bytes {
            return false;
        } else if let Some(slot) = self.index.find_duplicate_of_tenant(tenant) {
            self.remove_entry(slot);
            return true;
        }
        self.end_entry(
            self.index.find_oldest_of_tenant(tenant).expect("the tenant has entries"),
            EndCause::Quota,
        );
        self.counters.quota_evictions += 1;
        true
    }
}
