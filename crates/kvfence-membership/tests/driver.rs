//! What the membership thread adds to its state machine: the wall clock.

mod support;

use std::time::{Duration, SystemTime};

use kvfence_net::clock::read_clock;
use support::{TestCluster, TestCoordinator, wait_until};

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
