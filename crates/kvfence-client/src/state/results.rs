//! The node and the result of each block of one call.
//!
//! Only the state machine writes them. Any thread can read them without waiting, so a call that ends while the state
//! machine has no CPU time keeps its settled blocks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use kvfence_core::ring::Member;

use super::action::{CallRequest, NodeId};
use crate::outcome::{BlockOutcome, BlockSource, Operation, Outcome, Reason, Status};

#[derive(Clone, Copy)]
pub(super) struct BlockResult {
    /// The node that holds the block, or was asked last.
    pub(super) node: Option<NodeId>,
    pub(super) source: BlockSource,
    /// Set once the block is settled.
    pub(super) result: Option<(Status, Reason)>,
}

impl BlockResult {
    /// Node ids count from 1, so 0 is a block without a node or a result.
    fn encode(self) -> u64 {
        let (status, reason) =
            self.result.map_or((0, 0), |(status, reason)| (status as u64 + 1, reason as u64));
        self.node.map_or(0, |node| node.0) << 24 | (self.source as u64) << 16 | status << 8 | reason
    }

    fn decode(word: u64) -> Self {
        let [reason, status, source, ..] = word.to_le_bytes().map(usize::from);
        Self {
            node: (word >> 24 != 0).then_some(NodeId(word >> 24)),
            source: BlockSource::VARIANTS[source],
            result: status.checked_sub(1).map(|status| (Status::VARIANTS[status], Reason::VARIANTS[reason])),
        }
    }
}

pub(crate) struct BlockResults {
    operation: Operation,
    stops_at_hole: bool,
    words: Box<[AtomicU64]>,
    /// The number of leading blocks of a read that need no further search.
    located_count: AtomicUsize,
    /// The blocks' nodes, which the outcome names even after their removal.
    members: boxcar::Vec<(NodeId, Arc<Member>)>,
}

impl BlockResults {
    pub(crate) fn new(request: &CallRequest) -> Self {
        Self {
            operation: request.operation,
            stops_at_hole: request.operation != Operation::Store && !request.allow_holes,
            words: (0..request.keys.len()).map(|_| AtomicU64::new(0)).collect(),
            located_count: AtomicUsize::new(0),
            members: boxcar::Vec::new(),
        }
    }

    pub(crate) fn stops_at_hole(&self) -> bool {
        self.stops_at_hole
    }

    pub(crate) fn get_located_count(&self) -> usize {
        self.located_count.load(Ordering::Relaxed)
    }

    pub(crate) fn set_located_count(&self, located_count: usize) {
        self.located_count.store(located_count, Ordering::Relaxed);
    }

    pub(super) fn get(&self, index: usize) -> BlockResult {
        // A reader that sees a hit also sees its bytes and its member.
        BlockResult::decode(self.words[index].load(Ordering::Acquire))
    }

    /// [`Self::add_member`] must precede the first use of a node.
    pub(super) fn update(&self, index: usize, change: impl FnOnce(&mut BlockResult)) {
        let mut block = self.get(index);
        change(&mut block);
        self.words[index].store(block.encode(), Ordering::Release);
    }

    pub(super) fn add_member(&self, node: NodeId, member: Arc<Member>) {
        self.members.push((node, member));
    }

    /// Returns the outcome in which each unsettled block has `reason`, and the status that `get_status` gives its index.
    pub(crate) fn create_outcome(&self, reason: Reason, get_status: impl Fn(usize) -> Status) -> Outcome {
        let (mut is_behind_hole, mut members) = (false, BTreeMap::new());
        let blocks = (0..self.words.len()).map(|index| {
            let block = self.get(index);
            let (status, reason) = if is_behind_hole {
                (Status::Skipped, Reason::BehindHole)
            } else {
                block.result.unwrap_or_else(|| (get_status(index), reason))
            };
            is_behind_hole = self.stops_at_hole && status != Status::Hit;
            let is_restored = status == Status::Hit && self.operation == Operation::Restore;
            let member = block.node.map(|node| {
                if !members.contains_key(&node) {
                    members.extend(self.members.iter().map(|(_, (node, member))| (*node, member)));
                }
                members[&node].clone()
            });
            BlockOutcome { status, reason, member, source: is_restored.then_some(block.source) }
        });
        Outcome::from_blocks(blocks.collect())
    }
}
