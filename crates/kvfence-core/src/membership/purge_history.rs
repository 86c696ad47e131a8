//! The purges that a node knows, in the form in which its data path asks for them.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::records::{DroppedPurge, DroppedPurges, PurgePosition, PurgeRecord, PurgeScope, encode_value};
use super::timing::MIN_MEMBER_TIMEOUT;
use crate::identity::Namespace;
use crate::lease::subtract_drift_margin;
use crate::time::Timestamp;
use crate::write_admission::{Completion, LastPurge};

/// The number of purges that the membership store keeps. A [`PurgeHistory`] also keeps the last earlier one of as many scopes.
pub const MAX_RETAINED_PURGE_COUNT: usize = 4096;

/// When a node learned of a purge and of its completion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct PurgeTimes {
    position: PurgePosition,
    read_at: Timestamp,
    /// A time, and the completion as it was then.
    completion: Option<(Timestamp, Completion)>,
}

impl PurgeTimes {
    fn describe_completion(&self, now: Timestamp) -> Option<Completion> {
        self.completion
            .map(|(time, then)| Completion { age: then.age.saturating_add(now.duration_since(time)), ..then })
    }
}

/// For how long a member has known purges to be complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompletionAges {
    /// The member's last purge. No later one had returned.
    position: PurgePosition,
    /// Ascending sequence numbers, each with the age of the completion of the purges through it.
    ages: Vec<(u64, Duration)>,
    /// The last purge whose scope the member does not know.
    base_sequence: u64,
    /// Ascending sequence numbers after that one, each with its [`hash_scope`]. The last purge of each scope is among them.
    scopes: Vec<(u64, u64)>,
}

