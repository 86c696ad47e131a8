//! Adapts a timeout to the delays that have recently ended by themselves, as TCP does with its retransmission timeout.
//!
//! A silence or a slow link looks the same whether it will end soon or never. Where the last ones have ended, as on
//! machines that pause now and then, the next one probably will too. See `journal/stall-timeout.md`.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use crate::state::action::DELAY_FACTOR;

/// An older delay no longer counts.
const MAX_DELAY_AGE: Duration = Duration::from_secs(30);

/// The longest recent delay of one source.
#[derive(Clone, Copy, Default)]
pub(super) struct PeakDelay {
    delay: Duration,
    expires_at: Timestamp,
}

impl PeakDelay {
    /// Records `delay` as at most `min_timeout`, and ignores one that even the longest timeout would not have outlasted.
    pub(super) fn record_delay(&mut self, delay: Duration, min_timeout: Duration, now: Timestamp) {
        let capped_delay = delay.min(min_timeout);
        if capped_delay >= self.get_delay(now) && delay < min_timeout.saturating_mul(DELAY_FACTOR) {
            *self = Self { delay: capped_delay, expires_at: now + MAX_DELAY_AGE };
        }
    }

    pub(super) fn get_delay(self, now: Timestamp) -> Duration {
        if now < self.expires_at { self.delay } else { Duration::ZERO }
    }
}

/// Returns the timeout for the longest recent `delay`.
pub(super) fn compute_timeout(min_timeout: Duration, delay: Duration) -> Duration {
    min_timeout.max(delay.saturating_mul(DELAY_FACTOR))
}
