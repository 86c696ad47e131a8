//! How calls treat slow and overloaded nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvfence_client::{Client, Outcome, Reason, Status};
use kvfence_core::health::{Suspicion, Verdict};
use kvfence_core::message::{Rejection, Reply, Request};

use crate::mock::*;

/// Enough blocks for several runs on each member.
const BLOCK_COUNT: u32 = 100;

/// Starts a ring of four members. A lookup gets `notice`, a reserve is denied, and `serve_get` answers gets.
fn start_ring(
    notice: Reply,
    serve_get: impl Fn(&Request) -> Vec<Reply> + Send + Sync + 'static,
) -> (MockNode, Client) {
    let node = MockNode::start(move |request| match request {
        Request::Lookup(_) => [vec![notice.clone()], serve_hits(request)].concat(),
        Request::Reserve(_) => vec![Reply::Rejected(Rejection::Denied)],
        request => serve_get(request),
    });
    node.offer_members(4);
    let client = node.connect();
    (node, client)
}

fn receive_notice(client: &Client) {
    client.lookup(&create_keys(1), LONG_TIMEOUT);
}

fn restore_within(client: &Client, timeout: Duration) -> Outcome {
    client
        .restore(&create_keys(BLOCK_COUNT), &mut vec![0; BLOCK_COUNT as usize * BLOCK_BYTES], timeout)
        .unwrap()
}

fn count_gets(node: &MockNode) -> usize {
    node.count_requests(|request| matches!(request, Request::Get(_)))
}

#[test]
fn restore_after_a_missed_deadline_requests_nothing_behind_its_first_run() {
    let (node, client) = start_ring(Reply::Overloaded, |_| Vec::new());
    restore_within(&client, Duration::from_secs(1));
    wait_until(|| count_gets(&node) == 4);
    restore_within(&client, Duration::from_secs(1));
    wait_until(|| count_gets(&node) > 4);
    assert_eq!(count_gets(&node), 5);
}

#[test]
fn pacing_ends_although_paced_restores_time_out() {
    // The node lets a get expire if it has only leading blocks, as the first get of a paced restore does.
    let is_serving = Arc::new(AtomicBool::new(false));
    let flag = is_serving.clone();
    let (_node, client) = start_ring(Reply::Overloaded, move |request| match request {
        Request::Get(batch)
            if !flag.load(Ordering::SeqCst) || batch.blocks.iter().all(|block| block.position < Some(20)) =>
        {
            vec![Reply::Rejected(Rejection::Expired)]
        }
        request => serve_hits(request),
    });
    assert_eq!(list_results(&restore_within(&client, LONG_TIMEOUT))[0], (Status::Timeout, Reason::Deadline));
    // A restore updates the pacing just after it returns, on the only I/O thread, which a store must pass.
    let wait_for_callbacks = || client.store(&create_keys(1), &[0; BLOCK_BYTES], LONG_TIMEOUT).unwrap();
    wait_for_callbacks();
    is_serving.store(true, Ordering::SeqCst);
    assert_eq!(restore_within(&client, LONG_TIMEOUT).prefix_blocks, 0);
    wait_until(|| restore_within(&client, LONG_TIMEOUT).prefix_blocks == BLOCK_COUNT as usize);
    wait_for_callbacks();
    assert_eq!(restore_within(&client, LONG_TIMEOUT).prefix_blocks, BLOCK_COUNT as usize);
}

#[test]
fn stall_verdict_is_checked_with_a_ping_on_the_idle_connection() {
    let notice = Reply::Suspect(Suspicion { epoch: EPOCH, verdict: Verdict::Stalled });
    let (node, client) = start_ring(notice, serve_hits);
    // The verdict applies to the first member, so it must arrive on another member's connection.
    let (keys, ring) = (create_keys(BLOCK_COUNT), client.get_ring());
    let blocks = restore_within(&client, LONG_TIMEOUT).blocks;
    let index = blocks.iter().position(|block| block.member.as_deref() != Some(&ring.members[0])).unwrap();
    client.lookup(&keys.slice(index..=index), LONG_TIMEOUT);
    wait_until(|| node.count_requests(|request| *request == Request::Ping) > 0);
    wait_until(|| restore_within(&client, LONG_TIMEOUT).prefix_blocks == BLOCK_COUNT as usize);
    let ring_request_count = node.count_requests(|request| *request == Request::GetRing);
    assert_eq!(node.count_accepted_connections(), ring.members.len() + ring_request_count);
}

