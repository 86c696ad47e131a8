//! Which ring revision the client had at a past time.
//!
//! The completion of a purge raises the revision, so that shows exactly whether it came before that time. Durations
//! cannot: their margin for clock drift grows with their length, and a node knows no times from before its epoch.
//!
//! A restore of the membership store can undo a revision and issue it again, but it also ends each epoch that had read
//! it. So a member shares this history only through the last revision that it has reported, and a ring that it confirms
//! continues no more than that. If the store cannot be restored, every epoch of the generation shares all of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kvfence_core::ring::{Epoch, Ring, RingVersion};
use kvfence_core::time::Timestamp;

use crate::state::action::RingOffer;

const MAX_REVISION_COUNT: usize = 4096;

#[derive(Default)]
pub(in crate::state) struct RingHistory {
    last_ring: Arc<Ring>,
    /// Each revision with the time of its arrival.
    revisions: VecDeque<(Timestamp, u64)>,
    /// For each member of `last_ring`, the highest revision of this history that it is known to have read.
    shared_revisions: BTreeMap<Epoch, u64>,
    /// The shared revision that a member needs to confirm the client's current ring.
    required_revision: Option<u64>,
}

impl RingHistory {
    pub(in crate::state) fn record_offer(
        &mut self,
        RingOffer { ring, confirming_epoch }: &RingOffer,
        now: Timestamp,
    ) {
        let Some(epoch) = confirming_epoch.filter(|epoch| ring.contains_epoch(epoch)) else { return };
        if self.shared_revisions.contains_key(&epoch)
            && ring.version.revision <= self.last_ring.version.revision
        {
            return self.record_report(epoch, ring.version);
        }
        match self.find_highest_shared_revision(ring) {
            // Another member may still confirm the ring.
            Some(shared) if !self.shares_revision(&epoch, shared) => return,
            Some(shared) => {
                let revisions = self.revisions.iter_mut().map(|entry| &mut entry.1);
                revisions
                    .chain(self.shared_revisions.values_mut())
                    .for_each(|each| *each = shared.min(*each));
            }
            None => self.revisions.clear(),
        }
        if self.revisions.len() == MAX_REVISION_COUNT {
            // The first revision then stands for a longer time.
            self.revisions.remove(1);
        }
        self.revisions.push_back((now, ring.version.revision));
        // A member has read its own registration.
        let get_shared =
            |epoch: Epoch| self.shared_revisions.get(&epoch).copied().unwrap_or(0).max(epoch.revision);
        self.shared_revisions =
            ring.members.iter().map(|member| (member.epoch, get_shared(member.epoch))).collect();
        self.last_ring = ring.clone();
        self.record_report(epoch, ring.version);
    }

    /// Records the `version` in a reply of the member with `epoch`.
    pub(in crate::state) fn record_report(&mut self, epoch: Epoch, version: RingVersion) {
        if version == self.last_ring.version {
            self.shared_revisions.entry(epoch).and_modify(|shared| *shared = version.revision);
        }
    }

    /// Records that the client has taken `ring`. The history starts again if that is an earlier one than its last.
    pub(in crate::state) fn observe_ring(&mut self, ring: &Ring) {
        let last = self.last_ring.version;
        if ring.version.generation == last.generation
            && ring.version.revision <= last.revision
            && *ring != *self.last_ring
        {
            *self = Self::default();
        }
        self.required_revision = self.find_highest_shared_revision(ring);
    }

    fn find_highest_shared_revision(&self, ring: &Ring) -> Option<u64> {
        ring.members.iter().filter_map(|member| self.find_shared_revision(&member.epoch)).max()
    }

    fn find_shared_revision(&self, epoch: &Epoch) -> Option<u64> {
        let last = self.last_ring.version;
        let is_linear = self.last_ring.is_history_linear && epoch.generation == last.generation;
        if is_linear { Some(last.revision) } else { self.shared_revisions.get(epoch).copied() }
    }

    /// Whether the store's history of `epoch` is known to equal this one through `revision`.
    pub(in crate::state) fn shares_revision(&self, epoch: &Epoch, revision: u64) -> bool {
        self.find_shared_revision(epoch).is_some_and(|shared| shared >= revision)
    }

    /// Whether the member with `epoch` should be asked for its ring, which would bring the history up to the current `ring`.
    pub(in crate::state) fn needs_confirmation(&self, ring: &Ring, epoch: &Epoch) -> bool {
        self.last_ring.version.revision < ring.version.revision
            && self.required_revision.is_some_and(|revision| self.shares_revision(epoch, revision))
    }

    /// Returns the last revision that had arrived by `time`, or a lower one.
    pub(in crate::state) fn find_revision(&self, time: Timestamp) -> Option<u64> {
        let count = self.revisions.partition_point(|entry| entry.0 <= time);
        Some(self.revisions[count.checked_sub(1)?].1)
    }
}
