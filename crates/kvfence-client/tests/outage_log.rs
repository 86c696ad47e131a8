//! The log shows both ends of an outage. Its subscriber is process-wide, so this test has its own executable.

#[allow(dead_code, reason = "this test uses a part of the mock")]
#[path = "client/mock.rs"]
mod mock;

use std::io::{BufRead, BufReader};
use std::sync::{Arc, mpsc};

use kvfence_client::Client;
use mock::*;

#[test]
fn log_names_the_start_and_the_end_of_an_outage() {
    let (reader, writer) = std::io::pipe().unwrap();
    tracing_subscriber::fmt().with_writer(Arc::new(writer)).init();
    let (line_sender, lines) = mpsc::channel();
    std::thread::spawn(move || BufReader::new(reader).lines().try_for_each(|line| line_sender.send(line)));
    let receive_line = || lines.recv_timeout(LONG_TIMEOUT).unwrap().unwrap();

    let node = MockNode::start(serve_hits);
    node.offer_ring(EPOCH, false);
    let _client = Client::new(create_config([&node.address])).unwrap();
    assert!(receive_line().contains("cannot reach the cluster"));
    node.offer_ring(EPOCH, true);
    assert!(receive_line().contains("the cluster is reachable again"));
}
