//! The names of the protocol's keys. Earlier releases use none under [`KEY_PREFIX`].

use super::store::Selector;
use crate::ring::Generation;

/// The start of every key.
pub const KEY_PREFIX: &str = "v3/";
/// Followed by a fingerprint, holds the generation of the ring to which that secret belongs.
pub const LINK_PREFIX: &str = "v3/rings/";
/// Followed by a generation, holds that ring's size for the nodes of other rings.
pub const SUMMARY_PREFIX: &str = "v3/summaries/";

// The remaining keys follow `v3/GENERATION/`.

/// Rewritten with a random value by every change under [`RING`], and by each purge and completion.
pub(super) const VERSION: &str = "version";
/// The keys that define the ring. Heartbeats do not change them, and a key is deleted only together with a put
/// under [`REMOVED`], [`LOST`] or [`COMPACTION`]. A read of the modified keys therefore shows every change.
pub(super) const RING: &str = "ring/";
pub(super) const SETTINGS: &str = "ring/settings";
/// Its revision is `RingVersion::member_revision`.
pub(super) const MEMBER_VERSION: &str = "ring/member-version";
/// Followed by a name.
pub(super) const MEMBERS: &str = "ring/members/";
/// Followed by an incarnation, as are [`REMOVED`], [`HEARTBEATS`] and [`REPORTS`].
pub(super) const LOST: &str = "ring/lost/";
/// Holds whether the process has stopped, and so counts as a vote wherever it is a remover.
pub(super) const REMOVED: &str = "ring/removed/";
/// Rewritten when the keys under [`REMOVED`] are deleted.
pub(super) const COMPACTION: &str = "ring/compaction";
pub(super) const HEARTBEATS: &str = "heartbeats/";
pub(super) const REPORTS: &str = "unreachable/";
pub(super) const PROGRESS: &str = "progress";
/// Followed by the address of a node that has left the ring, as is [`SIGHTINGS`].
pub(super) const FORMER_MEMBERS: &str = "former-members/";
pub(super) const SIGHTINGS: &str = "sightings/";
/// Holds the position of the last purge, on which an append is conditional.
pub(super) const LAST_PURGE: &str = "last-purge";
/// Followed by a sequence number, as is [`COMPLETIONS`].
pub(super) const PURGES: &str = "purges/";
pub(super) const COMPLETIONS: &str = "completions/";
/// Stands for the purges before those under [`PURGES`]. Only a store that cannot be restored has it.
pub(super) const DROPPED_PURGES: &str = "dropped-purges";
/// Followed by a sequence number for the sum of all nodes, or also by a slash and an incarnation for one node's count.
pub(super) const PURGE_COUNTS: &str = "purge-counts/";

/// Formats the keys of one generation.
#[derive(Clone, Debug)]
pub(super) struct RingKeys {
    pub generation: Generation,
    prefix: String,
}

impl RingKeys {
    pub fn new(generation: Generation) -> Self {
        Self { generation, prefix: format!("{KEY_PREFIX}{generation}/") }
    }

    pub fn format_key(&self, suffix: &str) -> String {
        [&self.prefix, suffix].concat()
    }

    pub fn format_member_key(&self, name: &str) -> String {
        [&self.prefix, MEMBERS, name].concat()
    }

    pub fn format_address_key(&self, kind: &str, address: &str) -> String {
        [&self.prefix, kind, address].concat()
    }

    /// Such keys sort by `number`.
    pub fn format_numbered_key(&self, kind: &str, number: u64) -> String {
        format!("{}{kind}{number:016x}", self.prefix)
    }

    pub fn format_summary_key(&self) -> String {
        format!("{SUMMARY_PREFIX}{}", self.generation)
    }

    /// Selects the keys of `kind` whose number is at least `start` and below `end`.
    pub fn select_numbers(&self, kind: &str, start: u64, end: u64) -> Selector {
        Selector::Range(self.format_numbered_key(kind, start), self.format_numbered_key(kind, end))
    }

    pub fn strip_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        key.strip_prefix(&self.prefix)
    }
}

pub(super) fn format_link_key(fingerprint: &[u8; 16]) -> String {
    format!("{LINK_PREFIX}{}", hex::encode(fingerprint))
}
