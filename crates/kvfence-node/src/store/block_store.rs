//! The store's lock and state, and the calls that need no memory: reads and purges.

use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::{BlockId, UseKind};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Batch, Commit, Purpose};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use parking_lot::{Mutex, RwLock};

use super::age::{AgeOrigin, CopyLifetime};
use super::block::{BlockHandle, CommittedBlock};
use super::claims::{ClaimTable, KeyState};
use super::context::StoreContext;
use super::index::{Index, Usage};
use super::reported_ages::ReportedAges;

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
    /// See [`BlockStore::take_recent_commits`].
    pub(super) recent_commits: Vec<BlockHandle>,
    pub(super) reported_ages: ReportedAges,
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

    /// Makes the key's block, or the one that is being written, at least as old as `age_origin` says.
    pub(super) fn raise_age(&mut self, name: &BlockName, age_origin: AgeOrigin) {
        self.index.raise_age(name.id, age_origin);
        if let Some(KeyState { inherited_origin, .. }) = self.claims.get_key_state(name.id) {
            *inherited_origin = Some(inherited_origin.map_or(age_origin, |origin| origin.min(age_origin)));
        }
    }

    /// Like [`Self::raise_age`], but skips a block whose age began after the end of `lifetime`.
    pub(super) fn inherit_age(&mut self, name: &BlockName, lifetime: CopyLifetime) {
        if self.index.get(name.id).is_some_and(|block| lifetime.applies_to(block.age_origin.load())) {
            self.index.raise_age(name.id, lifetime.origin);
        }
        if let Some(claimed_at) = self.claims.find_first_claim_time(name.id)
            && let Some(KeyState { inherited_origin, .. }) = self.claims.get_key_state(name.id)
        {
            let origin =
                inherited_origin.iter().copied().fold(AgeOrigin::new(Duration::ZERO, claimed_at), Ord::min);
            if lifetime.applies_to(origin) {
                *inherited_origin = Some(inherited_origin.iter().copied().fold(lifetime.origin, Ord::min));
            }
        }
    }

    /// Applies the answer to a probe that was sent at `sent_at`. The peer's copy with `origin` may lack a recent report.
    fn inherit_probed_age(
        &mut self,
        name: &BlockName,
        namespace_hash: u64,
        origin: AgeOrigin,
        sent_at: Timestamp,
    ) {
        let mut lifetime = CopyLifetime::from_report(origin, name.max_age, Duration::ZERO, sent_at);
        lifetime.origin = self.reported_ages.find_inherited_origin((name.id, namespace_hash), origin);
        self.inherit_age(name, lifetime);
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
}

impl BlockStore {
    /// Creates an empty store. The arena's previous store holds its memory until it is closed.
    pub fn new(epoch: Epoch, context: StoreContext) -> Arc<Self> {
        let (index, claims) = (Index::new(), ClaimTable::default());
        let state = Mutex::new(State {
            index,
            claims,
            has_purged_claims: false,
            is_closed: false,
            recent_commits: Vec::new(),
            reported_ages: ReportedAges::default(),
        });
        Arc::new(Self { epoch, context, state, allocation_lock: RwLock::new(()) })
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

    /// Makes the blocks of `tenant`, or of one of its model versions, unreadable, and refuses the commits
    /// of their open reservations. Returns the number of blocks, in a time that does not depend on it.
    /// Their memory goes to the next reservations, or [`Self::run_maintenance`] releases it.
    pub fn purge(&self, tenant: &str, model_version: Option<&str>, now: Timestamp) -> usize {
        // The record comes first: a concurrent reservation is purged, or its writer sees the record.
        self.context.record_purge(tenant, model_version, now);
        let mut state = self.state.lock();
        state.has_purged_claims = true;
        let block_count = state.index.purge(tenant, model_version);
        self.context.counters.purged_blocks.inc_by(block_count as u64);
        block_count
    }

    /// Returns the time since this node's last purge that covers `namespace`, in any epoch. Call it after
    /// [`Self::reserve_run`].
    pub fn get_time_since_purge(&self, namespace: &Namespace, now: Timestamp) -> Option<Duration> {
        self.context.get_last_purge(namespace).map(|purge| now.duration_since(purge.time))
    }

    /// Returns the age of the key's block.
    pub fn find_age(&self, namespace: &Namespace, key: &BlockKey, now: Timestamp) -> Option<Duration> {
        let name = self.create_name(namespace, key);
        self.state.lock().find_block(&name, now).map(|block| block.age_origin.load().compute_age(now))
    }

    /// Makes the key's block, or the one that is being written, at least `age` old at `time`. A block that was
    /// written after both `time` and the expiry of such a copy keeps its age.
    pub fn raise_age(&self, namespace: &Namespace, key: &BlockKey, age: Duration, time: Timestamp) {
        let name = self.create_name(namespace, key);
        let namespace_hash = self.context.compute_hash(namespace);
        self.state.lock().inherit_probed_age(&name, namespace_hash, AgeOrigin::new(age, time), time);
    }

    /// Makes the key's block, or the one that is being written, at least as old as a copy that has `remaining_age` of
    /// `peer_max_age` left at `time`. `peer_max_age` defaults to this node's maximum age.
    pub fn limit_remaining_age(
        &self,
        namespace: &Namespace,
        key: &BlockKey,
        remaining_age: Duration,
        peer_max_age: Option<Duration>,
        time: Timestamp,
    ) {
        let name = self.create_name(namespace, key);
        if let Some(max_age) = peer_max_age.or(name.max_age) {
            let origin = AgeOrigin::from_remaining_age(max_age, remaining_age, time);
            let namespace_hash = self.context.compute_hash(namespace);
            self.state.lock().inherit_probed_age(&name, namespace_hash, origin, time);
        }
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
