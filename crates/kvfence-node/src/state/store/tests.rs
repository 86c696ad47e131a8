mod chains;
mod erasure;
mod migration;
mod policies;
mod quotas;
mod runs;
mod versions;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::eviction::PutContext;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::{Batch, CommitOutcome, Purpose, Refusal};
use kvfence_core::time::Timestamp;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::test_support::*;

const START: Timestamp = Timestamp::ZERO;
const REVOKED: CommitOutcome = CommitOutcome::Refused(Refusal::UnknownReservation);

fn create_store(memory_bytes: usize) -> Arc<BlockStore> {
    create_store_with_policies(memory_bytes, Policies::default())
}

fn create_quota_policies(default: Option<u64>, tenant_mebibytes: &[(&str, u64)]) -> Policies {
    let tenants = tenant_mebibytes.iter().map(|&(tenant, size)| (tenant.into(), size << 20)).collect();
    Policies { quotas: TenantLimits { default, tenants }, ..Policies::default() }
}

fn create_batch(namespace: &Namespace, numbers: impl Iterator<Item = u64>, context_count: u32) -> Batch {
    let (namespace, keys) = (namespace.clone(), numbers.map(create_key).collect());
    Batch { epoch: EPOCH, namespace, keys, context_count, timeout: Duration::from_secs(1) }
}

fn get_time(milliseconds: u64) -> Timestamp {
    START + Duration::from_millis(milliseconds)
}

fn write_and_commit(mut reservation: Reservation, namespace: &Namespace, number: u64) -> CommitOutcome {
    let bytes = generate_content(number, namespace.block_bytes);
    reservation.write(&bytes);
    let now = reservation.get_progress_time();
    reservation.commit(Checksum::compute(&create_key(number), &bytes), now)
}

fn put_block_at(store: &Arc<BlockStore>, namespace: &Namespace, number: u64, milliseconds: u64) {
    let reservation = store.reserve(namespace, &create_key(number), get_time(milliseconds)).unwrap();
    assert_eq!(write_and_commit(reservation, namespace, number), CommitOutcome::Committed);
}

fn put_block(store: &Arc<BlockStore>, namespace: &Namespace, number: u64) {
    let reservation = store.reserve(namespace, &create_key(number), START).unwrap();
    assert_eq!(write_and_commit(reservation, namespace, number), CommitOutcome::Committed);
}

fn assert_content(block: &CommittedBlock, number: u64) {
    let bytes = block.memory().iter_slices().collect::<Vec<_>>().concat();
    assert!(bytes == generate_content(number, block.memory().byte_count()), "block {number} changed");
}

/// Returns whether the block is a hit, and checks its bytes if so.
fn read_block(store: &BlockStore, namespace: &Namespace, number: u64) -> bool {
    store.probe(namespace, &create_key(number), Purpose::Restore, START);
    store
        .get(namespace, &create_key(number), START)
        .inspect(|(block, _)| assert_content(block, number))
        .is_some()
}

impl BlockStore {
    /// Changes one byte of a committed block that no reader has pinned, as a memory fault would.
    pub(crate) fn corrupt_block(&self, namespace: &Namespace, key: &BlockKey) {
        let index = &mut self.state.lock().index;
        let id = self.create_name(namespace, key).id;
        index.add_reservation(namespace, &self.context);
        let mut block = Arc::into_inner(index.remove(id).unwrap()).unwrap();
        let first_byte = block.memory.iter_slices().next().unwrap()[0];
        block.memory.write(0, &[!first_byte]);
        index.insert(id, block, super::index::Insertion::Put(PutContext::default()));
    }

    /// Removes a copy as an eviction would, and returns whether it was there.
    pub(crate) fn evict_block(&self, namespace: &Namespace, key: &BlockKey) -> bool {
        let id = self.create_name(namespace, key).id;
        self.state.lock().index.remove(id).is_some()
    }
}

fn list_copies(store: &BlockStore) -> Vec<BlockHandle> {
    store.select_copies(|handle, _| Some(handle))
}

/// Returns the copies of the run that begins with the key of `number`.
fn list_run_copies(store: &BlockStore, number: u64) -> Vec<BlockHandle> {
    let placement = Placement::from_run_key(&create_key(number));
    store.select_copies(|handle, _| (handle.placement == placement).then_some(handle))
}

