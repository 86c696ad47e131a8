//! Which blocks are written when the demand exceeds the write limit.
//!
//! Refusing at random would put holes into every prefix, so whole tenants are restricted to writes on second use.
//! That changes nothing for a block that is reused while in memory. Of the other blocks, it saves the write of each
//! one that is never reused, and loses a hit on each one that is reused late. So the tenant with the lowest share of
//! late reuses among those blocks goes first. The share is learned from a sample of the keys, refused ones included.

use std::collections::{BTreeMap, VecDeque};

use kvfence_core::time::Timestamp;
use serde::Serialize;

use super::budget::WriteBudget;
use super::config::Config;
use super::index::compute_hash;
use crate::block::BlockName;

/// The modes are reviewed this many times while one burst of bytes is offered.
const REVIEWS_PER_BURST: u64 = 16;
/// The weight that a review leaves to the earlier demand.
const DEMAND_DECAY: f64 = 0.875;
/// The time constant of the reuse counts, in bursts written. It is an hour at the default limit.
const REUSE_WINDOW_BURSTS: f64 = 6.0;
/// While more of the burst than this is available, no tenant is newly restricted and moves are written.
const RESTRICTION_LEVEL: f64 = 0.5;
/// While more than this is available, budget is about to go unused, so a tenant that only partly fits is admitted.
const SURPLUS_LEVEL: f64 = 0.875;

/// Above the limit, a tenant with less than this share of the mean late reuses writes on second use, also if some
/// budget remains for it. Its records would displace others, and its writes would cost them their copies.
const NEGLIGIBLE_REUSE_SHARE: f64 = 0.125;

/// Why a block is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteCause {
    /// A put has committed it.
    Commit,
    /// It is in memory without a record, and has been used again.
    Reuse,
    /// It has arrived from another node. Moves use only the upper half of the burst, so they restrict no tenant.
    Move,
}

/// Which of a tenant's blocks are written, from the most to the fewest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum AdmissionMode {
    /// Every block.
    #[default]
    All,
    /// Blocks that are reused in memory, or committed again after a refusal.
    SecondUse,
    /// No block.
    Nothing,
}

/// All counts decay.
#[derive(Default)]
struct TenantDemand {
    mode: AdmissionMode,
    /// The value of [`WriteBudget::allowed_bytes`] before which the mode is not relaxed.
    restricted_until: u128,
    first_use_bytes: f64,
    second_use_bytes: f64,
    sample_count: f64,
    early_reuse_count: f64,
    late_reuse_count: f64,
}

impl TenantDemand {
    /// The prior of one half keeps a tenant with few samples, which writes little, from going first.
    fn estimate_late_reuse_share(&self) -> f64 {
        (self.late_reuse_count + 0.5) / ((self.sample_count - self.early_reuse_count).max(0.0) + 1.0)
    }
}

/// The totals since the last review.
#[derive(Default)]
struct Interval {
    allowed_bytes_at_start: u128,
    offered_bytes: u64,
    written_bytes: u64,
}

pub(super) struct Admission {
    pub(super) budget: WriteBudget,
    seed: u64,
    capacity_bytes: u64,
    max_entry_count: u64,
    /// The tenants by the hash of their name.
    tenants: BTreeMap<u64, TenantDemand>,
    /// The hashes of the sampled blocks that have not been reused, each with its number in `sample_order`.
    samples: BTreeMap<u64, u64>,
    sample_order: VecDeque<(u64, u64)>,
    sample_limit: usize,
    /// A direct-mapped table of the fingerprints of refused blocks. A collision causes one needless write.
    refused_fingerprints: Vec<u32>,
    interval: Interval,
    /// These two decay like the tenants' demand.
    allowed_bytes: f64,
    copy_bytes: f64,
}

