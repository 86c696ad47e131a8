//! Gets and pings with payload: admission, order, chunks and cancellation.

use kvfence_core::limits::MAX_PING_BYTES;
use kvfence_core::message::redirects::Redirection;

use super::*;
use crate::state::schedule::{Delivery, Demand, Route};
use crate::state::session::MAX_TRANSFER_MEMORY_BYTES;

/// More than the sockets of one connection hold.
const LARGE_BLOCK_BYTES: usize = 32 * MIB;

#[tokio::test]
async fn a_get_decides_on_each_block_and_sends_those_present_in_order() {
    for block_bytes in [1, 4096, 100_000, 300_000, 2_000_000, 2 * MIB, 4 * MIB + 5] {
        let (node, namespace) = (TestNode::start(16 * MIB).await, create_namespace("acme", block_bytes));
        let mut client = node.connect().await;
        client.put(&namespace, 1).await;
        client.put(&namespace, 4).await;
        client.send(&create_get(create_batch(&namespace, &[1, 2, 4, 1, 5])), &[]).await;
        let (queued, absent) = (Admission::Queued, Admission::Absent);
        assert_eq!(client.receive_admissions().await, [queued, absent, queued, queued, absent]);
        for (expected_index, number) in [(0, 1), (2, 4), (3, 1)] {
            let frame = client.0.receiver.receive::<Response>().await.unwrap();
            assert!(matches!(frame.message.reply, Reply::Block { index, .. } if index == expected_index));
            client.finish_block(frame, &namespace, number).await;
        }
        client.send(&PING, &[]).await;
        assert!(matches!(client.receive().await, Reply::Pong { .. }));
    }
}

#[tokio::test]
async fn replies_without_payload_overtake_a_block_and_other_payload_does_not() {
    let node = TestNode::start(64 * MIB).await;
    let (large, small) = (create_namespace("acme", LARGE_BLOCK_BYTES), create_namespace("other", 100));
    let mut client = node.connect().await;
    client.put(&large, 1).await;
    client.put(&small, 2).await;
    client.begin_get(&large, &[1, 1]).await;
    let first_frame = client.0.receiver.receive().await.unwrap();
    for request in [PING, create_lookup(create_batch(&large, &[1])), create_get(create_batch(&small, &[2]))] {
        client.send(&request, &[]).await;
    }
    let replies = client.finish_block(first_frame, &large, 1).await;
    assert!(
        matches!(replies[..], [Reply::Pong { .. }, Reply::Probed { .. }, Reply::Admitted { .. }]),
        "{replies:?}"
    );
    client.expect_block(&small, 2).await;
    client.expect_block(&large, 1).await;
}

#[tokio::test]
async fn a_cancelled_get_finishes_only_its_open_block() {
    let (node, namespace) = (TestNode::start(64 * MIB).await, create_namespace("acme", LARGE_BLOCK_BYTES));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    client.put(&namespace, 2).await;
    let first_id = client.begin_get(&namespace, &[1; 4]).await;
    let first_frame = client.0.receiver.receive().await.unwrap();
    let second_id = client.send(&create_get(create_batch(&namespace, &[1; 4])), &[]).await;
    client.send(&create_get(create_batch(&namespace, &[2])), &[]).await;
    for request_id in [first_id, second_id, 999] {
        client.send(&Request::Cancel { request_id }, &[]).await;
    }
    assert_eq!(client.finish_block(first_frame, &namespace, 1).await.len(), 2);
    client.expect_block(&namespace, 2).await;
    node.wait_until(|status| status.link.queued_bytes == 0 && status.counters.dropped_gets == 7).await;
}

#[tokio::test]
async fn a_block_that_is_removed_or_late_while_queued_is_not_sent() {
    let (node, namespace) = (TestNode::start(32 * MIB).await, create_namespace("acme", LARGE_BLOCK_BYTES));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    let timeout = Duration::from_secs(1);
    client.send(&create_get(Batch { timeout, ..create_batch(&namespace, &[1, 1]) }), &[]).await;
    assert_eq!(client.receive_admissions().await, [Admission::Queued; 2]);
    let first_frame = client.0.receiver.receive().await.unwrap();
    tokio::time::sleep(timeout).await;
    client.finish_block(first_frame, &namespace, 1).await;
    assert_eq!(client.receive().await, Reply::Rejected(Rejection::Expired));

    client.begin_get(&namespace, &[1, 1]).await;
    let first_frame = client.0.receiver.receive().await.unwrap();
    node.node.apply_purge(Default::default(), &create_purge_scope("acme"));
    client.finish_block(first_frame, &namespace, 1).await;
    assert_eq!(client.receive().await, Reply::Missing { index: 1 });
}