fn assert_empty(store: &BlockStore) {
    assert_eq!((store.get_usage(), store.list_tenants()), (Usage::default(), Vec::new()));
    assert_eq!(store.context.arena.free_bytes(), store.context.arena.capacity_bytes());
}

#[test]
fn blocks_of_every_size_read_back_only_under_their_tenant_size_and_key() {
    let store = create_store(80 * MIB);
    for block_bytes in [1, 4097, 2 * MIB - 1, 2 * MIB, 5 * MIB + 3, 64 * MIB] {
        let namespace = create_namespace("acme", block_bytes);
        assert!(!read_block(&store, &namespace, 1));
        put_block(&store, &namespace, 1);
        assert!(read_block(&store, &namespace, 1));
        assert!(!read_block(&store, &namespace, 2));
        assert!(!read_block(&store, &create_namespace("other", block_bytes), 1));
    }
    assert_eq!(store.get_usage().block_count, 6);
}

#[test]
fn an_incomplete_oversized_corrupt_or_aborted_put_is_never_readable() {
    let (store, namespace, key) = (create_store(2 * MIB), create_namespace("acme", 100), create_key(1));
    let bytes = generate_content(1, 101);
    for (written, summed, refusal) in [
        (&bytes[..0], &bytes[..0], Refusal::LengthMismatch),
        (&bytes[..99], &bytes[..99], Refusal::LengthMismatch),
        (&bytes[..], &bytes[..100], Refusal::LengthMismatch),
        (&bytes[1..], &bytes[..100], Refusal::ChecksumMismatch),
    ] {
        let mut reservation = store.reserve(&namespace, &key, START).unwrap();
        written.chunks(50).for_each(|piece| reservation.write(piece));
        assert!(!read_block(&store, &namespace, 1));
        assert_eq!(
            reservation.commit(Checksum::compute(&key, summed), START),
            CommitOutcome::Refused(refusal)
        );
    }
    store.reserve(&namespace, &key, START).unwrap().write(&bytes[..100]);
    assert!(!read_block(&store, &namespace, 1));
    assert_empty(&store);
}

#[test]
fn stalled_writers_block_a_key_for_less_than_a_second_and_the_first_commit_wins() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    let reserve = |milliseconds| store.reserve(&namespace, &create_key(1), get_time(milliseconds));
    let first = reserve(0).unwrap();
    assert_eq!(reserve(400).err(), Some(NotReserved::InProgress));
    let second = reserve(600).unwrap();
    assert_eq!(reserve(700).err(), Some(NotReserved::InProgress));
    let third = reserve(1200).unwrap();
    assert_eq!(write_and_commit(first, &namespace, 1), REVOKED);
    assert_eq!(write_and_commit(second, &namespace, 1), CommitOutcome::Committed);
    assert_eq!(write_and_commit(third, &namespace, 1), CommitOutcome::AlreadyPresent);
    assert_eq!(reserve(1300).err(), Some(NotReserved::AlreadyPresent));
    assert_eq!(store.get_usage(), Usage { block_count: 1, committed_bytes: 4096, ..Usage::default() });
}

#[test]
fn stalled_writers_at_a_memory_limit_block_their_key_for_less_than_a_second() {
    // The limits are the reserved memory, the whole arena and the tenant's quota.
    for (memory_bytes, block_bytes, default_bytes) in
        [(256 * MIB, 64 * MIB, None), (4 * MIB, 4 * MIB, None), (8 * MIB, MIB, Some(MIB as u64))]
    {
        let quotas = create_quota_policies(default_bytes, &[]);
        let store = create_store_with_policies(memory_bytes, quotas);
        let namespace = create_namespace("acme", block_bytes);
        let reserve = |milliseconds| store.reserve(&namespace, &create_key(1), get_time(milliseconds));
        let mut stalled_puts = [reserve(0).unwrap(), reserve(600).unwrap()];
        assert_eq!(write_and_commit(reserve(1200).unwrap(), &namespace, 1), CommitOutcome::Committed);
        // The first writer's memory now belongs to the committed block.
        stalled_puts.iter_mut().for_each(|reservation| reservation.write(&[0xff; 4096]));
        assert!(read_block(&store, &namespace, 1));
        let [first, second] = stalled_puts;
        assert_eq!(write_and_commit(first, &namespace, 1), REVOKED);
        drop(second);
        store.close();
        assert_empty(&store);
    }
}

