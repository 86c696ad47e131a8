//! Decides which copies a full cache keeps. It does no I/O and reads no clock.
//!
//! Copies rank by their popularity on all hosts, which is the best predictor when requests go to random hosts. When
//! requests return to the same host, recent use there predicts better. So a use can also protect a copy for a while,
//! and a protected copy outranks all others.
//!
//! The time adapts as in ARC. It grows with the requests for blocks that were just refused or evicted, and shrinks
//! with the hits on the next victims. `journal/host-cache-policy.md` has the hit rates.
//!
//! A store counts as a use if enough of the process's recent stores have come back to it in a restore. That share does
//! not depend on whether they were kept, so the decision cannot confirm itself.

mod recent_blocks;

use recent_blocks::RecentBlocks;

/// A newcomer can take a slot of lower priority than its own.
pub(crate) type Priority = u64;

/// Exceeds the priority of every unprotected copy.
const MIN_PROTECTED_PRIORITY: Priority = 1 << 33;
/// A copy stays unless it is less popular than a new block by that block's popularity divided by this. A smaller
/// difference is noise in the counts, or the time since the copy's count was read, and a replacement costs two copies.
const REPLACEMENT_MARGIN_DIVISOR: Priority = 4;
/// The dropped blocks that are remembered, as a share of the cache's size.
const DROPPED_SHARE: f64 = 0.25;
/// The share of the next victims. It is larger, because it includes the copies whose protection has just ended. With
/// equal shares, an open window would find no reason to close.
const MARGIN_SHARE: f64 = 0.375;
/// The change of the window for each byte of evidence.
const LEARNING_RATE: f64 = 2.0;
/// A smaller window is taken for noise. Any window costs a copy of every missed block.
const MIN_WINDOW_SHARE: f64 = 0.125;
const MAX_WINDOW_SHARE: f64 = 0.5;
/// Bounds how long the copies of a nearly idle period can displace those of a busy one. Over longer times,
/// the decay of the popularity favours recent use by itself.
const MAX_PROTECTION_MS: f64 = 30_000.0;
/// Stores are kept if the process restores at least this share of them. Random routing stays far below it, and a router
/// that keeps conversations on one engine far above; `journal/host-cache-stores.md` has the figures.
const MIN_STORE_REUSE_SHARE: f64 = 0.25;
/// The sums of that share halve while this share of the capacity is stored.
const STORE_HALF_LIFE_SHARE: f64 = 0.125;
/// The most priorities that a [`Margin`] samples. It keeps at least half as many.
const MAX_MARGIN_SAMPLE_COUNT: usize = 2048;
const MISS_RATE_HALF_LIFE_MS: f64 = 20_000.0;

/// Returns the priority of a copy. It exceeds that of a new free slot.
pub(crate) fn compute_priority(popularity: u32, protected_until_ms: u64, now_ms: u64) -> Priority {
    if now_ms < protected_until_ms {
        MIN_PROTECTED_PRIORITY + protected_until_ms.min(Priority::MAX / 2)
    } else {
        Priority::from(popularity) + 1
    }
}

/// Returns the priority below which a new block of `priority` replaces a copy. It exceeds that of a new free slot.
pub(crate) fn compute_replacement_limit(priority: Priority) -> Priority {
    if priority < MIN_PROTECTED_PRIORITY {
        priority - priority / REPLACEMENT_MARGIN_DIVISOR
    } else {
        priority
    }
}

/// One process's estimate of how long a use should protect a copy.
#[derive(Default)]
pub(crate) struct Policy {
    /// The memory of the cache at the last update.
    cache_bytes: f64,
    /// The highest priority of the next victims.
    margin_priority: Priority,
    /// A copy stays protected for as long as this share of the cache takes to be missed.
    window_share: f64,
    protection_ms: u64,
    dropped_blocks: RecentBlocks,
    /// The stored blocks that have not been restored, up to the largest window of a cache of `capacity_bytes`.
    stored_blocks: RecentBlocks,
    capacity_bytes: f64,
    /// Decaying sums, whose ratio is the share of the stores that are restored.
    restored_store_bytes: f64,
    stored_bytes: f64,
    /// Decaying sums, whose ratio is the miss rate.
    missed_bytes: f64,
    elapsed_ms: f64,
    /// The part of `missed_bytes` that is stores.
    kept_store_bytes: f64,
    updated_at_ms: u64,
}

