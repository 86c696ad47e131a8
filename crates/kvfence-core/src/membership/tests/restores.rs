//! Wipes and restores of the store.

use std::time::Duration;

use super::cluster::{Cluster, SECOND, create_request};
use crate::membership::store::{MemoryStore, Selector, Transaction, Write};
use crate::membership::{MAX_MEMBER_TIMEOUT, MIN_MEMBER_TIMEOUT, Timing};
use crate::ring::MemberState;

fn raise_revision(store: &mut MemoryStore) {
    for _ in 0..10_000 {
        store.execute(&Transaction {
            writes: vec![Write::Put("other".into(), Vec::new())],
            ..Transaction::default()
        });
    }
}

/// Restores `snapshot`, and checks that the running nodes form a new generation after a quarantine.
#[track_caller]
fn check_new_generation(cluster: &mut Cluster, snapshot: &MemoryStore) {
    let generation = cluster.read_ring().version.generation;
    cluster.restore_store(snapshot);
    cluster.run_for(SECOND);
    assert!(cluster.list_serving_epochs().is_empty());
    assert!(cluster.wait_until_active(SECOND * 8) >= SECOND * 5);
    assert_ne!(cluster.read_ring().version.generation, generation);
    assert_eq!(cluster.store.select_entries(&Selector::Prefix(format!("v3/{generation}"))).count(), 0);
}

#[test]
fn wipe_or_restore_begins_a_generation_also_with_a_raised_revision() {
    for (is_wiped, is_raised) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = Cluster::default().start(3);
        let mut snapshot = if is_wiped { MemoryStore::default() } else { cluster.store.clone() };
        if is_raised {
            raise_revision(&mut snapshot);
        }
        cluster.run_for(SECOND * 2);
        check_new_generation(&mut cluster, &snapshot);
    }
}

#[test]
fn restore_with_a_raised_revision_is_detected_after_all_nodes_have_restarted() {
    let mut cluster = Cluster::default().start(3);
    let mut snapshot = cluster.store.clone();
    raise_revision(&mut snapshot);
    (0..3).for_each(|index| cluster.access_machine(index).start_leave());
    cluster.run_for(SECOND * 7);
    cluster.nodes.iter_mut().for_each(|node| node.is_running = false);
    check_new_generation(&mut cluster.start(3), &snapshot);
}

#[test]
fn purge_on_a_wiped_or_restored_store_outlasts_the_hidden_nodes() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::default().start(1);
        cluster.complete_purge(0, &create_request(1, true));
        cluster.access_machine(0).start_leave();
        cluster.run_for(SECOND * 7);
        cluster.nodes[0].is_running = false;
        let snapshot = if is_wiped { MemoryStore::default() } else { cluster.store.clone() };
        let mut cluster = cluster.start(4);
        let hidden = cluster.list_serving_epochs();
        cluster.set_store_reachable(false);
        cluster.restore_store(&snapshot);
        cluster.timing = Timing { member_timeout: MIN_MEMBER_TIMEOUT, outage_limit: Duration::ZERO };
        let fresh = cluster.add_node("fresh");
        cluster.run_for(SECOND * 10);
        assert!(cluster.list_serving_epochs().is_superset(&hidden));
        cluster.complete_purge(fresh, &create_request(2, false));
        assert!(cluster.list_serving_epochs().is_disjoint(&hidden));
    }
}

#[test]
fn purge_outlasts_the_longer_lease_of_a_joiner_that_a_short_restore_has_hidden() {
    let timing = Timing { member_timeout: SECOND, ..Timing::default() };
    let mut cluster = Cluster { timing, ..Cluster::default() }.start(1);
    cluster.complete_purge(0, &create_request(1, true));
    let snapshot = cluster.store.clone();
    (cluster.nodes[0].reaches_store, cluster.timing) = (false, Timing::default());
    let joiner = cluster.add_node("joiner");
    cluster.wait_until(SECOND / 10, |cluster| cluster.nodes[joiner].lease.is_some());
    (cluster.nodes[0].reaches_store, cluster.nodes[joiner].reaches_store) = (true, false);
    cluster.restore_store(&snapshot);
    let (duration, _) = cluster.complete_purge(0, &create_request(2, false));
    assert!(duration < SECOND * 8 && cluster.nodes[joiner].lease.is_none(), "{duration:?}");
}

