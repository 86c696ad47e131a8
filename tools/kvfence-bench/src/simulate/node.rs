//! A node that holds only block ids.

use std::collections::{BTreeSet, HashMap};

use kvfence_core::eviction::{
    BlockId, EvictionPolicy, LruPolicy, PutContext, UseKind, create_default_policy,
};
use kvfence_core::first_child::{FirstChild, LaterKey};
use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;

use super::chains::{Chain, Reference};

/// How a node chooses its victims.
#[derive(Clone, Copy)]
pub enum PolicyName {
    Default,
    Lru,
    /// Belady's rule: evicts the block whose next request is latest, and among those the deepest.
    Offline,
}

enum Evictor {
    Online(Box<dyn EvictionPolicy>),
    /// Each block's next request, position and id.
    Offline(BTreeSet<(u32, usize, BlockId)>),
}

struct Block {
    footprint: u64,
    next_request: u32,
    first_child: FirstChild,
    popularity: Popularity,
}

pub struct Node {
    evictor: Evictor,
    blocks: HashMap<BlockId, Block>,
    free_bytes: u64,
}

impl Node {
    /// `memory_bytes` must be at least the footprint of every block.
    pub fn new(policy_name: PolicyName, memory_bytes: u64) -> Self {
        let evictor = match policy_name {
            PolicyName::Default => Evictor::Online(create_default_policy()),
            PolicyName::Lru => Evictor::Online(Box::new(LruPolicy::default())),
            PolicyName::Offline => Evictor::Offline(BTreeSet::new()),
        };
        Self { evictor, blocks: HashMap::new(), free_bytes: memory_bytes }
    }

    /// Records a use. Returns the block's popularity if it is resident.
    pub fn use_block(&mut self, chain: &Chain, position: usize, kind: UseKind) -> Option<u32> {
        let Reference { id, next_request } = chain.references[position];
        let block = self.blocks.get_mut(&id)?;
        match &mut self.evictor {
            Evictor::Online(policy) => policy.record_use(id, kind),
            Evictor::Offline(ranks) => {
                ranks.remove(&(block.next_request, position, id));
                ranks.insert((next_request, position, id));
            }
        }
        block.next_request = next_request;
        let now = Timestamp::from_origin(chain.arrival);
        if kind == UseKind::Read {
            block.popularity.record_use(now);
        }
        Some(block.popularity.compute_value(now))
    }

    /// Applies the first-child rule to a key that is not the first of its reserve request.
    pub fn try_accept(&mut self, chain: &Chain, position: usize, is_context: bool) -> bool {
        let [parent, child] = [position - 1, position].map(|position| chain.references[position]);
        let key = LaterKey { key: &child.to_key(), is_held: self.blocks.contains_key(&child.id), is_context };
        key.try_accept(self.blocks.get_mut(&parent.id).map(|parent| &mut parent.first_child))
    }

    /// Stores a block, and returns whether it was absent.
    pub fn put_block(&mut self, chain: &Chain, position: usize) -> bool {
        if self.use_block(chain, position, UseKind::DuplicatePut).is_some() {
            return false;
        }
        let (Reference { id, next_request }, footprint) = (chain.references[position], chain.footprint);
        while self.free_bytes < footprint {
            let victim = match &mut self.evictor {
                Evictor::Online(policy) => policy.pop_victim(),
                Evictor::Offline(ranks) => ranks.pop_last().map(|(_, _, id)| id),
            };
            let victim = victim.and_then(|id| self.blocks.remove(&id));
            self.free_bytes += victim.expect("the victim is resident").footprint;
        }
        self.free_bytes -= footprint;
        let (first_child, popularity) = Default::default();
        self.blocks.insert(id, Block { footprint, next_request, first_child, popularity });
        match &mut self.evictor {
            Evictor::Online(policy) => {
                let context = PutContext {
                    version: chain.version,
                    position: position as u32,
                    store_id: chain.references.last().map(|last| last.id),
                    reserved_at: None,
                };
                policy.insert(id, footprint, context);
            }
            Evictor::Offline(ranks) => _ = ranks.insert((next_request, position, id)),
        }
        true
    }
}