impl Policy {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        let mut policy = Self { capacity_bytes: capacity_bytes as f64, ..Self::default() };
        policy.stored_blocks.max_bytes = MAX_WINDOW_SHARE * policy.capacity_bytes;
        policy
    }

    /// Returns the end of the protection of a copy that is used at `now_ms`, or 0 for none.
    pub(crate) fn compute_protection_end(&self, now_ms: u64) -> u64 {
        if self.protection_ms == 0 { 0 } else { now_ms.saturating_add(self.protection_ms) }
    }

    /// Records a hit on a copy that had `priority`.
    pub(crate) fn record_hit(&mut self, hash: u64, priority: Priority, byte_count: usize) {
        self.restored_store_bytes += self.stored_blocks.take(hash, byte_count);
        if priority <= self.margin_priority {
            self.resize_window(-(byte_count as f64));
        }
    }

    /// Records a request for a block that has no copy.
    pub(crate) fn record_miss(&mut self, hash: u64, byte_count: usize) {
        self.restored_store_bytes += self.stored_blocks.take(hash, byte_count);
        self.missed_bytes += byte_count as f64;
        self.resize_window(self.dropped_blocks.find(hash, byte_count));
    }

    /// Records a store, and returns whether it counts as a use.
    pub(crate) fn record_store(&mut self, hash: u64, byte_count: usize) -> bool {
        let is_use = self.restored_store_bytes > MIN_STORE_REUSE_SHARE * self.stored_bytes;
        let sample_bytes = self.stored_blocks.insert(hash, byte_count);
        let decay = (-sample_bytes / (STORE_HALF_LIFE_SHARE * self.capacity_bytes)).exp2();
        self.stored_bytes = self.stored_bytes * decay + sample_bytes;
        self.restored_store_bytes *= decay;
        if is_use {
            self.missed_bytes += byte_count as f64;
            self.kept_store_bytes += byte_count as f64;
        }
        is_use
    }

    /// Records that a block was refused or evicted for lack of room.
    pub(crate) fn record_drop(&mut self, hash: u64, byte_count: usize) {
        self.dropped_blocks.insert(hash, byte_count);
    }

    fn resize_window(&mut self, byte_count: f64) {
        let change = LEARNING_RATE * byte_count / self.cache_bytes.max(1.0);
        self.window_share = (self.window_share + change).clamp(0.0, MAX_WINDOW_SHARE);
    }

    /// Runs after each sweep.
    pub(crate) fn update(&mut self, margin: Margin, now_ms: u64) {
        (self.cache_bytes, self.margin_priority) = (margin.cache_bytes as f64, margin.compute_priority());
        self.dropped_blocks.max_bytes = DROPPED_SHARE * self.cache_bytes;
        let interval_ms = now_ms.saturating_sub(std::mem::replace(&mut self.updated_at_ms, now_ms)) as f64;
        let interval_ms = interval_ms.min(MISS_RATE_HALF_LIFE_MS);
        self.elapsed_ms += interval_ms;
        // A new block has no popularity yet, so only protection can keep it until its first restore. That
        // matters while such blocks are a large part of the newcomers.
        if self.kept_store_bytes > MIN_STORE_REUSE_SHARE * self.missed_bytes {
            self.window_share = self.window_share.max(MIN_WINDOW_SHARE);
        }
        let window_bytes =
            if self.window_share < MIN_WINDOW_SHARE { 0.0 } else { self.window_share * self.cache_bytes };
        self.protection_ms =
            (window_bytes * self.elapsed_ms / self.missed_bytes.max(1.0)).min(MAX_PROTECTION_MS) as u64;
        let decay = (-interval_ms / MISS_RATE_HALF_LIFE_MS).exp2();
        (self.missed_bytes, self.elapsed_ms) = (self.missed_bytes * decay, self.elapsed_ms * decay);
        self.kept_store_bytes *= decay;
    }
}

/// Estimates the priority of a cache's next victims from a sample of bounded size.
#[derive(Default)]
pub(crate) struct Margin {
    cache_bytes: usize,
    /// The priority at each multiple of `1 << interval_bits` bytes.
    samples: Vec<Priority>,
    interval_bits: u32,
}

impl Margin {
    /// Adds a slot that can be replaced.
    pub(crate) fn add_slot(&mut self, priority: Priority, byte_count: usize) {
        self.cache_bytes += byte_count;
        while self.samples.len() << self.interval_bits < self.cache_bytes {
            self.samples.push(priority);
            if self.samples.len() == MAX_MARGIN_SAMPLE_COUNT {
                let mut is_kept = true;
                self.samples.retain(|_| {
                    is_kept = !is_kept;
                    !is_kept
                });
                self.interval_bits += 1;
            }
        }
    }

    /// Returns the highest priority of the next victims.
    fn compute_priority(mut self) -> Priority {
        let rank = (self.samples.len() as f64 * MARGIN_SHARE).ceil() as usize;
        rank.checked_sub(1).map_or(0, |index| *self.samples.select_nth_unstable(index).1)
    }
}

#[cfg(test)]
mod tests;
