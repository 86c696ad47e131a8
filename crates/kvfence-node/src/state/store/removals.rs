//! Remembers why a sample of the removed blocks left, in order to attribute later misses of them.
//!
//! A limit that is larger by `x` keeps a block until `x` more bytes of blocks with as many uses or more have been removed
//! for that limit. Those bytes between a block's removal and its miss therefore give the size that would have avoided the
//! miss. For the maximum age, the time does.
//!
//! Samples are thinned as they age: of a generation of age `a`, one in `a` is left. So the table has about four generations'
//! worth of samples, and still sees a miss after [`MAX_SPARE_LEVEL`] doublings of that distance.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;

use crate::evidence::{Evidence, GROWTH_FACTORS, RemovalCause, RemovalCounts};
use crate::metrics::activity::{MAX_TENANT_COUNT, find_median_time};
use crate::metrics::recent::RecentCounts;

/// A generation has one sample for this much memory of the node, within [`GENERATION_LENGTHS`].
const BYTES_PER_SAMPLE: u64 = 128 << 10;
const GENERATION_LENGTHS: (u64, u64) = (1024, 16_384);
/// A sample lasts for at most 2 to this power of generations.
const MAX_SPARE_LEVEL: u32 = 6;
/// The requests for one prompt name a block several times: in a lookup, a probe and a get.
const REPEAT_TIME: Duration = Duration::from_secs(1);
/// This long after a purge, all samples of its tenant are removed. They are derived from tokens.
const PURGED_SAMPLE_TIME: Duration = Duration::from_secs(900);
/// Blocks are ranked by their uses: 1, 2, 3 to 4, and more.
const RANK_COUNT: usize = 4;
const CAUSE_COUNT: usize = RemovalCause::ALL.len();
/// The fields of [`RemovalCounts`].
const VALUE_COUNT: usize = 3 + GROWTH_FACTORS.len();

/// For each rank, the bytes of that rank and higher ones.
type RankedBytes = [f64; RANK_COUNT];

/// A block that leaves memory or a drive.
pub(super) struct Removal<'a> {
    pub(super) id: BlockId,
    pub(super) tenant: &'a Arc<str>,
    pub(super) cause: RemovalCause,
    pub(super) age: Duration,
    pub(super) use_count: u32,
    pub(super) byte_count: u64,
    /// The bytes that the exceeded limit had admitted.
    pub(super) limit_bytes: u64,
    /// The tenant's blocks in that tier, times the number of tenants. `None` if another copy prevents a miss.
    pub(super) population: Option<u64>,
}

#[repr(C, packed(4))]
struct Sample {
    /// The cause's clock at the removal.
    removed_at: f64,
    tenant_serial: u32,
    /// The last counted miss, in wrapping units of [`REPEAT_TIME`] / 4.
    missed_at: Option<NonZeroU16>,
    cause: RemovalCause,
    rank: u8,
    generation: u8,
    /// In its first generation, the sample stands for 2 to this power of blocks.
    level: u8,
    /// It lasts for 2 to this power of generations.
    spare_level: u8,
}

impl Sample {
    /// Returns 1 in the sample's own generation.
    fn compute_age(&self, generation: u8) -> u32 {
        u32::from(generation.wrapping_sub(self.generation)) + 1
    }
}

#[derive(Default)]
struct CauseRow {
    totals: [f64; VALUE_COUNT],
    recent: RecentCounts<VALUE_COUNT>,
    removed_bytes: RankedBytes,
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
    /// By the upper half of the block id, which is a keyed hash.
    samples: BTreeMap<u32, Sample>,
    generation: u8,
    generation_sample_count: u64,
    /// The most memory that blocks have held.
    max_memory_bytes: u64,
    tenants: BTreeMap<Arc<str>, Box<TenantRow>>,
    last_serial: u32,
    /// By cause, for all tenants.
    removed_bytes: [RankedBytes; CAUSE_COUNT],
    /// By tenant serial, when its samples are removed.
    erasure_times: BTreeMap<u32, Timestamp>,
}

