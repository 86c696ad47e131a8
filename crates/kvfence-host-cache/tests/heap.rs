//! The heap of a process that maintains a full cache. It is a program of its own, because it counts all allocations.

#[path = "host_cache/support.rs"]
#[allow(dead_code, unreachable_pub, reason = "the other test program uses the rest")]
mod support;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use support::{Block, MIB, create_directory, create_settings, open_cache, wait_until};

static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[allow(unsafe_code, reason = "an allocator is an unsafe trait")]
// SAFETY: both methods pass their arguments and results to and from the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_HEAP_BYTES.fetch_max(HEAP_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the copy count of a full cache, and the peak heap of attaching to it, sweeping it and rechecking all copies.
fn measure_peak_heap(capacity_bytes: usize) -> (usize, usize) {
    let directory = create_directory();
    let mut settings = create_settings(directory.path(), capacity_bytes);
    let create_block = |index: usize| Block::new("a", 1024, index as u64, 1 + index as u32 % 1000);
    let block_count = capacity_bytes / rustix::param::page_size() * 9 / 10;
    let writer = open_cache(&settings);
    for block in (0..block_count).map(create_block) {
        wait_until("the block is cached", || block.record_hit(&writer) || block.try_insert(&writer));
    }
    drop(writer);
    wait_until("the writer's thread has ended", || {
        let threads = std::fs::read_dir("/proc/self/task").unwrap();
        let mut names = threads.filter_map(|entry| std::fs::read(entry.ok()?.path().join("comm")).ok());
        !names.any(|name| name.starts_with(b"kvfence-cache"))
    });

    settings.timing.recheck_interval = Duration::ZERO;
    let initial_bytes = HEAP_BYTES.load(Relaxed);
    PEAK_HEAP_BYTES.store(initial_bytes, Relaxed);
    let cache = open_cache(&settings);
    wait_until("the cache is attached", || cache.get_status().is_attached);
    let copy_count = cache.list_rechecks(|_| true).count();
    assert!(copy_count > block_count / 2, "copy_count is {copy_count}; block_count is {block_count}");
    sleep(settings.timing.sweep_interval * 10);
    (copy_count, PEAK_HEAP_BYTES.load(Relaxed) - initial_bytes)
}

#[test]
fn peak_heap_of_maintenance_is_under_two_bytes_for_each_further_copy() {
    let (small_count, small_bytes) = measure_peak_heap(16 * MIB);
    let (large_count, large_bytes) = measure_peak_heap(256 * MIB);
    println!("{small_count} copies: {small_bytes} bytes; {large_count} copies: {large_bytes} bytes");
    // Whether a sweep overlaps the recheck decides over one buffer of records.
    let limit_bytes = small_bytes + 2 * (large_count - small_count) + (32 << 10);
    assert!(large_bytes < limit_bytes, "large_bytes is {large_bytes}; expected less than {limit_bytes}");
}
