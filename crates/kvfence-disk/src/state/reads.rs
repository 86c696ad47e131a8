//! From a request to the decision whether the bytes that were read may be used.

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::time::Timestamp;

use super::disk_state::DiskState;
use super::health::Call;
use super::index::{Direction, EntryId, Stage};
use super::log::SegmentPin;
use super::read_queue::WaiterId;
use super::secrets::RecordSecret;
use crate::block::{BlockInfo, BlockName, TenantLimits};
use crate::layout::compute_record_bytes;

/// Adjacent records are read together up to this size. A drive transfers it in about the latency of one call.
const MAX_BATCH_BYTES: u64 = 512 << 10;

/// Why a request gets no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReadFailure {
    #[error("the block has no record, or was removed, replaced, purged or expired before the read ended")]
    NotFound,
    #[error("the drive is not healthy, reported an error, or returned bytes that do not verify")]
    DriveFailed,
    #[error(
        "too many requests wait for the drive, the record is being written, or no memory is free for the block"
    )]
    Overloaded,
}

/// One record to read.
#[derive(Debug)]
#[must_use = "the segment stays pinned until DiskState::finish_read"]
pub struct ReadJob {
    namespace: Namespace,
    key: BlockKey,
    checksum: Checksum,
    offset: u64,
    id: EntryId,
    drive_index: usize,
    pin: SegmentPin,
    call: Call,
}

impl ReadJob {
    /// The block's name.
    pub fn name(&self) -> BlockName<'_> {
        BlockName { namespace: &self.namespace, key: &self.key }
    }

    /// The checksum that the plaintext must have.
    pub fn checksum(&self) -> Checksum {
        self.checksum
    }

    /// The offset of the record.
    pub fn offset(&self) -> u64 {
        self.offset
    }
}

/// The result of [`DiskState::poll_read`].
#[derive(Debug)]
#[must_use]
pub enum ReadStep {
    /// Run the job.
    Read(ReadJob),
    /// These requests have ended with [`ReadFailure::NotFound`]. Call again.
    NotFound(Vec<WaiterId>),
    /// There is nothing to do until another call changes the state.
    Idle,
}

/// The end of a read.
#[derive(Debug)]
#[must_use]
pub struct FinishedRead<T> {
    /// The requests that have ended with it.
    pub waiters: Vec<WaiterId>,
    /// The block, or why the bytes must not be used.
    pub result: Result<T, ReadFailure>,
}

impl DiskState {
    /// Queues a read, or joins the one that the block already has. A tenant's lowest ranks are read first.
    /// With the block's position as `rank`, prefixes grow from their start, and a short prompt waits for no long one.
    ///
    /// After `Ok`, `waiter` is reported exactly once, unless it is cancelled.
    pub fn request_read(
        &mut self,
        name: BlockName,
        limits: TenantLimits,
        waiter: WaiterId,
        rank: u32,
    ) -> Result<(), ReadFailure> {
        let slot = self.find_record(name, limits).ok_or(ReadFailure::NotFound)?;
        let drive = &mut self.drives[usize::from(self.index.get(slot).drive_index)];
        if !drive.is_healthy() {
            return Err(ReadFailure::DriveFailed);
        }
        if drive.reads.is_full() || self.index.get(slot).stage != Stage::Stored {
            return Err(ReadFailure::Overloaded);
        }
        let (id, record_bytes) = (self.index.get_id(slot), self.index.count_record_bytes(slot));
        let is_shared = drive.reads.add(id, &name.namespace.tenant, record_bytes, waiter, rank);
        self.counters.shared_reads += u64::from(is_shared);
        Ok(())
    }

    /// Ends a request. A read that has not started and has no other request is dropped. Returns `false` if the
    /// request has already ended.
    pub fn cancel_read(&mut self, waiter: WaiterId) -> bool {
        self.drives.iter_mut().any(|drive| drive.reads.cancel(waiter))
    }

    /// Whether any drive has a read that is queued or in flight.
    pub fn has_reads(&self) -> bool {
        self.drives.iter().any(|drive| !drive.reads.is_empty())
    }

    /// Whether [`Self::poll_read`] has something to do.
    pub fn has_read_work(&self, drive_index: usize) -> bool {
        self.find_next_read(drive_index).is_some()
    }

    /// Returns a drive's next read. The offset is resolved now, so a queued read follows a copied record.
    pub fn poll_read(&mut self, drive_index: usize, now: Timestamp) -> ReadStep {
        let Some(id) = self.find_next_read(drive_index) else { return ReadStep::Idle };
        let reads = &mut self.drives[drive_index].reads;
        if !self.index.is_live(id) {
            return ReadStep::NotFound(reads.remove(id));
        }
        reads.start(id);
        ReadStep::Read(self.create_read_job(id, drive_index, now))
    }

