//! The node and the result of each block of one call.
//!
//! Only the state machine writes them. Any thread can take a [`Snapshot`] in constant time and without waiting, so a
//! call that ends while the state machine has no CPU time keeps its settled blocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use kvfence_core::keys::KeyChain;
use kvfence_core::limits::MAX_CHAIN_BLOCKS;
use kvfence_core::ring::Member;

use super::call_request::{CallRequest, NodeId};
use crate::outcome::{BlockSource, Operation, Reason, Status};

/// A call works on at most this many blocks beyond its settled ones, and one event settles about as many at most.
pub(super) const HORIZON_BLOCKS: usize = 4096;

/// The width of a number of blocks.
const COUNT_BITS: u32 = MAX_CHAIN_BLOCKS.ilog2() + 1;

/// Packs each value into its number of bits, the first one lowest.
fn pack_fields<const N: usize>(values: [usize; N], widths: [u32; N]) -> u64 {
    values.into_iter().zip(widths).rfold(0, |word, (value, width)| {
        debug_assert!(value >> width == 0, "{value} does not fit in {width} bits");
        word << width | value as u64
    })
}

fn unpack_fields<const N: usize>(mut word: u64, widths: [u32; N]) -> [usize; N] {
    widths.map(|width| {
        let value = word & ((1 << width) - 1);
        word >>= width;
        value as usize
    })
}

#[derive(Clone, Copy)]
pub(super) struct BlockResult {
    /// The node that holds the block, or was asked last.
    pub(super) node: Option<NodeId>,
    pub(super) source: BlockSource,
    /// Set by [`BlockResults::settle`].
    pub(super) result: Option<(Status, Reason)>,
    /// The call's number of settled blocks once this one was settled, or 0.
    sequence: usize,
}

impl BlockResult {
    const WIDTHS: [u32; 5] = [6, 4, 1, COUNT_BITS, 53 - COUNT_BITS];

    /// Node ids count from 1, so 0 is a block without a node or a result.
    fn encode(self) -> u64 {
        const { assert!(Reason::VARIANTS.len() <= 1 << 6 && Status::VARIANTS.len() <= 1 << 4) };
        let (status, reason) =
            self.result.map_or((0, 0), |(status, reason)| (status as usize, reason as usize));
        let node = self.node.map_or(0, |node| node.0 as usize);
        pack_fields([reason, status, self.source as usize, self.sequence, node], Self::WIDTHS)
    }

    fn decode(word: u64) -> Self {
        let [reason, status, source, sequence, node] = unpack_fields(word, Self::WIDTHS);
        Self {
            node: (node != 0).then_some(NodeId(node as u64)),
            source: BlockSource::VARIANTS[source],
            result: (sequence != 0).then(|| (Status::VARIANTS[status], Reason::VARIANTS[reason])),
            sequence,
        }
    }
}

/// The blocks that were settled at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Snapshot {
    settled_count: usize,
    /// See [`crate::Outcome::prefix_blocks`].
    pub(super) prefix_count: usize,
    /// The blocks of the prefix that came from the host cache.
    pub(super) cached_count: usize,
}

impl Snapshot {
    /// Returns the result that `block` had.
    pub(super) fn find_result(self, block: BlockResult) -> Option<(Status, Reason)> {
        block.result.filter(|_| block.sequence <= self.settled_count)
    }
}

pub(crate) struct BlockResults {
    pub(super) operation: Operation,
    pub(super) keys: KeyChain,
    stops_at_hole: bool,
    words: Box<[AtomicU64]>,
    snapshot: AtomicU64,
    /// The number of leading blocks of a read that need no further search.
    located_count: AtomicUsize,
    /// The blocks' nodes, which the outcome names even after their removal.
    pub(super) members: boxcar::Vec<(NodeId, Arc<Member>)>,
}

impl BlockResults {
    pub(crate) fn new(request: &CallRequest) -> Self {
        Self {
            operation: request.operation,
            keys: request.keys.clone(),
            stops_at_hole: request.operation != Operation::Store && !request.allow_holes,
            words: (0..request.keys.len()).map(|_| AtomicU64::new(0)).collect(),
            snapshot: AtomicU64::new(0),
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

    #[inline]
    pub(super) fn get(&self, index: usize) -> BlockResult {
        // A reader that sees a node also sees its member.
        BlockResult::decode(self.words[index].load(Ordering::Acquire))
    }

    /// Changes the node or the source. [`Self::add_member`] must precede the first use of a node.
    pub(super) fn update(&self, index: usize, change: impl FnOnce(&mut BlockResult)) {
        let mut block = self.get(index);
        change(&mut block);
        self.words[index].store(block.encode(), Ordering::Release);
    }

    /// Records the result of the unsettled block `index`.
    pub(super) fn settle(&self, index: usize, status: Status, reason: Reason) {
        let Snapshot { mut settled_count, mut prefix_count, mut cached_count } = self.take_snapshot();
        settled_count += 1;
        self.update(index, |block| (block.result, block.sequence) = (Some((status, reason)), settled_count));
        let next_blocks = (prefix_count..self.words.len()).map(|index| self.get(index));
        for block in
            next_blocks.take_while(|block| block.result.is_some_and(|result| result.1.extends_prefix()))
        {
            prefix_count += 1;
            cached_count += usize::from(block.source == BlockSource::HostCache);
        }
        let word = pack_fields([settled_count, prefix_count, cached_count], [COUNT_BITS; 3]);
        self.snapshot.store(word, Ordering::Release);
    }

    pub(super) fn take_snapshot(&self) -> Snapshot {
        // A reader that sees a hit also sees its bytes.
        let [settled_count, prefix_count, cached_count] =
            unpack_fields(self.snapshot.load(Ordering::Acquire), [COUNT_BITS; 3]);
        Snapshot { settled_count, prefix_count, cached_count }
    }

    pub(super) fn add_member(&self, node: NodeId, member: Arc<Member>) {
        self.members.push((node, member));
    }
}
