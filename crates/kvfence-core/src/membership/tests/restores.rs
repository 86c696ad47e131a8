//! Timers and join attempts must not span a possible restore of the store.

use super::driver::Driver;
use crate::membership::records::{build_new_cluster_transaction, delete_member};
use crate::membership::store::{MemoryStore, Transaction};
use crate::membership::{Output, PeerCall, PeerReply, PeerRequest, Phase, Timing};
use crate::ring::Generation;

fn create_open_store() -> MemoryStore {
    let mut store = MemoryStore::default();
    store.execute(&build_new_cluster_transaction(Generation([1; 16])));
    store
}

/// Checks that the join, which is due after 6 s, comes 6 s after an interruption at 4 s.
fn assert_wait_restarts(store: MemoryStore, interrupt: impl Fn(&mut Driver)) {
    for (is_interrupted, expected_count) in [(false, 1), (true, 0)] {
        let mut driver = Driver::new("cache-0", store.clone(), 2);
        driver.run_until(4);
        if is_interrupted {
            interrupt(&mut driver);
        }
        driver.run_until(9);
        assert_eq!(driver.count_epochs(), expected_count);
        driver.run_until(12);
        assert_eq!(driver.count_epochs(), 1);
    }
}

#[test]
fn store_error_restarts_the_removal_timers() {
    let mut predecessor = Driver::new("cache-0", create_open_store(), 1);
    predecessor.run_until(1);
    assert_wait_restarts(predecessor.store, |driver| {
        driver.take_transaction();
        driver.machine.handle_store_error(driver.now);
    });
}

#[test]
fn new_history_id_restarts_the_quarantine_timer() {
    assert_wait_restarts(MemoryStore::default(), |driver| driver.history_id.0 += 1);
}

#[test]
fn new_history_id_abandons_a_join_without_a_result() {
    for (history_change_count, expected_count) in [(0, 1), (1, 0)] {
        let mut driver = Driver::new("cache-0", create_open_store(), 1);
        driver.execute_transaction();
        let join = driver.take_transaction();
        driver.store.execute(&join);
        assert_eq!(driver.read_store().members.len(), 1);
        driver.machine.handle_store_error(driver.now);
        driver.history_id.0 += history_change_count;
        driver.run_until(3);
        assert_eq!(driver.count_epochs(), expected_count);
    }
}

#[test]
fn fenced_node_ends_its_epoch_only_for_a_later_ring_without_it() {
    let mut driver = Driver::new("cache-0", create_open_store(), 1);
    let earlier_ring = driver.read_store().build_ring();
    driver.run_until(1);
    let own_ring = driver.read_store().build_ring();
    driver.store.execute(&Transaction {
        conditions: vec![],
        writes: delete_member("cache-0"),
        reads: vec![],
    });
    let later_ring = driver.read_store().build_ring();
    for (ring, is_ended) in [(earlier_ring, false), (own_ring, false), (later_ring, true)] {
        driver.machine.handle_peer_ring(&ring, driver.now + super::MEMBER_TIMEOUT);
        let mut outputs = std::iter::from_fn(|| driver.machine.pop_output());
        assert_eq!(outputs.any(|output| output == Output::EndEpoch), is_ended);
    }
}

#[test]
fn unproven_results_keep_the_epoch_and_its_heartbeats_but_give_no_lease() {
    for (history_id, expected_phase) in [(1, Phase::Serving), (2, Phase::WaitingForPredecessor)] {
        let mut driver = Driver::new("cache-0", create_open_store(), 1);
        driver.run_until(1);
        driver.now += super::MEMBER_TIMEOUT;
        for _ in 0..20 {
            let heartbeat = driver.take_transaction();
            let result = driver.store.execute(&heartbeat);
            assert!(result.succeeded && driver.machine.needs_history_proof(driver.now));
            driver.machine.handle_unproven_result(&result, driver.now).unwrap();
        }
        driver.history_id.0 = history_id;
        driver.execute_transaction();
        assert_eq!(driver.machine.get_statistics(driver.now).phase, expected_phase);
    }
}

#[test]
fn only_a_fenced_epoch_that_the_result_could_resume_waits_for_a_proof() {
    for (store_index, is_resumable) in [true, false, false, false].into_iter().enumerate() {
        let mut driver = Driver::new("cache-0", create_open_store(), 1);
        driver.run_until(1);
        let older_store = driver.store.clone();
        driver.run_until(3);
        let mut store_without_member = driver.store.clone();
        store_without_member
            .execute(&Transaction { writes: delete_member("cache-0"), ..Transaction::default() });
        let mut stores = [driver.store.clone(), older_store, store_without_member, MemoryStore::default()];
        let result = stores[store_index].execute(&driver.take_transaction());
        let fenced_at = driver.now + super::MEMBER_TIMEOUT;
        assert!(!driver.machine.needs_history_proof(driver.now));
        assert!(driver.machine.needs_history_proof(fenced_at));
        driver.machine.handle_unproven_result(&result, fenced_at).unwrap();
        assert_eq!(driver.machine.needs_history_proof(fenced_at), is_resumable, "store {store_index}");
        let mut outputs = std::iter::from_fn(|| driver.machine.pop_output());
        assert_eq!(outputs.any(|output| output == Output::EndEpoch), !is_resumable, "store {store_index}");
    }
}

