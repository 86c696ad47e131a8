//! Random calls and faults, checked against a model of the store and of each drive's sectors.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::prelude::*;

use super::*;
use crate::layout::compute_record_bytes;
use crate::state::log::Stream;

const TENANTS: [&str; 3] = ["a", "b", "c"];
const QUOTA_BYTES: u64 = 12 * BLOCK_BYTES;

/// The number of the secret that encrypted a sector, and the sector's index in its record.
type Sector = (u64, usize);

/// A job in flight, with its drive and the sectors that it reads and writes.
struct InFlight<T> {
    job: T,
    drive_index: usize,
    ranges: Vec<Range<usize>>,
}

struct Model {
    fixture: Fixture,
    rng: StdRng,
    fault_rate: f64,
    has_confirmations: bool,
    sectors: Vec<Vec<Sector>>,
    /// The only commit that each name may hit, by tenant and key.
    blocks: BTreeMap<(usize, u64), Block>,
    /// The commit of each secret, by the secret's number.
    secret_commits: Vec<CommitId>,
    /// The secrets whose records a fault has touched.
    damaged_secrets: BTreeSet<u64>,
    waiters: BTreeMap<WaiterId, Block>,
    reads: Vec<InFlight<ReadJob>>,
    writes: Vec<InFlight<WriteJob>>,
    expired_through: i64,
    commit_count: u64,
    hit_count: u64,
}

fn locate_sectors(offset: u64, byte_count: usize) -> Range<usize> {
    offset as usize / SECTOR_BYTES..(offset as usize + byte_count) / SECTOR_BYTES
}

