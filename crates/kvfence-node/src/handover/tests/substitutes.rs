//! A drain beside a member that clients cannot use must leave its blocks on that member's substitutes.

use kvfence_core::placement::Placement;

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use super::interruptions::count_purged_blocks;
use crate::rebalance::POLL_INTERVAL;
use crate::rebalance::outgoing::SUBSTITUTE_IDLE_TIME;
use crate::test_support::create_key;

const SENDER: usize = 0;

/// Counts the hits among the first `block_count` blocks for a client that uses neither the sender nor `avoided_index`.
fn count_hits(cluster: &Cluster, avoided_index: usize, block_count: usize) -> usize {
    let placement = Placement::new(&cluster.ring);
    let keys = (0..block_count as u64).map(create_key);
    keys.filter(|key| {
        let mut ranking = placement.rank_members(key.to_short_hash());
        let index = ranking.find(|index| ![SENDER, avoided_index].contains(index)).unwrap();
        cluster.nodes[index].store.get(&cluster.namespace, key, cluster.now).is_some()
    })
    .count()
}

/// Drains the sender until it is drained or 20 s have passed, and disconnects it. Returns whether it is drained.
fn run_drain(cluster: &mut Cluster) -> bool {
    cluster.start_drain(SENDER);
    let deadline = cluster.now + 20 * SECOND;
    while !cluster.get_progress(SENDER).is_drained && cluster.now < deadline {
        cluster.run_for(POLL_INTERVAL);
    }
    cluster.nodes[SENDER].is_silent = true;
    cluster.get_progress(SENDER).is_drained
}

#[test]
fn drain_beside_a_disconnected_member_gives_its_blocks_and_later_commits_to_substitutes() {
    let mut cluster = Cluster::with_blocks(3);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].is_silent = true;
    cluster.run_for(10 * SECOND);
    cluster.start_drain(SENDER);
    cluster.run_for(10 * SECOND);
    let block_count = BLOCK_COUNT + 50;
    (BLOCK_COUNT..block_count).for_each(|number| cluster.put_block(SENDER, number as u64));
    run_drain(&mut cluster);
    assert_eq!(count_hits(&cluster, joiner, block_count), block_count);
    let progress = cluster.get_progress(SENDER);
    assert_eq!(progress.outgoing_count, progress.substituted_count);
    cluster.nodes[joiner].is_silent = false;
    cluster.run_for(SUBSTITUTE_IDLE_TIME);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn drain_beside_a_joiner_that_one_member_reaches_gives_its_blocks_to_substitutes() {
    for blocked_indexes in [0..3, 1..4] {
        let mut cluster = Cluster::with_blocks(4);
        let joiner = cluster.add_node();
        cluster.nodes[joiner].blocked_indexes = blocked_indexes;
        cluster.run_for(10 * SECOND);
        assert!(run_drain(&mut cluster));
        assert_eq!(count_hits(&cluster, joiner, BLOCK_COUNT), BLOCK_COUNT);
    }
}

#[test]
fn drain_beside_a_member_that_has_become_unreachable_gives_its_blocks_to_substitutes() {
    let mut cluster = Cluster::new(4);
    (0..BLOCK_COUNT as u64).for_each(|number| cluster.put_block(SENDER, number));
    cluster.nodes[1].is_unreachable = true;
    assert!(run_drain(&mut cluster));
    assert_eq!(
        (count_hits(&cluster, 1, BLOCK_COUNT), cluster.count_owned_blocks()),
        (BLOCK_COUNT, BLOCK_COUNT)
    );
}

#[test]
fn member_without_outbound_connections_gets_its_share_of_a_drain_from_substitutes_after_the_repair() {
    let mut cluster = Cluster::with_blocks(4);
    cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 1..2);
    run_drain(&mut cluster);
    cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 0..0);
    cluster.run_for(2 * SUBSTITUTE_IDLE_TIME);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn drain_makes_no_extra_copy_if_a_member_cannot_connect_for_three_seconds() {
    let mut cluster = Cluster::with_blocks(4);
    let sender_count = cluster.count_blocks(SENDER);
    cluster.nodes[SENDER].blocked_indexes = 1..2;
    cluster.start_drain(SENDER);
    cluster.run_for(3 * SECOND);
    cluster.nodes[SENDER].blocked_indexes = 0..0;
    cluster.run_for(10 * SECOND);
    assert_eq!(
        (cluster.count_owned_blocks(), cluster.count_copies()),
        (BLOCK_COUNT, BLOCK_COUNT + sender_count)
    );
}

#[test]
fn drain_makes_no_extra_copy_after_one_failed_announcement_or_beside_a_reachable_joiner() {
    let mut cluster = Cluster::with_blocks(5);
    let sender_count = cluster.count_blocks(SENDER);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].blocked_indexes = 1..5;
    cluster.nodes[1].blocked_indexes = 0..1;
    cluster.start_drain(SENDER);
    cluster.run_for(SECOND);
    cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 0..0);
    cluster.run_for(10 * SECOND);
    assert_eq!(
        (cluster.count_owned_blocks(), cluster.count_copies()),
        (BLOCK_COUNT, BLOCK_COUNT + sender_count)
    );
}

/// Returns a cluster and the index of its joiner, which only one member reaches.
fn create_cluster_with_unconfirmed_joiner() -> (Cluster, usize) {
    let mut cluster = Cluster::with_blocks(4);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].blocked_indexes = 0..3;
    cluster.run_for(10 * SECOND);
    (cluster, joiner)
}

#[test]
fn drain_counts_a_block_as_lost_once_and_only_if_its_owner_and_its_substitute_decline_it() {
    for do_substitutes_decline in [false, true] {
        let (mut cluster, joiner) = create_cluster_with_unconfirmed_joiner();
        let (first_declining_index, expected_count) =
            if do_substitutes_decline { (SENDER + 1, cluster.count_blocks(SENDER)) } else { (joiner, 0) };
        cluster.nodes[first_declining_index..].iter().for_each(|node| node.store.refuse_puts(cluster.now));
        assert!(run_drain(&mut cluster));
        assert_eq!(cluster.nodes[SENDER].rebalancer.count_declined_blocks(cluster.now), expected_count);
        assert_eq!(count_purged_blocks(&cluster), BLOCK_COUNT);
    }
}

/// A known issue: a substitute that cannot reach the owner does not learn of the owner's copy.
#[test]
#[should_panic(expected = "the purge counts copies")]
fn purge_counts_a_block_once_that_a_drain_gave_to_its_owner_and_a_substitute() {
    let (mut cluster, _) = create_cluster_with_unconfirmed_joiner();
    assert!(run_drain(&mut cluster));
    cluster.run_for(2 * SUBSTITUTE_IDLE_TIME);
    assert_eq!(count_purged_blocks(&cluster), BLOCK_COUNT, "the purge counts copies");
}
