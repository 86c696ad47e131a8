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
    /// Earlier than any result of [`Self::new`].
    pub(super) const MIN: Self = Self(i64::MIN);

    /// Returns the origin of a block that has `age` at `time`.
    pub(super) fn new(age: Duration, time: Timestamp) -> Self {
        Self(convert_to_nanoseconds(time.duration_since(Timestamp::ZERO)) - convert_to_nanoseconds(age))
    }

    /// The inverse of [`Self::compute_remaining_age`].
    pub(super) fn from_remaining_age(max_age: Duration, remaining_age: Duration, time: Timestamp) -> Self {
        Self::new(subtract_drift_margin(max_age).saturating_sub(remaining_age), time)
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

/// The origin of another node's copy, and the last time at which that copy may have been a hit.
#[derive(Clone, Copy)]
pub(super) struct CopyLifetime {
    pub(super) origin: AgeOrigin,
    pub(super) end: AgeOrigin,
}

impl CopyLifetime {
    /// Returns the lifetime of a copy that existed `delay` before `now`, on its node's clock. If the copy exceeded
    /// `max_age` already then, it was a hit until then under another maximum age.
    pub(super) fn from_report(
        origin: AgeOrigin,
        max_age: Option<Duration>,
        delay: Duration,
        now: Timestamp,
    ) -> Self {
        let end = match max_age.map(subtract_drift_margin) {
            None => AgeOrigin(i64::MAX),
            Some(expiry_age) if origin.compute_age(now).saturating_sub(delay) < expiry_age => {
                AgeOrigin(origin.0.saturating_add(convert_to_nanoseconds(expiry_age)))
            }
            Some(_) => AgeOrigin::new(subtract_drift_margin(delay), now),
        };
        Self { origin, end }
    }

    /// Whether a copy with `origin` inherits this copy's age. A write after the end starts a new age.
    pub(super) fn applies_to(self, origin: AgeOrigin) -> bool {
        origin <= self.end
    }
}
