//! Outages of the store that begin or end for each node at another time, while the nodes reach each other.

use std::ops::Range;
use std::time::Duration;

use super::cluster::{Cluster, SECOND, create_request};
use crate::membership::promise::PromiseLedger;
use crate::membership::{DEFAULT_OUTAGE_LIMIT, MAX_MEMBER_TIMEOUT};
use crate::purge::{PurgeReply, PurgeWaitCause};
use crate::time::Timestamp;

fn set_store_reachable(cluster: &mut Cluster, indexes: Range<usize>, is_reachable: bool) {
    cluster.nodes[indexes].iter_mut().for_each(|node| node.reaches_store = is_reachable);
}

#[test]
fn nodes_keep_their_epochs_however_many_get_the_store_back_first() {
    for (node_count, early_count) in [(2, 1), (6, 1), (6, 3), (6, 5), (24, 1), (24, 12), (24, 23)] {
        // After a short outage, a majority with the store removes the rest.
        let short_outage = (2 * early_count < node_count).then_some(SECOND * 2);
        for outage in short_outage.into_iter().chain([SECOND * 7, SECOND * 20]) {
            let mut cluster = Cluster::default().start(node_count);
            let epochs = cluster.list_serving_epochs();
            cluster.set_store_reachable(false);
            cluster.run_for(outage);
            set_store_reachable(&mut cluster, 0..early_count, true);
            cluster.run_for(SECOND * 30);
            assert_eq!(
                cluster.read_ring().members.len(),
                node_count,
                "{early_count} first, after {outage:?}"
            );
            cluster.set_store_reachable(true);
            cluster.run_for(SECOND * 8);
            assert_eq!(cluster.list_serving_epochs(), epochs);
        }
    }
}

#[test]
fn half_of_the_ring_keeps_its_epochs_without_the_store_after_a_short_outage() {
    for node_count in [4, 6, 8] {
        let mut cluster = Cluster::default().start(node_count);
        let epochs = cluster.list_serving_epochs();
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 2);
        set_store_reachable(&mut cluster, 0..node_count / 2, true);
        cluster.run_for(SECOND * 30);
        assert_eq!(cluster.read_ring().members.len(), node_count, "half of the ring was removed");
        assert_eq!(cluster.list_serving_epochs(), epochs);
        set_store_reachable(&mut cluster, 1..node_count - 1, true);
        cluster.wait_until(SECOND * 12, |cluster| cluster.read_ring().members.len() == node_count - 1);
    }
}

#[test]
fn member_that_stays_in_an_outage_keeps_its_epoch_after_its_only_remover_has_left() {
    let mut cluster = Cluster::default().start(2);
    let epoch = cluster.nodes[1].lease.unwrap().epoch;
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 9);
    set_store_reachable(&mut cluster, 0..1, true);
    cluster.run_for(SECOND * 3);
    cluster.access_machine(0).start_leave();
    cluster.wait_until(SECOND * 10, |cluster| cluster.nodes[0].machine.has_left());
    cluster.nodes[0].is_running = false;
    cluster.run_for(SECOND * 60);
    cluster.set_store_reachable(true);
    cluster.run_for(SECOND * 8);
    assert_eq!(cluster.list_serving_epochs(), [epoch].into());
}

/// Each remover counts the silent nodes among only its 8 predecessors, so the result depends on which half it is.
#[test]
#[should_panic(expected = "nodes of the half without the store have lost their epochs")]
fn half_of_a_ring_of_over_nine_keeps_its_epochs_without_the_store_after_a_short_outage() {
    let count_lost_epochs = |node_count: usize, outage: Duration| {
        let mut cluster = Cluster::default().start(node_count);
        let epochs = cluster.list_serving_epochs();
        cluster.set_store_reachable(false);
        cluster.run_for(outage);
        (0..node_count).for_each(|index| cluster.nodes[index].reaches_store = index % 4 >= 2);
        cluster.run_for(SECOND * 30);
        epochs.difference(&cluster.list_serving_epochs()).count()
    };
    assert_eq!([count_lost_epochs(8, SECOND * 2), count_lost_epochs(24, SECOND * 7)], [0; 2]);
    assert_eq!(
        count_lost_epochs(24, SECOND * 2),
        0,
        "nodes of the half without the store have lost their epochs"
    );
}

#[test]
fn new_process_that_alone_has_the_store_makes_no_serving_node_lost() {
    let mut cluster = Cluster::default().start(12);
    cluster.set_store_reachable(false);
    cluster.restart_node(0);
    let epochs = cluster.list_serving_epochs();
    cluster.run_for(SECOND * 30);
    assert_eq!(cluster.read_ring().members.len(), 12);
    cluster.set_store_reachable(true);
    cluster.run_for(SECOND * 5);
    cluster.wait_until_active(SECOND);
    assert!(epochs.len() == 11 && cluster.list_serving_epochs().is_superset(&epochs));
}

