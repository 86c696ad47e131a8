//! From an offer to a readable record.

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;

use super::admission::WriteCause;
use super::disk_state::{DiskState, MAX_REMOVALS_PER_CALL};
use super::drive::Drive;
use super::health::Call;
use super::index::{EntryId, Stage, compute_hash};
use super::log::{SegmentPin, Stream};
use super::secrets::RecordSecret;
use crate::block::{BlockInfo, BlockName, TenantLimits};
use crate::layout::{PAGE_BYTES, SECTOR_BYTES, compute_record_bytes};

/// Small records are written together, up to this size.
const BATCH_BYTES: u64 = PAGE_BYTES as u64;
/// The write queues together hold at most this fraction of the index, so a stalled drive displaces few records.
const QUEUE_SHARE_DIVISOR: usize = 4;
/// Reclamation starts when less than this fraction of the index is free, so that used records are still copied.
pub(super) const INDEX_RESERVE_DIVISOR: u64 = 32;
/// A full index that spans fewer segments loses single records instead, because one segment is too much of it.
const MIN_INDEXED_SEGMENT_COUNT: usize = 8;

/// The result of [`DiskState::offer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offer {
    /// The block will be written if it stays in memory until its turn.
    Queued,
    /// This commit already has an entry.
    Present,
    /// The tenant's admission mode or the write limit refuses the block.
    OverBudget,
    /// The block is expired, or does not fit its tenant's quota.
    OverTenantLimit,
    /// The record is larger than a segment of every drive.
    TooLarge,
    /// The block is not new, and would cause the first eviction.
    Full,
    /// Writes are stopped, or the drive's queue is full.
    Unavailable,
}

/// Where the bytes of a [`RecordWrite`] come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecordSource {
    /// A block in memory, to be encrypted under a new key. It must still have `commit_id`.
    Memory {
        /// The block's namespace.
        namespace: Namespace,
        /// The block's key.
        key: BlockKey,
        /// The commit that was offered.
        commit_id: CommitId,
    },
    /// A record on the same drive, to be copied as it is.
    Drive {
        /// The offset of that record.
        offset: u64,
    },
}

/// What became of a [`RecordWrite`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    /// The drive has acknowledged every byte.
    Written,
    /// Nothing was attempted, for example because the block has left memory.
    Skipped,
    /// The block has left memory or was removed after some of its pages were written.
    Interrupted,
    /// The drive has reported an error or a short count.
    Failed,
}

/// One record of a [`WriteJob`].
#[derive(Debug)]
pub struct RecordWrite {
    /// The source of the bytes.
    pub source: RecordSource,
    /// The size of the record.
    pub record_bytes: usize,
    /// The driver sets this. It begins as [`WriteOutcome::Skipped`].
    pub outcome: WriteOutcome,
    offset: u64,
    id: EntryId,
}

impl RecordWrite {
    /// The offset to write to.
    pub fn offset(&self) -> u64 {
        self.offset
    }
}

/// Records that are adjacent on one drive. They are at most 2 MiB, or one record.
#[derive(Debug)]
#[must_use = "the segments stay pinned until DiskState::finish_write"]
pub struct WriteJob {
    records: Vec<RecordWrite>,
    drive_index: usize,
    pins: Vec<SegmentPin>,
    call: Call,
}

impl WriteJob {
    /// The records, by ascending offset.
    pub fn records_mut(&mut self) -> &mut [RecordWrite] {
        &mut self.records
    }
}

/// The result of [`DiskState::poll_write`].
#[derive(Debug)]
#[must_use]
pub enum WriteStep {
    /// Run the job.
    Write(WriteJob),
    /// The call has done a bounded amount of work. Release the lock, and call again.
    Yield,
    /// There is nothing to do until another call changes the state.
    Idle,
}

