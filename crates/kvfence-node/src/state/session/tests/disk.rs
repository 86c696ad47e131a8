//! Sessions of a node whose drive does a job only when the test says so.

use std::collections::BTreeMap;

use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{ReserveOutcome, UnreadCause, WAITING_INTERVAL};
use kvfence_disk::block::BlockName;
use kvfence_disk::completion::ReadCompletion;
use kvfence_disk::layout::DriveLayout;
use kvfence_disk::shared_state::SharedState;
use kvfence_disk::state::{
    Config, DiskState, ReadJob, ReadStep, RecordSource, STALL_TIMEOUT, WriteOutcome, WriteStep,
};

use super::*;

const BLOCK_BYTES: usize = 256 << 10;
const MEMORY_BLOCKS: u64 = 16;
const SECOND: Duration = Duration::from_secs(1);

struct Fixture {
    node: Arc<NodeState>,
    disk: Arc<SharedState>,
    session: NodeSession,
    /// The drive's content, by offset.
    records: BTreeMap<u64, Vec<u8>>,
    now: Timestamp,
}

fn create_disk_batch(numbers: impl IntoIterator<Item = u64>) -> Batch {
    let (namespace, keys) =
        (create_namespace("acme", BLOCK_BYTES), numbers.into_iter().map(create_key).collect());
    Batch { namespace, keys, timeout: 60 * SECOND, ..create_batch() }
}

fn create_age_policies(max_age: Duration) -> Policies {
    let mut policies = Policies::default();
    policies.max_ages.default = Some(max_age);
    policies
}

impl Fixture {
    /// Blocks 0 to 7 are only on the drive, and blocks 100 and 101 are in memory.
    fn new() -> Self {
        let mut config = Config::new(vec![DriveLayout::from_size(64 << 20)], 1 << 30, 1);
        config.set_write_limit(1 << 30);
        let key_memory = Box::new(vec![0; config.count_key_bytes()]);
        let disk: Arc<SharedState> = DiskState::new(config, key_memory, Timestamp::ZERO).unwrap().into();
        let context =
            create_context(MEMORY_BLOCKS as usize * BLOCK_BYTES, Policies::default()).with_disk(disk.clone());
        let VirtualThread { session, .. } = VirtualThread::with_node(NodeState::new(context, 1, None));
        let mut fixture = Self {
            node: session.node.clone(),
            disk,
            session,
            records: BTreeMap::new(),
            now: Timestamp::ZERO,
        };
        (0..8).for_each(|number| fixture.put_block(number));
        fixture.run_writes();
        fixture.evict_all();
        (100..102).for_each(|number| fixture.put_block(number));
        fixture.run_writes();
        fixture
    }

    fn evict_all(&self) {
        let mut policies = Policies::default();
        policies.quotas.default = Some(0);
        self.node.store_context().set_policies(policies);
        self.node.get_store().unwrap().run_maintenance(self.now);
        self.node.store_context().set_policies(Policies::default());
    }

    fn put_block(&self, number: u64) {
        let (key, bytes) = (create_key(number), generate_content(number, BLOCK_BYTES));
        let mut reservation = self
            .node
            .get_store()
            .unwrap()
            .reserve(&create_namespace("acme", BLOCK_BYTES), &key, self.now)
            .unwrap();
        reservation.write(&bytes);
        reservation.commit(Checksum::compute(&key, &bytes), self.now);
    }

    fn run_writes(&mut self) {
        loop {
            let step = self.disk.lock().poll_write(0, self.now);
            let mut job = match step {
                WriteStep::Write(job) => job,
                WriteStep::Yield => continue,
                WriteStep::Idle => return,
            };
            for record in job.records_mut() {
                let RecordSource::Memory { namespace, key, commit_id } = &record.source else {
                    unreachable!()
                };
                let block = self
                    .node
                    .get_store()
                    .unwrap()
                    .pin_block(BlockName { namespace, key }, *commit_id, self.now)
                    .unwrap();
                self.records
                    .insert(record.offset(), block.memory().iter_slices().collect::<Vec<_>>().concat());
                record.outcome = WriteOutcome::Written;
            }
            self.disk.lock().finish_write(job, self.now);
        }
    }

    fn begin_read(&self) -> Option<ReadJob> {
        let ReadStep::Read(job) = self.disk.lock().poll_read(0, self.now) else { return None };
        Some(job)
    }

    fn finish_read(&self, job: ReadJob) {
        let mut buffer = self.node.get_store().unwrap().allocate_read_buffer(job.name()).unwrap();
        buffer.write(0, &self.records[&job.offset()]);
        self.node.complete_disk_reads(ReadCompletion::new(&self.disk, [(job, Ok(buffer))]), self.now);
    }

