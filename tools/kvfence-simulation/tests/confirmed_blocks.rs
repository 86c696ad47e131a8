//! Confirmed blocks stay readable, in seeded histories of branching prompts, partial stores, joins, drains and
//! failovers. No node is full.

mod support;

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::{Identity, KeyChain, Operation, Reason};
use kvfence_simulation::{Fault, HostId, Link, STORE_HOST, Settings, Workload, World};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::{Cluster, HOUR, SECOND};

const SEED_COUNT: u64 = 6;
const RESIZE_SEED_COUNT: u64 = 3;
const CHANGE_COUNT: usize = 4;
const STORES_PER_PHASE: usize = 150;
/// Longer than the moves and a substitute's copies.
const SETTLING_TIME: Duration = Duration::from_secs(80);
/// The timeouts of a client beside a slow link, on which one probe takes longer than the default stall timeout.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(30);
/// A miss causes no store within a test.
const WORKLOAD: Workload = Workload { compute_time_per_block: HOUR, ..Workload::FEW_BLOCKS };

struct History {
    seed: u64,
    random: SmallRng,
    cluster: Cluster,
    identity: Identity,
    writer_group: usize,
    /// The tokens of each store, and its confirmed slice.
    stores: Vec<(Vec<u32>, KeyChain)>,
}

fn add_idle_client(world: &mut World) -> usize {
    let group = world.add_clients(1, WORKLOAD);
    world.set_load_factor(group, 0.0);
    world.run_for(SECOND);
    group
}

/// Whether each running node is a member. Unlike [`World::has_converged`], it does not wait for the moves.
fn have_all_registered(world: &World) -> bool {
    let (ring, hosts) = (world.read_ring(), world.list_node_hosts());
    let is_member = |host| world.get_serving_epoch(host).is_some_and(|epoch| ring.contains_epoch(&epoch));
    hosts.into_iter().filter(|&host| world.is_running(host)).all(is_member)
}

impl History {
    fn new(seed: u64) -> Self {
        Self::with_settings(seed, Settings::new(4))
    }

    fn with_weights(seed: u64, node_weights: &'static [u32]) -> Self {
        Self::with_settings(
            seed,
            Settings { node_weights, stall_timeout: SLOW_LINK_TIMEOUT, ..Settings::new(4) },
        )
    }

    fn with_settings(seed: u64, settings: Settings) -> Self {
        let settings = Settings { client_count: 0, memory: ByteSize::mib(256), ..settings };
        let mut cluster = Cluster::start(seed, settings);
        let builder = Identity::builder("acme", "v1", "layout").block_tokens(1);
        Self {
            seed,
            random: SmallRng::seed_from_u64(seed),
            identity: builder.block_bytes(WORKLOAD.block_bytes).build().unwrap(),
            writer_group: add_idle_client(&mut cluster.world),
            stores: Vec::new(),
            cluster,
        }
    }

    /// Extends an earlier prompt or branches from it, and stores all blocks, the new ones or any slice.
    fn store_random_slice(&mut self) -> KeyChain {
        let random = &mut self.random;
        let recent_stores = &self.stores[self.stores.len().saturating_sub(2 * STORES_PER_PHASE)..];
        let base = recent_stores.choose(random).filter(|_| random.random_bool(0.9));
        let mut tokens = base.map_or(Vec::new(), |(tokens, _)| tokens.clone());
        if random.random() {
            tokens.truncate(random.random_range(0..=tokens.len()));
        }
        let base_length = tokens.len();
        let length = base_length + random.random_range(1..=4);
        tokens.resize_with(length, || random.random());
        let start = random.random_range(0..length);
        let ranges = [0..length, base_length..length, start..random.random_range(start + 1..=length)];
        let keys = self.identity.derive_keys(&tokens).unwrap().slice(ranges.choose(random).unwrap().clone());
        let record = self.cluster.world.run_call(self.writer_group, Operation::Store, keys.clone());
        let confirmed = if record.successful_blocks == keys.len() { keys } else { keys.slice(..0) };
        self.stores.push((tokens, confirmed.clone()));
        confirmed
    }

    fn list_running_hosts(&self) -> Vec<HostId> {
        let world = &self.cluster.world;
        world.list_node_hosts().into_iter().filter(|&host| world.is_running(host)).collect()
    }

