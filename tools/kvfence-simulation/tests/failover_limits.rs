//! The client's detection of stalled, slow and overloaded nodes, with expected failures.
//!
//! Each test first checks a control, whose failure has another message. See `journal/bugs/limits-of-failover.md`.

mod support;

use std::time::Duration;

use kvfence_client::{Identity, KeyChain, Operation};
use kvfence_simulation::{Fault, Link, Settings, Workload, World};
use support::{Cluster, HOUR, SECOND};

const WORKLOAD: Workload =
    Workload { block_bytes: 64 << 10, compute_time_per_block: HOUR, ..Workload::FEW_BLOCKS };

fn derive_keys(prompt_index: u32, block_count: usize) -> KeyChain {
    let builder = Identity::builder("acme", "v1", "layout").block_tokens(1).block_bytes(WORKLOAD.block_bytes);
    builder.build().unwrap().derive_keys(&vec![prompt_index; block_count]).unwrap()
}

/// Starts a client without a workload on a new host, and returns the index of its group.
fn add_idle_client(world: &mut World) -> usize {
    let group = world.add_clients(1, WORKLOAD);
    world.set_load_factor(group, 0.0);
    world.run_for(SECOND);
    group
}

#[test]
#[should_panic(expected = "known issue")]
fn restore_with_a_timeout_of_one_second_outlasts_a_pause_of_300_ms() {
    let count_hits = |pause_ms: u64| {
        let mut cluster = Cluster::start(0, Settings { client_count: 0, ..Settings::new(3) });
        let (world, keys) = (&mut cluster.world, derive_keys(0, 128));
        let group = add_idle_client(world);
        world.run_call(group, Operation::Store, keys.clone());
        world.inject_fault(Fault::Pause(cluster.hosts[0], Duration::from_millis(pause_ms)));
        world.run_call(group, Operation::Restore, keys).successful_blocks
    };
    assert_eq!(count_hits(150), 128);
    assert_eq!(count_hits(300), 128, "known issue: the restore ends at the stall timeout");
}

/// Returns the hits of a restore of 128 blocks. Before it, each item of `paused_counts` pauses that many nodes for
/// 300 ms, runs a restore and waits for 3 s.
fn count_hits_behind_queue(queue_delay_ms: u64, paused_counts: &[usize]) -> usize {
    let settings = Settings { client_count: 0, ..Settings::new(8) };
    let mut cluster = Cluster::start(0, settings);
    let (world, keys) = (&mut cluster.world, derive_keys(0, 128));
    let (group, client_host) = (add_idle_client(world), cluster.hosts[7] + 1);
    world.run_call(group, Operation::Store, keys.clone());
    // `delay` applies to each direction.
    let link = Link { delay: Duration::from_millis(queue_delay_ms) / 2, ..settings.client_link };
    world.inject_fault(Fault::SetLink(client_host, link));
    for &paused_count in paused_counts {
        for &host in &cluster.hosts[..paused_count] {
            world.inject_fault(Fault::Pause(host, Duration::from_millis(300)));
        }
        world.run_call(group, Operation::Restore, keys.clone());
        world.run_for(3 * SECOND);
    }
    world.run_call(group, Operation::Restore, keys).successful_blocks
}

#[test]
fn long_restore_behind_a_queue_on_the_client_link_is_complete_after_one_stall() {
    assert_eq!([count_hits_behind_queue(130, &[0]), count_hits_behind_queue(0, &[1])], [128, 128]);
    assert_eq!(count_hits_behind_queue(130, &[1]), 128);
}

#[test]
fn long_restore_behind_a_queue_on_the_client_link_is_complete_after_two_stalls() {
    assert_eq!(count_hits_behind_queue(0, &[1, 1]), 128);
    assert_eq!([count_hits_behind_queue(130, &[1, 1]), count_hits_behind_queue(130, &[3, 3])], [128, 128]);
}

#[test]
fn long_restore_behind_a_queue_on_the_client_link_is_complete_after_stalls_of_five_nodes() {
    assert_eq!(count_hits_behind_queue(0, &[5]), 128);
    assert_eq!(count_hits_behind_queue(130, &[5]), 128);
}

