//! The ring: the members of a cluster at one version.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::placement::RunLayout;

/// Identifies one history of the membership store. It is random, so generations have no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub [u8; 16]);

impl fmt::Display for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Identifies one registration of one node. No epoch is issued twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The history of the membership store that issued the epoch.
    pub generation: Generation,
    /// The store revision that created the registration.
    pub revision: u64,
    /// A random number that the node chose for this registration.
    pub incarnation: u64,
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{:016x}", self.generation, self.revision, self.incarnation)
    }
}

/// Changes with every join and removal. Revisions are ordered only within one generation. The
/// default value means that no ring is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RingVersion {
    /// The history of the membership store.
    pub generation: Generation,
    /// The store revision of the last change.
    pub revision: u64,
}

/// A registered node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The stable name that placement hashes.
    pub name: Arc<str>,
    /// The `HOST:PORT` that clients connect to.
    pub address: Arc<str>,
    /// The epoch of this registration.
    pub epoch: Epoch,
    /// The node's share of the keys, relative to the other members.
    pub weight: u32,
}

/// The members of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ring {
    /// The version of this member list.
    pub version: RingVersion,
    /// The members, sorted by name.
    pub members: Vec<Member>,
    /// How chains are split into runs that share a node.
    pub run_layout: RunLayout,
}

impl Ring {
    /// Whether a member has `epoch`.
    pub fn contains_epoch(&self, epoch: &Epoch) -> bool {
        self.members.iter().any(|member| member.epoch == *epoch)
    }
}
