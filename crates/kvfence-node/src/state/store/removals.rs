//! Remembers why a sample of the removed blocks left, in order to attribute later misses of them.
//!
//! A limit that is larger by `x` keeps a block until `x` more bytes have been removed for that limit. The bytes between a
//! block's removal and its miss therefore give the size that would have avoided the miss. For the maximum age, the time does.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;

use super::block_store::BlockStore;
use crate::evidence::{Evidence, GROWTH_FACTORS, RemovalCause, RemovalCounts};
use crate::metrics::activity::{MAX_TENANT_COUNT, find_median_time};
use crate::metrics::recent::RecentCounts;

/// The table has two generations of this many samples, which fill a hash table of 32,768 slots.
const GENERATION_LENGTH: usize = 28_672;
/// A tenant's equal share of a generation covers this many times the blocks that it holds.
const COVERED_MULTIPLE: u64 = 8;
/// The requests for one prompt name a block several times: in a lookup, a probe and a get.
const REPEAT_TIME: Duration = Duration::from_secs(1);
/// This long after a purge, all samples of its tenant are removed. They are derived from tokens.
const PURGED_SAMPLE_TIME: Duration = Duration::from_secs(900);
const CAUSE_COUNT: usize = RemovalCause::ALL.len();
/// The fields of [`RemovalCounts`].
const VALUE_COUNT: usize = 3 + GROWTH_FACTORS.len();

/// A block that leaves memory or a drive.
pub(super) struct Removal<'a> {
    pub(super) id: BlockId,
    pub(super) tenant: &'a Arc<str>,
    pub(super) cause: RemovalCause,
    pub(super) age: Duration,
    pub(super) byte_count: u64,
    /// The bytes that the exceeded limit had admitted.
    pub(super) limit_bytes: u64,
    /// The tenant's blocks in that tier, times the number of tenants. `None` if another copy prevents a miss.
    pub(super) population: Option<u64>,
}

struct Sample {
    tenant_serial: u32,
    cause: RemovalCause,
    /// The sample stands for 2 to this power of blocks.
    level: u8,
    /// The cause's clock at the removal.
    removed_at: f64,
    /// In seconds of the node's clock, or negative before the first miss.
    missed_at: f64,
}

#[derive(Default)]
struct CauseRow {
    totals: [f64; VALUE_COUNT],
    recent: RecentCounts<VALUE_COUNT>,
    removed_bytes: f64,
    /// In the unit of the cause's clock, at the last removal.
    limit: f64,
}

impl CauseRow {
    fn add(&mut self, amounts: [f64; VALUE_COUNT], now: Timestamp) {
        self.totals.iter_mut().zip(amounts).for_each(|(total, amount)| *total += amount);
        self.recent.add(amounts, now);
    }
}

fn to_removal_counts(
    [blocks, age_seconds, misses, avoidable_misses @ ..]: [f64; VALUE_COUNT],
) -> RemovalCounts {
    RemovalCounts { blocks, age_seconds, misses, avoidable_misses }
}

#[derive(Default)]
struct TenantRow {
    serial: u32,
    updated_at: Timestamp,
    purged_at: Option<Timestamp>,
    causes: [CauseRow; CAUSE_COUNT],
}

#[derive(Default)]
pub(super) struct RemovalLog {
    /// By the upper half of the block id, which is a keyed hash. The newer generation is first.
    generations: [HashMap<u32, Sample>; 2],
    tenants: BTreeMap<Arc<str>, Box<TenantRow>>,
    last_serial: u32,
    /// By cause, for all tenants.
    removed_bytes: [f64; CAUSE_COUNT],
    /// By tenant serial, when its samples are removed.
    erasure_times: BTreeMap<u32, Timestamp>,
}

fn compute_tag(id: BlockId) -> u32 {
    (id >> 32) as u32
}

fn to_seconds(now: Timestamp) -> f64 {
    now.duration_since(Timestamp::ZERO).as_secs_f64()
}

/// Returns what a larger limit would outlast: removed bytes of the node or of the tenant, or seconds.
fn read_cause_clock(cause: RemovalCause, node_bytes: &[f64], row: &CauseRow, now: Timestamp) -> f64 {
    match cause {
        RemovalCause::Memory | RemovalCause::Disk => node_bytes[cause as usize],
        RemovalCause::Quota | RemovalCause::DiskQuota => row.removed_bytes,
        RemovalCause::MaxAge | RemovalCause::Purge => to_seconds(now),
    }
}

