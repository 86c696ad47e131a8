//! The contract of the membership store, and its in-memory implementation.
//!
//! A store executes each [`Transaction`] atomically and linearizably, at most once. A transaction
//! whose result was lost may still take effect at any later time. A store that is restored from a
//! snapshot must fail at least one transaction of each client before it executes another.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

/// Largest number of conditions, and of writes and reads together, in a transaction. It is etcd's
/// default limit less one, which the etcd driver needs.
pub const MAX_OPERATION_COUNT: usize = 127;
/// Largest encoded transaction. An append of purges that also writes the dropped ones is the largest.
pub const MAX_TRANSACTION_BYTES: usize = 256 << 10;

/// Holds if `key` has the value `expected`; `None` stands for an absent key.
///
/// Conditions compare values because a wiped or restored store issues revisions again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the type's comment covers its fields")]
pub struct Condition {
    pub key: String,
    pub expected: Option<Vec<u8>>,
}

/// A set of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selector {
    /// One key.
    Key(String),
    /// All keys that start with the string.
    Prefix(String),
    /// The keys from the first string up to the second, which is excluded.
    Range(String, String),
    /// The keys that start with the string and whose last put has a higher revision. It is for reads only.
    ModifiedAfter(String, u64),
}

impl Selector {
    /// Returns the lowest key that the selector can contain.
    pub fn get_start(&self) -> &str {
        let (Self::Key(start) | Self::Prefix(start) | Self::Range(start, _) | Self::ModifiedAfter(start, _)) =
            self;
        start
    }

    /// Whether `key` is in the selector's range, whatever its revision.
    pub fn contains_key(&self, key: &str) -> bool {
        match self {
            Self::Key(selected) => key == selected,
            Self::Prefix(prefix) | Self::ModifiedAfter(prefix, _) => key.starts_with(prefix),
            Self::Range(start, end) => (start.as_str()..end.as_str()).contains(&key),
        }
    }
}

/// A change. The writes of one transaction must not overlap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Sets a key to a value.
    Put(String, Vec<u8>),
    /// Deletes keys.
    Delete(Selector),
}

/// Applies `writes` if all `conditions` hold, and then performs `reads` in either case.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the type's comment covers its fields")]
pub struct Transaction {
    pub conditions: Vec<Condition>,
    pub writes: Vec<Write>,
    pub reads: Vec<Selector>,
}

/// A stored key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key.
    pub key: String,
    /// The value.
    pub value: Vec<u8>,
    /// The revision at which the key last went from absent to present.
    pub create_revision: u64,
    /// The revision of the key's last put.
    pub modify_revision: u64,
    /// The number of puts since the key was last absent.
    pub put_count: u64,
}

/// The result of a [`Transaction`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionResult {
    /// Whether all conditions held.
    pub succeeded: bool,
    /// The store's revision after the transaction. Each transaction that changes a key increases it.
    pub revision: u64,
    /// The entries of each read in turn, sorted by key within a read.
    pub entries: Vec<Entry>,
}

/// The store behind the embedded coordinator and the simulation.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    entries: BTreeMap<String, Entry>,
    revision: u64,
}

impl MemoryStore {
    /// Executes `transaction`.
    pub fn execute(&mut self, transaction: &Transaction) -> TransactionResult {
        let succeeded = transaction.conditions.iter().all(|condition| {
            self.entries.get(&condition.key).map(|entry| &entry.value) == condition.expected.as_ref()
        });
        if succeeded {
            let revision = self.revision + 1;
            transaction.writes.iter().for_each(|write| self.apply_write(write, revision));
        }
        let entries = transaction.reads.iter().flat_map(|selector| self.select_entries(selector));
        TransactionResult { succeeded, revision: self.revision, entries: entries.cloned().collect() }
    }

    /// Returns the entries that `selector` names, sorted by key.
    pub fn select_entries<'a>(&'a self, selector: &'a Selector) -> impl Iterator<Item = &'a Entry> {
        let revision = if let Selector::ModifiedAfter(_, revision) = selector { *revision } else { 0 };
        let entries = self.entries.range::<str, _>((Bound::Included(selector.get_start()), Bound::Unbounded));
        let entries = entries.map(|(_, entry)| entry).take_while(|entry| selector.contains_key(&entry.key));
        entries.filter(move |entry| entry.modify_revision > revision)
    }

    /// Returns the number of keys.
    pub fn count_keys(&self) -> usize {
        self.entries.len()
    }

    fn apply_write(&mut self, write: &Write, revision: u64) {
        match write {
            Write::Put(key, value) => {
                let (create_revision, put_count) = self
                    .entries
                    .get(key)
                    .map_or((revision, 1), |entry| (entry.create_revision, entry.put_count + 1));
                let entry = Entry {
                    key: key.clone(),
                    value: value.clone(),
                    create_revision,
                    modify_revision: revision,
                    put_count,
                };
                self.entries.insert(key.clone(), entry);
                self.revision = revision;
            }
            Write::Delete(selector) => {
                let keys: Vec<_> = self.select_entries(selector).map(|entry| entry.key.clone()).collect();
                for key in keys {
                    self.entries.remove(&key);
                    self.revision = revision;
                }
            }
        }
    }
}
