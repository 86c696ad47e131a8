//! A reader thread.

use std::io::IoSliceMut;
use std::sync::Arc;

use super::cipher::SealedRecord;
use super::device::{Device, check_transfer};
use super::host::{Host, ReadBuffer};
use super::memory::SecretMemory;
use crate::block::BlockName;
use crate::layout::{SECTOR_BYTES, compute_record_bytes};
use crate::shared_state::SharedState;
use crate::state::{FinishedRead, ReadFailure, ReadJob, ReadStep};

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

impl<H: Host> Reader<H> {
    pub(super) fn run(mut self) {
        while let Some(step) = self.wait_for_step() {
            match step {
                ReadStep::Read(job) => self.run_job(job),
                ReadStep::NotFound(waiters) => self.host.fail_reads(waiters, ReadFailure::NotFound),
                ReadStep::Idle => unreachable!("the wait ends only with work"),
            }
        }
    }

    fn wait_for_step(&self) -> Option<ReadStep> {
        self.shared.wait_for_work(&self.shared.signals[self.drive_index].read_work, |state| {
            Some(state.poll_read(self.drive_index, self.host.get_time()))
                .filter(|step| !matches!(step, ReadStep::Idle))
        })
    }

    fn run_job(&mut self, job: ReadJob) {
        let (namespace, key) = (job.name().namespace.clone(), *job.name().key);
        let mut buffer = self.host.allocate_buffer(job.name());
        let outcome =
            buffer.as_mut().map_or(Err(ReadFailure::Overloaded), |buffer| self.read_record(&job, buffer));
        let (mut is_finished, now) = (false, self.host.get_time());
        self.host.complete_read(BlockName { namespace: &namespace, key: &key }, |limits| {
            is_finished = true;
            let FinishedRead { waiters, result } = self.shared.lock().finish_read(job, outcome, limits, now);
            // After a failure, the buffer stays here and is released outside the host's lock.
            let result = result.map(|info| (info, buffer.take().expect("a successful read has a buffer")));
            FinishedRead { waiters, result }
        });
        assert!(is_finished, "Host::complete_read did not call finish");
    }

    fn read_record(&mut self, job: &ReadJob, buffer: &mut H::Buffer) -> Result<(), ReadFailure> {
        let block_bytes = job.name().namespace.block_bytes;
        let (record_bytes, body_bytes) =
            (compute_record_bytes(block_bytes), block_bytes.next_multiple_of(SECTOR_BYTES));
        let mut slices = take_slices(buffer, body_bytes);
        let trailer = &mut self.trailer[..record_bytes - body_bytes];
        let mut vectors: Vec<_> = slices.iter_mut().map(|slice| IoSliceMut::new(slice)).collect();
        vectors.extend((!trailer.is_empty()).then(|| IoSliceMut::new(trailer)));
        if !check_transfer(
            "read",
            job.offset(),
            record_bytes,
            self.device.read_at(&mut vectors, job.offset()),
        ) {
            return Err(ReadFailure::DriveFailed);
        }
        let secret = self.shared.lock().load_secret(job).ok_or(ReadFailure::NotFound)?;
        let record = SealedRecord { slices: &mut slices, trailer, block_bytes };
        let checksum = record.open(&secret, job.name().key, &mut self.scratch);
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
