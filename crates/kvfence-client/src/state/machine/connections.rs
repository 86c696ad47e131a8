//! The events of connections, and what they mean for calls and circuit breakers.
//!
//! The loss of a connection says nothing about its node: its requests move to another one. A breaker opens if no
//! connection can be opened, or if the node stalls.

use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::message::ReservationId;
use kvfence_core::time::Timestamp;

use super::State;
use crate::outcome::Reason;
use crate::state::action::{Action, ConnectionId, NodeId, Notice};
use crate::state::call::Call;
use crate::state::context::{Failure, Recovery};
use crate::state::pool::{ClosedConnection, Pending, Upload};
use crate::state::store::SentBlock;

impl State {
    /// Handles the end of a connection's handshake.
    pub fn handle_connected(&mut self, now: Timestamp, id: ConnectionId) {
        self.process_event(now, |state| state.context.pool.handle_connected(id, now));
    }

    /// Handles the end of a connection, which no longer touches any caller's memory. `reason` is ignored after an
    /// `Action::Close`. Otherwise, [`Reason::NodeStalled`] says that the network has dropped the connection silently.
    pub fn handle_closed(&mut self, now: Timestamp, id: ConnectionId, reason: Reason) {
        self.process_event(now, |state| {
            let is_dropped = reason == Reason::NodeStalled && state.context.pool.find_open(id).is_some();
            let Some(closed) = state.context.pool.handle_closed(id, reason, &mut state.context.timers, now)
            else {
                return;
            };
            let ClosedConnection { node, reason, table, is_node_unreachable } = closed;
            if !matches!(reason, Reason::ClientClosed | Reason::EpochRemoved) {
                state.context.notify(Notice::ConnectionFailed(reason));
            }
            // Each other dropped connection would take a further ping, or cause a further stall.
            if is_dropped && state.context.health.find_failure(node).is_some() {
                state.context.pool.close_node_connections(node, reason);
            }
            if is_node_unreachable {
                state.mark_unreachable(node, reason);
            }
            // After a damaged frame, the caller should see the cause.
            let may_retry =
                matches!(reason, Reason::ConnectionFailed | Reason::HostUnreachable | Reason::NodeStalled)
                    || state.context.health.find_failure(node).is_some();
            let recovery = if may_retry { Recovery::Repeat } else { Recovery::GiveUp };
            state.fail_requests(table.list_blocks(), Failure::new(node, reason, recovery));
            for (_, request) in table.iter_requests() {
                match request.pending {
                    Pending::Ping if reason != Reason::EpochRemoved => {
                        let retry_at = state.context.pool.find_next_connect_time(node).unwrap_or(now);
                        state.context.update_breaker(node, |breaker| breaker.handle_lost_ping(retry_at));
                    }
                    Pending::Ring { attempt_id } => {
                        state.context.discovery.handle_answer(attempt_id, Err((reason, None)), false, now)
                    }
                    _ => {}
                }
            }
        });
    }

    /// Handles the end of an `Action::Watch`. `has_progress` says whether payload moved or the handshake advanced.
    pub fn handle_tick(&mut self, now: Timestamp, id: ConnectionId, has_progress: bool) {
        self.process_event(now, |state| {
            let Some(silence) = state.context.pool.handle_tick(id, has_progress) else { return };
            // No call waits for an unreachable node, and its breaker has a timeout. Ticks for many such nodes on
            // thousands of clients would be enough load to keep those nodes silent.
            if state.context.health.find_failure(silence.node).is_none() && !state.judge_silence(&silence) {
                state.context.pool.watch_connection(id);
                state.review_gets(id);
            }
        });
    }

