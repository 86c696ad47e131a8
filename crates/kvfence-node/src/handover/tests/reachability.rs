//! The evidence that a joiner needs before it takes blocks and reports ready.

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use crate::rebalance::HandshakeFailure::{self, ExpiredCertificate, PeerUnavailable, SecurityMismatch};
use crate::rebalance::POLL_INTERVAL;
use crate::rebalance::incoming::{FILL_TIMEOUT, SAMPLE_COUNT};

#[test]
fn joiner_needs_a_client_or_half_of_the_members() {
    for (blocked_indexes, is_filled) in [(0..3, false), (1..4, false), (0..2, true), (2..4, true)] {
        let mut cluster = Cluster::with_blocks(4);
        let joiner = cluster.add_node();
        cluster.nodes[joiner].blocked_indexes = blocked_indexes;
        cluster.run_for(FILL_TIMEOUT + SECOND);
        assert_eq!(cluster.get_progress(joiner).is_filling, !is_filled);
        assert_eq!(cluster.count_blocks(joiner) > 0, is_filled);
        assert_eq!(cluster.count_owned_blocks() == BLOCK_COUNT, is_filled);
        cluster.nodes[joiner].rebalancer.record_client_contact();
        cluster.run_for(2 * SECOND);
        assert!(!cluster.get_progress(joiner).is_filling && cluster.count_owned_blocks() == BLOCK_COUNT);
    }
}

#[test]
fn members_that_refuse_the_handshake_do_not_count_against_a_joiner() {
    let mut cluster = Cluster::with_blocks(3);
    for node in &mut cluster.nodes[..2] {
        (node.is_silent, node.handshake_failure) = (true, Some(PeerUnavailable));
    }
    let joiner = cluster.add_node();
    cluster.run_for(FILL_TIMEOUT + SECOND);
    assert!(!cluster.get_progress(joiner).is_filling && cluster.count_blocks(joiner) > 0);
}

/// Adds a node that a client reaches, and whose connections to the first `member_count` members fail with `cause`.
fn add_joiner_with_failing_connections(
    cluster: &mut Cluster,
    member_count: usize,
    cause: Option<HandshakeFailure>,
) -> usize {
    let joiner = cluster.add_node();
    for node in &mut cluster.nodes[..member_count] {
        (node.blocked_indexes, node.handshake_failure) = (joiner..joiner + 1, cause);
    }
    cluster.nodes[joiner].rebalancer.record_client_contact();
    joiner
}

fn assert_filled_after_repair(cluster: &mut Cluster, joiner: usize) {
    cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 0..0);
    cluster.run_for(4 * SECOND);
    assert!(!cluster.get_progress(joiner).is_filling && cluster.count_owned_blocks() == BLOCK_COUNT);
}

/// No drain can move a block if all nodes reject each other's certificates, so a rolling restart must stop.
#[test]
fn joiner_whose_connections_fail_in_both_directions_is_ready_only_beside_another_protocol_version() {
    for cause in [None, Some(SecurityMismatch), Some(ExpiredCertificate), Some(PeerUnavailable)] {
        let mut cluster = Cluster::with_blocks(2);
        let joiner = add_joiner_with_failing_connections(&mut cluster, 2, cause);
        (cluster.nodes[joiner].blocked_indexes, cluster.nodes[joiner].handshake_failure) = (0..2, cause);
        cluster.run_for(FILL_TIMEOUT + SECOND);
        assert_eq!(cluster.get_progress(joiner).is_filling, cause != Some(PeerUnavailable), "{cause:?}");
        assert_filled_after_repair(&mut cluster, joiner);
    }
}

fn check_reachable_joiner_is_not_ready(cause: Option<HandshakeFailure>) {
    for member_count in [1, 2, SAMPLE_COUNT + 2] {
        let mut cluster = Cluster::with_blocks(member_count);
        let joiner = add_joiner_with_failing_connections(&mut cluster, member_count, cause);
        cluster.nodes[joiner].rebalancer.record_address_check(cluster.get_epoch(joiner).incarnation);
        let end = cluster.now + 2 * FILL_TIMEOUT;
        while cluster.now < end {
            cluster.run_for(POLL_INTERVAL);
            assert!(cluster.get_progress(joiner).is_filling, "the joiner is ready");
        }
        assert_eq!(cluster.count_blocks(joiner), 0);
        assert_filled_after_repair(&mut cluster, joiner);
    }
}

