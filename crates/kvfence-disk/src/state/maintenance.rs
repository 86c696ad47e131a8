//! The periodic work. None of it needs a drive.

use kvfence_core::time::Timestamp;

use super::disk_state::{DiskState, MAX_REMOVALS_PER_CALL};
use super::read_queue::WaiterId;
use crate::block::TenantLimits;

impl DiskState {
    /// Continues a pass that overwrites the keys of purged and expired blocks, and of missing files, and applies lowered quotas. Each call
    /// does a bounded amount of work, and returns whether the pass has ended.
    pub fn run_maintenance(&mut self, get_limits: impl Fn(&str) -> TenantLimits) -> bool {
        for _ in 0..MAX_REMOVALS_PER_CALL {
            if self.remove_record_of_missing_file() {
                continue;
            } else if self.maintenance_cursor >= self.index.partitions.capacity() {
                self.maintenance_cursor = 0;
                return true;
            }
            if !self.remove_from_partition(self.maintenance_cursor, &get_limits) {
                self.maintenance_cursor += 1;
            }
        }
        false
    }

    /// Detects stalled drives and retries failed ones. Returns the requests that waited for a drive that is not
    /// healthy; they have ended with [`ReadFailure::DriveFailed`](super::ReadFailure::DriveFailed).
    #[must_use]
    pub fn check_health(&mut self, now: Timestamp) -> Vec<WaiterId> {
        self.expire_awaited_files(now);
        self.return_deadline.take_if(|deadline| now >= *deadline);
        self.drives.iter_mut().for_each(|drive| drive.monitor.update(now));
        self.drives
            .iter_mut()
            .filter(|drive| !drive.is_healthy())
            .flat_map(|drive| drive.reads.take_waiters())
            .collect()
    }

    /// Removes one entry that the partition may not keep, or returns `false`.
    fn remove_from_partition(
        &mut self,
        partition_slot: usize,
        get_limits: impl Fn(&str) -> TenantLimits,
    ) -> bool {
        let Some(partition) = self.index.partitions.get(partition_slot) else { return false };
        let &(age_origin, slot) = partition.by_age.first().expect("a partition is never empty");
        if !partition.is_purged {
            let limits = get_limits(&partition.namespace.tenant);
            if !limits.is_expired(age_origin) {
                let tenant = partition.namespace.tenant.clone();
                return limits
                    .quota_bytes
                    .is_some_and(|quota_bytes| self.evict_above_quota(&tenant, quota_bytes));
            }
            self.counters.expired_blocks += 1;
        }
        self.end_entry(slot, super::EndCause::MaxAge);
        true
    }
}
