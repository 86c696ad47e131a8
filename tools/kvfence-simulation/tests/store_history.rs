//! Restarts, wipes and restores of the store. All durations are simulated.

mod support;

use kvfence_core::membership::DEFAULT_OUTAGE_LIMIT;
use kvfence_core::ring::MemberState;
use kvfence_simulation::{Fault, HostId, STORE_HOST, Settings};
use support::{
    Cluster, HOUR, SECOND, create_etcd_settings, create_strict_settings, start_clusters, start_clusters_with,
};

fn start_etcd_clusters(node_counts: &[usize]) -> impl Iterator<Item = Cluster> {
    start_clusters_with(node_counts, create_etcd_settings)
        .chain(start_clusters_with(node_counts, create_strict_settings))
}

#[test]
fn wipe_and_restore_start_a_new_generation() {
    for fault in [Fault::WipeStore, Fault::RestoreSnapshot(0), Fault::RevertStore] {
        for mut cluster in start_etcd_clusters(&[1, 4, 30]) {
            let old_generation = cluster.world.read_ring().version.generation;
            cluster.apply_fault(Fault::SaveSnapshot, SECOND * 3);
            cluster.apply_fault(fault.clone(), SECOND * 2);
            cluster.assert_rejoin(SECOND * 8);
            assert_ne!(cluster.world.read_ring().version.generation, old_generation);
        }
    }
}

/// Makes the first `absent_count` nodes absent and saves a snapshot. The others, or a new node if there are
/// none, remove them, complete a purge and are killed. Then `restore` brings the snapshot back, and the absent nodes return.
fn restore_removed_nodes(cluster: &mut Cluster, absent_count: usize, is_paused: bool, restore: Fault) {
    let (absent, absence) = (cluster.hosts[..absent_count].to_vec(), SECOND * 40);
    match is_paused {
        true => absent.iter().for_each(|host| cluster.world.inject_fault(Fault::Pause(*host, absence))),
        false => cluster.world.inject_fault(Fault::Isolate(absent, absence)),
    }
    cluster.world.run_for(SECOND / 10);
    cluster.world.inject_fault(Fault::SaveSnapshot);
    if absent_count == cluster.hosts.len() {
        cluster.add_node("late");
    }
    cluster.world.run_for(SECOND * 15);
    cluster.purge_tenant(absent_count);
    cluster.world.run_for(SECOND * 15);
    let present = cluster.hosts.split_off(absent_count);
    assert_eq!((cluster.count_members(), cluster.world.get_counters().purge_count), (present.len(), 2));
    present.into_iter().for_each(|host| cluster.world.inject_fault(Fault::Kill(host)));
    cluster.apply_fault(restore, SECOND * 10);
    cluster.assert_convergence(SECOND * 20);
    cluster.world.run_for(SECOND * 30);
}

fn check_restores_of_removed_nodes(restore: &Fault) {
    // With promises, only a minority is removed before the outage limit.
    let (strict, default) =
        (create_strict_settings as fn(usize) -> Settings, create_etcd_settings as fn(usize) -> Settings);
    for (create_settings, node_count, absent_count) in [
        (strict, 4, 1),
        (strict, 4, 3),
        (strict, 4, 4),
        (strict, 1, 1),
        (default, 2, 1),
        (default, 4, 1),
        (default, 6, 3),
    ] {
        for (mut cluster, is_paused) in
            start_clusters_with(&[node_count], create_settings).zip([false, true].repeat(5))
        {
            cluster.state_old_nodes_stopped();
            let epochs = cluster.list_serving_epochs();
            restore_removed_nodes(&mut cluster, absent_count, is_paused, restore.clone());
            assert!(cluster.list_serving_epochs().iter().all(|epoch| !epochs.contains(epoch)));
        }
    }
}

#[test]
fn restore_does_not_revive_a_removed_epoch() {
    check_restores_of_removed_nodes(&Fault::RestoreSnapshot(0));
}

#[test]
fn restore_that_closes_no_connection_revives_no_epoch() {
    check_restores_of_removed_nodes(&Fault::RevertStore);
}

#[test]
fn nodes_keep_their_blocks_through_a_long_restart_of_the_store() {
    for (settings, downtime, is_epoch_kept) in [
        (create_etcd_settings(1), SECOND * 20, true),
        (create_etcd_settings(4), SECOND * 20, true),
        (create_etcd_settings(12), SECOND * 240, true),
        (create_strict_settings(12), SECOND * 3, true),
        (create_strict_settings(12), SECOND * 20, false),
    ] {
        let mut cluster = Cluster::start(0, settings);
        let epochs = cluster.list_serving_epochs();
        cluster.world.inject_fault(Fault::RestartStore);
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], downtime), downtime + SECOND * 2);
        cluster.assert_convergence(SECOND * 7);
        assert!(cluster.list_serving_epochs().iter().all(|epoch| epochs.contains(epoch) == is_epoch_kept));
    }
}

/// The outage begins at each moment of the join. The joiner either takes no blocks, or serves through it.
#[test]
fn outage_directly_after_a_join_ends_no_epoch_that_takes_blocks() {
    let mut serving_count = 0;
    for (step, mut cluster) in (0..).zip(start_clusters_with(&[1, 4, 12], create_etcd_settings)) {
        let joiner = cluster.add_node("joiner");
        cluster.world.run_for(SECOND / 5 * (step % 10));
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], HOUR), SECOND * 20);
        let ring = cluster.world.read_ring();
        let state = ring.members.iter().find(|member| &*member.name == "joiner").map(|member| member.state);
        let takes_blocks = state.is_some_and(|state| state != MemberState::Standby);
        let epochs = cluster.list_serving_epochs();
        assert!(
            epochs[..joiner].iter().all(Option::is_some) && (epochs[joiner].is_some() || !takes_blocks),
            "step {step}"
        );
        serving_count += usize::from(takes_blocks);
    }
    assert!((5..25).contains(&serving_count), "{serving_count}");
}

