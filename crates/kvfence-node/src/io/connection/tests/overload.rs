//! A node whose I/O threads are saturated.

use super::*;
use crate::state::schedule::{Delivery, Demand, Scheduler, SendResult};
use crate::state::shared_scheduler::ScheduledConnection;

/// More than a thread can send during a test.
const BACKLOG_BYTES: u64 = 1 << 40;

/// Queues a transfer without a socket on the thread with `thread_index`.
fn create_backlog(node: &Node, thread_index: usize) -> ScheduledConnection {
    let route = Route { thread_index, host: [127, 0, 0, 2].into(), is_same_host: true, segment_bytes: 1500 };
    let demand = Demand {
        tenant: Some("other".into()),
        block_bytes: BACKLOG_BYTES,
        block_count: 1,
        max_wait: Duration::MAX,
        timeout: Duration::MAX,
    };
    let connection = node.state().scheduler().open_connection(route, std::task::Waker::noop().clone());
    assert_eq!(
        connection.update(read_clock(), |scheduler, id, now| scheduler.admit(id, &demand, now)).block_count,
        1
    );
    connection
}

/// Takes one grant of each backlog every 10 ms. The backlogs never shrink, so their threads are never idle.
async fn take_grants(backlogs: &[ScheduledConnection]) {
    loop {
        for connection in backlogs {
            let Some(grant) = connection.update(read_clock(), Scheduler::take_grant) else { continue };
            let result = SendResult {
                sent_bytes: grant.byte_count,
                remaining_bytes: BACKLOG_BYTES,
                is_block_open: false,
            };
            connection.update(read_clock(), |scheduler, id, now| {
                scheduler.report_delivery(id, Delivery::default(), now);
                scheduler.finish_grant(id, result, now);
            });
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn an_overloaded_thread_sheds_writes_serves_reads_and_recovers() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    let backlogs = [0, 1].map(|thread_index| create_backlog(&node.node, thread_index));
    let check_overload = async {
        node.wait_until(|status| status.overloaded_thread_count == 2).await;
        let expected = [ReserveOutcome::AlreadyPresent, ReserveOutcome::Refused(Refusal::Overloaded)];
        let reply = client.call(create_reserve(create_batch(&namespace, &[1, 2]))).await;
        assert!(matches!(&reply, Reply::Reserved { outcomes, .. } if *outcomes == expected), "{reply:?}");
        client.begin_get(&namespace, &[1]).await;
        client.expect_block(&namespace, 1).await;
    };
    tokio::select! {
        () = check_overload => {}
        () = take_grants(&backlogs) => {}
    }

    drop(backlogs);
    node.wait_until(|status| status.overloaded_thread_count == 0).await;
    client.put(&namespace, 2).await;
}