    /// Handles an `Action::Withdraw` whose get can no longer touch the caller's memory.
    pub fn handle_withdrawn(&mut self, now: Timestamp, id: ConnectionId, request_id: u64) {
        self.process_event(now, |state| {
            let request =
                state.context.pool.find_open(id).and_then(|(_, table)| table.find_request(request_id));
            let Some(awaited) = request.and_then(|request| request.pending.list_blocks()) else {
                return;
            };
            state.context.pool.cancel_get(id, request_id);
            state.update_restore(awaited.call, |restore, context| {
                restore.handle_withdrawn((id, request_id), &awaited.indexes, context)
            });
        });
    }

    /// Handles the result of an `Action::Abandon`. A withdrawn get can no longer touch the caller's memory.
    pub fn handle_abandoned(
        &mut self,
        now: Timestamp,
        get: (ConnectionId, u64),
        reason: Reason,
        is_withdrawn: bool,
    ) {
        self.process_event(now, |state| {
            let Some((node, blocks)) = state.context.pool.finish_abandonment(get, reason, is_withdrawn)
            else {
                return;
            };
            let recovery = if reason == Reason::Overloaded { Recovery::GiveUp } else { Recovery::Repeat };
            state.fail_requests([blocks], Failure::new(node, reason, recovery));
        });
    }

    /// Handles the end of an `Action::Upload`. `checksum` is `None` unless the whole block was sent.
    pub fn handle_uploaded(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        reservation: ReservationId,
        checksum: Option<Checksum>,
    ) {
        self.process_event(now, |state| {
            let upload = state
                .context
                .pool
                .find_open(connection)
                .and_then(|(_, table)| table.find_upload(reservation));
            let Some(&Upload { call, index, is_abandoned, .. }) = upload else { return };
            // A call that has ended has reported the block as aborted.
            match checksum.filter(|_| !is_abandoned && state.calls.contains_key(&call)) {
                Some(checksum) => state.update_store(call, |store, context| {
                    store.commit_block(index, SentBlock { connection, reservation, checksum }, context)
                }),
                None => state.context.pool.abort_upload(connection, reservation),
            }
        });
    }

    /// Opens the node's breaker, and lets the calls that wait for it continue at the next candidate.
    pub(super) fn mark_unreachable(&mut self, node: NodeId, reason: Reason) {
        let (now, Some(retry_at)) = (self.context.now, self.context.pool.find_next_connect_time(node)) else {
            return;
        };
        let had_stalled = self.context.health.find_failure(node) == Some(Reason::NodeStalled);
        self.context.update_breaker(node, |breaker| breaker.handle_unreachable(reason, retry_at, now));
        if had_stalled {
            self.wake_stall_waiters();
        }
        let blocks = self.context.pool.abandon_calls(node, reason);
        self.fail_requests(blocks, Failure::new(node, reason, Recovery::Repeat));
    }

    /// Ends the prefix at each get of the connection that a busy node has not begun in time. Offers the
    /// other waiting gets to the host cache, which another restore may have filled.
    fn review_gets(&mut self, id: ConnectionId) {
        let Some((node, table)) = self.context.pool.find_open(id) else { return };
        let mut longest_age = Duration::ZERO;
        for (request_id, request) in table.iter_requests() {
            if let Pending::Get(get) = &request.pending
                && let Some(Call::Restore(restore)) = self.calls.get(&get.call)
            {
                if get.admission.is_some() {
                    longest_age = longest_age.max(self.context.now.duration_since(request.sent_at));
                }
                if restore.is_get_overdue(get, request.sent_at, &self.context) {
                    self.context.actions.push_back(Action::Abandon {
                        connection: id,
                        request_id,
                        reason: Reason::Overloaded,
                    });
                } else if self.context.settings.has_host_cache && restore.may_withdraw(get) {
                    let epoch = restore.find_cache_epoch(get).unwrap_or(self.context.pool.get_epoch(node));
                    self.context.actions.push_back(Action::Withdraw { connection: id, request_id, epoch });
                }
            }
        }
        self.context.health.record_get_delay(node, longest_age, &mut self.context.timers, self.context.now);
    }
}
