//! Drives a session on a virtual clock, as a thread with a fixed CPU time for each request.

use kvfence_core::lease::Lease;
use kvfence_core::message::moves::{MoveRequest, Receipt};
use kvfence_core::ring::{Member, Ring};

use super::*;
use crate::store::Policies;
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
    Request::Get { batch: create_batch(), max_wait: Duration::MAX, is_probed }
}

fn create_probe(purpose: Purpose) -> Request {
    Request::Probe { batch: create_batch(), purpose }
}

fn create_reserve() -> Request {
    Request::Reserve { batch: create_batch(), first_position: None, store_id: 1 }
}

impl VirtualThread {
    fn new() -> Self {
        let node = NodeState::new(create_context(2 * MIB, Policies::default()), 1, None);
        node.begin_epoch(EPOCH, Default::default(), Timestamp::ZERO);
        node.set_lease(Some(Lease { epoch: EPOCH, expires_at: Timestamp::ZERO + Duration::from_secs(3600) }));
        let route =
            Route { thread_index: 0, host: [10, 0, 0, 1].into(), is_same_host: false, segment_bytes: 1448 };
        let config = SessionConfig {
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
    let shedder = &thread.session.node.load_shedders[0];
    assert!(shedder.is_overloaded(thread.free_at) && !shedder.is_overloaded(thread.free_at + 10 * delay));
    assert_eq!(thread.find_rejection(create_get(false), delay), None);
}

#[test]
fn writes_are_shed_first_and_admitted_work_is_never_shed() {
    let mut thread = VirtualThread::new();
    thread.offer_load(4.0, 0.5);
    let commit = Request::Commit {
        reservation: ReservationId(1),
        checksum: kvfence_core::checksum::Checksum::compute(&create_key(1), &[]),
    };
    for (request, expected) in [
        (create_reserve(), [false, true, true]),
        (create_get(false), [false, false, true]),
        (create_probe(Purpose::Restore), [false, false, true]),
        (create_probe(Purpose::Lookup), [false, false, true]),
        (create_probe(Purpose::Recheck), [false; 3]),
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
fn fenced_node_answers_only_a_probe_for_ages_and_grants_no_lease_time() {
    let mut thread = VirtualThread::new();
    thread.session.node.set_lease(None);
    assert_eq!(
        thread.find_rejection(create_probe(Purpose::Recheck), Duration::ZERO),
        Some(Rejection::NoLease)
    );
    let message =
        Request::Probe { batch: Batch { context_count: 1, ..create_batch() }, purpose: Purpose::Recheck };
    let action = thread.session.handle_request(
        Frame { request_id: 1, message, payload_bytes: 0 },
        Duration::ZERO,
        Timestamp::ZERO,
    );
    let Ok(Action::Respond(Response { reply: Reply::Probed { grant, .. }, .. })) = action else {
        panic!("expected Probed")
    };
    assert_eq!(grant.remaining, Duration::ZERO);
}

#[test]
fn only_a_clients_request_completes_the_evidence_of_one_address_check() {
    let epochs = [EPOCH, Epoch { revision: EPOCH.revision + 1, ..EPOCH }];
    let members =
        epochs.map(|epoch| Member { name: epoch.to_string().into(), address: "".into(), epoch, weight: 1 });
    let ring = Arc::new(Ring { members: members.into(), ..Ring::default() });
    for (request, receipt) in [
        (create_probe(Purpose::Lookup), Some(Receipt::REACHED)),
        (create_get(false), Some(Receipt::REACHED)),
        (create_reserve(), Some(Receipt::REACHED)),
        (create_probe(Purpose::Recheck), None),
    ] {
        let mut thread = VirtualThread::new();
        let rebalancer = thread.session.node.get_rebalancer().unwrap();
        rebalancer.record_address_check(EPOCH.incarnation);
        thread.find_rejection(request, Duration::ZERO);
        let list = rebalancer.poll(&ring, Timestamp::ZERO).remove(0).poll_request(Timestamp::ZERO);
        assert_eq!(
            list,
            Some(Request::Move(MoveRequest::List { sender: epochs[1], receiver: EPOCH, receipt }))
        );
    }
}

#[test]
fn fill_notice_is_repeated_until_40_seconds_after_a_stalled_move() {
    let epochs = [EPOCH, Epoch { revision: EPOCH.revision + 1, ..EPOCH }];
    let members =
        epochs.map(|epoch| Member { name: epoch.to_string().into(), address: "".into(), epoch, weight: 1 });
    let mut thread = VirtualThread::new();
    let rebalancer = thread.session.node.get_rebalancer().unwrap();
    let notice_seconds = (0..100).filter(|&second| {
        let now = Timestamp::ZERO + Duration::from_secs(second);
        let member_count = if (1..40).contains(&second) { 2 } else { 1 };
        let ring = Arc::new(Ring { members: members[..member_count].into(), ..Ring::default() });
        rebalancer.poll(&ring, now).into_iter().for_each(|pull| pull.finish(now));
        let announcement = MoveRequest::Announce { sender: epochs[1], receiver: EPOCH, block_count: 1 };
        thread.free_at = now;
        assert_eq!(thread.find_rejection(Request::Move(announcement), Duration::ZERO), None);
        assert_eq!(
            thread.session.create_fill_notice(now).is_some(),
            (4..79).contains(&second),
            "at {second} s"
        );
        thread.session.take_repeated_fill_notice(now).is_some()
    });
    assert_eq!(Vec::from_iter(notice_seconds), [4, 14, 24, 34, 44, 54, 64, 74]);
}
