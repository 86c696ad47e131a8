//! An outage of the store while some of a node's removers are down.

use super::cluster::{Cluster, SECOND};

#[test]
fn running_nodes_keep_their_epochs_if_two_peers_crash_in_an_outage() {
    let mut cluster = Cluster::default().start(6);
    cluster.set_store_reachable(false);
    cluster.nodes[0].is_running = false;
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.list_serving_epochs().len(), 5);

    cluster.nodes[1].is_running = false;
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.list_serving_epochs().len(), 4, "running nodes have lost their epochs");
}

#[test]
fn any_minority_can_crash_in_an_outage_or_directly_before_it() {
    for (node_count, delay) in (3..=9).flat_map(|count| [0, 3, 8].map(|seconds| (count, SECOND * seconds))) {
        let (mut cluster, crashed_count) = (Cluster::default().start(node_count), (node_count - 1) / 2);
        cluster.nodes[..crashed_count].iter_mut().for_each(|node| node.is_running = false);
        let epochs = cluster.list_serving_epochs();
        cluster.run_for(delay);
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 20);
        assert_eq!((epochs.len(), cluster.list_serving_epochs()), (node_count - crashed_count, epochs));
    }
}

/// The nodes without the store have the same inputs in both runs. In the first, they are removed, so they must stop in both.
#[test]
fn half_of_a_ring_stops_without_the_store_whether_the_other_half_has_crashed_or_removes_it() {
    for (node_count, is_crashed) in [2, 4, 8].into_iter().flat_map(|count| [(count, false), (count, true)]) {
        let mut cluster = Cluster::default().start(node_count);
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            (node.reaches_store, node.is_reachable) = (index % 2 == 0, index % 2 == 1);
            node.is_running = !is_crashed || index % 2 == 1;
        }
        cluster.run_for(SECOND * 9);
        assert!(cluster.nodes.iter().skip(1).step_by(2).all(|node| node.lease.is_none()));
        let ring = cluster.read_ring();
        assert!(is_crashed || (ring.members.len(), ring.lost_epochs.len()) == (node_count / 2, 0));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn node_keeps_its_epoch_in_an_outage_directly_after_the_removal_of_half_of_its_ring() {
    let mut cluster = Cluster::default().start(2);
    cluster.nodes[1].is_running = false;
    cluster.wait_until(SECOND * 9, |cluster| cluster.nodes[0].ring.members.len() == 1);
    cluster.run_for(SECOND * 4);
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 10);
    assert!(cluster.nodes[0].lease.is_some(), "known issue: the epoch has ended");
}
