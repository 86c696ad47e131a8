//! Rebalancers of several nodes on one clock, connected by function calls.

mod cluster;
mod interruptions;
mod reachability;
mod reservation_limits;
mod run_layouts;
mod safety;
mod slow_transfers;
mod substitutes;

use std::time::Duration;

use cluster::{BLOCK_COUNT, Cluster};

use super::incoming::{FILL_TIMEOUT, MAX_RUNNING_PULLS, SAMPLE_COUNT};
use super::outgoing::{GRACE_PERIOD, SUBSTITUTE_IDLE_TIME};

const SECOND: Duration = Duration::from_secs(1);
/// A member that the joiner of a ring of `SAMPLE_COUNT + 2` members does not ask first.
const UNSAMPLED_INDEX: usize = 3;

#[test]
fn join_moves_the_new_members_blocks_and_removes_them_after_the_grace_period() {
    let mut cluster = Cluster::with_blocks(3);
    let joiner = cluster.add_node();
    assert!(cluster.get_progress(joiner).is_filling);
    cluster.run_for(SECOND);
    assert!(!cluster.get_progress(joiner).is_filling);
    let moved_count = cluster.count_blocks(joiner);
    assert!(moved_count > BLOCK_COUNT / 8, "{moved_count}");
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
    assert_eq!(cluster.count_copies(), BLOCK_COUNT + moved_count);
    cluster.run_for(GRACE_PERIOD);
    assert_eq!((cluster.count_owned_blocks(), cluster.count_copies()), (BLOCK_COUNT, BLOCK_COUNT));
}

#[test]
fn stable_ring_starts_no_exchange() {
    let mut cluster = Cluster::with_blocks(3);
    let exchange_count = cluster.exchange_count;
    cluster.run_for(2 * SUBSTITUTE_IDLE_TIME);
    assert_eq!(cluster.exchange_count, exchange_count);
}

#[test]
fn joiner_runs_a_bounded_number_of_pulls() {
    let mut cluster = Cluster::with_blocks(6);
    let joiner = cluster.add_node();
    let exchanges = cluster.poll_node(joiner);
    assert_eq!((exchanges.len(), cluster.poll_node(joiner).len()), (MAX_RUNNING_PULLS, 0));
}

#[test]
fn cold_start_takes_a_bounded_number_of_exchanges_for_each_node() {
    let node_count = 30;
    // An exchange is repeated if the other node has yet to see the ring.
    assert!(Cluster::new(node_count).exchange_count <= 2 * SAMPLE_COUNT * node_count);
}

#[test]
fn joiner_of_a_large_ring_waits_for_members_outside_its_sample() {
    let mut cluster = Cluster::with_blocks(SAMPLE_COUNT + 2);
    cluster.nodes[UNSAMPLED_INDEX].is_silent = true;
    let joiner = cluster.add_node();
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_progress(joiner).is_filling);
    cluster.nodes[UNSAMPLED_INDEX].is_silent = false;
    cluster.run_for(5 * SECOND);
    assert!(!cluster.get_progress(joiner).is_filling && cluster.count_owned_blocks() == BLOCK_COUNT);
}

#[test]
fn each_joiner_of_a_large_scale_up_waits_for_the_old_members() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.nodes.iter_mut().for_each(|node| node.is_silent = true);
    let joiners = Vec::from_iter((0..22).map(|_| cluster.add_node()));
    cluster.run_for(5 * SECOND);
    for &joiner in &joiners {
        assert!(cluster.get_progress(joiner).is_filling, "joiner {joiner} is ready without its blocks");
    }
    cluster.nodes.iter_mut().for_each(|node| node.is_silent = false);
    cluster.run_for(10 * SECOND);
    assert!(joiners.iter().all(|&joiner| !cluster.get_progress(joiner).is_filling));
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
#[should_panic(expected = "known issue")]
fn joiner_waits_for_an_unsampled_member_that_has_all_its_blocks() {
    let mut cluster = Cluster::new(SAMPLE_COUNT + 2);
    let numbers = (0..BLOCK_COUNT as u64).filter(|&number| cluster.find_owner(number) == UNSAMPLED_INDEX);
    numbers.for_each(|number| cluster.put_block(UNSAMPLED_INDEX, number));
    cluster.nodes[UNSAMPLED_INDEX].is_silent = true;
    let joiner = cluster.add_node();
    cluster.run_for(5 * SECOND);
    let was_filling = cluster.get_progress(joiner).is_filling;
    cluster.nodes[UNSAMPLED_INDEX].is_silent = false;
    cluster.run_for(5 * SECOND);
    assert!(cluster.count_blocks(joiner) > 0);
    assert!(was_filling, "known issue: a sample without blocks ends the fill");
}

