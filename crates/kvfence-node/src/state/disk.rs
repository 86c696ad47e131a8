//! Connects the disk tier's jobs to the current store.
//!
//! The tier's threads and the simulation call the same methods.

use kvfence_core::time::Timestamp;
use kvfence_disk::block::TenantLimits;
use kvfence_disk::completion::ReadCompletion;
use kvfence_disk::state::{FinishedRead, ReadFailure, WaiterId};

use crate::arena::Allocation;
use crate::state::node::NodeState;

impl NodeState {
    /// Ends a batch of reads as [`kvfence_disk::io::Host::complete_reads`] says.
    pub fn complete_disk_reads(&self, mut completion: ReadCompletion<Allocation>, now: Timestamp) {
        let reads = match self.get_store() {
            Some(store) => store.complete_reads(&mut completion, now),
            None => (completion.finish(TenantLimits::default(), now).into_iter())
                .map(|read| FinishedRead { waiters: read.waiters, result: Err(ReadFailure::NotFound) })
                .collect(),
        };
        let results = reads.iter().flat_map(|read| read.waiters.iter().map(|&id| (id, read.result)));
        self.disk_waiters().deliver_results(results);
    }

    /// Passes `result` to the session of each waiter.
    pub fn report_disk_reads(&self, waiters: Vec<WaiterId>, result: Result<(), ReadFailure>) {
        self.disk_waiters().deliver_results(waiters.into_iter().map(|id| (id, result)));
    }

    /// Ends the reads that wait for a drive that is not healthy, overwrites the keys of purged, expired and unclaimed records, and
    /// applies lowered quotas. It does no I/O.
    pub fn run_disk_maintenance(&self, now: Timestamp) {
        let context = self.store_context();
        let Some(disk) = context.disk() else { return };
        self.erase_old_records(now);
        self.count_late_records(disk);
        let waiters = disk.lock().check_health(now);
        self.report_disk_reads(waiters, Err(ReadFailure::DriveFailed));
        disk.run_maintenance(|tenant| context.get_disk_limits(tenant, now));
    }
}
