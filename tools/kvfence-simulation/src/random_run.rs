//! Derives a cluster and a fault schedule from a seed, and runs them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kvfence_core::membership::{PurgeScope, Timing};
use kvfence_core::ring::MemberState;
use kvfence_node::handover::DISK_HANDOVER_TIMEOUT;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::checker::{Counters, Violation};
use crate::context::Settings;
use crate::fault::{Defect, Fault};
use crate::network::{HostId, Noise, STORE_HOST};
use crate::node::{Node, draw_disk_settings};
use crate::world::World;

const FAULT_KIND_COUNT: u32 = 23;
const RESTORE_KIND: u32 = 14;
const LOST_HISTORY_KIND: u32 = 17;
const SUSPENDED_READ_KIND: u32 = 18;
const INTERRUPTED_MOVE_KIND: u32 = 19;
const LATE_MOVE_KIND: u32 = 20;
const HIDDEN_RING_KIND: u32 = 21;
const MISSED_PURGE_KIND: u32 = 22;
const MAX_FAULT_DURATION: Duration = Duration::from_secs(25);
/// The time in which a cluster must converge after the last fault. It includes the remaining pauses.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

/// The results of a range of seeds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The sums over all runs.
    pub counters: Counters,
    /// Each violation, with its seed.
    pub failures: Vec<(u64, Violation)>,
}

impl Summary {
    fn merge(mut self, other: Self) -> Self {
        self.counters += other.counters;
        self.failures.extend(other.failures);
        self
    }
}

/// Runs `seeds` on `thread_count` threads.
pub fn run_seeds(seeds: Range<u64>, thread_count: usize) -> Summary {
    std::thread::scope(|scope| {
        let spawn_thread = |index| {
            let seeds = seeds.clone().skip(index).step_by(thread_count);
            scope.spawn(|| seeds.map(|seed| run_seed(seed, None)).fold(Summary::default(), Summary::merge))
        };
        let threads: Vec<_> = (0..thread_count).map(spawn_thread).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("no run panics"))
            .fold(Summary::default(), Summary::merge)
    })
}

/// Runs one random schedule, then ends the faults and checks that the cluster recovers.
pub fn run_seed(seed: u64, defect: Option<Defect>) -> Summary {
    run_schedule(seed, defect, |_, _, _| {})
}

/// Runs one random schedule in which each node process has one of `timings`.
pub fn run_mixed_timing_seed(seed: u64, timings: &'static [Timing]) -> Summary {
    run_schedule(seed, None, |settings, _, _| settings.mixed_timings = timings)
}

/// Runs one random schedule in which most blocks are only on a drive.
pub fn run_disk_seed(seed: u64, defect: Option<Defect>) -> Summary {
    run_schedule(seed, defect, |settings, _, random| settings.disk = Some(draw_disk_settings(random)))
}

/// Runs one random schedule with long chains, many concurrent calls and nodes that misdirect responses.
pub fn run_fuzzed_seed(seed: u64) -> Summary {
    run_schedule(seed, None, |settings, noise, random| {
        // Only a key of its own ties a misdirected block to its namespace.
        settings.workload.namespaces = &[("acme", "v1")];
        settings.workload.prompt_blocks = (1, 30);
        settings.workload.tail_blocks = (0, 2);
        settings.workload.block_bytes = *[1 << 10, 600 << 10].choose(random).expect("not empty");
        settings.workload.timeout = Duration::from_millis(*[2, 100, 3000].choose(random).expect("not empty"));
        settings.workload.call_interval /= 4;
        settings.node_link.bytes_per_second /= *[1.0, 30.0].choose(random).expect("not empty");
        (noise.misdirection, noise.reset) = (0.05 * random.random::<f64>(), 0.02 * random.random::<f64>());
    })
}