impl DiskState {
    /// Offers a block that is in memory. The queue keeps its name and not its bytes. An entry of another commit of
    /// the same name is removed, also if this one is refused.
    pub fn offer(
        &mut self,
        name: BlockName,
        info: BlockInfo,
        cause: WriteCause,
        limits: TenantLimits,
        now: Timestamp,
    ) -> Offer {
        if let Some(slot) = self.index.find(name) {
            if self.index.get(slot).info.commit_id == info.commit_id {
                self.index.raise_age(slot, info.age_origin);
                self.index.set_evicted(slot, false);
                return Offer::Present;
            }
            self.remove_entry(slot);
        }
        match self.admit_block(name, &info, cause, limits, now) {
            Ok(drive_index) => {
                let slot = self.index.insert(name, info, drive_index);
                if cause == WriteCause::Move {
                    self.index.get_mut(slot).is_moved = true;
                    self.return_deadline = Some(now + self.config.restart_timeout);
                }
                self.drives[drive_index].queue_write(&mut self.index, slot);
                Offer::Queued
            }
            Err(refusal) => {
                self.counters.refused_blocks += 1;
                refusal
            }
        }
    }

    /// Reports that a block has left memory. If it is still queued, its entry is removed and its budget returned.
    pub fn cancel_write(&mut self, name: BlockName) {
        match self.index.find(name) {
            Some(slot) if self.index.get(slot).stage == Stage::Queued => {
                self.remove_entry(slot);
                self.counters.dropped_blocks += 1;
            }
            Some(slot) => self.index.set_evicted(slot, true),
            None => {}
        }
    }

    /// Like [`Self::cancel_write`], for a block that the host still lends to its write.
    pub fn keep_write(&mut self, name: BlockName) {
        self.index.find(name).inspect(|&slot| self.index.set_evicted(slot, true));
    }

    /// Whether [`Self::poll_write`] may have something to do.
    pub fn has_write_work(&self, drive_index: usize) -> bool {
        let drive = &self.drives[drive_index];
        self.is_writable
            && drive.is_healthy()
            && (drive.write_queue.length > 0 || !drive.reclamation.is_done())
    }

    /// Returns a drive's next write. Reclamation goes before new records, so its copies find an empty head.
    pub fn poll_write(&mut self, drive_index: usize, now: Timestamp) -> WriteStep {
        if !self.has_write_work(drive_index) {
            return WriteStep::Idle;
        }
        self.admission.budget.advance(now);
        self.plan_reclamation(drive_index);
        let drive = &mut self.drives[drive_index];
        if !drive.reclamation.removals.is_empty() {
            let start = drive.reclamation.removals.len().saturating_sub(MAX_REMOVALS_PER_CALL);
            drive.reclamation.removals.split_off(start).into_iter().for_each(|id| self.evict_if_present(id));
            return WriteStep::Yield;
        }
        let next = drive.write_queue.get_first().map(|slot| (slot, self.get_stream(slot)));
        let drive = &mut self.drives[drive_index];
        let records = match next {
            _ if !drive.reclamation.copies.is_empty() => self.take_copies(drive_index),
            Some((slot, stream)) if drive.log.fits_in_head(stream, self.index.count_record_bytes(slot)) => {
                self.take_queued(drive_index, stream)
            }
            // A victim with I/O in flight becomes free soon. Another victim would evict records for nothing.
            Some((_, stream)) if drive.log.open_segment(stream) || !drive.log.has_victim() => Vec::new(),
            _ => return WriteStep::Idle,
        };
        let Some(first) = records.first() else { return WriteStep::Yield };
        let drive = &mut self.drives[drive_index];
        let mut pins = vec![drive.log.pin(first.offset)];
        if let RecordSource::Drive { offset } = first.source {
            pins.push(drive.log.pin(offset));
        }
        WriteStep::Write(WriteJob { records, drive_index, pins, call: drive.monitor.begin_call(now) })
    }

