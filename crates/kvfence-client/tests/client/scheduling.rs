//! Which connection requests a block, and when.

use std::collections::HashSet;
use std::sync::{Arc, Barrier, Mutex, Once};
use std::time::Duration;

use kvfence_client::{Client, ClientConfig, Runtime};
use kvfence_core::message::{Rejection, Reply, Request};

use crate::mock::*;

/// Many windows' worth of blocks.
const BLOCK_COUNT: usize = 2048;

#[test]
fn blocks_of_a_silent_connection_are_requested_once_on_another() {
    let keys = Arc::new(Mutex::new(Vec::new()));
    let node_keys = keys.clone();
    let node = MockNode::start(move |request| {
        let Request::Get(batch) = request else { return serve_hits(request) };
        let mut keys = node_keys.lock().unwrap();
        let is_first = keys.is_empty();
        keys.extend(batch.blocks.iter().map(|block| block.key));
        if is_first { Vec::new() } else { serve_hits(request) }
    });
    let config = ClientConfig {
        connections_per_node: Some(2),
        stall_timeout: 10 * LONG_TIMEOUT,
        ..ClientConfig::new([&node.address])
    };
    let client = Client::with_runtime(config, &Runtime::new(Some(2)).unwrap());
    let buffer = vec![0; BLOCK_COUNT * BLOCK_BYTES];
    let _pending = client.submit_restore(&create_keys(BLOCK_COUNT as u32), buffer, LONG_TIMEOUT).unwrap();
    wait_until(|| keys.lock().unwrap().len() >= BLOCK_COUNT);
    let keys = keys.lock().unwrap();
    assert_eq!((keys.len(), HashSet::<_>::from_iter(&*keys).len()), (BLOCK_COUNT, BLOCK_COUNT));
}

#[test]
fn delayed_store_does_not_wait_for_the_end_of_continuous_restores() {
    let (barrier, first_get) = (Arc::new(Barrier::new(2)), Once::new());
    let last_was_get = Arc::new(Mutex::new(false));
    let (node_barrier, node_last_was_get) = (barrier.clone(), last_was_get.clone());
    let node = MockNode::start(move |request| match request {
        Request::Get(_) => {
            first_get.call_once(|| _ = node_barrier.wait());
            *node_last_was_get.lock().unwrap() = true;
            serve_hits(request)
        }
        Request::Reserve(_) => {
            *node_last_was_get.lock().unwrap() = false;
            vec![Reply::Rejected(Rejection::Denied)]
        }
        _ => serve_hits(request),
    });
    let (client, buffer) = (node.connect(), vec![0; BLOCK_COUNT * BLOCK_BYTES]);
    // Together they exceed the largest window, which the slow first reply may cause.
    let keys = create_keys(BLOCK_COUNT as u32);
    let restores = [(); 4].map(|()| client.submit_restore(&keys, buffer.clone(), LONG_TIMEOUT).unwrap());
    let store = client.submit_store(&create_keys(1), vec![0; BLOCK_BYTES], LONG_TIMEOUT).unwrap();
    // Longer than a store yields to restores.
    std::thread::sleep(Duration::from_millis(50));
    barrier.wait();
    assert_eq!(restores.map(|restore| restore.finish().0.prefix_blocks), [BLOCK_COUNT; 4]);
    store.finish();
    assert_eq!(node.count_requests(|request| matches!(request, Request::Reserve(_))), 1);
    assert!(*last_was_get.lock().unwrap(), "the reserve came after the last get");
}
