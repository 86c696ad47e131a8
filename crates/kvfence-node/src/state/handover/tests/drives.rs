//! A node's disk tier on modelled drives. A record's bytes follow from its key, so a drive stores none.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::BlockName;
use kvfence_disk::completion::ReadCompletion;
use kvfence_disk::shared_state::SharedState;
use kvfence_disk::state::{
    Config, DiskState, ReadFailure, ReadJob, ReadStep, RecordSource, WaiterId, WriteJob, WriteOutcome,
    WriteStep,
};

use crate::state::store::{BlockStore, ReadRequest};
use crate::test_support::{generate_content, get_key_number};

#[derive(Default)]
pub struct TestDrive {
    /// No call ends before this time.
    pub stalled_until: Timestamp,
    /// The time to write one record.
    pub write_duration: Duration,
    /// The time to read one record.
    pub read_duration: Duration,
    /// Whether each read fails.
    pub has_read_errors: bool,
    /// The write in flight, with its end.
    write: Option<(WriteJob, Timestamp)>,
    stalled_reads: Vec<ReadJob>,
}

pub struct TestDisk {
    pub tier: Arc<SharedState>,
    pub drives: RefCell<Vec<TestDrive>>,
    /// The time of the reads that the cluster has yet to add to its clock.
    pub read_time: Cell<Duration>,
}

impl TestDisk {
    pub fn new(config: Config, now: Timestamp) -> Self {
        let drives = RefCell::new(config.drives.iter().map(|_| TestDrive::default()).collect());
        let key_memory = Box::new(vec![0; config.count_key_bytes()]);
        Self {
            tier: DiskState::new(config, key_memory, now).unwrap().into(),
            drives,
            read_time: Cell::default(),
        }
    }

    /// Ends the calls that are due at `now`, and starts further writes.
    pub fn run_jobs(&self, store: &BlockStore, now: Timestamp) {
        _ = self.tier.lock().check_health(now);
        for (drive_index, drive) in self.drives.borrow_mut().iter_mut().enumerate() {
            if now >= drive.stalled_until {
                drive.stalled_reads.drain(..).for_each(|job| self.finish_read(store, job, false, now));
            }
            loop {
                if let Some((job, _)) = drive.write.take_if(|(_, end)| now >= drive.stalled_until.max(*end)) {
                    self.tier.lock().finish_write(job, now);
                } else if drive.write.is_some() {
                    break;
                }
                let step = self.tier.lock().poll_write(drive_index, now);
                match step {
                    WriteStep::Write(mut job) => {
                        stage_records(&mut job, store, now);
                        let end = now + drive.write_duration * job.records_mut().len() as u32;
                        drive.write = Some((job, end));
                    }
                    WriteStep::Yield => {}
                    WriteStep::Idle => break,
                }
            }
        }
    }

    /// Returns a block to memory, as a get does. A read from a stalled drive misses the get's deadline.
    pub fn read_block(
        &self,
        store: &BlockStore,
        (namespace, key): (&Namespace, &BlockKey),
        now: Timestamp,
    ) -> Result<(), ReadFailure> {
        let request = ReadRequest { key, waiter: WaiterId(0), min_rank: 0, max_wait: Duration::MAX };
        let start = store.request_reads(namespace, [request].into_iter(), now).pop();
        let mut result = start.ok_or(ReadFailure::Overloaded)?.map(drop);
        for (drive_index, drive) in self.drives.borrow_mut().iter_mut().enumerate() {
            let ReadStep::Read(job) = self.tier.lock().poll_read(drive_index, now) else { continue };
            if now < drive.stalled_until {
                drive.stalled_reads.push(job);
            } else {
                self.read_time.update(|time| time + drive.read_duration);
                self.finish_read(store, job, drive.has_read_errors, now);
                result = if drive.has_read_errors { Err(ReadFailure::DriveFailed) } else { Ok(()) };
            }
        }
        if self.tier.lock().cancel_read(WaiterId(0)) { Err(ReadFailure::Overloaded) } else { result }
    }

    fn finish_read(&self, store: &BlockStore, job: ReadJob, has_failed: bool, now: Timestamp) {
        let BlockName { namespace, key } = job.name();
        let mut buffer = store.allocate_read_buffer(job.name()).unwrap();
        buffer.write(0, &generate_content(get_key_number(key), namespace.block_bytes));
        let result = if has_failed { Err(ReadFailure::DriveFailed) } else { Ok(buffer) };
        store.complete_reads(&mut ReadCompletion::new(&self.tier, [(job, result)]), now);
    }
}

fn stage_records(job: &mut WriteJob, store: &BlockStore, now: Timestamp) {
    for record in job.records_mut() {
        let has_source = match &record.source {
            RecordSource::Memory { namespace, key, commit_id } => {
                store.pin_block(BlockName { namespace, key }, *commit_id, now).is_some()
            }
            RecordSource::Drive { .. } => true,
        };
        record.outcome = if has_source { WriteOutcome::Written } else { WriteOutcome::Skipped };
    }
}