#[test]
fn late_results_restart_the_removal_timers() {
    let mut silent = Driver::new("cache-0", create_open_store(), 1);
    silent.run_until(1);
    let mut driver = Driver::new("cache-1", silent.store, 2);
    driver.latency = std::time::Duration::from_millis(1200);
    driver.run_until(30);
    assert_eq!(driver.read_store().members.len(), 2);
    driver.latency /= 2;
    driver.run_until(40);
    assert_eq!(driver.read_store().members.len(), 1);
}

#[test]
fn promise_gives_no_lease_after_an_unproven_result() {
    for (is_unproven, expected_phase) in [(false, Phase::ServingOnPromises), (true, Phase::Fenced)] {
        let mut peer = Driver::new("cache-1", create_open_store(), 2);
        peer.run_until(1);
        let timing = Timing { outage_limit: super::OUTAGE_LIMIT, ..Timing::default() };
        let mut driver = Driver::with_timing("cache-0", peer.store, 1, timing);
        driver.run_until(2);
        driver.now += super::MEMBER_TIMEOUT * 2;
        if is_unproven {
            let heartbeat = driver.take_transaction();
            driver.machine.handle_unproven_result(&driver.store.execute(&heartbeat), driver.now).unwrap();
        }
        let members = driver.read_store().build_ring().members;
        let (name, epoch, remover) =
            (members[0].name.clone(), members[0].epoch, members[1].epoch.incarnation);
        let request = PeerRequest::Promise { remover, name, epoch, duration: super::MEMBER_TIMEOUT };
        let call = PeerCall { address: members[1].address.clone(), request, sent_at: driver.now };
        driver.machine.handle_peer_reply(&call, PeerReply::Promised, driver.now);
        assert_eq!(driver.machine.get_statistics(driver.now).phase, expected_phase);
    }
}

/// Returns a node 20 s after a wipe of a store with a member timeout of 30 s, which it has read if `has_read_ring`.
fn run_after_wipe_of_slow_member(has_read_ring: bool) -> Driver {
    let timing = Timing { member_timeout: std::time::Duration::from_secs(30), ..Timing::default() };
    let mut slow_member = Driver::with_timing("cache-0", MemoryStore::default(), 1, timing);
    slow_member.run_until(40);
    let mut driver = Driver::new("cache-1", slow_member.store, 2);
    driver.run_until(has_read_ring.into());
    driver.store = MemoryStore::default();
    driver.run_until(20);
    driver
}

#[test]
fn quarantine_lasts_for_the_longest_member_timeout_of_the_old_ring() {
    let mut driver = run_after_wipe_of_slow_member(true);
    assert_eq!(driver.machine.get_statistics(driver.now).phase, Phase::WaitingForOldLeases);
    driver.run_until(34);
    assert_eq!(driver.machine.get_statistics(driver.now).phase, Phase::Serving);
}

#[test]
#[should_panic(expected = "the old lease still runs")]
fn quarantine_of_new_nodes_lasts_for_the_member_timeout_of_the_old_ring() {
    let driver = run_after_wipe_of_slow_member(false);
    assert_ne!(driver.machine.get_statistics(driver.now).phase, Phase::Serving, "the old lease still runs");
}

/// Returns a snapshot, a member of its ring, and a member with a timeout of 60 s that joined after the snapshot.
fn join_slow_member_after_snapshot() -> (MemoryStore, Driver, Driver) {
    let mut driver = Driver::new("cache-0", create_open_store(), 1);
    driver.run_until(1);
    let snapshot = driver.store.clone();
    let timing = Timing { member_timeout: std::time::Duration::from_secs(60), ..Timing::default() };
    let mut slow_member = Driver::with_timing("cache-1", snapshot.clone(), 2, timing);
    slow_member.run_until(1);
    driver.store = slow_member.store.clone();
    driver.run_until(3);
    (snapshot, driver, slow_member)
}

#[test]
fn first_quarantine_record_after_a_restore_has_the_longest_member_timeout() {
    let (snapshot, mut driver, _) = join_slow_member_after_snapshot();
    driver.store = snapshot;
    let quarantine = (0..10).find_map(|_| {
        driver.execute_transaction();
        driver.read_store().quarantine
    });
    assert_eq!(quarantine.unwrap().duration.as_secs(), 60);
}

#[test]
#[should_panic(expected = "the purge returned during the old lease")]
fn purge_waits_for_a_longer_lease_of_a_node_that_joined_after_the_restored_snapshot() {
    check_purge_after_restore(false);
}

#[test]
#[should_panic(expected = "the purge returned during the old lease")]
fn purge_after_a_restore_waits_for_the_lease_of_a_ring_with_only_longer_timeouts() {
    check_purge_after_restore(true);
}

fn check_purge_after_restore(has_other_member_left: bool) {
    let (snapshot, old_process, mut slow_member) = join_slow_member_after_snapshot();
    if has_other_member_left {
        slow_member
            .store
            .execute(&Transaction { writes: delete_member("cache-0"), ..Transaction::default() });
        slow_member.run_until(3);
    }
    let mut driver = Driver { now: old_process.now, ..Driver::new("cache-0", snapshot, 3) };
    driver.run_until(15);
    driver.machine.start_purge(1, 1, super::create_scope(), driver.now);
    driver.run_until(30);
    let has_returned = driver.outputs.iter().any(|output| matches!(output, Output::FinishPurge(1, Ok(_))));
    let is_serving = slow_member.machine.get_statistics(driver.now).phase == Phase::Serving;
    assert!(!(has_returned && is_serving), "the purge returned during the old lease");
}
