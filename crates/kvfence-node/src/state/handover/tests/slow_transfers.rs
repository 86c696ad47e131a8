//! A block whose transfer outlasts the timeout of its get and the sender's lease grant.

use kvfence_core::message::{Rejection, Reply};

use super::SECOND;
use super::cluster::{Cluster, LEASE_DURATION};
use super::safety::{RECEIVER, SENDER, start_pull};
use crate::state::handover::Exchange;

/// Delivers the first of two blocks in 16 s. The sender then drops the second one.
fn receive_slow_block() -> (Cluster, Exchange) {
    let (mut cluster, mut pull) = start_pull();
    cluster.put_block(SENDER, 1);
    cluster.poll_node(SENDER);
    cluster.run_request(RECEIVER, &mut pull);
    let get = pull.poll_request(cluster.now).unwrap();
    let mut replies = cluster.answer_request(&pull, get);
    replies.truncate(2);
    let payload = std::mem::take(&mut replies[1].1);
    cluster.deliver_replies(&mut pull, replies, None);
    for chunk in payload.chunks(payload.len() / 16) {
        cluster.now += SECOND;
        assert!(cluster.now < pull.deadline(), "the pull timed out while payload was arriving");
        let lease = Some(cluster.get_lease(RECEIVER));
        cluster.deliver_replies(&mut pull, vec![(Reply::Chunk, chunk.to_vec())], lease);
    }
    cluster.deliver_replies(&mut pull, vec![(Reply::Rejected(Rejection::Expired), Vec::new())], None);
    assert_eq!(cluster.count_blocks(RECEIVER), 0);
    (cluster, pull)
}

#[test]
fn slow_block_is_committed_after_a_probe() {
    let (mut cluster, mut pull) = receive_slow_block();
    let (probe, lease) = (pull.poll_request(cluster.now).unwrap(), Some(cluster.get_lease(RECEIVER)));
    pull.handle_reply(0, Reply::RingChanged);
    pull.finish_frame(&cluster.ring, lease, cluster.now);
    assert!(pull.poll_request(cluster.now).is_none());
    let replies = cluster.answer_request(&pull, probe);
    cluster.deliver_replies(&mut pull, replies, lease);
    assert_eq!(cluster.count_owned_blocks(), 1);
    cluster.run_exchange(RECEIVER, pull);
    cluster.run_for(SECOND);
    assert_eq!((cluster.count_owned_blocks(), cluster.counters.delivered_blocks.get()), (2, 2));
}

#[test]
fn slow_block_is_not_committed_after_a_purge_or_another_commit_of_its_key() {
    for (purged_index, is_stored_again) in [(RECEIVER, false), (SENDER, false), (SENDER, true)] {
        let (mut cluster, pull) = receive_slow_block();
        cluster.apply_purge(purged_index, 1, None);
        cluster.now += SECOND;
        if is_stored_again {
            (0..2).for_each(|number| cluster.put_block(SENDER, number));
        }
        cluster.run_exchange(RECEIVER, pull);
        assert_eq!(cluster.count_blocks(RECEIVER), 0);
    }
}

#[test]
fn slow_block_is_not_committed_without_an_unexpired_grant_from_the_probe() {
    for is_sender_fenced in [false, true] {
        let (mut cluster, mut pull) = receive_slow_block();
        let probe = pull.poll_request(cluster.now).unwrap();
        let mut replies = cluster.answer_request(&pull, probe);
        match is_sender_fenced {
            true => replies[0].0 = Reply::Rejected(Rejection::NoLease),
            false => cluster.now += LEASE_DURATION,
        }
        cluster.deliver_replies(&mut pull, replies, Some(cluster.get_lease(RECEIVER)));
        assert!(pull.is_finished() && cluster.count_blocks(RECEIVER) == 0);
    }
}
