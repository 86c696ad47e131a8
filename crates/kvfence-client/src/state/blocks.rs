//! The runs of one call, and each block's node and result.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::keys::BlockKey;
use kvfence_core::message::Batch;
use kvfence_core::ring::{Epoch, RunLayout};
use kvfence_core::time::Timestamp;

use super::action::{CallId, CallRequest, NodeId};
use super::results::{BlockResults, HORIZON_BLOCKS};
use super::ring::View;
use super::runs::Runs;
use super::window::{Demand, NodeRoom, Transfer, Window};
use crate::outcome::{BlockSource, Reason, Status};

/// A request is repeated at most this often after its connection or its node was lost.
pub(super) const MAX_RETRY_COUNT: u8 = 3;

/// How many runs a call asks about at once. Unless it is parallel, it also asks a run's candidates one at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Concurrency {
    Parallel,
    /// As many blocks as are located, so at most half of the requests are for blocks behind a failure.
    Doubling,
    /// One run.
    Serial,
}

#[derive(Clone)]
struct Block {
    /// Whether it needs no further search or reserve.
    is_located: bool,
    /// Whether it needs the client's link no longer.
    is_released: bool,
    retry_count: u8,
}

/// An *index* counts within the caller's slice, and a *position* within the whole chain.
pub(super) struct Blocks {
    call: CallId,
    request: CallRequest,
    /// `None` while the call waits for the first ring. It then has no runs.
    run_layout: Option<RunLayout>,
    blocks: Vec<Block>,
    results: Arc<BlockResults>,
    /// The nodes that `results` has.
    epochs: BTreeMap<NodeId, Epoch>,
    runs: Runs,
    first_position: usize,
    /// The number of leading runs that have begun, and those of them that need a decision.
    started_run_count: usize,
    changed_runs: BTreeSet<usize>,
    /// Blocks from this index on cannot change the outcome.
    needed_count: usize,
    located_count: usize,
    settled_count: usize,
    /// Only the blocks before this index may be transferred. It last advanced at `granted_at`.
    frontier: usize,
    granted_at: Timestamp,
    /// By run, the first block that waits for a stalled node. The frontier stays before it.
    suspended_runs: BTreeMap<usize, usize>,
    /// The unreleased blocks before the frontier.
    in_flight_count: usize,
    /// See [`Demand`].
    skipped_count: usize,
    node_delay: Duration,
}

impl Blocks {
    pub(super) fn new(call: CallId, request: CallRequest, results: Arc<BlockResults>, view: &View) -> Self {
        let (_, slice, _) = request.keys.to_parts();
        let run_layout = (!view.nodes().is_empty()).then(|| view.ring().run_layout);
        let block = Block { is_located: false, is_released: false, retry_count: 0 };
        Self {
            call,
            run_layout,
            blocks: vec![block; slice.len()],
            results,
            epochs: BTreeMap::new(),
            runs: Runs::new(&request.keys, run_layout),
            first_position: slice.start,
            started_run_count: 0,
            changed_runs: BTreeSet::new(),
            needed_count: slice.len(),
            located_count: 0,
            settled_count: 0,
            frontier: 0,
            granted_at: request.started_at,
            suspended_runs: BTreeMap::new(),
            in_flight_count: 0,
            skipped_count: 0,
            node_delay: Duration::ZERO,
            request,
        }
    }

    pub(super) fn call(&self) -> CallId {
        self.call
    }

    pub(super) fn request(&self) -> &CallRequest {
        &self.request
    }

    pub(super) fn results(&self) -> &Arc<BlockResults> {
        &self.results
    }

    pub(super) fn run_layout(&self) -> Option<RunLayout> {
        self.run_layout
    }

    pub(super) fn len(&self) -> usize {
        self.blocks.len()
    }

    pub(super) fn block_bytes(&self) -> usize {
        self.request.keys.identity().block_bytes()
    }

