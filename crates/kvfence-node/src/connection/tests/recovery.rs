//! The node regains memory that a slow client or a damaged block would otherwise hold.

use super::*;

#[tokio::test]
async fn writer_that_trickles_data_loses_its_reservations() {
    let (node, namespace) = (TestNode::start(16 * MIB).await, create_namespace("acme", 2 * MIB));
    let mut writer = node.connect().await;
    let reservation = writer.reserve(&namespace, 0).await;
    writer.call(Request::Reserve(create_batch(&namespace, &[1, 2, 3, 4, 5, 6, 7]))).await;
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
    for _ in 0..MAX_QUEUE_BYTES / (MAX_REQUEST_BLOCKS * size_of_val(&create_reference(0))) + 1 {
        client.send(&Request::Get(create_batch(&namespace, &[0; MAX_REQUEST_BLOCKS])), &[]).await;
    }
    let read_slowly = async {
        loop {
            client.expect_block(&namespace, 0).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = node.wait_until(|status| status.counters.expired_puts == 1) => {}
        () = read_slowly => {}
    }
}

#[tokio::test]
async fn one_connection_cannot_take_the_whole_reservation_limit() {
    let (node, namespace) = (TestNode::start(320 * MIB).await, create_namespace("acme", 2 * MIB));
    let mut writer = node.connect().await;
    writer.call(Request::Reserve(create_batch(&namespace, &Vec::from_iter(0..160)))).await;
    node.connect().await.put(&namespace, 160).await;
}
