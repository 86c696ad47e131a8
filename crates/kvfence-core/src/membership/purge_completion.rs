//! Decides when no block of a purge can be a hit any more.

use std::time::Duration;

use crate::time::Timestamp;

/// The waits that follow the acknowledgements of purges. They belong to one gap-free run, and end with it.
///
/// A wait covers the grants that members gave before they applied the purge, and the leases of nodes that a restore
/// during the run has hidden. A witness knows that no other hidden node serves.
#[derive(Clone, Debug, Default)]
pub(super) struct FinalWaits {
    /// The sequence number that all records had acknowledged, and the end of its wait.
    waits: Vec<(u64, Timestamp)>,
    acknowledged_sequence: u64,
    /// The highest sequence number whose wait had ended when an acknowledged heartbeat was sent.
    elapsed_sequence: u64,
}

impl FinalWaits {
    /// Returns the time from the acknowledgements to the completion, beside leases of up to `member_timeout`. It must
    /// also pass on the slowest clock.
    pub fn compute_duration(member_timeout: Duration) -> Duration {
        member_timeout * 13 / 12
    }

    /// Records that every record, also a lost one, has acknowledged the purges through `sequence`.
    pub fn record_acknowledgement(&mut self, sequence: u64, member_timeout: Duration, now: Timestamp) {
        if sequence > self.acknowledged_sequence {
            self.acknowledged_sequence = sequence;
            self.waits.push((sequence, now + Self::compute_duration(member_timeout)));
        }
    }

    /// Records an acknowledged heartbeat that was sent at `sent_at`.
    pub fn record_heartbeat(&mut self, sent_at: Timestamp) {
        let elapsed = self.waits.extract_if(.., |(_, end_time)| *end_time <= sent_at);
        self.elapsed_sequence =
            elapsed.fold(self.elapsed_sequence, |highest, (sequence, _)| highest.max(sequence));
    }

    pub fn get_acknowledged_sequence(&self) -> u64 {
        self.acknowledged_sequence
    }

    /// Returns the sequence number through which the purges are complete if this node is a witness.
    pub fn get_elapsed_sequence(&self) -> u64 {
        self.elapsed_sequence
    }

    /// Returns the time of the next heartbeat that ends a wait.
    pub fn get_next_end_time(&self) -> Option<Timestamp> {
        self.waits.iter().map(|(_, end_time)| *end_time).min()
    }
}
