//! The store's lock and state, and the calls that need no memory: reads and purges.

use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::{BlockId, UseKind};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::membership::{PurgeHistory, PurgePosition, PurgeScope};
use kvfence_core::message::{Batch, Commit, Purpose};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_core::write_admission::LastPurge;
use parking_lot::{Mutex, RwLock};

use super::block::{BlockHandle, CommittedBlock};
use super::claims::ClaimTable;
use super::context::StoreContext;
use super::index::{Index, Usage};
use super::ring_view::RingView;

/// The most blocks removed in one hold of the lock, so that gets do not wait for a large put or purge.
pub(super) const MAX_REMOVALS_PER_LOCK: usize = 512;

/// The block that a request names, with its tenant's maximum age.
pub(super) struct BlockName<'a> {
    pub(super) id: BlockId,
    pub(super) namespace: &'a Namespace,
    pub(super) key: &'a BlockKey,
    pub(super) max_age: Option<Duration>,
}

pub(super) struct State {
    pub(super) index: Index,
    pub(super) claims: ClaimTable,
    /// Whether a purge has been applied since the maintenance last revoked claims.
    pub(super) has_purged_claims: bool,
    pub(super) is_closed: bool,
    /// The last purge that has removed its blocks.
    applied_purge: PurgePosition,
    /// It is under this lock, so that a scan under a ring sees all that was accepted under earlier ones.
    pub(super) ring_view: Arc<RingView>,
    /// See [`BlockStore::take_unscanned`]. Each copy has the `targets_version` under which it was accepted.
    pub(super) unscanned_copies: Vec<(BlockHandle, u64)>,
}

impl State {
    /// The only way from a name to a readable block. Ids are hashes, so this compares the full name.
    pub(super) fn find_block(&self, name: &BlockName, now: Timestamp) -> Option<&Arc<CommittedBlock>> {
        self.index.get(name.id).filter(|block| {
            block.key == *name.key
                && block.partition.namespace == *name.namespace
                && !block.partition.is_purged()
                && !block.is_expired(name.max_age, now)
        })
    }
}

/// The blocks of one epoch, indexed by namespace and key.
pub struct BlockStore {
    epoch: Epoch,
    pub(super) context: StoreContext,
    pub(super) state: Mutex<State>,
    /// Allocations share it, except one that must keep others from the memory it releases. It is
    /// acquired before `state`.
    pub(super) allocation_lock: RwLock<()>,
    purge_history: RwLock<Arc<PurgeHistory>>,
}

impl BlockStore {
    /// Creates an empty store, which needs none of the purges in `purge_history`. It takes no block before
    /// [`Self::set_ring`]. The arena's previous store holds its memory until it is closed.
    pub fn new(epoch: Epoch, context: StoreContext, purge_history: Arc<PurgeHistory>) -> Arc<Self> {
        let state = Mutex::new(State {
            index: Index::new(),
            claims: ClaimTable::default(),
            has_purged_claims: false,
            is_closed: false,
            applied_purge: purge_history.get_last_position(),
            ring_view: Arc::default(),
            unscanned_copies: Vec::new(),
        });
        let purge_history = RwLock::new(purge_history);
        Arc::new(Self { epoch, context, state, allocation_lock: RwLock::new(()), purge_history })
    }

    /// The epoch that owns this store.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the block's commit, and records the use that `purpose` stands for.
    pub fn probe(
        &self,
        namespace: &Namespace,
        key: &BlockKey,
        purpose: Purpose,
        now: Timestamp,
    ) -> Option<Commit> {
        self.probe_name(&self.create_name(namespace, key), purpose, now)
    }

    /// Like [`Self::probe`] for each key of `batch`. Its context keys count as no use.
    pub fn probe_batch(
        &self,
        batch: &Batch,
        purpose: Purpose,
        now: Timestamp,
    ) -> impl Iterator<Item = Option<Commit>> {
        let create_name = self.prepare_names(&batch.namespace);
        batch.keys.iter().enumerate().map(move |(index, key)| {
            let purpose = if index < batch.context_count as usize { Purpose::Recheck } else { purpose };
            self.probe_name(&create_name(key), purpose, now)
        })
    }

    fn probe_name(&self, name: &BlockName, purpose: Purpose, now: Timestamp) -> Option<Commit> {
        let mut state = self.state.lock();
        let block = state.find_block(name, now)?;
        if purpose == Purpose::Restore {
            block.record_restore(now);
        }
        let commit = block.describe_commit(name.max_age, now);
        state.index.advance_timestamp(now);
        match purpose {
            Purpose::Restore => state.index.record_use(name.id, UseKind::Read),
            Purpose::Lookup => state.index.record_use(name.id, UseKind::Lookup),
            Purpose::Recheck => {}
        }
        Some(commit)
    }