fn compute_tag(id: BlockId) -> u32 {
    (id >> 32) as u32
}

fn to_seconds(now: Timestamp) -> f64 {
    now.duration_since(Timestamp::ZERO).as_secs_f64()
}

fn to_ticks(now: Timestamp) -> u16 {
    (now.duration_since(Timestamp::ZERO).as_millis() * 4 / REPEAT_TIME.as_millis()) as u16 | 1
}

/// Returns what a larger limit would outlast: removed bytes of the node or of the tenant, or seconds.
fn read_cause_clock(
    (cause, rank): (RemovalCause, u8),
    node_bytes: &[RankedBytes],
    row: &CauseRow,
    now: Timestamp,
) -> f64 {
    match cause {
        RemovalCause::Memory | RemovalCause::Disk => node_bytes[cause as usize][usize::from(rank)],
        RemovalCause::Quota | RemovalCause::DiskQuota => row.removed_bytes[usize::from(rank)],
        RemovalCause::MaxAge | RemovalCause::Purge => to_seconds(now),
    }
}

impl RemovalLog {
    pub(super) fn record_removal(&mut self, removal: Removal, now: Timestamp) {
        let Removal { id, tenant, cause, age, use_count, byte_count, limit_bytes, population } = removal;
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
        let rank = use_count.next_power_of_two().ilog2().min(RANK_COUNT as u32 - 1) as u8;
        let removed_at = read_cause_clock((cause, rank), &self.removed_bytes, row, now);
        for clocks in [&mut row.removed_bytes, &mut self.removed_bytes[cause as usize]] {
            clocks[..=usize::from(rank)].iter_mut().for_each(|clock| *clock += byte_count as f64);
        }
        let Some(population) = population else { return };
        let length =
            (self.max_memory_bytes / BYTES_PER_SAMPLE).clamp(GENERATION_LENGTHS.0, GENERATION_LENGTHS.1);
        // A tenant's equal share of a generation covers as many blocks as it holds.
        let level = population.div_ceil(length).next_power_of_two().ilog2();
        let Some(spare_level) = id.trailing_zeros().checked_sub(level) else { return };
        let sample = Sample {
            removed_at,
            tenant_serial: tenant_row.serial,
            missed_at: None,
            cause,
            rank,
            generation: self.generation,
            level: level as u8,
            spare_level: spare_level.min(MAX_SPARE_LEVEL) as u8,
        };
        self.samples.insert(compute_tag(id), sample);
        self.generation_sample_count += 1;
        if self.generation_sample_count >= length {
            (self.generation, self.generation_sample_count) = (self.generation.wrapping_add(1), 0);
            self.samples.retain(|_, sample| sample.compute_age(self.generation) <= 1 << sample.spare_level);
        }
    }

