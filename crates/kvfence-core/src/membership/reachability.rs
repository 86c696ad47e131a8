//! Decides whether a node can be reached at its advertised address.
//!
//! Each node checks the addresses of its predecessors, and reports lasting failures through the store. A
//! node leaves only if a peer reports it and no check from any peer has arrived. One peer with a broken
//! link therefore removes nobody, and neither do peers of another protocol version, which send no reports.
//! A peer reports only while it has contact with some node, so a cluster whose nodes all block each other
//! keeps its members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::promise::{PeerCall, PeerRequest};
use super::timing::Timing;
use crate::ring::Member;
use crate::time::Timestamp;

/// A peer reports an address after this many consecutive checks have failed.
const REPORT_FAILURE_COUNT: u32 = 2;
/// A reported node leaves after this many check intervals without a check from any peer.
const SILENT_INTERVAL_COUNT: u32 = 3;
/// The longest cause in a report.
const MAX_CAUSE_CHARACTERS: usize = 256;
const TIMEOUT_CAUSE: &str = "no answer";

/// A peer's statement that a member's address does not lead to that member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressReport {
    /// The reported member's incarnation.
    pub incarnation: u64,
    /// The reported member's heartbeat number, which makes each later report a different value.
    pub sequence: u64,
    /// The name of the peer.
    pub reporter: Arc<str>,
    /// The error of the peer's last check.
    pub cause: Arc<str>,
}

/// A member whose last check has not succeeded.
#[derive(Clone, Debug)]
struct Target {
    name: Arc<str>,
    /// The send time of the last check.
    sent_at: Timestamp,
    failure_count: u32,
    cause: Option<Arc<str>>,
    /// The cause for a report that is due.
    unreported_cause: Option<Arc<str>>,
}

/// A node's checks of its predecessors' addresses.
#[derive(Clone, Debug, Default)]
pub(super) struct AddressChecks {
    /// By incarnation.
    targets: BTreeMap<u64, Target>,
    /// `None` before the first round.
    next_round_at: Option<Timestamp>,
    /// The last time that a check to or from any peer succeeded.
    last_contact_at: Timestamp,
}

impl AddressChecks {
    /// Counts the unanswered checks as failures and returns new ones for `members`, if a round is due.
    pub fn plan_round(&mut self, members: &[Member], timing: &Timing, now: Timestamp) -> Vec<PeerCall> {
        let interval = timing.address_check_interval();
        // Nodes that start together first check each other once their ring has settled.
        if now < *self.next_round_at.get_or_insert(now + timing.heartbeat_interval()) {
            return Vec::new();
        }
        self.next_round_at = Some(now + interval);
        let mut previous = std::mem::take(&mut self.targets);
        let plan_check = |member: &Member| {
            let incarnation = member.epoch.incarnation;
            let mut target = Target {
                name: member.name.clone(),
                sent_at: now,
                failure_count: 0,
                cause: None,
                unreported_cause: None,
            };
            if let Some(Target { sent_at, failure_count, cause, .. }) = previous.remove(&incarnation) {
                target.failure_count = failure_count.saturating_add(1);
                if target.failure_count >= REPORT_FAILURE_COUNT && self.last_contact_at >= sent_at {
                    target.unreported_cause = Some(cause.unwrap_or_else(|| TIMEOUT_CAUSE.into()));
                }
            }
            self.targets.insert(incarnation, target);
            let request = PeerRequest::CheckAddress { incarnation };
            PeerCall { address: member.address.clone(), request, sent_at: now }
        };
        members.iter().map(plan_check).collect()
    }

    pub fn get_round_time(&self) -> Option<Timestamp> {
        self.next_round_at
    }

    pub fn record_contact(&mut self, now: Timestamp) {
        self.last_contact_at = now;
    }

    pub fn record_success(&mut self, incarnation: u64, now: Timestamp) {
        self.record_contact(now);
        self.targets.remove(&incarnation);
    }

    pub fn record_cause(&mut self, incarnation: u64, cause: &str) {
        if let Some(target) = self.targets.get_mut(&incarnation) {
            target.cause = Some(String::from_iter(cause.chars().take(MAX_CAUSE_CHARACTERS)).into());
        }
    }

    /// Returns the name, the incarnation and the cause for a report that is due. It then counts as sent.
    pub fn take_report(&mut self) -> Option<(Arc<str>, u64, Arc<str>)> {
        self.targets.iter_mut().find_map(|(incarnation, target)| {
            target.unreported_cause.take().map(|cause| (target.name.clone(), *incarnation, cause))
        })
    }
}

/// What a node knows about its own address.
#[derive(Clone, Debug, Default)]
pub(super) struct OwnAddress {
    /// The start of the time in which the node was running without overload, had the store and received no check.
    unchecked_since: Timestamp,
    /// The last value read of the node's report key.
    last_report: Option<AddressReport>,
    /// Set from the decision to leave until a check arrives.
    exclusion: Option<Exclusion>,
}

#[derive(Clone, Debug)]
struct Exclusion {
    /// The reported incarnation, which also identifies the process in the checks that it requests.
    incarnation: u64,
    next_request_at: Timestamp,
}

impl OwnAddress {
    pub fn restart_timer(&mut self, now: Timestamp) {
        self.unchecked_since = now;
    }

    /// Records a read of the report key. Returns whether the member with `incarnation` must leave.
    pub fn observe_report(
        &mut self,
        report: Option<&AddressReport>,
        incarnation: u64,
        timing: &Timing,
        now: Timestamp,
    ) -> bool {
        let is_new = report.is_some_and(|report| report.incarnation == incarnation)
            && report != self.last_report.as_ref();
        self.last_report = report.cloned();
        let must_leave = is_new
            && self.exclusion.is_none()
            && now.duration_since(self.unchecked_since)
                >= timing.address_check_interval() * SILENT_INTERVAL_COUNT;
        if must_leave {
            self.exclusion = Some(Exclusion { incarnation, next_request_at: now });
        }
        must_leave
    }

    pub fn is_excluded(&self) -> bool {
        self.exclusion.is_some()
    }

    pub fn is_excluded_as(&self, incarnation: u64) -> bool {
        self.exclusion.as_ref().is_some_and(|exclusion| exclusion.incarnation == incarnation)
    }

    pub fn end_exclusion(&mut self) {
        self.exclusion = None;
    }

    /// Asks each of `peers` to check `address`, if the node is excluded and a round is due.
    pub fn plan_requests(
        &mut self,
        address: &Arc<str>,
        peers: &[Member],
        timing: &Timing,
        now: Timestamp,
    ) -> Vec<PeerCall> {
        let Some(exclusion) = self.exclusion.as_mut().filter(|exclusion| exclusion.next_request_at <= now)
        else {
            return Vec::new();
        };
        exclusion.next_request_at = now + timing.address_check_interval();
        let request =
            PeerRequest::RequestCheck { address: address.clone(), incarnation: exclusion.incarnation };
        let addresses = BTreeSet::from_iter(peers.iter().map(|peer| peer.address.clone()));
        addresses
            .into_iter()
            .map(|address| PeerCall { address, request: request.clone(), sent_at: now })
            .collect()
    }
}
