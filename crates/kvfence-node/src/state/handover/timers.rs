//! The timers of a handover. Each only delays an attempt, so none decides where a block is.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;

/// A delay doubles this often.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// The delays between attempts that make no progress.
#[derive(Default)]
pub(super) struct Backoff {
    exponent: u32,
}

impl Backoff {
    pub(super) fn compute_next_delay(&mut self, first_delay: Duration) -> Duration {
        let delay = first_delay * (1 << self.exponent);
        self.exponent = MAX_BACKOFF_EXPONENT.min(self.exponent + 1);
        delay
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    /// Delays the next scan of the store.
    Scan,
    /// Delays the next announcement to a target.
    Announcement(Epoch),
    /// Delays the next offer of the copies that all of their targets have refused.
    Refusal,
    /// Delays the next pull from a source.
    Pull(Epoch),
}

/// The running timers, each with its end.
#[derive(Default)]
pub(super) struct TimerTable(BTreeMap<Timer, Timestamp>);

impl TimerTable {
    pub(super) fn start(&mut self, timer: Timer, end: Timestamp) {
        self.0.insert(timer, end);
    }

    /// Makes `timer` end by `end`, if it is running.
    pub(super) fn shorten(&mut self, timer: Timer, end: Timestamp) {
        self.0.entry(timer).and_modify(|known| *known = end.min(*known));
    }

    pub(super) fn stop(&mut self, timer: Timer) {
        self.0.remove(&timer);
    }

    pub(super) fn is_running(&self, timer: Timer) -> bool {
        self.0.contains_key(&timer)
    }

    /// Stops the timers that have ended at `now`.
    pub(super) fn expire(&mut self, now: Timestamp) {
        self.0.retain(|_, end| now < *end);
    }
}
