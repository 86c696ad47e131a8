//! A store uses only targets, follows purges, and inherits the age of the candidates' copies.

use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::RingOffer;
use kvfence_client::{KeyChain, Reason, Ring, Status};
use kvfence_core::location::{Placement, list_block_candidates};
use kvfence_core::message::Request;
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::MemberState::{Active, Standby};
use kvfence_core::time::Timestamp;
use kvfence_core::write_admission::{Completion, LastPurge};

use crate::cluster::*;

const UNREACHABLE: Option<Fault> = Some(Fault::Unreachable(Reason::ConnectionFailed));

fn start_with_stale_client(ring: &Arc<Ring>, stale_ring: Arc<Ring>) -> Cluster {
    Cluster::with_client_ring(
        ring,
        RingOffer { ring: stale_ring, confirming_epoch: Some(ring.members[0].epoch) },
    )
}

fn start_with_max_age(ring: &Arc<Ring>) -> Cluster {
    let mut cluster = Cluster::start(ring);
    cluster.nodes.iter_mut().for_each(|node| node.has_max_age = true);
    cluster
}

/// Stores `keys`, and returns the age with which the last block was committed.
fn store_and_get_age(cluster: &mut Cluster, keys: &KeyChain) -> Duration {
    let (reason, index) = get_last_result(&cluster.store(keys));
    assert_eq!(reason, Reason::Ok);
    cluster.nodes[index].blocks[keys.keys().last().unwrap()]
}

#[test]
fn store_uses_the_first_reachable_target_or_fails() {
    let (ring, keys) = (create_ring(1, &[Active; 8]), derive_keys(0, 8));
    let targets = list_run_targets(&ring, &keys);
    let expected_results =
        [(Reason::Ok, targets[0]), (Reason::Ok, targets[1]), (Reason::ConnectionFailed, targets[0])];
    for (failed_count, expected) in expected_results.into_iter().enumerate() {
        let mut cluster = Cluster::start(&ring);
        targets[..failed_count].iter().for_each(|&index| cluster.nodes[index].fault = UNREACHABLE);
        assert_eq!(get_last_result(&cluster.store(&keys)), expected);
        let asked_nodes = cluster.list_asked_nodes(|request| matches!(request, Request::Reserve(_)));
        assert_eq!(asked_nodes, Vec::from_iter(targets.get(failed_count).copied()));
    }
}

#[test]
fn lost_commit_is_repeated_on_its_node_and_on_no_other() {
    let (ring, keys) = (create_ring(1, &[Active; 8]), derive_keys(0, 8));
    let target = list_run_targets(&ring, &keys)[0];
    for (fault, expected_result, expected_prefix) in [
        (Fault::LosesCommit { is_executed: false }, (Status::Committed, Reason::Ok), 8),
        (Fault::LosesCommit { is_executed: true }, (Status::Unknown, Reason::AlreadyPresent), 8),
        (Fault::CrashesAtCommit, (Status::Unknown, Reason::ConnectionFailed), 0),
    ] {
        let mut cluster = Cluster::start(&ring);
        (cluster.nodes[target].fault, cluster.nodes[target].reports_present_blocks) = (Some(fault), true);
        let outcome = cluster.store(&keys);
        assert_eq!((outcome.blocks[0].status, outcome.blocks[0].reason), expected_result);
        assert_eq!(
            (outcome.prefix_blocks, cluster.nodes[target].blocks.len()),
            (expected_prefix, expected_prefix)
        );
        assert!(
            (0..8).all(|index| index == target || !cluster.nodes[index].blocks.contains_key(&keys.keys()[0]))
        );
    }
}

#[test]
fn store_on_an_old_ring_goes_to_the_first_target_of_the_new_one() {
    let ring = create_ring(2, &[Active; 16]);
    let is_moved = |keys: &KeyChain| list_run_targets(&ring, keys).iter().all(|&index| index >= 2);
    let keys = (0..).map(|token| derive_keys(token, 8)).find(is_moved).unwrap();
    for stale_states in [[Active; 2], [Standby; 2]] {
        let mut cluster = start_with_stale_client(&ring, create_ring(1, &stale_states));
        assert_eq!(get_last_result(&cluster.store(&keys)), (Reason::Ok, list_run_targets(&ring, &keys)[0]));
    }
}

#[test]
fn target_with_an_older_ring_is_passed_over_without_a_wait() {
    let (ring, keys) = (create_ring(2, &[Active; 2]), derive_keys(0, 8));
    let targets = list_run_targets(&ring, &keys);
    let mut cluster = Cluster::start(&ring);
    cluster.nodes[targets[0]].ring = create_ring(1, &[Standby; 2]);
    assert_eq!(
        (get_last_result(&cluster.store(&keys)), cluster.now),
        ((Reason::Ok, targets[1]), Timestamp::ZERO)
    );
}

