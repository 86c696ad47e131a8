//! Rechecks, and the erasure of copies and files.

use std::collections::HashSet;
use std::fs;
use std::os::fd::AsRawFd;
use std::thread::sleep;
use std::time::Duration;

use kvfence_host_cache::{HostCache, clear};

use crate::support::*;

#[test]
fn each_copy_is_handed_to_one_client_that_can_recheck_it() {
    let directory = create_directory();
    let blocks = create_blocks("a", 5000, 50, 1);
    let mut settings = create_settings(directory.path(), 4 * MIB);
    settings.timing.recheck_interval = Duration::from_secs(2);
    let first = open_cache(&settings);
    // Other settings give a separate mapping, as another process has.
    settings.timing.sweep_interval *= 2;
    let second = open_cache(&settings);
    fill_cache(&second, &blocks);
    fill_cache(&first, &blocks);
    assert_eq!(first.claim_rechecks(|_| true, 100), []);
    sleep(settings.timing.recheck_interval);

    assert_eq!(first.claim_rechecks(|_| false, 100), []);
    assert_eq!(
        HostCache::open(settings.clone(), "cluster", Some(&["b".into()])).claim_rechecks(|_| true, 100),
        []
    );
    assert_eq!(HostCache::open(settings, "other", None).claim_rechecks(|_| true, 100), []);
    let rechecks = [first.claim_rechecks(|_| true, 20), second.claim_rechecks(|epoch| *epoch == EPOCH, 100)];
    assert_eq!(rechecks.each_ref().map(Vec::len), [20, 30]);
    let expected: HashSet<_> =
        blocks.iter().map(|block| (block.namespace.clone(), EPOCH, block.key)).collect();
    assert_eq!(rechecks.into_iter().flatten().collect::<HashSet<_>>(), expected);
    wait_until("unanswered rechecks are repeated", || !first.claim_rechecks(|_| true, 100).is_empty());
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
    assert_eq!((cache.get_status().block_count, cache.claim_rechecks(|_| true, 10).len()), (2, 2));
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
