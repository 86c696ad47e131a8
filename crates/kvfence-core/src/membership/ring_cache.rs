//! A node's copy of the keys that define the ring, which it updates from the version key or by a scan of the
//! modified keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::keys::{self, RingKeys};
use super::records::{
    FormatError, LostRegistration, Registration, Settings, Stage, Stored, bump_member_version, bump_version,
    delete_key, put_address, put_value,
};
use super::ring_change::find_missed_changes;
use super::snapshot::Snapshot;
use super::store::{Condition, Entry, Selector, Transaction, Write};
use crate::ring::{Epoch, Member, Ring, RingVersion};

/// The keys under [`keys::REMOVED`] are deleted once there are more than this, and more than members. A node that scans across
/// that reads the whole ring, which thus costs one record for each removal.
const MIN_COMPACTED_COUNT: usize = 64;

/// The record of a member or of a lost node.
#[derive(Clone, Copy, Debug)]
pub(super) struct Record<'a> {
    pub registration: &'a Registration,
    pub entry: &'a Entry,
    pub is_lost: bool,
}

impl Record<'_> {
    pub fn require_unchanged(&self) -> Condition {
        Condition { key: self.entry.key.clone(), expected: Some(self.entry.value.clone()) }
    }

    /// Returns the transaction that deletes all keys of the record, if it is unchanged. See [`keys::REMOVED`]
    /// for `is_vote`.
    pub fn build_deletion(&self, keys: &RingKeys, is_vote: bool, nonce: u64) -> Transaction {
        let mut writes = delete_incarnation(keys, self.registration.incarnation, is_vote);
        writes.extend([delete_key(self.entry.key.clone()), put_address(keys, &self.registration.address)]);
        match self.is_lost {
            true => writes.push(bump_version(keys, nonce)),
            false => writes.extend(bump_member_version(keys, nonce)),
        }
        Transaction { conditions: vec![self.require_unchanged()], writes, reads: Vec::new() }
    }
}

/// Returns the writes that delete the keys of `incarnation` outside the ring, and tell the caches of its removal.
pub(super) fn delete_incarnation(keys: &RingKeys, incarnation: u64, is_vote: bool) -> Vec<Write> {
    let format_key = |kind| keys.format_numbered_key(kind, incarnation);
    let deletes = [keys::HEARTBEATS, keys::REPORTS].map(|kind| delete_key(format_key(kind)));
    deletes.into_iter().chain([put_value(format_key(keys::REMOVED), &is_vote)]).collect()
}

/// The keys under [`keys::RING`] at one revision.
///
/// All results that update a cache must come from one history of the store. Its owner calls
/// [`RingCache::require_full_read`] if it cannot be sure of that.
#[derive(Clone, Debug)]
pub(super) struct RingCache {
    pub keys: RingKeys,
    /// The version key at that revision, or `None` if the next read must be a full one.
    version: Option<Stored<u64>>,
    settings: Option<Stored<Settings>>,
    /// By incarnation, with the name.
    members: BTreeMap<u64, (Arc<str>, Stored<Registration>)>,
    lost: BTreeMap<u64, Stored<LostRegistration>>,
    member_revision: u64,
    /// The keys under [`keys::REMOVED`].
    removed: BTreeMap<u64, bool>,
    ring: Arc<Ring>,
    /// Whether the last result had `version`.
    is_current: bool,
}

impl RingCache {
    pub fn new(keys: RingKeys) -> Self {
        let (members, lost, removed, ring) = Default::default();
        Self {
            keys,
            version: None,
            settings: None,
            members,
            lost,
            member_revision: 0,
            removed,
            ring,
            is_current: false,
        }
    }

    pub fn require_full_read(&mut self) {
        (self.version, self.is_current) = (None, false);
    }

    /// Returns the scan that updates the cache if the version key does not.
    pub fn select_changes(&self) -> Selector {
        let prefix = self.keys.format_key(keys::RING);
        match &self.version {
            Some(version) => Selector::ModifiedAfter(prefix, version.entry.modify_revision),
            None => Selector::Prefix(prefix),
        }
    }

