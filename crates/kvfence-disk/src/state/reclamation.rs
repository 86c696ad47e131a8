//! Which segment is freed next, and which of its records are copied before that.

use std::cmp::Reverse;

use super::admission::Admission;
use super::index::{EntryId, Index, Stage};
use super::log::{Log, Stream};

/// Unused credit is kept up to this fraction of the drive. One long prompt can fill whole segments, and a limit for
/// each segment would cut it.
const CREDIT_DIVISOR: u64 = 16;

/// The work that remains for a drive's victim segment.
pub(super) struct Reclamation {
    pub(super) removals: Vec<EntryId>,
    /// Each with the bytes that it has taken from the budget. The last one is copied first.
    pub(super) copies: Vec<(EntryId, u64)>,
    /// The bytes that may be copied. Each victim adds half a segment.
    pub(super) credit_bytes: u64,
}

impl Default for Reclamation {
    /// The credit begins at its limit, because the first segments of a file often hold a preload.
    fn default() -> Self {
        Self { removals: Vec::new(), copies: Vec::new(), credit_bytes: u64::MAX }
    }
}

impl Reclamation {
    pub(super) fn is_done(&self) -> bool {
        self.removals.is_empty() && self.copies.is_empty()
    }

    /// Selects a sparse victim, and keeps all of its records but the duplicates. Returns `false` if there is none, or the
    /// budget lacks the bytes. Under pressure a copy is worth less than a new record, so a tier that `has_evicted` spends
    /// only the upper half of the burst. Any other gives up moved records next, without which it would still have room.
    pub(super) fn plan_compaction(
        &mut self,
        log: &mut Log,
        index: &Index,
        admission: &mut Admission,
        has_evicted: bool,
    ) -> bool {
        assert!(self.is_done(), "the previous victim has work left");
        let can_copy = |byte_count| match has_evicted {
            true => admission.has_move_budget(byte_count),
            false => admission.budget.available_bytes >= byte_count,
        };
        let sparse_records = log.select_sparse_victim(index, can_copy);
        let select_moved_records =
            || (!has_evicted).then(|| log.select_moved_victim(index, can_copy)).flatten();
        let Some(records) = sparse_records.or_else(select_moved_records) else { return false };
        for slot in index.iter_list(&records) {
            let (id, record_bytes) = (index.get_id(slot), index.count_record_bytes(slot));
            let entry = index.get(slot);
            let is_kept = !entry.is_duplicate() && (sparse_records.is_some() || !entry.is_moved);
            if index.is_live(id) && is_kept && admission.admit_copy(record_bytes) {
                self.copies.push((id, record_bytes));
            } else {
                self.removals.push(id);
            }
        }
        self.sort_copies(index);
        true
    }

    /// Selects the oldest segment as the victim, and keeps its records that were used in the last half of its lifetime. That window
    /// shrinks with the available budget, because a copy of a long-idle record is worth less than a new record. The short
    /// stream's window shrinks first.
    /// `journal/disk-log.md` compares other windows.
    ///
    /// On average, at most half of a segment is copied. At that limit the most recent records go first, and then the
    /// shallowest, because a block is useless without its parent.
    pub(super) fn plan(&mut self, log: &mut Log, index: &Index, admission: &mut Admission) {
        assert!(self.is_done(), "the previous victim has work left");
        let Some((victim_sequence, stream, records)) = log.select_victim() else { return };
        let level = admission.budget.compute_level();
        let lifetime_share = match stream {
            Stream::Short => level * level / 2.0,
            Stream::Long => level / 2.0,
        };
        let window = (f64::from(log.sequence - victim_sequence) * lifetime_share).round() as u32;
        // The head has just been opened, so even a record in constant use has an earlier sequence number.
        let min_last_use = (log.sequence - window.max(1)).max(victim_sequence);
        let max_credit_bytes = log.layout.count_bytes() / CREDIT_DIVISOR;
        self.credit_bytes = self.credit_bytes.min(max_credit_bytes) + log.layout.segment_bytes / 2;
        let mut candidates = Vec::new();
        for slot in index.iter_list(&records) {
            let (entry, id) = (index.get(slot), index.get_id(slot));
            if entry.stage == Stage::Stored && entry.last_use >= min_last_use && index.is_live(id) {
                candidates.push((Reverse(entry.last_use), entry.info.position, id));
            } else {
                self.removals.push(id);
            }
        }
        candidates.sort_unstable();
        for (_, _, id) in candidates {
            let record_bytes = index.count_record_bytes(id.slot);
            if record_bytes <= self.credit_bytes && admission.admit_copy(record_bytes) {
                self.credit_bytes -= record_bytes;
                self.copies.push((id, record_bytes));
            } else {
                self.removals.push(id);
            }
        }
        self.sort_copies(index);
    }

    /// Records that were adjacent stay so, and can still be read in one call.
    fn sort_copies(&mut self, index: &Index) {
        self.copies.sort_unstable_by_key(|&(id, _)| Reverse(index.get(id.slot).offset));
    }
}
