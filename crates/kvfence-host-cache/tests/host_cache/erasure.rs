//! Rechecks, and the erasure of copies and files.

use std::collections::HashSet;
use std::fs;
use std::os::fd::AsRawFd;
use std::thread::sleep;
use std::time::Duration;

use kvfence_core::message::Commit;
use kvfence_host_cache::{HostCache, clear};
use kvfence_net::clock::read_clock;

use crate::support::*;

#[test]
fn copy_is_due_for_every_client_that_can_recheck_it_until_one_has_an_answer() {
    let directory = create_directory();
    let blocks = create_blocks("a", 5000, 50, 1);
    let mut settings = create_settings(directory.path(), 4 * MIB);
    settings.timing.recheck_interval = Duration::from_secs(2);
    let first = open_cache(&settings);
    // Other settings give a separate view, as another process has.
    settings.timing.sweep_interval *= 2;
    let second = open_cache(&settings);
    fill_cache(&second, &blocks);
    fill_cache(&first, &blocks);
    assert_eq!(first.list_rechecks(|_| true).count(), 0);
    sleep(settings.timing.recheck_interval);

    assert_eq!(first.list_rechecks(|_| false).count(), 0);
    assert_eq!(
        HostCache::open(settings.clone(), "cluster", Some(&["b".into()])).list_rechecks(|_| true).count(),
        0
    );
    assert_eq!(HostCache::open(settings, "other", None).list_rechecks(|_| true).count(), 0);
    let expected: HashSet<_> =
        blocks.iter().map(|block| (block.namespace.clone(), EPOCH, block.key)).collect();
    // The first client gets no answers.
    for _ in 0..2 {
        assert_eq!(HashSet::from_iter(first.list_rechecks(|_| true)), expected);
    }
    assert_eq!(HashSet::from_iter(second.list_rechecks(|epoch| *epoch == EPOCH)), expected);
    assert!(blocks.iter().all(|block| block.confirm(&second)));
    assert_eq!(first.list_rechecks(|_| true).count(), 0);
}

#[test]
fn answer_that_is_read_late_extends_neither_the_age_nor_the_confirmation() {
    const DELAY: Duration = Duration::from_secs(1);
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 4 * MIB);
    settings.timing.recheck_interval = DELAY;
    let (cache, blocks) = (open_cache(&settings), create_blocks("a", 5000, 3, 1));
    fill_cache(&cache, &blocks[..2]);
    let sent_at = read_clock();
    sleep(DELAY);
    let aged_commit = |block: &Block| Commit { remaining_age: Some(DELAY), ..block.commit };
    assert!(!cache.confirm(blocks[0].get_cache_key(), Some(&aged_commit(&blocks[0])), sent_at));
    assert!(cache.begin_insert(blocks[2].get_cache_key(), &aged_commit(&blocks[2]), sent_at).is_none());
    assert!(cache.confirm(blocks[1].get_cache_key(), Some(&blocks[1].commit), sent_at));
    assert_eq!(
        cache.list_rechecks(|_| true).collect::<Vec<_>>(),
        [(blocks[1].namespace.clone(), EPOCH, blocks[1].key)]
    );
    wait_until("the bytes are erased", || !contains_bytes(directory.path(), &blocks[0]));
}

#[test]
fn slow_replacement_does_not_postpone_the_erasure_of_the_old_bytes() {
    for has_maximum_age in [true, false] {
        let directory = create_directory();
        let mut settings = create_settings(directory.path(), 400 << 10);
        settings.timing.claim_timeout = Duration::from_secs(600);
        settings.timing.replacement_timeout = Duration::from_secs(if has_maximum_age { 600 } else { 1 });
        let (cache, mut old) = (open_cache(&settings), Block::new("a", 300 << 10, 0, 1));
        fill_cache(&cache, std::slice::from_ref(&old));
        old.commit.remaining_age = has_maximum_age.then_some(Duration::from_secs(1));
        assert!(old.confirm(&cache));
        // Aborted claims pass the deadline on.
        let new = Block::new("a", 300 << 10, 1, 2);
        drop(new.begin_insert(&cache).unwrap());
        let _insertion = begin_insertion(&cache, &new);
        wait_until("the bytes are erased", || !contains_bytes(directory.path(), &old));
    }
}

