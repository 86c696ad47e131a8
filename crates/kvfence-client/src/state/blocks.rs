//! The progress of one call, block by block.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use kvfence_core::keys::HashOrder;
use kvfence_core::message::Batch;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;

use super::action::{CallRequest, NodeId};
use super::router::View;
use crate::outcome::{BlockOutcome, BlockSource, Operation, Outcome, Reason, Status};

/// A block is requested again at most this often after its connection or its node was lost.
const MAX_RETRY_COUNT: u8 = 3;
/// A call works on at most this many blocks beyond its settled ones, and one event settles about as many at most.
pub(super) const HORIZON_BLOCKS: usize = 4096;
/// The member of a block that has not been routed.
const NO_MEMBER: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// No node is being asked about the block.
    Unlocated,
    /// A probe, a get that stands in for one, the host cache check that chooses between them, or a reserve awaits
    /// its reply.
    Asked,
    /// The probes of a [`Scan`](super::scan::Scan) await their replies.
    Scanning,
    /// A node has the block, and the host cache is being searched.
    Searching,
    /// A node has the block. Its get waits for the earlier blocks' locations and for the window.
    Located,
    Fetching,
    /// The block is being copied from the host cache.
    Copying,
    /// The answer outlasted its lease evidence.
    Renewing,
    Uploading,
    /// The attempt can no longer be reported as aborted.
    CommitSent,
    Settled(Status, Reason),
}

#[derive(Clone)]
struct Block {
    step: Step,
    /// The index in the view of the member that holds the block, or was asked last.
    member: u32,
    source: BlockSource,
    retry_count: u8,
}

/// Indexes count from the start of the first run. The blocks before the caller's slice are context.
pub(super) struct Blocks {
    request: CallRequest,
    view: Arc<View>,
    blocks: Vec<Block>,
    /// Each key without a position is a run, which is listed only once the horizon reaches it.
    runs: Vec<Range<usize>>,
    context_count: usize,
    /// The number of leading runs that have begun, and those of them that need a decision.
    started_run_count: usize,
    changed_runs: BTreeSet<usize>,
    /// The blocks in [`Step::Located`].
    located_indexes: BTreeSet<usize>,
    fetching_count: usize,
    /// Blocks from this index on cannot change the outcome.
    needed_count: usize,
    located_count: usize,
    settled_count: usize,
}

impl Blocks {
    /// `view` is empty while the call waits for the first ring, and the call then has no runs.
    pub(super) fn new(request: CallRequest, view: Arc<View>) -> Self {
        let slice = request.keys.to_parts().1;
        let mut runs = if view.members.is_empty() {
            Vec::new()
        } else if request.keys.to_parts().2 == HashOrder::Unknown {
            view.ring.run_layout.split_chain(&request.keys.slice(..slice.len().min(HORIZON_BLOCKS)))
        } else {
            view.ring.run_layout.split_chain(&request.keys)
        };
        let start = runs.first().map_or(slice.start, |run| run.start);
        runs.iter_mut().for_each(|run| *run = run.start - start..run.end - start);
        let block =
            Block { step: Step::Unlocated, member: NO_MEMBER, source: BlockSource::Node, retry_count: 0 };
        let context_count = slice.start - start;
        Self {
            request,
            view,
            blocks: vec![block; slice.end - start],
            runs,
            context_count,
            started_run_count: 0,
            changed_runs: BTreeSet::new(),
            located_indexes: BTreeSet::new(),
            fetching_count: 0,
            needed_count: slice.end - start,
            located_count: context_count,
            settled_count: context_count,
        }
    }

    pub(super) fn request(&self) -> &CallRequest {
        &self.request
    }

    pub(super) fn view(&self) -> &View {
        &self.view
    }

    pub(super) fn len(&self) -> usize {
        self.blocks.len()
    }

    pub(super) fn runs(&self) -> &[Range<usize>] {
        &self.runs
    }

    /// Returns the runs within the horizon of a call that has just started.
    pub(super) fn first_runs(&self) -> &[Range<usize>] {
        &self.runs[..self.runs.partition_point(|run| run.start < self.context_count + HORIZON_BLOCKS)]
    }

    pub(super) fn context_count(&self) -> usize {
        self.context_count
    }

    pub(super) fn fetching_count(&self) -> usize {
        self.fetching_count
    }

    pub(super) fn block_bytes(&self) -> usize {
        self.request.keys.identity().block_bytes()
    }

