//! Which ring version the client had at a past time.
//!
//! Each purge raises the version, so a node can tell exactly whether one came after that time. Durations cannot tell
//! that: their margin for clock drift grows with their length, and a node knows no times from before its epoch.
//!
//! A restore of the membership store can lose a purge and issue its revision again, but it also ends each epoch that
//! knew the purge. So the history continues only with a ring that a member of its last ring has confirmed.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfence_core::ring::{Epoch, Ring, RingVersion};
use kvfence_core::time::Timestamp;

use super::action::RingOffer;

const MAX_VERSION_COUNT: usize = 4096;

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

    /// Returns a version that existed at `time`, if the store's history is unbroken from there to `epoch`.
    pub(super) fn find_version(&self, time: Timestamp, epoch: Epoch) -> Option<RingVersion> {
        let index = self.versions.partition_point(|entry| entry.0 <= time).checked_sub(1)?;
        self.last_ring.contains_epoch(&epoch).then(|| self.versions[index].1)
    }
}
