//! Runs the jobs of a node's production disk tier on a modelled drive. It keeps plaintext, and has no cipher.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::BlockName;
use kvfence_disk::completion::ReadCompletion;
use kvfence_disk::io::{READER_THREAD_COUNT, WRITER_THREAD_COUNT};
use kvfence_disk::layout::{DriveLayout, SECTOR_BYTES};
use kvfence_disk::shared_state::SharedState;
use kvfence_disk::state::{
    Config, DiskState, DriveHealth, ENTRY_BYTES, ReadFailure, ReadJob, ReadStep, RecordSecret, RecordSource,
    WriteJob, WriteOutcome, WriteStep,
};
use kvfence_node::NodeState;
use kvfence_node::arena::Allocation;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checker::{Payload, read_payload};
use crate::context::{Context, DiskSettings, DriveContent};
use crate::message::{Message, NodeMessage};
use crate::network::HostId;

/// The longest delay of a hung call. It exceeds the tier's stall timeout and a lease.
const MAX_HANG: Duration = Duration::from_secs(10);
/// The index memory for the namespaces.
const NAMESPACE_BYTES: u64 = 32 << 10;

enum Job {
    Read(Vec<(ReadJob, Option<Allocation>)>),
    /// With the payload of each record that comes from memory.
    Write(WriteJob, Vec<Option<Payload>>),
}

pub(super) struct Drive {
    host: HostId,
    process_id: u64,
    settings: DiskSettings,
    pub(super) tier: Arc<SharedState>,
    pub(super) content: DriveContent,
    jobs: BTreeMap<u64, Job>,
    /// The true time at which the transfers of all `jobs` end.
    busy_until: Duration,
    /// The tier's count of the blocks that it has refused or evicted.
    lost_block_count: u64,
}

/// Returns a small disk, which may be slow, over its write limit or faulty.
pub fn draw_disk_settings(random: &mut impl Rng) -> DiskSettings {
    DiskSettings {
        memory_blocks: random.random_range(2..8),
        capacity_blocks: *[16, 256, 256].choose(random).expect("not empty"),
        write_blocks_per_second: *[0, 1000, 1000].choose(random).expect("not empty"),
        latency: Duration::from_micros(*[100, 100, 20_000, 300_000].choose(random).expect("not empty")),
        error_probability: *[0.0, 0.0, 0.02, 0.7].choose(random).expect("not empty"),
        hang_probability: *[0.0, 0.03].choose(random).expect("not empty"),
        ..DiskSettings::NVME
    }
}

impl Drive {
    pub(super) fn new(host: HostId, process_id: u64, settings: DiskSettings, now: Timestamp) -> Self {
        let layout = DriveLayout::from_size(settings.capacity_blocks * SECTOR_BYTES as u64);
        let mut config = Config::new(vec![layout], u64::MAX, host as u64);
        config.index_bytes = 2 * settings.capacity_blocks * ENTRY_BYTES + NAMESPACE_BYTES;
        config.set_write_limit(
            (settings.write_blocks_per_second * SECTOR_BYTES as u64).max(SECTOR_BYTES as u64 / 16),
        );
        let key_memory = Box::new(vec![0; config.count_key_bytes()]);
        let tier = DiskState::new(config, key_memory, now).expect("the settings are valid").into();
        let (content, jobs) = Default::default();
        Self {
            host,
            process_id,
            settings,
            tier,
            content,
            jobs,
            busy_until: Duration::ZERO,
            lost_block_count: 0,
        }
    }

    /// Returns the bytes of the last record that was written with `checksum`.
    pub(super) fn find_payload(&self, checksum: Checksum) -> Option<&Payload> {
        self.content.payloads.get(&checksum.0)
    }

    /// Returns the bytes of the tier's entries.
    pub(super) fn list_payloads(&self) -> Vec<Payload> {
        let tier = self.tier.lock();
        tier.list_blocks(0..tier.count_slots())
            .filter_map(|block| self.find_payload(block.info.checksum))
            .copied()
            .collect()
    }

    /// Starts the jobs for which the tier would have threads.
    pub(super) fn start_jobs(&mut self, node: &NodeState, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        let count_reads =
            |jobs: &BTreeMap<_, _>| jobs.values().filter(|job| matches!(job, Job::Read(..))).count();
        while count_reads(&self.jobs) < READER_THREAD_COUNT {
            let step = self.tier.lock().poll_read(0, now);
            match step {
                ReadStep::Read(job) => {
                    let jobs = self.tier.lock().extend_read(job, now);
                    let allocate_buffer = |job: ReadJob| {
                        let buffer =
                            node.get_store().and_then(|store| store.allocate_read_buffer(job.name()));
                        (job, buffer)
                    };
                    let block_count = jobs.len();
                    let reads = jobs.into_iter().map(allocate_buffer).collect();
                    self.submit_job(Job::Read(reads), block_count, context);
                }
                ReadStep::NotFound(waiters) => node.report_disk_reads(waiters, Err(ReadFailure::NotFound)),
                ReadStep::Idle => break,
            }
        }
        while self.jobs.len() - count_reads(&self.jobs) < WRITER_THREAD_COUNT {
            let step = self.tier.lock().poll_write(0, now);
            match step {
                WriteStep::Write(mut job) => {
                    let payloads = self.stage_records(&mut job, node, now);
                    let block_count = payloads.len();
                    self.submit_job(Job::Write(job, payloads), block_count, context);
                }
                WriteStep::Yield => {}
                WriteStep::Idle => break,
            }
        }
        self.record_losses(context);
    }

