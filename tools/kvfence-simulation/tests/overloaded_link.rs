//! Restores that ask for more than a node's link carries. See `journal/overload-gate.md`.

mod support;

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::{Operation, Reason};
use kvfence_simulation::{CallRecord, Fault, Link, Settings, Workload};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{Cluster, HOUR, SECOND};

const MIN_GOODPUT: f64 = 0.7;
const CLIENT_COUNT: usize = 96;
const BLOCK_COUNT: usize = 8;
const BLOCK_BYTES: usize = 256 << 10;
const WARMUP_TIME: Duration = Duration::from_secs(3);
const MEASURED_TIME: Duration = Duration::from_secs(6);

/// The results of the restores that start within [`MEASURED_TIME`].
#[derive(Debug)]
struct Figures {
    /// The bytes of the complete restores over what the node's link can carry.
    goodput: f64,
    overloaded_count: usize,
    deadline_count: usize,
}

/// Clients on `host_count` hosts with fast links restore one prompt, open-loop, at `load` times the rate of the only
/// node's link. A simulated node has no `--link-rate`.
fn measure_restores(host_count: usize, load: f64) -> Figures {
    let (node_link, clients_per_host) = (Link::from_gigabits(0.4), CLIENT_COUNT / host_count);
    let settings = Settings { client_count: 0, clients_per_host, node_link, ..Settings::new(1) };
    let world = &mut Cluster::start(0, settings).world;
    let restore_seconds = (BLOCK_COUNT * BLOCK_BYTES) as f64 / node_link.bytes_per_second;
    let workload = Workload {
        prompt_count: 1,
        prompt_blocks: (BLOCK_COUNT, BLOCK_COUNT),
        tail_blocks: (0, 0),
        block_bytes: BLOCK_BYTES,
        call_interval: Duration::from_secs_f64(restore_seconds * CLIENT_COUNT as f64),
        compute_time_per_block: HOUR,
        ..Workload::PEAK
    };
    let group = world.add_clients(CLIENT_COUNT, workload);
    world.set_load_factor(group, 0.0);
    world.run_for(SECOND);
    let keys = world.list_prompts(group).remove(0);
    assert_eq!(world.run_call(group, Operation::Store, keys).successful_blocks, BLOCK_COUNT);
    world.set_load_factor(group, load);
    let start_time = world.get_time() + WARMUP_TIME;
    world.run_for(WARMUP_TIME + MEASURED_TIME + 2 * workload.timeout);
    let interval = start_time..start_time + MEASURED_TIME;
    let records = world.get_records(group).iter().filter(|record| interval.contains(&record.started_at));
    let count_restores = |reason| records.clone().filter(|record| record.miss_reason == reason).count();
    let complete_count = records.clone().filter(|record| record.successful_blocks == BLOCK_COUNT).count();
    Figures {
        goodput: complete_count as f64 * restore_seconds / MEASURED_TIME.as_secs_f64(),
        overloaded_count: count_restores(Some(Reason::Overloaded)),
        deadline_count: count_restores(Some(Reason::Deadline)),
    }
}

/// The controls are the same clients on 12 hosts, and a load that the link can carry.
#[test]
fn complete_restores_use_most_of_a_link_that_one_or_two_hosts_overload() {
    let control = measure_restores(12, 3.0);
    assert!(control.goodput >= MIN_GOODPUT && control.overloaded_count > 0, "12 hosts: {control:.2?}");
    for host_count in [1, 2] {
        let [control, figures] = [0.7, 3.0].map(|load| measure_restores(host_count, load));
        assert!(
            control.goodput >= 0.55 && control.overloaded_count + control.deadline_count == 0,
            "{host_count} hosts at a load of 0.7: {control:.2?}"
        );
        println!("{host_count} hosts: {figures:.2?}");
        assert!(figures.goodput >= MIN_GOODPUT, "{host_count} hosts: {figures:.2?}");
    }
}

/// Returns a world with one node whose link carries 125 MB/s, and a group of idle clients that each have their own host.
fn start_idle_clients(client_count: usize, workload: Workload) -> (Cluster, usize) {
    let settings = Settings { client_count: 0, node_link: Link::from_gigabits(1.0), ..Settings::new(1) };
    let mut cluster = Cluster::start(0, settings);
    let group =
        cluster.world.add_clients(client_count, Workload { compute_time_per_block: HOUR, ..workload });
    cluster.world.set_load_factor(group, 0.0);
    cluster.world.run_for(SECOND);
    (cluster, group)
}

