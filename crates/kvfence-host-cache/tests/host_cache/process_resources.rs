//! What the cache takes from its process: signals, address space and descriptors.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::*;
use crate::worker::{Worker, get_assignment};

/// Runs the calling test in a process of its own, under `prlimit` with `limit`.
fn run_with_limit(limit: &str) {
    assert!(
        Worker::start_with_prefix(create_directory().path(), "client", &["prlimit", limit])
            .wait_for_exit()
            .success()
    );
}

#[allow(unsafe_code, reason = "rustix has no signal handlers")]
fn reset_bus_error_handler() -> libc::sighandler_t {
    // SAFETY: the default action runs no code.
    unsafe { libc::signal(libc::SIGBUS, libc::SIG_DFL) }
}

/// Returns the process's descriptors of files in `directory`.
fn list_descriptors(directory: &Path) -> Vec<i32> {
    let paths = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let paths =
        paths.filter(|path| fs::read_link(path).is_ok_and(|target| target.parent() == Some(directory)));
    paths.map(|path| path.file_name().unwrap().to_str().unwrap().parse().unwrap()).collect()
}

#[test]
fn truncation_during_a_read_or_write_is_a_miss_without_a_signal_handler() {
    let Some((directory, _)) = get_assignment() else { return run_with_limit("--core=0") };
    reset_bus_error_handler();
    let mut settings = create_settings(&directory, 4 * MIB);
    settings.timing.sweep_interval = Duration::from_secs(1);
    let (cache, blocks) = (open_cache(&settings), create_blocks("a", MIB, 2, 1));
    for file_bytes in [0, 8192] {
        fill_cache(&cache, &blocks[..1]);
        blocks[1].discard(&cache);
        let mut insertion = begin_insertion(&cache, &blocks[1]);
        let file = File::options().write(true).open(&list_files(&directory)[0]).unwrap();
        assert_eq!(blocks[0].read_and_inspect(&cache, |_| file.set_len(file_bytes).unwrap()), None);
        insertion.write(&blocks[1].generate_bytes());
        insertion.publish();
        fill_cache(&cache, &blocks);
    }
    assert_eq!(reset_bus_error_handler(), libc::SIG_DFL);
}

#[test]
fn large_cache_needs_no_address_space() {
    let Some((directory, _)) = get_assignment() else { return run_with_limit("--as=1000000000") };
    let cache = open_cache(&create_settings(&directory, 16 << 30));
    fill_cache(&cache, &["a", "b", "c", "d"].map(|tenant| Block::new(tenant, 2 * MIB, 1, 1)));
}

#[test]
fn thread_that_could_not_start_is_started_later() {
    let Some((directory, _)) = get_assignment() else { return run_with_limit("--core=0") };
    let (settings, limit) = (create_settings(&directory, 4 * MIB), getrlimit(Resource::As));
    // The thread's stack then cannot be mapped.
    setrlimit(Resource::As, Rlimit { current: Some(0), ..limit }).unwrap();
    let cache = open_cache(&settings);
    setrlimit(Resource::As, limit).unwrap();
    assert!(cache.get_status().problem.unwrap().starts_with("cannot start a thread"));
    cache.start_maintenance();
    fill_cache(&cache, &create_blocks("a", 5000, 1, 1));
}

#[test]
fn many_block_sizes_keep_few_descriptors() {
    let Some((directory, _)) = get_assignment() else { return run_with_limit("--nofile=64") };
    let cache = open_cache(&create_settings(&directory, 1 << 30));
    let blocks: Vec<_> = (0..80).map(|index| Block::new("a", MIB + index, 1, 1)).collect();
    fill_cache(&cache, &blocks);
    wait_until("a sixteenth of the limit is open", || list_descriptors(&directory).len() == 4);
}

#[test]
#[allow(unsafe_code, reason = "forks")]
fn forked_child_that_reuses_the_descriptors_keeps_its_files() {
    let Some((directory, _)) = get_assignment() else { return run_with_limit("--core=0") };
    let mut settings = create_settings(&directory, 4 * MIB);
    settings.timing.sweep_interval = Duration::from_secs(600);
    let (cache, blocks) = (open_cache(&settings), create_blocks("a", 5000, 2, 1));
    fill_cache(&cache, &blocks[..1]);
    let reader = cache.find_copy(blocks[0].get_cache_key(), blocks[0].commit.id).unwrap();
    let mut insertion = begin_insertion(&cache, &blocks[1]);
    let mut descriptors = Vec::new();
    wait_until("the thread is idle", || {
        descriptors = list_descriptors(&directory);
        descriptors.len() == 1
    });
    let own_file = tempfile::tempfile().unwrap();
    // SAFETY: the child uses the allocator, which glibc makes safe, and the code under test.
    let child = unsafe { libc::fork() };
    if child == 0 {
        // SAFETY: only the code under test owns the descriptor that is replaced. `_exit` skips the test harness.
        unsafe {
            libc::dup2(own_file.as_raw_fd(), descriptors[0]);
            insertion.write(&blocks[1].generate_bytes());
            insertion.publish();
            let is_miss = !reader.read(|_| true) && !blocks[0].restore(&cache);
            drop((reader, cache));
            libc::_exit(i32::from(!is_miss || libc::fcntl(descriptors[0], libc::F_GETFD) < 0));
        }
    }
    let mut status = 1;
    // SAFETY: `status` is a local.
    assert_eq!((unsafe { libc::waitpid(child, &mut status, 0) }, status), (child, 0));
    assert_eq!(own_file.metadata().unwrap().len(), 0);
}
