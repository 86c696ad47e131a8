//! Scripted faults with the default member timeout. All durations are simulated.

mod support;

use std::time::Duration;

use kvfence_core::membership::Phase;
use kvfence_simulation::{Fault, HostId, STORE_HOST, Settings, World};
use support::{
    Cluster, HOUR, SECOND, create_etcd_settings, create_outage_settings, create_strict_settings,
    start_clusters, start_clusters_with,
};

#[test]
fn new_cluster_serves_at_once_and_an_empty_store_waits_one_timeout() {
    for (settings, expected) in [
        (Settings::new(48), Duration::ZERO..SECOND / 2),
        (create_etcd_settings(48), SECOND * 11 / 2..SECOND * 7),
    ] {
        let world = World::new(0, settings);
        let mut cluster = Cluster { hosts: world.list_node_hosts(), world };
        cluster.world.run_for(expected.start);
        assert_eq!(cluster.count_serving(), 0);
        cluster.assert_rejoin(expected.end - expected.start);
    }
}

#[test]
fn paused_node_leaves_the_ring_and_returns_under_a_new_epoch() {
    for mut cluster in start_clusters(&[2, 3, 4, 48]) {
        let epochs = cluster.list_serving_epochs();
        cluster.apply_fault(Fault::Pause(cluster.hosts[0], SECOND * 20), SECOND * 10);
        assert_eq!(cluster.count_members(), epochs.len() - 1);
        cluster.world.run_for(SECOND * 10);
        cluster.assert_rejoin(SECOND * 2);
        assert_ne!(cluster.list_serving_epochs()[0], epochs[0]);
        assert_eq!(cluster.list_serving_epochs()[1..], epochs[1..]);
    }
}

#[test]
fn lost_node_is_removed_after_five_to_nine_seconds() {
    let create_faults: [fn(HostId) -> Fault; 3] =
        [Fault::Kill, |host| Fault::Pause(host, HOUR), |host| Fault::Isolate(vec![host], HOUR)];
    for (mut cluster, create_fault) in start_clusters(&[2, 4, 12]).zip(create_faults.iter().cycle()) {
        let node_count = cluster.hosts.len();
        cluster.world.inject_fault(create_fault(cluster.hosts[0]));
        let duration =
            cluster.world.run_until(SECOND * 9, |world| world.read_ring().members.len() < node_count);
        assert!(duration.is_some_and(|duration| duration >= SECOND * 5), "{duration:?}");
    }
}

#[test]
fn election_of_three_seconds_fences_no_node_even_without_promises() {
    for seed in 0..30 {
        let mut cluster = Cluster::start(seed, create_strict_settings(12));
        cluster.world.inject_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 3));
        cluster.assert_no_node_is_fenced(SECOND * 15);
    }
}

#[test]
fn nodes_keep_their_epochs_through_an_outage_by_default_and_rejoin_at_once_without_promises() {
    for (settings, is_epoch_kept) in [(create_etcd_settings(12), true), (create_strict_settings(12), false)] {
        let mut cluster = Cluster::start(0, settings);
        let epochs = cluster.list_serving_epochs();
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 60), SECOND * 60);
        assert_eq!(cluster.count_serving(), if is_epoch_kept { 12 } else { 0 });
        cluster.world.run_for(SECOND * 3);
        assert!(cluster.world.has_converged());
        assert!(cluster.list_serving_epochs().iter().all(|epoch| epochs.contains(epoch) == is_epoch_kept));
    }
}

#[test]
fn ten_minute_outage_keeps_the_hits_and_the_limit_ends_them() {
    let mut cluster = Cluster::start(0, Settings { client_count: 20, ..create_outage_settings(48) });
    cluster.world.run_for(SECOND * 60);
    let (epochs, before) = (cluster.list_serving_epochs(), cluster.world.get_counters());
    cluster.world.inject_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 1000));
    cluster.assert_no_node_is_fenced(SECOND * 600);
    let after = cluster.world.get_counters();
    let (hit_count, get_count) = (after.hit_count - before.hit_count, after.get_count - before.get_count);
    assert!(get_count > 20_000 && hit_count * 100 >= get_count * 99, "{hit_count} hits of {get_count} gets");
    cluster.world.run_for(SECOND * 300);
    assert_eq!(cluster.count_serving(), 0);
    cluster.world.run_for(SECOND * 110);
    assert!(
        cluster.world.has_converged()
            && cluster.list_serving_epochs().iter().all(|epoch| !epochs.contains(epoch))
    );
}

