//! The last step before a miss inside a run.
//!
//! A block's placement hash is that of its own key or of any earlier key of its run. Which one depends on what the
//! nodes held during its store, and moves, substitutes' copies and evictions change that afterwards. So following
//! the splits finds most blocks, and only a probe of the routes of all these keys shows that a block is absent.

use std::collections::BTreeSet;

use kvfence_core::ring::Epoch;

use super::blocks::{Blocks, Step};

/// The parallel probes for one run. They only select members, which are then asked like any other.
#[derive(Default)]
pub(super) struct Scan {
    /// The routes of the blocks before this index have been probed.
    pub(super) end: usize,
    /// The members that have one of the probed blocks.
    pub(super) holders: BTreeSet<usize>,
    /// Each probed member owes one answer for each block in [`Step::Scanning`].
    unanswered_count: usize,
}

impl Scan {
    pub(super) fn is_running(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Returns the run's unlocated blocks, for which the caller probes `member_count` members.
    pub(super) fn start_probes(
        &mut self,
        blocks: &mut Blocks,
        run_index: usize,
        member_count: usize,
    ) -> Vec<usize> {
        let indexes = replace_step(blocks, run_index, Step::Unlocated, Step::Scanning);
        self.unanswered_count = indexes.len() * member_count;
        indexes
    }

    /// Records one answer for a block of the run. `holder` is `None` after a miss or a failure.
    pub(super) fn record_answer(&mut self, blocks: &mut Blocks, run_index: usize, holder: Option<Epoch>) {
        let mut members = blocks.view().ring.members.iter();
        self.holders.extend(holder.and_then(|epoch| members.position(|member| member.epoch == epoch)));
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
