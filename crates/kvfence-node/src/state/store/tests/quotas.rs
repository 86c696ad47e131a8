//! Unfinished writes and long store calls at a limit of 4 blocks.

use std::ops::Range;

use rand::seq::SliceRandom;

use super::*;

const BLOCK_BYTES: usize = MIB;
const OVER_QUOTA: CommitOutcome = CommitOutcome::Refused(Refusal::QuotaExceeded);

fn create_store_with_quota() -> Arc<BlockStore> {
    create_store_with_policies(64 * MIB, create_quota_policies(Some(4 * MIB as u64), &[]))
}

/// Reserves `positions` of one chain, and sends the data of the granted blocks.
fn upload_run(store: &Arc<BlockStore>, positions: Range<u64>) -> Vec<(u64, Reservation)> {
    let batch = create_batch(&create_namespace("acme", BLOCK_BYTES), positions.clone(), 0);
    let request = create_reserve_request(&batch, Some(positions.start as u32), 1);
    let results = positions.zip(store.reserve_run(&request, START, || true).unwrap().results);
    let mut uploads = Vec::from_iter(results.filter_map(|(number, result)| Some((number, result.ok()?))));
    uploads.iter_mut().for_each(|(number, put)| put.write(&generate_content(*number, BLOCK_BYTES)));
    uploads
}

fn commit_uploads(uploads: Vec<(u64, Reservation)>) -> Vec<CommitOutcome> {
    let compute_checksum =
        |number| Checksum::compute(&create_key(number), &generate_content(number, BLOCK_BYTES));
    uploads.into_iter().map(|(number, put)| put.commit(compute_checksum(number), START)).collect()
}

fn list_hits(store: &BlockStore) -> Vec<u64> {
    (0..24).filter(|&number| read_block(store, &create_namespace("acme", BLOCK_BYTES), number)).collect()
}

#[test]
fn reservation_takes_its_part_of_the_quota_at_its_first_byte() {
    let (store, namespace) = (create_store_with_quota(), create_namespace("acme", BLOCK_BYTES));
    (0..4).for_each(|number| put_block(&store, &namespace, number));
    let reserve = |number| store.reserve(&namespace, &create_key(number), START).unwrap();
    let mut reservations = Vec::from_iter((8..16).map(reserve));
    assert_eq!(list_hits(&store), [0, 1, 2, 3], "reservations without data have evicted blocks");
    put_block(&store, &namespace, 4);
    reservations[..4].iter_mut().for_each(|reservation| reservation.write(&[0]));
    assert_eq!(write_and_commit(reserve(5), &namespace, 5), OVER_QUOTA);
    assert_eq!(store.get_usage().count_held_bytes(), 4 * MIB);
    drop(reservations);
    assert_eq!(store.get_usage(), Usage::default());
}

#[test]
fn stalled_put_leaves_its_part_of_the_quota_to_a_writer_of_the_same_key() {
    let (store, namespace) = (create_store_with_quota(), create_namespace("acme", 4 * MIB));
    let mut stalled = store.reserve(&namespace, &create_key(0), START).unwrap();
    stalled.write(&[0]);
    put_block_at(&store, &namespace, 0, 600);
}

#[test]
fn store_call_that_exceeds_the_quota_or_the_memory_keeps_its_leading_blocks() {
    for store in [create_store_with_quota(), create_store(4 * MIB)] {
        for start in [0, 8, 16] {
            commit_uploads(upload_run(&store, start..start + 8));
        }
        assert_eq!(list_hits(&store), [0, 1, 2, 3]);
    }
}