#[test]
fn copy_past_its_maximum_age_is_erased_by_any_client_even_in_the_grace_period() {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 4 * MIB);
    settings.timing.grace_period = Duration::MAX;
    let (cache, mut blocks) = (open_cache(&settings), create_blocks("a", 5000, 2, 1));
    fill_cache(&cache, &blocks);
    let _other_client = HostCache::open(settings, "other", Some(&["b".into()]));
    blocks[0].commit.remaining_age = Some(Duration::from_millis(100));
    assert!(blocks[0].confirm(&cache));
    drop(cache);
    wait_until("the bytes are erased", || !contains_bytes(directory.path(), &blocks[0]));
    assert!(contains_bytes(directory.path(), &blocks[1]));
}

#[test]
fn expired_copy_is_unreadable_before_the_sweep() {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 4 * MIB);
    settings.timing.sweep_interval = Duration::from_secs(600);
    let (cache, mut blocks) = (open_cache(&settings), create_blocks("a", 5000, 1, 1));
    fill_cache(&cache, &blocks);
    blocks[0].commit.remaining_age = Some(Duration::from_millis(10));
    assert!(blocks[0].confirm(&cache));
    sleep(Duration::from_millis(20));
    assert_eq!(blocks[0].read(&cache), None);
}

#[test]
fn restarted_client_keeps_what_it_confirms_and_erases_the_rest_and_then_the_file() {
    let (directory, blocks) = (create_directory(), create_blocks("a", 5000, 2, 1));
    let mut settings = create_settings(directory.path(), 4 * MIB);
    fill_cache(&open_cache(&settings), &blocks);
    let timing = &mut settings.timing;
    (timing.confirmation_timeout, timing.unused_file_timeout) =
        (Duration::from_secs(1), Duration::from_secs(1));
    (timing.recheck_interval, timing.grace_period) = (Duration::from_millis(100), Duration::from_secs(2));
    sleep(Duration::from_millis(1100));

    let cache = open_cache(&settings);
    wait_until("the cache is attached", || cache.get_status().is_attached);
    assert_eq!((cache.get_status().block_count, cache.list_rechecks(|_| true).count()), (2, 2));
    wait_until("the unconfirmed copy is erased", || {
        assert!(blocks[0].confirm(&cache));
        !contains_bytes(directory.path(), &blocks[1])
    });
    wait_until("the unused file is removed", || list_files(directory.path()).is_empty());
    fill_cache(&cache, &blocks);
}

#[test]
fn clear_erases_only_cache_files_also_where_they_are_still_open() {
    let (directory, blocks) = (create_directory(), create_blocks("a", 5000, 2, 1));
    let cache = open_cache(&create_settings(directory.path(), 4 * MIB));
    fill_cache(&cache, &blocks);
    let open_file = fs::File::open(&list_files(directory.path())[0]).unwrap();
    let count_copies = || {
        let content = fs::read(format!("/proc/self/fd/{}", open_file.as_raw_fd())).unwrap();
        blocks.iter().filter(|block| contains_block(&content, block)).count()
    };
    assert_eq!(count_copies(), 2);
    let unrelated_path = directory.path().join("notes.cache");
    fs::write(&unrelated_path, "text").unwrap();

    let cleared = clear(directory.path()).unwrap();
    assert!(cleared.file_count == 1 && cleared.byte_count >= 10_000, "{cleared:?}");
    assert_eq!(list_files(directory.path()), [unrelated_path]);
    assert_eq!(count_copies(), 0);
    assert!(!blocks[0].confirm(&cache));
    fill_cache(&cache, &blocks);
    assert_eq!(clear(&directory.path().join("absent")).unwrap().file_count, 0);
}
