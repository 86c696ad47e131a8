//! Former members that serve on another store.

use std::time::Duration;

use super::cluster::{Cluster, SECOND, create_request};
use crate::membership::PeerRequest;
use crate::membership::store::MemoryStore;
use crate::purge::{PurgeReply, PurgeWaitCause};
use crate::ring::MemberState;

/// Returns a cluster whose first node has formed a second ring.
fn split_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::default().start(node_count);
    cluster.switch_to_copy(&[0]);
    cluster.run_for(SECOND * 30);
    cluster
}

fn set_peers_reachable(cluster: &mut Cluster, is_reachable: bool) {
    cluster.nodes.iter_mut().for_each(|node| node.is_reachable = is_reachable);
}

/// Repeats a purge on the node at `index` for `duration`. The operator's statement ends every other long wait.
#[track_caller]
fn assert_purge_waits(cluster: &mut Cluster, index: usize, are_old_nodes_stopped: bool, duration: Duration) {
    let call_id = cluster.now.duration_since(Default::default()).as_millis() as u64;
    let (request, end_time) = (create_request(call_id, are_old_nodes_stopped), cluster.now + duration);
    let mut cause = None;
    while cluster.now < end_time {
        let reply = cluster.call_purge(index, &request);
        let Ok(PurgeReply::Waiting(wait)) = reply else { panic!("the purge has ended with {reply:?}") };
        cause = Some(wait.cause);
    }
    assert_eq!(cause, Some(PurgeWaitCause::SecondRing));
}

#[test]
fn purge_does_not_return_while_a_former_member_serves_on_a_copy_of_the_store() {
    let mut cluster = split_cluster(2);
    assert!(cluster.nodes[0].lease.is_some());
    assert_purge_waits(&mut cluster, 1, false, SECOND * 330);
    assert_purge_waits(&mut cluster, 1, true, SECOND * 30);
    assert_purge_waits(&mut cluster, 0, true, SECOND * 30);
}

#[test]
fn both_rings_report_the_other_and_the_smaller_one_is_not_ready() {
    let cluster = split_cluster(3);
    for index in 0..3 {
        let statistics = cluster.get_statistics(index);
        assert_eq!((statistics.foreign_ring_count, statistics.has_second_store), (1, true));
        assert_eq!(statistics.has_larger_ring, index == 0);
    }
}

#[test]
fn purge_waits_after_every_node_of_both_rings_was_replaced_at_another_address() {
    let mut cluster = split_cluster(2);
    for old_index in 0..4 {
        cluster.add_nodes(1);
        cluster.nodes[old_index + 2].uses_second_store = old_index % 2 == 0;
        cluster.wait_until_active(SECOND * 10);
        cluster.nodes[old_index].is_running = false;
        cluster.run_for(SECOND * 10);
    }
    assert_purge_waits(&mut cluster, 4, true, SECOND * 30);
    assert_purge_waits(&mut cluster, 5, true, SECOND * 30);
}

#[test]
fn purge_waits_after_a_restart_of_all_nodes_of_both_rings() {
    let mut cluster = split_cluster(3);
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.run_for(SECOND * 20);
    assert_purge_waits(&mut cluster, 2, true, SECOND * 30);
}

#[test]
fn purge_waits_for_a_node_that_has_restarted_on_a_copy_or_on_an_empty_store() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::default().start(3);
        cluster.switch_to_copy(&[0]);
        if is_empty {
            cluster.second_store = MemoryStore::default();
        }
        cluster.restart_node(0);
        cluster.run_for(SECOND * 30);
        assert_purge_waits(&mut cluster, 1, true, SECOND * 30);
        assert_purge_waits(&mut cluster, 0, true, SECOND * 30);
    }
}

/// Each side has removed the other, so both keep the generation. The purge begins before the next regular round.
#[test]
fn purge_waits_once_a_partition_between_two_copies_has_ended() {
    for delay in (0..12).step_by(3).map(|seconds| SECOND * seconds) {
        let mut cluster = Cluster::default().start(4);
        cluster.complete_purge(2, &create_request(1, true));
        let epochs = cluster.list_serving_epochs();
        set_peers_reachable(&mut cluster, false);
        cluster.switch_to_copy(&[0, 1]);
        cluster.run_for(SECOND * 20 + delay);
        set_peers_reachable(&mut cluster, true);
        assert_purge_waits(&mut cluster, 2, false, SECOND * 30);
        assert_eq!(cluster.list_serving_epochs(), epochs);
    }
}

/// A crash and a partition give the ring the same inputs.
#[test]
fn silent_second_ring_delays_a_purge_until_its_outage_limit_or_the_operators_statement() {
    for (are_old_nodes_stopped, expected_seconds) in [(false, 295..320), (true, 6..12)] {
        let mut cluster = split_cluster(3);
        cluster.run_for(SECOND * 300);
        cluster.nodes[0].is_running = false;
        cluster.run_for(SECOND * 3);
        let (duration, _) = cluster.complete_purge(2, &create_request(1, are_old_nodes_stopped));
        assert!(expected_seconds.contains(&duration.as_secs()), "{duration:?}");
        assert_eq!(cluster.get_statistics(2).foreign_ring_count, 0);
    }
}

