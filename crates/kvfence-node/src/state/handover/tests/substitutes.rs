//! Copies on a later target: from a writer that avoids the first one, or from a drain that cannot reach it.

use std::time::Duration;

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use super::drains::finish_drain;
use crate::state::handover::sender::{ANNOUNCEMENT_INTERVAL, MAX_ENTRIES_PER_LOCK};
use crate::state::handover::{DrainEnd, POLL_INTERVAL};
use crate::test_support::{MIB, create_key};

const SENDER: usize = 0;

/// Returns a cluster whose blocks are all on their second targets.
fn create_cluster_with_substitutes(node_count: usize) -> Cluster {
    let cluster = Cluster::new(node_count);
    (0..BLOCK_COUNT as u64).for_each(|number| cluster.put_block(cluster.list_targets(number)[1], number));
    cluster
}

/// Drains the sender and removes it. Asserts that the drain is complete.
fn run_drain(cluster: &mut Cluster) {
    cluster.start_drain(SENDER);
    let (end, duration) = finish_drain(cluster, SENDER);
    assert!(end == DrainEnd::Complete && duration < 20 * SECOND, "{end:?} after {duration:?}");
    cluster.remove_node(SENDER);
}

#[test]
fn substitute_offers_each_copy_to_the_first_target_once() {
    let mut cluster = create_cluster_with_substitutes(3);
    cluster.run_for(2 * POLL_INTERVAL);
    assert_eq!((cluster.count_owned_blocks(), cluster.count_copies()), (BLOCK_COUNT, 2 * BLOCK_COUNT));
    // The receipts outlast a join, except those of the blocks that get another first target.
    let joiner = cluster.add_node();
    cluster.run_for(5 * SECOND);
    let offer_count = cluster.counters.delivered_blocks.get() as usize - BLOCK_COUNT;
    let displaced_count =
        (0..BLOCK_COUNT as u64).filter(|&number| cluster.list_targets(number)[1] == joiner).count();
    assert_eq!(offer_count, 2 * cluster.count_blocks(joiner) + displaced_count);
}

#[test]
fn substitute_that_keeps_getting_blocks_announces_them_once_in_each_interval() {
    let mut cluster = Cluster::new(2);
    for number in Vec::from_iter((0..).filter(|&number| cluster.list_targets(number)[0] == 1).take(100)) {
        cluster.put_block(0, number);
        cluster.run_for(ANNOUNCEMENT_INTERVAL / 20);
    }
    assert!(cluster.exchange_count <= 2 * 5, "{}", cluster.exchange_count);
    cluster.run_for(ANNOUNCEMENT_INTERVAL);
    assert_eq!(cluster.count_blocks(1), 100);
}

#[test]
fn queue_of_a_silent_target_is_bounded_by_the_number_of_blocks() {
    let mut cluster = Cluster::new(2);
    cluster.nodes[1].is_silent = true;
    for number in 0..6 * MAX_ENTRIES_PER_LOCK as u64 {
        cluster.put_block(0, number);
        assert!(cluster.nodes[0].store.evict_block(&cluster.namespace, &create_key(number)));
        if number % 100 == 0 {
            cluster.run_for(POLL_INTERVAL);
            assert!(cluster.get_progress(0).outgoing_count <= MAX_ENTRIES_PER_LOCK as u64 + 100);
        }
    }
}

/// Fills the sender's memory, and lets a second node take copies of 12 of its blocks. With `is_join`, that node joins
/// after their store. Returns how many of the 12 the sender still has after it has evicted 12 blocks.
fn count_kept_copies(is_join: bool, is_receiver_lost: bool) -> usize {
    let final_cluster = Cluster::new(2);
    let (owned, foreign): (Vec<_>, Vec<_>) =
        (0..2000).partition(|&number| final_cluster.list_targets(number)[0] == SENDER);
    let mut cluster = Cluster::new(0);
    cluster.memory_bytes = 2 * MIB;
    for _ in 0..if is_join { 1 } else { 2 } {
        cluster.add_node();
    }
    cluster.run_for(SECOND);
    owned[..500].iter().chain(&foreign[..12]).for_each(|&number| cluster.put_block(SENDER, number));
    let receiver = if is_join { cluster.add_node() } else { 1 };
    cluster.run_for(SECOND);
    assert_eq!(cluster.count_blocks(receiver), 12);
    if is_receiver_lost {
        cluster.remove_node(receiver);
        cluster.run_for(SECOND);
    }
    owned[500..512].iter().for_each(|&number| cluster.put_block(SENDER, number));
    assert_eq!(cluster.count_blocks(SENDER), 512);
    foreign[..12].iter().filter(|&&number| cluster.has_block(SENDER, number)).count()
}

