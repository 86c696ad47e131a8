//! Eviction policies. A policy sees block ids, sizes, versions and chain positions. It reads no clock, and
//! measures age in inserted bytes.

mod ghosts;
mod hit_density;
mod lru;
mod open_stores;
mod protection;
mod queues;
mod reuse_model;
mod tenants;
mod versions;

use serde::{Deserialize, Serialize};

pub use hit_density::{HitDensityPolicy, Rank};
pub use lru::LruPolicy;

/// Identifies a block within one policy. Ids must be uniformly distributed hashes.
pub type BlockId = u64;

/// Each hash table has this many shards, which are resized separately. A node resizes them under its store's lock.
const SHARD_COUNT: usize = 256;

/// Spreads the bits of `id`, so that tables also work with consecutive ids.
fn mix_id(id: BlockId) -> u64 {
    id.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The hashes of a block's tenant and model version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct VersionId {
    /// The hash of the tenant.
    pub tenant: u64,
    /// The hash of the model version.
    pub model_version: u64,
}

/// The ways in which a client refers to a resident block, in the order of one request's steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UseKind {
    /// A lookup reported the block without reading it.
    Lookup,
    /// A restore probed the block, even if it is behind a hole or comes from a host cache.
    Read,
    /// A put found the block already present.
    DuplicatePut,
}

/// Whose a new block is, where it is in its chain, and when its put began.
#[derive(Clone, Copy, Debug, Default)]
pub struct PutContext {
    /// The block's tenant and model version.
    pub version: VersionId,
    /// The block's position, or 0 if that is unknown.
    pub position: u32,
    /// Equal for the blocks of one store call, if that is known.
    pub store_id: Option<u64>,
    /// The result of [`EvictionPolicy::get_clock`] when the put began, or `None` if it began just now.
    pub reserved_at: Option<u64>,
}

/// What a policy has learned about a block, in a form that the policy of another node can take over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UseHistory {
    /// The block's position, or 0 if that is unknown.
    pub position: u32,
    /// The bytes that the policy has inserted since the block's last use.
    idle_bytes: u64,
    /// The decayed number of requests, in 256ths.
    use_count_steps: u32,
    /// Whether the block was used after its put.
    is_used: bool,
}

impl UseHistory {
    /// Returns the decayed number of the block's requests, rounded.
    pub fn count_uses(&self) -> u32 {
        self.use_count_steps.saturating_add(128) / 256
    }
}

/// The block that needs memory, which limits the choice of victims.
#[derive(Clone, Copy, Debug)]
pub enum EvictionLimit {
    /// A new block evicts no earlier block of its own chain, without which it would be of no use.
    Put(PutContext),
    /// A moved block evicts no block that is more valuable.
    Move(UseHistory),
}

/// Chooses which committed block to evict. Every call takes amortized constant time.
pub trait EvictionPolicy: Send {
    /// Adds a committed block of `size_bytes`, less than 4 GiB. Has no effect if `id` is resident.
    fn insert(&mut self, id: BlockId, size_bytes: u64, context: PutContext);

    /// Returns the policy's current time, for [`PutContext::reserved_at`].
    fn get_clock(&self) -> u64 {
        0
    }

    /// Records a use. The caller reports every kind, and the policy decides which ones count. Has no
    /// effect unless `id` is resident.
    fn record_use(&mut self, id: BlockId, kind: UseKind);

    /// Removes a block for a reason other than eviction. Returns whether it was resident.
    fn remove(&mut self, id: BlockId) -> bool;

    /// Removes and returns the next block to evict, or returns `None` if no block is resident.
    fn pop_victim(&mut self) -> Option<BlockId>;

    /// The number of resident blocks.
    fn len(&self) -> usize;

    /// Whether no block is resident.
    fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// Creates the policy that nodes use. It needs no capacity, and its memory is proportional to the
/// number of resident blocks.
pub fn create_default_policy() -> Box<dyn EvictionPolicy> {
    Box::new(HitDensityPolicy::<()>::default())
}