#[test]
fn silent_member_delays_readiness_until_the_timeout() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.nodes[0].is_silent = true;
    let joiner = cluster.add_node();
    cluster.run_for(FILL_TIMEOUT - SECOND);
    assert!(cluster.get_progress(joiner).is_filling && cluster.count_blocks(joiner) > 0);
    cluster.run_for(2 * SECOND);
    assert!(!cluster.get_progress(joiner).is_filling);
    cluster.nodes[0].is_silent = false;
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn draining_node_moves_all_blocks_and_later_commits_and_keeps_its_copies() {
    let mut cluster = Cluster::with_blocks(3);
    let block_count = cluster.count_blocks(0);
    cluster.start_drain(0);
    cluster.run_for(SECOND);
    cluster.put_block(0, BLOCK_COUNT as u64);
    cluster.run_for(GRACE_PERIOD - SECOND / 2);
    assert!(!cluster.get_progress(0).is_drained, "the last block has not had its grace period");
    cluster.run_for(SECOND);
    assert!(cluster.get_progress(0).is_drained);
    assert_eq!(cluster.count_blocks(1) + cluster.count_blocks(2), BLOCK_COUNT + 1);
    assert_eq!((cluster.count_owned_blocks(), cluster.count_blocks(0)), (BLOCK_COUNT, block_count + 1));
}

#[test]
fn client_that_keeps_storing_on_a_draining_node_does_not_keep_it_in_the_ring() {
    let mut cluster = Cluster::new(2);
    cluster.start_drain(0);
    for number in 0..10 {
        cluster.put_block(0, number);
        cluster.run_for(SECOND);
    }
    assert!(cluster.get_progress(0).is_drained && cluster.count_blocks(1) == 10);
}

#[test]
fn blocks_of_a_receiver_that_starts_to_drain_go_to_the_remaining_member() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.nodes[1].is_silent = true;
    cluster.start_drain(0);
    cluster.run_for(2 * GRACE_PERIOD);
    assert!(!cluster.get_progress(0).is_drained);
    cluster.nodes[1].is_silent = false;
    cluster.start_drain(1);
    cluster.run_for(2 * GRACE_PERIOD);
    assert!(cluster.get_progress(0).is_drained && cluster.get_progress(1).is_drained);
    assert_eq!(cluster.count_blocks(2), BLOCK_COUNT);
}

#[test]
fn cluster_in_which_all_members_drain_waits_for_a_joiner_only_if_it_has_blocks() {
    for (mut cluster, delay) in [(Cluster::new(3), Duration::ZERO), (Cluster::with_blocks(3), 3 * SECOND)] {
        (0..3).for_each(|index| cluster.start_drain(index));
        assert!((0..3).all(|index| cluster.poll_node(index).is_empty()));
        assert!((0..3).all(|index| cluster.get_progress(index).is_drained == delay.is_zero()));
        cluster.now += delay;
        assert!(
            (0..3).all(|index| cluster.poll_node(index).is_empty() && cluster.get_progress(index).is_drained)
        );
    }
}

#[test]
fn node_that_registers_just_after_all_members_began_to_drain_gets_their_blocks() {
    for member_count in [1, 3] {
        let mut cluster = Cluster::with_blocks(member_count);
        (0..member_count).for_each(|index| cluster.start_drain(index));
        let join_time = cluster.now + SECOND * 5 / 2;
        while !(0..member_count).any(|index| cluster.get_progress(index).is_drained) {
            assert!(cluster.now < join_time + 5 * SECOND, "no drain has ended");
            if cluster.now == join_time {
                cluster.add_node();
            }
            cluster.run_for(super::POLL_INTERVAL);
        }
        assert!(cluster.now > join_time, "a drain ended before the join");
        assert_eq!(cluster.count_blocks(member_count), BLOCK_COUNT);
    }
}

