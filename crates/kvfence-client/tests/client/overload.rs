//! A client adds no load to nodes that are late or silent, and returns to full speed afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use kvfence_client::{Reason, Status};
use kvfence_core::message::{Rejection, Reply, Request};

use crate::mock::*;

const STALL_TIMEOUT: Duration = Duration::from_millis(200);

#[test]
fn silent_node_is_avoided_and_then_readmitted() {
    let is_serving = Arc::new(AtomicBool::new(false));
    let node_is_serving = is_serving.clone();
    let node = MockNode::start(move |request| {
        wait_until(|| node_is_serving.load(Ordering::SeqCst));
        serve_hits(request)
    });
    let client = node.connect_with(Duration::from_millis(200));
    assert_eq!(list_results(&restore_blocks(&client, 1)), [(Status::Timeout, Reason::NodeStalled)]);
    is_serving.store(true, Ordering::SeqCst);
    wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    wait_until(|| node.count_connections() == 1);
}

#[test]
fn stall_cancels_the_get_and_keeps_the_connection() {
    let is_first = AtomicBool::new(true);
    let node = MockNode::start(move |request| match request {
        Request::Get { .. } if is_first.swap(false, Ordering::SeqCst) => Vec::new(),
        request => serve_hits(request),
    });
    let client = node.connect_with(STALL_TIMEOUT);
    restore_blocks(&client, 1);
    wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    // The other connection fetched the ring.
    assert_eq!(node.count_accepted_connections(), 2);
    assert!(node.count_requests(|request| matches!(request, Request::Cancel { .. })) > 0);
}

#[test]
fn stalls_of_most_nodes_cause_no_retries_and_no_stores_on_substitutes() {
    let (substitute, silent) = (MockNode::start(serve_hits), MockNode::start(|_| Vec::new()));
    let mut nodes = vec![(&silent, u32::MAX); 8];
    nodes.push((&substitute, 1));
    nodes.iter().for_each(|(node, _)| node.offer_nodes(&nodes));
    let client = substitute.connect_with(STALL_TIMEOUT);
    let (keys, mut buffer) = (create_keys(1000), vec![0; 1000 * BLOCK_BYTES]);
    let outcome = client.restore(&keys, &mut buffer, LONG_TIMEOUT).unwrap();
    assert!(
        list_results(&outcome).contains(&(Status::Timeout, Reason::NodeStalled)),
        "{}",
        outcome.prefix_blocks
    );
    client.store(&keys, &buffer, STALL_TIMEOUT).unwrap();
    let is_reserve = |request: &Request| matches!(request, Request::Reserve { .. });
    assert_eq!(substitute.count_requests(is_reserve), 0);
}

#[test]
fn rejection_of_a_cancelled_get_withholds_stores() {
    let node = MockNode::start(|request| match request {
        Request::Get { .. } => {
            std::thread::sleep(STALL_TIMEOUT);
            vec![Reply::Rejected(Rejection::Overloaded)]
        }
        request => serve_hits(request),
    });
    let (client, keys, mut buffer) = (node.connect(), create_keys(1), [0; BLOCK_BYTES]);
    wait_until(|| {
        let outcome = client.restore(&keys, &mut buffer, STALL_TIMEOUT / 10).unwrap();
        // The reply to the lookup follows the rejection.
        client.lookup(&keys, LONG_TIMEOUT);
        outcome.blocks[0].reason == Reason::Deadline
            && client.store(&keys, &buffer, STALL_TIMEOUT).unwrap().blocks[0].reason == Reason::Overloaded
    });
}

#[test]
fn connection_that_drops_only_gets_of_ended_calls_is_replaced() {
    let node = MockNode::start(|request| match request {
        Request::Get { .. } => Vec::new(),
        Request::Probe { batch, .. } => {
            serve_probe(batch, STALL_TIMEOUT / 100, |key| Some(create_commit(key)))
        }
        request => serve_hits(request),
    });
    let (client, keys) = (node.connect_with(STALL_TIMEOUT), create_keys(1));
    // A node that has announced a wait is probed, so no ping follows its get.
    wait_until(|| client.lookup(&keys, LONG_TIMEOUT).prefix_blocks == 1);
    wait_until(|| {
        client.restore(&keys, &mut [0; BLOCK_BYTES], STALL_TIMEOUT / 4).unwrap();
        node.count_requests(|request| matches!(request, Request::Get { .. })) > 0
    });
    wait_until(|| node.count_accepted_connections() > 2);
}

#[test]
fn silently_dropped_connection_is_replaced_before_the_ping_timeout() {
    const STALL_TIMEOUT: Duration = Duration::from_millis(500);
    let node = MockNode::start(serve_hits);
    let client = node.connect_with(STALL_TIMEOUT);
    wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    node.drop_connections_silently();
    let dropped_at = Instant::now();
    wait_until(|| restore_blocks(&client, 1).prefix_blocks == 1);
    assert!(
        (STALL_TIMEOUT..10 * STALL_TIMEOUT).contains(&dropped_at.elapsed()),
        "{:?}",
        dropped_at.elapsed()
    );
}

#[test]
fn silent_node_whose_kernel_acknowledges_the_ping_keeps_its_connection() {
    const STALL_TIMEOUT: Duration = Duration::from_millis(500);
    let node = MockNode::start(|_| Vec::new());
    let client = node.connect_with(STALL_TIMEOUT);
    assert_eq!(list_results(&restore_blocks(&client, 1)), [(Status::Timeout, Reason::NodeStalled)]);
    std::thread::sleep(4 * STALL_TIMEOUT);
    // A new connection would carry a second ping.
    assert_eq!(node.count_requests(|request| matches!(request, Request::Ping { .. })), 1);
}

#[test]
fn stall_within_a_block_closes_the_connection() {
    let node = MockNode::start(serve_hits);
    node.set_chunk_delay(10 * LONG_TIMEOUT);
    let client = node.connect_with(STALL_TIMEOUT);
    assert_eq!(list_results(&restore_blocks(&client, 1)), [(Status::Timeout, Reason::NodeStalled)]);
    // Within the timeout of a ping, only the stall can replace the connection.
    let stalled_at = Instant::now();
    wait_until(|| node.count_accepted_connections() > 2);
    assert!(stalled_at.elapsed() < 9 * STALL_TIMEOUT);
}

#[test]
fn block_that_a_busy_node_has_begun_in_time_is_not_cancelled() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let node = MockNode::start(|request| {
        let mut replies = serve_hits(request);
        if let Some(Reply::Admitted { wait, .. }) = replies.first_mut() {
            *wait = TIMEOUT / 10;
            replies.insert(0, Reply::Overloaded);
        }
        replies
    });
    node.set_chunk_delay(TIMEOUT * 2 / 5);
    let outcome = node.connect().restore(&create_keys(1), &mut [0; BLOCK_BYTES], TIMEOUT).unwrap();
    assert_eq!(list_results(&outcome), [(Status::Hit, Reason::Ok)]);
}