impl Admission {
    pub(super) fn new(config: &Config, now: Timestamp) -> Self {
        let max_entry_count = config.count_max_entries();
        Self {
            budget: WriteBudget::new(config.write_bytes_per_second, config.write_burst_bytes, now),
            seed: config.seed,
            capacity_bytes: config.count_capacity_bytes(),
            max_entry_count: max_entry_count as u64,
            tenants: BTreeMap::new(),
            samples: BTreeMap::new(),
            sample_order: VecDeque::new(),
            sample_limit: (max_entry_count / 16).clamp(64, 1 << 16),
            refused_fingerprints: vec![0; max_entry_count],
            interval: Interval::default(),
            allowed_bytes: 0.0,
            copy_bytes: 0.0,
        }
    }

    pub(super) fn get_mode(&self, tenant: &str) -> AdmissionMode {
        self.tenants.get(&compute_hash(self.seed, tenant)).map(|tenant| tenant.mode).unwrap_or_default()
    }

    /// Decides on one block, and takes its bytes from the budget if it is admitted.
    pub(super) fn admit(
        &mut self,
        name: BlockName,
        record_bytes: u64,
        cause: WriteCause,
        now: Timestamp,
    ) -> bool {
        self.budget.advance(now);
        if cause == WriteCause::Move {
            return self.has_move_budget(record_bytes) && self.spend(record_bytes);
        }
        self.interval.offered_bytes += record_bytes;
        if self.interval.offered_bytes >= self.budget.burst_bytes / REVIEWS_PER_BURST {
            self.review_modes();
        }
        // A lookup ends at the first hole, so a new commit can be the only sign of a reuse.
        self.record_use(name, cause == WriteCause::Reuse);
        let hash = compute_hash(self.seed, name);
        let (table_index, fingerprint) = ((hash % self.max_entry_count) as usize, (hash >> 32) as u32 | 1);
        let is_first_use =
            cause == WriteCause::Commit && self.refused_fingerprints[table_index] != fingerprint;
        let is_sampled = is_first_use && self.sample_block(hash, record_bytes);
        let tenant = self.tenants.entry(compute_hash(self.seed, &*name.namespace.tenant)).or_default();
        tenant.sample_count += f64::from(is_sampled);
        let (demand_bytes, strictest_mode) = match is_first_use {
            true => (&mut tenant.first_use_bytes, AdmissionMode::All),
            false => (&mut tenant.second_use_bytes, AdmissionMode::SecondUse),
        };
        *demand_bytes += record_bytes as f64;
        let is_admitted = tenant.mode <= strictest_mode && self.spend(record_bytes);
        if !is_admitted {
            self.refused_fingerprints[table_index] = fingerprint;
        }
        is_admitted
    }

    pub(super) fn has_move_budget(&self, record_bytes: u64) -> bool {
        self.budget.available_bytes
            >= (self.budget.burst_bytes as f64 * RESTRICTION_LEVEL) as u64 + record_bytes
    }

    /// Takes the bytes of a copy from the budget, if it has them.
    pub(super) fn admit_copy(&mut self, record_bytes: u64) -> bool {
        self.copy_bytes += record_bytes as f64;
        self.spend(record_bytes)
    }

    pub(super) fn record_use(&mut self, name: BlockName, is_in_memory: bool) {
        if self.samples.remove(&compute_hash(self.seed, name)).is_some()
            && let Some(tenant) = self.tenants.get_mut(&compute_hash(self.seed, &*name.namespace.tenant))
        {
            *if is_in_memory { &mut tenant.early_reuse_count } else { &mut tenant.late_reuse_count } += 1.0;
        }
    }

    fn spend(&mut self, byte_count: u64) -> bool {
        let is_spent = self.budget.try_spend(byte_count);
        self.interval.written_bytes += if is_spent { byte_count } else { 0 };
        is_spent
    }

