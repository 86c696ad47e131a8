//! Which ring revision the client had at a past time.
//!
//! The completion of a purge raises the revision, so that shows exactly whether it came before that time. Durations
//! cannot: their margin for clock drift grows with their length, and a node knows no times from before its epoch.
//!
//! A restore of the membership store can lose a purge and issue its revision again, but it also ends each epoch that
//! knew the purge. So the history continues only with a ring that a member of its last ring has confirmed.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;

use crate::state::action::RingOffer;

const MAX_REVISION_COUNT: usize = 4096;

#[derive(Default)]
pub(in crate::state) struct RingHistory {
    last_ring: Arc<Ring>,
    /// Each revision with the time of its arrival.
    revisions: VecDeque<(Timestamp, u64)>,
}

impl RingHistory {
    pub(in crate::state) fn record_offer(
        &mut self,
        RingOffer { ring, confirming_epoch }: &RingOffer,
        now: Timestamp,
    ) {
        let Some(epoch) = confirming_epoch.filter(|epoch| ring.contains_epoch(epoch)) else { return };
        if self.last_ring.contains_epoch(&epoch) {
            if ring.version.revision <= self.last_ring.version.revision {
                return;
            }
        } else if ring.members.iter().any(|member| self.last_ring.contains_epoch(&member.epoch)) {
            // That member may still confirm the ring.
            return;
        } else {
            self.revisions.clear();
        }
        if self.revisions.len() == MAX_REVISION_COUNT {
            // The first revision then stands for a longer time.
            self.revisions.remove(1);
        }
        self.revisions.push_back((now, ring.version.revision));
        self.last_ring = ring.clone();
    }

    /// Whether the store's history is known to be unbroken from the first revision to `epoch`.
    pub(in crate::state) fn contains_epoch(&self, epoch: &Epoch) -> bool {
        self.last_ring.contains_epoch(epoch)
    }

    /// Whether the member with `epoch` should be asked for its ring, which would bring the history up to `ring`.
    pub(in crate::state) fn needs_confirmation(&self, ring: &Ring, epoch: &Epoch) -> bool {
        self.last_ring.version.revision < ring.version.revision && self.contains_epoch(epoch)
    }

    /// Returns the last revision that had arrived by `time`.
    pub(in crate::state) fn find_revision(&self, time: Timestamp) -> Option<u64> {
        let count = self.revisions.partition_point(|entry| entry.0 <= time);
        Some(self.revisions[count.checked_sub(1)?].1)
    }
}