    /// Stores during a random join, drain or pause, and then waits for `duration`.
    fn apply_random_change(&mut self, duration: Duration) {
        let hosts = self.list_running_hosts();
        let host = *hosts.choose(&mut self.random).unwrap();
        self.cluster.world.inject_fault(match self.random.random_range(0..3) {
            0 => Fault::Pause(host, 2 * SECOND),
            1 if hosts.len() > 2 => Fault::Drain(host),
            _ => Fault::AddNode(format!("cache-{}", self.cluster.world.list_node_hosts().len())),
        });
        // Only reads open a breaker within the pause.
        let absent_keys = self.identity.derive_keys(&[0; 256]).unwrap();
        self.cluster.world.run_call(self.writer_group, Operation::Lookup, absent_keys);
        for index in 0..STORES_PER_PHASE {
            self.store_random_slice();
            self.cluster.world.run_for(Duration::from_micros(200 * index as u64));
        }
        self.cluster.world.run_for(duration);
    }

    /// Stores a chain whose move takes seconds on a slow link. Returns its deepest blocks, which move last.
    fn store_long_chain(&mut self) -> KeyChain {
        let keys = self.identity.derive_keys(&[self.random.random(); 8000]).unwrap();
        let record = self.cluster.world.run_call(self.writer_group, Operation::Store, keys.clone());
        assert_eq!(record.successful_blocks, keys.len());
        keys.slice(7600..)
    }

    fn limit_link(&mut self, host: HostId) {
        self.cluster.world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.001)));
    }

    /// Starts `node_count` nodes at once, and returns their hosts.
    fn add_nodes(&mut self, node_count: usize) -> Vec<HostId> {
        let world = &mut self.cluster.world;
        let first_index = world.list_node_hosts().len();
        for index in first_index..first_index + node_count {
            world.inject_fault(Fault::AddNode(format!("cache-{index}")));
        }
        world.list_node_hosts().split_off(first_index)
    }

    fn assert_found_by_new_client(&mut self, keys: &KeyChain) {
        let world = &mut self.cluster.world;
        world.run_for(SECOND);
        world.run_until(10 * SECOND, have_all_registered).unwrap();
        let group = world.add_clients(1, Workload { timeout: SLOW_LINK_TIMEOUT, ..WORKLOAD });
        world.set_load_factor(group, 0.0);
        world.run_for(SECOND);
        let hit_count = world.run_call(group, Operation::Lookup, keys.clone()).successful_blocks;
        assert_eq!(hit_count, keys.len(), "seed {}: the new client misses", self.seed);
    }

    fn is_restored(&mut self, group: usize, keys: &KeyChain) -> bool {
        self.cluster.world.run_call(group, Operation::Restore, keys.clone()).successful_blocks == keys.len()
    }

    fn assert_restored(&mut self, group: usize, keys: &KeyChain) {
        assert!(self.is_restored(group, keys), "seed {}: blocks {:?} miss", self.seed, keys.to_parts().1);
    }
}

#[test]
fn restore_on_the_same_ring_reaches_each_confirmed_block() {
    for mut history in (0..SEED_COUNT).map(History::new) {
        for _ in 0..CHANGE_COUNT {
            history.apply_random_change(10 * SECOND);
            let reader_group = add_idle_client(&mut history.cluster.world);
            for _ in 0..STORES_PER_PHASE {
                let keys = history.store_random_slice();
                assert!(!keys.is_empty(), "seed {}: a store failed on a stable ring", history.seed);
                history.assert_restored(history.writer_group, &keys);
                history.assert_restored(reader_group, &keys);
            }
        }
    }
}

#[test]
fn blocks_confirmed_before_or_during_a_change_are_readable_after_it() {
    for mut history in (0..SEED_COUNT).map(History::new) {
        for _ in 0..CHANGE_COUNT {
            (0..STORES_PER_PHASE).for_each(|_| _ = history.store_random_slice());
            history.apply_random_change(SETTLING_TIME);
            let reader_group = add_idle_client(&mut history.cluster.world);
            for (_, keys) in history.stores.clone() {
                history.assert_restored(reader_group, &keys);
            }
        }
        let failure_count = history.stores.iter().filter(|(_, keys)| keys.is_empty()).count();
        assert!(failure_count < history.stores.len() / 20, "{failure_count} stores failed");
    }
}

