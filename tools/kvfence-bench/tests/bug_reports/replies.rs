//! Replies that a client must not accept.

use std::slice::from_ref;
use std::time::Duration;

use kvfence_bench::faults::proxy::{Faults, Flow};
use kvfence_client::{Client, ClientConfig, Reason, Status};
use kvfence_core::credential::Claims;
use kvfence_core::frame::PROTOCOL_VERSION;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{
    CommitId, CommitOutcome, Purpose, Rejection, Reply, Request, ReservationId, ReserveOutcome,
};
use kvfence_core::ring::Epoch;
use kvfence_core::write_admission::LastPurge;

use crate::fixture::{Blocks, Fixture, LONG_TIMEOUT};
use crate::mock_node::{Answer, EPOCH, GRANT, MockNode};

const NEXT_EPOCH: Epoch = Epoch { revision: 2, ..EPOCH };
const DELAY: Duration = Duration::from_millis(300);

/// Restores `blocks` from a mock node that answers every get with `answer`.
fn restore_from_mock(blocks: &Blocks, answer: Answer) -> (Status, Reason) {
    let node = MockNode::start(move |request| {
        Vec::from_iter(matches!(request, Request::Get { .. }).then(|| answer.clone()))
    });
    let result = &blocks.restore(&node.create_client()).blocks[0];
    (result.status, result.reason)
}

/// <https://github.com/redis/redis-py/issues/2624>
#[test]
fn valid_block_of_another_request_is_refused() {
    let [blocks, other] = [1, 2].map(|segment_id| Blocks::new(segment_id, 1, 4096));
    let (correct, foreign) = (Answer::for_block(&blocks, 0, GRANT), Answer::for_block(&other, 0, GRANT));
    assert_eq!(restore_from_mock(&blocks, correct.clone()), (Status::Hit, Reason::Ok));
    assert_eq!(restore_from_mock(&blocks, foreign.clone()), (Status::Corrupt, Reason::KeyMismatch));
    assert_eq!(restore_from_mock(&blocks, Answer { id_offset: 1, ..correct }).1, Reason::BadFrame);
    let mut relabelled = foreign;
    if let Reply::Block { key, .. } = &mut relabelled.reply {
        *key = blocks.prompt.keys.keys()[0];
    }
    assert_eq!(restore_from_mock(&blocks, relabelled), (Status::Corrupt, Reason::ChecksumMismatch));
}

/// <https://github.com/redis/redis-py/issues/2665>
#[test]
fn reply_to_a_cancelled_get_is_not_taken_for_the_next() {
    let fixture = Fixture::start(1, 8 << 20);
    let client = fixture.create_client();
    let [first, second] = [1, 2].map(|segment_id| Blocks::new(segment_id, 2, 200));
    [&first, &second].iter().for_each(|blocks| blocks.store(&client));
    // The offsets cover the request, and the header, message and payload of both replies.
    for byte_count in (0..700).step_by(7) {
        let hold = Flow::HoldAfter { byte_count };
        for (requests, responses) in [(hold, Flow::Pass), (Flow::Pass, hold)] {
            fixture.proxy().set_flows(requests, responses);
            let cancelled = client.submit_restore(&first.prompt.keys, vec![0; 400], LONG_TIMEOUT).unwrap();
            cancelled.call().wait_timeout(Duration::from_millis(3));
            cancelled.call().cancel();
            let next = client.submit_restore(&second.prompt.keys, vec![0; 400], LONG_TIMEOUT).unwrap();
            fixture.proxy().clear_faults();
            let (outcome, buffer) = next.finish();
            assert_eq!((outcome.prefix_blocks, &buffer), (2, &second.bytes), "at offset {byte_count}");
            let (outcome, buffer) = cancelled.finish();
            first.assert_prefix(&outcome, &buffer);
        }
    }
}

/// <https://github.com/LMCache/LMCache/issues/4133>
#[test]
fn eviction_between_lookup_and_restore_shortens_the_reported_prefix() {
    let blocks = Blocks::new(1, 8, 4096);
    let mut answers: Vec<_> = (0..8).map(|index| Answer::for_block(&blocks, index, GRANT)).collect();
    let presence = Answer::for_probe(&answers, GRANT);
    answers[3] = Reply::Missing { index: 3 }.into();
    let node = MockNode::start(move |request| match request {
        Request::Probe { .. } => vec![presence.clone()],
        Request::Get { .. } => answers.clone(),
        _ => Vec::new(),
    });
    let client = node.create_client();
    assert_eq!(client.lookup(&blocks.prompt.keys, LONG_TIMEOUT).prefix_blocks, 8);
    let outcome = blocks.restore(&client);
    assert_eq!(
        (outcome.prefix_blocks, outcome.blocks[3].status, outcome.blocks[4].status),
        (3, Status::Miss, Status::Skipped)
    );
}

#[derive(Clone, Copy, Debug)]
enum Renewal {
    Present(LeaseGrant),
    /// The key has another commit with the same bytes.
    Rewritten,
    Purged,
    Fenced,
}