#[test]
fn an_active_writer_and_a_stalled_writer_of_another_key_keep_their_memory() {
    let (store, namespace) = (create_store(4 * MIB), create_namespace("acme", 2 * MIB));
    let [active, stalled] =
        [1, 2].map(|number| store.reserve(&namespace, &create_key(number), START).unwrap());
    active.record_progress(get_time(900));
    let outcome = store.reserve(&namespace, &create_key(1), get_time(1000));
    assert_eq!(outcome.err(), Some(NotReserved::Refused(Refusal::OutOfMemory)));
    assert_eq!(write_and_commit(active, &namespace, 1), CommitOutcome::Committed);
    assert_eq!(write_and_commit(stalled, &namespace, 2), CommitOutcome::Committed);
}

#[test]
fn a_purge_releases_the_memory_of_a_stalled_writer() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 2 * MIB));
    let _stalled = store.reserve(&namespace, &create_key(1), START).unwrap();
    purge_store(&store, "acme", None);
    put_block(&store, &namespace, 1);
}

#[test]
fn a_takeover_during_a_write_never_changes_the_new_block() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 2 * MIB));
    for number in 0..100 {
        let mut replaced = store.reserve(&namespace, &create_key(number), START).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| (0..8).for_each(|_| replaced.write(&[0xff; 256 << 10])));
            let reservation = store.reserve(&namespace, &create_key(number), get_time(600)).unwrap();
            assert_eq!(write_and_commit(reservation, &namespace, number), CommitOutcome::Committed);
        });
        assert!(read_block(&store, &namespace, number));
    }
}

#[test]
fn a_slow_writer_admits_one_more_and_two_active_writers_admit_none() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    let reserve = |milliseconds| store.reserve(&namespace, &create_key(1), get_time(milliseconds));
    let first = reserve(0).unwrap();
    first.record_progress(get_time(700));
    assert_eq!(reserve(800).err(), Some(NotReserved::InProgress));
    let second = reserve(1000).unwrap();
    [&first, &second].iter().for_each(|reservation| reservation.record_progress(get_time(3000)));
    assert_eq!(reserve(3100).err(), Some(NotReserved::InProgress));
}

#[test]
fn a_reservation_expires_unless_it_or_an_earlier_one_receives_data() {
    let (store, namespace) = (create_store(4 * MIB), create_namespace("acme", MIB));
    let mut table = ReservationTable::default();
    let ids =
        [1, 2, 3].map(|number| table.insert(store.reserve(&namespace, &create_key(number), START).unwrap()));
    table.begin_write(ids[1], MIB, get_time(1000)).unwrap();
    assert_eq!(table.expire(START + RESERVATION_TIMEOUT), 1);
    assert!(table.begin_write(ids[0], MIB, get_time(5000)).is_none());
    assert_eq!(table.expire(get_time(1000) + RESERVATION_TIMEOUT), 2);
    assert_empty(&store);
}

#[test]
fn a_reservation_lasts_while_its_writer_keeps_the_minimum_rate() {
    // The writer of 0.5 MiB a second is 5 s behind after 10 s. Bytes beyond the block do not count.
    for (piece_bytes, expected_second) in [(MIB, None), (MIB / 2, Some(10)), (20 * MIB, Some(6))] {
        let (store, namespace) = (create_store(16 * MIB), create_namespace("acme", 16 * MIB));
        let mut table = ReservationTable::default();
        let id = table.insert(store.reserve(&namespace, &create_key(1), START).unwrap());
        let expiry_second = (1..=16).find(|&second| {
            let now = get_time(second * 1000);
            table.begin_write(id, piece_bytes, now).unwrap().write(&vec![0; piece_bytes]);
            table.expire(now) == 1
        });
        assert_eq!(expiry_second, expected_second);
    }
}

#[test]
fn an_aborted_put_counts_toward_the_minimum_rate_only_up_to_its_size() {
    let (store, mut table) = (create_store(8 * MIB), ReservationTable::default());
    let [aborted_id, _] = ["purged", "acme"].map(|tenant| {
        table.insert(store.reserve(&create_namespace(tenant, 2 * MIB), &create_key(1), START).unwrap())
    });
    purge_store(&store, "purged", None);
    store.run_maintenance(START);
    let expiry_second = (1..=60).find(|&second| {
        let now = get_time(second * 1000);
        table.begin_write(aborted_id, MIB, now).unwrap().write(&vec![0; MIB]);
        table.expire(now) > 0
    });
    assert_eq!(expiry_second, Some(7));
    assert_empty(&store);
}

