//! Moves that another ring change, a concurrent put or a network fault interrupts. None may lose a block.

use kvfence_core::frame::FrameError;
use kvfence_core::membership::PurgePosition;
use kvfence_core::message::{Rejection, Reply};

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use super::safety::{RECEIVER, SENDER, start_pull};
use crate::rebalance::incoming::FILL_TIMEOUT;
use crate::rebalance::outgoing::{GRACE_PERIOD, SUBSTITUTE_IDLE_TIME};
use crate::rebalance::{Drain, DrainEnd, Exchange, Progress};
use crate::store::AgeReport;
use crate::test_support::{create_key, create_purge_scope};

#[test]
fn previous_owner_with_an_old_ring_keeps_the_copies_that_it_confirms_to_a_draining_joiner() {
    let mut cluster = Cluster::with_blocks(1);
    let joiner = cluster.add_node();
    cluster.run_for(SECOND);
    cluster.nodes[0].stale_ring = Some(cluster.ring.clone());
    cluster.start_drain(joiner);
    cluster.run_for(2 * GRACE_PERIOD);
    assert!(cluster.get_progress(joiner).is_drained);
    assert_eq!(cluster.count_blocks(0), BLOCK_COUNT);
}

#[test]
fn receipt_of_a_lost_joiner_removes_no_block_that_its_next_owner_lacks() {
    let mut cluster = Cluster::with_blocks(1);
    let next_owner = cluster.add_node();
    cluster.nodes[next_owner].is_silent = true;
    cluster.add_node();
    cluster.run_for(SECOND);
    cluster.remove_last_node();
    cluster.run_for(2 * GRACE_PERIOD);
    cluster.nodes[next_owner].is_silent = false;
    cluster.run_for(2 * GRACE_PERIOD);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn unreachable_joiner_takes_no_block() {
    let mut cluster = Cluster::with_blocks(2);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].is_unreachable = true;
    cluster.run_for(10 * SECOND);
    cluster.remove_last_node();
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn substitutes_copies_go_to_the_next_owner_if_their_owner_drains() {
    let mut cluster = Cluster::new(3);
    (0..BLOCK_COUNT as u64).for_each(|number| cluster.put_block(cluster.find_owner(number) % 2, number));
    cluster.run_for(SECOND);
    cluster.start_drain(2);
    cluster.run_for(2 * GRACE_PERIOD);
    cluster.remove_last_node();
    cluster.run_for(2 * SUBSTITUTE_IDLE_TIME);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn announcement_is_repeated_after_a_damaged_frame() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.start_drain(SENDER);
    let mut announcement = cluster.poll_node(SENDER).remove(0);
    announcement.poll_request(cluster.now);
    let cause = FrameError::ChecksumMismatch("message").to_string();
    announcement.handle_reply(0, Reply::Rejected(Rejection::Invalid(cause)));
    announcement.finish(cluster.now);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_blocks(RECEIVER), BLOCK_COUNT);
}

/// Runs `pull` to its end, with one flipped bit in the payload of its first get.
fn run_damaged_pull(cluster: &Cluster, mut pull: Exchange) {
    cluster.run_request(RECEIVER, &mut pull);
    let get = pull.poll_request(cluster.now).unwrap();
    let mut replies = cluster.answer_request(&pull, get);
    replies[1].1[0] ^= 1;
    cluster.deliver_replies(&mut pull, replies, Some(cluster.get_lease(RECEIVER)));
    cluster.run_exchange(RECEIVER, pull);
}

#[test]
fn block_is_read_again_after_a_damaged_payload() {
    let (mut cluster, pull) = start_pull();
    run_damaged_pull(&cluster, pull);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_blocks(RECEIVER), 1);
}

#[test]
fn block_that_is_damaged_twice_is_declined() {
    let (mut cluster, pull) = start_pull();
    run_damaged_pull(&cluster, pull);
    cluster.now += 2 * SECOND;
    run_damaged_pull(&cluster, cluster.poll_node(RECEIVER).remove(0));
    assert_eq!((cluster.counters.declined_blocks.get(), cluster.get_progress(SENDER).outgoing_count), (1, 0));
}

#[test]
fn block_moves_after_a_put_of_its_key_on_the_receiver_is_aborted() {
    let (mut cluster, pull) = start_pull();
    let put = cluster.nodes[RECEIVER].store.reserve(&cluster.namespace, &create_key(0), cluster.now).unwrap();
    cluster.run_exchange(RECEIVER, pull);
    drop(put);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_blocks(RECEIVER), 1);
}

