//! Gets located blocks from their nodes, in chain order and up to the call's frontier.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{OVERLOAD_WAIT_DIVISOR, Request};
use kvfence_core::time::Timestamp;

use super::locator::Locator;
use super::redirects::Redirects;
use super::steps::{ReadBlocks, ReadStep};
use crate::outcome::Reason;
use crate::state::action::{Action, ConnectionId, NodeId};
use crate::state::blocks::Blocks;
use crate::state::context::Context;
use crate::state::pool::{Get, Pending};

/// Once a node has reported an overload, a restore gives up on any node that announces a longer wait than its timeout
/// divided by this. That leaves a margin for the estimate until the start timeout.
const CLUSTER_OVERLOAD_WAIT_DIVISOR: u32 = 5;
/// A node counts as idle if its last wait was at most the timeout divided by this.
const IDLE_WAIT_DIVISOR: u32 = 32;
/// A get is split over a further connection for each this many bytes.
const MIN_PART_BYTES: usize = 1 << 20;
/// The same while every connection to the node is receiving, so that more parts bring no more threads to work.
const MIN_BUSY_PART_BYTES: usize = 8 << 20;

/// The indexes of the blocks to ask each node about.
#[derive(Default)]
pub(super) struct Groups(BTreeMap<NodeId, Vec<usize>>);

impl Groups {
    pub(super) fn add_blocks(&mut self, node: NodeId, indexes: &[usize]) {
        self.0.entry(node).or_default().extend(indexes);
    }

    /// Returns the groups, each in chain order, in the order of their first blocks.
    pub(super) fn into_chain_order(self) -> Vec<(NodeId, Vec<usize>)> {
        let mut groups = Vec::from_iter(self.0);
        groups.iter_mut().for_each(|(_, indexes)| indexes.sort_unstable());
        groups.sort_by_key(|(_, indexes)| indexes[0]);
        groups
    }
}

/// Whether a node that announces `wait` counts as idle for the call.
pub(super) fn is_idle(wait: Duration, blocks: &Blocks) -> bool {
    wait <= blocks.request().timeout / IDLE_WAIT_DIVISOR
}

/// Whether a node has reported an overload within the call's timeout. The others may be about to, and a prefix that ends
/// late wastes what the nodes have sent behind its end.
fn is_cluster_overloaded(blocks: &Blocks, context: &Context) -> bool {
    context
        .overload_reported_at
        .is_some_and(|time| context.now.duration_since(time) < blocks.request().timeout)
}

/// Returns the time within which a busy node must begin a block in an overload.
fn compute_start_timeout(blocks: &Blocks) -> Duration {
    blocks.request().timeout / OVERLOAD_WAIT_DIVISOR
}

/// Whether a busy node leaves `get` waiting for so long in an overload that the prefix should end at it.
pub(super) fn is_get_overdue(get: &Get, sent_at: Timestamp, blocks: &Blocks, context: &Context) -> bool {
    let (Some((wait, _)), Some(&index)) = (get.admission, get.indexes.iter().flatten().next()) else {
        return false;
    };
    // The wait for the window never counts. That for earlier blocks' locations does if the node is clearly busy.
    let start = if is_idle(wait, blocks) { sent_at } else { sent_at.min(blocks.granted_at()) };
    is_cluster_overloaded(blocks, context)
        && !wait.is_zero()
        && context.now.max(sent_at + wait).duration_since(start) >= compute_start_timeout(blocks)
        && !blocks.has_block_from(blocks.get_node(index))
}

struct SentGet {
    first_index: usize,
    last_index: usize,
    node: NodeId,
    connection: ConnectionId,
    request_id: u64,
}

#[derive(Default)]
pub(super) struct Fetcher {
    /// By index, the wait that the node of a located block has announced.
    waits: Vec<Duration>,
    gets: Vec<SentGet>,
    pub(super) redirects: Redirects,
}

impl Fetcher {
    pub(super) fn record_wait(&mut self, index: usize, wait: Duration) {
        self.waits.resize(self.waits.len().max(index + 1), Duration::ZERO);
        self.waits[index] = wait;
    }

    pub(super) fn remove_get(&mut self, id: (ConnectionId, u64)) {
        self.gets.retain(|get| (get.connection, get.request_id) != id);
    }

