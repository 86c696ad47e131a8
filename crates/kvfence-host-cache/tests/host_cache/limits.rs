//! Settings, and resources that run out.

use std::fs;
use std::path::Path;
use std::time::Duration;

use kvfence_host_cache::{Settings, resolve_directory};

use crate::support::*;
use crate::worker::{Worker, get_assignment};

/// Runs the calling test in a mount namespace, after the shell command `setup`.
fn run_in_mount_namespace(setup: &str) {
    let script = format!("cd \"$HOST_CACHE_TEST_DIRECTORY\" && {setup} && exec \"$@\"");
    let prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "sh"];
    assert!(
        Worker::start_with_prefix(create_directory().path(), "client", &prefix).wait_for_exit().success()
    );
}

#[test]
fn small_or_full_file_system_costs_only_misses() {
    let Some((directory, _)) = get_assignment() else {
        return run_in_mount_namespace("mount -t tmpfs -o size=16m tmpfs \"$PWD\"");
    };
    let cache = open_cache(&create_settings(&directory, 1 << 30));
    let blocks = create_blocks("a", 64 << 10, 400, 1);
    wait_until("growth stops", || count_hits(&cache, &blocks) >= 100 && cache.get_status().problem.is_some());
    assert!(measure_allocated_bytes(&directory) <= 9 * MIB, "half of a small file system must stay free");

    let filler = directory.join("filler");
    assert!(fs::write(&filler, vec![1; 16 * MIB]).is_err());
    // These insertions need pages that cannot be allocated.
    for block in create_blocks("a", 64 << 10, 3000, 2).iter().chain(&create_blocks("b", 100, 100, 2)) {
        block.restore(&cache);
    }
    fs::remove_file(filler).unwrap();
    fill_cache(&cache, &create_blocks("a", 64 << 10, 100, 3));
}

#[test]
fn clients_that_grow_at_once_leave_half_of_a_small_file_system_and_give_memory_back() {
    let Some((directory, _)) = get_assignment() else {
        return run_in_mount_namespace("mount -t tmpfs -o size=64m tmpfs \"$PWD\"");
    };
    let measure_used_bytes = || {
        let statistics = rustix::fs::statvfs(&directory).unwrap();
        ((statistics.f_blocks - statistics.f_bavail) * statistics.f_frsize) as usize
    };
    // Different settings give each client its own view and thread, as processes have.
    let caches: Vec<_> = (0..8)
        .map(|index| {
            let mut settings = create_settings(&directory, 1 << 30);
            settings.timing.sweep_interval += Duration::from_millis(index);
            open_cache(&settings)
        })
        .collect();
    let blocks = ["a", "b", "c", "d"].map(|tenant| create_blocks(tenant, 2 * MIB, 16, 1)).concat();
    // A sweep frees the slot of a dropped insertion, so the cache is sure to fill only while they stay open.
    let fill_with_insertions = || {
        wait_until("the cache has room", || measure_used_bytes() < 28 * MIB);
        let (mut insertions, mut full_round_count) = (Vec::new(), 0);
        wait_until("the cache has been full for a while", || {
            for cache in &caches {
                insertions.extend(blocks.iter().filter_map(|block| block.begin_insert(cache)));
                let used_bytes = measure_used_bytes();
                assert!(used_bytes <= 33 * MIB, "{used_bytes} bytes are in use");
            }
            full_round_count += usize::from(measure_used_bytes() >= 28 * MIB);
            full_round_count == 20
        });
        insertions
    };
    (0..10).for_each(|_| drop(fill_with_insertions()));
    wait_until("the cache is full of copies", || {
        count_hits(&caches[0], &blocks) > 0 && measure_used_bytes() >= 28 * MIB
    });
    fs::write(directory.join("engine"), vec![1; 20 * MIB]).unwrap();
    wait_until("half is free again", || measure_used_bytes() <= 32 * MIB);
}

#[test]
fn cache_grows_while_a_stopped_process_of_an_earlier_release_has_the_directory_locked() {
    let Some((directory, _)) = get_assignment() else {
        return run_in_mount_namespace(
            "mkdir 64m 1g && for size in *; do mount -t tmpfs -o size=$size tmpfs $size; done",
        );
    };
    let [(_small_holder, small_cache), (_large_holder, large_cache)] = ["64m", "1g"].map(|name| {
        let holder = fs::File::open(directory.join(name)).unwrap();
        rustix::fs::flock(&holder, rustix::fs::FlockOperation::LockExclusive).unwrap();
        (holder, open_cache(&create_settings(&directory.join(name), 8 * MIB)))
    });
    let blocks = create_blocks("a", MIB, 7, 1);
    fill_cache(&large_cache, &blocks);
    fill_cache(&small_cache, &blocks);
}

