//! Timers and join attempts must not span a possible restore of the store.

use super::driver::Driver;
use crate::membership::Output;
use crate::membership::records::{build_new_cluster_transaction, delete_member};
use crate::membership::store::{MemoryStore, Transaction};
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
fn only_a_result_that_could_resume_a_fenced_epoch_needs_a_proof() {
    let mut driver = Driver::new("cache-0", create_open_store(), 1);
    driver.run_until(1);
    let older_store = driver.store.clone();
    driver.run_until(3);
    let mut store_without_member = driver.store.clone();
    store_without_member.execute(&Transaction { writes: delete_member("cache-0"), ..Transaction::default() });
    let heartbeat = driver.take_transaction();
    for (mut store, expected) in [
        (driver.store.clone(), true),
        (older_store, false),
        (store_without_member, false),
        (MemoryStore::default(), false),
    ] {
        let result = store.execute(&heartbeat);
        assert!(!driver.machine.needs_history_proof(&result, driver.now));
        assert_eq!(driver.machine.needs_history_proof(&result, driver.now + super::MEMBER_TIMEOUT), expected);
    }
}
