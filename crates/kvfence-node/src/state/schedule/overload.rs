//! Decides from elapsed time whether the node is overloaded. **Only then may an estimate end a read.**
//! `journal/overload-gate.md` has the reasons.
//!
//! The measurement is what the node has delivered while its oldest get has waited. A burst that fits its timeout, a short
//! drop of the rate and an estimate that is too low are therefore no overload.

use std::collections::BTreeSet;
use std::time::Duration;

use kvfence_core::message::OVERLOAD_WAIT_DIVISOR;
use kvfence_core::time::Timestamp;

use super::connections::MIN_LINK_HOST_COUNT;
use super::dispatch::FULL_LINK_SHARE;
use super::flow::{Arrival, Flow};
use super::state::{Overload, Scheduler, Verdict};
use super::types::ConnectionId;

/// A check visits every queued get.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A host with less than this fraction of an equal share of the link's known rate waits for its own link.
const SLOW_HOST_SHARE: f64 = 0.5;
/// A host is delayed while one of its gets has waited for its timeout divided by this. That precedes any measurement.
const DELAYED_GET_DIVISOR: u32 = 4 * OVERLOAD_WAIT_DIVISOR;

impl Verdict {
    fn record_check(&mut self, check: Option<Check>, now: Timestamp) {
        self.initial_backlog_bytes = check.map(|check| check.initial_bytes);
        if let Some(duration) = check.and_then(|check| check.duration) {
            (self.is_active, self.confirmation) = (true, (now, duration));
        }
    }
}

#[derive(Clone, Copy)]
struct Check {
    /// The next value of [`Verdict::initial_backlog_bytes`].
    initial_bytes: u64,
    /// How long the node counts as overloaded; `None` if the backlog shows no overload.
    duration: Option<Duration>,
}

impl Scheduler {
    /// Whether the node was overloaded for any reader at the last request or delivery report.
    pub fn is_overloaded(&self) -> bool {
        self.overload.node.is_active || self.overload.routes.is_active
    }

    /// Whether the overload applies to all readers.
    pub fn is_node_overloaded(&self) -> bool {
        self.overload.node.is_active
    }

    /// Whether the overload applies to the reader on `connection`.
    pub fn is_connection_overloaded(&self, connection: ConnectionId) -> bool {
        self.overload.node.is_active
            || self.overload.routes.is_active
                && self.overload.route_hosts.contains(&self.flows[connection].host_index)
    }

