//! One block's move, with an event between two of its steps.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::membership::{PurgeHistory, PurgePosition};
use kvfence_core::message::Reply;
use kvfence_core::ring::MemberState;

use super::cluster::{Cluster, LEASE_DURATION};
use crate::state::handover::Exchange;
use crate::test_support::{create_key, create_purge_scope};

pub const SENDER: usize = 0;
pub const RECEIVER: usize = 1;

/// Returns a cluster in which the sender has one block as a substitute, and the receiver's pull before its first request.
pub fn start_pull() -> (Cluster, Exchange) {
    let mut cluster = Cluster::new(2);
    // The receiver is then the first target of all blocks that a test uses, and the sender is the second.
    Arc::make_mut(&mut cluster.ring).members[RECEIVER].weight = u32::MAX;
    for state in [MemberState::Standby, MemberState::Active] {
        cluster.write_state(RECEIVER, Some(state));
        cluster.read_rings();
    }
    cluster.put_block(SENDER, 0);
    cluster.now += Duration::from_secs(100);
    cluster.run_exchange(SENDER, cluster.poll_node(SENDER).remove(0));
    let pull = cluster.poll_node(RECEIVER).remove(0);
    (cluster, pull)
}

/// Calls `interfere` while the block is on its way, and returns whether the receiver has it afterwards.
fn is_moved_despite(interfere: impl FnOnce(&mut Cluster, &mut Vec<(Reply, Vec<u8>)>)) -> bool {
    let (mut cluster, mut pull) = start_pull();
    cluster.run_request(RECEIVER, &mut pull);
    let get = pull.poll_request(cluster.now).unwrap();
    let mut replies = cluster.answer_request(&pull, get);
    interfere(&mut cluster, &mut replies);
    cluster.deliver_replies(&mut pull, replies, Some(cluster.get_lease(RECEIVER)));
    cluster.count_blocks(RECEIVER) == 1
}

#[test]
fn block_must_pass_the_final_check_within_the_senders_lease() {
    // The last twelfth covers a sender whose clock is faster than the receiver's.
    let limit = LEASE_DURATION - LEASE_DURATION / 12;
    assert!(is_moved_despite(|cluster, _| cluster.now += limit - Duration::from_millis(1)));
    assert!(!is_moved_despite(|cluster, _| cluster.now += limit));
    assert!(!is_moved_despite(|cluster, _| _ = Arc::make_mut(&mut cluster.ring).members.remove(SENDER)));
}

#[test]
fn fenced_receiver_commits_no_block() {
    let (cluster, mut pull) = start_pull();
    cluster.run_request(RECEIVER, &mut pull);
    let get = pull.poll_request(cluster.now).unwrap();
    let replies = cluster.answer_request(&pull, get);
    cluster.deliver_replies(&mut pull, replies, None);
    assert_eq!(cluster.count_blocks(RECEIVER), 0);
}

#[test]
fn block_must_match_the_writers_checksum() {
    assert!(!is_moved_despite(|_, replies| replies[1].1[100] ^= 1));
}

#[test]
fn purge_during_the_transfer_covers_the_block() {
    assert!(!is_moved_despite(|cluster, _| _ = cluster.apply_purge(RECEIVER, 1, None)));
    assert!(is_moved_despite(|cluster, _| _ = cluster.apply_purge(RECEIVER, 1, Some("other"))));
}

#[test]
fn receiver_refuses_a_block_whose_sender_may_have_missed_a_purge() {
    for (sender_nonce, receiver_purge, expected_count) in [
        (None, Some((1, None)), 0),
        (None, Some((1, Some("v1"))), 0),
        (None, Some((1, Some("other"))), 1),
        (Some(1), Some((1, Some("other"))), 1),
        // The sender's purge is from before a restore of the membership store, or not yet known to be otherwise.
        (Some(2), Some((1, None)), 0),
        (Some(2), None, 0),
    ] {
        let (mut cluster, mut pull) = start_pull();
        sender_nonce.inspect(|&nonce| _ = cluster.apply_purge(SENDER, nonce, Some("other")));
        receiver_purge
            .inspect(|&(nonce, model_version)| _ = cluster.apply_purge(RECEIVER, nonce, model_version));
        while cluster.run_request(RECEIVER, &mut pull) {}
        assert_eq!(cluster.count_blocks(RECEIVER), expected_count, "{sender_nonce:?}, {receiver_purge:?}");
    }
}

