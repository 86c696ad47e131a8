//! Decides whether a node can be reached at its advertised address.
//!
//! Each node checks the addresses of its predecessors, and reports lasting failures through the store. A
//! node leaves only if a peer reports it and no check from any peer has arrived, although it has asked other members for one. One peer with a broken
//! link therefore removes nobody. A peer reports only while it has contact with some node, so a cluster whose nodes
//! all block each other keeps its members. A joiner takes blocks only after most of its successors have reached it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::peer::{PeerCall, PeerRequest};
use super::records::AddressReport;
use super::timing::Timing;
use crate::limits::MAX_MEMBER_COUNT;
use crate::ring::{Epoch, Member, MemberState};
use crate::time::Timestamp;

/// A peer reports an address after this many consecutive checks have failed.
const REPORT_FAILURE_COUNT: u32 = 2;
/// A reported node leaves after this many check intervals without a check from any peer.
const SILENT_INTERVAL_COUNT: u32 = 3;
/// The number of further members that a member without checks asks for one after each heartbeat.
const REQUEST_COUNT: usize = 8;
/// The longest cause in a report.
const MAX_CAUSE_CHARACTERS: usize = 256;
const TIMEOUT_CAUSE: &str = "no answer";
/// The cause of a check whose connection was closed or reset without an answer. The reported node compares it, so it is
/// part of the protocol.
pub const CLOSED_CAUSE: &str = "the connection was closed without an answer";

/// A member whose last check has not succeeded.
#[derive(Clone, Debug)]
struct Target {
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
    /// For each `Standby` predecessor, the time of its next check, or `None` once one has reached it.
    joiners: BTreeMap<u64, Option<Timestamp>>,
}

impl AddressChecks {
    /// Returns the checks that are due for those `members` that wait for one in order to join.
    pub fn plan_joiner_checks(
        &mut self,
        members: &[Member],
        checker: u64,
        timing: &Timing,
        now: Timestamp,
    ) -> Vec<PeerCall> {
        let previous = std::mem::take(&mut self.joiners);
        let mut calls = Vec::new();
        for member in members.iter().filter(|member| member.state == MemberState::Standby) {
            let mut check_time = previous.get(&member.epoch.incarnation).copied().unwrap_or(Some(now));
            if check_time.is_some_and(|time| time <= now) {
                check_time = Some(now + timing.heartbeat_interval());
                calls.push(build_check(member, checker, now));
            }
            self.joiners.insert(member.epoch.incarnation, check_time);
        }
        calls
    }

    /// Records that the member with `incarnation` has answered a check itself.
    pub fn record_arrival(&mut self, incarnation: u64) {
        self.joiners.entry(incarnation).and_modify(|check_time| *check_time = None);
    }

