//! Recovery of nodes that take CPU time, on the virtual clock. See `journal/bugs/recovery-with-full-cpus.md`.

use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use kvfence_simulation::{CallRecord, CpuCosts, Fault, Settings, Workload, World};

const SECOND: Duration = Duration::from_secs(1);
const NODE_COUNT: usize = 12;
/// With these, the nodes just carry the peak load.
const CPU_COSTS: CpuCosts = CpuCosts {
    handshake: Duration::from_millis(12),
    frame: Duration::from_micros(600),
    block: Duration::from_micros(600),
};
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

/// Returns the hit rates before [`PAUSED_COUNT`] nodes pause for 12 s, and from 2 to 22 s after they resume.
fn measure_hit_rates(cpu_costs: Option<CpuCosts>) -> [f64; 2] {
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
    let workload = Workload { prompt_count, block_bytes: 4096, ..Workload::PEAK };
    let group = world.add_clients(400 * NODE_COUNT / 48, workload);
    world.set_load_factor(group, 0.0);
    world.run_for(70 * SECOND);
    world.prefill_prompts(group);
    world.set_load_factor(group, 1.0);
    world.run_for(10 * SECOND);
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
