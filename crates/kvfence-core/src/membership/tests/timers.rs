//! Results that arrive late, and store errors, while a node waits for the end of another one's lease.

use std::time::Duration;

use super::cluster::{Cluster, SECOND};
use crate::membership::Timing;
use crate::ring::Epoch;

/// Returns a cluster without promises, and the epoch of its first node.
fn start_strict_cluster(node_count: usize) -> (Cluster, Epoch) {
    let timing = Timing { outage_limit: Duration::ZERO, ..Timing::default() };
    let cluster = Cluster { timing, ..Cluster::default() }.start(node_count);
    let epoch = cluster.nodes[0].lease.unwrap().epoch;
    (cluster, epoch)
}

/// Runs only the nodes with `indexes`. A node whose heartbeat is overdue sends it at once.
fn run_nodes(cluster: &mut Cluster, indexes: &[usize], milliseconds: u64) {
    (0..).zip(&mut cluster.nodes).for_each(|(index, node)| node.is_running = indexes.contains(&index));
    cluster.run_for(Duration::from_millis(milliseconds));
}

#[test]
fn late_read_of_a_remover_deletes_no_record_with_a_later_heartbeat() {
    let (mut cluster, epoch) = start_strict_cluster(2);
    run_nodes(&mut cluster, &[], 1100);
    // The first node sends a heartbeat at time 0, which the second one reads at once.
    run_nodes(&mut cluster, &[0], 20);
    run_nodes(&mut cluster, &[1], 4480);
    run_nodes(&mut cluster, &[], 900);
    // Its read at 5.4 s precedes the next heartbeat, and arrives after 6.3 s of silence.
    cluster.nodes[1].result_delay = Duration::from_millis(950);
    run_nodes(&mut cluster, &[1], 20);
    cluster.nodes[1].result_delay = Duration::ZERO;
    let conflict_count = cluster.load.conflict_count;
    run_nodes(&mut cluster, &[0, 1], 3000);
    assert!(cluster.read_ring().contains_epoch(&epoch));
    assert!(cluster.load.conflict_count > conflict_count, "the second node has attempted no deletion");
}

#[test]
fn store_errors_restart_the_removal_timers_and_late_results_do_not() {
    let (mut cluster, epoch) = start_strict_cluster(2);
    // The test ends before the vote that spans store errors is due.
    for _ in 0..2 {
        run_nodes(&mut cluster, &[1], 4000);
        cluster.restore_store(&cluster.store.clone());
    }
    cluster.nodes[1].result_delay = Duration::from_millis(1200);
    run_nodes(&mut cluster, &[1], 7500);
    assert!(cluster.read_ring().contains_epoch(&epoch));
    run_nodes(&mut cluster, &[1], 2500);
    assert!(!cluster.read_ring().contains_epoch(&epoch));
}

#[test]
fn vote_that_spans_store_errors_waits_for_three_member_timeouts() {
    let (mut cluster, epoch) = start_strict_cluster(2);
    for _ in 0..7 {
        run_nodes(&mut cluster, &[1], 2500);
        cluster.restore_store(&cluster.store.clone());
    }
    assert!(cluster.read_ring().contains_epoch(&epoch));
}

#[test]
fn store_error_restarts_the_wait_for_a_predecessor() {
    let (mut cluster, _) = start_strict_cluster(1);
    let index = cluster.add_node("node-0");
    run_nodes(&mut cluster, &[index], 5000);
    cluster.restore_store(&cluster.store.clone());
    let duration = cluster.wait_until(SECOND * 9, |cluster| cluster.nodes[index].lease.is_some());
    assert!(duration > SECOND * 6, "{duration:?}");
}

/// Returns whether a node has the same epoch after each of its results was late by `milliseconds` for 30 s.
fn keeps_epoch_with_result_delay(milliseconds: u64) -> bool {
    let mut cluster = Cluster::create_new().start(3);
    let epoch = cluster.nodes[0].lease.unwrap().epoch;
    cluster.nodes[0].result_delay = Duration::from_millis(milliseconds);
    cluster.run_for(SECOND * 30);
    cluster.nodes[0].result_delay = Duration::ZERO;
    cluster.run_for(SECOND * 10);
    cluster.list_serving_epochs().contains(&epoch)
}

/// Each result arrives within the lease that it renews. See `journal/incoming-queue.md`.
#[test]
#[should_panic(expected = "known issue")]
fn node_keeps_its_epoch_behind_a_queue_of_three_seconds() {
    assert!(keeps_epoch_with_result_delay(2700));
    assert!(
        keeps_epoch_with_result_delay(3000),
        "known issue: a heartbeat waits for the previous one's result"
    );
}
