//! Sends the requests that judge the nodes' links, and passes the verdicts to the circuit breakers.

use kvfence_core::limits::MAX_PING_BYTES;
use kvfence_core::message::Request;
use kvfence_core::ring::MemberState;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::State;
use crate::state::action::NodeId;
use crate::state::context::Context;
use crate::state::health::REFERENCE_COUNT;
use crate::state::pool::Pending;
use crate::state::timers::Timer;

/// A trial takes at least this long at the limit, so that round trips and timers do not hide a faster link.
const TRIAL_SECONDS: f64 = 0.05;
const MAX_TRIAL_PING_COUNT: usize = 32;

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
        let Context { timers, health, .. } = &mut self.context;
        for node in health.links.list_slow_nodes() {
            timers.set_time(Timer::SlowLink(node), Some(health.links.compute_confirmation_time(node)));
        }
        if !changes.is_empty() || !had_limit {
            self.schedule_link_check();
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
