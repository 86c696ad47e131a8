//! Keeps a committed block from leaving memory before its write, where that costs no hit in memory.

use std::sync::Arc;

use kvfence_core::eviction::{BlockId, PutContext};
use kvfence_core::message::CommitId;

use super::{CommittedBlock, DiskLink, Index, MAX_REMOVALS_PER_LOCK};
use crate::state::store::disk_link::UNWRITTEN_SHARE_DIVISOR;

impl Index {
    /// Returns the block that the put of `context` evicts: `victim`, or a written one if that would drop a write of its tenant.
    /// A reused block stays, so that a slow drive costs no hit in memory, unless the put's own call has stored `victim`.
    pub(super) fn replace_unwritten_victim(&self, victim: BlockId, context: PutContext) -> BlockId {
        let (Some(disk), tenant) = (self.disk().map(DiskLink::lock), context.version.tenant) else {
            return victim;
        };
        let is_from_tenant = self.get(victim).is_some_and(|block| block.partition.version.tenant == tenant);
        if !is_from_tenant || !disk.is_write_pending(victim) {
            return victim;
        }
        let is_from_store = self.blocks.is_from_store(victim, context);
        let is_reused = |id| self.blocks.get_history(id).is_some_and(|history| history.count_uses() > 1);
        let is_spared = |id| !is_from_store && is_reused(id) || disk.is_block_written(id) != Some(true);
        self.blocks.select_other_victim(Some(tenant), is_spared).unwrap_or(victim)
    }

    /// Lets the pending write of a block that its quota is about to evict pin it, as a reader's transfer does. A tenant's pins
    /// take at most a quarter of its memory, rounded up to a block.
    pub(super) fn pin_until_written(&mut self, id: BlockId) {
        let is_pending = self.disk().is_some_and(|disk| disk.lock().is_write_pending(id));
        let Some(block) =
            self.get(id).filter(|_| is_pending && self.write_pins.len() < MAX_REMOVALS_PER_LOCK)
        else {
            return;
        };
        let partitions = self.write_pins.values().map(|pinned| &pinned.partition);
        let pinned_bytes: usize = partitions
            .filter(|partition| partition.version.tenant == block.partition.version.tenant)
            .map(|partition| partition.footprint)
            .sum();
        let held_bytes = self.get_tenant_usage(&block.namespace().tenant).count_held_bytes();
        if pinned_bytes < held_bytes / UNWRITTEN_SHARE_DIVISOR && !block.partition.is_purged() {
            self.write_pins.insert(id, block.clone());
        }
    }

    pub(in crate::state::store) fn find_write_pin(
        &self,
        id: BlockId,
        commit_id: CommitId,
    ) -> Option<&Arc<CommittedBlock>> {
        self.write_pins.get(&id).filter(|block| block.commit_id == commit_id)
    }

    /// Removes the pins of the blocks that are written, have no entry any more, or wait for a drive that is out of use.
    pub(in crate::state::store) fn release_write_pins(&mut self) -> Vec<Arc<CommittedBlock>> {
        let mut disk = self.disk.as_ref().filter(|_| !self.write_pins.is_empty()).map(|disk| disk.lock());
        let is_released = |&id: &BlockId, block: &mut Arc<CommittedBlock>| {
            let Some(disk) = &mut disk else { return true };
            let has_entry = disk.find_block(id).is_some_and(|entry| entry.info.commit_id == block.commit_id);
            if has_entry && disk.is_write_pending(id) {
                return false;
            } else if has_entry && self.blocks.get_value(id).is_none() {
                disk.cancel_write(block.to_disk_name());
            }
            true
        };
        self.write_pins.extract_if(.., is_released).map(|(_, block)| block).collect()
    }
}
