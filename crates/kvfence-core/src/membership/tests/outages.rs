//! Outages of the store, and the loss of nodes.

use std::time::Duration;

use super::cluster::{Cluster, SECOND};
use crate::membership::promise::PromiseLedger;
use crate::membership::store::{Selector, Transaction, Write};
use crate::membership::{DEFAULT_OUTAGE_LIMIT, MAX_MEMBER_TIMEOUT, PeerReply, PeerRequest, Phase, Timing};
use crate::time::Timestamp;

#[test]
fn epochs_survive_an_outage_below_the_limit_and_end_at_it() {
    for node_count in [1, 2, 12] {
        let mut cluster = Cluster::default().start(node_count);
        let epochs = cluster.list_serving_epochs();
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 270);
        assert_eq!(cluster.get_statistics(0).phase, Phase::ServingOnPromises);
        cluster.set_store_reachable(true);
        cluster.run_for(SECOND * 20);
        assert_eq!(cluster.list_serving_epochs(), epochs);

        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 275);
        assert!(cluster.list_serving_epochs().is_empty());
        assert_eq!(cluster.get_statistics(0).phase, Phase::Fenced);
        cluster.set_store_reachable(true);
        // The nodes delete their records, and then wait to join the empty ring.
        cluster.run_for(SECOND + MAX_MEMBER_TIMEOUT);
        cluster.wait_until_active(SECOND * 2);
        assert!(cluster.list_serving_epochs().is_disjoint(&epochs));
    }
}

#[test]
fn node_that_takes_blocks_survives_an_outage_directly_after_its_join() {
    for (earlier_count, node_count) in [(0, 1), (0, 4), (1, 1), (12, 1)] {
        let mut cluster = Cluster::default().start(earlier_count);
        cluster.add_nodes(node_count);
        cluster.wait_until_active(SECOND * 10);
        let epochs = cluster.list_serving_epochs();
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 30);
        assert_eq!(cluster.list_serving_epochs(), epochs);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn joiner_survives_an_outage_directly_after_its_registration() {
    let mut cluster = Cluster::default().start(1);
    let epochs = cluster.list_serving_epochs();
    let joiner = cluster.add_node("joiner");
    cluster.wait_until(SECOND, |cluster| cluster.nodes[joiner].lease.is_some());
    let all_epochs = cluster.list_serving_epochs();
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 30);
    assert!(cluster.list_serving_epochs().is_superset(&epochs));
    assert_eq!(cluster.list_serving_epochs(), all_epochs, "known issue: the joiner uses no promises yet");
}

#[test]
fn member_of_two_survives_an_outage_directly_after_the_other_has_begun_to_stop() {
    let mut cluster = Cluster::default().start(2);
    cluster.access_machine(1).start_drain();
    cluster.run_for(SECOND / 4);
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 50);
    assert!(cluster.nodes[0].lease.is_some());
    cluster.nodes[1].is_running = false;
    cluster.run_for(SECOND * 10);
    assert!(cluster.nodes[0].lease.is_some());
}

#[test]
fn last_node_serves_until_its_outage_limit_after_all_others_have_stopped_in_the_outage() {
    let mut cluster = Cluster::default().start(5);
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 10);
    (1..5).for_each(|index| cluster.access_machine(index).start_drain());
    cluster.run_for(SECOND * 6);
    cluster.nodes[1..].iter_mut().for_each(|node| node.is_running = false);
    for _ in 0..250 {
        cluster.run_for(SECOND);
        let grant = cluster.nodes[0].lease.unwrap().check(cluster.now).unwrap();
        assert!(grant.remaining < MAX_MEMBER_TIMEOUT, "{grant:?}");
    }
    cluster.run_for(SECOND * 10);
    assert_eq!(cluster.nodes[0].lease, None);
}

#[test]
fn remover_that_leaves_after_the_outage_keeps_its_long_promise() {
    let mut cluster = Cluster::default().start(3);
    let epoch = cluster.nodes[0].lease.unwrap().epoch;
    // The third node keeps the store, and votes.
    cluster.nodes[..2].iter_mut().for_each(|node| node.reaches_store = false);
    cluster.access_machine(1).start_drain();
    cluster.run_for(SECOND * 12);
    cluster.nodes[0].reaches_peers = false;
    cluster.nodes[0].is_reachable = false;
    cluster.nodes[1].reaches_store = true;
    cluster.access_machine(1).start_leave();
    cluster.run_for(SECOND * 60);
    assert!(cluster.nodes[1].machine.has_left() && cluster.list_serving_epochs().contains(&epoch));
    assert_eq!(cluster.read_ring().lost_epochs, [epoch]);
}

