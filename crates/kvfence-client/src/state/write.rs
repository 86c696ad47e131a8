//! Stores: reserve, upload, commit.
//!
//! A run is reserved piece by piece, each when a connection's upload window has room. The node says where the run
//! splits, and the rest of it then goes to the owner of that key.

use std::time::Duration;

use kvfence_core::acceptance::LeaseEvidence;
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Request, ReservationId, ReserveOutcome};
use kvfence_core::time::Timestamp;

use super::action::{Action, CallId, ConnectionId};
use super::call::{Call, Step};
use super::machine::State;
use super::peer::{Answer, PeerId, Pending, Upload};
use crate::outcome::Reason;

/// The bounds of a connection's upload window. Reserved memory is idle and keeps other writers from its key.
const MIN_WINDOW_BYTES: usize = 4 << 20;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// The window covers two round trips at this rate, which is about the most that one TCP stream reaches.
const STREAM_BYTES_PER_SECOND: f64 = 4e9;
/// Where a node has several connections and a short round trip, a run is dealt out to them in pieces of this size.
const SPREAD_PIECE_BYTES: usize = 1 << 20;
/// A block takes at least this much of the window, which bounds the number of small blocks in it.
const MIN_BLOCK_CHARGE: usize = 16 << 10;

/// A node's answer to a reserve for the blocks at `indexes`.
pub(super) struct Reserved {
    pub(super) indexes: Vec<usize>,
    /// The number of keys before `indexes` in the request.
    pub(super) context_count: usize,
    pub(super) charge: usize,
    pub(super) accepted_count: usize,
    pub(super) outcomes: Vec<ReserveOutcome>,
    pub(super) time_since_purge: Option<Duration>,
}

/// Returns the run's next blocks to reserve. There are none while an unanswered reserve may split the run.
fn list_unreserved_blocks(call: &Call, run_index: usize) -> impl Iterator<Item = usize> {
    let is_waiting =
        !call.runs[run_index].is_placed && call.list_blocks_in(run_index, Step::Asked).next().is_some();
    call.list_blocks_in(run_index, Step::Unlocated)
        .filter(move |&index| index >= call.context_count && !is_waiting)
}

impl State {
    /// Queues each changed run at the member that is next for it.
    pub(super) fn queue_runs(&mut self, id: CallId, call: &mut Call) {
        while let Some(run_index) = call.changed_runs.pop_first() {
            let indexes: Vec<_> = list_unreserved_blocks(call, run_index).collect();
            let owner = call.runs[run_index].anchor.1;
            let peer_id = call.view.members[owner].0;
            indexes.iter().for_each(|&index| call.blocks[index].owner = owner);
            if let Some(reason) = self.find_failure(peer_id) {
                indexes.into_iter().for_each(|index| call.fail(index, reason));
            } else if let Some(peer) = self.peers.get_mut(&peer_id).filter(|_| !indexes.is_empty()) {
                peer.waiting_runs.insert((id, run_index));
                self.changed_peers.insert(peer_id);
            }
        }
    }

