//! Replaces the nodes' counts of a purge with their sum, so that the store keeps one count key for each purge.
//!
//! A node writes its count with the heartbeat that acknowledges the purge, and a lost record writes nothing. So the
//! counts are final once all members have acknowledged. Summing is idempotent, and each member that completes purges does it.

use std::ops::Range;

use super::interface::MAX_CALL_COUNT;
use super::keys::{self, RingKeys};
use super::records::put_value;
use super::snapshot::Snapshot;
use super::store::{Selector, Write};
use crate::limits::MAX_MEMBER_COUNT;

/// The largest number of the nodes' own counts in the store. The largest ring has room for all calls of one node.
pub(super) const MAX_UNSUMMED_COUNT: usize = MAX_CALL_COUNT * MAX_MEMBER_COUNT;

/// A member's progress in summing.
#[derive(Clone, Debug, Default)]
pub(super) struct CountSums {
    /// The purges through this one are summed, complete or dropped.
    summed_sequence: u64,
    /// The purges through this one get no further count.
    final_sequence: u64,
    /// The sums that the last heartbeat has made due.
    writes: Vec<Write>,
}

impl CountSums {
    pub fn get_summed_sequence(&self) -> u64 {
        self.summed_sequence
    }

    pub fn get_final_sequence(&self) -> u64 {
        self.final_sequence
    }

    /// Records that all members have acknowledged the purges through `sequence`.
    pub fn record_acknowledgement(&mut self, sequence: u64) {
        self.final_sequence = self.final_sequence.max(sequence);
    }

    /// Records that the purges through `sequence` need no sum.
    pub fn skip_purges(&mut self, sequence: u64) {
        self.summed_sequence = self.summed_sequence.max(sequence);
    }

    /// Returns the purges whose counts the next heartbeat reads, in a ring of `record_count` members and lost nodes.
    pub fn select_purges(&self, record_count: usize) -> Range<u64> {
        let purge_count = (MAX_MEMBER_COUNT / record_count.max(1)).clamp(1, MAX_CALL_COUNT) as u64;
        let end = self.final_sequence.clamp(self.summed_sequence, self.summed_sequence + purge_count);
        self.summed_sequence + 1..end + 1
    }

    /// Applies a `snapshot` that has all counts of the purges with `sequences`. A later read confirms the new sums.
    pub fn apply_snapshot(&mut self, sequences: Range<u64>, snapshot: &Snapshot, keys: &RingKeys) {
        self.writes.clear();
        for sequence in sequences {
            if snapshot.unsummed_purges.contains(&sequence) {
                let key = keys.format_numbered_key(keys::PURGE_COUNTS, sequence);
                self.writes.push(Write::Delete(Selector::Prefix(format!("{key}/"))));
                self.writes.push(put_value(key, &snapshot.purge_counts[&sequence]));
            } else if self.writes.is_empty() {
                self.summed_sequence = sequence;
            }
        }
    }

    pub fn take_writes(&mut self) -> Vec<Write> {
        std::mem::take(&mut self.writes)
    }

    /// Returns the number of purges that may follow `last_sequence` within [`MAX_UNSUMMED_COUNT`].
    pub fn count_appendable_purges(&self, last_sequence: u64, record_count: usize) -> usize {
        let unsummed_count = last_sequence.saturating_sub(self.summed_sequence) as usize;
        (MAX_UNSUMMED_COUNT / record_count.max(1)).saturating_sub(unsummed_count)
    }
}