    /// Takes the secret under which a block was encrypted. Returns `false` if the block was removed or purged
    /// meanwhile, and need not be written.
    pub fn store_secret(&mut self, record: &RecordWrite, secret: RecordSecret) -> bool {
        let is_live = self.index.is_live(record.id);
        if is_live {
            assert_eq!(self.index.get(record.id.slot).stage, Stage::Writing, "a copy keeps its secret");
            self.index.secrets.store(record.id.slot, &secret);
        }
        is_live
    }

    /// Returns what [`Self::store_secret`] has taken, unless the block was removed or purged. A writer of several pages
    /// loads it for each one, so that a hung call keeps no key.
    pub fn load_write_secret(&self, record: &RecordWrite) -> Option<RecordSecret> {
        self.index.is_live(record.id).then(|| self.index.secrets.load(record.id.slot))
    }

    /// Lists each written record whose entry has been neither removed, replaced nor purged, and removes the others.
    pub fn finish_write(&mut self, job: WriteJob, now: Timestamp) {
        let has_outcome = |outcome| job.records.iter().any(|record| record.outcome == outcome);
        let has_failed = has_outcome(WriteOutcome::Failed);
        let has_succeeded = (has_failed || has_outcome(WriteOutcome::Written)).then_some(!has_failed);
        self.counters.write_errors += u64::from(has_failed);
        for record in job.records {
            let is_copy = matches!(record.source, RecordSource::Drive { .. });
            match record.outcome {
                WriteOutcome::Written if is_copy => self.counters.copied_bytes += record.record_bytes as u64,
                WriteOutcome::Written => self.counters.written_bytes += record.record_bytes as u64,
                WriteOutcome::Skipped => self.admission.budget.add(record.record_bytes as u64),
                WriteOutcome::Interrupted | WriteOutcome::Failed => {}
            }
            let is_dropped = matches!(record.outcome, WriteOutcome::Skipped | WriteOutcome::Interrupted)
                && self.index.is_live(record.id);
            self.counters.dropped_blocks += u64::from(is_dropped);
            let slot = record.id.slot;
            if record.outcome == WriteOutcome::Written && self.index.is_live(record.id) {
                self.index.get_mut(slot).stage = Stage::Stored;
                if is_copy {
                    let log = &mut self.drives[job.drive_index].log;
                    log.remove_record(&mut self.index, slot);
                    log.add_record(&mut self.index, slot, record.offset);
                }
            } else if self.index.contains(record.id) {
                self.record_loss(slot);
                self.remove_entry(slot);
            }
        }
        let drive = &mut self.drives[job.drive_index];
        job.pins.into_iter().for_each(|pin| drive.log.unpin(pin));
        drive.monitor.end_call(job.call, has_succeeded, now);
    }

