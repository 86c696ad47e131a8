//! Rings whose members have different member timeouts or outage limits, as in a rolling change.

mod support;

use std::time::Duration;

use kvfence_core::membership::Timing;
use kvfence_simulation::{Fault, HostId, STORE_HOST, Settings, run_mixed_timing_seed};
use support::{Cluster, HOUR, SECOND, create_etcd_settings};

const fn create_timing(member_seconds: u64, outage_seconds: u64) -> Timing {
    Timing {
        member_timeout: Duration::from_secs(member_seconds),
        outage_limit: Duration::from_secs(outage_seconds),
    }
}

fn add_node(cluster: &mut Cluster, member_seconds: u64) -> HostId {
    cluster.world.inject_fault(Fault::SetTiming(create_timing(member_seconds, 0)));
    cluster.apply_fault(Fault::AddNode(format!("added-{}", cluster.hosts.len())), SECOND * 15);
    cluster.hosts = cluster.world.list_node_hosts();
    *cluster.hosts.last().unwrap()
}

fn start_cluster(seed: u64, member_seconds: u64) -> Cluster {
    let mut cluster = Cluster::start(
        seed,
        Settings { timing: create_timing(member_seconds, 0), ..create_etcd_settings(2) },
    );
    cluster.state_old_nodes_stopped();
    cluster
}

/// Cuts `host` off from the store, and returns the time for which it still serves.
fn measure_lease(cluster: &mut Cluster, host: HostId) -> Duration {
    cluster.world.inject_fault(Fault::Cut(vec![host], vec![STORE_HOST], HOUR));
    cluster.world.run_until(SECOND * 60, |world| world.get_serving_epoch(host).is_none()).unwrap()
}

/// Partitions `host`, injects `store_fault`, restarts the other nodes with a member timeout of 1 s, and purges.
fn check_purge_after_store_fault(mut cluster: Cluster, host: HostId, store_fault: Fault) {
    let others = Vec::from_iter(cluster.hosts.iter().copied().filter(|other| *other != host));
    cluster.world.inject_fault(Fault::Cut(vec![host], [&others[..], &[STORE_HOST]].concat(), HOUR));
    cluster.world.inject_fault(Fault::SetTiming(create_timing(1, 0)));
    cluster.world.inject_fault(store_fault);
    others.iter().for_each(|other| cluster.world.inject_fault(Fault::Restart(*other)));
    cluster.world.run_until(SECOND * 90, |world| world.get_serving_epoch(others[0]).is_some()).unwrap();
    cluster.hosts = others;
    cluster.complete_purge(0, SECOND * 330);
    assert_eq!(cluster.world.get_serving_epoch(host), None, "the purge returned during the old lease");
}

#[test]
fn member_with_a_shorter_timeout_outlasts_a_pause_of_the_store_and_is_removed_if_it_alone_is_cut_off() {
    for seed in 0..5 {
        let mut cluster =
            Cluster::start(seed, Settings { timing: create_timing(6, 300), ..create_etcd_settings(2) });
        cluster.world.inject_fault(Fault::SetTiming(create_timing(1, 300)));
        let index = cluster.add_node("short");
        cluster.world.run_for(SECOND * 15);
        let epochs = cluster.list_serving_epochs();
        cluster.apply_fault(Fault::Pause(STORE_HOST, SECOND * 10), SECOND * 20);
        assert_eq!(cluster.list_serving_epochs(), epochs);
        cluster.apply_fault(Fault::Cut(vec![cluster.hosts[index]], vec![STORE_HOST], HOUR), SECOND * 9);
        assert_eq!(cluster.count_members(), 2);
    }
}

#[test]
fn purge_outlasts_the_lease_of_a_member_with_a_longer_timeout_that_the_store_has_lost() {
    for (seed, fault) in (0..10).zip([Fault::WipeStore, Fault::RestoreSnapshot(0)].into_iter().cycle()) {
        let mut cluster = start_cluster(seed, if seed < 5 { 6 } else { 1 });
        cluster.world.inject_fault(Fault::SaveSnapshot);
        let host = add_node(&mut cluster, 60);
        check_purge_after_store_fault(cluster, host, fault);
    }
}

#[test]
fn purge_outlasts_the_lease_of_a_member_with_a_longer_timeout_that_a_snapshot_lacks() {
    let mut cluster = start_cluster(1, 6);
    cluster.world.inject_fault(Fault::SaveSnapshot);
    let host = add_node(&mut cluster, 60);
    check_purge_after_store_fault(cluster, host, Fault::RestoreSnapshot(0));
}

#[test]
fn purge_after_a_wipe_outlasts_a_lease_from_before_the_member_timeout_was_lowered() {
    let mut cluster = start_cluster(0, 60);
    let host = cluster.hosts[0];
    add_node(&mut cluster, 6);
    check_purge_after_store_fault(cluster, host, Fault::WipeStore);
}

#[test]
fn leases_with_mixed_member_timeouts_outlast_an_election() {
    for seed in 0..20 {
        let mut cluster = start_cluster(seed, 6);
        add_node(&mut cluster, 60);
        cluster.world.run_for(SECOND / 20 * seed as u32);
        cluster.world.inject_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 3));
        cluster.assert_no_node_is_fenced(SECOND * 15);
    }
}

#[test]
fn lease_is_that_of_the_nodes_own_timeout_up_to_six_seconds() {
    for (member_seconds, expected) in [(2, SECOND * 14 / 10..SECOND * 2), (60, SECOND * 4..SECOND * 6)] {
        let mut cluster = start_cluster(0, 4);
        let host = add_node(&mut cluster, member_seconds);
        let duration = measure_lease(&mut cluster, host);
        assert!(expected.contains(&duration), "{duration:?}");
    }
}

#[test]
fn no_schedule_with_an_outage_limit_on_some_nodes_breaks_an_invariant() {
    const TIMINGS: [Timing; 3] = [create_timing(6, 0), create_timing(6, 15), create_timing(6, 900)];
    let failures = (0..200).flat_map(|seed| run_mixed_timing_seed(seed, &TIMINGS).failures);
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
fn no_schedule_with_mixed_member_timeouts_breaks_an_invariant() {
    const TIMINGS: [Timing; 4] =
        [create_timing(2, 0), create_timing(2, 300), create_timing(15, 0), create_timing(15, 900)];
    let failures = (0..200).flat_map(|seed| run_mixed_timing_seed(seed, &TIMINGS).failures);
    assert_eq!(Vec::from_iter(failures), []);
}
