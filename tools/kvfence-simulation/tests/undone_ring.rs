//! A restore of the store undoes a ring that only a client and a since-killed node have read.

mod support;

use std::time::Duration;

use kvfence_client::{Identity, KeyChain, Operation};
use kvfence_core::membership::PurgeScope;
use kvfence_simulation::{Fault, HostId, STORE_HOST, Settings, Workload};
use support::{Cluster, HOUR, SECOND, create_etcd_settings};

/// Enough prompts of one block to reach each node.
const PROMPT_COUNT: u32 = 32;
/// The revisions that the restore undoes, besides the nodes' own.
const UNDONE_REVISION_COUNT: u64 = 10_000;

fn create_keys(token: u32) -> KeyChain {
    let builder = Identity::builder("acme", "v1", "layout").block_tokens(1);
    builder.block_bytes(Workload::FEW_BLOCKS.block_bytes).build().unwrap().derive_keys(&[token]).unwrap()
}

/// Starts a client that stores no missed block again, and returns its group.
fn add_idle_client(cluster: &mut Cluster) -> usize {
    let group =
        cluster.world.add_clients(1, Workload { compute_time_per_block: HOUR, ..Workload::FEW_BLOCKS });
    cluster.world.set_load_factor(group, 0.0);
    cluster.world.run_for(SECOND);
    group
}

/// Runs `operation` on each prompt, and returns the number of successful blocks.
fn run_calls(cluster: &mut Cluster, group: usize, operation: Operation) -> usize {
    (0..PROMPT_COUNT)
        .map(|token| cluster.world.run_call(group, operation, create_keys(token)).successful_blocks)
        .sum()
}

/// Returns a cluster whose three nodes are about to reach the restored store, and the group of a client whose ring lacks
/// the first one. They have served on promises, so none of them can notice the restore.
fn undo_ring(seed: u64) -> (Cluster, usize) {
    undo_ring_with(seed, Fault::Kill)
}

/// `stop_node` stops the only node that has read the undone ring.
fn undo_ring_with(seed: u64, stop_node: fn(HostId) -> Fault) -> (Cluster, usize) {
    let mut cluster = Cluster::start(seed, Settings { client_count: 0, ..create_etcd_settings(4) });
    cluster.state_old_nodes_stopped();
    let group = add_idle_client(&mut cluster);
    assert_eq!(run_calls(&mut cluster, group, Operation::Store), PROMPT_COUNT as usize);
    let (hosts, epochs) = (cluster.hosts.clone(), cluster.list_serving_epochs());
    cluster.world.inject_fault(Fault::Cut(vec![hosts[0]], vec![STORE_HOST], SECOND * 14));
    // The last node makes the first one lost only if it gets no answer from it.
    cluster.world.inject_fault(Fault::Cut(vec![hosts[0]], vec![hosts[3]], SECOND * 14));
    cluster.apply_fault(Fault::Cut(hosts[1..3].to_vec(), vec![STORE_HOST], SECOND * 3), SECOND * 6);
    // An address check would tell the others of a heartbeat that the restore undoes.
    cluster.world.inject_fault(Fault::BlockAddress(hosts[3], SECOND * 8));
    cluster.apply_fault(Fault::Cut(hosts[1..3].to_vec(), vec![STORE_HOST], SECOND * 8), SECOND / 10);
    cluster.world.inject_fault(Fault::SaveSnapshot);
    cluster.world.inject_fault(Fault::AdvanceRevision(UNDONE_REVISION_COUNT));
    cluster.world.run_until(SECOND * 5, |world| world.read_ring().lost_epochs.len() == 1).unwrap();
    cluster.world.run_for(SECOND / 2);
    run_calls(&mut cluster, group, Operation::Lookup);
    cluster.world.run_for(SECOND / 2);
    assert_eq!(cluster.count_members(), 3);
    cluster.world.inject_fault(stop_node(hosts[3]));
    cluster.world.inject_fault(Fault::RestoreSnapshot(0));
    assert_eq!(cluster.list_serving_epochs()[..3], epochs[..3]);
    (cluster, group)
}

#[test]
fn client_gives_up_a_ring_that_a_restore_has_undone() {
    for (mut cluster, group) in (0..10).map(undo_ring) {
        let epochs = cluster.list_serving_epochs();
        cluster.world.run_for(SECOND * 30);
        assert_eq!(cluster.list_serving_epochs(), epochs);
        let new_group = add_idle_client(&mut cluster);
        let expected = run_calls(&mut cluster, new_group, Operation::Restore);
        assert!(expected > 0 && cluster.world.count_blocks(cluster.hosts[0]) > 0);
        assert_eq!(run_calls(&mut cluster, group, Operation::Restore), expected);
    }
}

#[test]
fn client_gives_up_an_undone_ring_at_once() {
    for (mut cluster, group) in (0..10).map(undo_ring) {
        let new_group = add_idle_client(&mut cluster);
        let [count, expected] =
            [group, new_group].map(|group| run_calls(&mut cluster, group, Operation::Restore));
        assert!(count > 0 && count == expected, "{count} hits instead of {expected}");
    }
}

#[test]
fn client_gives_up_an_undone_ring_before_it_notices_that_its_source_is_paused() {
    for token in 0..PROMPT_COUNT {
        let (mut cluster, group) = undo_ring_with(token.into(), |host| Fault::Pause(host, HOUR));
        let new_group = add_idle_client(&mut cluster);
        let [count, expected] = [group, new_group].map(|group| {
            cluster.world.run_call(group, Operation::Restore, create_keys(token)).successful_blocks
        });
        assert!(count >= expected, "a block of a member is a miss");
    }
}

/// The client is cut off for `cut_duration`. A purge completes at a lower revision than the undone ring has, and then the
/// ring gets a higher one. Returns the confirmed blocks of state from before the purge.
fn store_state_from_the_undone_ring(seed: u64, cut_duration: Duration) -> usize {
    let (mut cluster, group) = undo_ring(seed);
    let (state_time, hosts) = (cluster.world.read_client_clock(group), cluster.hosts.clone());
    cluster.apply_fault(Fault::Cut(vec![hosts[3] + 1], hosts.clone(), cut_duration), SECOND * 30);
    let scope = PurgeScope { tenant: "acme".into(), model_version: None };
    cluster.apply_fault(Fault::PurgeWithOldNodesStopped(hosts[0], scope), SECOND * 15);
    assert_eq!(cluster.world.get_counters().purge_count, 2);
    cluster.world.inject_fault(Fault::AdvanceRevision(UNDONE_REVISION_COUNT));
    cluster.apply_fault(Fault::Restart(hosts[3]), SECOND * 45);
    let times = [cluster.world.read_client_clock(group), state_time];
    let [new_count, earlier_count] = [0, 1].map(|index| {
        let keys = create_keys(PROMPT_COUNT + index as u32).with_state_time(times[index]);
        cluster.world.run_call(group, Operation::Store, keys).successful_blocks
    });
    assert_eq!(new_count, 1);
    earlier_count
}

#[test]
fn revision_of_an_undone_ring_admits_no_state_from_before_a_purge() {
    (0..5).for_each(|seed| assert_eq!(store_state_from_the_undone_ring(seed, Duration::ZERO), 0));
}

#[test]
fn client_that_never_sees_the_lower_revisions_admits_no_state_from_before_a_purge() {
    (0..5).for_each(|seed| assert_eq!(store_state_from_the_undone_ring(seed, SECOND * 60), 0));
}
