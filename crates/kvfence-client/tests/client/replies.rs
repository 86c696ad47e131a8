//! Replies that are missing, late or do not fit their request.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvfence_client::{CallOptions, Identity, Reason, Status};
use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{
    Admission, Commit, CommitId, CommitOutcome, Rejection, Reply, Request, ReservationId, ReserveOutcome,
};

use crate::mock::*;

fn create_reservation(block_count: u64) -> Reply {
    let outcomes = (0..block_count).map(|id| ReserveOutcome::Granted(ReservationId(id))).collect();
    Reply::Reserved {
        grant: GRANT,
        accepted_count: block_count as u32,
        outcomes,
        last_purge: LAST_PURGE,
        has_max_age: false,
    }
}

#[test]
fn reply_that_does_not_fit_its_request_fails_the_call_and_the_client_recovers() {
    let admit = |block_count| Reply::Admitted {
        wait: Duration::ZERO,
        admissions: vec![Admission::Queued; block_count],
    };
    let key = create_keys(1).keys()[0];
    let scripts = [
        vec![Reply::Missing { index: 0 }],
        vec![admit(0)],
        vec![admit(3)],
        vec![admit(2), admit(2)],
        vec![admit(2), Reply::Missing { index: u32::MAX }],
        vec![admit(2), Reply::Block { index: 2, grant: GRANT, key, commit: create_commit(&key) }],
        vec![Reply::Probed {
            grant: GRANT,
            wait: Duration::ZERO,
            demand_bytes: 0,
            commits: vec![None; 2],
            disk: Default::default(),
        }],
        vec![Reply::Committed { grant: GRANT, outcome: CommitOutcome::Committed, commit: None }],
        vec![create_reservation(2)],
        vec![Reply::Pong { grant: Some(GRANT) }],
    ];
    for replies in scripts {
        let node = MockNode::start(move |request| match request {
            Request::Get { batch, .. } if batch.keys.len() == 2 => replies.clone(),
            request => serve_hits(request),
        });
        let client = node.connect();
        assert_eq!(list_results(&restore_blocks(&client, 2))[0], (Status::Unavailable, Reason::BadFrame));
        wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    }
}

#[test]
fn second_payload_for_a_block_does_not_overwrite_the_hit() {
    let node = MockNode::start(|request| match request {
        Request::Get { batch, .. } => {
            let create_block =
                |key| Reply::Block { index: 0, grant: GRANT, key, commit: create_commit(&key) };
            vec![create_admission(batch), create_block(batch.keys[0]), create_block(batch.keys[1])]
        }
        request => serve_hits(request),
    });
    let (keys, mut buffer) = (create_keys(2), vec![0; 2 * BLOCK_BYTES]);
    let outcome = node.connect().restore(&keys, &mut buffer, LONG_TIMEOUT).unwrap();
    assert_eq!(list_results(&outcome), [(Status::Hit, Reason::Ok), (Status::Unavailable, Reason::BadFrame)]);
    assert!(buffer.starts_with(&generate_block(&keys.keys()[0])));
}

/// An absent block may be requested from another node, whose hit the rest of this payload would overwrite.
#[test]
fn block_that_is_declared_absent_after_its_payload_began_fails() {
    let node = MockNode::start(|request| match request {
        Request::Get { batch, .. } => vec![
            serve_hits(request).swap_remove(1),
            Reply::Admitted { wait: Duration::ZERO, admissions: vec![Admission::Absent; batch.keys.len()] },
        ],
        request => serve_hits(request),
    });
    // The node's payload is half of such a block.
    let identity = Identity::builder("acme", "v1", "fp8").block_tokens(1).block_bytes(2 * BLOCK_BYTES);
    let keys = identity.build().unwrap().derive_keys(&[0]).unwrap();
    let outcome = node.connect().restore(&keys, &mut [0; 2 * BLOCK_BYTES], LONG_TIMEOUT).unwrap();
    assert_eq!(list_results(&outcome), [(Status::Corrupt, Reason::LengthMismatch)]);
}

#[test]
fn probe_reply_of_the_wrong_length_is_not_a_hit() {
    for block_count in [0, 1, 3] {
        let commits = vec![Some(create_commit(&create_keys(1).keys()[0])); block_count];
        let node = MockNode::start(move |_| {
            vec![Reply::Probed {
                grant: GRANT,
                wait: Duration::ZERO,
                demand_bytes: 0,
                commits: commits.clone(),
                disk: Default::default(),
            }]
        });
        let outcome = node.connect().lookup(&create_keys(2), LONG_TIMEOUT);
        assert_eq!(list_results(&outcome)[0], (Status::Unavailable, Reason::BadFrame));
    }
}

