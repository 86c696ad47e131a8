//! A joiner becomes active, and so ready, only with its blocks.

use std::sync::Arc;

use kvfence_core::message::CommitOutcome;
use kvfence_core::ring::MemberState::{Standby, Transit};

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use crate::state::handover::sender::SCAN_DELAY_PER_BLOCK;
use crate::state::handover::{MAX_RUNNING_PULLS, POLL_INTERVAL};
use crate::test_support::{MIB, create_key, create_reserve_request};

#[test]
fn joiner_is_ready_once_it_has_its_blocks_and_the_previous_owners_keep_theirs_as_second_targets() {
    let mut cluster = Cluster::with_blocks(3);
    let joiner = cluster.add_node();
    while !cluster.is_ready(joiner) {
        assert_eq!(cluster.count_hits(&[]), BLOCK_COUNT);
        assert!(cluster.exchange_count < 100, "the join does not end");
        cluster.run_for(POLL_INTERVAL);
    }
    let moved_count = cluster.count_blocks(joiner);
    assert!(moved_count > BLOCK_COUNT / 8, "{moved_count}");
    assert_eq!(
        (cluster.count_owned_blocks(), cluster.count_copies()),
        (BLOCK_COUNT, BLOCK_COUNT + moved_count)
    );
}

#[test]
fn copy_is_deleted_only_once_its_node_is_no_candidate() {
    let mut cluster = Cluster::with_blocks(1);
    let joiners = [(); 3].map(|()| cluster.add_node());
    cluster.read_rings();
    joiners.iter().for_each(|&joiner| cluster.write_state(joiner, Some(Transit)));
    cluster.read_rings();
    joiners.iter().for_each(|&joiner| cluster.nodes[joiner].is_cut_off = true);
    cluster.run_for(5 * SECOND);
    assert_eq!((cluster.count_owned_blocks(), cluster.count_blocks(0)), (BLOCK_COUNT, BLOCK_COUNT));
    joiners.iter().for_each(|&joiner| cluster.nodes[joiner].is_cut_off = false);
    let delivered_count = cluster.counters.delivered_blocks.get();
    cluster.run_for(SECOND);
    let target_count =
        (0..BLOCK_COUNT as u64).filter(|&number| cluster.list_targets(number).contains(&0)).count();
    assert!(target_count < BLOCK_COUNT * 2 / 3);
    assert_eq!((cluster.count_owned_blocks(), cluster.count_blocks(0)), (BLOCK_COUNT, target_count));
    assert_eq!(
        cluster.counters.delivered_blocks.get(),
        delivered_count,
        "the same targets got another offer"
    );
}

#[test]
fn cold_start_and_stable_ring_start_no_exchange() {
    let mut cluster = Cluster::with_blocks(30);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.exchange_count, 0);
}

#[test]
fn handed_over_revision_follows_a_ring_with_the_same_targets_without_a_poll() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.add_node();
    cluster.read_rings();
    assert_eq!(cluster.nodes[0].handover.get_handed_over_revision(), cluster.ring.version.member_revision);
    assert!(!cluster.get_progress(0).is_scan_pending);
}

#[test]
fn ring_that_keeps_changing_causes_a_bounded_number_of_scans_and_each_can_complete() {
    let mut cluster = Cluster::with_blocks(1);
    cluster.memory_bytes = 2 * MIB;
    let other = cluster.add_node();
    // The first node stays the first target of all blocks.
    Arc::make_mut(&mut cluster.ring).members[0].weight = u32::MAX;
    let (change_count, changes_per_delay, mut revisions) = (200, 20, Vec::new());
    for change in 0..change_count {
        cluster.write_state(other, Some([Transit, Standby][change as usize % 2]));
        cluster.read_ring(0);
        assert!(cluster.poll_node(0).is_empty());
        revisions.push(cluster.nodes[0].handover.get_handed_over_revision());
        cluster.now += SCAN_DELAY_PER_BLOCK * BLOCK_COUNT as u32 / changes_per_delay;
    }
    revisions.dedup();
    assert_eq!(revisions.len() as u32, change_count / changes_per_delay);
}

