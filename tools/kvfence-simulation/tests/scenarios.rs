//! Scripted faults with the default member timeout. All durations are simulated.

mod support;

use kvfence_core::membership::Phase;
use kvfence_simulation::{Defect, Fault, HostId, STORE_HOST, Settings, Violation, World};
use support::{Cluster, HOUR, SECOND, create_outage_settings, start_clusters, start_clusters_with};

#[test]
fn new_cluster_serves_at_once_and_an_empty_store_waits_one_timeout() {
    let measure_start =
        |settings| World::new(0, settings).run_until(SECOND * 8, World::has_converged).unwrap();
    assert!(measure_start(Settings::new(48)) <= SECOND / 2);
    assert!(measure_start(Settings { has_fingerprints: true, ..Settings::new(48) }) <= SECOND / 2);
    assert!(measure_start(Settings { is_new_cluster: false, ..Settings::new(48) }) > SECOND * 11 / 2);
}

#[test]
fn paused_node_leaves_the_ring_and_returns_under_a_new_epoch() {
    for mut cluster in start_clusters(&[2, 3, 4, 48]) {
        let epochs = cluster.list_serving_epochs();
        cluster.apply_fault(Fault::Pause(cluster.hosts[0], SECOND * 20), SECOND * 10);
        assert_eq!(cluster.count_members(), epochs.len() - 1);
        cluster.world.run_for(SECOND * 10);
        cluster.assert_convergence(SECOND * 2);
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
        let mut cluster = Cluster::start(seed, Settings::new(12));
        cluster.world.inject_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 3));
        cluster.assert_no_node_is_fenced(SECOND * 15);
    }
}

#[test]
fn fenced_nodes_resume_warm_after_an_outage() {
    let mut cluster = Cluster::start(0, Settings::new(12));
    let epochs = cluster.list_serving_epochs();
    cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 60), SECOND * 60);
    assert_eq!(cluster.count_serving(), 0);
    cluster.world.run_for(SECOND * 10);
    assert_eq!(cluster.list_serving_epochs(), epochs);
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
    assert_eq!(cluster.list_serving_epochs(), epochs);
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
        assert_eq!(cluster.world.get_statistics(cluster.hosts[0]).phase, Phase::ServingOnPromises);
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
        cluster.world.inject_fault(Fault::AddNode("observer".into()));
        cluster.apply_fault(Fault::Leave(cluster.hosts[0]), SECOND * 12);
        assert_eq!(cluster.count_members(), 1);
    }
}

#[test]
fn quorum_without_the_store_is_removed_only_after_the_outage_limit() {
    let mut cluster = Cluster::start(0, create_outage_settings(4));
    cluster.apply_fault(Fault::Isolate(cluster.hosts[1..].to_vec(), HOUR), SECOND * 780);
    assert_eq!((cluster.count_serving(), cluster.count_members()), (4, 4));
    cluster.world.run_for(SECOND * 170);
    assert_eq!((cluster.count_serving(), cluster.count_members()), (1, 1));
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
    cluster.world.inject_fault(Fault::Cut(cluster.hosts[1..].to_vec(), vec![STORE_HOST], SECOND * 60));
    cluster.purge_tenant(0);
    cluster.world.run_for(SECOND * 65);
    assert_eq!(cluster.world.get_counters().purge_count, 0);
    cluster.purge_tenant(0);
    cluster.world.run_for(SECOND * 9);
    assert_eq!(cluster.world.get_counters().purge_count, 1);
}

#[test]
fn purges_wait_for_room_in_the_log_so_a_paused_node_keeps_its_epoch() {
    for settings in [Settings::new(4), create_outage_settings(4)] {
        let mut cluster = Cluster::start(0, settings);
        let epochs = cluster.list_serving_epochs();
        cluster.world.inject_fault(Fault::Pause(cluster.hosts[0], SECOND * 3));
        for index in 0..40 {
            cluster.purge_tenant(1 + index % 3);
            cluster.world.run_for(SECOND / 20);
        }
        cluster.world.run_for(SECOND * 25);
        assert_eq!((cluster.world.get_counters().purge_count, cluster.count_serving()), (40, 4));
        assert_eq!(cluster.list_serving_epochs(), epochs);
    }
}

