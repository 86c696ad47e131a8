//! The node regains memory that a slow client or a damaged block would otherwise hold.

use super::*;

#[tokio::test]
async fn writer_that_trickles_data_loses_its_reservations() {
    let (node, namespace) = (TestNode::start(16 * MIB).await, create_namespace("acme", 2 * MIB));
    let mut writer = node.connect().await;
    let reservation = writer.reserve(&namespace, 0).await;
    writer.call(create_reserve(create_batch(&namespace, &[1, 2, 3, 4, 5, 6, 7]))).await;
    let trickle = async {
        loop {
            writer.send(&Request::Data { reservation }, &[0; 1024]).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = node.wait_until(|status| status.counters.expired_puts == 8) => {}
        () = trickle => {}
    }
    node.connect().await.put(&namespace, 8).await;
}

#[tokio::test]
async fn reservations_expire_while_the_request_queue_is_full() {
    let (node, namespace) = (TestNode::start(16 * MIB).await, create_namespace("acme", MIB));
    let mut client = node.connect().await;
    client.put(&namespace, 0).await;
    client.reserve(&namespace, 1).await;
    // The client never reads, so the answers fill the socket and the requests then fill the queue. The delay puts
    // the disconnection of this stalled reader, which would count as an abort, after the expiry.
    let send_requests = async {
        tokio::time::sleep(crate::state::store::RESERVATION_TIMEOUT * 2 / 3).await;
        loop {
            (0..1000).for_each(|_| client.0.sender.queue(1, &Request::GetStatus, 0));
            client.0.sender.flush().await.expect("the reservation expires before the disconnection");
        }
    };
    tokio::select! {
        biased;
        () = node.wait_until(|status| status.counters.expired_puts == 1) => {}
        () = send_requests => {}
    }
}

#[tokio::test]
async fn one_connection_cannot_take_the_whole_reservation_limit() {
    let (node, namespace) = (TestNode::start(320 * MIB).await, create_namespace("acme", 2 * MIB));
    let mut writer = node.connect().await;
    writer.call(create_reserve(create_batch(&namespace, &Vec::from_iter(0..160)))).await;
    node.connect().await.put(&namespace, 160).await;
}

#[tokio::test]
async fn reported_block_is_removed_only_if_it_is_corrupt_and_the_reporter_may_read_it() {
    let (node, namespace) = (TestNode::start(16 * MIB).await, create_namespace("acme", 2 * MIB + 5));
    let mut owner = node.connect().await;
    let claims = Claims { tenants: Some(vec!["other".into()]), rights: Rights::Admin };
    let mut other_tenant = node.try_connect(claims).await.unwrap();
    owner.put(&namespace, 1).await;
    owner.put(&namespace, 2).await;
    node.node.state().get_store().unwrap().corrupt_block(&namespace, &create_key(1));
    let create_report =
        |number| Request::ReportCorruption { namespace: namespace.clone(), key: create_key(number) };

    other_tenant.send(&create_report(1), &[]).await;
    other_tenant.call(PING).await;
    assert_eq!(owner.look_up(create_batch(&namespace, &[1, 2])).await, [true, true]);
    for number in [1, 2, 3] {
        owner.send(&create_report(number), &[]).await;
    }
    assert_eq!(owner.look_up(create_batch(&namespace, &[1, 2])).await, [false, true]);
    node.wait_until(|status| status.counters.corrupt_blocks == 1).await;
    owner.put(&namespace, 1).await;
    owner.begin_get(&namespace, &[1]).await;
    owner.expect_block(&namespace, 1).await;
}

#[tokio::test]
async fn reset_by_a_client_is_no_connection_error() {
    let node = TestNode::start(16 * MIB).await;
    let stream = TcpStream::connect(&node.address).await.unwrap();
    node.wait_until(|status| status.connection_count == 1).await;
    stream.set_zero_linger().unwrap();
    drop(stream);
    node.wait_until(|status| status.connection_count == 0).await;
    assert_eq!(NodeStatus::collect(&node.node, &Claims::UNRESTRICTED).counters.connection_errors["io"], 0);
}
