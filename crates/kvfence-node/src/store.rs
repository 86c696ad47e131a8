//! The block store of one epoch. It opens no socket and reads no clock.
//!
//! A put is [`BlockStore::reserve`], [`Reservation::write`] and [`Reservation::commit`]. Payload
//! is written and read outside the store's lock, and memory is released outside it.

mod block;
mod claims;
mod index;
mod reservation_table;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Weak};

use block::{ClaimGuard, OpenPut, PutSlot, abort_put};
pub use block::{CommittedBlock, Reservation};
use claims::ClaimTable;
use index::Index;
pub use index::Usage;
use kvfence_core::eviction::{BlockId, PutContext, UseKind};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{BlockReference, CommitOutcome, Refusal};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
pub use reservation_table::{RESERVATION_TIMEOUT, ReservationTable};

use crate::arena::{Allocation, Arena, compute_footprint};

/// Reservations may hold half of the arena, or this much if that is more.
const MIN_RESERVED_LIMIT_BYTES: usize = 128 << 20;
/// One reservation evicts at most this many blocks whose memory readers still hold.
const MAX_PINNED_VICTIM_COUNT: usize = 32;
/// The most blocks removed in one hold of the lock, so that gets do not wait for a large put or purge.
const MAX_REMOVALS_PER_LOCK: usize = 512;
/// One reservation tries this often to allocate. Each attempt compacts a page or evicts.
const MAX_ALLOCATION_ATTEMPTS: usize = 256;
/// An allocation that finds nothing to evict waits this often for other threads to release victims.
const MAX_EMPTY_ATTEMPTS: usize = 4;

/// The most arena bytes that each tenant may hold.
#[derive(Clone, Debug, Default)]
pub struct Quotas {
    /// The quota of a tenant that `tenant_bytes` does not name.
    pub default_bytes: Option<u64>,
    /// The quotas of named tenants.
    pub tenant_bytes: BTreeMap<String, u64>,
}

impl Quotas {
    /// Returns the quota of `tenant`, if it has one.
    pub fn get_quota(&self, tenant: &str) -> Option<u64> {
        self.tenant_bytes.get(tenant).copied().or(self.default_bytes)
    }
}

/// Counts what the stores of all epochs removed or moved.
#[derive(Clone, Debug, Default)]
pub struct StoreCounters {
    /// Blocks evicted because the arena was full.
    pub capacity_evictions: Counter,
    /// Blocks evicted because their tenant was at its quota.
    pub quota_evictions: Counter,
    /// Blocks removed by a purge.
    pub purged_blocks: Counter,
    /// Blocks removed because they changed in memory.
    pub corrupt_blocks: Counter,
    /// Shared pages that compaction emptied.
    pub compacted_pages: Counter,
}

/// What the stores of successive epochs share.
#[derive(Clone)]
pub struct StoreContext {
    /// The block memory.
    pub arena: Arc<Arena>,
    /// The tenants' limits.
    pub quotas: Quotas,
    /// The counters.
    pub counters: StoreCounters,
    /// A secret random number, so that a client cannot choose keys with colliding block ids.
    pub hash_seed: u64,
}

/// Why [`BlockStore::reserve`] granted no reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotReserved {
    /// The key is committed.
    AlreadyPresent,
    /// Another writer is making progress on the key.
    InProgress,
    /// The store does not take the block.
    Refused(Refusal),
}

#[derive(Clone)]
struct BlockName {
    id: BlockId,
    namespace: Namespace,
    key: BlockKey,
}

impl BlockName {
    fn matches(&self, namespace: &Namespace, key: &BlockKey) -> bool {
        self.key == *key
            && self.namespace.tenant == namespace.tenant
            && self.namespace.block_bytes == namespace.block_bytes
    }
}

struct State {
    index: Index,
    claims: ClaimTable,
    is_closed: bool,
}

/// The blocks of one epoch, indexed by tenant, block size and key.
pub struct BlockStore {
    epoch: Epoch,
    context: StoreContext,
    state: Mutex<State>,
}

impl BlockStore {
    /// Creates an empty store. The arena's previous store holds its memory until it is closed.
    pub fn new(epoch: Epoch, context: StoreContext) -> Arc<Self> {
        let state = State { index: Index::new(), claims: ClaimTable::default(), is_closed: false };
        Arc::new(Self { epoch, context, state: Mutex::new(state) })
    }

    /// The epoch that owns this store.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the block, pinned until the `Arc` is dropped, and records a read.
    pub fn get(&self, namespace: &Namespace, key: &BlockKey) -> Option<Arc<CommittedBlock>> {
        let id = self.compute_id(namespace, key);
        self.state.lock().index.find(id, namespace, key, UseKind::Read).cloned()
    }

