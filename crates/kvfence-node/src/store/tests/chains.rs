//! A new chain in a store of 2,048 blocks that are all read often.

use super::*;

const BLOCK_BYTES: usize = 4096;
const CHAIN_FIRST_NUMBER: u64 = 1 << 20;

/// Stores the blocks at `positions` through one connection's table, each at the time from `get_put_time`.
fn put_chain(
    store: &Arc<BlockStore>,
    first_number: u64,
    positions: impl Iterator<Item = u32>,
    mut get_put_time: impl FnMut(u32) -> Timestamp,
) {
    let (namespace, mut table) = (create_namespace("acme", BLOCK_BYTES), ReservationTable::default());
    for position in positions {
        let number = first_number + u64::from(position);
        let block = BlockReference { position: Some(position), ..create_reference(number) };
        let id = table.insert(store.reserve(&namespace, block, get_put_time(position)).unwrap());
        assert_eq!(write_and_commit(table.remove(id).unwrap(), &namespace, number), CommitOutcome::Committed);
    }
}

fn count_prefix_blocks(store: &BlockStore, first_number: u64) -> usize {
    let namespace = create_namespace("acme", BLOCK_BYTES);
    (first_number..).take_while(|&number| read_block(store, &namespace, number)).count()
}

/// The chains start at multiples of 128, and are stored in the first 32 s.
fn create_full_store() -> Arc<BlockStore> {
    let store = create_store(2048 * BLOCK_BYTES);
    (0..32).for_each(|index| put_chain(&store, index * 128, 0..64, |_| get_time(index * 1000)));
    (0..256).for_each(|index| assert_eq!(count_prefix_blocks(&store, index % 32 * 128), 64));
    store
}

/// Returns the prefix that remains of a chain that is stored at 100 blocks a second.
fn measure_new_prefix(block_count: u32, has_concurrent_load: bool) -> usize {
    let store = create_full_store();
    put_chain(&store, CHAIN_FIRST_NUMBER, 0..block_count, |position| {
        let now = get_time(60_000 + 10 * u64::from(position));
        if has_concurrent_load && position % 16 == 0 {
            count_prefix_blocks(&store, u64::from(position) / 16 % 32 * 128);
            put_chain(&store, 2 * CHAIN_FIRST_NUMBER + u64::from(position), 0..4, |_| now);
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
    let (namespace, now) = (create_namespace("acme", BLOCK_BYTES), get_time(60_000));
    let reserve = |table: &mut ReservationTable, position: u32| {
        let block = BlockReference {
            position: Some(position),
            ..create_reference(CHAIN_FIRST_NUMBER + u64::from(position))
        };
        table.insert(store.reserve(&namespace, block, now).unwrap())
    };
    // Each of 8 connections has every eighth block. All begin together, and then run one at a time.
    let connections = [0, 1, 2, 3, 4, 5, 6, 7].map(|first_position| {
        let mut table = ReservationTable::default();
        (first_position, reserve(&mut table, first_position), table)
    });
    for (first_position, first_id, mut table) in connections {
        for position in (first_position..512).step_by(8) {
            let id = if position == first_position { first_id } else { reserve(&mut table, position) };
            let outcome = write_and_commit(
                table.remove(id).unwrap(),
                &namespace,
                CHAIN_FIRST_NUMBER + u64::from(position),
            );
            assert_eq!(outcome, CommitOutcome::Committed);
        }
    }
    assert_eq!(count_prefix_blocks(&store, CHAIN_FIRST_NUMBER), 512);
}

#[test]
fn a_chain_that_exceeds_half_of_the_memory_loses_its_deepest_blocks() {
    let prefixes = [false, true].map(|has_load| measure_new_prefix(1536, has_load));
    assert!(prefixes.iter().all(|prefix| (600..1100).contains(prefix)), "the prefixes are {prefixes:?}");
}

#[test]
fn a_block_follows_the_previous_one_only_if_that_is_open_or_has_just_ended() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", BLOCK_BYTES));
    for (is_previous_open, milliseconds, has_predecessor) in
        [(true, 400, true), (false, 5, true), (false, 100, false)]
    {
        let mut table = ReservationTable::default();
        let previous_id = table.insert(store.reserve(&namespace, create_reference(1), START).unwrap());
        if !is_previous_open {
            table.remove(previous_id);
        }
        let id =
            table.insert(store.reserve(&namespace, create_reference(2), get_time(milliseconds)).unwrap());
        assert_eq!(table.remove(id).unwrap().context.predecessor.is_some(), has_predecessor);
    }
}
