//! Blocks that restores pass to the cache's thread.

use std::time::Duration;

use kvfence_host_cache::HostCache;

use crate::support::*;

fn admit_block(cache: &HostCache, block: &Block) {
    wait_until("the admission begins", || block.try_admit(cache));
    cache.flush(TIMEOUT);
}

#[test]
fn first_blocks_of_a_new_cache_are_admitted_without_evicting_each_other() {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 64 * MIB);
    settings.timing.sweep_interval = Duration::from_secs(600);
    let cache = open_cache(&settings);
    let blocks: Vec<_> = (0..8).map(|index| Block::new("a", 5 * MIB + 1, index, index as u32)).collect();
    blocks.iter().for_each(|block| admit_block(&cache, block));
    assert!(blocks.iter().all(|block| block.read(&cache) == Some(block.generate_bytes())));
}

#[test]
fn only_a_complete_and_published_admission_is_readable() {
    let directory = create_directory();
    let (cache, block) =
        (open_cache(&create_settings(directory.path(), 8 * MIB)), Block::new("a", 5000, 1, 0));
    for (byte_count, is_published) in [(5000, false), (4999, true), (5001, true), (5000, true)] {
        let mut admission = None;
        wait_until("the admission begins", || {
            admission = block.begin_admission(&cache);
            admission.is_some()
        });
        let mut admission = admission.unwrap();
        admission.write(&vec![1; byte_count]);
        assert!(block.begin_admission(&cache).is_none());
        if is_published {
            admission.publish()
        } else {
            drop(admission)
        }
        cache.flush(TIMEOUT);
        assert_eq!(block.read(&cache).is_some(), is_published && byte_count == 5000);
    }
}

#[test]
fn buffers_take_an_eighth_of_the_capacity_and_serve_another_block_size_later() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 32 * MIB));
    let (blocks, mut admissions) = (create_blocks("a", MIB, 20, 1), Vec::new());
    wait_until("the buffers are in use", || {
        admissions.extend(blocks.iter().filter_map(|block| block.begin_admission(&cache)));
        admissions.len() >= 4
    });
    assert_eq!(admissions.len(), 4);
    drop(admissions);
    admit_block(&cache, &Block::new("a", 5000, 1, 1));
}

#[test]
fn full_cache_refuses_a_less_popular_block_before_it_is_copied() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 400 << 10));
    let [cached, hot] = [5, 9].map(|popularity| Block::new("a", 300 << 10, popularity.into(), popularity));
    admit_block(&cache, &cached);
    // A block that returns would be protected, so each attempt has a new one.
    let mut indexes = 100..;
    wait_until("the cache's thread has found no room", || {
        let block = Block::new("a", 300 << 10, indexes.next().unwrap(), 1);
        cache.flush(TIMEOUT);
        !block.try_admit(&cache)
    });
    admit_block(&cache, &hot);
    assert!(hot.confirm(&cache) && !cached.confirm(&cache));
}

/// Returns the calling thread's numbers of system calls that read and that write. The call itself reads once.
fn count_system_calls() -> [u64; 2] {
    let mut bytes = [0; 1024];
    let mut file = std::fs::File::open("/proc/thread-self/io").unwrap();
    let byte_count = std::io::Read::read(&mut file, &mut bytes).unwrap();
    let text = std::str::from_utf8(&bytes[..byte_count]).unwrap();
    ["syscr: ", "syscw: "]
        .map(|name| text.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap())
}

#[test]
fn thread_of_a_restore_never_writes_to_a_file() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 4 * MIB));
    let [_, write_count] = count_system_calls();
    for index in 0..30 {
        let mut block = Block::new("a", 300 << 10, index, 100 * index as u32);
        admit_block(&cache, &block);
        block.commit.popularity += 50;
        assert!(
            cache.has_copy(block.get_cache_key()) && block.read(&cache).is_some() && block.record_hit(&cache)
        );
    }
    assert_eq!(count_system_calls()[1], write_count);
}

#[test]
fn cached_small_block_takes_three_reads_and_no_write() {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), 4 * MIB);
    settings.timing.sweep_interval = Duration::from_secs(600);
    let (cache, block) = (open_cache(&settings), Block::new("a", 32 << 10, 1, 100));
    admit_block(&cache, &block);
    let [read_count, write_count] = count_system_calls();
    assert!(cache.has_copy(block.get_cache_key()));
    let reader = cache.find_copy(block.get_cache_key(), block.commit.id).unwrap();
    assert!(reader.read(|piece| piece == block.generate_bytes()));
    reader.record_hit(&block.commit, kvfence_net::clock::read_clock());
    assert_eq!(count_system_calls(), [read_count + 1 + 3, write_count]);
}

#[test]
fn copy_that_another_tenant_replaces_after_its_lookup_is_a_miss() {
    for block_bytes in [32 << 10, 300 << 10] {
        let directory = create_directory();
        let mut settings = create_settings(directory.path(), block_bytes * 3 / 2);
        settings.timing.sweep_interval = Duration::from_secs(600);
        let (cache, block) = (open_cache(&settings), Block::new("a", block_bytes, 1, 1));
        admit_block(&cache, &block);
        assert!(cache.has_copy(block.get_cache_key()));
        admit_block(&cache, &Block::new("b", block_bytes, 1, 2));
        assert_eq!(block.read_and_inspect(&cache, |_| panic!("the reader got a piece")), None);
    }
}
