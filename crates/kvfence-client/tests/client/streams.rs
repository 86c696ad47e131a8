//! Transfers through a ring of slots.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use kvfence_client::stream::{Direction, Event, SlotRing};
use kvfence_client::{Reason, Status};
use kvfence_core::message::{CommitOutcome, Reply, Request, ReservationId, ReserveOutcome};
use kvfence_core::write_admission::LastPurge;

use crate::mock::*;

#[test]
fn stream_that_began_before_a_purge_commits_nothing_after_it() {
    let purged_at = Arc::new(OnceLock::<Instant>::new());
    let node_purged_at = purged_at.clone();
    let node = MockNode::start(move |request| match request {
        Request::Reserve { .. } => vec![Reply::Reserved {
            grant: GRANT,
            accepted_count: 1,
            outcomes: vec![ReserveOutcome::Granted(ReservationId(1))],
            last_purge: LastPurge {
                age: node_purged_at.get().map_or(LAST_PURGE.age, Instant::elapsed),
                ..LAST_PURGE
            },
            has_max_age: false,
        }],
        Request::Commit { .. } => {
            vec![Reply::Committed { grant: GRANT, outcome: CommitOutcome::Committed, commit: None }]
        }
        request => serve_hits(request),
    });
    let ring = SlotRing::new(Arc::new(node.connect()), Direction::Store, vec![Vec::new()], BLOCK_BYTES);
    let finish_stream = || {
        let Some(Event::Batch(mut batch)) = ring.receive(LONG_TIMEOUT).pop() else {
            panic!("expected a batch")
        };
        batch.buffer_mut().fill(1);
        ring.release([batch]);
        let Some(Event::End(_, outcome)) = ring.receive(LONG_TIMEOUT).pop() else {
            panic!("expected the end")
        };
        list_results(&outcome)
    };

    ring.submit(&create_keys(1), LONG_TIMEOUT).unwrap();
    purged_at.get_or_init(Instant::now);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(finish_stream(), [(Status::Refused, Reason::ReservationExpired)]);
    ring.submit(&create_keys(1), LONG_TIMEOUT).unwrap();
    assert_eq!(finish_stream(), [(Status::Committed, Reason::Ok)]);
}

#[test]
fn stream_without_a_slot_ends_at_its_deadline() {
    let node = MockNode::start(|_| Vec::new());
    let client = Arc::new(node.connect_with(LONG_TIMEOUT));
    let ring = SlotRing::new(client, Direction::Restore, vec![Vec::new()], BLOCK_BYTES);
    // Its call holds the only slot until the ring is dropped.
    ring.submit(&create_keys(1), 3 * LONG_TIMEOUT).unwrap();
    let events = std::thread::scope(|scope| {
        let receiver = scope.spawn(|| ring.receive(LONG_TIMEOUT / 2));
        std::thread::sleep(Duration::from_millis(100));
        ring.submit(&create_keys(2), Duration::from_millis(50)).unwrap();
        receiver.join().unwrap()
    });
    let [Event::End(1, outcome)] = &events[..] else { panic!("expected the end of the second stream") };
    assert_eq!(
        list_results(outcome),
        [(Status::Timeout, Reason::Deadline), (Status::Skipped, Reason::BehindHole)]
    );
}

#[test]
fn time_of_an_operation_does_not_grow_with_the_waiting_streams() {
    const STREAM_COUNT: u64 = 100_000;
    let node = MockNode::start(serve_hits);
    let ring = SlotRing::new(Arc::new(node.connect()), Direction::Store, vec![Vec::new()], BLOCK_BYTES);
    let (keys, started_at) = (create_keys(1), Instant::now());
    for _ in 0..STREAM_COUNT {
        ring.submit(&keys, LONG_TIMEOUT).unwrap();
        assert!(started_at.elapsed() < LONG_TIMEOUT);
    }
    (0..STREAM_COUNT).for_each(|id| ring.cancel(id));
    // The first stream has a batch, and ends only after its release.
    assert_eq!(ring.receive(Duration::ZERO).len() as u64, STREAM_COUNT);
    assert!(started_at.elapsed() < LONG_TIMEOUT);
}

#[test]
fn stream_holds_at_most_three_quarters_of_a_small_ring() {
    let node = MockNode::start(serve_hits);
    for (slot_count, expected_count) in [(1, 1), (2, 1), (3, 2), (4, 3), (5, 3), (7, 5)] {
        let slots = vec![Vec::new(); slot_count];
        let ring = SlotRing::new(Arc::new(node.connect()), Direction::Store, slots, BLOCK_BYTES);
        ring.submit(&create_keys(20), LONG_TIMEOUT).unwrap();
        assert_eq!(ring.receive(LONG_TIMEOUT).len(), expected_count, "slot_count is {slot_count}");
    }
}
