//! The store's lock and state, and the calls that need no memory: reads and purges.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::UseKind;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::membership::{PurgeHistory, PurgePosition, PurgeScope};
use kvfence_core::message::{Batch, Commit, POPULARITY_PER_USE, Purpose};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_core::write_admission::LastPurge;
use kvfence_disk::state::WriteCause;
use parking_lot::{Mutex, RwLock};

use super::block::{BlockHandle, BlockName, CommittedBlock, create_commit};
use super::claims::ClaimTable;
use super::context::StoreContext;
use super::disk_link::DiskLink;
pub(super) use super::index::MAX_REMOVALS_PER_LOCK;
use super::index::{Index, Usage};
use super::ring_view::RingView;
use crate::evidence::{Evidence, RemovalCause, RemovalCounts};

/// A copy that a probe has found.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FoundCopy {
    pub(crate) commit: Commit,
    pub(crate) placement: Placement,
    /// If the copy is only on a drive, the time after which its read would start.
    pub(crate) disk_wait: Option<Duration>,
}

pub(super) struct State {
    pub(super) index: Index,
    pub(super) claims: ClaimTable,
    /// Whether a purge has been applied since the maintenance last revoked claims.
    pub(super) has_purged_claims: bool,
    pub(super) is_closed: bool,
    /// The last purge that has removed its blocks.
    pub(super) applied_purge: PurgePosition,
    /// It is under this lock, so that a scan under a ring sees all that was accepted under earlier ones.
    pub(super) ring_view: Arc<RingView>,
    /// See [`BlockStore::take_unscanned`]. Each copy has the `targets_version` under which it was accepted.
    pub(super) unscanned_copies: Vec<(BlockHandle, u64)>,
    /// See [`BlockStore::take_hot_copies`].
    pub(super) hot_copies: Vec<BlockHandle>,
    /// Whether a scan is running, which could miss a copy that returns from a drive to memory.
    pub(super) is_scanning: bool,
    /// The copies from earlier epochs have commit ids up to this.
    pub(super) imported_serial: u64,
    /// [`Self::count_lost_copies`] when the node stopped taking blocks in order to leave.
    pub(super) lost_count_before_drain: Option<u64>,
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

    /// Whether a get could return the block, from memory or from a healthy drive.
    pub(super) fn has_copy(&self, name: &BlockName, now: Timestamp) -> bool {
        self.find_block(name, now).is_some()
            || self
                .index
                .disk()
                .and_then(|disk| disk.probe(name, now))
                .is_some_and(|probe| probe.is_readable && probe.is_written)
    }

    /// Like [`BlockStore::probe`], for a block that memory lacks. A lookup promises a hit, so it ignores a drive that is not
    /// healthy. Other probes find the copy, which a host cache may still use, and a get then says that the drive has failed.
    fn probe_disk(&self, name: &BlockName, purpose: Purpose, now: Timestamp) -> Option<FoundCopy> {
        let disk = self.index.disk()?;
        if purpose != Purpose::Recheck {
            disk.lock().record_use(name.to_disk_name(), false);
        }
        let probe = disk.probe(name, now).filter(|probe| probe.is_readable || purpose != Purpose::Lookup)?;
        let wait = disk.lock().estimate_read_wait(probe.drive_index, &name.namespace.tenant, 0, now);
        let (info, popularity) =
            (probe.info, if purpose == Purpose::Restore { POPULARITY_PER_USE } else { 0 });
        let commit =
            create_commit((info.commit_id, info.checksum, info.age_origin), popularity, name.max_age, now);
        Some(FoundCopy {
            commit,
            placement: info.placement,
            disk_wait: Some(if probe.is_readable { wait } else { Duration::ZERO }),
        })
    }

