//! Detects an I/O thread that took a request and then stopped running tasks.
//!
//! A request starts a timer on its thread unless one is running, so an idle thread uses no CPU.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use parking_lot::Mutex;

/// Each expiry wakes the thread, which costs more than a request does.
const TIMER_INTERVAL: Duration = Duration::from_secs(1);
/// A thread whose timer has not fired after this long is stuck.
const STUCK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Watchdog {
    timer_started_at: Mutex<Option<Timestamp>>,
}

impl Watchdog {
    /// Must run on the watched thread, before each request is handled.
    pub(crate) fn record_request(self: &Arc<Self>, now: Timestamp) {
        let mut started_at = self.timer_started_at.lock();
        if started_at.is_none() {
            *started_at = Some(now);
            let watchdog = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(TIMER_INTERVAL).await;
                *watchdog.timer_started_at.lock() = None;
            });
        }
    }

    pub(crate) fn is_stuck(&self, now: Timestamp) -> bool {
        self.timer_started_at.lock().is_some_and(|start| now >= start + STUCK_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_thread_that_has_not_run_since_a_request_is_stuck() {
        let (watchdog, now) = (Arc::<Watchdog>::default(), Timestamp::ZERO + 10 * STUCK_TIMEOUT);
        assert!(!watchdog.is_stuck(now));
        watchdog.record_request(now);
        watchdog.record_request(now + TIMER_INTERVAL);
        assert!(!watchdog.is_stuck(now + TIMER_INTERVAL));
        assert!(watchdog.is_stuck(now + STUCK_TIMEOUT));
        tokio::task::yield_now().await;
        tokio::time::sleep(2 * TIMER_INTERVAL).await;
        assert!(!watchdog.is_stuck(now + STUCK_TIMEOUT));
    }
}
