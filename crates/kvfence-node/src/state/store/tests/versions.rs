//! The store gives the eviction policy the time of each use of a model version.

use super::*;

const BLOCK_BYTES: usize = 4096;
const CAPACITY_BLOCKS: u64 = (2 * MIB / BLOCK_BYTES) as u64;

fn put_blocks(store: &Arc<BlockStore>, namespace: &Namespace, numbers: std::ops::Range<u64>, now: Timestamp) {
    for number in numbers {
        let reservation = store.reserve(namespace, &create_key(number), now).unwrap();
        assert_eq!(write_and_commit(reservation, namespace, number), CommitOutcome::Committed);
    }
}

/// Calls `use_blocks` every 3 s, and checks that a burst of a second version evicts those blocks only 12 s after its last call.
fn check_bursts(use_blocks: impl Fn(&Arc<BlockStore>, &Batch, Timestamp)) {
    for (idle_milliseconds, expected_count) in [(10_000, 16), (20_000, 0)] {
        let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", BLOCK_BYTES));
        let second_namespace = Namespace { model_version: "second".into(), ..namespace.clone() };
        let batch = create_batch(&namespace, 0..16, 0);
        put_blocks(&store, &namespace, 0..16, START);
        // These writes teach the policy that most blocks have no reuse.
        for round in 1..=20 {
            let now = get_time(round * 3000);
            put_blocks(&store, &namespace, round * 64..(round + 1) * 64, START);
            put_blocks(&store, &second_namespace, 1000 + round..1001 + round, get_time(round * 3000 - 2999));
            use_blocks(&store, &batch, now);
        }
        let now = get_time(60_000 + idle_milliseconds);
        // The burst exceeds the capacity, so it evicts every block of an abandoned version.
        put_blocks(&store, &second_namespace, 0..CAPACITY_BLOCKS * 4 / 3, now);
        let hit_count = store.probe_batch(&batch, Purpose::Recheck, now).flatten().count();
        assert_eq!(hit_count, expected_count, "idle_milliseconds: {idle_milliseconds}");
    }
}

#[test]
fn burst_of_a_second_version_keeps_one_with_regular_restores() {
    check_bursts(|store, batch, now| store.probe_batch(batch, Purpose::Restore, now).for_each(drop));
}

#[test]
fn burst_of_a_second_version_keeps_one_with_regular_duplicate_puts() {
    check_bursts(|store, batch, now| {
        _ = store.reserve_run(&create_reserve_request(batch, None, 0), now, || true).unwrap()
    });
}
