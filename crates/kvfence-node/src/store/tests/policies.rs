//! Purges, the maximum age and changes of the policies.

use kvfence_core::membership::{PurgeCompletion, PurgeDelay, PurgeHistory};
use kvfence_core::message::StateOrigin;
use kvfence_core::ring::RingVersion;

use super::super::purge_log::MAX_SCOPE_COUNT;
use super::*;

pub(super) fn create_age_policies(milliseconds: u64) -> Policies {
    let tenants = [("acme".into(), Duration::from_millis(milliseconds))].into();
    Policies { max_ages: TenantLimits { default: None, tenants }, ..Policies::default() }
}

#[test]
fn a_purge_visits_no_block_and_the_maintenance_releases_them() {
    let (store, namespace) = (create_store(8 * MIB), create_namespace("acme", 4096));
    (0..2048).for_each(|number| put_block(&store, &namespace, number));
    assert_eq!(store.purge("acme", None, START), 2048);
    assert_eq!(store.purge("acme", None, START), 0);
    assert_eq!(store.get_usage(), Usage { purged_bytes: 8 * MIB, ..Usage::default() });
    assert!((0..2048).all(|number| !read_block(&store, &namespace, number)));
    put_block(&store, &namespace, 2047);
    store.run_maintenance(START);
    assert!(read_block(&store, &namespace, 2047));
    assert_eq!(store.get_usage(), Usage { block_count: 1, committed_bytes: 4096, ..Usage::default() });
}

#[test]
fn purged_blocks_are_evicted_before_any_other() {
    for quota in [None, Some(MIB as u64)] {
        let store = BlockStore::new(EPOCH, create_context(2 * MIB, create_quota_policies(quota, &[])));
        let (other, purged) = (create_namespace("other", 4096), create_namespace("acme", 4096));
        let kept = Namespace { model_version: "v2".into(), ..purged.clone() };
        (0..256).for_each(|number| put_block(&store, &other, number));
        (0..128).for_each(|number| put_block(&store, &kept, number));
        (0..128).for_each(|number| put_block(&store, &purged, number));
        store.purge("acme", Some("v1"), START);
        (128..256).for_each(|number| put_block(&store, &kept, number));
        assert!(
            (0..256).all(|number| read_block(&store, &other, number) && read_block(&store, &kept, number))
        );
    }
}

#[test]
fn state_is_refused_for_longer_after_a_purge_in_a_mixed_ring() {
    let delay = Duration::from_secs(6);
    let state = StateOrigin { age: Duration::ZERO, ring_versions: Vec::new() };
    for (revision, milliseconds, expected) in [(9, 11_000, true), (9, 13_000, false), (8, 11_000, false)] {
        let (store, now) = (create_store(2 * MIB), get_time(milliseconds));
        store.purge("acme", None, get_time(0));
        let mixed_ring_delay = PurgeDelay { revision, duration: 2 * delay };
        store.context.set_purge_history(&PurgeHistory {
            revision: 9,
            mixed_ring_delay,
            ..PurgeHistory::default()
        });
        let reservation = store.reserve(&create_namespace("acme", 1), &create_key(1), now).unwrap();
        assert_eq!(reservation.may_be_purged(&state, delay, now), expected);
    }
}

#[test]
fn end_of_a_mixed_ring_admits_later_state_and_no_earlier_state() {
    let delay = Duration::from_secs(6);
    let mixed_ring_delay = PurgeDelay { revision: 9, duration: Duration::from_secs(70) };
    let mixed_ring_end = Some(get_time(20_000));
    for (state_seconds, expected) in [(10, true), (25, true), (27, false)] {
        let (store, now) = (create_store(2 * MIB), get_time(30_000));
        store.purge("acme", None, get_time(0));
        store.context.set_purge_history(&PurgeHistory {
            revision: 9,
            mixed_ring_delay,
            mixed_ring_end,
            ..PurgeHistory::default()
        });
        let version = RingVersion { generation: EPOCH.generation, revision: 9 };
        let ring_versions = vec![(Duration::from_secs(state_seconds), version)];
        let state = StateOrigin { age: Duration::from_secs(30 - state_seconds), ring_versions };
        let reservation = store.reserve(&create_namespace("acme", 1), &create_key(1), now).unwrap();
        assert_eq!(reservation.may_be_purged(&state, delay, now), expected, "state_seconds: {state_seconds}");
    }
}

#[test]
fn completion_admits_only_later_state_and_covers_no_later_purge_or_epoch() {
    let completion = Some(PurgeCompletion { sequence: 1, revision: 12, time: get_time(8000) });
    for (sequence, is_new_epoch, state_seconds, revision, expected) in [
        (1, false, 7, 11, true),
        (1, false, 7, 12, false),
        (1, false, 9, 11, false),
        (2, false, 9, 12, true),
        (1, true, 9, 12, true),
    ] {
        let (store, now) = (create_store(2 * MIB), get_time(10_000));
        store.purge("acme", None, get_time(0));
        let history = PurgeHistory { revision: 9, sequence, ..PurgeHistory::default() };
        store.context.set_purge_history(&PurgeHistory { completion, ..history.clone() });
        if is_new_epoch {
            store.context.record_unknown_purge(get_time(0));
            store.context.set_purge_history(&history);
        }
        let ring_versions = vec![(Duration::ZERO, RingVersion { generation: EPOCH.generation, revision })];
        let state = StateOrigin { age: Duration::from_secs(10 - state_seconds), ring_versions };
        let reservation = store.reserve(&create_namespace("acme", 1), &create_key(1), now).unwrap();
        assert_eq!(reservation.may_be_purged(&state, Duration::from_secs(42), now), expected, "{state:?}");
    }
}

