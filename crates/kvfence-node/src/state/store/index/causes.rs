//! Removes blocks for a cause, which the log of removals then knows.

use std::sync::Arc;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;
use kvfence_disk::state::EndCause;

use super::Index;
use crate::evidence::RemovalCause;
use crate::state::store::block::CommittedBlock;
use crate::state::store::removals::Removal;

impl Index {
    /// Like [`Self::remove`], and records `cause` unless the block is purged.
    pub(in crate::state::store) fn remove_for(
        &mut self,
        id: BlockId,
        cause: RemovalCause,
    ) -> Option<Arc<CommittedBlock>> {
        let partition = &self.get(id)?.partition;
        let cause = if partition.is_purged() { RemovalCause::Purge } else { cause };
        let tenant_bytes = self.get_tenant_usage(&partition.namespace.tenant).count_held_bytes();
        let limit_bytes =
            if cause == RemovalCause::Quota { tenant_bytes } else { self.total.count_held_bytes() };
        let (population, receipt) =
            (tenant_bytes / partition.footprint * self.tenants.len(), self.receipts.get(id));
        self.removals.record_memory(self.total.count_held_bytes() as u64);
        let use_count = self.blocks.get_history(id)?.count_uses();
        let block = self.remove(id)?;
        let is_evicted = matches!(cause, RemovalCause::Memory | RemovalCause::Quota);
        let has_record = is_evicted && self.disk().is_some_and(|disk| disk.lock().find_block(id).is_some());
        let has_copy = has_record || is_evicted && receipt.is_some();
        self.lost_copy_count +=
            u64::from(is_evicted && !has_record && !receipt.is_some_and(|receipt| receipt.is_redundant));
        let removal = Removal {
            id,
            tenant: &block.partition.namespace.tenant,
            cause,
            age: block.age_origin.load().compute_age(self.now),
            use_count,
            byte_count: block.partition.footprint as u64,
            limit_bytes: limit_bytes as u64,
            population: (!has_copy).then_some(population as u64),
        };
        self.removals.record_removal(removal, self.now);
        Some(block)
    }

    /// Logs one copy that has ended on a drive. If none is left, it erases old samples and returns `None`.
    pub(in crate::state::store) fn update_removals(&mut self, now: Timestamp) -> Option<()> {
        self.now = now;
        let Some(ended) = self.disk().and_then(|disk| disk.lock().pop_ended_copy()) else {
            self.removals.erase_purged_samples(now);
            return None;
        };
        let removal = Removal {
            id: ended.id,
            tenant: &ended.tenant,
            cause: match ended.cause {
                EndCause::Capacity => RemovalCause::Disk,
                EndCause::Quota => RemovalCause::DiskQuota,
                EndCause::MaxAge => RemovalCause::MaxAge,
                EndCause::Purge => RemovalCause::Purge,
            },
            age: ended.age_origin.compute_age(now),
            // A drive's log keeps no use counts.
            use_count: 1,
            byte_count: ended.record_bytes,
            limit_bytes: ended.limit_bytes,
            population: self.get(ended.id).is_none().then_some(ended.population),
        };
        self.removals.record_removal(removal, now);
        Some(())
    }
}
