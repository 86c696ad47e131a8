//! No byte of a removed block remains anywhere in the arena.

use super::*;

const MARKER: u8 = 0xa5;
const BLOCK_SIZES: [usize; 4] = [5000, 300_000, 2_000_000, 3 * MIB];

fn put_filled_block(store: &Arc<BlockStore>, namespace: &Namespace, number: u64, value: u8) {
    let (key, bytes) = (create_key(number), vec![value; namespace.block_bytes]);
    let mut reservation = store.reserve(namespace, &key, START).unwrap();
    reservation.write(&bytes);
    assert_eq!(reservation.commit(Checksum::compute(&key, &bytes), START), CommitOutcome::Committed);
}

fn create_marked_store() -> Arc<BlockStore> {
    let max_ages = TenantLimits { default: None, tenants: [("acme".into(), Duration::from_secs(1))].into() };
    let store = create_store_with_policies(8 * MIB, Policies { max_ages, ..Policies::default() });
    for block_bytes in BLOCK_SIZES {
        put_filled_block(&store, &create_namespace("acme", block_bytes), 0, MARKER);
        put_filled_block(&store, &create_namespace("other", 1000), block_bytes as u64, 1);
    }
    store.run_maintenance(START);
    assert_eq!(store.context.arena.count_bytes(MARKER), BLOCK_SIZES.iter().sum::<usize>());
    store
}

#[test]
fn the_maintenance_erases_expired_and_purged_blocks_and_no_others() {
    for is_purged in [false, true] {
        let store = create_marked_store();
        if is_purged {
            let mut open_put = store.reserve(&create_namespace("acme", 100), &create_key(1), START).unwrap();
            open_put.write(&[MARKER; 50]);
            purge_store(&store, "acme", None);
            store.run_maintenance(START);
        } else {
            store.run_maintenance(get_time(1000));
        }
        assert_eq!([MARKER, 1].map(|value| store.context.arena.count_bytes(value)), [0, 4000]);
    }
}

#[test]
fn evicted_blocks_remain_neither_in_free_memory_nor_in_padding() {
    for block_bytes in [1, 70_001, 1_900_000, 2 * MIB + 1] {
        let (store, namespace) = (create_marked_store(), create_namespace("other", block_bytes));
        let get_marked_count = || store.state.lock().index.get_tenant_usage("acme").block_count;
        for number in (0..).take_while(|_| get_marked_count() > 0) {
            put_filled_block(&store, &namespace, number, 2);
        }
        store.run_maintenance(START);
        assert_eq!(store.context.arena.count_bytes(MARKER), 0, "block_bytes is {block_bytes}");
    }
}

#[test]
fn a_series_of_aborted_puts_does_not_preserve_an_evicted_block() {
    let (store, namespace) = (create_marked_store(), create_namespace("other", 8 * MIB));
    for number in 0..2 {
        let _open_put = store.reserve(&namespace, &create_key(number), START).unwrap();
        store.run_maintenance(START);
        assert_eq!(store.context.arena.count_bytes(MARKER) > 0, number == 0);
    }
}

#[test]
fn a_slow_put_does_not_preserve_an_evicted_block_and_keeps_its_own_bytes() {
    let (store, namespace) = (create_marked_store(), create_namespace("other", 8 * MIB));
    let (key, bytes) = (create_key(0), vec![2; namespace.block_bytes]);
    let mut reservation = store.reserve(&namespace, &key, START).unwrap();
    reservation.write(&bytes[..1001]);
    store.run_maintenance(get_time(500));
    assert_eq!(store.context.arena.count_bytes(MARKER), 0);
    reservation.write(&bytes[1001..]);
    assert_eq!(reservation.commit(Checksum::compute(&key, &bytes), get_time(500)), CommitOutcome::Committed);
    assert_eq!(store.context.arena.count_bytes(2), bytes.len());
}

#[test]
fn a_block_that_is_being_sent_is_erased_after_its_release() {
    let (store, namespace) = (create_marked_store(), create_namespace("acme", 3 * MIB));
    let (block, _) = store.get(&namespace, &create_key(0), START).unwrap();
    assert_eq!(block.memory().share_pages(), 1);
    store.run_maintenance(get_time(1000));
    assert_eq!(store.context.arena.count_bytes(MARKER), 3 * MIB);
    drop(block);
    store.run_maintenance(get_time(1000));
    assert_eq!(store.context.arena.count_bytes(MARKER), 0);
}