#[test]
fn copies_that_a_writer_stored_on_a_substitute_are_not_evicted_first() {
    assert_eq!(count_kept_copies(false, false), 12);
}

#[test]
fn copies_of_a_lost_members_blocks_are_no_longer_evicted_first() {
    assert_eq!([false, true].map(|is_receiver_lost| count_kept_copies(true, is_receiver_lost)), [0, 12]);
}

#[test]
fn substitutes_copies_go_to_the_next_first_target_if_theirs_drains_or_is_lost() {
    for is_lost in [false, true] {
        let mut cluster = create_cluster_with_substitutes(3);
        cluster.nodes[SENDER].is_silent = true;
        cluster.run_for(SECOND);
        let lost_count = cluster.count_blocks(SENDER);
        if is_lost {
            cluster.remove_node(SENDER);
        } else {
            cluster.nodes[SENDER].is_silent = false;
            run_drain(&mut cluster);
        }
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT - if is_lost { lost_count } else { 0 });
    }
}

#[test]
fn drain_beside_a_disconnected_joiner_gives_its_blocks_to_the_next_targets() {
    let mut cluster = Cluster::with_blocks(3);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].is_silent = true;
    cluster.run_for(10 * SECOND);
    run_drain(&mut cluster);
    assert_eq!(cluster.count_hits(&[joiner]), BLOCK_COUNT);
    cluster.nodes[joiner].is_silent = false;
    cluster.run_for(4 * SECOND);
    assert!(cluster.is_ready(joiner) && cluster.count_owned_blocks() == BLOCK_COUNT);
}

#[test]
fn drain_beside_a_member_without_inbound_or_outbound_connections_gives_its_blocks_to_the_next_targets() {
    for is_inbound in [false, true] {
        let mut cluster = Cluster::new(4);
        let numbers = (0..BLOCK_COUNT as u64).filter(|&number| cluster.list_targets(number)[0] == SENDER);
        numbers.for_each(|number| cluster.put_block(SENDER, number));
        let block_count = cluster.count_copies();
        match is_inbound {
            true => cluster.nodes[1].blocked_indexes = 0..4,
            false => cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 1..2),
        }
        run_drain(&mut cluster);
        assert_eq!(cluster.count_hits(&[1]), block_count);
        cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 0..0);
        cluster.run_for(4 * SECOND);
        assert_eq!(cluster.count_owned_blocks(), block_count);
    }
}

#[test]
fn drain_uses_a_second_target_that_recovers_before_the_first() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.nodes[1..].iter_mut().for_each(|node| node.is_silent = true);
    let expected_count = cluster.count_blocks(SENDER) + cluster.count_blocks(2);
    cluster.start_drain(SENDER);
    cluster.run_for(10 * SECOND);
    cluster.nodes[2].is_silent = false;
    assert_eq!(
        (finish_drain(&mut cluster, SENDER).0, cluster.count_blocks(2)),
        (DrainEnd::Complete, expected_count)
    );
}

#[test]
fn drain_makes_no_extra_copy_after_one_failed_announcement_or_three_seconds_of_failed_pulls() {
    for (blocked_node, blocked_indexes, duration) in [(1, 0..1, SECOND / 5), (SENDER, 1..2, 3 * SECOND)] {
        let mut cluster = Cluster::with_blocks(4);
        let sender_count = cluster.count_blocks(SENDER);
        cluster.nodes[blocked_node].blocked_indexes = blocked_indexes;
        cluster.start_drain(SENDER);
        cluster.run_for(duration);
        cluster.nodes[blocked_node].blocked_indexes = 0..0;
        cluster.run_for(10 * SECOND);
        assert_eq!(
            (cluster.count_owned_blocks(), cluster.count_copies()),
            (BLOCK_COUNT, BLOCK_COUNT + sender_count)
        );
    }
}

#[test]
fn purge_counts_each_copy_whether_or_not_it_has_a_receipt() {
    for (duration, expected_count) in [(Duration::ZERO, BLOCK_COUNT), (SECOND, 2 * BLOCK_COUNT)] {
        let mut cluster = create_cluster_with_substitutes(3);
        cluster.run_for(duration);
        assert_eq!((0..3).map(|index| cluster.apply_purge(index, 1, None)).sum::<usize>(), expected_count);
        assert_eq!(cluster.count_copies(), 0);
    }
}
