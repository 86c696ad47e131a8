//! Measures how late an I/O thread runs its tasks.
//!
//! A request starts a probe unless one is running: a timer, whose lateness is the event loop's
//! delay. An idle thread runs no probe and so uses no CPU.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use parking_lot::Mutex;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A probe that is later than this shows a backlog.
const DELAY_THRESHOLD: Duration = Duration::from_millis(20);
/// The thread is overloaded after this many consecutive late probes. A burst or a pause delays fewer.
const LATE_PROBE_LIMIT: u32 = 4;
/// A probe says nothing about the load this long after it finished.
const PROBE_VALIDITY: Duration = Duration::from_millis(500);
/// A thread that has not finished a probe for this long is stuck.
const STUCK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct ProbeHistory {
    running_since: Option<Timestamp>,
    finished_at: Timestamp,
    late_count: u32,
}

impl ProbeHistory {
    /// Returns whether the caller must start a probe.
    fn begin_probe(&mut self, now: Timestamp) -> bool {
        if self.running_since.is_some() {
            return false;
        }
        if now >= self.finished_at + PROBE_VALIDITY {
            self.late_count = 0;
        }
        self.running_since = Some(now);
        true
    }

    fn finish_probe(&mut self, now: Timestamp) {
        let is_late =
            self.running_since.take().is_some_and(|start| now > start + PROBE_INTERVAL + DELAY_THRESHOLD);
        self.late_count = if is_late { self.late_count.saturating_add(1) } else { 0 };
        self.finished_at = now;
    }

    fn is_overloaded(&self, now: Timestamp) -> bool {
        self.late_count >= LATE_PROBE_LIMIT
            && (self.running_since.is_some() || now < self.finished_at + PROBE_VALIDITY)
    }

    fn is_stuck(&self, now: Timestamp) -> bool {
        self.running_since.is_some_and(|start| now >= start + STUCK_TIMEOUT)
    }
}

/// The load of one I/O thread.
#[derive(Default)]
pub(crate) struct LoadMonitor(Mutex<ProbeHistory>);

impl LoadMonitor {
    /// Must run on the monitored thread, before each request is handled.
    pub(crate) fn record_request(self: &Arc<Self>, now: Timestamp) {
        if self.0.lock().begin_probe(now) {
            let (monitor, timer) = (self.clone(), tokio::time::sleep(PROBE_INTERVAL));
            tokio::spawn(async move {
                timer.await;
                monitor.0.lock().finish_probe(read_clock());
            });
        }
    }

    /// Whether the thread has a standing backlog, so that it should shed writes.
    pub(crate) fn is_overloaded(&self, now: Timestamp) -> bool {
        self.0.lock().is_overloaded(now)
    }

    /// Whether the thread took a request and then stopped running tasks.
    pub(crate) fn is_stuck(&self, now: Timestamp) -> bool {
        self.0.lock().is_stuck(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_probes(history: &mut ProbeHistory, now: &mut Timestamp, delays_ms: &[u64]) {
        for &delay_ms in delays_ms {
            assert!(history.begin_probe(*now));
            *now += PROBE_INTERVAL + Duration::from_millis(delay_ms);
            history.finish_probe(*now);
        }
    }

    #[test]
    fn only_a_standing_backlog_is_overload() {
        let (mut history, mut now) = (ProbeHistory::default(), Timestamp::ZERO);
        run_probes(&mut history, &mut now, &[20_000, 100, 100, 1, 100, 100, 100]);
        assert!(!history.is_overloaded(now));
        run_probes(&mut history, &mut now, &[30]);
        assert!(history.is_overloaded(now));
        assert!(!history.is_overloaded(now + PROBE_VALIDITY));
        run_probes(&mut history, &mut now, &[1]);
        assert!(!history.is_overloaded(now));
    }

    #[test]
    fn an_unfinished_probe_marks_the_thread_as_stuck_and_an_idle_thread_is_not() {
        let mut history = ProbeHistory::default();
        let now = Timestamp::ZERO + 10 * STUCK_TIMEOUT;
        assert!(!history.is_stuck(now));
        assert!(history.begin_probe(now));
        assert!(!history.begin_probe(now + PROBE_INTERVAL));
        assert!(!history.is_stuck(now + PROBE_INTERVAL));
        assert!(history.is_stuck(now + STUCK_TIMEOUT));
    }
}