#[test]
fn memory_limit_of_the_container_sets_the_default_and_stops_growth() {
    let Some((directory, _)) = get_assignment() else {
        return run_in_mount_namespace("mount -t tmpfs tmpfs /sys/fs/cgroup");
    };
    let write_bytes = |names: [&str; 2], byte_count: usize| {
        fs::create_dir_all("/sys/fs/cgroup/memory").unwrap();
        names.iter().for_each(|name| {
            fs::write(Path::new("/sys/fs/cgroup").join(name), byte_count.to_string()).unwrap()
        });
    };
    let usage_files = ["memory.current", "memory/memory.usage_in_bytes"];
    write_bytes(["memory.max", "memory/memory.limit_in_bytes"], 32 * MIB);
    write_bytes(usage_files, 25 * MIB);
    assert_eq!(Settings::resolve(None, None).unwrap().unwrap().capacity_bytes, MIB as u64);

    let (cache, blocks) = (open_cache(&create_settings(&directory, 1 << 30)), create_blocks("a", MIB, 40, 1));
    wait_for_problem(&cache, &blocks[0], "memory has 7.0 MiB of 32.0 MiB free");
    write_bytes(usage_files, 0);
    wait_until("growth stops", || count_hits(&cache, &blocks) >= 22 && cache.get_status().problem.is_some());
    assert!(measure_allocated_bytes(&directory) <= 24 * MIB);
}

#[test]
fn only_an_explicit_directory_may_be_outside_a_tmpfs() {
    if get_assignment().is_none() {
        return run_in_mount_namespace("mount -t ramfs ramfs /dev/shm && unset KVFENCE_HOST_CACHE_DIRECTORY");
    }
    let (directory, blocks) = (resolve_directory(None).unwrap(), create_blocks("a", MIB, 1, 1));
    wait_for_problem(&open_cache(&create_settings(&directory, 8 * MIB)), &blocks[0], "is not on a tmpfs");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    let directory = Path::new("/dev/shm/explicit");
    let cache = open_cache(&create_settings(directory, 8 * MIB));
    wait_until("a file is created", || {
        blocks[0].restore(&cache);
        fs::read_dir(directory).is_ok_and(|entries| entries.count() > 0)
    });
}

#[test]
fn unusable_directory_size_or_file_size_limit_is_reported() {
    let block = Block::new("a", 2 * MIB, 1, 1);
    if let Some((directory, _)) = get_assignment() {
        return wait_for_problem(&open_cache(&create_settings(&directory, 1 << 30)), &block, "RLIMIT_FSIZE");
    }
    let directory = create_directory();
    assert!(
        Worker::start_with_prefix(directory.path(), "client", &["prlimit", "--fsize=100000000"])
            .wait_for_exit()
            .success()
    );
    wait_for_problem(&open_cache(&create_settings(directory.path(), MIB)), &block, "no room for a block");
    let file = directory.path().join("file");
    fs::write(&file, "").unwrap();
    wait_for_problem(&open_cache(&create_settings(&file.join("cache"), MIB)), &block, "Not a directory");
}

#[test]
fn arguments_override_variables_and_only_malformed_values_fail() {
    let Some((_, expected)) = get_assignment() else {
        for (value, expected) in [
            ("4GiB", "4294967296"),
            (" 4 gib\r\n", "4294967296"),
            ("0", "off"),
            ("much", "error"),
            ("-1", "error"),
            ("9PiB", "error"),
        ] {
            let prefix =
                ["env", &format!("KVFENCE_HOST_CACHE={value}"), "KVFENCE_HOST_CACHE_DIRECTORY=/variable"];
            assert!(
                Worker::start_with_prefix(Path::new("/unused"), expected, &prefix).wait_for_exit().success(),
                "{value}"
            );
        }
        return;
    };
    match Settings::resolve(None, None) {
        Ok(Some(settings)) => assert_eq!(
            (settings.capacity_bytes.to_string(), settings.directory),
            (expected, "/variable".into())
        ),
        Ok(None) => assert_eq!(expected, "off"),
        Err(_) => assert_eq!(expected, "error"),
    }
    let settings = Settings::resolve(Some(5), Some("/argument".into())).unwrap().unwrap();
    assert_eq!((settings.capacity_bytes, settings.directory), (5, "/argument".into()));
    assert_eq!(Settings::resolve(Some(0), None).unwrap(), None);
}
