//! Replies that are missing, late or do not fit their request.

use std::time::Duration;

use kvfence_client::{Reason, Status};
use kvfence_core::checksum::Checksum;
use kvfence_core::health::{Suspicion, Verdict};
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{CommitOutcome, Rejection, Reply, Request, ReservationId, ReserveOutcome};

use crate::mock::*;

#[test]
fn reply_that_does_not_fit_its_request_fails_the_call_and_the_client_recovers() {
    let replies = [
        Reply::Missing { block_count: 0 },
        Reply::Missing { block_count: u32::MAX },
        Reply::Presence { grant: GRANT, present: vec![true; 2] },
        Reply::Committed { grant: GRANT, outcome: CommitOutcome::Committed },
        Reply::Reserved {
            grant: GRANT,
            outcomes: vec![ReserveOutcome::Granted(ReservationId(1)); 2],
            time_since_purge: None,
        },
        Reply::Pong { grant: Some(GRANT) },
    ];
    for reply in replies {
        let node = MockNode::start(move |request| match request {
            Request::Get(batch) if batch.blocks.len() == 2 => vec![reply.clone()],
            request => serve_hits(request),
        });
        let client = node.connect();
        assert_eq!(list_results(&restore_blocks(&client, 2))[0], (Status::Unavailable, Reason::BadFrame));
        wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    }
}

#[test]
fn presence_of_the_wrong_length_is_not_a_hit() {
    for block_count in [0, 1, 3] {
        let node = MockNode::start(move |_| {
            vec![Reply::Presence { grant: GRANT, present: vec![true; block_count] }]
        });
        let outcome = node.connect().lookup(&create_keys(2), LONG_TIMEOUT);
        assert_eq!(list_results(&outcome)[0], (Status::Unavailable, Reason::BadFrame));
    }
}

#[test]
fn commit_is_unknown_without_a_reply_and_aborted_after_a_rejection() {
    let cases = [
        (None, (Status::Unknown, Reason::Cancelled)),
        (Some(Reply::Purged { block_count: 0 }), (Status::Unknown, Reason::BadFrame)),
        (Some(Reply::Rejected(Rejection::NoLease)), (Status::Aborted, Reason::NoLease)),
    ];
    for (reply, expected) in cases {
        let is_answered = reply.is_some();
        let node = MockNode::start(move |request| match request {
            Request::Reserve(_) => {
                let outcomes = vec![ReserveOutcome::Granted(ReservationId(1))];
                vec![Reply::Reserved { grant: GRANT, outcomes, time_since_purge: None }]
            }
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
        Request::Get(batch) => vec![create_block_reply(batch.blocks[0].key, grant)],
        _ => Vec::new(),
    });
    // The deadline is shorter than the ten stall timeouts that a connection without reads gets.
    let stall_timeout = Duration::from_millis(500);
    let client = node.connect_with(stall_timeout);
    let outcome = client.restore(&create_keys(1), &mut [0; BLOCK_BYTES], 9 * stall_timeout).unwrap();
    assert_eq!(list_results(&outcome), [(Status::Timeout, Reason::NodeStalled)]);
}

#[test]
fn suspected_node_is_avoided_and_then_readmitted() {
    let node = MockNode::start(|request| match request {
        Request::Lookup(_) => {
            vec![Reply::Suspect(Suspicion { epoch: EPOCH, verdict: Verdict::Stalled })]
        }
        request => serve_hits(request),
    });
    let client = node.connect();
    let outcome = client.lookup(&create_keys(1), LONG_TIMEOUT);
    assert_eq!(list_results(&outcome), [(Status::Unavailable, Reason::NodeSuspected)]);
    wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    wait_until(|| node.count_connections() == 1);
}

#[test]
fn block_with_a_wrong_checksum_is_reported_to_its_node() {
    let node = MockNode::start(|request| match request {
        Request::Get(batch) => {
            vec![Reply::Block { grant: GRANT, key: batch.blocks[0].key, checksum: Checksum(0) }]
        }
        _ => Vec::new(),
    });
    let (client, keys) = (node.connect(), create_keys(1));
    assert_eq!(list_results(&restore_blocks(&client, 1)), [(Status::Corrupt, Reason::ChecksumMismatch)]);
    let expected =
        Request::ReportCorruption { namespace: keys.identity().namespace().clone(), key: keys.keys()[0] };
    wait_until(|| node.count_requests(|request| *request == expected) == 1);
}
