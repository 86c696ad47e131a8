//! The records of a fault run.
//!
//! Consecutive blocks with the same outcome share a [`Run`] and strings are stored once, so a hit
//! costs a few bytes.

mod file;

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use serde::{Deserialize, Serialize};

pub use self::file::{FILE_EXTENSION, HistoryReader, HistoryWriter};

/// The longest prompt, so that a `u64` holds a set of chain positions.
pub const MAX_PROMPT_BLOCKS: usize = 64;

/// A duration, or a time since the Unix epoch, in microseconds.
pub type Micros = u64;
/// An index into the [`Record::Text`] records of the same file.
pub type TextIndex = u32;

/// Converts `duration` to microseconds.
pub const fn to_micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

/// Passes a scenario's [`get_boot_time`] to its load processes, because the wall clock can step between their starts.
pub const BOOT_TIME_VARIABLE: &str = "KVFENCE_BENCH_BOOT_TIME";

fn read_uptime() -> Micros {
    to_micros(read_clock().duration_since(Timestamp::ZERO))
}

/// Returns the time of the monotonic clock's origin, which is fixed at the first call.
pub fn get_boot_time() -> Micros {
    static BOOT_TIME: LazyLock<Micros> = LazyLock::new(|| {
        // Preemption between the two readings makes an estimate too low.
        let estimate = |_| to_micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()) - read_uptime();
        let inherited = std::env::var(BOOT_TIME_VARIABLE).ok().and_then(|text| text.parse().ok());
        inherited.or_else(|| (0..16).map(estimate).max()).unwrap_or_default()
    });
    *BOOT_TIME
}

/// Returns the current time. It follows the monotonic clock from one reading of the wall clock, so
/// the files of several machines can be merged and no clock step distorts a duration.
pub fn read_time() -> Micros {
    get_boot_time() + read_uptime()
}

/// The times from `start` to `end`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: Micros,
    pub end: Micros,
}

impl Span {
    pub fn until_now(start: Micros) -> Self {
        Self { start, end: read_time() }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    pub fn get_length(&self) -> Micros {
        self.end.saturating_sub(self.start)
    }
}

/// Identifies one store call. Its blocks carry the id, so their bytes are unique to the attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub process_id: u32,
    pub sequence: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Restore,
    Lookup,
    Store,
}

/// The status of a block, as the client interface names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Hit,
    Miss,
    Timeout,
    Unavailable,
    Fenced,
    Corrupt,
    Denied,
    Skipped,
    Committed,
    AlreadyPresent,
    InProgress,
    Refused,
    Aborted,
    Unknown,
}

/// What the caller found in, or put into, a block's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// No claim: a lookup, or a block that is not a hit.
    Unspecified,
    /// Every byte is what this attempt generates for the caller's identity and tokens.
    Attempt(AttemptId),
    /// A hit that differs from recomputation.
    Wrong,
    /// Bytes of another tenant's block.
    OtherTenant,
}

/// Consecutive blocks of a call with the same outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub block_count: u8,
    pub status: Status,
    pub reason: TextIndex,
    pub node: TextIndex,
    pub epoch: TextIndex,
    /// Whether the bytes of these hits came from the host cache.
    pub is_cached: bool,
    pub content: Content,
}

/// One call of a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub operation: Operation,
    pub span: Span,
    pub timeout: Micros,
    /// How long the calling thread was runnable without a core.
    pub run_queue_delay: Micros,
    pub tenant: TextIndex,
    pub model_version: TextIndex,
    /// Whether the credential permits the call.
    pub is_authorized: bool,
    /// A digest of the identity and the tokens, independent of the cache key.
    pub digest: u64,
    /// The chain position of the first block.
    pub first_position: u8,
    pub runs: Vec<Run>,
}

impl Call {
    /// Returns each run with its chain positions as a bit set.
    pub fn iterate_runs(&self) -> impl Iterator<Item = (&Run, u64)> {
        self.runs.iter().scan(u32::from(self.first_position), |position, run| {
            let positions = ((1u128 << run.block_count.min(64)) - 1).unbounded_shl(*position) as u64;
            *position += u32::from(run.block_count);
            Some((run, positions))
        })
    }
}

/// A block that one node read from another, as a proxy saw it or the reader logged it. The reader may have discarded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub attempt: AttemptId,
    pub position: u8,
    pub source_epoch: TextIndex,
    pub target_epoch: TextIndex,
    /// The target can prove the source's lease until this time at most.
    pub lease_end: Micros,
    /// The target did not have the block's last byte before this time.
    pub time: Micros,
}

impl Move {
    /// The `lease_end` of a block that a node has imported from the disk of an ended epoch.
    pub const IMPORT_LEASE_END: Micros = Micros::MAX;
}

