//! Detects an I/O thread that took a request and then stopped running tasks.
//!
//! A request starts a timer on its thread unless one is running, so an idle thread uses no CPU.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use parking_lot::Mutex;

/// Each expiry wakes the thread, which costs more than a request does.
const TIMER_INTERVAL: Duration = Duration::from_secs(1);
/// A thread that has neither fired its timer nor taken another request for this long is stuck. Under overload, the
/// timer alone can wait longer, behind the tasks of thousands of connections.
const STUCK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Watchdog {
    /// The time of the last request, while a timer is running.
    last_request_at: Mutex<Option<Timestamp>>,
}

impl Watchdog {
    /// Must run on the watched thread, before each request is handled.
    pub(crate) fn record_request(self: &Arc<Self>, now: Timestamp) {
        if self.last_request_at.lock().replace(now).is_none() {
            let watchdog = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(TIMER_INTERVAL).await;
                *watchdog.last_request_at.lock() = None;
            });
        }
    }

    pub(crate) fn is_stuck(&self, now: Timestamp) -> bool {
        self.last_request_at.lock().is_some_and(|time| now >= time + STUCK_TIMEOUT)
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
        assert!(!watchdog.is_stuck(now + TIMER_INTERVAL) && watchdog.is_stuck(now + STUCK_TIMEOUT));
        let now = now + TIMER_INTERVAL;
        watchdog.record_request(now);
        assert!(!watchdog.is_stuck(now + (STUCK_TIMEOUT - TIMER_INTERVAL)));
        assert!(watchdog.is_stuck(now + STUCK_TIMEOUT));
        tokio::task::yield_now().await;
        tokio::time::sleep(2 * TIMER_INTERVAL).await;
        assert!(!watchdog.is_stuck(now + STUCK_TIMEOUT));
    }
}
