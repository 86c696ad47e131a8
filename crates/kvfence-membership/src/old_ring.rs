//! Notices a running ring of protocol 2 under the same cluster name, which a purge does not reach.

use std::time::Duration;

use kvfence_core::membership::store::{MAX_OPERATION_COUNT, Selector, Transaction, TransactionResult};
use kvfence_core::time::Timestamp;

/// Each heartbeat of protocol 2 rewrites a key with this prefix.
const OLD_MEMBER_PREFIX: &str = "members/";
const READ_INTERVAL: Duration = Duration::from_secs(3);
/// The old ring counts as running for this long after a heartbeat was read.
const OLD_RING_TIMEOUT: Duration = Duration::from_secs(7);

/// Adds a read of the old ring's heartbeats to some of the machine's transactions.
#[derive(Default)]
pub(crate) struct OldRingMonitor {
    /// The store's revision and the time at the last read, or at the first result.
    last_read: Option<(u64, Timestamp)>,
    is_reading: bool,
    running_until: Timestamp,
}

impl OldRingMonitor {
    pub fn add_read(&mut self, transaction: &mut Transaction, now: Timestamp) {
        let has_room = transaction.writes.len() + transaction.reads.len() < MAX_OPERATION_COUNT;
        let due_read = self.last_read.filter(|(_, read_at)| has_room && now >= *read_at + READ_INTERVAL);
        self.is_reading = due_read.is_some();
        let read = due_read.map(|(revision, _)| Selector::ModifiedAfter(OLD_MEMBER_PREFIX.into(), revision));
        transaction.reads.extend(read);
    }

    /// Removes the entries of [`Self::add_read`] from `result`.
    pub fn take_entries(&mut self, result: &mut TransactionResult, now: Timestamp) {
        if result.entries.extract_if(.., |entry| entry.key.starts_with(OLD_MEMBER_PREFIX)).count() > 0 {
            self.running_until = now + OLD_RING_TIMEOUT;
        }
        if self.is_reading || self.last_read.is_none() {
            self.last_read = Some((result.revision, now));
        }
    }

    pub fn is_old_ring_running(&self, now: Timestamp) -> bool {
        now < self.running_until
    }
}
