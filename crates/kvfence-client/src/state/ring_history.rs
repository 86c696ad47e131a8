//! Which ring version the client had at a past time.
//!
//! Each purge raises the version, so a node can tell exactly whether one came after that time. Durations cannot tell
//! that: their margin for clock drift grows with their length, and a node knows no times from before its epoch.
//!
//! A restore of the membership store can lose a purge and issue its revision again, but it also ends each epoch that
//! knew the purge. So the history continues only with a ring that a member of its last ring has confirmed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::ring::{Epoch, Ring, RingVersion};
use kvfence_core::time::Timestamp;

use super::action::RingOffer;

const MAX_VERSION_COUNT: usize = 4096;
/// The first covers a node whose purge delay is longer than the client assumes. The second fits in one message.
const MIN_LISTED_COUNT: usize = 8;
const MAX_LISTED_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct RingHistory {
    last_ring: Arc<Ring>,
    /// Each version with the time of its arrival.
    versions: VecDeque<(Timestamp, RingVersion)>,
}

impl RingHistory {
    pub(super) fn record_offer(&mut self, RingOffer { ring, confirming_epoch }: &RingOffer, now: Timestamp) {
        let Some(epoch) = confirming_epoch.filter(|epoch| ring.contains_epoch(epoch)) else { return };
        if self.last_ring.contains_epoch(&epoch) {
            if ring.version.revision <= self.last_ring.version.revision {
                return;
            }
        } else if ring.members.iter().any(|member| self.last_ring.contains_epoch(&member.epoch)) {
            // That member may still confirm the ring.
            return;
        } else {
            self.versions.clear();
        }
        if self.versions.len() == MAX_VERSION_COUNT {
            // The first version then stands for a longer time.
            self.versions.remove(1);
        }
        self.versions.push_back((now, ring.version));
        self.last_ring = ring.clone();
    }

    /// Whether the store's history is known to be unbroken from the first version to `epoch`.
    pub(super) fn contains_epoch(&self, epoch: &Epoch) -> bool {
        self.last_ring.contains_epoch(epoch)
    }

    /// Whether the member with `epoch` should be asked for its ring, which would bring the history up to `ring`.
    pub(super) fn needs_confirmation(&self, ring: &Ring, epoch: &Epoch) -> bool {
        self.last_ring.version.revision < ring.version.revision && self.contains_epoch(epoch)
    }

    /// Returns the last versions that existed at `time`, each with its age then. A node needs the newest one that is
    /// older than its purge delay, so they reach back beyond `max_purge_delay`.
    pub(super) fn list_versions(
        &self,
        time: Timestamp,
        max_purge_delay: Duration,
    ) -> Vec<(Duration, RingVersion)> {
        let known = self.versions.range(..self.versions.partition_point(|entry| entry.0 <= time));
        let known = known.rev().map(|&(arrived_at, version)| (time.duration_since(arrived_at), version));
        let recent_count = known.clone().take_while(|&(age, _)| age < max_purge_delay).count();
        let mut versions =
            Vec::from_iter(known.take((recent_count + 1).clamp(MIN_LISTED_COUNT, MAX_LISTED_COUNT)));
        // This one precedes every purge, and so passes where there has been none.
        versions.extend(
            versions.first().map(|&(_, version)| (Duration::MAX, RingVersion { revision: 0, ..version })),
        );
        versions
    }
}