    /// Takes the record's bytes from the budget, makes room for its entry, and returns its drive.
    fn admit_block(
        &mut self,
        name: BlockName,
        info: &BlockInfo,
        cause: WriteCause,
        limits: TenantLimits,
        now: Timestamp,
    ) -> Result<usize, Offer> {
        let record_bytes = compute_record_bytes(name.namespace.block_bytes) as u64;
        let max_other_bytes = limits.quota_bytes.unwrap_or(u64::MAX).checked_sub(record_bytes);
        let max_other_bytes =
            max_other_bytes.filter(|_| !limits.is_expired(info.age_origin)).ok_or(Offer::OverTenantLimit)?;
        // The quota would remove the oldest block first, so each of its uses would write it again.
        let tenant = &name.namespace.tenant;
        if self.index.get_usage(tenant).record_bytes > max_other_bytes
            && self.index.count_kept_record_bytes(tenant) > max_other_bytes
            && self
                .index
                .find_oldest_of_tenant(tenant)
                .is_some_and(|slot| info.age_origin < self.index.get(slot).info.age_origin)
        {
            return Err(Offer::OverTenantLimit);
        }
        let drive_index = self.select_drive(info.placement, record_bytes)?;
        let queue_limit = self.config.count_max_entries().div_ceil(QUEUE_SHARE_DIVISOR * self.drives.len());
        if !self.is_writable || self.drives[drive_index].write_queue.length as usize >= queue_limit {
            return Err(Offer::Unavailable);
        }
        // A block that is used without a record may be a moved one that the disk has refused or displaced.
        if cause != WriteCause::Commit && !self.has_room_for_move(drive_index, record_bytes, 0) {
            return Err(Offer::Full);
        }
        if self.is_first_fill(drive_index, record_bytes) {
            self.first_fill_bytes -= record_bytes;
            self.admission.budget.add(record_bytes);
        }
        if !self.admission.admit(name, record_bytes, cause, now) {
            return Err(Offer::OverBudget);
        }
        // The record may replace ones of a single sector. The excess over a lowered quota is left to the maintenance.
        let refusal = if (0..MAX_REMOVALS_PER_CALL + record_bytes as usize / SECTOR_BYTES)
            .all(|_| self.evict_above_quota(&name.namespace.tenant, max_other_bytes))
        {
            Offer::OverTenantLimit
        } else if !self.free_index_memory() {
            Offer::Unavailable
        } else {
            return Ok(drive_index);
        };
        self.refund_write(drive_index, record_bytes);
        Err(refusal)
    }

    /// Returns the bytes of an admitted record that gets no offset to the first fill, or else to the budget.
    pub(super) fn refund_write(&mut self, drive_index: usize, record_bytes: u64) {
        let spent_bytes = self.config.first_fill_bytes - self.first_fill_bytes;
        if self.is_first_fill(drive_index, 0) && record_bytes <= spent_bytes {
            self.first_fill_bytes += record_bytes;
        } else {
            self.admission.budget.add(record_bytes);
        }
    }

    /// Whether [`Config::first_fill_bytes`](super::Config::first_fill_bytes) pays for `byte_count` further bytes.
    pub(super) fn is_first_fill(&self, drive_index: usize, byte_count: u64) -> bool {
        let log = &self.drives[drive_index].log;
        log.sequence < log.layout.segment_count && self.first_fill_bytes >= byte_count
    }

    /// Selects a healthy drive in proportion to its size. The blocks of one run share a drive, so a lost drive
    /// breaks few prefixes. If none is healthy, the block waits for one of the others while it stays in memory.
    pub(super) fn select_drive(&self, placement: Placement, record_bytes: u64) -> Result<usize, Offer> {
        let fitting = self
            .drives
            .iter()
            .enumerate()
            .filter(|(_, drive)| record_bytes <= drive.log.layout.segment_bytes);
        let has_healthy_drive = fitting.clone().any(|(_, drive)| drive.is_healthy());
        let eligible = fitting.filter(|(_, drive)| drive.is_healthy() == has_healthy_drive);
        let mut sizes = eligible.map(|(index, drive)| (index, drive.log.layout.count_bytes()));
        let total_bytes = sizes.clone().map(|(_, size)| size).sum();
        let mut point =
            compute_hash(self.config.seed, placement).checked_rem(total_bytes).ok_or(Offer::TooLarge)?;
        let selected = sizes.find(|&(_, size)| point.checked_sub(size).map(|rest| point = rest).is_none());
        Ok(selected.expect("the point is below the total size").0)
    }

