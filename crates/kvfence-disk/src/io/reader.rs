//! A reader thread.

use std::io::IoSliceMut;
use std::sync::Arc;
use std::time::Duration;

use super::cipher::SealedRecord;
use super::device::{Device, check_transfer};
use super::host::{Host, ReadBuffer};
use super::memory::SecretMemory;
use crate::completion::ReadCompletion;
use crate::layout::{SECTOR_BYTES, compute_record_bytes};
use crate::shared_state::SharedState;
use crate::state::{ReadFailure, ReadJob, ReadStep, RecordSecret, WaiterId};

pub(super) struct Reader<H> {
    pub(super) shared: Arc<SharedState>,
    pub(super) host: Arc<H>,
    pub(super) device: Arc<dyn Device>,
    pub(super) drive_index: usize,
    /// One sector.
    pub(super) trailer: SecretMemory,
    /// One page, which becomes resident only if a buffer is not contiguous.
    pub(super) scratch: SecretMemory,
}

/// A job with its buffer, until it fails.
type Read<B> = (ReadJob, Result<B, ReadFailure>);

impl<H: Host> Reader<H> {
    pub(super) fn run(mut self) {
        while let Some(work) = self.wait_for_work() {
            match work {
                Ok(jobs) => self.run_batch(jobs),
                Err(waiters) => self.host.fail_reads(waiters, ReadFailure::NotFound),
            }
        }
    }

    /// Returns a batch, or the waiters of a record that no longer exists.
    fn wait_for_work(&self) -> Option<Result<Vec<ReadJob>, Vec<WaiterId>>> {
        self.shared.wait_for_work(&self.shared.signals[self.drive_index].read_work, Duration::ZERO, |state| {
            let now = self.host.get_time();
            match state.poll_read(self.drive_index, now) {
                ReadStep::Read(job) => Some(Ok(state.extend_read(job, now))),
                ReadStep::NotFound(waiters) => Some(Err(waiters)),
                ReadStep::Idle => None,
            }
        })
    }

    fn run_batch(&mut self, jobs: Vec<ReadJob>) {
        let allocate_buffer = |job: ReadJob| {
            let buffer = self.host.allocate_buffer(job.name()).ok_or(ReadFailure::Overloaded);
            (job, buffer)
        };
        let mut reads: Vec<_> = jobs.into_iter().map(allocate_buffer).collect();
        let runs = reads.chunk_by_mut(|(_, left), (_, right)| left.is_ok() == right.is_ok());
        runs.filter(|run| run[0].1.is_ok()).for_each(|run| self.read_records(run));
        let state = self.shared.lock();
        let secrets: Vec<_> = reads.iter().map(|(job, _)| state.load_secret(job)).collect();
        drop(state);
        for ((job, result), secret) in reads.iter_mut().zip(&secrets) {
            if let Ok(buffer) = result
                && let Err(failure) = self.open_record(job, buffer, secret.as_ref())
            {
                *result = Err(failure);
            }
        }
        drop(secrets);
        self.host.complete_reads(ReadCompletion::new(&self.shared, reads));
    }

    /// Reads adjacent records in one call. After an error it reads each by itself, so that only the damaged ones fail.
    fn read_records(&mut self, reads: &mut [Read<H::Buffer>]) {
        let (offset, block_bytes) = (reads[0].0.offset(), reads[0].0.name().namespace.block_bytes);
        let (record_bytes, body_bytes) =
            (compute_record_bytes(block_bytes), block_bytes.next_multiple_of(SECTOR_BYTES));
        let (trailer, byte_count) =
            (&mut self.trailer[..record_bytes - body_bytes], record_bytes * reads.len());
        assert!(trailer.is_empty() || reads.len() == 1, "a record with a trailer is read by itself");
        let buffers = reads.iter_mut().map(|(_, buffer)| buffer.as_mut().expect("each read has a buffer"));
        let slices = buffers.flat_map(|buffer| take_slices(buffer, body_bytes));
        let mut vectors: Vec<_> =
            slices.chain((!trailer.is_empty()).then_some(trailer)).map(IoSliceMut::new).collect();
        if !check_transfer("read", offset, byte_count, self.device.read_at(&mut vectors, offset)) {
            match reads {
                [(_, result)] => *result = Err(ReadFailure::DriveFailed),
                _ => reads.chunks_mut(1).for_each(|read| self.read_records(read)),
            }
        }
    }

    fn open_record(
        &mut self,
        job: &ReadJob,
        buffer: &mut H::Buffer,
        secret: Option<&RecordSecret>,
    ) -> Result<(), ReadFailure> {
        let block_bytes = job.name().namespace.block_bytes;
        let mut slices = take_slices(buffer, block_bytes.next_multiple_of(SECTOR_BYTES));
        let record = SealedRecord { slices: &mut slices, trailer: &self.trailer, block_bytes };
        let checksum = record.open(secret.ok_or(ReadFailure::NotFound)?, job.name().key, &mut self.scratch);
        if checksum != Some(job.checksum()) {
            tracing::warn!(
                offset = job.offset(),
                is_authentic = checksum.is_some(),
                "a record does not verify"
            );
            return Err(ReadFailure::DriveFailed);
        }
        Ok(())
    }
}

/// Returns the first `byte_count` bytes of `buffer`.
fn take_slices(buffer: &mut impl ReadBuffer, mut byte_count: usize) -> Vec<&mut [u8]> {
    let mut slices = Vec::new();
    for slice in buffer.iter_slices_mut() {
        let length = slice.len().min(byte_count);
        assert!(
            (slice.as_ptr().addr() | length).is_multiple_of(SECTOR_BYTES),
            "a read buffer is not aligned"
        );
        byte_count -= length;
        slices.push(&mut slice[..length]);
    }
    assert_eq!(byte_count, 0, "a read buffer is too small");
    slices
}
