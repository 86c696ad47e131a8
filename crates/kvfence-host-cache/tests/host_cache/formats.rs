//! A directory that clients of format 2, which release 0.2.0 has, use too.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::{Duration, Instant, SystemTime};

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;

use crate::support::*;

const SWEEP_TIME_OFFSET: u64 = 1032;

fn get_old_prefix() -> String {
    format!("kvfence-{}-v2-", rustix::process::geteuid().as_raw())
}

#[test]
fn file_of_format_2_counts_against_the_capacity_and_is_removed_after_its_last_sweep() {
    let directory = create_directory();
    let path = directory.path().join(format!("{}0.cache", get_old_prefix()));
    let file = File::options().create_new(true).write(true).mode(0o600).open(&path).unwrap();
    file.write_all_at(&vec![1; 5 * MIB], 0).unwrap();
    let (cache, blocks) =
        (open_cache(&create_settings(directory.path(), 8 * MIB)), create_blocks("a", MIB, 7, 1));
    let start_time = Instant::now();
    wait_until("the cache has been full for 3 s", || {
        let now_ms = read_clock().duration_since(Timestamp::ZERO).as_millis() as u64;
        file.write_all_at(&now_ms.to_ne_bytes(), SWEEP_TIME_OFFSET).unwrap();
        // Its clients write through a mapping.
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(path.exists() && measure_allocated_bytes(directory.path()) <= 8 * MIB);
        count_hits(&cache, &blocks) == 2 && start_time.elapsed() > Duration::from_secs(3)
    });
    wait_until("the file is removed", || !path.exists());
    fill_cache(&cache, &blocks);
}

/// Such a client counts a file with that name, and removes it once its modification time is 10 s old.
#[test]
fn file_is_a_temporary_file_in_use_for_a_client_of_format_2() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), MIB));
    fill_cache(&cache, &create_blocks("a", 5000, 1, 1));
    let path = list_files(directory.path()).remove(0);
    let name = path.file_name().unwrap().to_str().unwrap();
    assert!(name.starts_with(&get_old_prefix()) && name.ends_with(".new"), "{name}");
    let file = File::open(&path).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    wait_until("a sweep modifies the file", || {
        file.metadata().unwrap().modified().unwrap() > SystemTime::UNIX_EPOCH
    });
}