    /// Lets the table grow with the memory that blocks hold.
    pub(super) fn record_memory(&mut self, byte_count: u64) {
        self.max_memory_bytes = self.max_memory_bytes.max(byte_count);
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
            missed_at.is_none_or(|time| to_ticks(now).wrapping_sub(time.get()) >= 4)
        });
    }

    /// Records that the block with `id` is back. A writer has computed it, so it was a miss even if no read has named it.
    pub(super) fn record_insertion(&mut self, id: BlockId, tenant: &str, is_put: bool, now: Timestamp) {
        self.count_miss(id, tenant, now, |missed_at| is_put && missed_at.is_none());
        self.samples.remove(&compute_tag(id));
    }

    fn count_miss(
        &mut self,
        id: BlockId,
        tenant: &str,
        now: Timestamp,
        is_new: impl FnOnce(Option<NonZeroU16>) -> bool,
    ) {
        let sample = self.samples.get_mut(&compute_tag(id));
        let Some(sample) = sample.filter(|sample| is_new(sample.missed_at)) else { return };
        let Some(tenant_row) = self.tenants.get_mut(tenant).filter(|row| row.serial == sample.tenant_serial)
        else {
            return;
        };
        sample.missed_at = NonZeroU16::new(to_ticks(now));
        let weight = f64::from(sample.level).exp2()
            * f64::from(sample.compute_age(self.generation).next_power_of_two());
        let row = &mut tenant_row.causes[sample.cause as usize];
        let distance =
            read_cause_clock((sample.cause, sample.rank), &self.removed_bytes, row, now) - sample.removed_at;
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
            self.samples.retain(|_, sample| !due_tenants.contains_key(&sample.tenant_serial));
        }
    }

    /// Sets the fields of `evidence` that concern the removed blocks of `tenant`.
    pub(super) fn add_evidence(&self, tenant: &str, evidence: &mut Evidence, now: Timestamp) {
        let Some(row) = self.tenants.get(tenant) else { return };
        evidence.purge_seconds_ago = row.purged_at.map(|time| now.duration_since(time).as_secs_f64());
        for (index, cause_row) in row.causes.iter().enumerate() {
            for (window, values) in evidence.windows.iter_mut().zip(cause_row.recent.compute_values(now)) {
                window.removals[index] = to_removal_counts(values);
            }
        }
    }

    /// Returns the totals by [`RemovalCause`] of each tenant that has lost blocks in this epoch.
    pub(super) fn list_totals(&self) -> Vec<(Arc<str>, [RemovalCounts; CAUSE_COUNT])> {
        let rows = self.tenants.iter();
        rows.map(|(name, row)| (name.clone(), row.causes.each_ref().map(|row| to_removal_counts(row.totals))))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const HELD_COUNT: u64 = 5000;

    fn remove_blocks(log: &mut RemovalLog, block_count: u64, cause: RemovalCause) -> Vec<BlockId> {
        let (tenant, mut random) = (Arc::from("acme"), SmallRng::seed_from_u64(block_count));
        let ids = Vec::from_iter((0..block_count).map(|_| random.random()));
        for &id in &ids {
            let (age, population) = (Duration::from_secs(3), Some(HELD_COUNT));
            let removal = Removal {
                id,
                tenant: &tenant,
                cause,
                age,
                use_count: 1,
                byte_count: 1,
                limit_bytes: HELD_COUNT,
                population,
            };
            log.record_removal(removal, Timestamp::ZERO);
        }
        ids
    }

    #[test]
    fn bounded_sample_estimates_the_misses_that_each_size_avoids() {
        let mut log = RemovalLog::default();
        let ids = remove_blocks(&mut log, 200 * HELD_COUNT, RemovalCause::Quota);
        assert!(log.samples.len() < 5 * GENERATION_LENGTHS.0 as usize, "{} samples", log.samples.len());
        for id in ids {
            // A lookup, a restore and a put of one prompt are one miss.
            (0..2).for_each(|_| log.record_miss(id, "acme", Timestamp::ZERO));
            log.record_insertion(id, "acme", true, Timestamp::ZERO);
        }
        let totals = to_removal_counts(log.tenants["acme"].causes[RemovalCause::Quota as usize].totals);
        assert_eq!(totals.age_seconds / totals.blocks, 3.0);
        for (count, factor) in totals.avoidable_misses.into_iter().zip(GROWTH_FACTORS) {
            let expected = HELD_COUNT as f64 * (factor - 1.0);
            assert!((count / expected - 1.0).abs() < 0.15, "factor {factor}: {count}, expected {expected}");
        }
        assert!(log.samples.is_empty());
    }

    #[test]
    fn purge_erases_all_samples_of_its_tenant_in_time() {
        let mut log = RemovalLog::default();
        remove_blocks(&mut log, 1000, RemovalCause::Memory);
        remove_blocks(&mut log, 1001, RemovalCause::Purge);
        log.erase_purged_samples(Timestamp::ZERO);
        assert!(!log.samples.is_empty());
        log.erase_purged_samples(Timestamp::ZERO + PURGED_SAMPLE_TIME);
        assert!(log.samples.is_empty());
    }
}
