//! The last step before a miss inside a run.
//!
//! A block's placement hash is that of its own key or of any earlier key of its run. Which one depends on what the
//! nodes held during its store, and moves, substitutes' copies and evictions change that afterwards. So following
//! the splits finds most blocks, and only a probe of the routes of all these keys shows that a block is absent.

use std::collections::BTreeSet;

use super::action::NodeId;
use super::blocks::{Blocks, Step};
use crate::outcome::Reason;

/// The parallel probes for one run. They only select members, which are then asked like any other.
#[derive(Default)]
pub(super) struct Scan {
    /// The routes of the blocks before this index have been probed.
    pub(super) end: usize,
    /// The members that have one of the probed blocks.
    pub(super) holders: BTreeSet<usize>,
    /// Each probed member owes one answer for each block in [`Step::Scanning`].
    unanswered_count: usize,
    /// The probed members that have not replied, and why probes failed.
    silent_members: BTreeSet<usize>,
    failure_reasons: BTreeSet<Reason>,
}

impl Scan {
    pub(super) fn is_running(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Returns the run's unlocated blocks, for which the caller probes `members`.
    pub(super) fn start_probes(
        &mut self,
        blocks: &mut Blocks,
        run_index: usize,
        members: &BTreeSet<usize>,
    ) -> Vec<usize> {
        let indexes = replace_step(blocks, run_index, Step::Unlocated, Step::Scanning);
        self.unanswered_count = indexes.len() * members.len();
        self.silent_members.clone_from(members);
        self.name_silent_member(blocks, run_index);
        indexes
    }

    /// Makes the outcome at a deadline name a member that the scan waits for.
    fn name_silent_member(&self, blocks: &mut Blocks, run_index: usize) {
        let Some(&member) = self.silent_members.first() else { return };
        for index in Vec::from_iter(blocks.list_blocks_in(run_index, Step::Scanning)) {
            blocks.set_member(index, member);
        }
    }

    /// Returns the members whose probes failed, once the scan has ended. A lost probe does not name its member, so
    /// each member comes with every reason.
    pub(super) fn take_failures(&mut self) -> impl Iterator<Item = (usize, Reason)> {
        let reasons = std::mem::take(&mut self.failure_reasons);
        std::mem::take(&mut self.silent_members)
            .into_iter()
            .flat_map(move |member| reasons.clone().into_iter().map(move |reason| (member, reason)))
    }

    /// Records one answer for a block of the run: the node and whether it has the block, or a failure.
    pub(super) fn record_answer(
        &mut self,
        blocks: &mut Blocks,
        run_index: usize,
        answer: Result<(NodeId, bool), Reason>,
    ) {
        match answer {
            Ok((node, has_block)) => {
                let member = blocks.view().members.iter().position(|member| member.0 == node);
                self.holders.extend(member.filter(|_| has_block));
                if member.is_some_and(|member| self.silent_members.remove(&member)) {
                    self.name_silent_member(blocks, run_index);
                }
            }
            Err(reason) => _ = self.failure_reasons.insert(reason),
        }
        self.unanswered_count -= 1;
        if !self.is_running() {
            replace_step(blocks, run_index, Step::Scanning, Step::Unlocated);
        }
    }
}

/// Moves the run's blocks from `old_step` to `new_step`, and returns them.
fn replace_step(blocks: &mut Blocks, run_index: usize, old_step: Step, new_step: Step) -> Vec<usize> {
    let indexes: Vec<_> = blocks.list_blocks_in(run_index, old_step).collect();
    indexes.iter().for_each(|&index| blocks.set_step(index, new_step));
    indexes
}
