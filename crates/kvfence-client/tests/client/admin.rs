//! Admin calls with seeds that stall or refuse.

use std::sync::{Arc, Weak};
use std::time::Duration;

use kvfence_client::admin::{AdminError, PurgeCall, fetch_ring, fetch_status, purge};
use kvfence_core::message::purge::{PurgeReply, PurgeRequest, PurgeWait, PurgeWaitCause};
use kvfence_core::message::{Rejection, Reply, Request};
use kvfence_core::ring::{Epoch, Generation};

use crate::mock::*;

const SHORT_LEASE: Duration = Duration::from_millis(300);
const COMPLETE: Reply = Reply::Purge(PurgeReply::Complete { copy_count: 7, has_old_ring: false });
const WAIT: PurgeWait = PurgeWait { cause: PurgeWaitCause::HiddenNodes, remaining: Duration::from_secs(300) };
const WAITING: Reply = Reply::Purge(PurgeReply::Waiting(WAIT));

/// Starts a node that answers a purge with `reply` after `delay`. Only the node that `is_preferred` has a lease.
fn start_node(reply: Option<Reply>, delay: Duration, is_preferred: bool) -> MockNode {
    let node = MockNode::start(move |_| {
        std::thread::sleep(delay);
        Vec::from_iter(reply.clone())
    });
    node.offer_ring(Epoch { revision: 1 + u64::from(is_preferred), ..EPOCH }, is_preferred);
    node.set_remaining_lease(SHORT_LEASE);
    node
}

fn start_working_node() -> MockNode {
    start_node(Some(COMPLETE), Duration::ZERO, false)
}

fn count_purges(node: &MockNode) -> usize {
    node.count_requests(|request| matches!(request, Request::Purge(_)))
}

async fn purge_through(seeds: &[&MockNode]) -> Result<u64, AdminError> {
    purge(&create_config(seeds.iter().map(|seed| &seed.address)), "acme", None, LONG_TIMEOUT).await
}

#[tokio::test]
async fn another_seed_or_member_repeats_the_purge_of_a_stalled_seed() {
    let (stalled, working) = (start_node(None, Duration::ZERO, true), start_working_node());
    assert_eq!(purge_through(&[&stalled, &working]).await.unwrap(), 7);
    stalled.offer_other_member(&working.address);
    assert_eq!(purge_through(&[&stalled]).await.unwrap(), 7);
    assert_eq!([&stalled, &working].map(count_purges), [2, 2]);
}

#[tokio::test]
async fn a_slow_purge_still_counts_if_its_repetition_stalls_or_fails() {
    for reply in [None, Some(Reply::Rejected(Rejection::Overloaded))] {
        let slow = start_node(Some(COMPLETE), 8 * SHORT_LEASE, true);
        let other = start_node(reply, Duration::ZERO, false);
        assert_eq!((purge_through(&[&slow, &other]).await.unwrap(), count_purges(&other)), (7, 1));
    }
}

#[tokio::test]
async fn a_rejected_purge_is_repeated_only_if_the_node_is_the_cause() {
    let failure = Rejection::Failed("no store".into());
    for (rejection, expected_count) in [(failure, 1), (Rejection::Overloaded, 1), (Rejection::Denied, 0)] {
        let (first, working) =
            (start_node(Some(Reply::Rejected(rejection)), Duration::ZERO, true), start_working_node());
        first.set_remaining_lease(LONG_TIMEOUT);
        let result = purge_through(&[&first, &working]).await;
        assert_eq!((result.is_ok(), count_purges(&working)), (expected_count == 1, expected_count));
    }
}

#[tokio::test]
async fn a_node_that_has_restarted_since_it_failed_a_purge_repeats_it() {
    let node = Arc::new_cyclic(|node: &Weak<MockNode>| {
        let node = node.clone();
        MockNode::start(move |_| {
            let node = node.upgrade().unwrap();
            if count_purges(&node) > 0 {
                return vec![COMPLETE];
            }
            node.offer_ring(Epoch { incarnation: EPOCH.incarnation + 1, ..EPOCH }, true);
            vec![Reply::Rejected(Rejection::Failed("not a member".into()))]
        })
    });
    assert_eq!((purge_through(&[&node]).await.unwrap(), count_purges(&node)), (7, 2));
}

#[tokio::test]
async fn a_seed_that_stalls_in_the_handshake_fails_only_its_own_status() {
    let (listener, working) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), start_working_node());
    let address = listener.local_addr().unwrap().to_string();
    let config = create_config([&address, &working.address]);
    let calls = async {
        (fetch_ring(&config, Duration::MAX).await, purge(&config, "acme", None, Duration::MAX).await)
    };
    assert!(matches!(tokio::time::timeout(LONG_TIMEOUT, calls).await, Ok((Ok(_), Ok(7)))));
    assert!(matches!(fetch_status(&address, &config, SHORT_LEASE).await, Err(AdminError::Timeout { .. })));
}

#[tokio::test]
async fn a_repetition_has_the_call_id_of_its_purge_and_another_purge_has_not() {
    let (sender, call_ids) = std::sync::mpsc::channel();
    let [first, second] = [sender.clone(), sender].map(|sender| {
        MockNode::start(move |request| {
            if let Request::Purge(PurgeRequest { call_id, .. }) = request {
                sender.send(*call_id).unwrap();
            }
            vec![Reply::Rejected(Rejection::Overloaded)]
        })
    });
    for _ in 0..2 {
        purge_through(&[&first, &second]).await.unwrap_err();
    }
    let call_ids = Vec::from_iter(call_ids.try_iter());
    assert!(matches!(call_ids[..], [a, b, c, d] if a == b && c == d && a != c), "{call_ids:?}");
}

