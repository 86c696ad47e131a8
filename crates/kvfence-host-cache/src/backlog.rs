//! The writes that calls leave to the cache's thread, and the limits of their memory and CPU time.
//!
//! A file's writes wait for each other and for its growth, so no call writes to a file. At a limit, the work is
//! dropped: a block that is needed again gets another chance.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use kvfence_core::identity::Namespace;
use kvfence_net::sync::Mutex;
use memmap2::{Advice, MmapMut};
use rustix::mm::Advice::LinuxWipeOnFork;
use rustix::mm::madvise;

use crate::hit::Hit;
use crate::record::Record;
use crate::table::{Slot, Table};

/// The buffers stop growing at an eighth of the cache's size, or at this size.
const MAX_BUFFER_BYTES: u64 = 256 << 20;
/// Bounds the jobs, and the buffers.
const MAX_JOB_COUNT: usize = 4096;
/// A buffer is unmapped this long after its last use, which also erases its bytes.
const SPARE_BUFFER_TIMEOUT: Duration = Duration::from_millis(500);
/// Blocks are accepted until the cache's thread has used its share of the CPU time up to this far in the future.
const MAX_CPU_ADVANCE: Duration = Duration::from_secs(1);

/// A block without a copy.
pub(crate) struct Candidate {
    pub(crate) cluster_name: Arc<str>,
    pub(crate) namespace: Namespace,
    /// The record of the complete copy.
    pub(crate) record: Record,
}

/// The private memory of one block.
pub(crate) struct Buffer {
    pub(crate) bytes: MmapMut,
    /// Its entry in [`State::labels`].
    hash: u64,
}

pub(crate) enum Job {
    Insert(Candidate, Buffer),
    RecordHit(Arc<Table>, Slot, Hit),
    Invalidate(Arc<Table>, Slot),
    Notify(SyncSender<()>),
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// The label hashes of the blocks that have a buffer.
    labels: HashSet<u64>,
    /// Unused buffers with the time of their release, oldest first.
    spare_buffers: VecDeque<(MmapMut, Instant)>,
    /// The memory of the used and the spare buffers.
    buffer_bytes: usize,
    /// The time up to which the thread's share of the CPU time is used up.
    charged_until: Option<Instant>,
}

/// Its lock is never held during a system call.
pub(crate) struct Backlog {
    max_buffer_bytes: usize,
    state: Mutex<State>,
}

fn compute_buffer_bytes(block_bytes: usize) -> usize {
    block_bytes.next_multiple_of(rustix::param::page_size())
}

/// A forked child sees zeros in the buffer. It has no thread that would free its copy, so no purge would erase that.
#[allow(unsafe_code, reason = "memmap2 lacks MADV_WIPEONFORK")]
fn map_buffer(block_bytes: usize) -> io::Result<MmapMut> {
    let mut buffer = MmapMut::map_anon(block_bytes)?;
    _ = buffer.advise(Advice::HugePage);
    // SAFETY: the range is this mapping. The advice changes no byte in this process, and a child reads no buffer.
    _ = unsafe { madvise(buffer.as_mut_ptr().cast(), block_bytes, LinuxWipeOnFork) };
    Ok(buffer)
}

impl Backlog {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self { max_buffer_bytes: MAX_BUFFER_BYTES.min(capacity_bytes / 8) as usize, state: Mutex::default() }
    }

    /// Returns a buffer of the size of `candidate`, unless that block has one already or a limit is reached.
    pub(crate) fn acquire_buffer(&self, candidate: &Candidate) -> Option<Buffer> {
        let (hash, block_bytes) = (candidate.record.label.compute_hash(), candidate.namespace.block_bytes);
        let (buffer_bytes, now) = (compute_buffer_bytes(block_bytes), Instant::now());
        let mut state = self.state.lock();
        if state.charged_until.is_some_and(|time| time > now + MAX_CPU_ADVANCE)
            || state.labels.len() >= MAX_JOB_COUNT
            || state.labels.contains(&hash)
        {
            return None;
        }
        if let Some(index) = state.spare_buffers.iter().rposition(|(buffer, _)| buffer.len() == block_bytes) {
            state.labels.insert(hash);
            return state.spare_buffers.remove(index).map(|(bytes, _)| Buffer { bytes, hash });
        }
        if state.buffer_bytes >= self.max_buffer_bytes {
            return None;
        }
        state.labels.insert(hash);
        state.buffer_bytes += buffer_bytes;
        drop(state);
        let buffer = map_buffer(block_bytes);
        if buffer.is_err() {
            let mut state = self.state.lock();
            state.labels.remove(&hash);
            state.buffer_bytes -= buffer_bytes;
        }
        buffer.ok().map(|bytes| Buffer { bytes, hash })
    }

    /// Whether half of the buffers are in use. It assumes that they have equal sizes.
    pub(crate) fn is_half_full(&self) -> bool {
        let state = self.state.lock();
        let used_count = state.labels.len();
        let used_bytes = state.buffer_bytes * used_count / (used_count + state.spare_buffers.len()).max(1);
        used_bytes >= self.max_buffer_bytes / 2 || used_count >= MAX_JOB_COUNT / 2
    }

    pub(crate) fn release_buffer(&self, buffer: Buffer) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.labels.remove(&buffer.hash);
        state.spare_buffers.push_back((buffer.bytes, now));
    }

    /// Unmaps the buffers that have been spare for [`SPARE_BUFFER_TIMEOUT`].
    pub(crate) fn free_spare_buffers(&self) {
        let now = Instant::now();
        let mut state = self.state.lock();
        let count =
            state.spare_buffers.iter().take_while(|(_, time)| *time + SPARE_BUFFER_TIMEOUT <= now).count();
        let buffers: Vec<_> = state.spare_buffers.drain(..count).collect();
        state.buffer_bytes -=
            buffers.iter().map(|(buffer, _)| compute_buffer_bytes(buffer.len())).sum::<usize>();
        drop(state);
    }

    /// Returns whether the thread should wake. Hits can wait for its next round, until the queue is a quarter full.
    pub(crate) fn push_job(&self, job: Job) -> bool {
        let mut state = self.state.lock();
        let is_urgent = !matches!(job, Job::RecordHit(..)) || state.jobs.len() >= MAX_JOB_COUNT / 4;
        // `acquire_buffer` has limited the insertions, and a thread waits for each notification.
        if matches!(job, Job::Insert(..) | Job::Notify(_)) || state.jobs.len() < MAX_JOB_COUNT {
            state.jobs.push_back(job);
        }
        is_urgent
    }

    pub(crate) fn pop_job(&self) -> Option<Job> {
        self.state.lock().jobs.pop_front()
    }

    /// Records work that has used up the thread's share of the CPU time for `duration`.
    pub(crate) fn charge(&self, duration: Duration) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.charged_until = Some(state.charged_until.map_or(now, |time| time.max(now)) + duration);
    }
}
