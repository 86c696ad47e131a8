//! Nodes with a disk tier on a modelled drive.

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::{Operation, Reason};
use kvfence_simulation::{
    CallRecord, Counters, Defect, DiskSettings, Fault, Settings, Violation, Workload, World, run_disk_seed,
};

const SECOND: Duration = Duration::from_secs(1);
/// About 1,000 blocks, of which a node's memory holds 64.
const COLD: Workload = Workload {
    namespaces: &[("cold", "v1")],
    prompt_count: 120,
    prompt_blocks: (8, 8),
    tail_blocks: (0, 0),
    call_interval: Duration::from_millis(100),
    ..Workload::PEAK
};
/// It fits into memory.
const HOT: Workload = Workload { namespaces: &[("hot", "v1")], prompt_count: 6, ..COLD };

/// Returns a cluster at 30 s whose groups 1 and 2, `COLD` and `HOT`, have stored their prompts and are idle.
fn start_world(node_count: usize, disk: DiskSettings) -> World {
    let settings = Settings {
        client_count: 0,
        disk: Some(disk),
        memory: ByteSize::mib(32),
        ..Settings::new(node_count)
    };
    let mut world = World::new(1, settings);
    world.run_until(10 * SECOND, World::has_converged).unwrap();
    for workload in [COLD, HOT] {
        let group = world.add_clients(4, workload);
        world.set_load_factor(group, 0.0);
        world.run_for(SECOND);
        for keys in world.list_prompts(group) {
            assert_eq!(world.run_call(group, Operation::Store, keys).successful_blocks, 8);
            world.run_for(SECOND / 50);
        }
    }
    world.run_for(30 * SECOND - world.get_time());
    world
}

/// Returns the restores of a group that started at `start` or later, fastest first.
fn list_restores(world: &World, group: usize, start: Duration) -> Vec<CallRecord> {
    let records =
        world.get_records(group).iter().filter(|record| !record.is_store && record.started_at >= start);
    let mut records: Vec<_> = records.copied().collect();
    records.sort_by_key(|record| record.latency);
    records
}

fn count_cold_hits(world: &mut World) -> usize {
    let prompts = world.list_prompts(1).into_iter();
    prompts.map(|keys| world.run_call(1, Operation::Restore, keys).successful_blocks).sum()
}

#[test]
fn t8_slow_stalled_or_failing_drive_costs_no_hit_in_memory_and_no_store() {
    let run_load = |disk| {
        let mut world = start_world(2, disk);
        [1, 2].into_iter().for_each(|group| world.set_load_factor(group, 1.0));
        world.run_for(40 * SECOND);
        assert!(world.get_violations().is_empty() && world.get_counters().removal_count == 0);
        let (restores, cold_restores) =
            (list_restores(&world, 2, 30 * SECOND), list_restores(&world, 1, 30 * SECOND));
        assert!(
            restores.len() > 1000 && restores.iter().all(|record| record.successful_blocks == 8),
            "{disk:?}"
        );
        let mut stores = world.get_records(1).iter().filter(|record| record.is_store);
        assert!(stores.all(|record| record.successful_blocks == record.requested_blocks), "{disk:?}");
        let reasons: Vec<_> = cold_restores.iter().filter_map(|record| record.miss_reason).collect();
        (restores[restores.len() * 99 / 100].latency, reasons)
    };
    let (usual_p99, reasons) = run_load(DiskSettings::NVME);
    assert_eq!(reasons, []);
    for (disk, expected_reason) in [
        (DiskSettings { bytes_per_second: 1e8, ..DiskSettings::NVME }, Reason::NotFound),
        (DiskSettings { stall: (35 * SECOND, 65 * SECOND), ..DiskSettings::NVME }, Reason::DiskFailed),
        (DiskSettings { error_probability: 0.3, ..DiskSettings::NVME }, Reason::DiskFailed),
    ] {
        let (p99, reasons) = run_load(disk);
        println!("{p99:?} for {usual_p99:?} with {disk:?}");
        assert!(
            p99 <= usual_p99.mul_f64(1.2)
                && reasons.contains(&expected_reason)
                && !reasons.contains(&Reason::NodeStalled),
            "{p99:?} {reasons:?}"
        );
    }
}

#[test]
fn drain_and_joins_keep_the_blocks_on_the_drives() {
    let mut world = start_world(2, DiskSettings::NVME);
    let old_hosts = world.list_node_hosts();
    (0..4).for_each(|index| world.inject_fault(Fault::AddNode(format!("added-{index}"))));
    world.run_until(30 * SECOND, World::has_converged).unwrap();
    assert_eq!(count_cold_hits(&mut world), 8 * COLD.prompt_count);
    for host in old_hosts {
        world.inject_fault(Fault::Drain(host));
        world.run_until(60 * SECOND, |world| !world.is_running(host)).unwrap();
    }
    assert_eq!(count_cold_hits(&mut world), 8 * COLD.prompt_count);
    assert!(world.get_violations().is_empty(), "{:?}", world.get_violations());
}

#[test]
fn drain_moves_the_most_recent_blocks_within_the_write_limit() {
    // Moves may use half of the burst of 1,200 blocks, and the receiver's own 500 have taken most of that.
    let mut world = start_world(
        2,
        DiskSettings { write_blocks_per_second: 2, capacity_blocks: 1024, ..DiskSettings::NVME },
    );
    let host = world.list_node_hosts()[0];
    world.inject_fault(Fault::Drain(host));
    let drain_time = world.run_until(60 * SECOND, |world| !world.is_running(host)).unwrap();
    let prompts = world.list_prompts(1).into_iter();
    let hit_counts: Vec<_> =
        prompts.map(|keys| world.run_call(1, Operation::Lookup, keys).successful_blocks).collect();
    assert!(drain_time >= 45 * SECOND, "{drain_time:?} {hit_counts:?}");
    assert!(
        hit_counts[..10].contains(&0) && hit_counts[100..].iter().all(|&count| count == 8),
        "{hit_counts:?}"
    );
    assert!(world.get_violations().is_empty(), "{:?}", world.get_violations());
}

#[test]
fn no_schedule_with_disks_breaks_an_invariant() {
    let (mut counters, mut failures) = (Counters::default(), Vec::new());
    for seed in 0..400 {
        let summary = run_disk_seed(seed, None);
        failures.extend(summary.failures);
        counters += summary.counters;
    }
    println!("{counters:?}");
    assert_eq!(failures, []);
    assert!(counters.disk_read_count > 4000, "{counters:?}");
    assert!(
        [counters.moved_hit_count, counters.checked_miss_count].iter().all(|&count| count > 500),
        "{counters:?}"
    );
    assert_eq!(run_disk_seed(1, None), run_disk_seed(1, None));
}

#[test]
fn checks_still_detect_defects() {
    for (defect, expected) in [
        (Defect::SkipPurge, Violation::PurgedHit),
        (Defect::ResetAgeInMove, Violation::ExpiredHit),
        (Defect::SkipRingChange, Violation::MisplacedCopy),
    ] {
        assert!(
            (0..2000).any(|seed| run_disk_seed(seed, Some(defect)).failures.contains(&(seed, expected))),
            "{defect:?}"
        );
    }
}