#[test]
fn reachable_joiner_that_rejects_every_members_certificate_is_not_ready() {
    check_reachable_joiner_is_not_ready(Some(SecurityMismatch));
}

#[test]
fn reachable_joiner_without_outbound_connections_is_not_ready() {
    check_reachable_joiner_is_not_ready(None);
}

#[test]
fn fill_times_out_only_if_half_of_the_members_answer_or_have_expired_certificates() {
    for (failing_count, cause, is_ready) in [
        (2, None, true),
        (3, None, false),
        (2, Some(SecurityMismatch), true),
        (3, Some(SecurityMismatch), false),
        (4, Some(ExpiredCertificate), true),
    ] {
        let mut cluster = Cluster::with_blocks(4);
        let joiner = add_joiner_with_failing_connections(&mut cluster, failing_count, cause);
        cluster.run_for(FILL_TIMEOUT + SECOND);
        assert_eq!(cluster.get_progress(joiner).is_filling, !is_ready, "{failing_count} with {cause:?}");
        // Later failures do not revoke the readiness.
        for node in &mut cluster.nodes[..4] {
            (node.is_unreachable, node.handshake_failure) = (true, None);
        }
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_progress(joiner).is_filling, !is_ready, "{failing_count} with {cause:?}");
    }
}

#[test]
#[should_panic(expected = "the drain loses blocks")]
fn rolling_restart_beside_expired_certificates_stops_or_keeps_all_blocks() {
    let mut cluster = Cluster::with_blocks(2);
    let joiner = add_joiner_with_failing_connections(&mut cluster, 2, Some(ExpiredCertificate));
    cluster.nodes[..2].iter_mut().for_each(|node| node.is_unreachable = true);
    cluster.run_for(FILL_TIMEOUT + SECOND);
    if !cluster.get_progress(joiner).is_filling {
        cluster.start_drain(0);
        cluster.run_for(45 * SECOND);
        let kept_count = cluster.count_blocks(1) + cluster.count_blocks(joiner);
        assert_eq!(kept_count, BLOCK_COUNT, "the drain loses blocks");
    }
}

#[test]
fn member_of_a_release_without_moves_counts_as_an_answer_at_the_fill_timeout() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.nodes[1..].iter_mut().for_each(|node| node.is_earlier_release = true);
    let joiner = add_joiner_with_failing_connections(&mut cluster, 1, None);
    cluster.run_for(FILL_TIMEOUT + SECOND);
    assert!(!cluster.get_progress(joiner).is_filling);
}

#[test]
fn unreachable_joiner_is_not_filled_by_members_of_the_previous_release() {
    for mut cluster in [Cluster::new(2), Cluster::with_blocks(2)] {
        cluster.nodes.iter_mut().for_each(|node| node.is_check_skipped = true);
        let (block_count, joiner) = (cluster.count_copies(), cluster.add_node());
        cluster.nodes[joiner].is_unreachable = true;
        cluster.run_for(FILL_TIMEOUT + SECOND);
        assert!(cluster.get_progress(joiner).is_filling && cluster.count_blocks(joiner) == 0);
        cluster.nodes[joiner].rebalancer.record_address_check(cluster.get_epoch(joiner).incarnation);
        cluster.run_for(2 * SECOND);
        assert_eq!(
            (cluster.get_progress(joiner).is_filling, cluster.count_blocks(joiner)),
            (block_count > 0, 0)
        );
        cluster.nodes[joiner].is_unreachable = false;
        cluster.run_for(4 * SECOND);
        assert!(!cluster.get_progress(joiner).is_filling && cluster.count_owned_blocks() == block_count);
    }
}

#[test]
fn joiner_that_few_members_reach_takes_the_blocks_of_a_draining_one() {
    let mut cluster = Cluster::with_blocks(6);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].blocked_indexes = 0..5;
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_blocks(joiner), 0);
    cluster.start_drain(0);
    cluster.run_for(20 * SECOND);
    assert!(cluster.count_blocks(joiner) > 0);
}

