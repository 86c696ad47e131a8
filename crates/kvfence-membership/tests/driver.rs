//! What the membership thread adds to its state machine: the wall clock, and the deadline of a leave.

mod support;

use std::time::{Duration, Instant, SystemTime};

use kvfence_core::membership::store::{Selector, Transaction};
use kvfence_core::membership::{PeerReply, PeerRequest};
use kvfence_net::ClientSecurity;
use kvfence_net::clock::read_clock;
use support::{LONG_TIMEOUT_FLAGS, TestCluster, TestCoordinator, create_store_client, wait_until};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Returns the URL of a proxy for `coordinator`, which closes all connections while `is_cut` is true.
async fn start_proxy(coordinator: &TestCoordinator, is_cut: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, target) =
        (format!("embedded://{}", listener.local_addr().unwrap()), coordinator.address.clone());
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            let (mut outbound, mut is_cut) = (TcpStream::connect(&target).await.unwrap(), is_cut.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = is_cut.wait_for(|is_cut| *is_cut) => {}
                    _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => {}
                }
            });
        }
    });
    url
}

#[tokio::test]
async fn each_lease_has_its_wall_clock_limit_before_it_takes_effect() {
    let coordinator = TestCoordinator::start_new_cluster();
    let cluster = TestCluster::start(&coordinator.url, &[], 1).await;
    let list_leases = || cluster.nodes[0].hooks.state.lock().unwrap().leases.clone();
    wait_until("the lease was renewed twice", || list_leases().len() >= 3).await;
    let (earliest_wall_time, now, latest_wall_time) = (SystemTime::now(), read_clock(), SystemTime::now());
    // The limit of the previous lease is earlier by a heartbeat interval of 1 s.
    let tolerance = Duration::from_millis(750);
    for (lease, limit) in list_leases() {
        let convert_end = |wall_time| {
            wall_time + lease.expires_at.duration_since(now) - now.duration_since(lease.expires_at)
        };
        let expected = convert_end(earliest_wall_time - tolerance)..convert_end(latest_wall_time + tolerance);
        assert!(
            limit.is_some_and(|limit| expected.contains(&limit)),
            "limit is {limit:?}; expected {expected:?}"
        );
    }
}

#[tokio::test]
async fn leave_outlasts_a_promise_that_is_longer_than_the_lease_and_writes_the_departure() {
    let (coordinator, is_cut) = (TestCoordinator::start_new_cluster(), watch::Sender::new(false));
    let url = start_proxy(&coordinator, is_cut.subscribe()).await;
    let cluster = TestCluster::start(&url, &["--member-timeout", "3s", "--outage-limit", "15m"], 2).await;
    cluster.wait_until_removers_are_stored().await;
    // A peer with a member timeout of 7 s asks for this promise.
    let (membership, duration) = (&cluster.nodes[0].membership, Duration::from_secs(7));
    let [remover_epoch, epoch] = [0, 1].map(|index| cluster.nodes[index].get_epoch().unwrap());
    let request =
        PeerRequest::Promise { remover: remover_epoch.incarnation, name: "cache-1".into(), epoch, duration };
    is_cut.send_replace(true);
    let request_promise = async {
        loop {
            let requested_at = Instant::now();
            if membership.handle_peer_request(request.clone()).await == PeerReply::Promised {
                return requested_at;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let requested_at =
        timeout(Duration::from_secs(60), request_promise).await.expect("the node gave no promise");
    is_cut.send_replace(false);
    membership.leave().await;
    assert!(requested_at.elapsed() >= duration, "the node left after {:?}", requested_at.elapsed());
    let mut store = create_store_client(&coordinator.url, &LONG_TIMEOUT_FLAGS, ClientSecurity::default());
    let transaction =
        Transaction { reads: vec![Selector::Prefix("departed/".into())], ..Transaction::default() };
    assert_eq!(store.execute(&transaction).await.unwrap().entries.len(), 1);
}
