//! Lookup, admission and capacity.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::HashSet;
use std::time::Duration;

use kvfence_core::message::{Commit, CommitId};
use kvfence_core::ring::Epoch;
use kvfence_host_cache::{CacheKey, HostCache};
use kvfence_net::clock::read_clock;

use crate::support::*;

#[test]
fn blocks_of_every_size_are_read_back_from_shared_memory_and_from_disk() {
    for directory in [create_directory(), tempfile::tempdir().unwrap()] {
        let cache = open_cache(&create_settings(directory.path(), 256 * MIB));
        let sizes = [1, 4095, 4097, 32 << 10, 2 * MIB + 1];
        fill_cache(&cache, &sizes.map(|size| Block::new("a", size, 5, 0)));
        assert_eq!(cache.get_status().problem, None);
    }
    let directory = tempfile::tempdir().unwrap();
    fill_cache(&open_cache(&create_settings(directory.path(), 65 * MIB)), &[Block::new("a", 64 * MIB, 5, 0)]);
}

#[test]
fn copy_matches_only_its_cluster_namespace_epoch_and_commit() {
    let directory = create_directory();
    let settings = create_settings(directory.path(), 8 * MIB);
    let (cache, block) = (open_cache(&settings), Block::new("a", 5000, 1, 0));
    fill_cache(&cache, std::slice::from_ref(&block));

    assert!(!block.confirm(&HostCache::open(settings.clone(), "other", None)));
    assert!(!Block::new("b", 5000, 1, 0).confirm(&cache));
    assert!(!cache.confirm(
        CacheKey { epoch: Epoch { incarnation: 1, ..EPOCH }, ..block.get_cache_key() },
        Some(&block.commit),
        read_clock()
    ));
    assert!(cache.find_copy(block.get_cache_key(), CommitId(2)).is_none());
    let other_tenant = HostCache::open(settings.clone(), "cluster", Some(&["b".into()]));
    assert!(!block.confirm(&other_tenant) && block.read(&other_tenant).is_none());
    assert!(!Block::new("a", 5000, 2, 0).try_insert(&other_tenant));
    assert!(block.restore(&HostCache::open(settings, "cluster", Some(&["b".into(), "a".into()]))));

    let expired = Commit { remaining_age: Some(Duration::ZERO), ..block.commit };
    for answer in [None, Some(Commit { id: CommitId(2), ..block.commit }), Some(expired)] {
        fill_cache(&cache, std::slice::from_ref(&block));
        assert!(!cache.confirm(block.get_cache_key(), answer.as_ref(), read_clock()));
        assert_eq!(block.read(&cache), None);
        wait_until("the bytes are erased", || !contains_bytes(directory.path(), &block));
    }
}

#[test]
fn only_a_complete_and_published_insertion_is_readable() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 8 * MIB));
    let block = Block::new("a", 5000, 1, 0);
    for (byte_count, is_published) in [(5000, false), (4999, true), (5001, true), (5000, true)] {
        let mut insertion = begin_insertion(&cache, &block);
        insertion.write(&vec![1; byte_count]);
        assert!(!block.confirm(&cache) && !block.try_insert(&cache));
        if is_published {
            insertion.publish()
        } else {
            drop(insertion)
        }
        assert_eq!(block.read(&cache).is_some(), is_published && byte_count == 5000);
    }
    assert!(!cache.find_copy(block.get_cache_key(), block.commit.id).unwrap().read(|_| false));
}

#[test]
fn overhead_is_below_one_percent() {
    for block_bytes in [32 << 10, 2 * MIB] {
        let directory = tempfile::tempdir().unwrap();
        let cache = open_cache(&create_settings(directory.path(), 256 * MIB));
        fill_cache(&cache, &create_blocks("a", block_bytes, (256 * MIB * 99 / 100).div_ceil(block_bytes), 1));
        assert!(measure_allocated_bytes(directory.path()) <= 256 * MIB);
    }
}

#[test]
fn clearly_more_popular_block_replaces_exactly_the_least_popular_copy() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 8 * MIB));
    // No block is refused and then returns, which would make the cache protect recent ones.
    let slot_count = (8 * MIB - 8192) / (4096 + INDEX_BYTES_PER_SLOT);
    fill_cache(&cache, &create_blocks("a", 4096, slot_count, 0));
    // One pass in an order that is unrelated to popularity.
    let mut blocks: Vec<_> = (0..40_000)
        .map(|index| Block::new("a", 4096, 5000 + index, (1 + index * 7919 % 40_000) as u32))
        .collect();
    blocks.iter().for_each(|block| _ = block.try_insert(&cache));
    let popularities = Vec::from_iter(blocks.iter().map(|block| block.commit.popularity));
    blocks.sort_by_key(|block| Reverse(block.commit.popularity));
    let cached_count = blocks.iter().filter(|block| block.confirm(&cache)).count();
    assert!(cached_count >= slot_count && slot_count > 1900, "{cached_count} of {slot_count}");
    // The same pass over a heap, in which each block replaces the lowest if it exceeds that by a quarter of its own count.
    let mut expected = BinaryHeap::from(vec![Reverse(0); cached_count]);
    for popularity in popularities {
        let mut lowest = expected.peek_mut().unwrap();
        if lowest.0 < popularity - (popularity + 1) / 4 {
            lowest.0 = popularity;
        }
    }
    let cached =
        blocks.iter().filter(|block| block.confirm(&cache)).map(|block| Reverse(block.commit.popularity));
    let lowest_popularity = expected.peek().unwrap().0;
    assert!(cached.eq(expected.into_sorted_vec()));

    assert!(!Block::new("a", 4096, 1, lowest_popularity + lowest_popularity / 4).try_insert(&cache));
    blocks.retain(|block| block.confirm(&cache));
    blocks[0].commit.popularity = 1;
    assert!(blocks[0].confirm(&cache) && Block::new("a", 4096, 1, 2).try_insert(&cache));
    assert!(!blocks[0].confirm(&cache));
}

