//! Blocks that move between two stores.

use super::policies::create_age_policies;
use super::*;

const BLOCK_BYTES: usize = 4096;

/// Moves a block, with `now` as the time on the clock of each store.
fn move_block(
    (source, target): (&BlockStore, &Arc<BlockStore>),
    handle: BlockHandle,
    (source_now, target_now): (Timestamp, Timestamp),
) -> Result<(), NotReserved> {
    let (block, metadata) = source.export_block(handle, source_now).unwrap();
    let name = (block.namespace(), block.key());
    let mut reservation = target.reserve_moved(name, metadata, target_now, target_now)?;
    block.memory().iter_slices().for_each(|slice| reservation.write(slice));
    assert_eq!(reservation.commit(block.checksum(), target_now), CommitOutcome::Committed);
    Ok(())
}

fn put_block_at(store: &Arc<BlockStore>, namespace: &Namespace, number: u64, milliseconds: u64) {
    let reservation = store.reserve(namespace, &create_key(number), get_time(milliseconds)).unwrap();
    assert_eq!(write_and_commit(reservation, namespace, number), CommitOutcome::Committed);
}

fn list_keys(store: &BlockStore) -> Vec<BlockKey> {
    let handles = store.list_blocks(|_| true).into_iter();
    handles.map(|handle| *store.export_block(handle, START).unwrap().0.key()).collect()
}

#[test]
fn a_block_keeps_its_placement_hash_position_first_child_and_history_through_a_move() {
    let ([source, target], namespace) = ([2 * MIB; 2].map(create_store), create_namespace("acme", 100));
    for (numbers, context_count) in [(1..3, 0), (1..5, 2), (10..12, 0)] {
        let batch = create_batch(&namespace, numbers.clone(), context_count);
        let run = source.reserve_run(&batch, RunOptions::new(Some(8), 1), START, || true);
        for (number, result) in numbers.skip(context_count as usize).zip(run.results) {
            write_and_commit(result.unwrap(), &namespace, number);
        }
    }
    (0..3).for_each(|_| assert!(read_block(&source, &namespace, 2)));
    let handles = source.list_blocks(|hash| hash == create_key(1).to_short_hash());
    let export_all = |store: &BlockStore, handles: &[BlockHandle]| {
        let blocks = handles.iter().map(|&handle| store.export_block(handle, START).unwrap());
        let mut blocks: Vec<_> = blocks.map(|(block, metadata)| (*block.key(), metadata)).collect();
        blocks.sort_by_key(|(_, metadata)| metadata.history.position);
        blocks
    };
    let exported = export_all(&source, &handles);
    let positions: Vec<_> =
        exported.iter().map(|(key, metadata)| (*key, metadata.history.position)).collect();
    assert_eq!(positions, Vec::from_iter((1..5).map(|number| (create_key(number), number as u32 + 7))));
    assert_eq!(exported[1].1.popularity, 3 * kvfence_core::message::POPULARITY_PER_USE);

    handles.iter().for_each(|&handle| move_block((&source, &target), handle, (START, START)).unwrap());
    assert_eq!(export_all(&target, &target.list_blocks(|_| true)), exported);
    assert!((1..5).all(|number| read_block(&target, &namespace, number)));
    let other_child = create_batch(&namespace, [1, 99].into_iter(), 0);
    assert_eq!(
        target.reserve_run(&other_child, RunOptions::new(Some(8), 2), START, || true).accepted_count,
        1
    );
}

#[test]
fn a_moved_block_accepts_its_first_child_only_if_that_has_moved_too() {
    for (moved_count, expected_count) in [(1, 1), (2, 3)] {
        let ([source, target], namespace) = ([2 * MIB; 2].map(create_store), create_namespace("acme", 100));
        let reserve_run = |store: &Arc<BlockStore>, numbers| {
            let batch = create_batch(&namespace, numbers, 0);
            store.reserve_run(&batch, RunOptions::new(Some(8), 1), START, || true)
        };
        for (number, result) in (1..3).zip(reserve_run(&source, 1..3).results) {
            write_and_commit(result.unwrap(), &namespace, number);
        }
        for handle in source.list_blocks(|_| true) {
            let key = *source.export_block(handle, START).unwrap().0.key();
            if (1..=moved_count).any(|number| key == create_key(number)) {
                move_block((&source, &target), handle, (START, START)).unwrap();
            }
        }
        assert_eq!(reserve_run(&target, 1..4).accepted_count, expected_count);
    }
}

