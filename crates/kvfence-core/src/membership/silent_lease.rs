//! Whether a member without heartbeats still serves on promises.
//!
//! Such a member has only lost the store, and making it lost would discard its blocks. The answers only delay that step,
//! so no safety rule depends on them.

use std::time::Duration;

use super::peer::LeaseReport;
use crate::time::Timestamp;

/// This node's inquiries during one silence of a member.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SilentLease {
    /// The send time of the last inquiry.
    asked_at: Option<Timestamp>,
    /// That of the first one since the last report.
    unanswered_since: Option<Timestamp>,
    /// The end of the last lease on promises that the member has reported.
    end_time: Timestamp,
}

impl SilentLease {
    /// Returns whether an inquiry is due, which then counts as sent. Several fit into each reported lease.
    pub fn plan_inquiry(&mut self, member_timeout: Duration, now: Timestamp) -> bool {
        let is_due = self.asked_at.is_none_or(|time| now >= time + member_timeout / 8);
        if is_due {
            (self.asked_at, self.unanswered_since) = (Some(now), self.unanswered_since.or(Some(now)));
        }
        is_due
    }

    /// Records `report` and returns `true` if it answers an inquiry, and its lease rests on promises. A lease that rests
    /// on heartbeats which this store lacks is that of another store.
    pub fn record_report(&mut self, sent_at: Timestamp, report: &LeaseReport, now: Timestamp) -> bool {
        let is_recorded = Some(sent_at) <= self.asked_at && report.sighting.ring.is_none();
        if is_recorded {
            (self.end_time, self.unanswered_since) = (self.end_time.max(now + report.remaining), None);
        }
        is_recorded
    }

    pub fn is_running(&self, now: Timestamp) -> bool {
        now < self.end_time
    }

    /// Whether the member has had time to answer, and has reported no lease that runs at `now`.
    pub fn has_stopped(&self, member_timeout: Duration, now: Timestamp) -> bool {
        !self.is_running(now) && self.unanswered_since.is_some_and(|time| now >= time + member_timeout / 6)
    }
}
