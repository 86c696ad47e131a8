//! What the stores of successive epochs share.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::VersionId;
use kvfence_core::identity::Namespace;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{IdHasher, TenantLimits};
use kvfence_disk::shared_state::SharedState;
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;

use super::policies::Policies;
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
    disk: Option<Arc<SharedState>>,
    policies: Arc<RwLock<Policies>>,
    hash_seed: u64,
}

impl StoreContext {
    /// `hash_seed` is a secret random number, so that a client cannot choose keys with colliding block ids.
    pub fn new(arena: Arc<Arena>, policies: Policies, hash_seed: u64) -> Self {
        let (counters, policies) = (StoreCounters::default(), Arc::new(RwLock::new(policies)));
        Self { arena, counters, disk: None, policies, hash_seed }
    }

    /// Adds a disk tier. Both then use its seed, so that a block has one id.
    #[must_use]
    pub fn with_disk(self, disk: Arc<SharedState>) -> Self {
        let hash_seed = disk.lock().get_config().seed;
        Self { disk: Some(disk), hash_seed, ..self }
    }

    /// The disk tier. Its lock is acquired after the store's.
    pub fn disk(&self) -> Option<&Arc<SharedState>> {
        self.disk.as_ref()
    }

    /// Returns the most bytes that `tenant` may hold on the drives, if it has such a quota.
    pub fn get_disk_quota(&self, tenant: &str) -> Option<u64> {
        self.policies.read().disk_quotas.get_limit(tenant)
    }

    /// Returns the limits of the records of `tenant` at `now`.
    pub(crate) fn get_disk_limits(&self, tenant: &str, now: Timestamp) -> TenantLimits {
        TenantLimits::new(self.get_max_age(tenant), self.get_disk_quota(tenant), now)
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

    pub(super) fn has_any_max_age(&self) -> bool {
        let max_ages = &self.policies.read().max_ages;
        max_ages.default.is_some() || !max_ages.tenants.is_empty()
    }

    pub(super) fn compute_version_id(&self, namespace: &Namespace) -> VersionId {
        let [tenant, model_version] =
            [&namespace.tenant, &namespace.model_version].map(|name| self.compute_hash(name));
        VersionId { tenant, model_version }
    }

    pub(super) fn create_id_hasher(&self, namespace: &Namespace) -> IdHasher {
        IdHasher::new(self.hash_seed, namespace)
    }

    pub(super) fn compute_hash(&self, value: impl Hash) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.hash_seed, value).hash(&mut hasher);
        hasher.finish()
    }
}