    /// Starts the queued reads of the same namespace whose records adjoin that of `job`, which [`Self::poll_read`] has
    /// just returned. Returns all jobs by offset, without a gap. The blocks of one store are usually adjacent, so a
    /// run of small blocks costs one call, one wake-up and one hold of each lock.
    pub fn extend_read(&mut self, job: ReadJob, now: Timestamp) -> Vec<ReadJob> {
        let (drive_index, record_bytes) = (job.drive_index, self.index.count_record_bytes(job.id.slot));
        let mut jobs = vec![job];
        for direction in [Direction::Forward, Direction::Backward] {
            while (jobs.len() as u64 + 1) * record_bytes <= MAX_BATCH_BYTES
                && self.has_read_memory(drive_index, record_bytes)
                && let Some(id) = self.index.find_adjacent_record(jobs[jobs.len() - 1].id.slot, direction)
                && self.drives[drive_index].reads.try_start_early(id)
            {
                jobs.push(self.create_read_job(id, drive_index, now));
            }
            // The first job becomes the last, from which the search continues.
            jobs.reverse();
        }
        jobs.sort_unstable_by_key(ReadJob::offset);
        jobs
    }

    fn create_read_job(&mut self, id: EntryId, drive_index: usize, now: Timestamp) -> ReadJob {
        let (drive, entry) = (&mut self.drives[drive_index], self.index.get(id.slot));
        drive.read_meter.begin_read(self.index.count_record_bytes(id.slot), now);
        ReadJob {
            namespace: self.index.get_partition(id.slot).namespace.clone(),
            key: entry.key,
            checksum: entry.info.checksum,
            offset: entry.offset,
            id,
            drive_index,
            pin: drive.log.pin(entry.offset),
            call: drive.monitor.begin_call(now),
        }
    }

    /// Returns the secret of a job's record, unless that has been removed or purged. Call it after the I/O.
    pub fn load_secret(&self, job: &ReadJob) -> Option<RecordSecret> {
        self.index.is_live(job.id).then(|| self.index.secrets.load(job.id.slot))
    }

    /// Ends a job. `outcome` is `Ok` if the tags and the checksum matched. The result is `Ok` only if, in addition,
    /// the entry that was read still exists and is neither purged nor expired. It has the entry's current age.
    ///
    /// [`ReadFailure::DriveFailed`] removes the record, unless it has been copied to another offset.
    pub fn finish_read(
        &mut self,
        job: ReadJob,
        outcome: Result<(), ReadFailure>,
        limits: TenantLimits,
        now: Timestamp,
    ) -> FinishedRead<BlockInfo> {
        let record_bytes = compute_record_bytes(job.namespace.block_bytes) as u64;
        let has_failed = outcome == Err(ReadFailure::DriveFailed);
        let entry = self.index.is_live(job.id).then(|| self.index.get(job.id.slot));
        let info = entry.map(|entry| entry.info).filter(|info| !limits.is_expired(info.age_origin));
        if has_failed && entry.is_some_and(|entry| entry.offset == job.offset) {
            self.record_loss(job.id.slot);
            self.remove_entry(job.id.slot);
        }
        self.counters.read_errors += u64::from(has_failed);
        self.counters.read_bytes += if outcome.is_ok() { record_bytes } else { 0 };
        let drive = &mut self.drives[job.drive_index];
        drive.log.unpin(job.pin);
        drive.read_meter.end_read(record_bytes, now);
        drive.monitor.end_call(job.call, (has_failed || outcome.is_ok()).then_some(!has_failed), now);
        FinishedRead {
            waiters: drive.reads.remove(job.id),
            result: outcome.and(info.ok_or(ReadFailure::NotFound)),
        }
    }

    fn find_next_read(&self, drive_index: usize) -> Option<EntryId> {
        let drive = Some(&self.drives[drive_index]).filter(|drive| drive.is_healthy())?;
        let (id, record_bytes) = drive.reads.peek()?;
        self.has_read_memory(drive_index, record_bytes).then_some(id)
    }

    fn has_read_memory(&self, drive_index: usize, record_bytes: u64) -> bool {
        let in_flight_bytes = self.drives[drive_index].read_meter.in_flight_bytes;
        let max_bytes = self.config.read_buffer_bytes / self.drives.len() as u64;
        in_flight_bytes == 0 || in_flight_bytes + record_bytes <= max_bytes
    }
}