#[test]
fn joiner_runs_a_bounded_number_of_pulls() {
    let mut cluster = Cluster::with_blocks(6);
    let joiner = cluster.add_node();
    cluster.write_state(joiner, Some(Transit));
    cluster.read_rings();
    (0..joiner).for_each(|index| cluster.run_exchange(index, cluster.poll_node(index).remove(0)));
    let exchanges = cluster.poll_node(joiner);
    assert_eq!((exchanges.len(), cluster.poll_node(joiner).len()), (MAX_RUNNING_PULLS, 0));
}

#[test]
fn joiner_waits_for_an_unsampled_member_that_has_all_its_blocks() {
    for holder in 0..10 {
        let mut cluster = Cluster::new(10);
        let numbers = (0..BLOCK_COUNT as u64).filter(|&number| cluster.list_targets(number)[0] == holder);
        numbers.for_each(|number| cluster.put_block(holder, number));
        cluster.nodes[holder].is_silent = true;
        let joiner = cluster.add_node();
        cluster.run_for(5 * SECOND);
        assert!(!cluster.is_ready(joiner), "the joiner is ready without the blocks of node {holder}");
        cluster.nodes[holder].is_silent = false;
        cluster.run_for(5 * SECOND);
        assert!(cluster.is_ready(joiner) && cluster.count_blocks(joiner) > 0);
    }
}

#[test]
fn each_joiner_of_a_large_scale_up_waits_for_the_old_members() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.memory_bytes = 2 * MIB;
    cluster.nodes.iter_mut().for_each(|node| node.is_silent = true);
    let joiners = Vec::from_iter((0..22).map(|_| cluster.add_node()));
    cluster.run_for(5 * SECOND);
    assert!(
        joiners.iter().all(|&joiner| !cluster.is_ready(joiner)) && cluster.count_hits(&[]) == BLOCK_COUNT
    );
    cluster.nodes.iter_mut().for_each(|node| node.is_silent = false);
    cluster.run_for(10 * SECOND);
    assert!(joiners.iter().all(|&joiner| cluster.is_ready(joiner)));
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn silent_member_delays_readiness_until_its_removal() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.nodes[0].is_silent = true;
    let joiner = cluster.add_node();
    cluster.run_for(28 * SECOND);
    assert!(!cluster.is_ready(joiner) && cluster.count_blocks(joiner) > 0);
    assert_eq!(cluster.count_hits(&[]), BLOCK_COUNT);
    cluster.remove_node(0);
    cluster.run_for(SECOND);
    assert!(cluster.is_ready(joiner));
}

#[test]
fn joiner_that_stops_waiting_for_a_silent_member_hides_no_block() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.nodes[0].is_silent = true;
    let joiner = cluster.add_node();
    cluster.run_for(120 * SECOND);
    assert!(cluster.is_ready(joiner));
    assert_eq!(cluster.count_hits(&[]), BLOCK_COUNT);
}

#[test]
#[should_panic(expected = "known issue")]
fn second_joiner_becomes_ready_beside_a_member_that_cannot_exchange_blocks_with_either() {
    let mut cluster = Cluster::with_blocks(4);
    cluster.nodes[0].blocked_indexes = 4..6;
    let is_ready = [(); 2].map(|()| {
        let joiner = cluster.add_node();
        cluster.run_for(60 * SECOND);
        cluster.is_ready(joiner)
    });
    assert!(is_ready[0] && cluster.count_hits(&[]) == BLOCK_COUNT);
    assert!(is_ready[1], "known issue: the member waits for copies of which both joiners are the targets");
}