#[test]
fn majority_without_the_store_keeps_its_epochs_and_a_purge_announces_the_wait_for_it() {
    let mut cluster = Cluster::default().start(4);
    cluster.complete_purge(0, &create_request(1, true));
    let epochs = cluster.list_serving_epochs();
    set_store_reachable(&mut cluster, 1..4, false);
    cluster.run_for(SECOND * 60);
    let Ok(PurgeReply::Waiting(wait)) = cluster.call_purge(0, &create_request(2, false)) else {
        panic!("the purge does not wait for the members that have not applied it");
    };
    assert_eq!(wait.cause, PurgeWaitCause::Leases);
    assert!(wait.remaining > SECOND * 200, "{wait:?}");
    cluster.set_store_reachable(true);
    assert!(cluster.complete_purge(0, &create_request(2, false)).0 < SECOND * 10);
    assert_eq!(cluster.list_serving_epochs(), epochs);
}

#[test]
fn node_that_stays_in_an_outage_leaves_the_ring_once_it_stops_serving() {
    for has_crash in [false, true] {
        let mut cluster = Cluster::default().start(4);
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 10);
        set_store_reachable(&mut cluster, 1..4, true);
        cluster.run_for(SECOND * 20);
        cluster.nodes[0].is_running = !has_crash;
        let timeout = if has_crash { SECOND * 9 } else { DEFAULT_OUTAGE_LIMIT - SECOND * 30 };
        cluster.wait_until(timeout, |cluster| cluster.nodes[1].ring.members.len() == 3);
        assert_eq!(cluster.list_serving_epochs().len(), 3);
    }
}

#[test]
fn node_that_alone_stays_without_the_store_after_a_short_interruption_is_removed() {
    for interruption in [SECOND * 2, SECOND * 4] {
        let mut cluster = Cluster::default().start(4);
        cluster.set_store_reachable(false);
        cluster.run_for(interruption);
        set_store_reachable(&mut cluster, 1..4, true);
        cluster.wait_until(SECOND * 16, |cluster| cluster.read_ring().members.len() == 3);
    }
}

#[test]
fn node_that_alone_is_cut_off_after_it_has_recovered_from_an_outage_is_removed() {
    let mut cluster = Cluster::default().start(4);
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 10);
    cluster.set_store_reachable(true);
    cluster.run_for(SECOND * 3);
    cluster.nodes[0].reaches_store = false;
    cluster.wait_until(SECOND * 12, |cluster| cluster.read_ring().members.len() == 3);
}

#[test]
fn node_that_alone_is_cut_off_is_removed_directly_after_its_join_and_beside_a_late_result() {
    let mut cluster = Cluster::default().start(3);
    let joiner = cluster.add_node("joiner");
    cluster.wait_until_active(SECOND * 3);
    cluster.nodes[joiner].reaches_store = false;
    for delay in [SECOND * 3 / 2, Duration::ZERO] {
        cluster.nodes.iter_mut().for_each(|node| node.result_delay = delay);
        cluster.run_for(SECOND);
    }
    cluster.wait_until(SECOND * 16, |cluster| cluster.read_ring().members.len() == 3);
}

#[test]
fn cleared_vote_does_not_prevent_promises_in_a_later_outage() {
    let mut cluster = Cluster::default().start(3);
    let epochs = cluster.list_serving_epochs();
    set_store_reachable(&mut cluster, 0..2, false);
    // The third node has voted against both, and has made neither lost.
    cluster.run_for(SECOND * 72 / 10);
    cluster.set_store_reachable(true);
    cluster.run_for(SECOND * 9);
    assert_eq!(cluster.list_serving_epochs(), epochs);
    cluster.set_store_reachable(false);
    cluster.nodes[0].is_running = false;
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.list_serving_epochs().len(), 2);
}

#[test]
fn vote_counts_until_a_restore_of_it_would_leave_no_voter() {
    let (mut ledger, get_time) = (PromiseLedger::default(), |seconds| Timestamp::ZERO + SECOND * seconds);
    assert!(ledger.cast_vote(1, 7, DEFAULT_OUTAGE_LIMIT, get_time(0)));
    for (seconds, sequence, is_new_epoch, expected) in [
        (10, 7, false, false),
        (20, 7, false, false),
        (30, 8, false, false),
        (36, 8, true, false),
        (41, 8, false, false),
        (42, 8, false, true),
    ] {
        if is_new_epoch {
            ledger.restart_vote_timers();
        }
        ledger.drop_cleared_votes(|_| Some(sequence), get_time(seconds), get_time(seconds));
        assert_eq!(ledger.grant_promise(1, MAX_MEMBER_TIMEOUT, get_time(seconds)), expected, "{seconds} s");
    }
}
