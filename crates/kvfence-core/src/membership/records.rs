//! The values that the protocol keeps in the store.
//!
//! Conditions compare the bytes that were read, and decoding ignores trailing bytes and unknown keys. A later release
//! can therefore append fields and add keys.

use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use super::keys::{self, RingKeys};
pub use super::keys::{KEY_PREFIX, LINK_PREFIX, SUMMARY_PREFIX};
use super::store::{Condition, Entry, Selector, Transaction, Write};
use crate::ring::{Generation, MemberState, RunLayout};

/// The first byte of every value.
const FORMAT_VERSION: u8 = 1;

/// Identifies a secret without revealing it.
pub type Fingerprint = [u8; 16];

/// The fingerprint of a node without a secret, or with a store that checks the secret itself.
pub(super) const NO_SECRET: Fingerprint = [0; 16];

/// What is known about nodes that the generation does not list. It only advances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// Leases from heartbeats of an earlier generation may run, so no node joins.
    #[default]
    Quarantine,
    /// Nodes of an earlier generation, whose outage limit is unknown, may serve on promises.
    Open,
    /// The generation has had a witness. Only a restore can hide a node.
    Witnessed,
    /// The store is new and cannot be restored, so it lists every node.
    Complete,
}

/// The value of [`keys::SETTINGS`]. Every join is conditional on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Settings {
    pub stage: Stage,
    /// The layout of the last node that found the ring without members.
    pub run_layout: RunLayout,
    /// The incarnation of that node.
    pub first_incarnation: u64,
    /// The longest outage limit of any node that has joined. It never decreases, because a restore may hide that node.
    pub longest_outage_limit: Duration,
}

/// The part of a node's record that defines the ring.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Registration {
    pub incarnation: u64,
    pub address: Arc<str>,
    pub weight: u32,
    pub state: MemberState,
    pub member_timeout: Duration,
    pub outage_limit: Duration,
    /// Those of the node's secrets, whether or not they are linked to the ring.
    pub fingerprints: Vec<Fingerprint>,
    /// Whether the process is stopping. Other members then no longer name it as a remover.
    pub is_draining: bool,
}

/// A registration that has lost its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LostRegistration {
    /// See `Epoch::revision`.
    pub epoch_revision: u64,
    pub registration: Registration,
}

/// The part of a node's record that each heartbeat rewrites. It exists while the node is a member or lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Heartbeat {
    /// Increases with every attempt, so that no value occurs twice.
    pub sequence: u64,
    /// The sequence number of the last purge that the node has applied and counted.
    pub last_purge: u64,
    pub progress: Progress,
    pub is_witness: bool,
    /// The incarnations whose promises extend the node's lease, and whose votes remove it.
    pub removers: Vec<u64>,
    /// The removers that have voted to remove the node. A heartbeat clears the list.
    pub votes: Vec<u64>,
    /// With `votes`, the revision at which the node itself wrote the value.
    pub write_revision: Option<u64>,
}

/// Revisions of one member, or the lowest of all under [`keys::PROGRESS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The member revision that replies carry.
    pub ring_read: u64,
    /// The last member revision under which all blocks and reservations were handed over.
    pub handed_over: u64,
    /// That of the last acknowledged heartbeat.
    pub heartbeat_revision: u64,
}

impl Progress {
    /// Whether a joiner's next step may depend on the difference from `other`.
    pub fn has_other_rings(&self, other: &Self) -> bool {
        (self.ring_read, self.handed_over) != (other.ring_read, other.handed_over)
    }
}

/// What the nodes of other rings know about a ring. Its oldest members rewrite it with each heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary {
    pub member_count: u64,
    /// The revision that created the generation.
    pub create_revision: u64,
}

/// A node that has a lease which the store does not list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sighting {
    /// The time for which the node can serve without another heartbeat.
    pub limit: Duration,
    /// The node's ring, if its lease rests on a heartbeat, so that it has a store.
    pub ring: Option<(Generation, Summary)>,
}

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
    /// A hash of the previous position, the generation, the call's id and the scope. A restored store issues sequence
    /// numbers again, but not this chain.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PurgeRecord {
    pub position: PurgePosition,
    pub call_id: u64,
    pub scope: PurgeScope,
    /// The operator has stated that no process outside the ring's members ran when the purge was recorded.
    pub are_old_nodes_stopped: bool,
    /// A caller with rights on only some tenants has stated the same. That covers this and earlier purges of the tenant.
    #[serde(deserialize_with = "decode_appended_flag")]
    pub has_tenant_assurance: bool,
}

