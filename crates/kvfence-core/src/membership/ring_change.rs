//! The last changes of the ring, as the value of the version key carries them.
//!
//! etcd visits every key of a range even if it returns only the modified ones. So that a change does not cost each node
//! such a scan, its writer appends its puts, and the changes before it, to the version key, which every heartbeat reads.
//! The key's put count tells a reader whether these are all that it has missed.

use serde::{Deserialize, Serialize};

use super::keys::{self, RingKeys};
use super::records::decode_value;
use super::store::{Entry, Transaction, Write};

/// The number of earlier changes that a writer repeats. A drain makes two in direct succession.
const REPEATED_CHANGE_COUNT: usize = 2;

/// Keys under [`keys::RING`], without the generation's prefix, and their values.
type Puts = Vec<(String, Vec<u8>)>;

/// One transaction that has written the version key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RingChange {
    /// That of the version key afterwards.
    put_count: u64,
    revision: u64,
    puts: Puts,
}

impl RingChange {
    /// Returns the entries that the change has put, as if it had also created them.
    pub fn build_entries(&self, keys: &RingKeys) -> Vec<Entry> {
        let build_entry = |(suffix, value): &(String, Vec<u8>)| Entry {
            key: keys.format_key(suffix),
            value: value.clone(),
            create_revision: self.revision,
            modify_revision: self.revision,
            put_count: 1,
        };
        self.puts.iter().map(build_entry).collect()
    }
}

/// Returns the changes in `version`, oldest first. The founder of a generation writes none.
fn list_changes(version: &Entry) -> Vec<RingChange> {
    let Ok((_nonce, puts, mut changes)) = decode_value::<(u64, Puts, Vec<RingChange>)>(version) else {
        return Vec::new();
    };
    changes.push(RingChange { put_count: version.put_count, revision: version.modify_revision, puts });
    changes
}

/// Returns all changes from the version `known` to the version `current`, if the latter has them.
pub(super) fn find_missed_changes(known: &Entry, current: &Entry) -> Option<Vec<RingChange>> {
    let mut changes = list_changes(current);
    changes.retain(|change| change.put_count > known.put_count);
    let is_complete = !changes.is_empty()
        && changes.iter().map(|change| change.put_count).eq(known.put_count + 1..=current.put_count);
    is_complete.then_some(changes)
}

/// Completes the version key's value in `transaction`, if it has one. `known` is a version of each history in which
/// the transaction can succeed.
pub(super) fn attach_changes(transaction: &mut Transaction, keys: &RingKeys, known: Option<&Entry>) {
    let version_key = keys.format_key(keys::VERSION);
    let find_put = |write: &Write| {
        let Write::Put(key, value) = write else { return None };
        Some((
            keys.strip_prefix(key).filter(|suffix| suffix.starts_with(keys::RING))?.to_owned(),
            value.clone(),
        ))
    };
    let puts: Puts = transaction.writes.iter().filter_map(find_put).collect();
    for write in &mut transaction.writes {
        if let Write::Put(key, value) = write
            && *key == version_key
        {
            let earlier = known.map(list_changes).unwrap_or_default();
            let repeated = &earlier[earlier.len().saturating_sub(REPEATED_CHANGE_COUNT)..];
            *value = postcard::to_extend(&(&puts, repeated), std::mem::take(value))
                .expect("changes are serializable");
        }
    }
}
