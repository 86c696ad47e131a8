//! Chooses the target of each run, and reserves its blocks there.
//!
//! A run is reserved piece by piece, up to the call's frontier and the reservation limits. The node says where the run
//! splits, and that key is the anchor of the rest. A new block has no other child, so the pieces behind one are
//! reserved on all of the node's connections without waiting for each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::location::Placement;
use kvfence_core::message::{Request, ReserveRequest};
use kvfence_core::time::Timestamp;

use super::steps::{WriteBlocks, WriteStep};
use crate::outcome::Reason;
use crate::state::action::{ConnectionId, NodeId};
use crate::state::context::{Context, Failure, Recovery};
use crate::state::pool::{Pending, Reserve};
use crate::state::ring::ViewId;
use crate::state::timers::Timer;

/// The bounds of a connection's reservation limit. Reserved memory is idle and keeps other writers from its key.
const MIN_RESERVED_BYTES: usize = 4 << 20;
const MAX_RESERVED_BYTES: usize = 64 << 20;
/// The limit covers two round trips at this rate, which is about the most that one TCP stream reaches.
const STREAM_BYTES_PER_SECOND: f64 = 4e9;
/// Where a node has several connections and a short round trip, a run is dealt out to them in pieces of this size.
const SPREAD_PIECE_BYTES: usize = 1 << 20;
/// A block takes at least this much of the limit, which bounds the number of small blocks in it.
const MIN_BLOCK_CHARGE: usize = 16 << 10;
/// If no target takes a run because their rings are older, they are asked again after this time, which then doubles.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_DELAYED_RETRY_COUNT: u32 = 5;

/// Returns a connection of the node whose reservation limit has room, and the bytes to reserve on it.
pub(in crate::state) fn find_upload_room(
    node: NodeId,
    context: &mut Context,
) -> Option<(ConnectionId, usize)> {
    let round_trip_bytes = context.pool.get_min_round_trip(node).as_secs_f64() * STREAM_BYTES_PER_SECOND;
    let limit_bytes = (2 * round_trip_bytes as usize).clamp(MIN_RESERVED_BYTES, MAX_RESERVED_BYTES);
    let (connection, room_bytes) = context.pool.choose_upload_connection(node, limit_bytes, context.now)?;
    let is_spread = context.pool.get_connection_limit() > 1 && limit_bytes == MIN_RESERVED_BYTES;
    Some((connection, if is_spread { room_bytes.min(SPREAD_PIECE_BYTES) } else { room_bytes }))
}

/// Where the rest of a run goes.
#[derive(Default)]
struct Destination {
    /// The index of the anchor among the keys of the run.
    anchor_offset: usize,
    /// The target at which the run was last queued.
    node: Option<NodeId>,
    /// The ring that `node` was chosen from, the nodes that have rejected the run under it, and whether one had a newer one.
    view_id: ViewId,
    rejections: BTreeMap<NodeId, Reason>,
    has_newer_ring: bool,
    is_substitute: bool,
    /// Whether a substitute must take the rest of the run. It offers its copies to the first target of their placement,
    /// and so learns the age of that node's copies. Those with another anchor would go elsewhere.
    keeps_anchor: bool,
    delayed_retry_count: u32,
    retries_at: Timestamp,
    /// In an overload, a substitute must answer a ping by then.
    pong_deadline: Option<Timestamp>,
}

impl Destination {
    /// Whether a target has rejected the run under an older ring, and may be asked again.
    fn has_lagging_target(&self, run_keys: &[BlockKey], context: &Context) -> bool {
        let targets = context.view.list_targets(Placement::new(&run_keys[0], &run_keys[self.anchor_offset]));
        self.delayed_retry_count < MAX_DELAYED_RETRY_COUNT
            && targets.iter().any(|node| self.rejections.get(node) == Some(&Reason::NoTarget))
    }

