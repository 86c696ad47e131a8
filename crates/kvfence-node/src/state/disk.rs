//! Connects the disk tier's jobs to the current store.
//!
//! The tier's threads and the simulation call the same methods.

use kvfence_core::time::Timestamp;
use kvfence_disk::block::{BlockInfo, BlockName, TenantLimits};
use kvfence_disk::state::{FinishedRead, ReadFailure, WaiterId};

use crate::arena::Allocation;
use crate::state::node::NodeState;

impl NodeState {
    /// Ends a read as [`kvfence_disk::io::Host::complete_read`] says.
    pub fn complete_disk_read(
        &self,
        name: BlockName,
        finish: impl FnOnce(TenantLimits) -> FinishedRead<(BlockInfo, Allocation)>,
        now: Timestamp,
    ) {
        let FinishedRead { waiters, result } = match self.get_store() {
            Some(store) => store.complete_read(name, finish, now),
            None => FinishedRead {
                waiters: finish(TenantLimits::default()).waiters,
                result: Err(ReadFailure::NotFound),
            },
        };
        self.report_disk_reads(waiters, result);
    }

    /// Passes `result` to the session of each waiter.
    pub fn report_disk_reads(&self, waiters: Vec<WaiterId>, result: Result<(), ReadFailure>) {
        for id in waiters {
            if let Some(mailbox) = self.disk_waiters().remove(id) {
                mailbox.deliver_result((id, result));
            }
        }
    }

    /// Ends the reads that wait for a drive that is not healthy, overwrites the keys of purged, expired and unclaimed records, and
    /// applies lowered quotas. It does no I/O.
    pub fn run_disk_maintenance(&self, now: Timestamp) {
        let context = self.store_context();
        let Some(disk) = context.disk() else { return };
        self.erase_old_records(now);
        let waiters = disk.lock().check_health(now);
        self.report_disk_reads(waiters, Err(ReadFailure::DriveFailed));
        disk.run_maintenance(|tenant| context.get_disk_limits(tenant, now));
    }
}
