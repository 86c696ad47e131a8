//! Tail latency under faults and overload, on the virtual clock, with the host cache off and on.
//!
//! Blocks and link rates are an eighth of the reference deployment's, which keeps transfer times and saves events.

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
    settling_seconds: 2,
    recovery_seconds: 0,
    compute_time_per_block: Duration::ZERO,
    seed: 1,
};
/// A client learns of a slow node only from its own requests, so this leaves it time to meet the node.
const SLOW_NODE: Setup = Setup { seconds: 60, settling_seconds: 30, ..PEAK };
/// At a tenth of the peak, clients make as many requests in ten times the time.
const LOW_LOAD: Setup = Setup { load: 0.1, seconds: 600, settling_seconds: 300, ..PEAK };
const SMALL_RING: Setup = Setup { node_count: 4, ..SLOW_NODE };
const LOST_NODE: Setup = Setup { seconds: 20, settling_seconds: 5, ..PEAK };
const MAX_STALL: Duration = Duration::from_millis(300);

/// Compares each scenario with a fault-free run of the same requests.
fn check_scenarios(setup: Setup, scenarios: &[Scenario]) {
    let control = setup.run_scenario(NoFault);
    assert_eq!(control.count_events("breakers opened"), 0, "{setup:?}\n{control:?}");
    for &scenario in scenarios {
        let report = setup.run_scenario(scenario);
        let meets_target = match scenario {
            Pause | Kill | Cut => {
                report.total.max_latency <= MAX_STALL
                    && report.settled.p99 <= control.settled.p99.mul_f64(1.5)
            }
            _ => report.settled.p99 <= 2 * control.settled.p99 && report.count_events("breakers closed") == 0,
        };
        let keeps_hits = report.settled.prefix_hit_rate >= 0.9 * control.settled.prefix_hit_rate;
        assert!(meets_target && keeps_hits, "{scenario:?}, {setup:?}\n{report:?}\n{control:?}");
    }
}

#[test]
fn slow_node_is_failed_over_in_small_rings() {
    // The remaining node of two carries the load of both, and at the peak its own queue doubles p99.
    check_scenarios(
        Setup { node_count: 2, load: 0.5, has_host_cache: true, ..SLOW_NODE },
        &[TwentiethRate, Delay],
    );
    check_scenarios(SMALL_RING, &[TwentiethRate, MegabyteRate, Delay]);
}

#[test]
fn lost_node_is_failed_over() {
    check_scenarios(Setup { node_count: 8, ..LOST_NODE }, &[Pause, Kill, Cut]);
}

#[test]
fn slow_node_and_paused_node_in_the_full_ring() {
    check_scenarios(SLOW_NODE, &[TwentiethRate]);
    check_scenarios(LOST_NODE, &[Pause]);
}

#[test]
fn slow_and_delayed_node_at_low_load_with_host_caches() {
    check_scenarios(Setup { node_count: 4, has_host_cache: true, ..LOW_LOAD }, &[MegabyteRate, Delay]);
}

#[test]
fn breakers_close_after_a_slow_node_has_recovered() {
    for scenario in [Delay, TwentiethRate] {
        let report = Setup { recovery_seconds: 240, ..SMALL_RING }.run_scenario(scenario);
        let closed_count = report.recovery_event_counts.get("breakers closed").copied();
        assert_eq!(closed_count, Some(report.count_events("breakers opened")), "{scenario:?}\n{report:?}");
    }
}

#[test]
fn slow_client_hosts_open_no_breaker() {
    check_scenarios(Setup { client_gigabits: PEAK.node_gigabits, ..PEAK }, &[]);
}

/// Each node's total rate then depends on its popularity.
#[test]
fn client_links_that_are_the_bottleneck_open_no_breaker() {
    check_scenarios(Setup { node_count: 16, client_gigabits: 1.0, seconds: 15, ..PEAK }, &[]);
}

#[test]
fn p99_is_back_within_five_seconds_of_a_slow_link() {
    check_scenarios(Setup { node_count: 16, seconds: 12, ..LOST_NODE }, &[TwentiethRate]);
}

#[test]
#[ignore = "takes minutes"]
fn every_node_fault_with_and_without_host_caches() {
    for has_host_cache in [false, true] {
        check_scenarios(Setup { has_host_cache, ..LOST_NODE }, &[Pause, Kill, Cut]);
        check_scenarios(Setup { has_host_cache, ..SLOW_NODE }, &[TwentiethRate, MegabyteRate, Delay]);
    }
}

#[test]
#[ignore = "takes minutes"]
fn slow_node_at_low_load_with_and_without_host_caches() {
    for has_host_cache in [false, true] {
        check_scenarios(Setup { has_host_cache, ..LOW_LOAD }, &[TwentiethRate, MegabyteRate, Delay]);
    }
}

#[test]
#[ignore = "takes minutes"]
fn lossy_node_with_and_without_host_caches() {
    check_lossy_node(SLOW_NODE);
}

#[test]
#[ignore = "takes minutes"]
fn lossy_node_at_low_load_with_and_without_host_caches() {
    check_lossy_node(LOW_LOAD);
}

/// Packets are not scaled down, so this needs full blocks.
fn check_lossy_node(setup: Setup) {
    let setup = Setup { node_gigabits: 25.0, client_gigabits: 100.0, block_bytes: ByteSize::mib(2), ..setup };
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
