//! Decides which requests an I/O thread rejects for lack of CPU time. See `journal/request-shedding.md`.
//!
//! The signal is a request's *queue delay*, from its arrival in the socket to its handling. It includes the wait for
//! a core. A burst or a pause is waited out, because a miss costs more than a wait. Once the delay persists, the
//! thread rejects whatever has waited longer than a short limit, which keeps every reply prompt.

use std::time::Duration;

use kvfence_core::time::Timestamp;
use parking_lot::Mutex;

/// A request with a longer queue delay is late. A CFS quota with the usual period delays none by this much.
const ONSET_DELAY: Duration = Duration::from_millis(100);
/// Shedding starts when late requests keep coming for this long. The backlog of a pause clears sooner.
const ONSET_DURATION: Duration = Duration::from_millis(50);
/// It starts and continues only with this many in [`SHEDDING_TIMEOUT`]. A thread that is late with fewer lacks a
/// core, and gains nothing by rejecting them.
const ONSET_REQUEST_COUNT: u32 = 16;
/// A late request begins a new series if it arrived this long after the last one was handled. A thread that seldom
/// gets a core handles its requests in short bursts, however long the gaps between them.
const MAX_ONSET_GAP: Duration = Duration::from_millis(250);
/// Shedding ends after this long without enough queue delays above [`MAX_READ_DELAY`].
const SHEDDING_TIMEOUT: Duration = Duration::from_secs(1);
/// Half of the reply time at which clients take a node for degraded.
const MAX_READ_DELAY: Duration = Duration::from_millis(20);
/// Writes are rejected first.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(5);

/// A request that begins new work. Requests that continue admitted work are never shed.
#[derive(Clone, Copy)]
pub(crate) enum RequestKind {
    Read,
    Write,
}

/// Late requests without a long gap, by the time of their handling.
#[derive(Clone, Copy)]
struct LateSeries {
    first_at: Timestamp,
    last_at: Timestamp,
    request_count: u32,
}

#[derive(Default)]
struct State {
    late_series: Option<LateSeries>,
    shedding_until: Option<Timestamp>,
    /// The queue delays above [`MAX_READ_DELAY`] since `shedding_until` was set.
    delayed_count: u32,
    late_until: Timestamp,
}

#[derive(Default)]
pub(crate) struct LoadShedder(Mutex<State>);

impl LoadShedder {
    /// Whether the thread sheds requests, or has recently been late with any frame.
    pub(crate) fn is_overloaded(&self, now: Timestamp) -> bool {
        let state = self.0.lock();
        now < state.late_until || state.shedding_until.is_some_and(|time| now < time)
    }

    /// Records the queue delay of a request or a handshake. Clients send only pings and handshakes to a node that
    /// looks silent. Those start no shedding, because rejecting reads would not reduce them.
    pub(crate) fn record_delay(&self, queue_delay: Duration, now: Timestamp) {
        if queue_delay > ONSET_DELAY {
            self.0.lock().late_until = now + SHEDDING_TIMEOUT;
        }
    }

    /// Records a request's queue delay, and returns whether to reject it.
    pub(crate) fn should_shed(&self, kind: RequestKind, queue_delay: Duration, now: Timestamp) -> bool {
        let max_delay = match kind {
            RequestKind::Read => MAX_READ_DELAY,
            RequestKind::Write => MAX_WRITE_DELAY,
        };
        if queue_delay <= max_delay {
            return false;
        }
        let mut state = self.0.lock();
        let has_arrived_by = |time| now < time + queue_delay;
        let is_shedding = state.shedding_until.is_some_and(has_arrived_by);
        state.delayed_count += u32::from(is_shedding && queue_delay > MAX_READ_DELAY);
        let mut should_extend = state.delayed_count >= ONSET_REQUEST_COUNT;
        if !is_shedding && queue_delay > ONSET_DELAY {
            state.late_series.take_if(|series| {
                !has_arrived_by((series.last_at + MAX_ONSET_GAP).min(series.first_at + SHEDDING_TIMEOUT))
            });
            let series =
                state.late_series.get_or_insert(LateSeries { first_at: now, last_at: now, request_count: 0 });
            (series.last_at, series.request_count) = (now, series.request_count.saturating_add(1));
            should_extend =
                now >= series.first_at + ONSET_DURATION && series.request_count >= ONSET_REQUEST_COUNT;
        }
        if should_extend {
            (state.shedding_until, state.delayed_count, state.late_series) =
                (Some(now + SHEDDING_TIMEOUT), 0, None);
        }
        is_shedding || should_extend
    }
}
