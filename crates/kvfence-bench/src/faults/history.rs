//! The records of a fault run, and their file format.
//!
//! Each process writes one file of length-prefixed postcard records. Consecutive blocks with the same
//! outcome share a [`Run`] and strings are stored once, so a hit costs a few bytes.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The extension of history files.
pub const FILE_EXTENSION: &str = "history";
/// The longest prompt, so that a `u64` holds a set of chain positions.
pub const MAX_PROMPT_BLOCKS: usize = 64;
const MAX_RECORD_BYTES: usize = 4 << 20;

/// A duration, or a time since the Unix epoch, in microseconds.
pub type Micros = u64;
/// An index into the [`Record::Text`] records of the same file.
pub type TextIndex = u32;

/// Converts `duration` to microseconds.
pub const fn to_micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

/// Returns the current time. It follows the monotonic clock from one reading of the wall clock, so
/// the files of several machines can be merged and no clock step distorts a duration.
pub fn read_time() -> Micros {
    fn read_uptime() -> Micros {
        to_micros(read_clock().duration_since(Timestamp::ZERO))
    }
    static BOOT_TIME: LazyLock<Micros> = LazyLock::new(|| {
        // Preemption between the two readings makes an estimate too low.
        let estimate = |_| to_micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()) - read_uptime();
        (0..16).map(estimate).max().unwrap_or_default()
    });
    *BOOT_TIME + read_uptime()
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
    pub digest: u32,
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

/// A ring that a node reported under a valid lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingObservation {
    /// When the answer arrived. Every removal that the ring shows had committed by then.
    pub time: Micros,
    pub generation: String,
    pub revision: u64,
    /// The name and the epoch of each member.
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
    /// The process was without a core for `delay` during `span`.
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
    Usage {
        time: Micros,
        process: String,
        usage: Usage,
        limit: Usage,
    },
    /// A fault-free period whose latency and resource usage must not grow over the run.
    Interval(Span),
    Expectation(Expectation),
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
}

struct WriterState {
    file: BufWriter<File>,
    text_indexes: HashMap<String, TextIndex>,
    first_error: Option<io::Error>,
}

impl WriterState {
    fn append(&mut self, record: &Record) {
        let bytes = postcard::to_stdvec(record).expect("records are serializable");
        let length = (bytes.len() as u32).to_le_bytes();
        let result = self.file.write_all(&length).and_then(|()| self.file.write_all(&bytes));
        self.first_error = self.first_error.take().or(result.err());
    }
}

/// Appends to one history file. Clones share the file; [`Self::flush`] reports write errors.
#[derive(Clone)]
pub struct HistoryWriter {
    process_id: u32,
    state: Arc<Mutex<WriterState>>,
}

impl HistoryWriter {
    /// Creates a file in `directory` for the process `process_id`.
    pub fn create(directory: &Path, name: &str, process_id: u32) -> Result<Self> {
        let path = directory.join(format!("{name}-{process_id:08x}.{FILE_EXTENSION}"));
        let file = File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let file = BufWriter::with_capacity(1 << 20, file);
        let mut state = WriterState { file, text_indexes: HashMap::new(), first_error: None };
        state.append(&Record::Start { process_id, name: name.to_owned() });
        state.file.flush()?;
        Ok(Self { process_id, state: Arc::new(Mutex::new(state)) })
    }

    pub fn process_id(&self) -> u32 {
        self.process_id
    }

    pub fn append(&self, record: &Record) {
        self.state.lock().append(record);
    }

    /// Returns the index of `text`, which is written on first use.
    pub fn intern_text(&self, text: &str) -> TextIndex {
        let mut state = self.state.lock();
        if let Some(&index) = state.text_indexes.get(text) {
            return index;
        }
        let index = state.text_indexes.len() as TextIndex;
        state.text_indexes.insert(text.to_owned(), index);
        state.append(&Record::Text(text.to_owned()));
        index
    }

    pub fn flush(&self) -> Result<()> {
        let mut state = self.state.lock();
        state.first_error.take().map_or_else(|| state.file.flush(), Err).context("cannot write the history")
    }

    /// Marks the file as complete.
    pub fn finish(&self) -> Result<()> {
        self.append(&Record::End);
        self.flush()
    }
}

/// Reads one history file.
pub struct HistoryReader {
    file: BufReader<File>,
    bytes: Vec<u8>,
}

impl HistoryReader {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file: BufReader::with_capacity(64 << 10, file), bytes: Vec::new() })
    }

    /// Returns the next record. The truncated last record of a killed process counts as the end.
    pub fn read_record(&mut self) -> Result<Option<Record>> {
        if !self.read_bytes(4)? {
            return Ok(None);
        }
        let length = u32::from_le_bytes(self.bytes[..].try_into()?) as usize;
        ensure!(length <= MAX_RECORD_BYTES, "a record has {length} bytes; the limit is {MAX_RECORD_BYTES}");
        if !self.read_bytes(length)? {
            return Ok(None);
        }
        Ok(Some(postcard::from_bytes(&self.bytes).context("a history record is malformed")?))
    }

    fn read_bytes(&mut self, byte_count: usize) -> io::Result<bool> {
        self.bytes.resize(byte_count, 0);
        match self.file.read_exact(&mut self.bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            result => result.map(|()| true),
        }
    }
}
