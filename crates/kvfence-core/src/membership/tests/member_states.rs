//! Joins and leaves, and what they cost the store.

use std::time::Duration;

use super::cluster::{Cluster, SECOND};
use crate::membership::Phase;
use crate::membership::former_members::MAX_ADDRESS_COUNT;
use crate::ring::{MemberState, RunLayout};

#[test]
fn first_start_takes_under_a_second_on_a_new_store_and_a_quarantine_on_another() {
    for node_count in [1, 3] {
        for (mut cluster, quarantine) in
            [(Cluster::create_new(), Duration::ZERO), (Cluster::default(), SECOND * 6)]
        {
            cluster.add_nodes(node_count);
            let duration = cluster.wait_until_active(SECOND * 10);
            assert!((quarantine..quarantine + SECOND).contains(&duration), "{duration:?}");
        }
    }
}

#[test]
fn single_join_is_active_within_three_seconds() {
    for node_count in [1, 4, 48] {
        let mut cluster = Cluster::default().start(node_count);
        cluster.add_nodes(1);
        cluster.wait_until_active(SECOND * 3);
    }
}

#[test]
fn joiner_waits_for_each_members_ring_and_handover() {
    let mut cluster = Cluster::default().start(12);
    (cluster.nodes[5].reaches_store, cluster.nodes[7].hands_over) = (false, false);
    let joiner = cluster.add_node("joiner");
    cluster.run_for(SECOND * 3);
    assert_eq!(cluster.get_statistics(joiner).member_state, Some(MemberState::Standby));
    cluster.nodes[5].reaches_store = true;
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.get_statistics(joiner).member_state, Some(MemberState::Transit));
    cluster.nodes[7].hands_over = true;
    cluster.wait_until_active(SECOND * 3);
}

/// Restarts all nodes 5 s apart, and returns the longest time until one is `Active`.
fn measure_rolling_crashes(node_count: usize, is_oldest_first: bool) -> Duration {
    let mut cluster = Cluster::default().start(node_count);
    let mut order = Vec::from_iter(0..node_count);
    order.sort_by_key(|index| cluster.nodes[*index].lease.unwrap().epoch.revision);
    if !is_oldest_first {
        order.reverse();
    }
    let (mut waiting, mut longest) = (Vec::new(), Duration::ZERO);
    for step in 0..(node_count + 6) * 50 {
        if let Some(&index) = order.get(step / 50).filter(|_| step % 50 == 0) {
            cluster.restart_node(index);
            waiting.push((index, cluster.now));
        }
        cluster.run_for(SECOND / 10);
        longest = longest
            .max(waiting.first().map_or(Duration::ZERO, |(_, time)| cluster.now.duration_since(*time)));
        waiting.retain(|(index, _)| cluster.get_statistics(*index).member_state != Some(MemberState::Active));
    }
    longest
}

/// A restarted node waits for its name, and in its first step for the removal of at most one dead member.
#[test]
fn dead_oldest_member_delays_no_join_beyond_its_removal() {
    for (node_count, is_oldest_first) in [(6, true), (10, true), (24, true), (10, false)] {
        let duration = measure_rolling_crashes(node_count, is_oldest_first);
        assert!(duration < SECOND * 15, "{duration:?} with {node_count} nodes");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn restarted_node_is_active_within_thirteen_seconds_while_other_nodes_crash() {
    let duration = measure_rolling_crashes(10, true);
    assert!(
        duration < SECOND * 13,
        "known issue: the first step waits for a dead member's removal, {duration:?} in all"
    );
}

#[test]
fn joiner_waits_for_the_handover_of_a_silent_member_unless_another_process_has_its_address() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::default().start(12);
        let index = (0..12).max_by_key(|index| cluster.nodes[*index].lease.unwrap().epoch.revision).unwrap();
        cluster.nodes[index].hands_over = false;
        let joiner = cluster.add_node("joiner");
        cluster.run_for(SECOND * 3);
        match is_restarted {
            true => cluster.restart_node(index),
            false => cluster.nodes[index].reaches_store = false,
        }
        cluster.run_for(SECOND * 4);
        let expected = if is_restarted { MemberState::Active } else { MemberState::Transit };
        assert_eq!(cluster.get_statistics(joiner).member_state, Some(expected));
    }
}