#[test]
fn store_waits_for_a_target_that_has_yet_to_read_the_ring() {
    let mut cluster = Cluster::start(&create_ring(2, &[Active]));
    cluster.nodes[0].ring = create_ring(1, &[Standby]);
    assert_eq!(get_last_result(&cluster.store(&derive_keys(0, 8))), (Reason::NoTarget, 0));
    cluster.after_answer = |nodes, _| nodes[0].ring = create_ring(2, &[Active]);
    assert_eq!(get_last_result(&cluster.store(&derive_keys(0, 8))), (Reason::Ok, 0));
}

#[test]
fn store_fails_at_once_if_no_member_takes_blocks() {
    let mut cluster = Cluster::start(&create_ring(1, &[Standby]));
    assert_eq!(
        (cluster.store(&derive_keys(0, 1)).blocks[0].reason, cluster.now),
        (Reason::NoTarget, Timestamp::ZERO)
    );
}

#[test]
fn slice_with_a_maximum_age_keeps_its_placement_on_a_substitute() {
    let (ring, keys) = (create_ring(1, &[Active; 48]), derive_keys(0, 8));
    let (mut cluster, targets) = (start_with_max_age(&ring), list_run_targets(&ring, &keys));
    cluster.nodes[targets[0]].fault = UNREACHABLE;
    assert_eq!(get_last_result(&cluster.store(&keys.slice(2..))), (Reason::Ok, targets[1]));
    let placement = Placement::from_run_key(&keys.keys()[0]);
    let has_other_placement =
        |request: &Request| matches!(request, Request::Reserve(reserve) if reserve.placement != placement);
    assert!(!cluster.nodes[targets[1]].requests.iter().any(has_other_placement));
}

/// Pauses the first four of seven nodes, and stores a run whose first target is paused and whose second is not.
/// That substitute has `substitute_fault`. Returns the result, and whether the substitute got a reserve.
fn store_during_pause_of_most_nodes(
    has_substitute_answered: bool,
    substitute_fault: Option<Fault>,
) -> (Reason, bool) {
    let ring = create_ring(1, &[Active; 7]);
    let mut cluster = Cluster::start(&ring);
    cluster.nodes[..4].iter_mut().for_each(|node| node.fault = Some(Fault::Silent));
    let find_keys = |is_match: &dyn Fn(&[usize]) -> bool| {
        (0..)
            .map(|token| derive_keys(token, 1))
            .find(|keys| is_match(&list_run_targets(&ring, keys)))
            .unwrap()
    };
    for index in 0..4 {
        let keys = find_keys(&|targets| targets[0] == index && targets[1] < 4);
        assert_eq!(cluster.look_up(&keys).blocks[0].reason, Reason::NodeStalled);
    }
    if has_substitute_answered {
        assert_eq!(
            cluster.look_up(&find_keys(&|targets| targets == [4, 5])).blocks[0].reason,
            Reason::NotFound
        );
    }
    cluster.nodes[4].fault = substitute_fault;
    let reason = cluster.store(&find_keys(&|targets| targets == [0, 4])).blocks[0].reason;
    (reason, cluster.list_asked_nodes(|request| matches!(request, Request::Reserve(_))) == [4])
}

#[test]
fn pause_of_four_of_seven_nodes_leaves_a_substitute_that_answers_in_time() {
    assert_eq!(store_during_pause_of_most_nodes(true, None), (Reason::Ok, true));
}

#[test]
fn pause_of_four_of_seven_nodes_leaves_an_idle_substitute() {
    assert_eq!(store_during_pause_of_most_nodes(false, None), (Reason::Ok, true));
}

#[test]
fn stalls_of_most_nodes_cause_no_stores_on_a_substitute_that_may_be_overloaded_too() {
    assert_eq!(store_during_pause_of_most_nodes(false, Some(Fault::Silent)), (Reason::Overloaded, false));
}

#[test]
fn commit_has_the_age_of_the_oldest_copy_on_any_candidate() {
    let (ring, keys) = (create_ring(1, &[Active; 48]), derive_keys(0, 8));
    let candidates = list_candidates(&ring, &keys);
    for &index in &candidates[1..] {
        let mut cluster = start_with_max_age(&ring);
        candidates[1..].iter().for_each(|&other| cluster.add_blocks(other, &keys.slice(7..), HOUR / 2));
        cluster.add_blocks(index, &keys.slice(7..), HOUR);
        assert_eq!(store_and_get_age(&mut cluster, &keys), HOUR);
        assert_eq!(cluster.nodes[candidates[0]].blocks[&keys.keys()[6]], Duration::ZERO);
    }
}