#[test]
fn joiner_that_a_member_has_not_read_uses_no_promises() {
    let mut cluster = Cluster::default().start(12);
    cluster.nodes[0].reaches_store = false;
    let joiner = cluster.add_node("joiner");
    cluster.run_for(SECOND * 2);
    assert!(cluster.nodes[joiner].lease.is_some());
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 6);
    assert_eq!(cluster.nodes[joiner].lease, None);
}

#[test]
fn node_that_is_paused_in_an_outage_ends_only_its_own_epoch() {
    let mut cluster = Cluster::default().start(4);
    cluster.set_store_reachable(false);
    for index in [0, 1] {
        cluster.nodes[index].is_running = false;
        cluster.run_for(SECOND * 20);
        cluster.nodes[index].is_running = true;
        cluster.run_for(SECOND * 20);
        // Node 0 gives promises without an epoch while node 1 is paused.
        assert_eq!(cluster.list_serving_epochs().len(), 3 - index);
    }
}

#[test]
fn node_that_alone_is_cut_off_is_removed_by_votes() {
    for node_count in [2, 4, 20] {
        let mut cluster = Cluster::default().start(node_count);
        cluster.nodes[0].reaches_store = false;
        cluster.wait_until(SECOND * 8, |cluster| cluster.read_ring().members.len() == node_count - 1);
        assert_eq!((cluster.nodes[0].lease, cluster.read_ring().lost_epochs), (None, Vec::new()));
    }
}

#[test]
fn majority_without_the_store_is_lost_and_stays_listed_while_it_serves() {
    let mut cluster = Cluster::default().start(4);
    cluster.lose_all_but_first_node();
    let ring = cluster.read_ring();
    assert_eq!((ring.members.len(), ring.lost_epochs.len(), cluster.list_serving_epochs().len()), (1, 3, 4));
    cluster.wait_until(DEFAULT_OUTAGE_LIMIT, |cluster| cluster.read_ring().lost_epochs.len() < 3);
    assert_eq!(cluster.list_serving_epochs().len(), 1);
}

#[test]
fn lost_node_that_returns_deletes_its_own_record() {
    let mut cluster = Cluster::default().start(4);
    cluster.lose_all_but_first_node();
    cluster.run_for(SECOND * 9);
    assert_eq!(cluster.read_ring().lost_epochs.len(), 3);
    cluster.set_store_reachable(true);
    cluster.run_for(SECOND * 9);
    let ring = cluster.read_ring();
    assert_eq!((ring.members.len(), ring.lost_epochs.len()), (4, 0));
}

#[test]
fn nodes_serve_within_twelve_seconds_of_a_crash_of_all_whatever_their_names() {
    for name in ["node-0", "other"] {
        let mut cluster = Cluster::default().start(48);
        cluster.nodes.iter_mut().for_each(|node| node.is_running = false);
        cluster.add_node(name);
        cluster.wait_until_active(SECOND * 12);
        assert_eq!(cluster.read_ring().lost_epochs.len(), 48);
    }
}

#[test]
fn crashed_member_whose_key_an_operator_deletes_leaves_every_ring() {
    for kind in ["/ring/members/", "/heartbeats/"] {
        let mut cluster = Cluster::default().start(3);
        let incarnation = cluster.nodes[0].lease.unwrap().epoch.incarnation;
        cluster.nodes[0].is_running = false;
        let suffix = if kind == "/heartbeats/" { format!("{incarnation:016x}") } else { "node-0".into() };
        let key = format!("v3/{}{kind}{suffix}", cluster.read_ring().version.generation);
        let key_count = cluster.store.count_keys();
        cluster.store.execute(&Transaction {
            writes: vec![Write::Delete(Selector::Key(key))],
            ..Transaction::default()
        });
        assert_eq!(cluster.store.count_keys(), key_count - 1);
        cluster.wait_until(SECOND * 15, |cluster| {
            cluster.nodes[1..].iter().all(|node| node.ring.members.len() == 2)
        });
    }
}

#[test]
fn remover_never_votes_during_a_promise_and_never_promises_while_a_vote_is_stored() {
    let (mut ledger, get_time) =
        (PromiseLedger::default(), |seconds| Timestamp::ZERO + Duration::from_secs(seconds));
    assert!(ledger.grant_promise(1, MAX_MEMBER_TIMEOUT, get_time(0)));
    assert!(!ledger.cast_vote(1, 1, DEFAULT_OUTAGE_LIMIT, get_time(5)));
    assert!(ledger.cast_vote(1, 1, DEFAULT_OUTAGE_LIMIT, get_time(6)));
    for (seconds, has_record) in [(7, false), (1000, true)] {
        ledger.drop_old_votes(|_| has_record, get_time(seconds));
        assert!(!ledger.grant_promise(1, MAX_MEMBER_TIMEOUT, get_time(seconds)));
    }
    assert!(ledger.grant_promise(2, MAX_MEMBER_TIMEOUT, get_time(1000)));
    assert_eq!([1005, 1006].map(|seconds| ledger.close(get_time(seconds))), [false, true]);
    assert!(!ledger.grant_promise(2, MAX_MEMBER_TIMEOUT, get_time(1006)));
}

