//! A miss needs an answer from every candidate of the newest ring.

use std::io::ErrorKind;
use std::time::Duration;

use kvfence_client::state::RingOffer;
use kvfence_client::{KeyChain, Operation, Reason};
use kvfence_core::message::Request;
use kvfence_core::ring::MemberState::{self, Active, Standby, Transit};
use kvfence_core::time::Timestamp;
use kvfence_net::NetError;

use crate::cluster::*;

const MIXED_STATES: [MemberState; 12] =
    [Active, Standby, Active, Transit, Active, Active, Standby, Active, Transit, Active, Active, Active];

fn is_probe(request: &Request) -> bool {
    matches!(request, Request::Probe { .. })
}

/// Returns single blocks at each offset of a run.
fn iterate_blocks() -> impl Iterator<Item = KeyChain> {
    (0..32).map(|token| derive_keys(token, 8).slice(token as usize % 8..=token as usize % 8))
}

#[test]
fn hit_on_the_first_target_takes_one_request() {
    let (ring, keys) = (create_ring(1, &MIXED_STATES), derive_keys(0, 8));
    let (mut cluster, index) = (Cluster::start(&ring), list_run_targets(&ring, &keys)[0]);
    cluster.add_blocks(index, &keys, Duration::ZERO);
    assert_eq!(cluster.look_up(&keys.slice(3..)).prefix_blocks, 5);
    assert_eq!(
        cluster.nodes.iter().flat_map(|node| &node.requests).filter(|request| is_probe(request)).count(),
        1
    );
}

#[test]
fn block_is_found_on_each_candidate() {
    let ring = create_ring(1, &MIXED_STATES);
    for keys in iterate_blocks() {
        for index in list_candidates(&ring, &keys) {
            let mut cluster = Cluster::start(&ring);
            cluster.add_blocks(index, &keys, Duration::ZERO);
            assert_eq!(get_last_result(&cluster.look_up(&keys)), (Reason::Ok, index));
        }
    }
}

#[test]
fn miss_asks_each_candidate_once_and_only_targets_beside_a_move_twice() {
    for ring in [create_ring(1, &[Active; 12]), create_ring(1, &MIXED_STATES)] {
        for keys in iterate_blocks() {
            let (mut cluster, candidates) = (Cluster::start(&ring), list_candidates(&ring, &keys));
            assert_eq!(cluster.look_up(&keys).blocks[0].reason, Reason::NotFound);
            let has_move = candidates.iter().any(|&index| ring.members[index].state != Active);
            let targets = list_block_targets(&ring, &keys);
            for (index, node) in cluster.nodes.iter().enumerate() {
                let expected = usize::from(candidates.contains(&index))
                    + usize::from(has_move && targets.contains(&index));
                assert_eq!(node.requests.iter().filter(|request| is_probe(request)).count(), expected);
            }
        }
    }
}

#[test]
fn block_that_moves_to_a_target_after_its_answer_is_found_although_the_sender_has_evicted_it() {
    for states in [[Transit, Active], [Active, Standby]] {
        let ring = create_ring(1, &states);
        let keys =
            (0..).map(|token| derive_keys(token, 8)).find(|keys| list_run_targets(&ring, keys)[0] == 0);
        let keys = keys.unwrap();
        for allow_holes in [false, true] {
            let mut cluster = Cluster::start(&ring);
            cluster.add_blocks(1, &keys, Duration::ZERO);
            cluster.after_answer = |nodes, _| {
                if nodes[0].requests.iter().any(is_probe) {
                    let blocks = std::mem::take(&mut nodes[1].blocks);
                    nodes[0].blocks.extend(blocks);
                }
            };
            assert_eq!(cluster.run_call(Operation::Lookup, &keys, allow_holes).prefix_blocks, 8);
        }
    }
}

#[test]
fn runs_behind_the_end_of_the_prefix_take_one_request_each() {
    let (ring, keys) = (create_ring(1, &[Active; 48]), derive_keys(0, 80));
    let mut cluster = Cluster::start(&ring);
    assert_eq!(cluster.look_up(&keys).blocks[0].reason, Reason::NotFound);
    let key_counts = cluster.nodes.iter().flat_map(|node| &node.requests).map(|request| match request {
        Request::Probe { batch, .. } => batch.keys.len(),
        _ => 0,
    });
    assert_eq!(key_counts.sum::<usize>(), 80 + 8);
}

