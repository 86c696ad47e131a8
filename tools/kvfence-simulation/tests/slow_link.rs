//! A client leaves a node with a slow link, and returns to it after the repair.

mod support;

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::{Identity, KeyChain, Operation};
use kvfence_simulation::{Fault, Link, Settings, Workload, World};
use support::{Cluster, HOUR, SECOND};

const WORKLOAD: Workload =
    Workload { block_bytes: 256 << 10, compute_time_per_block: HOUR, ..Workload::FEW_BLOCKS };
const PROMPT_COUNT: u32 = 30;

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
        let settings = Settings { client_count: 0, memory: ByteSize::mib(64), ..Settings::new(3) };
        let (fast_link, mut cluster) = (settings.node_link, Cluster::start(seed, settings));
        let (world, host) = (&mut cluster.world, cluster.hosts[0]);
        let group = world.add_clients(1, WORKLOAD);
        world.set_load_factor(group, 0.0);
        world.run_for(SECOND);
        for prompt_index in 0..PROMPT_COUNT {
            world.run_call(group, Operation::Store, derive_keys("v1", prompt_index));
        }
        assert!(!restore_until(world, group, "v1", "breakers opened", SECOND));
        world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.08)));
        assert!(restore_until(world, group, "v1", "breakers opened", 30 * SECOND));
        assert!(!restore_until(world, group, "v2", "breakers closed", 60 * SECOND));
        world.inject_fault(Fault::SetLink(host, fast_link));
        assert!(restore_until(world, group, "v2", "breakers closed", 120 * SECOND), "seed {seed}");
    }
}
