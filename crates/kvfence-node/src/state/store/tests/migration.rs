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
    let offered = source.export_block(handle, source_now).unwrap();
    let (block, _) = source.get(&offered.namespace, &offered.key, source_now).unwrap();
    let name = (block.namespace(), block.key());
    let mut reservation = target.reserve_moved(name, (offered.metadata, false), target_now, target_now)?;
    block.memory().iter_slices().for_each(|slice| reservation.write(slice));
    assert_eq!(reservation.commit(block.checksum(), target_now), CommitOutcome::Committed);
    Ok(())
}

fn list_keys(store: &BlockStore) -> Vec<BlockKey> {
    let handles = list_copies(store).into_iter();
    handles.map(|handle| store.export_block(handle, START).unwrap().key).collect()
}

#[test]
fn a_block_keeps_its_placement_position_first_child_and_history_through_a_move() {
    let ([source, target], namespace) = ([2 * MIB; 2].map(create_store), create_namespace("acme", 100));
    for (numbers, context_count) in [(1..3, 0), (1..5, 2), (10..12, 0)] {
        let batch = create_batch(&namespace, numbers.clone(), context_count);
        let run = source.reserve_run(&create_reserve_request(&batch, Some(8), 1), START, || true).unwrap();
        for (number, result) in numbers.skip(context_count as usize).zip(run.results) {
            write_and_commit(result.unwrap(), &namespace, number);
        }
    }
    (0..3).for_each(|_| assert!(read_block(&source, &namespace, 2)));
    let handles = list_run_copies(&source, 1);
    let export_all = |store: &BlockStore, handles: &[BlockHandle]| {
        let blocks = handles.iter().map(|&handle| store.export_block(handle, START).unwrap());
        let mut blocks: Vec<_> = blocks.map(|block| (block.key, block.metadata)).collect();
        blocks.sort_by_key(|(_, metadata)| metadata.history.position);
        blocks
    };
    let exported = export_all(&source, &handles);
    let positions: Vec<_> =
        exported.iter().map(|(key, metadata)| (*key, metadata.history.position)).collect();
    assert_eq!(positions, Vec::from_iter((1..5).map(|number| (create_key(number), number as u32 + 7))));
    assert_eq!(exported[1].1.popularity, 3 * kvfence_core::message::POPULARITY_PER_USE);

    handles.iter().for_each(|&handle| move_block((&source, &target), handle, (START, START)).unwrap());
    assert_eq!(export_all(&target, &list_copies(&target)), exported);
    assert!((1..5).all(|number| read_block(&target, &namespace, number)));
    let other_child = create_batch(&namespace, [1, 99].into_iter(), 0);
    assert_eq!(
        target
            .reserve_run(&create_reserve_request(&other_child, Some(8), 2), START, || true)
            .unwrap()
            .accepted_count,
        1
    );
}