#[test]
fn joiner_takes_no_blocks_until_its_checkers_reach_it() {
    let mut cluster = Cluster::default().start(4);
    let joiner = cluster.add_node("joiner");
    cluster.nodes[joiner].is_reachable = false;
    cluster.run_for(SECOND * 5);
    assert_eq!(cluster.get_statistics(joiner).member_state, Some(MemberState::Standby));
    cluster.nodes[joiner].is_reachable = true;
    cluster.wait_until_active(SECOND * 3);
}

/// The members report their handover, as they do once a joiner has failed for long. No node leaves, because none reaches another.
#[test]
fn joiner_stays_in_transit_while_its_pulls_fail_or_no_member_reaches_it() {
    for has_failed_sources in [false, true] {
        let mut cluster = Cluster::default().start(3);
        cluster.nodes[0].hands_over = false;
        let joiner = cluster.add_node("joiner");
        let get_state = |cluster: &Cluster| cluster.get_statistics(joiner).member_state;
        cluster.wait_until(SECOND * 3, |cluster| get_state(cluster) == Some(MemberState::Transit));
        cluster.access_machine(joiner).set_failed_sources(has_failed_sources);
        cluster.nodes.iter_mut().for_each(|node| node.is_reachable = has_failed_sources);
        cluster.run_for(SECOND * 30);
        cluster.nodes[0].hands_over = true;
        cluster.run_for(SECOND * 10);
        assert_eq!(get_state(&cluster), Some(MemberState::Transit));
        cluster.access_machine(joiner).set_failed_sources(false);
        cluster.nodes.iter_mut().for_each(|node| node.is_reachable = true);
        cluster.wait_until_active(SECOND * 4);
    }
}

#[test]
fn joiner_stays_in_transit_only_while_most_members_no_longer_reach_it() {
    for (blocked_count, expected) in [(1, MemberState::Active), (2, MemberState::Transit)] {
        let mut cluster = Cluster::default().start(3);
        cluster.nodes[0].hands_over = false;
        let joiner = cluster.add_node("joiner");
        let get_state = |cluster: &Cluster| cluster.get_statistics(joiner).member_state;
        cluster.wait_until(SECOND * 3, |cluster| get_state(cluster) == Some(MemberState::Transit));
        cluster.nodes[..blocked_count].iter_mut().for_each(|node| node.reaches_peers = false);
        cluster.run_for(SECOND * 30);
        cluster.nodes[0].hands_over = true;
        cluster.run_for(SECOND * 90);
        assert_eq!(get_state(&cluster), Some(expected));
        cluster.nodes.iter_mut().for_each(|node| node.reaches_peers = true);
        cluster.wait_until_active(SECOND * 5);
    }
}

#[test]
fn drain_passes_through_transit_and_a_leave_serves_until_its_lease_ends() {
    let mut cluster = Cluster::default().start(3);
    cluster.access_machine(0).start_drain();
    for state in [MemberState::Transit, MemberState::Standby] {
        cluster.wait_until(SECOND / 10, |cluster| cluster.nodes[0].ring.members[0].state == state);
    }
    cluster.access_machine(0).start_leave();
    let lease = cluster.nodes[0].lease.unwrap();
    cluster.wait_until(SECOND * 6, |cluster| cluster.nodes[0].lease != Some(lease));
    assert!(cluster.now >= lease.expires_at && cluster.nodes[0].lease.is_none());
    cluster.wait_until(SECOND, |cluster| cluster.read_ring().members.len() == 2);
    assert!(cluster.now >= lease.expires_at + SECOND / 2);
    cluster.wait_until(SECOND / 10, |cluster| cluster.nodes[0].machine.has_left());
}

