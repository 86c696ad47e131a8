//! Stores that exceed a node's memory before its drive has written them.

use std::time::Duration;

use kvfence_core::message::{CommitOutcome, Purpose};

use super::SECOND;
use super::cluster::Cluster;
use super::disk_cluster::{BLOCK_BYTES, create_disk_config};
use crate::state::store::Policies;
use crate::test_support::{create_key, create_reserve_request};

const BLOCK_COUNT: u64 = 300;

fn create_node(quota_blocks: Option<u64>, stall_duration: Duration) -> Cluster {
    let cluster = Cluster::with_disks(1, create_disk_config(1, 4 * BLOCK_COUNT), 0);
    let mut policies = Policies::default();
    policies.quotas.default = quota_blocks.map(|count| count * BLOCK_BYTES as u64);
    cluster.nodes[0].context.set_policies(policies);
    cluster.stall_drives(0, stall_duration);
    cluster
}

/// Returns whether the block is committed, as part of a call of `call_length`.
fn store_block(cluster: &mut Cluster, number: u64, call_length: u64) -> bool {
    let (batch, position) = (cluster.create_batch(0, number..number + 1), (number % call_length) as u32);
    let request = create_reserve_request(&batch, Some(position), 1 + number / call_length);
    let mut run = cluster.nodes[0].store.reserve_run(&request, cluster.now, || true).unwrap();
    let outcome = run.results.remove(0).map(|reservation| cluster.commit_block(reservation, number));
    cluster.run_disk_jobs(0);
    outcome == Ok(CommitOutcome::Committed)
}

/// Stores blocks in calls of `call_length`. Returns those that were committed, and the hits 2 s later.
fn store_blocks(
    mut cluster: Cluster,
    numbers: impl Iterator<Item = u64>,
    call_length: u64,
) -> (Vec<u64>, Vec<u64>) {
    let committed = numbers.filter(|&number| store_block(&mut cluster, number, call_length)).collect();
    cluster.run_for(2 * SECOND);
    let is_hit = |&number: &u64| {
        cluster.nodes[0]
            .store
            .probe(&cluster.namespace, &create_key(number), Purpose::Recheck, cluster.now)
            .is_some()
    };
    (committed, (0..BLOCK_COUNT).filter(is_hit).collect())
}

#[test]
fn store_call_evicts_its_own_blocks_only_once_they_are_written() {
    for (quota_blocks, memory_blocks) in [(Some(32), 32), (None, 128)] {
        for (stall_duration, expected_count) in [(Duration::ZERO, BLOCK_COUNT), (SECOND, memory_blocks)] {
            let expected = Vec::from_iter(0..expected_count);
            let result = store_blocks(create_node(quota_blocks, stall_duration), 0..BLOCK_COUNT, BLOCK_COUNT);
            assert_eq!(result, (expected.clone(), expected));
        }
    }
}

/// Only a refusal or a wait would keep them, and a slow drive must cost no store.
#[test]
#[should_panic(expected = "committed blocks were never written")]
fn store_calls_that_outrun_the_drive_lose_no_committed_block() {
    let (committed, hits) = store_blocks(create_node(None, SECOND), 0..BLOCK_COUNT, 10);
    assert!(committed == hits, "{} committed blocks were never written", committed.len() - hits.len());
}

#[test]
fn store_calls_that_exceed_the_quota_by_a_quarter_lose_no_committed_block() {
    let expected = Vec::from_iter(0..40);
    assert_eq!(store_blocks(create_node(Some(32), SECOND), 0..40, 10), (expected.clone(), expected));
}

#[test]
fn store_call_below_a_quota_of_reused_blocks_with_records_loses_no_committed_block() {
    let mut cluster = create_node(Some(32), Duration::ZERO);
    for round in 1..=30 {
        for number in (1000 * round..1000 * round + 2).chain(500..532) {
            let key = create_key(number);
            cluster.nodes[0].store.probe(&cluster.namespace, &key, Purpose::Restore, cluster.now);
            if cluster.nodes[0].store.get(&cluster.namespace, &key, cluster.now).is_none() {
                let batch = cluster.create_batch(0, number..number + 1);
                let request = create_reserve_request(&batch, Some(0), round << 20 | number);
                let mut run = cluster.nodes[0].store.reserve_run(&request, cluster.now, || true).unwrap();
                _ = run.results.remove(0).map(|reservation| cluster.commit_block(reservation, number));
            }
        }
        cluster.run_for(SECOND);
    }
    cluster.stall_drives(0, SECOND);
    let (committed, hits) = store_blocks(cluster, (0..26).rev(), BLOCK_COUNT);
    assert!(
        committed.len() == hits.len(),
        "{} committed blocks were never written",
        committed.len() - hits.len()
    );
}

#[test]
fn store_call_above_the_quota_loses_no_committed_block_to_a_leading_one_that_arrives_late() {
    let (committed, hits) = store_blocks(create_node(Some(8), SECOND), (1..9).chain([0]), BLOCK_COUNT);
    assert_eq!((committed.len(), hits), (9, Vec::from_iter(0..9)));
}

/// Stores the first `block_count` blocks of one call with its leading half last, while the drive has written none.
fn check_store_with_late_leading_half(quota_blocks: Option<u64>, block_count: u64) {
    let numbers = (block_count / 2..block_count).chain(0..block_count / 2);
    let (committed, hits) = store_blocks(create_node(quota_blocks, SECOND), numbers, BLOCK_COUNT);
    let lost_count =
        (0..).take_while(|number| committed.contains(number)).filter(|number| !hits.contains(number)).count();
    assert!(lost_count == 0, "{lost_count} blocks of the committed prefix were never written");
}

#[test]
#[should_panic(expected = "blocks of the committed prefix were never written")]
fn store_call_above_the_quota_keeps_its_committed_prefix_if_many_leading_blocks_arrive_late() {
    check_store_with_late_leading_half(Some(32), 64);
}

#[test]
#[should_panic(expected = "blocks of the committed prefix were never written")]
fn store_call_above_the_memory_keeps_its_committed_prefix_if_leading_blocks_arrive_late() {
    check_store_with_late_leading_half(None, 140);
}

#[test]
fn write_pins_take_a_quarter_of_the_quota_until_a_write_a_purge_or_a_failure() {
    let end_pins: [fn(&mut Cluster); 3] = [
        |cluster| cluster.run_for(2 * SECOND),
        |cluster| _ = cluster.apply_purge(0, 1, None),
        |cluster| {
            cluster.stall_drives(0, 60 * SECOND);
            cluster.run_for(6 * SECOND);
        },
    ];
    for end_pins in end_pins {
        let mut cluster = create_node(Some(8), SECOND);
        assert!((0..32).rev().all(|number| store_block(&mut cluster, number, BLOCK_COUNT)));
        let count_pins = |cluster: &Cluster| {
            let (store, arena) = (&cluster.nodes[0].store, &cluster.nodes[0].context.arena);
            store.run_maintenance(cluster.now);
            (arena.capacity_bytes() - arena.free_bytes() - store.get_usage().committed_bytes) / BLOCK_BYTES
        };
        assert_eq!(count_pins(&cluster), 2);
        end_pins(&mut cluster);
        assert_eq!(count_pins(&cluster), 0);
    }
}