/// Those members cannot announce their blocks, and stop waiting for the joiner.
#[test]
fn joiner_that_most_members_cannot_reach_stays_unready() {
    for (member_count, blocked_count, is_outbound_blocked) in [(3, 2, false), (3, 2, true), (20, 11, true)] {
        let mut cluster = Cluster::with_blocks(member_count);
        let joiner = cluster.add_node();
        cluster.nodes[joiner].blocked_indexes = 0..blocked_count;
        if is_outbound_blocked {
            cluster.nodes[..blocked_count]
                .iter_mut()
                .for_each(|node| node.blocked_indexes = joiner..joiner + 1);
        }
        cluster.run_for(120 * SECOND);
        assert!(!cluster.is_ready(joiner), "ready without {blocked_count} of {member_count} members");
        cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 0..0);
        cluster.run_for(4 * SECOND);
        assert!(cluster.is_ready(joiner) && cluster.count_owned_blocks() == BLOCK_COUNT);
    }
}

#[test]
fn joiner_that_is_cut_off_after_the_first_offers_stays_unready() {
    let mut cluster = Cluster::with_blocks(2);
    let joiner = cluster.add_node();
    cluster.write_state(joiner, Some(Transit));
    cluster.read_rings();
    (0..joiner).for_each(|index| cluster.run_exchange(index, cluster.poll_node(index).remove(0)));
    for mut pull in cluster.poll_node(joiner) {
        assert!(cluster.run_request(joiner, &mut pull));
        pull.finish(cluster.now);
    }
    cluster.nodes[joiner].is_silent = true;
    cluster.run_for(120 * SECOND);
    assert!(!cluster.is_ready(joiner));
}

/// The members without blocks announce nothing, so the joiner has to ask them.
#[test]
fn joiner_becomes_ready_beside_a_silent_member_although_the_others_have_no_blocks() {
    let mut cluster = Cluster::new(5);
    let numbers = (0..BLOCK_COUNT as u64).filter(|&number| cluster.list_targets(number)[0] == 0);
    numbers.for_each(|number| cluster.put_block(0, number));
    cluster.nodes[0].is_silent = true;
    let joiner = cluster.add_node();
    cluster.run_for(32 * SECOND);
    assert!(cluster.is_ready(joiner));
}

/// With two joiners, the member is no target of some of its copies.
#[test]
fn joiners_become_ready_beside_a_member_that_cannot_exchange_blocks_with_one_of_them_and_hide_no_block() {
    let mut cluster = Cluster::with_blocks(3);
    let joiners = [cluster.add_node(), cluster.add_node()];
    cluster.nodes[0].blocked_indexes = joiners[0]..joiners[1];
    cluster.run_for(45 * SECOND);
    assert!(joiners.iter().all(|&index| cluster.is_ready(index)));
    assert_eq!(cluster.count_hits(&[]), BLOCK_COUNT);
    assert!(cluster.count_owned_blocks() < BLOCK_COUNT);
    cluster.nodes[0].blocked_indexes = 0..0;
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.count_owned_blocks(), BLOCK_COUNT);
}

#[test]
fn joiner_without_outbound_connections_stays_unready_and_delays_no_later_one() {
    let mut cluster = Cluster::with_blocks(3);
    let joiners = [cluster.add_node(), cluster.add_node()];
    cluster.nodes[..3].iter_mut().for_each(|node| node.blocked_indexes = joiners[0]..joiners[1]);
    cluster.run_for(60 * SECOND);
    assert_eq!(joiners.map(|index| cluster.is_ready(index)), [false, true]);
    assert_eq!(cluster.count_hits(&[joiners[0]]), BLOCK_COUNT);
}

