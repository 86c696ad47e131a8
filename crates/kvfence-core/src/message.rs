//! The messages between a client and a node, after the handshake.
//!
//! Replies to different requests come in any order: a reply without payload overtakes queued payload.
//! The encoding depends on the order of variants and fields, so new variants go at the end.

pub mod moves;
pub mod redirects;

use std::sync::Arc;
use std::time::Duration;

pub use crate::purge;
use crate::purge::{PurgeReply, PurgeRequest};
use moves::{MoveRequest, Offer};
use redirects::{Redirect, Redirection};
use serde::{Deserialize, Deserializer, Serialize};

use crate::checksum::Checksum;
use crate::identity::Namespace;
use crate::keys::BlockKey;
use crate::lease::LeaseGrant;
use crate::location::Placement;
use crate::membership::{PeerReply, PeerRequest};
use crate::report::Report;
use crate::ring::{Epoch, Ring, RingVersion};
use crate::write_admission::LastPurge;

/// One use adds this much to [`Commit::popularity`].
pub const POPULARITY_PER_USE: u32 = 256;
/// [`Commit::popularity`] halves in this time.
pub const POPULARITY_HALF_LIFE: Duration = Duration::from_secs(30);
/// A probe's reply announces a wait above its timeout divided by this only if the node is overloaded. A restore waits no
/// longer for an overloaded node.
pub const OVERLOAD_WAIT_DIVISOR: u32 = 4;

/// The time between two [`Reply::Waiting`] frames.
pub const WAITING_INTERVAL: Duration = Duration::from_millis(50);
/// A longer announced wait is decoded as this one, so that sums and multiples of waits cannot overflow.
const MAX_WAIT: Duration = Duration::from_secs(u32::MAX as u64);

fn deserialize_wait<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Ok(Duration::deserialize(deserializer)?.min(MAX_WAIT))
}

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

/// The probed blocks that a get would first have to read from a drive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskProbe {
    /// For each key, whether its block is only on a drive. It is empty if no block is.
    pub is_on_disk: Vec<bool>,
    /// The time after which the read of such a block would start. It says nothing about the blocks in memory.
    #[serde(deserialize_with = "deserialize_wait")]
    pub wait: Duration,
}

/// Why a node does not send a queued block that it has on a drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnreadCause {
    /// The drive is stalled, has reported an error, or has returned bytes that do not verify.
    DiskFailed,
    /// The drive, the memory or the link cannot deliver the block in time.
    Overloaded,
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

/// Asks for memory for consecutive blocks of one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReserveRequest {
    /// The blocks.
    pub batch: Batch,
    /// The placement of all of them. A node that is none of its targets answers [`Rejection::NotTarget`].
    pub placement: Placement,
    /// The position of the first key in its chain, if that is known.
    pub first_position: Option<u32>,
    /// The same for all slices of one chain, which lets eviction keep their blocks in order.
    pub store_id: u64,
    /// Whether the node may split the run. A client clears it for keys behind a block that the node has just granted
    /// to it, and such a request may overtake those for the blocks in between.
    pub may_split: bool,
}

/// A message from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Request {
    /// Answered by [`Reply::Pong`], also by a fenced node. Its payload is up to `payload_bytes` zeros, at most
    /// [`MAX_PING_BYTES`](crate::limits::MAX_PING_BYTES), which wait for no queued get. A node sends that many only
    /// during a trial of its link's limit. Fewer are a *sample*, which it sends whatever its limit, omits once several
    /// hosts have asked for one, or rejects as [`Rejection::Overloaded`].
    Ping { payload_bytes: u32 },
    /// Answered by [`Reply::Ring`], also by a fenced node.
    GetRing,
    /// Answered by [`Reply::Status`], also by a fenced node.
    GetStatus,
    /// Answered by [`Reply::Probed`].
    Probe { batch: Batch, purpose: Purpose },
    /// Answered at once by [`Reply::Admitted`], then by one [`Reply::Block`], [`Reply::Missing`] or
    /// [`Reply::Unread`] for each queued block. They come in order, except that a block on a drive delays no other.
    /// A [`Reply::Rejected`] stands for all blocks not yet answered.
    ///
    /// An overloaded node queues nothing if the first block would wait longer than `max_wait`. The get is a use as for
    /// [`Purpose::Restore`], unless `is_probed` says that a probe has counted it.
    Get { batch: Batch, max_wait: Duration, is_probed: bool, redirection: Redirection },
    /// Drops the unsent blocks of the get with `request_id`. No answer.
    Cancel { request_id: u64 },
    /// Answered by [`Reply::Reserved`].
    Reserve(ReserveRequest),
    /// The payload is the next piece of the reserved block. No answer; the piece of an unknown or
    /// expired reservation is discarded.
    Data { reservation: ReservationId },
    /// Makes the block readable if it is complete and matches `checksum`. Answered by [`Reply::Committed`].
    /// The block had `age` at its reservation, and the node adds the time since then. It is the call's age, or that of
    /// the oldest copy in a [`Reply::Ages`].
    Commit { reservation: ReservationId, checksum: Checksum, age: Duration },
    /// Releases the reservation. No answer.
    Abort { reservation: ReservationId },
    /// Answered by [`Reply::Purge`].
    Purge(PurgeRequest),
    /// A membership message from another node, which needs `Rights::Member`. Answered by
    /// [`Reply::Peer`], also by a fenced node.
    Peer(PeerRequest),
    /// Reports a block that arrived with a wrong checksum. The node hashes its copy again and removes
    /// it if it is damaged, so that the key can be stored anew. No answer.
    ReportCorruption { namespace: Namespace, key: BlockKey },
    /// Adds to the node's metrics and evidence. No answer.
    Report(Report),
    /// A step of a move between two nodes, which needs `Rights::Member`.
    Move(MoveRequest),
    /// Answered by [`Reply::LinkRate`], also by a fenced node.
    GetLinkRate,
    /// Answered by [`Reply::Ages`]. It counts as no use.
    GetAges(Batch),
    /// Answered by [`Reply::Status`] with what the node knows about the tenant's misses, also by a fenced node.
    GetEvidence { tenant: Arc<str> },
}