/// Runs one random schedule with hot prompts whose runs queue at the nodes, so that gets are redirected to replicas.
pub fn run_hot_seed(seed: u64) -> Summary {
    run_schedule(seed, None, |settings, _, random| {
        settings.workload.namespaces = &[("acme", "v1"), ("other", "v1")];
        (settings.workload.prompt_count, settings.workload.prompt_blocks) = (2, (12, 20));
        settings.workload.block_bytes = 16 << 10;
        settings.client_count = 4;
        settings.node_link.bytes_per_second = 3e6;
        settings.host_cache_blocks /= 4;
        settings.disk = random.random_bool(0.2).then(|| draw_disk_settings(random));
    })
}

/// Runs one random schedule on drives, in which a node is often absent during other faults.
pub fn run_restart_seed(seed: u64) -> Summary {
    let adjust = |settings: &mut Settings, _: &mut Noise, random: &mut SmallRng| {
        settings.disk = Some(draw_disk_settings(random));
        // A block must be able to outlive an absence.
        settings.max_age = settings.max_age.map(|max_age| max_age * 5);
    };
    run_extended_schedule(seed, None, adjust, run_absence)
}

fn run_schedule(
    seed: u64,
    defect: Option<Defect>,
    adjust: impl FnOnce(&mut Settings, &mut Noise, &mut SmallRng),
) -> Summary {
    run_extended_schedule(seed, defect, adjust, |_, _| {})
}

