//! Overload and recovery of nodes that take CPU time, on the virtual clock. See `journal/cpu-overload.md` and
//! `journal/bugs/recovery-with-full-cpus.md`.

use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use kvfence_simulation::{CallRecord, CpuCosts, Fault, Settings, Workload, World};

const SECOND: Duration = Duration::from_secs(1);
const STEP_DURATION: Duration = Duration::from_secs(4);
const NODE_COUNT: usize = 12;
/// With these, the nodes just carry the peak load.
const CPU_COSTS: CpuCosts = CpuCosts {
    handshake: Duration::from_millis(12),
    frame: Duration::from_micros(600),
    block: Duration::from_micros(600),
};
/// The load factor at which the busiest node begins to shed requests.
const CAPACITY: f64 = 1.1;
/// With three, the loss is within 0.001 of [`HIT_RATE_TOLERANCE`], so any change could decide the outcome.
const PAUSED_COUNT: usize = 5;
const HIT_RATE_TOLERANCE: f64 = 0.03;
/// The known loss is 0.06 to 0.10. One above this is a regression.
const MAX_HIT_RATE_LOSS: f64 = 0.2;

fn compute_hit_rate(records: &[CallRecord], interval: Range<Duration>) -> f64 {
    let restores = records.iter().filter(|record| !record.is_store && interval.contains(&record.started_at));
    let hit_count: usize = restores.clone().map(|record| record.successful_blocks).sum();
    hit_count as f64 / restores.map(|record| record.requested_blocks).sum::<usize>() as f64
}

/// Returns a world that has run at the peak load for 10 s, and the index of its clients' group.
fn start_world(cpu_costs: Option<CpuCosts>, block_bytes: usize) -> (World, usize) {
    let settings = Settings {
        client_count: 0,
        clients_per_host: 4,
        memory: ByteSize::mib(40 * NODE_COUNT as u64),
        cpu_costs,
        ..Settings::new(NODE_COUNT)
    };
    let mut world = World::new(1, settings);
    world.run_until(10 * SECOND, World::has_converged).unwrap();
    let prompt_count = Workload::PEAK.prompt_count * NODE_COUNT / 48;
    let workload = Workload { prompt_count, block_bytes, ..Workload::PEAK };
    let group = world.add_clients(400 * NODE_COUNT / 48, workload);
    world.set_load_factor(group, 0.0);
    world.run_for(70 * SECOND);
    world.prefill_prompts(group);
    world.set_load_factor(group, 1.0);
    world.run_for(10 * SECOND);
    (world, group)
}

/// What the calls of one load achieve and cost in each second, and the share of their writes that succeed.
#[derive(Debug)]
struct Rates {
    calls: f64,
    hits: f64,
    progress_exchanges: f64,
    write_success: f64,
}

/// Steps to `load_factor`, and measures the next [`STEP_DURATION`].
fn measure_rates(world: &mut World, group: usize, load_factor: f64) -> Rates {
    let first_index = world.get_records(group).len();
    world.take_event_counts();
    world.set_load_factor(group, load_factor);
    world.run_for(STEP_DURATION);
    let exchange_count = world.take_event_counts().get("progress exchanges").copied().unwrap_or(0);
    let (records, seconds) = (&world.get_records(group)[first_index..], STEP_DURATION.as_secs_f64());
    let restores = records.iter().filter(|record| !record.is_store);
    let stores = records.iter().filter(|record| record.is_store);
    let written_count: usize = stores.clone().map(|record| record.successful_blocks).sum();
    Rates {
        write_success: written_count as f64
            / stores.map(|record| record.requested_blocks).sum::<usize>() as f64,
        calls: records.len() as f64 / seconds,
        hits: restores.map(|record| record.successful_blocks).sum::<usize>() as f64 / seconds,
        progress_exchanges: exchange_count as f64 / seconds,
    }
}

/// Clients take no CPU time here, so their work is counted. An exchange costs about as much as a request.
#[test]
fn step_to_twice_the_capacity_keeps_the_hits_and_adds_little_work_to_each_call() {
    let (mut world, group) = start_world(Some(CPU_COSTS), 256 << 10);
    let [at_capacity, overloaded] =
        [CAPACITY, 2.0 * CAPACITY].map(|factor| measure_rates(&mut world, group, factor));
    assert!(overloaded.hits > 0.97 * at_capacity.hits, "{overloaded:?} after {at_capacity:?}");
    assert!(overloaded.progress_exchanges < 4.0 * overloaded.calls, "{overloaded:?}");
    assert!(world.get_violations().is_empty(), "{:?}", world.get_violations());
}

#[test]
#[should_panic(expected = "known issue")]
fn nearly_all_writes_succeed_at_a_tenth_above_the_capacity() {
    let (mut world, group) = start_world(Some(CPU_COSTS), 4096);
    let shares = [(); 6].map(|()| measure_rates(&mut world, group, 1.1 * CAPACITY).write_success);
    assert!(shares.iter().all(|&share| share > 0.3), "{shares:?}");
    assert!(shares.iter().all(|&share| share > 0.95), "known issue: the writes that succeed are {shares:?}");
}

/// Returns the hit rates before [`PAUSED_COUNT`] nodes pause for 12 s, and from 2 to 22 s after they resume.
fn measure_hit_rates(cpu_costs: Option<CpuCosts>) -> [f64; 2] {
    let (mut world, group) = start_world(cpu_costs, 4096);
    let paused_at = world.get_time();
    for host in world.list_node_hosts().into_iter().take(PAUSED_COUNT) {
        world.inject_fault(Fault::Pause(host, 12 * SECOND));
    }
    world.run_for(35 * SECOND);
    assert!(world.get_violations().is_empty(), "{:?}", world.get_violations());
    [Duration::ZERO..paused_at - SECOND, paused_at + 14 * SECOND..paused_at + 34 * SECOND]
        .map(|interval| compute_hit_rate(world.get_records(group), interval))
}

/// The control loses the same blocks, so the difference is what the lack of CPU time costs.
#[test]
#[should_panic(expected = "known issue")]
fn nodes_that_carried_their_load_recover_from_a_pause_like_nodes_with_idle_cpus() {
    let [[expected_before, expected_after], [before, after]] = [None, Some(CPU_COSTS)].map(measure_hit_rates);
    assert!(
        before > expected_before - 0.01,
        "the hit rate before the pause is {before:.3} of {expected_before:.3}"
    );
    assert!(after > expected_after - MAX_HIT_RATE_LOSS, "the hit rate is {after:.3} of {expected_after:.3}");
    assert!(
        after > expected_after - HIT_RATE_TOLERANCE,
        "known issue: the hit rate is {after:.3}; expected {expected_after:.3}"
    );
}
