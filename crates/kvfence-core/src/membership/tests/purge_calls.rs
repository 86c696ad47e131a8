//! A purge that is repeated after the log has dropped it.

use std::ops::Range;

use super::create_scope;
use super::driver::Driver;
use crate::limits::{MAX_NAME_BYTES, MAX_REQUEST_BYTES};
use crate::membership::purge_log::{MAX_PURGE_COUNT, PurgeCalls};
use crate::membership::records::{GENERATION_KEY, delete_key};
use crate::membership::store::{MemoryStore, Transaction};
use crate::membership::{Output, PurgeScope};

const MAX_CALL_COUNT: u64 = PurgeCalls::MAX_CALL_COUNT as u64;

/// Returns the sequence number of the log once all calls have succeeded.
fn run_purges(driver: &mut Driver, call_ids: Range<u64>, scope: &PurgeScope) -> u64 {
    for ids in Vec::from_iter(call_ids).chunks(MAX_PURGE_COUNT) {
        driver.outputs.clear();
        ids.iter().for_each(|&id| driver.machine.start_purge(id, id, scope.clone(), driver.now));
        (0..30).for_each(|_| driver.execute_transaction());
        assert!(ids.iter().all(|&id| driver.outputs.contains(&Output::FinishPurge(id, Ok(0)))));
    }
    driver.read_store().purges.get_last_position().sequence
}

fn start_member(store: MemoryStore, seed: u8) -> Driver {
    let mut driver = Driver::new("cache-0", store, seed);
    driver.run_until(10);
    driver
}

/// Repeats the first of `call_count` calls on a node that has joined after all of them.
fn check_repetition(call_count: u64) {
    let mut driver = start_member(MemoryStore::default(), 1);
    run_purges(&mut driver, 0..call_count, &create_scope());
    let mut driver = start_member(driver.store, 2);
    assert_eq!(run_purges(&mut driver, 0..1, &create_scope()), call_count, "the purge ran twice");
}

#[test]
fn call_that_has_left_the_log_takes_effect_once() {
    check_repetition(MAX_CALL_COUNT);
}

/// A known issue: a call has no time or position that would show that it is older than the recorded ones.
#[test]
#[should_panic(expected = "the purge ran twice")]
fn call_takes_effect_once_after_any_number_of_purges() {
    check_repetition(MAX_CALL_COUNT + 1);
}

#[test]
fn call_of_an_earlier_generation_is_appended_again() {
    let mut driver = start_member(MemoryStore::default(), 1);
    run_purges(&mut driver, 0..2, &create_scope());
    driver.store.execute(&Transaction { writes: vec![delete_key(GENERATION_KEY)], ..Transaction::default() });
    driver.run_until(100);
    assert_eq!(run_purges(&mut driver, 1..2, &create_scope()), 1);
}

#[test]
fn largest_purge_transaction_fits_into_a_request() {
    let name = "x".repeat(MAX_NAME_BYTES);
    let scope = PurgeScope { tenant: name.as_str().into(), model_version: Some(name.into()) };
    let mut driver = start_member(MemoryStore::default(), 1);
    run_purges(&mut driver, 0..MAX_CALL_COUNT, &scope);
    driver.machine.start_purge(0, MAX_CALL_COUNT, scope, driver.now);
    let byte_count = postcard::to_stdvec(&driver.take_transaction()).unwrap().len();
    // Sequence numbers below 2^42 take at most 4 more bytes each.
    let max_byte_count = MAX_REQUEST_BYTES - 4 * PurgeCalls::MAX_CALL_COUNT;
    assert!((MAX_REQUEST_BYTES / 2..max_byte_count).contains(&byte_count), "{byte_count}");
}
