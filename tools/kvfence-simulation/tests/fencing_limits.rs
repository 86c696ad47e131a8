//! What still holds outside the assumptions of fencing.
//! `journal/control-plane.md` and `journal/redesign-review.md` have the arguments.

mod support;

use std::time::Duration;

use kvfence_client::{Identity, Operation};
use kvfence_core::membership::DEFAULT_OUTAGE_LIMIT;
use kvfence_simulation::{Fault, STORE_HOST, Settings, Violation, Workload};
use support::{Cluster, HOUR, SECOND, create_etcd_settings, create_strict_settings, start_clusters_with};

#[test]
fn nodes_that_do_not_see_a_wipe_stop_at_their_outage_limit() {
    for (settings, limit) in
        [(create_etcd_settings(4), DEFAULT_OUTAGE_LIMIT), (create_strict_settings(4), SECOND * 6)]
    {
        let mut cluster = Cluster::start(0, settings);
        cluster.world.inject_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], HOUR));
        cluster.world.inject_fault(Fault::WipeStore);
        cluster.add_node("fresh");
        cluster.world.run_for(limit / 2);
        assert_eq!(cluster.count_hidden(), 4);
        cluster.world.run_for(limit / 2);
        assert_eq!(cluster.count_hidden(), 0);
    }
}

#[test]
fn node_that_joined_after_a_restored_snapshot_stops_at_its_next_heartbeat_or_with_its_lease() {
    for (cut_duration, timeout) in [(Duration::ZERO, SECOND * 3 / 2), (HOUR, SECOND * 6)] {
        let mut cluster = Cluster::start(0, create_etcd_settings(1));
        cluster.world.inject_fault(Fault::SaveSnapshot);
        let late = cluster.add_node("late");
        cluster.world.run_for(SECOND * 2);
        cluster.world.inject_fault(Fault::Cut(vec![cluster.hosts[late]], vec![STORE_HOST], cut_duration));
        cluster.world.inject_fault(Fault::RestoreSnapshot(0));
        assert_eq!(cluster.count_hidden(), 1);
        cluster.world.run_for(timeout);
        assert_eq!(cluster.count_hidden(), 0);
    }
}

#[test]
fn running_client_gets_no_purged_block_from_a_node_whose_clock_was_frozen() {
    assert_eq!(count_runs_with_purged_hits(true), 0);
}

/// The client's clock has advanced by the whole freeze, and the node's has not.
#[test]
fn running_client_that_reaches_only_a_frozen_node_gets_no_purged_block() {
    assert_eq!(count_runs_with_purged_hits(false), 0);
}

/// The first node is silent for 3 s, and a revert undoes its next heartbeat before any other node has read it.
#[test]
fn revert_of_one_heartbeat_removes_no_node_during_its_lease() {
    for mut cluster in start_clusters_with(&[4], create_strict_settings) {
        let (host, others) = (cluster.hosts[0], cluster.hosts[1..].to_vec());
        cluster.apply_fault(Fault::Pause(host, SECOND * 3), SECOND * 5 / 2);
        others.into_iter().for_each(|other| cluster.world.inject_fault(Fault::Pause(other, SECOND)));
        cluster.world.run_for(SECOND / 10);
        cluster.apply_fault(Fault::SaveSnapshot, SECOND / 2);
        cluster.world.inject_fault(Fault::Cut(vec![host], vec![STORE_HOST], HOUR));
        cluster.apply_fault(Fault::RevertStore, SECOND * 10);
        let is_violated = cluster.world.get_violations().contains(&Violation::LeaseAfterRemoval);
        assert!(!is_violated, "a removed node has a lease");
    }
}

/// Freezes each node in turn during a purge. The client is idle meanwhile, and the node resumes without the store.
fn count_runs_with_purged_hits(reaches_other_nodes: bool) -> usize {
    const BLOCK_COUNT: usize = 4;
    let (mut holder_count, mut hit_count) = (0, 0);
    for (seed, node_index) in (0..10).flat_map(|seed| (0..3).map(move |index| (seed, index))) {
        let mut cluster = Cluster::start(seed, Settings { client_count: 0, ..Settings::new(3) });
        // The client must not store a missed block again.
        let group =
            cluster.world.add_clients(1, Workload { compute_time_per_block: HOUR, ..Workload::FEW_BLOCKS });
        cluster.world.set_load_factor(group, 0.0);
        let builder = Identity::builder("acme", "v1", "layout").block_tokens(1);
        let identity = builder.block_bytes(Workload::FEW_BLOCKS.block_bytes).build().unwrap();
        let keys = identity.derive_keys(&[seed as u32; BLOCK_COUNT]).unwrap();
        cluster.world.run_for(SECOND);
        assert_eq!(
            cluster.world.run_call(group, Operation::Store, keys.clone()).successful_blocks,
            BLOCK_COUNT
        );

        let (host, freeze_duration) = (cluster.hosts[node_index], SECOND * 17);
        holder_count += usize::from(cluster.world.count_blocks(host) > 0);
        if !reaches_other_nodes {
            let (client_host, others) =
                (cluster.hosts[2] + 1, cluster.hosts.iter().copied().filter(|other| *other != host));
            cluster.world.inject_fault(Fault::Cut(vec![client_host], others.collect(), HOUR));
        }
        cluster.world.inject_fault(Fault::Freeze(host, freeze_duration));
        cluster.world.inject_fault(Fault::Cut(vec![host], vec![STORE_HOST], HOUR));
        let duration = cluster.complete_purge((node_index + 1) % 3, freeze_duration);
        cluster.world.run_for(freeze_duration - duration);
        assert_eq!(cluster.count_hidden(), 1);
        hit_count += usize::from((0..20).any(|_| {
            let record = cluster.world.run_call(group, Operation::Restore, keys.clone());
            cluster.world.run_for(SECOND / 5);
            record.successful_blocks > 0
        }));
    }
    assert_eq!(holder_count, 10);
    hit_count
}
