//! One block's move, with an event between two of its steps.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::membership::{PurgePosition, PurgeScope};
use kvfence_core::message::Reply;

use super::cluster::{Cluster, LEASE_DURATION};
use crate::rebalance::Exchange;
use crate::rebalance::outgoing::GRACE_PERIOD;

pub const SENDER: usize = 0;
pub const RECEIVER: usize = 1;

/// Returns a cluster in which the sender drains one block, and the receiver's pull before its first request.
pub fn start_pull() -> (Cluster, Exchange) {
    let mut cluster = Cluster::new(2);
    cluster.put_block(SENDER, 0);
    cluster.now += Duration::from_secs(100);
    cluster.start_drain(SENDER);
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

/// Applies the first purge of a log.
fn apply_purge(cluster: &Cluster, index: usize, nonce: u64, model_version: Option<&str>) {
    let scope = PurgeScope { tenant: "acme".into(), model_version: model_version.map(Into::into) };
    cluster.nodes[index].rebalancer.apply_purge(PurgePosition { sequence: 1, nonce }, &scope, cluster.now);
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
    assert!(!is_moved_despite(|cluster, _| apply_purge(cluster, RECEIVER, 1, None)));
    assert!(is_moved_despite(|cluster, _| apply_purge(cluster, RECEIVER, 1, Some("other"))));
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
        let (cluster, mut pull) = start_pull();
        sender_nonce.inspect(|&nonce| apply_purge(&cluster, SENDER, nonce, Some("other")));
        receiver_purge
            .inspect(|&(nonce, model_version)| apply_purge(&cluster, RECEIVER, nonce, model_version));
        while cluster.run_request(RECEIVER, &mut pull) {}
        assert_eq!(cluster.count_blocks(RECEIVER), expected_count, "{sender_nonce:?}, {receiver_purge:?}");
    }
}

#[test]
fn age_includes_the_time_that_the_offer_was_on_its_way() {
    let (mut cluster, mut pull) = start_pull();
    let list = pull.poll_request(cluster.now).unwrap();
    let replies = cluster.answer_request(&pull, list);
    cluster.now += Duration::from_secs(20);
    cluster.deliver_replies(&mut pull, replies, None);
    cluster.run_request(RECEIVER, &mut pull);
    let store = &cluster.nodes[RECEIVER].store;
    let (_, metadata) = store.export_block(store.list_blocks(|_| true)[0], cluster.now).unwrap();
    assert_eq!(metadata.age, Duration::from_secs(120));
}

#[test]
fn offer_does_not_describe_a_later_commit_of_its_key() {
    let (cluster, mut pull) = start_pull();
    cluster.run_request(RECEIVER, &mut pull);
    let store = &cluster.nodes[SENDER].store;
    assert!(store.remove_block(store.list_blocks(|_| true)[0]));
    cluster.put_block(SENDER, 0);
    cluster.run_request(RECEIVER, &mut pull);
    assert_eq!(cluster.count_blocks(RECEIVER), 0);
}

#[test]
fn drain_does_not_count_a_declined_block_as_lost_once_it_is_purged() {
    let (mut cluster, pull) = start_pull();
    cluster.now += GRACE_PERIOD;
    apply_purge(&cluster, RECEIVER, 1, None);
    cluster.run_exchange(RECEIVER, pull);
    cluster.run_for(GRACE_PERIOD / 2);
    let count_declined_blocks = || cluster.nodes[SENDER].rebalancer.count_declined_blocks(cluster.now);
    assert_eq!((count_declined_blocks(), cluster.get_progress(SENDER).is_drained), (1, false));
    apply_purge(&cluster, SENDER, 1, None);
    assert_eq!((count_declined_blocks(), cluster.counters.declined_blocks.get()), (0, 1));
}