#[test]
fn drain_waits_for_a_new_lease_until_its_timeout_or_the_end_of_the_epoch() {
    let (cluster, _) = start_pull();
    let (drain, progress) = (Drain::new(45 * SECOND, 6 * SECOND, cluster.now), cluster.get_progress(SENDER));
    let find_end =
        |progress, seconds| drain.find_end(None, &cluster.ring, progress, cluster.now + SECOND * seconds);
    assert_eq!([find_end(progress, 44), find_end(progress, 45)], [None, Some(DrainEnd::NoLease)]);
    assert_eq!(find_end(Progress::default(), 1), Some(DrainEnd::NoLease));
}

#[test]
fn drain_waits_for_its_weight_of_zero_until_its_timeout() {
    let cluster = Cluster::with_blocks(2);
    let (drain, progress) = (Drain::new(45 * SECOND, 6 * SECOND, cluster.now), cluster.get_progress(SENDER));
    for (grant, expected_end) in
        [(None, DrainEnd::NoLease), (cluster.get_lease(SENDER).check(cluster.now), DrainEnd::NotMarked)]
    {
        let find_end =
            |seconds| drain.find_end(grant, &cluster.ring, progress, cluster.now + SECOND * seconds);
        assert_eq!([find_end(44), find_end(45)], [None, Some(expected_end)]);
    }
}

#[test]
fn unreachable_joiner_is_not_filled_until_a_member_reaches_it() {
    for mut cluster in [Cluster::new(2), Cluster::with_blocks(2)] {
        let joiner = cluster.add_node();
        cluster.nodes[joiner].is_unreachable = true;
        cluster.run_for(FILL_TIMEOUT + SECOND);
        assert!(cluster.get_progress(joiner).is_filling);
        cluster.nodes[joiner].is_unreachable = false;
        cluster.run_for(2 * SECOND);
        assert!(!cluster.get_progress(joiner).is_filling);
    }
}

#[test]
fn purge_counts_each_moved_block_once() {
    let changes: [fn(&mut Cluster); 4] = [
        |cluster| cluster.start_drain(0),
        |cluster| _ = cluster.add_node(),
        |cluster| {
            let joiner = cluster.add_node();
            cluster.run_for(SECOND);
            cluster.start_drain(joiner);
        },
        |cluster| {
            cluster.add_node();
            cluster.run_for(SECOND);
            cluster.remove_last_node();
            cluster.run_for(GRACE_PERIOD);
        },
    ];
    for change in changes {
        let mut cluster = Cluster::with_blocks(2);
        change(&mut cluster);
        cluster.run_for(SECOND);
        assert_eq!(count_purged_blocks(&cluster), BLOCK_COUNT);
    }
}

#[test]
fn joiner_that_only_a_client_and_an_address_check_have_reached_gets_all_its_blocks() {
    let mut cluster = Cluster::with_blocks(2);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].is_unreachable = true;
    cluster.nodes[joiner].rebalancer.record_client_contact();
    let incarnation = cluster.get_epoch(joiner).incarnation;
    for (checked_incarnation, is_filled) in [(incarnation + 1, false), (incarnation, true)] {
        cluster.nodes[joiner].rebalancer.record_address_check(checked_incarnation);
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.get_progress(joiner).is_filling, !is_filled);
        assert_eq!(cluster.count_owned_blocks() == BLOCK_COUNT, is_filled);
    }
}

/// Returns a cluster, and its joiner that no announcement and no client has reached.
fn start_join_with_only_an_address_check() -> (Cluster, usize) {
    let mut cluster = Cluster::with_blocks(2);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].is_unreachable = true;
    cluster.run_for(2 * SECOND);
    cluster.nodes[joiner].rebalancer.record_address_check(cluster.get_epoch(joiner).incarnation);
    (cluster, joiner)
}

#[test]
fn joiner_that_only_an_address_check_has_reached_gets_all_its_blocks_at_its_first_client() {
    for idle_time in [2 * SECOND, 10 * FILL_TIMEOUT] {
        let (mut cluster, joiner) = start_join_with_only_an_address_check();
        cluster.run_for(idle_time);
        assert!(cluster.get_progress(joiner).is_filling);
        assert_eq!((cluster.count_blocks(joiner), cluster.count_copies()), (0, BLOCK_COUNT));
        cluster.nodes[joiner].rebalancer.record_client_contact();
        cluster.run_for(2 * SECOND);
        assert!(!cluster.get_progress(joiner).is_filling);
        assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT, "idle_time is {idle_time:?}");
    }
}

