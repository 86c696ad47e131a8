//! Decides when a stopping node leaves.

use std::time::Duration;

use kvfence_core::ring::MemberState;
use kvfence_core::time::Timestamp;

use super::{Handover, Progress};

/// If all members leave, one with blocks waits for this long, because a node that has started may have yet to register.
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);
/// A drain plans to end earlier than its timeout by that divided by this value.
const SLACK_DIVISOR: u32 = 5;
/// The link's use is measured over this time.
const LINK_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// A link that carries less than this share of its rate is not what delays the moves.
const MIN_BUSY_SHARE: f64 = 0.25;

/// Why a drain ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DrainEnd {
    /// Each block has a receipt.
    Complete,
    /// The blocks have no target, because all members leave.
    AllMembersLeave,
    /// The drain timeout has passed.
    TimedOut,
    /// The node has no lease, and so no blocks.
    NoLease,
    /// The membership store has not confirmed the state `Standby`.
    NotMarked,
    /// The membership store is unavailable, and no other member keeps running.
    NoReceiver,
}

/// The deadlines of a drain.
#[derive(Clone, Copy, Debug)]
pub struct Drain {
    deadline: Timestamp,
    mark_deadline: Timestamp,
    /// Clients get only the bandwidth that moves do not need to end by then.
    planned_end: Timestamp,
    /// See [`JOIN_TIMEOUT`]. `None` while a member stays.
    join_deadline: Option<Timestamp>,
    /// The start of the current measurement of the link, and the bytes sent before it.
    link_sample: Option<(Timestamp, u64)>,
    is_link_busy: bool,
}

impl Drain {
    /// Even with a `drain_timeout` of zero, the node waits for its state `Standby` for up to `member_timeout`. That
    /// gives its keys to other members while it waits out its lease.
    pub fn new(drain_timeout: Duration, member_timeout: Duration, now: Timestamp) -> Self {
        Self {
            deadline: now + drain_timeout,
            planned_end: now + (drain_timeout - drain_timeout / SLACK_DIVISOR),
            mark_deadline: now + member_timeout,
            join_deadline: None,
            link_sample: None,
            is_link_busy: true,
        }
    }

    /// Returns `None` until the node should leave.
    pub fn poll_end(&mut self, has_lease: bool, progress: Progress, now: Timestamp) -> Option<DrainEnd> {
        self.join_deadline =
            (!progress.has_staying_member).then(|| self.join_deadline.unwrap_or(now + JOIN_TIMEOUT));
        let (end, deadline) = match (progress.member_state, self.join_deadline) {
            (Some(MemberState::Standby), _) if progress.is_drained => (DrainEnd::Complete, now),
            _ if !has_lease => (DrainEnd::NoLease, now),
            // Without the membership store, the node would leave its record behind.
            _ if progress.is_drained => (DrainEnd::Complete, self.deadline),
            (Some(MemberState::Standby), Some(time)) => (DrainEnd::AllMembersLeave, time.min(self.deadline)),
            (Some(MemberState::Standby), None) => (DrainEnd::TimedOut, self.deadline),
            (Some(_), _) => (DrainEnd::NotMarked, self.deadline.max(self.mark_deadline)),
            // A lost node has no keys, and no member takes blocks from it.
            (None, _) => (DrainEnd::NotMarked, now),
        };
        (now >= deadline).then_some(end)
    }

    /// After a member timeout, all members that have the membership store have read the node's state. The moves then wait
    /// for no further ring. A second transfer of a block costs another one if `is_link_reserved`.
    pub(crate) fn expedite_moves(&self, handover: &Handover, is_link_reserved: bool, now: Timestamp) {
        if now >= self.mark_deadline {
            handover.set_drain_overdue((!is_link_reserved).then_some(self.planned_end));
        }
    }

    /// Returns the share of the link that the blocks in memory without a receipt need to move in time.
    pub(crate) fn compute_link_demand(
        &self,
        progress: Progress,
        link_bytes_per_second: f64,
        now: Timestamp,
    ) -> f64 {
        if !progress.is_standby || !progress.has_staying_member {
            return 0.0;
        }
        let byte_count = self.planned_end.duration_since(now).as_secs_f64() * link_bytes_per_second;
        progress.displaced_bytes as f64 / byte_count.max(1.0)
    }

    /// Returns whether the link was busy in the last measurement, or has none yet. `sent_bytes` is the node's total.
    pub(crate) fn poll_link_use(
        &mut self,
        sent_bytes: u64,
        link_bytes_per_second: f64,
        now: Timestamp,
    ) -> bool {
        let (started_at, previous_bytes) = *self.link_sample.get_or_insert((now, sent_bytes));
        let duration = now.duration_since(started_at);
        if duration >= LINK_SAMPLE_DURATION {
            let rate = (sent_bytes - previous_bytes) as f64 / duration.as_secs_f64();
            (self.link_sample, self.is_link_busy) =
                (Some((now, sent_bytes)), rate >= MIN_BUSY_SHARE * link_bytes_per_second);
        }
        self.is_link_busy
    }

    /// Whether the drain waits for the membership store. That saves blocks only if another member keeps running.
    pub fn is_awaiting_store(&self, progress: Progress, now: Timestamp) -> bool {
        progress.member_state != Some(MemberState::Standby) && now >= self.mark_deadline
    }
}
