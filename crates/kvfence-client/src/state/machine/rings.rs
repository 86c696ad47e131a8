//! The events of the ring's discovery, and what they mean for nodes and calls.

use std::sync::Arc;

use kvfence_core::message::Request;
use kvfence_core::ring::{Ring, RingVersion};
use kvfence_core::time::Timestamp;

use super::State;
use crate::outcome::Reason;
use crate::state::action::{CallId, ConnectionId, NodeId, Notice, RingOffer};
use crate::state::context::Context;
use crate::state::pool::Pending;
use crate::state::ring::DiscoveryEvent;

impl State {
    /// Handles the answer to an `Action::FetchRing`.
    pub fn handle_seed_answer(
        &mut self,
        now: Timestamp,
        attempt_id: u64,
        answer: Result<RingOffer, (Reason, String)>,
    ) {
        self.process_event(now, |Self { context, .. }| {
            match &answer {
                Ok(offer) => context.history.record_offer(offer, now),
                Err((reason, _)) => context.notify(Notice::ConnectionFailed(*reason)),
            }
            let answer = answer.map_err(|(reason, text)| (reason, Some(text)));
            context.discovery.handle_answer(attempt_id, answer, true, now);
        });
    }

    pub(super) fn apply_discovery_event(&mut self, event: DiscoveryEvent) {
        match event {
            DiscoveryEvent::AskMember { attempt_id, node } => {
                let connection = match node {
                    Some(node) if self.context.health.find_failure(node).is_some() => None,
                    Some(node) => self.context.pool.find_open_connection(node),
                    None => self.choose_any_connection(),
                };
                if node.is_none() {
                    self.ping_other_member(connection);
                }
                let Context { now, discovery, pool, .. } = &mut self.context;
                match connection {
                    Some(id) => pool.send_request(id, Request::GetRing, Pending::Ring { attempt_id }, *now),
                    None => discovery.handle_answer(attempt_id, Err((Reason::NoRing, None)), false, *now),
                }
            }
            DiscoveryEvent::Act(action) => self.context.actions.push_back(action),
            DiscoveryEvent::RingChanged(ring) => self.install_ring(ring),
            DiscoveryEvent::AttemptEnded(failure) => {
                self.wake_ring_waiters();
                if let Some(reason) = failure.filter(|_| self.context.view.nodes().is_empty()) {
                    Vec::from_iter(self.calls.keys().copied())
                        .into_iter()
                        .for_each(|id| self.finish_call(id, reason));
                }
            }
        }
    }

    /// Asks for the ring version of another member than that of `connection`, which may not know of its own removal.
    fn ping_other_member(&mut self, connection: Option<ConnectionId>) {
        let find_other =
            |state: &Self, node| state.find_usable_connection(node).filter(|&id| Some(id) != connection);
        if let Some(id) = self.search_nodes(find_other) {
            let Context { now, pool, .. } = &mut self.context;
            pool.send_request(id, Request::Ping { payload_bytes: 0 }, Pending::RingVersion, *now);
        }
    }

    fn install_ring(&mut self, ring: Arc<Ring>) {
        let Context { now, timers, view, pool, health, history, .. } = &mut self.context;
        history.observe_ring(&ring);
        let (run_layout, change) = (ring.run_layout, view.install_ring(ring));
        for (index, node) in change.added_nodes {
            pool.add_node(node, view.get_member(node).clone(), index, view.nodes().len(), timers, *now);
            health.add_node(node);
        }
        for node in change.removed_nodes {
            pool.remove_node(node, timers);
            health.remove_node(node, timers);
        }
        let calls = self.calls.iter().filter(|(_, call)| call.blocks().run_layout() != Some(run_layout));
        for id in Vec::<CallId>::from_iter(calls.map(|(&id, _)| id)) {
            let blocks = self.calls[&id].blocks();
            match blocks.run_layout() {
                None => self.start_call(id, blocks.request().clone(), blocks.results().clone()),
                // Its runs mean nothing in this ring, which has none of the earlier members.
                Some(_) => self.finish_call(id, Reason::EpochRemoved),
            }
        }
        self.wake_ring_waiters();
        self.wake_stall_waiters();
        self.context.notify(Notice::RingChanged);
        self.confirming_nodes.clear();
        let connection = self.search_nodes(Self::find_confirming_connection);
        self.request_confirmation(connection);
    }

    fn wake_ring_waiters(&mut self) {
        let runs = std::mem::take(&mut self.context.ring_waiters);
        self.wake_runs(runs);
    }

    /// Handles the ring version in a reply of `node`.
    pub(super) fn observe_version(&mut self, node: NodeId, version: RingVersion) {
        self.context.discovery.observe_version(node, version, self.context.now);
        if version == self.get_ring().version && self.confirming_nodes.insert(node) {
            self.request_confirmation(self.find_confirming_connection(node));
        }
    }

    /// Returns a connection to the node, if the ring's history needs its confirmation of the current ring.
    fn find_confirming_connection(&self, node: NodeId) -> Option<ConnectionId> {
        let Context { view, history, pool, .. } = &self.context;
        history
            .needs_confirmation(view.ring(), &pool.get_epoch(node))
            .then(|| self.find_usable_connection(node))?
    }

    fn request_confirmation(&mut self, connection: Option<ConnectionId>) {
        let Context { now, pool, .. } = &mut self.context;
        connection
            .into_iter()
            .for_each(|id| pool.send_request(id, Request::GetRing, Pending::Ring { attempt_id: 0 }, *now));
    }
}