#[test]
fn joiner_that_only_an_address_check_has_reached_gets_all_blocks_of_draining_members() {
    let (mut cluster, joiner) = start_join_with_only_an_address_check();
    (0..joiner).for_each(|index| cluster.start_drain(index));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.count_blocks(joiner), BLOCK_COUNT);
}

/// The offer has the earlier age, and the receiver has no reservation yet.
#[test]
fn age_report_between_an_offer_and_its_get_covers_the_moved_block() {
    let (cluster, mut pull) = start_pull();
    cluster.run_request(RECEIVER, &mut pull);
    let (namespace, age) = (cluster.namespace.clone(), 1000 * SECOND);
    let report = AgeReport { namespace, blocks: vec![(create_key(0), age)], measured_at: cluster.now };
    cluster.nodes.iter().for_each(|node| node.store.raise_ages(&report, std::time::Duration::ZERO));
    cluster.run_exchange(RECEIVER, pull);
    let store = &cluster.nodes[RECEIVER].store;
    let (_, metadata) = store.export_block(store.list_blocks(|_| true)[0], cluster.now).unwrap();
    assert_eq!(metadata.age, age, "the moved block keeps its age");
}

#[test]
fn member_that_leaves_after_an_empty_drain_causes_no_failed_exchange() {
    let mut cluster = Cluster::new(2);
    cluster.start_drain(SENDER);
    cluster.run_for(GRACE_PERIOD);
    cluster.nodes[SENDER].is_silent = true;
    cluster.run_for(6 * SECOND);
    assert_eq!(cluster.counters.failed_exchanges.get(), 0);
}

#[test]
fn drain_reaches_a_receiver_that_it_cannot_connect_to() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.nodes[RECEIVER].is_unreachable = true;
    cluster.start_drain(SENDER);
    cluster.run_for(45 * SECOND);
    assert_eq!(cluster.count_blocks(RECEIVER), BLOCK_COUNT, "the blocks have not moved");
}

pub(super) fn count_purged_blocks(cluster: &Cluster) -> usize {
    let (position, scope) = (PurgePosition { sequence: 1, nonce: 1 }, create_purge_scope("acme"));
    cluster.nodes.iter().map(|node| node.rebalancer.apply_purge(position, &scope, cluster.now)).sum()
}

#[test]
fn purge_counts_a_substitutes_copy_once() {
    let changes: [fn(&mut Cluster); 3] =
        [|_| (), Cluster::remove_last_node, |cluster| cluster.start_drain(2)];
    for change in changes {
        let mut cluster = Cluster::new(3);
        (0..BLOCK_COUNT as u64).for_each(|number| cluster.put_block(0, number));
        cluster.run_for(2 * SUBSTITUTE_IDLE_TIME);
        change(&mut cluster);
        cluster.run_for(SECOND);
        assert_eq!(count_purged_blocks(&cluster), BLOCK_COUNT);
    }
}

#[test]
fn purge_counts_each_block_once_after_overlapping_joins() {
    for interval in [1, 2, 6, 15].map(|tenths| SECOND / 10 * tenths) {
        for delay in [SECOND, 10 * SECOND] {
            let mut cluster = Cluster::with_blocks(2);
            for _ in 0..3 {
                cluster.nodes[0].stale_ring = Some(cluster.ring.clone());
                cluster.add_node();
                cluster.run_for(interval);
            }
            cluster.nodes[0].stale_ring = None;
            cluster.run_for(delay);
            assert_eq!(count_purged_blocks(&cluster), BLOCK_COUNT, "{interval:?}, {delay:?}");
        }
    }
}

/// A known issue: neither node knows of the other's copy before the substitute offers it.
#[test]
#[should_panic(expected = "the purge counts copies")]
fn purge_counts_a_duplicate_once_before_its_substitute_offers_it() {
    let mut cluster = Cluster::new(2);
    (0..2).for_each(|index| cluster.put_block(index, 0));
    cluster.run_for(SUBSTITUTE_IDLE_TIME / 2);
    assert_eq!(count_purged_blocks(&cluster), 1, "the purge counts copies");
}
