//! Which records another node has too. A duplicate goes before any sole copy, and a drain counts the sole copies.

use kvfence_core::eviction::BlockId;

use super::disk_state::DiskState;
use crate::block::{Confirmation, TenantLimits};

impl DiskState {
    /// Sets the confirmation of the entry with `id`, written or not.
    pub fn set_confirmation(&mut self, id: BlockId, confirmation: Confirmation) {
        if let Some(slot) = self.index.find_by_block_id(id) {
            self.confirm_entry(slot, confirmation);
        }
    }

    pub(super) fn confirm_entry(&mut self, slot: u32, confirmation: Confirmation) {
        let log = &mut self.drives[usize::from(self.index.get(slot).drive_index)].log;
        log.update_record(&mut self.index, slot, |index| index.set_confirmation(slot, confirmation));
    }

    /// Counts the unpurged and unexpired blocks that the host's memory lacks and that have no confirmation.
    pub fn count_sole_copies(&self, get_limits: impl Fn(&str) -> TenantLimits) -> u64 {
        let partitions = self.index.partitions.iter().filter(|(_, partition)| !partition.is_purged);
        let counts = partitions.map(|(_, partition)| {
            let limits = get_limits(&partition.namespace.tenant);
            let expired = partition.by_age.iter().take_while(|&&(origin, _)| limits.is_expired(origin));
            let expired = expired.filter(|&&(_, slot)| self.index.get(slot).is_sole_copy());
            partition.sole_copy_count - expired.count() as u64
        });
        counts.sum()
    }

    /// Returns how many such blocks have been evicted, or removed after a drive's error.
    pub fn get_lost_copy_count(&self) -> u64 {
        self.lost_copy_count
    }

    /// Call it before the entry in `slot` is removed for capacity or for an error.
    pub(super) fn record_loss(&mut self, slot: u32) {
        self.lost_copy_count +=
            u64::from(self.index.is_slot_live(slot) && self.index.get(slot).is_sole_copy());
    }
}