    /// Returns the block, pinned until the `Arc` is dropped, and its commit. It records no use.
    pub fn get(
        &self,
        namespace: &Namespace,
        key: &BlockKey,
        now: Timestamp,
    ) -> Option<(Arc<CommittedBlock>, Commit)> {
        let name = self.create_name(namespace, key);
        let state = self.state.lock();
        state.find_block(&name, now).map(|block| (block.clone(), block.describe_commit(name.max_age, now)))
    }

    /// Replaces the history of purges. A purge must be in it before [`Self::apply_purge`], so that a concurrent
    /// reservation is purged, or its writer sees the purge.
    pub fn set_purge_history(&self, history: Arc<PurgeHistory>) {
        let _previous = std::mem::replace(&mut *self.purge_history.write(), history);
    }

    /// Makes the blocks of `scope` unreadable, and refuses the commits of their open reservations. Returns the number
    /// of copies, in a time that does not depend on it. Their memory goes to the next reservations, or
    /// [`Self::run_maintenance`] releases it.
    pub fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope) -> usize {
        let mut state = self.state.lock();
        (state.has_purged_claims, state.applied_purge) = (true, position);
        let copy_count = state.index.purge(&scope.tenant, scope.model_version.as_deref());
        self.context.counters.purged_blocks.inc_by(copy_count as u64);
        copy_count
    }

    /// Returns the last purge of which no block is readable any more.
    pub fn get_applied_purge(&self) -> PurgePosition {
        self.state.lock().applied_purge
    }

    /// Returns what a writer must know about the purges of `namespace`. Call it after [`Self::reserve_run`].
    pub fn describe_last_purge(&self, namespace: &Namespace, now: Timestamp) -> LastPurge {
        self.purge_history.read().describe_last_purge(namespace, now)
    }

    /// Returns whether a purge after `position` covers `namespace`, or `None` unless this store has applied `position`.
    pub(crate) fn is_purged_after(&self, position: PurgePosition, namespace: &Namespace) -> Option<bool> {
        let is_applied = position.sequence <= self.get_applied_purge().sequence;
        self.purge_history.read().is_purged_after(position, namespace).filter(|_| is_applied)
    }

    /// Returns the highest age among the key's block and its open reservations, without those that have expired.
    pub fn find_age(&self, namespace: &Namespace, key: &BlockKey, now: Timestamp) -> Option<Duration> {
        let name = self.create_name(namespace, key);
        let state = self.state.lock();
        let block_origin = state.find_block(&name, now).map(|block| block.age_origin.load());
        let origins = state.claims.iterate_age_origins(name.id).chain(block_origin);
        origins
            .filter(|origin| !origin.is_expired(name.max_age, now))
            .min()
            .map(|origin| origin.compute_age(now))
    }

    /// Removes the block if its bytes no longer match its checksum, and returns whether it did.
    pub fn remove_if_corrupt(&self, namespace: &Namespace, key: &BlockKey) -> bool {
        let id = self.create_name(namespace, key).id;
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

    /// Returns the memory of all tenants together.
    pub fn get_usage(&self) -> Usage {
        self.state.lock().index.get_total_usage()
    }

    /// Returns the payload sent to the clients of `tenant` since it last held no memory.
    pub fn get_sent_bytes(&self, tenant: &str) -> u64 {
        self.state.lock().index.get_sent_bytes(tenant)
    }

    /// Returns the tenants that hold memory, sorted by name.
    pub fn list_tenants(&self) -> Vec<(Arc<str>, Usage)> {
        self.state.lock().index.list_tenants()
    }

    pub(super) fn create_name<'a>(&self, namespace: &'a Namespace, key: &'a BlockKey) -> BlockName<'a> {
        self.prepare_names(namespace)(key)
    }

    /// Returns a function from a key to its name, which hashes `namespace` and reads its maximum age only once.
    pub(super) fn prepare_names<'a>(
        &self,
        namespace: &'a Namespace,
    ) -> impl Fn(&'a BlockKey) -> BlockName<'a> + use<'a> {
        let (hasher, max_age) =
            (self.context.create_hasher(namespace), self.context.get_max_age(&namespace.tenant));
        move |key| {
            let mut hasher = hasher.clone();
            hasher.write(&key.0);
            BlockName { id: hasher.finish(), namespace, key, max_age }
        }
    }
}