#[test]
fn purge_flood_costs_no_node_its_lease_or_its_epoch() {
    for mut cluster in start_clusters(&[1, 4, 12]).step_by(5) {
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
fn wipe_and_restore_start_a_new_generation() {
    for fault in [Fault::WipeStore, Fault::RestoreSnapshot(0)] {
        for mut cluster in start_clusters(&[1, 4, 30]) {
            let old_generation = cluster.world.read_ring().version.generation;
            cluster.apply_fault(Fault::SaveSnapshot, SECOND * 3);
            cluster.apply_fault(fault.clone(), SECOND * 2);
            cluster.assert_convergence(SECOND * 8);
            assert_ne!(cluster.world.read_ring().version.generation, old_generation);
            assert_eq!(cluster.world.get_counters().split_epoch_count, 0);
        }
    }
}

/// Makes the first `absent_count` nodes absent and saves a snapshot. The others, or a new node if there are
/// none, remove them, complete a purge and are killed. The snapshot is restored and the absent nodes return.
fn restore_removed_nodes(cluster: &mut Cluster, absent_count: usize, is_paused: bool) {
    let (absent, absence) = (cluster.hosts[..absent_count].to_vec(), SECOND * 40);
    match is_paused {
        true => absent.iter().for_each(|host| cluster.world.inject_fault(Fault::Pause(*host, absence))),
        false => cluster.world.inject_fault(Fault::Isolate(absent, absence)),
    }
    cluster.world.run_for(SECOND / 10);
    cluster.world.inject_fault(Fault::SaveSnapshot);
    if absent_count == cluster.hosts.len() {
        cluster.world.inject_fault(Fault::AddNode("late".into()));
        cluster.hosts = cluster.world.list_node_hosts();
    }
    cluster.world.run_for(SECOND * 15);
    cluster.purge_tenant(absent_count);
    cluster.world.run_for(SECOND * 15);
    let present = cluster.hosts.split_off(absent_count);
    assert_eq!((cluster.count_members(), cluster.world.get_counters().purge_count), (present.len(), 1));
    present.into_iter().for_each(|host| cluster.world.inject_fault(Fault::Kill(host)));
    cluster.apply_fault(Fault::RestoreSnapshot(0), SECOND * 10);
    cluster.assert_convergence(SECOND * 20);
    cluster.world.run_for(SECOND * 30);
}

/// The node count and the number of absent nodes.
const RESTORE_CASES: [(usize, usize); 4] = [(4, 1), (4, 3), (4, 4), (1, 1)];

#[test]
fn restore_does_not_revive_a_removed_epoch() {
    for (node_count, absent_count) in RESTORE_CASES {
        for (mut cluster, is_paused) in
            start_clusters_with(&[node_count], Settings::new).zip([false, true].repeat(5))
        {
            let epochs = cluster.list_serving_epochs();
            restore_removed_nodes(&mut cluster, absent_count, is_paused);
            assert!(cluster.list_serving_epochs().iter().all(|epoch| !epochs.contains(epoch)));
        }
    }
}

#[test]
fn restore_revives_a_removed_epoch_without_the_history_id() {
    for (node_count, absent_count) in RESTORE_CASES {
        let defect = Some(Defect::IgnoreStoreRestart);
        let settings = Settings { defect, client_count: 20, ..Settings::new(node_count) };
        let mut cluster = Cluster::start(0, settings);
        restore_removed_nodes(&mut cluster, absent_count, true);
        // Replacing the world keeps the expected violations from failing the check in `drop`.
        let world = std::mem::replace(&mut cluster.world, World::new(0, settings));
        let expected = [Violation::LeaseAfterRemoval, Violation::AcceptedAfterRemoval, Violation::PurgedHit];
        assert_eq!(*world.get_violations(), expected.into());
    }
}

#[test]
fn store_restart_ends_only_the_epochs_whose_leases_have_ended() {
    for (settings, downtime, is_epoch_kept) in [
        (Settings::new(12), SECOND * 3, true),
        (Settings::new(12), SECOND * 20, false),
        (create_outage_settings(12), SECOND * 20, true),
    ] {
        let mut cluster = Cluster::start(0, settings);
        let epochs = cluster.list_serving_epochs();
        cluster.world.inject_fault(Fault::RestartStore);
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], downtime), downtime + SECOND * 2);
        cluster.assert_convergence(SECOND * 7);
        assert!(cluster.list_serving_epochs().iter().all(|epoch| epochs.contains(epoch) == is_epoch_kept));
    }
}

#[test]
fn store_restart_repeats_the_final_wait_of_a_purge() {
    for mut cluster in start_clusters(&[1, 4]) {
        cluster.purge_tenant(0);
        cluster.world.run_for(SECOND * 5);
        cluster.apply_fault(Fault::RestartStore, SECOND * 11 / 2);
        assert_eq!(cluster.world.get_counters().purge_count, 0);
        cluster.world.run_for(SECOND * 3);
        assert_eq!(cluster.world.get_counters().purge_count, 1);
    }
}

