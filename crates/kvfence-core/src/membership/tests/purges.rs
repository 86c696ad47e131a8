//! What a purge waits for, and how calls find their purge.

use std::time::Duration;

use super::cluster::{Cluster, PURGED_BLOCK_COUNT, SECOND, create_request};
use crate::identity::Namespace;
use crate::membership::keys::{PURGES, RingKeys};
use crate::membership::store::{Selector, Transaction, Write};
use crate::membership::{DEFAULT_OUTAGE_LIMIT, MAX_RETAINED_PURGE_COUNT, PurgeError, PurgePosition, Timing};
use crate::purge::{PurgeReply, PurgeRequest, PurgeWait, PurgeWaitCause};
use crate::ring::{Generation, RingVersion};
use crate::write_admission::EarlierState;

/// The time of a purge that waits only for leases.
const PURGE_DURATIONS: std::ops::Range<Duration> = Duration::from_millis(8500)..Duration::from_millis(10_500);

#[track_caller]
fn get_wait(answer: Result<PurgeReply, PurgeError>) -> PurgeWait {
    let Ok(PurgeReply::Waiting(wait)) = answer else { panic!("{answer:?}") };
    wait
}

#[test]
fn purge_waits_only_for_leases_on_a_new_store_or_with_the_operators_statement() {
    for (cluster, are_old_nodes_stopped) in [(Cluster::create_new(), false), (Cluster::default(), true)] {
        let mut cluster = cluster.start(12);
        for (call_id, are_old_nodes_stopped) in [(1, are_old_nodes_stopped), (2, false)] {
            let (duration, copy_count) =
                cluster.complete_purge(5, &create_request(call_id, are_old_nodes_stopped));
            assert!(PURGE_DURATIONS.contains(&duration), "{duration:?}");
            assert_eq!(copy_count, 12 * PURGED_BLOCK_COUNT);
            assert!((0..12).all(|index| cluster.get_statistics(index).pending_purge_count == 0));
        }
    }
}

#[test]
fn purge_of_a_new_generation_reports_its_wait_and_completes_without_a_caller() {
    for outage_limit in [Duration::ZERO, DEFAULT_OUTAGE_LIMIT] {
        let mut cluster =
            Cluster { timing: Timing { outage_limit, ..Timing::default() }, ..Cluster::default() }.start(3);
        let wait = get_wait(cluster.call_purge(2, &create_request(1, false)));
        assert_eq!(wait.cause, PurgeWaitCause::HiddenNodes);
        assert!((0..3).all(|index| cluster.get_statistics(index).purge_count == 1));
        let duration = cluster
            .wait_until(DEFAULT_OUTAGE_LIMIT, |cluster| cluster.get_statistics(2).pending_purge_count == 0);
        assert!(duration.abs_diff(wait.remaining) < SECOND * 3, "{duration:?}, {wait:?}");
        assert_eq!(cluster.complete_purge(1, &create_request(1, false)).1, 3 * PURGED_BLOCK_COUNT);
        assert_eq!(cluster.get_statistics(0).purge_count, 1);
    }
}

#[test]
fn purge_after_an_outage_waits_for_the_longest_limit_that_any_member_had() {
    for (own_seconds, departed_seconds, expected_seconds) in [(0, 0, 6), (60, 0, 60), (0, 900, 900)] {
        let create_timing = |seconds| Timing { outage_limit: SECOND * seconds, ..Timing::default() };
        let mut cluster = Cluster { timing: create_timing(own_seconds), ..Cluster::default() }.start(2);
        cluster.complete_purge(0, &create_request(1, true));
        cluster.timing = create_timing(departed_seconds);
        cluster = cluster.start(1);
        cluster.access_machine(2).start_leave();
        cluster.run_for(SECOND * 15);
        cluster.set_store_reachable(false);
        cluster.run_for(SECOND * 10);
        cluster.set_store_reachable(true);
        cluster.run_for(SECOND);
        let (duration, expected) =
            (cluster.complete_purge(0, &create_request(2, false)).0, SECOND * expected_seconds);
        assert!((expected..expected + SECOND * 6).contains(&duration), "{duration:?}");
    }
}

