//! When the age of a block began.

use std::time::Duration;

use kvfence_core::membership::subtract_drift_margin;
use kvfence_core::time::Timestamp;

/// Nanoseconds since [`Timestamp::ZERO`]. It is negative for an inherited age that exceeds the clock's reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct AgeOrigin(i64);

fn convert_to_nanoseconds(duration: Duration) -> i64 {
    duration.as_nanos().try_into().unwrap_or(i64::MAX)
}

impl AgeOrigin {
    /// Returns the origin of a block that has `age` at `time`.
    pub(super) fn new(age: Duration, time: Timestamp) -> Self {
        Self(convert_to_nanoseconds(time.duration_since(Timestamp::ZERO)) - convert_to_nanoseconds(age))
    }

    pub(super) fn compute_age(self, now: Timestamp) -> Duration {
        let nanoseconds = Self::new(Duration::ZERO, now).0.saturating_sub(self.0);
        Duration::from_nanos(nanoseconds.try_into().unwrap_or(0))
    }

    /// The margin keeps a slow clock on this node from extending `max_age`.
    pub(super) fn compute_remaining_age(self, max_age: Duration, now: Timestamp) -> Duration {
        subtract_drift_margin(max_age).saturating_sub(self.compute_age(now))
    }

    pub(super) fn is_expired(self, max_age: Option<Duration>, now: Timestamp) -> bool {
        max_age.is_some_and(|max_age| self.compute_remaining_age(max_age, now).is_zero())
    }
}
