//! Moves that another ring change, a concurrent put or a network fault interrupts. None may lose a block.

use kvfence_core::frame::FrameError;
use kvfence_core::message::{Rejection, Reply};
use kvfence_core::ring::MemberState::Transit;

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use super::drains::finish_drain;
use super::safety::{RECEIVER, SENDER, start_pull};
use crate::state::handover::{DrainEnd, Exchange};
use crate::test_support::create_key;

#[test]
fn receiver_with_an_older_ring_gives_no_receipt_until_it_has_read_the_senders() {
    let mut cluster = Cluster::with_blocks(1);
    let joiner = cluster.add_node();
    cluster.run_for(SECOND);
    cluster.nodes[0].is_cut_off = true;
    cluster.start_drain(joiner);
    cluster.run_for(4 * SECOND);
    assert!(!cluster.get_progress(joiner).is_drained);
    cluster.nodes[0].is_cut_off = false;
    assert_eq!(
        (finish_drain(&mut cluster, joiner).0, cluster.count_blocks(0)),
        (DrainEnd::Complete, BLOCK_COUNT)
    );
}

#[test]
fn sender_whose_offer_is_refused_for_a_ring_that_it_never_reads_offers_again() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.start_drain(SENDER);
    cluster.nodes[SENDER].is_cut_off = true;
    let joiners = [(); 2].map(|()| cluster.add_node());
    joiners.iter().for_each(|&joiner| cluster.write_state(joiner, Some(Transit)));
    joiners.iter().for_each(|&joiner| cluster.nodes[joiner].is_silent = true);
    cluster.run_for(3 * SECOND);
    assert!(!cluster.get_progress(SENDER).is_drained && cluster.count_blocks(RECEIVER) < BLOCK_COUNT);
    joiners.iter().for_each(|&joiner| cluster.remove_node(joiner));
    cluster.nodes[SENDER].is_cut_off = false;
    assert_eq!(finish_drain(&mut cluster, SENDER).0, DrainEnd::Complete);
    assert_eq!(cluster.count_blocks(RECEIVER), BLOCK_COUNT);
}

#[test]
fn receipt_of_a_lost_joiner_removes_no_block_that_its_next_owner_lacks() {
    let mut cluster = Cluster::with_blocks(1);
    let next_owner = cluster.add_node();
    cluster.nodes[next_owner].is_silent = true;
    let joiner = cluster.add_node();
    cluster.run_for(SECOND);
    assert!(cluster.count_blocks(joiner) > 0);
    cluster.remove_node(joiner);
    cluster.run_for(4 * SECOND);
    cluster.nodes[next_owner].is_silent = false;
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn receipt_for_an_offer_from_before_the_last_scan_has_no_effect() {
    let (mut cluster, mut pull) = start_pull();
    (0..2).for_each(|_| assert!(cluster.run_request(RECEIVER, &mut pull)));
    assert!(cluster.nodes[RECEIVER].store.evict_block(&cluster.namespace, &create_key(0)));
    cluster.now += SECOND / 10;
    cluster.start_drain(SENDER);
    cluster.poll_node(SENDER);
    assert!(cluster.run_request(RECEIVER, &mut pull));
    assert_eq!(
        (cluster.get_progress(SENDER).required_count, cluster.counters.delivered_blocks.get()),
        (1, 0)
    );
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
