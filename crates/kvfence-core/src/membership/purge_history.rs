//! The purges that a node knows, in the form in which its data path asks for them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use super::records::{PurgePosition, PurgeScope};
use crate::identity::Namespace;
use crate::time::Timestamp;
use crate::write_admission::{Completion, LastPurge};

/// The number of purges that the membership store and a [`PurgeHistory`] keep.
pub const MAX_RETAINED_PURGE_COUNT: usize = 4096;

/// When a node learned of a purge and of its completion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct PurgeTimes {
    position: PurgePosition,
    read_at: Timestamp,
    /// The time, and the revision of [`Completion`].
    completion: Option<(Timestamp, u64)>,
}

/// The purge log as one epoch has read it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PurgeHistory {
    /// Stands for all purges before `purges`, and for those of other histories of the store. It covers every scope.
    base: PurgeTimes,
    purges: VecDeque<(PurgeTimes, PurgeScope)>,
    /// The sequence numbers of each tenant's `purges`, in their order.
    sequences: HashMap<Arc<str>, VecDeque<u64>>,
}

impl PurgeHistory {
    /// Begins the history of an epoch at `now`. `base` is the last purge that the log has dropped.
    pub fn new(base: PurgePosition, now: Timestamp) -> Self {
        let completion = (base.sequence == 0).then_some((now, 0));
        Self { base: PurgeTimes { position: base, read_at: now, completion }, ..Self::default() }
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
            self.base = times;
            self.sequences.get_mut(&scope.tenant).and_then(VecDeque::pop_front);
            self.sequences.retain(|_, sequences| !sequences.is_empty());
        }
    }

    /// Records that the purges through `sequence` are complete, which a ring with `revision` shows.
    pub fn record_completion(&mut self, sequence: u64, revision: u64, now: Timestamp) {
        let newest_first = self.purges.iter_mut().rev().map(|(times, _)| times).chain([&mut self.base]);
        let covered = newest_first.skip_while(|times| times.position.sequence > sequence);
        for times in covered.take_while(|times| times.completion.is_none()) {
            times.completion = Some((now, revision));
        }
    }

    /// Returns the position of the newest purge.
    pub fn get_last_position(&self) -> PurgePosition {
        self.purges.back().map_or(self.base, |(times, _)| *times).position
    }

    /// Returns what a writer must know about the last purge of `namespace`.
    pub fn describe_last_purge(&self, namespace: &Namespace, now: Timestamp) -> LastPurge {
        let times = self.find_last_purge(namespace);
        let completion =
            times.completion.map(|(time, revision)| Completion { age: now.duration_since(time), revision });
        LastPurge { age: now.duration_since(times.read_at), completion }
    }

    /// Returns whether a purge after `position` covers `namespace`, or `None` if `position` is unknown. A
    /// higher sequence number proves nothing, because it may come from before a restore of the membership store.
    pub fn is_purged_after(&self, position: PurgePosition, namespace: &Namespace) -> Option<bool> {
        let known = self.get_purge(position.sequence).map_or(self.base, |(times, _)| *times);
        (known.position == position)
            .then(|| self.find_last_purge(namespace).position.sequence > position.sequence)
    }

    fn get_purge(&self, sequence: u64) -> Option<&(PurgeTimes, PurgeScope)> {
        self.purges.get(usize::try_from(sequence.checked_sub(self.base.position.sequence + 1)?).ok()?)
    }

    fn find_last_purge(&self, namespace: &Namespace) -> PurgeTimes {
        let sequences = self.sequences.get(&namespace.tenant).into_iter().flatten();
        let mut purges = sequences.rev().filter_map(|&sequence| self.get_purge(sequence));
        let last = purges.find(|(_, scope)| {
            scope.model_version.as_ref().is_none_or(|version| *version == namespace.model_version)
        });
        last.map_or(self.base, |(times, _)| *times)
    }
}
