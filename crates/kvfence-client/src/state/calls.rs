//! Starts calls, lets each decide its next step after an event, and ends them.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::action::{Action, CallId, CallRequest};
use super::call::Call;
use super::machine::{State, Timer};
use crate::outcome::{Operation, Reason};

/// The most running calls of one client.
const MAX_CALL_COUNT: usize = 8192;
/// A call works on at most this many blocks beyond its settled ones, which bounds the time of one event.
const HORIZON_BLOCKS: usize = 4096;
/// How long restores are paced after an unpaced one met its deadline in mid-transfer.
const PACING_PERIOD: Duration = Duration::from_secs(3);

impl State {
    /// Starts a call. Exactly one `Action::Finish` follows, at its deadline at the latest.
    pub fn handle_call(&mut self, now: Timestamp, request: CallRequest) -> CallId {
        self.process_event(now, |state| {
            let id = CallId(state.allocate_id());
            state.timers.insert((request.started_at + request.timeout, Timer::Deadline(id)));
            state.route_call(id, request);
            if state.is_closed {
                state.finish_call(id, Reason::ClientClosed);
            } else if state.calls.len() > MAX_CALL_COUNT {
                state.finish_call(id, Reason::QueueFull);
            } else if state.view.members.is_empty() {
                state.request_refresh();
            }
            id
        })
    }

    /// Ends a call if it is running, and gives its unsettled blocks `reason`.
    pub fn handle_call_end(&mut self, now: Timestamp, id: CallId, reason: Reason) {
        self.process_event(now, |state| state.finish_call(id, reason));
    }

    /// Ends all calls and connections, and every later call at once.
    pub fn handle_close(&mut self, now: Timestamp) {
        self.process_event(now, |state| {
            state.is_closed = true;
            for id in Vec::from_iter(state.calls.keys().copied()) {
                state.finish_call(id, Reason::ClientClosed);
            }
            for id in Vec::from_iter(state.peers.keys().copied()) {
                state.remove_peer(id, Reason::ClientClosed);
            }
            state.refresh.attempt = None;
            state.timers.clear();
        });
    }

    /// Runs `handle`, and then every decision that it made possible.
    pub(super) fn process_event<T>(&mut self, now: Timestamp, handle: impl FnOnce(&mut Self) -> T) -> T {
        self.now = now;
        let result = handle(self);
        loop {
            if let Some(id) = self.changed_calls.pop_first() {
                self.advance_call(id);
            } else if let Some(id) = self.changed_peers.pop_first() {
                self.send_reserves(id);
            } else {
                return result;
            }
        }
    }

    /// Places the call's blocks on the current ring.
    pub(super) fn route_call(&mut self, id: CallId, request: CallRequest) {
        let mut call = Call::new(request, self.view.clone());
        self.baseline.block_bytes = call.block_bytes();
        call.is_paced = self.now < self.paced_until && call.stops_at_hole();
        call.skips_probes = self.can_skip_probes(&call);
        self.calls.insert(id, call);
        self.changed_calls.insert(id);
    }

    /// Returns the calls that wait for the first ring.
    pub(super) fn list_unrouted_calls(&self) -> Vec<CallId> {
        self.calls.iter().filter(|(_, call)| call.view.members.is_empty()).map(|(&id, _)| id).collect()
    }

    fn advance_call(&mut self, id: CallId) {
        // The call leaves the table, so that the steps below can change both it and the connections.
        let Some(mut call) = self.calls.remove(&id) else { return };
        let is_complete = loop {
            let settled_count = call.count_settled_blocks();
            if !call.is_needed(settled_count) {
                break true;
            }
            while let Some(run) = call.runs.get(call.started_run_count)
                && run.indexes.start < settled_count + HORIZON_BLOCKS
            {
                call.changed_runs.insert(call.started_run_count);
                call.started_run_count += 1;
            }
            if call.request.operation == Operation::Store {
                self.queue_runs(id, &mut call);
            } else {
                self.locate_blocks(id, &mut call);
                self.fetch_blocks(id, &mut call);
            }
            if call.count_settled_blocks() == settled_count && call.changed_runs.is_empty() {
                break false;
            }
        };
        self.calls.insert(id, call);
        if is_complete {
            self.finish_call(id, Reason::BehindHole);
        }
    }

    pub(super) fn finish_call(&mut self, id: CallId, reason: Reason) {
        let Some(call) = self.calls.remove(&id) else { return };
        self.timers.remove(&(call.deadline(), Timer::Deadline(id)));
        let outcome = call.create_outcome(reason);
        // Pacing adds round trips and so can cause a timeout itself. Only an unpaced restore renews it.
        if reason == Reason::Deadline && call.fetching_count > 0 && !call.is_paced {
            self.paced_until = self.now + PACING_PERIOD;
        }
        let report = self.count_prefix(&call.request, &outcome).filter(|_| reason != Reason::Cancelled);
        self.actions.push_back(Action::Finish { call: id, outcome });
        for &(_, connection, request_id) in &call.gets {
            self.cancel_get(connection, request_id);
        }
        if call.request.operation == Operation::Store {
            for (run_index, run) in call.runs[..call.started_run_count].iter().enumerate() {
                if let Some(peer) = self.peers.get_mut(&call.view.members[run.anchor.1].0) {
                    peer.waiting_runs.remove(&(id, run_index));
                }
            }
        }
        if let Some((purpose, counts)) = report {
            self.queue_report(call.request.keys.identity().namespace(), purpose, counts);
        }
    }
}