#[test]
fn long_restore_behind_a_queue_on_the_client_link_is_complete_after_stalls_of_two_nodes() {
    assert_eq!([count_hits_behind_queue(0, &[2]), count_hits_behind_queue(130, &[2])], [128, 128]);
}

#[test]
fn first_restore_of_a_client_avoids_a_slow_link_that_another_client_has_detected() {
    const MAX_LATENCY: Duration = Duration::from_millis(50);
    let mut cluster = Cluster::start(0, Settings { client_count: 0, ..Settings::new(3) });
    let (world, keys) = (&mut cluster.world, derive_keys(0, 128));
    let [busy_group, idle_group] = [(); 2].map(|()| add_idle_client(world));
    world.run_call(busy_group, Operation::Store, keys.clone());
    assert!(world.run_call(idle_group, Operation::Restore, keys.clone()).latency <= MAX_LATENCY);
    world.inject_fault(Fault::SetLink(cluster.hosts[0], Link::from_gigabits(0.08)));
    let end_time = world.get_time() + 10 * SECOND;
    while world.get_time() < end_time {
        let hit_count = world.run_call(busy_group, Operation::Restore, keys.clone()).successful_blocks;
        world.run_call(busy_group, Operation::Store, keys.slice(hit_count..));
        world.run_for(Duration::from_millis(10));
    }
    let control = world.run_call(busy_group, Operation::Restore, keys.clone());
    assert!(control.latency <= MAX_LATENCY && control.successful_blocks == 128, "{control:?}");
    let latency = world.run_call(idle_group, Operation::Restore, keys).latency;
    assert!(latency <= MAX_LATENCY, "the restore takes {latency:?}");
}

/// Returns whether a client avoids a node within 3 s of the one lookup that has met its delay of 100 ms.
fn avoids_late_node(node_count: usize) -> bool {
    let settings = Settings { client_count: 0, ..Settings::new(node_count) };
    let mut cluster = Cluster::start(0, settings);
    let (world, keys) = (&mut cluster.world, derive_keys(0, 1));
    let group = add_idle_client(world);
    world.run_call(group, Operation::Store, keys.clone());
    world.run_call(group, Operation::Lookup, derive_keys(1, 128));
    let host = *cluster.hosts.iter().find(|&&host| world.count_blocks(host) == 1).unwrap();
    world.inject_fault(Fault::SetLink(host, Link { delay: Duration::from_millis(50), ..settings.node_link }));
    world.run_call(group, Operation::Lookup, keys);
    world.run_for(3 * SECOND);
    world.take_event_counts().contains_key("breakers opened for slow nodes")
}

#[test]
#[should_panic(expected = "known issue")]
fn late_node_is_avoided_as_soon_in_a_ring_of_72_as_in_one_of_8() {
    assert!(avoids_late_node(8));
    assert!(
        avoids_late_node(72),
        "known issue: each of the ten late pings waits for the retry delay or a call"
    );
}

/// Returns the longest of 20 stores of a client that avoids one of three nodes for its delay of 100 ms.
fn measure_store_beside_late_node(max_age: Option<Duration>) -> Duration {
    let settings = Settings { client_count: 0, max_age, ..Settings::new(3) };
    let mut cluster = Cluster::start(0, settings);
    let world = &mut cluster.world;
    let group = add_idle_client(world);
    world.run_call(group, Operation::Store, derive_keys(0, 128));
    let link = Link { delay: Duration::from_millis(50), ..settings.node_link };
    world.inject_fault(Fault::SetLink(cluster.hosts[0], link));
    world.run_call(group, Operation::Lookup, derive_keys(0, 128));
    world.run_for(3 * SECOND);
    assert!(world.take_event_counts().contains_key("breakers opened for slow nodes"));
    (1..=20)
        .map(|index| world.run_call(group, Operation::Store, derive_keys(index, 8)).latency)
        .max()
        .unwrap()
}

#[test]
#[should_panic(expected = "known issue")]
fn avoided_node_delays_no_store_with_a_maximum_age() {
    const MAX_LATENCY: Duration = Duration::from_millis(50);
    let [control, latency] = [None, Some(HOUR)].map(measure_store_beside_late_node);
    assert!(control <= MAX_LATENCY, "{control:?}");
    assert!(
        latency <= MAX_LATENCY,
        "known issue: the commit waits for that node's ages; a store took {latency:?}"
    );
}
