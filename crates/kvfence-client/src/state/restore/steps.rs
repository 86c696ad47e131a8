//! The progress of each block of a restore or lookup.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use crate::outcome::Reason;
use crate::state::blocks::Blocks;
use crate::state::window::{NodeRoom, Window};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadStep {
    /// No node is known to have the block. Probes may be outstanding, but nothing can write to its memory.
    Unlocated,
    /// A get that stands in for a probe, or the host cache check before it, awaits its reply.
    Requested,
    /// A node has the block, and the host cache is being searched.
    Searching,
    /// A node has the block. Its get waits for the earlier blocks' locations, the window and the node's limit.
    Located,
    Fetching,
    /// The block is being copied from the host cache.
    Copying,
    /// The answer outlasted its lease evidence.
    Renewing,
    Settled,
}

pub(super) struct ReadBlocks {
    blocks: Blocks,
    steps: Vec<ReadStep>,
    /// The blocks in [`ReadStep::Located`].
    located_indexes: BTreeSet<usize>,
}

impl Deref for ReadBlocks {
    type Target = Blocks;

    fn deref(&self) -> &Blocks {
        &self.blocks
    }
}

impl DerefMut for ReadBlocks {
    fn deref_mut(&mut self) -> &mut Blocks {
        &mut self.blocks
    }
}

impl ReadBlocks {
    pub(super) fn new(blocks: Blocks) -> Self {
        let steps = vec![ReadStep::Unlocated; blocks.len()];
        Self { blocks, steps, located_indexes: BTreeSet::new() }
    }

    /// Returns the first block in [`ReadStep::Located`] from `first_index` on.
    pub(super) fn find_located(&self, first_index: usize) -> Option<usize> {
        self.located_indexes.range(first_index..).next().copied()
    }

    /// See [`Blocks::compute_node_room`].
    pub(super) fn compute_node_room(&mut self, window: &Window) -> NodeRoom {
        let is_requested = |index| matches!(self.steps[index], ReadStep::Requested | ReadStep::Fetching);
        self.blocks.compute_node_room(window, is_requested)
    }

    pub(super) fn get_step(&self, index: usize) -> ReadStep {
        self.steps[index]
    }

    /// Returns the run's needed blocks that are in `step`.
    pub(super) fn list_blocks_in(&self, run_index: usize, step: ReadStep) -> impl Iterator<Item = usize> {
        self.get_run(run_index).filter(move |&index| self.steps[index] == step && self.is_needed(index))
    }

    /// Moves block `index` to `step`, unless it is settled.
    pub(super) fn set_step(&mut self, index: usize, step: ReadStep) {
        match self.steps[index] {
            ReadStep::Settled => return,
            ReadStep::Located => _ = self.located_indexes.remove(&index),
            _ => {}
        }
        self.steps[index] = step;
        match step {
            // The block was unlocated, and its run now waits.
            ReadStep::Requested => return,
            ReadStep::Located => _ = self.located_indexes.insert(index),
            ReadStep::Copying => self.blocks.release_block(index),
            _ => {}
        }
        self.blocks.set_located(index, !matches!(step, ReadStep::Unlocated | ReadStep::Searching));
    }

    pub(super) fn settle(&mut self, index: usize, reason: Reason) {
        self.set_step(index, ReadStep::Settled);
        self.blocks.record_result(index, reason.to_read_status(), reason);
    }
}
