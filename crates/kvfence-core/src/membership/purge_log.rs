//! The purge log and the members' purge counts, as the membership store holds them.
//!
//! The log drops an entry only after every member has reported it, because a member that misses a purge
//! would have to drop the blocks of all tenants. Further purges wait for room until their timeout.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ring::Generation;
use crate::time::Timestamp;

/// The number of purges in the log, and the number that one node runs at once.
pub(super) const MAX_PURGE_COUNT: usize = 32;

/// The blocks that a purge removes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeScope {
    /// The blocks' tenant.
    pub tenant: Arc<str>,
    /// The blocks' model version; `None` matches all.
    pub model_version: Option<Arc<str>>,
}

/// Identifies a purge, and with it all purges before it in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgePosition {
    /// The number of purges up to and including this one.
    pub sequence: u64,
    /// Derived from a random id and the previous nonce, because a restored store issues sequence numbers again.
    pub nonce: u64,
}

/// How long a member can serve the blocks of the purges up to `revision` after their records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the type's comment covers its fields")]
pub struct PurgeDelay {
    pub revision: u64,
    pub duration: Duration,
}

impl PurgeDelay {
    /// Raises this delay so that it also covers `other`.
    pub(super) fn merge_delay(&mut self, other: Self) {
        (self.revision, self.duration) =
            (self.revision.max(other.revision), self.duration.max(other.duration));
    }
}

/// Shows that no block of the purges up to `sequence` can pass a client's final check any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PurgeCompletion {
    /// See [`PurgePosition::sequence`].
    pub sequence: u64,
    /// A store revision from after those purges were complete.
    pub revision: u64,
    /// A time after they were complete.
    pub time: Timestamp,
}

/// What a node needs to compare the purges so far, applied or from before its epoch, with a client's ring versions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PurgeHistory {
    /// No purge has a later store revision.
    pub revision: u64,
    /// The sequence number of the last purge.
    pub sequence: u64,
    /// The last completion that the store has recorded.
    pub completion: Option<PurgeCompletion>,
    /// The delay of the purges that may have run beside a member of another release or with other timeouts.
    pub mixed_ring_delay: PurgeDelay,
    /// A time after the records of those purges at which no member had a longer delay than this node.
    pub mixed_ring_end: Option<Timestamp>,
    /// The scopes of all purges, unless the store has dropped one.
    pub scopes: Option<Vec<PurgeScope>>,
}

/// The most recent purges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PurgeLog {
    /// The position of the purge before the first entry.
    base: PurgePosition,
    /// The nonce and the scope of each purge.
    entries: VecDeque<(u64, PurgeScope)>,
}

impl PurgeLog {
    pub fn append_scope(&mut self, nonce: u64, scope: PurgeScope) {
        self.entries.push_back((nonce, scope));
        if self.entries.len() > MAX_PURGE_COUNT {
            self.base = self.get_position(1);
            self.entries.pop_front();
        }
    }

    /// Appends the purge that the call `call_id` asks for.
    pub fn append_call(&mut self, call_id: u64, scope: PurgeScope) {
        self.append_scope(derive_nonce(self.get_last_position(), call_id), scope);
    }

    /// Returns the position of the purge that any node has appended for `call_id`.
    pub fn find_call(&self, call_id: u64, scope: &PurgeScope) -> Option<PurgePosition> {
        let index = self.entries.iter().enumerate().position(|(index, entry)| {
            entry.1 == *scope && entry.0 == derive_nonce(self.get_position(index), call_id)
        });
        index.map(|index| self.get_position(index + 1))
    }

    /// Returns the number of appends that keep every entry that a member at one of `positions` may still need.
    pub fn count_free_entries(&self, positions: impl Iterator<Item = PurgePosition>) -> usize {
        let applied_counts = positions.map(|position| self.count_entries_through(position).unwrap_or(0));
        MAX_PURGE_COUNT.saturating_sub(self.entries.len())
            + applied_counts.min().unwrap_or(self.entries.len())
    }

    pub fn get_last_position(&self) -> PurgePosition {
        self.get_position(self.entries.len())
    }

    /// Returns the purges after `position`, or `None` if the log no longer has them all or belongs to a
    /// history without `position`.
    pub fn list_purges_after(&self, position: PurgePosition) -> Option<Vec<(PurgePosition, PurgeScope)>> {
        let indexes = self.count_entries_through(position)?..self.entries.len();
        Some(indexes.map(|index| (self.get_position(index + 1), self.entries[index].1.clone())).collect())
    }

