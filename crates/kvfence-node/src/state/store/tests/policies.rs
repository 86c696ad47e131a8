//! Purges, the maximum age and changes of the policies.

use super::*;

pub(super) fn create_age_policies(milliseconds: u64) -> Policies {
    let tenants = [("acme".into(), Duration::from_millis(milliseconds))].into();
    Policies { max_ages: TenantLimits { default: None, tenants }, ..Policies::default() }
}

#[test]
fn a_purge_visits_no_block_and_the_maintenance_releases_them() {
    let (store, namespace) = (create_store(8 * MIB), create_namespace("acme", 4096));
    (0..2048).for_each(|number| put_block(&store, &namespace, number));
    assert_eq!(purge_store(&store, "acme", None), 2048);
    assert_eq!(purge_store(&store, "acme", None), 0);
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
        let store = create_store_with_policies(2 * MIB, create_quota_policies(quota, &[]));
        let (other, purged) = (create_namespace("other", 4096), create_namespace("acme", 4096));
        let kept = Namespace { model_version: "v2".into(), ..purged.clone() };
        (0..256).for_each(|number| put_block(&store, &other, number));
        (0..128).for_each(|number| put_block(&store, &kept, number));
        (0..128).for_each(|number| put_block(&store, &purged, number));
        purge_store(&store, "acme", Some("v1"));
        (128..256).for_each(|number| put_block(&store, &kept, number));
        assert!(
            (0..256).all(|number| read_block(&store, &other, number) && read_block(&store, &kept, number))
        );
    }
}

#[test]
fn age_counts_from_the_grant_and_includes_the_age_of_the_commit() {
    let (store, namespace) =
        (create_store_with_policies(2 * MIB, create_age_policies(2400)), create_namespace("acme", 100));
    let find_age =
        |number, milliseconds| store.find_age(&namespace, &create_key(number), get_time(milliseconds));
    // Blocks expire at 2200 ms. The writers pause for 500 ms between their grants and their commits.
    for (number, inherited_milliseconds, expected_milliseconds) in
        [(1, 0, Some(500)), (2, 1000, Some(1500)), (3, 1700, None)]
    {
        let mut reservation = store.reserve(&namespace, &create_key(number), get_time(5000)).unwrap();
        assert_eq!(find_age(number, 5100), Some(Duration::from_millis(100)), "a reservation has an age");
        reservation.raise_age(Duration::from_millis(inherited_milliseconds));
        reservation.record_progress(get_time(5500));
        assert_eq!(
            write_and_commit(reservation, &namespace, number) == REVOKED,
            expected_milliseconds.is_none()
        );
        assert_eq!(find_age(number, 5500), expected_milliseconds.map(Duration::from_millis));
    }
    let _stalled = store.reserve(&namespace, &create_key(4), get_time(5000)).unwrap();
    assert_eq!([1, 4].map(|number| find_age(number, 7200)), [None; 2], "an expired copy passes on its age");
}

#[test]
fn stalled_put_gives_its_age_to_the_copy_that_has_overtaken_it() {
    let (store, namespace, key) = (
        create_store_with_policies(2 * MIB, create_age_policies(24_000)),
        create_namespace("acme", 100),
        create_key(1),
    );
    let stalled = store.reserve(&namespace, &key, get_time(0)).unwrap();
    put_block_at(&store, &namespace, 1, 3000);
    stalled.record_progress(get_time(4000));
    assert_eq!(write_and_commit(stalled, &namespace, 1), CommitOutcome::AlreadyPresent);
    assert_eq!(store.find_age(&namespace, &key, get_time(4000)), Some(Duration::from_secs(4)));
}

#[test]
fn a_block_expires_at_its_maximum_age_despite_reads_and_duplicate_puts() {
    let store = create_store_with_policies(2 * MIB, create_age_policies(2400));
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