#[tokio::test]
async fn a_waiting_purge_is_repeated_until_it_is_complete() {
    let node = Arc::new_cyclic(|node: &Weak<MockNode>| {
        let node = node.clone();
        MockNode::start(move |_| {
            vec![if count_purges(&node.upgrade().unwrap()) < 3 { WAITING } else { COMPLETE }]
        })
    });
    let (call, mut waits) = (PurgeCall::new("acme", None, LONG_TIMEOUT), Vec::new());
    assert_eq!(call.run(&create_config([&node.address]), |wait| waits.push(wait)).await.unwrap(), 7);
    assert_eq!(waits, [WAIT; 3]);
}

#[tokio::test]
async fn a_purge_that_still_waits_at_its_timeout_reports_the_cause() {
    let node = start_node(Some(WAITING), Duration::from_millis(20), true);
    let result = purge(&create_config([&node.address]), "acme", None, Duration::from_secs(2)).await;
    assert!(matches!(result, Err(AdminError::PurgePending(WAIT))), "{result:?}");
}

#[tokio::test]
async fn an_announced_wait_extends_the_timeout_on_request() {
    let started_at = std::time::Instant::now();
    let node = MockNode::start(move |_| {
        std::thread::sleep(Duration::from_millis(20));
        vec![if started_at.elapsed() < Duration::from_secs(3) { WAITING } else { COMPLETE }]
    });
    let mut call = PurgeCall::new("acme", None, Duration::from_secs(2));
    call.extends_timeout = true;
    assert_eq!(call.run(&create_config([&node.address]), |_| {}).await.unwrap(), 7);
}

#[tokio::test]
async fn a_purge_fails_while_a_ring_of_an_earlier_release_runs() {
    let reply = Reply::Purge(PurgeReply::Complete { copy_count: 7, has_old_ring: true });
    let result = purge_through(&[&start_node(Some(reply), Duration::ZERO, true)]).await;
    assert!(matches!(result, Err(AdminError::OldRing { copy_count: 7 })), "{result:?}");
}

#[tokio::test]
async fn a_purge_that_began_with_the_ring_of_an_earlier_generation_is_repeated_with_the_current_one() {
    const GENERATION: Generation = Generation([0xab; 16]);
    let start_node = || {
        Arc::new_cyclic(|node: &Weak<MockNode>| {
            let node = node.clone();
            MockNode::start(move |request| {
                if matches!(request, Request::Purge(PurgeRequest { ring_version, .. }) if ring_version.generation == GENERATION)
                {
                    return vec![COMPLETE];
                }
                node.upgrade().unwrap().offer_ring(Epoch { generation: GENERATION, ..EPOCH }, true);
                vec![Reply::Rejected(Rejection::Failed("another generation".into()))]
            })
        })
    };
    let node = start_node();
    assert_eq!((purge_through(&[&node]).await.unwrap(), count_purges(&node)), (7, 2));
    let node = start_node();
    let mut call = PurgeCall::new("acme", None, LONG_TIMEOUT);
    call.are_old_nodes_stopped = true;
    assert_eq!(
        (call.run(&create_config([&node.address]), |_| {}).await.unwrap(), count_purges(&node)),
        (7, 2)
    );
    // The statement was about the earlier generation.
    assert_eq!(count_statements(&node), 1);
}

#[tokio::test]
async fn a_purge_fails_if_its_seeds_have_leases_in_different_rings() {
    let nodes = [start_working_node(), start_working_node()];
    nodes[0].offer_ring(EPOCH, true);
    let other_epoch = Epoch { generation: Generation([0xab; 16]), ..EPOCH };
    nodes[1].offer_ring(other_epoch, true);
    let error = purge_through(&nodes.each_ref()).await.unwrap_err().to_string();
    assert!(nodes.iter().all(|node| error.contains(&node.address)), "{error}");
    nodes[1].offer_ring(other_epoch, false);
    assert_eq!(purge_through(&nodes.each_ref()).await.unwrap(), 7);
}

#[tokio::test]
async fn a_purge_compares_the_ring_of_a_seed_that_answers_200_ms_later() {
    let (near, distant) = (start_working_node(), start_working_node());
    near.offer_ring(EPOCH, true);
    distant.offer_ring(Epoch { generation: Generation([0xab; 16]), ..EPOCH }, true);
    let config =
        create_config([&near.address, &start_late_proxy(&distant, Duration::from_millis(200)).await]);
    let result = purge(&config, "acme", None, LONG_TIMEOUT).await;
    assert!(matches!(result, Err(AdminError::DifferentRings { .. })), "{result:?}");
}

/// Returns an address whose connections reach `node` after `delay`.
async fn start_late_proxy(node: &MockNode, delay: Duration) -> String {
    let (proxy, target) = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), node.address.clone());
    let address = proxy.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = proxy.accept().await {
            tokio::time::sleep(delay).await;
            let mut upstream = tokio::net::TcpStream::connect(&target).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut upstream).await });
        }
    });
    address
}

#[tokio::test]
async fn a_statement_covers_no_ring_that_arrives_long_after_the_start() {
    let node = start_working_node();
    let config = create_config([&start_late_proxy(&node, Duration::from_millis(5100)).await]);
    let mut call = PurgeCall::new("acme", None, LONG_TIMEOUT);
    call.are_old_nodes_stopped = true;
    assert_eq!(call.run(&config, |_| {}).await.unwrap(), 7);
    assert_eq!((count_purges(&node), count_statements(&node)), (1, 0));
}

fn count_statements(node: &MockNode) -> usize {
    node.count_requests(|request| matches!(request, Request::Purge(request) if request.are_old_nodes_stopped))
}
