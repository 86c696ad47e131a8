//! Processes that share a cache, and are killed, stopped and forked.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kvfence_host_cache::{HostCache, Settings};
use rand::prelude::*;
use rustix::process::Signal;

use crate::support::*;
use crate::worker::{Worker, get_assignment, stop_process};

const BLOCK_BYTES: usize = 300 << 10;
/// The blocks that fit in the cache of [`create_churn_settings`].
const SLOT_COUNT: usize = 13;

pub fn create_churn_settings(directory: &Path) -> Settings {
    let mut settings = create_settings(directory, 4 * MIB);
    settings.timing.claim_timeout = Duration::from_millis(30);
    settings.timing.replacement_timeout = Duration::from_millis(30);
    settings
}

/// Reads and replaces blocks of two tenants and two sizes. Panics on a byte of the wrong tenant.
/// Returns the number of hits.
pub fn run_churn(cache: &Arc<HostCache>, duration: Duration) -> usize {
    let (mut random, start_time, mut hit_count) = (rand::rng(), Instant::now(), 0);
    while start_time.elapsed() < duration {
        let (tenant, block_bytes) =
            *[("a", BLOCK_BYTES), ("b", BLOCK_BYTES), ("b", 5000)].choose(&mut random).unwrap();
        let block = Block::new(tenant, block_bytes, random.random_range(0..20), random.random_range(0..1000));
        block.read_and_inspect(cache, |piece| {
            // Erased bytes are zeros, and damage is 0xff.
            let is_foreign = |byte: &u8| ![block.get_tenant_bits(), 0, 0xf0].contains(&(byte & 0xf0));
            assert!(!piece.iter().step_by(509).any(is_foreign), "a read passed another tenant's bytes");
        });
        hit_count += usize::from(block.restore(cache));
        if random.random_ratio(1, 50) {
            block.discard(cache);
            cache.list_rechecks(|_| true).for_each(drop);
        }
    }
    hit_count
}

/// Asserts that no slot was lost.
pub fn fill_whole_cache(cache: &HostCache) {
    fill_cache(
        cache,
        &(0..SLOT_COUNT as u64)
            .map(|index| Block::new("a", BLOCK_BYTES, 100 + index, 5000))
            .collect::<Vec<_>>(),
    );
}

#[test]
fn kills_and_stops_at_random_times_mix_no_tenants_and_lose_no_slot() {
    if let Some((directory, _)) = get_assignment() {
        run_churn(&open_cache(&create_churn_settings(&directory)), Duration::from_secs(120));
        return;
    }
    let (directory, mut random) = (create_directory(), StdRng::seed_from_u64(1));
    let cache = open_cache(&create_churn_settings(directory.path()));
    let mut workers: Vec<_> = (0..4).map(|_| Worker::start(directory.path(), "churn")).collect();
    let mut hit_count = 0;
    for _ in 0..200 {
        hit_count += run_churn(&cache, Duration::from_millis(15));
        let worker = workers.choose_mut(&mut random).unwrap();
        worker.assert_running();
        match random.random_range(0..4) {
            0 => *worker = Worker::start(directory.path(), "churn"),
            1 => worker.send_signal(Signal::STOP),
            _ => worker.send_signal(Signal::CONT),
        }
    }
    assert!(hit_count > 0);
    for worker in &mut workers {
        worker.assert_running();
        worker.send_signal(Signal::STOP);
    }
    fill_whole_cache(&cache);
}

#[test]
fn writer_that_resumes_after_its_claim_was_reclaimed_changes_nothing() {
    let block = Block::new("a", BLOCK_BYTES, 1, 9000);
    if let Some((directory, _)) = get_assignment() {
        let mut settings = create_settings(&directory, 4 * MIB);
        settings.timing.claim_timeout = Duration::from_secs(1);
        settings.timing.sweep_interval = Duration::from_secs(600);
        let cache = open_cache(&settings);
        let (mut insertion, bytes) = (begin_insertion(&cache, &block), block.generate_bytes());
        // A maintenance thread that is stopped between its check and its write of a record can cost a copy.
        wait_until("all slots have memory", || {
            cache.get_status().allocated_bytes >= (SLOT_COUNT * BLOCK_BYTES) as u64
        });
        insertion.write(&bytes[..8192]);
        stop_process();
        insertion.write(&bytes[8192..]);
        return insertion.publish();
    }
    let directory = create_directory();
    let mut worker = Worker::start(directory.path(), "writer");
    worker.wait_until_stopped();
    assert!(contains_bytes(directory.path(), &block));
    let cache = open_cache(&create_churn_settings(directory.path()));
    wait_until("the partial copy is erased", || !contains_bytes(directory.path(), &block));
    let blocks: Vec<_> =
        (0..SLOT_COUNT as u64).map(|index| Block::new("a", BLOCK_BYTES, 100 + index, 1)).collect();
    fill_cache(&open_cache(&create_settings(directory.path(), 4 * MIB)), &blocks);

    worker.send_signal(Signal::CONT);
    assert!(worker.wait_for_exit().success());
    assert!(!block.confirm(&cache));
    assert_eq!(count_hits(&cache, &blocks), SLOT_COUNT);
}

