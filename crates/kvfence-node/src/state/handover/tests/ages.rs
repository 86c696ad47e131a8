//! An age passes only between two unexpired copies of one key, in an offer or its receipt.

use std::time::Duration;

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use crate::state::store::{Policies, TenantLimits};

/// Blocks then expire at an age of 11 s.
fn set_max_age(cluster: &Cluster, indexes: &[usize]) {
    let max_ages = TenantLimits { default: Some(12 * SECOND), ..TenantLimits::default() };
    for &index in indexes {
        cluster.nodes[index]
            .context
            .set_policies(Policies { max_ages: max_ages.clone(), ..Policies::default() });
    }
}

/// Returns two nodes, and the indexes of the first and second target of block 0.
fn create_pair() -> (Cluster, usize, usize) {
    let cluster = Cluster::new(2);
    let targets = cluster.list_targets(0);
    (cluster, targets[0], targets[1])
}

#[test]
fn offer_and_receipt_give_both_duplicates_the_older_age() {
    for is_substitute_older in [false, true] {
        let (mut cluster, first, second) = create_pair();
        let order = if is_substitute_older { [second, first] } else { [first, second] };
        for index in order {
            cluster.put_block(index, 0);
            cluster.now += 5 * SECOND;
        }
        cluster.run_for(SECOND);
        assert_eq!(order.map(|index| cluster.find_age(index, 0)), [Some(11 * SECOND); 2]);
    }
}

#[test]
fn duplicate_on_a_busy_substitute_inherits_the_age_before_the_first_copy_expires() {
    let (mut cluster, first, second) = create_pair();
    set_max_age(&cluster, &[first, second]);
    cluster.put_block(first, 0);
    cluster.now += 10 * SECOND;
    cluster.put_block(second, (1..).find(|&number| cluster.list_targets(number)[0] == first).unwrap());
    cluster.run_for(SECOND / 2);
    cluster.put_block(second, 0);
    cluster.run_for(SECOND * 3 / 10);
    assert_eq!(cluster.find_age(second, 0), cluster.find_age(first, 0));
}

#[test]
fn receipt_for_a_slow_move_does_not_make_the_senders_copy_older() {
    let (mut cluster, first, second) = create_pair();
    cluster.put_block(second, 0);
    cluster.run_exchange(second, cluster.poll_node(second).remove(0));
    let mut pull = cluster.poll_node(first).remove(0);
    while cluster.run_request(first, &mut pull) {
        cluster.now += SECOND / 10;
    }
    assert_eq!(cluster.counters.delivered_blocks.get(), 1);
    assert_eq!(cluster.find_age(second, 0), Some(SECOND * 3 / 10));
}

#[test]
fn overflow_does_not_change_the_age_of_unreported_blocks() {
    let mut cluster = Cluster::new(2);
    set_max_age(&cluster, &[0, 1]);
    for number in 0..BLOCK_COUNT as u64 {
        cluster.put_block(cluster.list_targets(number)[1], number);
        cluster.now += Duration::from_millis(1);
    }
    cluster.run_for(SECOND);
    for number in 0..BLOCK_COUNT as u64 {
        let expected = Some(2 * SECOND - Duration::from_millis(number));
        assert_eq!([0, 1].map(|index| cluster.find_age(index, number)), [expected; 2]);
    }
}

#[test]
fn block_that_is_rewritten_on_another_node_keeps_its_age_on_a_joiner() {
    let (mut cluster, first, second) = create_pair();
    cluster.put_block(first, 0);
    cluster.now += 15 * SECOND;
    set_max_age(&cluster, &[first, second]);
    cluster.put_block(second, 0);
    let joiner = cluster.add_node();
    set_max_age(&cluster, &[joiner]);
    [first, second].into_iter().for_each(|index| cluster.start_drain(index));
    cluster.run_for(6 * SECOND);
    assert_eq!(cluster.find_age(joiner, 0), Some(6 * SECOND));
}

#[test]
fn rewritten_block_outlives_a_delayed_probe_that_finds_an_unexpired_duplicate() {
    let (mut cluster, first, second) = create_pair();
    cluster.nodes[second].is_silent = true;
    cluster.put_block(first, 0);
    cluster.run_for(10 * SECOND);
    cluster.put_block(second, 0);
    cluster.run_for(6 * SECOND);
    set_max_age(&cluster, &[first, second]);
    cluster.put_block(first, 0);
    cluster.nodes[second].is_silent = false;
    cluster.run_for(4 * SECOND);
    // The new write has the age of the duplicate, which was a hit at that time, and not that of the expired copy.
    assert_eq!([first, second].map(|index| cluster.find_age(index, 0)), [Some(10 * SECOND); 2]);
}

/// Nodes exchange ages and not remaining times, so their limits and their lists of tenants do not matter.
#[test]
fn duplicate_of_an_unlisted_tenant_inherits_the_true_age_from_a_node_with_another_limit() {
    let (mut cluster, first, second) = create_pair();
    set_max_age(&cluster, &[first]);
    cluster.put_block(first, 0);
    cluster.now += 5 * SECOND;
    cluster.put_block(second, 0);
    cluster.run_for(SECOND);
    assert_eq!(cluster.find_age(second, 0), Some(6 * SECOND));
}