/// Calls `extend` before each fault.
fn run_extended_schedule(
    seed: u64,
    defect: Option<Defect>,
    adjust: impl FnOnce(&mut Settings, &mut Noise, &mut SmallRng),
    extend: fn(&mut World, &mut SmallRng),
) -> Summary {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut settings =
        Settings::new(*[1, 2, 2, 3, 3, 4, 4, 4, 5, 5, 6, 11].choose(&mut random).expect("not empty"));
    // Half of the runs keep the default timing, and the others set `--outage-limit`.
    if random.random() {
        settings.timing.outage_limit = Duration::from_secs(*[0, 15].choose(&mut random).expect("not empty"));
    }
    (settings.is_new_cluster, settings.defect) = (random.random_bool(0.3), defect);
    settings.workload.variation_probability = 0.15;
    settings.run_layout.run_length = *[1, 2, 8].choose(&mut random).expect("not empty");
    settings.clients_per_host = random.random_range(1..=2);
    settings.host_cache_blocks = *[0, 64].choose(&mut random).expect("not empty");
    settings.keeps_stores = seed.is_multiple_of(2);
    // The shorter maximum age can end within one lease.
    let max_age = Duration::from_secs(*[2, 10].choose(&mut random).expect("not empty"));
    settings.max_age = random.random_bool(0.3).then_some(max_age);
    // With these timeouts, a call can outlast a lease and a purge.
    if random.random() {
        (settings.stall_timeout, settings.workload.timeout) = (Duration::from_secs(2), MAX_FAULT_DURATION);
    }
    let mut draw_probability =
        |maximum: f64| if random.random() { maximum * random.random::<f64>() } else { 0.0 };
    let [loss, delay, stream_delay, reset, pause, corruption] =
        [0.1, 0.1, 0.01, 0.01, 0.01, 0.05].map(&mut draw_probability);
    let mut noise = Noise { loss, delay, stream_delay, reset, pause, corruption, misdirection: 0.0 };
    adjust(&mut settings, &mut noise, &mut random);
    let mut world = World::new(random.random(), settings);
    // Without the statement, no purge on a new etcd would return within the run.
    if !settings.is_new_cluster && random.random_bool(0.9) {
        world.run_until(RECOVERY_TIMEOUT, World::has_converged);
        let scope = PurgeScope { tenant: "unused".into(), model_version: None };
        world.inject_fault(Fault::PurgeWithOldNodesStopped(world.list_node_hosts()[0], scope));
        world.run_for(Duration::from_secs(2));
    }
    world.context.network.noise = noise;

    // Each run uses a random subset of the kinds, so that some runs concentrate on a few of them.
    let kinds: Vec<_> =
        (0..random.random_range(2..8)).map(|_| random.random_range(0..FAULT_KIND_COUNT)).collect();
    for _ in 0..random.random_range(3..10) {
        let maximum_gap = *[0.2, 3.0, 12.0].choose(&mut random).expect("not empty");
        world.run_for(Duration::from_secs_f64(maximum_gap * random.random::<f64>()));
        extend(&mut world, &mut random);
        let kind = *kinds.choose(&mut random).expect("not empty");
        if settings.is_new_cluster && [RESTORE_KIND, LOST_HISTORY_KIND].contains(&kind) {
            world.inject_fault(Fault::WipeStore);
        } else if kind == LOST_HISTORY_KIND {
            run_lost_history(&mut world, &mut random);
        } else if kind == SUSPENDED_READ_KIND {
            run_suspended_read(&mut world, &mut random);
        } else if kind == INTERRUPTED_MOVE_KIND {
            run_interrupted_move(&mut world, &mut random);
        } else if kind == HIDDEN_RING_KIND {
            run_hidden_ring(&mut world, &mut random);
        } else if kind == MISSED_PURGE_KIND {
            run_drain_that_misses_a_purge(&mut world, &mut random);
        } else if kind == LATE_MOVE_KIND {
            run_late_move(&mut world, &mut random);
        } else {
            draw_faults(kind, &world, &mut random).into_iter().for_each(|fault| world.inject_fault(fault));
        }
    }
    world.run_for(Duration::from_secs(16).mul_f64(random.random()));

    end_faults(&mut world);
    // A join may wait for the write limit of its disk. A run with a defect need not recover, and would use all that time.
    let disk_timeout =
        settings.disk.filter(|_| defect.is_none()).map_or(Duration::ZERO, |_| DISK_HANDOVER_TIMEOUT);
    let has_recovered = world.run_until(RECOVERY_TIMEOUT + disk_timeout, |world| {
        world.list_node_hosts().iter().all(|host| !world.is_running(*host)) || world.has_converged()
    });
    world.context.checker.report_if(has_recovered.is_none(), Violation::NoRecovery);
    let has_moved_imports = world.run_until(disk_timeout, World::has_moved_imports);
    world
        .context
        .checker
        .report_if(defect.is_none() && has_moved_imports.is_none(), Violation::MisplacedCopy);
    world.set_load_factor(0, 0.0);
    let has_drained = world.run_until(RECOVERY_TIMEOUT, World::has_drained);
    world.context.checker.report_if(has_drained.is_none(), Violation::UndrainedClient);
    let failures = world.get_violations().iter().map(|violation| (seed, *violation)).collect();
    Summary { counters: world.get_counters(), failures }
}