/// The members' certificates have expired, or the joiner has wrong TLS settings or a firewall. A rolling restart waits
/// for the joiner, so it stops.
#[test]
fn rolling_restart_beside_expired_certificates_stops_or_keeps_all_blocks() {
    for (member_count, is_inbound_blocked, is_outbound_blocked) in
        [(1, false, true), (2, false, true), (2, true, false), (2, true, true), (10, false, true)]
    {
        let mut cluster = Cluster::with_blocks(member_count);
        let joiner = cluster.add_node();
        if is_outbound_blocked {
            cluster.nodes[..joiner].iter_mut().for_each(|node| node.blocked_indexes = 0..joiner + 1);
        }
        cluster.nodes[joiner].blocked_indexes = 0..if is_inbound_blocked { joiner } else { 0 };
        cluster.run_for(120 * SECOND);
        assert!(!cluster.is_ready(joiner), "the restart continues");
        assert_eq!((cluster.count_hits(&[joiner]), cluster.count_blocks(joiner)), (BLOCK_COUNT, 0));
        cluster.nodes.iter_mut().for_each(|node| node.blocked_indexes = 0..0);
        cluster.run_for(4 * SECOND);
        assert!(cluster.is_ready(joiner) && cluster.count_owned_blocks() == BLOCK_COUNT);
    }
}

/// No node can tell this from a cluster whose clients are idle. `journal/handover.md` has the proof.
#[test]
fn joiner_that_no_client_reaches_hides_no_block_that_its_previous_owner_has_kept() {
    let mut cluster = Cluster::with_blocks(4);
    let joiner = cluster.add_node();
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_ready(joiner));
    assert_eq!(cluster.count_hits(&[joiner]), BLOCK_COUNT);
}

#[test]
fn joiners_wait_for_an_older_reservation_only_if_its_node_is_no_target() {
    for is_target in [false, true] {
        let mut cluster = Cluster::new(1);
        let reservations = Vec::from_iter((0..20).map(|number| (number, cluster.reserve_block(0, number))));
        let joiners = [(); 2].map(|()| cluster.add_node());
        joiners.iter().for_each(|&joiner| cluster.write_state(joiner, Some(Transit)));
        let mut reservations = reservations.into_iter();
        let (number, reservation) =
            reservations.find(|(number, _)| cluster.list_targets(*number).contains(&0) == is_target).unwrap();
        drop(reservations);
        cluster.run_for(3 * SECOND);
        assert_eq!(joiners.map(|joiner| cluster.is_ready(joiner)), [is_target; 2]);
        assert_eq!(cluster.commit_block(reservation, number), CommitOutcome::Committed);
        cluster.run_for(SECOND);
        assert!(joiners.iter().all(|&joiner| cluster.is_ready(joiner)));
        assert!(cluster.has_block(cluster.list_targets(number)[0], number));
    }
}

/// The placement is a part of each copy, so no setting of the ring is needed to move it.
#[test]
fn blocks_that_were_stored_again_with_another_run_length_move_with_their_new_runs() {
    let mut cluster = Cluster::new(1);
    let starts = || (0..40).map(|index| 8 * index);
    starts().for_each(|start| _ = cluster.put_run(0, start..start + 8));
    let joiners = [(); 2].map(|()| cluster.add_node());
    joiners.iter().for_each(|&joiner| cluster.write_state(joiner, Some(Transit)));
    cluster.read_rings();
    let is_displaced = |start: &u64| !cluster.list_targets(*start).contains(&0);
    let new_starts = starts().filter(is_displaced).map(|start| start + 4);
    let new_starts = Vec::from_iter(new_starts.filter(|start| cluster.list_targets(*start).contains(&0)));
    assert!(!new_starts.is_empty());
    for &start in &new_starts {
        let request = create_reserve_request(&cluster.create_batch(0, start..start + 4), Some(4), 1);
        let run = cluster.nodes[0].store.reserve_run(&request, cluster.now, || false).unwrap();
        assert_eq!((run.accepted_count, request.batch.keys[0]), (4, create_key(start)));
    }
    cluster.run_for(5 * SECOND);
    for start in new_starts {
        assert!((start..start + 4).all(|number| cluster.has_block(cluster.list_targets(start)[0], number)));
    }
}
