//! A new chain in a store of 2,048 blocks that are all read often.

use std::ops::Range;

use kvfence_core::ring::RunLayout;

use super::*;

const BLOCK_BYTES: usize = 4096;
const CHAIN_FIRST_NUMBER: u64 = 1 << 20;

/// Returns the reservations before the first refusal.
fn reserve_run(
    store: &Arc<BlockStore>,
    first_number: u64,
    run: &Range<u32>,
    now: Timestamp,
) -> Vec<Reservation> {
    let numbers = run.clone().map(|position| first_number + u64::from(position));
    let batch = create_batch(&create_namespace("acme", BLOCK_BYTES), numbers, 0);
    store
        .reserve_run(&create_reserve_request(&batch, Some(run.start), first_number), now, || true)
        .unwrap()
        .results
        .into_iter()
        .map_while(Result::ok)
        .collect()
}

fn commit_run(reservations: Vec<Reservation>, first_number: u64, run: &Range<u32>) {
    let namespace = create_namespace("acme", BLOCK_BYTES);
    for (number, reservation) in (first_number + u64::from(run.start)..).zip(reservations) {
        assert_eq!(write_and_commit(reservation, &namespace, number), CommitOutcome::Committed);
    }
}

fn list_runs(block_count: u32) -> Vec<Range<u32>> {
    let runs =
        RunLayout::default().iterate_runs().map(|run| run.start as u32..block_count.min(run.end as u32));
    runs.take_while(|run| !run.is_empty()).collect()
}

/// Stores a chain run by run, each at the time that `get_put_time` returns for its first position.
fn put_chain(
    store: &Arc<BlockStore>,
    first_number: u64,
    block_count: u32,
    mut get_put_time: impl FnMut(u32) -> Timestamp,
) {
    for run in list_runs(block_count) {
        commit_run(reserve_run(store, first_number, &run, get_put_time(run.start)), first_number, &run);
    }
}

fn count_prefix_blocks(store: &BlockStore, first_number: u64) -> usize {
    let namespace = create_namespace("acme", BLOCK_BYTES);
    (first_number..).take_while(|&number| read_block(store, &namespace, number)).count()
}

/// The chains start at multiples of 128, and are stored in the first 32 s.
fn create_full_store() -> Arc<BlockStore> {
    let store = create_store(2048 * BLOCK_BYTES);
    (0..32).for_each(|index| put_chain(&store, index * 128, 64, |_| get_time(index * 1000)));
    (0..256).for_each(|index| assert_eq!(count_prefix_blocks(&store, index % 32 * 128), 64));
    store
}

/// Returns the prefix that remains of a chain that is stored at 100 blocks a second.
fn measure_new_prefix(block_count: u32, has_concurrent_load: bool) -> usize {
    let store = create_full_store();
    put_chain(&store, CHAIN_FIRST_NUMBER, block_count, |position| {
        let now = get_time(60_000 + 10 * u64::from(position));
        if has_concurrent_load {
            count_prefix_blocks(&store, u64::from(position) / 16 % 32 * 128);
            put_chain(&store, 2 * CHAIN_FIRST_NUMBER + u64::from(position), 4, |_| now);
        }
        now
    });
    count_prefix_blocks(&store, CHAIN_FIRST_NUMBER)
}

#[test]
fn a_new_chain_is_complete_after_its_last_commit() {
    assert_eq!([false, true].map(|has_load| measure_new_prefix(512, has_load)), [512; 2]);
}

#[test]
fn a_new_chain_is_complete_if_its_connections_finish_at_different_times() {
    let store = create_full_store();
    let runs = list_runs(512);
    let reserve = |run| reserve_run(&store, CHAIN_FIRST_NUMBER, run, get_time(60_000));
    // Each of 8 connections has every eighth run. All begin together, and then run one at a time.
    let first_reservations: Vec<_> = runs[..8].iter().map(reserve).collect();
    for (index, reservations) in first_reservations.into_iter().enumerate() {
        commit_run(reservations, CHAIN_FIRST_NUMBER, &runs[index]);
        for run in runs[index + 8..].iter().step_by(8) {
            commit_run(reserve(run), CHAIN_FIRST_NUMBER, run);
        }
    }
    assert_eq!(count_prefix_blocks(&store, CHAIN_FIRST_NUMBER), 512);
}

#[test]
fn a_chain_that_exceeds_half_of_the_memory_loses_its_deepest_blocks() {
    let prefixes = [false, true].map(|has_load| measure_new_prefix(1536, has_load));
    assert!(prefixes.iter().all(|prefix| (600..1100).contains(prefix)), "the prefixes are {prefixes:?}");
}