#[test]
fn node_lost_during_an_outage_is_the_only_one_fenced() {
    for mut cluster in start_clusters_with(&[4, 12], create_outage_settings) {
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], HOUR), SECOND * 10);
        cluster.apply_fault(Fault::Isolate(vec![cluster.hosts[0]], SECOND * 20), SECOND * 19);
        assert_eq!(
            (cluster.list_serving_epochs()[0], cluster.count_serving()),
            (None, cluster.hosts.len() - 1)
        );
        cluster.world.run_for(SECOND * 3);
        assert_eq!(cluster.world.get_statistics(cluster.hosts[0]).phase, Phase::Fenced);
        cluster.hosts.remove(0);
        cluster.assert_no_node_is_fenced(SECOND * 20);
    }
}

#[test]
fn node_that_alone_is_cut_off_from_the_store_is_removed() {
    for mut cluster in start_clusters(&[2, 4, 12]) {
        cluster.apply_fault(Fault::Cut(vec![cluster.hosts[0]], vec![STORE_HOST], HOUR), SECOND * 10);
        assert_eq!(
            (cluster.list_serving_epochs()[0], cluster.count_members()),
            (None, cluster.hosts.len() - 1)
        );
    }
}

#[test]
fn silent_quarter_of_the_nodes_is_removed() {
    for mut cluster in start_clusters(&[8, 48]) {
        let lost_count = cluster.hosts.len() / 4;
        cluster.apply_fault(Fault::Isolate(cluster.hosts[..lost_count].to_vec(), HOUR), SECOND * 10);
        assert_eq!(cluster.count_members(), 3 * lost_count);
    }
}

#[test]
fn lost_node_is_removed_although_its_removers_restart() {
    for (node_count, restarted_count) in [(2, 1), (3, 2), (4, 2), (4, 3)] {
        for mut cluster in start_clusters_with(&[node_count], create_outage_settings) {
            let restarted = cluster.hosts[..restarted_count].to_vec();
            cluster.world.inject_fault(Fault::Pause(cluster.hosts[node_count - 1], HOUR));
            restarted.iter().for_each(|host| cluster.world.inject_fault(Fault::Leave(*host)));
            cluster.world.run_for(SECOND * 7);
            restarted.iter().for_each(|host| cluster.world.inject_fault(Fault::Restart(*host)));
            cluster.world.run_for(SECOND * 9);
            assert_eq!(cluster.count_members(), node_count - 1);
        }
    }
}

/// The checker fails the test if the removal precedes the end of a lease.
#[test]
fn leaving_remover_extends_no_lease_beyond_its_departure() {
    for mut cluster in start_clusters_with(&[2], create_outage_settings) {
        cluster.world.inject_fault(Fault::Cut(vec![cluster.hosts[1]], vec![STORE_HOST], HOUR));
        cluster.apply_fault(Fault::Cut(vec![cluster.hosts[0]], vec![STORE_HOST], SECOND * 12), SECOND * 10);
        // Without an answer from the second node, the observer does not wait for the end of its lease.
        let observer = cluster.add_node("observer");
        cluster.world.inject_fault(Fault::Cut(vec![cluster.hosts[observer]], vec![cluster.hosts[1]], HOUR));
        cluster.apply_fault(Fault::Leave(cluster.hosts[0]), SECOND * 12);
        assert_eq!(cluster.count_members(), 1);
    }
}

#[test]
fn outage_that_ends_for_each_node_at_another_time_ends_no_epoch() {
    for mut cluster in start_clusters_with(&[2, 6, 20], create_outage_settings) {
        cluster.world.run_for(SECOND * 5);
        let epochs = cluster.list_serving_epochs();
        let step = SECOND * 40 / epochs.len() as u32;
        for (index, host) in (0..).zip(cluster.hosts.clone()) {
            cluster.world.inject_fault(Fault::Cut(vec![host], vec![STORE_HOST], SECOND * 8 + step * index));
        }
        cluster.assert_no_node_is_fenced(SECOND * 60);
        assert_eq!(cluster.list_serving_epochs(), epochs);
    }
}

#[test]
fn quorum_without_the_store_is_removed_only_after_the_outage_limit() {
    let mut cluster = Cluster::start(0, create_outage_settings(4));
    cluster.apply_fault(Fault::Isolate(cluster.hosts[1..].to_vec(), HOUR), SECOND * 780);
    assert_eq!(
        (cluster.count_serving(), cluster.count_members(), cluster.world.read_ring().lost_epochs.len()),
        (4, 1, 3)
    );
    cluster.world.run_for(SECOND * 170);
    assert_eq!(
        (cluster.count_serving(), cluster.count_members(), cluster.world.read_ring().lost_epochs.len()),
        (1, 1, 0)
    );
}

