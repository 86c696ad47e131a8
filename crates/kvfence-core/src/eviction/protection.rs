//! Which blocks go last, so that a writer can read back what it has just stored. A `u64` time
//! is in inserted bytes and may wrap.

use std::time::Duration;

use crate::time::Timestamp;

/// Blocks go last until the resident bytes divided by this value have been inserted after them.
const MIN_AGE_DIVISOR: u64 = 16;
/// A chain that is being written extends that age, up to the resident bytes divided by this value.
const MAX_AGE_DIVISOR: u64 = 2;
/// A chain counts as being written in the period of its last insertion and in the next one. A period
/// takes at least the resident bytes divided by this value.
const PERIOD_DIVISOR: u64 = 32;
/// A store spreads a chain over several connections and nodes, and some finish before the others.
const MIN_PERIOD: Duration = Duration::from_millis(100);

/// Tracks the start of the oldest chain that is being written.
#[derive(Debug, Default)]
pub(super) struct Protection {
    period_start: (u64, Timestamp),
    /// The earliest start among the chains of the previous period and of the current one.
    chain_starts: [u64; 2],
}

impl Protection {
    /// Records an insertion at `now` of a block whose chain started at `chain_started_at`.
    pub fn record_insertion(
        &mut self,
        chain_started_at: u64,
        now: u64,
        written_at: Timestamp,
        resident_bytes: u64,
    ) {
        if now.wrapping_sub(self.period_start.0) > resident_bytes / PERIOD_DIVISOR
            && written_at >= self.period_start.1 + MIN_PERIOD
        {
            (self.period_start, self.chain_starts) = ((now, written_at), [self.chain_starts[1], now]);
        }
        if now.wrapping_sub(chain_started_at) > now.wrapping_sub(self.chain_starts[1]) {
            self.chain_starts[1] = chain_started_at;
        }
    }

    /// Returns the greatest age of a block that goes last.
    pub fn compute_max_age(&self, now: u64, resident_bytes: u64) -> u64 {
        let [previous_age, current_age] = self.chain_starts.map(|time| now.wrapping_sub(time));
        previous_age
            .max(current_age)
            .clamp(resident_bytes / MIN_AGE_DIVISOR, resident_bytes / MAX_AGE_DIVISOR)
    }
}
