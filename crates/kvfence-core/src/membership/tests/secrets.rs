//! Nodes with different secrets under one cluster name.

use super::cluster::{Cluster, SECOND};
use crate::membership::{Fingerprint, MAX_MEMBER_TIMEOUT};

const OLD: Fingerprint = [1; 16];
const NEW: Fingerprint = [2; 16];

fn start_cluster(fingerprint: Fingerprint, node_count: usize) -> Cluster {
    Cluster { fingerprints: vec![fingerprint], ..Cluster::default() }.start(node_count)
}

fn list_ring_sizes(cluster: &Cluster) -> Vec<usize> {
    let mut sizes = Vec::from_iter(cluster.read_rings().iter().map(|ring| ring.members.len()));
    sizes.sort_unstable();
    sizes
}

fn list_ready_nodes(cluster: &Cluster) -> Vec<usize> {
    let is_ready =
        |index: &usize| cluster.nodes[*index].is_running && !cluster.get_statistics(*index).has_larger_ring;
    (0..cluster.nodes.len()).filter(is_ready).collect()
}

fn rotate_secret(cluster: &mut Cluster) {
    for fingerprints in [vec![OLD, NEW], vec![NEW]] {
        for index in 0..cluster.nodes.len() {
            cluster.access_machine(index).set_fingerprints(fingerprints.clone());
            cluster.wait_until(SECOND, |cluster| cluster.nodes[index].linked_fingerprints == fingerprints);
        }
    }
    cluster.run_for(SECOND * 2);
}

#[test]
fn node_with_another_secret_has_its_own_ring_and_is_not_ready() {
    for node_count in [1, 3] {
        let mut cluster = start_cluster(OLD, node_count);
        cluster.fingerprints = vec![NEW];
        let cluster = cluster.start(1);
        assert_eq!(list_ring_sizes(&cluster), [1, node_count]);
        assert_eq!(list_ready_nodes(&cluster), Vec::from_iter(0..node_count));
        assert!((0..=node_count).all(|index| cluster.get_statistics(index).foreign_ring_count == 1));
    }
}

#[test]
fn member_restarts_after_a_node_with_another_secret_has_found_the_ring_empty() {
    let mut cluster = start_cluster(NEW, 1);
    cluster.fingerprints = vec![OLD];
    let cluster = cluster.start(2);
    assert_eq!(list_ready_nodes(&cluster), [1, 2]);
}

#[test]
fn nodes_with_the_same_names_and_another_secret_do_not_replace_paused_members() {
    let mut cluster = start_cluster(OLD, 3);
    let epochs = cluster.list_serving_epochs();
    cluster.set_store_reachable(false);
    cluster.fingerprints = vec![NEW];
    (0..3).for_each(|index| _ = cluster.add_node(&format!("node-{index}")));
    cluster.run_for(SECOND * 60);
    cluster.set_store_reachable(true);
    cluster.run_for(SECOND * 3);
    assert!(cluster.list_serving_epochs().is_superset(&epochs));
    assert_eq!(list_ready_nodes(&cluster), [0, 1, 2]);
}

#[test]
fn one_node_with_another_secret_serves_beside_members_that_have_crashed() {
    for (member_count, name) in [(1, "other"), (2, "node-0"), (5, "other")] {
        let mut cluster = start_cluster(OLD, member_count);
        cluster.nodes.iter_mut().for_each(|node| node.is_running = false);
        cluster.fingerprints = vec![NEW];
        let index = cluster.add_node(name);
        cluster.wait_until_active(SECOND * 7);
        assert_eq!(list_ready_nodes(&cluster), [index]);

        // It has taken nothing from the old members either.
        cluster.fingerprints = vec![OLD];
        cluster.add_node("node-0");
        cluster.wait_until_active(SECOND * 12);
    }
}

