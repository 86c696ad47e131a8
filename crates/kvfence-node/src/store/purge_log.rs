//! When each tenant and model version was last purged.

use std::collections::{BTreeMap, HashMap, VecDeque};

use kvfence_core::membership::{PurgeCompletion, PurgeDelay};
use kvfence_core::time::Timestamp;

/// The log remembers this many different scopes.
pub(super) const MAX_SCOPE_COUNT: usize = 1 << 16;
/// The log remembers this many completions. The oldest then also stands for the earlier ones.
const MAX_COMPLETION_COUNT: usize = 4096;
/// The revision of a purge until [`PurgeLog::set_revision`].
const UNKNOWN_REVISION: u64 = u64::MAX;

/// A time, and a revision of the current epoch's membership store, that are no earlier than a purge.
#[derive(Clone, Copy)]
pub(super) struct PurgeBound {
    pub(super) time: Timestamp,
    pub(super) revision: u64,
    /// The number of purges that the store had at `revision`.
    pub(super) store_sequence: u64,
}

impl PurgeBound {
    /// Returns the bound of both purges.
    pub(super) fn merge(self, other: Self) -> Self {
        Self {
            time: self.time.max(other.time),
            revision: self.revision.max(other.revision),
            store_sequence: self.store_sequence.max(other.store_sequence),
        }
    }
}

/// A scope is the keyed hash of a tenant and an optional model version.
#[derive(Default)]
pub(super) struct PurgeLog {
    /// The sequence number and the bound of each scope's last purge.
    last_purges: HashMap<u64, (u64, PurgeBound)>,
    scopes_by_sequence: BTreeMap<u64, u64>,
    last_sequence: u64,
    /// The purges through this sequence number have a revision.
    last_sequence_with_revision: u64,
    /// The bound of all purges that this node has forgotten or never seen. It stands in for every scope.
    forgotten: Option<PurgeBound>,
    /// The delay of the purges for which this node's own is too short.
    pub mixed_ring_delay: PurgeDelay,
    pub mixed_ring_end: Option<Timestamp>,
    /// The completions that the current epoch has read, by rising sequence number.
    completions: VecDeque<PurgeCompletion>,
}

impl PurgeLog {
    pub(super) fn record_purge(&mut self, scope: u64, now: Timestamp) {
        self.last_sequence += 1;
        self.scopes_by_sequence.insert(self.last_sequence, scope);
        let bound = create_bound(self.get_last_purge(scope), now);
        if let Some((sequence, _)) = self.last_purges.insert(scope, (self.last_sequence, bound)) {
            self.scopes_by_sequence.remove(&sequence);
        } else if self.last_purges.len() > MAX_SCOPE_COUNT
            && let Some((_, oldest_scope)) = self.scopes_by_sequence.pop_first()
        {
            self.forgotten = self.get_last_purge(oldest_scope);
            self.last_purges.remove(&oldest_scope);
        }
    }

    /// Call this when an epoch begins. Its store may have another history, so all revisions are set again.
    pub(super) fn record_unknown_purge(&mut self, time: Timestamp) {
        self.forgotten = Some(create_bound(self.forgotten, time));
        self.last_sequence_with_revision = 0;
        self.completions.clear();
    }

    /// Records that the membership store has only purges of `scopes`. Other scopes get the bound of an empty log. Call it
    /// before [`PurgeLog::set_revision`].
    pub(super) fn limit_unknown_purge(&mut self, scopes: impl Iterator<Item = u64>) {
        if let Some(bound) = self.forgotten.as_mut().filter(|bound| bound.revision == UNKNOWN_REVISION) {
            (bound.revision, bound.store_sequence) = (0, 0);
            let time = bound.time;
            scopes.for_each(|scope| self.record_purge(scope, time));
        }
    }

    /// Gives `revision` and `store_sequence` to the purges that have none.
    pub(super) fn set_revision(&mut self, revision: u64, store_sequence: u64) {
        let first_sequence = std::mem::replace(&mut self.last_sequence_with_revision, self.last_sequence) + 1;
        for (_, scope) in self.scopes_by_sequence.range(first_sequence..) {
            self.last_purges
                .entry(*scope)
                .and_modify(|(_, bound)| *bound = PurgeBound { revision, store_sequence, ..*bound });
        }
        if let Some(bound) = self.forgotten.as_mut().filter(|bound| bound.revision == UNKNOWN_REVISION) {
            *bound = PurgeBound { revision, store_sequence, ..*bound };
        }
    }

    pub(super) fn record_completion(&mut self, completion: PurgeCompletion) {
        if self.completions.back().is_none_or(|last| last.sequence < completion.sequence) {
            self.completions.push_back(completion);
            self.completions.drain(..self.completions.len().saturating_sub(MAX_COMPLETION_COUNT));
        }
    }

    /// Returns the first completion that covers `purge`.
    pub(super) fn find_completion(&self, purge: PurgeBound) -> Option<PurgeCompletion> {
        let index = self.completions.partition_point(|completion| completion.sequence < purge.store_sequence);
        self.completions.get(index).copied()
    }

    /// Returns the bound of the last purge of `scope`.
    pub(super) fn get_last_purge(&self, scope: u64) -> Option<PurgeBound> {
        let bound = self.last_purges.get(&scope).map(|&(_, bound)| bound);
        bound.into_iter().chain(self.forgotten).reduce(PurgeBound::merge)
    }
}

/// Returns the bound of the `previous` purges and of one at `time`.
fn create_bound(previous: Option<PurgeBound>, time: Timestamp) -> PurgeBound {
    previous
        .into_iter()
        .fold(PurgeBound { time, revision: UNKNOWN_REVISION, store_sequence: u64::MAX }, PurgeBound::merge)
}