#[test]
fn commit_is_unknown_without_a_reply_and_aborted_after_a_rejection() {
    let cases = [
        (None, (Status::Unknown, Reason::Cancelled)),
        (Some(Reply::Ages(Vec::new())), (Status::Unknown, Reason::BadFrame)),
        (Some(Reply::RingChanged), (Status::Unknown, Reason::ConnectionFailed)),
        (Some(Reply::Rejected(Rejection::NoLease)), (Status::Aborted, Reason::NoLease)),
    ];
    for (reply, expected) in cases {
        let is_answered = reply.is_some();
        let node = MockNode::start(move |request| match request {
            Request::Reserve { .. } => vec![create_reservation(1)],
            Request::Commit { .. } => Vec::from_iter(reply.clone()),
            _ => Vec::new(),
        });
        let client = node.connect();
        let pending = client.submit_store(&create_keys(1), vec![0; BLOCK_BYTES], LONG_TIMEOUT).unwrap();
        if !is_answered {
            wait_until(|| node.count_requests(|request| matches!(request, Request::Commit { .. })) == 1);
            pending.call().cancel();
        }
        assert_eq!(list_results(&pending.finish().0), [expected]);
    }
}

#[test]
fn read_that_waits_for_a_lease_renewal_gives_up_after_the_stall_timeout() {
    let grant = LeaseGrant { remaining: Duration::ZERO, ..GRANT };
    let node = MockNode::start(move |request| match request {
        Request::Get { batch, .. } => serve_get(batch, grant, create_commit),
        _ => Vec::new(),
    });
    // The deadline is shorter than the ten stall timeouts that a connection without reads gets.
    let stall_timeout = Duration::from_millis(500);
    let client = node.connect_with(stall_timeout);
    let outcome = client.restore(&create_keys(1), &mut [0; BLOCK_BYTES], 9 * stall_timeout).unwrap();
    assert_eq!(list_results(&outcome), [(Status::Timeout, Reason::NodeStalled)]);
}

#[test]
fn lease_renewal_needs_the_same_commit() {
    let fenced = (Status::Fenced, Reason::LeaseExpired);
    for (id, expected) in [(Some(1), (Status::Hit, Reason::Ok)), (Some(2), fenced), (None, fenced)] {
        let node = MockNode::start(move |request| match request {
            Request::Get { batch, .. } => {
                serve_get(batch, LeaseGrant { remaining: Duration::ZERO, ..GRANT }, create_commit)
            }
            Request::Probe { batch, .. } => serve_probe(batch, Duration::ZERO, |key| {
                Some(Commit { id: CommitId(id?), ..create_commit(key) })
            }),
            request => serve_hits(request),
        });
        assert_eq!(list_results(&restore_blocks(&node.connect(), 1)), [expected]);
    }
}

#[test]
fn block_that_reaches_its_maximum_age_in_transit_is_no_hit() {
    let create_old_commit =
        |key: &_| Commit { remaining_age: Some(Duration::from_nanos(1)), ..create_commit(key) };
    let node = MockNode::start(move |request| match request {
        Request::Get { batch, .. } => serve_get(batch, GRANT, create_old_commit),
        Request::Probe { batch, .. } => {
            serve_probe(batch, Duration::ZERO, |key| Some(create_old_commit(key)))
        }
        request => serve_hits(request),
    });
    let client = node.connect();
    for outcome in [restore_blocks(&client, 1), client.lookup(&create_keys(1), LONG_TIMEOUT)] {
        assert_eq!(list_results(&outcome), [(Status::Miss, Reason::MaxAgeReached)]);
    }
}

#[test]
fn restore_continues_on_a_new_connection_after_its_connection_is_lost() {
    let is_first = AtomicBool::new(true);
    let node = MockNode::start(move |request| match request {
        Request::Get { .. } if is_first.swap(false, Ordering::SeqCst) => {
            [&serve_hits(request)[..2], &[Reply::RingChanged]].concat()
        }
        request => serve_hits(request),
    });
    let (keys, mut buffer) = (create_keys(4), vec![0; 4 * BLOCK_BYTES]);
    assert_eq!(node.connect().restore(&keys, &mut buffer, LONG_TIMEOUT).unwrap().prefix_blocks, 4);
    assert!(buffer == keys.keys().iter().flat_map(generate_block).collect::<Vec<_>>());
    // One connection fetched the ring.
    assert_eq!(node.count_accepted_connections(), 3);
}

