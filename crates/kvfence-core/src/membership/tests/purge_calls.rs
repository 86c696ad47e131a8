//! A purge that is repeated after the log has dropped it.

use std::ops::Range;

use super::create_scope;
use super::driver::Driver;
use crate::limits::{MAX_NAME_BYTES, MAX_REQUEST_BYTES};
use crate::membership::purge_log::{MAX_PURGE_COUNT, PurgeCalls, PurgedScopes};
use crate::membership::records::{GENERATION_KEY, delete_key};
use crate::membership::store::{MemoryStore, Transaction};
use crate::membership::{Output, PurgeCall, PurgeError, PurgeScope};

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

/// Returns a call whose first attempt starts now.
fn create_call(driver: &Driver, id: u64) -> PurgeCall {
    PurgeCall { id, ring_version: Some(driver.read_store().build_ring().version) }
}

fn run_call(driver: &mut Driver, call: PurgeCall) -> Option<Result<u64, PurgeError>> {
    driver.outputs.clear();
    driver.machine.start_purge(0, call, create_scope(), driver.now);
    (0..30).for_each(|_| driver.execute_transaction());
    driver.outputs.drain(..).find_map(|output| match output {
        Output::FinishPurge(_, result) => Some(result),
        _ => None,
    })
}

#[test]
fn call_takes_effect_once_after_any_number_of_purges() {
    for (call_count, expected) in
        [(MAX_CALL_COUNT, Ok(0)), (MAX_CALL_COUNT + 1, Err(PurgeError::CallExpired))]
    {
        let mut driver = start_member(MemoryStore::default(), 1);
        let call = create_call(&driver, 0);
        assert_eq!(run_call(&mut driver, call), Some(Ok(0)));
        run_purges(&mut driver, 1..call_count, &create_scope());
        for mut driver in [start_member(driver.store.clone(), 2), driver] {
            assert_eq!(run_call(&mut driver, call), Some(expected.clone()));
            assert_eq!(
                driver.read_store().purges.get_last_position().sequence,
                call_count,
                "the purge ran twice"
            );
            let new_call = create_call(&driver, call_count);
            assert_eq!(run_call(&mut driver, new_call), Some(Ok(0)));
        }
    }
}

#[test]
fn first_attempt_succeeds_after_later_purges_that_the_store_still_has() {
    let mut driver = start_member(MemoryStore::default(), 1);
    run_purges(&mut driver, 1..MAX_CALL_COUNT, &create_scope());
    let call = create_call(&driver, 0);
    run_purges(&mut driver, MAX_CALL_COUNT..2 * MAX_CALL_COUNT, &create_scope());
    assert_eq!(run_call(&mut driver, call), Some(Ok(0)));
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
    // Sequence numbers below 2^42 take at most 4 more bytes each, and the purges can have more scopes.
    let max_byte_count = MAX_REQUEST_BYTES - 4 * PurgeCalls::MAX_CALL_COUNT - PurgedScopes::MAX_BYTES;
    assert!((MAX_REQUEST_BYTES / 2..max_byte_count).contains(&byte_count), "{byte_count}");
}

#[test]
fn call_that_has_returned_takes_no_effect_in_a_later_generation() {
    let mut driver = start_member(MemoryStore::default(), 1);
    let call = create_call(&driver, 0);
    assert_eq!(run_call(&mut driver, call), Some(Ok(0)));
    driver.store = MemoryStore::default();
    driver.run_until(100);
    let result = run_call(&mut driver, call);
    assert_eq!(driver.read_store().purges.get_last_position().sequence, 0, "the purge ran twice");
    assert_eq!(result, Some(Err(PurgeError::GenerationMismatch)));
    let current_call = create_call(&driver, 0);
    assert_eq!(run_call(&mut driver, current_call), Some(Ok(0)));
}
