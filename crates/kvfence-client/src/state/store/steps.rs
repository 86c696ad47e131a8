//! The progress of each block of a store.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use crate::outcome::{Reason, Status};
use crate::state::LazyOutcome;
use crate::state::action::NodeId;
use crate::state::answers::Decision;
use crate::state::blocks::Blocks;
use crate::state::ring::View;
use crate::state::window::{NodeRoom, Window};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriteStep {
    Unreserved,
    Reserving,
    /// The answer to the reserve outlasted its lease evidence.
    Renewing,
    /// The payload is being sent, or its commit waits for the ages of other copies.
    Uploading,
    /// The attempt can no longer be reported as aborted.
    CommitSent,
    Settled,
}

pub(super) struct WriteBlocks {
    blocks: Blocks,
    steps: Vec<WriteStep>,
    /// By index, why a commit got no reply. Its node may have executed it.
    lost_commits: BTreeMap<usize, Reason>,
}

impl Deref for WriteBlocks {
    type Target = Blocks;

    fn deref(&self) -> &Blocks {
        &self.blocks
    }
}

impl DerefMut for WriteBlocks {
    fn deref_mut(&mut self) -> &mut Blocks {
        &mut self.blocks
    }
}

impl WriteBlocks {
    pub(super) fn new(blocks: Blocks) -> Self {
        Self { steps: vec![WriteStep::Unreserved; blocks.len()], lost_commits: BTreeMap::new(), blocks }
    }

    pub(super) fn get_step(&self, index: usize) -> WriteStep {
        self.steps[index]
    }

    pub(super) fn list_blocks_in(&self, run_index: usize, step: WriteStep) -> impl Iterator<Item = usize> {
        self.get_run(run_index).filter(move |&index| self.steps[index] == step)
    }

    /// See [`Blocks::compute_node_room`].
    pub(super) fn compute_node_room(&mut self, window: &Window) -> NodeRoom {
        let is_requested = |index| matches!(self.steps[index], WriteStep::Reserving | WriteStep::Uploading);
        self.blocks.compute_node_room(window, is_requested)
    }

    /// Moves block `index` to `step`, unless it is settled.
    pub(super) fn set_step(&mut self, index: usize, step: WriteStep) {
        if self.steps[index] != WriteStep::Settled {
            self.steps[index] = step;
            if step != WriteStep::Reserving {
                self.blocks.set_located(index, step != WriteStep::Unreserved);
            }
        }
    }

    /// Records that the upload or the commit of block `index` was lost for `reason`.
    pub(super) fn record_loss(&mut self, index: usize, reason: Reason) {
        if self.steps[index] == WriteStep::CommitSent {
            self.lost_commits.insert(index, reason);
        }
    }

    /// Fails the run's unreserved blocks whose lost commits went to another node than `target`. An outcome names one node
    /// for each block, so a call commits it on no second one. Returns whether there were any.
    pub(super) fn fail_commits_lost_elsewhere(&mut self, run_index: usize, target: NodeId) -> bool {
        let failures = Vec::from_iter(
            (self.lost_commits.range(self.get_run(run_index)))
                .filter(|&(&index, _)| {
                    self.steps[index] == WriteStep::Unreserved && self.get_node(index) != target
                })
                .map(|(&index, &reason)| (index, reason)),
        );
        failures.iter().for_each(|&(index, reason)| self.fail(index, reason));
        !failures.is_empty()
    }

    /// Settles block `index` with its node's answer.
    pub(super) fn settle(&mut self, index: usize, reason: Reason) {
        let is_unknown = reason != Reason::Ok && self.lost_commits.contains_key(&index);
        let status = if is_unknown { Status::Unknown } else { reason.to_store_status() };
        self.blocks.record_result(index, status, reason);
        self.steps[index] = WriteStep::Settled;
    }

    /// Settles block `index`, which got no acceptable answer.
    pub(super) fn fail(&mut self, index: usize, reason: Reason) {
        let status = get_failure_status(self.steps[index], self.lost_commits.contains_key(&index), reason);
        self.blocks.record_result(index, status, reason);
        self.steps[index] = WriteStep::Settled;
    }

    pub(super) fn apply_decision(&mut self, index: usize, decision: Decision) {
        match decision {
            Decision::Accepted(reason) => self.settle(index, reason),
            Decision::Rejected(reason) => self.fail(index, reason),
            Decision::Renewing if self.steps[index] == WriteStep::CommitSent => {}
            Decision::Renewing => self.set_step(index, WriteStep::Renewing),
        }
    }

    /// Returns the outcome in which the unsettled blocks have failed with `reason`.
    pub(super) fn into_outcome(self, reason: Reason, view: &View) -> LazyOutcome {
        let Self { blocks, steps, lost_commits } = self;
        LazyOutcome::new(blocks.results().clone(), view.owners().clone(), reason, move |index| {
            get_failure_status(steps[index], lost_commits.contains_key(&index), reason)
        })
    }
}

fn get_failure_status(step: WriteStep, has_lost_commit: bool, reason: Reason) -> Status {
    let may_be_committed = step == WriteStep::CommitSent || has_lost_commit;
    if may_be_committed { Status::Unknown } else { reason.to_store_status() }
}