#[test]
fn member_without_moves_delays_neither_a_drain_nor_readiness() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.nodes[1].is_earlier_release = true;
    let joiner = cluster.add_node();
    cluster.start_drain(0);
    cluster.run_for(GRACE_PERIOD + SECOND);
    assert!(cluster.get_progress(0).is_drained && !cluster.get_progress(joiner).is_filling);
    assert!(cluster.counters.declined_blocks.get() > 0);
}

#[test]
fn first_offer_has_the_most_valuable_runs_and_keeps_each_together() {
    let mut cluster = Cluster::new(2);
    let runs: Vec<_> = (0..40).map(|index| cluster.put_run(0, 8 * index..8 * index + 8)).collect();
    (0..5).for_each(|_| cluster.record_reads(0, &runs[17]));
    cluster.start_drain(0);
    cluster.run_exchange(0, cluster.poll_node(0).remove(0));
    let offer = cluster.nodes[0].rebalancer.create_offer(cluster.get_epoch(1), None, cluster.now).unwrap();
    let keys: Vec<_> = offer.blocks.iter().map(|block| block.key).collect();
    assert!(keys.chunks(8).all(|chunk| runs.iter().any(|run| run == chunk)));
    let is_offered = |index: usize| keys.contains(&runs[index][0]);
    assert_eq!(([16, 17, 18, 39].map(is_offered), offer.pending_count), ([false, true, false, true], 320));
}

#[test]
fn substitute_copies_blocks_to_their_owner_once_clients_store_no_more_on_it() {
    let mut cluster = Cluster::new(2);
    let numbers: Vec<_> = (0..).filter(|&number| cluster.find_owner(number) == 1).take(3).collect();
    for &number in &numbers {
        cluster.put_block(0, number);
        cluster.run_for(SUBSTITUTE_IDLE_TIME - SECOND);
        assert_eq!(cluster.count_blocks(1), 0);
    }
    cluster.run_for(2 * GRACE_PERIOD);
    assert_eq!((cluster.count_blocks(0), cluster.count_blocks(1)), (3, 3));
}

#[test]
fn copies_of_a_lost_members_blocks_go_to_their_next_owner() {
    let mut cluster = Cluster::new(3);
    cluster.run_for(SUBSTITUTE_IDLE_TIME);
    let numbers: Vec<_> = (0..).filter(|&number| cluster.find_owner(number) == 2).take(40).collect();
    numbers.iter().for_each(|&number| cluster.put_block(0, number));
    cluster.run_for(2 * SUBSTITUTE_IDLE_TIME);
    cluster.remove_last_node();
    cluster.run_for(2 * GRACE_PERIOD);
    let expected = numbers.iter().filter(|&&number| cluster.find_owner(number) == 1).count();
    assert!(expected > 0);
    assert_eq!((cluster.count_blocks(0), cluster.count_blocks(1)), (numbers.len(), expected));
}

#[test]
fn join_of_another_member_leaves_a_substitutes_blocks_in_place() {
    let mut cluster = Cluster::new(2);
    (0..100).for_each(|number| cluster.put_block(0, number));
    let joiner = cluster.add_node();
    cluster.run_for(2 * GRACE_PERIOD);
    assert_eq!((cluster.count_blocks(0), cluster.count_blocks(1)), (100 - cluster.count_blocks(joiner), 0));
}

#[test]
fn moved_block_stays_if_its_receiver_is_removed_in_the_grace_period() {
    let mut cluster = Cluster::with_blocks(2);
    let joiner = cluster.add_node();
    cluster.run_for(SECOND);
    assert!(cluster.count_blocks(joiner) > 0);
    cluster.remove_last_node();
    cluster.run_for(2 * GRACE_PERIOD);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}
