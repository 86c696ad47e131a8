//! The first-child rule, commit ids and popularity.

use kvfence_core::message::{POPULARITY_HALF_LIFE, POPULARITY_PER_USE, ReserveRequest};

use super::*;

const OVERLOADED: NotReserved = NotReserved::Refused(Refusal::Overloaded);

fn reserve_run(store: &Arc<BlockStore>, numbers: &[u64], context_count: u32) -> ReservedRun {
    let batch = create_batch(&create_namespace("acme", 100), numbers.iter().copied(), context_count);
    store.reserve_run(&create_reserve_request(&batch, Some(0), 0), START, || true).unwrap()
}

/// Commits the accepted keys, and returns their number with the context keys.
fn put_run(store: &Arc<BlockStore>, numbers: &[u64], context_count: u32) -> u32 {
    let run = reserve_run(store, numbers, context_count);
    assert_eq!(run.results.len() as u32, run.accepted_count.saturating_sub(context_count));
    for (result, &number) in run.results.into_iter().zip(&numbers[context_count as usize..]) {
        _ = result.map(|reservation| write_and_commit(reservation, &create_namespace("acme", 100), number));
    }
    run.accepted_count
}

#[test]
fn a_run_splits_at_the_second_child_of_a_reserved_or_committed_parent() {
    let store = create_store(2 * MIB);
    let open_run = reserve_run(&store, &[1, 2, 3], 0);
    assert_eq!(open_run.results.iter().flatten().count(), 3);
    assert_eq!(reserve_run(&store, &[1, 2, 13, 14], 0).accepted_count, 2);
    for (number, result) in (1..).zip(open_run.results) {
        write_and_commit(result.unwrap(), &create_namespace("acme", 100), number);
    }
    assert_eq!(put_run(&store, &[1, 2, 13, 14], 0), 2);
    assert_eq!(put_run(&store, &[1, 2, 3, 4], 0), 4);
    assert_eq!(put_run(&store, &[1, 2, 3, 24], 0), 3);
    // This node is also the owner of the second child.
    assert_eq!(put_run(&store, &[13, 14], 0), 2);
    assert_eq!(put_run(&store, &[1, 2, 13, 14, 15], 0), 5);
}

#[test]
fn unsplit_reserves_succeed_in_any_order_and_keep_the_placement_of_the_run() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    assert_eq!(put_run(&store, &[1], 0), 1);
    assert_eq!(reserve_run(&store, &[1, 2, 3, 4], 3).accepted_count, 1);
    for number in [4, 2, 3] {
        let batch = create_batch(&namespace, 1..number + 1, number as u32 - 1);
        let request = ReserveRequest { may_split: false, ..create_reserve_request(&batch, Some(0), 0) };
        let mut run = store.reserve_run(&request, START, || true).unwrap();
        assert_eq!((run.accepted_count, run.results.len()), (number as u32, 1));
        write_and_commit(run.results.remove(0).unwrap(), &namespace, number);
    }
    assert_eq!(list_run_copies(&store, 1).len(), 4);
    assert_eq!(put_run(&store, &[1, 2, 3, 4], 0), 4);
    assert_eq!(put_run(&store, &[1, 2, 13], 0), 2);
}

#[test]
fn concurrent_writers_agree_on_one_first_child() {
    let store = create_store(8 * MIB);
    for parent in (0..200).map(|index| index * 10) {
        let store = &store;
        let accepted_count: u32 = std::thread::scope(|scope| {
            let writers =
                [1, 2, 3].map(|child| scope.spawn(move || put_run(store, &[parent, parent + child], 0)));
            writers.map(|writer| writer.join().unwrap() - 1).iter().sum()
        });
        assert_eq!(accepted_count, 1);
    }
}

#[test]
fn context_keys_only_locate_the_others() {
    let store = create_store(2 * MIB);
    assert_eq!(put_run(&store, &[1, 2, 3], 2), 1);
    assert_empty(&store);
    assert_eq!(put_run(&store, &[1, 2], 0), 2);
    // The absent context key 3 does not become the first child of 2.
    assert_eq!(put_run(&store, &[1, 2, 3, 4], 3), 2);
    assert_eq!(put_run(&store, &[1, 2, 13, 14], 2), 4);
    assert_eq!(put_run(&store, &[1, 2, 3, 4], 2), 2);
}

#[test]
fn the_keys_after_a_refusal_are_accepted_and_refused_unless_present() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    put_run(&store, &[4, 15], 0);
    let mut permissions = [true, false].into_iter();
    let batch = create_batch(&namespace, 1..=5, 0);
    let run = store
        .reserve_run(&create_reserve_request(&batch, None, 0), START, || permissions.next().unwrap())
        .unwrap();
    let errors: Vec<_> = run.results.into_iter().map(Result::err).collect();
    let expected =
        [None, Some(OVERLOADED), Some(OVERLOADED), Some(NotReserved::AlreadyPresent), Some(OVERLOADED)];
    assert_eq!((run.accepted_count, &errors[..]), (5, &expected[..]));
}

#[test]
fn a_key_that_is_stored_again_has_another_commit_id() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    let probe = || store.probe(&namespace, &create_key(1), Purpose::Recheck, START);
    put_block(&store, &namespace, 1);
    let commit = probe().unwrap();
    assert_eq!(store.get(&namespace, &create_key(1), START).unwrap().1, commit);
    purge_store(&store, "acme", None);
    assert_eq!(probe(), None);
    put_block(&store, &namespace, 1);
    assert_ne!(probe().unwrap().id, commit.id);
}

#[test]
fn only_restores_add_to_the_popularity_and_it_halves() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 100));
    let start = get_time(1 << 34);
    let probe = |purpose, now| store.probe(&namespace, &create_key(1), purpose, now).unwrap().popularity;
    put_block(&store, &namespace, 1);
    let purposes = [Purpose::Lookup, Purpose::Restore, Purpose::Recheck, Purpose::Restore];
    assert_eq!(
        purposes.map(|purpose| probe(purpose, start)),
        [0, 1, 1, 2].map(|count| count * POPULARITY_PER_USE)
    );
    assert_eq!(probe(Purpose::Lookup, start + POPULARITY_HALF_LIFE), POPULARITY_PER_USE);
}

#[test]
fn a_restore_probe_keeps_a_block_and_a_recheck_or_get_does_not() {
    let (store, namespace) = (create_store(2 * MIB), create_namespace("acme", 32 << 10));
    for number in 0..1000 {
        put_block(&store, &namespace, number);
        store.probe(&namespace, &create_key(0), Purpose::Restore, START).unwrap();
        store.probe(&namespace, &create_key(1), Purpose::Recheck, START);
        store.get(&namespace, &create_key(2), START);
    }
    assert_eq!([1, 2].map(|number| read_block(&store, &namespace, number)), [false; 2]);
}