    pub(super) fn deadline(&self) -> Timestamp {
        self.request.started_at + self.request.timeout
    }

    pub(super) fn stops_at_hole(&self) -> bool {
        self.results.stops_at_hole()
    }

    pub(super) fn get_position(&self, index: usize) -> usize {
        self.first_position + index
    }

    /// Returns the indexes of a run's blocks.
    pub(super) fn get_run(&self, run_index: usize) -> Range<usize> {
        let run = self.runs.get(run_index).expect("the call has the run");
        run.start.saturating_sub(self.first_position)..run.end - self.first_position
    }

    pub(super) fn find_run(&self, index: usize) -> usize {
        self.runs.count_ended(self.get_position(index))
    }

    /// Returns the keys of the run of block `index`, up to its own. They may begin before the caller's slice.
    pub(super) fn get_run_keys(&self, index: usize) -> &[BlockKey] {
        let run = self.runs.get(self.find_run(index)).expect("each block has a run");
        &self.request.keys.to_parts().0[run.start..=self.get_position(index)]
    }

    /// Returns the request for the blocks at `indexes` to the node with `epoch`.
    pub(super) fn create_batch(&self, epoch: Epoch, indexes: &[usize], now: Timestamp) -> Batch {
        let keys = self.request.keys.keys();
        Batch {
            epoch,
            namespace: self.request.keys.identity().namespace().clone(),
            keys: indexes.iter().map(|&index| keys[index]).collect(),
            context_count: 0,
            timeout: self.deadline().duration_since(now),
        }
    }

    /// Panics if block `index` has no node yet.
    pub(super) fn get_node(&self, index: usize) -> NodeId {
        self.results.get(index).node.expect("the block has a node")
    }

    /// `view` must have `node`, unless the call has added it.
    pub(super) fn set_node(&mut self, index: usize, node: NodeId, view: &View) {
        let block = self.results.get(index);
        if block.result.is_none() && block.node != Some(node) {
            self.add_member(node, view);
            self.restore_node(index, node);
        }
    }

    /// Like [`Self::set_node`] for a node that the call has added, which the ring may have lost since.
    pub(super) fn restore_node(&mut self, index: usize, node: NodeId) {
        if self.results.get(index).result.is_none() {
            self.results.update(index, |block| block.node = Some(node));
        }
    }

    /// Lets the outcome name `node`, even after its removal.
    pub(super) fn add_member(&mut self, node: NodeId, view: &View) {
        self.epochs.entry(node).or_insert_with(|| {
            self.results.add_member(node, view.get_member(node).clone());
            view.get_member(node).epoch
        });
    }

    pub(super) fn set_source(&mut self, index: usize, source: BlockSource) {
        self.results.update(index, |block| block.source = source);
    }

    /// Whether `node` has sent a hit.
    pub(super) fn has_block_from(&self, node: NodeId) -> bool {
        let expected = (Some(node), BlockSource::Node, Some((Status::Hit, Reason::Ok)));
        (0..self.len())
            .map(|index| self.results.get(index))
            .any(|block| (block.node, block.source, block.result) == expected)
    }

    /// Whether work on block `index` can still change the outcome.
    pub(super) fn is_needed(&self, index: usize) -> bool {
        index < self.needed_count
    }

    pub(super) fn is_located(&self, index: usize) -> bool {
        self.blocks[index].is_located
    }

    /// Records whether block `index` needs a further search or reserve, and marks the runs that this concerns.
    pub(super) fn set_located(&mut self, index: usize, is_located: bool) {
        if !(std::mem::replace(&mut self.blocks[index].is_located, is_located) && is_located) {
            let run_index = self.find_run(index);
            self.located_count = self.located_count.min(index);
            self.mark_run_changed(run_index);
            if is_located && index + 1 == self.get_run(run_index).end {
                self.mark_run_changed(run_index + 1);
            }
        }
    }