/// Restores a snapshot of an empty ring, which a node tries to join, and after `interval` the current one, which would hide that node.
/// Returns whether it has joined, and whether it still serves when the witness's purge has returned.
fn purge_after_two_restores(interval: Duration, starts_early: bool) -> (bool, bool) {
    let mut cluster = Cluster::default().start(1);
    cluster.complete_purge(0, &create_request(1, true));
    cluster.access_machine(0).start_leave();
    cluster.run_for(SECOND * 7);
    cluster.nodes[0].is_running = false;
    let (old_snapshot, joiner) = (cluster.store.clone(), cluster.add_node("joiner"));
    // With `starts_early`, the joiner has read the empty ring long before the first restore.
    cluster.nodes[joiner].is_running = starts_early;
    cluster.run_for(SECOND);
    cluster.nodes[joiner].reaches_store = false;
    let witness = cluster.add_node("witness");
    cluster.run_for(MAX_MEMBER_TIMEOUT + SECOND);
    cluster.complete_purge(witness, &create_request(2, true));
    let current_snapshot = cluster.store.clone();
    cluster.nodes[witness].reaches_store = false;
    cluster.restore_store(&old_snapshot);
    (cluster.nodes[joiner].is_running, cluster.nodes[joiner].reaches_store) = (true, true);
    cluster.run_for(interval);
    let has_joined = cluster.get_statistics(joiner).member_state == Some(MemberState::Active);
    (cluster.nodes[witness].reaches_store, cluster.nodes[joiner].reaches_store) = (true, false);
    cluster.restore_store(&current_snapshot);
    cluster.complete_purge(witness, &create_request(3, false));
    (has_joined, cluster.nodes[joiner].lease.is_some())
}

#[test]
fn purge_outlasts_a_joiner_that_the_second_of_two_restores_hides_at_any_interval() {
    for starts_early in [false, true] {
        let results =
            Vec::from_iter((1..=20).map(|index| purge_after_two_restores(SECOND * index / 2, starts_early)));
        assert!(results.iter().all(|(_, is_serving)| !is_serving), "{results:?}");
        assert!(results[13..].iter().all(|(has_joined, _)| *has_joined), "{results:?}");
    }
}

/// The joiners have read the empty ring for 5 s. In their next second without the store, another node joins it and becomes a witness.
#[test]
fn purge_outlasts_joiners_whose_wait_for_an_empty_ring_spans_the_first_of_two_restores() {
    for (joiner_count, interval) in
        [1, 3].into_iter().flat_map(|count| (2..16).map(move |step| (count, step)))
    {
        let mut cluster = Cluster::default().start(1);
        cluster.complete_purge(0, &create_request(1, true));
        cluster.access_machine(0).start_leave();
        cluster.run_for(SECOND * 7);
        cluster.nodes[0].is_running = false;
        let (old_snapshot, witness) = (cluster.store.clone(), cluster.add_node("witness"));
        cluster.run_for(SECOND / 2);
        cluster.add_nodes(joiner_count);
        cluster.run_for(SECOND * 5);
        let set_store_user = |cluster: &mut Cluster, is_witness: bool| {
            let nodes = cluster.nodes.iter_mut().enumerate();
            nodes.for_each(|(index, node)| node.reaches_store = (index == witness) == is_witness);
        };
        set_store_user(&mut cluster, true);
        cluster.wait_until(SECOND, |cluster| cluster.nodes[witness].lease.is_some());
        let now = cluster.now;
        cluster.access_machine(witness).start_purge(0, create_request(2, true), now);
        cluster.wait_until(SECOND, |cluster| cluster.get_statistics(witness).is_witness);
        let current_snapshot = cluster.store.clone();
        set_store_user(&mut cluster, false);
        cluster.restore_store(&old_snapshot);
        cluster.run_for(SECOND * interval / 2);
        assert_eq!(cluster.read_ring().members.len(), joiner_count);
        set_store_user(&mut cluster, true);
        // The witness cannot ask them for their leases.
        cluster.nodes[witness].reaches_peers = false;
        cluster.restore_store(&current_snapshot);
        cluster.run_for(SECOND);
        cluster.nodes[witness].answers.clear();
        cluster.complete_purge(witness, &create_request(3, false));
        cluster.nodes[witness].answers.clear();
        cluster.complete_purge(witness, &create_request(4, false));
        assert_eq!(cluster.list_serving_epochs().len(), 1, "{joiner_count} joiners, {interval} half seconds");
    }
}

#[test]
fn remover_does_not_vote_against_a_heartbeat_from_before_its_gap() {
    let mut cluster = Cluster::default().start(2);
    // Node 1 cannot exclude that node 0 has named other removers meanwhile, and that a restore has undone that.
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 10);
    cluster.nodes[1].reaches_store = true;
    cluster.nodes[0].is_running = false;
    cluster.run_for(SECOND * 30);
    assert_eq!(cluster.get_statistics(1).epoch_count, 1);
    assert_eq!(cluster.read_ring().lost_epochs.len(), 1);
}

