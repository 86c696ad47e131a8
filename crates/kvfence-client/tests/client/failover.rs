//! Calls continue at the next candidate, and report the failure of one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use kvfence_client::{Client, Outcome, Reason, Status};
use kvfence_core::checksum::Checksum;
use kvfence_core::message::redirects::{Redirect, Redirection};
use kvfence_core::message::{Admission, Commit, Rejection, Reply, Request};

use crate::mock::*;

const BLOCK_COUNT: u32 = 200;
const STALL_TIMEOUT: Duration = Duration::from_millis(500);

fn serve_misses(request: &Request) -> Vec<Reply> {
    match request {
        Request::Get { batch, .. } => {
            vec![Reply::Admitted {
                wait: Duration::ZERO,
                admissions: vec![Admission::Absent; batch.keys.len()],
            }]
        }
        Request::Probe { batch, .. } => serve_probe(batch, Duration::ZERO, |_| None),
        request => serve_hits(request),
    }
}

fn connect_to_ring(nodes: &[(&MockNode, u32)]) -> Client {
    nodes.iter().for_each(|(node, _)| node.offer_nodes(nodes));
    nodes[0].0.connect_with(STALL_TIMEOUT)
}

fn count_blocks_of(outcome: &Outcome, node: &MockNode) -> usize {
    outcome.blocks.iter().filter(|block| *block.member.as_ref().unwrap().address == node.address).count()
}

fn count_reads(node: &MockNode) -> usize {
    node.count_requests(|request| matches!(request, Request::Get { .. } | Request::Probe { .. }))
}

#[test]
fn call_that_opens_a_breaker_continues_at_the_next_candidate() {
    let (healthy, silent) = (MockNode::start(serve_hits), MockNode::start(|_| Vec::new()));
    let client = connect_to_ring(&[(&healthy, 1), (&silent, 1)]);
    let (keys, mut buffer) = (create_keys(BLOCK_COUNT), vec![0; BLOCK_COUNT as usize * BLOCK_BYTES]);
    let outcome = client.restore(&keys, &mut buffer, LONG_TIMEOUT).unwrap();
    assert_eq!((outcome.prefix_blocks, count_blocks_of(&outcome, &healthy)), (keys.len(), keys.len()));
    assert!(buffer == keys.keys().iter().flat_map(generate_block).collect::<Vec<_>>());
    let read_count = count_reads(&silent);
    assert_eq!(restore_blocks(&client, BLOCK_COUNT).prefix_blocks, keys.len());
    assert!(read_count > 0 && count_reads(&silent) == read_count);
}

#[test]
fn block_that_the_next_candidate_lacks_has_its_owners_failure() {
    let (healthy, silent) = (MockNode::start(serve_misses), MockNode::start(|_| Vec::new()));
    let outcome = restore_blocks(&connect_to_ring(&[(&healthy, 1), (&silent, u32::MAX)]), 1);
    assert_eq!(list_results(&outcome), [(Status::Timeout, Reason::NodeStalled)]);
    assert_eq!((count_blocks_of(&outcome, &silent), count_reads(&healthy)), (1, 1));
}

#[test]
fn blocks_on_the_substitute_stay_hits_after_the_breaker_closes() {
    let is_serving = Arc::new(AtomicBool::new(false));
    let owner_is_serving = is_serving.clone();
    let owner = MockNode::start(move |request| {
        wait_until(|| owner_is_serving.load(Ordering::SeqCst));
        serve_misses(request)
    });
    let substitute = MockNode::start(serve_hits);
    let client = connect_to_ring(&[(&substitute, 1), (&owner, u32::MAX)]);
    assert_eq!(restore_blocks(&client, 1).prefix_blocks, 1);
    is_serving.store(true, Ordering::SeqCst);
    wait_until(|| {
        assert_eq!(count_blocks_of(&restore_blocks(&client, 1), &substitute), 1);
        count_reads(&owner) > 2
    });
}

#[test]
fn substitute_whose_connections_keep_closing_is_no_miss() {
    static IS_OWNER_SERVING: AtomicBool = AtomicBool::new(false);
    static IS_CLOSING: AtomicBool = AtomicBool::new(false);
    let owner = MockNode::start(|request| {
        wait_until(|| IS_OWNER_SERVING.load(Ordering::SeqCst));
        serve_misses(request)
    });
    let substitute = MockNode::start(|request| {
        if IS_CLOSING.load(Ordering::SeqCst) { vec![Reply::RingChanged] } else { serve_hits(request) }
    });
    let client = connect_to_ring(&[(&substitute, 1), (&owner, u32::MAX)]);
    assert_eq!(restore_blocks(&client, 1).prefix_blocks, 1);
    IS_OWNER_SERVING.store(true, Ordering::SeqCst);
    wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1 && count_reads(&owner) > 2);
    IS_CLOSING.store(true, Ordering::SeqCst);
    let outcome = restore_blocks(&client, 1);
    assert_eq!(
        (outcome.blocks[0].reason, count_blocks_of(&outcome, &substitute)),
        (Reason::ConnectionFailed, 1)
    );
}