    fn stage_records(
        &mut self,
        job: &mut WriteJob,
        node: &NodeState,
        now: Timestamp,
    ) -> Vec<Option<Payload>> {
        let records = job.records_mut().iter();
        records
            .map(|record| {
                let RecordSource::Memory { namespace, key, commit_id } = &record.source else { return None };
                let block = node.get_store()?.pin_block(BlockName { namespace, key }, *commit_id, now)?;
                let payload = read_payload(&block);
                self.content.payloads.insert(Checksum::compute(key, &payload).0, payload);
                self.tier.lock().store_secret(record, RecordSecret::default()).then_some(payload)
            })
            .collect()
    }

    fn submit_job(&mut self, job: Job, block_count: usize, context: &mut Context) {
        let (settings, network) = (self.settings, &mut context.network);
        let block_bytes = context.groups.iter().map(|group| group.workload.block_bytes).max().unwrap_or(0);
        let transfer_time =
            Duration::from_secs_f64((block_count * block_bytes) as f64 / settings.bytes_per_second);
        self.busy_until = self.busy_until.max(network.now) + transfer_time;
        let mut end = self.busy_until + settings.latency;
        if network.random.random_bool(settings.hang_probability) {
            end += MAX_HANG.mul_f64(network.random.random());
        }
        if (settings.stall.0..settings.stall.1).contains(&end) {
            end = settings.stall.1;
        }
        let (process_id, job_id) = (self.process_id, network.allocate_id());
        self.jobs.insert(job_id, job);
        network.schedule(
            self.host,
            end - network.now,
            Message::Node(NodeMessage::DriveDone { process_id, job_id }),
        );
    }

    /// The bytes move at the end of a call, so a record that was overwritten during its read would show.
    pub(super) fn finish_job(&mut self, job_id: u64, node: &NodeState, context: &mut Context) {
        let has_failed = context.network.random.random_bool(self.settings.error_probability);
        match self.jobs.remove(&job_id).expect("a job ends once") {
            Job::Read(reads) => self.finish_reads(reads, has_failed, node, context),
            Job::Write(job, payloads) => self.finish_write((job, payloads), has_failed, node, context),
        }
    }

    fn finish_reads(
        &self,
        reads: Vec<(ReadJob, Option<Allocation>)>,
        has_failed: bool,
        node: &NodeState,
        context: &mut Context,
    ) {
        let first_offset = reads[0].0.offset();
        let read_record = |(index, (job, buffer)): (usize, (ReadJob, Option<Allocation>))| {
            let payload = self.content.records[&(first_offset + (index * SECTOR_BYTES) as u64)];
            assert_eq!(
                Checksum::compute(job.name().key, &payload),
                job.checksum(),
                "the record was overwritten"
            );
            let result = match buffer {
                None => Err(ReadFailure::Overloaded),
                Some(_) if has_failed => Err(ReadFailure::DriveFailed),
                Some(mut buffer) => {
                    buffer.write(0, &payload);
                    Ok(buffer)
                }
            };
            context.checker.counters.disk_read_count += u64::from(result.is_ok());
            (job, result)
        };
        let completion = ReadCompletion::new(&self.tier, reads.into_iter().enumerate().map(read_record));
        node.complete_disk_reads(completion, context.network.read_clock(self.host));
    }

    fn finish_write(
        &mut self,
        (mut job, payloads): (WriteJob, Vec<Option<Payload>>),
        has_failed: bool,
        node: &NodeState,
        context: &mut Context,
    ) {
        let now = context.network.read_clock(self.host);
        for (record, payload) in job.records_mut().iter_mut().zip(payloads) {
            let payload = match &record.source {
                RecordSource::Drive { offset } => Some(self.content.records[offset]),
                RecordSource::Memory { namespace, key, .. } => {
                    // A block that leaves memory before its write has ended is absent until then.
                    if node.get_store().and_then(|store| store.get(namespace, key, now)).is_none() {
                        context.checker.blocks_lost_at = context.network.now;
                    }
                    payload
                }
            };
            if let Some(payload) = payload {
                self.content.records.insert(record.offset(), payload);
                record.outcome = if has_failed { WriteOutcome::Failed } else { WriteOutcome::Written };
            }
        }
        self.tier.lock().finish_write(job, now);
    }

    /// A reader can miss a moving block if one of its two copies is lost. A lookup also misses one on an unhealthy drive.
    fn record_losses(&mut self, context: &mut Context) {
        let tier = self.tier.lock();
        let counters = tier.get_counters();
        let lost_count = counters.refused_blocks
            + counters.dropped_blocks
            + counters.evicted_blocks
            + counters.read_errors
            + counters.write_errors;
        if std::mem::replace(&mut self.lost_block_count, lost_count) != lost_count
            || tier.get_drive_health(0) != DriveHealth::Healthy
        {
            context.checker.blocks_lost_at = context.network.now;
        }
    }
}
