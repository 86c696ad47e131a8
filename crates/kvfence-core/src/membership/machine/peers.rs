//! Answers the messages of other nodes.

use std::time::Duration;

use super::process::Goal;
use super::{Machine, Role};
use crate::membership::interface::Output;
use crate::membership::peer::{PeerCall, PeerReply, PeerRequest};
use crate::membership::timing::MAX_MEMBER_TIMEOUT;
use crate::time::Timestamp;

impl Machine {
    /// Answers a request from another node.
    pub fn handle_peer_request(&mut self, request: &PeerRequest, now: Timestamp) -> PeerReply {
        let generation = self.get_view().map(|view| view.get_generation());
        let shares_outage = matches!(*request, PeerRequest::Promise { epoch, duration, .. }
        if match duration <= MAX_MEMBER_TIMEOUT {
            true => self.shares_outage(epoch.incarnation, duration, now),
            false => self.stops_in_outage(epoch.incarnation, duration, now),
        });
        let process = &mut self.process;
        match *request {
            PeerRequest::Promise { remover, epoch, duration } => {
                // A shorter lease can end before the next regular heartbeat shows whether the store works.
                if duration < process.config.timing.member_timeout
                    && let Role::Member(member) = &mut self.role
                {
                    member.request_heartbeat();
                }
                let is_granted = process.incarnations.contains(remover)
                    && generation == Some(epoch.generation)
                    && shares_outage
                    && process.ledger.grant_promise(epoch.incarnation, duration, now);
                process.counters.promise_count += u64::from(is_granted);
                if is_granted { PeerReply::Promised } else { PeerReply::Declined }
            }
            PeerRequest::CheckAddress { generation, .. } if process.rollbacks.is_rolled_back(generation) => {
                PeerReply::GenerationEnded
            }
            PeerRequest::CheckAddress { incarnation, checker, .. } => {
                let (mut sequence, mut deposit) = (0, None);
                if let Role::Member(member) = &mut self.role {
                    member.record_contact(now);
                    (sequence, deposit) = (member.get_stored_sequence(), member.create_deposit(process, now));
                }
                if incarnation != process.incarnations.get_last() {
                    return PeerReply::Absent;
                }
                process.own_address.record_check(checker, now);
                process.own_address.end_exclusion();
                PeerReply::Reached { sequence, deposit }
            }
            PeerRequest::GetCompletionAges => match &self.role {
                Role::Member(member) if now < member.get_end_time() => {
                    PeerReply::CompletionAges(member.describe_completions(now))
                }
                _ => PeerReply::Declined,
            },
            PeerRequest::ClaimKey { epoch, claimant } => match &self.role {
                Role::Member(member) => member.release_key(epoch, claimant, now),
                Role::Joiner(_) => PeerReply::Declined,
            },
            PeerRequest::GetLease { ref address } => {
                process.unstored_addresses.insert(address);
                self.describe_lease(now)
            }
            PeerRequest::RequestCheck { ref address, incarnation } => {
                let request = PeerRequest::CheckAddress {
                    incarnation,
                    checker: process.incarnations.get_last(),
                    generation: generation.unwrap_or_default(),
                };
                process.outputs.push_back(Output::CallPeer(PeerCall {
                    address: address.clone(),
                    request,
                    sent_at: now,
                }));
                PeerReply::Declined
            }
        }
    }

    /// Whether this node has trouble with the store too. Otherwise it declines a promise of `duration`, so that a node that
    /// alone is cut off is removed.
    fn shares_outage(&self, incarnation: u64, duration: Duration, now: Timestamp) -> bool {
        let timing = self.process.config.timing;
        let is_late_for_requester =
            |sent_at: Timestamp| duration < timing.member_timeout && now > sent_at + duration / 12;
        now > self.process.heartbeat_at + timing.heartbeat_interval() * 3 / 2
            || self.store.retry_at.is_some()
            || self.pending.as_ref().is_some_and(|(_, sent_at)| is_late_for_requester(*sent_at))
            // A slow store fails each node's heartbeats at other times.
            || self.store.resumed_at.is_some_and(|time| now < time + timing.member_timeout)
            || self.is_still_in_outage(incarnation, now)
    }

    /// Whether an outage that has ended for this node continues for the member with `incarnation`.
    fn is_still_in_outage(&self, incarnation: u64, now: Timestamp) -> bool {
        let recovery = self.get_view().zip(self.store.recovery_revision);
        recovery.is_some_and(|(view, revision)| view.monitor.is_silent_since(incarnation, revision))
            || self.promises_to_half_of_ring(incarnation, now)
    }

    /// Whether `incarnation` is one of several silent members with a running promise, and those are half of this node and
    /// its predecessors. So an interruption that they have shared with this node has not ended for them.
    fn promises_to_half_of_ring(&self, incarnation: u64, now: Timestamp) -> bool {
        let Some(view) = self.get_view() else { return false };
        let silence = self.process.config.timing.max_regular_silence();
        let is_in_outage = |each: u64| {
            self.process.ledger.find_promise_end(each) > Some(now)
                && view.monitor.is_silent(each, silence, now)
        };
        let predecessors = &view.neighbors.predecessors;
        let count = predecessors.iter().filter(|member| is_in_outage(member.epoch.incarnation)).count();
        is_in_outage(incarnation) && count > 1 && count * 2 > predecessors.len()
    }

    /// Whether this node gives a promise of `duration` that outlasts its process. Without the store, the requester cannot
    /// replace it as a remover.
    fn stops_in_outage(&self, incarnation: u64, duration: Duration, now: Timestamp) -> bool {
        self.process.goal != Goal::Serve
            && (now > self.process.heartbeat_at + self.process.config.timing.member_timeout
                || self.is_still_in_outage(incarnation, now))
            && self.get_view().is_some_and(|view| duration <= view.cache.get_settings().longest_outage_limit)
    }

    fn describe_lease(&self, now: Timestamp) -> PeerReply {
        let (lease, grants_end_at) = match &self.role {
            Role::Member(member) => (member.describe_lease(now), member.get_grants_end_time(&self.process)),
            Role::Joiner(_) => (None, self.process.grants_end_at),
        };
        if lease.is_none() && now < grants_end_at {
            return PeerReply::Postponed;
        }
        let successors = self.get_view().into_iter().flat_map(|view| &view.neighbors.successors);
        PeerReply::Lease { lease, addresses: successors.map(|member| member.address.clone()).collect() }
    }

    /// Reports the reply to an [`Output::CallPeer`]. A call without a reply needs no report.
    pub fn handle_peer_reply(&mut self, call: &PeerCall, reply: PeerReply, now: Timestamp) {
        self.end_expired_epoch(now);
        if self.get_view_mut().is_some_and(|view| view.monitor.record_lease_reply(call, &reply, now)) {
            return;
        }
        if let Role::Member(member) = &mut self.role {
            member.handle_peer_reply(call, reply, &mut self.process, now);
        }
    }

    /// Reports why an [`Output::CallPeer`] has no reply. Any `cause` but
    /// [`CLOSED_CAUSE`](crate::membership::CLOSED_CAUSE) is only shown to operators.
    pub fn handle_peer_error(&mut self, call: &PeerCall, cause: &str) {
        if let Role::Member(member) = &mut self.role {
            member.handle_peer_error(call, cause);
        }
    }
}
