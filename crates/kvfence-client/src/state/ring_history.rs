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
/// A node needs a version that is about a member timeout older than the state.
const MAX_LISTED_COUNT: usize = 8;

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

    /// Returns the last versions that existed at `time`, each with its age then.
    pub(super) fn list_versions(&self, time: Timestamp) -> Vec<(Duration, RingVersion)> {
        let known = self.versions.range(..self.versions.partition_point(|entry| entry.0 <= time));
        let mut versions: Vec<_> = known
            .rev()
            .take(MAX_LISTED_COUNT)
            .map(|&(arrived_at, version)| (time.duration_since(arrived_at), version))
            .collect();
        // This one precedes every purge, and so passes where there has been none.
        versions.extend(
            versions.first().map(|&(_, version)| (Duration::MAX, RingVersion { revision: 0, ..version })),
        );
        versions
    }
}
