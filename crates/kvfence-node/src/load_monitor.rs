//! Keeps a pass over an I/O thread's connections short, and measures the thread's backlog.
//!
//! A request starts a probe unless one is running: a timer, which finds a backlog if it is late or if
//! many connections wait for the next pass. An idle thread runs no probe and so uses no CPU.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use parking_lot::Mutex;

/// After this much payload in one pass, each connection sends only [`MIN_TURN_BYTES`]. Otherwise a thread with
/// hundreds of busy connections leaves each silent for longer than the clients' stall timeout.
const PASS_BYTES: usize = 4 << 20;
/// A connection sends at least this much before it yields, because a turn for each small block costs throughput.
const MIN_TURN_BYTES: usize = 1 << 20;
/// This many connections that wait for the next pass show a backlog.
const WAITING_CONNECTION_THRESHOLD: usize = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A probe that is later than this shows a backlog.
const DELAY_THRESHOLD: Duration = Duration::from_millis(20);
/// The thread is overloaded after this many consecutive probes with a backlog. A burst or a pause has fewer.
const BACKLOG_PROBE_LIMIT: u32 = 4;
/// A probe says nothing about the load this long after it finished. Shedding hides the backlog from
/// most probes, so the overload lasts until none has found one for this long.
const PROBE_VALIDITY: Duration = Duration::from_millis(500);
/// A thread that has not finished a probe for this long is stuck.
const STUCK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct ProbeHistory {
    running_since: Option<Timestamp>,
    finished_at: Timestamp,
    backlog_count: u32,
    overloaded_until: Timestamp,
}

impl ProbeHistory {
    /// Returns whether the caller must start a probe.
    fn begin_probe(&mut self, now: Timestamp) -> bool {
        if self.running_since.is_some() {
            return false;
        }
        if now >= self.finished_at + PROBE_VALIDITY {
            self.backlog_count = 0;
        }
        self.running_since = Some(now);
        true
    }

    fn finish_probe(&mut self, now: Timestamp, waiting_count: usize) {
        let is_late =
            self.running_since.take().is_some_and(|start| now > start + PROBE_INTERVAL + DELAY_THRESHOLD);
        let has_backlog = is_late || waiting_count >= WAITING_CONNECTION_THRESHOLD;
        self.backlog_count = if has_backlog { self.backlog_count.saturating_add(1) } else { 0 };
        if self.backlog_count >= BACKLOG_PROBE_LIMIT || has_backlog && self.is_overloaded(now) {
            self.overloaded_until = now + PROBE_VALIDITY;
        }
        self.finished_at = now;
    }

    fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.overloaded_until
    }

    fn is_stuck(&self, now: Timestamp) -> bool {
        self.running_since.is_some_and(|start| now >= start + STUCK_TIMEOUT)
    }
}

/// One pass of the event loop over the ready connections.
#[derive(Default)]
struct Pass {
    index: u64,
    sent_bytes: usize,
}

/// The load of one I/O thread.
#[derive(Default)]
pub(crate) struct LoadMonitor {
    probes: Mutex<ProbeHistory>,
    pass: Mutex<Pass>,
    /// Each connection that waits for the next pass holds a clone.
    waiters: Arc<()>,
}

impl LoadMonitor {
    /// Counts a sent block, and waits for the next pass if this one has sent [`PASS_BYTES`].
    /// `turn_bytes` is the payload that the connection has sent since it last waited.
    pub(crate) async fn charge_payload(&self, byte_count: usize, turn_bytes: &mut usize) {
        *turn_bytes += byte_count;
        let pass_index = {
            let mut pass = self.pass.lock();
            pass.sent_bytes += byte_count;
            if pass.sent_bytes < PASS_BYTES || *turn_bytes < MIN_TURN_BYTES {
                return;
            }
            pass.index
        };
        *turn_bytes = 0;
        let _waiter = self.waiters.clone();
        // The runtime resumes a yielded task only after it has polled the sockets and timers.
        tokio::task::yield_now().await;
        let mut pass = self.pass.lock();
        if pass.index == pass_index {
            *pass = Pass { index: pass_index + 1, sent_bytes: 0 };
        }
    }

    /// Must run on the monitored thread, before each request is handled.
    pub(crate) fn record_request(self: &Arc<Self>, now: Timestamp) {
        if self.probes.lock().begin_probe(now) {
            let (monitor, timer) = (self.clone(), tokio::time::sleep(PROBE_INTERVAL));
            tokio::spawn(async move {
                timer.await;
                let waiting_count = Arc::strong_count(&monitor.waiters) - 1;
                monitor.probes.lock().finish_probe(read_clock(), waiting_count);
            });
        }
    }

    /// Whether the thread has a standing backlog, so that it should shed writes.
    pub(crate) fn is_overloaded(&self, now: Timestamp) -> bool {
        self.probes.lock().is_overloaded(now)
    }

    /// Whether the thread took a request and then stopped running tasks.
    pub(crate) fn is_stuck(&self, now: Timestamp) -> bool {
        self.probes.lock().is_stuck(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_probes(history: &mut ProbeHistory, now: &mut Timestamp, delays_ms: &[u64]) {
        for &delay_ms in delays_ms {
            assert!(history.begin_probe(*now));
            *now += PROBE_INTERVAL + Duration::from_millis(delay_ms);
            history.finish_probe(*now, 0);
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
        run_probes(&mut history, &mut now, &[1, 1, 1, 1, 1, 1, 1, 1, 30, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
        assert!(history.is_overloaded(now));
        run_probes(&mut history, &mut now, &[1]);
        assert!(!history.is_overloaded(now));
    }

    #[test]
    fn waiting_connections_are_a_backlog_although_the_probes_are_on_time() {
        for (waiting_count, expected) in [(7, false), (8, true)] {
            let (mut history, mut now) = (ProbeHistory::default(), Timestamp::ZERO);
            for _ in 0..BACKLOG_PROBE_LIMIT {
                assert!(history.begin_probe(now));
                now += PROBE_INTERVAL;
                history.finish_probe(now, waiting_count);
            }
            assert_eq!(history.is_overloaded(now), expected);
        }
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