impl RemovalLog {
    pub(super) fn record_removal(&mut self, removal: Removal, now: Timestamp) {
        let Removal { id, tenant, cause, age, byte_count, limit_bytes, population } = removal;
        if !self.tenants.contains_key(tenant) {
            self.add_tenant(tenant);
        }
        let tenant_row = self.tenants.get_mut(tenant).expect("the tenant has a row");
        tenant_row.updated_at = now;
        if cause == RemovalCause::Purge {
            tenant_row.purged_at = Some(now);
            self.erasure_times.entry(tenant_row.serial).or_insert(now + PURGED_SAMPLE_TIME);
        }
        let row = &mut tenant_row.causes[cause as usize];
        row.add(std::array::from_fn(|index| [1.0, age.as_secs_f64(), 0.0][index.min(2)]), now);
        row.limit = if cause == RemovalCause::MaxAge { age.as_secs_f64() } else { limit_bytes as f64 };
        let removed_at = read_cause_clock(cause, &self.removed_bytes, row, now);
        row.removed_bytes += byte_count as f64;
        self.removed_bytes[cause as usize] += byte_count as f64;
        let Some(population) = population else { return };
        let level =
            (population * COVERED_MULTIPLE).div_ceil(GENERATION_LENGTH as u64).next_power_of_two().ilog2();
        if id.trailing_zeros() >= level {
            if self.generations[0].len() >= GENERATION_LENGTH {
                self.generations.swap(0, 1);
                self.generations[0].clear();
            }
            let sample = Sample {
                tenant_serial: tenant_row.serial,
                cause,
                level: level as u8,
                removed_at,
                missed_at: -1.0,
            };
            self.generations[0].insert(compute_tag(id), sample);
        }
    }

    fn add_tenant(&mut self, tenant: &Arc<str>) {
        if self.tenants.len() >= MAX_TENANT_COUNT {
            let median = find_median_time(self.tenants.values().map(|row| row.updated_at));
            self.tenants.retain(|_, row| row.updated_at > median);
        }
        self.last_serial = self.last_serial.wrapping_add(1);
        self.tenants
            .insert(tenant.clone(), Box::new(TenantRow { serial: self.last_serial, ..TenantRow::default() }));
    }

    /// Records that a read did not find the block with `id`.
    pub(super) fn record_miss(&mut self, id: BlockId, tenant: &str, now: Timestamp) {
        self.count_miss(id, tenant, now, |missed_at| {
            missed_at < 0.0 || to_seconds(now) >= missed_at + REPEAT_TIME.as_secs_f64()
        });
    }

    /// Records that the block with `id` is back. A writer has computed it, so it was a miss even if no read has named it.
    pub(super) fn record_insertion(&mut self, id: BlockId, tenant: &str, is_put: bool, now: Timestamp) {
        self.count_miss(id, tenant, now, |missed_at| is_put && missed_at < 0.0);
        self.generations.iter_mut().for_each(|samples| _ = samples.remove(&compute_tag(id)));
    }

    fn count_miss(&mut self, id: BlockId, tenant: &str, now: Timestamp, is_new: impl FnOnce(f64) -> bool) {
        let sample = self.generations.iter_mut().find_map(|samples| samples.get_mut(&compute_tag(id)));
        let Some(sample) = sample.filter(|sample| is_new(sample.missed_at)) else { return };
        let Some(tenant_row) = self.tenants.get_mut(tenant).filter(|row| row.serial == sample.tenant_serial)
        else {
            return;
        };
        sample.missed_at = to_seconds(now);
        let (row, weight) = (&mut tenant_row.causes[sample.cause as usize], f64::from(sample.level).exp2());
        let distance = read_cause_clock(sample.cause, &self.removed_bytes, row, now) - sample.removed_at;
        let mut amounts = [0.0; VALUE_COUNT];
        amounts[2] = weight;
        for (amount, factor) in amounts[3..].iter_mut().zip(GROWTH_FACTORS) {
            let is_avoidable = sample.cause != RemovalCause::Purge && distance <= row.limit * (factor - 1.0);
            *amount = if is_avoidable { weight } else { 0.0 };
        }
        row.add(amounts, now);
    }

    /// Removes the samples of the tenants whose purge is [`PURGED_SAMPLE_TIME`] ago.
    pub(super) fn erase_purged_samples(&mut self, now: Timestamp) {
        let due_tenants = BTreeMap::from_iter(self.erasure_times.extract_if(.., |_, time| *time <= now));
        if !due_tenants.is_empty() {
            for samples in &mut self.generations {
                samples.retain(|_, sample| !due_tenants.contains_key(&sample.tenant_serial));
            }
        }
    }
}

impl BlockStore {
    /// Sets the fields of `evidence` that concern the removed blocks of `tenant`.
    pub(crate) fn add_removal_evidence(&self, tenant: &str, evidence: &mut Evidence, now: Timestamp) {
        let state = self.state.lock();
        let Some(row) = state.index.removals.tenants.get(tenant) else { return };
        evidence.purge_seconds_ago = row.purged_at.map(|time| now.duration_since(time).as_secs_f64());
        for (index, cause_row) in row.causes.iter().enumerate() {
            for (window, values) in evidence.windows.iter_mut().zip(cause_row.recent.compute_values(now)) {
                window.removals[index] = to_removal_counts(values);
            }
        }
    }

    /// Returns the totals by [`RemovalCause`] of each tenant that has lost blocks in this epoch.
    pub(crate) fn list_removals(&self) -> Vec<(Arc<str>, [RemovalCounts; CAUSE_COUNT])> {
        let state = self.state.lock();
        let rows = state.index.removals.tenants.iter();
        rows.map(|(name, row)| (name.clone(), row.causes.each_ref().map(|row| to_removal_counts(row.totals))))
            .collect()
    }
}