#[test]
fn rotation_keeps_the_epochs_and_frees_the_old_secret() {
    let mut cluster = start_cluster(OLD, 3);
    let epochs = cluster.list_serving_epochs();
    rotate_secret(&mut cluster);
    assert_eq!(cluster.list_serving_epochs(), epochs);
    let mut cluster = cluster.start(1);
    assert_eq!(list_ring_sizes(&cluster), [1, 3]);
    cluster.fingerprints = vec![OLD, NEW];
    let cluster = cluster.start(1);
    assert_eq!(list_ring_sizes(&cluster), [1, 4]);
    assert!(cluster.get_statistics(4).has_secret_conflict);
    assert_eq!(cluster.nodes[4].linked_fingerprints, [NEW]);
}

#[test]
fn one_of_two_members_serves_on_a_snapshot_from_before_a_rotation() {
    let mut cluster = start_cluster(OLD, 2);
    let snapshot = cluster.store.clone();
    rotate_secret(&mut cluster);
    cluster.nodes[0].is_running = false;
    cluster.restore_store(&snapshot);
    cluster.run_for(SECOND);
    cluster.wait_until_active(SECOND * 7);
    assert_eq!(list_ready_nodes(&cluster), [1]);
}

#[test]
fn secret_of_another_ring_is_accepted_only_after_that_ring_has_stopped() {
    let mut cluster = start_cluster(OLD, 2);
    cluster.fingerprints = vec![NEW];
    let mut cluster = cluster.start(1);
    cluster.access_machine(0).set_fingerprints(vec![OLD, NEW]);
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.nodes[0].linked_fingerprints, [OLD]);
    cluster.nodes[2].is_running = false;
    cluster.wait_until(SECOND * 9, |cluster| cluster.nodes[0].linked_fingerprints == [OLD, NEW]);
    assert!(!cluster.get_statistics(0).has_secret_conflict);
}

#[test]
fn node_whose_secret_is_corrected_joins_the_other_ring() {
    let mut cluster = start_cluster(OLD, 2);
    cluster.fingerprints = vec![NEW];
    let mut cluster = cluster.start(1);
    cluster.access_machine(2).set_fingerprints(vec![OLD]);
    cluster.run_for(SECOND * 10);
    assert_eq!((cluster.nodes[2].ring.members.len(), list_ready_nodes(&cluster)), (3, vec![0, 1, 2]));
}

#[test]
fn nodes_without_a_common_secret_do_not_share_a_ring_that_was_empty() {
    let mut cluster = Cluster { fingerprints: vec![OLD, NEW], ..Cluster::default() }.start(1);
    cluster.access_machine(0).start_leave();
    cluster.run_for(SECOND * 7);
    cluster.nodes[0].is_running = false;
    for fingerprint in [OLD, NEW] {
        cluster.fingerprints = vec![fingerprint];
        cluster.add_nodes(1);
    }
    // Both wait to join the empty ring, and one then waits to join a new one.
    cluster.wait_until_active(MAX_MEMBER_TIMEOUT + SECOND * 8);
    assert_eq!(list_ring_sizes(&cluster), [1, 1]);
}

#[test]
fn member_that_reloads_a_secret_which_no_other_has_is_not_ready() {
    for node_count in [2, 4] {
        let mut cluster = start_cluster(OLD, node_count);
        for (fingerprint, first_ready) in [(NEW, 1), (OLD, 0)] {
            cluster.access_machine(0).set_fingerprints(vec![fingerprint]);
            cluster.run_for(SECOND * 2);
            assert_eq!(list_ready_nodes(&cluster), Vec::from_iter(first_ready..node_count));
            assert_eq!(cluster.get_statistics(0).has_secret_conflict, fingerprint == NEW);
        }
    }
}

#[test]
fn member_with_a_foreign_secret_delays_no_join() {
    let mut cluster = start_cluster(OLD, 3);
    cluster.access_machine(0).set_fingerprints(vec![NEW]);
    cluster.nodes[0].hands_over = false;
    cluster.add_nodes(1);
    cluster.wait_until_active(SECOND * 3);
}
