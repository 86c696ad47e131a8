//! Adapts the stall timeout to the delays that the client has recently seen, as TCP does with its retransmission timeout.
//!
//! A silence looks the same whether it will end soon or never. Where replies are punctual, the setting applies. Where
//! machines or the network pause now and then, a silence is more likely such a pause. See `journal/stall-timeout.md`.

use std::time::Duration;

use kvfence_core::time::Timestamp;

/// The timeout is this many times the longest recent delay, up to as many times the setting. It is also at least this
/// many of a node's shortest round trips.
pub(in crate::state) const DELAY_FACTOR: u32 = 4;
/// An older delay no longer counts.
const MAX_DELAY_AGE: Duration = Duration::from_secs(30);

/// The longest recent delay of one source.
#[derive(Clone, Copy, Default)]
pub(super) struct PeakDelay {
    delay: Duration,
    expires_at: Timestamp,
}

impl PeakDelay {
    /// Ignores a `delay` that no timeout would have outlasted, with the setting `stall_timeout`.
    pub(super) fn record_delay(&mut self, delay: Duration, stall_timeout: Duration, now: Timestamp) {
        let capped_delay = delay.min(stall_timeout);
        if capped_delay >= self.get_delay(now) && delay < stall_timeout.saturating_mul(DELAY_FACTOR) {
            *self = Self { delay: capped_delay, expires_at: now + MAX_DELAY_AGE };
        }
    }

    pub(super) fn get_delay(self, now: Timestamp) -> Duration {
        if now < self.expires_at { self.delay } else { Duration::ZERO }
    }
}

/// Returns the silence that is a stall, for the setting `stall_timeout` and the longest recent `delay`.
pub(super) fn compute_stall_timeout(stall_timeout: Duration, delay: Duration) -> Duration {
    stall_timeout.max(delay.saturating_mul(DELAY_FACTOR))
}