/// A ring that a node reported under a valid lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingObservation {
    /// When the answer arrived. Every removal that the ring shows had committed by then.
    pub time: Micros,
    pub generation: String,
    pub revision: u64,
    /// The name and the epoch of each member, also of a lost one.
    pub members: Vec<(String, String)>,
}

/// The memory and the descriptors of one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub resident_bytes: u64,
    pub descriptor_count: u64,
}

/// What the blocks of the calls that overlap `span` must add up to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    pub description: String,
    pub span: Span,
    pub operation: Operation,
    /// Selects the calls of one process.
    pub process_id: Option<u32>,
    /// Selects the calls of one tenant.
    pub tenant: Option<String>,
    /// Selects the blocks placed on one node.
    pub node: Option<String>,
    /// The statuses that count. Empty means all.
    pub statuses: Vec<Status>,
    /// Counts only the blocks that came from the host cache, or only those that did not.
    pub is_cached: Option<bool>,
    pub min_count: u64,
    /// The least share of the selected blocks that count.
    pub min_share: f64,
}

impl Expectation {
    /// Requires one block with one of `statuses`, from any process, tenant and node.
    pub fn new(description: String, span: Span, operation: Operation, statuses: &[Status]) -> Self {
        let (process_id, tenant, node, statuses) = (None, None, None, statuses.to_vec());
        Self {
            description,
            span,
            operation,
            process_id,
            tenant,
            node,
            statuses,
            is_cached: None,
            min_count: 1,
            min_share: 0.0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// The first record of a file.
    Start {
        process_id: u32,
        name: String,
    },
    /// The last record of a process that was not killed.
    End,
    Text(String),
    Call(Call),
    /// The process or one of its I/O threads was without a core for `delay` during `span`.
    Stall {
        span: Span,
        delay: Micros,
    },
    /// A buffer was read or written after its call had returned.
    LateBufferAccess {
        time: Micros,
        is_write: bool,
    },
    /// Every commit of the run passes a proxy that records it.
    CommitsAreRecorded,
    CommitSent {
        time: Micros,
        attempt: AttemptId,
        position: u8,
        /// The epoch that the connection's latest `Reserve` named.
        epoch: TextIndex,
    },
    Ring(RingObservation),
    /// No answer of `node` to a request sent during `span` reached a client during `span`.
    Silence {
        node: String,
        span: Span,
    },
    Purge {
        span: Span,
        tenant: String,
        model_version: Option<String>,
    },
    /// The nodes have this maximum age for `tenant` during the whole run.
    MaxAge {
        tenant: String,
        max_age: Micros,
    },
    /// By `time`, every node had retired the secret that signed the token of process `process_id`.
    Revocation {
        process_id: u32,
        time: Micros,
    },
    Usage {
        time: Micros,
        process: String,
        usage: Usage,
        limit: Usage,
    },
    /// A fault-free period whose latency and resource usage must not grow over the run.
    Interval(Span),
    Expectation(Expectation),
    /// At least this many blocks must be committed again on their node after a hit from the host cache.
    MinRewriteCount(u64),
    /// A condition that the scenario evaluated while it ran.
    Evidence {
        description: String,
        is_met: bool,
    },
    /// An injected fault, for the reader of a failed run.
    Note {
        time: Micros,
        text: String,
    },
    Move(Move),
    /// The process of `node` did not run during `span`.
    Pause {
        node: String,
        span: Span,
    },
    /// At least this many blocks must be hits on a node that they have moved to.
    MinMovedCount(u64),
    /// Writers reach all nodes except during a [`Record::Silence`] or a [`Record::Cutoff`], so duplicate puts are
    /// checked. At least this many blocks must be committed beside a readable copy.
    MinDuplicateCount(u64),
    /// The checksums of the blocks that `attempt` is about to store, by which nodes log their moves.
    Checksums {
        time: Micros,
        attempt: AttemptId,
        first_position: u8,
        checksums: Vec<u64>,
    },
    /// The whole process was stopped.
    Stop(Span),
    /// The threads that ended the call with `span` had no core for `delay` after its deadline.
    Overrun {
        span: Span,
        delay: Micros,
    },
    /// No node of the run evicts, expires, purges or loses a block.
    BlocksAreKept,
    /// The lease of `epoch` had ended by `time`, which ends the epoch even if no ring removes it.
    LeaseEnd {
        epoch: String,
        time: Micros,
    },
    /// Nodes that a wipe or restore of the store hides may serve for this long beside the new generation.
    OutageLimit(Micros),
    /// Like [`Record::Silence`], for the clients of one process and for copies behind a split of their run.
    Cutoff {
        process_id: u32,
        node: String,
        span: Span,
    },
    /// The first hit of some blocks of this tenant must come from a host cache, which has then kept their stores.
    KeptStores(String),
}
