//! A client leaves a node with a slow link, and returns to it after the repair.

mod support;

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::{Identity, KeyChain, Operation};
use kvfence_simulation::{Fault, HostId, Link, Settings, Workload, World};
use support::{Cluster, HOUR, SECOND};

const WORKLOAD: Workload =
    Workload { block_bytes: 256 << 10, compute_time_per_block: HOUR, ..Workload::FEW_BLOCKS };
const PROMPT_COUNT: u32 = 30;
const BLOCK_COUNT: usize = 8 * PROMPT_COUNT as usize;

fn derive_keys(model_version: &str, prompt_index: u32) -> KeyChain {
    let builder = Identity::builder("acme", model_version, "layout").block_tokens(1);
    builder.block_bytes(WORKLOAD.block_bytes).build().unwrap().derive_keys(&[prompt_index; 8]).unwrap()
}

/// Restores the prompts of `model_version` for at most `duration`. Returns whether `event` occurred.
fn restore_until(
    world: &mut World,
    group: usize,
    model_version: &str,
    event: &str,
    duration: Duration,
) -> bool {
    let end_time = world.get_time() + duration;
    for prompt_index in (0..PROMPT_COUNT).cycle() {
        world.run_call(group, Operation::Restore, derive_keys(model_version, prompt_index));
        world.run_for(Duration::from_millis(2));
        if world.take_event_counts().keys().any(|name| name.starts_with(event)) {
            return true;
        } else if world.get_time() >= end_time {
            break;
        }
    }
    false
}

#[test]
fn client_returns_to_a_repaired_link_whose_node_has_no_block_in_use() {
    for seed in 0..3 {
        let fast_link = Settings::new(3).node_link;
        let (mut cluster, group) = start_filled_cluster(seed, fast_link);
        let (world, host) = (&mut cluster.world, cluster.hosts[0]);
        assert!(!restore_until(world, group, "v1", "breakers opened", SECOND));
        world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.08)));
        assert!(restore_until(world, group, "v1", "breakers opened", 30 * SECOND));
        assert!(!restore_until(world, group, "v2", "breakers closed", 60 * SECOND));
        world.inject_fault(Fault::SetLink(host, fast_link));
        assert!(restore_until(world, group, "v2", "breakers closed", 120 * SECOND), "seed {seed}");
    }
}

/// The link's queue outlasts the stall timeout at times, and each such stall used to multiply the hold time.
#[test]
fn clients_return_within_five_seconds_to_a_link_that_carried_100_kilobytes_per_second() {
    for seed in 0..3 {
        let settings = Settings { client_count: 0, memory: ByteSize::mib(64), ..Settings::new(9) };
        let mut cluster = Cluster::start(seed, settings);
        let (world, host) = (&mut cluster.world, cluster.hosts[0]);
        let (block_bytes, call_interval) = (32 << 10, Duration::from_millis(300));
        let workload =
            Workload { block_bytes, call_interval, prompt_count: 60, prompt_blocks: (24, 24), ..WORKLOAD };
        let group = world.add_clients(12, workload);
        world.prefill_prompts(group);
        world.run_for(3 * SECOND);
        let mut count_changes = |link, duration| {
            world.inject_fault(Fault::SetLink(host, link));
            world.run_for(duration);
            let counts = world.take_event_counts();
            ["breakers opened", "breakers closed"].map(|event| {
                counts.iter().filter(|entry| entry.0.starts_with(event)).map(|entry| *entry.1).sum::<u64>()
            })
        };
        let [opened_count, closed_count] = count_changes(Link::from_gigabits(0.0008), 40 * SECOND);
        assert!(
            opened_count - closed_count >= 12,
            "seed {seed}: {opened_count} opened, {closed_count} closed"
        );
        assert_eq!(
            count_changes(settings.node_link, 5 * SECOND),
            [0, opened_count - closed_count],
            "seed {seed}"
        );
    }
}

/// Starts a client without a workload on a new host, and returns the index of its group.
fn add_idle_client(world: &mut World) -> usize {
    let group = world.add_clients(1, WORKLOAD);
    world.set_load_factor(group, 0.0);
    world.run_for(SECOND);
    group
}

/// Returns three nodes with `node_link` that have all prompts, and the group of a client.
fn start_filled_cluster(seed: u64, node_link: Link) -> (Cluster, usize) {
    let settings = Settings { client_count: 0, memory: ByteSize::mib(64), node_link, ..Settings::new(3) };
    let mut cluster = Cluster::start(seed, settings);
    let group = add_idle_client(&mut cluster.world);
    for prompt_index in 0..PROMPT_COUNT {
        cluster.world.run_call(group, Operation::Store, derive_keys("v1", prompt_index));
    }
    (cluster, group)
}