#[test]
fn restarted_nodes_wait_for_their_predecessors_and_get_new_epochs() {
    for mut cluster in start_clusters(&[1, 4, 48]) {
        let epochs = cluster.list_serving_epochs();
        cluster.hosts.clone().into_iter().for_each(|host| cluster.world.inject_fault(Fault::Restart(host)));
        cluster.world.run_for(SECOND * 5);
        assert_eq!(cluster.count_serving(), 0);
        cluster.assert_convergence(SECOND * 6);
        assert!(cluster.list_serving_epochs().iter().all(|epoch| !epochs.contains(epoch)));
    }
}

#[test]
fn second_process_with_a_live_name_never_joins() {
    for settings in [Settings::new(3), create_outage_settings(3)] {
        let mut cluster = Cluster::start(0, settings);
        cluster.world.inject_fault(Fault::AddNode("cache-0".into()));
        cluster.assert_no_node_is_fenced(SECOND * 60);
        let duplicate = cluster.world.list_node_hosts()[3];
        assert_eq!(cluster.world.get_statistics(duplicate).phase, Phase::WaitingForPredecessor);
    }
}

#[test]
fn frozen_clock_extends_a_lease_only_until_the_next_heartbeat() {
    for mut cluster in start_clusters(&[4]) {
        let old_epoch = cluster.list_serving_epochs()[0];
        cluster.apply_fault(Fault::Freeze(cluster.hosts[0], SECOND * 20), SECOND * 20);
        assert_eq!((cluster.list_serving_epochs()[0], cluster.count_members()), (old_epoch, 3));
        cluster.world.run_for(SECOND * 3 / 2);
        assert_ne!(cluster.list_serving_epochs()[0], old_epoch);
    }
}

#[test]
fn purge_does_not_return_while_nodes_serve_on_promises() {
    let mut cluster = Cluster::start(0, create_outage_settings(4));
    cluster.state_old_nodes_stopped();
    cluster.world.inject_fault(Fault::Cut(cluster.hosts[1..].to_vec(), vec![STORE_HOST], SECOND * 60));
    let duration = cluster.complete_purge(0, SECOND * 80);
    assert!(duration > SECOND * 65, "{duration:?}");
}

#[test]
fn paused_node_keeps_its_epoch_through_many_purges() {
    for settings in [Settings::new(4), create_strict_settings(4)] {
        let mut cluster = Cluster::start(0, settings);
        cluster.state_old_nodes_stopped();
        let epochs = cluster.list_serving_epochs();
        cluster.world.inject_fault(Fault::Pause(cluster.hosts[0], SECOND * 3));
        for index in 0..40 {
            cluster.purge_tenant(1 + index % 3);
            cluster.world.run_for(SECOND / 20);
        }
        cluster.world.run_for(SECOND * 25);
        assert_eq!((cluster.world.get_counters().purge_count, cluster.count_serving()), (41, 4));
        assert_eq!(cluster.list_serving_epochs(), epochs);
    }
}

#[test]
fn purge_flood_costs_no_node_its_lease_or_its_epoch() {
    for mut cluster in start_clusters(&[1, 4, 12]).step_by(5) {
        cluster.state_old_nodes_stopped();
        let (epochs, node_count) = (cluster.list_serving_epochs(), cluster.hosts.len());
        // The last node of a larger cluster runs no purge, so it reads the log least often.
        for index in 0..600 {
            (0..10).for_each(|_| cluster.purge_tenant(index % node_count.saturating_sub(1).max(1)));
            cluster.assert_no_node_is_fenced(SECOND / 20);
        }
        cluster.assert_no_node_is_fenced(SECOND * 40);
        assert_eq!(cluster.list_serving_epochs(), epochs);
        assert!((100..6000).contains(&cluster.world.get_counters().purge_count));
    }
}

#[test]
fn idle_load_on_the_store_is_linear_in_the_node_count() {
    let mut cluster = Cluster::start(0, Settings::new(480));
    let before = cluster.world.get_counters();
    cluster.world.run_for(SECOND * 10);
    let after = cluster.world.get_counters();
    let transaction_count = after.transaction_count - before.transaction_count;
    assert!((4500..5100).contains(&transaction_count), "{transaction_count}");
    // The link, the summary, the version, the progress, the node's registration, and its own and 8 other heartbeats.
    assert_eq!(after.entry_read_count - before.entry_read_count, transaction_count * 14);
    // Each node checks 8 addresses every 3 s.
    let peer_call_count = after.peer_call_count - before.peer_call_count;
    assert!((480 * 8 * 3..=480 * 8 * 4).contains(&peer_call_count), "{peer_call_count}");
}
