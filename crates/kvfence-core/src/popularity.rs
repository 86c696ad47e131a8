//! The decaying count of a block's restores, which a node reports as [`Commit::popularity`].
//!
//! [`Commit::popularity`]: crate::message::Commit::popularity

use crate::message::{POPULARITY_HALF_LIFE, POPULARITY_PER_USE};
use crate::time::Timestamp;

/// Holds `log2(use count) + time / half-life`, which stays constant while the count decays.
#[derive(Clone, Copy, Debug)]
pub struct Popularity(f64);

impl Default for Popularity {
    fn default() -> Self {
        Self(f64::NEG_INFINITY)
    }
}

fn convert_to_half_lives(time: Timestamp) -> f64 {
    time.duration_since(Timestamp::ZERO).div_duration_f64(POPULARITY_HALF_LIFE)
}

impl Popularity {
    /// The inverse of [`Self::compute_value`].
    pub fn from_value(value: u32, now: Timestamp) -> Self {
        Self((f64::from(value) / f64::from(POPULARITY_PER_USE)).log2() + convert_to_half_lives(now))
    }

    /// Adds one use at `now`.
    pub fn record_use(&mut self, now: Timestamp) {
        self.record_uses(1, now);
    }

    /// Adds `count` uses at `now`.
    pub fn record_uses(&mut self, count: u64, now: Timestamp) {
        self.0 = (self.compute_use_count(now) + count as f64).log2() + convert_to_half_lives(now);
    }

    /// Returns the use count at `now`, multiplied by [`POPULARITY_PER_USE`].
    pub fn compute_value(self, now: Timestamp) -> u32 {
        (self.compute_use_count(now) * f64::from(POPULARITY_PER_USE)).round() as u32
    }

    /// Returns the use count at `now`.
    pub fn compute_use_count(self, now: Timestamp) -> f64 {
        (self.0 - convert_to_half_lives(now)).exp2()
    }
}

/// [`Burst`] decays this many times as fast as [`Popularity`], so it halves in 250 ms.
const BURST_TIME_FACTOR: u32 = 120;
/// The standard deviations that are subtracted from a burst's count. Up to 4 uses at once then count for nothing.
const BURST_DEVIATION_COUNT: f64 = 2.0;

/// The uses of the last fraction of a second. [`Popularity`] would take tens of uses to admit a block that has
/// suddenly become hot, and each of them is a host that must fetch the block again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Burst(Popularity);

fn convert_to_burst_time(time: Timestamp) -> Timestamp {
    Timestamp::from_origin(time.duration_since(Timestamp::ZERO).saturating_mul(BURST_TIME_FACTOR))
}

impl Burst {
    /// Adds one use at `now`.
    pub fn record_use(&mut self, now: Timestamp) {
        self.0.record_use(convert_to_burst_time(now));
    }

    /// Returns a lower confidence bound of the [`Popularity::compute_value`] that the current rate would reach.
    pub fn compute_value(self, now: Timestamp) -> u32 {
        let use_count = self.0.compute_use_count(convert_to_burst_time(now));
        let lower_bound = use_count - BURST_DEVIATION_COUNT * use_count.sqrt();
        (lower_bound * f64::from(BURST_TIME_FACTOR * POPULARITY_PER_USE)) as u32
    }
}