/// Both nodes have applied a complete purge of the block's scope before its store. Each then applies one more at most.
#[test]
fn overdue_drain_passes_a_waiting_purge_only_with_blocks_that_no_purge_covers() {
    for (sender_purge, receiver_purge, expected_counts) in [
        (Some((2, Some("other"))), None, (1, 0)),
        // The block is from after the purge, and a receiver that has applied it must take the block.
        (Some((2, None)), Some((2, None)), (1, 0)),
        (Some((2, None)), None, (0, 1)),
        // The receiver's purge is from another history of the membership store.
        (Some((2, Some("other"))), Some((3, None)), (0, 0)),
        (None, Some((2, None)), (0, 0)),
    ] {
        let (mut cluster, pull) = start_pull();
        for (index, purge) in [(SENDER, sender_purge), (RECEIVER, receiver_purge)] {
            cluster.apply_purge(index, 1, None);
            cluster.complete_purges(index);
            purge.inspect(|&(nonce, model_version)| _ = cluster.apply_purge(index, nonce, model_version));
        }
        cluster.put_block(SENDER, 0);
        cluster.nodes[SENDER].handover.set_drain_overdue(None);
        cluster.poll_node(SENDER);
        cluster.run_exchange(RECEIVER, pull);
        let counts = (cluster.count_blocks(RECEIVER), cluster.get_progress(SENDER).outgoing_count);
        assert_eq!(counts, expected_counts, "{sender_purge:?}, {receiver_purge:?}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn overdue_drain_moves_a_block_from_after_a_waiting_purge_of_its_scope() {
    let (mut cluster, pull) = start_pull();
    cluster.apply_purge(SENDER, 1, None);
    cluster.put_block(SENDER, 0);
    cluster.nodes[SENDER].handover.set_drain_overdue(None);
    cluster.poll_node(SENDER);
    cluster.run_exchange(RECEIVER, pull);
    assert_eq!(
        cluster.count_blocks(RECEIVER),
        1,
        "known issue: the offer waits until the receiver has the purge"
    );
}

#[test]
fn age_includes_the_time_that_the_offer_was_on_its_way() {
    let (mut cluster, mut pull) = start_pull();
    let list = pull.poll_request(cluster.now).unwrap();
    let replies = cluster.answer_request(&pull, list);
    cluster.now += Duration::from_secs(20);
    cluster.deliver_replies(&mut pull, replies, None);
    cluster.run_request(RECEIVER, &mut pull);
    assert_eq!(cluster.find_age(RECEIVER, 0), Some(Duration::from_secs(120)));
}

#[test]
fn offer_does_not_describe_a_later_commit_of_its_key() {
    let (cluster, mut pull) = start_pull();
    cluster.run_request(RECEIVER, &mut pull);
    assert!(cluster.nodes[SENDER].store.evict_block(&cluster.namespace, &create_key(0)));
    cluster.put_block(SENDER, 0);
    cluster.run_request(RECEIVER, &mut pull);
    assert_eq!(cluster.count_blocks(RECEIVER), 0);
}

#[test]
fn block_that_the_receiver_has_purged_first_does_not_count_as_lost() {
    let (mut cluster, pull) = start_pull();
    cluster.apply_purge(RECEIVER, 1, None);
    cluster.run_exchange(RECEIVER, pull);
    let lost_count = cluster.nodes[SENDER].handover.count_lost_blocks(cluster.now);
    assert_eq!((lost_count, cluster.counters.declined_blocks.get()), (0, 1));
}

#[test]
fn receiver_waits_until_it_has_applied_a_purge_that_is_in_its_history() {
    let (mut cluster, pull) = start_pull();
    cluster.apply_purge(SENDER, 1, Some("other"));
    let mut history = PurgeHistory::default();
    history.append_purge(PurgePosition { sequence: 1, nonce: 1 }, create_purge_scope("acme"), cluster.now);
    cluster.nodes[RECEIVER].store.set_purge_history(Arc::new(history));
    cluster.run_exchange(RECEIVER, pull);
    assert_eq!((cluster.count_blocks(RECEIVER), cluster.get_progress(SENDER).outgoing_count), (0, 1));
}
