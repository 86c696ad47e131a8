//! Planned changes at the peak load, on the virtual clock. `--nocapture` prints the figures of `journal/handover.md`.
//!
//! Blocks and link rates are an eighth of the reference deployment's. No node is full, and no host has a cache.

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_simulation::{CallRecord, Fault, Link, Settings, Workload, World};

const SECOND: Duration = Duration::from_secs(1);
const RESTARTED_NODE_COUNT: usize = 2;
/// The time that the figures cover.
const DURATION: Duration = Duration::from_secs(36);

/// Returns the restore p99, the missed blocks and the share of successful writes.
fn run_peak_load(node_count: usize, change: fn(&mut World)) -> (Duration, usize, f64) {
    let prompt_count = Workload::PEAK.prompt_count * node_count / 48;
    let settings = Settings {
        client_count: 0,
        clients_per_host: 4,
        node_link: Link::from_gigabits(25.0 / 8.0),
        client_link: Link::from_gigabits(100.0 / 8.0),
        memory: ByteSize::mib(40 * node_count as u64),
        ..Settings::new(node_count)
    };
    let mut world = World::new(1, settings);
    world.run_until(10 * SECOND, World::has_converged).unwrap();
    let workload = Workload { prompt_count, block_bytes: 256 << 10, ..Workload::PEAK };
    let group = world.add_clients(400 * node_count / 48, workload);
    world.set_load_factor(group, 0.0);
    world.run_for(70 * SECOND);
    world.prefill_prompts(group);
    world.set_load_factor(group, 1.0);
    world.run_for(2 * SECOND);
    let start = world.get_time();
    change(&mut world);
    world.run_for((start + DURATION).checked_sub(world.get_time()).expect("the change outlasted the load"));
    world.set_load_factor(group, 0.0);
    world.run_for(2 * SECOND);
    assert!(world.get_violations().is_empty(), "{:?}", world.get_violations());

    let records = world.get_records(group).iter().filter(|record| record.started_at >= start);
    let (stores, mut restores): (Vec<&CallRecord>, Vec<_>) = records.partition(|record| record.is_store);
    restores.sort_by_key(|record| record.latency);
    let missed_count = restores.iter().map(|record| record.requested_blocks - record.successful_blocks).sum();
    let written_count: usize = stores.iter().map(|record| record.successful_blocks).sum();
    let offered_count: usize = stores.iter().map(|record| record.requested_blocks).sum();
    (restores[restores.len() * 99 / 100].latency, missed_count, written_count as f64 / offered_count as f64)
}

fn restart_nodes(world: &mut World) {
    for host in world.list_node_hosts().into_iter().take(RESTARTED_NODE_COUNT) {
        world.inject_fault(Fault::Drain(host));
        let stop_time = world.run_until(DURATION, |world| !world.is_running(host)).unwrap();
        world.inject_fault(Fault::Restart(host));
        let fill_time = world.run_until(DURATION, |world| world.is_ready(host)).unwrap();
        println!("stopped after {stop_time:?}, ready after {fill_time:?}");
    }
}

fn check_rolling_restart(node_count: usize) {
    let (control, restart) = (run_peak_load(node_count, |_| ()), run_peak_load(node_count, restart_nodes));
    println!("p99, missed blocks, writes: {control:?} without and {restart:?} with the restarts");
    let ((control_p99, control_missed_count, _), (p99, missed_count, write_share)) = (control, restart);
    assert!(p99 <= 2 * control_p99 && write_share >= 0.99);
    assert!(missed_count <= control_missed_count + control_missed_count / 100);
}

#[test]
fn rolling_restart_keeps_the_hits_and_the_latency() {
    check_rolling_restart(12);
}

#[test]
#[ignore = "needs 2 GiB and takes a minute"]
fn rolling_restart_of_the_reference_deployment() {
    check_rolling_restart(48);
}

/// On real processes any node may stall, which makes writers use a substitute. On the virtual clock only the paused one does.
#[test]
fn pause_and_removal_of_a_node_move_no_block() {
    for seed in 0..3 {
        let mut world = World::new(seed, Settings::new(3));
        world.run_until(10 * SECOND, World::has_converged).unwrap();
        world.run_for(5 * SECOND);
        world.inject_fault(Fault::Pause(world.list_node_hosts()[0], DURATION));
        world.run_for(20 * SECOND);
        let counters = world.get_counters();
        assert!(world.get_violations().is_empty(), "{:?}", world.get_violations());
        assert!(counters.hit_count > 100 && counters.removal_count == 1, "{counters:?}");
        assert_eq!((counters.move_count, counters.moved_hit_count), (0, 0), "seed {seed}");
    }
}
