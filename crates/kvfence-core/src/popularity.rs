//! The decaying count of a block's restores, which a node reports as [`Commit::popularity`].
//!
//! [`Commit::popularity`]: crate::message::Commit::popularity

use crate::message::{POPULARITY_HALF_LIFE, POPULARITY_PER_USE};
use crate::time::Timestamp;

/// Holds `log2(use count) + time / half-life`, which stays constant while the count decays.
#[derive(Clone, Copy, Debug)]
pub struct Popularity(f64);

/// Orders blocks by their use counts at any one time. It does not change while a count decays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PopularityRank(i64);

impl PopularityRank {
    const STEPS_PER_DOUBLING: i64 = 256;

    /// Whether the use count is at least twice what that of `other` has decayed to.
    pub fn is_twice(self, other: Self) -> bool {
        self.0 >= other.0.saturating_add(Self::STEPS_PER_DOUBLING)
    }
}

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

    /// Returns the rank of the uses so far.
    pub fn to_rank(self) -> PopularityRank {
        PopularityRank((self.0 * PopularityRank::STEPS_PER_DOUBLING as f64) as i64)
    }

    /// Returns the use count at `now`.
    pub fn compute_use_count(self, now: Timestamp) -> f64 {
        (self.0 - convert_to_half_lives(now)).exp2()
    }
}