#[test]
fn purge_outlasts_the_lease_of_a_joiner_that_a_restore_hides_during_it() {
    for (step, mut cluster) in (0..).zip(start_etcd_clusters(&[1, 4])) {
        cluster.state_old_nodes_stopped();
        cluster.world.inject_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], SECOND));
        cluster.apply_fault(Fault::SaveSnapshot, SECOND / 100);
        let joiner = cluster.add_node("joiner");
        cluster.world.run_for(SECOND / 2 + SECOND / 100 * step);
        cluster.world.inject_fault(Fault::Cut(vec![cluster.hosts[joiner]], vec![STORE_HOST], HOUR));
        cluster.world.inject_fault(Fault::RestoreSnapshot(0));
        cluster.world.inject_fault(Fault::AdvanceRevision(1000));
        assert_eq!(cluster.count_hidden(), 1);
        cluster.complete_purge(0, SECOND * 13);
        assert_eq!(cluster.count_hidden(), 0);
    }
}

#[test]
fn purge_fails_if_a_restore_loses_its_record() {
    for mut cluster in start_etcd_clusters(&[1, 4]) {
        cluster.state_old_nodes_stopped();
        cluster.world.inject_fault(Fault::SaveSnapshot);
        cluster.purge_tenant(0);
        cluster.world.run_for(SECOND * 3);
        cluster.world.inject_fault(Fault::RestoreSnapshot(0));
        cluster.apply_fault(Fault::AdvanceRevision(1000), SECOND * 40);
        assert_eq!(cluster.world.get_counters().purge_count, 1);
    }
}

/// The nodes that see the wipe give no promises for the old generation.
#[test]
fn minority_that_does_not_see_a_wipe_stops_before_the_new_ring_serves() {
    for mut cluster in start_clusters_with(&[4, 20], create_etcd_settings) {
        cluster.apply_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], SECOND * 10), SECOND * 9);
        cluster.world.inject_fault(Fault::Cut(cluster.hosts[..2].to_vec(), vec![STORE_HOST], HOUR));
        cluster.apply_fault(Fault::WipeStore, SECOND * 9);
        assert_eq!((cluster.count_serving(), cluster.count_hidden()), (cluster.hosts.len() - 2, 0));
    }
}

#[test]
fn purge_returns_only_after_the_nodes_that_a_wipe_or_restore_hides_have_stopped() {
    for fault in [Fault::WipeStore, Fault::RestoreSnapshot(0)] {
        for (settings, hidden_count) in [(create_etcd_settings(1), 4), (create_strict_settings(1), 0)] {
            let mut cluster = Cluster::start(0, settings);
            cluster.state_old_nodes_stopped();
            cluster.world.inject_fault(Fault::SaveSnapshot);
            (1..5).for_each(|index| _ = cluster.add_node(&format!("cache-{index}")));
            cluster.apply_fault(Fault::Leave(cluster.hosts[0]), SECOND * 30);
            cluster.world.inject_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], HOUR));
            cluster.world.inject_fault(fault.clone());
            let fresh = cluster.add_node("fresh");
            cluster.world.run_for(SECOND * 12);
            assert!(cluster.world.is_ready(cluster.hosts[fresh]));
            assert_eq!(cluster.count_hidden(), hidden_count);
            cluster.complete_purge(fresh, DEFAULT_OUTAGE_LIMIT + SECOND * 30);
            assert_eq!(cluster.count_hidden(), 0);
        }
    }
}

#[test]
fn node_at_a_new_address_joins_on_a_snapshot_that_lacks_the_departures() {
    for mut cluster in start_clusters_with(&[1, 4], create_etcd_settings) {
        cluster.world.inject_fault(Fault::SaveSnapshot);
        cluster.hosts.clone().into_iter().for_each(|host| cluster.world.inject_fault(Fault::Leave(host)));
        cluster.world.run_for(SECOND * 10);
        cluster.world.inject_fault(Fault::RestoreSnapshot(0));
        cluster.add_node("cache-0");
        cluster.assert_convergence(SECOND * 12);
    }
}

/// Applies `create_fault` to the first node, purges, and returns whether that node still has its blocks.
fn has_blocks_after_purge(cluster: &mut Cluster, create_fault: fn(Vec<HostId>) -> Fault) -> bool {
    cluster.state_old_nodes_stopped();
    cluster.world.inject_fault(create_fault(vec![cluster.hosts[0]]));
    cluster.complete_purge(1, SECOND * 30);
    cluster.world.has_block_store(cluster.hosts[0])
}

#[test]
fn node_that_is_cut_off_from_the_store_drops_its_blocks_before_a_purge_returns() {
    for mut cluster in start_clusters(&[2, 12]) {
        assert!(!has_blocks_after_purge(&mut cluster, |hosts| Fault::Cut(hosts, vec![STORE_HOST], HOUR)));
    }
}

#[test]
fn isolated_node_drops_its_blocks_before_a_purge_returns() {
    for mut cluster in start_clusters(&[2, 4]) {
        assert!(!has_blocks_after_purge(&mut cluster, |hosts| Fault::Isolate(hosts, HOUR)));
    }
}
