//! Decides from elapsed time whether the node is overloaded. **Only then may an estimate end a read.**
//! `journal/overload-gate.md` has the reasons.
//!
//! The measurement is what the node has delivered while its oldest get has waited. A burst that fits its timeout, a short
//! drop of the rate and an estimate that is too low are therefore no overload.

use std::time::Duration;

use kvfence_core::message::OVERLOAD_WAIT_DIVISOR;
use kvfence_core::time::Timestamp;

use super::flow::{Arrival, Flow};
use super::state::Scheduler;
use super::types::ConnectionId;

/// A check visits every queued get.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
struct Check {
    /// The next value of `Overload::initial_backlog_bytes`.
    initial_bytes: u64,
    /// How long the node counts as overloaded; `None` if the backlog shows no overload.
    duration: Option<Duration>,
}

impl Scheduler {
    /// Whether the node was overloaded at the last request or delivery report.
    pub fn is_overloaded(&self) -> bool {
        self.overload.is_active
    }

    /// Returns the connections with a backlog if the node is overloaded, and otherwise none.
    pub fn iter_overloaded_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.backlogged.iter().copied().filter(|_| self.is_overloaded())
    }

    pub(super) fn update_overload(&mut self, now: Timestamp) {
        let (confirmed_at, duration) = self.overload.confirmation;
        self.overload.is_active = now.duration_since(confirmed_at) < duration;
        if now >= self.overload.next_check_at {
            self.overload.next_check_at = now + CHECK_INTERVAL;
            let check = self.check_overload(now);
            self.overload.initial_backlog_bytes = check.map(|check| check.initial_bytes);
            if let Some(duration) = check.and_then(|check| check.duration) {
                (self.overload.is_active, self.overload.confirmation) = (true, (now, duration));
            }
        }
    }

    /// Returns `None` unless a get has waited long enough for a measurement.
    ///
    /// An overload begins when the backlog would outlast the oldest get's timeout and has grown, or leaves gets no time to
    /// end. Refusals then keep the backlog short, so it lasts while gets still wait for half of what their clients accept.
    fn check_overload(&self, now: Timestamp) -> Option<Check> {
        let silence_end = self.link_queue.find_silence_end(now);
        let flows = self.iter_backlogged_flows().filter(|flow| self.is_reader_active(flow, silence_end));
        let gets = flows.clone().flat_map(Flow::iter_gets);
        let get_age = |arrival: &Arrival| now.duration_since(arrival.requested_at);
        let arrivals = gets.clone().map(|(arrival, _)| arrival);
        let oldest = arrivals.filter(|arrival| get_age(arrival) < arrival.timeout).max_by_key(get_age)?;
        let (age, timeout) = (get_age(&oldest), oldest.timeout);
        let accepted_wait = timeout / OVERLOAD_WAIT_DIVISOR;
        if age <= accepted_wait / 2 {
            return None;
        }
        let in_flight_bytes = flows.clone().map(|flow| flow.counted_bytes - flow.counted_move_bytes);
        let backlog_bytes: u64 = gets.map(|(_, byte_count)| byte_count).chain(in_flight_bytes).sum();
        let initial_bytes = self.overload.initial_backlog_bytes.unwrap_or(backlog_bytes);
        let rate = (self.overload.delivered_bytes - oldest.delivered_bytes) as f64 / age.as_secs_f64();
        let convert_bytes =
            |byte_count: u64| Duration::try_from_secs_f64(byte_count as f64 / rate).unwrap_or(Duration::MAX);
        let (wait, growth) =
            (convert_bytes(backlog_bytes), convert_bytes(backlog_bytes.saturating_sub(initial_bytes)));
        let is_overloaded = if self.is_overloaded() {
            wait > accepted_wait / 2
        } else {
            wait > accepted_wait.max(timeout - age)
                && (growth > accepted_wait / 2 || wait > timeout || age > timeout - accepted_wait)
                && self.has_independent_calls(flows, age, now)
        };
        Some(Check { initial_bytes, duration: is_overloaded.then_some(accepted_wait) })
    }

    /// Whether the backlog of `flows`, whose oldest get has `age`, is more than the windows of a few calls. One or two
    /// hosts may wait for their own links, which their clients share by themselves unless further calls keep arriving.
    fn has_independent_calls<'a>(
        &self,
        flows: impl Iterator<Item = &'a Flow>,
        age: Duration,
        now: Timestamp,
    ) -> bool {
        let has_new_call = |flow: &&Flow| {
            flow.iter_gets().any(|(arrival, _)| arrival.is_first_get && now < arrival.requested_at + age / 2)
        };
        !self.link.lacks_demand()
            || self.threads.iter().any(|thread| thread.get_bytes_per_second().is_some())
            || flows.filter(has_new_call).count() > 1
    }
}