    /// Counts the unanswered checks as failures and returns new ones for `members`, if a round is due.
    pub fn plan_round(
        &mut self,
        members: &[Member],
        checker: u64,
        timing: &Timing,
        now: Timestamp,
    ) -> Vec<PeerCall> {
        let interval = timing.address_check_interval();
        // Nodes that start together first check each other once their ring has settled.
        if now < *self.next_round_at.get_or_insert(now + timing.heartbeat_interval()) {
            return Vec::new();
        }
        self.next_round_at = Some(now + interval);
        let mut previous = std::mem::take(&mut self.targets);
        let plan_check = |member: &Member| {
            let incarnation = member.epoch.incarnation;
            let mut target = Target { sent_at: now, failure_count: 0, cause: None, unreported_cause: None };
            if let Some(Target { sent_at, failure_count, cause, .. }) = previous.remove(&incarnation) {
                target.failure_count = failure_count.saturating_add(1);
                if target.failure_count >= REPORT_FAILURE_COUNT && self.last_contact_at >= sent_at {
                    target.unreported_cause = Some(cause.unwrap_or_else(|| TIMEOUT_CAUSE.into()));
                }
            }
            self.targets.insert(incarnation, target);
            build_check(member, checker, now)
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

    /// Returns the incarnation and the cause for each report that is due. They then count as sent.
    pub fn take_reports(&mut self) -> impl Iterator<Item = (u64, Arc<str>)> {
        self.targets
            .iter_mut()
            .filter_map(|(incarnation, target)| Some((*incarnation, target.unreported_cause.take()?)))
    }
}

pub(super) fn build_check(member: &Member, checker: u64, now: Timestamp) -> PeerCall {
    let Epoch { incarnation, generation, .. } = member.epoch;
    let request = PeerRequest::CheckAddress { incarnation, checker, generation };
    PeerCall { address: member.address.clone(), request, sent_at: now }
}

/// What a node knows about its own address.
#[derive(Clone, Debug, Default)]
pub(super) struct OwnAddress {
    /// The start of the time in which the node was running without overload, had the store and received no check.
    unchecked_since: Timestamp,
    /// The time of the node's last registration.
    registered_at: Timestamp,
    /// The last time that the node itself closed a connection which may have been a check.
    refused_at: Timestamp,
    /// The time of the next requests to further members, and their number since `unchecked_since`.
    further_requests: Option<(Timestamp, usize)>,
    /// The last value read of the node's report key.
    last_report: Option<AddressReport>,
    /// Set from the decision to leave until a check arrives.
    exclusion: Option<Exclusion>,
    /// The incarnations whose checks have reached the node's last registration, up to [`MAX_MEMBER_COUNT`], each with
    /// the time of its last check.
    checkers: BTreeMap<u64, Timestamp>,
}

#[derive(Clone, Debug)]
struct Exclusion {
    /// The reported incarnation, which also identifies the process in the checks that it requests.
    incarnation: u64,
    next_request_at: Timestamp,
}

impl OwnAddress {
    pub fn restart_timer(&mut self, now: Timestamp) {
        (self.unchecked_since, self.further_requests) = (now, None);
    }

    pub fn record_refusal(&mut self, now: Timestamp) {
        self.refused_at = now;
    }

    /// Forgets the checks of an earlier registration.
    pub fn clear_checkers(&mut self, now: Timestamp) {
        self.registered_at = now;
        self.checkers.clear();
    }

    pub fn record_check(&mut self, checker: u64, now: Timestamp) {
        self.restart_timer(now);
        if self.checkers.len() >= MAX_MEMBER_COUNT {
            self.checkers.pop_first();
        }
        self.checkers.insert(checker, now);
    }

    /// Whether more than half of `successors` have not reached the node for [`SILENT_INTERVAL_COUNT`] of the longest intervals.
    pub fn has_lost_checkers(&self, successors: &[Member], now: Timestamp) -> bool {
        let max_silence = Timing::default().address_check_interval() * SILENT_INTERVAL_COUNT;
        let is_lost = |member: &&Member| {
            now > *self.checkers.get(&member.epoch.incarnation).unwrap_or(&self.registered_at) + max_silence
        };
        successors.iter().filter(is_lost).count() * 2 > successors.len()
    }

    /// Whether more than half of `successors` have reached the node, or there are none.
    pub fn is_reached_by_most(&self, successors: &[Member]) -> bool {
        let reached =
            successors.iter().filter(|member| self.checkers.contains_key(&member.epoch.incarnation));
        successors.is_empty() || reached.count() * 2 > successors.len()
    }

    /// Returns the members that the node with `epoch` must ask for a check, if its `successors` have missed a round. Those
    /// may all be behind one partition, as new nodes in another subnet are, so it asks the others in turn, the oldest first.
    pub fn select_further_checkers<'a>(
        &mut self,
        epoch: Epoch,
        members: &'a [Member],
        successors: &[Member],
        timing: &Timing,
        now: Timestamp,
    ) -> Vec<&'a Member> {
        let first_round = (self.unchecked_since + timing.address_check_interval() * 3 / 2, 0);
        let (due_at, asked_count) = self.further_requests.unwrap_or(first_round);
        if now < due_at {
            return Vec::new();
        }
        self.further_requests = Some((now + timing.heartbeat_interval() / 2, asked_count + REQUEST_COUNT));
        let mut others =
            Vec::from_iter(members.iter().filter(|each| each.epoch != epoch && !successors.contains(each)));
        others.sort_unstable_by_key(|member| member.epoch.revision);
        let start = asked_count.checked_rem(others.len()).unwrap_or(0);
        others.rotate_left(start);
        others.truncate(REQUEST_COUNT);
        others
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
        // Any sender can cause a refusal, and a refusal explains no timeout or other error of a check.
        let unchecked_since = match report {
            Some(report) if &*report.cause == CLOSED_CAUSE => self.unchecked_since.max(self.refused_at),
            _ => self.unchecked_since,
        };
        let must_leave = is_new
            && self.exclusion.is_none()
            && now.duration_since(unchecked_since) >= timing.address_check_interval() * SILENT_INTERVAL_COUNT;
        if must_leave {
            self.exclusion = Some(Exclusion { incarnation, next_request_at: now });
        }
        must_leave
    }

    pub fn is_excluded(&self) -> bool {
        self.exclusion.is_some()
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
