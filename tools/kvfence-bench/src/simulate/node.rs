//! A node that holds only block ids.

use std::collections::{BTreeSet, HashMap};

use kvfence_core::eviction::{
    BlockId, EvictionPolicy, LruPolicy, PutContext, UseKind, create_default_policy,
};
use kvfence_core::first_child::{FirstChild, LaterKey};
use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use kvfence_disk::state::{Config, WriteCause};

use super::chains::{Chain, Reference};
use super::disk::Disk;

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
    disk: Option<Disk>,
}

impl Node {
    /// `memory_bytes` must be at least the footprint of every block.
    pub fn new(policy_name: PolicyName, memory_bytes: u64, disk: Option<&Config>) -> Self {
        let evictor = match policy_name {
            PolicyName::Default => Evictor::Online(create_default_policy()),
            PolicyName::Lru => Evictor::Online(Box::new(LruPolicy::default())),
            PolicyName::Offline => Evictor::Offline(BTreeSet::new()),
        };
        Self { evictor, blocks: HashMap::new(), free_bytes: memory_bytes, disk: disk.map(Disk::new) }
    }

    pub fn count_disk_written_bytes(&self) -> u64 {
        self.disk.as_ref().map_or(0, Disk::count_written_bytes)
    }

    /// Returns the block's first child, if memory or the disk has the block.
    fn find_first_child(&self, chain: &Chain, position: usize) -> Option<FirstChild> {
        let block = self.blocks.get(&chain.references[position].id);
        block.map(|block| block.first_child).or_else(|| self.disk.as_ref()?.probe_block(chain, position))
    }

    /// Records a use. Returns the block's popularity if memory or the disk has it.
    pub fn use_block(&mut self, chain: &Chain, position: usize, kind: UseKind) -> Option<u32> {
        let Reference { id, next_request } = chain.references[position];
        let block = self.blocks.get_mut(&id);
        if let Some(disk) = &mut self.disk {
            disk.record_use(chain, position, block.is_some());
            let Some(block) = &block else { return disk.probe_block(chain, position).map(|_| 0) };
            disk.offer_block(chain, position, block.first_child, WriteCause::Reuse);
        }
        let block = block?;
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
        let is_held = self.find_first_child(chain, position).is_some();
        let mut first_child = self.find_first_child(chain, position - 1);
        let is_accepted =
            LaterKey { key: &child.to_key(), is_held, is_context }.try_accept(first_child.as_mut());
        if let Some(first_child) = first_child {
            self.blocks.entry(parent.id).and_modify(|block| block.first_child = first_child);
            self.disk.iter_mut().for_each(|disk| disk.set_first_child(chain, position - 1, first_child));
        }
        is_accepted
    }

    /// Returns a block that is only on disk to memory.
    pub fn load_block(&mut self, chain: &Chain, position: usize) {
        if let Some(disk) = &self.disk
            && !self.blocks.contains_key(&chain.references[position].id)
            && let Some(first_child) = disk.probe_block(chain, position)
        {
            self.insert_block(chain, position, first_child, PutContext::default());
        }
    }

    /// Stores a block, and returns whether it was absent.
    pub fn put_block(&mut self, chain: &Chain, position: usize) -> bool {
        if self.use_block(chain, position, UseKind::DuplicatePut).is_some() {
            return false;
        }
        let store_id = chain.references.last().map(|last| last.id);
        let context = PutContext { version: chain.version, store_id, ..PutContext::default() };
        self.insert_block(chain, position, FirstChild::default(), context);
        if let Some(disk) = &mut self.disk {
            disk.offer_block(chain, position, FirstChild::default(), WriteCause::Commit);
        }
        true
    }

    fn insert_block(&mut self, chain: &Chain, position: usize, first_child: FirstChild, context: PutContext) {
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
        let popularity = Popularity::default();
        self.blocks.insert(id, Block { footprint, next_request, first_child, popularity });
        match &mut self.evictor {
            Evictor::Online(policy) => {
                policy.insert(id, footprint, PutContext { position: position as u32, ..context });
            }
            Evictor::Offline(ranks) => _ = ranks.insert((next_request, position, id)),
        }
    }
}