    pub(super) fn deadline(&self) -> Timestamp {
        self.request.started_at + self.request.timeout
    }

    pub(super) fn stops_at_hole(&self) -> bool {
        self.request.operation != Operation::Store && !self.request.allow_holes
    }

    /// Returns the position of block `index` in the whole chain.
    pub(super) fn get_position(&self, index: usize) -> usize {
        self.request.keys.to_parts().1.start - self.context_count + index
    }

    /// Returns the hash that selects the member of a run that starts or splits at block `index`.
    pub(super) fn get_placement_hash(&self, index: usize) -> u64 {
        self.request.keys.to_parts().0[self.get_position(index)].to_short_hash()
    }

    pub(super) fn get_node(&self, member: usize) -> NodeId {
        self.view.members[member].0
    }

    pub(super) fn get_member(&self, index: usize) -> usize {
        self.blocks[index].member as usize
    }

    pub(super) fn set_member(&mut self, index: usize, member: usize) {
        self.blocks[index].member = member as u32;
    }

    pub(super) fn set_source(&mut self, index: usize, source: BlockSource) {
        self.blocks[index].source = source;
    }

    /// Returns the request for the ascending `indexes` to `member`.
    pub(super) fn create_batch(&self, member: usize, indexes: &[usize], now: Timestamp) -> Batch {
        let keys = self.request.keys.to_parts().0;
        Batch {
            epoch: self.view.ring.members[member].epoch,
            namespace: self.request.keys.identity().namespace().clone(),
            keys: indexes.iter().map(|&index| keys[self.get_position(index)]).collect(),
            context_count: indexes.partition_point(|&index| index < self.context_count) as u32,
            timeout: self.deadline().duration_since(now),
        }
    }

    /// Whether work on block `index` can still change the outcome.
    pub(super) fn is_needed(&self, index: usize) -> bool {
        index < self.needed_count
    }

    pub(super) fn get_step(&self, index: usize) -> Step {
        self.blocks[index].step
    }

    pub(super) fn list_blocks_in(&self, run_index: usize, step: Step) -> impl Iterator<Item = usize> {
        self.runs[run_index].clone().filter(move |&index| self.get_step(index) == step)
    }

    pub(super) fn find_first_located(&self) -> Option<usize> {
        self.located_indexes.first().copied()
    }

    /// Whether `member` has sent a hit.
    pub(super) fn has_block_from(&self, member: usize) -> bool {
        self.blocks[self.context_count..].iter().any(|block| {
            (block.member as usize, block.source) == (member, BlockSource::Node)
                && matches!(block.step, Step::Settled(Status::Hit, _))
        })
    }

    pub(super) fn find_run(&self, index: usize) -> usize {
        self.runs.partition_point(|run| run.end <= index)
    }

    /// Begins the runs that the horizon has reached, or with `is_serial` the one whose predecessors are located.
    /// Returns whether any run needs a decision.
    pub(super) fn start_runs(&mut self, is_serial: bool) -> bool {
        if self.is_complete() {
            return false;
        }
        let horizon = self.count_settled_blocks() + HORIZON_BLOCKS;
        let end = if is_serial { horizon.min(self.count_located_blocks() + 1) } else { horizon };
        let first_unlisted = self.runs.last().map_or(self.len(), |run| run.end);
        self.runs.extend((first_unlisted..end.min(self.blocks.len())).map(|index| index..index + 1));
        while self.runs.get(self.started_run_count).is_some_and(|run| run.start < end) {
            self.changed_runs.insert(self.started_run_count);
            self.started_run_count += 1;
        }
        self.has_changed_runs()
    }

    pub(super) fn has_changed_runs(&self) -> bool {
        !self.changed_runs.is_empty()
    }

    pub(super) fn mark_run_changed(&mut self, run_index: usize) {
        self.changed_runs.insert(run_index);
    }

    pub(super) fn pop_changed_run(&mut self) -> Option<usize> {
        self.changed_runs.pop_first()
    }