#[test]
fn a_pinned_block_keeps_its_bytes_after_eviction() {
    let (store, namespace) = (create_store(4 * MIB), create_namespace("acme", 2 * MIB));
    put_block(&store, &namespace, 0);
    let pinned = store.get(&namespace, &create_key(0), START).unwrap().0;
    purge_store(&store, "acme", None);
    (1..10).for_each(|number| put_block(&store, &namespace, number));
    let _also_pinned = store.get(&namespace, &create_key(9), START).unwrap();
    let outcome = store.reserve(&namespace, &create_key(10), START);
    assert_eq!(outcome.err(), Some(NotReserved::Refused(Refusal::OutOfMemory)));
    assert_content(&pinned, 0);
    drop(pinned);
    put_block(&store, &namespace, 10);
}

#[test]
fn reserved_memory_is_bounded_and_a_refusal_evicts_nothing() {
    let store = create_store(300 * MIB);
    let (small, large) = (create_namespace("acme", 100), create_namespace("acme", 50 * MIB));
    put_block(&store, &small, 0);
    let outcomes: Vec<_> = (0..6).map(|number| store.reserve(&large, &create_key(number), START)).collect();
    assert_eq!(outcomes.iter().flatten().count(), 3);
    assert!(read_block(&store, &small, 0));

    let store = create_store(4 * MIB);
    put_block(&store, &small, 0);
    let outcome = store.reserve(&large, &create_key(1), START);
    assert_eq!(outcome.err(), Some(NotReserved::Refused(Refusal::OutOfMemory)));
    assert!(read_block(&store, &small, 0));
}

#[test]
fn a_change_of_the_block_size_evicts_only_the_bytes_that_it_needs() {
    let store = create_store(64 * MIB);
    let (small, large) = (create_namespace("acme", 64 << 10), create_namespace("acme", 2 * MIB));
    (0..1024).for_each(|number| put_block(&store, &small, number));
    // Reads in random order make the eviction order independent of the addresses.
    let mut random = StdRng::seed_from_u64(1);
    (0..4096).for_each(|_| assert!(read_block(&store, &small, random.random_range(0..1024))));
    let reservations: Vec<_> =
        (0..8).map(|number| store.reserve(&large, &create_key(number), START).unwrap()).collect();
    for (number, reservation) in (0..).zip(reservations) {
        assert_eq!(write_and_commit(reservation, &large, number), CommitOutcome::Committed);
    }
    assert_eq!((0..1024).filter(|&number| read_block(&store, &small, number)).count(), 768);
    assert!((0..8).all(|number| read_block(&store, &large, number)));
}

#[test]
fn large_blocks_are_stored_while_small_blocks_take_all_released_memory() {
    let (store, large) = (create_store(128 * MIB), create_namespace("large", 64 * MIB));
    let is_done = AtomicBool::new(false);
    let write_small_blocks = |tenant| {
        let (namespace, mut random) = (create_namespace(tenant, 8), StdRng::seed_from_u64(1));
        for number in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
            _ = store
                .reserve(&namespace, &create_key(number), START)
                .map(|put| write_and_commit(put, &namespace, number));
            read_block(&store, &namespace, number.saturating_sub(random.random_range(0..4096)));
        }
    };
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        ["a", "b", "c", "d", "e", "f"]
            .into_iter()
            .for_each(|tenant| _ = scope.spawn(move || write_small_blocks(tenant)));
        let reserve_large_block = |number| {
            let eviction_count = store.context.counters.capacity_evictions.get();
            while store.context.counters.capacity_evictions.get() < eviction_count + 32_768 {
                std::thread::yield_now();
            }
            store.reserve(&large, &create_key(number), START).err()
        };
        let outcomes = (0..6).map(reserve_large_block).collect();
        is_done.store(true, Ordering::Relaxed);
        outcomes
    });
    assert_eq!(outcomes, [None; 6]);
}

