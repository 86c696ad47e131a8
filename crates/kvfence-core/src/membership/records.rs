//! The keys and values that the protocol keeps in the store.
//!
//! Conditions compare encoded values, so a node cannot change a key whose value has a field that it does not
//! know. New data therefore goes under new keys, which nodes of earlier releases never read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::admission::{Admission, MemberSecrets};
use super::purge_log::{PurgeCalls, PurgeCounts, PurgeDelay, PurgeLog, PurgePosition, PurgedScopes};
use super::reachability::AddressReport;
use super::store::{Condition, Entry, Selector, Transaction, Write};
use super::timing::Timing;
use crate::ring::RunLayout;
use crate::ring::{Epoch, Generation, Member, Ring, RingVersion};

/// Holds the [`Generation`]. Every write is conditional on it.
pub const GENERATION_KEY: &str = "generation";
/// Present while leases of an earlier generation may still run. No node joins until it is deleted.
pub const QUARANTINE_KEY: &str = "quarantine";
/// Rewritten by every join, drain, removal and purge. Its revision is the ring version.
pub const VERSION_KEY: &str = "version";
/// Holds the most recent purges.
pub const PURGES_KEY: &str = "purges";
/// Holds the calls of more purges than [`PURGES_KEY`] has. It is written only together with that key.
pub const PURGE_CALLS_KEY: &str = "purge-calls";
/// Holds the scopes of all purges once [`PURGES_KEY`] has dropped one. It is written only together with that key.
pub const PURGED_SCOPES_KEY: &str = "purged-scopes";
/// Holds [`PurgeHistory::mixed_ring_delay`](super::PurgeHistory), for the nodes that join after an upgrade.
pub const PURGE_DELAY_KEY: &str = "purge-delay";
/// Holds the generation and the position of a purge that is complete. Earlier releases neither write nor delete it.
pub const COMPLETED_PURGE_KEY: &str = "completed-purge";
/// Followed by a node name, holds that node's [`MemberRecord`].
pub const MEMBER_PREFIX: &str = "members/";
/// Followed by a node name, holds the number of blocks that recent purges removed on that node.
pub const PURGE_COUNTS_PREFIX: &str = "purge-counts/";
/// Followed by a node name, holds the last [`AddressReport`] about that node.
pub const ADDRESS_REPORT_PREFIX: &str = "unreachable/";
/// Followed by a node name, holds the fingerprints of that node's secrets.
pub const SECRETS_PREFIX: &str = "secrets/";
/// Holds the incarnation of the last node that joined a ring without fingerprints.
pub const FOUNDER_KEY: &str = "founder";
/// Followed by an incarnation, says that it has left the ring, has no running promise and gives none.
pub const DEPARTURE_PREFIX: &str = "departed/";

/// The prefixes of all keys that belong to one member, and are deleted with it.
pub(super) const MEMBER_KEY_PREFIXES: [&str; 4] =
    [MEMBER_PREFIX, PURGE_COUNTS_PREFIX, ADDRESS_REPORT_PREFIX, SECRETS_PREFIX];

/// The first [`MemberRecord::sequence`]. Earlier releases, which renew a lease before they apply a purge, start at 0.
pub(super) const FIRST_SEQUENCE: u64 = 1 << 40;

/// The first byte of every value.
const FORMAT_VERSION: u8 = 1;

/// A node's registration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRecord {
    /// See [`Member::address`].
    pub address: Arc<str>,
    /// See [`Member::weight`].
    pub weight: u32,
    /// The node's configured layout. The ring uses that of the oldest member.
    pub run_layout: RunLayout,
    /// See [`Epoch::incarnation`].
    pub incarnation: u64,
    /// Increases with every heartbeat attempt, so that no value occurs twice.
    pub sequence: u64,
    /// The node's [`Timing::member_timeout`](super::Timing).
    pub member_timeout: Duration,
    /// The node's [`Timing::outage_limit`](super::Timing).
    pub outage_limit: Duration,
    /// The last purge that the node applied.
    pub last_purge: PurgePosition,
    /// The incarnations whose promises extend the node's lease, and whose votes remove it.
    pub removers: Vec<u64>,
    /// The removers that have voted to remove the node. A heartbeat clears the list.
    pub votes: Vec<u64>,
}

/// A [`MemberRecord`] as it was read from the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredMember {
    /// The value.
    pub record: MemberRecord,
    /// The revision that created the key.
    pub create_revision: u64,
}

impl StoredMember {
    /// Returns the epoch of this registration.
    pub fn get_epoch(&self, generation: Generation) -> Epoch {
        Epoch { generation, revision: self.create_revision, incarnation: self.record.incarnation }
    }
}