    fn send_request(&mut self, request_id: u64, message: Request) -> Option<Reply> {
        match self
            .session
            .handle_request(Frame { request_id, message, payload_bytes: 0 }, Duration::ZERO, self.now)
            .unwrap()
        {
            Action::Respond(response) => Some(response.reply),
            _ => None,
        }
    }

    fn send_get(&mut self, request_id: u64, numbers: impl IntoIterator<Item = u64>) {
        let get = Request::Get {
            batch: create_disk_batch(numbers),
            max_wait: Duration::MAX,
            is_probed: false,
            redirection: Redirection::Forbidden,
        };
        let Some(Reply::Admitted { admissions, .. }) = self.send_request(request_id, get) else {
            panic!("the get is rejected")
        };
        assert!(admissions.iter().all(|&admission| admission == Admission::Queued), "{admissions:?}");
    }

    /// Returns the request id and index of each hit, whose checksum it verifies, and the other replies.
    fn take_replies(&mut self) -> (Vec<(u64, u32)>, Vec<Reply>) {
        let (mut hits, mut replies) = (Vec::new(), Vec::new());
        self.session.poll_disk(self.now, |_, response| replies.push(response.reply));
        while self.session.begin_write(self.now, |frame| match (frame.response.reply, frame.payload) {
            (Reply::Block { index, key, commit, .. }, Some(Payload::Block(block, _))) => {
                assert_eq!(
                    Checksum::compute(&key, &block.memory().iter_slices().collect::<Vec<_>>().concat()),
                    commit.checksum
                );
                hits.push((frame.request_id, index));
            }
            (Reply::Chunk, _) => {}
            (reply, _) => replies.push(reply),
        }) {
            self.session.finish_write(self.now, Delivery::default);
        }
        (hits, replies)
    }

    fn probe_block(
        &mut self,
        number: u64,
        purpose: Purpose,
    ) -> (Option<kvfence_core::message::Commit>, bool) {
        let Some(Reply::Probed { commits, disk, .. }) =
            self.send_request(99, Request::Probe { batch: create_disk_batch([number]), purpose })
        else {
            panic!("the probe is rejected")
        };
        (commits[0], disk.is_on_disk == [true])
    }

    fn reserve_block(&mut self, number: u64) -> ReserveOutcome {
        let request = Request::Reserve(create_reserve_request(&create_disk_batch([number]), None, 1));
        let Some(Reply::Reserved { outcomes, .. }) = self.send_request(99, request) else {
            panic!("the reserve is rejected")
        };
        outcomes[0]
    }

    /// Leaves a read of block 7 in flight until the drive counts as stalled.
    fn stall_drive(&mut self) -> ReadJob {
        self.send_get(50, [7]);
        let job = self.begin_read().unwrap();
        self.now += STALL_TIMEOUT;
        self.node.run_disk_maintenance(self.now);
        assert_eq!(
            self.take_replies(),
            (vec![], vec![Reply::Unread { index: 0, cause: UnreadCause::DiskFailed }])
        );
        job
    }
}

#[test]
fn copy_keeps_its_commit_on_the_way_through_the_drive() {
    let mut fixture = Fixture::new();
    let (commit, is_on_disk) = fixture.probe_block(100, Purpose::Recheck);
    assert!(commit.is_some() && !is_on_disk);
    fixture.evict_all();
    assert_eq!(fixture.probe_block(100, Purpose::Recheck), (commit, true));
    assert!(fixture.probe_block(100, Purpose::Lookup).0.is_some() && fixture.begin_read().is_none());
    assert_eq!(fixture.reserve_block(100), ReserveOutcome::AlreadyPresent);
    fixture.send_get(1, [100]);
    fixture.finish_read(fixture.begin_read().unwrap());
    assert_eq!(fixture.probe_block(100, Purpose::Recheck), (commit, false));
    assert_eq!(fixture.take_replies(), (vec![(1, 0)], vec![]));
}

#[test]
fn t3_held_read_is_no_hit_after_a_purge_an_expiry_or_the_end_of_the_lease_or_the_epoch() {
    type Event = fn(&NodeState);
    let cases: [(Event, Reply); 4] = [
        (
            |node| _ = node.apply_purge(PurgePosition::default(), &create_purge_scope("acme")),
            Reply::Missing { index: 0 },
        ),
        (
            |node| _ = node.store_context().set_policies(create_age_policies(SECOND)),
            Reply::Missing { index: 0 },
        ),
        (|node| node.set_lease(None), Reply::Rejected(Rejection::NoLease)),
        (
            |node| {
                node.end_epoch(Timestamp::ZERO).unwrap().close();
                let epoch = Epoch { revision: 2, ..EPOCH };
                node.begin_epoch(epoch, Arc::default());
                node.set_lease(Some(Lease { epoch, expires_at: Timestamp::ZERO + 60 * SECOND }));
            },
            Reply::Rejected(Rejection::EpochMismatch),
        ),
    ];
    for (apply_event, expected) in cases {
        for is_after_read in [false, true] {
            let mut fixture = Fixture::new();
            fixture.send_get(1, [0]);
            let mut job = fixture.begin_read();
            fixture.now += SECOND;
            job.take_if(|_| is_after_read).into_iter().for_each(|job| fixture.finish_read(job));
            apply_event(&fixture.node);
            job.into_iter().for_each(|job| fixture.finish_read(job));
            assert_eq!(fixture.take_replies(), (vec![], vec![expected.clone()]));
            let copy = fixture.node.get_store().unwrap().probe(
                &create_namespace("acme", BLOCK_BYTES),
                &create_key(0),
                Purpose::Recheck,
                fixture.now,
            );
            assert_eq!(copy.is_some(), expected == Reply::Rejected(Rejection::NoLease));
        }
    }
}