    /// Reserves the peer's waiting runs as far as its connections' windows have room.
    pub(super) fn send_reserves(&mut self, peer_id: PeerId) {
        while let Some(peer) = self.peers.get(&peer_id)
            && let Some(&(id, run_index)) = peer.waiting_runs.first()
        {
            let round_trip_bytes =
                peer.min_round_trip.unwrap_or_default().as_secs_f64() * STREAM_BYTES_PER_SECOND;
            let window_bytes = (2 * round_trip_bytes as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
            let is_spread =
                self.get_connection_limit(self.view.members.len()) > 1 && window_bytes == MIN_WINDOW_BYTES;
            let connections = self.choose_connections(peer_id, 1);
            let connection = self.find_upload_connection(peer_id, connections[0], window_bytes);
            let Some((connection, room_bytes)) = connection else { return };
            self.peers.get_mut(&peer_id).expect("the peer exists").waiting_runs.pop_first();
            let Some(call) = self.calls.get_mut(&id) else { continue };
            let (anchor, owner) = call.runs[run_index].anchor;
            let Some(first) = list_unreserved_blocks(call, run_index).next() else { continue };
            if call.view.members[owner].0 != peer_id {
                continue;
            }
            let charge = call.block_bytes().max(MIN_BLOCK_CHARGE);
            let room_bytes = if is_spread { room_bytes.min(SPREAD_PIECE_BYTES) } else { room_bytes };
            // A new block has no other child, so the run does not split behind it.
            call.runs[run_index].is_placed |= is_spread
                && charge >= SPREAD_PIECE_BYTES
                && first > anchor
                && call.blocks[first - 1].owner == owner
                && call.get_step(first - 1) == Step::Uploading;
            let (anchor, room_bytes) = if call.runs[run_index].is_placed {
                self.peers.get_mut(&peer_id).expect("the peer exists").waiting_runs.insert((id, run_index));
                (first, 0)
            } else {
                (anchor, room_bytes)
            };
            let end = call.runs[run_index].indexes.end.min(first + (room_bytes / charge).max(1));
            let is_unreserved = |&index: &usize| call.get_step(index) == Step::Unlocated;
            let indexes: Vec<_> =
                (first..end).take(MAX_REQUEST_BLOCKS / 2).take_while(is_unreserved).collect();
            let listed = anchor.max(first.saturating_sub(MAX_REQUEST_BLOCKS / 2))..first + indexes.len();
            let context_count = first - listed.start;
            let is_ordered = call.request.keys.get_position(0).is_some();
            let first_position = is_ordered.then(|| call.get_position(listed.start) as u32);
            let mut batch = call.create_batch(owner, &Vec::from_iter(listed), self.now);
            batch.context_count = context_count as u32;
            indexes.iter().for_each(|&index| call.set_step(index, Step::Asked));
            let pending = Pending::Reserve { call: id, indexes, context_count, charge };
            let store_id = call.request.keys.to_parts().0.last().map_or(0, BlockKey::to_short_hash);
            self.send_request(connection, Request::Reserve { batch, first_position, store_id }, pending);
        }
    }

    /// Returns a connection whose window is at least half empty, `preferred` if possible, and its room.
    fn find_upload_connection(
        &self,
        peer_id: PeerId,
        preferred: ConnectionId,
        window_bytes: usize,
    ) -> Option<(ConnectionId, usize)> {
        std::iter::once(preferred).chain(self.list_open_connections(peer_id)).find_map(|id| {
            let used_bytes = self.connections[&id].upload_bytes;
            (used_bytes <= window_bytes / 2).then(|| (id, window_bytes - used_bytes))
        })
    }

    /// Uploads the granted blocks, settles the others and moves the rest of a split run to its next member.
    pub(super) fn apply_reserve(
        &mut self,
        connection_id: ConnectionId,
        id: CallId,
        reserved: Reserved,
        evidence: &LeaseEvidence,
    ) {
        let Reserved { indexes, context_count, charge, accepted_count, outcomes, time_since_purge } =
            reserved;
        let now = self.now;
        let answered_count = outcomes.len();
        for (&index, outcome) in indexes.iter().zip(outcomes) {
            let mut call = self.change_call(id).filter(|call| call.get_step(index) == Step::Asked);
            // The node's clock may run faster than this one.
            let may_precede_purge = |call: &mut &mut Call| {
                time_since_purge
                    .is_some_and(|age| now.duration_since(call.request.started_at) >= age - age / 12)
            };
            if let Some(call) = call.take_if(may_precede_purge) {
                call.settle(index, Reason::ReservationExpired);
            }
            let reason = match (outcome, call) {
                (ReserveOutcome::Granted(reservation), Some(call)) => {
                    call.set_step(index, Step::Uploading);
                    let upload = Upload { call: id, index, charge };
                    let index = index - call.context_count;
                    self.register_upload(connection_id, reservation, upload);
                    self.actions.push_back(Action::Upload {
                        connection: connection_id,
                        call: id,
                        index,
                        reservation,
                    });
                    continue;
                }
                (ReserveOutcome::Granted(reservation), None) => {
                    self.send_message(connection_id, Request::Abort { reservation });
                    continue;
                }
                (_, None) => continue,
                (ReserveOutcome::AlreadyPresent, _) => Reason::AlreadyPresent,
                (ReserveOutcome::InProgress, _) => Reason::OtherWriter,
                (ReserveOutcome::Refused(refusal), _) => refusal.into(),
            };
            self.check_answer(id, index, Answer::Result(reason), evidence, true);
        }
        let Some(call) = self.change_call(id).filter(|_| answered_count < indexes.len()) else { return };
        let split_index = indexes[0] - context_count + accepted_count;
        let run_index = call.find_run(split_index);
        // A retry may have moved the anchor back since the request, and then the split is found again.
        if call
            .list_blocks_in(run_index, Step::Unlocated)
            .all(|index| index < call.context_count || index > indexes[0])
        {
            call.runs[run_index].anchor = (split_index, call.find_split_owner(split_index));
        }
        indexes[answered_count..].iter().for_each(|&index| call.set_step(index, Step::Unlocated));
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
            let Some(Upload { call: id, index, .. }) = state.take_upload(connection, reservation) else {
                return;
            };
            // A call that has ended has reported the block as aborted.
            let call = state.calls.get_mut(&id).filter(|call| call.get_step(index) == Step::Uploading);
            let Some((call, checksum)) = call.zip(checksum) else {
                return state.send_message(connection, Request::Abort { reservation });
            };
            call.set_step(index, Step::CommitSent);
            let request = Request::Commit { reservation, checksum };
            state.send_request(connection, request, Pending::Commit { call: id, index });
        });
    }
}