/// The value of [`QUARANTINE_KEY`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantine {
    /// Random, so that each rewrite restarts the wait.
    pub nonce: u64,
    /// The time for which the value must stay unchanged.
    pub duration: Duration,
}

/// A value that this version cannot decode.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the value of key {0:?} in the membership store is not in format version {FORMAT_VERSION}")]
pub struct FormatError(String);

/// The decoded entries of one transaction result.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// The value of [`GENERATION_KEY`].
    pub generation: Option<Generation>,
    /// The value of [`QUARANTINE_KEY`].
    pub quarantine: Option<Quarantine>,
    /// The revision of [`VERSION_KEY`].
    pub ring_revision: u64,
    /// The value of [`PURGES_KEY`].
    pub(super) purges: PurgeLog,
    /// The revision of [`PURGES_KEY`].
    pub(super) purge_revision: u64,
    /// The value of [`PURGE_DELAY_KEY`].
    pub(super) mixed_ring_delay: Option<PurgeDelay>,
    /// The value of [`COMPLETED_PURGE_KEY`].
    pub(super) completed_purge: Option<(Generation, PurgePosition)>,
    /// The revision of [`COMPLETED_PURGE_KEY`].
    pub(super) completion_revision: u64,
    /// The value of [`PURGE_CALLS_KEY`].
    pub(super) purge_calls: PurgeCalls,
    /// The value of [`PURGED_SCOPES_KEY`].
    pub(super) purged_scopes: PurgedScopes,
    /// The values under [`PURGE_COUNTS_PREFIX`], by name.
    pub(super) purge_counts: BTreeMap<Arc<str>, PurgeCounts>,
    /// The value under [`ADDRESS_REPORT_PREFIX`] that was read.
    pub(super) address_report: Option<AddressReport>,
    /// The incarnations under [`DEPARTURE_PREFIX`].
    pub(super) departures: BTreeSet<u64>,
    /// The value of [`FOUNDER_KEY`].
    pub(super) founder: Option<u64>,
    /// The values under [`SECRETS_PREFIX`], by name.
    pub(super) secrets: BTreeMap<Arc<str>, MemberSecrets>,
    /// The members that were read, by name.
    pub members: BTreeMap<Arc<str>, StoredMember>,
}

impl Snapshot {
    /// Decodes `entries`.
    pub fn decode<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Result<Self, FormatError> {
        let mut snapshot = Self::default();
        for entry in entries {
            match entry.key.as_str() {
                GENERATION_KEY => snapshot.generation = Some(decode_value(entry)?),
                QUARANTINE_KEY => snapshot.quarantine = Some(decode_value(entry)?),
                VERSION_KEY => snapshot.ring_revision = entry.modify_revision,
                PURGES_KEY => {
                    (snapshot.purges, snapshot.purge_revision) = (decode_value(entry)?, entry.modify_revision)
                }
                PURGE_DELAY_KEY => snapshot.mixed_ring_delay = Some(decode_value(entry)?),
                COMPLETED_PURGE_KEY => {
                    snapshot.completed_purge = Some(decode_value(entry)?);
                    snapshot.completion_revision = entry.modify_revision;
                }
                PURGE_CALLS_KEY => snapshot.purge_calls = decode_value(entry)?,
                PURGED_SCOPES_KEY => snapshot.purged_scopes = decode_value(entry)?,
                key if key.starts_with(PURGE_COUNTS_PREFIX) => {
                    snapshot
                        .purge_counts
                        .insert(key[PURGE_COUNTS_PREFIX.len()..].into(), decode_value(entry)?);
                }
                key if key.starts_with(ADDRESS_REPORT_PREFIX) => {
                    snapshot.address_report = Some(decode_value(entry)?)
                }
                key if key.starts_with(DEPARTURE_PREFIX) => {
                    _ = snapshot.departures.insert(decode_value(entry)?)
                }
                FOUNDER_KEY => snapshot.founder = Some(decode_value(entry)?),
                key if key.starts_with(SECRETS_PREFIX) => {
                    snapshot.secrets.insert(key[SECRETS_PREFIX.len()..].into(), decode_value(entry)?);
                }
                key => {
                    let name = key.strip_prefix(MEMBER_PREFIX).ok_or_else(|| FormatError(key.into()))?;
                    let (record, create_revision) = (decode_value(entry)?, entry.create_revision);
                    snapshot.members.insert(name.into(), StoredMember { record, create_revision });
                }
            }
        }
        Ok(snapshot)
    }