#[test]
fn member_timeout_above_the_maximum_is_lowered() {
    let timing = Timing { member_timeout: SECOND * 60, ..Timing::default() };
    let cluster = Cluster { timing, ..Cluster::default() }.start(2);
    assert!(cluster.nodes[0].lease.unwrap().expires_at < cluster.now + MAX_MEMBER_TIMEOUT);
}

#[test]
fn node_without_a_lease_vouches_for_no_purge_history() {
    let mut cluster = Cluster::default().start(1);
    for (delay, is_declined) in [(Duration::ZERO, false), (MAX_MEMBER_TIMEOUT, true)] {
        let reply = cluster.nodes[0]
            .machine
            .handle_peer_request(&PeerRequest::GetCompletionAges, cluster.now + delay);
        assert_eq!(reply == PeerReply::Declined, is_declined);
    }
}

#[test]
fn join_whose_result_arrives_after_its_lease_begins_no_epoch() {
    let mut cluster = Cluster::default().start(1);
    let joiner = cluster.add_node("joiner");
    cluster.nodes[joiner].result_delay = MAX_MEMBER_TIMEOUT;
    cluster.wait_until(SECOND * 30, |cluster| cluster.read_ring().members.len() == 2);
    let late_epoch = cluster.read_ring().members[0].epoch;
    cluster.nodes[joiner].result_delay = Duration::ZERO;
    cluster.wait_until_active(SECOND * 10);
    assert_eq!(cluster.get_statistics(joiner).epoch_count, 1);
    assert!(!cluster.list_serving_epochs().contains(&late_epoch));
}

#[test]
fn store_that_fails_for_each_node_at_other_times_ends_no_epoch() {
    let mut cluster = Cluster::default().start(4);
    let epochs = cluster.list_serving_epochs();
    for round in 0..40 {
        // One node has no heartbeat for 7 s, and the others have errors between theirs.
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            node.reaches_store = round % 2 == 0 && index != round / 8 % 4;
        }
        cluster.run_for(SECOND * 9 / 10);
    }
    assert_eq!(cluster.list_serving_epochs(), epochs);
}

#[test]
fn removers_that_have_stopped_count_as_votes() {
    for (cluster, node_count, stopped_count, lost_count) in [
        (Cluster::create_new(), 2, 1, 0),
        (Cluster::default(), 4, 2, 0),
        // No running node can exclude that a restore has brought the list back.
        (Cluster::default(), 2, 1, 1),
    ] {
        let mut cluster = cluster.start(node_count);
        (0..stopped_count).for_each(|index| cluster.access_machine(index).start_leave());
        cluster.nodes[node_count - 1].is_running = false;
        cluster.run_for(SECOND * 7);
        cluster.nodes[..stopped_count].iter_mut().for_each(|node| node.is_running = false);
        cluster.add_nodes(stopped_count);
        cluster.wait_until_active(SECOND * 10);
        assert_eq!(cluster.read_ring().lost_epochs.len(), lost_count);
    }
}

#[test]
fn outage_directly_after_nodes_have_left_ends_no_other_epoch() {
    for (node_count, stopped_count) in [(2, 1), (3, 1), (6, 2), (12, 6)] {
        let mut cluster = Cluster::default().start(node_count);
        (0..stopped_count).for_each(|index| cluster.access_machine(index).start_leave());
        cluster.wait_until(SECOND * 7, |cluster| {
            cluster.read_ring().members.len() == node_count - stopped_count
        });
        cluster.nodes[..stopped_count].iter_mut().for_each(|node| node.is_running = false);
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 30);
        assert_eq!(cluster.list_serving_epochs().len(), node_count - stopped_count);
    }
}

#[test]
fn store_errors_without_a_gap_do_not_restart_the_timer_of_a_lost_node() {
    let mut cluster = Cluster::default().start(4);
    cluster.nodes[1..].iter_mut().for_each(|node| node.is_running = false);
    for expected in [3, 3, 0] {
        cluster.run_for(SECOND * 103);
        assert_eq!(cluster.read_ring().lost_epochs.len(), expected);
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 2);
        cluster.set_store_reachable(true);
    }
}
