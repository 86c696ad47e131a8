//! What a receiver may confirm about a moved block, and which of a sender's copies no target has confirmed.

use kvfence_core::message::CommitId;
use kvfence_core::message::moves::OfferedBlock;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::Confirmation;
use kvfence_disk::state::{MoveForecast, RecordState, WriteCause};

use super::block::BlockHandle;
use super::block_store::{BlockStore, State};
use super::disk_link::DiskLink;

/// What a receiver's drives have done with an offered block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MovedRecord {
    Written,
    /// A drive will write the block, if it is in memory by then.
    Pending,
    /// Like `Pending`, once a drive is in use again.
    OutOfUse,
    /// The node has no disk, or no room for the record.
    Refused,
}

impl From<MoveForecast> for MovedRecord {
    fn from(forecast: MoveForecast) -> Self {
        match forecast {
            MoveForecast::Queued(_) | MoveForecast::OverBudget => Self::Pending,
            MoveForecast::OutOfUse => Self::OutOfUse,
            MoveForecast::Refused => Self::Refused,
        }
    }
}

impl State {
    /// Returns the drive and the confirmation of the copy's entry in the disk tier, written or not.
    fn find_disk_entry(&self, handle: BlockHandle) -> Option<(u8, Confirmation)> {
        let disk = self.index.disk()?.lock();
        let block = disk.find_block(handle.id).filter(|&block| BlockHandle::from(block) == handle)?;
        Some((block.drive_index, block.confirmation))
    }

    pub(super) fn set_confirmation(&self, handle: BlockHandle, confirmation: Confirmation) {
        if let Some(disk) = self.find_disk_entry(handle).and(self.index.disk()) {
            disk.lock().set_confirmation(handle.id, confirmation);
        }
    }

    pub(super) fn is_imported(&self, commit_id: CommitId) -> bool {
        commit_id.0 <= self.imported_serial
    }

    /// Counts the unconfirmed blocks that eviction or a drive's error has removed from both tiers.
    pub(super) fn count_lost_copies(&self) -> u64 {
        self.index.get_lost_copy_count()
            + self.index.disk().map_or(0, |disk| disk.lock().get_lost_copy_count())
    }
}

impl BlockStore {
    /// Asks for a record of an offered block, if memory has it and no drive that is in use has an entry. Returns the state
    /// of that record, and whether the node has a copy.
    pub(crate) fn request_moved_record(&self, block: &OfferedBlock, now: Timestamp) -> (MovedRecord, bool) {
        let (name, mut state) = (self.create_name(&block.namespace, &block.key), self.state.lock());
        let record = state.index.disk().and_then(|disk| disk.lock().get_record_state(name.to_disk_name()));
        let has_copy = state.has_copy(&name, now);
        match record {
            Some(RecordState::Written) if has_copy => return (MovedRecord::Written, true),
            Some(RecordState::Pending) => return (MovedRecord::Pending, has_copy),
            _ => {}
        }
        let forecast = self.predict_move(&state, &name, block.metadata.placement, now);
        if has_copy && matches!(forecast, MoveForecast::Queued(_)) {
            // Another drive takes the write of one that is out of use.
            state.index.disk().inspect(|disk| _ = disk.lock().remove(name.to_disk_name()));
            state.index.advance_timestamp(now);
            state.index.offer_to_disk(name.id, WriteCause::Move);
        }
        (forecast.into(), has_copy)
    }

    /// Returns the drive of the copy's entry in the disk tier, written or not.
    pub(crate) fn find_drive_index(&self, handle: BlockHandle) -> Option<u8> {
        self.state.lock().find_disk_entry(handle).map(|(drive_index, _)| drive_index)
    }

    /// Makes the copy's record a sole copy again.
    pub(crate) fn clear_confirmation(&self, handle: BlockHandle) {
        self.state.lock().set_confirmation(handle, Confirmation::None);
    }

    /// Whether the copy is from an earlier epoch.
    pub(crate) fn is_imported(&self, handle: BlockHandle) -> bool {
        self.state.lock().is_imported(handle.commit_id)
    }

    /// Counts the blocks that the ring would lose if the node left now, and those that the node has lost since it
    /// stopped taking blocks. It scans the memory.
    pub(crate) fn count_unconfirmed_blocks(&self, now: Timestamp) -> u64 {
        let in_memory = self.select_copies(|handle, receipt| {
            let find_confirmation = || Some(self.state.lock().find_disk_entry(handle)?.1);
            let is_confirmed = receipt.is_some_and(|receipt| receipt.is_redundant)
                || find_confirmation().unwrap_or_default() != Confirmation::None;
            (!is_confirmed && self.export_block(handle, now).is_some()).then_some(())
        });
        in_memory.len() as u64 + self.count_unconfirmed_blocks_outside_memory(now)
    }

    /// The part of [`Self::count_unconfirmed_blocks`] that needs no scan.
    pub(crate) fn count_unconfirmed_blocks_outside_memory(&self, now: Timestamp) -> u64 {
        let state = self.state.lock();
        let count_on_disk = |disk: &DiskLink| {
            disk.lock().count_sole_copies(|tenant| self.context.get_disk_limits(tenant, now))
        };
        let lost_count =
            state.lost_count_before_drain.map(|count| state.count_lost_copies().saturating_sub(count));
        state.index.disk().map_or(0, count_on_disk) + lost_count.unwrap_or(0)
    }
}