    /// Returns whether the block is committed, and records a lookup.
    pub fn contains(&self, namespace: &Namespace, key: &BlockKey) -> bool {
        let id = self.compute_id(namespace, key);
        self.state.lock().index.find(id, namespace, key, UseKind::Lookup).is_some()
    }

    /// Reserves memory for a block of the validated `namespace`, evicting others if necessary. If a
    /// stalled writer of the same key holds the claim or the memory that this needs, its put is aborted.
    pub fn reserve(
        self: &Arc<Self>,
        namespace: &Namespace,
        block: BlockReference,
        now: Timestamp,
    ) -> Result<Reservation, NotReserved> {
        let id = self.compute_id(namespace, &block.key);
        // Each further attempt follows the removal of a claim that is older than `now`.
        loop {
            let result = self.try_reserve(
                BlockName { id, namespace: namespace.clone(), key: block.key },
                block.position,
                now,
            );
            if matches!(result, Ok(_) | Err(NotReserved::AlreadyPresent)) {
                return result;
            }
            let mut state = self.state.lock();
            if state.claims.is_exclusive(id, now) {
                return result;
            }
            let Some(slot) = state.claims.revoke_stalled(id, now) else { return result };
            drop(state);
            abort_put(slot);
        }
    }

    /// Removes the blocks of `tenant`, or of one of its model versions, and aborts
    /// every open reservation for them. Returns the number of blocks removed.
    pub fn purge(&self, tenant: &str, model_version: Option<&str>) -> usize {
        let block_count = self.remove_matching(|namespace| {
            *namespace.tenant == *tenant && model_version.is_none_or(|name| *namespace.model_version == *name)
        });
        self.context.counters.purged_blocks.inc_by(block_count as u64);
        block_count
    }

    /// Removes the block if its bytes no longer match its checksum, and returns whether it did.
    pub fn remove_if_corrupt(&self, namespace: &Namespace, key: &BlockKey) -> bool {
        let id = self.compute_id(namespace, key);
        let block = self.state.lock().index.get(id).cloned();
        let Some(block) = block.filter(|block| !block.is_intact()) else { return false };
        // Declared after `block`, so the memory is released outside the lock.
        let mut state = self.state.lock();
        let is_current = state.index.get(id).is_some_and(|current| Arc::ptr_eq(current, &block));
        if is_current {
            state.index.remove(id);
            self.context.counters.corrupt_blocks.inc();
        }
        is_current
    }