    /// Applies a result that has read the version key and, if any, the `scan` that [`RingCache::select_changes`] had
    /// returned. Returns whether it has built a ring.
    pub fn apply_snapshot(&mut self, snapshot: &Snapshot, scan: Option<&Selector>) -> bool {
        self.is_current = self
            .version
            .as_ref()
            .zip(snapshot.version.as_ref())
            .is_some_and(|(known, current)| known.entry == current.entry);
        let Some(version) = snapshot.version.as_ref().filter(|_| !self.is_current) else { return false };
        if let Some(changes) = self.decode_missed_changes(&version.entry) {
            changes.iter().for_each(|change| self.apply_puts(change));
        } else {
            match scan {
                Some(Selector::Prefix(_)) => *self = Self::new(self.keys.clone()),
                Some(scan) if *scan == self.select_changes() && !snapshot.has_compaction => {}
                Some(_) => {
                    self.require_full_read();
                    return false;
                }
                None => return false,
            }
            self.apply_puts(snapshot);
        }
        let (generation, revision) = (self.keys.generation, version.entry.modify_revision);
        self.ring = Arc::new(self.build_ring(RingVersion {
            generation,
            revision,
            member_revision: self.member_revision,
            nonce: version.value,
        }));
        (self.version, self.is_current) = (Some(version.clone()), true);
        true
    }

    fn decode_missed_changes(&self, version: &Entry) -> Option<Vec<Snapshot>> {
        let changes = find_missed_changes(&self.version.as_ref()?.entry, version)?;
        changes
            .iter()
            .map(|change| Snapshot::decode(Some(&self.keys), &change.build_entries(&self.keys)).ok())
            .collect()
    }

    /// Applies the keys that one or more changes have put. A known record keeps its create revision.
    fn apply_puts(&mut self, puts: &Snapshot) {
        if let Some(mut settings) = puts.settings.clone() {
            settings.entry.create_revision =
                self.settings.as_ref().unwrap_or(&settings).entry.create_revision;
            self.settings = Some(settings);
        }
        self.member_revision = puts.member_revision.unwrap_or(self.member_revision);
        self.members.retain(|incarnation, (name, _)| {
            puts.members.get(name).is_none_or(|member| member.value.incarnation == *incarnation)
        });
        for (name, member) in &puts.members {
            let mut member = member.clone();
            if let Some((_, known)) = self.members.get(&member.value.incarnation) {
                member.entry.create_revision = known.entry.create_revision;
            }
            self.members.insert(member.value.incarnation, (name.clone(), member));
        }
        for lost in &puts.lost {
            self.members.remove(&lost.value.registration.incarnation);
            self.lost.insert(lost.value.registration.incarnation, lost.clone());
        }
        for (incarnation, _) in &puts.removed {
            self.members.remove(incarnation);
            self.lost.remove(incarnation);
        }
        if puts.has_compaction {
            self.removed.clear();
        }
        self.removed.extend(puts.removed.iter().copied());
    }

    pub fn get_version(&self) -> Option<&Entry> {
        self.version.as_ref().map(|version| &version.entry)
    }

    fn build_ring(&self, version: RingVersion) -> Ring {
        let build_epoch =
            |revision, incarnation| Epoch { generation: version.generation, revision, incarnation };
        let mut members =
            Vec::from_iter(self.members.values().map(|(name, Stored { value, entry })| Member {
                name: name.clone(),
                address: value.address.clone(),
                epoch: build_epoch(entry.create_revision, value.incarnation),
                weight: value.weight.max(1),
                state: value.state,
            }));
        members.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        let lost =
            self.lost.iter().map(|(incarnation, lost)| build_epoch(lost.value.epoch_revision, *incarnation));
        let Settings { stage, run_layout, .. } = self.get_settings();
        Ring {
            version,
            members,
            lost_epochs: lost.collect(),
            run_layout,
            is_history_linear: stage == Stage::Complete,
        }
    }

