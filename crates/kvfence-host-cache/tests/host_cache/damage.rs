//! Files that are damaged, truncated, removed or not the cache's own.

use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::prelude::*;

use crate::processes::{create_churn_settings, fill_whole_cache, run_churn};
use crate::support::*;
use crate::worker::{Worker, get_assignment};

#[test]
fn truncation_overwriting_and_removal_under_load_cost_only_misses() {
    if let Some((directory, _)) = get_assignment() {
        run_churn(&open_cache(&create_churn_settings(&directory)), Duration::from_secs(120));
        return;
    }
    let (directory, mut random) = (create_directory(), StdRng::seed_from_u64(2));
    let cache = open_cache(&create_churn_settings(directory.path()));
    let mut workers = [(); 2].map(|()| Worker::start(directory.path(), "churn"));
    let (mut hit_count, mut damage_count) = (0, 0);
    while damage_count < 200 {
        hit_count += run_churn(&cache, Duration::from_millis(10));
        let Some(path) = list_files(directory.path()).choose(&mut random).cloned() else { continue };
        let Ok(file) = File::options().write(true).open(&path) else { continue };
        let offset = random.random_range(0..4 * MIB as u64);
        match damage_count % 6 {
            0 => file.set_len(0).unwrap(),
            1 => file.set_len(offset).unwrap(),
            2 => _ = fs::remove_file(&path),
            3 => file.write_all_at(&[0xff; 50_000], offset).unwrap(),
            4 => file.write_all_at(&[0; 3072], 1024).unwrap(),
            _ => file.write_all_at(&random.random::<[u8; 512]>(), random.random_range(1024..3584)).unwrap(),
        }
        damage_count += 1;
    }
    assert!(hit_count > 0);
    workers.iter_mut().for_each(Worker::assert_running);
    drop(workers);
    fill_whole_cache(&cache);
}

#[test]
fn damaged_index_loses_no_slot_and_leaves_no_bytes() {
    let mut random = StdRng::seed_from_u64(3);
    let blocks = create_blocks("a", 300 << 10, 13, 1);
    for round in 0..30 {
        let directory = create_directory();
        let mut settings = create_settings(directory.path(), 4 * MIB);
        settings.timing.claim_timeout = Duration::from_millis(100);
        let cache = open_cache(&settings);
        fill_cache(&cache, &blocks);
        // The header has 1024 bytes and the counters 64. The index of 13 slots ends within the first page.
        let (mut bytes, offset) = ([[0; 3008], [0xff; 3008]][round % 2], [1024, 1088][round / 2 % 2]);
        if round >= 4 {
            random.fill(&mut bytes[..]);
        }
        let file = File::options().write(true).open(&list_files(directory.path())[0]).unwrap();
        file.write_all_at(&bytes, offset).unwrap();
        wait_until("the bytes are erased", || {
            !blocks.iter().any(|block| contains_bytes(directory.path(), block))
        });
        fill_cache(&cache, &blocks);
    }
}

#[test]
fn no_flipped_bit_in_the_index_postpones_the_maximum_age() {
    let mut blocks = create_blocks("a", 300 << 10, 1, 1);
    for (word_index, bit) in (0..).flat_map(|index| [0, 1, 2, 50].map(|bit| (index, bit))) {
        let directory = create_directory();
        let mut settings = create_settings(directory.path(), 400 << 10);
        settings.timing.grace_period = Duration::MAX;
        settings.timing.claim_timeout = Duration::from_secs(600);
        let cache = open_cache(&settings);
        blocks[0].commit.remaining_age = None;
        fill_cache(&cache, &blocks);
        let file = File::options().read(true).write(true).open(&list_files(directory.path())[0]).unwrap();
        let read_word = |offset| {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, offset).unwrap();
            u64::from_ne_bytes(bytes)
        };
        let Some(offset) = (1024..4096).step_by(8).filter(|&offset| read_word(offset) != 0).nth(word_index)
        else {
            return assert!(word_index > 8, "the index has only {word_index} words");
        };
        blocks[0].commit.remaining_age = Some(Duration::from_millis(100));
        assert!(blocks[0].confirm(&cache));
        file.write_all_at(&(read_word(offset) ^ 1 << bit).to_ne_bytes(), offset).unwrap();
        wait_until("the bytes are erased", || !contains_bytes(directory.path(), &blocks[0]));
    }
}

#[allow(unsafe_code, reason = "rustix has no locks of open file descriptions")]
fn reserve_first_slot(file: &File) {
    let lock = libc::flock { l_type: libc::F_RDLCK as _, l_whence: 0, l_start: 0, l_len: 1, l_pid: 0 };
    // SAFETY: the descriptor is open, and this command only reads `lock`.
    assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) }, 0);
}

