//! Which block leaves memory for another. The policy ranks the blocks, and their records can override that.

use std::sync::Arc;

use kvfence_core::eviction::{BlockId, EvictionLimit};
use kvfence_disk::state::DiskState;

use super::{CommittedBlock, DiskLink, Index, Partition, RemovalCause, Usage};
use crate::state::store::disk_link::UNWRITTEN_SHARE_DIVISOR;

/// One eviction looks at this many blocks in each search, which bounds the time under the lock.
const MAX_SEARCHED_COUNT: usize = 1024;

/// The blocks that an allocation may evict.
#[derive(Clone, Copy)]
pub(in crate::state::store) enum VictimRule {
    Any,
    /// [`EvictionLimit::Put`] does not protect a block with a record, because its store call does not lose it.
    Limited(EvictionLimit),
    /// Any block, but one with a record goes before one that the disk has refused. Among the latter a moved one goes last,
    /// because its sender may have just been told that it is held.
    WrittenFirst,
}

impl Index {
    /// Removes a purged block, a copy that a target holds too, or else the policy's next victim among all blocks,
    /// unless `rule` excludes that.
    pub(in crate::state::store) fn evict(&mut self, rule: VictimRule) -> Option<Arc<CommittedBlock>> {
        self.remove_purged().or_else(|| {
            let id = self
                .receipts
                .find_redundant_copy(None)
                .or_else(|| self.select_victim(None, self.total, rule));
            self.remove_for(id?, RemovalCause::Memory)
        })
    }

    /// Like [`Self::evict`], among the blocks of the tenant of `partition`.
    pub(in crate::state::store) fn evict_from_tenant(
        &mut self,
        partition: &Partition,
        rule: VictimRule,
    ) -> Option<Arc<CommittedBlock>> {
        let tenant = Some(partition.version.tenant);
        let id = match self.tenants.get(&partition.namespace.tenant)?.purged_partitions.first() {
            Some(&purged_id) => self.find_oldest(purged_id),
            None => self.receipts.find_redundant_copy(tenant).or_else(|| {
                self.select_victim(tenant, self.get_tenant_usage(&partition.namespace.tenant), rule)
            }),
        }?;
        self.pin_until_written(id);
        self.remove_for(id, RemovalCause::Quota)
    }

    /// Selects among all blocks, or those of `tenant`. `usage` is theirs.
    fn select_victim(&mut self, tenant: Option<u64>, usage: Usage, rule: VictimRule) -> Option<BlockId> {
        let (limit, put) = match rule {
            VictimRule::Limited(EvictionLimit::Put(context)) if self.disk.is_some() => (None, Some(context)),
            VictimRule::Limited(limit) => (Some(limit), None),
            VictimRule::Any | VictimRule::WrittenFirst => (None, None),
        };
        let ranked_victim = self.select_ranked_victim(tenant, limit)?;
        let victim = self.spare_unwritten_block(ranked_victim, tenant, usage);
        if let Some(context) = put
            && self.disk()?.lock().is_block_written(victim) != Some(true)
        {
            let limited_victim = self.select_ranked_victim(tenant, Some(EvictionLimit::Put(context)))?;
            let victim = if limited_victim == ranked_victim { victim } else { limited_victim };
            return Some(self.replace_unwritten_victim(victim, context));
        }
        let is_sole_copy = matches!(rule, VictimRule::WrittenFirst)
            && self.receipts.get(victim).is_none_or(|receipt| !receipt.is_redundant)
            && self.disk().is_some_and(|disk| disk.lock().is_block_written(victim).is_none());
        if !is_sole_copy {
            return Some(victim);
        }
        let is_written = |_: &Self, disk: &DiskState, id| disk.is_block_written(id) == Some(true);
        let is_local =
            |index: &Self, disk: &DiskState, id| !index.blocks.is_moved(id) && !disk.is_write_pending(id);
        let replacement = self
            .find_eligible_block(tenant, is_written)
            .or_else(|| self.blocks.is_moved(victim).then(|| self.find_eligible_block(tenant, is_local))?);
        replacement.or(Some(victim))
    }

    fn select_ranked_victim(&mut self, tenant: Option<u64>, limit: Option<EvictionLimit>) -> Option<BlockId> {
        match tenant {
            Some(tenant) => self.blocks.select_tenant_victim(tenant, limit),
            None => self.blocks.select_victim(limit),
        }
    }

    /// Returns `victim`, or another block of `tenant` if its write is imminent. `usage` is that of the blocks that compete.
    fn spare_unwritten_block(&self, victim: BlockId, tenant: Option<u64>, usage: Usage) -> BlockId {
        let Some(disk) = self.disk().map(DiskLink::lock) else { return victim };
        let footprint = self.get(victim).expect("a victim is in memory").partition.footprint;
        let max_queue_length = usage.count_held_bytes().div_ceil(footprint * UNWRITTEN_SHARE_DIVISOR) as u64;
        let is_spared = |id| disk.is_write_imminent(id, max_queue_length);
        is_spared(victim)
            .then(|| self.blocks.select_other_victim(tenant, is_spared))
            .flatten()
            .unwrap_or(victim)
    }

    /// Returns a block of `tenant`, or else of any, that `is_eligible` accepts. Each call continues the search of the last.
    fn find_eligible_block(
        &mut self,
        tenant: Option<u64>,
        is_eligible: impl Fn(&Self, &DiskState, BlockId) -> bool,
    ) -> Option<BlockId> {
        let (disk, slot_count) = (self.disk.as_ref()?.lock(), self.blocks.count_slots());
        let mut slot = self.search_slot;
        let id = (0..slot_count.min(MAX_SEARCHED_COUNT)).find_map(|_| {
            slot = (slot + 1) % slot_count;
            let (id, .., block) = self.blocks.list_slots(slot..slot_count).next()?;
            let has_tenant = tenant.is_none_or(|tenant| block.partition.version.tenant == tenant);
            (has_tenant && is_eligible(self, &disk, id)).then_some(id)
        });
        self.search_slot = slot;
        id
    }
}
