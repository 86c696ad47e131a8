//! A writer thread.

use std::io::IoSliceMut;
use std::sync::Arc;
use std::time::Duration;

use super::cipher::seal_record;
use super::device::{Device, check_transfer};
use super::host::{Host, PinnedBlock};
use super::memory::SecretMemory;
use crate::block::BlockName;
use crate::shared_state::SharedState;
use crate::state::{RecordSource, RecordWrite, WriteJob, WriteOutcome, WriteStep};

/// An idle writer starts this long after a commit, so that the other small blocks of the same store share its call.
const BATCH_DELAY: Duration = Duration::from_millis(2);

pub(super) struct Writer<H> {
    pub(super) shared: Arc<SharedState>,
    pub(super) host: Arc<H>,
    pub(super) device: Arc<dyn Device>,
    pub(super) drive_index: usize,
    /// Holds the ciphertext of one job, so that no block is pinned during I/O.
    pub(super) staging: SecretMemory,
}

impl<H: Host> Writer<H> {
    pub(super) fn run(mut self) {
        while let Some(step) = self.wait_for_step() {
            match step {
                WriteStep::Write(job) => self.run_job(job),
                _ => self.shared.lock().yield_lock(),
            }
        }
    }

    fn wait_for_step(&self) -> Option<WriteStep> {
        self.shared.wait_for_work(&self.shared.signals[self.drive_index].write_work, BATCH_DELAY, |state| {
            Some(state.poll_write(self.drive_index, self.host.get_time()))
                .filter(|step| !matches!(step, WriteStep::Idle))
        })
    }

    fn run_job(&mut self, mut job: WriteJob) {
        let records = job.records_mut();
        let first_offset = records[0].offset();
        let locate = |record: &RecordWrite| (record.offset() - first_offset) as usize;
        for record in records.iter_mut() {
            record.outcome = self.stage_record(record, locate(record));
        }
        // Only staged records are written, each run of them in one call.
        let runs = records.chunk_by_mut(|left, right| left.outcome == right.outcome);
        for run in runs.filter(|run| run[0].outcome == WriteOutcome::Written) {
            let (offset, byte_count) = (run[0].offset(), run.iter().map(|record| record.record_bytes).sum());
            let result = self.device.write_at(&self.staging[locate(&run[0])..][..byte_count], offset);
            if !check_transfer("write", offset, byte_count, result) {
                run.iter_mut().for_each(|record| record.outcome = WriteOutcome::Failed);
            }
        }
        let now = self.host.get_time();
        self.shared.lock().finish_write(job, now);
    }

    /// Puts a record's ciphertext at `staging_offset`, and returns its outcome if the write succeeds.
    fn stage_record(&mut self, record: &RecordWrite, staging_offset: usize) -> WriteOutcome {
        let bytes = &mut self.staging[staging_offset..][..record.record_bytes];
        match &record.source {
            RecordSource::Memory { namespace, key, commit_id } => {
                let block = self.host.pin_block(BlockName { namespace, key }, *commit_id);
                let secret = block.map(|block| {
                    seal_record(&Vec::from_iter(block.iter_slices()), namespace.block_bytes, bytes)
                });
                let is_live = secret.is_some_and(|secret| self.shared.lock().store_secret(record, secret));
                if is_live { WriteOutcome::Written } else { WriteOutcome::Skipped }
            }
            &RecordSource::Drive { offset } => {
                let result = self.device.read_at(&mut [IoSliceMut::new(bytes)], offset);
                let is_read = check_transfer("read", offset, record.record_bytes, result);
                if is_read { WriteOutcome::Written } else { WriteOutcome::Failed }
            }
        }
    }
}