fn draw_faults(kind: u32, world: &World, random: &mut SmallRng) -> Vec<Fault> {
    let nodes = world.list_node_hosts();
    let node = *nodes.choose(random).expect("the world has a node");
    let duration = MAX_FAULT_DURATION.mul_f64(random.random());
    let host_count = world.context.network.count_hosts();
    let mut draw_hosts =
        |share| (1..host_count).filter(|_| random.random_bool(share)).collect::<Vec<HostId>>();
    let (most_hosts, some_hosts) = (draw_hosts(0.75), draw_hosts(0.4));
    match kind {
        0 => vec![Fault::Pause(node, duration)],
        1 => vec![Fault::Pause(STORE_HOST, duration)],
        2 => vec![Fault::Isolate(vec![STORE_HOST], duration)],
        3 => vec![Fault::Isolate(most_hosts, duration)],
        4 => vec![Fault::Cut(most_hosts, vec![STORE_HOST], duration)],
        5 => vec![Fault::CutOneWay(vec![STORE_HOST], most_hosts, duration)],
        6 if random.random_bool(0.3) => vec![Fault::BlockAddress(node, duration)],
        6 => vec![Fault::CutOneWay(some_hosts, most_hosts, duration)],
        7 => vec![Fault::Kill(node)],
        8 => vec![Fault::Restart(node)],
        9 if random.random() => vec![Fault::Drain(node)],
        9 => vec![Fault::Leave(node)],
        10 if random.random() => vec![Fault::AddNode(world.names[&node].clone())],
        10 => vec![Fault::AddNode(format!("added-{host_count}"))],
        11 | 12 => vec![draw_purge(node, random)],
        13 => vec![Fault::WipeStore],
        RESTORE_KIND => vec![
            Fault::SaveSnapshot,
            Fault::RestoreSnapshot(random.random_range(1..3)),
            draw_foreign_writes(random),
        ],
        15 if random.random() => vec![Fault::RestartStore],
        15 => vec![Fault::RestartStore, Fault::Isolate(vec![STORE_HOST], duration)],
        _ if random.random() => vec![Fault::Freeze(node, duration)],
        _ => vec![Fault::Cut(vec![node], vec![STORE_HOST], duration)],
    }
}

/// Stops or pauses a node, and meanwhile purges, restarts another, or wipes or restores the store.
fn run_absence(world: &mut World, random: &mut SmallRng) {
    let nodes = world.list_node_hosts();
    let [node, other] = [(); 2].map(|()| *nodes.choose(random).expect("the world has a node"));
    let duration = MAX_FAULT_DURATION.mul_f64(random.random());
    let faults =
        [Fault::Drain(node), Fault::Leave(node), Fault::Pause(node, duration + Duration::from_secs(7))];
    world.inject_fault(faults.choose(random).expect("not empty").clone());
    world.run_until(Duration::from_secs(8), |world| !world.is_running(node));
    world.inject_fault(Fault::SaveSnapshot);
    if random.random() {
        world.inject_fault(draw_purge(other, random));
    }
    world.run_for(duration);
    match random.random_range(0..10) {
        0 => world.inject_fault(Fault::WipeStore),
        1 => world.inject_fault(Fault::Restart(other)),
        2 if !world.context.settings.is_new_cluster => world.inject_fault(Fault::RestoreSnapshot(0)),
        _ => {}
    }
    if !world.is_running(node) {
        world.inject_fault(Fault::Restart(node));
    }
    world.run_for(Duration::from_secs(5).mul_f64(random.random()));
}

/// Starts a node with a new name, and returns its host.
fn add_node(world: &mut World) -> HostId {
    world.inject_fault(Fault::AddNode(format!("added-{}", world.context.network.count_hosts())));
    *world.list_node_hosts().last().expect("a node was added")
}

fn draw_purge(node: HostId, random: &mut SmallRng) -> Fault {
    let model_version = random.random_bool(0.5).then(|| "v1".into());
    Fault::Purge(node, PurgeScope { tenant: "acme".into(), model_version })
}

/// Other applications' writes hide the lower revision of a restored store.
fn draw_foreign_writes(random: &mut SmallRng) -> Fault {
    Fault::AdvanceRevision(*[0, 1000].choose(random).expect("not empty"))
}