    /// Requests the located blocks before the frontier as far as their nodes' limits allow, and cancels the gets that
    /// are behind a hole.
    pub(super) fn fetch_blocks(
        &mut self,
        blocks: &mut ReadBlocks,
        locator: &mut Locator,
        context: &mut Context,
    ) {
        let settled_count = blocks.count_settled_blocks();
        let is_obsolete =
            |get: &mut SentGet| get.last_index < settled_count || !blocks.is_needed(get.first_index);
        for get in self.gets.extract_if(.., is_obsolete) {
            context.pool.cancel_get(get.connection, get.request_id);
        }
        let end = if blocks.stops_at_hole() { blocks.count_located_blocks() } else { blocks.len() };
        let remaining_time = blocks.deadline().duration_since(context.now);
        let start_timeout = compute_start_timeout(blocks);
        let max_wait = match is_cluster_overloaded(blocks, context) {
            true => blocks.request().timeout / CLUSTER_OVERLOAD_WAIT_DIVISOR,
            false => start_timeout,
        }
        .min(remaining_time);
        let (mut gets, mut next_index, mut room) = (Groups::default(), 0, None);
        while let Some(index) = blocks.find_located(next_index)
            && index < end.max(self.redirects.find_end()).min(blocks.frontier())
            && blocks.is_needed(index)
        {
            let node = blocks.get_node(index);
            next_index = index + 1;
            match context.find_failure(node) {
                Some(_) if self.redirects.return_block(index, false, blocks) => next_index = index,
                Some(Reason::QueueFull) => blocks.settle(index, Reason::QueueFull),
                Some(_) => locator.relocate_block(index, blocks),
                None if self.waits.get(index).is_some_and(|&wait| wait > max_wait) => {
                    // These holes keep the nodes' backlogs too short for further reports.
                    if self.waits[index] > start_timeout || is_cluster_overloaded(blocks, context) {
                        context.overload_reported_at = Some(context.now);
                    }
                    blocks.settle(index, Reason::Overloaded)
                }
                None => {
                    let room = room.get_or_insert_with(|| blocks.compute_node_room(&context.download_window));
                    if room.count_blocks(node) > 0 {
                        room.add_block(node);
                        blocks.set_step(index, ReadStep::Fetching);
                        gets.add_blocks(node, &[index]);
                    }
                }
            }
        }
        self.send_gets(gets, true, blocks, context);
    }

    pub(super) fn send_gets(
        &mut self,
        gets: Groups,
        is_probed: bool,
        blocks: &ReadBlocks,
        context: &mut Context,
    ) {
        for (node, indexes) in gets.into_chain_order() {
            let parts = indexes
                .chunk_by(|&first, &second| self.redirects.may_share_get(first, second, blocks, context));
            for part in Vec::from_iter(parts) {
                self.send_node_gets(node, part, is_probed, blocks, context);
            }
        }
    }

    /// Splits `indexes` over the node's least busy connections. A busy link serves the parts in their order.
    fn send_node_gets(
        &mut self,
        node: NodeId,
        indexes: &[usize],
        is_probed: bool,
        blocks: &ReadBlocks,
        context: &mut Context,
    ) {
        let (call, now, block_bytes, timeout) =
            (blocks.call(), context.now, blocks.block_bytes(), blocks.request().timeout);
        let part_bytes =
            if context.pool.are_all_receiving(node) { MIN_BUSY_PART_BYTES } else { MIN_PART_BYTES };
        let part_count = (indexes.len() * block_bytes / part_bytes).clamp(1, indexes.len());
        let connections = context.pool.choose_connections(node, part_count, now);
        // The node cannot tell that a get waits for the client's other gets, which is no overload.
        let may_queue_behind_own_gets =
            indexes.len() > MAX_REQUEST_BLOCKS || context.pool.count_download_bytes(node) > 0;
        let start_timeout = compute_start_timeout(blocks);
        // A block that has used up the start timeout in a busy replica's queue gets no second one.
        let is_overdue =
            self.redirects.was_overloaded(indexes[0]) && now >= blocks.granted_at() + start_timeout;
        let epoch = context.pool.get_epoch(node);
        let get_boundary = |part_index: usize| part_index * indexes.len() / connections.len();
        for (part_index, &connection) in connections.iter().enumerate() {
            for part in
                indexes[get_boundary(part_index)..get_boundary(part_index + 1)].chunks(MAX_REQUEST_BLOCKS)
            {
                let max_wait = match (is_overdue, !may_queue_behind_own_gets && part[0] == indexes[0]) {
                    (true, _) => timeout / IDLE_WAIT_DIVISOR,
                    (false, true) => start_timeout,
                    (false, false) => timeout,
                };
                let (redirection, cache_rule) = self.redirects.prepare_get(part, blocks, context);
                let request = Request::Get {
                    batch: blocks.create_batch(epoch, part, now),
                    max_wait,
                    is_probed,
                    redirection,
                };
                let get = Get {
                    call,
                    indexes: part.iter().copied().map(Some).collect(),
                    unanswered_count: part.len(),
                    block_bytes,
                    admission: None,
                };
                let request_id =
                    context.pool.send_with(connection, Pending::Get(get), now, |request_id| Action::Fetch {
                        connection,
                        request_id,
                        request,
                        call,
                        indexes: part.to_vec(),
                        cache_rule,
                    });
                let (first_index, last_index) = (part[0], part[part.len() - 1]);
                self.gets.push(SentGet { first_index, last_index, node, connection, request_id });
            }
        }
    }

    /// Cancels the gets. A cancelled get no longer counts towards the stall timeout, so with `pings_silent_nodes` a
    /// ping replaces each one that stands in for a probe and has no reply.
    pub(super) fn cancel_gets(&self, pings_silent_nodes: bool, blocks: &ReadBlocks, context: &mut Context) {
        for get in &self.gets {
            context.pool.cancel_get(get.connection, get.request_id);
            if pings_silent_nodes && blocks.get_step(get.first_index) == ReadStep::Requested {
                context.request_ping(get.node);
            }
        }
    }
}