/// Decodes a flag at the end of a value, which the records of 0.4.0 lack.
fn decode_appended_flag<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(deserializer).unwrap_or(false))
}

/// The value of [`keys::DROPPED_PURGES`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DroppedPurges {
    /// The last purge that the log has dropped.
    pub last_position: PurgePosition,
    /// The last purge whose scope is unknown. It covers every scope.
    pub base: DroppedPurge,
    /// Of the purges after `base`, the last one of each scope in ascending order, with the scope's hash.
    pub scopes: Vec<(DroppedPurge, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DroppedPurge {
    pub sequence: u64,
    /// A revision at which the purge was complete. With `None`, the next completion in the log covers it.
    pub completion_revision: Option<u64>,
}

/// A peer's statement that a member's address does not lead to that member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressReport {
    /// The reported member's incarnation.
    pub incarnation: u64,
    /// The reported member's heartbeat number, which makes each later report a different value.
    pub sequence: u64,
    /// The name of the peer.
    pub reporter: Arc<str>,
    /// The error of the peer's last check.
    pub cause: Arc<str>,
}

/// An entry that this version cannot decode.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the value of key {0:?} in the membership store is not in format version {FORMAT_VERSION}")]
pub struct FormatError(pub(super) String);

/// A decoded value with the entry that it was read from.
#[derive(Clone, Debug)]
pub(super) struct Stored<T> {
    pub value: T,
    pub entry: Entry,
}

impl<T: DeserializeOwned> Stored<T> {
    pub fn decode(entry: &Entry) -> Result<Self, FormatError> {
        Ok(Self { value: decode_value(entry)?, entry: entry.clone() })
    }

    pub fn require_unchanged(&self) -> Condition {
        Condition { key: self.entry.key.clone(), expected: Some(self.entry.value.clone()) }
    }
}

/// Returns the transaction that gives an empty store a ring whose joins and purges wait for no unlisted node. It is safe
/// only if no node has used a store at this address, and if the store cannot be restored. The ring is that of the
/// machines that have no fingerprints.
pub fn build_new_cluster_transaction(generation: Generation) -> Transaction {
    build_founding_transaction(&RingKeys::new(generation), &[NO_SECRET], Stage::Complete)
}

/// Returns the transaction that creates a generation for `fingerprints`, unless one of them has a ring.
pub(super) fn build_founding_transaction(
    keys: &RingKeys,
    fingerprints: &[Fingerprint],
    stage: Stage,
) -> Transaction {
    let link_keys = || fingerprints.iter().map(keys::format_link_key);
    let settings = Settings { stage, ..Settings::default() };
    let mut writes = vec![put_value(keys.format_key(keys::SETTINGS), &settings), bump_version(keys, 0)];
    writes.extend(link_keys().map(|key| put_value(key, &keys.generation)));
    Transaction { conditions: link_keys().map(require_absence).collect(), writes, reads: Vec::new() }
}

/// Returns the write that raises `RingVersion::revision`. `nonce` must be random.
pub(super) fn bump_version(keys: &RingKeys, nonce: u64) -> Write {
    put_value(keys.format_key(keys::VERSION), &nonce)
}

/// Returns the writes that also raise `RingVersion::member_revision`.
pub(super) fn bump_member_version(keys: &RingKeys, nonce: u64) -> [Write; 2] {
    [bump_version(keys, nonce), put_value(keys.format_key(keys::MEMBER_VERSION), &())]
}

/// Returns the write that makes the ring ask the former member at `address`.
pub(super) fn put_address(keys: &RingKeys, address: &str) -> Write {
    put_value(keys.format_address_key(keys::FORMER_MEMBERS, address), &())
}

/// Returns the writes that make the ring forget `address`.
pub(super) fn delete_address(keys: &RingKeys, address: &str) -> [Write; 2] {
    [keys::FORMER_MEMBERS, keys::SIGHTINGS].map(|kind| delete_key(keys.format_address_key(kind, address)))
}

pub(super) fn require_absence(key: String) -> Condition {
    Condition { key, expected: None }
}

pub(super) fn put_value<T: Serialize>(key: String, value: &T) -> Write {
    Write::Put(key, encode_value(value))
}

pub(super) fn delete_key(key: String) -> Write {
    Write::Delete(Selector::Key(key))
}

pub(super) fn encode_value<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("records are serializable")
}

pub(super) fn decode_value<T: DeserializeOwned>(entry: &Entry) -> Result<T, FormatError> {
    let bytes = entry.value.strip_prefix(&[FORMAT_VERSION]);
    bytes.and_then(|bytes| postcard::from_bytes(bytes).ok()).ok_or_else(|| FormatError(entry.key.clone()))
}