#[test]
fn failure_of_any_candidate_is_the_reason_before_and_after_its_breaker_opens() {
    let ring = create_ring(1, &MIXED_STATES);
    let create_fault = |kind: ErrorKind| Fault::Unreachable(Reason::from(&NetError::Io(kind.into())));
    for (fault, expected) in [
        (Fault::Silent, Reason::NodeStalled),
        (create_fault(ErrorKind::ConnectionRefused), Reason::ConnectionFailed),
        (create_fault(ErrorKind::HostUnreachable), Reason::HostUnreachable),
        (create_fault(ErrorKind::NetworkUnreachable), Reason::HostUnreachable),
        (create_fault(ErrorKind::NetworkDown), Reason::HostUnreachable),
    ] {
        for keys in iterate_blocks().take(8) {
            for index in list_candidates(&ring, &keys) {
                let mut cluster = Cluster::start(&ring);
                cluster.nodes[index].fault = Some(fault);
                assert_eq!(
                    [(); 2].map(|()| get_last_result(&cluster.look_up(&keys))),
                    [(expected, index); 2]
                );
            }
        }
    }
}

#[test]
fn lookup_with_holes_reports_a_failure_only_for_the_blocks_of_which_that_node_is_a_candidate() {
    let (ring, keys) = (create_ring(1, &[Active; 48]), derive_keys(0, 8));
    let failed_index = *list_candidates(&ring, &keys.slice(..4)).last().unwrap();
    assert!(!list_candidates(&ring, &keys.slice(..3)).contains(&failed_index));
    let mut cluster = Cluster::start(&ring);
    cluster.nodes[failed_index].fault = Some(Fault::Unreachable(Reason::ConnectionFailed));
    cluster.add_blocks(list_run_targets(&ring, &keys)[1], &keys.slice(6..7), Duration::ZERO);
    let outcome = cluster.run_call(Operation::Lookup, &keys, true);
    let [absent, failed] = [Reason::NotFound, Reason::ConnectionFailed];
    let expected = [absent, absent, absent, failed, failed, failed, Reason::Ok, failed];
    assert_eq!(Vec::from_iter(outcome.blocks.iter().map(|block| block.reason)), expected);
}

#[test]
fn hit_does_not_wait_for_a_silent_candidate() {
    let (ring, keys) = (create_ring(1, &[Active; 48]), derive_keys(0, 8).slice(7..));
    let (mut cluster, candidates) = (Cluster::start(&ring), list_candidates(&ring, &keys));
    cluster.nodes[candidates[1]].fault = Some(Fault::Silent);
    cluster.add_blocks(candidates[2], &keys, Duration::ZERO);
    assert_eq!((cluster.look_up(&keys).prefix_blocks, cluster.now), (1, Timestamp::ZERO));
}

#[test]
fn substitute_is_asked_after_a_joiner_before_it_has_stalled() {
    let old_ring = create_ring(1, &[Active; 2]);
    let ring = create_ring(2, &[Active, Active, Transit, Transit, Transit, Transit, Transit, Transit]);
    for keys in (0..20).map(|token| derive_keys(token, 1)) {
        let offer = RingOffer { ring: old_ring.clone(), confirming_epoch: Some(ring.members[0].epoch) };
        let (mut cluster, substitute) =
            (Cluster::with_client_ring(&ring, offer), list_run_targets(&old_ring, &keys)[1]);
        cluster.nodes[2].fault = Some(Fault::Silent);
        assert_eq!(
            get_last_result(&cluster.look_up(&keys)).0 == Reason::NodeStalled,
            list_candidates(&ring, &keys).contains(&2)
        );
        cluster.nodes[2].fault = None;
        cluster.run_for(5 * CALL_TIMEOUT);
        cluster.add_blocks(substitute, &keys, Duration::ZERO);
        assert_eq!(get_last_result(&cluster.look_up(&keys)), (Reason::Ok, substitute));
    }
}

#[test]
fn answers_under_an_older_ring_are_discarded() {
    let (ring, keys) = (create_ring(1, &[Active; 2]), derive_keys(0, 1));
    let mut cluster = Cluster::start(&ring);
    // The block moves to the first target just after that has answered, and its old node has a newer ring.
    cluster.after_answer = |nodes, index| {
        if nodes.iter().all(|node| node.blocks.is_empty()) {
            nodes[index].blocks.insert(derive_keys(0, 1).keys()[0], Duration::ZERO);
            nodes[1 - index].ring = create_ring(2, &[Active; 2]);
        }
    };
    assert_eq!(get_last_result(&cluster.look_up(&keys)), (Reason::Ok, list_run_targets(&ring, &keys)[0]));
}

