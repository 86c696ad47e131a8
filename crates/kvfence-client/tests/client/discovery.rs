//! Which rings a client takes.

use kvfence_client::{Client, Reason, Runtime, Status};
use kvfence_core::message::Request;
use kvfence_core::ring::{Epoch, Generation};

use crate::mock::*;

#[test]
fn calls_before_the_first_ring_wait_for_it_or_fail_with_the_cause() {
    let node = MockNode::start(serve_hits);
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let closed_address = closed.local_addr().unwrap().to_string();
    let runtime = Runtime::new(Some(1)).unwrap();
    for (seeds, expected) in [
        (vec![&closed_address, &node.address], (Status::Hit, Reason::Ok)),
        (vec![&closed_address], (Status::Unavailable, Reason::ConnectionFailed)),
        (vec![], (Status::Unavailable, Reason::NoRing)),
    ] {
        let client = Client::with_runtime(create_config(seeds), &runtime);
        assert_eq!(list_results(&restore_blocks(&client, 1)), [expected]);
    }
}

#[test]
fn ring_of_another_generation_is_taken_only_from_a_node_with_a_lease() {
    let node = MockNode::start(serve_hits);
    let client = node.connect();
    let epoch = Epoch { generation: Generation([2; 16]), revision: 9, ..EPOCH };
    node.offer_ring(epoch, false);
    wait_until(|| {
        client.lookup(&create_keys(1), LONG_TIMEOUT);
        node.count_requests(|request| *request == Request::GetRing) >= 10
    });
    assert!(client.get_ring().contains_epoch(&EPOCH));
    node.offer_ring(epoch, true);
    wait_until(|| client.get_ring().contains_epoch(&epoch));
}

#[test]
fn ring_changes_leave_no_connection_behind() {
    let node = MockNode::start(serve_hits);
    let client = node.connect();
    for revision in 2..12 {
        node.offer_ring(Epoch { revision, ..EPOCH }, true);
        client.lookup(&create_keys(1), LONG_TIMEOUT);
        wait_until(|| client.get_ring().version.revision == revision);
    }
    wait_until(|| node.count_connections() == 1);
}

#[test]
fn ring_of_another_cluster_at_a_members_address_is_never_taken() {
    let (seed, member) = (MockNode::start(serve_hits), MockNode::start(serve_hits));
    seed.offer_other_member(&member.address);
    let client = seed.connect();
    drop(seed);
    member.offer_ring(Epoch { generation: Generation([2; 16]), ..EPOCH }, true);
    wait_until(|| {
        client.lookup(&create_keys(1), LONG_TIMEOUT);
        member.count_requests(|request| *request == Request::GetRing) >= 20
    });
    assert!(client.get_ring().contains_epoch(&EPOCH));
}