#[test]
fn draining_member_serves_what_the_owner_lacks_and_its_failure_is_no_miss() {
    let (owner, draining) = (MockNode::start(serve_misses), MockNode::start(serve_hits));
    let outcome = restore_blocks(&connect_to_ring(&[(&draining, STANDBY), (&owner, 1)]), 1);
    assert_eq!((outcome.prefix_blocks, count_blocks_of(&outcome, &draining)), (1, 1));

    let fenced = MockNode::start(|_| vec![Reply::Rejected(Rejection::NoLease)]);
    let outcome = restore_blocks(&connect_to_ring(&[(&fenced, STANDBY), (&owner, 1)]), 1);
    assert_eq!((list_results(&outcome), count_reads(&fenced)), (vec![(Status::Fenced, Reason::NoLease)], 1));
}

#[test]
fn draining_member_that_keeps_closing_its_connection_is_no_miss() {
    let (owner, exiting) = (MockNode::start(serve_misses), MockNode::start(|_| vec![Reply::RingChanged]));
    let outcome = restore_blocks(&connect_to_ring(&[(&exiting, STANDBY), (&owner, 1)]), 1);
    assert_eq!(list_results(&outcome), [(Status::Unavailable, Reason::ConnectionFailed)]);
    assert!(count_reads(&exiting) > 1);
}

#[test]
fn search_continues_after_a_fallback_member_that_keeps_closing_its_connection() {
    // Equal names have equal ranks, so in one of these rings `exiting` precedes `holder`.
    for is_holder_first in [false, true] {
        let probe_count = Arc::new(AtomicUsize::new(0));
        let (exiting_count, holder_count) = (probe_count.clone(), probe_count.clone());
        let exiting = MockNode::start(move |request| {
            exiting_count.fetch_add(matches!(request, Request::Probe { .. }).into(), Ordering::SeqCst);
            vec![Reply::RingChanged]
        });
        // All are asked at once, and again only when all have answered. So the holder loses its first round too, and
        // answers in the second once `exiting` has been asked again.
        let (holder_entry_count, exiting_entry_count) = if is_holder_first { (1, 8) } else { (8, 1) };
        let own_count = AtomicUsize::new(0);
        let holder = MockNode::start(move |request| {
            if matches!(request, Request::Probe { .. }) {
                if own_count.fetch_add(1, Ordering::SeqCst) < holder_entry_count {
                    return vec![Reply::RingChanged];
                }
                wait_until(|| holder_count.load(Ordering::SeqCst) > exiting_entry_count);
            }
            serve_hits(request)
        });
        let owner = MockNode::start(serve_misses);
        let (first, others) = if is_holder_first { (&holder, &exiting) } else { (&exiting, &holder) };
        let mut nodes = vec![(first, STANDBY), (&owner, 1)];
        nodes.extend([(others, STANDBY); 8]);
        assert_eq!(restore_blocks(&connect_to_ring(&nodes), 1).prefix_blocks, 1);
        assert!(probe_count.load(Ordering::SeqCst) > exiting_entry_count);
    }
}

#[test]
fn fallback_member_that_rejects_its_probe_is_no_miss() {
    for rejection in [
        Rejection::Expired,
        Rejection::Overloaded,
        Rejection::EpochMismatch,
        Rejection::Failed("injected".into()),
    ] {
        let (owner, expected_reason) = (MockNode::start(serve_misses), Reason::from(&rejection));
        let fallback = MockNode::start(move |_| vec![Reply::Rejected(rejection.clone())]);
        let nodes = [(&fallback, STANDBY), (&owner, 1)];
        nodes.iter().for_each(|(node, _)| node.offer_nodes(&nodes));
        let outcome = restore_blocks(&owner.connect(), 1);
        assert_eq!((outcome.blocks[0].reason, count_blocks_of(&outcome, &fallback)), (expected_reason, 1));
    }
}

