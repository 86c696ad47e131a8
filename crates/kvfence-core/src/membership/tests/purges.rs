//! Purges that are repeated, concurrent or started on a stopping node.

use std::time::Duration;

use super::create_scope;
use super::driver::Driver;
use crate::membership::purge_log::PurgeLog;
use crate::membership::records::{PURGES_KEY, bump_version, format_member_key, put_value};
use crate::membership::store::{MemoryStore, Transaction};
use crate::membership::{Output, PurgeError, PurgePosition, Timing};

fn start_member() -> Driver {
    let mut driver = Driver::new("cache-0", MemoryStore::default(), 1);
    driver.run_until(10);
    driver
}

#[test]
fn repeated_call_takes_effect_once_and_reports_the_same_count() {
    let mut driver = start_member();
    driver.machine.start_purge(1, 7, create_scope(), driver.now);
    driver.machine.start_purge(2, 7, create_scope(), driver.now);
    driver.execute_transaction();
    driver.machine.record_purge_count(driver.read_store().purges.get_last_position(), 60);
    driver.run_until(20);
    driver.machine.start_purge(3, 7, create_scope(), driver.now);
    driver.run_until(30);
    assert!((1..=3).all(|id| driver.outputs.contains(&Output::FinishPurge(id, Ok(60)))));
    assert_eq!(driver.machine.get_statistics(driver.now).purge_count, 1);
}

#[test]
fn same_call_has_another_position_after_other_purges() {
    let [first, second] = [1, 2].map(|earlier_call_id| {
        let mut log = PurgeLog::default();
        [earlier_call_id, 7].into_iter().for_each(|call_id| log.append_call(call_id, create_scope()));
        log.find_call(7, &create_scope()).unwrap()
    });
    assert!(first.sequence == second.sequence && first != second);
}

#[test]
fn heartbeat_after_a_purge_renews_no_lease_before_the_purge_is_applied() {
    let (mut driver, mut log) = (start_member(), PurgeLog::default());
    log.append_call(7, create_scope());
    let heartbeat = driver.take_transaction();
    let writes = vec![put_value(PURGES_KEY, &log), bump_version()];
    driver.store.execute(&Transaction { writes, ..Transaction::default() });
    let result = driver.store.execute(&heartbeat);
    driver.machine.handle_result(&result, driver.history_id, driver.now).unwrap();
    let outputs = Vec::from_iter(std::iter::from_fn(|| driver.machine.pop_output()));
    assert!(matches!(outputs[..], [Output::ApplyPurge(..), Output::SetLease(Some(_))]), "{outputs:?}");
}

#[test]
fn draining_node_leaves_a_new_purge_to_other_nodes() {
    let mut driver = start_member();
    driver.machine.start_drain();
    driver.machine.start_purge(1, 7, create_scope(), driver.now);
    driver.execute_transaction();
    assert!(driver.outputs.contains(&Output::FinishPurge(1, Err(PurgeError::NotMember))));
}

#[test]
fn concurrent_purges_succeed_with_a_slow_store() {
    for latency in [250, 900].map(Duration::from_millis) {
        let mut driver = Driver { latency, ..start_member() };
        (0..32).for_each(|id| driver.machine.start_purge(id, id, create_scope(), driver.now));
        driver.run_until(24);
        assert!((0..32).all(|id| driver.outputs.contains(&Output::FinishPurge(id, Ok(0)))), "{latency:?}");
    }
}

#[test]
fn heartbeats_that_are_always_due_delay_no_removal() {
    let mut driver = Driver { latency: Duration::from_millis(250), ..start_member() };
    let mut record = super::create_member(1, PurgePosition::default()).record;
    record.removers.clear();
    let writes = vec![put_value(&format_member_key("silent"), &record)];
    driver.store.execute(&Transaction { writes, ..Transaction::default() });
    // Each new ring shortens the time between heartbeats.
    for seconds in 11..=19 {
        driver.store.execute(&Transaction { writes: vec![bump_version()], ..Transaction::default() });
        driver.run_until(seconds);
    }
    assert_eq!(driver.read_store().members.len(), 1);
}

#[test]
fn purge_finishes_while_the_released_lease_runs_out() {
    let mut driver = Driver::new("cache-0", MemoryStore::default(), 1);
    driver.run_until(10);
    driver.outputs.clear();
    driver.machine.start_purge(1, 7, create_scope(), driver.now);
    driver.machine.release_lease();
    driver.run_until(18);
    assert!(driver.outputs.contains(&Output::FinishPurge(1, Ok(0))));
    let mut outputs = driver.outputs.iter().skip_while(|output| **output != Output::SetLease(None));
    assert!(outputs.next().is_some() && !outputs.any(|output| matches!(output, Output::SetLease(Some(_)))));
    let leave_requested_at = driver.now;
    driver.machine.start_leave();
    driver.execute_transaction();
    assert!(driver.machine.has_left() && driver.now < leave_requested_at + Duration::from_millis(100));
}

