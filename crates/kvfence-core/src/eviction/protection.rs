//! Which blocks go last, so that a writer can read back what it has just stored. Times are in
//! inserted bytes and may wrap. `compute_duration(divisor)` returns the time in which the resident bytes
//! divided by `divisor` were last inserted.

/// Blocks go last until the resident bytes divided by this value have been inserted after them.
const MIN_AGE_DIVISOR: u64 = 16;
/// A chain that is being written extends that age, up to the resident bytes divided by this value.
const MAX_AGE_DIVISOR: u64 = 2;
/// A chain counts as being written in the period of its last insertion and in the next one.
const PERIOD_DIVISOR: u64 = 64;
/// The connections of one store may start this far apart, in the same unit.
const START_SKEW_DIVISOR: u64 = 32;

/// Tracks the start of the oldest chain that is being written.
#[derive(Debug, Default)]
pub(super) struct Protection {
    period_started_at: u64,
    /// The earliest start among the chains of the previous period and of the current one.
    chain_starts: [u64; 2],
}

impl Protection {
    /// Records an insertion at `now` of a block whose chain started at `chain_started_at`.
    pub fn record_insertion(
        &mut self,
        chain_started_at: u64,
        now: u64,
        compute_duration: impl Fn(u64) -> u64,
    ) {
        if now.wrapping_sub(self.period_started_at) > compute_duration(PERIOD_DIVISOR) {
            (self.period_started_at, self.chain_starts) = (now, [self.chain_starts[1], now]);
        }
        if now.wrapping_sub(chain_started_at) > now.wrapping_sub(self.chain_starts[1]) {
            self.chain_starts[1] = chain_started_at;
        }
    }

    /// Like [`Self::record_insertion`], but ignores a burst that is too long to keep. That is a scan, which must not
    /// displace the blocks that are in use.
    pub fn record_burst(&mut self, started_at: u64, now: u64, compute_duration: impl Fn(u64) -> u64) {
        if now.wrapping_sub(started_at) <= compute_duration(MAX_AGE_DIVISOR) {
            self.record_insertion(started_at, now, compute_duration);
        }
    }

    /// Returns the greatest age of a block that goes last.
    pub fn compute_max_age(&self, now: u64, compute_duration: impl Fn(u64) -> u64) -> u64 {
        let [previous_age, current_age] = self.chain_starts.map(|time| now.wrapping_sub(time));
        previous_age
            .max(current_age)
            .saturating_add(compute_duration(START_SKEW_DIVISOR))
            .clamp(compute_duration(MIN_AGE_DIVISOR), compute_duration(MAX_AGE_DIVISOR))
    }
}
