//! The store's keys do not grow with the number of operations, and a full store stops no running ring.

use std::time::Duration;

use super::cluster::{Cluster, PURGED_BLOCK_COUNT, SECOND, create_request};
use crate::membership::interface::MAX_CALL_COUNT;
use crate::membership::key_limit::KEYS_PER_PURGE;
use crate::membership::keys::{PURGE_COUNTS, RingKeys};
use crate::membership::store::{Selector, Transaction, Write};
use crate::membership::{MAX_KEY_COUNT, MAX_RETAINED_PURGE_COUNT, Timing};
use crate::purge::PurgeReply;

fn count_count_keys(cluster: &Cluster) -> usize {
    let prefix = RingKeys::new(cluster.read_ring().version.generation).format_key(PURGE_COUNTS);
    cluster.store.select_entries(&Selector::Prefix(prefix)).count()
}

/// Starts as many calls as the node at `index` can run. Their ids follow `first_call_id`.
fn start_calls(cluster: &mut Cluster, index: usize, first_call_id: u64) {
    let now = cluster.now;
    for id in 0..MAX_CALL_COUNT as u64 {
        cluster.access_machine(index).start_purge(id, create_request(first_call_id + id, false), now);
    }
}

/// Returns the number of keys after each of `round_count` rounds, in which each of `caller_count` nodes runs all of its calls.
fn run_purge_rounds(node_count: usize, caller_count: usize, round_count: usize) -> Vec<usize> {
    let mut cluster = Cluster::create_new().start(node_count);
    let copy_count = node_count as u64 * PURGED_BLOCK_COUNT;
    let run_round = |round| {
        for index in 0..caller_count {
            start_calls(&mut cluster, index, ((round * caller_count + index) * MAX_CALL_COUNT) as u64);
        }
        cluster.wait_until(SECOND * 12, |cluster| {
            cluster.nodes[..caller_count].iter().all(|node| node.answers.len() == MAX_CALL_COUNT)
        });
        for answer in cluster.nodes.iter_mut().flat_map(|node| node.answers.drain(..)) {
            assert_eq!(answer, Ok(PurgeReply::Complete { copy_count, has_old_ring: false }));
        }
        cluster.store.count_keys()
    };
    (0..round_count).map(run_round).collect()
}

#[test]
fn key_count_is_flat_over_20_000_purges_on_48_nodes() {
    let key_counts = run_purge_rounds(48, 10, 63);
    let rounds_in_log = MAX_RETAINED_PURGE_COUNT.div_ceil(10 * MAX_CALL_COUNT);
    let limit = key_counts[rounds_in_log] + 64;
    assert!(limit < MAX_RETAINED_PURGE_COUNT * KEYS_PER_PURGE, "{key_counts:?}");
    assert!(key_counts.iter().all(|key_count| *key_count <= limit), "{key_counts:?}");
}

#[test]
fn counts_are_summed_while_purges_wait_for_lost_members_or_a_second_ring() {
    for has_second_ring in [false, true] {
        let mut cluster = Cluster::default().start(8);
        if has_second_ring {
            cluster.switch_to_copy(&[3, 4, 5, 6, 7]);
        } else {
            cluster.nodes[3..].iter_mut().for_each(|node| node.is_running = false);
        }
        cluster.run_for(SECOND * 40);
        start_calls(&mut cluster, 1, 0);
        cluster.run_for(SECOND * 10);
        assert_eq!(cluster.get_statistics(0).pending_purge_count, MAX_CALL_COUNT as u64);
        assert_eq!(count_count_keys(&cluster), MAX_CALL_COUNT);
    }
}

#[test]
fn count_of_a_heartbeat_whose_result_was_lost_is_added_once() {
    let mut cluster = Cluster::create_new().start(3);
    let (request, now) = (create_request(1, false), cluster.now);
    cluster.nodes[2].is_running = false;
    cluster.access_machine(0).start_purge(0, request.clone(), now);
    cluster.wait_until(SECOND * 2, |cluster| count_count_keys(cluster) == 2);
    cluster.nodes[2].is_running = true;
    cluster.wait_until(SECOND * 2, |cluster| cluster.get_statistics(2).purge_count == 1);
    cluster.nodes[2].result_delay = SECOND * 2;
    cluster.wait_until(SECOND * 2, |cluster| count_count_keys(cluster) == 1);
    cluster.nodes[2].result_delay = Duration::ZERO;
    cluster.lose_result(2);
    assert_eq!(cluster.complete_purge(0, &request).1, 3 * PURGED_BLOCK_COUNT);
    assert_eq!(count_count_keys(&cluster), 1);
}

#[test]
fn key_count_is_flat_over_thousands_of_joins_leaves_crashes_and_rotations() {
    let timing = Timing { member_timeout: SECOND * 3 / 10, outage_limit: SECOND };
    for mut cluster in [Cluster::create_new(), Cluster::default()] {
        cluster.timing = timing;
        cluster = cluster.start(5);
        let rotates_secrets = !cluster.read_ring().is_history_linear;
        for round in 0..2000_u128 {
            let index = round as usize % 5;
            if round % 2 == 0 {
                cluster.access_machine(index).start_leave();
                cluster.wait_until(SECOND, |cluster| cluster.nodes[index].machine.has_left());
            }
            cluster.restart_node(index);
            cluster.wait_until_active(SECOND * 3);
            let rotation = [vec![round, round + 1], vec![round + 1]];
            for secrets in rotation.iter().filter(|_| rotates_secrets) {
                let fingerprints = Vec::from_iter(secrets.iter().map(|secret| secret.to_le_bytes()));
                (0..5).for_each(|each| cluster.access_machine(each).set_fingerprints(fingerprints.clone()));
                cluster.fingerprints = fingerprints;
                cluster.run_for(SECOND / 5);
            }
            assert!(cluster.store.count_keys() < 100, "{} keys in round {round}", cluster.store.count_keys());
        }
    }
}

#[test]
fn full_store_refuses_a_join_but_no_heartbeat_removal_or_completion() {
    let mut cluster = Cluster::create_new().start(4);
    let (request, now) = (create_request(1, false), cluster.now);
    cluster.nodes[3].is_running = false;
    cluster.access_machine(0).start_purge(0, request.clone(), now);
    cluster.wait_until(SECOND, |cluster| cluster.get_statistics(0).purge_count == 1);
    let writes = (0..MAX_KEY_COUNT).map(|index| Write::Put(format!("other/{index}"), Vec::new())).collect();
    cluster.store.execute(&Transaction { writes, ..Transaction::default() });
    cluster.has_foreign_keys = true;
    let epochs = cluster.list_serving_epochs();
    cluster.add_nodes(1);
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.get_statistics(0).pending_purge_count, 0);
    assert_eq!(cluster.read_ring().members.len(), 3);
    assert_eq!(cluster.list_serving_epochs(), epochs);
    assert_eq!(count_count_keys(&cluster), 1);
}

/// A slow store leaves time for one transaction between two heartbeats.
#[test]
fn sums_delay_no_completion_on_a_slow_store() {
    let mut cluster = Cluster::create_new().start(6);
    cluster.nodes.iter_mut().for_each(|node| node.result_delay = SECOND * 7 / 5);
    for call_id in 0..120 {
        let now = cluster.now;
        cluster.access_machine(1).start_purge(call_id, create_request(call_id, false), now);
        cluster.run_for(SECOND);
        let pending_count = cluster.get_statistics(0).pending_purge_count;
        assert!(pending_count <= 40, "{pending_count} pending purges after {call_id} calls");
    }
    assert!(cluster.get_statistics(0).purge_count >= 100);
}