fn count_hits(world: &mut World, group: usize, operation: Operation) -> usize {
    let run_call = |index| world.run_call(group, operation, derive_keys("v1", index)).successful_blocks;
    (0..PROMPT_COUNT).map(run_call).sum()
}

#[test]
fn client_that_only_looks_up_returns_to_a_node_with_a_full_link_after_a_short_pause() {
    let (mut cluster, _) = start_filled_cluster(0, Link::from_gigabits(0.08));
    let world = &mut cluster.world;
    let group = add_idle_client(world);
    // The readers on several hosts fill every link.
    let call_interval = Duration::from_millis(100);
    let readers = world.add_clients(
        8,
        Workload {
            namespaces: &[("other", "v1")],
            prompt_count: 30,
            prompt_blocks: (8, 8),
            call_interval,
            ..WORKLOAD
        },
    );
    world.prefill_prompts(readers);
    world.run_for(5 * SECOND);
    world.set_load_factor(readers, 0.0);
    world.run_for(5 * SECOND);
    assert_eq!(count_hits(world, group, Operation::Lookup), BLOCK_COUNT);
    world.inject_fault(Fault::Pause(cluster.hosts[0], SECOND / 2));
    assert!(count_hits(world, group, Operation::Lookup) < BLOCK_COUNT);
    world.run_for(SECOND);
    assert_eq!(count_hits(world, group, Operation::Lookup), BLOCK_COUNT, "after the pause");
    assert!(world.take_event_counts().contains_key("link notices"));
}

/// The slow client reads from one node, whose limit is then that client's rate.
#[test]
fn slow_link_of_one_client_costs_another_one_no_hit() {
    let (mut cluster, group) = start_filled_cluster(0, Settings::new(3).node_link);
    let world = &mut cluster.world;
    let (slow_group, slow_host) = (add_idle_client(world), cluster.hosts[2] + 2);
    assert_eq!(count_hits(world, group, Operation::Restore), BLOCK_COUNT);
    world.inject_fault(Fault::SetLink(slow_host, Link::from_gigabits(0.08)));
    world.take_event_counts();
    for _ in 0..20 {
        world.run_call(slow_group, Operation::Restore, derive_keys("v1", 0));
        world.run_for(Duration::from_millis(20));
        assert_eq!(count_hits(world, group, Operation::Lookup), BLOCK_COUNT);
    }
    assert!(world.take_event_counts().contains_key("link notices"));
}

/// No other host's trial can refute the limit, and the other nodes' recent rates are from before the change.
#[test]
fn slow_link_of_the_only_client_opens_no_breaker() {
    let (mut cluster, group) = start_filled_cluster(0, Settings::new(3).node_link);
    let (world, client_host) = (&mut cluster.world, cluster.hosts[2] + 1);
    assert!(!restore_until(world, group, "v1", "breakers opened", SECOND));
    world.inject_fault(Fault::SetLink(client_host, Link::from_gigabits(0.08)));
    for _ in 0..20 {
        world.run_call(group, Operation::Restore, derive_keys("v1", 0));
    }
    let counts = world.take_event_counts();
    assert!(counts.contains_key("link notices"), "{counts:?}");
    assert!(!counts.contains_key("breakers opened for slow nodes"), "{counts:?}");
}

/// Returns the breakers that open while `host_count` hosts, whose links have all become slow, read from one node.
fn count_breakers_of_slow_hosts(host_count: usize) -> u64 {
    let (mut cluster, first_group) = start_filled_cluster(0, Settings::new(3).node_link);
    let world = &mut cluster.world;
    let groups =
        Vec::from_iter([first_group].into_iter().chain((1..host_count).map(|_| add_idle_client(world))));
    assert_eq!(count_hits(world, first_group, Operation::Restore), BLOCK_COUNT);
    for index in 1..=host_count {
        world.inject_fault(Fault::SetLink(cluster.hosts[2] + index, Link::from_gigabits(0.08)));
    }
    for &group in groups.iter().cycle().take(20) {
        world.run_call(group, Operation::Restore, derive_keys("v1", 0));
    }
    world.take_event_counts().get("breakers opened for slow nodes").copied().unwrap_or(0)
}

#[test]
#[should_panic(expected = "known issue")]
fn slow_links_of_all_three_client_hosts_open_no_breaker() {
    assert_eq!(count_breakers_of_slow_hosts(2), 0);
    assert_eq!(count_breakers_of_slow_hosts(3), 0, "known issue: the third host gets no sample");
}

