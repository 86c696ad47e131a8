//! The membership messages between nodes.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::purge_history::CompletionAges;
use super::records::Sighting;
use crate::ring::{Epoch, Generation};
use crate::time::Timestamp;

/// The random key of one epoch, which also encrypts its checkpoint. It is overwritten on drop.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartKey(pub Zeroizing<[u8; 32]>);

impl fmt::Debug for RestartKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RestartKey")
    }
}

/// What a member with a disk adds to its answer to an address check, while it has a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    pub(super) key: RestartKey,
    /// The member's clock at the answer.
    pub(super) clock: Timestamp,
    /// The longest time for which the checker keeps the key.
    pub(super) timeout: Duration,
}

/// A running lease, as its node describes it to a ring that it may have left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseReport {
    pub(super) epoch: Epoch,
    pub(super) remaining: Duration,
    /// What the receiver stores if its store does not list the epoch.
    pub(super) sighting: Sighting,
}

/// A message from one node to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Asks a remover not to vote against the sender.
    Promise {
        /// The incarnation that the sender named as a remover.
        remover: u64,
        /// The sender's epoch.
        epoch: Epoch,
        /// The length of the promise, from its receipt. Only a remover that stops in an outage gives one of over 6 s.
        duration: Duration,
    },
    /// Tests that a member's address leads to it. It is sent on a new connection, because a firewall may
    /// let only established ones pass. The member answers [`PeerReply::Reached`].
    CheckAddress {
        /// The member's incarnation.
        incarnation: u64,
        /// The sender's incarnation.
        checker: u64,
        /// The sender's generation.
        generation: Generation,
    },
    /// Asks a peer to send a [`PeerRequest::CheckAddress`] to a node that gets none from its successors, or whose
    /// heartbeat has ended a silence.
    RequestCheck {
        /// The sender's advertised address.
        address: Arc<str>,
        /// The sender's last incarnation.
        incarnation: u64,
    },
    /// Asks an older member for [`PeerReply::CompletionAges`].
    GetCompletionAges,
    /// Asks a successor for the key that an earlier epoch has deposited. It answers [`PeerReply::Released`].
    ClaimKey {
        /// The earlier epoch.
        epoch: Epoch,
        /// The sender's epoch.
        claimant: Epoch,
    },
    /// Asks a former or silent member for [`PeerReply::Lease`].
    GetLease {
        /// The sender's address, which the receiver's ring asks in turn unless it is a member's.
        address: Arc<str>,
    },
}

/// The answer to a [`PeerRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerReply {
    /// The remover gives the promise.
    Promised,
    /// The remover gives no promise, or the peer has no lease or no key. A driver also reports this when the peer refuses the handshake of an address
    /// check, as it may during a rotation of credentials.
    Declined,
    /// The process at the checked address does not have the incarnation. A driver also reports this when a former
    /// member's address belongs to a cluster of another name.
    Absent,
    /// The checked address leads to the member.
    Reached {
        /// The number of its last acknowledged heartbeat, or 0 without an epoch. A store that has a lower one afterwards has lost a write.
        sequence: u64,
        /// Set if the member has a lease and a disk that it may keep.
        deposit: Option<Deposit>,
    },
    /// What a member with a lease knows. A joiner can then accept state from before its own start.
    CompletionAges(CompletionAges),
    /// The peer's store has lost writes of the checker's generation. If the checker's has not, it is another copy.
    GenerationEnded,
    /// The peer has been in one epoch since the deposit, and has read the claimant's record.
    Released {
        /// The deposited key.
        key: RestartKey,
        /// The highest reading that the depositor's clock could have now.
        clock: Timestamp,
    },
    /// The peer has the key, and has yet to read the claimant's record. Or it has no lease to report, but clients may
    /// still accept replies of its last one.
    Postponed,
    /// The answer to [`PeerRequest::GetLease`].
    Lease {
        /// The peer's lease, if it has one.
        lease: Option<LeaseReport>,
        /// The addresses of the peer's successors.
        addresses: Vec<Arc<str>>,
    },
}

/// A request that the driver sends and then passes back with its reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerCall {
    /// The receiver's address.
    pub address: Arc<str>,
    /// The message.
    pub request: PeerRequest,
    /// A time at or before the sending.
    pub sent_at: Timestamp,
}