#[test]
fn run_length_changes_only_in_a_ring_without_members() {
    let mut cluster = Cluster::default().start(2);
    cluster.run_layout = RunLayout { run_length: 3 };
    let joiner = cluster.add_node("joiner");
    cluster.run_for(SECOND * 20);
    let statistics = cluster.get_statistics(joiner);
    assert_eq!((statistics.phase, statistics.ring_run_length), (Phase::RunLengthMismatch, Some(8)));
    cluster.nodes[..joiner].iter_mut().for_each(|node| node.is_running = false);
    cluster.wait_until_active(SECOND * 10);
    assert_eq!(cluster.read_ring().run_layout, cluster.run_layout);
}

#[test]
fn mass_start_and_later_changes_load_the_store_linearly() {
    const NODE_COUNT: u64 = 256;
    let mut cluster = Cluster::default();
    cluster.add_nodes(NODE_COUNT as usize);
    cluster.wait_until_active(SECOND * 12);
    assert!(cluster.load.conflict_count < NODE_COUNT * 3, "{:?}", cluster.load);
    assert!(cluster.load.transaction_count < NODE_COUNT * 40, "{:?}", cluster.load);
    // Each node must read each member in each of its three states.
    assert!(cluster.load.entry_count < NODE_COUNT * NODE_COUNT * 7, "{:?}", cluster.load);

    cluster.run_for(SECOND * 2);
    let (before, read_count) = (cluster.load, cluster.get_statistics(0).ring_read_count);
    cluster.add_nodes(1);
    cluster.wait_until_active(SECOND * 6);
    let transaction_count = cluster.load.transaction_count - before.transaction_count;
    assert!(transaction_count < NODE_COUNT * 12, "{transaction_count}");
    assert!(cluster.load.entry_count - before.entry_count < transaction_count * 20, "{:?}", cluster.load);
    assert_eq!(cluster.get_statistics(0).ring_read_count, read_count);

    // Only the joiner and the oldest member scan the ring, also for a drain, a leave and a crash.
    cluster.run_for(SECOND * 2);
    cluster.access_machine(9).start_drain();
    cluster.run_for(SECOND * 2);
    cluster.access_machine(9).start_leave();
    cluster.run_for(SECOND * 8);
    cluster.nodes[9..11].iter_mut().for_each(|node| node.is_running = false);
    cluster.run_for(SECOND * 10);
    let scan_count = cluster.load.scan_count - before.scan_count;
    assert!(scan_count < NODE_COUNT / 2, "{scan_count}");
    let ring = cluster.read_ring();
    assert_eq!(ring.members.len() as u64, NODE_COUNT - 1);
    assert!(cluster.nodes.iter().all(|node| !node.is_running || *node.ring == ring));
}

#[test]
fn removals_leave_a_bounded_number_of_keys_and_every_cache_follows() {
    let mut cluster = Cluster::default().start(4);
    // Member 1 reads the removals only after their compaction.
    for round in 0..10 {
        let first = cluster.nodes.len();
        cluster.add_nodes(20);
        cluster.wait_until_active(SECOND * 5);
        (first..first + 20).for_each(|index| cluster.access_machine(index).start_leave());
        cluster.run_for(SECOND * 5);
        cluster.nodes[1].reaches_store = false;
        cluster.run_for(SECOND * 2);
        cluster.nodes[1].reaches_store = true;
        cluster.run_for(SECOND * 2);
        cluster.nodes[first..].iter_mut().for_each(|node| node.is_running = false);
        let ring = cluster.read_ring();
        assert_eq!(ring.members.len(), 4);
        assert!(cluster.nodes[..4].iter().all(|node| *node.ring == ring), "round {round}");
        assert!(cluster.store.count_keys() < 100 + MAX_ADDRESS_COUNT);
    }
    assert_eq!(cluster.get_statistics(1).epoch_count, 1);
}