#[test]
fn node_that_leaves_during_its_purge_waits_out_the_released_lease_and_keeps_its_count() {
    let mut driver = Driver::new("cache-0", MemoryStore::default(), 1);
    driver.run_until(10);
    let released_at = driver.now;
    driver.machine.start_purge(1, 7, create_scope(), driver.now);
    driver.machine.release_lease();
    driver.run_until(12);
    driver.machine.start_leave();
    driver.execute_transaction();
    assert!(driver.now >= released_at + Duration::from_secs(6));
    let snapshot = driver.read_store();
    assert!(snapshot.members.is_empty() && snapshot.purge_counts.contains_key("cache-0"));
}

#[test]
fn nodes_know_which_purges_ran_beside_an_earlier_release_even_if_they_join_later() {
    let get_revisions = |driver: &Driver| {
        let revisions = driver.outputs.iter().rev().find_map(|output| match output {
            Output::SetPurgeHistory(history) => Some((history.revision, history.mixed_ring_delay.revision)),
            _ => None,
        });
        revisions.unwrap()
    };
    let mut driver = Driver::new("cache-1", MemoryStore::default(), 1);
    driver.run_until(10);
    let mut record = super::create_member(1, PurgePosition::default()).record;
    record.removers.clear();
    let writes = vec![put_value(&format_member_key("cache-0"), &record), bump_version()];
    driver.store.execute(&Transaction { writes, ..Transaction::default() });
    driver.machine.start_purge(1, 1, create_scope(), driver.now);
    driver.run_until(30);
    let (first_revision, _) = get_revisions(&driver);
    assert!(first_revision > 0 && !driver.read_store().members.contains_key("cache-0"));
    driver.machine.start_purge(2, 2, create_scope(), driver.now);
    driver.run_until(40);
    let mut joiner = Driver::new("cache-2", driver.store.clone(), 2);
    joiner.run_until(1);
    let expected = (driver.read_store().purge_revision, first_revision);
    assert!(expected.0 > expected.1);
    assert_eq!([get_revisions(&driver), get_revisions(&joiner)], [expected; 2]);
}

#[test]
fn purge_delay_is_the_longest_of_any_member() {
    for (timeout_seconds, limit_seconds, expected_seconds) in [(60, 0, 60), (6, 900, 42), (6, 0, 0)] {
        let [member_timeout, outage_limit] = [timeout_seconds, limit_seconds].map(Duration::from_secs);
        let timing = Timing { member_timeout, outage_limit };
        let mut first = Driver::with_timing("cache-0", MemoryStore::default(), 1, timing);
        first.run_until(70);
        let mut driver = Driver::new("cache-1", first.store, 2);
        driver.run_until(1);
        driver.machine.start_purge(1, 1, create_scope(), driver.now);
        driver.run_until(3);
        let delay = driver.outputs.iter().rev().find_map(|output| match output {
            Output::SetPurgeHistory(history) => Some(history.mixed_ring_delay.duration),
            _ => None,
        });
        assert_eq!(delay, Some(Duration::from_secs(expected_seconds)));
    }
}

#[test]
fn mixed_ring_ends_at_the_removal_of_the_member_with_the_longer_delay() {
    let get_end = |driver: &Driver| {
        let end = driver.outputs.iter().rev().find_map(|output| match output {
            Output::SetPurgeHistory(history) => Some(history.mixed_ring_end),
            _ => None,
        });
        end.unwrap()
    };
    let timing = Timing { member_timeout: Duration::from_secs(20), ..Timing::default() };
    let mut slow_member = Driver::with_timing("cache-0", MemoryStore::default(), 1, timing);
    slow_member.run_until(30);
    let mut driver = Driver::new("cache-1", slow_member.store, 2);
    for (call_id, start_seconds) in [(1, 0), (2, 40)] {
        let started_at = driver.now;
        driver.run_until(start_seconds + 2);
        driver.machine.start_purge(call_id, call_id, create_scope(), driver.now);
        driver.run_until(start_seconds + 18);
        assert_eq!(get_end(&driver), None);
        driver.run_until(start_seconds + 40);
        let duration = get_end(&driver).unwrap().duration_since(started_at);
        assert!((20..24).contains(&duration.as_secs()), "{duration:?}");
        let mut joiner = Driver::new("cache-2", driver.store.clone(), 3);
        joiner.run_until(1);
        assert!(get_end(&joiner).is_some());
        let mut slow_member = Driver::with_timing("cache-0", driver.store, 4, timing);
        slow_member.run_until(1);
        driver.store = slow_member.store;
    }
}