    /// Returns the connections with a backlog to which the overload applies.
    pub fn iter_overloaded_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.backlogged.iter().copied().filter(|&id| self.is_connection_overloaded(id))
    }

    pub(super) fn update_overload(&mut self, now: Timestamp) {
        for verdict in [&mut self.overload.node, &mut self.overload.routes] {
            let (confirmed_at, duration) = verdict.confirmation;
            verdict.is_active = now.duration_since(confirmed_at) < duration;
        }
        if now >= self.overload.next_check_at {
            self.overload.next_check_at = now + CHECK_INTERVAL;
            self.update_verdicts(now);
        }
    }

    fn update_verdicts(&mut self, now: Timestamp) {
        let silence_end = self.link_queue.find_silence_end(now);
        let flows = self.iter_backlogged_flows().filter(|flow| self.is_reader_active(flow, silence_end));
        let is_thread_saturated = self.threads.iter().any(|thread| thread.get_bytes_per_second().is_some());
        let (mut route_hosts, are_others_delayed) =
            self.find_route_hosts(flows.clone(), is_thread_saturated, now);
        let slow_hosts = self.find_slow_hosts(&route_hosts);
        // Among many readers, old gets alone do not show a route's queue: the link's round trip may have grown.
        route_hosts.retain(|&index| {
            !slow_hosts.contains(&index)
                && (self.link.lacks_demand() || self.hosts[index].path.is_saturated(now))
        });
        let flows = flows.filter(|flow| !slow_hosts.contains(&flow.host_index));
        let Overload { node, routes, .. } = self.overload;
        let (node_check, routes_check) = if route_hosts.len() < MIN_LINK_HOST_COUNT {
            let node_flows = flows.clone().filter(|flow| !route_hosts.contains(&flow.host_index));
            let route_flows = flows.filter(|flow| route_hosts.contains(&flow.host_index));
            let is_shared = is_thread_saturated || !self.link.lacks_demand();
            (
                self.check_overload(node_flows, node, is_shared, now),
                self.check_overload(route_flows, routes, false, now),
            )
        } else {
            // The kernel divides a full link by socket, so the routes to many hosts then look saturated too.
            let verdict = Verdict { is_active: self.is_overloaded(), ..routes };
            let check = self.check_overload(flows, verdict, true, now);
            // A link that has become slow looks like slow routes, so only the configured rate exempts the other hosts.
            let has_spare_rate =
                self.configured_link_rate.is_some_and(|rate| self.link.mean_rate() < rate * FULL_LINK_SHARE);
            (check.filter(|_| !has_spare_rate || are_others_delayed), check)
        };
        self.overload.node.record_check(node_check, now);
        self.overload.routes.record_check(routes_check, now);
        if routes_check.is_some_and(|check| check.duration.is_some()) {
            self.overload.route_hosts = route_hosts;
        }
    }

    /// Returns the hosts of `flows` whose gets may be waiting for their own route. Its queue can go unnoticed for a
    /// while, so these are also the hosts with old gets if they are too few to show a full link. The second
    /// value states whether further hosts have old gets.
    fn find_route_hosts<'a>(
        &self,
        flows: impl Iterator<Item = &'a Flow>,
        is_thread_saturated: bool,
        now: Timestamp,
    ) -> (BTreeSet<usize>, bool) {
        let (mut route_hosts, mut delayed_hosts) = (BTreeSet::new(), BTreeSet::new());
        let is_old = |(arrival, _): (Arrival, u64)| {
            now.duration_since(arrival.requested_at) > arrival.timeout / DELAYED_GET_DIVISOR
        };
        for flow in flows {
            if self.is_limited_by_route(flow, now) {
                route_hosts.insert(flow.host_index);
            } else if delayed_hosts.len() < MIN_LINK_HOST_COUNT && flow.iter_gets().any(is_old) {
                delayed_hosts.insert(flow.host_index);
            }
        }
        if delayed_hosts.len() < MIN_LINK_HOST_COUNT && !is_thread_saturated {
            route_hosts.append(&mut delayed_hosts);
        }
        (route_hosts, !delayed_hosts.is_empty())
    }

    /// Returns those of `route_hosts` whose rate is too low for a share of the node's link, so that their own is full.
    fn find_slow_hosts(&self, route_hosts: &BTreeSet<usize>) -> BTreeSet<usize> {
        if route_hosts.is_empty() {
            return BTreeSet::new();
        }
        // Many hosts can show that the link has less than its configured or earlier rate.
        let link_rate = self.select_link_rate(false).filter(|_| route_hosts.len() < MIN_LINK_HOST_COUNT);
        let link_rate = link_rate.unwrap_or_default().max(self.compute_recent_link_rate() as f64);
        let min_rate = link_rate / route_hosts.len() as f64 * SLOW_HOST_SHARE;
        route_hosts.iter().copied().filter(|&index| self.hosts[index].path.mean_rate() < min_rate).collect()
    }

    /// Returns `None` unless a get has waited long enough for a measurement.
    ///
    /// An overload begins when the backlog would outlast the oldest get's timeout and has grown, or leaves gets no time to
    /// end. Refusals then keep the backlog short, so it lasts while gets still wait for half of what their clients accept.
    /// `is_shared` states that `flows` wait for the link or a thread, and not for their own routes.
    fn check_overload<'a>(
        &self,
        flows: impl Iterator<Item = &'a Flow> + Clone,
        verdict: Verdict,
        is_shared: bool,
        now: Timestamp,
    ) -> Option<Check> {
        let get_age = |arrival: &Arrival| now.duration_since(arrival.requested_at);
        let arrivals = flows.clone().flat_map(Flow::iter_gets).map(|(arrival, _)| arrival);
        let arrivals = arrivals.filter(|arrival| get_age(arrival) < arrival.timeout);
        // An older get with a long timeout must not hide the wait of calls with shorter ones.
        let oldest_gets = std::iter::successors(arrivals.clone().max_by_key(get_age), |previous| {
            let max_wait = previous.max_wait.min(previous.timeout / OVERLOAD_WAIT_DIVISOR);
            let is_shorter = |arrival: &Arrival| arrival.is_first_get() && arrival.max_wait < max_wait;
            arrivals.clone().filter(is_shorter).max_by_key(get_age)
        });
        let checks = oldest_gets
            .filter_map(|oldest| self.check_backlog(flows.clone(), oldest, verdict, is_shared, now));
        checks.max_by_key(|check| check.duration.is_some())
    }

    /// Measures the backlog of `flows` by the wait and the timeout of `oldest`. See [`Self::check_overload`].
    fn check_backlog<'a>(
        &self,
        flows: impl Iterator<Item = &'a Flow> + Clone,
        oldest: Arrival,
        verdict: Verdict,
        is_shared: bool,
        now: Timestamp,
    ) -> Option<Check> {
        let gets = flows.clone().flat_map(Flow::iter_gets);
        let (age, timeout) = (now.duration_since(oldest.requested_at), oldest.timeout);
        let accepted_wait = timeout / OVERLOAD_WAIT_DIVISOR;
        if age <= accepted_wait / 2 {
            return None;
        }
        let in_flight_bytes = flows.clone().map(|flow| flow.counted_bytes - flow.counted_move_bytes);
        let backlog_bytes: u64 = gets.map(|(_, byte_count)| byte_count).chain(in_flight_bytes).sum();
        let initial_bytes = verdict.initial_backlog_bytes.unwrap_or(backlog_bytes);
        let rate = (self.overload.delivered_bytes - oldest.delivered_bytes) as f64 / age.as_secs_f64();
        let convert_bytes =
            |byte_count: u64| Duration::try_from_secs_f64(byte_count as f64 / rate).unwrap_or(Duration::MAX);
        let (wait, growth) =
            (convert_bytes(backlog_bytes), convert_bytes(backlog_bytes.saturating_sub(initial_bytes)));
        let is_overloaded = if verdict.is_active {
            wait > accepted_wait / 2
        } else {
            wait > accepted_wait.max(timeout - age)
                && (growth > accepted_wait / 2 || wait > timeout || age > timeout - accepted_wait)
                && (is_shared || has_independent_calls(flows, age, now))
        };
        Some(Check { initial_bytes, duration: is_overloaded.then_some(accepted_wait) })
    }
}

/// Whether the backlog of `flows`, whose oldest get has `age`, is more than the windows of a few calls. One or two
/// hosts may wait for their own links, which their clients share by themselves unless further calls keep arriving.
fn has_independent_calls<'a>(flows: impl Iterator<Item = &'a Flow>, age: Duration, now: Timestamp) -> bool {
    let has_new_call = |flow: &&Flow| {
        flow.iter_gets().any(|(arrival, _)| arrival.is_first_get() && now < arrival.requested_at + age / 2)
    };
    flows.filter(has_new_call).count() > 1
}