/// Acts as a writer that is stopped between the check of its claim and its write, and so has slot 0 reserved.
#[test]
fn byte_of_another_tenant_in_a_slot_never_reaches_the_reader() {
    let directory = create_directory();
    let (cache, blocks) =
        (open_cache(&create_settings(directory.path(), MIB)), create_blocks("a", 600 << 10, 1, 1));
    let (expected, foreign_byte) = (blocks[0].generate_bytes(), Block::new("b", 1, 0, 1).get_tenant_bits());
    fill_cache(&cache, &blocks);
    blocks[0].discard(&cache);
    let file = File::options().read(true).write(true).open(&list_files(directory.path())[0]).unwrap();
    reserve_first_slot(&file);
    for distance_from_end in [1, 300 << 10, 600 << 10] {
        fill_cache(&cache, &blocks);
        file.write_all_at(&[foreign_byte], file.metadata().unwrap().len() - distance_from_end).unwrap();
        let mut bytes = Vec::new();
        assert_eq!(blocks[0].read_and_inspect(&cache, |piece| bytes.extend(piece)), None);
        assert!(expected.starts_with(&bytes), "distance_from_end is {distance_from_end}");
        wait_until("the copy is given up", || !cache.has_copy(blocks[0].get_cache_key()));
    }
}

/// Returns the path that the file of `block` has in `directory`, and that file's content.
fn create_reference_file(directory: &Path, block: &Block) -> (PathBuf, Vec<u8>) {
    let reference = create_directory();
    fill_cache(&open_cache(&create_settings(reference.path(), MIB)), std::slice::from_ref(block));
    let path = list_files(reference.path()).remove(0);
    (directory.join(path.file_name().unwrap()), fs::read(&path).unwrap())
}

fn write_file(path: &Path, content: &[u8], mode: u32) {
    fs::write(path, content).unwrap();
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

#[test]
fn links_pipes_and_misplaced_or_public_files_are_replaced_without_being_used() {
    let (block, outside) = (Block::new("a", 5000, 1, 1), create_directory());
    let target = outside.path().join("target");
    for case in ["symlink", "pipe", "public", "empty", "other block size", "intact"] {
        let directory = create_directory();
        let (path, content) = create_reference_file(directory.path(), &block);
        write_file(&target, &content, 0o600);
        match case {
            "symlink" => symlink(&target, &path).unwrap(),
            "pipe" => rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap(),
            "public" => write_file(&path, &content, 0o644),
            "empty" => write_file(&path, &[], 0o600),
            "intact" => write_file(&path, &content, 0o600),
            _ => write_file(
                &path,
                &create_reference_file(directory.path(), &Block::new("a", 5001, 1, 1)).1,
                0o600,
            ),
        }
        let cache = open_cache(&create_settings(directory.path(), MIB));
        wait_until("the cache is attached", || cache.get_status().is_attached);
        assert_eq!(block.confirm(&cache), case == "intact", "{case}");
        fill_cache(&cache, std::slice::from_ref(&block));
        assert_eq!(fs::symlink_metadata(&path).unwrap().permissions().mode(), 0o100600, "{case}");
        assert!(fs::read(&target).unwrap() == content, "{case}");
    }
}

#[test]
fn files_and_directories_of_another_user_are_left_alone() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can create a file of another user");
    }
    let (block, directory) = (Block::new("a", 5000, 1, 1), create_directory());
    let (path, content) = create_reference_file(directory.path(), &block);
    write_file(&path, &content, 0o600);
    chown(&path, Some(12345), None).unwrap();
    wait_for_problem(
        &open_cache(&create_settings(directory.path(), MIB)),
        &block,
        "not a private regular file",
    );
    assert_eq!(kvfence_host_cache::clear(directory.path()).unwrap().file_count, 0);
    assert!(fs::read(&path).unwrap() == content);

    let directory = create_directory();
    chown(directory.path(), Some(12345), None).unwrap();
    wait_for_problem(&open_cache(&create_settings(directory.path(), MIB)), &block, "belongs to user 12345");
    assert_eq!(list_files(directory.path()).len(), 0);
}

#[test]
fn removed_directory_is_created_again() {
    let (blocks, parent) = (create_blocks("a", 5000, 3, 1), create_directory());
    let directory = parent.path().join("nested/cache");
    let cache = open_cache(&create_settings(&directory, MIB));
    fill_cache(&cache, &blocks);
    fs::remove_dir_all(&directory).unwrap();
    wait_until("the copies are gone", || !blocks[0].confirm(&cache));
    fill_cache(&cache, &blocks);
    assert_eq!(list_files(&directory).len(), 1);
}
