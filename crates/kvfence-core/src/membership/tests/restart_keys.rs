//! A claim of a restart key outlasts temporary faults.

use std::time::Duration;

use super::cluster::{Cluster, SECOND};
use crate::membership::ClaimError;
use crate::membership::neighbors::Neighbors;

const RESTART_TIMEOUT: Duration = Duration::from_secs(900);

/// Returns a cluster whose first node has deposited its key, and has stopped.
fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::create_new();
    cluster.add_nodes(node_count);
    cluster.access_machine(0).set_restart_timeout(RESTART_TIMEOUT);
    let mut cluster = cluster.start(0);
    cluster.nodes[0].is_running = false;
    cluster
}

fn restart_with_claim(cluster: &mut Cluster) {
    let epoch = cluster.nodes[0].lease.expect("the node had a lease").epoch;
    cluster.restart_node(0);
    cluster.access_machine(0).set_restart_timeout(RESTART_TIMEOUT);
    cluster.access_machine(0).set_claimed_epoch(Some(epoch));
}

fn wait_for_claim(cluster: &mut Cluster) -> Result<(), ClaimError> {
    cluster.wait_until(SECOND * 40, |cluster| cluster.nodes[0].claim_result.is_some());
    cluster.nodes[0].claim_result.take().unwrap().map(drop)
}

#[test]
fn claim_waits_for_peers_that_refuse_the_node_at_first() {
    let mut cluster = start_cluster(3);
    restart_with_claim(&mut cluster);
    cluster.nodes[0].reaches_peers = false;
    cluster.run_for(SECOND * 90);
    cluster.nodes[0].reaches_peers = true;
    assert_eq!(wait_for_claim(&mut cluster), Ok(()));
}

#[test]
fn epoch_that_no_peer_reaches_leaves_the_key_to_the_next_one() {
    let mut cluster = start_cluster(3);
    restart_with_claim(&mut cluster);
    cluster.nodes[0].is_reachable = false;
    cluster.run_for(SECOND * 90);
    assert_eq!(cluster.nodes[0].claim_result, None);
    cluster.nodes[0].is_reachable = true;
    assert_eq!(wait_for_claim(&mut cluster), Ok(()));
}

#[test]
fn claim_outlasts_the_heartbeat_interval_of_peers_with_a_longer_member_timeout() {
    for delay_index in 0..10 {
        let mut cluster = start_cluster(3);
        cluster.run_for(SECOND * 30 + SECOND * delay_index / 10);
        cluster.timing.member_timeout = SECOND / 2;
        restart_with_claim(&mut cluster);
        assert_eq!(wait_for_claim(&mut cluster), Ok(()), "delay_index {delay_index}");
    }
}

#[test]
fn claim_finds_a_holder_that_joins_have_displaced_from_the_successors() {
    let mut cluster = start_cluster(2);
    // Each of these names lies between the two nodes' in the circular order.
    let hash_name = |name: &str| *blake3::hash(name.as_bytes()).as_bytes();
    let get_position = |name: &str| (hash_name(name) < hash_name("node-0"), hash_name(name));
    let names = (0..).map(|index| format!("joiner-{index}"));
    for name in names.filter(|name| get_position(name) < get_position("node-1")).take(20) {
        cluster.add_node(&name);
    }
    cluster.run_for(SECOND * 30);
    let successors = Neighbors::select(&cluster.read_ring(), "node-0").successors;
    assert!(successors.iter().all(|member| &*member.name != "node-1"));
    restart_with_claim(&mut cluster);
    assert_eq!(wait_for_claim(&mut cluster), Ok(()));
}

#[test]
fn peers_erase_the_key_once_the_next_epoch_has_served() {
    let mut cluster = start_cluster(3);
    let first_lease = cluster.nodes[0].lease;
    restart_with_claim(&mut cluster);
    assert_eq!(wait_for_claim(&mut cluster), Ok(()));
    cluster.run_for(SECOND * 40);
    cluster.nodes[0].lease = first_lease;
    restart_with_claim(&mut cluster);
    assert_eq!(wait_for_claim(&mut cluster), Err(ClaimError::NoKey));
}