    /// Begins the runs that the horizon and `concurrency` allow. Returns whether any run needs a decision.
    pub(super) fn start_runs(&mut self, concurrency: Concurrency) -> bool {
        if self.is_complete() {
            return false;
        }
        let horizon = (self.count_settled_blocks() + HORIZON_BLOCKS).min(self.len());
        let end = match concurrency {
            Concurrency::Parallel => horizon,
            Concurrency::Doubling => 2 * self.count_located_blocks() + 1,
            Concurrency::Serial => self.count_located_blocks() + 1,
        };
        let end = self.get_position(end.min(horizon));
        while self.runs.get(self.started_run_count).is_some_and(|run| run.start < end) {
            self.changed_runs.insert(self.started_run_count);
            self.started_run_count += 1;
        }
        self.has_changed_runs()
    }

    pub(super) fn has_changed_runs(&self) -> bool {
        !self.changed_runs.is_empty()
    }

    /// Asks for a decision on the run, if it has begun.
    pub(super) fn mark_run_changed(&mut self, run_index: usize) {
        if run_index < self.started_run_count {
            self.changed_runs.insert(run_index);
        }
    }

    pub(super) fn pop_changed_run(&mut self) -> Option<usize> {
        self.changed_runs.pop_first().inspect(|run_index| _ = self.suspended_runs.remove(run_index))
    }

    /// Leaves the window of block `index` and the later ones to other calls, until the next decision on its run.
    pub(super) fn suspend_block(&mut self, index: usize) {
        self.suspended_runs.insert(self.find_run(index), index);
        let frontier = self.frontier.min(index);
        self.in_flight_count -=
            self.blocks[frontier..self.frontier].iter().filter(|block| !block.is_released).count();
        self.frontier = frontier;
    }

    /// Returns the blocks of the chain that may still extend the prefix, those of later slices included.
    pub(super) fn count_remaining_blocks(&mut self) -> usize {
        let index = self.count_settled_blocks();
        match self.needed_count < self.len() {
            true => self.needed_count.saturating_sub(index),
            false => self.request.keys.to_parts().0.len() - self.get_position(index),
        }
    }

    /// Settles block `index`. A settled block never changes.
    pub(super) fn record_result(&mut self, index: usize, status: Status, reason: Reason) {
        if self.results.get(index).result.is_none() {
            self.results.settle(index, status, reason);
            self.set_located(index, true);
            self.release_block(index);
            self.skipped_count = if reason == Reason::Ok { 0 } else { self.skipped_count + 1 };
            if status != Status::Hit && self.stops_at_hole() {
                self.needed_count = self.needed_count.min(index + 1);
                self.mark_run_changed(self.find_run(index));
            }
        }
    }

    pub(super) fn frontier(&self) -> usize {
        self.frontier
    }

    pub(super) fn granted_at(&self) -> Timestamp {
        self.granted_at
    }

    /// Records that block `index` needs the client's link no longer.
    pub(super) fn release_block(&mut self, index: usize) {
        if !std::mem::replace(&mut self.blocks[index].is_released, true) && index < self.frontier {
            self.in_flight_count -= 1;
        }
    }

    /// See [`Demand::node_delay`].
    pub(super) fn record_node_delay(&mut self, delay: Duration) {
        self.node_delay = self.node_delay.max(delay);
    }

    /// See [`Window::compute_node_limit`]. Blocks that needed no transfer raise it, because they measure no rate.
    pub(super) fn compute_node_limit(&self, window: &Window) -> usize {
        window.compute_node_limit(self.block_bytes(), self.node_delay).max(self.skipped_count)
    }

    /// Returns what the call may ask of each node beside the blocks that `is_requested` selects by index.
    pub(super) fn compute_node_room(
        &mut self,
        window: &Window,
        is_requested: impl Fn(usize) -> bool,
    ) -> NodeRoom {
        let mut room = NodeRoom::new(self.compute_node_limit(window));
        // The gets behind a hole may have been cancelled.
        let indexes = self.count_settled_blocks()..self.frontier.min(self.needed_count);
        if self.in_flight_count > room.limit() {
            indexes
                .filter(|&index| is_requested(index))
                .for_each(|index| room.add_block(self.get_node(index)));
        }
        room
    }