#[test]
fn silent_fallback_member_is_no_miss_before_or_after_its_breaker_opens() {
    let (owner, fallback) = (MockNode::start(serve_misses), MockNode::start(|_| Vec::new()));
    let client = connect_to_ring(&[(&fallback, STANDBY), (&owner, 1)]);
    for _ in 0..2 {
        let outcome = restore_blocks(&client, 1);
        assert_eq!(
            (outcome.blocks[0].reason, count_blocks_of(&outcome, &fallback)),
            (Reason::NodeStalled, 1)
        );
    }
}

#[test]
fn block_that_moves_between_its_probe_and_its_get_is_found_on_its_owner() {
    for is_admitted in [false, true] {
        let has_moved = Arc::new(AtomicBool::new(false));
        let owner_has_block = has_moved.clone();
        let owner = MockNode::start(move |request| {
            if owner_has_block.load(Ordering::SeqCst) { serve_hits(request) } else { serve_misses(request) }
        });
        let previous_owner = MockNode::start(move |request| match request {
            Request::Get { .. } => {
                has_moved.store(true, Ordering::SeqCst);
                if is_admitted {
                    vec![serve_hits(request).remove(0), Reply::Missing { index: 0 }]
                } else {
                    serve_misses(request)
                }
            }
            _ => serve_hits(request),
        });
        let outcome = restore_blocks(&connect_to_ring(&[(&previous_owner, STANDBY), (&owner, 1)]), 1);
        assert_eq!((outcome.prefix_blocks, count_blocks_of(&outcome, &owner)), (1, 1));
    }
}

#[test]
fn node_that_sheds_requests_is_not_failed_over() {
    let other = MockNode::start(serve_hits);
    let busy = MockNode::start(|_| vec![Reply::Rejected(Rejection::Overloaded)]);
    let client = connect_to_ring(&[(&other, 1), (&busy, u32::MAX)]);
    for _ in 0..3 {
        assert_eq!(
            list_results(&restore_blocks(&client, BLOCK_COUNT))[0],
            (Status::Unavailable, Reason::Overloaded)
        );
    }
    assert_eq!(count_reads(&other), 0);
}

#[test]
fn breaker_opens_although_each_get_ends_before_the_stall_timeout() {
    for is_cancelled in [false, true] {
        let (healthy, silent) = (MockNode::start(serve_hits), MockNode::start(|_| Vec::new()));
        let client = connect_to_ring(&[(&healthy, 1), (&silent, u32::MAX)]);
        let timeout = if is_cancelled { LONG_TIMEOUT } else { STALL_TIMEOUT / 5 };
        let pending = client.submit_restore(&create_keys(1), vec![0; BLOCK_BYTES], timeout).unwrap();
        pending.call().wait_timeout(STALL_TIMEOUT / 5);
        drop(pending);
        let series = r#"kvfence_client_avoided_nodes_total{reason="node_stalled"}"#;
        wait_until(|| client.get_metrics().get(series) == Some(&1));
        assert_eq!(count_blocks_of(&restore_blocks(&client, 1), &healthy), 1);
    }
}

#[test]
fn miss_names_a_later_candidate_that_failed_or_is_silent() {
    for (replies, timeout, expected_reason) in [
        (vec![Reply::Rejected(Rejection::Expired)], LONG_TIMEOUT, Reason::from(&Rejection::Expired)),
        (Vec::new(), 2 * STALL_TIMEOUT, Reason::Deadline),
    ] {
        let (owner, other) = (MockNode::start(serve_misses), MockNode::start(move |_| replies.clone()));
        owner.offer_nodes(&[(&owner, u32::MAX), (&other, 1)]);
        let client = owner.connect_with(LONG_TIMEOUT);
        let outcome = client.restore(&create_keys(8).slice(7..), &mut [0; BLOCK_BYTES], timeout).unwrap();
        assert_eq!((outcome.blocks[0].reason, count_blocks_of(&outcome, &other)), (expected_reason, 1));
        assert_eq!(count_reads(&other), 1);
    }
}

#[test]
fn node_without_a_lease_has_a_substitute_until_a_ping_shows_a_lease() {
    let has_lease = Arc::new(AtomicBool::new(false));
    let owner_has_lease = has_lease.clone();
    let owner = MockNode::start(move |request| match request {
        _ if owner_has_lease.load(Ordering::SeqCst) => serve_hits(request),
        Request::Ping { .. } => vec![Reply::Pong { grant: None }],
        Request::Get { .. } | Request::Probe { .. } => vec![Reply::Rejected(Rejection::NoLease)],
        request => serve_hits(request),
    });
    let substitute = MockNode::start(serve_hits);
    let client = connect_to_ring(&[(&substitute, 1), (&owner, u32::MAX)]);
    wait_until(|| {
        let outcome = restore_blocks(&client, 1);
        assert_eq!((outcome.prefix_blocks, count_blocks_of(&outcome, &substitute)), (1, 1));
        owner.count_requests(|request| matches!(request, Request::Ping { .. })) >= 3
    });
    assert_eq!(count_reads(&owner), 1);
    has_lease.store(true, Ordering::SeqCst);
    wait_until(|| count_blocks_of(&restore_blocks(&client, 1), &owner) == 1);
}

