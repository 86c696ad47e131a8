//! The progress of one call, block by block.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::keys::BlockKey;
use kvfence_core::message::Batch;
use kvfence_core::time::Timestamp;

use super::action::{CallRequest, ConnectionId};
use super::peer::View;
use crate::outcome::{BlockOutcome, BlockSource, Operation, Outcome, Reason, Status};

/// A block is requested again at most this often after its connection was lost.
const MAX_RETRY_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// No node is being asked about the block.
    Unlocated,
    /// A probe, a get that stands in for one, or a reserve awaits its reply.
    Asked,
    /// The owner has the block, and the host cache is being searched.
    Searching,
    /// The owner has the block. Its get waits for the earlier blocks' locations and for the window.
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

pub(super) struct Block {
    step: Step,
    /// The index in the view of the member that holds the block, or was asked last.
    pub(super) owner: usize,
    /// The wait that the owner's probe reply announced.
    pub(super) wait: Duration,
    pub(super) source: BlockSource,
    retry_count: u8,
}

/// Blocks that start on one member, and continue on another after each split.
pub(super) struct Run {
    pub(super) indexes: Range<usize>,
    pub(super) owner: usize,
    /// Reads: the members that have answered for the rest of the run.
    pub(super) asked_owners: Vec<usize>,
    /// Stores: the block whose key selected the current member, and that member.
    pub(super) anchor: (usize, usize),
    /// Stores: whether the rest of the run follows a new block on that member, and is reserved block by block in any order.
    pub(super) is_placed: bool,
}

/// Indexes count from the start of the first run. The blocks before the caller's slice are context.
pub(super) struct Call {
    pub(super) request: CallRequest,
    /// The ring at the call's start. Empty while the call waits for the first ring.
    pub(super) view: Arc<View>,
    pub(super) blocks: Vec<Block>,
    pub(super) runs: Vec<Run>,
    pub(super) context_count: usize,
    /// The number of leading runs that have begun, and those of them that need a decision.
    pub(super) started_run_count: usize,
    pub(super) changed_runs: BTreeSet<usize>,
    /// The blocks in [`Step::Located`].
    pub(super) located_indexes: BTreeSet<usize>,
    pub(super) fetching_count: usize,
    pub(super) fetched_count: usize,
    /// The gets, each with its first block.
    pub(super) gets: Vec<(usize, ConnectionId, u64)>,
    /// Whether gets stand in for probes.
    pub(super) skips_probes: bool,
    /// Whether the window starts small.
    pub(super) is_paced: bool,
    /// Blocks from this index on cannot change the outcome.
    needed_count: usize,
    located_count: usize,
    settled_count: usize,
}

