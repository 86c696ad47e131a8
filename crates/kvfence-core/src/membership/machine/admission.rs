//! Decides whether a node without a registration may join the members that it has read.

use std::sync::Arc;

use super::{Machine, Output};
use crate::membership::admission::{Admission, ProbeResult, Probes, REFUSAL_TIMEOUT_COUNT};
use crate::membership::promise::{PeerCall, PeerRequest};
use crate::time::Timestamp;

impl Machine {
    /// Reports what the error of an [`Output::CallPeer`] shows about the peer. It has no effect on fencing.
    pub fn record_probe_result(&mut self, call: &PeerCall, result: ProbeResult, now: Timestamp) {
        if let PeerRequest::Probe { incarnation, .. } = call.request
            && self.probes.record_result(incarnation, result)
            && result == ProbeResult::OtherSecret
            && self.is_refused()
        {
            self.refused_until = Some(self.get_refusal_end(now));
        }
    }

    pub(super) fn get_refusal_end(&self, now: Timestamp) -> Timestamp {
        now + self.config.timing.member_timeout * REFUSAL_TIMEOUT_COUNT
    }

    pub(super) fn reset_admission(&mut self) {
        (self.view.admission, self.refused_until, self.probes) = (None, None, Probes::default());
    }

    /// Returns the members' secrets, unless the node is known to share one.
    fn find_unmatched_admission(&self) -> Option<&Admission> {
        self.view.admission.as_ref().filter(|admission| {
            admission.find_match(&self.fingerprints, &self.former_membership).is_none()
                && !self.probes.has_result(&admission.unknown_members, ProbeResult::SharedSecret)
        })
    }

    pub(super) fn is_refused(&self) -> bool {
        self.find_unmatched_admission().is_some_and(|admission| {
            !admission.members.is_empty()
                || self.probes.has_result(&admission.unknown_members, ProbeResult::OtherSecret)
                || self.refused_until.is_some()
        })
    }

    /// Whether the node must read or probe the members' secrets before it may join.
    pub(super) fn needs_admission(&self) -> bool {
        let is_awaiting_probe = |admission: &Admission| {
            let timeout = self.config.timing.member_timeout;
            self.probes.is_awaiting_result(&admission.unknown_members, timeout, self.last_result_at)
        };
        self.registration.is_none()
            && !self.fingerprints.is_empty()
            && (self.view.admission.is_none()
                || self.is_refused()
                || self.find_unmatched_admission().is_some_and(is_awaiting_probe))
    }

    /// Probes the members without fingerprints, and the silent ones that the node might replace.
    pub(super) fn probe_members(&mut self, now: Timestamp) {
        let Some(admission) = self.find_unmatched_admission() else { return };
        let timing = self.config.timing;
        let members = Vec::from_iter(self.view.ring.members.iter().filter(|member| {
            !admission.members.contains_key(&member.name)
                || self.view.monitor.find_live_record(&member.name, timing.member_timeout / 2, now).is_none()
        }));
        let calls = self.probes.plan_round(&members, timing.heartbeat_interval(), now);
        self.outputs.extend(calls.into_iter().map(Output::CallPeer));
    }

    /// Returns the members that a refused node may remove once they are silent. If one has the node's name, it is the
    /// only candidate, so that a restart of all members leaves one for each.
    pub(super) fn list_replaceable_names(&self) -> Vec<Arc<str>> {
        let can_replace = self.refused_until.is_none();
        let Some(admission) = self.view.admission.as_ref().filter(|_| can_replace) else { return Vec::new() };
        let has_predecessor = admission.members.contains_key(&self.config.name);
        let is_in_majority = self.probes.is_in_replaced_majority(&self.config.name, admission);
        let max_silence = self.config.timing.member_timeout * REFUSAL_TIMEOUT_COUNT;
        let members = admission.members.iter().filter(|(name, secrets)| {
            let has_exited = self.probes.has_result(&[secrets.incarnation], ProbeResult::Exited);
            if is_in_majority {
                has_exited
                    || self.view.monitor.find_live_record(name, max_silence, self.last_result_at).is_none()
            } else if self.has_replaced_member {
                false
            } else if **name == self.config.name {
                // The predecessor's address may be gone with its host.
                has_exited || !self.view.monitor.has_sent_heartbeat(name)
            } else {
                has_exited && !has_predecessor
            }
        });
        members.map(|(name, _)| name.clone()).collect()
    }
}