#[test]
fn purge_fails_if_a_restore_loses_its_record() {
    for mut cluster in start_clusters(&[1, 4]) {
        cluster.world.inject_fault(Fault::SaveSnapshot);
        cluster.purge_tenant(0);
        cluster.world.run_for(SECOND * 3);
        cluster.world.inject_fault(Fault::RestoreSnapshot(0));
        cluster.apply_fault(Fault::AdvanceRevision(1000), SECOND * 40);
        assert_eq!(cluster.world.get_counters().purge_count, 0);
    }
}

#[test]
fn one_node_that_sees_a_wipe_ends_the_epochs_of_those_that_do_not() {
    for mut cluster in start_clusters_with(&[4, 20], create_outage_settings) {
        cluster.apply_fault(Fault::Cut(cluster.hosts[1..].to_vec(), vec![STORE_HOST], HOUR), SECOND * 3);
        cluster.apply_fault(Fault::WipeStore, SECOND * 12);
        assert_eq!((cluster.count_serving(), cluster.count_members()), (1, 1));
        assert_eq!(cluster.world.get_counters().split_epoch_count, 0);
    }
}

#[test]
fn one_node_that_sees_a_wipe_holds_the_quarantine_while_a_quorum_is_unreachable() {
    for mut cluster in start_clusters_with(&[4, 48], create_outage_settings) {
        cluster.apply_fault(Fault::Isolate(cluster.hosts[1..].to_vec(), SECOND * 60), SECOND * 3);
        cluster.world.inject_fault(Fault::AddNode("fresh".into()));
        cluster.apply_fault(Fault::WipeStore, SECOND * 55);
        assert_eq!(cluster.count_members(), 0);
        cluster.world.run_for(SECOND * 5);
        cluster.assert_convergence(SECOND * 10);
        assert_eq!(cluster.world.get_counters().split_epoch_count, 0);
    }
}

/// The documented limit: to a new node, this is the same as the first start of a cluster.
#[test]
fn wipe_that_only_new_nodes_see_splits_the_cluster_unless_promises_are_off() {
    for (settings, expected) in [(create_outage_settings(4), 4), (Settings::new(4), 0)] {
        let mut cluster = Cluster::start(0, settings);
        cluster.world.inject_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], HOUR));
        cluster.world.inject_fault(Fault::WipeStore);
        cluster.apply_fault(Fault::AddNode("fresh".into()), SECOND * 10);
        assert_eq!((cluster.count_members(), cluster.world.get_counters().split_epoch_count), (1, expected));
    }
}

/// The same limit for a restore: the snapshot has no trace of the nodes that serve.
#[test]
fn restore_hides_later_nodes_from_a_purge_unless_promises_are_off() {
    for (settings, is_split) in [(create_outage_settings(1), true), (Settings::new(1), false)] {
        let mut cluster = Cluster::start(0, Settings { client_count: 20, ..settings });
        cluster.world.inject_fault(Fault::SaveSnapshot);
        (1..5).for_each(|index| cluster.world.inject_fault(Fault::AddNode(format!("cache-{index}"))));
        cluster.apply_fault(Fault::Leave(cluster.hosts[0]), SECOND * 30);
        cluster.world.inject_fault(Fault::Cut(cluster.world.list_node_hosts(), vec![STORE_HOST], HOUR));
        cluster.world.inject_fault(Fault::RestoreSnapshot(0));
        cluster.apply_fault(Fault::AddNode("fresh".into()), SECOND);
        cluster.hosts = cluster.world.list_node_hosts();
        cluster.purge_tenant(5);
        cluster.world.run_for(SECOND * 30);
        let counters = cluster.world.get_counters();
        assert_eq!((counters.purge_count, counters.split_epoch_count > 0), (1, is_split));
    }
}

#[test]
fn idle_load_on_the_store_is_linear_in_the_node_count() {
    let mut cluster = Cluster::start(0, create_outage_settings(480));
    let before = cluster.world.get_counters();
    cluster.world.run_for(SECOND * 10);
    let after = cluster.world.get_counters();
    let transaction_count = after.transaction_count - before.transaction_count;
    assert!((4500..5100).contains(&transaction_count), "{transaction_count}");
    assert_eq!(after.entry_read_count - before.entry_read_count, transaction_count * 11);
    // Each node checks 8 addresses every 3 s.
    let peer_call_count = after.peer_call_count - before.peer_call_count;
    assert!((480 * 8 * 3..=480 * 8 * 4).contains(&peer_call_count), "{peer_call_count}");
}