    /// The snapshot must contain all members and their secrets.
    pub(super) fn build_admission(&self) -> Admission {
        let secrets = self.secrets.iter().filter(|(name, secrets)| {
            self.members.get(*name).is_some_and(|member| member.record.incarnation == secrets.incarnation)
        });
        let members: BTreeMap<_, _> =
            secrets.map(|(name, secrets)| (name.clone(), secrets.clone())).collect();
        let unknown_members = self.members.iter().filter(|(name, _)| !members.contains_key(*name));
        let unknown_members = unknown_members.map(|(_, member)| member.record.incarnation).collect();
        Admission { founder: self.founder, members, unknown_members }
    }

    /// Returns the longest [`Timing::purge_delay`] of a member. The snapshot must contain all members.
    pub(super) fn find_longest_purge_delay(&self) -> Duration {
        let records = self.members.values().map(|member| &member.record);
        let earlier_records = records.clone().filter(|record| record.sequence < FIRST_SEQUENCE);
        let delays = earlier_records.map(|record| record.member_timeout * 2);
        delays.fold(find_longest_timing(records).purge_delay(), Duration::max)
    }

    /// Returns the sequence number through which the purges of the log are known to be complete.
    pub(super) fn find_completed_sequence(&self) -> Option<u64> {
        let (generation, position) = self.completed_purge?;
        let is_in_log =
            Some(generation) == self.generation && self.purges.count_entries_through(position).is_some();
        is_in_log.then_some(position.sequence)
    }

    /// Returns the ring. The snapshot must contain all members.
    pub fn build_ring(&self) -> Ring {
        let generation = self.generation.unwrap_or_default();
        let members = self.members.iter().map(|(name, member)| Member {
            name: name.clone(),
            address: member.record.address.clone(),
            epoch: member.get_epoch(generation),
            weight: member.record.weight.max(1),
            state: if member.record.weight == 0 {
                crate::ring::MemberState::Standby
            } else {
                crate::ring::MemberState::Active
            },
        });
        let oldest = self.members.values().min_by_key(|member| member.create_revision);
        Ring {
            version: RingVersion {
                generation,
                revision: self.ring_revision,
                member_revision: self.ring_revision,
            },
            lost_epochs: Vec::new(),
            members: members.collect(),
            run_layout: oldest.map(|member| member.record.run_layout).unwrap_or_default(),
        }
    }
}

/// Returns the transaction that gives an empty store a generation without a quarantine. It is safe
/// only if no node has ever used a store at this address.
pub fn build_new_cluster_transaction(generation: Generation) -> Transaction {
    Transaction {
        conditions: vec![require_value::<Generation>(GENERATION_KEY, None)],
        writes: vec![put_value(GENERATION_KEY, &generation), bump_version()],
        reads: Vec::new(),
    }
}

/// Returns the longest member timeout and the longest outage limit in `records`.
pub(super) fn find_longest_timing<'a>(records: impl Iterator<Item = &'a MemberRecord> + Clone) -> Timing {
    Timing {
        member_timeout: records.clone().map(|record| record.member_timeout).max().unwrap_or_default(),
        outage_limit: records.map(|record| record.outage_limit).max().unwrap_or_default(),
    }
}

/// Whether `value` is one that [`GENERATION_KEY`] can have.
pub fn is_generation_value(value: &[u8]) -> bool {
    value.first() == Some(&FORMAT_VERSION) && value.len() == encode_value(&Generation::default()).len()
}

pub(super) fn format_member_key(name: &str) -> String {
    format!("{MEMBER_PREFIX}{name}")
}

pub(super) fn format_departure_key(incarnation: u64) -> String {
    format!("{DEPARTURE_PREFIX}{incarnation:016x}")
}

pub(super) fn require_value<T: Serialize>(key: &str, expected: Option<&T>) -> Condition {
    Condition { key: key.into(), expected: expected.map(encode_value) }
}

pub(super) fn put_value<T: Serialize>(key: &str, value: &T) -> Write {
    Write::Put(key.into(), encode_value(value))
}

pub(super) fn delete_key(key: &str) -> Write {
    Write::Delete(Selector::Key(key.into()))
}

/// Returns the writes that remove the member `name` from the ring.
pub(super) fn delete_member(name: &str) -> Vec<Write> {
    let deletes = MEMBER_KEY_PREFIXES.map(|prefix| delete_key(&format!("{prefix}{name}")));
    deletes.into_iter().chain([bump_version()]).collect()
}

pub(super) fn bump_version() -> Write {
    put_value(VERSION_KEY, &())
}

fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("records are serializable")
}

fn decode_value<T: DeserializeOwned>(entry: &Entry) -> Result<T, FormatError> {
    let bytes = entry.value.strip_prefix(&[FORMAT_VERSION]);
    bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).ok_or_else(|| FormatError(entry.key.clone()))
}
