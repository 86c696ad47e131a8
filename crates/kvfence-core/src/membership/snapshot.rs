//! Decodes the entries of one transaction result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::keys::{self, LINK_PREFIX, RingKeys, SUMMARY_PREFIX};
use super::records::{
    AddressReport, DroppedPurges, Fingerprint, FormatError, Heartbeat, LostRegistration, Progress,
    PurgeRecord, Registration, Settings, Sighting, Stored, Summary, decode_value,
};
use super::store::Entry;
use crate::ring::Generation;

/// The entries that a transaction has read: of the directory, and of one generation. [`keys`] describes them.
#[derive(Clone, Debug, Default)]
pub(super) struct Snapshot {
    pub links: BTreeMap<Fingerprint, Stored<Generation>>,
    pub summaries: BTreeMap<Generation, Stored<Summary>>,
    pub version: Option<Stored<u64>>,
    pub settings: Option<Stored<Settings>>,
    pub member_revision: Option<u64>,
    pub members: BTreeMap<Arc<str>, Stored<Registration>>,
    pub lost: Vec<Stored<LostRegistration>>,
    pub removed: Vec<(u64, bool)>,
    pub has_compaction: bool,
    pub heartbeats: BTreeMap<u64, Stored<Heartbeat>>,
    pub address_report: Option<AddressReport>,
    pub progress: Progress,
    /// The revision of each address.
    pub former_members: BTreeMap<Arc<str>, u64>,
    pub sightings: BTreeMap<Arc<str>, Stored<Sighting>>,
    /// In the order of the log.
    pub purges: Vec<Stored<PurgeRecord>>,
    pub dropped_purges: Option<DroppedPurges>,
    /// The sequence number and the revision of each completion, in that order.
    pub completions: Vec<(u64, u64)>,
    /// The sum of the nodes' counts, by the purge's sequence number.
    pub purge_counts: BTreeMap<u64, u64>,
    /// Those of these purges that have counts of single nodes.
    pub unsummed_purges: BTreeSet<u64>,
}

impl Snapshot {
    /// Ignores the entries of other generations than that of `ring_keys`.
    pub fn decode<'a>(
        ring_keys: Option<&RingKeys>,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> Result<Self, FormatError> {
        let mut snapshot = Self::default();
        for entry in entries {
            if let Some(text) = entry.key.strip_prefix(LINK_PREFIX) {
                snapshot.links.insert(parse_hex(text, entry)?, Stored::decode(entry)?);
            } else if let Some(text) = entry.key.strip_prefix(SUMMARY_PREFIX) {
                snapshot.summaries.insert(Generation(parse_hex(text, entry)?), Stored::decode(entry)?);
            } else if let Some(suffix) = ring_keys.and_then(|keys| keys.strip_prefix(&entry.key)) {
                snapshot.add_ring_entry(suffix, entry)?;
            }
        }
        Ok(snapshot)
    }

    fn add_ring_entry(&mut self, suffix: &str, entry: &Entry) -> Result<(), FormatError> {
        let parse_number = |kind: &str| {
            let text = suffix[kind.len()..].split('/').next().unwrap_or_default();
            parse_hex(text, entry).map(u64::from_be_bytes)
        };
        match suffix {
            keys::VERSION => self.version = Some(Stored::decode(entry)?),
            keys::SETTINGS => self.settings = Some(Stored::decode(entry)?),
            keys::MEMBER_VERSION => self.member_revision = Some(entry.modify_revision),
            keys::COMPACTION => self.has_compaction = true,
            keys::DROPPED_PURGES => self.dropped_purges = Some(decode_value(entry)?),
            keys::PROGRESS => self.progress = decode_value(entry)?,
            _ if suffix.starts_with(keys::MEMBERS) => {
                self.members.insert(suffix[keys::MEMBERS.len()..].into(), Stored::decode(entry)?);
            }
            _ if suffix.starts_with(keys::HEARTBEATS) => {
                self.heartbeats.insert(parse_number(keys::HEARTBEATS)?, Stored::decode(entry)?);
            }
            _ if suffix.starts_with(keys::FORMER_MEMBERS) => {
                self.former_members
                    .insert(suffix[keys::FORMER_MEMBERS.len()..].into(), entry.modify_revision);
            }
            _ if suffix.starts_with(keys::SIGHTINGS) => {
                self.sightings.insert(suffix[keys::SIGHTINGS.len()..].into(), Stored::decode(entry)?);
            }
            _ if suffix.starts_with(keys::LOST) => self.lost.push(Stored::decode(entry)?),
            _ if suffix.starts_with(keys::REMOVED) => {
                self.removed.push((parse_number(keys::REMOVED)?, decode_value(entry)?))
            }
            _ if suffix.starts_with(keys::REPORTS) => self.address_report = Some(decode_value(entry)?),
            _ if suffix.starts_with(keys::PURGES) => self.purges.push(Stored::decode(entry)?),
            _ if suffix.starts_with(keys::COMPLETIONS) => {
                self.completions.push((parse_number(keys::COMPLETIONS)?, entry.modify_revision));
            }
            _ if suffix.starts_with(keys::PURGE_COUNTS) => {
                let sequence = parse_number(keys::PURGE_COUNTS)?;
                let sum = self.purge_counts.entry(sequence).or_default();
                *sum = sum.saturating_add(decode_value(entry)?);
                self.unsummed_purges
                    .extend(suffix[keys::PURGE_COUNTS.len()..].contains('/').then_some(sequence));
            }
            _ => {}
        }
        Ok(())
    }
}

fn parse_hex<const N: usize>(text: &str, entry: &Entry) -> Result<[u8; N], FormatError> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).map_err(|_| FormatError(entry.key.clone()))?;
    Ok(bytes)
}