/// 32 hosts each restore 4 MiB at once, which takes the link 1.1 s. Returns the incomplete restores of four such bursts.
fn count_failures_in_bursts(timeout: Duration) -> usize {
    let workload = Workload { prompt_count: 1, prompt_blocks: (2, 2), timeout, ..Workload::PEAK };
    let (mut cluster, group) = start_idle_clients(32, workload);
    let world = &mut cluster.world;
    let keys = world.list_prompts(group).remove(0);
    assert_eq!(world.run_call(group, Operation::Store, keys.clone()).successful_blocks, 2);
    for _ in 0..4 {
        world.start_call_on_each_client(group, Operation::Restore, &vec![keys.clone(); 32]);
        world.run_for(3 * SECOND);
    }
    let restores = Vec::from_iter(world.get_records(group).iter().filter(|record| !record.is_store));
    assert_eq!(restores.len(), 4 * 32);
    restores.iter().filter(|record| record.successful_blocks < 2 || record.latency > 2 * SECOND).count()
}

#[test]
fn burst_that_fits_its_timeout_is_not_refused() {
    assert_eq!(count_failures_in_bursts(8 * SECOND), 0);
    let failure_count = count_failures_in_bursts(2 * SECOND);
    assert!(failure_count == 0, "{failure_count} restores are refused for their wait alone");
}

/// Every 1.5 s, 16 hosts each restore 8 MiB, 20 ms apart. That takes the link 1.1 s of their 2 s. The second burst has
/// `call_count` restores for each host. Returns the incomplete restores of the last five of 16 bursts.
fn count_failures_in_later_bursts(call_count: usize) -> usize {
    let workload = Workload { prompt_count: 1, prompt_blocks: (4, 4), timeout: 2 * SECOND, ..Workload::PEAK };
    let (mut cluster, group) = start_idle_clients(1, workload);
    let world = &mut cluster.world;
    let keys = world.list_prompts(group).remove(0);
    assert_eq!(world.run_call(group, Operation::Store, keys.clone()).successful_blocks, 4);
    let groups = [(); 16].map(|()| {
        let group = world.add_clients(1, Workload { compute_time_per_block: HOUR, ..workload });
        world.set_load_factor(group, 0.0);
        group
    });
    world.run_for(SECOND);
    for index in 0..16 {
        for group in groups {
            for _ in 0..if index == 1 { call_count } else { 1 } {
                world.start_call_with(group, (Operation::Restore, keys.clone()), workload.timeout, false);
            }
            world.run_for(SECOND / 50);
        }
        world.run_for(3 * SECOND / 2 - 16 * SECOND / 50);
    }
    world.run_for(SECOND);
    let restores = groups.into_iter().flat_map(|group| world.get_records(group).iter().rev().take(5));
    restores.filter(|record| record.successful_blocks < 4).count()
}

#[test]
#[should_panic(expected = "restores are refused 15 s after the overload")]
fn bursts_that_fit_their_timeout_are_not_refused_after_an_overload() {
    assert_eq!(count_failures_in_later_bursts(1), 0);
    let failure_count = count_failures_in_later_bursts(3);
    assert!(failure_count == 0, "{failure_count} restores are refused 15 s after the overload");
}

/// 12 hosts ask for three times the link's rate. Returns the share of the restores that wait for their deadline.
fn measure_deadline_share(tenant_count: usize) -> f64 {
    let names = (0..tenant_count).map(|index| (&*format!("tenant-{index}").leak(), "v1"));
    let workload = Workload {
        namespaces: Vec::from_iter(names).leak(),
        prompt_count: 1,
        prompt_blocks: (1, 1),
        tail_blocks: (0, 0),
        block_bytes: 8 << 20,
        call_interval: Duration::from_secs_f64(12.0 * (8 << 20) as f64 / 125e6),
        ..Workload::PEAK
    };
    let (mut cluster, group) = start_idle_clients(12, workload);
    let world = &mut cluster.world;
    world.prefill_prompts(group);
    world.set_load_factor(group, 3.0);
    let start_time = world.get_time() + WARMUP_TIME;
    world.run_for(WARMUP_TIME + 2 * MEASURED_TIME);
    let records = world.get_records(group).iter().filter(|record| record.started_at >= start_time);
    assert!(records.clone().all(|record| record.miss_reason != Some(Reason::NotFound)));
    let deadline_count =
        records.clone().filter(|record| record.miss_reason == Some(Reason::Deadline)).count();
    deadline_count as f64 / records.count() as f64
}