/// A message from a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The version of the node's ring, read after any lookup that `reply` reports.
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
    Pong { grant: Option<LeaseGrant> },
    /// The node's ring. It is confirmed if `grant` is present.
    Ring { ring: Arc<Ring>, grant: Option<LeaseGrant> },
    /// A JSON object that describes the node.
    Status { json: String },
    /// Each key's commit, if it has one. A get of this tenant would now start after `wait`. `demand_bytes` is the
    /// payload that all gets have asked of the node; it halves in [`POPULARITY_HALF_LIFE`].
    Probed {
        grant: LeaseGrant,
        #[serde(deserialize_with = "deserialize_wait")]
        wait: Duration,
        demand_bytes: u64,
        commits: Vec<Option<Commit>>,
        disk: DiskProbe,
    },
    /// The decision on each block of a get. The first queued block is expected to start after `wait`.
    Admitted {
        #[serde(deserialize_with = "deserialize_wait")]
        wait: Duration,
        admissions: Vec<Admission>,
    },
    /// Block `index` of a get. The payload is its start, and [`Reply::Chunk`]s with the same request id carry the
    /// rest. Until its last byte, only frames without payload come in between.
    Block { index: u32, grant: LeaseGrant, key: BlockKey, commit: Commit },
    /// The payload is the next piece of a block, or of a ping's zeros.
    Chunk,
    /// Block `index` of a get was removed while it was queued.
    Missing { index: u32 },
    /// The first `accepted_count` keys belong on this node, and `outcomes` has those of them that are not
    /// context. The next key is the anchor of the later ones.
    ///
    /// The writer aborts the reservations unless [`LastPurge::admits_write`]. With `has_max_age`, it asks the blocks'
    /// candidates for their ages before it commits.
    Reserved {
        grant: LeaseGrant,
        accepted_count: u32,
        outcomes: Vec<ReserveOutcome>,
        last_purge: LastPurge,
        has_max_age: bool,
    },
    /// The outcome of a commit. A [`Reply::Rejected`] in its place means that nothing was committed. `commit` is
    /// present if this attempt's bytes became the block, so that the writer's host cache can keep them.
    Committed { grant: LeaseGrant, outcome: CommitOutcome, commit: Option<Commit> },
    /// The state of a purge.
    Purge(PurgeReply),
    /// Sent with request id 0 when the node's ring version changes.
    RingChanged,
    /// The answer to a membership message.
    Peer(PeerReply),
    /// The next blocks for the node that asked.
    Offer(Offer),
    /// In bytes per second, what the node's link has recently carried to a typical host, and the most that it carries
    /// in all if that has made gets late. Also sent with request id 0 when `limit` changes, and on a new connection
    /// if there is one.
    LinkRate { recent_rate: u64, limit: Option<u64> },
    /// For each key that is not context, the age of its unexpired block or oldest reservation, if it has one.
    Ages(Vec<Option<Duration>>),
    /// The receiver of an announcement will ask for the blocks.
    Announced,
    /// Sent with request id 0 after each [`WAITING_INTERVAL`] in which a get of the connection waits for a drive.
    Waiting,
    /// Block `index` of a get is not sent, although the node had it on a drive.
    Unread { index: u32, cause: UnreadCause },
    /// Sent with request id 0 by an overloaded node, after a probe or a get and while a get is queued. It needs the
    /// capability `OVERLOAD_NOTICES`.
    Overloaded,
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
    /// The node has the block, but another one may be able to send it sooner.
    Redirected(Redirect),
}

/// Why a node did not carry out a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Rejection {
    #[error("the node has no lease")]
    NoLease,
    #[error("the node has another epoch than the request names")]
    EpochMismatch,
    #[error("the node is no target of the blocks in its ring")]
    NotTarget,
    #[error(
        "the token does not permit the request; it must name the tenant, and a purge needs one from `kvfence token --admin`"
    )]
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