/// Returns the status of a restore, a lookup and a store against a node whose final answers carry
/// `grant` and pass through `change`, and whose renewals find `renewal`.
fn call_mock(grant: LeaseGrant, renewal: Renewal, change: fn(Answer) -> Answer) -> [Status; 3] {
    let blocks = Blocks::new(1, 1, 4096);
    let calls: [&dyn Fn(&Client) -> _; 3] = [
        &|client| blocks.restore(client),
        &|client| client.lookup(&blocks.prompt.keys, LONG_TIMEOUT),
        &|client| blocks.try_store(client),
    ];
    calls.map(|call| {
        let block = Answer::for_block(&blocks, 0, grant);
        let node = MockNode::start(move |request| {
            let answer = match request {
                Request::Get { .. } => block.clone(),
                Request::Probe { purpose: Purpose::Lookup, .. } => Answer::for_probe(from_ref(&block), grant),
                Request::Commit { .. } => {
                    Reply::Committed { grant, outcome: CommitOutcome::Committed, commit: None }.into()
                }
                Request::Reserve(_) => {
                    let last_purge = LastPurge { age: Duration::MAX, completion: None };
                    let outcomes = vec![ReserveOutcome::Granted(ReservationId(1))];
                    return vec![
                        Reply::Reserved {
                            grant: GRANT,
                            accepted_count: 1,
                            outcomes,
                            last_purge,
                            has_max_age: false,
                        }
                        .into(),
                    ];
                }
                Request::Probe { purpose: Purpose::Recheck, .. } => {
                    return vec![match renewal {
                        Renewal::Present(grant) => Answer::for_probe(from_ref(&block), grant),
                        Renewal::Rewritten => {
                            let mut rewritten = block.clone();
                            if let Reply::Block { commit, .. } = &mut rewritten.reply {
                                commit.id = CommitId(2);
                            }
                            Answer::for_probe(&[rewritten], GRANT)
                        }
                        Renewal::Purged => Answer::for_probe(&[Reply::Missing { index: 0 }.into()], GRANT),
                        Renewal::Fenced => Reply::Rejected(Rejection::NoLease).into(),
                    }];
                }
                _ => return Vec::new(),
            };
            vec![change(answer)]
        });
        call(&node.create_client()).blocks[0].status
    })
}

const ACCEPTED: [Status; 3] = [Status::Hit, Status::Hit, Status::Committed];
const FENCED: [Status; 3] = [Status::Fenced, Status::Fenced, Status::Unknown];

#[test]
fn answer_from_another_epoch_is_fenced() {
    assert_eq!(call_mock(GRANT, Renewal::Fenced, |answer| answer), ACCEPTED);
    assert_eq!(
        call_mock(LeaseGrant { epoch: NEXT_EPOCH, ..GRANT }, Renewal::Fenced, |answer| answer),
        FENCED
    );
}

#[test]
fn answer_that_arrives_after_its_epoch_left_the_ring_is_fenced() {
    let statuses = call_mock(GRANT, Renewal::Fenced, |answer| Answer {
        next_epoch: Some(NEXT_EPOCH),
        delay: DELAY * 4,
        ..answer
    });
    assert_eq!(statuses, FENCED);
}

/// The node checks its lease and then pauses.
#[test]
fn answer_that_outlasts_its_lease_needs_a_renewal_of_the_same_epoch_and_block() {
    let grant = LeaseGrant { remaining: DELAY / 2, ..GRANT };
    let delay_answer = |answer| Answer { delay: DELAY, ..answer };
    assert_eq!(call_mock(grant, Renewal::Present(GRANT), delay_answer), ACCEPTED);
    assert_eq!(call_mock(grant, Renewal::Rewritten, delay_answer)[0], Status::Fenced);
    for renewal in
        [Renewal::Fenced, Renewal::Present(LeaseGrant { epoch: NEXT_EPOCH, ..GRANT }), Renewal::Purged]
    {
        assert_eq!(call_mock(grant, renewal, delay_answer), FENCED, "{renewal:?}");
    }
}

/// <https://github.com/kvcache-ai/Mooncake/pull/2579>
#[test]
fn protocol_version_mismatch_is_named_and_counted_on_both_sides() {
    for version in [PROTOCOL_VERSION - 1, PROTOCOL_VERSION + 1] {
        let fixture = Fixture::start(1, 8 << 20);
        fixture.proxy().set_faults(Faults { protocol_version: Some(version), ..Faults::default() });
        let config = fixture.testbed.create_client_config(Claims::UNRESTRICTED);
        let client = Client::new(ClientConfig { host_cache_bytes: Some(0), ..config }).unwrap();
        let blocks = Blocks::new(1, 1, 4096);
        assert_eq!(blocks.try_store(&client).blocks[0].reason, Reason::VersionMismatch);
        assert_eq!(blocks.restore(&client).blocks[0].reason, Reason::VersionMismatch);
        let metrics = client.get_metrics();
        assert!(
            metrics.iter().any(|(name, &count)| name.contains("version_mismatch") && count > 0),
            "{metrics:?}"
        );
        assert!(
            fixture.connect_raw().0.fetch_status().unwrap().counters.connection_errors["version_mismatch"]
                > 0
        );
    }
}