#[test]
fn t8_hung_drive_delays_no_block_in_memory_and_no_store() {
    let mut fixture = Fixture::new();
    fixture.send_get(1, [100, 0, 101]);
    let _hung_job = fixture.begin_read().unwrap();
    assert_eq!(fixture.take_replies(), (vec![(1, 0), (1, 2)], vec![]));
    for _ in 0..3 {
        assert_eq!(fixture.session.get_disk_poll_time(), Some(fixture.now + WAITING_INTERVAL));
        fixture.now += WAITING_INTERVAL;
        assert_eq!(fixture.take_replies(), (vec![], vec![Reply::Waiting]));
    }
    fixture.now += STALL_TIMEOUT;
    fixture.node.run_disk_maintenance(fixture.now);
    assert_eq!(fixture.take_replies().1, [Reply::Unread { index: 1, cause: UnreadCause::DiskFailed }]);
    assert_eq!(fixture.session.get_disk_poll_time(), None);
    assert_eq!(
        [Purpose::Lookup, Purpose::Recheck].map(|purpose| fixture.probe_block(1, purpose).0.is_some()),
        [false, true]
    );
    (200..200 + 10 * MEMORY_BLOCKS).for_each(|number| fixture.put_block(number));
}

#[test]
fn burst_reads_each_block_once_and_first_blocks_first() {
    let mut fixture = Fixture::new();
    for (request_id, numbers) in [(1, 0..4), (2, 0..4), (3, 4..7), (4, 7..8)] {
        fixture.send_get(request_id, numbers);
    }
    for request_id in [1, 3] {
        fixture.send_request(0, Request::Cancel { request_id });
    }
    let mut keys = Vec::new();
    while let Some(job) = fixture.begin_read() {
        keys.push(*job.name().key);
        fixture.finish_read(job);
    }
    assert_eq!(keys, [0, 7, 1, 2, 3].map(create_key));
    assert_eq!(fixture.take_replies(), (vec![(2, 0), (2, 1), (2, 2), (2, 3), (4, 0)], vec![]));
    assert_eq!(fixture.session.transfers.memory_bytes().load(std::sync::atomic::Ordering::Relaxed), 0);
}

#[test]
fn later_duplicate_finds_the_blocks_of_a_running_burst_in_memory() {
    let mut fixture = Fixture::new();
    let used_numbers = 200..200 + MEMORY_BLOCKS - 3;
    fixture.evict_all();
    used_numbers.clone().for_each(|number| fixture.put_block(number));
    // The policy learns that these blocks are reused, and that new ones are not.
    for number in 300..300 + 8 * MEMORY_BLOCKS {
        fixture.run_writes();
        used_numbers.clone().for_each(|number| _ = fixture.probe_block(number, Purpose::Restore));
        fixture.put_block(number);
    }
    fixture.run_writes();
    fixture.send_get(1, 0..8);
    for index in 0..6 {
        fixture.finish_read(fixture.begin_read().unwrap());
        assert_eq!(fixture.take_replies().0, [(1, index)]);
    }
    fixture.send_get(2, 0..6);
    assert_eq!(fixture.take_replies().0.len(), 6);
}

#[test]
fn reads_follow_the_positions_in_the_prompt_across_gets() {
    let mut fixture = Fixture::new();
    let store = fixture.node.get_store().unwrap();
    for (first_number, first_position) in [(200, 0), (202, 8)] {
        let batch = create_disk_batch(first_number..first_number + 2);
        let request = create_reserve_request(&batch, Some(first_position), 1);
        let run = store.reserve_run(&request, fixture.now, || true).unwrap();
        for (number, result) in (first_number..).zip(run.results) {
            let (mut reservation, bytes) = (result.unwrap(), generate_content(number, BLOCK_BYTES));
            reservation.write(&bytes);
            reservation.commit(Checksum::compute(&create_key(number), &bytes), fixture.now);
        }
    }
    fixture.run_writes();
    fixture.evict_all();
    fixture.send_get(1, 202..204);
    fixture.send_get(2, 200..202);
    let keys = Vec::from_iter(std::iter::from_fn(|| fixture.begin_read()).map(|job| *job.name().key));
    assert_eq!(keys, [200, 201, 202, 203].map(create_key));
}

