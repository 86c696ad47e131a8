//! A log subscriber that blocks delays no call. It is process-wide, so this test has its own executable.

#[allow(dead_code, reason = "this test uses a part of the mock")]
#[path = "client/mock.rs"]
mod mock;

use std::sync::atomic::{AtomicBool, Ordering};

use kvfence_client::Reason;
use mock::*;

static IS_BLOCKED: AtomicBool = AtomicBool::new(false);

#[test]
fn calls_go_on_while_the_log_subscriber_blocks() {
    let block_forever = || -> std::io::Sink {
        IS_BLOCKED.store(true, Ordering::SeqCst);
        loop {
            std::thread::park();
        }
    };
    tracing_subscriber::fmt().with_writer(block_forever).init();
    let (node, other_node) = (MockNode::start(serve_hits), MockNode::start(serve_hits));
    let runtime = kvfence_client::Runtime::new(Some(1)).unwrap();
    let [client, other_client] = [&node, &other_node]
        .map(|node| kvfence_client::Client::with_runtime(create_config([&node.address]), &runtime));
    assert!(client.wait_until_ready(LONG_TIMEOUT));
    drop(node);
    wait_until(|| IS_BLOCKED.load(Ordering::SeqCst));
    assert_eq!(client.lookup(&create_keys(1), LONG_TIMEOUT).blocks[0].reason, Reason::ConnectionFailed);
    wait_until(|| restore_blocks(&other_client, 1).prefix_blocks == 1);
}
