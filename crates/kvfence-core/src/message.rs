//! The messages between a client and a node, after the handshake.
//!
//! Replies to different requests come in any order: a reply without payload overtakes queued payload.
//! The encoding depends on the order of variants and fields, so new variants go at the end.

pub mod moves;

use std::sync::Arc;
use std::time::Duration;

use moves::{MoveRequest, Offer};
use serde::{Deserialize, Serialize};

use crate::checksum::Checksum;
use crate::identity::Namespace;
use crate::keys::BlockKey;
use crate::lease::LeaseGrant;
use crate::membership::{PeerReply, PeerRequest};
use crate::ring::{Epoch, Ring, RingVersion};

/// One use adds this much to [`Commit::popularity`].
pub const POPULARITY_PER_USE: u32 = 256;
/// [`Commit::popularity`] halves in this time.
pub const POPULARITY_HALF_LIFE: Duration = Duration::from_secs(30);

/// The blocks that a data request is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The epoch that the client expects the node to have.
    pub epoch: Epoch,
    /// The namespace of all `keys`.
    pub namespace: Namespace,
    /// At most [`MAX_REQUEST_BLOCKS`](crate::limits::MAX_REQUEST_BLOCKS) keys, in chain order.
    pub keys: Vec<BlockKey>,
    /// The number of leading `keys` that only locate the others. They count as no use and reserve nothing.
    pub context_count: u32,
    /// The time until the caller's deadline. The node drops work that it cannot finish by then.
    pub timeout: Duration,
}

/// Identifies a reservation within its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReservationId(pub u64);

impl ReservationId {
    /// Only a node that knows [`Request::SetWriteStart`] issues ids from this one on.
    pub const MIN_WITH_WRITE_START: Self = Self(1 << 62);
}

/// Identifies one commit within its epoch. A key that is removed and stored again gets another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitId(pub u64);

/// What a node says about a committed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The commit that made the block readable.
    pub id: CommitId,
    /// The writer's checksum.
    pub checksum: Checksum,
    /// The block's recent restores by all clients; see [`POPULARITY_PER_USE`]. Host caches admit by it.
    pub popularity: u32,
    /// The time until the block reaches its tenant's maximum age, less a margin for clock drift.
    pub remaining_age: Option<Duration>,
}

/// Why a client probes, which decides whether that counts as a use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// A read for eviction, and a use for [`Commit::popularity`].
    Restore,
    /// A lookup for eviction.
    Lookup,
    /// No use: a host cache's background check, or the renewal of lease evidence.
    Recheck,
}

/// What a client observed of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Symptom {
    /// It answers late or not at all.
    Delay,
    /// It sends payload slowly.
    Bandwidth,
}

/// What a 0.2.0 client reports about a slow node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Advice {
    /// The node's epoch.
    pub epoch: Epoch,
    /// What to check.
    pub symptom: Symptom,
}

/// Totals of a client's ended restores or lookups. Only a client knows where a prefix ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixCounts {
    /// The blocks that the calls named.
    pub requested_blocks: u64,
    /// The leading hits among them.
    pub prefix_blocks: u64,
    /// The leading hits that came from the host cache.
    pub host_cache_blocks: u64,
}

/// When the state of a write was loaded or computed, if that was before the write began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateOrigin {
    /// At least the time from the state to the reservation.
    pub age: Duration,
    /// Ring versions of the node's history, each with a time for which it had existed before the state.
    pub ring_versions: Vec<(Duration, RingVersion)>,
}

