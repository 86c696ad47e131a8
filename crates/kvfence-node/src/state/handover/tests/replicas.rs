//! Second copies of hot blocks: when they are made, what they inherit, and how much memory they take.

use std::time::Duration;

use kvfence_core::message::POPULARITY_HALF_LIFE;

use super::SECOND;
use super::cluster::Cluster;
use crate::state::store::{OtherCopy, Policies, TenantLimits};
use crate::test_support::{MIB, create_key};

const ORIGIN: usize = 0;
const HOLDER: usize = 1;
const HOT_USE_COUNT: usize = 9;
/// A sixteenth of the memory of [`create_pair`].
const REPLICA_LIMIT: usize = 32;

/// Returns two nodes with room for 512 blocks each, and `count` blocks that only their first target `ORIGIN` has.
fn create_pair(count: usize) -> (Cluster, Vec<u64>) {
    let mut cluster = Cluster::new(0);
    cluster.memory_bytes = 2 * MIB;
    (0..2).for_each(|_| _ = cluster.add_node());
    cluster.run_for(SECOND);
    let numbers = list_numbers(&cluster, ORIGIN, count);
    numbers.iter().for_each(|&number| cluster.put_block(ORIGIN, number));
    (cluster, numbers)
}

/// Returns `count` blocks whose first target is the node with `index`.
fn list_numbers(cluster: &Cluster, index: usize, count: usize) -> Vec<u64> {
    (0..).filter(|&number| cluster.list_targets(number)[0] == index).take(count).collect()
}

/// Reads each block `use_count` times, the last time behind a backlog, and lets the moves end.
fn heat_blocks(cluster: &mut Cluster, numbers: &[u64], use_count: usize) {
    for &number in numbers {
        cluster.record_reads(ORIGIN, &vec![create_key(number); use_count]);
        cluster.find_other_copy(ORIGIN, number);
    }
    cluster.run_for(SECOND / 2);
}

fn count_replicas(cluster: &Cluster, numbers: &[u64]) -> usize {
    numbers.iter().filter(|&&number| cluster.has_block(HOLDER, number)).count()
}

#[test]
fn hot_block_gets_one_replica_and_each_copy_names_the_other() {
    let (mut cluster, numbers) = create_pair(2);
    cluster.now += 5 * SECOND;
    heat_blocks(&mut cluster, &numbers[..1], HOT_USE_COUNT);
    heat_blocks(&mut cluster, &numbers[1..], HOT_USE_COUNT / 4);
    assert_eq!(
        numbers.iter().map(|&number| cluster.has_block(HOLDER, number)).collect::<Vec<_>>(),
        [true, false]
    );
    for (index, other) in [(ORIGIN, HOLDER), (HOLDER, ORIGIN)] {
        assert_eq!(
            cluster.find_other_copy(index, numbers[0]),
            OtherCopy::Held(cluster.get_epoch(other).incarnation)
        );
    }
    assert_eq!(cluster.find_age(HOLDER, numbers[0]), cluster.find_age(ORIGIN, numbers[0]));
    // One announcement and one pull: the holder does not offer the copy back.
    cluster.run_for(10 * SECOND);
    let counters = &cluster.counters;
    let counts = [&counters.replicated_blocks, &counters.delivered_blocks, &counters.received_blocks];
    assert_eq!((cluster.exchange_count, counts.map(|count| count.get())), (2, [1, 0, 0]));
}

#[test]
fn purge_that_only_the_holder_has_applied_prevents_a_replica() {
    let (mut cluster, numbers) = create_pair(1);
    cluster.apply_purge(HOLDER, 1, None);
    heat_blocks(&mut cluster, &numbers, HOT_USE_COUNT);
    assert_eq!(count_replicas(&cluster, &numbers), 0);
    assert_eq!(cluster.find_other_copy(ORIGIN, numbers[0]), OtherCopy::None);
}

#[test]
fn absent_replica_is_made_again_once_in_each_half_life() {
    let (mut cluster, numbers) = create_pair(1);
    let key = create_key(numbers[0]);
    heat_blocks(&mut cluster, &numbers, HOT_USE_COUNT);
    assert!(cluster.nodes[HOLDER].store.evict_block(&cluster.namespace, &key));
    cluster.nodes[ORIGIN].store.forget_replica(&cluster.namespace, &key);
    heat_blocks(&mut cluster, &numbers, 1);
    assert_eq!(count_replicas(&cluster, &numbers), 0);
    cluster.now += POPULARITY_HALF_LIFE;
    heat_blocks(&mut cluster, &numbers, HOT_USE_COUNT / 2);
    assert_eq!(count_replicas(&cluster, &numbers), 1);
}

#[test]
fn replica_displaces_only_one_that_is_half_as_popular() {
    let (mut cluster, numbers) = create_pair(REPLICA_LIMIT + 8);
    let (first, later) = numbers.split_at(REPLICA_LIMIT);
    heat_blocks(&mut cluster, first, HOT_USE_COUNT);
    heat_blocks(&mut cluster, later, HOT_USE_COUNT + 4);
    assert_eq!([first, later].map(|numbers| count_replicas(&cluster, numbers)), [REPLICA_LIMIT, 0]);

    // The replicas that readers use stay, and the displaced ones are evicted before any other block.
    cluster.record_reads(HOLDER, &Vec::from_iter(first[8..].iter().copied().map(create_key)));
    heat_blocks(&mut cluster, later, 2 * HOT_USE_COUNT);
    let own_numbers = list_numbers(&cluster, HOLDER, 512 - REPLICA_LIMIT);
    own_numbers.iter().for_each(|&number| cluster.put_block(HOLDER, number));
    let counts =
        [&first[..8], &first[8..], later, &own_numbers].map(|numbers| count_replicas(&cluster, numbers));
    assert_eq!(counts, [0, REPLICA_LIMIT - 8, 8, own_numbers.len()]);
}

#[test]
fn replicas_take_a_sixteenth_of_a_quota() {
    let (mut cluster, numbers) = create_pair(REPLICA_LIMIT);
    let quotas = TenantLimits { default: Some(MIB as u64), ..TenantLimits::default() };
    cluster.nodes[HOLDER].context.set_policies(Policies { quotas, ..Policies::default() });
    heat_blocks(&mut cluster, &numbers, HOT_USE_COUNT);
    let own_numbers = list_numbers(&cluster, HOLDER, 256 - REPLICA_LIMIT / 2);
    own_numbers.iter().for_each(|&number| cluster.put_block(HOLDER, number));
    let counts = [&numbers, &own_numbers].map(|numbers| count_replicas(&cluster, numbers));
    assert_eq!(counts, [REPLICA_LIMIT / 2, own_numbers.len()]);
}

#[test]
fn replica_becomes_an_ordinary_copy_when_its_origin_is_lost() {
    let (mut cluster, numbers) = create_pair(1);
    heat_blocks(&mut cluster, &numbers, HOT_USE_COUNT);
    cluster.remove_node(ORIGIN);
    cluster.run_for(Duration::from_millis(300));
    assert!(cluster.has_block(HOLDER, numbers[0]));
    assert!(!matches!(cluster.find_other_copy(HOLDER, numbers[0]), OtherCopy::Held(_)));
}
