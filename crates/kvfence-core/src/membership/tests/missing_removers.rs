//! An outage of the store while some of a node's removers are down.

use std::time::Duration;

use super::cluster::{Cluster, SECOND, create_request};
use crate::membership::Timing;
use crate::membership::neighbors::Neighbors;

/// Returns the indexes of the first node's removers.
fn list_removers(cluster: &Cluster) -> Vec<usize> {
    let successors = Neighbors::select(&cluster.read_ring(), "node-0").successors;
    successors.iter().map(|member| member.address.parse().unwrap()).collect()
}

/// Crashes the nodes at `indexes`, and waits until the store's ring lacks them.
fn crash_nodes(cluster: &mut Cluster, indexes: &[usize]) {
    let member_count = cluster.read_ring().members.len() - indexes.len();
    indexes.iter().for_each(|index| cluster.nodes[*index].is_running = false);
    cluster.wait_until(SECOND * 11, |cluster| cluster.read_ring().members.len() == member_count);
}

/// Returns whether the first node keeps its epoch through an outage of 10 s.
fn survives_outage(cluster: &mut Cluster) -> bool {
    let epoch = cluster.nodes[0].lease.unwrap().epoch;
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 10);
    cluster.list_serving_epochs().contains(&epoch)
}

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
fn node_keeps_its_epoch_in_an_outage_directly_after_the_removal_of_half_of_its_ring() {
    for (node_count, delay) in [(2, SECOND / 5), (2, SECOND * 4), (4, SECOND * 3 / 2), (8, SECOND * 3 / 2)] {
        let mut cluster = Cluster::default().start(node_count);
        crash_nodes(&mut cluster, &Vec::from_iter(node_count / 2..node_count));
        cluster.run_for(delay);
        assert!(survives_outage(&mut cluster), "{node_count} nodes");
    }
}

#[test]
fn node_keeps_its_epoch_in_an_outage_directly_after_most_of_its_removers_have_left_the_ring() {
    for node_count in [3, 10, 48] {
        let mut cluster = Cluster::default().start(node_count);
        let removers = list_removers(&cluster);
        crash_nodes(&mut cluster, &removers[..removers.len() / 2 + 1]);
        cluster.run_for(SECOND * 2);
        assert!(survives_outage(&mut cluster), "{node_count} nodes");
    }
}

#[test]
fn removed_node_does_not_count_against_a_minority_that_crashes_in_an_outage() {
    let mut cluster = Cluster::default().start(4);
    crash_nodes(&mut cluster, &[3]);
    cluster.run_for(SECOND * 3 / 2);
    cluster.nodes[2].is_running = false;
    assert!(survives_outage(&mut cluster));
}

/// A restore could bring the list back without outdating the heartbeat of the member that has not reached the store.
#[test]
fn replaced_remover_list_counts_while_a_member_has_no_later_heartbeat() {
    for is_member_cut_off in [false, true] {
        let mut cluster = Cluster::default().start(4);
        crash_nodes(&mut cluster, &[2, 3]);
        cluster.nodes[1].reaches_store = !is_member_cut_off;
        cluster.run_for(SECOND * 3);
        assert_eq!(survives_outage(&mut cluster), !is_member_cut_off);
    }
}

/// Five of the replaced list's removers are down, and two of the current one's. The node does not read all heartbeats.
#[test]
fn replaced_remover_list_counts_until_a_restore_of_it_would_leave_no_voter() {
    for (delay, is_epoch_kept) in [(SECOND * 4, false), (SECOND * 11 / 2, false), (SECOND * 8, true)] {
        let mut cluster = Cluster::default().start(16);
        let removers = list_removers(&cluster);
        crash_nodes(&mut cluster, &removers[..3]);
        cluster.wait_until(SECOND * 2, |cluster| cluster.nodes[0].ring.members.len() == 13);
        cluster.run_for(delay);
        removers[3..5].iter().for_each(|index| cluster.nodes[*index].is_running = false);
        assert_eq!(survives_outage(&mut cluster), is_epoch_kept);
    }
}

#[test]
fn crashed_minority_is_removed_and_delays_no_purge() {
    for (node_count, crashed_count) in [(2, 1), (3, 1), (4, 1), (10, 4), (48, 6)] {
        let mut cluster = Cluster::default().start(node_count);
        cluster.complete_purge(0, &create_request(1, true));
        cluster.nodes[node_count - crashed_count..].iter_mut().for_each(|node| node.is_running = false);
        let (duration, _) = cluster.complete_purge(0, &create_request(2, false));
        assert!(duration < SECOND * 18, "{duration:?} with {node_count} nodes");
    }
}

#[test]
fn crashed_node_is_removed_and_not_lost_if_some_removers_have_a_longer_member_timeout() {
    for delay in (0..5).map(|index| SECOND / 5 * index) {
        let mut cluster = Cluster::default().start(1);
        cluster.timing = Timing { member_timeout: Duration::from_millis(600), ..Timing::default() };
        let mut cluster = cluster.start(2);
        cluster.run_for(delay);
        crash_nodes(&mut cluster, &[2]);
        assert_eq!(cluster.read_ring().lost_epochs, []);
    }
}

/// The manual allows 9 s for a removal.
#[test]
fn node_survives_an_outage_that_begins_once_half_of_its_ring_must_have_been_removed() {
    for (node_count, phase) in [2, 4, 8].into_iter().flat_map(|count| (0..5).map(move |phase| (count, phase)))
    {
        let mut cluster = Cluster::default().start(node_count);
        cluster.run_for(SECOND / 5 * phase);
        cluster.nodes[node_count / 2..].iter_mut().for_each(|node| node.is_running = false);
        cluster.run_for(SECOND * 9);
        assert!(survives_outage(&mut cluster), "{node_count} nodes");
    }
}