    /// Pings the substitute `node`, and sets when to look for its answer. Returns `false` once that would be late.
    fn wait_for_pong(&mut self, node: NodeId, context: &mut Context) -> bool {
        context.request_ping(node);
        let deadline = *self.pong_deadline.get_or_insert(context.now + context.health.max_delay());
        let is_waiting = context.now < deadline;
        if is_waiting {
            self.retries_at = deadline.min(context.now + MIN_RETRY_DELAY);
        }
        is_waiting
    }

    /// Returns the first target whose breaker is closed, or else the first that answers, and whether that is a
    /// substitute. Otherwise returns the first target and why it cannot be used.
    fn choose_target(
        &self,
        run_keys: &[BlockKey],
        context: &Context,
    ) -> Result<(NodeId, bool), (NodeId, Reason)> {
        let mut targets =
            context.view.list_targets(Placement::new(&run_keys[0], &run_keys[self.anchor_offset]));
        if targets.is_empty() {
            // Only a member's answer shows whether there is a newer ring.
            targets.extend(context.view.find_owner(&run_keys[0]));
        }
        let find_failure =
            |node: NodeId| self.rejections.get(&node).copied().or(context.health.find_failure(node));
        let rank_target =
            |node: &NodeId| find_failure(*node).is_none().then(|| context.health.is_closed(*node));
        let node = targets.iter().copied().rev().max_by_key(rank_target).expect("the ring has members");
        find_failure(node).map_or(Ok((node, node != targets[0])), |reason| Err((node, reason)))
    }
}

pub(super) struct Reserver {
    /// By run.
    destinations: BTreeMap<usize, Destination>,
    /// An overload has failed the unreserved blocks from this index on.
    first_shed_index: usize,
    /// When each run asks its targets again.
    retries: BTreeSet<(Timestamp, usize)>,
    /// By run, the node whose limit for this call it waits for.
    limited_runs: BTreeMap<usize, NodeId>,
}

impl Reserver {
    pub(super) fn new(block_count: usize) -> Self {
        let (destinations, retries, limited_runs) = Default::default();
        Self { destinations, first_shed_index: block_count, retries, limited_runs }
    }

    /// Asks for a decision on each run whose node has room again.
    pub(super) fn resume_limited_runs(&mut self, blocks: &mut WriteBlocks, context: &Context) {
        if !self.limited_runs.is_empty() {
            let room = blocks.compute_node_room(&context.upload_window);
            let runs = self.limited_runs.extract_if(.., |_, node| room.count_blocks(*node) > 0);
            runs.for_each(|(run_index, _)| blocks.mark_run_changed(run_index));
        }
    }

    /// Whether the reserve of block `index` at `node` cannot split the run: the node has several connections, and has
    /// granted the last earlier block of the run that is not waiting for a reply.
    fn is_unsplit(index: usize, node: Option<NodeId>, blocks: &WriteBlocks, context: &Context) -> bool {
        let mut earlier_indexes = blocks.get_run(blocks.find_run(index)).start..index;
        context.pool.get_connection_limit() > 1
            && earlier_indexes.rfind(|&earlier| blocks.get_step(earlier) != WriteStep::Reserving).is_some_and(
                |earlier| {
                    blocks.get_step(earlier) == WriteStep::Uploading && Some(blocks.get_node(earlier)) == node
                },
            )
    }

    /// Returns the run's next block to reserve. There is none while an unanswered reserve may split the run.
    fn find_next_block(&self, run_index: usize, blocks: &WriteBlocks, context: &Context) -> Option<usize> {
        let node = self.destinations.get(&run_index).and_then(|destination| destination.node);
        blocks.list_blocks_in(run_index, WriteStep::Unreserved).next().filter(|&first| {
            blocks.list_blocks_in(run_index, WriteStep::Reserving).next().is_none()
                || Self::is_unsplit(first, node, blocks, context)
        })
    }

