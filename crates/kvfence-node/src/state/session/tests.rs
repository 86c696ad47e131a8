//! Drives a session on a virtual clock, as a thread with a fixed CPU time for each request.

mod disk;

use kvfence_core::checksum::Checksum;
use kvfence_core::lease::Lease;
use kvfence_core::membership::{PurgeHistory, PurgePosition};
use kvfence_core::message::Admission;
use kvfence_core::message::redirects::Redirection;
use kvfence_core::ring::{Epoch, MemberState, Ring};

use super::*;
use crate::state::handover::Drain;
use crate::state::store::Policies;
use crate::test_support::*;

const SERVICE_TIME: Duration = Duration::from_micros(200);
const REJECTION_TIME: Duration = Duration::from_micros(10);
/// The requests a second that the thread can serve.
const CAPACITY: f64 = 5000.0;

struct Outcome {
    queue_delay: Duration,
    is_served: bool,
}

struct VirtualThread {
    session: NodeSession,
    /// When the thread is free for the next request.
    free_at: Timestamp,
    next_arrival_at: Timestamp,
}

fn create_batch() -> Batch {
    let (namespace, timeout) = (create_namespace("acme", 100), Duration::from_secs(1));
    Batch { epoch: EPOCH, namespace, keys: vec![create_key(1)], context_count: 0, timeout }
}

fn create_get(is_probed: bool) -> Request {
    Request::Get {
        batch: create_batch(),
        max_wait: Duration::MAX,
        is_probed,
        redirection: Redirection::Forbidden,
    }
}

fn create_probe(purpose: Purpose) -> Request {
    Request::Probe { batch: create_batch(), purpose }
}

fn create_reserve() -> Request {
    Request::Reserve(create_reserve_request(&create_batch(), None, 1))
}

impl VirtualThread {
    fn new() -> Self {
        Self::with_link_rate(None)
    }

    fn with_link_rate(bytes_per_second: Option<f64>) -> Self {
        Self::with_node(NodeState::new(create_context(2 * MIB, Policies::default()), 1, bytes_per_second))
    }

    fn with_node(node: Arc<NodeState>) -> Self {
        node.begin_epoch(EPOCH, Arc::default());
        node.set_ring(create_ring(EPOCH));
        node.set_lease(Some(Lease { epoch: EPOCH, expires_at: Timestamp::ZERO + Duration::from_secs(3600) }));
        let route =
            Route { thread_index: 0, host: [10, 0, 0, 1].into(), is_same_host: false, segment_bytes: 1448 };
        let config = SessionConfig {
            has_overload_notices: true,
            claims: Claims::UNRESTRICTED,
            route,
            max_write_bytes: MIB,
            stored_block_bytes: None,
            ring_change_count: 0,
        };
        let session = NodeSession::new(node, config, Waker::noop().clone());
        Self { session, free_at: Timestamp::ZERO, next_arrival_at: Timestamp::ZERO }
    }

    fn find_rejection(&mut self, message: Request, queue_delay: Duration) -> Option<Rejection> {
        let frame = Frame { request_id: 1, message, payload_bytes: 0 };
        match self.session.handle_request(frame, queue_delay, self.free_at).unwrap() {
            Action::Respond(Response { reply: Reply::Rejected(rejection), .. }) => Some(rejection),
            _ => None,
        }
    }

    /// Offers gets at `load` times the capacity for `seconds`, and handles them in arrival order.
    fn offer_load(&mut self, load: f64, seconds: f64) -> Vec<Outcome> {
        let handle_next = |_| {
            self.free_at = self.free_at.max(self.next_arrival_at);
            let queue_delay = self.free_at.duration_since(self.next_arrival_at);
            let is_served = self.find_rejection(create_get(false), queue_delay).is_none();
            self.free_at += if is_served { SERVICE_TIME } else { REJECTION_TIME };
            self.next_arrival_at += SERVICE_TIME.div_f64(load);
            Outcome { queue_delay, is_served }
        };
        (0..(load * CAPACITY * seconds) as usize).map(handle_next).collect()
    }
}