#[test]
fn owner_that_has_its_lease_again_serves_before_its_breaker_closes() {
    let has_lease = Arc::new(AtomicBool::new(false));
    let owner_has_lease = has_lease.clone();
    let owner = MockNode::start(move |request| match request {
        Request::Ping { .. } => vec![Reply::Pong { grant: None }],
        _ if owner_has_lease.load(Ordering::SeqCst) => serve_hits(request),
        Request::Get { .. } | Request::Probe { .. } => vec![Reply::Rejected(Rejection::NoLease)],
        _ => Vec::new(),
    });
    let substitute = MockNode::start(serve_misses);
    let client = connect_to_ring(&[(&substitute, 1), (&owner, u32::MAX)]);
    assert_eq!(restore_blocks(&client, 1).blocks[0].reason, Reason::NoLease);
    has_lease.store(true, Ordering::SeqCst);
    assert_eq!(restore_blocks(&client, 1).prefix_blocks, 1);
}

#[test]
fn draining_member_that_regains_its_lease_was_no_miss() {
    static HAS_LEASE: AtomicBool = AtomicBool::new(false);
    let owner = MockNode::start(serve_misses);
    let draining = MockNode::start(|request| match request {
        Request::Probe { .. } if !HAS_LEASE.load(Ordering::SeqCst) => {
            vec![Reply::Rejected(Rejection::NoLease)]
        }
        request => serve_hits(request),
    });
    let client = connect_to_ring(&[(&draining, STANDBY), (&owner, 1)]);
    let reason = restore_blocks(&client, 1).blocks[0].reason;
    HAS_LEASE.store(true, Ordering::SeqCst);
    wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    assert_eq!(reason, Reason::NoLease);
}

fn start_redirecting_node() -> MockNode {
    MockNode::start(|request| match request {
        Request::Get { batch, redirection: Redirection::Allowed { .. }, .. } => {
            let redirect_block = |key| {
                let commit = create_commit(key);
                Admission::Redirected(Redirect { incarnation: EPOCH.incarnation, backlog_bytes: 0, commit })
            };
            vec![Reply::Admitted {
                wait: Duration::ZERO,
                admissions: batch.keys.iter().map(redirect_block).collect(),
            }]
        }
        request => serve_hits(request),
    })
}

#[test]
fn block_that_its_replica_damages_comes_from_the_first_node() {
    let replica = MockNode::start(|request| match request {
        Request::Get { batch, .. } => {
            serve_get(batch, GRANT, |key| Commit { checksum: Checksum(0), ..create_commit(key) })
        }
        request => serve_hits(request),
    });
    let origin = start_redirecting_node();
    // The mock nodes share their epoch, so a redirect means the first member.
    let client = connect_to_ring(&[(&replica, STANDBY), (&origin, 1)]);
    let outcome = restore_blocks(&client, 4);
    assert_eq!((outcome.prefix_blocks, count_blocks_of(&outcome, &origin)), (4, 4));
    assert!(count_reads(&replica) > 0);
}

#[test]
fn block_whose_replica_fails_late_gets_a_whole_start_timeout_at_the_first_node() {
    const TIMEOUT: Duration = Duration::from_secs(6);
    let replica = MockNode::start(|request| match request {
        Request::Get { .. } => {
            std::thread::sleep(TIMEOUT / 3);
            vec![Reply::Rejected(Rejection::Failed("the replica fails".into()))]
        }
        request => serve_hits(request),
    });
    let origin = start_redirecting_node();
    let nodes = [(&replica, STANDBY), (&origin, 1)];
    nodes.iter().for_each(|(node, _)| node.offer_nodes(&nodes));
    let client = replica.connect();
    assert_eq!(client.restore(&create_keys(1), &mut [0; BLOCK_BYTES], TIMEOUT).unwrap().prefix_blocks, 1);
    let has_short_wait =
        |request: &Request| matches!(request, Request::Get { max_wait, .. } if *max_wait < TIMEOUT / 4);
    assert_eq!((count_reads(&replica) > 0, origin.count_requests(has_short_wait)), (true, 0));
}
