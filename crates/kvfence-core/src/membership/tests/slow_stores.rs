//! A store that works, but answers late or fails some transactions.

use std::time::Duration;

use super::cluster::{Cluster, SECOND, create_request};

/// Delays the results of all nodes by `delay` in every `period`, or always if they are equal, until `is_done`.
fn run_with_stalls(
    cluster: &mut Cluster,
    (delay, period): (Duration, Duration),
    timeout: Duration,
    mut is_done: impl FnMut(&mut Cluster) -> bool,
) {
    let start = cluster.now;
    while !is_done(cluster) {
        let elapsed = cluster.now.duration_since(start);
        assert!(elapsed < timeout, "no progress with a delay of {delay:?} in every {period:?}");
        let phase = Duration::from_millis((elapsed.as_millis() % period.as_millis()) as u64);
        let result_delay = if delay == period { delay } else { delay.saturating_sub(phase) };
        cluster.nodes.iter_mut().for_each(|node| node.result_delay = result_delay);
        cluster.run_for(SECOND / 20);
    }
}

#[test]
fn slow_store_removes_a_crashed_node_readmits_it_and_completes_a_purge() {
    let stalls = [(1700, 4000), (2500, 5000), (1100, 1100), (1700, 1700)];
    for (delay, period) in stalls {
        let stall = (Duration::from_millis(delay), Duration::from_millis(period));
        let mut cluster = Cluster::default().start(5);
        cluster.complete_purge(0, &create_request(1, true));
        let crashed_epoch = cluster.nodes[4].lease.unwrap().epoch;
        cluster.restart_node(4);
        let (epochs, now) = (cluster.list_serving_epochs(), cluster.now);
        cluster.access_machine(0).start_purge(0, create_request(2, false), now);
        run_with_stalls(&mut cluster, stall, SECOND * 17, |cluster| {
            let ring = cluster.read_ring();
            !ring.contains_epoch(&crashed_epoch) && ring.lost_epochs.is_empty()
        });
        run_with_stalls(&mut cluster, stall, SECOND * 17, |cluster| {
            cluster.get_statistics(0).pending_purge_count == 0 && cluster.nodes[4].lease.is_some()
        });
        assert_eq!(cluster.get_statistics(0).purge_count, 2);
        assert!(cluster.list_serving_epochs().is_superset(&epochs));
    }
}

/// Restarts the last of five nodes, and fails a transaction of each node every 3 s until that one is `Active`.
fn restart_node_between_store_errors() -> Cluster {
    let mut cluster = Cluster::default().start(5);
    cluster.restart_node(4);
    let epochs = cluster.list_serving_epochs();
    for _ in 0..8 {
        cluster.restore_store(&cluster.store.clone());
        cluster.run_for(SECOND * 3);
    }
    cluster.wait_until_active(Duration::ZERO);
    assert!(cluster.list_serving_epochs().is_superset(&epochs));
    cluster
}

#[test]
fn frequent_store_errors_do_not_keep_a_crashed_member_in_the_ring() {
    assert_eq!(restart_node_between_store_errors().read_ring().members.len(), 5);
}

#[test]
fn crashed_member_is_removed_and_not_lost_between_frequent_store_errors() {
    let lost_epochs = restart_node_between_store_errors().read_ring().lost_epochs;
    assert!(lost_epochs.is_empty());
}

/// Node 0 serves on promises, gets the store for one heartbeat, and a restore undoes that.
#[test]
fn vote_between_frequent_store_errors_outlasts_a_heartbeat_that_a_restore_has_undone() {
    let mut cluster = Cluster::default().start(2);
    let epoch = cluster.nodes[0].lease.unwrap().epoch;
    let run_with_errors = |cluster: &mut Cluster, second_count| {
        for _ in 0..second_count {
            cluster.restore_store(&cluster.store.clone());
            cluster.run_for(SECOND);
        }
    };
    cluster.nodes[0].reaches_store = false;
    run_with_errors(&mut cluster, 25);
    (cluster.nodes[0].reaches_peers, cluster.nodes[1].reaches_peers) = (false, false);
    cluster.nodes[1].is_running = false;
    let snapshot = cluster.store.clone();
    cluster.nodes[0].reaches_store = true;
    cluster.run_for(SECOND * 4);
    (cluster.nodes[0].reaches_store, cluster.nodes[1].is_running) = (false, true);
    cluster.restore_store(&snapshot);
    assert!(cluster.list_serving_epochs().contains(&epoch));
    for _ in 0..20 {
        run_with_errors(&mut cluster, 1);
        let ring = cluster.read_ring();
        let is_listed = ring.contains_epoch(&epoch) || !ring.lost_epochs.is_empty();
        assert!(is_listed || !cluster.list_serving_epochs().contains(&epoch));
    }
    assert_eq!(
        (cluster.read_ring().contains_epoch(&epoch), cluster.read_ring().lost_epochs.len()),
        (false, 0)
    );
}

#[test]
fn first_ring_forms_between_frequent_store_errors() {
    let mut cluster = Cluster::default();
    cluster.add_nodes(3);
    for _ in 0..4 {
        cluster.run_for(SECOND * 3);
        cluster.restore_store(&cluster.store.clone());
    }
    assert_eq!(cluster.read_ring().members.len(), 3);
}

#[test]
fn first_ring_forms_between_frequent_reconnections_of_two_seconds() {
    let mut cluster = Cluster::default();
    cluster.add_nodes(3);
    for is_reachable in [true, false].repeat(12) {
        cluster.set_store_reachable(is_reachable);
        cluster.run_for(SECOND * if is_reachable { 4 } else { 2 });
    }
    assert_eq!(cluster.list_serving_epochs().len(), 3, "no ring has formed");
}

/// The crash gives the slow node a vote to write between two heartbeats.
#[test]
fn node_with_a_write_to_make_keeps_its_epoch_behind_a_queue_of_2700_ms() {
    for index in [0, 1] {
        let mut cluster = Cluster::default().start(3);
        let epoch = cluster.nodes[index].lease.unwrap().epoch;
        cluster.nodes[index].result_delay = Duration::from_millis(2700);
        let now = cluster.now;
        cluster.access_machine(index).start_purge(0, create_request(1, false), now);
        cluster.nodes[2].is_running = false;
        cluster.run_for(SECOND * 30);
        cluster.nodes[index].result_delay = Duration::ZERO;
        cluster.run_for(SECOND * 3);
        assert!(cluster.list_serving_epochs().contains(&epoch));
        let ring = cluster.read_ring();
        assert_eq!((ring.members.len(), ring.lost_epochs.len()), (2, 0));
    }
}
