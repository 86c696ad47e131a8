//! The draining mark.

use super::driver::Driver;
use crate::membership::store::MemoryStore;
use crate::membership::{Output, Phase, Timing};

fn start_member() -> Driver {
    let mut driver = Driver::new("cache-0", MemoryStore::default(), 1);
    driver.run_until(10);
    driver.outputs.clear();
    driver
}

#[test]
fn draining_member_has_weight_zero_and_keeps_its_epoch_and_lease() {
    let mut driver = start_member();
    let before = driver.read_store().build_ring();
    driver.machine.start_drain();
    driver.execute_transaction();
    let marked = driver.read_store().build_ring();
    assert_eq!((marked.members[0].weight, marked.members[0].epoch), (0, before.members[0].epoch));
    assert!(marked.version.revision > before.version.revision);

    driver.run_until(30);
    assert_eq!(driver.read_store().build_ring(), marked, "later heartbeats changed the ring");
    assert_eq!(driver.machine.get_statistics(driver.now).phase, Phase::Draining);
    assert!(driver.outputs.contains(&Output::SetRing(marked.into())));
    assert!(!driver.outputs.contains(&Output::SetLease(None)));
}

#[test]
fn heartbeat_in_flight_does_not_delay_the_mark() {
    let mut driver = start_member();
    let heartbeat = driver.take_transaction();
    driver.machine.start_drain();
    let result = driver.store.execute(&heartbeat);
    driver.machine.handle_result(&result, driver.history_id, driver.now).unwrap();
    assert!(driver.machine.get_wake_time().is_some_and(|time| time <= driver.now));
}

#[test]
fn draining_member_does_not_join_again() {
    let mut driver = start_member();
    driver.machine.start_drain();
    driver.store = MemoryStore::default();
    driver.execute_transaction();
    assert!(driver.machine.has_left());
}

#[test]
fn each_leave_deletes_the_departures_that_no_member_names() {
    let mut store = MemoryStore::default();
    for seed in 1..=3 {
        let mut driver = Driver::with_timing(
            "cache-0",
            store,
            seed,
            Timing { outage_limit: super::OUTAGE_LIMIT, ..Timing::default() },
        );
        driver.run_until(10);
        driver.machine.start_leave();
        driver.execute_transaction();
        assert_eq!(driver.read_store().departures.len(), 1);
        store = driver.store;
    }
}
