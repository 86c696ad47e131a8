//! Cases that the random schedules of the simulation are unlikely to reach.

mod admission;
mod departures;
mod drain;
mod driver;
mod purge_calls;
mod purges;
mod restores;
mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use super::monitor::Monitor;
use super::purge::RunningPurges;
use super::purge_log::{PurgeLog, PurgePosition, PurgeScope, PurgedScopes};
use super::records::{MemberRecord, Snapshot, StoredMember};
use crate::ring::RunLayout;
use crate::time::Timestamp;

const MEMBER_TIMEOUT: Duration = Duration::from_secs(6);
const OUTAGE_LIMIT: Duration = Duration::from_secs(900);
const INCARNATION: u64 = 1;
const REMOVER: u64 = 2;

fn create_member(sequence: u64, last_purge: PurgePosition) -> StoredMember {
    let record = MemberRecord {
        address: "cache-0:7401".into(),
        weight: 1,
        run_layout: RunLayout::default(),
        incarnation: INCARNATION,
        sequence,
        member_timeout: MEMBER_TIMEOUT,
        outage_limit: OUTAGE_LIMIT,
        last_purge,
        removers: vec![REMOVER],
        votes: Vec::new(),
    };
    StoredMember { record, create_revision: 1 }
}

fn create_scope() -> PurgeScope {
    PurgeScope { tenant: "acme".into(), model_version: None }
}

fn create_log(nonces: impl IntoIterator<Item = u64>) -> PurgeLog {
    let mut log = PurgeLog::default();
    nonces.into_iter().for_each(|nonce| log.append_scope(nonce, create_scope()));
    log
}

#[test]
fn purge_log_continues_only_from_its_own_positions() {
    let log = create_log(1..=40);
    let count_after =
        |other: PurgeLog| log.list_purges_after(other.get_last_position()).map(|purges| purges.len());
    assert_eq!(count_after(create_log(1..=40)), Some(0));
    assert_eq!(count_after(create_log(1..=8)), Some(32));
    assert_eq!(count_after(create_log(1..=7)), None);
    assert_eq!(count_after(create_log(1..=41)), None);
    assert_eq!(count_after(create_log(101..=140)), None);
}

/// Appends one purge of each of `tenants` in one transaction, which also writes `stored` unless that is `None`.
fn append_purges(log: &mut PurgeLog, stored: Option<&mut PurgedScopes>, tenants: &[&str]) {
    let previous = log.clone();
    for tenant in tenants {
        log.append_call(tenant.len() as u64, PurgeScope { tenant: (*tenant).into(), model_version: None });
    }
    if let Some(stored) = stored
        && let Some(scopes) = previous.extend_scopes(stored, log)
    {
        *stored = scopes;
    }
}

fn list_purged_tenants(log: &PurgeLog, stored: &PurgedScopes) -> Option<String> {
    let scopes = log.list_all_scopes(stored)?;
    Some(Vec::from_iter(scopes.iter().map(|scope| &*scope.tenant)).join(","))
}

#[test]
fn scopes_of_dropped_purges_are_listed_completely_or_not_at_all() {
    let (mut log, mut stored) = (PurgeLog::default(), PurgedScopes::default());
    append_purges(&mut log, Some(&mut stored), &["a"]);
    assert_eq!(stored, PurgedScopes::default());
    append_purges(&mut log, Some(&mut stored), &["b"; 32]);
    assert_eq!(list_purged_tenants(&log, &stored).as_deref(), Some("a,b"));

    // An earlier release does not write the scopes.
    append_purges(&mut log, None, &["c"]);
    append_purges(&mut log, None, &["b"; 31]);
    let (mut gap_log, mut gap_stored) = (log.clone(), stored.clone());
    append_purges(&mut log, Some(&mut stored), &["d"; 32]);
    assert_eq!(list_purged_tenants(&log, &stored).as_deref(), Some("a,b,c,d"));
    append_purges(&mut gap_log, None, &["b"]);
    for _ in 0..3 {
        assert_eq!(list_purged_tenants(&gap_log, &gap_stored), None);
        append_purges(&mut gap_log, Some(&mut gap_stored), &["d"; 32]);
    }

    // An earlier release begins a generation without deleting the scopes.
    let mut other_log = PurgeLog::default();
    (0..=log.get_last_position().sequence).for_each(|_| append_purges(&mut other_log, None, &["other"]));
    assert_eq!(list_purged_tenants(&other_log, &stored), None);
}

#[test]
fn full_purge_log_has_room_once_every_member_has_applied_its_oldest_entry() {
    let has_room = |last_nonce: u64, applied: [u64; 2]| {
        let positions = applied.map(|nonce| create_log(1..=nonce).get_last_position());
        create_log(1..=last_nonce).count_free_entries(positions.into_iter()) > 0
    };
    assert!(has_room(31, [0, 0]));
    assert!(!has_room(32, [32, 0]));
    assert!(has_room(32, [32, 1]));
    assert!(!has_room(40, [40, 8]));
    assert!(has_room(40, [9, 9]));
    assert!(!has_room(40, [40, 7]), "a new member's stored position may be older than the applied one");
}

#[test]
fn report_of_a_lost_purge_does_not_confirm_one_with_the_same_sequence_number() {
    let create_call_log = |call_id| {
        let mut log = PurgeLog::default();
        log.append_call(call_id, create_scope());
        log
    };
    for (reported_call_id, is_confirmed) in [(7, true), (8, false)] {
        let mut purges = RunningPurges::default();
        purges.start_purge(1, 7, create_scope(), Timestamp::ZERO, MEMBER_TIMEOUT).unwrap();
        let member = create_member(1, create_call_log(reported_call_id).get_last_position());
        let members = [("cache-0".into(), member)].into();
        purges.observe_members(
            &Snapshot { purges: create_call_log(7), members, ..Snapshot::default() },
            Timestamp::ZERO,
        );
        assert_eq!(purges.is_awaiting_members(), !is_confirmed);
    }
}

#[test]
fn voter_gives_no_promise_to_a_member_that_a_restore_brought_back() {
    for is_restored in [false, true] {
        let (mut monitor, name) = (Monitor::default(), Arc::from("cache-0"));
        monitor.observe_member(&name, Some(&create_member(1, PurgePosition::default())), Timestamp::ZERO);
        let now = Timestamp::ZERO + MEMBER_TIMEOUT;
        assert!(monitor.plan_removal(&name, Some(REMOVER), now).is_some());
        if is_restored {
            monitor.observe_member(&name, None, now);
            monitor.make_votes_final();
            monitor.observe_member(&name, Some(&create_member(1, PurgePosition::default())), now);
        }
        monitor.observe_member(&name, Some(&create_member(2, PurgePosition::default())), now);
        assert_eq!(monitor.grant_promise(&name, INCARNATION, MEMBER_TIMEOUT, now), !is_restored);
        assert!(monitor.grant_promise(&name, INCARNATION, MEMBER_TIMEOUT, now + OUTAGE_LIMIT));
    }
}
