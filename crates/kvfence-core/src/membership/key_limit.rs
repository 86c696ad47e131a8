//! The number of keys that the protocol needs, for a store that must bound its memory.

use super::keys::{self, KEY_PREFIX};
use super::purge_counts::MAX_UNSUMMED_COUNT;
use super::purge_history::MAX_RETAINED_PURGE_COUNT;
use super::store::{MemoryStore, Selector, Transaction, Write};
use crate::limits::MAX_MEMBER_COUNT;

/// A registration, a heartbeat, an address report, the mark of a removal, a former member's address and a sighting.
const KEYS_PER_RECORD: usize = 6;
/// The purge, its completion and the sum of its counts.
pub(super) const KEYS_PER_PURGE: usize = 3;
/// Covers the keys that exist once for each ring or secret.
const SINGLE_KEY_COUNT: usize = 64;

/// The keys of the largest ring with as many lost nodes as members, and with a full purge log.
pub const MAX_KEY_COUNT: usize = 2 * MAX_MEMBER_COUNT * KEYS_PER_RECORD
    + MAX_RETAINED_PURGE_COUNT * KEYS_PER_PURGE
    + MAX_UNSUMMED_COUNT
    + SINGLE_KEY_COUNT;

/// Whether `transaction` would add a ring, a member, a purge or a foreign key to a `store` that has [`MAX_KEY_COUNT`] keys.
///
/// All other keys follow from those. Heartbeats, removals and cleanups create some, and must succeed for the store to shrink.
pub fn exceeds_key_limit(store: &MemoryStore, transaction: &Transaction) -> bool {
    let adds_key = |write: &Write| {
        matches!(write, Write::Put(key, _)
            if !is_dependent_key(key) && store.select_entries(&Selector::Key(key.clone())).next().is_none())
    };
    store.count_keys() >= MAX_KEY_COUNT && transaction.writes.iter().any(adds_key)
}

fn is_dependent_key(key: &str) -> bool {
    let suffix = key.strip_prefix(KEY_PREFIX).and_then(|rest| rest.split_once('/'));
    suffix.is_some_and(|(_, suffix)| {
        ![keys::SETTINGS, keys::MEMBERS, keys::PURGES].iter().any(|kind| suffix.starts_with(kind))
    })
}