/// A message from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Request {
    /// Answered by [`Reply::Pong`], also by a fenced node. Its payload is `payload_bytes` zeros, at most
    /// [`MAX_PING_BYTES`](crate::limits::MAX_PING_BYTES), which wait for no queued get.
    Ping { payload_bytes: u32 },
    /// Answered by [`Reply::Ring`], also by a fenced node.
    GetRing,
    /// Answered by [`Reply::Status`], also by a fenced node.
    GetStatus,
    /// Answered by [`Reply::Probed`].
    Probe { batch: Batch, purpose: Purpose },
    /// Answered at once by [`Reply::Admitted`], then by one [`Reply::Block`] or [`Reply::Missing`] for each
    /// queued block. A [`Reply::Rejected`] stands for all blocks not yet answered.
    ///
    /// The node queues nothing if the first block would wait longer than `max_wait`. The get is a use as for
    /// [`Purpose::Restore`], unless `is_probed` says that a probe has counted it.
    Get { batch: Batch, max_wait: Duration, is_probed: bool },
    /// Drops the unsent blocks of the get with `request_id`. No answer.
    Cancel { request_id: u64 },
    /// Answered by [`Reply::Reserved`]. The keys are consecutive blocks of one run, from the one that selected
    /// this node, which has `first_position` in its chain if that is known. All reserves for slices of one
    /// chain have the same `store_id`, which lets eviction keep their blocks in order.
    Reserve { batch: Batch, first_position: Option<u32>, store_id: u64 },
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
    /// Sent only by 0.2.0 clients, and ignored. No answer.
    Advise(Advice),
    /// Reports a block that arrived with a wrong checksum. The node hashes its copy again and removes
    /// it if it is damaged, so that the key can be stored anew. No answer.
    ReportCorruption { namespace: Namespace, key: BlockKey },
    /// Adds to the node's prefix hit rate metrics. No answer.
    ReportPrefixes { namespace: Namespace, purpose: Purpose, counts: PrefixCounts },
    /// A step of a move between two nodes, which needs `Rights::Member`.
    Move(MoveRequest),
    /// A ping that is answered by [`Reply::LinkRate`], also by a fenced node.
    GetLinkRate,
    /// A [`Request::Reserve`] whose keys all belong on this node, because they follow a block that it has just
    /// granted to this client. It may overtake the reserves for the blocks in between.
    ReserveUnsplit { batch: Batch, first_position: Option<u32>, store_id: u64 },
    /// A [`Request::Purge`] that takes effect once, however many nodes get it with the same random `call_id`.
    /// `ring_version` is from before the first attempt.
    PurgeOnce { tenant: Arc<str>, model_version: Option<Arc<str>>, call_id: u64, ring_version: RingVersion },
    /// Says that the write began at most `age` before the reservation. With `state`, the node releases the
    /// reservation if a purge of its namespace may cover that state. No answer.
    SetWriteStart { reservation: ReservationId, age: Duration, state: Option<StateOrigin> },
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
    /// The node's lease; `None` if it is fenced. It follows the ping's payload, which [`Reply::Chunk`]s carry.
    /// With request id 0, it is the first frame of a node that still waits for its blocks after a join.
    Pong { grant: Option<LeaseGrant> },
    /// The node's ring. It is confirmed if `grant` is present.
    Ring { ring: Arc<Ring>, grant: Option<LeaseGrant> },
    /// A JSON object that describes the node.
    Status { json: String },
    /// Each key's commit, if it has one. A get of this tenant would now start after `wait`. `demand_bytes` is the
    /// payload that all gets have asked of the node; it halves in [`POPULARITY_HALF_LIFE`].
    Probed { grant: LeaseGrant, wait: Duration, demand_bytes: u64, commits: Vec<Option<Commit>> },
    /// The decision on each block of a get. The first queued block is expected to start after `wait`.
    Admitted { wait: Duration, admissions: Vec<Admission> },
    /// Block `index` of a get. The payload is its start, and [`Reply::Chunk`]s with the same request id carry the
    /// rest. Until its last byte, only frames without payload come in between.
    Block { index: u32, grant: LeaseGrant, key: BlockKey, commit: Commit },
    /// The payload is the next piece of a block, or of a ping's zeros.
    Chunk,
    /// Block `index` of a get was removed while it was queued.
    Missing { index: u32 },
    /// The first `accepted_count` keys belong on this node, and `outcomes` has those of them that are not
    /// context. The next key belongs on its own owner, which decides about the later ones.
    ///
    /// A call that is older than `time_since_purge` may have begun before the node's last purge of the batch's
    /// namespace, and must not commit these reservations without a [`Request::SetWriteStart`] that has a `state`.
    Reserved {
        grant: LeaseGrant,
        accepted_count: u32,
        outcomes: Vec<ReserveOutcome>,
        time_since_purge: Option<Duration>,
    },
    /// The outcome of a commit. A [`Reply::Rejected`] in its place means that nothing was committed.
    Committed { grant: LeaseGrant, outcome: CommitOutcome },
    /// The purge is complete, and removed `block_count` blocks on all nodes together.
    Purged { block_count: u64 },
    /// Sent with request id 0 when the node's ring version changes.
    RingChanged,
    /// The answer to a membership message.
    Peer(PeerReply),
    /// Sent only by 0.2.0 nodes, with request id 0, and ignored.
    Advice(Advice),
    /// The next blocks for the node that asked; `None` while the sender's ring does not have that node.
    Offer(Option<Offer>),
    /// The rate at which the node can send to this client's host; `None` if that route has never been saturated.
    LinkRate { bytes_per_second: Option<u64> },
    /// The age of each key's block, if it has one.
    Ages(Vec<Option<Duration>>),
}

/// The answer to a get, for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The block will be sent.
    Queued,
    /// The node does not have the block.
    Absent,
    /// The node has the block, but cannot send it in time.
    Refused,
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