#[test]
fn a_handle_names_only_its_own_readable_commit() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    put_block(&store, &namespace, 1);
    let handle = store.list_blocks(|_| true)[0];
    store.purge("acme", None, START);
    assert!(store.export_block(handle, START).is_none() && store.list_blocks(|_| true).is_empty());
    put_block(&store, &namespace, 1);
    assert!(store.export_block(handle, START).is_none() && !store.remove_block(handle));
    let handle = store.list_blocks(|_| true)[0];
    store.context.set_policies(create_age_policies(100));
    assert!(store.export_block(handle, get_time(100)).is_none());
    assert!(store.remove_block(handle));
    assert_empty(&store);
}

#[test]
fn a_listing_has_each_remaining_block_once_despite_removals() {
    let (store, namespace) = (create_store(16 * MIB), create_namespace("acme", BLOCK_BYTES));
    (0..3000).for_each(|number| put_block(&store, &namespace, number));
    let mut removed = store.list_blocks(|_| true).into_iter().step_by(3);
    let listed = store.list_blocks(|_| removed.next().is_none_or(|handle| store.remove_block(handle)));
    let readable_count = listed.iter().filter_map(|&handle| store.export_block(handle, START)).count();
    assert_eq!((readable_count, store.get_usage().block_count), (2000, 2000));
}

#[test]
fn moved_blocks_come_in_the_order_of_their_value_and_evict_only_less_valuable_ones() {
    for (memory_bytes, quota, refusal) in
        [(2 * MIB, None, Refusal::OutOfMemory), (8 * MIB, Some(2 * MIB as u64), Refusal::QuotaExceeded)]
    {
        let (source, namespace) = (create_store(8 * MIB), create_namespace("acme", BLOCK_BYTES));
        let target = BlockStore::new(EPOCH, create_context(memory_bytes, create_quota_policies(quota, &[])));
        (0..2048).for_each(|number| put_block(&source, &namespace, number));
        (5000..5512).for_each(|number| put_block(&target, &namespace, number));
        let read_often = |store: &BlockStore, mut numbers: std::ops::Range<u64>| {
            numbers.all(|number| (0..20).all(|_| read_block(store, &namespace, number)))
        };
        assert!(read_often(&source, 100..164) && read_often(&target, 5000..5064));
        let keys = list_keys(&source);
        assert!((100..164).all(|number| keys[..256].contains(&create_key(number))));
        assert_eq!(keys.last(), Some(&create_key(0)));

        let handles = source.list_blocks(|_| true).into_iter();
        let results: Vec<_> =
            handles.map(|handle| move_block((&source, &target), handle, (START, START))).collect();
        assert_eq!((results[0], results[2047]), (Ok(()), Err(NotReserved::Refused(refusal))));
        assert!(read_often(&target, 100..164) && read_often(&target, 5000..5064));
        assert_eq!(
            target.get_usage(),
            Usage { block_count: 512, committed_bytes: 2 * MIB, ..Usage::default() }
        );
    }
}

#[test]
fn a_moved_block_is_evicted_by_its_idle_time_and_not_by_its_arrival() {
    let (source, target) = (create_store(2 * MIB), create_store(2 * MIB));
    let namespace = create_namespace("acme", BLOCK_BYTES);
    (0..512).for_each(|number| put_block(&source, &namespace, number));
    let mut handles = source.list_blocks(|_| true);
    rand::seq::SliceRandom::shuffle(&mut handles[..], &mut StdRng::seed_from_u64(1));
    handles.into_iter().for_each(|handle| move_block((&source, &target), handle, (START, START)).unwrap());
    (512..612).for_each(|number| put_block(&target, &namespace, number));
    assert_eq!(
        Vec::from_iter((0..612).filter(|&number| !read_block(&target, &namespace, number))),
        Vec::from_iter(0..100)
    );
}

