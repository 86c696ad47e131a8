//! Restores that ask for more than a node's link carries. See `journal/fault-scripts.md`.

mod support;

use std::time::Duration;

use kvfence_client::{Operation, Reason};
use kvfence_simulation::{Link, Settings, Workload};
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
#[should_panic(expected = "known issue")]
fn complete_restores_use_most_of_a_link_that_one_or_two_hosts_overload() {
    let control = measure_restores(12, 3.0);
    assert!(control.goodput >= MIN_GOODPUT && control.overloaded_count > 0, "12 hosts: {control:.2?}");
    let goodputs = [1, 2].map(|host_count| {
        let [control, figures] = [0.7, 3.0].map(|load| measure_restores(host_count, load));
        assert!(
            control.goodput >= 0.55 && control.overloaded_count + control.deadline_count == 0,
            "{host_count} hosts at a load of 0.7: {control:.2?}"
        );
        assert!(
            figures.goodput >= MIN_GOODPUT || (figures.overloaded_count == 0 && figures.deadline_count > 0),
            "{host_count} hosts have a low goodput for another cause than missing refusals: {figures:.2?}"
        );
        figures.goodput
    });
    assert!(
        goodputs.iter().all(|&goodput| goodput >= MIN_GOODPUT),
        "known issue: the node refuses nothing, and complete restores use {goodputs:.2?} of its link"
    );
}