#[test]
fn reader_that_resumes_after_its_slot_was_replaced_gets_no_further_byte() {
    if let Some((directory, _)) = get_assignment() {
        let (cache, block) =
            (open_cache(&create_settings(&directory, 4 * MIB)), Block::new("a", BLOCK_BYTES, 1, 0));
        fill_cache(&cache, std::slice::from_ref(&block));
        let mut piece_count = 0;
        let bytes = block.read_and_inspect(&cache, |piece| {
            assert!(block.generate_bytes().starts_with(piece));
            piece_count += 1;
            stop_process();
        });
        return assert_eq!((bytes, piece_count), (None, 1));
    }
    for tenant in ["a", "b"] {
        let directory = create_directory();
        let mut worker = Worker::start(directory.path(), "reader");
        worker.wait_until_stopped();
        let blocks: Vec<_> =
            (0..SLOT_COUNT as u64).map(|index| Block::new(tenant, BLOCK_BYTES, 100 + index, 1)).collect();
        fill_cache(&open_cache(&create_churn_settings(directory.path())), &blocks);
        worker.send_signal(Signal::CONT);
        assert!(worker.wait_for_exit().success());
    }
}

#[test]
fn copies_survive_a_kill_and_are_shared_between_pid_namespaces() {
    let blocks = create_blocks("a", 5000, 10, 1);
    if let Some((directory, role)) = get_assignment() {
        let cache = open_cache(&create_settings(&directory, 4 * MIB));
        if role == "writer" {
            fill_cache(&cache, &blocks);
            return stop_process();
        }
        assert_eq!(std::process::id(), 1);
        wait_until("the cache is attached", || cache.get_status().is_attached);
        return assert_eq!(count_hits(&cache, &blocks), blocks.len());
    }
    let directory = create_directory();
    Worker::start(directory.path(), "writer").wait_until_stopped();
    let prefix = ["unshare", "--map-current-user", "--pid", "--ipc", "--kill-child"];
    assert!(Worker::start_with_prefix(directory.path(), "reader", &prefix).wait_for_exit().success());
}

#[test]
#[allow(unsafe_code, reason = "forks")]
fn forked_child_misses_in_the_inherited_cache_and_can_open_its_own() {
    let Some((directory, _)) = get_assignment() else {
        return assert!(Worker::start(create_directory().path(), "parent").wait_for_exit().success());
    };
    let settings = create_settings(&directory, 64 * MIB);
    let (cache, blocks) = (open_cache(&settings), create_blocks("c", 5000, 21, 5000));
    fill_cache(&cache, &blocks[..1]);
    let churn_cache = cache.clone();
    std::thread::spawn(move || run_churn(&churn_cache, Duration::from_secs(60)));
    for block in &blocks[1..] {
        let mut insertion = begin_insertion(&cache, block);
        insertion.write(&block.generate_bytes());
        // SAFETY: the child uses the allocator, which glibc makes safe, and the code under test.
        let child = unsafe { libc::fork() };
        if child == 0 {
            insertion.write(&[0; 10]);
            drop(insertion);
            let is_empty = !blocks[0].restore(&cache) && cache.get_status().problem.is_some();
            drop(cache);
            let own_cache = open_cache(&settings);
            let is_shared = (0..30_000).any(|_| {
                sleep(Duration::from_millis(1));
                blocks[0].confirm(&own_cache)
            });
            // SAFETY: ends the child without running the test harness.
            unsafe { libc::_exit(i32::from(!(is_empty && is_shared))) };
        }
        let mut status = 1;
        // SAFETY: `status` is a local.
        assert_eq!((unsafe { libc::waitpid(child, &mut status, 0) }, status), (child, 0));
        insertion.publish();
        assert!(block.restore(&cache));
    }
}

/// Returns the number of this process's anonymous pages that contain only `byte`.
fn count_filled_pages(byte: u8) -> usize {
    let (memory, mut page) = (File::open("/proc/self/mem").unwrap(), [0; 4096]);
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let mappings = maps.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let addresses = mappings.filter(|fields| fields.len() == 5 && fields[1] == "rw-p").flat_map(|fields| {
        let (start, end) = fields[0].split_once('-').unwrap();
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        (start..end).step_by(4096)
    });
    addresses
        .filter(|&address| {
            memory.read_exact_at(&mut page, address).is_ok() && page.iter().all(|&value| value == byte)
        })
        .count()
}

#[test]
#[allow(unsafe_code, reason = "forks")]
fn forked_child_inherits_no_block_that_waits_for_the_cache() {
    const FILL_BYTE: u8 = 0xa7;
    let Some((directory, _)) = get_assignment() else {
        return assert!(Worker::start(create_directory().path(), "parent").wait_for_exit().success());
    };
    let (cache, block) = (open_cache(&create_settings(&directory, 64 * MIB)), Block::new("a", MIB, 1, 1));
    let mut admission = None;
    wait_until("the admission begins", || {
        admission = block.begin_admission(&cache);
        admission.is_some()
    });
    (0..MIB / 256).for_each(|_| admission.as_mut().unwrap().write(&[FILL_BYTE; 256]));
    assert_eq!(count_filled_pages(FILL_BYTE), MIB / 4096);
    // SAFETY: the child uses only the allocator, which glibc makes safe, and system calls.
    let child = unsafe { libc::fork() };
    if child == 0 {
        // SAFETY: ends the child without running the test harness.
        unsafe { libc::_exit(i32::from(count_filled_pages(FILL_BYTE) > 0)) };
    }
    let mut status = 1;
    // SAFETY: `status` is a local.
    assert_eq!((unsafe { libc::waitpid(child, &mut status, 0) }, status), (child, 0));
}
