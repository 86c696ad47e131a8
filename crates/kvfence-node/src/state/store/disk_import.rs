//! Passes the disk tier from one epoch's store to the next.

use std::sync::Arc;

use kvfence_core::membership::PurgePosition;
use kvfence_core::ring::Epoch;

use super::block_store::BlockStore;
use super::disk_link::DiskLink;

/// The store that last had the tier's records.
#[derive(Clone, Copy, Debug)]
pub struct DiskOrigin {
    /// Its epoch.
    pub epoch: Epoch,
    /// The last purge that it applied to them.
    pub applied_purge: PurgePosition,
    /// No record has a higher commit id.
    pub last_serial: u64,
}

impl BlockStore {
    /// Ends this store's use of the tier, and leaves the records in it. Returns `None` if the store did not have it.
    pub(crate) fn detach_disk(&self) -> Option<DiskOrigin> {
        let mut state = self.state.lock();
        state.index.replace_disk(None)?;
        let (applied_purge, last_serial) = (state.applied_purge, state.index.issue_serial());
        Some(DiskOrigin { epoch: self.epoch(), applied_purge, last_serial })
    }

    /// Begins to use the tier, which has no record.
    pub(crate) fn attach_empty_disk(&self) {
        self.state.lock().index.replace_disk(DiskLink::new(&self.context));
    }

    /// Begins to use the tier with the records of `origin`, after the purges that have followed it, complete or not.
    /// Returns the number of the remaining blocks, or `None` if this epoch's purge log does not continue that of `origin`.
    ///
    /// # Panics
    /// If the store has accepted a block. It would have to inherit the age of a record.
    pub(crate) fn import_disk(&self, origin: DiskOrigin) -> Option<u64> {
        let link = DiskLink::new(&self.context)?;
        let mut state = self.state.lock();
        let is_unused =
            state.index.get_copy_serial() == 0 && state.index.get_total_usage().reserved_bytes == 0;
        assert!(is_unused, "an epoch takes no block while records are pending");
        // A purge enters the history before `apply_purge` takes the lock, so each one is applied here or there.
        let history = self.purge_history.read().clone();
        if !history.contains_position(origin.applied_purge) {
            return None;
        }
        let mut disk = link.lock();
        disk.purge_namespaces(|namespace| {
            history.is_purged_after(origin.applied_purge, namespace) != Some(false)
        });
        if tracing::enabled!(target: "moves", tracing::Level::TRACE) {
            // `kvfence-bench faults --node-logs` reads these fields.
            for block in disk.list_blocks(0..disk.count_slots()) {
                tracing::trace!(
                    target: "moves",
                    checksum = block.info.checksum.0,
                    source_epoch = %origin.epoch,
                    target_epoch = %self.epoch(),
                    elapsed_us = 0,
                    lease_us = 0,
                    is_import = true,
                    "received a moved block"
                );
            }
        }
        let block_count = disk.count_imported_blocks();
        drop(disk);
        state.index.import_disk(link, origin.last_serial);
        state.imported_serial = origin.last_serial;
        state.ring_view = Arc::new(state.ring_view.require_scan(self.epoch()));
        Some(block_count)
    }
}