    fn find_frontier_limit(&mut self) -> usize {
        let end = self
            .suspended_runs
            .values()
            .next()
            .map_or(self.needed_count, |&index| index.min(self.needed_count));
        end.min(self.count_settled_blocks() + HORIZON_BLOCKS)
    }

    /// Moves the frontier over `block_count` unreleased blocks, and marks their runs for a decision.
    pub(super) fn advance_frontier(&mut self, block_count: usize, now: Timestamp) {
        let (first, end) = (self.frontier, self.find_frontier_limit());
        let expected_count = self.in_flight_count + block_count;
        while self.frontier < end && self.in_flight_count < expected_count {
            self.in_flight_count += usize::from(!self.blocks[self.frontier].is_released);
            self.frontier += 1;
        }
        self.granted_at = now;
        (self.find_run(first)..=self.find_run(self.frontier - 1)).for_each(|run| self.mark_run_changed(run));
    }

    pub(super) fn create_transfer(&self) -> Transfer {
        let (whole, positions, _) = self.request.keys.to_parts();
        Transfer {
            chain_hash: whole.last().map_or(0, BlockKey::to_short_hash),
            later_count: whole.len() - positions.end,
            positions,
            block_bytes: self.block_bytes(),
            deadline: self.deadline(),
        }
    }

    pub(super) fn create_demand(&mut self) -> Demand {
        let first_gap = self.count_settled_blocks();
        Demand {
            in_flight_count: self.in_flight_count,
            waiting_count: self.find_frontier_limit().saturating_sub(self.frontier),
            skipped_count: self.skipped_count,
            run_length: (self.runs.get(self.find_run(self.frontier)).map_or(0, |run| run.len()))
                .max(self.run_layout.map_or(0, |layout| layout.run_length.into())),
            node: (first_gap < self.len()).then(|| self.results.get(first_gap).node).flatten(),
            node_delay: self.node_delay,
        }
    }

    /// Counts a further attempt for block `index`, and returns whether it may be made.
    pub(super) fn count_retry(&mut self, index: usize) -> bool {
        let retry_count = &mut self.blocks[index].retry_count;
        *retry_count = retry_count.saturating_add(1);
        *retry_count <= MAX_RETRY_COUNT
    }

    pub(super) fn is_first_attempt(&self, index: usize) -> bool {
        self.blocks[index].retry_count == 0
    }

    /// Returns the status of block `index` and its node's epoch, once it is settled.
    pub(super) fn find_result(&self, index: usize) -> Option<(Status, Epoch)> {
        let block = self.results.get(index);
        Some((block.result?.0, self.epochs[&block.node?]))
    }

    /// Returns the index of the first block that is not located.
    pub(super) fn count_located_blocks(&mut self) -> usize {
        self.located_count +=
            self.blocks[self.located_count..].iter().take_while(|block| block.is_located).count();
        self.located_count
    }

    /// Returns the index of the first block that is not settled.
    pub(super) fn count_settled_blocks(&mut self) -> usize {
        self.settled_count += (self.settled_count..self.len())
            .take_while(|&index| self.results.get(index).result.is_some())
            .count();
        self.settled_count
    }

    /// Removes the entries of the leading settled runs. Freeing a million of them at once would delay a call's end.
    pub(super) fn remove_settled_runs<T>(&mut self, entries: &mut BTreeMap<usize, T>) {
        let settled_count = self.count_settled_blocks();
        entries.extract_if(..self.find_run(settled_count), |_, _| true).for_each(drop);
    }

    pub(super) fn is_complete(&mut self) -> bool {
        self.count_settled_blocks() >= self.needed_count
    }
}
