//! What reaches the file, and what a damaged file costs.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use kvfence_core::limits::MAX_BLOCK_BYTES;
use kvfence_disk::io::{DriveFile, OpenError};
use kvfence_disk::layout::{MAX_RECORD_BYTES, PAGE_BYTES, SECTOR_BYTES};
use kvfence_disk::state::{RETRY_DELAY, ReadFailure};

use crate::fixture::*;
use crate::host::Block;

const HEADER_BYTES: usize = 1 << 20;

#[test]
fn blocks_of_every_size_return_exactly_from_scattered_memory() {
    let fixture = Fixture::new(create_config(3, MAX_RECORD_BYTES));
    let sizes = [
        1,
        4095,
        4096,
        50_000,
        PAGE_BYTES - 1,
        PAGE_BYTES,
        PAGE_BYTES + 1,
        2 * PAGE_BYTES + 50_000,
        MAX_BLOCK_BYTES,
    ];
    for (number, block_bytes) in (0..).zip(sizes) {
        let block = Block::new("a", number, number, block_bytes);
        fixture.store_block(&block);
        let (info, bytes) = fixture.wait_for_answer(fixture.request_read(&block).unwrap()).unwrap();
        assert!(info == block.info && bytes == *block.bytes, "{block_bytes} bytes");
    }
}

#[test]
fn the_file_has_no_plaintext_and_equal_pages_have_different_ciphertext() {
    let fixture = Fixture::new(create_config(3, 5 * PAGE_BYTES));
    for number in 0..2 {
        let mut block = Block::new("PLAINTXT", number, number, 2 * PAGE_BYTES + 50_000);
        block.bytes = create_block(0).bytes.iter().copied().cycle().take(block.bytes.len()).collect();
        assert!(has_plaintext(&block.bytes));
        fixture.store_block(&block);
    }
    let content = fs::read(&fixture.path).unwrap();
    assert!(!has_plaintext(&content));
    let sectors: Vec<_> =
        content[HEADER_BYTES..].chunks(SECTOR_BYTES).filter(|sector| *sector != [0; SECTOR_BYTES]).collect();
    assert!(sectors.len() > 4 * PAGE_BYTES / SECTOR_BYTES);
    assert_eq!(HashSet::<_>::from_iter(&sectors).len(), sectors.len());
}

#[test]
fn a_change_in_any_page_or_tag_is_a_miss() {
    let block = Block::new("a", 0, 0, 2 * PAGE_BYTES + 20_000);
    let (padding, trailer) = (block.bytes.len(), block.bytes.len().next_multiple_of(SECTOR_BYTES));
    for offset in [0, PAGE_BYTES, padding - 1, padding, trailer, trailer + 31] {
        let fixture = Fixture::new(create_config(3, 3 * PAGE_BYTES));
        fixture.store_block(&block);
        let file = fs::OpenOptions::new().read(true).write(true).open(&fixture.path).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, (HEADER_BYTES + offset) as u64).unwrap();
        file.write_all_at(&[byte[0] ^ 1], (HEADER_BYTES + offset) as u64).unwrap();
        let expected = if offset == padding { Ok(()) } else { Err(ReadFailure::DriveFailed) };
        assert_eq!(fixture.read_block(&block), expected, "offset {offset}");
        assert_eq!(fixture.has_record(&block), expected.is_ok());
    }
}

#[test]
fn a_block_that_changed_in_memory_before_its_write_is_a_miss() {
    let fixture = Fixture::new(create_config(4, BLOCK_BYTES));
    let block = Block { bytes: create_block(1).bytes, ..create_block(0) };
    fixture.store_block(&block);
    assert_eq!(fixture.read_block(&block), Err(ReadFailure::DriveFailed));
}

#[test]
fn t6_ten_times_the_capacity_and_a_crash_leave_the_file_as_large_as_it_was() {
    let mut fixture = Fixture::new(create_config(4, 4 * BLOCK_BYTES));
    let file_bytes = (HEADER_BYTES + 16 * BLOCK_BYTES) as u64;
    // Every block is allocated, so another program that fills the file system takes none from the tier.
    assert!(fs::metadata(&fixture.path).unwrap().blocks() * 512 >= file_bytes);
    for numbers in [0..80, 80..160] {
        let blocks = fixture.store_blocks(numbers);
        assert_eq!(blocks.iter().filter(|block| fixture.read_block(block).is_ok()).count(), 12);
        let state = fixture.create_empty_state();
        fixture = fixture.restart(state);
        assert!(blocks.iter().all(|block| fixture.read_block(block) == Err(ReadFailure::NotFound)));
        assert_eq!(fs::metadata(&fixture.path).unwrap().len(), file_bytes);
    }
}

#[test]
fn t7_a_truncated_overwritten_or_deleted_file_causes_only_misses() {
    let fixture = Fixture::new(create_config(8, 4 * BLOCK_BYTES));
    let file = fs::OpenOptions::new().write(true).open(&fixture.path).unwrap();
    fixture.store_blocks(100..132);
    let stale_content = fs::read(&fixture.path).unwrap();
    let damages: [&dyn Fn(); 3] =
        [&|| file.set_len(0).unwrap(), &|| file.write_all_at(&stale_content, 0).unwrap(), &|| {
            file.write_all_at(&vec![0xa5; stale_content.len()], 0).unwrap()
        }];
    for damage_file in damages {
        let blocks = fixture.store_blocks(0..20);
        damage_file();
        for block in blocks {
            assert_eq!(fixture.read_block(&block), Err(ReadFailure::DriveFailed));
            fixture.advance_time(RETRY_DELAY);
        }
    }
    fs::remove_file(&fixture.path).unwrap();
    fixture.store_blocks(0..20).iter().for_each(|block| fixture.read_block(block).unwrap());
}

#[test]
fn an_unusable_path_is_refused_by_name_and_left_intact() {
    let directory = create_directory();
    let [path, foreign_path, missing_path] =
        ["disk", "notes", "missing/disk"].map(|name| directory.path().join(name));
    let file = DriveFile::open(&path, 1 << 20).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().mode() & 0o077, 0);
    assert!(matches!(DriveFile::open(&path, 0), Err(OpenError::InUse(_))));
    drop(file);
    assert!(matches!(DriveFile::open(&path, u64::MAX), Err(OpenError::Allocate(..))));
    assert_eq!(fs::metadata(&path).unwrap().len(), 2 << 20);
    fs::write(&foreign_path, "the only copy of some notes").unwrap();
    assert!(matches!(DriveFile::open(&foreign_path, 1 << 20), Err(OpenError::ForeignFile(_))));
    assert_eq!(fs::read(&foreign_path).unwrap(), b"the only copy of some notes");
    assert!(DriveFile::open(&missing_path, 1 << 20).unwrap_err().to_string().contains("missing/disk"));
}
