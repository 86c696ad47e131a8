//! Peers that keep their sockets open and make no progress. The fault scenarios repeat these under load.

use std::net::TcpListener;
use std::time::Duration;

use kvfence_bench::faults::proxy::Flow;
use kvfence_bench::faults::testbed::wait_until;
use kvfence_client::{Client, ClientConfig, Status};

use crate::fixture::{Blocks, Fixture, MEMBER_TIMEOUT, assert_deadline};

fn assert_calls_end_on_time(client: &Client, blocks: &Blocks) {
    let (keys, mut buffer) = (&blocks.prompt.keys, blocks.bytes.clone());
    for timeout in [0, 1, 100].map(Duration::from_millis) {
        let outcomes = [
            assert_deadline(timeout, |timeout| client.store(keys, &blocks.bytes, timeout).unwrap()),
            assert_deadline(timeout, |timeout| client.restore(keys, &mut buffer, timeout).unwrap()),
            assert_deadline(timeout, |timeout| client.lookup(keys, timeout)),
        ];
        for outcome in outcomes {
            let status = outcome.blocks[0].status;
            assert!(matches!(status, Status::Aborted | Status::Timeout | Status::Unavailable), "{outcome:?}");
        }
    }
}

/// <https://github.com/LMCache/LMCache/pull/5047>
#[test]
fn calls_end_on_time_against_a_silent_trickling_or_stopped_node() {
    let blocks = Blocks::new(1, 4, 4096);
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = ClientConfig::new([silent_listener.local_addr().unwrap().to_string()]);
    assert_calls_end_on_time(&Client::new(config).unwrap(), &blocks);

    let mut fixture = Fixture::start(1, 8 << 20);
    let client = fixture.create_client();
    blocks.store(&client);
    fixture
        .proxy()
        .set_flows(Flow::Pass, Flow::Trickle { byte_count: 1, interval: Duration::from_millis(10) });
    assert_calls_end_on_time(&client, &blocks);
    fixture.testbed.cluster.nodes[0].process.pause().unwrap();
    fixture.proxy().clear_faults();
    assert_calls_end_on_time(&client, &blocks);
}

/// <https://github.com/kvcache-ai/Mooncake/issues/3937>
#[test]
fn stalled_coordinator_removes_no_healthy_node() {
    let mut fixture = Fixture::start(3, 8 << 20);
    let (client, blocks) = (fixture.create_client(), Blocks::new(1, 200, 4096));
    blocks.store(&client);
    let ring = fixture.testbed.observer.get_ring();
    fixture.testbed.pause_store().unwrap();
    std::thread::sleep(3 * MEMBER_TIMEOUT);
    assert_deadline(Duration::from_millis(100), |timeout| client.lookup(&blocks.prompt.keys, timeout));
    fixture.testbed.resume_store().unwrap();
    std::thread::sleep(2 * MEMBER_TIMEOUT);
    wait_until("all blocks are hits", || Ok(blocks.restore(&client).prefix_blocks == 200)).unwrap();
    assert_eq!(fixture.testbed.observer.get_ring(), ring);
}
