//! Tests of the decisions, on drives that complete each job when the test says so.

mod admission;
mod duplicates;
mod files;
mod model;
mod reads;
mod records;
mod retention;

use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;

use super::secrets::SECRET_BYTES;
use super::*;
use crate::block::{AgeOrigin, BlockInfo, BlockName, Confirmation, TenantLimits};
use crate::layout::{DriveLayout, SECTOR_BYTES};

const BLOCK_BYTES: u64 = SECTOR_BYTES as u64;
const NO_LIMITS: TenantLimits = TenantLimits { expired_through: None, quota_bytes: None };

/// One drive of one-sector blocks, without a write limit.
fn create_config(segment_count: u32, blocks_per_segment: u64) -> Config {
    let layout = DriveLayout { segment_bytes: blocks_per_segment * BLOCK_BYTES, segment_count };
    Config { write_burst_bytes: 1 << 50, first_fill_bytes: 0, ..Config::new(vec![layout], 1 << 30, 7) }
}

#[derive(Clone, PartialEq, Eq)]
struct Block {
    namespace: Namespace,
    key: BlockKey,
    info: BlockInfo,
}

impl Block {
    /// `number` is also the commit id and the age origin.
    fn new(tenant: &str, number: u64) -> Self {
        let mut key = BlockKey([0; 32]);
        key.0[..8].copy_from_slice(&number.to_le_bytes());
        let info = BlockInfo {
            commit_id: CommitId(number),
            checksum: Checksum(number),
            age_origin: AgeOrigin(number as i64),
            placement: Placement::from_run_key(&key),
            first_child: Default::default(),
            position: 0,
        };
        let namespace =
            Namespace { tenant: tenant.into(), model_version: "v1".into(), block_bytes: SECTOR_BYTES };
        Self { namespace, key, info }
    }

    fn name(&self) -> BlockName<'_> {
        BlockName { namespace: &self.namespace, key: &self.key }
    }
}

struct Fixture {
    state: DiskState,
    now: Timestamp,
    waiter_count: u64,
}

impl Fixture {
    fn new(config: Config) -> Self {
        let key_memory = Box::new(vec![0; config.count_key_bytes()]);
        let state = DiskState::new(config, key_memory, Timestamp::ZERO).unwrap();
        Self { state, now: Timestamp::ZERO, waiter_count: 0 }
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
    }

    fn offer(&mut self, block: &Block) -> Offer {
        self.state.offer(block.name(), block.info, WriteCause::Commit, NO_LIMITS, self.now)
    }

    fn start_write(&mut self, drive_index: usize) -> Option<WriteJob> {
        loop {
            match self.state.poll_write(drive_index, self.now) {
                WriteStep::Write(job) => return Some(job),
                WriteStep::Yield => {}
                WriteStep::Idle => return None,
            }
        }
    }

    fn finish_write(&mut self, mut job: WriteJob, outcome: WriteOutcome) {
        for record in job.records_mut() {
            if matches!(record.source, RecordSource::Memory { .. }) {
                self.state.store_secret(record, RecordSecret { key: [1; 32].into(), tag: [1; 16] });
            }
            record.outcome = outcome;
        }
        self.state.finish_write(job, self.now);
    }

    fn run_writes(&mut self) {
        for drive_index in 0..self.state.get_config().drives.len() {
            while let Some(job) = self.start_write(drive_index) {
                self.finish_write(job, WriteOutcome::Written);
            }
        }
    }

    fn store_blocks(&mut self, tenant: &str, numbers: std::ops::Range<u64>) {
        for number in numbers {
            assert_eq!(self.offer(&Block::new(tenant, number)), Offer::Queued);
            self.run_writes();
        }
    }

    fn has_record(&self, block: &Block) -> bool {
        self.state.probe(block.name(), NO_LIMITS).is_some_and(|probe| probe.is_written)
    }

    fn list_records(&self, tenant: &str, numbers: std::ops::Range<u64>) -> Vec<u64> {
        numbers.filter(|&number| self.has_record(&Block::new(tenant, number))).collect()
    }

    fn request_read(&mut self, block: &Block, rank: u32) -> Result<WaiterId, ReadFailure> {
        self.waiter_count += 1;
        let waiter = WaiterId(self.waiter_count);
        self.state.request_read(block.name(), NO_LIMITS, waiter, rank).map(|()| waiter)
    }

    fn start_read(&mut self) -> Option<ReadJob> {
        match self.state.poll_read(0, self.now) {
            ReadStep::Read(job) => Some(job),
            ReadStep::Idle => None,
            step => panic!("unexpected {step:?}"),
        }
    }

    fn hold_read(&mut self, block: &Block) -> ReadJob {
        self.request_read(block, 0).unwrap();
        self.start_read().unwrap()
    }

    fn finish_read(&mut self, job: ReadJob) -> FinishedRead<BlockInfo> {
        self.state.finish_read(job, Ok(()), NO_LIMITS, self.now)
    }

    fn run_maintenance(&mut self, limits: TenantLimits) {
        while !self.state.run_maintenance(|_| limits) {}
    }

    /// Returns the secrets in the key memory, whether an entry refers to them or not.
    fn list_secrets(&self) -> Vec<&[u8]> {
        self.state
            .index
            .secrets
            .0
            .chunks(SECRET_BYTES)
            .filter(|secret| *secret != [0; SECRET_BYTES])
            .collect()
    }
}