#[test]
fn witness_status_survives_a_rolling_restart() {
    let mut cluster = Cluster::default().start(3);
    cluster.complete_purge(0, &create_request(1, true));
    for index in 0..3 {
        cluster.access_machine(index).start_leave();
        cluster.run_for(SECOND * 7);
        cluster.nodes[index].is_running = false;
        cluster.add_node(&format!("node-{index}"));
        cluster.wait_until_active(SECOND * 3);
    }
    let (duration, _) = cluster.complete_purge(5, &create_request(2, false));
    assert!(PURGE_DURATIONS.contains(&duration), "{duration:?}");
}

#[test]
fn purge_waits_for_lost_members_until_their_limit_or_the_operators_statement() {
    for are_old_nodes_stopped in [false, true] {
        let mut cluster = Cluster::create_new().start(4);
        cluster.nodes[..3].iter_mut().for_each(|node| node.is_running = false);
        cluster.run_for(SECOND * 11);
        let wait = get_wait(cluster.call_purge(3, &create_request(1, false)));
        assert_eq!(wait.cause, PurgeWaitCause::LostMembers { member_count: 3 });
        let (duration, _) = cluster.complete_purge(3, &create_request(2, are_old_nodes_stopped));
        let expected = if are_old_nodes_stopped { PURGE_DURATIONS.start } else { wait.remaining };
        assert!((expected..expected + SECOND * 5).contains(&duration), "{duration:?}, {wait:?}");
    }
}

#[test]
fn call_takes_effect_once_on_whichever_nodes_it_runs() {
    let mut cluster = Cluster::create_new().start(3);
    let (request, now) = (create_request(1, false), cluster.now);
    for index in [0, 0, 1] {
        cluster.access_machine(index).start_purge(0, request.clone(), now);
    }
    cluster.run_for(SECOND * 11);
    let expected = Ok(PurgeReply::Complete { copy_count: 3 * PURGED_BLOCK_COUNT, has_old_ring: false });
    assert_eq!(cluster.call_purge(2, &request), expected);
    assert_eq!(Vec::from_iter(cluster.nodes.iter().flat_map(|node| node.answers.clone())), vec![expected; 3]);
    assert_eq!(cluster.get_statistics(0).purge_count, 1);
    cluster.complete_purge(2, &PurgeRequest { tenant: "other".into(), ..request });
    assert_eq!(cluster.get_statistics(0).purge_count, 2);
}

#[test]
fn call_fails_without_the_store_or_in_another_generation_or_on_a_draining_node() {
    let mut cluster = Cluster::create_new().start(3);
    let ring_version = RingVersion { generation: Generation([2; 16]), ..cluster.read_ring().version };
    let foreign = PurgeRequest { ring_version, ..create_request(1, false) };
    assert_eq!(cluster.call_purge(0, &foreign), Err(PurgeError::GenerationMismatch));
    cluster.access_machine(0).start_drain();
    assert_eq!(cluster.call_purge(0, &create_request(2, false)), Err(PurgeError::NotMember));
    cluster.set_store_reachable(false);
    assert_eq!(cluster.call_purge(1, &create_request(3, false)), Err(PurgeError::StoreUnavailable));
}

#[test]
fn same_call_has_another_position_after_other_purges() {
    let [first, second] = [1, 2].map(|earlier_call_id| {
        let mut cluster = Cluster::create_new().start(1);
        for call_id in [earlier_call_id, 3] {
            cluster.complete_purge(0, &create_request(call_id, false));
        }
        cluster.nodes[0].history.get_last_position()
    });
    assert_eq!(first.sequence, second.sequence);
    assert_ne!(first, second);
}

#[test]
fn epoch_ends_if_the_log_has_dropped_a_purge_that_it_has_not_applied() {
    let mut cluster = Cluster::create_new().start(2);
    let (epoch, now) = (cluster.nodes[1].lease.unwrap().epoch, cluster.now);
    cluster.nodes[1].is_running = false;
    (1..=2).for_each(|id| cluster.access_machine(0).start_purge(id, create_request(id, false), now));
    cluster.run_for(SECOND);
    let key = RingKeys::new(epoch.generation).format_numbered_key(PURGES, 1);
    let writes = vec![Write::Delete(Selector::Key(key))];
    cluster.store.execute(&Transaction { writes, ..Transaction::default() });
    cluster.nodes[1].is_running = true;
    cluster.run_for(SECOND);
    assert!(!cluster.list_serving_epochs().contains(&epoch));
}