#[test]
fn a_moved_block_accepts_its_first_child_only_if_that_has_moved_too() {
    for (moved_count, expected_count) in [(1, 1), (2, 3)] {
        let ([source, target], namespace) = ([2 * MIB; 2].map(create_store), create_namespace("acme", 100));
        let reserve_run = |store: &Arc<BlockStore>, numbers| {
            let batch = create_batch(&namespace, numbers, 0);
            store.reserve_run(&create_reserve_request(&batch, Some(8), 1), START, || true).unwrap()
        };
        for (number, result) in (1..3).zip(reserve_run(&source, 1..3).results) {
            write_and_commit(result.unwrap(), &namespace, number);
        }
        for handle in list_copies(&source) {
            let key = source.export_block(handle, START).unwrap().key;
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
    let handle = list_copies(&store)[0];
    purge_store(&store, "acme", None);
    assert!(store.export_block(handle, START).is_none() && list_copies(&store).is_empty());
    put_block(&store, &namespace, 1);
    assert!(store.export_block(handle, START).is_none());
    let handle = list_copies(&store)[0];
    store.context.set_policies(create_age_policies(100));
    assert!(store.export_block(handle, get_time(100)).is_none());
}

#[test]
fn a_listing_has_each_remaining_block_once_despite_removals() {
    let (store, namespace) = (create_store(16 * MIB), create_namespace("acme", BLOCK_BYTES));
    (0..3000).for_each(|number| put_block(&store, &namespace, number));
    let mut removed_numbers = (0..3000).step_by(3);
    let listed = store.select_copies(|handle, _| {
        removed_numbers.next().inspect(|&number| assert!(store.evict_block(&namespace, &create_key(number))));
        Some(handle)
    });
    let readable_count = listed.iter().filter_map(|&handle| store.export_block(handle, START)).count();
    assert_eq!((readable_count, store.get_usage().block_count), (2000, 2000));
}

#[test]
fn moved_blocks_come_in_the_order_of_their_value_and_evict_only_less_valuable_ones() {
    for (memory_bytes, quota, refusal) in
        [(2 * MIB, None, Refusal::OutOfMemory), (8 * MIB, Some(2 * MIB as u64), Refusal::QuotaExceeded)]
    {
        let (source, namespace) = (create_store(8 * MIB), create_namespace("acme", BLOCK_BYTES));
        let target = create_store_with_policies(memory_bytes, create_quota_policies(quota, &[]));
        (0..2048).for_each(|number| put_block(&source, &namespace, number));
        (5000..5512).for_each(|number| put_block(&target, &namespace, number));
        let read_often = |store: &BlockStore, mut numbers: std::ops::Range<u64>| {
            numbers.all(|number| (0..20).all(|_| read_block(store, &namespace, number)))
        };
        assert!(read_often(&source, 100..164) && read_often(&target, 5000..5064));
        let keys = list_keys(&source);
        assert!((100..164).all(|number| keys[..256].contains(&create_key(number))));
        assert_eq!(keys.last(), Some(&create_key(0)));

        let handles = list_copies(&source).into_iter();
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
    let mut handles = list_copies(&source);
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
    let [source, target] = [(); 2].map(|()| create_store_with_policies(2 * MIB, create_age_policies(2400)));
    let namespace = create_namespace("acme", 100);
    // The blocks expire after 2200 ms. At the move they are 1000 ms old, and the target's clock reads 100 ms.
    (1..4).for_each(|number| put_block_at(&source, &namespace, number, 5000));
    [2, 4].into_iter().for_each(|number| put_block_at(&target, &namespace, number, 50));
    let writer = target.reserve(&namespace, &create_key(3), get_time(50)).unwrap();
    let move_number = |number, source_milliseconds| {
        let handle = list_run_copies(&source, number)[0];
        move_block((&source, &target), handle, (get_time(source_milliseconds), get_time(100)))
    };
    let expected = [Ok(()), Err(NotReserved::AlreadyPresent), Err(NotReserved::InProgress)];
    assert_eq!([1, 2, 3].map(|number| move_number(number, 6000)), expected);
    assert_eq!(write_and_commit(writer, &namespace, 3), CommitOutcome::Committed);
    // The offer is repeated once the put has ended.
    assert_eq!(move_number(3, 6000), Err(NotReserved::AlreadyPresent));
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
fn copy_that_a_target_holds_is_evicted_first_and_a_declined_one_is_not() {
    for quota in [None, Some(MIB as u64)] {
        let store = create_store_with_policies(2 * MIB, create_quota_policies(quota, &[]));
        let [namespace, other] = ["acme", "other"].map(|tenant| create_namespace(tenant, BLOCK_BYTES));
        (0..256).for_each(|number| put_block(&store, &namespace, number));
        (1000..1256).for_each(|number| put_block(&store, &other, number));
        let targets_version = store.get_ring_view().targets_version();
        for (number, is_redundant) in [(200, true), (201, false), (1200, true)] {
            let receipt = CopyReceipt { receiver: 2, targets_version, is_redundant };
            store.set_receipt(list_run_copies(&store, number)[0], Some(receipt));
        }
        (256..258).for_each(|number| put_block(&store, &namespace, number));
        let evicted = Vec::from_iter((0..258).filter(|&number| !read_block(&store, &namespace, number)));
        // A tenant at its quota evicts only its own blocks.
        assert_eq!(evicted, if quota.is_some() { vec![0, 200] } else { vec![200] });
        assert_eq!(read_block(&store, &other, 1200), quota.is_some());
    }
}
