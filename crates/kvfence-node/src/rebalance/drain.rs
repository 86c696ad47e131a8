//! Decides when a stopping node has drained for long enough.

use std::time::Duration;

use kvfence_core::lease::LeaseGrant;
use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;

use super::Progress;

/// Why a drain ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DrainEnd {
    /// No member takes any more blocks.
    Complete,
    /// The drain timeout has passed.
    TimedOut,
    /// The node has no lease, so no member can read its blocks.
    NoLease,
    /// The membership store has not confirmed the weight of 0.
    NotMarked,
    /// The membership store is unavailable, and no other member keeps running.
    NoReceiver,
}

/// The deadlines of a drain.
#[derive(Clone, Copy, Debug)]
pub struct Drain {
    deadline: Timestamp,
    mark_deadline: Timestamp,
}

impl Drain {
    /// Even with a `drain_timeout` of zero, the node waits for its weight of 0 for up to `member_timeout`. That
    /// gives its keys to other members while it waits out its lease.
    pub fn new(drain_timeout: Duration, member_timeout: Duration, now: Timestamp) -> Self {
        Self { deadline: now + drain_timeout, mark_deadline: now + member_timeout }
    }

    /// Returns `None` until the node that has `grant`, `ring` and `progress` should leave.
    pub fn find_end(
        &self,
        grant: Option<LeaseGrant>,
        ring: &Ring,
        progress: Progress,
        now: Timestamp,
    ) -> Option<DrainEnd> {
        if progress.is_drained {
            return Some(DrainEnd::Complete);
        }
        // While the epoch lasts, the lease and the weight of 0 follow the end of a store outage.
        let (end, deadline) = match grant {
            None if !progress.has_epoch => (DrainEnd::NoLease, now),
            None => (DrainEnd::NoLease, self.deadline),
            Some(grant) if is_marked(grant, ring) => (DrainEnd::TimedOut, self.deadline),
            Some(_) => (DrainEnd::NotMarked, self.deadline.max(self.mark_deadline)),
        };
        (now >= deadline).then_some(end)
    }

    /// Whether the drain waits for the membership store. That saves blocks only if another member keeps running.
    pub fn is_awaiting_store(&self, grant: Option<LeaseGrant>, ring: &Ring, now: Timestamp) -> bool {
        grant.is_none_or(|grant| !is_marked(grant, ring) && now >= self.mark_deadline)
    }
}

fn is_marked(grant: LeaseGrant, ring: &Ring) -> bool {
    ring.members.iter().any(|member| member.epoch == grant.epoch && member.weight == 0)
}