/// Saves a snapshot while some nodes are paused or cut off, lets the others go on, and restores the snapshot
/// after killing most of those. Independent faults rarely form this sequence.
fn run_lost_history(world: &mut World, random: &mut SmallRng) {
    let absent_share = *[0.3, 0.7, 1.0].choose(random).expect("not empty");
    let (absent, mut present): (Vec<_>, Vec<_>) =
        world.list_node_hosts().into_iter().partition(|_| random.random_bool(absent_share));
    let duration = MAX_FAULT_DURATION.mul_f64(random.random());
    let absence = duration + Duration::from_secs(3).mul_f64(random.random());
    match random.random_range(0..3) {
        0 => absent.iter().for_each(|host| world.inject_fault(Fault::Pause(*host, absence))),
        1 => world.inject_fault(Fault::Cut(absent, vec![STORE_HOST], absence)),
        _ => world.inject_fault(Fault::Isolate(absent, absence)),
    }
    world.run_for(Duration::from_millis(10));
    world.inject_fault(Fault::SaveSnapshot);
    if present.is_empty() || random.random() {
        present.push(add_node(world));
    }
    world.run_for(duration / 10);
    world.inject_fault(draw_purge(*present.choose(random).expect("not empty"), random));
    world.run_for(duration * 9 / 10);
    present
        .into_iter()
        .filter(|_| random.random_bool(0.9))
        .for_each(|host| world.inject_fault(Fault::Kill(host)));
    world.inject_fault(Fault::RestoreSnapshot(0));
    world.inject_fault(draw_foreign_writes(random));
}

/// Cuts most nodes off from the store, so that they serve on promises. A wipe or a restore then hides them, and a
/// new node purges.
fn run_hidden_ring(world: &mut World, random: &mut SmallRng) {
    let is_restore = !world.context.settings.is_new_cluster && random.random();
    if is_restore {
        world.inject_fault(Fault::SaveSnapshot);
        (0..random.random_range(1..5)).for_each(|_| _ = add_node(world));
        world.run_for(Duration::from_secs(10).mul_f64(random.random()));
    }
    let hidden = world.list_node_hosts().into_iter().filter(|_| random.random_bool(0.9)).collect();
    world.inject_fault(Fault::Cut(hidden, vec![STORE_HOST], 2 * MAX_FAULT_DURATION));
    world.inject_fault(if is_restore { Fault::RestoreSnapshot(0) } else { Fault::WipeStore });
    let node = add_node(world);
    world.run_for(Duration::from_secs(16).mul_f64(random.random()));
    world.inject_fault(draw_purge(node, random));
    world.run_for(MAX_FAULT_DURATION);
}

/// Pauses the clients within two round trips of a restore's start, and meanwhile purges, isolates a node or adds
/// several.
fn run_suspended_read(world: &mut World, random: &mut SmallRng) {
    let (get_count, round_trip) =
        (world.get_counters().get_count, 4 * world.context.settings.node_link.delay);
    let end = world.get_time() + Duration::from_secs(2);
    while world.get_counters().get_count == get_count && world.get_time() < end {
        world.run_for(round_trip);
    }
    world.run_for(round_trip.mul_f64(random.random()));
    let (nodes, duration) = (world.list_node_hosts(), MAX_FAULT_DURATION.mul_f64(random.random()));
    for host in (1..world.context.network.count_hosts()).filter(|host| !nodes.contains(host)) {
        world.inject_fault(Fault::Pause(host, duration));
    }
    world.run_for(2 * round_trip);
    let node = *nodes.choose(random).expect("the world has a node");
    match random.random_range(0..3) {
        0 => world.inject_fault(draw_purge(node, random)),
        1 => world.inject_fault(Fault::Isolate(vec![node], duration)),
        _ => (0..4).for_each(|_| _ = add_node(world)),
    }
    world.run_for(duration);
}

/// Starts a drain or a join. Within a round trip of a get for a move, it pauses, kills or fences either side, and
/// it purges before or after that.
fn run_interrupted_move(world: &mut World, random: &mut SmallRng) {
    let node = *world.list_node_hosts().choose(random).expect("the world has a node");
    if random.random() {
        world.inject_fault(draw_purge(node, random));
        world.run_for(Duration::from_millis(500).mul_f64(random.random()));
    }
    let name = format!("added-{}", world.context.network.count_hosts());
    world.inject_fault(if random.random() { Fault::Drain(node) } else { Fault::AddNode(name) });
    run_until_move_get(world, random);
    let (nodes, duration) = (world.list_node_hosts(), MAX_FAULT_DURATION.mul_f64(random.random()));
    for &host in &nodes {
        match random.random_range(0..8) {
            0 | 1 => world.inject_fault(Fault::Pause(host, duration)),
            2 => world.inject_fault(Fault::Restart(host)),
            3 => world.inject_fault(Fault::Cut(vec![host], vec![STORE_HOST], duration)),
            4 => world.inject_fault(Fault::Cut(vec![host], nodes.clone(), duration / 6)),
            _ => {}
        }
    }
    if random.random() {
        world.inject_fault(draw_purge(*nodes.choose(random).expect("the world has a node"), random));
    }
    world.run_for(duration);
}