    /// Queues the run's unreserved blocks at their target, or fails them.
    pub(super) fn queue_run(&mut self, run_index: usize, blocks: &mut WriteBlocks, context: &mut Context) {
        let Some(first) = self.find_next_block(run_index, blocks, context) else { return };
        let (destination, run) =
            (self.destinations.entry(run_index).or_default(), (blocks.call(), run_index));
        if destination.view_id != context.view.id() {
            let anchor_offset = destination.anchor_offset;
            *destination =
                Destination { anchor_offset, view_id: context.view.id(), ..Destination::default() };
        }
        if context.now < destination.retries_at || destination.has_newer_ring && context.wait_for_ring(run) {
            return;
        }
        let run_keys = blocks.get_run_keys(first);
        destination.anchor_offset = destination.anchor_offset.min(run_keys.len() - 1);
        let (node, failure) = match destination.choose_target(run_keys, context) {
            Ok((node, is_substitute)) => {
                destination.is_substitute = is_substitute;
                let is_allowed =
                    if is_substitute { context.health.may_substitute(node, context.now) } else { Some(true) };
                if is_allowed.is_none() && destination.wait_for_pong(node, context) {
                    self.retries.insert((destination.retries_at, run_index));
                    return self.handle_timeout(blocks, context);
                }
                let is_shed = context.pool.is_shedding(node, context.now) || is_allowed != Some(true);
                (node, context.find_failure(node).or(is_shed.then_some(Reason::Overloaded)))
            }
            Err(_) if destination.has_lagging_target(run_keys, context) => {
                destination.retries_at =
                    context.now + MIN_RETRY_DELAY * (1 << destination.delayed_retry_count);
                destination.delayed_retry_count += 1;
                destination.rejections.clear();
                self.retries.insert((destination.retries_at, run_index));
                return self.handle_timeout(blocks, context);
            }
            Err((node, reason)) => (node, Some(reason)),
        };
        if blocks.fail_commits_lost_elsewhere(run_index, node) {
            // That has marked the run for another decision.
            return;
        }
        destination.node = Some(node);
        for index in Vec::from_iter(blocks.list_blocks_in(run_index, WriteStep::Unreserved)) {
            blocks.set_node(index, node, &context.view);
            failure.into_iter().for_each(|reason| self.fail_block(index, reason, blocks));
        }
        if failure.is_none() && first < blocks.frontier() {
            let rank =
                context.upload_window.find_rank(blocks.call()).expect("the window has moved the frontier");
            context.upload_waiters.entry(node).or_default().insert((rank, run_index));
            context.pool.mark_writable(node);
        }
    }

    /// Handles [`Timer::Reserve`].
    pub(super) fn handle_timeout(&mut self, blocks: &mut WriteBlocks, context: &mut Context) {
        for (_, run_index) in self.retries.extract_if(..=(context.now, usize::MAX), |_| true) {
            blocks.mark_run_changed(run_index);
        }
        context.timers.set_time(Timer::Reserve(blocks.call()), self.retries.first().map(|retry| retry.0));
    }

    fn fail_block(&mut self, index: usize, reason: Reason, blocks: &mut WriteBlocks) {
        blocks.fail(index, reason);
        if reason == Reason::Overloaded {
            // The node is short of CPU time, and blocks behind a hole would be of no use.
            let end = self.first_shed_index.max(blocks.get_run(blocks.find_run(index)).end);
            self.first_shed_index = self.first_shed_index.min(index);
            for later_index in index..end {
                if blocks.get_step(later_index) == WriteStep::Unreserved {
                    blocks.fail(later_index, reason);
                }
            }
        }
    }

    /// Handles the loss or the rejection of the reserve for block `index`, or the loss of its upload or commit.
    pub(super) fn handle_failure(&mut self, index: usize, failure: Failure, blocks: &mut WriteBlocks) {
        if failure.recovery == Recovery::GiveUp
            || failure.recovery == Recovery::Repeat && !blocks.count_retry(index)
        {
            return self.fail_block(index, failure.reason, blocks);
        }
        blocks.set_step(index, WriteStep::Unreserved);
        let destination = self.destinations.entry(blocks.find_run(index)).or_default();
        destination.node = None;
        if failure.recovery == Recovery::UseOtherNodes {
            destination.rejections.insert(failure.responder.node, failure.reason);
            destination.has_newer_ring |= failure.responder.has_newer_ring;
        }
    }