#[test]
fn the_time_since_a_purge_covers_only_its_scope_and_outlives_the_epoch() {
    let first_store = create_store(2 * MIB);
    first_store.purge("acme", Some("v1"), get_time(100));
    first_store.purge("whole", None, get_time(300));
    (0..2 * MAX_SCOPE_COUNT).for_each(|_| _ = first_store.purge("repeated", None, get_time(400)));
    let store = BlockStore::new(EPOCH, first_store.context.clone());
    let get_milliseconds = |tenant, model_version: &str| {
        let namespace = Namespace { model_version: model_version.into(), ..create_namespace(tenant, 1) };
        store.get_time_since_purge(&namespace, get_time(1000)).map(|duration| duration.as_millis())
    };
    let scopes = [("acme", "v1"), ("acme", "v2"), ("whole", "v2"), ("other", "v1")];
    assert_eq!(
        scopes.map(|(tenant, version)| get_milliseconds(tenant, version)),
        [Some(900), None, Some(700), None]
    );

    // The log forgets only the oldest purge, which then stands for every scope.
    (2..MAX_SCOPE_COUNT).for_each(|index| _ = store.purge(&index.to_string(), None, get_time(500)));
    assert_eq!(
        scopes.map(|(tenant, version)| get_milliseconds(tenant, version).unwrap()),
        [900, 900, 700, 900]
    );
}

#[test]
fn a_block_expires_at_its_maximum_age_despite_reads_and_duplicate_puts() {
    let store = BlockStore::new(EPOCH, create_context(2 * MIB, create_age_policies(2400)));
    let (namespace, other, key) =
        (create_namespace("acme", 100), create_namespace("other", 100), create_key(1));
    [&namespace, &other].iter().for_each(|namespace| put_block(&store, namespace, 1));
    let probe =
        |namespace, milliseconds| store.probe(namespace, &key, Purpose::Restore, get_time(milliseconds));
    // The margin for clock drift is a twelfth: once for the node's clock, and once for the client's.
    assert_eq!(probe(&namespace, 1000).unwrap().remaining_age, Some(Duration::from_millis(1100)));
    assert_eq!(store.reserve(&namespace, &key, get_time(1900)).err(), Some(NotReserved::AlreadyPresent));
    store.run_maintenance(get_time(2199));
    assert!(probe(&namespace, 2199).is_some());
    assert!(probe(&namespace, 2200).is_none() && store.get(&namespace, &key, get_time(2200)).is_none());
    assert!(store.reserve(&namespace, &key, get_time(2200)).is_ok());
    store.run_maintenance(get_time(2200));
    assert_eq!((store.get_usage().block_count, store.context.counters.expired_blocks.get()), (1, 1));
    assert_eq!(probe(&other, 1 << 40).unwrap().remaining_age, None);
}

#[test]
fn a_new_maximum_age_applies_to_committed_blocks() {
    let (store, namespace) = (create_store(8 * MIB), create_namespace("acme", 100));
    (0..2000).for_each(|number| put_block(&store, &namespace, number));
    assert!(store.context.set_policies(create_age_policies(50)));
    assert!(store.get(&namespace, &create_key(1), get_time(50)).is_none());
    store.run_maintenance(get_time(50));
    assert_empty(&store);
}

#[test]
fn a_quota_can_be_added_lowered_and_removed() {
    let (store, namespace) = (create_store(16 * MIB), create_namespace("acme", 4096));
    put_block(&store, &create_namespace("other", 4096), 0);
    (0..2048).for_each(|number| put_block(&store, &namespace, number));
    let set_quota =
        |mebibytes| store.context.set_policies(create_quota_policies(None, &[("acme", mebibytes)]));
    let count_blocks = || store.get_usage().block_count - 1;
    set_quota(6);
    put_block(&store, &namespace, 2048);
    assert_eq!(count_blocks(), 2048);
    store.run_maintenance(START);
    assert_eq!(count_blocks(), 1536);
    let kept_numbers: Vec<_> =
        (0..2048).filter(|&number| read_block(&store, &namespace, number)).take(10).collect();
    for _ in 0..8 {
        assert!(kept_numbers.iter().all(|&number| read_block(&store, &namespace, number)));
    }
    set_quota(1);
    store.run_maintenance(START);
    assert_eq!(count_blocks(), 256);
    assert!(kept_numbers.iter().all(|&number| read_block(&store, &namespace, number)));
    store.context.set_policies(Policies::default());
    (3000..4000).for_each(|number| put_block(&store, &namespace, number));
    assert_eq!(count_blocks(), 1256);
    assert!(read_block(&store, &create_namespace("other", 4096), 0));
}
