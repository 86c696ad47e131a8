//! Answers the messages of other nodes.

use super::{Machine, Role};
use crate::membership::interface::Output;
use crate::membership::peer::{PeerCall, PeerReply, PeerRequest};
use crate::time::Timestamp;

impl Machine {
    /// Answers a request from another node.
    pub fn handle_peer_request(&mut self, request: &PeerRequest, now: Timestamp) -> PeerReply {
        let generation = self.get_view().map(|view| view.get_generation());
        let is_in_outage = matches!(request, PeerRequest::Promise { epoch, .. }
            if self.get_view().is_some_and(|view| view.monitor.is_still_in_outage(epoch.incarnation)));
        let process = &mut self.process;
        match *request {
            PeerRequest::Promise { remover, epoch, duration } => {
                // A remover with a healthy store declines, so a node that alone is cut off is removed. A slow store fails
                // each node's heartbeats at other times, and an outage ends for each node at another time.
                let timing = process.config.timing;
                let is_store_impaired = now > process.heartbeat_at + timing.heartbeat_interval() * 3 / 2
                    || self.store.retry_at.is_some()
                    || self.store.resumed_at.is_some_and(|time| now < time + timing.member_timeout);
                let is_granted = process.incarnations.contains(remover)
                    && generation == Some(epoch.generation)
                    && (is_store_impaired || is_in_outage)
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

    /// Reports why an [`Output::CallPeer`] has no reply. The cause is only shown to operators.
    pub fn handle_peer_error(&mut self, call: &PeerCall, cause: &str) {
        if let Role::Member(member) = &mut self.role {
            member.handle_peer_error(call, cause);
        }
    }
}
