//! Tail latency under faults and overload, on the virtual clock, with the host cache off and on.
//!
//! Blocks and link rates are an eighth of the reference deployment's, which keeps transfer times and saves events.
//! `docs/scale.md` has the figures at full size.

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_simulation::Scenario::{self, *};
use kvfence_simulation::Setup;

const PEAK: Setup = Setup {
    node_count: 48,
    load: 1.0,
    has_host_cache: false,
    node_gigabits: 25.0 / 8.0,
    client_gigabits: 100.0 / 8.0,
    block_bytes: ByteSize::kib(256),
    seconds: 5,
    recovery_seconds: 0,
    compute_time_per_block: Duration::ZERO,
    seed: 1,
};
const LOW_LOAD: Setup = Setup { load: 0.1, seconds: 30, ..PEAK };
const MAX_STALL: Duration = Duration::from_millis(100);

/// Compares each scenario with a fault-free run of the same requests.
fn check_scenarios(setup: Setup, scenarios: &[Scenario]) {
    let control = setup.run_scenario(NoFault);
    assert_eq!(control.count_events("breakers opened"), 0, "{setup:?}\n{control:?}");
    for &scenario in scenarios {
        let report = setup.run_scenario(scenario);
        let meets_target = match scenario {
            Pause | Kill | Cut => report.onset.max_latency <= MAX_STALL,
            _ => {
                // A check only samples random loss, so 1% of the 400 clients may see two pass in a row.
                let max_readmission_count = if matches!(scenario, HeavyLoss) { 4 } else { 0 };
                report.settled.p99 <= control.settled.p99.mul_f64(1.5)
                    && report.count_events("breakers closed") <= max_readmission_count
            }
        };
        let keeps_hits = report.settled.prefix_hit_rate >= 0.85 * control.settled.prefix_hit_rate;
        assert!(meets_target && keeps_hits, "{scenario:?}, {setup:?}\n{report:?}\n{control:?}");
    }
}

#[test]
fn slow_client_hosts_avoid_no_node() {
    check_scenarios(Setup { client_gigabits: PEAK.node_gigabits, ..PEAK }, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn every_node_fault_with_and_without_host_caches() {
    for has_host_cache in [false, true] {
        check_scenarios(Setup { has_host_cache, ..PEAK }, &[TwentiethRate, Delay, Pause, Kill, Cut]);
        check_scenarios(Setup { has_host_cache, ..LOW_LOAD }, &[TwentiethRate, MegabyteRate, Delay]);
    }
}

/// Packets are not scaled down, so this needs full blocks.
#[test]
#[ignore = "takes a minute"]
fn lossy_node_with_and_without_host_caches() {
    let setup =
        Setup { node_gigabits: 25.0, client_gigabits: 100.0, block_bytes: ByteSize::mib(2), ..LOW_LOAD };
    for has_host_cache in [false, true] {
        check_scenarios(Setup { has_host_cache, ..setup }, &[HeavyLoss]);
    }
}

#[test]
fn overload_ends_prefixes_early_and_the_cluster_recovers() {
    let setup = Setup { node_count: 16, load: 1.5, seconds: 4, ..PEAK };
    let (control, report) = (setup.run_scenario(NoFault), setup.run_scenario(TripleLoad));
    let recovered = report.recovered.unwrap();
    assert!(
        report.settled.prefix_hit_rate < 0.7 && report.count_events("breakers opened") == 0,
        "{report:?}"
    );
    assert!(report.settled.p99 <= Duration::from_secs(1) / 3, "{report:?}");
    assert!(
        report.settled.prefix_blocks_per_second >= control.settled.prefix_blocks_per_second,
        "{report:?}"
    );
    assert!(recovered.prefix_hit_rate >= 0.98 * control.settled.prefix_hit_rate, "{report:?}\n{control:?}");
}

#[test]
fn a_longer_compute_time_recomputes_more_blocks_after_a_kill() {
    let [short_count, long_count] = [1, 100].map(|milliseconds| {
        let compute_time_per_block = Duration::from_millis(milliseconds);
        let setup = Setup { node_count: 4, recovery_seconds: 5, compute_time_per_block, ..PEAK };
        let [control, killed] = [NoFault, Kill].map(|scenario| setup.run_scenario(scenario).total);
        assert!(killed.ready_p99 > killed.p99, "{killed:?}");
        ((killed.compute_seconds - control.compute_seconds) / compute_time_per_block.as_secs_f64()).round()
    });
    // Until a prompt is stored again, each request for it computes it too.
    assert!(0.0 < short_count && short_count < long_count, "{short_count} and {long_count} blocks");
}
