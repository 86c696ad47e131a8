//! Nodes that keep their disks through restarts and pauses.

mod support;

use std::time::Duration;

use kvfence_client::Operation;
use kvfence_simulation::{
    Counters, Defect, DiskSettings, Fault, HostId, Settings, Violation, Workload, run_restart_seed,
};
use support::{Cluster, HOUR, SECOND};

const WORKLOAD: Workload = Workload {
    namespaces: &[("acme", "v1")],
    prompt_count: 30,
    prompt_blocks: (4, 4),
    tail_blocks: (0, 0),
    // No test lasts until the client stores a block that it has missed.
    compute_time_per_block: HOUR,
    ..Workload::PEAK
};
const BLOCK_COUNT: usize = 4 * WORKLOAD.prompt_count;

#[derive(Clone, Copy, Debug)]
enum Absence {
    Restart,
    Pause,
    Isolation,
}

const ABSENCES: [Absence; 3] = [Absence::Restart, Absence::Pause, Absence::Isolation];

/// Returns three nodes on etcd that have the prompts of group 1, which is idle.
fn start_cluster(max_age: Option<Duration>, defect: Option<Defect>) -> Cluster {
    let disk = Some(DiskSettings::NVME);
    let mut cluster = Cluster::start(
        1,
        Settings { client_count: 0, is_new_cluster: false, disk, max_age, defect, ..Settings::new(3) },
    );
    cluster.state_old_nodes_stopped();
    let world = &mut cluster.world;
    let group = world.add_clients(1, WORKLOAD);
    world.set_load_factor(group, 0.0);
    world.run_for(SECOND);
    for keys in world.list_prompts(group) {
        assert_eq!(world.run_call(group, Operation::Store, keys).successful_blocks, 4);
    }
    world.run_for(SECOND);
    cluster
}

/// Stops the node at `host`. A leaving node would move its blocks until its lease ends, so it is cut off from its peers.
fn stop_without_moves(cluster: &mut Cluster, host: HostId) {
    let peers = cluster.hosts.iter().copied().filter(|&peer| peer != host).collect();
    cluster.world.inject_fault(Fault::Cut(vec![host], peers, 6 * SECOND));
    cluster.world.inject_fault(Fault::Leave(host));
}

/// Takes the first node away without moves. It is removed when `action` begins, which may take 40 s.
fn run_absence(cluster: &mut Cluster, absence: Absence, action: impl FnOnce(&mut Cluster)) {
    let (host, end) = (cluster.hosts[0], cluster.world.get_time() + 50 * SECOND);
    match absence {
        Absence::Restart => stop_without_moves(cluster, host),
        Absence::Pause => cluster.world.inject_fault(Fault::Pause(host, 50 * SECOND)),
        Absence::Isolation => cluster.world.inject_fault(Fault::Isolate(vec![host], 50 * SECOND)),
    }
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.count_members(), 2);
    action(cluster);
    cluster.world.run_for(end - cluster.world.get_time());
    if matches!(absence, Absence::Restart) {
        cluster.world.inject_fault(Fault::Restart(host));
    }
    cluster.world.run_for(SECOND);
    cluster.assert_convergence(20 * SECOND);
    cluster.world.run_for(3 * SECOND);
}

fn count_hits(cluster: &mut Cluster) -> usize {
    let prompts = cluster.world.list_prompts(1).into_iter();
    prompts.map(|keys| cluster.world.run_call(1, Operation::Restore, keys).successful_blocks).sum()
}

#[test]
fn t10_absent_node_keeps_its_blocks_under_a_new_epoch_repeatedly() {
    for absence in ABSENCES {
        let (mut cluster, mut missed_count) = (start_cluster(None, None), 0);
        let epoch = cluster.list_serving_epochs()[0];
        run_absence(&mut cluster, absence, |cluster| missed_count = BLOCK_COUNT - count_hits(cluster));
        assert!(missed_count > 0 && cluster.list_serving_epochs()[0] != epoch, "{absence:?}");
        assert_eq!(count_hits(&mut cluster), BLOCK_COUNT, "{absence:?}");
        ABSENCES.into_iter().for_each(|absence| run_absence(&mut cluster, absence, |_| ()));
        assert_eq!(cluster.world.get_counters().imported_block_count, 4 * missed_count as u64, "{absence:?}");
    }
}

#[test]
fn rolling_restart_without_moves_keeps_every_block() {
    let mut cluster = start_cluster(None, None);
    for host in cluster.hosts.clone() {
        stop_without_moves(&mut cluster, host);
        cluster.world.run_until(10 * SECOND, |world| !world.is_running(host)).unwrap();
        cluster.world.inject_fault(Fault::Restart(host));
        cluster.assert_convergence(10 * SECOND);
    }
    assert_eq!(count_hits(&mut cluster), BLOCK_COUNT);
}