#[test]
fn keys_of_earlier_releases_stay_untouched() {
    let mut cluster = Cluster::default();
    let writes =
        ["generation", "members/node-0", "purges", "version"].map(|key| Write::Put(key.into(), vec![1, 2]));
    cluster.store.execute(&Transaction { writes: writes.into(), ..Transaction::default() });
    let list_old_entries = |store: &MemoryStore| {
        Vec::from_iter(
            store
                .select_entries(&Selector::Prefix(String::new()))
                .filter(|entry| !entry.key.starts_with("v3/"))
                .cloned(),
        )
    };
    let old_entries = list_old_entries(&cluster.store);
    let mut cluster = cluster.start(2);
    let snapshot = cluster.store.clone();
    cluster.complete_purge(0, &create_request(1, true));
    check_new_generation(&mut cluster, &snapshot);
    assert_eq!(list_old_entries(&cluster.store), old_entries);
}

#[test]
fn restore_that_undoes_one_heartbeat_removes_no_node_during_its_lease() {
    let timing = Timing { outage_limit: Duration::ZERO, ..Timing::default() };
    let mut cluster = Cluster { timing, ..Cluster::default() }.start(2);
    let epoch = cluster.nodes[0].lease.unwrap().epoch;
    // Only the store error shows the restore, because no address check reports the heartbeat.
    (cluster.nodes[0].reaches_store, cluster.nodes[0].is_reachable) = (false, false);
    cluster.run_for(SECOND * 4);
    let (snapshot, lease) = (cluster.store.clone(), cluster.nodes[0].lease);
    (cluster.nodes[0].reaches_store, cluster.nodes[1].is_running) = (true, false);
    cluster.wait_until(SECOND / 2, |cluster| cluster.nodes[0].lease != lease);
    (cluster.nodes[0].reaches_store, cluster.nodes[1].is_running) = (false, true);
    cluster.restore_store(&snapshot);
    cluster.wait_until(SECOND * 9, |cluster| !cluster.read_ring().contains_epoch(&epoch));
    assert!(!cluster.list_serving_epochs().contains(&epoch));
}

#[test]
fn node_that_has_seen_a_wipe_gives_no_promise_for_the_old_generation() {
    let mut cluster = Cluster::default().start(2);
    cluster.set_store_reachable(false);
    cluster.run_for(SECOND * 10);
    cluster.nodes[1].reaches_store = true;
    cluster.restore_store(&MemoryStore::default());
    cluster.run_for(SECOND);
    cluster.wait_until(SECOND * 7, |cluster| cluster.nodes[1].lease.is_some());
    assert_eq!(cluster.nodes[0].lease, None);
}

#[test]
fn node_on_a_copy_of_the_store_stops_once_its_peers_have_removed_it() {
    let mut cluster = Cluster::default().start(2);
    let epoch = cluster.nodes[0].lease.unwrap().check(cluster.now).unwrap().epoch;
    cluster.switch_to_copy(&[0]);
    cluster.run_for(SECOND * 30);
    assert!(!cluster.read_ring().contains_epoch(&epoch) && cluster.read_ring().lost_epochs.is_empty());
    assert!(!cluster.list_serving_epochs().contains(&epoch));
}

#[test]
fn node_that_is_cut_off_while_its_peers_find_a_copy_of_the_store_learns_of_it_from_them() {
    let mut cluster = Cluster::default().start(3);
    let epoch = cluster.nodes[0].lease.unwrap().epoch;
    cluster.switch_to_copy(&[0]);
    cluster.nodes[1..].iter_mut().for_each(|node| node.is_reachable = false);
    cluster.wait_until(SECOND * 6, |cluster| cluster.list_serving_epochs() == [epoch].into());
    cluster.nodes[1..].iter_mut().for_each(|node| node.is_reachable = true);
    cluster.wait_until(SECOND * 4, |cluster| !cluster.list_serving_epochs().contains(&epoch));
}

#[test]
fn generation_ends_on_both_copies_of_the_store_before_either_has_a_new_member() {
    for (node_count, delay) in
        [2, 3, 20].into_iter().flat_map(|count| (0..6).map(move |delay| (count, delay)))
    {
        let mut cluster = Cluster::default().start(node_count);
        cluster.run_for(SECOND / 2 * delay);
        let (ring, epochs) = (cluster.read_ring(), cluster.list_serving_epochs());
        cluster.switch_to_copy(&[0]);
        cluster.wait_until(SECOND * 7, |cluster| {
            let serving = cluster.list_serving_epochs();
            assert!(
                serving.is_subset(&epochs)
                    && cluster.read_rings().iter().all(|each| each.members.is_empty() || *each == ring)
            );
            serving.is_empty()
        });
    }
}
