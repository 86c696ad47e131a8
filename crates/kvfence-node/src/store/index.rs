//! The committed blocks, their eviction order and each tenant's share of the memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use kvfence_core::eviction::{BlockId, EvictionPolicy, PutContext, UseKind, create_default_policy};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use serde::Serialize;

use super::{BlockName, CommittedBlock};
use crate::arena::{Arena, Evacuation, SharedPage, compute_footprint};

/// Compaction gives up after this many pages that hold reserved or pinned extents.
const MAX_COMPACTION_CANDIDATES: usize = 16;

/// The memory of one tenant, or of all, in arena bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    /// The number of committed blocks.
    pub block_count: usize,
    /// The memory of the committed blocks.
    pub committed_bytes: usize,
    /// The memory of the open reservations.
    pub reserved_bytes: usize,
}

/// The clocks of the node's policy and of one tenant's policy.
#[derive(Clone, Copy, Default)]
pub(super) struct PolicyClocks {
    node: Option<u64>,
    tenant: Option<u64>,
}

struct Tenant {
    usage: Usage,
    /// The eviction order among this tenant's blocks. Only a tenant with a quota has one.
    policy: Option<Box<dyn EvictionPolicy>>,
}

/// Removal returns the blocks, so that the caller can release their memory outside its lock.
pub(super) struct Index {
    blocks: HashMap<BlockId, Arc<CommittedBlock>>,
    policy: Box<dyn EvictionPolicy>,
    /// The tenants that hold memory.
    tenants: BTreeMap<Arc<str>, Tenant>,
    total: Usage,
}

impl Index {
    pub(super) fn new() -> Self {
        let policy = create_default_policy();
        Self { blocks: HashMap::new(), policy, tenants: BTreeMap::new(), total: Usage::default() }
    }

    pub(super) fn get_total_usage(&self) -> Usage {
        self.total
    }

    pub(super) fn get_tenant_usage(&self, tenant: &str) -> Usage {
        self.tenants.get(tenant).map(|tenant| tenant.usage).unwrap_or_default()
    }

    pub(super) fn get_clocks(&self, tenant: &str) -> PolicyClocks {
        let tenant_policy = self.tenants.get(tenant).and_then(|tenant| tenant.policy.as_ref());
        PolicyClocks {
            node: Some(self.policy.get_clock()),
            tenant: tenant_policy.map(|policy| policy.get_clock()),
        }
    }

    pub(super) fn list_tenants(&self) -> Vec<(Arc<str>, Usage)> {
        self.tenants.iter().map(|(name, tenant)| (name.clone(), tenant.usage)).collect()
    }

    /// Returns the block with `id`, without recording a use.
    pub(super) fn get(&self, id: BlockId) -> Option<&Arc<CommittedBlock>> {
        self.blocks.get(&id)
    }

    /// Returns the block and records the use. Ids are hashes, so this compares the full name.
    pub(super) fn find(
        &mut self,
        id: BlockId,
        namespace: &Namespace,
        key: &BlockKey,
        kind: UseKind,
    ) -> Option<&Arc<CommittedBlock>> {
        let block = self.blocks.get(&id).filter(|block| block.name.matches(namespace, key))?;
        self.policy.record_use(id, kind);
        if let Some(Tenant { policy: Some(policy), .. }) = self.tenants.get_mut(&namespace.tenant) {
            policy.record_use(id, kind);
        }
        Some(block)
    }

    pub(super) fn add_reserved_bytes(&mut self, name: &BlockName, has_quota: bool) {
        self.tenants.entry(name.namespace.tenant.clone()).or_insert_with(|| Tenant {
            usage: Usage::default(),
            policy: has_quota.then(create_default_policy),
        });
        self.update_usage(name, |usage, footprint| usage.reserved_bytes += footprint);
    }

    pub(super) fn subtract_reserved_bytes(&mut self, name: &BlockName) {
        self.update_usage(name, |usage, footprint| usage.reserved_bytes -= footprint);
    }

