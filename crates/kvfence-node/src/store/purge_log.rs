//! When each tenant and model version was last purged.

use std::collections::{BTreeMap, HashMap};

use kvfence_core::time::Timestamp;

/// The log remembers this many different scopes.
pub(super) const MAX_SCOPE_COUNT: usize = 1 << 16;

/// A scope is the keyed hash of a tenant and an optional model version.
#[derive(Default)]
pub(super) struct PurgeLog {
    /// The sequence number and the time of each scope's last purge.
    last_purges: HashMap<u64, (u64, Timestamp)>,
    scopes_by_sequence: BTreeMap<u64, u64>,
    last_sequence: u64,
    /// A time that is no earlier than any purge that this node has forgotten or never seen. It stands in for
    /// every scope.
    forgotten_at: Option<Timestamp>,
}

impl PurgeLog {
    pub(super) fn record_purge(&mut self, scope: u64, now: Timestamp) {
        self.last_sequence += 1;
        self.scopes_by_sequence.insert(self.last_sequence, scope);
        let purged_at = self.get_purge_time(scope).map_or(now, |time| time.max(now));
        if let Some((sequence, _)) = self.last_purges.insert(scope, (self.last_sequence, purged_at)) {
            self.scopes_by_sequence.remove(&sequence);
        } else if self.last_purges.len() > MAX_SCOPE_COUNT
            && let Some((_, oldest_scope)) = self.scopes_by_sequence.pop_first()
        {
            self.forgotten_at = self.get_purge_time(oldest_scope);
            self.last_purges.remove(&oldest_scope);
        }
    }

    pub(super) fn record_unknown_purge(&mut self, time: Timestamp) {
        self.forgotten_at = self.forgotten_at.max(Some(time));
    }

    /// Returns a time that is no earlier than the last purge of `scope`.
    pub(super) fn get_purge_time(&self, scope: u64) -> Option<Timestamp> {
        self.last_purges.get(&scope).map(|&(_, time)| time).max(self.forgotten_at)
    }
}
