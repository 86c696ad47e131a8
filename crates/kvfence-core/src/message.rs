//! The messages between a client and a node, after the handshake.
//!
//! A node answers the requests of one connection in order. The encoding depends on the order of
//! variants and fields, so new variants go at the end.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checksum::Checksum;
use crate::health::{HealthSample, Suspicion};
use crate::identity::Namespace;
use crate::keys::BlockKey;
use crate::lease::LeaseGrant;
use crate::membership::{PeerReply, PeerRequest};
use crate::ring::{Epoch, Ring, RingVersion};

/// A block in a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockReference {
    /// The block's key.
    pub key: BlockKey,
    /// The block's position in its chain, if known. Eviction uses it.
    pub position: Option<u32>,
}

/// The blocks that a data request is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The epoch that the client expects the node to have.
    pub epoch: Epoch,
    /// The namespace of all `blocks`.
    pub namespace: Namespace,
    /// At most [`MAX_REQUEST_BLOCKS`](crate::limits::MAX_REQUEST_BLOCKS) blocks.
    pub blocks: Vec<BlockReference>,
    /// The time until the caller's deadline. The node drops work that it cannot start by then.
    pub timeout: Duration,
}

/// Identifies a reservation within its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReservationId(pub u64);

/// A message from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Request {
    /// Answered by [`Reply::Pong`], also by a fenced node.
    Ping,
    /// Answered by [`Reply::Ring`], also by a fenced node.
    GetRing,
    /// Answered by [`Reply::Status`], also by a fenced node.
    GetStatus,
    /// Answered by [`Reply::Presence`].
    Lookup(Batch),
    /// Answered by one [`Reply::Block`] or [`Reply::Missing`] for each block, in order. A
    /// [`Reply::Rejected`] stands for all blocks not yet answered.
    Get(Batch),
    /// Answered by [`Reply::Reserved`].
    Reserve(Batch),
    /// The payload is the next piece of the reserved block. No answer; the piece of an unknown or
    /// expired reservation is discarded.
    Data { reservation: ReservationId },
    /// Makes the block readable if it is complete and matches `checksum`. Answered by [`Reply::Committed`].
    Commit { reservation: ReservationId, checksum: Checksum },
    /// Releases the reservation. No answer.
    Abort { reservation: ReservationId },
    /// Removes a tenant's blocks, or those of one model version, from the whole cluster. Answered
    /// by [`Reply::Purged`] once no matching block can be a hit.
    Purge { tenant: Arc<str>, model_version: Option<Arc<str>> },
    /// A membership message from another node, which needs `Rights::Member`. Answered by
    /// [`Reply::Peer`], also by a fenced node.
    Peer(PeerRequest),
    /// Tells a monitor how nodes served this client. No answer.
    ReportHealth(Vec<HealthSample>),
    /// Reports a block that arrived with a wrong checksum. The node hashes its copy again and removes
    /// it if it is damaged, so that the key can be stored anew. No answer.
    ReportCorruption { namespace: Namespace, key: BlockKey },
}

/// A message from a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The version of the node's ring.
    pub ring_version: RingVersion,
    /// The answer.
    pub reply: Reply,
}

/// The content of a [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Reply {
    /// The request was not carried out. With request id 0, the node closes the connection after it.
    Rejected(Rejection),
    /// The node's lease; `None` if it is fenced.
    Pong { grant: Option<LeaseGrant> },
    /// The node's ring. It is confirmed if `grant` is present.
    Ring { ring: Arc<Ring>, grant: Option<LeaseGrant> },
    /// A JSON object that describes the node.
    Status { json: String },
    /// Whether each block is committed.
    Presence { grant: LeaseGrant, present: Vec<bool> },
    /// The next block of a get. The payload is the whole block.
    Block { grant: LeaseGrant, key: BlockKey, checksum: Checksum },
    /// The next `block_count` blocks of a get are absent.
    Missing { block_count: u32 },
    /// The outcome for each block. A call that is older than `time_since_purge` may have begun before
    /// the node's last purge, and must not commit these reservations.
    Reserved { grant: LeaseGrant, outcomes: Vec<ReserveOutcome>, time_since_purge: Option<Duration> },
    /// The outcome of a commit. A [`Reply::Rejected`] in its place means that nothing was committed.
    Committed { grant: LeaseGrant, outcome: CommitOutcome },
    /// The purge is complete, and removed `block_count` blocks on all nodes together.
    Purged { block_count: u64 },
    /// Sent with request id 0 when the node's ring version changes.
    RingChanged,
    /// The answer to a membership message.
    Peer(PeerReply),
    /// Sent with request id 0 by a monitor that advises to avoid a node.
    Suspect(Suspicion),
    /// Sent with request id 0 before the answer to a get, by a thread with a standing backlog.
    Overloaded,
}

/// Why a node did not carry out a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Rejection {
    #[error("the node has no lease")]
    NoLease,
    #[error("the node has another epoch than the request names")]
    EpochMismatch,
    #[error("the credential does not permit the request")]
    Denied,
    #[error("the request's timeout passed before the node could serve it")]
    Expired,
    #[error("the node is overloaded")]
    Overloaded,
    #[error("the request is invalid: {0}")]
    Invalid(String),
    #[error("the request failed: {0}")]
    Failed(String),
}

/// The answer to a reserve, for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReserveOutcome {
    /// The client may send the block.
    Granted(ReservationId),
    /// The key is committed.
    AlreadyPresent,
    /// Other writers hold the key's reservations.
    InProgress,
    /// The node does not take the block.
    Refused(Refusal),
}

/// The answer to a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitOutcome {
    /// The block is readable.
    Committed,
    /// Another writer committed the key first. This attempt's bytes were discarded.
    AlreadyPresent,
    /// This attempt's bytes were discarded.
    Refused(Refusal),
}

/// Why a node did not take a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// No memory could be freed for the block.
    OutOfMemory,
    /// The tenant is at its memory quota.
    QuotaExceeded,
    /// The node sheds writes, or the connection holds too many reservations.
    Overloaded,
    /// The reservation expired, was purged or does not belong to this connection.
    UnknownReservation,
    /// The number of bytes received is not the block size.
    LengthMismatch,
    /// The bytes received do not match the checksum.
    ChecksumMismatch,
}