#[test]
fn t4_purge_during_the_absence_covers_the_imported_blocks() {
    for absence in ABSENCES {
        let mut cluster = start_cluster(None, None);
        run_absence(&mut cluster, absence, |cluster| _ = cluster.complete_purge(1, 15 * SECOND));
        assert_eq!(
            (cluster.world.get_counters().import_count, count_hits(&mut cluster)),
            (1, 0),
            "{absence:?}"
        );
    }
}

#[test]
fn ages_continue_through_the_absence() {
    for absence in ABSENCES {
        let mut cluster = start_cluster(Some(100 * SECOND), None);
        run_absence(&mut cluster, absence, |_| ());
        assert_eq!(count_hits(&mut cluster), BLOCK_COUNT, "{absence:?}");
        cluster.world.run_for(45 * SECOND);
        assert_eq!(count_hits(&mut cluster), 0, "{absence:?}");
    }
}

#[test]
fn ages_include_the_time_for_which_the_clock_was_frozen() {
    let mut cluster = start_cluster(Some(100 * SECOND), None);
    cluster.apply_fault(Fault::Freeze(cluster.hosts[0], 50 * SECOND), 60 * SECOND);
    assert_eq!(count_hits(&mut cluster), BLOCK_COUNT);
    cluster.world.run_for(40 * SECOND);
    assert_eq!(count_hits(&mut cluster), 0);
}

/// The snapshot has no record of the absent node, and no process that has seen the purge survives it.
fn undo_purge(cluster: &mut Cluster) {
    cluster.world.inject_fault(Fault::SaveSnapshot);
    cluster.complete_purge(1, 15 * SECOND);
    let peers = cluster.hosts[1..].to_vec();
    peers.iter().for_each(|&host| cluster.world.inject_fault(Fault::Kill(host)));
    cluster.world.inject_fault(Fault::RestoreSnapshot(0));
    cluster.world.inject_fault(Fault::AdvanceRevision(1000));
    peers.into_iter().for_each(|host| cluster.world.inject_fault(Fault::Restart(host)));
}

#[test]
fn t4_node_starts_empty_after_a_restore_or_a_wipe_has_undone_a_purge() {
    let wipe_purge = |cluster: &mut Cluster| {
        cluster.complete_purge(1, 15 * SECOND);
        cluster.world.inject_fault(Fault::WipeStore);
    };
    for absence in ABSENCES {
        for action in [undo_purge, wipe_purge] {
            let mut cluster = start_cluster(None, None);
            run_absence(&mut cluster, absence, action);
            assert_eq!(
                (cluster.world.get_counters().import_count, count_hits(&mut cluster)),
                (0, 0),
                "{absence:?}"
            );
        }
    }
}

#[test]
fn checks_detect_the_defects_of_an_import() {
    type Action = fn(&mut Cluster);
    let purge_tenant: Action = |cluster| _ = cluster.complete_purge(1, 15 * SECOND);
    for (defect, absence, action, expected) in [
        (Defect::ImportWithoutRelease, Absence::Pause, undo_purge as Action, Violation::PurgedHit),
        (Defect::SkipPurgeInImport, Absence::Restart, purge_tenant, Violation::PurgedHit),
        (Defect::ResetAgeInImport, Absence::Restart, |_| (), Violation::ExpiredHit),
    ] {
        let mut cluster =
            start_cluster((expected == Violation::ExpiredHit).then_some(40 * SECOND), Some(defect));
        run_absence(&mut cluster, absence, action);
        count_hits(&mut cluster);
        let is_detected = cluster.world.get_violations().contains(&expected);
        // Its drop would check the invariants.
        std::mem::forget(cluster);
        assert!(is_detected, "{defect:?}");
    }
}

fn run_schedules(seeds: std::ops::Range<u64>) {
    let (seed_count, mut counters, mut failures) = (seeds.end - seeds.start, Counters::default(), Vec::new());
    for summary in seeds.map(run_restart_seed) {
        failures.extend(summary.failures);
        counters += summary.counters;
    }
    println!("{counters:?}");
    assert_eq!(failures, []);
    assert!(
        counters.import_count > seed_count / 2 && counters.imported_block_count > 2 * seed_count,
        "{counters:?}"
    );
}

#[test]
fn no_schedule_with_restarts_breaks_an_invariant() {
    run_schedules(0..150);
}

#[test]
#[ignore = "takes minutes"]
fn no_further_schedule_with_restarts_breaks_an_invariant() {
    run_schedules(150..750);
}