#[test]
fn deadline_and_the_end_of_the_connection_cancel_queued_reads() {
    let mut fixture = Fixture::new();
    fixture.send_get(1, [0]);
    fixture.now += 60 * SECOND;
    assert_eq!(fixture.take_replies().1, [Reply::Unread { index: 0, cause: UnreadCause::Overloaded }]);
    fixture.send_get(2, [1]);
    fixture.session.close(fixture.now);
    assert!(!fixture.disk.lock().has_read_work(0));
}

#[test]
fn block_that_is_evicted_while_it_is_queued_comes_from_the_drive() {
    let mut fixture = Fixture::new();
    fixture.send_get(1, [100]);
    fixture.evict_all();
    assert_eq!(fixture.take_replies(), (vec![], vec![]));
    fixture.finish_read(fixture.begin_read().unwrap());
    assert_eq!(fixture.take_replies(), (vec![(1, 0)], vec![]));
}

#[test]
fn put_beside_an_unreadable_record_inherits_its_age() {
    let mut fixture = Fixture::new();
    fixture.node.store_context().set_policies(create_age_policies(2 * STALL_TIMEOUT));
    let _hung_job = fixture.stall_drive();
    let ages = fixture.send_request(1, Request::GetAges(create_disk_batch([0])));
    assert_eq!(ages, Some(Reply::Ages(vec![Some(STALL_TIMEOUT)])));
    fixture.put_block(0);
    assert!(matches!(fixture.probe_block(0, Purpose::Lookup), (Some(_), false)));
    fixture.now += STALL_TIMEOUT;
    assert_eq!(fixture.probe_block(0, Purpose::Recheck).0, None);
    fixture.node.run_disk_maintenance(fixture.now);
    assert_eq!(fixture.disk.lock().count_entries(), 0);
}

#[test]
fn reads_keep_the_memory_quota_and_hits_do_not_rewrite_blocks_beyond_the_disk_quota() {
    let (mut fixture, mut policies) = (Fixture::new(), Policies::default());
    policies.quotas.default = Some(3 * BLOCK_BYTES as u64);
    fixture.node.store_context().set_policies(policies.clone());
    for number in 0..8 {
        fixture.send_get(1, [number]);
        fixture.finish_read(fixture.begin_read().unwrap());
        assert_eq!(
            (fixture.take_replies().0.len(), fixture.node.get_store().unwrap().get_usage().block_count),
            (1, 3)
        );
    }
    (policies.quotas.default, policies.disk_quotas.default) = (None, Some(2 * BLOCK_BYTES as u64));
    fixture.node.store_context().set_policies(policies);
    fixture.node.run_disk_maintenance(fixture.now);
    for number in 200..203 {
        fixture.now += SECOND;
        fixture.put_block(number);
        fixture.run_writes();
    }
    assert!(fixture.probe_block(200, Purpose::Restore).0.is_some());
    let disk = fixture.disk.lock();
    assert_eq!((disk.count_entries(), disk.has_write_work(0)), (2, false));
}

#[test]
fn eviction_spares_unwritten_blocks_only_while_the_drive_keeps_up() {
    let mut fixture = Fixture::new();
    for number in 200..200 + MEMORY_BLOCKS {
        fixture.put_block(number);
        fixture.run_writes();
        (0..8).for_each(|_| _ = fixture.probe_block(number, Purpose::Restore));
    }
    // Moved blocks do not advance the eviction policy's clock, so no age protects them.
    let store = fixture.node.get_store().unwrap();
    let move_block = |number| {
        let (key, bytes) = (create_key(number), generate_content(number, BLOCK_BYTES));
        let name = (&create_namespace("acme", BLOCK_BYTES), &key);
        let reservation =
            store.reserve_moved(name, (Default::default(), true), Timestamp::ZERO, Timestamp::ZERO);
        reservation.map(|mut reservation| {
            reservation.write(&bytes);
            reservation.commit(Checksum::compute(&key, &bytes), Timestamp::ZERO)
        })
    };
    assert_eq!((300..310).take_while(|&number| move_block(number).is_ok()).count() as u64, MEMORY_BLOCKS / 4);
    assert_eq!(fixture.disk.lock().get_counters().dropped_blocks, 0);
    (400..400 + 4 * MEMORY_BLOCKS).for_each(|number| fixture.put_block(number));
    assert!(fixture.disk.lock().get_counters().dropped_blocks >= 3 * MEMORY_BLOCKS);
}