#[test]
fn a_tenant_at_its_quota_evicts_only_its_own_blocks() {
    let quotas = create_quota_policies(Some(2 * MIB as u64), &[("large", 4)]);
    let store = create_store_with_policies(8 * MIB, quotas);
    for (tenant, block_count) in [("quiet", 2), ("large", 20), ("small", 20)] {
        (0..block_count).for_each(|number| put_block(&store, &create_namespace(tenant, MIB), number));
    }
    for (tenant, expected_count) in [("quiet", 2), ("large", 4), ("small", 2)] {
        let namespace = create_namespace(tenant, MIB);
        assert_eq!((0..20).filter(|&number| read_block(&store, &namespace, number)).count(), expected_count);
    }
    let outcome = store.reserve(&create_namespace("quiet", 3 * MIB), &create_key(0), START);
    assert_eq!(outcome.err(), Some(NotReserved::Refused(Refusal::QuotaExceeded)));
    assert_eq!(store.get_usage().block_count, 8);
}

#[test]
fn a_purge_removes_matching_blocks_and_open_puts() {
    let store = create_store(2 * MIB);
    let (purged, other_tenant) = (create_namespace("acme", 100), create_namespace("other", 100));
    let other_version = Namespace { model_version: "v2".into(), ..purged.clone() };
    let cases = [(&purged, 0, false), (&other_version, 10, true), (&other_tenant, 20, true)];
    let reservations = cases.map(|(namespace, number, _)| {
        put_block(&store, namespace, number);
        store.reserve(namespace, &create_key(number + 1), START).unwrap()
    });
    assert_eq!(purge_store(&store, "acme", Some("v1")), 1);
    for ((namespace, number, is_kept), reservation) in cases.into_iter().zip(reservations) {
        let expected = if is_kept { CommitOutcome::Committed } else { REVOKED };
        assert_eq!(write_and_commit(reservation, namespace, number + 1), expected);
        assert_eq!([number, number + 1].map(|number| read_block(&store, namespace, number)), [is_kept; 2]);
    }
    put_block(&store, &purged, 1);
    assert_eq!(purge_store(&store, "acme", None), 3);
}

#[test]
fn a_closed_store_releases_its_memory_and_takes_nothing() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    put_block(&store, &namespace, 0);
    let reservation = store.reserve(&namespace, &create_key(1), START).unwrap();
    store.close();
    assert_eq!(write_and_commit(reservation, &namespace, 1), REVOKED);
    assert!(store.reserve(&namespace, &create_key(2), START).is_err());
    assert_empty(&store);
}

#[test]
fn concurrent_puts_gets_and_purges_of_mixed_sizes_keep_bytes_and_accounts_exact() {
    let quotas = create_quota_policies(None, &[("limited", 8)]);
    let store = create_store_with_policies(48 * MIB, quotas);
    let run_operations = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let mut hit_count = 0;
        for step in 0..3000 {
            let block_bytes =
                [1, 5000, 70_000, 70_000, 300_001, 2 * MIB, 3 * MIB + 1][random.random_range(0..7)];
            let namespace = create_namespace(["acme", "limited"][random.random_range(0..2)], block_bytes);
            let number = random.random_range(0..60);
            if read_block(&store, &namespace, number) {
                hit_count += 1;
            } else if let Ok(reservation) = store.reserve(&namespace, &create_key(number), START) {
                write_and_commit(reservation, &namespace, number);
            }
            if step % 1500 == 700 {
                purge_store(&store, &namespace.tenant, None);
            } else if step % 100 == 0 {
                store.run_maintenance(START);
            }
        }
        assert!(hit_count > 0);
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || run_operations(seed))));
    assert!(store.context.counters.compacted_pages.get() > 0);
    store.close();
    assert_empty(&store);
}

#[test]
fn large_block_is_stored_while_every_page_has_an_unfinished_small_write() {
    let (store, small) = (create_store(8 * MIB), create_namespace("small", 4096));
    let mut uploads = Vec::new();
    for number in 0..2048 {
        match number % 512 {
            0 => uploads.push((number, store.reserve(&small, &create_key(number), START).unwrap())),
            _ => put_block(&store, &small, number),
        }
    }
    uploads.iter_mut().for_each(|(number, put)| put.write(&generate_content(*number, 4096)[..1000]));
    put_block(&store, &create_namespace("large", 2 * MIB), 0);
    for (number, mut put) in uploads {
        let content = generate_content(number, 4096);
        put.write(&content[1000..]);
        assert_eq!(
            put.commit(Checksum::compute(&create_key(number), &content), START),
            CommitOutcome::Committed
        );
        assert!(read_block(&store, &small, number));
    }
    assert_eq!(store.get_usage().count_held_bytes(), 8 * MIB);
}
