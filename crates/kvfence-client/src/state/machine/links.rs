//! Sends the requests that judge the nodes' links, and passes the verdicts to the circuit breakers.

use kvfence_core::limits::MAX_PING_BYTES;
use kvfence_core::message::Request;
use kvfence_core::ring::MemberState;
use kvfence_core::time::Timestamp;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::State;
use crate::state::action::NodeId;
use crate::state::context::Context;
use crate::state::health::{REFERENCE_COUNT, compute_sample_time};
use crate::state::pool::Pending;
use crate::state::timers::Timer;

/// A trial takes at least this long at the limit, so that round trips and timers do not hide a faster link.
const TRIAL_SECONDS: f64 = 0.05;
const MAX_TRIAL_PING_COUNT: usize = 32;
/// A sample has what the limit carries in this time, so that a short gap in other traffic does not let it pass.
const SAMPLE_SECONDS: f64 = 0.2;
/// The round trips in which TCP opens its window for a sample.
const SLOW_START_ROUND_TRIPS: u32 = 8;

impl State {
    /// Handles what `node` has stated about its link, in a notice or in a reply.
    pub(super) fn handle_link_rate(&mut self, node: NodeId, recent_rate: u64, limit: Option<u64>) {
        let (links, now) = (&mut self.context.health.links, self.context.now);
        let had_limit = links.has_limit();
        if links.record_statement(node, recent_rate, limit, now) {
            self.ask_references();
        }
        let changes = self.context.health.links.update_verdicts(now);
        for &(node, is_slow) in &changes {
            if is_slow {
                self.test_link(node);
            } else {
                self.context.timers.set_time(Timer::SlowLink(node), None);
                self.context.update_breaker(node, |breaker| breaker.handle_link_recovery(now));
            }
        }
        self.schedule_confirmations();
        if !changes.is_empty() || !had_limit {
            self.schedule_link_check();
        }
    }

    /// Handles the end of the sample for `slow_node`.
    pub(super) fn handle_sample(&mut self, slow_node: NodeId, deadline: Timestamp) {
        if self.context.now <= deadline {
            self.context.health.links.record_fast_sample(slow_node, self.context.now);
            self.schedule_confirmations();
        }
    }

    /// Handles [`Timer::SlowLink`].
    pub(super) fn confirm_slow_link(&mut self, node: NodeId) {
        if self.context.health.links.has_fast_sample(node) {
            self.context.update_breaker(node, |breaker| breaker.handle_slow_link());
        } else {
            self.request_sample(node);
        }
    }

    fn schedule_confirmations(&mut self) {
        let Context { timers, health, .. } = &mut self.context;
        for node in health.links.list_slow_nodes() {
            timers.set_time(Timer::SlowLink(node), health.links.find_confirmation_time(node));
        }
    }

    /// Asks another node for zeros, which show whether this client's link is faster than the limit of `slow_node`.
    /// All clients begin with the next node in the ring, which can thus tell how many hosts share the verdict.
    fn request_sample(&mut self, slow_node: NodeId) {
        let Context { now, view, pool, health, timers, download_window, .. } = &mut self.context;
        let Some(limit) = health.links.find_limit(slow_node) else { return };
        // The zeros would shorten a prefix, and the limit may be only the node's share of this client's full link.
        if let Some(deadline) = download_window.find_cut_time(limit as f64, *now) {
            return timers.set_time(Timer::SlowLink(slow_node), Some(deadline));
        }
        let Some(attempt_index) = health.links.start_sample(slow_node, *now) else { return };
        let (slow_nodes, nodes) = (health.links.list_slow_nodes(), view.nodes());
        let (before, after) = nodes.split_at(nodes.iter().position(|&node| node == slow_node).unwrap_or(0));
        let is_usable = |&node: &NodeId| health.is_closed(node) && !slow_nodes.contains(&node);
        let references = after.iter().chain(before).copied().filter(is_usable);
        let connections = references.filter_map(|node| Some((node, pool.find_open_connection(node)?)));
        let Some((reference, connection)) = connections.cycle().nth(attempt_index) else { return };
        let max_bytes = MAX_PING_BYTES - 1;
        let byte_count =
            ((limit as f64 * SAMPLE_SECONDS) as usize).clamp(1, MAX_TRIAL_PING_COUNT * max_bytes);
        let deadline = *now
            + compute_sample_time(byte_count, limit)
            + pool.get_min_round_trip(reference) * SLOW_START_ROUND_TRIPS;
        // The slow node gets the same request, which raises its limit if the client's link has room only now. It may
        // refuse a trial.
        let slow_connection =
            pool.find_open_connection(slow_node).filter(|_| health.find_failure(slow_node).is_none());
        for (connection, deadline) in [(Some(connection), Some(deadline)), (slow_connection, None)] {
            let Some(connection) = connection else { continue };
            for remaining_bytes in (1..=byte_count).rev().step_by(max_bytes) {
                let request = Request::Ping { payload_bytes: remaining_bytes.min(max_bytes) as u32 };
                let deadline = deadline.filter(|_| remaining_bytes <= max_bytes);
                pool.send_request(connection, request, Pending::Sample { slow_node, deadline }, *now);
            }
        }
    }

    /// Handles [`Timer::Links`].
    pub(super) fn check_links(&mut self) {
        if self.context.health.links.has_limit() {
            self.ask_references();
            self.context.health.links.list_slow_nodes().into_iter().for_each(|node| self.test_link(node));
            self.schedule_link_check();
        }
    }

    /// All clients get a notice at once, so the time is random.
    fn schedule_link_check(&mut self) {
        let Context { now, timers, view, health, .. } = &mut self.context;
        let interval = health.links.compute_check_interval(view.nodes().len());
        let time = interval.map(|interval| *now + interval.mul_f64(self.random.random_range(0.5..1.5)));
        timers.set_time(Timer::Links, time);
    }

    fn ask_references(&mut self) {
        let Context { view, pool, health, .. } = &self.context;
        let is_reachable =
            |&node: &NodeId| health.find_failure(node).is_none() && pool.find_open_connection(node).is_some();
        let nodes = view.nodes().iter().copied().filter(is_reachable);
        let references = nodes.choose_multiple(&mut self.random, REFERENCE_COUNT);
        self.context.health.links.start_check(&references, self.context.now);
        for node in references {
            self.context.send_request(node, Request::GetLinkRate, Pending::LinkRate);
        }
    }

    /// Asks a node with a slow link for zeros. Only payload can show it that the link has recovered, or that the limit
    /// was that of another client's link. It also asks for the limit, whose notice a closed connection may have lost.
    fn test_link(&mut self, node: NodeId) {
        self.request_sample(node);
        let Context { now, view, pool, health, .. } = &mut self.context;
        let Some(limit) = health.links.find_limit(node).filter(|_| health.find_failure(node).is_none())
        else {
            return;
        };
        let connection = pool.choose_connection(node, *now);
        pool.send_request(connection, Request::GetLinkRate, Pending::LinkRate, *now);
        // The moves of a draining node would wait for the zeros.
        if view.get_member(node).state == MemberState::Standby {
            return;
        }
        let ping_count = ((limit as f64 * TRIAL_SECONDS) as usize).div_ceil(MAX_PING_BYTES);
        for _ in 0..ping_count.clamp(1, MAX_TRIAL_PING_COUNT) {
            let request = Request::Ping { payload_bytes: MAX_PING_BYTES as u32 };
            pool.send_request(connection, request, Pending::RingVersion, *now);
        }
    }
}