#[test]
fn overload_from_many_tenants_is_refused_like_that_from_one() {
    let [control, share] = [1, 150].map(measure_deadline_share);
    println!("{control:.3} and {share:.3} of the restores wait for their deadline");
    assert!(control <= 0.1, "one tenant: {control:.2}");
    assert!(share <= 0.1, "{share:.2} of the restores are admitted and then cut");
}

/// Virtual machines: for one in 20 periods of 100 ms, a link has a fraction of its rate. The mean load is 0.35.
#[test]
fn short_drops_of_the_links_rates_are_no_overload() {
    const NODE_COUNT: usize = 12;
    let (node_link, client_link) = (Link::from_gigabits(1.0), Link::from_gigabits(0.75));
    let settings = Settings {
        client_count: 0,
        clients_per_host: 4,
        node_link,
        client_link,
        memory: ByteSize::mib(400),
        ..Settings::new(NODE_COUNT)
    };
    let world = &mut Cluster::start(1, settings).world;
    let workload =
        Workload { prompt_count: 300, block_bytes: 128 << 10, call_interval: 2 * SECOND, ..Workload::PEAK };
    let group = world.add_clients(CLIENT_COUNT, workload);
    world.prefill_prompts(group);
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..200 {
        for host in world.list_node_hosts() {
            let factors = if random.random_bool(0.05) { 0.05..0.3 } else { 0.7..1.3 };
            let bytes_per_second = node_link.bytes_per_second * random.random_range(factors);
            world.inject_fault(Fault::SetLink(host, Link { bytes_per_second, ..node_link }));
        }
        world.run_for(SECOND / 10);
    }
    let restores = world.get_records(group).iter().filter(|record| !record.is_store);
    let is_cut =
        |record: &&CallRecord| matches!(record.miss_reason, Some(Reason::Overloaded | Reason::Deadline));
    let (cut_count, restore_count) = (restores.clone().filter(is_cut).count(), restores.count());
    println!("{cut_count} of {restore_count} restores are cut");
    assert!(restore_count > 800 && cut_count * 200 <= restore_count, "{cut_count} of {restore_count}");
}

/// The healthy client's get arrives between those of 64 hosts, which are then cut off.
#[test]
fn restore_that_is_queued_among_those_of_cut_off_hosts_is_complete() {
    const GROUP_SIZE: usize = 32;
    let workload = Workload {
        prompt_count: 1,
        prompt_blocks: (2, 2),
        block_bytes: 256 << 10,
        timeout: 8 * SECOND,
        ..Workload::PEAK
    };
    let (mut cluster, first_group) = start_idle_clients(GROUP_SIZE, workload);
    let world = &mut cluster.world;
    let [last_group, healthy_group] =
        [(GROUP_SIZE, workload.timeout), (1, SECOND)].map(|(count, timeout)| {
            let group = world.add_clients(count, Workload { timeout, ..workload });
            world.set_load_factor(group, 0.0);
            group
        });
    world.run_for(SECOND);
    let keys = world.list_prompts(first_group).remove(0);
    assert_eq!(world.run_call(first_group, Operation::Store, keys.clone()).successful_blocks, 2);
    for (group, count) in [(first_group, GROUP_SIZE), (healthy_group, 1), (last_group, GROUP_SIZE)] {
        world.start_call_on_each_client(group, Operation::Restore, &vec![keys.clone(); count]);
        world.run_for(Duration::from_millis(5));
    }
    let first_host = world.list_node_hosts()[0] + 1;
    world.inject_fault(Fault::Isolate(Vec::from_iter(first_host..first_host + 2 * GROUP_SIZE), HOUR));
    world.run_for(2 * SECOND);
    let record = world.get_records(healthy_group)[0];
    println!("{record:?}");
    assert_eq!(record.successful_blocks, 2, "{record:?}");
}
