//! A client returns to full speed after a node was late or silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvfence_client::{Client, Outcome, Reason, Status};
use kvfence_core::message::Request;

use crate::mock::*;

const BLOCK_COUNT: u32 = 100;

fn restore_within_a_second(client: &Client) -> Outcome {
    let mut buffer = vec![0; BLOCK_COUNT as usize * BLOCK_BYTES];
    client.restore(&create_keys(BLOCK_COUNT), &mut buffer, Duration::from_secs(1)).unwrap()
}

/// Returns a client that has just missed a deadline. Its node then serves the gets with at least `min_key_count` keys.
fn start_pacing(min_key_count: usize) -> (MockNode, Client) {
    let is_first = AtomicBool::new(true);
    let node = MockNode::start(move |request| match request {
        Request::Get { batch, .. }
            if is_first.swap(false, Ordering::SeqCst) || batch.keys.len() < min_key_count =>
        {
            vec![create_admission(batch)]
        }
        request => serve_hits(request),
    });
    let client = node.connect();
    assert_eq!(list_results(&restore_within_a_second(&client))[0], (Status::Timeout, Reason::Deadline));
    (node, client)
}

#[test]
fn paced_restore_returns_every_block() {
    let (node, client) = start_pacing(0);
    let (keys, mut buffer) = (create_keys(BLOCK_COUNT), vec![0; BLOCK_COUNT as usize * BLOCK_BYTES]);
    assert_eq!(client.restore(&keys, &mut buffer, LONG_TIMEOUT).unwrap().prefix_blocks, keys.len());
    assert!(buffer == keys.keys().iter().flat_map(generate_block).collect::<Vec<_>>());
    let get_count = node.count_requests(|request| matches!(request, Request::Get { .. }));
    assert!(get_count > 2, "an unpaced restore sends one get");
}

#[test]
fn pacing_ends_although_paced_restores_time_out() {
    let (_node, client) = start_pacing(BLOCK_COUNT as usize);
    assert_eq!(restore_within_a_second(&client).prefix_blocks, 0);
    wait_until(|| restore_within_a_second(&client).prefix_blocks == BLOCK_COUNT as usize);
    assert_eq!(restore_blocks(&client, BLOCK_COUNT).prefix_blocks, BLOCK_COUNT as usize);
}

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
