//! Outages, wipes and restores of the store while the standby connections to it are slow or silent.

mod support;

use kvfence_simulation::{Defect, Fault, HostId, STORE_HOST, Settings, Violation, run_slow_standby_seed};
use support::{Cluster, HOUR, SECOND, start_clusters};

#[test]
fn no_schedule_breaks_an_invariant() {
    let mut restored_count = 0;
    for seed in 0..600 {
        let summary = run_slow_standby_seed(seed, None);
        assert_eq!(summary.failures, []);
        restored_count += summary.counters.restored_removed_epoch_count;
    }
    assert!(restored_count > 50, "{restored_count}");
}

#[test]
fn trust_in_an_unproven_history_is_detected() {
    for expected in [Violation::AcceptedAfterRemoval, Violation::PurgedHit] {
        let list_failures = |seed| run_slow_standby_seed(seed, Some(Defect::TrustUnprovenHistory)).failures;
        assert!((0..5000).any(|seed| list_failures(seed).contains(&(seed, expected))), "{expected:?}");
    }
}

#[test]
fn fenced_nodes_resume_after_a_late_proof_and_not_without_one() {
    for (standby_delay, is_restarted, is_epoch_kept) in
        [(SECOND * 12, false, true), (SECOND * 12, true, false), (HOUR, false, false), (HOUR, true, false)]
    {
        let mut cluster = Cluster::start(0, Settings { standby_delay, ..Settings::new(12) });
        let epochs = cluster.list_serving_epochs();
        if is_restarted {
            cluster.world.inject_fault(Fault::RestartStore);
        }
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 20), SECOND * 30);
        assert_eq!(cluster.count_serving(), 0);
        assert!(cluster.hosts.iter().all(|host| cluster.world.has_block_store(*host)));
        cluster.assert_convergence(SECOND * 15);
        assert!(cluster.list_serving_epochs().iter().all(|epoch| epochs.contains(epoch) == is_epoch_kept));
    }
}

#[test]
fn nodes_that_wait_for_a_proof_stay_in_the_ring_and_apply_purges() {
    let mut cluster = Cluster::start(0, Settings { standby_delay: SECOND * 30, ..Settings::new(4) });
    let epochs = cluster.list_serving_epochs();
    cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 20), SECOND * 20);
    cluster.apply_fault(Fault::AddNode("fresh".into()), SECOND);
    cluster.hosts = cluster.world.list_node_hosts();
    cluster.purge_tenant(4);
    cluster.world.run_for(SECOND * 15);
    assert_eq!((cluster.count_serving(), cluster.world.get_counters().purge_count), (1, 1));
    cluster.assert_convergence(SECOND * 20);
    assert_eq!(cluster.list_serving_epochs()[..4], epochs);
}

#[test]
fn visible_wipe_or_restore_waits_for_no_proof() {
    for fault in [Fault::WipeStore, Fault::RestoreSnapshot(0)] {
        let mut cluster = Cluster::start(0, Settings { standby_delay: HOUR, ..Settings::new(4) });
        cluster.apply_fault(Fault::SaveSnapshot, SECOND * 3);
        cluster.world.inject_fault(fault);
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 20), SECOND * 20);
        cluster.assert_convergence(SECOND * 9);
    }
}

/// Applies `create_fault` to the first node, purges, and returns whether that node still has its blocks.
fn has_blocks_after_purge(cluster: &mut Cluster, create_fault: fn(Vec<HostId>) -> Fault) -> bool {
    cluster.world.inject_fault(create_fault(vec![cluster.hosts[0]]));
    cluster.purge_tenant(1);
    cluster.world.run_until(SECOND * 30, |world| world.get_counters().purge_count == 1).unwrap();
    cluster.world.has_block_store(cluster.hosts[0])
}

#[test]
fn node_that_is_cut_off_from_the_store_drops_its_blocks_before_a_purge_returns() {
    for mut cluster in start_clusters(&[2, 12]) {
        assert!(!has_blocks_after_purge(&mut cluster, |hosts| Fault::Cut(hosts, vec![STORE_HOST], HOUR)));
    }
}

/// See `journal/bug-purged-bytes-on-fenced-node.md`.
#[test]
#[should_panic(expected = "known issue")]
fn isolated_node_drops_its_blocks_before_a_purge_returns() {
    let mut cluster = Cluster::start(0, Settings::new(4));
    let has_blocks = has_blocks_after_purge(&mut cluster, |hosts| Fault::Isolate(hosts, HOUR));
    assert!(!has_blocks, "known issue: an isolated node keeps the bytes of purged blocks");
}

/// See `journal/bug-etcd-timeout-as-restore.md`.
#[test]
#[should_panic(expected = "known issue")]
fn nodes_keep_their_blocks_through_a_long_restart_of_the_store() {
    let mut cluster = Cluster::start(0, Settings::new(4));
    let epochs = cluster.list_serving_epochs();
    cluster.world.inject_fault(Fault::RestartStore);
    cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 20), SECOND * 30);
    cluster.assert_convergence(SECOND * 10);
    assert_eq!(cluster.list_serving_epochs(), epochs, "known issue: a restart counts as a restore");
}