    /// Reserves the next blocks of a run that was queued at `node`, up to the `room` of [`find_upload_room`].
    pub(super) fn reserve_run(
        &mut self,
        run_index: usize,
        node: NodeId,
        (connection, room_bytes): (ConnectionId, usize),
        blocks: &mut WriteBlocks,
        context: &mut Context,
    ) {
        let destination =
            self.destinations.get(&run_index).filter(|destination| destination.node == Some(node));
        let Some((destination, first)) = destination.zip(self.find_next_block(run_index, blocks, context))
        else {
            return;
        };
        if destination.view_id != context.view.id() {
            return blocks.mark_run_changed(run_index);
        }
        let room_count = blocks.compute_node_room(&context.upload_window).count_blocks(node);
        if room_count == 0 {
            self.limited_runs.insert(run_index, node);
        }
        let charge = blocks.block_bytes().max(MIN_BLOCK_CHARGE);
        let end = blocks.get_run(run_index).end.min(blocks.frontier()).min(first + room_count);
        let end = end.min(first + (room_bytes / charge).clamp(1, MAX_REQUEST_BLOCKS / 2));
        if first >= end {
            return;
        }
        let indexes =
            Vec::from_iter((first..end).take_while(|&index| blocks.get_step(index) == WriteStep::Unreserved));
        // The keys from the anchor on let the node find where the run has split before.
        let (run_keys, is_unsplit) =
            (blocks.get_run_keys(first), Self::is_unsplit(first, Some(node), blocks, context));
        let first_offset = run_keys.len() - 1;
        let context_keys = &run_keys[destination.anchor_offset..first_offset];
        let context_keys = &context_keys[context_keys.len().saturating_sub(MAX_REQUEST_BLOCKS / 2)..];
        let (keys, context_count) = (&blocks.request().keys, context_keys.len());
        let mut batch = blocks.create_batch(context.pool.get_epoch(node), &indexes, context.now);
        batch.keys.splice(..0, context_keys.iter().copied());
        batch.context_count = context_count as u32;
        let request = Request::Reserve(ReserveRequest {
            batch,
            placement: Placement::new(&run_keys[0], &run_keys[destination.anchor_offset]),
            first_position: keys.get_position(0).map(|_| (blocks.get_position(first) - context_count) as u32),
            store_id: keys.to_parts().0.last().map_or(0, BlockKey::to_short_hash),
            may_split: !(is_unsplit || destination.is_substitute && destination.keeps_anchor),
        });
        for &index in &indexes {
            blocks.set_node(index, node, &context.view);
            blocks.set_step(index, WriteStep::Reserving);
        }
        if is_unsplit {
            blocks.mark_run_changed(run_index);
        }
        let pending = Pending::Reserve(Reserve { call: blocks.call(), indexes, context_count, charge });
        context.pool.send_request(connection, request, pending, context.now);
    }

    /// Handles a reply to `reserve` that has accepted only its first `accepted_count` keys.
    pub(super) fn split_run(
        &mut self,
        reserve: &Reserve,
        accepted_count: usize,
        has_max_age: bool,
        blocks: &mut WriteBlocks,
    ) {
        let first = reserve.indexes[0];
        let destination = self.destinations.entry(blocks.find_run(first)).or_default();
        // A node that splits the run all the same must not be asked in vain forever.
        destination.keeps_anchor = has_max_age && destination.is_substitute && !destination.keeps_anchor;
        if !destination.keeps_anchor {
            destination.anchor_offset =
                blocks.get_run_keys(first).len() - 1 - reserve.context_count + accepted_count;
        }
        destination.node = None;
        for &index in &reserve.indexes[accepted_count.saturating_sub(reserve.context_count)..] {
            blocks.set_step(index, WriteStep::Unreserved);
        }
    }

    pub(super) fn remove_settled_runs(&mut self, blocks: &mut WriteBlocks) {
        blocks.remove_settled_runs(&mut self.destinations);
    }
}
