//! The messages of a purge call.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ring::RingVersion;

/// Removes a tenant's blocks, or those of one model version, from the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeRequest {
    /// The blocks' tenant.
    pub tenant: Arc<str>,
    /// The blocks' model version; `None` matches all.
    pub model_version: Option<Arc<str>>,
    /// A random number. The purge takes effect once, however many nodes get it.
    pub call_id: u64,
    /// A ring version from before the first attempt.
    pub ring_version: RingVersion,
    /// The caller's statement that no node ran outside the members of `ring_version`. It ends
    /// [`PurgeWaitCause::HiddenNodes`] and [`PurgeWaitCause::LostMembers`], unless the ring has lost a member since.
    pub are_old_nodes_stopped: bool,
    /// Whether the caller may purge every tenant. Otherwise its statement covers only the purges of `tenant`. The node
    /// sets it from the caller's credential.
    #[serde(skip)]
    pub may_purge_all_tenants: bool,
}

/// The answer to a [`PurgeRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeReply {
    /// No matching block can be a hit any more in the node's ring.
    Complete {
        /// The copies that all nodes together have removed.
        copy_count: u64,
        /// Whether nodes of protocol 2 send heartbeats under the same cluster name. The purge does not reach them.
        has_old_ring: bool,
    },
    /// The purge is recorded, and completes without its caller. The caller repeats the request to learn when.
    Waiting(PurgeWait),
}

/// Why a recorded purge is not complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeWait {
    /// The cause that lasts longest.
    pub cause: PurgeWaitCause,
    /// An estimate of the time until the purge is complete, if no further fault occurs.
    pub remaining: Duration,
}

/// See [`PurgeWait`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeWaitCause {
    /// Members are applying the purge, or leases from before it are running out. Every purge has this wait.
    /// It lasts until their outage limit if members without the store renew those leases on promises.
    Leases,
    /// Lost members have not applied the purge, and may serve until their outage limit.
    LostMembers {
        /// The number of those members.
        member_count: u32,
    },
    /// The ring has no witness: after a first start or an outage, nodes that the membership store does not list may
    /// serve until their outage limit.
    HiddenNodes,
    /// Former members serve in a ring on another membership store. The wait lasts while they do, and `remaining` counts
    /// from their last answer.
    SecondRing,
}

impl fmt::Display for PurgeWait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.remaining.as_millis().div_ceil(1000);
        if self.cause != PurgeWaitCause::SecondRing {
            write!(formatter, "it needs about {seconds} s more, because ")?;
        }
        match self.cause {
            PurgeWaitCause::Leases => formatter.write_str("leases from before it are still running"),
            PurgeWaitCause::LostMembers { member_count } => write!(
                formatter,
                "lost members ({member_count}) may serve clients until their --outage-limit has passed"
            ),
            PurgeWaitCause::SecondRing => write!(
                formatter,
                "it cannot complete while former members serve in a second ring on another membership store, and for \
                 about {seconds} s after their last answer; the nodes' logs name their addresses"
            ),
            PurgeWaitCause::HiddenNodes => formatter.write_str(
                "the membership store is new or was unreachable, and nodes that it does not list may serve \
                 clients until their --outage-limit has passed",
            ),
        }
    }
}