/// Sends late gets to another host until the link has a limit. That moves the scheduler's clock an hour ahead, so
/// that no trial reaches its end.
fn limit_link(node: &TestNode) {
    let route =
        Route { thread_index: 0, host: [10, 0, 0, 1].into(), is_same_host: false, segment_bytes: 1448 };
    let (max_wait, timeout) = (Duration::MAX, Duration::MAX);
    let demand =
        Demand { tenant: Some("acme".into()), block_bytes: 1 << 30, block_count: 1, max_wait, timeout };
    let (scheduler, start) = (node.node.state().scheduler(), read_clock() + Duration::from_secs(3600));
    let connection = scheduler.open_connection(route, std::task::Waker::noop().clone());
    connection.update(start, |scheduler, id, now| {
        (scheduler.admit(id, &demand, now), scheduler.take_grant(id, now))
    });
    for seconds in 1..=3 {
        let delivery = Delivery { unacknowledged_bytes: (10 - seconds) * 10_000, is_blocked: false };
        connection.update(start + Duration::from_secs(seconds), |scheduler, id, now| {
            scheduler.report_delivery(id, delivery, now)
        });
    }
}

#[tokio::test]
async fn a_sample_needs_no_limit_and_is_rejected_soon_after_another() {
    let node = TestNode::start(2 * MIB).await;
    let (mut client, request) = (node.connect().await, Request::Ping { payload_bytes: 1 });
    let started_at = std::time::Instant::now();
    client.send(&request, &[]).await;
    assert_eq!(client.receive().await, Reply::Chunk);
    client.0.receiver.receive_payload(|piece| assert_eq!(piece, [0])).await.unwrap();
    assert!(matches!(client.receive().await, Reply::Pong { .. }));
    tokio::time::sleep(Duration::from_millis(250)).await;
    let reply = client.call(request).await;
    // On a busy machine, the next interval may have begun.
    let is_same_interval = started_at.elapsed() < Duration::from_millis(1500);
    assert!(reply == Reply::Rejected(Rejection::Overloaded) || !is_same_interval, "{reply:?}");
}

#[tokio::test]
async fn a_ping_gets_its_zeros_while_the_link_has_a_limit_and_its_pong_also_from_a_fenced_node() {
    let node = TestNode::start(2 * MIB).await;
    let mut client = node.connect().await;
    node.node.set_lease(None);
    assert_eq!(
        client.call(Request::Ping { payload_bytes: MAX_PING_BYTES as u32 }).await,
        Reply::Pong { grant: None }
    );
    limit_link(&node);
    assert!(matches!(client.receive().await, Reply::LinkRate { limit: Some(_), .. }));
    for payload_bytes in [1, 300_000, MAX_PING_BYTES as u32] {
        client.send(&Request::Ping { payload_bytes }, &[]).await;
        let mut bytes = Vec::new();
        while bytes.len() < payload_bytes as usize {
            assert_eq!(client.receive().await, Reply::Chunk);
            client.0.receiver.receive_payload(|piece| bytes.extend_from_slice(piece)).await.unwrap();
        }
        assert!(bytes == vec![0; payload_bytes as usize]);
        assert_eq!(client.receive().await, Reply::Pong { grant: None });
    }
    let reply = client.call(Request::Ping { payload_bytes: MAX_PING_BYTES as u32 + 1 }).await;
    assert!(matches!(reply, Reply::Rejected(Rejection::Invalid(_))), "{reply:?}");
}

#[tokio::test]
async fn a_connection_with_a_full_queue_has_its_gets_refused() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", MIB));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    let get_count = MAX_TRANSFER_MEMORY_BYTES / (MAX_REQUEST_BLOCKS * size_of_val(&create_key(0))) + 1;
    let Connection { mut receiver, mut sender } = client.0;
    // The last gets wait long in the socket. Only probed gets are exempt from shedding by queue delay.
    let batch = create_batch(&namespace, &[1; MAX_REQUEST_BLOCKS]);
    let get =
        Request::Get { batch, max_wait: Duration::MAX, is_probed: true, redirection: Redirection::Forbidden };
    for _ in 0..get_count {
        sender.queue(1, &get, 0);
    }
    let receive_admissions = async {
        let mut first_admissions = Vec::new();
        while first_admissions.len() < get_count {
            match receiver.receive::<Response>().await.unwrap().message.reply {
                Reply::Admitted { admissions, .. } => first_admissions.push(admissions[0]),
                Reply::Rejected(rejection) => panic!("a get was rejected with {rejection:?}"),
                _ => {}
            }
        }
        first_admissions
    };
    let (_, admissions) = tokio::join!(sender.flush(), receive_admissions);
    assert_eq!((admissions[0], admissions[get_count - 1]), (Admission::Queued, Admission::Refused));
}

#[tokio::test]
async fn paused_readers_neither_delay_another_reader_nor_count_in_its_wait() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 2 * MIB));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    let mut paused_readers = Vec::new();
    for _ in 0..4 {
        paused_readers.push(node.connect().await);
        paused_readers.last_mut().unwrap().begin_get(&namespace, &[1; 64]).await;
    }
    node.wait_until(|status| status.link.stalled_connection_count == 4).await;
    let batch = create_batch(&namespace, &[1]);
    client
        .send(
            &Request::Get {
                batch,
                max_wait: Duration::ZERO,
                is_probed: false,
                redirection: Redirection::Forbidden,
            },
            &[],
        )
        .await;
    assert_eq!(client.receive_admissions().await, [Admission::Queued]);
    client.expect_block(&namespace, 1).await;
    node.wait_until(|status| status.connection_count == 5 && status.link.unread_bytes > 0).await;
    drop(paused_readers);
    node.wait_until(|status| status.link.queued_bytes + status.link.in_flight_bytes == 0).await;
}
