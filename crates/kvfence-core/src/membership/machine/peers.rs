//! Sends and answers the messages between nodes.

use super::{Machine, Output};
use crate::membership::admission::ProbeResult;
use crate::membership::promise::{PeerCall, PeerReply, PeerRequest};
use crate::ring::Ring;
use crate::time::Timestamp;

impl Machine {
    /// Answers a request from another node.
    pub fn handle_peer_request(&mut self, request: &PeerRequest, now: Timestamp) -> PeerReply {
        let own_epoch = self.registration.as_ref().map(|registration| registration.epoch);
        match request {
            PeerRequest::Probe { incarnation, .. } => {
                if self.uses_incarnation(*incarnation) {
                    PeerReply::Declined
                } else {
                    PeerReply::Absent
                }
            }
            PeerRequest::CheckAddress { incarnation } => {
                self.address_checks.record_contact(now);
                let is_excluded = self.own_address.is_excluded_as(*incarnation);
                if !is_excluded && !self.uses_incarnation(*incarnation) {
                    return PeerReply::Absent;
                }
                self.own_address.restart_timer(now);
                if is_excluded {
                    self.own_address.end_exclusion();
                }
                PeerReply::Reached
            }
            PeerRequest::RequestCheck { address, incarnation } => {
                let request = PeerRequest::CheckAddress { incarnation: *incarnation };
                self.outputs.push_back(Output::CallPeer(PeerCall {
                    address: address.clone(),
                    request,
                    sent_at: now,
                }));
                PeerReply::Declined
            }
            PeerRequest::EndGeneration { generation, .. } => {
                if self.view.generation == Some(*generation) {
                    self.join_incarnation = None;
                    self.end_epoch();
                }
                PeerReply::Absent
            }
            PeerRequest::Promise { remover, name, epoch, duration } => {
                let is_named = own_epoch
                    .is_some_and(|own| (own.generation, own.incarnation) == (epoch.generation, *remover));
                // A remover that reaches the store declines, so a node that alone is cut off is removed.
                let is_granted = is_named
                    && !self.has_stopped_serving()
                    && self.has_missed_results(now)
                    && self.view.monitor.grant_promise(name, epoch.incarnation, *duration, now);
                self.statistics.promise_count += u64::from(is_granted);
                if is_granted { PeerReply::Promised } else { PeerReply::Declined }
            }
        }
    }

    /// Reports the reply to an [`Output::CallPeer`]. A call without a reply needs no report.
    pub fn handle_peer_reply(&mut self, call: &PeerCall, reply: PeerReply, now: Timestamp) {
        match (&call.request, reply) {
            (PeerRequest::Probe { name, incarnation }, PeerReply::Absent) => {
                self.view.monitor.mark_absent(name, *incarnation, now);
                self.record_probe_result(call, ProbeResult::Exited, now);
            }
            (PeerRequest::Probe { .. }, _) => self.record_probe_result(call, ProbeResult::SharedSecret, now),
            (PeerRequest::EndGeneration { generation, incarnation }, PeerReply::Absent) => {
                self.handovers
                    .iter_mut()
                    .for_each(|handover| handover.confirm_end(*generation, *incarnation));
            }
            (PeerRequest::Promise { remover, epoch, .. }, PeerReply::Promised) => {
                let registration = self
                    .registration
                    .as_mut()
                    .filter(|own| own.epoch == *epoch && !self.is_leaving && !self.is_history_unproven);
                if registration.is_some_and(|own| own.renew_by_promise(*remover, call.sent_at)) {
                    self.publish_lease();
                }
            }
            (PeerRequest::CheckAddress { incarnation }, PeerReply::Absent) => {
                self.address_checks.record_cause(*incarnation, "another process answers at the address");
            }
            (PeerRequest::CheckAddress { incarnation }, _) => {
                self.address_checks.record_success(*incarnation, now)
            }
            _ => {}
        }
    }

    /// Reports why an [`Output::CallPeer`] has no reply. The cause is only shown to operators.
    pub fn handle_peer_error(&mut self, call: &PeerCall, cause: &str) {
        if let PeerRequest::CheckAddress { incarnation } = call.request {
            self.address_checks.record_cause(incarnation, cause);
        }
    }

    /// Ends the epoch if a peer's `ring` shows that the node was removed. A node that cannot reach the store would
    /// otherwise keep the bytes of blocks that have been purged since.
    pub fn handle_peer_ring(&mut self, ring: &Ring, now: Timestamp) {
        let is_removed = self.registration.as_ref().is_some_and(|own| {
            now >= own.lease_end
                && ring.version.generation == own.epoch.generation
                && ring.version.revision > own.epoch.revision
                && !ring.contains_epoch(&own.epoch)
        });
        if is_removed {
            self.end_epoch();
        }
    }

    fn uses_incarnation(&self, incarnation: u64) -> bool {
        let registered = self.registration.as_ref().map(|registration| registration.epoch.incarnation);
        [registered, self.join_incarnation].contains(&Some(incarnation))
    }

    /// Checks the predecessors' addresses or, after leaving as unreachable, asks for checks of the node's own.
    pub(super) fn check_addresses(&mut self, now: Timestamp) {
        let (timing, neighbors) = (&self.config.timing, &self.view.neighbors);
        let calls = match self.registration {
            Some(_) => self.address_checks.plan_round(&neighbors.predecessors, timing, now),
            None => self.own_address.plan_requests(&self.config.address, &neighbors.successors, timing, now),
        };
        self.outputs.extend(calls.into_iter().map(Output::CallPeer));
    }

    /// Returns the time of the next promise requests, unless a heartbeat renews the lease before it.
    pub(super) fn get_promise_round_time(&self) -> Option<Timestamp> {
        let registration = self.registration.as_ref().filter(|_| !self.is_leaving)?;
        let first_round_at = registration.renewed_at? + self.config.timing.heartbeat_interval() * 2;
        Some(first_round_at.max(registration.next_promise_round_at))
    }

    pub(super) fn request_promises(&mut self, now: Timestamp) {
        let is_due = self.get_promise_round_time().is_some_and(|time| time <= now);
        let Some(registration) = self.registration.as_mut().filter(|_| is_due) else { return };
        registration.next_promise_round_at = now + self.config.timing.heartbeat_interval();
        for member in &self.view.ring.members {
            let remover = member.epoch.incarnation;
            if registration.list_possible_removers().any(|removers| removers.contains(&remover)) {
                let request = PeerRequest::Promise {
                    remover,
                    name: self.config.name.clone(),
                    epoch: registration.epoch,

                    duration: self.config.timing.member_timeout,
                };
                let call = PeerCall { address: member.address.clone(), request, sent_at: now };
                self.outputs.push_back(Output::CallPeer(call));
            }
        }
    }
}
