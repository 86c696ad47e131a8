//! What will become of a block, for a host that can wait with a move or evict another block.

use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::location::Placement;
use kvfence_core::time::Timestamp;

use super::config::{ENTRY_BYTES, PARTITION_BYTES};
use super::disk_state::DiskState;
use super::index::Stage;
use super::writes::INDEX_RESERVE_DIVISOR;
use crate::block::{BlockName, TenantLimits};
use crate::layout::{PAGE_BYTES, compute_record_bytes};

/// A forecast leaves this fraction of the burst to the puts that are committed before the moved block is.
const MOVE_MARGIN_DIVISOR: u64 = 32;

/// The result of [`DiskState::predict_move`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveForecast {
    /// The block would be queued while this many bytes wait for the drives that are in use.
    Queued(u64),
    /// The block would be queued once the write budget has recovered.
    OverBudget,
    /// The block would be queued once a drive is in use again.
    OutOfUse,
    /// The block is too large, its tenant is at its quota, or it would cause the first eviction.
    Refused,
}

/// The result of [`DiskState::get_record_state`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordState {
    /// The record is not written yet, or its segment is being reclaimed.
    Pending,
    /// The record is readable.
    Written,
    /// Its drive is not healthy.
    OutOfUse,
}

impl DiskState {
    /// Says what [`Self::offer`] would do with a new block from another node, after `pending_bytes` of others.
    pub fn predict_move(
        &mut self,
        namespace: &Namespace,
        placement: Placement,
        limits: TenantLimits,
        pending_bytes: u64,
        now: Timestamp,
    ) -> MoveForecast {
        let record_bytes = compute_record_bytes(namespace.block_bytes) as u64;
        self.admission.budget.advance(now);
        // Moves go from the most recent block to the oldest, so one must not displace another for the quota.
        let fits_quota = limits.quota_bytes.is_none_or(|quota_bytes| {
            self.index.count_kept_record_bytes(&namespace.tenant) + pending_bytes + record_bytes
                <= quota_bytes
        });
        let drive_index = match self.select_drive(placement, record_bytes) {
            Ok(drive_index) if self.is_writable && fits_quota => drive_index,
            _ => return MoveForecast::Refused,
        };
        let burst_bytes = self.admission.budget.burst_bytes;
        let budget_bytes = match self.is_first_fill(drive_index, pending_bytes + record_bytes) {
            true => 0,
            // The margin must not keep a record of a whole segment waiting forever.
            false => (pending_bytes + record_bytes + burst_bytes / MOVE_MARGIN_DIVISOR).min(burst_bytes / 2),
        };
        if !self.drives[drive_index].is_healthy() {
            MoveForecast::OutOfUse
        } else if !self.has_room_for_move(drive_index, record_bytes, pending_bytes) {
            MoveForecast::Refused
        } else if !self.admission.has_move_budget(budget_bytes) {
            MoveForecast::OverBudget
        } else {
            let healthy_drives = self.drives.iter().filter(|drive| drive.is_healthy());
            MoveForecast::Queued(healthy_drives.map(|drive| drive.queued_bytes).sum())
        }
    }

    /// Whether a move may write a record after `pending_bytes` of others. Its sender may return with its own record, so a
    /// move displaces sole copies only in a tier whose clients' writes do so anyway.
    pub(super) fn has_room_for_move(
        &self,
        drive_index: usize,
        record_bytes: u64,
        pending_bytes: u64,
    ) -> bool {
        let (drive, index_bytes) = (&self.drives[drive_index], self.config.index_bytes);
        let further_index_bytes = (pending_bytes / record_bytes + 1) * ENTRY_BYTES + PARTITION_BYTES;
        self.has_evicted
            || drive.queued_bytes + pending_bytes + record_bytes <= drive.log.count_spare_bytes(record_bytes)
                && self.index.count_kept_memory_bytes() + further_index_bytes
                    <= index_bytes - index_bytes / INDEX_RESERVE_DIVISOR
    }

    /// Returns whether another node can rely on the block's record, or `None` if the block has no entry.
    pub fn get_record_state(&self, name: BlockName) -> Option<RecordState> {
        let entry = self.index.get(self.index.find(name)?);
        let drive = &self.drives[usize::from(entry.drive_index)];
        Some(match entry.stage {
            _ if !drive.is_healthy() => RecordState::OutOfUse,
            Stage::Stored if !drive.log.is_in_victim(entry.offset) => RecordState::Written,
            _ => RecordState::Pending,
        })
    }

    /// Whether the block with `id` has a record on a healthy drive, or `None` if it has no entry.
    pub fn is_block_written(&self, id: BlockId) -> Option<bool> {
        let entry = self.index.get(self.index.find_by_block_id(id)?);
        Some(entry.stage == Stage::Stored && self.drives[usize::from(entry.drive_index)].is_healthy())
    }

    /// Whether the block with `id` has yet to be written, by a healthy drive.
    pub fn is_write_pending(&self, id: BlockId) -> bool {
        self.is_write_imminent(id, u64::MAX)
    }

    /// Whether the block with `id` has yet to be written, by a healthy drive with a queue of at most `max_queue_length`.
    /// The queue does not count once a record of several pages has begun.
    pub fn is_write_imminent(&self, id: BlockId, max_queue_length: u64) -> bool {
        self.index.find_by_block_id(id).is_some_and(|slot| {
            let entry = self.index.get(slot);
            // The head of a long queue is also the next victim, so a slow drive would never finish such a record.
            let is_partly_staged =
                entry.stage == Stage::Writing && self.index.count_record_bytes(slot) > PAGE_BYTES as u64;
            let drive = &self.drives[usize::from(entry.drive_index)];
            entry.stage != Stage::Stored
                && self.is_writable
                && drive.is_healthy()
                && (is_partly_staged || u64::from(drive.write_queue.length) <= max_queue_length)
        })
    }
}
