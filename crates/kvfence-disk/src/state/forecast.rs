//! What will become of a block, for a host that can wait with a move or evict another block.

use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::location::Placement;
use kvfence_core::time::Timestamp;

use super::disk_state::DiskState;
use super::index::Stage;
use crate::block::TenantLimits;
use crate::layout::{PAGE_BYTES, compute_record_bytes};

/// A forecast leaves this fraction of the burst to the puts that are committed before the moved block is.
const MOVE_MARGIN_DIVISOR: u64 = 32;

/// The result of [`DiskState::predict_move`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveForecast {
    /// The block would be queued behind this many others.
    Queued(u64),
    /// The block would be queued once the write budget has recovered.
    OverBudget,
    /// No drive would take the block, or its tenant is at its quota.
    Refused,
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
        let margin_bytes = pending_bytes + self.admission.budget.burst_bytes / MOVE_MARGIN_DIVISOR;
        // Moves go from the most recent block to the oldest, so one must not displace another for the quota.
        let held_bytes = self.index.get_usage(&namespace.tenant).record_bytes + pending_bytes;
        let fits_quota =
            limits.quota_bytes.is_none_or(|quota_bytes| held_bytes + record_bytes <= quota_bytes);
        match self.select_drive(placement, record_bytes).ok().filter(|_| self.is_writable && fits_quota) {
            None => MoveForecast::Refused,
            Some(_) if !self.admission.has_move_budget(record_bytes + margin_bytes) => {
                MoveForecast::OverBudget
            }
            Some(index) => MoveForecast::Queued(self.drives[index].write_queue.length.into()),
        }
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
