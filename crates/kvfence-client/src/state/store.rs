//! Stores: reserve, upload, commit.
//!
//! A run is reserved piece by piece, each when a connection's upload window has room. The node says where the run
//! splits, and the rest of it then goes to the member that this key selects. A new block has no other child, so
//! the pieces behind one are reserved on all of the node's connections without waiting for each other.

use std::time::Duration;

use kvfence_core::acceptance::LeaseEvidence;
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::membership::{Timing, subtract_drift_margin};
use kvfence_core::message::{Request, ReservationId, ReserveOutcome, StateOrigin};
use kvfence_core::time::Timestamp;

use super::action::{ConnectionId, NodeId};
use super::answers::check_answer;
use super::blocks::{Blocks, Step};
use super::context::Context;
use super::pool::ConnectionPool;
use super::request::{Answer, Pending, Reserve, Upload};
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
/// A node is not told a shorter age of a write. Its margin on the least maximum age exceeds the clock drift by 45 ms.
const MIN_REPORTED_AGE: Duration = Duration::from_millis(10);

/// Returns a connection of the node whose upload window has room, and the bytes to reserve on it.
pub(super) fn find_upload_room(
    pool: &mut ConnectionPool,
    node: NodeId,
    now: Timestamp,
) -> Option<(ConnectionId, usize)> {
    let round_trip_bytes = pool.get_min_round_trip(node).as_secs_f64() * STREAM_BYTES_PER_SECOND;
    let window_bytes = (2 * round_trip_bytes as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    let (connection, room_bytes) = pool.choose_upload_connection(node, window_bytes, now)?;
    let is_spread = pool.get_connection_limit() > 1 && window_bytes == MIN_WINDOW_BYTES;
    Some((connection, if is_spread { room_bytes.min(SPREAD_PIECE_BYTES) } else { room_bytes }))
}

/// The fields of a `Reply::Reserved`.
pub(super) struct Reserved {
    pub(super) evidence: LeaseEvidence,
    pub(super) accepted_count: usize,
    pub(super) outcomes: Vec<ReserveOutcome>,
    pub(super) time_since_purge: Option<Duration>,
}

/// Where the rest of a run goes.
struct Destination {
    /// The block whose key selects the member.
    anchor: usize,
    /// The member at which the run was last queued.
    member: Option<usize>,
}

pub(super) struct Store {
    blocks: Blocks,
    /// One for each run that has begun.
    destinations: Vec<Destination>,
    /// An overload has failed the unreserved blocks from this index on.
    first_shed_index: usize,
}

impl Store {
    pub(super) fn new(blocks: Blocks) -> Self {
        Self { destinations: Vec::new(), first_shed_index: blocks.len(), blocks }
    }

    pub(super) fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    pub(super) fn blocks_mut(&mut self) -> &mut Blocks {
        &mut self.blocks
    }

    /// Whether block `index` gets a [`Request::ReserveUnsplit`]: its node has several connections, and has granted
    /// the last earlier block of the run that is not waiting for a reply.
    fn is_unsplit(&self, run_index: usize, index: usize, pool: &ConnectionPool) -> bool {
        let (blocks, anchor) = (&self.blocks, self.destinations[run_index].anchor);
        pool.get_connection_limit() > 1
            && (anchor..index).rfind(|&earlier| blocks.get_step(earlier) != Step::Asked).is_some_and(
                |earlier| {
                    blocks.get_step(earlier) == Step::Uploading
                        && blocks.get_member(earlier) == blocks.get_member(index)
                },
            )
    }

    /// Returns the run's next blocks to reserve. There are none while an unanswered reserve may split the run.
    fn list_unreserved_blocks(
        &self,
        run_index: usize,
        pool: &ConnectionPool,
    ) -> impl Iterator<Item = usize> + use<'_> {
        let unlocated = self.blocks.list_blocks_in(run_index, Step::Unlocated);
        let mut indexes = unlocated.filter(|&index| index >= self.blocks.context_count()).peekable();
        let is_waiting = self.blocks.list_blocks_in(run_index, Step::Asked).next().is_some()
            && !indexes.peek().is_some_and(|&first| self.is_unsplit(run_index, first, pool));
        indexes.take_while(move |_| !is_waiting)
    }

    /// Passes each changed run with unreserved blocks to `queue_run`, with the node that is next for it.
    pub(super) fn advance(&mut self, context: &Context, mut queue_run: impl FnMut(NodeId, usize)) {
        while let Some(run_index) = self.blocks.pop_changed_run() {
            let new_runs = self.blocks.runs()[..=run_index].iter().skip(self.destinations.len());
            self.destinations.extend(new_runs.map(|run| Destination { anchor: run.start, member: None }));
            let indexes: Vec<_> = self.list_unreserved_blocks(run_index, context.pool).collect();
            if indexes.is_empty() {
                continue;
            }
            let destination = &mut self.destinations[run_index];
            let hash = self.blocks.get_placement_hash(destination.anchor);
            let route = context.router.find_route(self.blocks.view(), hash, context.now);
            if let Some((owner, reason)) = route.skipped_owner.filter(|_| route.is_beyond_fallback) {
                for index in indexes {
                    self.blocks.set_member(index, owner);
                    self.blocks.fail(index, reason);
                }
                continue;
            }
            let member = route.get_first_member();
            destination.member = Some(member);
            indexes.iter().for_each(|&index| self.blocks.set_member(index, member));
            let node = self.blocks.get_node(member);
            match context.find_failure(node) {
                Some(reason) => indexes.into_iter().for_each(|index| self.blocks.fail(index, reason)),
                None if context.pool.is_shedding(node, context.now)
                    || route.skipped_owner.is_some()
                        && context.router.overload.is_overloaded(context.now) =>
                {
                    self.handle_lost_block(indexes[0], Reason::Overloaded, false)
                }
                None => queue_run(node, run_index),
            }
        }
    }

    /// Handles the loss of the request for block `index`, which is repeated if `may_retry` is set.
    pub(super) fn handle_lost_block(&mut self, index: usize, reason: Reason, may_retry: bool) {
        if reason == Reason::Overloaded {
            // The node is short of CPU time, and blocks behind a hole would be of no use.
            self.blocks.fail(index, reason);
            let end = self.first_shed_index.max(self.blocks.runs()[self.blocks.find_run(index)].end);
            self.first_shed_index = self.first_shed_index.min(index);
            for later_index in index..end {
                if self.blocks.get_step(later_index) == Step::Unlocated {
                    self.blocks.fail(later_index, reason);
                }
            }
        } else if !may_retry {
            self.blocks.fail(index, reason);
        } else if self.blocks.retry(index, reason) {
            let run_index = self.blocks.find_run(index);
            self.destinations[run_index] =
                Destination { anchor: self.blocks.runs()[run_index].start, member: None };
        }
    }

    /// Reserves the next blocks of a run that was queued at `node`, up to the `room` of [`find_upload_room`].
    pub(super) fn reserve_run(
        &mut self,
        run_index: usize,
        node: NodeId,
        (connection, room_bytes): (ConnectionId, usize),
        context: &mut Context,
    ) {
        let Destination { anchor, member } = self.destinations[run_index];
        let member = member.filter(|&member| self.blocks.get_node(member) == node);
        let Some((member, first)) = member.zip(self.list_unreserved_blocks(run_index, context.pool).next())
        else {
            return;
        };
        let is_unsplit = self.is_unsplit(run_index, first, context.pool);
        let blocks = &mut self.blocks;
        let charge = blocks.block_bytes().max(MIN_BLOCK_CHARGE);
        let end = blocks.runs()[run_index].end.min(first + (room_bytes / charge).max(1));
        let is_unreserved = |&index: &usize| blocks.get_step(index) == Step::Unlocated;
        let indexes: Vec<_> = (first..end).take(MAX_REQUEST_BLOCKS / 2).take_while(is_unreserved).collect();
        let listed = anchor.max(first.saturating_sub(MAX_REQUEST_BLOCKS / 2))..first + indexes.len();
        let context_count = first - listed.start;
        let is_ordered = blocks.request().keys.get_position(0).is_some();
        let first_position = is_ordered.then(|| blocks.get_position(listed.start) as u32);
        let mut batch = blocks.create_batch(member, &Vec::from_iter(listed), context.now);
        batch.context_count = context_count as u32;
        indexes.iter().for_each(|&index| blocks.set_step(index, Step::Asked));
        let store_id = blocks.request().keys.to_parts().0.last().map_or(0, BlockKey::to_short_hash);
        let pending = Pending::Reserve(Reserve { call: context.call, indexes, context_count, charge });
        let request = if is_unsplit {
            blocks.mark_run_changed(run_index);
            Request::ReserveUnsplit { batch, first_position, store_id }
        } else {
            Request::Reserve { batch, first_position, store_id }
        };
        context.pool.send_request(connection, request, pending, context.now);
    }

    /// Uploads the granted blocks, settles the others and moves the rest of a split run to its next member.
    pub(super) fn handle_reserved(
        &mut self,
        connection: ConnectionId,
        Reserve { call, indexes, context_count, charge }: Reserve,
        Reserved { evidence, accepted_count, outcomes, time_since_purge }: Reserved,
        context: &mut Context,
    ) {
        let (blocks, answered_count) = (&mut self.blocks, outcomes.len());
        let (request, now, history) = (blocks.request(), context.now, &context.router.history);
        let age = now.duration_since(request.started_at);
        let member_timeout =
            (context.router.longest_grant.saturating_mul(12) / 11).max(Timing::default().member_timeout);
        let mut state = request.keys.state_time().map(|time| StateOrigin {
            age: now.duration_since(time),
            // A purge delay has at most 7 member timeouts, and a lease's remaining time understates one by a fifth.
            ring_versions: history.list_versions(time, member_timeout.saturating_mul(9)),
        });
        // The node's clock may run faster than this one.
        let may_precede_purge = |age| time_since_purge.is_some_and(|time| age >= subtract_drift_margin(time));
        let mut refusal = may_precede_purge(age).then_some(Reason::ReservationExpired);
        // A node that cannot judge earlier state gets none from the longest time that a purge can take, because it may
        // serve on promises until then.
        let [is_near_purge, may_overlap_purge] = [2, 7].map(|timeout_count| {
            let delay = member_timeout.saturating_mul(timeout_count);
            state.as_ref().is_some_and(|state| may_precede_purge(state.age.saturating_add(delay)))
        });
        // Only a node of 0.2.0 reports no time. It does not know the purges before its start.
        let is_purge_time_unknown = state.is_some() && time_since_purge.is_none();
        let old_node_refusal =
            (may_overlap_purge || is_purge_time_unknown).then_some(Reason::ReservationExpired);
        if let Some(state) = state.as_mut().filter(|_| !history.contains_epoch(&evidence.expected_epoch)) {
            // Unlike a refusal, this ends once an earlier member has confirmed the node's join.
            let is_pending = !state.ring_versions.is_empty() && is_near_purge;
            refusal = refusal.or(is_pending.then_some(Reason::EpochMismatch));
            state.ring_versions.clear();
        }
        for (&index, outcome) in indexes.iter().zip(outcomes) {
            let is_old_node = matches!(outcome, ReserveOutcome::Granted(id) if id.0 < ReservationId::MIN_WITH_WRITE_START.0);
            if let Some(reason) = refusal.or(old_node_refusal.filter(|_| is_old_node)) {
                blocks.settle(index, reason);
            }
            let reason = match outcome {
                _ if blocks.get_step(index) != Step::Asked => {
                    abort_reservation(context.pool, connection, outcome);
                    continue;
                }
                ReserveOutcome::Granted(reservation) => {
                    if !is_old_node && (age >= MIN_REPORTED_AGE || state.is_some()) {
                        context.pool.send_message(
                            connection,
                            Request::SetWriteStart { reservation, age, state: state.clone() },
                        );
                    }
                    blocks.set_step(index, Step::Uploading);
                    let (upload, slice_index) =
                        (Upload { call, index, charge }, index - blocks.context_count());
                    context.pool.start_upload(connection, reservation, upload, slice_index);
                    continue;
                }
                ReserveOutcome::AlreadyPresent => Reason::AlreadyPresent,
                ReserveOutcome::InProgress => Reason::OtherWriter,
                ReserveOutcome::Refused(refusal) => refusal.into(),
            };
            check_answer(blocks, index, Answer::Result(reason), &evidence, true, context);
        }
        if answered_count < indexes.len() {
            let anchor = indexes[0] - context_count + accepted_count;
            self.destinations[blocks.find_run(anchor)] = Destination { anchor, member: None };
            indexes[answered_count..].iter().for_each(|&index| blocks.set_step(index, Step::Unlocated));
        }
    }

    /// Sends the commit of a fully sent block, unless it was reported as aborted. Returns whether it did.
    pub(super) fn commit_block(
        &mut self,
        index: usize,
        (connection, reservation): (ConnectionId, ReservationId),
        checksum: Checksum,
        context: &mut Context,
    ) -> bool {
        let is_uploading = self.blocks.get_step(index) == Step::Uploading;
        if is_uploading {
            self.blocks.set_step(index, Step::CommitSent);
            let pending = Pending::Commit { call: context.call, index };
            context.pool.send_request(
                connection,
                Request::Commit { reservation, checksum },
                pending,
                context.now,
            );
        }
        is_uploading
    }
}

/// Releases a reservation that no call needs, if `outcome` has one.
pub(super) fn abort_reservation(
    pool: &mut ConnectionPool,
    connection: ConnectionId,
    outcome: ReserveOutcome,
) {
    if let ReserveOutcome::Granted(reservation) = outcome {
        pool.send_message(connection, Request::Abort { reservation });
    }
}