#[test]
fn a_moved_block_keeps_its_age_and_is_released_before_younger_blocks() {
    let [source, target] =
        [(); 2].map(|()| BlockStore::new(EPOCH, create_context(2 * MIB, create_age_policies(2400))));
    let namespace = create_namespace("acme", 100);
    // The blocks expire after 2200 ms. At the move they are 1000 ms old, and the target's clock reads 100 ms.
    (1..4).for_each(|number| put_block_at(&source, &namespace, number, 5000));
    [2, 4].into_iter().for_each(|number| put_block_at(&target, &namespace, number, 50));
    let writer = target.reserve(&namespace, &create_key(3), get_time(50)).unwrap();
    let move_number = |number, source_milliseconds| {
        let handle = source.list_blocks(|hash| hash == create_key(number).to_short_hash())[0];
        move_block((&source, &target), handle, (get_time(source_milliseconds), get_time(100)))
    };
    let expected = [Ok(()), Err(NotReserved::AlreadyPresent), Err(NotReserved::InProgress)];
    assert_eq!([1, 2, 3].map(|number| move_number(number, 6000)), expected);
    assert_eq!(write_and_commit(writer, &namespace, 3), CommitOutcome::Committed);
    // A younger copy changes nothing.
    assert_eq!(move_number(1, 5000), Err(NotReserved::AlreadyPresent));
    for (milliseconds, block_count) in [(1299, 4), (1300, 1), (2250, 0)] {
        let is_readable =
            |&number: &u64| target.get(&namespace, &create_key(number), get_time(milliseconds)).is_some();
        assert_eq!((1..5).filter(is_readable).count(), block_count);
        target.run_maintenance(get_time(milliseconds));
        assert_eq!(target.get_usage().block_count, block_count);
    }
}

#[test]
fn age_report_covers_a_later_move_only_if_that_copy_existed_at_the_report() {
    for (put_seconds, expected_seconds) in [(90, 80), (110, 20)] {
        let ([source, target], namespace) = ([2 * MIB; 2].map(create_store), create_namespace("acme", 100));
        put_block_at(&source, &namespace, 1, put_seconds * 1000);
        let blocks = vec![(create_key(1), Duration::from_secs(50))];
        let report = AgeReport { namespace: namespace.clone(), blocks, measured_at: get_time(100_000) };
        target.raise_ages(&report, Duration::ZERO);
        let now = get_time(130_000);
        target.run_maintenance(now);
        move_block((&source, &target), source.list_blocks(|_| true)[0], (now, now)).unwrap();
        let (_, metadata) = target.export_block(target.list_blocks(|_| true)[0], now).unwrap();
        assert_eq!(metadata.age, Duration::from_secs(expected_seconds));
    }
}

/// Returns a store whose blocks expire at an age of 11 s.
fn create_store_with_max_age() -> Arc<BlockStore> {
    let max_ages = TenantLimits { default: Some(Duration::from_secs(12)), ..TenantLimits::default() };
    let store = create_store(2 * MIB);
    store.context.set_policies(Policies { max_ages, ..Policies::default() });
    store
}

/// Delivers at 20 s a report from `measured_milliseconds` on a copy of key 1 that was written at 0 s.
fn deliver_late_report(store: &BlockStore, namespace: &Namespace, measured_milliseconds: u64) {
    let blocks = vec![(create_key(1), Duration::from_secs(20))];
    let report = AgeReport { namespace: namespace.clone(), blocks, measured_at: get_time(20_000) };
    store.raise_ages(&report, Duration::from_millis(20_000 - measured_milliseconds));
}

#[test]
fn late_age_report_applies_only_to_blocks_from_before_the_expiry_of_its_copy() {
    let (namespace, now) = (create_namespace("acme", 100), get_time(20_000));
    // A report from 15 s means that the maximum age was set then.
    for (measured_milliseconds, put_milliseconds, is_hit) in
        [(10_900, 11_100, true), (3000, 10_900, false), (15_000, 15_200, false), (15_000, 16_000, true)]
    {
        let [source, target] = [(); 2].map(|()| create_store_with_max_age());
        put_block_at(&source, &namespace, 1, put_milliseconds);
        deliver_late_report(&target, &namespace, measured_milliseconds);
        move_block((&source, &target), source.list_blocks(|_| true)[0], (now, now)).unwrap();
        deliver_late_report(&source, &namespace, measured_milliseconds);
        let hits = [source, target].map(|store| store.find_age(&namespace, &create_key(1), now).is_some());
        assert_eq!(hits, [is_hit; 2], "put_milliseconds: {put_milliseconds}");
    }
}

#[test]
fn late_probe_answer_does_not_apply_to_a_block_from_after_the_expiry_of_its_copy() {
    let (store, namespace) = (create_store_with_max_age(), create_namespace("acme", 100));
    put_block_at(&store, &namespace, 1, 11_500);
    store.raise_age(&namespace, &create_key(1), Duration::from_secs(10), get_time(10_000));
    assert_eq!(store.find_age(&namespace, &create_key(1), get_time(11_500)), Some(Duration::ZERO));
}

