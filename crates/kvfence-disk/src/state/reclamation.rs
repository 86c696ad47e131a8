//! Which records of the oldest segment are copied before it is freed.

use std::cmp::Reverse;

use super::admission::Admission;
use super::index::{EntryId, Index, Stage};
use super::log::Log;

/// The work that remains for a drive's victim segment.
#[derive(Default)]
pub(super) struct Reclamation {
    pub(super) removals: Vec<EntryId>,
    /// Each with the bytes that it has taken from the budget. The last one is copied first.
    pub(super) copies: Vec<(EntryId, u64)>,
}

impl Reclamation {
    pub(super) fn is_done(&self) -> bool {
        self.removals.is_empty() && self.copies.is_empty()
    }

    /// Selects a victim, and keeps its records that were used in the last half of the log's lifetime, up to half a
    /// segment. The most recent go first, and then the shallowest, because a block is useless without its parent.
    pub(super) fn plan(log: &mut Log, index: &Index, admission: &mut Admission) -> Self {
        let mut plan = Self::default();
        let Some((victim_sequence, records)) = log.select_victim() else { return plan };
        let min_last_use = victim_sequence.midpoint(log.sequence);
        let mut candidates = Vec::new();
        for slot in index.iter_list(&records) {
            let (entry, id) = (index.get(slot), index.get_id(slot));
            if entry.stage == Stage::Stored && entry.last_use >= min_last_use && index.is_live(id) {
                candidates.push((Reverse(entry.last_use), entry.info.position, id));
            } else {
                plan.removals.push(id);
            }
        }
        candidates.sort_unstable();
        let mut candidate_bytes = 0;
        for (_, _, id) in candidates {
            let record_bytes = index.count_record_bytes(id.slot);
            candidate_bytes += record_bytes;
            if candidate_bytes <= log.layout.segment_bytes / 2 && admission.admit_copy(record_bytes) {
                plan.copies.push((id, record_bytes));
            } else {
                plan.removals.push(id);
            }
        }
        plan.copies.reverse();
        plan
    }
}