fn find_max_delay(outcomes: &[Outcome]) -> Duration {
    outcomes.iter().map(|outcome| outcome.queue_delay).max().unwrap()
}

fn count_served(outcomes: &[Outcome]) -> usize {
    outcomes.iter().filter(|outcome| outcome.is_served).count()
}

#[test]
fn four_times_the_capacity_keeps_the_goodput_and_prompt_replies_and_then_recovers() {
    let mut thread = VirtualThread::new();
    let onset = thread.offer_load(4.0, 0.5);
    assert!(find_max_delay(&onset) < Duration::from_millis(150), "{:?}", find_max_delay(&onset));
    let settled = thread.offer_load(4.0, 5.0);
    assert!(find_max_delay(&settled) < Duration::from_millis(25), "{:?}", find_max_delay(&settled));
    assert!(count_served(&settled) as f64 >= 0.8 * CAPACITY * 5.0, "{}", count_served(&settled));

    thread.offer_load(0.8, 0.1);
    let recovered = thread.offer_load(0.8, 1.5);
    assert_eq!(count_served(&recovered), recovered.len());
    assert_eq!(thread.find_rejection(create_reserve(), Duration::from_millis(90)), None);
}

#[test]
fn pauses_and_cpu_quotas_are_waited_out() {
    for (load, pause, period_seconds) in [(0.4, 150, 1.0), (0.1, 80, 0.1), (0.001, 150, 0.2)] {
        let mut thread = VirtualThread::new();
        for _ in 0..10 {
            thread.free_at = thread.next_arrival_at + Duration::from_millis(pause);
            let outcomes = thread.offer_load(load, period_seconds);
            assert_eq!(count_served(&outcomes), outcomes.len(), "load {load}, pauses of {pause} ms");
        }
    }
}

#[test]
fn thread_that_seldom_gets_a_core_sheds_requests() {
    for period in [400, 2000].map(Duration::from_millis) {
        let mut thread = VirtualThread::new();
        for _ in 0..2 {
            thread.free_at += period;
            (0..10)
                .for_each(|index| _ = thread.find_rejection(create_get(false), period - period * index / 20));
        }
        thread.free_at += period;
        assert_eq!(
            thread.find_rejection(create_get(false), period),
            Some(Rejection::Overloaded),
            "{period:?}"
        );
    }
}

#[test]
fn few_late_requests_neither_start_nor_sustain_shedding() {
    for (overload_seconds, delay_ms) in [(0.0, 150), (0.5, 50), (0.5, 150)] {
        let mut thread = VirtualThread::new();
        thread.offer_load(4.0, overload_seconds);
        for index in 0..50 {
            thread.free_at += Duration::from_millis(150);
            let rejection = thread.find_rejection(create_get(false), Duration::from_millis(delay_ms));
            assert!(index < 20 || rejection.is_none(), "request {index} with a delay of {delay_ms} ms");
        }
    }
}

#[test]
fn late_pings_count_as_an_overload_for_membership_and_shed_no_read() {
    let (mut thread, delay) = (VirtualThread::new(), Duration::from_millis(150));
    for _ in 0..100 {
        thread.free_at += delay / 10;
        thread.find_rejection(Request::Ping { payload_bytes: 0 }, delay);
    }
    let shedder = &thread.session.node.load_shedders()[0];
    assert!(shedder.is_overloaded(thread.free_at) && !shedder.is_overloaded(thread.free_at + 10 * delay));
    assert_eq!(thread.find_rejection(create_get(false), delay), None);
}

#[test]
fn writes_are_shed_first_and_admitted_work_is_never_shed() {
    let mut thread = VirtualThread::new();
    thread.offer_load(4.0, 0.5);
    let commit = Request::Commit {
        reservation: ReservationId(1),
        checksum: Checksum::compute(&create_key(1), &[]),
        age: Duration::ZERO,
    };
    for (request, expected) in [
        (create_reserve(), [false, true, true]),
        (create_get(false), [false, false, true]),
        (create_probe(Purpose::Restore), [false, false, true]),
        (create_probe(Purpose::Lookup), [false, false, true]),
        (create_probe(Purpose::Recheck), [false; 3]),
        (Request::GetAges(create_batch()), [false; 3]),
        (create_get(true), [false; 3]),
        (commit, [false; 3]),
        (Request::Ping { payload_bytes: 0 }, [false; 3]),
        (Request::GetRing, [false; 3]),
    ] {
        let rejections =
            [1, 10, 500].map(|delay| thread.find_rejection(request.clone(), Duration::from_millis(delay)));
        assert_eq!(
            rejections,
            expected.map(|is_shed| is_shed.then_some(Rejection::Overloaded)),
            "{request:?}"
        );
    }
}