fn decode_secret_number(key: &[u8]) -> u64 {
    u64::from_le_bytes(key[..8].try_into().unwrap())
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let create_layout = |_| create_config(rng.random_range(3..14), rng.random_range(3..12)).drives[0];
        let config = Config {
            restart_timeout: DEFAULT_RESTART_TIMEOUT,
            first_fill_bytes: 0,
            max_burst_bytes_when_full: u64::MAX,
            drives: (0..1 + seed % 2).map(create_layout).collect(),
            index_bytes: rng.random_range(17_000..60_000),
            write_bytes_per_second: rng.random_range(10..400) * BLOCK_BYTES,
            write_burst_bytes: 64 * BLOCK_BYTES,
            read_buffer_bytes: rng.random_range(0..16) * BLOCK_BYTES,
            seed,
        };
        Self {
            sectors: config
                .drives
                .iter()
                .map(|drive| vec![(0, 0); drive.count_bytes() as usize / SECTOR_BYTES])
                .collect(),
            fixture: Fixture::new(config),
            fault_rate: *[0.0, 0.02, 0.5].choose(&mut rng).unwrap(),
            has_confirmations: false,
            rng,
            blocks: BTreeMap::new(),
            secret_commits: vec![CommitId(0)],
            damaged_secrets: BTreeSet::new(),
            waiters: BTreeMap::new(),
            reads: Vec::new(),
            writes: Vec::new(),
            expired_through: -1,
            commit_count: 0,
            hit_count: 0,
        }
    }

    fn get_limits(&self, tenant: &str) -> TenantLimits {
        TenantLimits {
            expired_through: Some(AgeOrigin(self.expired_through)),
            quota_bytes: (tenant == "c").then_some(QUOTA_BYTES),
        }
    }

    /// Returns the block's commit, if it is neither purged, replaced nor expired.
    fn find_valid(&self, name: BlockName) -> Option<BlockInfo> {
        let info = self.blocks.values().find(|block| block.name() == name)?.info;
        (info.age_origin.0 > self.expired_through).then_some(info)
    }

    fn run_step(&mut self) {
        let id = (
            self.rng.random_range(0..TENANTS.len()),
            self.rng.random_range(0..6u64).pow(2) + self.rng.random_range(0..3),
        );
        let mut block = Block::new(TENANTS[id.0], id.1);
        (block.namespace.model_version, block.namespace.block_bytes) =
            [("v1".into(), 100), ("v2".into(), 9000)][id.1 as usize % 2].clone();
        let drive_index = self.rng.random_range(0..self.sectors.len());
        self.fixture.advance_time(Duration::from_millis(if self.rng.random_bool(0.001) {
            31_000
        } else {
            3
        }));
        match self.rng.random_range(0..1000) {
            0..130 => self.offer_block(id, block),
            130..330 => self.start_write(drive_index),
            330..530 => self.finish_write(),
            530..700 => self.request_read(block),
            700..820 => self.start_read(drive_index),
            820..940 => self.finish_read(),
            940..955 => self.fixture.state.cancel_write(block.name()),
            955..965 => {
                let waiter = WaiterId(self.fixture.waiter_count.saturating_sub(self.rng.random_range(0..4)));
                assert_eq!(self.fixture.state.cancel_read(waiter), self.waiters.remove(&waiter).is_some());
            }
            965..975 => {
                let age_origin = AgeOrigin(self.commit_count as i64 - self.rng.random_range(0..100));
                self.fixture.state.raise_age(block.name(), age_origin);
                self.blocks
                    .entry(id)
                    .and_modify(|block| block.info.age_origin = block.info.age_origin.min(age_origin));
            }
            975..980 => {
                let Namespace { tenant, model_version, .. } = &block.namespace;
                let version = self.rng.random_bool(0.5).then_some(&**model_version);
                self.fixture.state.purge(tenant, version);
                self.blocks.retain(|_, Block { namespace, .. }| {
                    namespace.tenant != *tenant
                        || version.is_some_and(|version| version != &*namespace.model_version)
                });
            }
            980..985 => self.expired_through = self.expired_through.max(self.commit_count as i64 - 60),
            985..990 if self.rng.random_bool(self.fault_rate) => {
                let sector = self.sectors[drive_index].choose_mut(&mut self.rng).unwrap();
                self.damaged_secrets.insert(std::mem::take(sector).0);
            }
            _ => self.run_maintenance(),
        }
        if self.has_confirmations {
            self.confirm_block();
        }
        let (state, config) = (&self.fixture.state, self.fixture.state.get_config());
        assert!(
            state.count_index_bytes() <= config.index_bytes
                && state.index.get_usage("c").record_bytes <= QUOTA_BYTES
        );
        let allowed_bytes = self.fixture.now.duration_since(Timestamp::ZERO).as_secs_f64()
            * config.write_bytes_per_second as f64;
        assert!(
            state.counters.written_bytes + state.counters.copied_bytes
                <= config.write_burst_bytes + allowed_bytes as u64
        );
    }

    /// Changes a random entry's confirmation, and checks the count of the sole copies.
    fn confirm_block(&mut self) {
        let state = &mut self.fixture.state;
        let ids = state.list_blocks(0..state.count_slots()).map(|block| block.id);
        if let Some(id) = ids.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.1)) {
            let confirmations = [Confirmation::None, Confirmation::Held, Confirmation::Written];
            state.set_confirmation(id, *confirmations.choose(&mut self.rng).unwrap());
        }
        let (state, limits) = (&self.fixture.state, self.get_limits(""));
        let sole_copies = state.list_blocks(0..state.count_slots()).filter(|block| {
            block.is_evicted
                && block.confirmation == Confirmation::None
                && !limits.is_expired(block.info.age_origin)
        });
        assert_eq!(state.count_sole_copies(|_| limits), sole_copies.count() as u64);
    }

    fn offer_block(&mut self, id: (usize, u64), mut block: Block) {
        self.commit_count += 1;
        let previous = self.blocks.get(&id).filter(|_| self.rng.random_bool(0.6));
        let cause = if previous.is_some() { WriteCause::Reuse } else { WriteCause::Commit };
        block.info = previous.map_or(Block::new("", self.commit_count).info, |previous| previous.info);
        let limits = self.get_limits(&block.namespace.tenant);
        self.fixture.state.offer(block.name(), block.info, cause, limits, self.fixture.now);
        self.blocks.insert(id, block);
    }

    fn start_write(&mut self, drive_index: usize) {
        let Some(mut job) = self.fixture.start_write(drive_index) else { return };
        let mut ranges = Vec::new();
        for record in job.records_mut() {
            let target = locate_sectors(record.offset(), record.record_bytes);
            let reads = self.reads.iter().map(|read| (read.drive_index, &read.ranges));
            let in_flight = reads.chain(self.writes.iter().map(|write| (write.drive_index, &write.ranges)));
            for range in in_flight.filter(|&(index, _)| index == drive_index).flat_map(|(_, ranges)| ranges) {
                assert!(
                    range.end <= target.start || target.end <= range.start,
                    "a write overlaps I/O in flight"
                );
            }
            ranges.push(target);
            if let RecordSource::Drive { offset } = record.source {
                ranges.push(locate_sectors(offset, record.record_bytes));
            }
        }
        self.writes.push(InFlight { job, drive_index, ranges });
    }

    /// Jobs finish in any order. A fault is an error, or an acknowledged write that is torn or lost.
    fn finish_write(&mut self) {
        let Some(index) = (0..self.writes.len()).choose(&mut self.rng) else { return };
        let InFlight { mut job, drive_index, .. } = self.writes.swap_remove(index);
        for record in job.records_mut() {
            let target = locate_sectors(record.offset(), record.record_bytes);
            let mut content: Vec<Sector> = match record.source {
                RecordSource::Drive { offset } => {
                    self.sectors[drive_index][locate_sectors(offset, record.record_bytes)].into()
                }
                RecordSource::Memory { commit_id, .. } => {
                    let (number, mut secret) = (self.secret_commits.len() as u64, RecordSecret::default());
                    secret.key[..8].copy_from_slice(&number.to_le_bytes());
                    self.secret_commits.push(commit_id);
                    if self.rng.random_bool(0.05) || !self.fixture.state.store_secret(record, secret) {
                        continue;
                    }
                    (0..target.len()).map(|index| (number, index)).collect()
                }
            };
            record.outcome = WriteOutcome::Written;
            if self.rng.random_bool(self.fault_rate) {
                record.outcome =
                    *[WriteOutcome::Written, WriteOutcome::Failed].choose(&mut self.rng).unwrap();
                let lost = content.split_off(self.rng.random_range(0..content.len()));
                self.damaged_secrets.extend(
                    lost.iter().filter(|_| record.outcome == WriteOutcome::Written).map(|sector| sector.0),
                );
            }
            self.sectors[drive_index][target][..content.len()].copy_from_slice(&content);
        }
        self.fixture.state.finish_write(job, self.fixture.now);
    }

    fn request_read(&mut self, block: Block) {
        let limits = self.get_limits(&block.namespace.tenant);
        if let Some(probe) = self.fixture.state.probe(block.name(), limits) {
            assert_eq!(Some(probe.info), self.find_valid(block.name()));
        }
        self.fixture.state.record_use(block.name(), false);
        if let Ok(waiter) = self.fixture.request_read(&block, self.rng.random_range(0..4)) {
            self.waiters.insert(waiter, block);
        }
    }

    fn end_waiters(&mut self, waiters: Vec<WaiterId>) -> Vec<Block> {
        waiters.iter().map(|waiter| self.waiters.remove(waiter).expect("a waiter ends once")).collect()
    }

    fn start_read(&mut self, drive_index: usize) {
        match self.fixture.state.poll_read(drive_index, self.fixture.now) {
            ReadStep::Read(job) => {
                let (mut offset, record_bytes) =
                    (None, compute_record_bytes(job.name().namespace.block_bytes));
                for job in self.fixture.state.extend_read(job, self.fixture.now) {
                    let expected_offset = offset.replace(job.offset() + record_bytes as u64);
                    assert!(expected_offset.is_none_or(|offset| offset == job.offset()), "a batch has a gap");
                    let range = locate_sectors(job.offset(), record_bytes);
                    self.reads.push(InFlight { job, drive_index, ranges: [range].into() });
                }
            }
            ReadStep::NotFound(waiters) => _ = self.end_waiters(waiters),
            ReadStep::Idle => {}
        }
    }

    fn finish_read(&mut self) {
        let Some(index) = (0..self.reads.len()).choose(&mut self.rng) else { return };
        let InFlight { job, drive_index, ranges } = self.reads.swap_remove(index);
        let secret_number =
            self.fixture.state.load_secret(&job).map(|secret| decode_secret_number(&*secret.key));
        let content = &self.sectors[drive_index][ranges[0].clone()];
        let outcome = match secret_number {
            _ if self.rng.random_bool(self.fault_rate) => Err(ReadFailure::DriveFailed),
            None => Err(ReadFailure::NotFound),
            Some(number) if content.iter().enumerate().all(|(index, &sector)| sector == (number, index)) => {
                Ok(())
            }
            Some(number) => {
                assert!(self.damaged_secrets.contains(&number), "a record was lost without a fault");
                Err(ReadFailure::DriveFailed)
            }
        };
        let (namespace, key) = (job.name().namespace.clone(), *job.name().key);
        let name = BlockName { namespace: &namespace, key: &key };
        let finished = self.fixture.state.finish_read(
            job,
            outcome,
            self.get_limits(&namespace.tenant),
            self.fixture.now,
        );
        assert!(self.end_waiters(finished.waiters).iter().all(|block| block.name() == name));
        assert_eq!(finished.result.ok(), self.find_valid(name).filter(|_| outcome.is_ok()));
        if let Ok(info) = finished.result {
            assert_eq!(self.secret_commits[secret_number.unwrap() as usize], info.commit_id);
            self.hit_count += 1;
        }
    }

    fn run_maintenance(&mut self) {
        let waiters = self.fixture.state.check_health(self.fixture.now);
        self.end_waiters(waiters);
        self.fixture.run_maintenance(self.get_limits(""));
        for secret in self.fixture.list_secrets() {
            let commit_id = self.secret_commits[decode_secret_number(secret) as usize];
            let block = self.blocks.values().find(|block| block.info.commit_id == commit_id);
            assert!(
                block.is_some_and(|block| block.info.age_origin.0 > self.expired_through),
                "a key was not erased"
            );
        }
    }

    /// Without further faults or calls, every request ends, every queue empties, and a purge frees everything.
    fn check_quiescence(&mut self, stream_count: usize) {
        self.fault_rate = 0.0;
        for round in 0..1000 {
            self.finish_write();
            self.finish_read();
            self.start_write(round % self.sectors.len());
            self.start_read(round % self.sectors.len());
            if round % 100 == 99 {
                self.fixture.advance_time(RETRY_DELAY);
                self.run_maintenance();
            }
        }
        assert!(self.waiters.is_empty() && self.reads.is_empty() && self.writes.is_empty());
        assert!(self.fixture.state.drives.iter().all(|drive| drive.write_queue.length == 0));
        TENANTS.iter().for_each(|tenant| _ = self.fixture.state.purge(tenant, None));
        self.run_maintenance();
        assert_eq!(self.fixture.state.count_index_bytes(), 0);
        assert!(
            self.fixture.state.drives.iter().all(|drive| drive.log.count_used_segments() <= stream_count)
        );
    }
}