    /// Samples at the rate at which the table spans as many blocks as the drives hold.
    fn sample_block(&mut self, hash: u64, record_bytes: u64) -> bool {
        let block_capacity = (self.capacity_bytes / record_bytes).min(self.max_entry_count);
        if !(hash >> 32).is_multiple_of(block_capacity.div_ceil(self.sample_limit as u64)) {
            return false;
        }
        let number = self.sample_order.back().map_or(0, |&(_, number)| number + 1);
        if self.sample_order.len() == self.sample_limit
            && let Some((oldest_hash, oldest_number)) = self.sample_order.pop_front()
            && self.samples.get(&oldest_hash) == Some(&oldest_number)
        {
            self.samples.remove(&oldest_hash);
        }
        self.sample_order.push_back((hash, number));
        self.samples.insert(hash, number);
        true
    }

    fn review_modes(&mut self) {
        let clock = self.budget.allowed_bytes;
        let next_interval = Interval { allowed_bytes_at_start: clock, ..Interval::default() };
        let interval = std::mem::replace(&mut self.interval, next_interval);
        self.allowed_bytes += (clock - interval.allowed_bytes_at_start) as f64;
        let level = self.budget.compute_level();
        // The target is the limit itself at half of the burst, and steers the level towards that.
        let target_bytes = self.allowed_bytes * (0.75 + level / 2.0) - self.copy_bytes;
        let mut tenants: Vec<_> = self.tenants.values_mut().collect();
        tenants.sort_by(|left, right| {
            left.estimate_late_reuse_share().total_cmp(&right.estimate_late_reuse_share())
        });
        let modes = plan_modes(&tenants, target_bytes, level > SURPLUS_LEVEL);
        let window_bytes = REUSE_WINDOW_BURSTS * self.budget.burst_bytes as f64;
        let reuse_decay = window_bytes / (window_bytes + interval.written_bytes as f64 + 1.0);
        for (tenant, mode) in tenants.into_iter().zip(modes) {
            if mode > tenant.mode && level < RESTRICTION_LEVEL {
                (tenant.mode, tenant.restricted_until) = (mode, clock + u128::from(self.budget.burst_bytes));
            } else if mode < tenant.mode && clock >= tenant.restricted_until {
                tenant.mode = mode;
            }
            tenant.first_use_bytes *= DEMAND_DECAY;
            tenant.second_use_bytes *= DEMAND_DECAY;
            tenant.sample_count *= reuse_decay;
            tenant.early_reuse_count *= reuse_decay;
            tenant.late_reuse_count *= reuse_decay;
        }
        self.allowed_bytes *= DEMAND_DECAY;
        self.copy_bytes *= DEMAND_DECAY;
        self.tenants.retain(|_, tenant| {
            tenant.first_use_bytes + tenant.second_use_bytes >= 1.0 || tenant.sample_count >= 0.5
        });
    }
}

/// Restricts `tenants` in order until their demand is at most `target_bytes`.
fn plan_modes(tenants: &[&mut TenantDemand], target_bytes: f64, has_surplus: bool) -> Vec<AdmissionMode> {
    let demand_bytes: f64 =
        tenants.iter().map(|tenant| tenant.first_use_bytes + tenant.second_use_bytes).sum();
    let mut excess_bytes = demand_bytes - target_bytes;
    let mut modes = vec![AdmissionMode::All; tenants.len()];
    if excess_bytes <= 0.0 {
        return modes;
    }
    let late_reuse_bytes: f64 =
        tenants.iter().map(|tenant| tenant.first_use_bytes * tenant.estimate_late_reuse_share()).sum();
    let negligible_share = NEGLIGIBLE_REUSE_SHARE * late_reuse_bytes / demand_bytes;
    for mode in [AdmissionMode::SecondUse, AdmissionMode::Nothing] {
        for (tenant, planned_mode) in tenants.iter().zip(&mut modes) {
            let saved_bytes = if mode == AdmissionMode::SecondUse {
                tenant.first_use_bytes
            } else {
                tenant.second_use_bytes
            };
            let is_negligible =
                mode == AdmissionMode::SecondUse && tenant.estimate_late_reuse_share() < negligible_share;
            if !is_negligible && excess_bytes <= if has_surplus { saved_bytes } else { 0.0 } {
                return modes;
            }
            *planned_mode = mode;
            excess_bytes -= saved_bytes;
        }
    }
    modes
}