#[test]
fn offer_of_a_draining_member_is_no_approval_of_a_joiner() {
    let mut cluster = Cluster::with_blocks(4);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].blocked_indexes = 0..3;
    cluster.run_for(10 * SECOND);
    cluster.start_drain(0);
    cluster.run_for(FILL_TIMEOUT);
    assert!(cluster.get_progress(joiner).is_filling);
}

#[test]
fn joiner_that_one_member_of_an_empty_cluster_reaches_is_not_ready() {
    let mut cluster = Cluster::new(5);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].blocked_indexes = 1..5;
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_progress(joiner).is_filling, "the joiner is ready");
}

#[test]
fn joiner_that_one_member_of_the_previous_release_reaches_takes_no_block() {
    let mut cluster = Cluster::with_blocks(5);
    cluster.nodes.iter_mut().for_each(|node| node.is_check_skipped = true);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].blocked_indexes = 1..5;
    cluster.run_for(FILL_TIMEOUT + SECOND);
    assert!(cluster.get_progress(joiner).is_filling && cluster.count_blocks(joiner) == 0);
    cluster.nodes[joiner].blocked_indexes = 3..5;
    cluster.run_for(4 * SECOND);
    assert!(!cluster.get_progress(joiner).is_filling && cluster.count_owned_blocks() == BLOCK_COUNT);
}

/// A known issue: such a member connects to the joiner only if it has a block for it.
#[test]
#[should_panic(expected = "the joiner is ready")]
fn joiner_that_one_member_of_an_empty_cluster_of_the_previous_release_reaches_is_not_ready() {
    let mut cluster = Cluster::new(5);
    cluster.nodes.iter_mut().for_each(|node| node.is_check_skipped = true);
    let joiner = cluster.add_node();
    cluster.nodes[joiner].blocked_indexes = 1..5;
    cluster.nodes[joiner].rebalancer.record_address_check(cluster.get_epoch(joiner).incarnation);
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_progress(joiner).is_filling, "the joiner is ready");
}

#[test]
fn unreachable_first_node_is_not_ready_beside_other_members() {
    let mut cluster = Cluster::new(1);
    cluster.nodes[0].is_unreachable = true;
    (0..2).for_each(|_| _ = cluster.add_node());
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_progress(0).is_filling, "the unreachable node is ready");
    cluster.nodes[0].is_unreachable = false;
    cluster.run_for(2 * SECOND);
    assert!(!cluster.get_progress(0).is_filling);
}

#[test]
fn first_node_stays_ready_beside_a_joiner_with_or_without_traffic_between_nodes() {
    for is_unreachable in [false, true] {
        let mut cluster = Cluster::new(1);
        cluster.add_node();
        cluster.nodes.iter_mut().for_each(|node| node.is_unreachable = is_unreachable);
        for _ in 0..200 {
            cluster.run_for(POLL_INTERVAL);
            assert!(!cluster.get_progress(0).is_filling);
        }
    }
}

#[test]
fn first_node_that_a_client_has_reached_stays_ready_beside_a_joiner_that_cannot_connect() {
    let mut cluster = Cluster::with_blocks(1);
    cluster.nodes[0].rebalancer.record_client_contact();
    cluster.nodes[0].blocked_indexes = 1..2;
    cluster.add_node();
    for _ in 0..200 {
        cluster.run_for(POLL_INTERVAL);
        assert!(!cluster.get_progress(0).is_filling);
    }
}

#[test]
fn first_node_is_ready_again_once_a_joiner_that_cannot_connect_has_left() {
    let mut cluster = Cluster::new(1);
    cluster.nodes[0].blocked_indexes = 1..2;
    cluster.add_node();
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_progress(0).is_filling);
    cluster.remove_last_node();
    cluster.run_for(POLL_INTERVAL);
    assert!(!cluster.get_progress(0).is_filling);
}

/// A known issue: the node cannot distinguish this from joiners whose own settings are wrong.
#[test]
#[should_panic(expected = "the unreachable node is ready")]
fn first_node_that_only_a_client_reaches_is_not_ready_beside_several_members() {
    let mut cluster = Cluster::new(1);
    cluster.nodes[0].rebalancer.record_client_contact();
    cluster.nodes[0].is_unreachable = true;
    (0..3).for_each(|_| _ = cluster.add_node());
    cluster.run_for(30 * SECOND);
    assert!(cluster.get_progress(0).is_filling, "the unreachable node is ready");
}