#[test]
fn store_asks_each_node_about_many_runs_at_once() {
    let (ring, keys) = (create_ring(1, &[Active; 12]), derive_keys(0, 80));
    let mut cluster = start_with_max_age(&ring);
    let get_age = |index: usize| HOUR * (index as u32 + 1);
    for index in 0..keys.len() {
        let block = keys.slice(index..=index);
        let run = ring.run_layout.iterate_runs().find(|run| run.contains(&index)).unwrap();
        let holder =
            *list_block_candidates(&Ranking::new(&ring), &keys.keys()[run.start..=index]).last().unwrap();
        cluster.add_blocks(holder, &block, get_age(index));
    }
    assert_eq!(cluster.store(&keys).prefix_blocks, keys.len());
    for node in &cluster.nodes {
        // A run that is granted after a later one begins a further inquiry. Each node is a candidate of about 5 runs.
        assert!(node.requests.iter().filter(|request| matches!(request, Request::GetAges(_))).count() <= 3);
        for (index, key) in keys.keys().iter().enumerate() {
            assert!(node.blocks.get(key).is_none_or(|&age| age == get_age(index)), "block {index}");
        }
    }
}

#[test]
fn lost_request_for_ages_is_repeated() {
    let (ring, keys) = (create_ring(1, &[Active; 2]), derive_keys(0, 1));
    let (mut cluster, index) = (start_with_max_age(&ring), list_run_targets(&ring, &keys)[1]);
    cluster.add_blocks(index, &keys, HOUR);
    cluster.nodes[index].fault = Some(Fault::ClosesOnce);
    assert_eq!(store_and_get_age(&mut cluster, &keys), HOUR);
}

#[test]
fn store_asks_for_no_ages_without_a_maximum_age() {
    let mut cluster = Cluster::start(&create_ring(1, &[Active; 8]));
    assert_eq!(cluster.store(&derive_keys(0, 20)).prefix_blocks, 20);
    assert_eq!(cluster.list_asked_nodes(|request| matches!(request, Request::GetAges(_))), [0; 0]);
}

#[test]
fn age_comes_from_a_candidate_that_only_the_newer_ring_has() {
    let ring = create_ring(2, &[Active; 3]);
    let keys =
        (0..).map(|token| derive_keys(token, 1)).find(|keys| list_run_targets(&ring, keys)[0] == 2).unwrap();
    let mut cluster = start_with_stale_client(&ring, create_ring(1, &[Active; 2]));
    cluster.nodes.iter_mut().for_each(|node| node.has_max_age = true);
    cluster.add_blocks(2, &keys, HOUR);
    assert!(store_and_get_age(&mut cluster, &keys) > HOUR - STALL_TIMEOUT);
}

#[test]
fn silent_candidate_delays_commits_by_the_stall_timeout_until_its_breaker_opens() {
    let (ring, keys) = (create_ring(1, &[Active; 48]), derive_keys(0, 8));
    let (mut cluster, candidates) = (start_with_max_age(&ring), list_candidates(&ring, &keys));
    cluster.nodes[candidates[1]].fault = Some(Fault::Silent);
    cluster.add_blocks(candidates[2], &keys, HOUR);
    for expected_delay in [STALL_TIMEOUT, Duration::ZERO] {
        let started_at = cluster.now;
        assert_eq!(store_and_get_age(&mut cluster, &keys), HOUR);
        assert_eq!(cluster.now.duration_since(started_at), expected_delay);
        cluster.nodes[candidates[0]].blocks.clear();
        cluster.run_for(2 * STALL_TIMEOUT);
    }
    assert!(cluster.state.is_drained());
}

#[test]
fn earlier_state_is_stored_only_if_the_ring_or_the_clock_shows_that_it_follows_a_purge() {
    let create_completion = |age, revision| Some(Completion { age, revision });
    for (completion, expected) in [
        (None, Reason::ReservationExpired),
        (create_completion(CALL_TIMEOUT / 2, 6), Reason::ReservationExpired),
        (create_completion(CALL_TIMEOUT / 2, 5), Reason::Ok),
        (create_completion(2 * CALL_TIMEOUT, 6), Reason::Ok),
    ] {
        let mut cluster = Cluster::start(&create_ring(5, &[Active]));
        let keys = derive_keys(0, 1).with_state_time(cluster.now);
        cluster.run_for(CALL_TIMEOUT);
        cluster.nodes[0].last_purge = LastPurge { age: HOUR, completion };
        assert_eq!(cluster.store(&keys).blocks[0].reason, expected, "{completion:?}");
        let abort_count = cluster.list_asked_nodes(|request| matches!(request, Request::Abort { .. })).len();
        assert_eq!(abort_count, usize::from(expected != Reason::Ok));
    }
}
