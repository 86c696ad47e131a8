//! Keeps nodes with different secrets out of one ring, where a token for one would purge the blocks of the other.
//!
//! Each member stores the fingerprints of its secrets. A join is conditional on those of a member that shares one. If no
//! member has any, it replaces the founder key instead, so of two nodes that start together only one succeeds.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Identifies a cluster secret without revealing it.
pub type Fingerprint = [u8; 16];

/// The number of member timeouts for which a refusal outlasts the last heartbeat of the refusing members.
pub(super) const REFUSAL_TIMEOUT_COUNT: u32 = 8;
/// The largest number of replaced secrets whose fingerprints a node keeps.
const MAX_REPLACED_SECRET_COUNT: usize = 64;

/// Puts `current` at the front of `history`, which is ordered from the newest to the oldest.
pub(super) fn record_fingerprints(history: &mut Vec<Fingerprint>, current: &[Fingerprint]) {
    history.retain(|fingerprint| !current.contains(fingerprint));
    history.truncate(MAX_REPLACED_SECRET_COUNT);
    history.splice(..0, current.iter().copied());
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
    /// Returns a member that has one of the fingerprints `own`.
    pub fn find_match(&self, own: &[Fingerprint]) -> Option<(&Arc<str>, &MemberSecrets)> {
        self.members
            .iter()
            .find(|(_, secrets)| secrets.fingerprints.iter().any(|fingerprint| own.contains(fingerprint)))
    }

    /// Whether a node with the fingerprints `own` must stay out of the ring.
    pub fn refuses(&self, own: &[Fingerprint]) -> bool {
        !self.members.is_empty() && !self.has_unknown_member && self.find_match(own).is_none()
    }
}