#[test]
fn a_timeout_counts_from_the_arrival_in_the_socket() {
    for request in [create_get(true), create_probe(Purpose::Restore), create_reserve()] {
        let mut thread = VirtualThread::new();
        assert_eq!(thread.find_rejection(request.clone(), Duration::from_millis(999)), None);
        assert_eq!(thread.find_rejection(request, Duration::from_secs(1)), Some(Rejection::Expired));
    }
}

#[test]
fn node_reserves_only_as_a_target_of_its_own_ring() {
    for (state, expected) in [
        (Some(MemberState::Active), None),
        (Some(MemberState::Transit), None),
        (Some(MemberState::Standby), Some(Rejection::NotTarget)),
        (None, Some(Rejection::NotTarget)),
    ] {
        let (mut thread, mut ring) = (VirtualThread::new(), Ring::clone(&create_ring(EPOCH)));
        ring.members.retain_mut(|member| state.inspect(|&state| member.state = state).is_some());
        thread.session.node.set_ring(Arc::new(ring));
        assert_eq!(thread.find_rejection(create_reserve(), Duration::ZERO), expected, "{state:?}");
        assert_eq!(thread.find_rejection(create_get(false), Duration::ZERO), None);
    }
}

#[test]
fn writer_learns_of_the_maximum_age_and_of_the_ages_of_open_reservations() {
    let mut thread = VirtualThread::new();
    let mut policies = Policies::default();
    policies.max_ages.tenants.insert("acme".into(), Duration::from_secs(60));
    thread.session.node.store_context().set_policies(policies);
    let mut call = |message, seconds| {
        let (frame, now) = (
            Frame { request_id: 1, message, payload_bytes: 0 },
            Timestamp::ZERO + Duration::from_secs(seconds),
        );
        match thread.session.handle_request(frame, Duration::ZERO, now).unwrap() {
            Action::Respond(response) => response.reply,
            action => panic!("expected a response, not {action:?}"),
        }
    };
    for (tenant, expected) in [("acme", true), ("other", false)] {
        let batch = Batch { namespace: create_namespace(tenant, 100), ..create_batch() };
        let reply = call(Request::Reserve(create_reserve_request(&batch, None, 1)), 1);
        assert!(matches!(reply, Reply::Reserved { has_max_age, .. } if has_max_age == expected), "{reply:?}");
    }
    let batch = Batch { keys: [1, 2, 1].map(create_key).into(), context_count: 1, ..create_batch() };
    assert_eq!(call(Request::GetAges(batch), 3), Reply::Ages(vec![None, Some(Duration::from_secs(2))]));
}

/// Returns a node with 100 small blocks of 400 KiB together, which take 20 s at half of the link's rate, and perhaps block 1 of
/// the tenant `large`. Its drain plans to end at 40 s.
fn start_drain(large_block_bytes: Option<usize>) -> (VirtualThread, Drain) {
    let thread = VirtualThread::with_link_rate(Some(40_960.0));
    let node = thread.session.node.clone();
    let small_blocks = (0..100).map(|number| (create_batch().namespace, create_key(number)));
    let large_block =
        large_block_bytes.map(|block_bytes| (create_namespace("large", block_bytes), create_key(1)));
    for (namespace, key) in small_blocks.chain(large_block) {
        let mut reservation = node.get_store().unwrap().reserve(&namespace, &key, Timestamp::ZERO).unwrap();
        let bytes = vec![1; namespace.block_bytes];
        reservation.write(&bytes);
        reservation.commit(Checksum::compute(&key, &bytes), Timestamp::ZERO);
    }
    let mut ring = Ring::clone(&create_ring(EPOCH));
    ring.members[0].state = MemberState::Standby;
    ring.members.extend(create_ring(Epoch { revision: 2, ..EPOCH }).members.clone());
    ring.members[1].name = "b".into();
    node.set_ring(Arc::new(ring));
    node.get_handover().unwrap().poll(Timestamp::ZERO);
    (thread, Drain::new(Duration::from_secs(50), Duration::ZERO, Timestamp::ZERO))
}