#[test]
fn duplicate_of_a_copy_that_lacks_a_report_inherits_the_reported_age() {
    let (store, namespace) = (create_store_with_max_age(), create_namespace("acme", 100));
    put_block_at(&store, &namespace, 1, 19_000);
    deliver_late_report(&store, &namespace, 15_000);
    store.raise_age(&namespace, &create_key(1), Duration::from_secs(5), get_time(19_000));
    assert_eq!(store.find_age(&namespace, &create_key(1), get_time(20_000)), None);
}

/// Returns the age at 15 s of a duplicate from 10 s, after its move to a store with a copy from `copy_seconds`. Both
/// stores get a maximum age of 12 s at 15 s.
fn find_age_of_moved_duplicate(copy_seconds: u64, has_reported: bool) -> Option<Duration> {
    let (namespace, now) = (create_namespace("acme", 100), get_time(15_000));
    let [source, reporter] = [(); 2].map(|()| create_store(2 * MIB));
    put_block_at(&reporter, &namespace, 1, 1000 * copy_seconds);
    put_block_at(&source, &namespace, 1, 10_000);
    for store in [&source, &reporter] {
        let max_ages = TenantLimits { default: Some(Duration::from_secs(12)), ..TenantLimits::default() };
        store.context.set_policies(Policies { max_ages, ..Policies::default() });
        if has_reported {
            assert_eq!(store.run_maintenance(now).len(), 1);
        }
    }
    _ = move_block((&source, &reporter), source.list_blocks(|_| true)[0], (now, now));
    reporter.find_age(&namespace, &create_key(1), now)
}

#[test]
fn duplicate_that_moves_to_the_reporter_before_its_report_arrives_inherits_the_age() {
    assert_eq!(find_age_of_moved_duplicate(0, true), None, "the duplicate outlives the maximum age");
    assert_eq!(find_age_of_moved_duplicate(8, true), Some(Duration::from_secs(7)));
}

#[test]
fn duplicate_that_replaces_an_expired_copy_before_its_report_inherits_the_age() {
    assert_eq!(find_age_of_moved_duplicate(0, false), None, "the duplicate outlives the maximum age");
    assert_eq!(find_age_of_moved_duplicate(8, false), Some(Duration::from_secs(7)));
}

#[test]
fn moved_block_from_after_the_report_of_an_expired_copy_keeps_its_age() {
    let (namespace, now) = (create_namespace("acme", 100), get_time(17_000));
    let (source, reporter) = (create_store_with_max_age(), create_store(2 * MIB));
    put_block_at(&reporter, &namespace, 1, 0);
    let max_ages = TenantLimits { default: Some(Duration::from_secs(12)), ..TenantLimits::default() };
    reporter.context.set_policies(Policies { max_ages, ..Policies::default() });
    assert_eq!(reporter.run_maintenance(get_time(15_000)).len(), 1);
    put_block_at(&source, &namespace, 1, 16_000);
    move_block((&source, &reporter), source.list_blocks(|_| true)[0], (now, now)).unwrap();
    assert_eq!(reporter.find_age(&namespace, &create_key(1), now), Some(Duration::from_secs(1)));
}

fn set_max_age(store: &BlockStore, max_age_seconds: u64) {
    let max_ages =
        TenantLimits { default: Some(Duration::from_secs(max_age_seconds)), ..TenantLimits::default() };
    store.context.set_policies(Policies { max_ages, ..Policies::default() });
}

/// Returns a store with a copy of key 1 from 0 s. Its maintenance has yet to apply a maximum age of 12 s.
fn create_reporter(namespace: &Namespace) -> Arc<BlockStore> {
    let reporter = create_store(2 * MIB);
    put_block_at(&reporter, namespace, 1, 0);
    set_max_age(&reporter, 12);
    reporter
}

#[test]
fn put_that_is_open_during_the_report_of_an_expired_copy_starts_a_new_age() {
    let (namespace, now) = (create_namespace("acme", 100), get_time(15_000));
    let reporter = create_reporter(&namespace);
    let reservation = reporter.reserve(&namespace, &create_key(1), get_time(14_900)).unwrap();
    let report = reporter.run_maintenance(now).remove(0);
    assert_eq!(write_and_commit(reservation, &namespace, 1), CommitOutcome::Committed);
    assert_eq!(reporter.find_age(&namespace, &create_key(1), now), Some(Duration::from_millis(100)));
    assert_eq!(reporter.omit_rewritten_blocks(&namespace, &report.blocks, now, now), []);
}