#[test]
fn client_that_starts_during_the_drain_of_the_largest_node_finds_its_blocks() {
    for seed in 0..RESIZE_SEED_COUNT {
        let mut history = History::with_weights(seed, &[8, 1, 2, 1]);
        let (keys, host) = (history.store_long_chain(), history.cluster.hosts[0]);
        history.limit_link(host);
        history.cluster.world.inject_fault(Fault::Drain(host));
        history.assert_found_by_new_client(&keys);
    }
}

#[test]
fn client_that_starts_between_the_ends_of_two_fills_finds_all_blocks() {
    for seed in 0..RESIZE_SEED_COUNT {
        let mut history = History::with_weights(seed, &[1, 2, 1, 1, 4, 3, 2]);
        let keys = history.store_long_chain();
        let hosts = history.add_nodes(3);
        history.limit_link(hosts[0]);
        history.assert_found_by_new_client(&keys);
    }
}

#[test]
fn client_that_starts_during_a_large_scale_up_finds_all_blocks() {
    for seed in 0..RESIZE_SEED_COUNT {
        let mut history = History::with_weights(seed, &[3, 1, 2, 1]);
        let keys = history.store_long_chain();
        for host in history.cluster.hosts.clone() {
            history.cluster.world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.002)));
            history.cluster.world.inject_fault(Fault::Pause(host, SECOND));
        }
        history.add_nodes(44);
        history.assert_found_by_new_client(&keys);
    }
}

#[test]
fn client_that_starts_during_a_join_asks_the_previous_owner() {
    let History { mut cluster, identity, writer_group, .. } = History::new(0);
    let (world, keys) = (&mut cluster.world, identity.derive_keys(&[1; 8000]).unwrap());
    assert_eq!(world.run_call(writer_group, Operation::Store, keys.clone()).successful_blocks, keys.len());
    for &host in &cluster.hosts {
        world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.001)));
    }
    world.inject_fault(Fault::AddNode("cache-4".into()));
    world.run_until(10 * SECOND, have_all_registered).unwrap();
    let groups = [writer_group, add_idle_client(world)];
    // The deepest blocks move last.
    let keys = keys.slice(7600..);
    let [old_count, new_count] =
        groups.map(|group| world.run_call(group, Operation::Lookup, keys.clone()).successful_blocks);
    assert_eq!(old_count, keys.len(), "the old client misses");
    assert_eq!(new_count, keys.len(), "the new client misses");
}

/// Stores blocks while `create_fault` makes the first node unusable, and restores them on a client that was idle
/// meanwhile. Returns whether the node has kept its epoch.
fn assert_idle_client_finds_substitute_blocks(
    create_fault: fn(HostId) -> Fault,
    is_lease_lost: bool,
) -> bool {
    let mut history = History::new(0);
    let (host, world) = (history.cluster.hosts[0], &mut history.cluster.world);
    let (reader_group, epoch) = (add_idle_client(world), world.get_serving_epoch(host));
    let absent_keys = history.identity.derive_keys(&[0; 256]).unwrap();
    world.inject_fault(create_fault(host));
    world.run_until(10 * SECOND, |world| world.get_serving_epoch(host).is_none() == is_lease_lost).unwrap();
    (0..256).for_each(|index| {
        _ = world.run_call(history.writer_group, Operation::Lookup, absent_keys.slice(index..=index))
    });
    (0..STORES_PER_PHASE).for_each(|_| _ = history.store_random_slice());
    history.cluster.world.run_for(5 * SECOND);
    assert!(history.stores.iter().all(|(_, keys)| !keys.is_empty()), "a store got no substitute");
    for (_, keys) in history.stores.clone() {
        assert!(history.is_restored(reader_group, &keys), "the idle client does not ask the substitute");
    }
    history.cluster.world.get_serving_epoch(host) == epoch
}

#[test]
fn client_that_was_idle_during_a_lease_gap_asks_the_substitute() {
    let create_fault = |host| Fault::Cut(vec![host], vec![STORE_HOST], 21 * SECOND / 4);
    assert!(!assert_idle_client_finds_substitute_blocks(create_fault, true), "the epoch outlasts its lease");
}

#[test]
fn client_that_was_idle_during_a_pause_asks_the_substitute() {
    let create_fault = |host| Fault::Pause(host, 2 * SECOND);
    assert!(assert_idle_client_finds_substitute_blocks(create_fault, false), "the node has lost its blocks");
}