    /// Returns the distinct scopes of all purges, unless `earlier` lacks a purge that the log has dropped.
    pub fn list_all_scopes(&self, earlier: &PurgedScopes) -> Option<Vec<PurgeScope>> {
        let mut scopes = match self.base.sequence {
            0 => Vec::new(),
            _ => self.count_entries_through(earlier.position).map(|_| earlier.scopes.clone())?,
        };
        for (_, scope) in &self.entries {
            if !scopes.contains(scope) {
                scopes.push(scope.clone());
            }
        }
        Some(scopes)
    }

    /// Returns the value to store with `extended`, which is this log after appends. Returns `None` if `extended` has
    /// dropped no entry, or if the scopes are unknown or too large.
    pub fn extend_scopes(&self, earlier: &PurgedScopes, extended: &Self) -> Option<PurgedScopes> {
        let current =
            PurgedScopes { position: self.get_last_position(), scopes: self.list_all_scopes(earlier)? };
        let next = PurgedScopes {
            position: extended.get_last_position(),
            scopes: extended.list_all_scopes(&current)?,
        };
        let byte_count = postcard::to_stdvec(&next).expect("scopes are serializable").len();
        (extended.base.sequence > 0 && byte_count <= PurgedScopes::MAX_BYTES).then_some(next)
    }

    pub fn count_entries_through(&self, position: PurgePosition) -> Option<usize> {
        let entry_count = usize::try_from(position.sequence.checked_sub(self.base.sequence)?).ok()?;
        (entry_count <= self.entries.len() && self.get_position(entry_count) == position)
            .then_some(entry_count)
    }

    /// Returns the position after the first `entry_count` entries.
    fn get_position(&self, entry_count: usize) -> PurgePosition {
        entry_count.checked_sub(1).map_or(self.base, |index| PurgePosition {
            sequence: self.base.sequence + entry_count as u64,
            nonce: self.entries[index].0,
        })
    }
}

/// The distinct scopes of all purges through `position`. Earlier releases do not update the value, so it counts only
/// beside a log that has `position`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PurgedScopes {
    position: PurgePosition,
    scopes: Vec<PurgeScope>,
}

impl PurgedScopes {
    /// This many bytes, the calls and two full logs fit into one request to the coordinator.
    pub const MAX_BYTES: usize = 4096;
}

/// A call can be appended in two histories of the store. Its position must then differ if the earlier purges do.
fn derive_nonce(previous: PurgePosition, call_id: u64) -> u64 {
    let hash = blake3::hash([previous.nonce, call_id].map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The hash and the position of recent calls, which outlast their entries in the [`PurgeLog`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PurgeCalls(VecDeque<(u64, PurgePosition)>);

impl PurgeCalls {
    /// This many calls and two full logs fit into one request to the coordinator.
    pub const MAX_CALL_COUNT: usize = 1024;

    /// The hash covers `generation`, because an earlier release starts one without deleting the calls.
    pub fn hash_call(generation: Option<Generation>, call_id: u64, scope: &PurgeScope) -> u64 {
        let bytes = postcard::to_stdvec(&(generation, call_id, scope)).expect("a call is serializable");
        u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn append_call(&mut self, call_hash: u64, position: PurgePosition) {
        self.0.push_back((call_hash, position));
        self.0.drain(..self.0.len().saturating_sub(Self::MAX_CALL_COUNT));
    }

    /// Returns an upper bound of the sequence numbers of the dropped calls, or 0 if there are none.
    pub fn get_last_dropped_sequence(&self) -> u64 {
        let first = self.0.front().filter(|_| self.0.len() == Self::MAX_CALL_COUNT);
        first.map_or(0, |(_, position)| position.sequence.saturating_sub(1))
    }

    pub fn find_call(&self, call_hash: u64) -> Option<PurgePosition> {
        self.0.iter().find(|(hash, _)| *hash == call_hash).map(|(_, position)| *position)
    }
}

/// The number of blocks that each recent purge removed on one node. Purges that matched none are omitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PurgeCounts(Vec<(PurgePosition, u64)>);

impl PurgeCounts {
    /// The node that runs a purge sees all counts before the log has advanced by two lengths, because the
    /// log advances by one length at most beyond the last purge that this node has read.
    const RETAINED_PURGE_COUNT: u64 = 2 * MAX_PURGE_COUNT as u64;

    pub fn add_count(&mut self, position: PurgePosition, block_count: u64) {
        self.0.retain(|(earlier, _)| earlier.sequence + Self::RETAINED_PURGE_COUNT > position.sequence);
        self.0.extend((block_count > 0).then_some((position, block_count)));
    }

    pub fn get_count(&self, position: PurgePosition) -> u64 {
        self.0.iter().find(|(other, _)| *other == position).map_or(0, |(_, count)| *count)
    }
}