    /// Tells the disk tier about a use of a block that is in memory, which may then get a record.
    pub(super) fn record_memory_use(&self, name: &BlockName) {
        if let Some(disk) = self.index.disk() {
            disk.lock().record_use(name.to_disk_name(), true);
            self.index.offer_to_disk(name.id, WriteCause::Reuse);
        }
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
    pub(super) purge_history: RwLock<Arc<PurgeHistory>>,
}

impl BlockStore {
    /// Creates an empty store, which needs none of the purges in `purge_history`. It takes no block before
    /// [`Self::set_ring`]. The arena's previous store holds its memory until it is closed.
    pub fn new(epoch: Epoch, context: StoreContext, purge_history: Arc<PurgeHistory>) -> Arc<Self> {
        let state = Mutex::new(State {
            index: Index::new(DiskLink::new(&context)),
            claims: ClaimTable::default(),
            has_purged_claims: false,
            is_closed: false,
            applied_purge: purge_history.get_last_position(),
            ring_view: Arc::default(),
            unscanned_copies: Vec::new(),
            hot_copies: Vec::new(),
            is_scanning: false,
            imported_serial: 0,
            lost_count_before_drain: None,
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
        self.probe_name(&self.create_name(namespace, key), purpose, now).map(|copy| copy.commit)
    }

    /// Like [`Self::probe`] for each key of `batch`. Its context keys count as no use.
    pub(crate) fn probe_batch(
        &self,
        batch: &Batch,
        purpose: Purpose,
        now: Timestamp,
    ) -> impl Iterator<Item = Option<FoundCopy>> {
        let create_name = self.prepare_names(&batch.namespace);
        batch.keys.iter().enumerate().map(move |(index, key)| {
            let purpose = if index < batch.context_count as usize { Purpose::Recheck } else { purpose };
            self.probe_name(&create_name(key), purpose, now)
        })
    }

    fn probe_name(&self, name: &BlockName, purpose: Purpose, now: Timestamp) -> Option<FoundCopy> {
        let mut state = self.state.lock();
        let Some(block) = state.find_block(name, now) else {
            let copy = state.probe_disk(name, purpose, now);
            if copy.is_none() && purpose != Purpose::Recheck {
                state.index.removals.record_miss(name.id, &name.namespace.tenant, now);
            }
            return copy;
        };
        if purpose == Purpose::Restore {
            block.record_restore(now);
        }
        let (commit, placement) = (block.describe_commit(name.max_age, now), block.placement.load());
        state.index.advance_timestamp(now);
        match purpose {
            Purpose::Restore => state.index.record_use(name.id, UseKind::Read),
            Purpose::Lookup => state.index.record_use(name.id, UseKind::Lookup),
            Purpose::Recheck => {}
        }
        if purpose != Purpose::Recheck {
            state.record_memory_use(name);
        }
        Some(FoundCopy { commit, placement, disk_wait: None })
    }

    /// Returns the block if it is in memory, pinned until the `Arc` is dropped, and its commit. It records no use.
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

    /// Returns the last complete purge through `applied`, unless a later one covers one of `namespaces`.
    pub(crate) fn find_complete_purge<'a>(
        &self,
        applied: PurgePosition,
        mut namespaces: impl Iterator<Item = &'a Namespace>,
    ) -> Option<PurgePosition> {
        let history = self.purge_history.read();
        history.find_last_complete_position(applied.sequence).filter(|&position| {
            history.contains_position(applied)
                && namespaces.all(|namespace| history.is_purged_after(position, namespace) == Some(false))
        })
    }

    /// Returns the highest age among the key's block and its open reservations, without those that have expired.
    pub fn find_age(&self, namespace: &Namespace, key: &BlockKey, now: Timestamp) -> Option<Duration> {
        let name = self.create_name(namespace, key);
        let state = self.state.lock();
        let block_origin = state.find_block(&name, now).map(|block| block.age_origin.load());
        let disk_origin =
            state.index.disk().and_then(|disk| disk.find_entry(&name, now)).map(|info| info.age_origin);
        let origins = state.claims.iterate_age_origins(name.id).chain(block_origin).chain(disk_origin);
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
            // Its record may have been written after the change.
            state.index.remove_copy(id);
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

    /// Sets the fields of `evidence` that concern the removed blocks of `tenant`.
    pub(crate) fn add_removal_evidence(&self, tenant: &str, evidence: &mut Evidence, now: Timestamp) {
        self.state.lock().index.removals.add_evidence(tenant, evidence, now);
    }

    /// Returns the totals by cause of each tenant that has lost blocks in this epoch.
    pub(crate) fn list_removals(&self) -> Vec<(Arc<str>, [RemovalCounts; RemovalCause::ALL.len()])> {
        self.state.lock().index.removals.list_totals()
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
            (self.context.create_id_hasher(namespace), self.context.get_max_age(&namespace.tenant));
        move |key| BlockName { id: hasher.compute_id(key), namespace, key, max_age }
    }
}
