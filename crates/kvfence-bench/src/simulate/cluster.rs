//! Replays chains on nodes that hold only block ids.

use std::collections::{BTreeSet, HashMap};

use kvfence_core::eviction::{BlockId, EvictionPolicy, PutContext, UseKind};

use super::chains::{Chain, Reference};

/// Chooses the victims of one node.
pub enum Evictor {
    /// A production policy.
    Online(Box<dyn EvictionPolicy>),
    /// Belady's rule: evicts the block whose next request is latest, and among those the deepest.
    Offline(BTreeSet<OfflineRank>),
}

/// A block's next request, position and id.
type OfflineRank = (u32, u32, BlockId);

struct Node {
    evictor: Evictor,
    /// The size and the next request of each resident block.
    blocks: HashMap<BlockId, (u64, u32)>,
    free_bytes: u64,
}

impl Node {
    /// Returns whether the block is resident.
    fn use_block(&mut self, reference: Reference, position: u32, kind: UseKind) -> bool {
        let Some((_, next_request)) = self.blocks.get_mut(&reference.id) else { return false };
        match &mut self.evictor {
            Evictor::Online(policy) => policy.record_use(reference.id, kind),
            Evictor::Offline(ranks) => {
                ranks.remove(&(*next_request, position, reference.id));
                ranks.insert((reference.next_request, position, reference.id));
            }
        }
        *next_request = reference.next_request;
        true
    }

    /// The node's memory must be at least `size_bytes`.
    fn insert_block(&mut self, reference: Reference, context: PutContext, size_bytes: u64) {
        while self.free_bytes < size_bytes {
            let victim = match &mut self.evictor {
                Evictor::Online(policy) => policy.pop_victim(),
                Evictor::Offline(ranks) => ranks.pop_last().map(|(_, _, id)| id),
            };
            self.free_bytes +=
                victim.and_then(|id| self.blocks.remove(&id)).expect("the victim is resident").0;
        }
        self.free_bytes -= size_bytes;
        self.blocks.insert(reference.id, (size_bytes, reference.next_request));
        match &mut self.evictor {
            Evictor::Online(policy) => policy.insert(reference.id, size_bytes, context),
            Evictor::Offline(ranks) => {
                _ = ranks.insert((reference.next_request, context.position, reference.id))
            }
        }
    }
}

/// One cluster and its requests.
pub struct Scenario<'a> {
    pub chains: &'a [Chain],
    /// The node of each block of each chain.
    pub owners: &'a [Vec<u16>],
    pub node_count: usize,
    pub memory_bytes: u64,
    /// The number of leading chains that are not counted.
    pub warmup_chain_count: usize,
    /// The number of blocks behind the first hole that a restore has already requested.
    pub read_ahead_blocks: usize,
    /// Whether a lookup of the whole chain precedes each restore.
    pub lookup_first: bool,
}

/// What happened after the warm-up, in blocks.
#[derive(Default)]
pub struct Counts {
    pub requested_blocks: usize,
    pub prefix_blocks: usize,
    /// The blocks that each node sent.
    pub read_blocks: Vec<usize>,
    /// The blocks that each node sent or received.
    pub transferred_blocks: Vec<usize>,
    /// For each node, the prefix blocks at or behind its first block in a chain.
    pub dependent_blocks: Vec<usize>,
}

impl Scenario<'_> {
    /// Restores each chain up to its first hole, and then stores all blocks from the hole on.
    pub fn replay(&self, create_evictor: impl Fn() -> Evictor) -> Counts {
        let create_node =
            |_| Node { evictor: create_evictor(), blocks: HashMap::new(), free_bytes: self.memory_bytes };
        let mut nodes: Vec<Node> = (0..self.node_count).map(create_node).collect();
        let mut counts = Counts::default();
        let mut last_chain_indexes = vec![usize::MAX; self.node_count];
        for (chain_index, (chain, owners)) in self.chains.iter().zip(self.owners).enumerate() {
            if chain_index == 0 || chain_index == self.warmup_chain_count {
                let zeros = vec![0; self.node_count];
                let (read_blocks, transferred_blocks) = (zeros.clone(), zeros.clone());
                counts =
                    Counts { read_blocks, transferred_blocks, dependent_blocks: zeros, ..Counts::default() };
            }
            let blocks = chain.references.iter().zip(owners).zip(0..);
            let blocks =
                blocks.map(|((&reference, &owner), position)| (reference, usize::from(owner), position));
            let is_resident = |&(reference, owner, _): &(Reference, usize, u32)| {
                nodes[owner].blocks.contains_key(&reference.id)
            };
            let prefix_blocks = blocks.clone().take_while(is_resident).count();
            counts.requested_blocks += chain.references.len();
            counts.prefix_blocks += prefix_blocks;
            for (_, owner, position) in blocks.clone().take(prefix_blocks) {
                if std::mem::replace(&mut last_chain_indexes[owner], chain_index) != chain_index {
                    counts.dependent_blocks[owner] += prefix_blocks - position as usize;
                }
            }
            if self.lookup_first {
                for (reference, owner, position) in blocks.clone() {
                    nodes[owner].use_block(reference, position, UseKind::Lookup);
                }
            }
            let get_count = (prefix_blocks + 1).saturating_add(self.read_ahead_blocks);
            for (reference, owner, position) in blocks.clone().take(get_count) {
                if nodes[owner].use_block(reference, position, UseKind::Read) {
                    counts.read_blocks[owner] += 1;
                    counts.transferred_blocks[owner] += 1;
                }
            }
            let mut predecessors = vec![None; self.node_count];
            for (reference, owner, position) in blocks.skip(prefix_blocks) {
                if !nodes[owner].use_block(reference, position, UseKind::DuplicatePut) {
                    let context = PutContext {
                        position,
                        predecessor: predecessors[owner].replace(reference.id),
                        reserved_at: None,
                    };
                    nodes[owner].insert_block(reference, context, chain.block_bytes);
                    counts.transferred_blocks[owner] += 1;
                }
            }
        }
        counts
    }
}
