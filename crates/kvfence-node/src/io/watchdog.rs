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
/// A thread that takes requests but has not fired its timer for this long is stuck too.
const TIMER_STUCK_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Watchdog {
    /// The times of the first and the last request, while a timer is running.
    request_times: Mutex<Option<(Timestamp, Timestamp)>>,
}

impl Watchdog {
    /// Must run on the watched thread, before each request is handled.
    pub(crate) fn record_request(self: &Arc<Self>, now: Timestamp) {
        let mut request_times = self.request_times.lock();
        let first_request_at = request_times.map_or(now, |(first, _)| first);
        if request_times.replace((first_request_at, now)).is_none() {
            let watchdog = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(TIMER_INTERVAL).await;
                *watchdog.request_times.lock() = None;
            });
        }
    }

    pub(crate) fn is_stuck(&self, now: Timestamp) -> bool {
        self.request_times
            .lock()
            .is_some_and(|(first, last)| now >= last + STUCK_TIMEOUT || now >= first + TIMER_STUCK_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn thread_that_takes_requests_but_runs_no_timer_is_stuck() {
        let (watchdog, end) = (Arc::<Watchdog>::default(), Timestamp::ZERO + TIMER_STUCK_TIMEOUT);
        watchdog.record_request(Timestamp::ZERO);
        watchdog.record_request(end);
        assert!(watchdog.is_stuck(end));
    }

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