#[test]
fn block_on_a_substitute_is_found_while_its_writer_stays_cut_off_from_the_owner() {
    let mut history = History::new(0);
    let (host, world) = (history.cluster.hosts[0], &mut history.cluster.world);
    let (reader_group, writer_group) = (add_idle_client(world), history.writer_group);
    // Host ids are consecutive, and the writer's follows those of the nodes.
    let writer_host = history.cluster.hosts.last().unwrap() + 1;
    world.inject_fault(Fault::Cut(vec![writer_host], vec![host], HOUR));
    let absent_keys = history.identity.derive_keys(&[0; 256]).unwrap();
    (0..256).for_each(|index| {
        _ = world.run_call(writer_group, Operation::Lookup, absent_keys.slice(index..=index))
    });
    let chains = Vec::from_iter((1..=400).map(|token| history.identity.derive_keys(&[token]).unwrap()));
    for keys in &chains {
        assert_eq!(world.run_call(writer_group, Operation::Store, keys.clone()).successful_blocks, 1);
        world.run_for(SETTLING_TIME / 400);
    }
    for keys in &chains[..40] {
        let record = world.run_call(reader_group, Operation::Lookup, keys.clone());
        assert_ne!(record.miss_reason, Some(Reason::NotFound), "an old block is only on its substitute");
    }
}

#[test]
fn client_that_starts_after_a_join_asks_the_substitute_behind_the_joiner() {
    let mut history = History::new(0);
    let (host, writer_group) = (history.cluster.hosts[0], history.writer_group);
    let chains = Vec::from_iter((1..=400).map(|token| history.identity.derive_keys(&[token]).unwrap()));
    // Host ids are consecutive: the nodes, the writer, the joiner and the reader.
    let client_hosts = [1, 3].map(|offset| history.cluster.hosts.last().unwrap() + offset);
    let world = &mut history.cluster.world;
    world.inject_fault(Fault::Cut(client_hosts.into(), vec![host], 10 * SECOND));
    chains.iter().for_each(|keys| _ = world.run_call(writer_group, Operation::Lookup, keys.clone()));
    for keys in &chains {
        assert_eq!(world.run_call(writer_group, Operation::Store, keys.clone()).successful_blocks, 1);
    }
    world.inject_fault(Fault::AddNode("cache-4".into()));
    world.run_for(5 * SECOND);
    let reader_group = add_idle_client(world);
    // These lookups open the reader's breaker.
    chains.iter().for_each(|keys| _ = world.run_call(reader_group, Operation::Lookup, keys.clone()));
    world.run_for(10 * SECOND);
    for keys in chains {
        let record = world.run_call(reader_group, Operation::Lookup, keys);
        assert_ne!(record.miss_reason, Some(Reason::NotFound), "the search ends at the joiner");
    }
}

#[test]
fn new_client_finds_the_blocks_of_a_writer_that_was_paused_during_a_join() {
    let History { mut cluster, identity, writer_group, .. } = History::new(0);
    let (writer_host, keys) = (cluster.hosts.last().unwrap() + 1, identity.derive_keys(&[1; 400]).unwrap());
    let world = &mut cluster.world;
    world.inject_fault(Fault::Pause(writer_host, 7 * SECOND));
    world.inject_fault(Fault::AddNode("cache-4".into()));
    world.run_for(7 * SECOND);
    assert_eq!(world.run_call(writer_group, Operation::Store, keys.clone()).successful_blocks, keys.len());
    world.run_for(3 * SECOND);
    let reader_group = add_idle_client(world);
    let record = world.run_call(reader_group, Operation::Lookup, keys);
    assert_ne!(record.miss_reason, Some(Reason::NotFound), "the blocks wait on their previous owner");
}

#[test]
fn confirmed_blocks_are_never_not_found_while_leases_end_and_return() {
    for seed in 0..2 * SEED_COUNT {
        let mut history = History::with_settings(seed, Settings::new(10));
        let groups = [(); 5].map(|()| add_idle_client(&mut history.cluster.world));
        history.cluster.apply_fault(Fault::Pause(STORE_HOST, 7 * SECOND), 4 * SECOND);
        for _ in 0..500 {
            history.writer_group = *groups.choose(&mut history.random).unwrap();
            history.store_random_slice();
            let confirmed_slices = history.stores.iter().rev().filter(|(_, keys)| !keys.is_empty());
            for (_, keys) in confirmed_slices.step_by(20).take(3) {
                let group = *groups.choose(&mut history.random).unwrap();
                let record = history.cluster.world.run_call(group, Operation::Lookup, keys.clone());
                assert_ne!(record.miss_reason, Some(Reason::NotFound), "seed {seed}: {record:?}");
            }
            history.cluster.world.run_for(Duration::from_millis(10));
        }
    }
}