    /// Moves block `index` to `step`. A settled block never changes.
    pub(super) fn set_step(&mut self, index: usize, step: Step) {
        match self.blocks[index].step {
            Step::Settled(..) => return,
            Step::Asked => self.mark_run_changed(self.find_run(index)),
            Step::Located => _ = self.located_indexes.remove(&index),
            Step::Fetching => self.fetching_count -= 1,
            _ => {}
        }
        self.blocks[index].step = step;
        match step {
            Step::Unlocated => {
                self.mark_run_changed(self.find_run(index));
                self.located_count = self.located_count.min(index.max(self.context_count));
            }
            Step::Located => _ = self.located_indexes.insert(index),
            Step::Fetching => self.fetching_count += 1,
            Step::Settled(status, _)
                if status != Status::Hit && index >= self.context_count && self.stops_at_hole() =>
            {
                self.needed_count = self.needed_count.min(index + 1);
                self.mark_run_changed(self.find_run(index));
            }
            _ => {}
        }
    }

    /// Settles a block with its node's accepted answer.
    pub(super) fn settle(&mut self, index: usize, reason: Reason) {
        let (status, reason) = self.get_result(Step::Asked, reason);
        self.set_step(index, Step::Settled(status, reason));
    }

    /// Settles a block that got no acceptable answer. If its commit was sent, it becomes `unknown`.
    pub(super) fn fail(&mut self, index: usize, reason: Reason) {
        let (status, reason) = self.get_result(self.get_step(index), reason);
        self.set_step(index, Step::Settled(status, reason));
    }

    pub(super) fn has_retry_left(&self, index: usize) -> bool {
        self.blocks[index].retry_count < MAX_RETRY_COUNT
    }

    pub(super) fn is_first_attempt(&self, index: usize) -> bool {
        self.blocks[index].retry_count == 0
    }

    /// Returns a block whose request was lost to the step before it, or fails it if that is not safe. Returns
    /// whether the block must be located again.
    pub(super) fn retry(&mut self, index: usize, reason: Reason) -> bool {
        let may_retry = self.has_retry_left(index);
        match self.get_step(index) {
            Step::Asked if may_retry => self.set_step(index, Step::Unlocated),
            Step::Fetching if may_retry => self.set_step(index, Step::Located),
            _ => self.fail(index, reason),
        }
        self.blocks[index].retry_count += u8::from(may_retry);
        self.get_step(index) == Step::Unlocated
    }

    fn get_result(&self, step: Step, reason: Reason) -> (Status, Reason) {
        match step {
            Step::Settled(status, reason) => (status, reason),
            Step::CommitSent => (Status::Unknown, reason),
            _ if self.request.operation == Operation::Store => (reason.to_store_status(), reason),
            _ => (reason.to_read_status(), reason),
        }
    }

    /// Returns the status of block `slice_index` of the caller's slice, and its node's epoch, once it is settled.
    pub(super) fn find_result(&self, slice_index: usize) -> Option<(Status, Epoch)> {
        let block = &self.blocks[slice_index + self.context_count];
        let Step::Settled(status, _) = block.step else { return None };
        Some((status, self.view.ring.members.get(block.member as usize)?.epoch))
    }

    /// Returns the index of the first block whose source is not known yet.
    pub(super) fn count_located_blocks(&mut self) -> usize {
        let is_located = |block: &&Block| {
            !matches!(block.step, Step::Unlocated | Step::Asked | Step::Scanning | Step::Searching)
        };
        self.located_count += self.blocks[self.located_count..].iter().take_while(is_located).count();
        self.located_count
    }

    /// Returns the index of the first block that is not settled.
    pub(super) fn count_settled_blocks(&mut self) -> usize {
        let is_settled = |block: &&Block| matches!(block.step, Step::Settled(..));
        self.settled_count += self.blocks[self.settled_count..].iter().take_while(is_settled).count();
        self.settled_count
    }

    pub(super) fn is_complete(&mut self) -> bool {
        self.count_settled_blocks() >= self.needed_count
    }

    /// Returns the outcome in which unsettled blocks have `reason`.
    pub(super) fn create_outcome(&self, reason: Reason) -> Outcome {
        let mut is_behind_hole = false;
        let blocks = self.blocks[self.context_count..].iter().map(|block| {
            let (status, reason) = if is_behind_hole {
                (Status::Skipped, Reason::BehindHole)
            } else {
                self.get_result(block.step, reason)
            };
            is_behind_hole = self.stops_at_hole() && status != Status::Hit;
            let is_restored = status == Status::Hit && self.request.operation == Operation::Restore;
            let member = self.view.members.get(block.member as usize).map(|(_, member)| member.clone());
            BlockOutcome { status, reason, member, source: is_restored.then_some(block.source) }
        });
        Outcome::from_blocks(blocks.collect())
    }
}
