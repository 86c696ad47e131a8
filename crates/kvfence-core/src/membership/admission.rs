//! Keeps nodes with different secrets out of one ring, where a token for one would purge the blocks of the other.
//!
//! Each member stores the fingerprints of its secrets. A join is conditional on those of a member that shares one. If no
//! member has any, it replaces the founder key instead, so of two nodes that start together only one succeeds.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ring::Ring;

/// Identifies a cluster secret without revealing it.
pub type Fingerprint = [u8; 16];

/// The number of member timeouts for which a refusal outlasts the last heartbeat of the refusing members.
pub(super) const REFUSAL_TIMEOUT_COUNT: u32 = 8;
/// The largest number of replaced secrets whose fingerprints a node keeps.
const MAX_REPLACED_SECRET_COUNT: usize = 64;

/// Identifies a member that missed a rotation of the node's secrets.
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

    fn accepts(&self, name: &str, fingerprint: &Fingerprint) -> bool {
        self.fingerprints.contains(fingerprint)
            && self.ring.members.iter().any(|member| *member.name == *name)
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
    /// Whether a member has none. It is of an earlier release, and may have any secret.
    pub has_unknown_member: bool,
}

impl Admission {
    /// Returns a member that has one of the fingerprints `own`, or that `former` identifies.
    pub fn find_match(
        &self,
        own: &[Fingerprint],
        former: &FormerMembership,
    ) -> Option<(&Arc<str>, &MemberSecrets)> {
        self.members.iter().find(|(name, secrets)| {
            secrets.fingerprints.iter().any(|each| own.contains(each) || former.accepts(name, each))
        })
    }

    /// Whether a node without a match must stay out of the ring.
    pub fn requires_match(&self) -> bool {
        !self.members.is_empty() && !self.has_unknown_member
    }
}