#[test]
fn restore_requests_nothing_from_a_node_that_announces_a_long_wait() {
    let node = MockNode::start(|request| match request {
        Request::Probe { batch, .. } => serve_probe(batch, LONG_TIMEOUT / 3, |key| Some(create_commit(key))),
        request => serve_hits(request),
    });
    node.offer_members(4);
    let client = node.connect();
    let options = CallOptions { timeout: LONG_TIMEOUT, allow_holes: true };
    assert_eq!(client.lookup(&create_keys(100), options).prefix_blocks, 100);
    assert_eq!(list_results(&restore_blocks(&client, 100))[0], (Status::Unavailable, Reason::Overloaded));
    assert_eq!(node.count_requests(|request| matches!(request, Request::Get { .. })), 0);
}

#[test]
fn restore_gives_up_on_a_busy_node_that_does_not_start_its_get_only_in_an_overload() {
    let cases = [
        (Some(Reply::Overloaded), (Status::Unavailable, Reason::Overloaded)),
        (None, (Status::Timeout, Reason::Deadline)),
    ];
    for (notice, expected_result) in cases {
        let node = MockNode::start(move |request| match request {
            Request::Get { batch, .. } => {
                let admissions = vec![Admission::Queued; batch.keys.len()];
                let admission = Reply::Admitted { wait: Duration::from_millis(1), admissions };
                [admission].into_iter().chain(notice.clone()).collect()
            }
            request => serve_hits(request),
        });
        let outcome =
            node.connect().restore(&create_keys(1), &mut [0; BLOCK_BYTES], Duration::from_secs(3)).unwrap();
        assert_eq!(list_results(&outcome), [expected_result]);
    }
}

#[test]
fn get_behind_the_same_calls_other_gets_may_wait_until_the_deadline() {
    let node = MockNode::start(serve_hits);
    let client = node.connect();
    let count_limited_gets = || {
        node.count_requests(
            |request| matches!(request, Request::Get { max_wait, .. } if *max_wait < LONG_TIMEOUT),
        )
    };
    assert_eq!((restore_blocks(&client, 8).prefix_blocks, count_limited_gets()), (8, 1));
    // These are more blocks than one request can name. The window may split them further, at any block.
    wait_until(|| {
        let earlier_count = count_limited_gets();
        assert_eq!(restore_blocks(&client, 600).prefix_blocks, 600);
        count_limited_gets() == earlier_count
    });
}

#[test]
fn block_with_a_wrong_checksum_is_reported_to_its_node() {
    let node = MockNode::start(|request| match request {
        Request::Get { batch, .. } => {
            serve_get(batch, GRANT, |key| Commit { checksum: Checksum(0), ..create_commit(key) })
        }
        _ => Vec::new(),
    });
    let (client, keys) = (node.connect(), create_keys(1));
    assert_eq!(list_results(&restore_blocks(&client, 1)), [(Status::Corrupt, Reason::ChecksumMismatch)]);
    let expected =
        Request::ReportCorruption { namespace: keys.identity().namespace().clone(), key: keys.keys()[0] };
    wait_until(|| node.count_requests(|request| *request == expected) == 1);
}

#[test]
fn longest_durations_in_replies_leave_the_restore_intact() {
    let node = MockNode::start(|request| {
        let mut replies = serve_hits(request);
        for reply in &mut replies {
            match reply {
                Reply::Admitted { wait, .. } => *wait = Duration::MAX,
                Reply::Block { grant, commit, .. } => {
                    (grant.remaining, commit.remaining_age) = (Duration::MAX, Some(Duration::MAX));
                }
                Reply::Probed { grant, wait, disk, .. } => {
                    (grant.remaining, *wait, disk.wait) = (Duration::MAX, Duration::MAX, Duration::MAX);
                }
                _ => {}
            }
        }
        replies
    });
    let client = node.connect();
    assert_eq!(list_results(&restore_blocks(&client, 2)), [(Status::Hit, Reason::Ok); 2]);
    // The announced wait makes the next restore probe first.
    assert_eq!(list_results(&restore_blocks(&client, 2))[0].1, Reason::Overloaded);
    assert_eq!(node.count_requests(|request| matches!(request, Request::Probe { .. })), 1);
}