#[test]
fn purge_completes_once_the_second_ring_has_returned_and_its_grants_have_ended() {
    let mut cluster = split_cluster(3);
    assert_purge_waits(&mut cluster, 1, true, SECOND * 20);
    let old_lease = cluster.nodes[0].lease.unwrap();
    cluster.nodes[0].uses_second_store = false;
    cluster.wait_until(SECOND * 20, |cluster| cluster.get_statistics(1).pending_purge_count == 0);
    assert!(old_lease.check(cluster.now).is_none());
    assert_eq!(cluster.read_ring().members.len(), 3);
}

#[test]
fn rejoins_and_wipes_of_one_store_show_no_second_ring() {
    let mut cluster = Cluster::default().start(12);
    for step in 0..6 {
        match step % 3 {
            0 => cluster.restore_store(&MemoryStore::default()),
            _ => cluster.restart_node(step),
        }
        let end_time = cluster.now + SECOND * 20;
        cluster.wait_until(SECOND * 21, |cluster| {
            assert!((0..12).all(|index| !cluster.get_statistics(index).has_second_store));
            cluster.now >= end_time
        });
    }
    assert!(cluster.complete_purge(0, &create_request(1, true)).0 < SECOND * 10);
}

#[test]
fn address_that_arrives_in_the_final_wait_is_asked_and_its_sighting_restarts_that_wait() {
    let mut cluster = Cluster::default();
    cluster.add_nodes(2);
    cluster.nodes[1].uses_second_store = true;
    let mut cluster = cluster.start(0);
    let now = cluster.now;
    cluster.access_machine(0).start_purge(0, create_request(1, true), now);
    cluster.run_for(SECOND * 6);
    let now = cluster.now;
    cluster.access_machine(0).handle_peer_request(&PeerRequest::GetLease { address: "1".into() }, now);
    cluster.wait_until(SECOND * 5, |cluster| cluster.get_statistics(0).has_second_store);
    assert_eq!(cluster.get_statistics(0).pending_purge_count, 1);

    // The new process has no lease, and does not know of its predecessor's grants.
    cluster.restart_node(1);
    cluster.nodes[1].reaches_store = false;
    cluster.wait_until(SECOND * 6, |cluster| !cluster.get_statistics(0).has_second_store);
    let duration =
        cluster.wait_until(SECOND * 9, |cluster| cluster.get_statistics(0).pending_purge_count == 0);
    assert!(duration >= SECOND * 6, "{duration:?}");
}

/// Only the copy has an address of the other side, in records that stay lost until their outage limit.
#[test]
fn purge_waits_for_a_replacement_that_starts_on_a_copy_at_another_address() {
    for name in ["node-2", "node-3"] {
        let mut cluster = Cluster::default().start(3);
        cluster.complete_purge(0, &create_request(1, true));
        cluster.switch_to_copy(&[]);
        cluster.nodes[2].is_running = false;
        let index = cluster.add_node(name);
        cluster.nodes[index].uses_second_store = true;
        cluster.wait_until(SECOND * 30, |cluster| {
            cluster.get_statistics(index).member_state == Some(MemberState::Active)
        });
        assert_purge_waits(&mut cluster, 0, false, SECOND * 30);
    }
}

#[test]
fn smaller_ring_is_not_ready_while_its_copy_lists_the_other_ring_as_lost() {
    let mut cluster = Cluster::default().start(3);
    cluster.switch_to_copy(&[0]);
    cluster.restart_node(0);
    cluster.run_for(SECOND * 30);
    let statistics = cluster.get_statistics(0);
    assert_eq!(statistics.lost_member_count, 3);
    assert!(statistics.has_second_store && statistics.has_larger_ring);
}

/// No node has a neighbor in the other ring, so only the sightings have its addresses.
#[test]
fn purge_waits_after_a_wipe_of_both_stores_in_a_short_partition() {
    let mut cluster = split_cluster(3);
    set_peers_reachable(&mut cluster, false);
    cluster.run_for(SECOND * 2);
    cluster.restore_store(&MemoryStore::default());
    cluster.second_store = MemoryStore::default();
    cluster.run_for(SECOND * 2);
    set_peers_reachable(&mut cluster, true);
    cluster.run_for(SECOND * 20);
    assert_purge_waits(&mut cluster, 1, true, SECOND * 30);
}

#[test]
fn operators_statement_also_covers_an_answer_that_the_store_lacks_so_far() {
    for delay in (0..20).map(|index| SECOND / 10 * index) {
        let mut cluster = split_cluster(3);
        cluster.run_for(delay);
        cluster.nodes[0].is_running = false;
        let (duration, _) = cluster.complete_purge(2, &create_request(1, true));
        assert!((6..12).contains(&duration.as_secs()), "{duration:?} after a delay of {delay:?}");
    }
}

#[test]
fn lost_members_that_serve_on_promises_are_no_second_ring() {
    let mut cluster = Cluster::default().start(5);
    cluster.lose_all_but_first_node();
    let end_time = cluster.now + SECOND * 60;
    cluster.wait_until(SECOND * 61, |cluster| {
        assert!((0..5).all(|index| !cluster.get_statistics(index).has_second_store));
        cluster.now >= end_time
    });
    assert_eq!((cluster.get_statistics(0).lost_member_count, cluster.list_serving_epochs().len()), (4, 5));
}
