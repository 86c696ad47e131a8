//! Decides whether a silence is a stall of its node. It is none while the client's own link may be the cause.

use kvfence_core::time::Timestamp;

use super::State;
use crate::outcome::Reason;
use crate::state::action::NodeId;
use crate::state::pool::Silence;

/// With this many silent nodes and no reply from any, a ping to a further one would show nothing new.
const MAX_SILENT_NODE_COUNT: usize = 8;

impl State {
    /// Opens the node's breaker if `silence` is a stall, and returns whether it is.
    pub(super) fn judge_silence(&mut self, silence: &Silence) -> bool {
        let (node, now) = (silence.node, self.context.now);
        if silence.node_duration < self.context.settings.stall_timeout / 2 || !self.may_stall(silence) {
            return false;
        }
        let min_round_trip = self.context.pool.get_min_round_trip(node);
        let timeout = self.context.health.compute_stall_timeout(min_round_trip, now);
        if (timeout / 2..=timeout).contains(&silence.client_duration)
            && !self.context.health.is_overloaded(now)
        {
            // A quarter of the timeout is at least one round trip.
            if self.check_own_link(silence) && silence.client_duration >= timeout * 3 / 4 {
                self.context.health.record_own_delay(now);
            }
        }
        if silence.node_duration < self.context.health.compute_stall_timeout(min_round_trip, now) {
            return false;
        }
        // A store may have no substitute during a silence of all nodes, or after it, when they resume one by one.
        // While payload waits, no ping asks another node, so an earlier silence shows nothing.
        let shared_duration =
            if silence.awaits_reserve { silence.max_client_duration } else { silence.client_duration };
        if !silence.may_stall && shared_duration >= self.context.settings.stall_timeout * 3 / 4 {
            return false;
        }
        self.context.health.record_stall(node, now);
        if self.context.pool.record_stall(node) {
            self.context.update_breaker(node, |breaker| breaker.handle_lost_ping(now));
        }
        self.mark_unreachable(node, Reason::NodeStalled);
        let started_at = Timestamp::ZERO + now.duration_since(Timestamp::ZERO + silence.node_duration);
        self.context.update_breaker(node, |breaker| breaker.record_stall(started_at));
        true
    }

    /// A store whose payload is unanswered keeps waiting, because a stall would leave its commits `unknown`. Once it has
    /// ended, the next one need not wait too. A proxy can still be passing that payload on, so the longest timeout applies.
    fn may_stall(&self, silence: &Silence) -> bool {
        silence.may_stall
            || silence.awaits_reserve
            || silence.node_duration >= self.context.settings.get_max_stall_timeout()
                && self
                    .context
                    .pool
                    .has_only_obsolete_payload(silence.node, |id| self.calls.contains_key(&id))
    }

    /// Pings an idle node while no node sends anything. Returns whether the silence may be that of the client's link:
    /// another node owes a reply too, or there is none to ask and the connection has never worked.
    fn check_own_link(&mut self, silence: &Silence) -> bool {
        let is_other =
            |state: &Self, node: NodeId| node != silence.node && state.context.health.is_closed(node);
        let nodes = self.context.view.nodes().iter();
        let silent_count =
            nodes.filter(|&&node| is_other(self, node) && self.context.pool.awaits_reply(node)).count();
        if silent_count < MAX_SILENT_NODE_COUNT {
            let is_idle =
                |state: &Self, node| is_other(state, node) && !state.context.pool.awaits_reply(node);
            let connection = self
                .search_nodes(|state, node| {
                    state.find_usable_connection(node).filter(|_| is_idle(state, node))
                })
                .or_else(|| {
                    let node = self.search_nodes(|state, node| is_idle(state, node).then_some(node))?;
                    Some(self.context.pool.choose_connection(node, self.context.now))
                });
            connection.into_iter().for_each(|id| self.context.pool.send_plain_ping(id, self.context.now));
        }
        silent_count > 0 || silence.is_connecting
    }
}
