//! A writer thread.

use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::cipher::{create_secret, seal_page};
use super::device::{Device, check_transfer};
use super::host::{Host, PinnedBlock};
use super::memory::SecretMemory;
use crate::block::BlockName;
use crate::layout::{PAGE_BYTES, SECTOR_BYTES, locate_page};
use crate::shared_state::SharedState;
use crate::state::{RecordSource, RecordWrite, WriteJob, WriteOutcome, WriteStep};

/// An idle writer starts this long after a commit, so that the other small blocks of the same store share its call.
const BATCH_DELAY: Duration = Duration::from_millis(2);

pub(super) struct Writer<H> {
    pub(super) shared: Arc<SharedState>,
    pub(super) host: Arc<H>,
    pub(super) device: Arc<dyn Device>,
    pub(super) drive_index: usize,
    /// Holds the ciphertext of one call, so that no block is pinned during I/O.
    pub(super) staging: SecretMemory,
    /// The tags of the current record's pages so far.
    pub(super) trailer: [u8; SECTOR_BYTES],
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

    /// A record of several pages is alone in its job and is written page by page, so its size costs no memory.
    fn run_job(&mut self, mut job: WriteJob) {
        let records = job.records_mut();
        self.write_page(records, 0);
        for page_index in 1.. {
            if records[0].outcome != WriteOutcome::Written
                || locate_page(records[0].record_bytes, page_index).is_none()
            {
                break;
            }
            self.write_page(records, page_index);
        }
        let now = self.host.get_time();
        self.shared.lock().finish_write(job, now);
    }

    fn write_page(&mut self, records: &mut [RecordWrite], page_index: usize) {
        let first_offset = records[0].offset();
        let locate_in_staging = |record: &RecordWrite| {
            let part = locate_page(record.record_bytes, page_index).expect("each record has the page");
            let start = (record.offset() - first_offset) as usize;
            start..start + part.len()
        };
        for record in records.iter_mut() {
            record.outcome = self.stage_page(record, page_index, locate_in_staging(record));
        }
        // Only staged records are written, each run of them in one call.
        let runs = records.chunk_by_mut(|left, right| left.outcome == right.outcome);
        for run in runs.filter(|run| run[0].outcome == WriteOutcome::Written) {
            let range = locate_in_staging(&run[0]).start..locate_in_staging(&run[run.len() - 1]).end;
            let (offset, bytes) = (run[0].offset() + (page_index * PAGE_BYTES) as u64, &self.staging[range]);
            if !check_transfer("write", offset, bytes.len(), self.device.write_at(bytes, offset)) {
                run.iter_mut().for_each(|record| record.outcome = WriteOutcome::Failed);
            }
        }
    }

    /// Puts the ciphertext of a record's page at `staging_range`, and returns the record's outcome if the write succeeds.
    fn stage_page(
        &mut self,
        record: &RecordWrite,
        page_index: usize,
        staging_range: Range<usize>,
    ) -> WriteOutcome {
        let bytes = &mut self.staging[staging_range];
        match &record.source {
            RecordSource::Memory { namespace, key, commit_id } => {
                let mut seal = || {
                    let block = self.host.pin_block(BlockName { namespace, key }, *commit_id)?;
                    let slices = Vec::from_iter(block.iter_slices());
                    let block_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
                    assert_eq!(block_bytes, namespace.block_bytes, "the block has another size");
                    let mut secret = match page_index {
                        0 => create_secret(),
                        _ => self.shared.lock().load_write_secret(record)?,
                    };
                    seal_page(&slices, page_index, &mut secret, &mut self.trailer, bytes);
                    (page_index > 0 || self.shared.lock().store_secret(record, secret)).then_some(())
                };
                match seal() {
                    Some(()) => WriteOutcome::Written,
                    None if page_index == 0 => WriteOutcome::Skipped,
                    None => WriteOutcome::Interrupted,
                }
            }
            RecordSource::Drive { offset } => {
                let (offset, byte_count) = (offset + (page_index * PAGE_BYTES) as u64, bytes.len());
                let result = self.device.read_at(&mut [IoSliceMut::new(bytes)], offset);
                let is_read = check_transfer("read", offset, byte_count, result);
                if is_read { WriteOutcome::Written } else { WriteOutcome::Failed }
            }
        }
    }
}