/// A collision only makes a purge cover one more scope.
fn hash_scope(tenant: &str, model_version: Option<&str>) -> u64 {
    let hash = blake3::hash(&encode_value(&(tenant, model_version)));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The purge log as one epoch has read it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PurgeHistory {
    /// Stands for all purges before `dropped`, and for those of other histories of the store. It covers every scope.
    base: PurgeTimes,
    /// Of the purges between `base` and `purges`, the last one of each scope, with its [`hash_scope`].
    dropped: VecDeque<(PurgeTimes, u64)>,
    /// The last purge before `purges`.
    last_dropped: PurgePosition,
    purges: VecDeque<(PurgeTimes, PurgeScope)>,
    /// The sequence numbers of each tenant's `purges`, in their order.
    sequences: HashMap<Arc<str>, VecDeque<u64>>,
}

impl PurgeHistory {
    /// Begins the history of an epoch at `now`. `base` is the last purge that the log has dropped.
    pub fn new(base: PurgePosition, now: Timestamp) -> Self {
        let completion =
            (base.sequence == 0).then_some((now, Completion { age: Duration::ZERO, revision: 0 }));
        // An empty log may have replaced one with purges, but each of those that returned had waited for a member timeout.
        let min_age =
            if base.sequence == 0 { subtract_drift_margin(MIN_MEMBER_TIMEOUT) } else { Duration::ZERO };
        let read_at = Timestamp::from_origin(now.duration_since(Timestamp::ZERO).saturating_sub(min_age));
        Self {
            base: PurgeTimes { position: base, read_at, completion },
            last_dropped: base,
            ..Self::default()
        }
    }

    /// Begins the history of an epoch at `now` with the purges that the store has dropped from its log.
    pub(super) fn from_dropped(dropped: &DroppedPurges, now: Timestamp) -> Self {
        let build_times = |DroppedPurge { sequence, completion_revision }| PurgeTimes {
            completion: completion_revision
                .map(|revision| (now, Completion { age: Duration::ZERO, revision })),
            // The nonce of a dropped purge is not compared.
            ..Self::new(PurgePosition { sequence, nonce: 0 }, now).base
        };
        Self {
            base: build_times(dropped.base),
            dropped: dropped.scopes.iter().map(|&(purge, hash)| (build_times(purge), hash)).collect(),
            last_dropped: dropped.last_position,
            ..Self::default()
        }
    }

    /// Returns the purges before the last [`MAX_RETAINED_PURGE_COUNT`], once `appended` has extended the history.
    pub(super) fn describe_dropped(&self, appended: &[PurgeRecord]) -> DroppedPurges {
        let mut history = self.clone();
        for purge in appended {
            history.append_purge(purge.position, purge.scope.clone(), Timestamp::ZERO);
        }
        let describe_purge = |times: &PurgeTimes| DroppedPurge {
            sequence: times.position.sequence,
            completion_revision: times.completion.map(|(_, completion)| completion.revision),
        };
        DroppedPurges {
            last_position: history.last_dropped,
            base: describe_purge(&history.base),
            scopes: history.dropped.iter().map(|(times, hash)| (describe_purge(times), *hash)).collect(),
        }
    }

    /// Adds the log's next purge.
    pub fn append_purge(&mut self, position: PurgePosition, scope: PurgeScope, now: Timestamp) {
        assert_eq!(
            position.sequence,
            self.get_last_position().sequence + 1,
            "purges have consecutive numbers"
        );
        self.sequences.entry(scope.tenant.clone()).or_default().push_back(position.sequence);
        self.purges.push_back((PurgeTimes { position, read_at: now, completion: None }, scope));
        if self.purges.len() > MAX_RETAINED_PURGE_COUNT
            && let Some((times, scope)) = self.purges.pop_front()
        {
            let scope_hash = hash_scope(&scope.tenant, scope.model_version.as_deref());
            self.dropped.retain(|(_, other)| *other != scope_hash);
            self.last_dropped = times.position;
            self.dropped.push_back((times, scope_hash));
            self.limit_dropped();
            self.sequences.get_mut(&scope.tenant).and_then(VecDeque::pop_front);
            self.sequences.retain(|_, sequences| !sequences.is_empty());
        }
    }

    fn limit_dropped(&mut self) {
        let excess_count = self.dropped.len().saturating_sub(MAX_RETAINED_PURGE_COUNT);
        self.base = self.dropped.drain(..excess_count).next_back().map_or(self.base, |(times, _)| times);
    }

    fn iterate_newest_first(&self) -> impl Iterator<Item = &PurgeTimes> {
        let dropped = self.dropped.iter().rev().map(|(times, _)| times);
        self.purges.iter().rev().map(|(times, _)| times).chain(dropped).chain([&self.base])
    }

    fn iterate_newest_first_mut(&mut self) -> impl Iterator<Item = &mut PurgeTimes> {
        let dropped = self.dropped.iter_mut().rev().map(|(times, _)| times);
        self.purges.iter_mut().rev().map(|(times, _)| times).chain(dropped).chain([&mut self.base])
    }

    /// Records that the purges through `sequence` are complete, which a ring with `revision` shows.
    pub fn record_completion(&mut self, sequence: u64, revision: u64, now: Timestamp) {
        let covered = self.iterate_newest_first_mut().skip_while(|times| times.position.sequence > sequence);
        for times in covered.take_while(|times| times.completion.is_none()) {
            times.completion = Some((now, Completion { age: Duration::ZERO, revision }));
        }
    }

    /// Returns the position of the newest purge.
    pub fn get_last_position(&self) -> PurgePosition {
        self.purges.back().map_or(self.last_dropped, |(times, _)| times.position)
    }

    /// Returns what a writer must know about the last purge of `namespace`.
    pub fn describe_last_purge(&self, namespace: &Namespace, now: Timestamp) -> LastPurge {
        let times = self.find_last_purge(namespace);
        LastPurge { age: now.duration_since(times.read_at), completion: times.describe_completion(now) }
    }

    /// The epoch must have a lease at `now`, so that no purge has returned without it.
    pub(super) fn describe_completions(&self, now: Timestamp) -> CompletionAges {
        let mut ages = Vec::from_iter(
            self.iterate_newest_first()
                .filter_map(|times| Some((times.position.sequence, times.describe_completion(now)?.age))),
        );
        ages.dedup_by_key(|(_, age)| *age);
        ages.reverse();
        let retained = self
            .purges
            .iter()
            .map(|(times, scope)| (*times, hash_scope(&scope.tenant, scope.model_version.as_deref())));
        let scopes =
            self.dropped.iter().copied().chain(retained).map(|(times, hash)| (times.position.sequence, hash));
        let base_sequence = self.base.position.sequence;
        CompletionAges { position: self.get_last_position(), ages, base_sequence, scopes: scopes.collect() }
    }

    /// Raises the ages of the completions to those that a peer has sent before `now`. Returns `false`, and changes
    /// nothing, unless this history has all of the peer's purges.
    pub(super) fn inherit_completions(&mut self, peer: &CompletionAges, now: Timestamp) -> bool {
        if !self.contains_position(peer.position) {
            return false;
        }
        self.inherit_scopes(peer);
        for times in self.iterate_newest_first_mut() {
            let index = peer.ages.partition_point(|(sequence, _)| *sequence < times.position.sequence);
            if let Some((own, (_, age))) = times.describe_completion(now).zip(peer.ages.get(index)) {
                times.completion = Some((now, Completion { age: own.age.max(*age), ..own }));
            }
        }
        true
    }

    /// Replaces `base` by the purges that `peer` knows in its place. They keep the times of `base`.
    fn inherit_scopes(&mut self, peer: &CompletionAges) {
        let base = self.base;
        if peer.base_sequence >= base.position.sequence {
            return;
        }
        // The nonce of a dropped purge is not compared.
        let build_times = |sequence| PurgeTimes { position: PurgePosition { sequence, nonce: 0 }, ..base };
        let mut known: HashSet<u64> = self.dropped.iter().map(|(_, hash)| *hash).collect();
        for &(sequence, hash) in
            peer.scopes.iter().rev().filter(|(sequence, _)| *sequence <= base.position.sequence)
        {
            if known.insert(hash) {
                self.dropped.push_front((build_times(sequence), hash));
            }
        }
        self.base = build_times(peer.base_sequence);
        self.limit_dropped();
    }

    /// Returns whether a purge after `position` covers `namespace`, or `None` if `position` is unknown. A
    /// higher sequence number proves nothing, because it may come from before a restore of the membership store.
    pub fn is_purged_after(&self, position: PurgePosition, namespace: &Namespace) -> Option<bool> {
        self.contains_position(position)
            .then(|| self.find_last_purge(namespace).position.sequence > position.sequence)
    }

    /// Returns the last retained purge through `sequence` that is complete, so that each member has applied it.
    pub fn find_last_complete_position(&self, sequence: u64) -> Option<PurgePosition> {
        let mut purges = self.purges.iter().rev().map(|(times, _)| times);
        let last = purges.find(|times| times.completion.is_some() && times.position.sequence <= sequence);
        Some(last.map_or(self.last_dropped, |times| times.position)).filter(|last| last.sequence <= sequence)
    }

    /// Whether this history has the purge at `position`, and every later one.
    pub fn contains_position(&self, position: PurgePosition) -> bool {
        self.get_purge(position.sequence).map_or(self.last_dropped, |(times, _)| times.position) == position
    }

    fn get_purge(&self, sequence: u64) -> Option<&(PurgeTimes, PurgeScope)> {
        self.purges
            .get(usize::try_from(sequence.checked_sub(self.purges.front()?.0.position.sequence)?).ok()?)
    }

    fn find_last_purge(&self, namespace: &Namespace) -> PurgeTimes {
        let sequences = self.sequences.get(&namespace.tenant).into_iter().flatten();
        let mut purges = sequences.rev().filter_map(|&sequence| self.get_purge(sequence));
        let last = purges.find(|(_, scope)| {
            scope.model_version.as_ref().is_none_or(|version| *version == namespace.model_version)
        });
        last.map(|(times, _)| *times).or_else(|| self.find_last_dropped_purge(namespace)).unwrap_or(self.base)
    }

    fn find_last_dropped_purge(&self, namespace: &Namespace) -> Option<PurgeTimes> {
        let hashes = (!self.dropped.is_empty()).then(|| {
            [None, Some(&*namespace.model_version)].map(|version| hash_scope(&namespace.tenant, version))
        })?;
        self.dropped.iter().rev().find(|(_, hash)| hashes.contains(hash)).map(|(times, _)| *times)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns a history that began at time 0, and has read the purge of each tenant and its completion at that time.
    fn create_history(purges: &[(&str, u64, u32)]) -> PurgeHistory {
        let mut history = PurgeHistory::new(PurgePosition::default(), Timestamp::ZERO);
        for (sequence, &(tenant, nonce, seconds)) in (1..).zip(purges) {
            let (scope, now) = (
                PurgeScope { tenant: tenant.into(), model_version: None },
                Timestamp::ZERO + SECOND * seconds,
            );
            history.append_purge(PurgePosition { sequence, nonce }, scope, now);
            history.record_completion(sequence, sequence, now);
        }
        history
    }

    fn list_ages(history: &PurgeHistory) -> Vec<u64> {
        let all = [&history.base].into_iter().chain(history.purges.iter().map(|(times, _)| times));
        all.map(|times| times.describe_completion(Timestamp::ZERO + SECOND).unwrap().age.as_secs()).collect()
    }

    fn create_namespace(tenant: &str) -> Namespace {
        Namespace { tenant: tenant.into(), model_version: "v1".into(), block_bytes: 1 }
    }

    #[test]
    fn start_of_an_epoch_counts_as_a_purge_of_every_namespace() {
        let describe_last_purge = |sequence| {
            let history =
                PurgeHistory::new(PurgePosition { sequence, nonce: 0 }, Timestamp::ZERO + SECOND * 30);
            history.describe_last_purge(&create_namespace("acme"), Timestamp::ZERO + SECOND * 40)
        };
        assert_eq!([0, 1].map(|sequence| describe_last_purge(sequence).age.as_millis()), [10_275, 10_000]);
        assert_eq!(describe_last_purge(0).completion.unwrap().age, SECOND * 10);
    }

    #[test]
    fn completion_covers_no_later_purge() {
        let mut history = PurgeHistory::default();
        for (sequence, tenant) in [(1, "a"), (2, "b")] {
            let scope = PurgeScope { tenant: tenant.into(), model_version: None };
            history.append_purge(PurgePosition { sequence, nonce: 0 }, scope, Timestamp::ZERO);
        }
        history.record_completion(1, 1, Timestamp::ZERO);
        let is_complete = |tenant| {
            history.describe_last_purge(&create_namespace(tenant), Timestamp::ZERO).completion.is_some()
        };
        assert_eq!(["a", "b"].map(is_complete), [true, false]);
    }

    #[test]
    fn purges_of_other_tenants_never_count_as_the_last_one() {
        let history = create_history(&[("other", 1, 30); MAX_RETAINED_PURGE_COUNT + 1]);
        let age = history.describe_last_purge(&create_namespace("acme"), Timestamp::ZERO + SECOND * 40).age;
        assert_eq!(age, SECOND * 40);
    }

    /// Returns the age of the last purge's completion for `tenant`, 100 s after time 0.
    fn find_completion_seconds(history: &PurgeHistory, tenant: &str) -> u64 {
        let last_purge =
            history.describe_last_purge(&create_namespace(tenant), Timestamp::ZERO + SECOND * 100);
        last_purge.completion.unwrap().age.as_secs()
    }

    #[test]
    fn dropped_purge_covers_other_tenants_only_once_too_many_scopes_follow_it() {
        let names = Vec::from_iter((0..2 * MAX_RETAINED_PURGE_COUNT).map(|index| index.to_string()));
        for (later_count, expected) in [(names.len() - 1, 100), (names.len(), 90)] {
            let later = names[..later_count].iter().map(|name| (name.as_str(), 1, 30));
            let history = create_history(&Vec::from_iter([("acme", 1, 10)].into_iter().chain(later)));
            let ages = ["acme", "0", "unpurged"].map(|tenant| find_completion_seconds(&history, tenant));
            assert_eq!(ages, [90, 70, expected]);
        }
    }

    #[test]
    fn stored_dropped_purges_keep_the_base_and_an_incomplete_purge() {
        let names = Vec::from_iter((0..=2 * MAX_RETAINED_PURGE_COUNT).map(|index| index.to_string()));
        let mut writer = PurgeHistory::new(PurgePosition::default(), Timestamp::ZERO);
        for (sequence, name) in (1..).zip(&names) {
            let scope = PurgeScope { tenant: name.as_str().into(), model_version: None };
            writer.append_purge(PurgePosition { sequence, nonce: 1 }, scope, Timestamp::ZERO);
        }
        writer.record_completion(1, 10, Timestamp::ZERO);
        writer.record_completion(2, 20, Timestamp::ZERO);
        let mut history = PurgeHistory::from_dropped(&writer.describe_dropped(&[]), Timestamp::ZERO);
        let list_revisions = |history: &PurgeHistory| {
            ["0", "1", "2"].map(|tenant| {
                let last_purge = history.describe_last_purge(&create_namespace(tenant), Timestamp::ZERO);
                last_purge.completion.map(|completion| completion.revision)
            })
        };
        assert_eq!(list_revisions(&history), [Some(10), Some(20), None]);
        history.record_completion(names.len() as u64, 30, Timestamp::ZERO);
        assert_eq!(list_revisions(&history), [Some(10), Some(20), Some(30)]);
    }

    #[test]
    fn joiner_inherits_the_scopes_of_purges_that_the_store_has_dropped() {
        let mut purges = vec![("acme", 1, 10), ("beta", 1, 15), ("acme", 1, 20), ("gamma", 1, 25)];
        purges.extend([("other", 1, 30); MAX_RETAINED_PURGE_COUNT + 2]);
        let (peer, now) = (create_history(&purges), Timestamp::ZERO + SECOND * 100);
        // The peer has dropped the first two bases, and retains the third.
        for base_sequence in [4, 6, 100] {
            let mut history = PurgeHistory::new(PurgePosition { sequence: base_sequence, nonce: 1 }, now);
            for sequence in base_sequence + 1..=purges.len() as u64 {
                let scope = PurgeScope { tenant: "other".into(), model_version: None };
                history.append_purge(PurgePosition { sequence, nonce: 1 }, scope, now);
            }
            history.record_completion(purges.len() as u64, 1, now);
            let last_dropped = history.last_dropped;
            assert!(history.inherit_completions(&peer.describe_completions(now), now));
            let tenants = ["acme", "beta", "gamma", "other", "unpurged"];
            assert_eq!(
                tenants.map(|tenant| find_completion_seconds(&history, tenant)),
                [80, 85, 75, 70, 100]
            );
            assert_eq!(history.is_purged_after(last_dropped, &create_namespace("acme")), Some(false));
        }
    }

    #[test]
    fn joiner_inherits_the_ages_of_only_those_purges_that_a_peer_of_its_history_has() {
        let peer = create_history(&[("a", 1, 30), ("b", 2, 30), ("c", 3, 70)])
            .describe_completions(Timestamp::ZERO + SECOND * 100);
        for (purges, expected) in [
            (vec![("a", 1, 0), ("b", 2, 0), ("c", 3, 0), ("a", 4, 0)], vec![101, 71, 71, 31, 1]),
            (vec![("a", 1, 0), ("b", 2, 0)], vec![1; 3]),
            (vec![("a", 1, 0), ("b", 2, 0), ("c", 9, 0)], vec![1; 4]),
        ] {
            let mut history = create_history(&purges);
            assert_eq!(history.inherit_completions(&peer, Timestamp::ZERO), expected[0] > 1);
            assert_eq!(list_ages(&history), expected);
        }
    }
}
