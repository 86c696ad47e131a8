//! Replicas of hot runs: what they gain, and that no fault of either copy breaks a rule or costs a hit.

mod support;

use std::time::Duration;

use kvfence_simulation::{CallRecord, Counters, Fault, Link, Settings, Workload, run_hot_seed};
use support::{Cluster, SECOND};

/// One prompt of one run, of which a link carries 50 a second. The clients ask for 70.
const ONE_RUN: Workload = Workload {
    namespaces: &[("acme", "v1")],
    prompt_count: 1,
    prompt_blocks: (8, 8),
    block_bytes: 250_000,
    call_interval: Duration::from_micros(20_000_000 / 70),
    ..Workload::FEW_BLOCKS
};

/// Returns a cluster under the load of [`ONE_RUN`], and the indexes of the nodes with the original and the replica.
fn start_hot_cluster(seed: u64) -> (Cluster, [usize; 2]) {
    let node_link = Link { bytes_per_second: 100e6, ..Link::from_gigabits(1.0) };
    let mut cluster = Cluster::start(seed, Settings { client_count: 0, node_link, ..Settings::new(4) });
    let group = cluster.world.add_clients(20, ONE_RUN);
    cluster.world.prefill_prompts(group);
    let list_holders = |cluster: &Cluster| {
        Vec::from_iter((0..4).filter(|&index| cluster.world.count_blocks(cluster.hosts[index]) > 0))
    };
    let origin = list_holders(&cluster)[0];
    cluster.world.run_for(3 * SECOND);
    let mut holders = list_holders(&cluster);
    holders.retain(|&index| index != origin);
    assert_eq!(holders.len(), 1);
    (cluster, [origin, holders[0]])
}

/// Returns the restores that end within `duration`.
fn run_restores(cluster: &mut Cluster, duration: Duration) -> Vec<CallRecord> {
    let previous_count = cluster.world.get_records(1).len();
    cluster.world.run_for(duration);
    cluster.world.get_records(1)[previous_count..].iter().filter(|record| !record.is_store).copied().collect()
}

#[track_caller]
fn assert_complete(restores: &[CallRecord]) {
    let incomplete = restores.iter().find(|record| record.successful_blocks < record.requested_blocks);
    assert!(restores.len() > 100 && incomplete.is_none(), "{incomplete:?} of {}", restores.len());
}

#[test]
fn two_links_carry_a_run_that_overloads_one() {
    for seed in 0..3 {
        let restores = run_restores(&mut start_hot_cluster(seed).0, 5 * SECOND);
        assert_complete(&restores);
        assert!(restores.iter().all(|record| record.latency < SECOND / 4));
    }
}

#[test]
fn loss_of_either_copy_costs_no_hit() {
    let faults: [fn(_) -> Fault; 4] = [
        Fault::Kill,
        Fault::Restart,
        |host| Fault::Pause(host, 20 * SECOND),
        |host| Fault::Isolate(vec![host], 20 * SECOND),
    ];
    for (seed, create_fault) in (0..).zip(faults) {
        for copy_index in 0..2 {
            let (mut cluster, holders) = start_hot_cluster(seed);
            // One link must carry the load afterwards.
            cluster.world.set_load_factor(1, 0.4);
            cluster.world.run_for(SECOND);
            cluster.world.inject_fault(create_fault(cluster.hosts[holders[copy_index]]));
            assert_complete(&run_restores(&mut cluster, 10 * SECOND));
        }
    }
}

#[test]
fn no_schedule_with_replicas_breaks_an_invariant() {
    let mut counters = Counters::default();
    for seed in 0..std::env::var("KVFENCE_SEED_COUNT").map_or(60, |count| count.parse().unwrap()) {
        let summary = run_hot_seed(seed);
        assert_eq!(summary.failures, []);
        counters += summary.counters;
    }
    assert!(counters.redirected_get_count > 500 && counters.absent_replica_count > 10, "{counters:?}");
}