#[test]
fn move_that_is_open_during_the_report_of_an_expired_copy_inherits_the_age() {
    let (namespace, now) = (create_namespace("acme", 100), get_time(15_000));
    let (source, reporter) = (create_store_with_max_age(), create_reporter(&namespace));
    put_block_at(&source, &namespace, 1, 10_000);
    let (block, metadata) = source.export_block(source.list_blocks(|_| true)[0], now).unwrap();
    let mut reservation = reporter.reserve_moved((&namespace, block.key()), metadata, now, now).unwrap();
    assert_eq!(reporter.run_maintenance(now).len(), 1);
    block.memory().iter_slices().for_each(|slice| reservation.write(slice));
    _ = reservation.commit(block.checksum(), now);
    assert_eq!(reporter.find_age(&namespace, &create_key(1), now), None);
}

/// Key 1 expires and is reported at 15 s. Returns the age at 21 s of its next write, after a move to a joiner that has
/// got the retained report and has `max_age_seconds`.
fn find_age_on_joiner(put_milliseconds: u64, max_age_seconds: u64, is_on_reporter: bool) -> Option<Duration> {
    let (namespace, now) = (create_namespace("acme", 100), get_time(21_000));
    let (reporter, joiner) = (create_reporter(&namespace), create_store(2 * MIB));
    let mut report = reporter.run_maintenance(get_time(15_000)).remove(0);
    let source = if is_on_reporter { reporter.clone() } else { create_store(2 * MIB) };
    [&source, &joiner].into_iter().for_each(|store| set_max_age(store, max_age_seconds));
    put_block_at(&source, &namespace, 1, put_milliseconds);
    report.blocks = reporter.omit_rewritten_blocks(&namespace, &report.blocks, report.measured_at, now);
    report.advance_time(now);
    joiner.raise_ages(&report, Duration::from_secs(6));
    move_block((&source, &joiner), source.list_blocks(|_| true)[0], (now, now)).unwrap();
    joiner.find_age(&namespace, &create_key(1), now)
}

#[test]
fn block_that_is_rewritten_on_the_reporter_keeps_its_age_on_a_joiner() {
    assert_eq!(find_age_on_joiner(15_100, 12, true), Some(Duration::from_millis(5900)));
    assert_eq!(find_age_on_joiner(18_000, 60, true), Some(Duration::from_secs(3)));
}

#[test]
fn duplicate_from_before_a_retained_report_expires_on_a_joiner() {
    assert_eq!(find_age_on_joiner(14_000, 12, false), None);
}

/// A known issue: the reporter knows only the writes in its own store.
#[test]
#[should_panic(expected = "the new write has the age of the expired copy")]
fn block_that_is_rewritten_on_another_node_keeps_its_age_on_a_joiner() {
    assert!(find_age_on_joiner(15_100, 12, false).is_some(), "the new write has the age of the expired copy");
}

/// A known issue: the lifetime of the duplicate covers the new write, and its origin comes from the node's own report.
#[test]
#[should_panic(expected = "the probe gave the new write the age of the expired copy")]
fn rewritten_block_outlives_a_delayed_probe_that_finds_an_unexpired_duplicate() {
    let (namespace, key, now) = (create_namespace("acme", 100), create_key(1), get_time(20_000));
    let reporter = create_reporter(&namespace);
    assert_eq!(reporter.run_maintenance(get_time(15_000)).len(), 1);
    put_block_at(&reporter, &namespace, 1, 16_000);
    assert_eq!(reporter.find_age(&namespace, &key, now), Some(Duration::from_secs(4)));
    // The peer's duplicate is from 10 s, so it has 2 s of the maximum age left.
    reporter.limit_remaining_age(&namespace, &key, Duration::from_secs(2), None, now);
    let age = reporter.find_age(&namespace, &key, now);
    assert!(age.is_some(), "the probe gave the new write the age of the expired copy");
}

#[test]
fn retained_report_keeps_the_keys_whose_copies_are_unchanged() {
    let (namespace, now) = (create_namespace("acme", 100), get_time(5000));
    let reporter = create_store(2 * MIB);
    put_block_at(&reporter, &namespace, 1, 0);
    put_block_at(&reporter, &namespace, 2, 4900);
    set_max_age(&reporter, 12);
    let mut report = reporter.run_maintenance(now).remove(0);
    report.advance_time(get_time(5010));
    let blocks =
        reporter.omit_rewritten_blocks(&namespace, &report.blocks, report.measured_at, get_time(6000));
    assert_eq!((blocks.len(), blocks), (2, report.blocks));
}
