//! When a call got its outcome, and when its memory was released, so that each late call has a measured cause.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::event_time::EventTime;

/// A call that returns more than this after its deadline is late.
const TOLERANCE: Duration = Duration::from_millis(50);

/// The times after a call's deadline. The first long step between them is the cause.
#[derive(Debug)]
pub(crate) struct Lateness {
    /// Until then, no thread that can end the call had a core.
    pub(crate) outcome: Duration,
    /// Until then, the call waited for a copy.
    pub(crate) release: Duration,
    /// Until then, the thread of the caller, its task or its callback had no core or other work.
    pub(crate) delivery: Duration,
}

#[derive(Default)]
pub(crate) struct EndTimes {
    pub(super) outcome_time: EventTime,
    is_reported: AtomicBool,
}

impl EndTimes {
    /// Returns the times once, if the call is late. Call this when a caller gets the outcome. Its delay counts only if
    /// it has waited since before the deadline.
    pub(super) fn take_lateness(
        &self,
        deadline: Instant,
        release_time: &EventTime,
        waiting_since: Instant,
    ) -> Option<Lateness> {
        let now = Instant::now();
        // The thread that has caused an event may be preempted before it records the time.
        let released_at = release_time.get().unwrap_or(now);
        let ended_at = self.outcome_time.get().map_or(released_at, |time| time.min(released_at));
        let [outcome, release, delivery] =
            [ended_at, released_at, now].map(|time| time.duration_since(deadline));
        let is_late = if waiting_since <= deadline { delivery } else { release } > TOLERANCE;
        (is_late && !self.is_reported.swap(true, Ordering::Relaxed)).then_some(Lateness {
            outcome,
            release,
            delivery,
        })
    }
}