fn admit_get_during_drain(seconds: u64) -> Vec<Admission> {
    poll_drain_and_get(&mut start_drain(None), create_batch(), seconds)
}

/// Returns the admissions of a get at `seconds` into the drain.
fn poll_drain_and_get(
    (thread, drain): &mut (VirtualThread, Drain),
    batch: Batch,
    seconds: u64,
) -> Vec<Admission> {
    let now = Timestamp::ZERO + Duration::from_secs(seconds);
    thread.session.node.poll_drain_end(drain, now);
    let message = Request::Get {
        batch,
        max_wait: Duration::MAX,
        is_probed: false,
        redirection: Redirection::Forbidden,
    };
    let frame = Frame { request_id: seconds + 1, message, payload_bytes: 0 };
    let action = thread.session.handle_request(frame, Duration::ZERO, now).unwrap();
    let Action::Respond(Response { reply: Reply::Admitted { admissions, .. }, .. }) = action else {
        panic!("expected admissions, not {action:?}")
    };
    admissions
}

#[test]
fn draining_node_refuses_reads_only_while_its_moves_need_the_link() {
    for (seconds, expected) in [(19, Admission::Queued), (30, Admission::Refused), (50, Admission::Queued)] {
        assert_eq!(admit_get_during_drain(seconds), [expected], "at {seconds} s");
    }
}

#[test]
fn draining_node_plans_its_link_with_the_sizes_of_its_own_blocks() {
    let namespace = create_namespace("large", 64 << 10);
    let batch = Batch { namespace, timeout: Duration::from_secs(8), ..create_batch() };
    assert_eq!(poll_drain_and_get(&mut start_drain(Some(64 << 10)), batch, 0), [Admission::Queued]);
}

#[test]
fn late_drain_refuses_reads_only_while_its_link_is_busy() {
    let mut drain = start_drain(None);
    for (seconds, sent_bytes, expected) in
        [(41, 0, Admission::Refused), (42, 30_000, Admission::Refused), (43, 400, Admission::Queued)]
    {
        drain.0.session.node.metrics().counters.sent_bytes.inc_by(sent_bytes);
        assert_eq!(poll_drain_and_get(&mut drain, create_batch(), seconds), [expected], "at {seconds} s");
    }
}

/// The moves need 53% of the link, so it could carry the read too.
#[test]
fn draining_node_serves_reads_with_the_rest_of_its_link() {
    assert_eq!(admit_get_during_drain(21), [Admission::Queued]);
}

#[test]
fn writer_learns_of_the_last_purge_of_its_namespace_before_the_node_has_applied_it() {
    let (mut thread, mut history) = (VirtualThread::new(), PurgeHistory::default());
    let [purged_at, now] = [7, 10].map(|seconds| Timestamp::ZERO + Duration::from_secs(seconds));
    history.append_purge(PurgePosition { sequence: 1, nonce: 1 }, create_purge_scope("acme"), purged_at);
    thread.session.node.set_purge_history(Arc::new(history));
    for (tenant, expected_seconds) in [("acme", 3), ("other", 10)] {
        let batch = Batch { namespace: create_namespace(tenant, 100), ..create_batch() };
        let message = Request::Reserve(create_reserve_request(&batch, None, 1));
        let action = thread.session.handle_request(
            Frame { request_id: 1, message, payload_bytes: 0 },
            Duration::ZERO,
            now,
        );
        let Ok(Action::Respond(Response { reply: Reply::Reserved { last_purge, .. }, .. })) = action else {
            panic!("expected a reservation, not {action:?}")
        };
        assert_eq!(last_purge.age, Duration::from_secs(expected_seconds));
    }
}