    /// Selects a victim if the drive or the index needs one. A sparse one would free no entry of the index.
    fn plan_reclamation(&mut self, drive_index: usize) {
        let drive = &self.drives[drive_index];
        let free_index_bytes = self.config.index_bytes - self.index.count_kept_memory_bytes();
        let is_index_full = free_index_bytes < self.config.index_bytes / INDEX_RESERVE_DIVISOR
            && drive.log.count_used_segments() >= MIN_INDEXED_SEGMENT_COUNT
            && self.find_densest_drive() == drive_index;
        if drive.log.has_victim()
            || !drive.reclamation.is_done()
            || drive.log.has_free_reserve() && !is_index_full
        {
            return;
        }
        self.admission.budget.limit_burst(self.config.max_burst_bytes_when_full);
        let has_evicted = self.has_evicted;
        let Drive { log, reclamation, .. } = &mut self.drives[drive_index];
        if is_index_full || !reclamation.plan_compaction(log, &self.index, &mut self.admission, has_evicted) {
            reclamation.plan(log, &self.index, &mut self.admission);
        }
    }

    fn get_stream(&self, slot: u32) -> Stream {
        self.retention.get_stream(&self.index.get_partition(slot).namespace.tenant)
    }

    fn evict_if_present(&mut self, id: EntryId) {
        if self.index.contains(id) {
            self.evict_entry(id.slot);
        }
    }

    /// Allocates the next bytes of one stream's head to the first planned copies, while they belong to it.
    fn take_copies(&mut self, drive_index: usize) -> Vec<RecordWrite> {
        let (mut records, mut batch_bytes, mut batch_stream) = (Vec::new(), 0, None);
        while let Some(&(id, record_bytes)) = self.drives[drive_index].reclamation.copies.last() {
            let stream = self.index.is_live(id).then(|| self.get_stream(id.slot));
            let drive = &mut self.drives[drive_index];
            batch_bytes += record_bytes;
            let fits = stream.is_some_and(|stream| drive.log.fits_in_head(stream, record_bytes));
            if !records.is_empty() && (batch_bytes > BATCH_BYTES || !fits || stream != batch_stream) {
                break;
            }
            drive.reclamation.copies.pop();
            batch_stream = stream;
            if let Some(stream) = stream.filter(|&stream| fits || drive.log.open_segment(stream)) {
                let source = RecordSource::Drive { offset: self.index.get(id.slot).offset };
                records.push(create_write(
                    id,
                    source,
                    drive.log.allocate(stream, record_bytes),
                    record_bytes,
                ));
            } else {
                self.admission.budget.add(record_bytes);
                self.evict_if_present(id);
                break;
            }
        }
        records
    }

    /// Allocates the next bytes of the stream's head to the first queued entries, while they belong to it.
    fn take_queued(&mut self, drive_index: usize, stream: Stream) -> Vec<RecordWrite> {
        let (mut records, mut batch_bytes) = (Vec::new(), 0);
        while let Some(slot) = self.drives[drive_index].write_queue.get_first() {
            let is_in_stream = self.get_stream(slot) == stream;
            let drive = &mut self.drives[drive_index];
            let (id, record_bytes) = (self.index.get_id(slot), self.index.count_record_bytes(slot));
            batch_bytes += record_bytes;
            let fits = is_in_stream && drive.log.fits_in_head(stream, record_bytes);
            if !records.is_empty() && (batch_bytes > BATCH_BYTES || !fits) {
                break;
            }
            if !self.index.is_live(id) {
                self.remove_entry(slot);
                break;
            }
            let offset = drive.log.allocate(stream, record_bytes);
            drive.dequeue_write(&mut self.index, slot);
            drive.log.add_record(&mut self.index, slot, offset);
            let namespace = self.index.get_partition(slot).namespace.clone();
            self.retention.record_write(&namespace.tenant, record_bytes);
            let entry = self.index.get_mut(slot);
            entry.stage = Stage::Writing;
            let source = RecordSource::Memory { namespace, key: entry.key, commit_id: entry.info.commit_id };
            records.push(create_write(id, source, offset, record_bytes));
        }
        records
    }
}

fn create_write(id: EntryId, source: RecordSource, offset: u64, record_bytes: u64) -> RecordWrite {
    RecordWrite { source, record_bytes: record_bytes as usize, outcome: WriteOutcome::Skipped, offset, id }
}
