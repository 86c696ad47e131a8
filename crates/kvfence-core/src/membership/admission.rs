//! Keeps nodes with different secrets out of one ring, where a token for one would purge the blocks of the other.
//!
//! Each member stores the fingerprints of its secrets. A join is conditional on those of a member that shares one. If no
//! member has any, it replaces the founder key instead, so of two nodes that start together only one succeeds.
//!
//! A refused node replaces one member: its predecessor, or one that has exited. It removes others only if it had a
//! predecessor, and a majority of the members has been replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::promise::{PeerCall, PeerRequest, REMOVER_COUNT};
use crate::ring::{Member, Ring};
use crate::time::Timestamp;

/// Identifies a cluster secret without revealing it.
pub type Fingerprint = [u8; 16];

/// The number of member timeouts for which a refusal outlasts the last heartbeat of the refusing members.
pub(super) const REFUSAL_TIMEOUT_COUNT: u32 = 8;
/// The largest number of replaced secrets whose fingerprints a node keeps.
const MAX_REPLACED_SECRET_COUNT: usize = 64;
/// A process numbers its incarnations consecutively from a random start, so two that are this close are its own.
const MAX_INCARNATION_DISTANCE: u64 = 1 << 32;

/// Identifies a running member that missed a rotation of the node's secrets.
#[derive(Clone, Debug, Default)]
pub(super) struct FormerMembership {
    /// The ring at the node's last heartbeat.
    ring: Arc<Ring>,
    /// The fingerprints that the node has had as a member, from the newest to the oldest.
    fingerprints: Vec<Fingerprint>,
}

impl FormerMembership {
    pub fn record_heartbeat(&mut self, ring: &Arc<Ring>, fingerprints: &[Fingerprint]) {
        self.ring = ring.clone();
        self.fingerprints.retain(|fingerprint| !fingerprints.contains(fingerprint));
        self.fingerprints.truncate(MAX_REPLACED_SECRET_COUNT);
        self.fingerprints.splice(..0, fingerprints.iter().copied());
    }

    fn accepts(&self, incarnation: u64, fingerprint: &Fingerprint) -> bool {
        let is_same_process =
            |member: &Member| incarnation.abs_diff(member.epoch.incarnation) < MAX_INCARNATION_DISTANCE;
        self.fingerprints.contains(fingerprint) && self.ring.members.iter().any(is_same_process)
    }
}

/// The secrets of one registration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MemberSecrets {
    /// Earlier releases delete a member without this record, which then belongs to no registration.
    pub incarnation: u64,
    pub fingerprints: Vec<Fingerprint>,
}

/// What a node without a registration has read about the members' secrets.
#[derive(Clone, Debug, Default)]
pub(super) struct Admission {
    /// The value of the founder key.
    pub founder: Option<u64>,
    /// The members that have fingerprints, by name.
    pub members: BTreeMap<Arc<str>, MemberSecrets>,
    /// The incarnations of the members that have none. They are of an earlier release, so only a probe shows their secret.
    pub unknown_members: Vec<u64>,
}

impl Admission {
    /// Returns a member that has one of the fingerprints `own`, or that `former` identifies.
    pub fn find_match(
        &self,
        own: &[Fingerprint],
        former: &FormerMembership,
    ) -> Option<(&Arc<str>, &MemberSecrets)> {
        self.members.iter().find(|(_, secrets)| {
            secrets
                .fingerprints
                .iter()
                .any(|each| own.contains(each) || former.accepts(secrets.incarnation, each))
        })
    }
}

/// What a [`PeerRequest::Probe`] from a node without a registration has shown about a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeResult {
    /// The member accepted the node's credential.
    SharedSecret,
    /// The handshake failed because of the credential.
    OtherSecret,
    /// The member's address refused the connection, or another process answered there.
    Exited,
}

/// The probes since the node last joined or got other secrets.
#[derive(Clone, Debug, Default)]
pub(super) struct Probes {
    /// By incarnation, the time at which the node first read the member, and the last result.
    members: BTreeMap<u64, (Timestamp, Option<ProbeResult>)>,
    /// The members with fingerprints at the last read that showed a new member or followed a recent heartbeat.
    initial_names: Vec<Arc<str>>,
    next_round_at: Timestamp,
    probe_count: usize,
}

impl Probes {
    pub fn observe_members(&mut self, admission: &Admission, has_recent_heartbeat: bool, now: Timestamp) {
        let incarnations = admission.members.values().map(|secrets| &secrets.incarnation);
        if has_recent_heartbeat || incarnations.clone().any(|each| !self.members.contains_key(each)) {
            self.initial_names = admission.members.keys().cloned().collect();
        }
        let get_entry =
            |incarnation: &u64| (*incarnation, *self.members.get(incarnation).unwrap_or(&(now, None)));
        self.members = incarnations.chain(&admission.unknown_members).map(get_entry).collect();
    }

    /// Whether `admission` lacks a majority of the initial members, including the one called `name`.
    pub fn is_in_replaced_majority(&self, name: &Arc<str>, admission: &Admission) -> bool {
        self.initial_names.contains(name)
            && !admission.members.contains_key(name)
            && admission.members.len() * 2 < self.initial_names.len()
    }

    /// Returns whether `incarnation` is a member.
    pub fn record_result(&mut self, incarnation: u64, result: ProbeResult) -> bool {
        self.members.get_mut(&incarnation).map(|(_, last_result)| *last_result = Some(result)).is_some()
    }

    /// Whether `expected` is the last result for one of `incarnations`.
    pub fn has_result(&self, incarnations: &[u64], expected: ProbeResult) -> bool {
        incarnations
            .iter()
            .filter_map(|each| self.members.get(each))
            .any(|(_, result)| *result == Some(expected))
    }

    /// Whether one of `incarnations` has no result, and was first read less than `timeout` before `now`.
    pub fn is_awaiting_result(&self, incarnations: &[u64], timeout: Duration, now: Timestamp) -> bool {
        let mut entries = incarnations.iter().filter_map(|each| self.members.get(each));
        entries.any(|(read_at, result)| result.is_none() && now < *read_at + timeout)
    }

    /// Returns the probes for the next few of `members`, at most once in `interval`.
    pub fn plan_round(&mut self, members: &[&Member], interval: Duration, now: Timestamp) -> Vec<PeerCall> {
        if members.is_empty() || now < self.next_round_at {
            return Vec::new();
        }
        let (first_index, call_count) = (self.probe_count % members.len(), members.len().min(REMOVER_COUNT));
        (self.next_round_at, self.probe_count) = (now + interval, self.probe_count + call_count);
        let calls = members.iter().cycle().skip(first_index).take(call_count).map(|member| PeerCall {
            address: member.address.clone(),
            request: PeerRequest::Probe { name: member.name.clone(), incarnation: member.epoch.incarnation },
            sent_at: now,
        });
        calls.collect()
    }
}