/// Delays a drain until the sender's last lease is nearly over, and then pauses receivers for less than a lease.
fn run_late_move(world: &mut World, random: &mut SmallRng) {
    let nodes = world.list_node_hosts();
    let sender = *nodes.choose(random).expect("the world has a node");
    let others: Vec<_> = nodes.into_iter().filter(|&host| host != sender).collect();
    let delay = Duration::from_secs_f64(random.random_range(2.0..5.0));
    world.inject_fault(Fault::Cut(vec![sender], others.clone(), delay));
    world.inject_fault(Fault::Drain(sender));
    run_until_standby(world, sender);
    world.inject_fault(Fault::Cut(vec![sender], vec![STORE_HOST], MAX_FAULT_DURATION));
    world.run_for(delay);
    run_until_move_get(world, random);
    let duration = Duration::from_secs_f64(random.random_range(2.0..4.0));
    for host in others.into_iter().filter(|_| random.random()) {
        world.inject_fault(Fault::Pause(host, duration));
    }
    world.run_for(duration);
}

/// Pauses a draining node before its moves and cuts it off from the store, so that it offers blocks which the others
/// have purged meanwhile.
fn run_drain_that_misses_a_purge(world: &mut World, random: &mut SmallRng) {
    let nodes = world.list_node_hosts();
    let [sender, purger] = [(); 2].map(|()| *nodes.choose(random).expect("the world has a node"));
    world.inject_fault(Fault::Drain(sender));
    run_until_standby(world, sender);
    world.inject_fault(Fault::Pause(sender, Duration::from_secs_f64(random.random_range(0.5..3.0))));
    world.inject_fault(Fault::Cut(vec![sender], vec![STORE_HOST], MAX_FAULT_DURATION));
    world.inject_fault(draw_purge(purger, random));
    world.run_for(MAX_FAULT_DURATION.mul_f64(random.random()));
}

/// Advances the time until the node at `host` has just read that it takes no blocks, or by 1 s.
fn run_until_standby(world: &mut World, host: HostId) {
    let end = world.get_time() + Duration::from_secs(1);
    let takes_blocks = |node: &Node| node.state.get_move_progress().member_state > Some(MemberState::Standby);
    while world.nodes.get(&host).is_some_and(takes_blocks) && world.get_time() < end {
        world.run_for(2 * world.context.settings.node_link.delay);
    }
}

/// Advances the time until within a round trip after the next get for a move, or by 2 s.
fn run_until_move_get(world: &mut World, random: &mut SmallRng) {
    let (get_count, round_trip) =
        (world.get_counters().move_get_count, 4 * world.context.settings.node_link.delay);
    let end = world.get_time() + Duration::from_secs(2);
    while world.get_counters().move_get_count == get_count && world.get_time() < end {
        world.run_for(round_trip / 2);
    }
    world.run_for(round_trip.mul_f64(random.random()));
}

/// Heals the network and leaves one process for each name.
fn end_faults(world: &mut World) {
    world.context.network.heal();
    let mut names = BTreeSet::new();
    for (host, name) in world.names.clone().into_iter().rev() {
        if world.is_running(host) && !names.insert(name) {
            world.inject_fault(Fault::Kill(host));
        }
    }
}
