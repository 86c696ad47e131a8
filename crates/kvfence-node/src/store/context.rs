//! What the stores of successive epochs share.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::VersionId;
use kvfence_core::identity::Namespace;
use kvfence_core::membership::{PurgeCompletion, PurgeHistory};
use kvfence_core::time::Timestamp;
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;

use super::policies::Policies;
use super::purge_log::{PurgeBound, PurgeLog};
use crate::arena::Arena;

/// Counts what the stores of all epochs removed or moved.
#[derive(Clone, Debug, Default)]
pub struct StoreCounters {
    /// Blocks evicted because the arena was full.
    pub capacity_evictions: Counter,
    /// Blocks evicted because their tenant was at its quota.
    pub quota_evictions: Counter,
    /// Blocks removed because they reached their tenant's maximum age.
    pub expired_blocks: Counter,
    /// Blocks removed by a purge.
    pub purged_blocks: Counter,
    /// Blocks removed because they changed in memory.
    pub corrupt_blocks: Counter,
    /// Shared pages that compaction emptied.
    pub compacted_pages: Counter,
}

/// The state of a node that outlives its epochs. Clones share it.
#[derive(Clone)]
pub struct StoreContext {
    /// The block memory.
    pub arena: Arc<Arena>,
    /// The counters.
    pub counters: StoreCounters,
    policies: Arc<RwLock<Policies>>,
    purge_log: Arc<RwLock<PurgeLog>>,
    hash_seed: u64,
}

impl StoreContext {
    /// `hash_seed` is a secret random number, so that a client cannot choose keys with colliding block ids.
    pub fn new(arena: Arc<Arena>, policies: Policies, hash_seed: u64) -> Self {
        let (counters, policies) = (StoreCounters::default(), Arc::new(RwLock::new(policies)));
        Self { arena, counters, policies, purge_log: Arc::default(), hash_seed }
    }

    /// Replaces the tenants' limits, also for committed blocks. Returns whether they changed.
    pub fn set_policies(&self, policies: Policies) -> bool {
        let mut current = self.policies.write();
        std::mem::replace(&mut *current, policies) != *current
    }

    /// Returns the most arena bytes that `tenant` may hold, if it has a quota.
    pub fn get_quota(&self, tenant: &str) -> Option<u64> {
        self.policies.read().quotas.get_limit(tenant)
    }

    /// Returns the maximum age of the blocks of `tenant`, if it has one.
    pub fn get_max_age(&self, tenant: &str) -> Option<Duration> {
        self.policies.read().max_ages.get_limit(tenant)
    }

    /// Records a purge. [`BlockStore::purge`](super::BlockStore::purge) calls this; a node without a store
    /// calls it directly, because a call that began before the purge can reach the next epoch.
    pub fn record_purge(&self, tenant: &str, model_version: Option<&str>, now: Timestamp) {
        self.purge_log.write().record_purge(self.compute_hash((tenant, model_version)), now);
    }

    /// Records that a purge of any tenant may have begun until `time`, without this node.
    pub fn record_unknown_purge(&self, time: Timestamp) {
        self.purge_log.write().record_unknown_purge(time);
    }

    /// Records the revisions of the purges so far.
    pub fn set_purge_history(&self, history: &PurgeHistory) {
        let scopes = history.scopes.as_ref().map(|scopes| {
            scopes.iter().map(|scope| self.compute_hash((&*scope.tenant, scope.model_version.as_deref())))
        });
        let mut purge_log = self.purge_log.write();
        if let Some(scopes) = scopes {
            purge_log.limit_unknown_purge(scopes);
        }
        purge_log.mixed_ring_delay = history.mixed_ring_delay;
        purge_log.mixed_ring_end = history.mixed_ring_end;
        purge_log.set_revision(history.revision, history.sequence);
        if let Some(completion) = history.completion {
            purge_log.record_completion(completion);
        }
    }

    pub(super) fn find_purge_completion(&self, purge: PurgeBound) -> Option<PurgeCompletion> {
        self.purge_log.read().find_completion(purge)
    }

    /// Returns how long after its record a member can serve the blocks of `purge`.
    pub(super) fn select_purge_delay(&self, purge: PurgeBound, own_delay: Duration) -> Duration {
        let mixed_ring_delay = self.purge_log.read().mixed_ring_delay;
        match purge.revision {
            // This stands only for lost purges that have returned.
            0 => Duration::ZERO,
            revision if revision <= mixed_ring_delay.revision => own_delay.max(mixed_ring_delay.duration),
            _ => own_delay,
        }
    }

    /// Returns a time after which no member serves the blocks of `purge`, if the members with a delay above
    /// `own_delay` have left the ring since its record.
    pub(super) fn find_mixed_purge_end(&self, purge: PurgeBound, own_delay: Duration) -> Option<Timestamp> {
        let purge_log = self.purge_log.read();
        let end =
            purge_log.mixed_ring_end.filter(|_| purge.revision <= purge_log.mixed_ring_delay.revision)?;
        Some(end.max(purge.time) + own_delay)
    }

    pub(super) fn get_last_purge(&self, namespace: &Namespace) -> Option<PurgeBound> {
        let scopes = [None, Some(&*namespace.model_version)]
            .map(|model_version| self.compute_hash((&*namespace.tenant, model_version)));
        let purge_log = self.purge_log.read();
        scopes.into_iter().filter_map(|scope| purge_log.get_last_purge(scope)).reduce(PurgeBound::merge)
    }

    pub(super) fn compute_version_id(&self, namespace: &Namespace) -> VersionId {
        let [tenant, model_version] =
            [&namespace.tenant, &namespace.model_version].map(|name| self.compute_hash(name));
        VersionId { tenant, model_version }
    }

    /// Returns a keyed hasher that has taken `prefix`.
    pub(super) fn create_hasher(&self, prefix: impl Hash) -> DefaultHasher {
        let mut hasher = DefaultHasher::new();
        (self.hash_seed, prefix).hash(&mut hasher);
        hasher
    }

    pub(super) fn compute_hash(&self, value: impl Hash) -> u64 {
        self.create_hasher(value).finish()
    }
}