#[test]
fn memory_follows_popularity_across_block_sizes() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 16 * MIB));
    fill_cache(&cache, &create_blocks("a", 32 << 10, 500, 100));
    let large_blocks = create_blocks("a", 3 * MIB, 4, 200);
    fill_cache(&cache, &large_blocks);

    // A new client has seen no block return, and sees none, so that popularity alone decides.
    drop(cache);
    let mut settings = create_settings(directory.path(), 16 * MIB);
    settings.timing.sweep_interval /= 2;
    let cache = open_cache(&settings);
    let (mut cold_blocks, mut indexes) = (Vec::new(), 0..);
    wait_until("the least popular blocks are replaced", || {
        let new_blocks = indexes.by_ref().take(300).map(|index| Block::new("b", 64 << 10, index, 150));
        cold_blocks.extend(new_blocks.filter(|block| block.try_insert(&cache)));
        cold_blocks.iter().filter(|block| block.confirm(&cache)).count() >= 55
    });
    assert!(large_blocks.iter().all(|block| block.confirm(&cache)));

    fill_cache(&cache, &create_blocks("c", 8 << 10, 1900, 300));
    wait_until("the directory is within its limit", || measure_allocated_bytes(directory.path()) <= 16 * MIB);
}

#[test]
fn many_tenants_share_one_limit_and_idle_clients_allocate_nothing() {
    let directory = create_directory();
    let settings = create_settings(directory.path(), 32 * MIB);
    let tenants: Vec<_> = (0..100).map(|index| format!("tenant-{index}")).collect();
    let caches: Vec<_> =
        tenants.chunks(1).map(|tenant| HostCache::open(settings.clone(), "cluster", Some(tenant))).collect();
    wait_until("the cache is attached", || caches[0].get_status().is_attached);
    assert_eq!(list_files(directory.path()).len(), 0);
    for (index, (tenant, cache)) in tenants.iter().zip(&caches).enumerate() {
        fill_cache(cache, &create_blocks(tenant, 256 << 10, 4, index as u32));
        assert!(measure_allocated_bytes(directory.path()) <= 33 * MIB);
    }
}

#[test]
fn two_thousand_tenants_fill_one_file_with_copies_and_each_is_rechecked() {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 64 * MIB);
    settings.timing.recheck_interval = Duration::ZERO;
    // All blocks have the same key and commit id.
    let blocks: Vec<_> = ('a'..='z')
        .cycle()
        .zip(0..2000)
        .map(|(letter, index)| Block::new(&format!("{letter}{index}"), 32 << 10, 1, 1))
        .collect();
    fill_cache(&open_cache(&settings), &blocks);
    assert_eq!(list_files(directory.path()).len(), 1);
    assert!(measure_allocated_bytes(directory.path()) <= 64 * MIB);

    // Other settings give a separate view, which has never used these tenants.
    settings.timing.sweep_interval *= 2;
    let cache = open_cache(&settings);
    wait_until("the cache is attached", || cache.get_status().is_attached);
    let namespaces: HashSet<_> = cache.list_rechecks(|_| true).map(|(namespace, _, _)| namespace).collect();
    assert_eq!(namespaces, blocks.iter().map(|block| block.namespace.clone()).collect());
}

#[test]
fn longest_names_are_cached_and_rechecked() {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 64 * MIB);
    settings.timing.recheck_interval = Duration::ZERO;
    let blocks: Vec<_> = (1..1000)
        .map(|length| {
            let mut block = Block::new("a", 1, 1, 1);
            block.namespace.model_version = "m".repeat(length).into();
            block
        })
        .filter(|block| block.namespace.validate().is_ok())
        .collect();
    let cache = open_cache(&settings);
    fill_cache(&cache, &blocks);
    assert_eq!(cache.list_rechecks(|_| true).count(), blocks.len());
}

#[test]
fn changed_capacity_takes_effect() {
    let directory = create_directory();
    let blocks = create_blocks("a", 64 << 10, 200, 1);
    let mut small = create_settings(directory.path(), 4 * MIB);
    small.timing.grace_period = Duration::from_millis(200);
    let small_cache = open_cache(&small);
    fill_cache(&small_cache, &blocks[..10]);
    let large_cache = open_cache(&create_settings(directory.path(), 16 * MIB));
    fill_cache(&large_cache, &blocks);
    fill_cache(&small_cache, &blocks);
    drop(large_cache);
    wait_until("the directory has shrunk", || measure_allocated_bytes(directory.path()) <= 4 * MIB);
}

#[test]
fn popular_copies_of_a_removed_epoch_make_room() {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 400 << 10);
    settings.timing.grace_period = std::time::Duration::MAX;
    let cache = open_cache(&settings);
    let (old, new) = (create_blocks("a", 300 << 10, 1, 1000), Block::new("a", 300 << 10, 1, 1));
    fill_cache(&cache, &old);
    cache.demote_copies(&[kvfence_core::ring::Epoch { incarnation: 1, ..EPOCH }]);
    assert!(!new.try_insert(&cache));
    cache.demote_copies(&[EPOCH]);
    assert!(new.try_insert(&cache));
}