impl Call {
    pub(super) fn new(request: CallRequest, view: Arc<View>) -> Self {
        let slice = request.keys.to_parts().1;
        let runs = view.placement.find_runs(&request.keys).unwrap_or_default();
        let start = runs.first().map_or(slice.start, |run| run.positions.start);
        let create_block = |_| Block {
            step: Step::Unlocated,
            owner: 0,
            wait: Duration::ZERO,
            source: BlockSource::Node,
            retry_count: 0,
        };
        let mut blocks: Vec<_> = (start..slice.end).map(create_block).collect();
        let runs = runs.into_iter().map(|run| {
            let indexes = run.positions.start - start..run.positions.end - start;
            blocks[indexes.clone()].iter_mut().for_each(|block| block.owner = run.owner);
            Run {
                anchor: (indexes.start, run.owner),
                indexes,
                owner: run.owner,
                asked_owners: Vec::new(),
                is_placed: false,
            }
        });
        let context_count = slice.start - start;
        Self {
            request,
            view,
            runs: runs.collect(),
            needed_count: blocks.len(),
            blocks,
            context_count,
            started_run_count: 0,
            changed_runs: BTreeSet::new(),
            located_indexes: BTreeSet::new(),
            fetching_count: 0,
            fetched_count: 0,
            gets: Vec::new(),
            skips_probes: false,
            is_paced: false,
            located_count: context_count,
            settled_count: context_count,
        }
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

    pub(super) fn get_key(&self, index: usize) -> BlockKey {
        self.request.keys.to_parts().0[self.get_position(index)]
    }

    /// Returns the member that holds block `index` if the run splits there.
    pub(super) fn find_split_owner(&self, index: usize) -> usize {
        self.view.placement.find_owner(self.get_key(index).to_short_hash()).expect("a run has an owner")
    }

    /// Returns the request for the ascending `indexes` to the member `owner`.
    pub(super) fn create_batch(&self, owner: usize, indexes: &[usize], now: Timestamp) -> Batch {
        Batch {
            epoch: self.view.ring.members[owner].epoch,
            namespace: self.request.keys.identity().namespace().clone(),
            keys: indexes.iter().map(|&index| self.get_key(index)).collect(),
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
        self.runs[run_index].indexes.clone().filter(move |&index| self.get_step(index) == step)
    }

    /// Whether the member `owner` has sent a hit.
    pub(super) fn has_block_from(&self, owner: usize) -> bool {
        self.blocks[self.context_count..].iter().any(|block| {
            (block.owner, block.source) == (owner, BlockSource::Node)
                && matches!(block.step, Step::Settled(Status::Hit, _))
        })
    }

    pub(super) fn find_run(&self, index: usize) -> usize {
        self.runs.partition_point(|run| run.indexes.end <= index)
    }

    /// Moves block `index` to `step`. A settled block never changes.
    pub(super) fn set_step(&mut self, index: usize, step: Step) {
        match self.blocks[index].step {
            Step::Settled(..) => return,
            Step::Asked => _ = self.changed_runs.insert(self.find_run(index)),
            Step::Located => _ = self.located_indexes.remove(&index),
            Step::Fetching => self.fetching_count -= 1,
            _ => {}
        }
        self.blocks[index].step = step;
        match step {
            Step::Unlocated => _ = self.changed_runs.insert(self.find_run(index)),
            Step::Located => _ = self.located_indexes.insert(index),
            Step::Fetching => self.fetching_count += 1,
            Step::Settled(status, _)
                if status != Status::Hit && index >= self.context_count && self.stops_at_hole() =>
            {
                self.needed_count = self.needed_count.min(index + 1);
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

    /// Returns a block whose connection was lost to the step before its request, if that is safe, or fails it.
    pub(super) fn retry(&mut self, index: usize, reason: Reason) {
        let step = match self.get_step(index) {
            _ if self.blocks[index].retry_count == MAX_RETRY_COUNT => return self.fail(index, reason),
            Step::Asked => Step::Unlocated,
            Step::Fetching => Step::Located,
            _ => return self.fail(index, reason),
        };
        self.blocks[index].retry_count += 1;
        self.set_step(index, step);
        if step == Step::Unlocated {
            let run_index = self.find_run(index);
            let run = &mut self.runs[run_index];
            run.asked_owners.clear();
            (run.anchor, run.is_placed) = ((run.indexes.start, run.owner), false);
        }
    }

    fn get_result(&self, step: Step, reason: Reason) -> (Status, Reason) {
        match step {
            Step::Settled(status, reason) => (status, reason),
            Step::CommitSent => (Status::Unknown, reason),
            _ if self.request.operation == Operation::Store => (reason.to_store_status(), reason),
            _ => (reason.to_read_status(), reason),
        }
    }

    /// Returns the index of the first block whose source is not known yet.
    pub(super) fn count_located_blocks(&mut self) -> usize {
        let is_located =
            |block: &&Block| !matches!(block.step, Step::Unlocated | Step::Asked | Step::Searching);
        self.located_count += self.blocks[self.located_count..].iter().take_while(is_located).count();
        self.located_count
    }

    /// Returns the index of the first block that is not settled.
    pub(super) fn count_settled_blocks(&mut self) -> usize {
        let is_settled = |block: &&Block| matches!(block.step, Step::Settled(..));
        self.settled_count += self.blocks[self.settled_count..].iter().take_while(is_settled).count();
        self.settled_count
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
            let member = self.view.members.get(block.owner).map(|(_, member)| member.clone());
            BlockOutcome { status, reason, member, source: is_restored.then_some(block.source) }
        });
        Outcome::from_blocks(blocks.collect())
    }
}