    /// Turns the block's reserved bytes into committed bytes. Returns a block with a colliding id.
    pub(super) fn insert(
        &mut self,
        block: CommittedBlock,
        context: PutContext,
        reserved_at: PolicyClocks,
    ) -> Option<Arc<CommittedBlock>> {
        let name = &block.name;
        let displaced = self.remove(name.id);
        let size_bytes = compute_footprint(name.namespace.block_bytes) as u64;
        self.policy.insert(name.id, size_bytes, PutContext { reserved_at: reserved_at.node, ..context });
        let tenant_policy = self.update_usage(name, |usage, footprint| {
            usage.block_count += 1;
            usage.committed_bytes += footprint;
            usage.reserved_bytes -= footprint;
        });
        if let Some(policy) = tenant_policy {
            policy.insert(name.id, size_bytes, PutContext { reserved_at: reserved_at.tenant, ..context });
        }
        self.blocks.insert(name.id, Arc::new(block));
        displaced
    }

    /// Removes the policy's next victim among all blocks.
    pub(super) fn evict(&mut self) -> Option<Arc<CommittedBlock>> {
        let id = self.policy.pop_victim()?;
        self.remove(id)
    }

    /// Removes the next victim among the blocks of `tenant`, which has a quota.
    pub(super) fn evict_from_tenant(&mut self, tenant: &str) -> Option<Arc<CommittedBlock>> {
        let id = self.tenants.get_mut(tenant)?.policy.as_mut()?.pop_victim()?;
        self.remove(id)
    }

    pub(super) fn list_matching(&self, is_match: impl Fn(&Namespace) -> bool) -> Vec<BlockId> {
        self.blocks.iter().filter(|(_, block)| is_match(&block.name.namespace)).map(|(&id, _)| id).collect()
    }

    /// Moves the extents of one sparsely used page into the others' free ranges. The page becomes
    /// free when the result is dropped.
    pub(super) fn compact_page(&mut self, arena: &Arc<Arena>) -> Option<Evacuation> {
        let mut candidates = (0..MAX_COMPACTION_CANDIDATES).map_while(|rank| arena.find_sparse_page(rank));
        let page = candidates.find(|page| self.is_movable(page))?;
        let mut evacuation = arena.begin_evacuation(page.index);
        for (extent, id) in page.extents {
            if let Some(block) = self.blocks.get_mut(&id).and_then(Arc::get_mut) {
                evacuation.move_extent(&mut block.memory, extent, id);
            }
        }
        Some(evacuation)
    }

    /// Whether every extent of `page` belongs to a committed block that no reader has pinned.
    fn is_movable(&self, page: &SharedPage) -> bool {
        page.extents.iter().all(|(extent, id)| {
            let block = self.blocks.get(id);
            block.is_some_and(|block| Arc::strong_count(block) == 1 && block.memory.contains_extent(*extent))
        })
    }

    pub(super) fn remove(&mut self, id: BlockId) -> Option<Arc<CommittedBlock>> {
        let block = self.blocks.remove(&id)?;
        self.policy.remove(id);
        let tenant_policy = self.update_usage(&block.name, |usage, footprint| {
            usage.block_count -= 1;
            usage.committed_bytes -= footprint;
        });
        if let Some(policy) = tenant_policy {
            policy.remove(id);
        }
        Some(block)
    }

    /// Applies `update`, with the block's footprint, to the total and to the block's tenant. Returns
    /// the tenant's policy, unless it has none or no longer holds memory.
    fn update_usage(
        &mut self,
        name: &BlockName,
        update: impl Fn(&mut Usage, usize),
    ) -> Option<&mut Box<dyn EvictionPolicy>> {
        let (tenant_name, footprint) =
            (&name.namespace.tenant, compute_footprint(name.namespace.block_bytes));
        let tenant = self.tenants.get_mut(tenant_name).expect("a tenant that holds memory has an entry");
        update(&mut self.total, footprint);
        update(&mut tenant.usage, footprint);
        if tenant.usage == Usage::default() {
            self.tenants.remove(tenant_name);
        }
        self.tenants.get_mut(tenant_name)?.policy.as_mut()
    }
}