#[test]
fn idle_client_learns_of_a_ring_within_six_seconds_although_one_member_does_not_know_it() {
    let mut cluster = Cluster::start(&create_ring(1, &[Active; 2]));
    cluster.run_for(CALL_TIMEOUT);
    for revision in 2..20 {
        cluster.nodes[0].ring = create_ring(revision, &[Active; 2]);
        cluster.run_for(Duration::from_millis(6050));
        assert_eq!(cluster.state.get_ring().version.revision, revision);
    }
}

/// No member has read the undone revision, so none begins a new generation.
#[test]
fn client_drops_a_ring_that_a_restore_has_undone() {
    let ring = create_ring(5, &[Active; 3]);
    let offer =
        RingOffer { ring: create_ring(9, &[Active; 2]), confirming_epoch: Some(ring.members[0].epoch) };
    let mut cluster = Cluster::with_client_ring(&ring, offer);
    let keys =
        (0..).map(|token| derive_keys(token, 1)).find(|keys| list_run_targets(&ring, keys)[0] == 2).unwrap();
    cluster.add_blocks(2, &keys, Duration::ZERO);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.look_up(&keys).blocks[0].reason, Reason::Ok);
}

#[test]
fn purge_does_not_restart_a_search() {
    let mut ring = create_ring(1, &[Active; 2]);
    let mut cluster = Cluster::start(&ring);
    std::sync::Arc::make_mut(&mut ring).version.revision += 1;
    cluster.nodes.iter_mut().for_each(|node| node.ring = ring.clone());
    assert_eq!(
        (cluster.look_up(&derive_keys(0, 1)).blocks[0].reason, cluster.now),
        (Reason::NotFound, Timestamp::ZERO)
    );
}

#[test]
fn newer_ring_that_cannot_be_fetched_is_no_miss() {
    let mut cluster = Cluster::start(&create_ring(1, &[Active; 2]));
    (cluster.nodes[0].ring, cluster.nodes[0].fault) =
        (create_ring(2, &[Active; 3]), Some(Fault::WithholdsRing));
    assert_eq!(cluster.look_up(&derive_keys(0, 1)).blocks[0].reason, Reason::RingChanged);
    assert!(cluster.state.is_drained());
}

#[test]
fn miss_ends_before_its_deadline_while_the_ring_keeps_changing() {
    let mut cluster = Cluster::start(&create_ring(1, &[Active; 2]));
    cluster.after_answer =
        |nodes, index| nodes[index].ring = create_ring(nodes[index].ring.version.revision + 2, &[Active; 2]);
    cluster.look_up(&derive_keys(1, 1));
    assert_eq!(cluster.look_up(&derive_keys(0, 1)).blocks[0].reason, Reason::RingChanged);
}

#[test]
fn miss_without_a_target_ends_while_the_ring_keeps_changing() {
    let mut cluster = Cluster::start(&create_ring(1, &[Standby; 2]));
    cluster.after_answer =
        |nodes, index| nodes[index].ring = create_ring(nodes[index].ring.version.revision + 2, &[Standby; 2]);
    cluster.look_up(&derive_keys(1, 1));
    assert_eq!(cluster.look_up(&derive_keys(0, 1)).blocks[0].reason, Reason::RingChanged);
}

/// Returns the result of a block on node 0, whose breaker is open for a slow link.
fn look_up_on_slow_link(states: &[MemberState]) -> (Reason, usize) {
    let (mut cluster, keys) = (Cluster::start(&create_ring(1, states)), derive_keys(0, 1));
    cluster.nodes[0].fault = Some(Fault::Silent);
    assert_eq!(get_last_result(&cluster.look_up(&keys)), (Reason::NodeStalled, 0));
    cluster.announce_slow_link(0);
    cluster.run_for(5 * CALL_TIMEOUT);
    cluster.add_blocks(0, &keys, Duration::ZERO);
    get_last_result(&cluster.look_up(&keys))
}

#[test]
fn draining_member_with_a_slow_link_is_a_candidate() {
    assert_eq!(look_up_on_slow_link(&[Active, Active]), (Reason::NodeSuspected, 0));
    assert_eq!(look_up_on_slow_link(&[Standby, Active]), (Reason::Ok, 0));
}

#[test]
fn only_target_is_asked_although_its_link_is_slow() {
    assert_eq!(look_up_on_slow_link(&[Active]), (Reason::Ok, 0));
}