#[test]
fn log_keeps_the_last_purges_and_a_dropped_one_still_takes_effect() {
    let mut cluster = Cluster {
        timing: Timing { member_timeout: SECOND * 3 / 10, ..Timing::default() },
        ..Cluster::create_new()
    }
    .start(2);
    let namespace = Namespace { tenant: "first".into(), model_version: "v1".into(), block_bytes: 1 };
    let (tenant, ring_version) = (namespace.tenant.clone(), cluster.read_ring().version);
    let first = PurgeRequest { tenant, ring_version, ..create_request(0, false) };
    let state_time = cluster.now;
    cluster.complete_purge(0, &first);
    for round in 0..MAX_RETAINED_PURGE_COUNT as u64 / 32 {
        let now = cluster.now;
        (1..=32).for_each(|index| {
            cluster.access_machine(0).start_purge(index, create_request(round * 32 + index, false), now)
        });
        cluster.wait_until(SECOND * 2, |cluster| cluster.nodes[0].answers.len() == 32);
        let expected = Ok(PurgeReply::Complete { copy_count: 2 * PURGED_BLOCK_COUNT, has_old_ring: false });
        assert!(cluster.nodes[0].answers.drain(..).all(|answer| answer == expected));
    }
    assert!(cluster.store.count_keys() < MAX_RETAINED_PURGE_COUNT + 800);
    cluster = cluster.start(1);
    assert_eq!(cluster.nodes[2].history.get_last_position(), cluster.nodes[0].history.get_last_position());
    assert_eq!(cluster.call_purge(2, &first), Err(PurgeError::CallExpired));
    let state = EarlierState {
        age: cluster.now.duration_since(state_time),
        ring_revision: Some(ring_version.revision),
    };
    for history in cluster.nodes.iter().map(|node| &node.history) {
        let last_purge = history.describe_last_purge(&namespace, cluster.now);
        assert!(last_purge.admits_write(Duration::ZERO, None));
        assert!(!last_purge.admits_write(Duration::ZERO, Some(state)), "{last_purge:?}");
        assert_eq!(history.is_purged_after(PurgePosition::default(), &namespace), None);
    }
}

/// Completes `round_count` times 32 purges of one tenant on the last node.
fn complete_purge_rounds(cluster: &mut Cluster, round_count: usize) {
    let node_index = cluster.nodes.len() - 1;
    for round in 0..round_count {
        let (now, first_call_id) = (cluster.now, ((node_index << 16) + round * 32) as u64);
        for index in 0..32 {
            let request = create_request(first_call_id + index, false);
            cluster.access_machine(node_index).start_purge(index, request, now);
        }
        cluster.wait_until(SECOND * 2, |cluster| cluster.nodes[node_index].answers.len() == 32);
        assert!(cluster.nodes[node_index].answers.drain(..).all(|answer| answer.is_ok()));
    }
}

#[test]
fn purges_of_one_other_tenant_refuse_no_state_after_a_restart_of_all_nodes() {
    let timing = Timing { member_timeout: SECOND * 3 / 10, ..Timing::default() };
    let mut cluster = Cluster { timing, ..Cluster::create_new() }.start(1);
    let (state_time, revision_before) = (cluster.now, cluster.read_ring().version.revision);
    cluster.complete_purge(0, &PurgeRequest { tenant: "purged".into(), ..create_request(0, false) });
    let revision_after = cluster.read_ring().version.revision;
    // The third node writes the dropped purges that it has read from the store, and the fourth one reads them.
    for round_count in [1, MAX_RETAINED_PURGE_COUNT / 32, 1] {
        complete_purge_rounds(&mut cluster, round_count);
        cluster.nodes.iter_mut().for_each(|node| node.is_running = false);
        cluster = cluster.start(1);
        let admits_state = |tenant: &str, revision| {
            let namespace = Namespace { tenant: tenant.into(), model_version: "v1".into(), block_bytes: 1 };
            let age = cluster.now.duration_since(state_time);
            let history = &cluster.nodes.last().unwrap().history;
            history
                .describe_last_purge(&namespace, cluster.now)
                .admits_write(Duration::ZERO, Some(EarlierState { age, ring_revision: Some(revision) }))
        };
        assert!(admits_state("unpurged", revision_before));
        assert!(!admits_state("purged", revision_before));
        assert!(admits_state("purged", revision_after));
        assert!(!admits_state(&create_request(0, false).tenant, revision_after));
    }
}