#[test]
fn paced_restore_returns_every_block() {
    let (node, client) = start_ring(Reply::Overloaded, serve_hits);
    receive_notice(&client);
    let (keys, mut buffer) = (create_keys(BLOCK_COUNT), vec![0; BLOCK_COUNT as usize * BLOCK_BYTES]);
    assert_eq!(client.restore(&keys, &mut buffer, LONG_TIMEOUT).unwrap().prefix_blocks, keys.len());
    assert!(buffer == keys.keys().iter().flat_map(generate_block).collect::<Vec<_>>());
    assert!(count_gets(&node) > 4, "an unpaced restore sends one get to each member");
}

#[test]
fn restore_under_overload_stops_early_with_its_prefix() {
    let timeout = Duration::from_secs(4);
    let (node, client) = start_ring(Reply::Overloaded, move |request| {
        std::thread::sleep(timeout / 4);
        serve_hits(request)
    });
    receive_notice(&client);
    let outcome = restore_within(&client, timeout);
    assert!(outcome.prefix_blocks > 0);
    assert_eq!(list_results(&outcome)[outcome.prefix_blocks], (Status::Unavailable, Reason::Overloaded));
    assert_eq!(count_gets(&node), 1);
}

#[test]
fn store_is_refused_without_a_request_while_its_node_reports_overload() {
    let (node, client) = start_ring(Reply::Overloaded, serve_hits);
    let store_block =
        || list_results(&client.store(&create_keys(1), &[0; BLOCK_BYTES], LONG_TIMEOUT).unwrap());
    receive_notice(&client);
    assert_eq!(store_block(), [(Status::Refused, Reason::Overloaded)]);
    assert_eq!(node.count_requests(|request| matches!(request, Request::Reserve(_))), 0);
    wait_until(|| store_block() == [(Status::Denied, Reason::NotPermitted)]);
}

#[test]
fn slow_node_is_avoided_and_measured_until_its_verdict_expires() {
    let saw_last_block = Arc::new(AtomicBool::new(false));
    let flag = saw_last_block.clone();
    let notice = Reply::Suspect(Suspicion { epoch: EPOCH, verdict: Verdict::Slow });
    let (node, client) = start_ring(notice, move |request| {
        if let Request::Get(batch) = request {
            flag.fetch_or(
                batch.blocks.iter().any(|block| block.position == Some(BLOCK_COUNT - 1)),
                Ordering::SeqCst,
            );
        }
        serve_hits(request)
    });
    // Each restore ends at the slow member, so only a shadow restore can request the last block.
    wait_until(|| {
        receive_notice(&client);
        let outcome = restore_within(&client, LONG_TIMEOUT);
        assert_eq!(
            list_results(&outcome)[outcome.prefix_blocks],
            (Status::Unavailable, Reason::NodeSuspected)
        );
        saw_last_block.load(Ordering::SeqCst)
    });
    wait_until(|| restore_within(&client, LONG_TIMEOUT).prefix_blocks == BLOCK_COUNT as usize);
    wait_until(|| node.count_connections() == 4);
}

#[test]
fn shadow_restore_verifies_its_blocks() {
    // Each restore ends at the slow member, so only a shadow restore can find the corrupt last block.
    let last_key = *create_keys(BLOCK_COUNT).keys().last().unwrap();
    let notice = Reply::Suspect(Suspicion { epoch: EPOCH, verdict: Verdict::Slow });
    let (node, client) = start_ring(notice, move |request| {
        let mut replies = serve_hits(request);
        for reply in &mut replies {
            if let Reply::Block { key, checksum, .. } = reply
                && *key == last_key
            {
                checksum.0 ^= 1;
            }
        }
        replies
    });
    wait_until(|| {
        receive_notice(&client);
        restore_within(&client, LONG_TIMEOUT);
        node.count_requests(|request| matches!(request, Request::ReportCorruption { .. })) > 0
    });
}