    /// Ends the epoch: removes all blocks and refuses every later reservation and commit.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.remove_matching(|_| true);
    }

    /// Returns the memory of all tenants together.
    pub fn get_usage(&self) -> Usage {
        self.state.lock().index.get_total_usage()
    }

    /// Returns the tenants that hold memory, sorted by name.
    pub fn list_tenants(&self) -> Vec<(Arc<str>, Usage)> {
        self.state.lock().index.list_tenants()
    }

    fn compute_id(&self, namespace: &Namespace, key: &BlockKey) -> BlockId {
        let fields = (self.context.hash_seed, key, &namespace.tenant, namespace.block_bytes);
        BuildHasherDefault::<DefaultHasher>::default().hash_one(fields)
    }

    fn remove_matching(&self, is_match: impl Fn(&Namespace) -> bool) -> usize {
        let mut state = self.state.lock();
        let slots = state.claims.revoke(&is_match);
        let mut ids = state.index.list_matching(&is_match);
        drop(state);
        slots.into_iter().for_each(abort_put);
        // A fixed order keeps a seeded simulation reproducible.
        ids.sort_unstable();
        let remove_blocks = |ids: &[BlockId]| {
            let index = &mut self.state.lock().index;
            ids.iter().filter_map(|&id| index.remove(id)).collect::<Vec<_>>()
        };
        ids.chunks(MAX_REMOVALS_PER_LOCK).map(|ids| remove_blocks(ids).len()).sum()
    }

    fn try_reserve(
        self: &Arc<Self>,
        name: BlockName,
        position: Option<u32>,
        now: Timestamp,
    ) -> Result<Reservation, NotReserved> {
        let slot = Arc::default();
        let claim = self.claim_key(name, Arc::downgrade(&slot), now)?;
        let memory = self.allocate(&claim.name).ok_or(NotReserved::Refused(Refusal::OutOfMemory))?;
        Ok(Reservation::new(slot, OpenPut { memory, claim }, position))
    }

    /// Checks the limits, enforces the tenant's quota and counts the block as reserved.
    fn claim_key(
        self: &Arc<Self>,
        name: BlockName,
        slot: Weak<PutSlot>,
        now: Timestamp,
    ) -> Result<ClaimGuard, NotReserved> {
        let namespace = &name.namespace;
        let footprint = compute_footprint(namespace.block_bytes);
        let capacity_bytes = self.context.arena.capacity_bytes();
        let reserved_limit_bytes = (capacity_bytes / 2).max(MIN_RESERVED_LIMIT_BYTES).min(capacity_bytes);
        let quota = self.context.quotas.get_quota(&namespace.tenant);
        let exceeds_quota =
            |byte_count: usize| quota.is_some_and(|quota| (byte_count + footprint) as u64 > quota);

        // Declared before the lock guard, so dropped after it.
        let mut victims = Vec::new();
        let mut state = self.state.lock();
        let State { index, claims, is_closed } = &mut *state;
        if index.find(name.id, namespace, &name.key, UseKind::DuplicatePut).is_some() {
            return Err(NotReserved::AlreadyPresent);
        } else if claims.is_exclusive(name.id, now) || claims.is_full(name.id) {
            return Err(NotReserved::InProgress);
        } else if *is_closed || index.get_total_usage().reserved_bytes + footprint > reserved_limit_bytes {
            return Err(NotReserved::Refused(Refusal::OutOfMemory));
        }
        let reserved_bytes = index.get_tenant_usage(&namespace.tenant).reserved_bytes;
        if exceeds_quota(reserved_bytes) {
            return Err(NotReserved::Refused(Refusal::QuotaExceeded));
        }
        index.add_reserved_bytes(&name, quota.is_some());
        while exceeds_quota(reserved_bytes + index.get_tenant_usage(&namespace.tenant).committed_bytes)
            && let Some(victim) = index.evict_from_tenant(&namespace.tenant)
        {
            self.context.counters.quota_evictions.inc();
            victims.push(victim);
        }
        let progress = claims.insert(name.id, namespace.clone(), slot, now);
        let reserved_at = index.get_clocks(&namespace.tenant);
        Ok(ClaimGuard { store: self.clone(), name, progress, reserved_at, is_committed: false })
    }

    /// Allocates a block's memory. If bytes are lacking it evicts, and if only whole pages are
    /// lacking it compacts, so that a change of the block size evicts no more than it needs.
    fn allocate(&self, name: &BlockName) -> Option<Allocation> {
        let StoreContext { arena, counters, .. } = &self.context;
        let footprint = compute_footprint(name.namespace.block_bytes);
        let (mut pinned_count, mut empty_count) = (0, 0);
        for _ in 0..MAX_ALLOCATION_ATTEMPTS {
            let mut state = self.state.lock();
            if let Some(memory) = arena.allocate(name.namespace.block_bytes, name.id) {
                return Some(memory);
            }
            let mut lacking_bytes = footprint.saturating_sub(arena.free_bytes());
            if lacking_bytes == 0 {
                // Another thread may have released memory since the first attempt.
                if let Some(memory) = arena.allocate(name.namespace.block_bytes, name.id) {
                    return Some(memory);
                } else if let Some(evacuation) = state.index.compact_page(arena) {
                    drop((state, evacuation));
                    counters.compacted_pages.inc();
                    continue;
                }
                lacking_bytes = 1;
            }
            let mut victims = Vec::new();
            while lacking_bytes > 0
                && victims.len() < MAX_REMOVALS_PER_LOCK
                && pinned_count < MAX_PINNED_VICTIM_COUNT
                && let Some(victim) = state.index.evict()
            {
                match Arc::strong_count(&victim) {
                    1 => lacking_bytes -= lacking_bytes.min(compute_footprint(victim.memory.byte_count())),
                    _ => pinned_count += 1,
                }
                victims.push(victim);
            }
            drop(state);
            counters.capacity_evictions.inc_by(victims.len() as u64);
            if victims.is_empty() {
                empty_count += 1;
                if empty_count == MAX_EMPTY_ATTEMPTS {
                    break;
                }
                std::thread::yield_now();
            }
        }
        None
    }

    /// Enters a verified block into the index, if its writer still holds a claim and is the first.
    fn publish(&self, claim: &mut ClaimGuard, block: CommittedBlock, context: PutContext) -> CommitOutcome {
        let BlockName { id, namespace, key } = &claim.name;
        let mut state = self.state.lock();
        let has_claim = state.claims.remove(*id, &claim.progress);
        if state.index.find(*id, namespace, key, UseKind::DuplicatePut).is_some() {
            return CommitOutcome::AlreadyPresent;
        } else if !has_claim {
            return CommitOutcome::Refused(Refusal::UnknownReservation);
        }
        claim.is_committed = true;
        let displaced = state.index.insert(block, context, claim.reserved_at);
        drop((state, displaced));
        CommitOutcome::Committed
    }

    fn release_claim(&self, claim: &ClaimGuard) {
        let mut state = self.state.lock();
        state.claims.remove(claim.name.id, &claim.progress);
        state.index.subtract_reserved_bytes(&claim.name);
    }
}