/// `KVFENCE_DISK_SEEDS` sets the number of seeds.
#[test]
fn random_calls_and_faults_match_the_model() {
    let seed_count = std::env::var("KVFENCE_DISK_SEEDS").map_or(120, |text| text.parse().unwrap());
    let mut totals = [0; 8];
    for (seed, stream_count) in (0..seed_count).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let run_seed = || {
            let mut model = Model::new(seed);
            for step in 0..5000 {
                // These drives are too small for retention to select the long stream by itself.
                if stream_count == 2 {
                    model
                        .fixture
                        .state
                        .retention
                        .set_stream(TENANTS[step / 500 % TENANTS.len()], Stream::Long);
                }
                model.run_step();
            }
            model.check_quiescence(stream_count);
            (model.hit_count, model.fixture.state.get_counters())
        };
        let (hit_count, counters) = std::panic::catch_unwind(run_seed)
            .unwrap_or_else(|_| panic!("seed {seed} failed with {stream_count} streams"));
        let Counters { copied_bytes, shared_reads, evicted_blocks, quota_evictions, expired_blocks, .. } =
            counters;
        let counts = [
            hit_count,
            copied_bytes / BLOCK_BYTES,
            shared_reads,
            evicted_blocks,
            quota_evictions,
            expired_blocks,
            counters.read_errors,
            counters.write_errors,
        ];
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
    println!("{totals:?}");
    assert!(
        totals.iter().all(|&total| total >= 2 * seed_count),
        "the test rarely reaches a mechanism: {totals:?}"
    );
}

#[test]
fn random_confirmations_match_the_model() {
    for seed in 0..20 {
        let mut model = Model { has_confirmations: true, ..Model::new(seed) };
        (0..5000).for_each(|_| model.run_step());
        model.check_quiescence(1);
    }
}