#[test]
fn restore_that_is_delayed_during_a_join_is_no_miss() {
    let mut history = History::with_weights(0, &[1; 5]);
    let keys = history.store_long_chain();
    let world = &mut history.cluster.world;
    let group = world.add_clients(1, Workload { timeout: SLOW_LINK_TIMEOUT, ..WORKLOAD });
    world.set_load_factor(group, 0.0);
    assert_eq!(world.run_call(group, Operation::Restore, keys.clone()).successful_blocks, keys.len());
    // Host ids are consecutive, and the writer's follows those of the nodes.
    let client_host = history.cluster.hosts.last().unwrap() + 2;
    world.inject_fault(Fault::CutOneWay(vec![client_host], history.cluster.hosts.clone(), 5 * SECOND));
    world.inject_fault(Fault::AddNode("cache-4".into()));
    let record = world.run_call(group, Operation::Restore, keys);
    assert_ne!(record.miss_reason, Some(Reason::NotFound), "a moved block is not_found");
}

/// Pauses the store `pause_delay` after a join. Returns how many chains of new clients an older client does not find.
fn count_misses_in_outage_after_join(seed: u64, pause_delay: Duration) -> usize {
    let mut history = History::with_settings(seed, support::create_outage_settings(4));
    let joiner = history.add_nodes(1)[0];
    let world = &mut history.cluster.world;
    world.run_until(10 * SECOND, |world| world.get_serving_epoch(joiner).is_some()).unwrap();
    world.run_for(pause_delay);
    world.inject_fault(Fault::Pause(STORE_HOST, HOUR));
    let mut miss_count = 0;
    for token in 0..20 {
        let (group, keys) = (add_idle_client(world), history.identity.derive_keys(&[token; 256]).unwrap());
        let stored_count = world.run_call(group, Operation::Store, keys.clone()).successful_blocks;
        let record = world.run_call(history.writer_group, Operation::Lookup, keys.slice(..stored_count));
        miss_count += usize::from(record.miss_reason == Some(Reason::NotFound));
    }
    miss_count
}

#[test]
fn join_directly_before_an_outage_of_the_store_causes_no_miss() {
    let count_misses = |pause_delay| -> usize {
        (0..SEED_COUNT).map(|seed| count_misses_in_outage_after_join(seed, pause_delay)).sum()
    };
    assert_eq!(count_misses(2 * SECOND), 0);
    assert_eq!(count_misses(Duration::ZERO), 0, "clients have different rings");
}

/// Drains the last of four nodes 20 s after an outage of the store has begun. It lasts 8 s, but 120 s for the first
/// `late_count` nodes. Returns whether all blocks are found after it.
fn keeps_blocks_in_drain(late_count: usize) -> bool {
    let mut history = History::with_settings(0, support::create_outage_settings(4));
    let (keys, hosts) = (history.store_long_chain(), history.cluster.hosts.clone());
    for (index, &host) in hosts.iter().enumerate() {
        let duration = if index < late_count { 120 * SECOND } else { 8 * SECOND };
        history.cluster.world.inject_fault(Fault::Cut(vec![host], vec![STORE_HOST], duration));
    }
    history.cluster.world.run_for(20 * SECOND);
    history.cluster.apply_fault(Fault::Drain(hosts[3]), 130 * SECOND);
    let group = add_idle_client(&mut history.cluster.world);
    history.is_restored(group, &keys)
}

#[test]
fn drain_keeps_its_blocks_while_another_member_serves_on_promises() {
    assert!(keeps_blocks_in_drain(0));
    assert!(keeps_blocks_in_drain(1));
    assert!(keeps_blocks_in_drain(3));
}

#[test]
fn drain_keeps_its_blocks_in_an_outage_of_the_store() {
    assert!(keeps_blocks_in_drain(4));
}