#[test]
fn store_call_keeps_its_leading_blocks_in_any_order_of_uploads_and_commits() {
    for seed in 0..50 {
        let store = create_store_with_policies(16 * MIB, create_quota_policies(Some(12 * MIB as u64), &[]));
        let (mut random, mut positions) = (StdRng::seed_from_u64(seed), Vec::from_iter(0..24));
        positions.shuffle(&mut random);
        let mut uploads = Vec::new();
        for position in positions {
            uploads.extend(upload_run(&store, position..position + 1));
            commit_uploads(uploads.extract_if(.., |_| random.random_bool(0.3)).collect());
        }
        commit_uploads(uploads);
        assert_eq!(list_hits(&store), Vec::from_iter(0..12), "seed {seed}");
    }
}

#[test]
fn leading_blocks_take_the_quota_from_later_ones_that_arrive_first() {
    for is_committed in [false, true] {
        let store = create_store_with_quota();
        let mut later_uploads = upload_run(&store, 8..16);
        if is_committed {
            commit_uploads(std::mem::take(&mut later_uploads));
        }
        let uploads = upload_run(&store, 0..8);
        assert!(commit_uploads(later_uploads).iter().all(|&outcome| outcome == OVER_QUOTA));
        assert_eq!(commit_uploads(uploads), [[CommitOutcome::Committed; 4], [OVER_QUOTA; 4]].concat());
        assert_eq!(list_hits(&store), [0, 1, 2, 3]);
    }
}

#[test]
#[should_panic(expected = "the conversation has evicted its own prefix")]
fn conversation_that_grows_beyond_the_quota_keeps_its_leading_blocks() {
    let (store, namespace) = (create_store_with_quota(), create_namespace("acme", BLOCK_BYTES));
    for number in 0..12 {
        (0..number).take_while(|&earlier| read_block(&store, &namespace, earlier)).for_each(drop);
        let batch = create_batch(&namespace, number..number + 1, 0);
        let request = create_reserve_request(&batch, Some(number as u32), number + 1);
        let result = store.reserve_run(&request, START, || true).unwrap().results.remove(0);
        _ = result.map(|reservation| write_and_commit(reservation, &namespace, number));
    }
    assert_eq!(list_hits(&store), [0, 1, 2, 3], "the conversation has evicted its own prefix");
}

/// On many nodes, a block's position can exceed the number of blocks that its node has.
#[test]
fn deep_block_evicts_the_restored_blocks_of_another_chain() {
    let (store, namespace) = (create_store_with_quota(), create_namespace("acme", BLOCK_BYTES));
    for (number, position) in [(0, 0), (1, 1), (2, 2), (3, 3), (100, 64)] {
        let batch = create_batch(&namespace, number..number + 1, 0);
        let request = create_reserve_request(&batch, Some(position), number + 1);
        let reservation = store.reserve_run(&request, START, || true).unwrap().results.remove(0).unwrap();
        assert_eq!(write_and_commit(reservation, &namespace, number), CommitOutcome::Committed);
        (0..4).for_each(|earlier| _ = read_block(&store, &namespace, earlier));
    }
}

#[test]
fn store_call_below_a_quota_that_is_full_of_reused_blocks_succeeds() {
    let store = create_store_with_policies(8 * MIB, create_quota_policies(Some(128 * 4096), &[]));
    let namespace = create_namespace("acme", 4096);
    let store_missing_blocks = |first_number: u64, block_count: u64| {
        let is_refused = |&position: &u64| {
            let number = first_number + position;
            let batch = create_batch(&namespace, number..number + 1, 0);
            let request = create_reserve_request(&batch, Some(position as u32), first_number);
            !read_block(&store, &namespace, number) && {
                let result = store.reserve_run(&request, START, || true).unwrap().results.remove(0);
                write_and_commit(result.unwrap(), &namespace, number) != CommitOutcome::Committed
            }
        };
        (0..block_count).filter(is_refused).count()
    };
    for round in 1..=30 {
        store_missing_blocks(1000 * round, 8);
        (1..=16).for_each(|index| _ = store_missing_blocks(8 * index, 8));
    }
    assert_eq!(store_missing_blocks(1 << 20, 102), 0, "a store call below the quota was refused");
}
