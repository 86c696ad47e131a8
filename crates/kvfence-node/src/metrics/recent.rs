//! Counts in which older events weigh less.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use crate::evidence::HALF_LIVES;

/// Events within this time get the same weight, so that few of them pay for a decay.
const DECAY_INTERVAL: Duration = Duration::from_millis(250);

/// `N` counts for each of [`HALF_LIVES`].
#[derive(Clone)]
pub(crate) struct RecentCounts<const N: usize> {
    values: [[f64; N]; 2],
    decayed_at: Timestamp,
}

impl<const N: usize> Default for RecentCounts<N> {
    fn default() -> Self {
        Self { values: [[0.0; N]; 2], decayed_at: Timestamp::ZERO }
    }
}

impl<const N: usize> RecentCounts<N> {
    /// Adds `amounts` to the leading counts.
    pub(crate) fn add(&mut self, amounts: impl IntoIterator<Item = f64>, now: Timestamp) {
        if now >= self.decayed_at + DECAY_INTERVAL {
            (self.values, self.decayed_at) = (self.compute_values(now), now);
        }
        for (index, amount) in amounts.into_iter().enumerate() {
            self.values.iter_mut().for_each(|window| window[index] += amount);
        }
    }

    pub(crate) fn compute_values(&self, now: Timestamp) -> [[f64; N]; 2] {
        let elapsed = now.duration_since(self.decayed_at);
        std::array::from_fn(|window| {
            let factor = (-elapsed.div_duration_f64(HALF_LIVES[window])).exp2();
            self.values[window].map(|value| value * factor)
        })
    }
}