    pub fn is_current(&self) -> bool {
        self.is_current
    }

    pub fn get_ring(&self) -> &Arc<Ring> {
        &self.ring
    }

    pub fn get_settings(&self) -> Settings {
        self.settings.as_ref().map(|settings| settings.value).unwrap_or_default()
    }

    /// Returns the revision that created the generation.
    pub fn get_create_revision(&self) -> u64 {
        self.settings.as_ref().map_or(0, |settings| settings.entry.create_revision)
    }

    /// Returns the condition that the settings are unchanged.
    pub fn require_settings(&self) -> Option<Condition> {
        self.settings.as_ref().map(Stored::require_unchanged)
    }

    /// Returns the condition that nothing in the cache has changed.
    pub fn require_version(&self) -> Option<Condition> {
        self.version.as_ref().map(Stored::require_unchanged)
    }

    pub fn find_record(&self, incarnation: u64) -> Option<Record<'_>> {
        let member = self.members.get(&incarnation).map(|(_, member)| view_member(member));
        member.or_else(|| self.lost.get(&incarnation).map(view_lost))
    }

    /// Whether the process of `incarnation` has stopped, and has voted against every node.
    pub fn has_final_vote(&self, incarnation: u64) -> bool {
        self.removed.get(&incarnation) == Some(&true)
    }

    pub fn find_member(&self, name: &str) -> Option<&Member> {
        let index = self.ring.members.binary_search_by(|member| (*member.name).cmp(name)).ok()?;
        Some(&self.ring.members[index])
    }

    pub fn iterate_members(&self) -> impl Iterator<Item = Record<'_>> {
        self.members.values().map(|(_, member)| view_member(member))
    }

    pub fn iterate_lost(&self) -> impl Iterator<Item = Record<'_>> {
        self.lost.values().map(view_lost)
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = Record<'_>> {
        self.iterate_members().chain(self.iterate_lost())
    }

    pub fn find_longest_member_timeout(&self) -> Duration {
        self.iterate_records().map(|record| record.registration.member_timeout).max().unwrap_or_default()
    }

    /// Returns the transaction that deletes the keys under [`keys::REMOVED`], if there are enough of them.
    pub fn plan_compaction(&self, nonce: u64) -> Option<Transaction> {
        (self.removed.len() > MIN_COMPACTED_COUNT.max(self.members.len())).then(|| Transaction {
            writes: vec![
                Write::Delete(Selector::Prefix(self.keys.format_key(keys::REMOVED))),
                put_value(self.keys.format_key(keys::COMPACTION), &()),
                bump_version(&self.keys, nonce),
            ],
            ..Transaction::default()
        })
    }
}

fn view_member(member: &Stored<Registration>) -> Record<'_> {
    Record { registration: &member.value, entry: &member.entry, is_lost: false }
}

fn view_lost(lost: &Stored<LostRegistration>) -> Record<'_> {
    Record { registration: &lost.value.registration, entry: &lost.entry, is_lost: true }
}

/// Returns the ring of each generation that a secret is linked to. `entries` are all keys under
/// [`KEY_PREFIX`](keys::KEY_PREFIX).
pub fn read_rings<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Result<Vec<Ring>, FormatError> {
    let entries = Vec::from_iter(entries);
    let links = Snapshot::decode(None, entries.iter().copied())?.links;
    let mut rings = Vec::new();
    for generation in BTreeSet::from_iter(links.values().map(|link| link.value)) {
        let mut cache = RingCache::new(RingKeys::new(generation));
        let snapshot = Snapshot::decode(Some(&cache.keys), entries.iter().copied())?;
        if cache.apply_snapshot(&snapshot, Some(&cache.select_changes())) {
            rings.push(Arc::unwrap_or_clone(cache.ring));
        }
    }
    Ok(rings)
}