/// The client's round trips to the other nodes are from before the change.
#[test]
fn queue_on_the_link_of_a_client_that_reads_from_one_node_opens_no_breaker() {
    for node_count in [3, 24] {
        let settings = Settings { client_count: 0, ..Settings::new(node_count) };
        let mut cluster = Cluster::start(0, settings);
        let (world, client_host) = (&mut cluster.world, cluster.hosts[node_count - 1] + 1);
        let (group, keys) = (add_idle_client(world), derive_keys("v1", 0).slice(..1));
        world.run_call(group, Operation::Store, keys.clone());
        count_hits(world, group, Operation::Lookup);
        let link = Link { delay: Duration::from_millis(50), ..settings.client_link };
        world.inject_fault(Fault::SetLink(client_host, link));
        for _ in 0..40 {
            assert_eq!(world.run_call(group, Operation::Lookup, keys.clone()).miss_reason, None);
        }
    }
}

/// Slows another node's link to under a third for each of `durations`, 5 s apart. Returns whether each opens its breaker.
fn list_openings(seed: u64, durations: &[u32]) -> Vec<bool> {
    let fast_link = Link::from_gigabits(0.28);
    let (mut cluster, group) = start_filled_cluster(seed, fast_link);
    let world = &mut cluster.world;
    let results = durations.iter().zip(&cluster.hosts).map(|(&seconds, &host)| {
        assert!(!restore_until(world, group, "v1", "no such event", 5 * SECOND));
        world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.08)));
        let has_opened = restore_until(world, group, "v1", "breakers opened", seconds * SECOND);
        world.inject_fault(Fault::SetLink(host, fast_link));
        has_opened
    });
    results.collect()
}

#[test]
fn link_must_stay_slow_for_longer_after_it_has_recovered_by_itself() {
    for seed in 0..3 {
        let results = [&[8][..], &[3, 8], &[3, 16]].map(|durations| list_openings(seed, durations));
        assert_eq!(results, [&[true][..], &[false, false], &[false, true]], "seed {seed}");
    }
}

/// Returns the longest restore of twelve clients that starts within 10 s after `create_fault` on one of nine nodes.
fn measure_longest_restore(seed: u64, create_fault: impl Fn(HostId) -> Fault) -> Duration {
    let settings = Settings { client_count: 0, memory: ByteSize::mib(64), ..Settings::new(9) };
    let mut cluster = Cluster::start(seed, settings);
    let (world, host) = (&mut cluster.world, cluster.hosts[0]);
    let (block_bytes, call_interval) = (32 << 10, Duration::from_millis(300));
    let workload = Workload {
        block_bytes,
        call_interval,
        prompt_count: 60,
        prompt_blocks: (24, 24),
        timeout: SECOND,
        ..WORKLOAD
    };
    let group = world.add_clients(12, workload);
    world.prefill_prompts(group);
    world.run_for(3 * SECOND);
    world.inject_fault(create_fault(host));
    world.run_for(10 * SECOND);
    let restores = world.get_records(group).iter().filter(|record| !record.is_store);
    restores.map(|record| record.latency).max().unwrap()
}

/// Until the repair, the client sees the same as with a link that stays slow.
#[test]
fn restore_outlasts_300_ms_at_250_kilobytes_per_second() {
    let fast_link = Settings::new(3).node_link;
    let (mut cluster, group) = start_filled_cluster(0, fast_link);
    let world = &mut cluster.world;
    let (keys, counts) = (
        derive_keys("v2", 0),
        Vec::from_iter(cluster.hosts.iter().map(|&host| (host, world.count_blocks(host)))),
    );
    world.run_call(group, Operation::Store, keys.clone());
    let (host, _) = counts.into_iter().find(|&(host, count)| world.count_blocks(host) > count).unwrap();
    world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.002)));
    world.start_call_with(group, (Operation::Restore, keys), SECOND, false);
    world.run_for(Duration::from_millis(300));
    world.inject_fault(Fault::SetLink(host, fast_link));
    world.run_for(SECOND);
    let record = world.get_records(group).last().unwrap();
    assert!(
        !record.is_store && record.successful_blocks == 8 && record.latency.as_millis() >= 300,
        "{record:?}"
    );
}

/// See `journal/bugs/limits-of-failover.md`.
#[test]
#[should_panic(expected = "known issue")]
fn link_of_250_kilobytes_per_second_stalls_restores_no_longer_than_a_paused_node() {
    const MAX_STALL: Duration = Duration::from_millis(300);
    let control = measure_longest_restore(0, |host| Fault::Pause(host, HOUR));
    assert!(control <= MAX_STALL, "{control:?}");
    let latency = measure_longest_restore(0, |host| Fault::SetLink(host, Link::from_gigabits(0.002)));
    assert!(
        latency <= MAX_STALL,
        "known issue: a node that still sends has not stalled; a restore took {latency:?}"
    );
}
