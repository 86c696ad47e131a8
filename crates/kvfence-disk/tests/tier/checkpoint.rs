//! Restarts that keep the drive.

use std::io::Write;
use std::sync::Arc;

use kvfence_core::membership::RestartKey;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{AgeOrigin, BlockInfo};
use kvfence_disk::io::checkpoint::{CheckpointError, ImportedIndex, MAX_CONTEXT_BYTES, write_checkpoint};
use kvfence_disk::io::{Device, create_state};
use kvfence_disk::state::{Config, DiskState, DriveHealth, FileId, FileState, Offer, ReadFailure};

use crate::device::{Fault, Operation};
use crate::fixture::*;
use crate::host::Block;

const CONTEXT: &[u8] = b"PLAINTXT purge 17";
const FIRST_COMMIT_ID: u64 = 1_000_000;

fn export_index(fixture: &Fixture, key: &RestartKey) -> Vec<u8> {
    let mut checkpoint = Vec::new();
    write_checkpoint(fixture.tier.shared_state(), &mut checkpoint, key, AgeOrigin(100), CONTEXT).unwrap();
    checkpoint
}

/// The new clock is 1,000 behind the old one.
fn import_index(
    checkpoint: &[u8],
    key: &RestartKey,
    state: DiskState,
) -> Result<ImportedIndex, CheckpointError> {
    let mut commit_ids = (FIRST_COMMIT_ID..).map(CommitId);
    ImportedIndex::read(checkpoint, key, state, AgeOrigin(-900), || commit_ids.next().unwrap())
}

fn apply_purges<'a>(
    imported: ImportedIndex,
    purges: impl IntoIterator<Item = (&'a str, Option<&'a str>)>,
) -> DiskState {
    let mut state = imported.into_state();
    purges.into_iter().for_each(|(tenant, model_version)| _ = state.purge(tenant, model_version));
    state
}

fn restart_with_checkpoint(fixture: Fixture, purges: &[(&str, Option<&str>)]) -> Fixture {
    let key = RestartKey([1; 32].into());
    let checkpoint = export_index(&fixture, &key);
    assert!(!has_plaintext(&checkpoint));
    let imported = import_index(&checkpoint, &key, fixture.create_empty_state()).unwrap();
    assert_eq!(imported.context(), CONTEXT);
    fixture.restart(apply_purges(imported, purges.iter().copied()))
}

#[test]
fn t10_blocks_hit_after_a_restart_with_their_ages_and_the_log_continues() {
    let fixture = Fixture::new(create_config(4, 4 * BLOCK_BYTES));
    let blocks = fixture.store_blocks(0..22).split_off(12);
    let fixture = restart_with_checkpoint(fixture, &[]);
    for (index, block) in (0..).zip(&blocks) {
        let (info, bytes) = fixture.wait_for_answer(fixture.request_read(block).unwrap()).unwrap();
        let age_origin = AgeOrigin(block.info.age_origin.0 - 1000);
        assert_eq!(
            info,
            BlockInfo { commit_id: CommitId(FIRST_COMMIT_ID + index), age_origin, ..block.info }
        );
        assert!(bytes == *block.bytes);
    }
    fixture.host.store.lock().limits.expired_through = Some(AgeOrigin(12 - 1000));
    assert_eq!(fixture.read_block(&blocks[0]), Err(ReadFailure::NotFound));
    let new_blocks = fixture.store_blocks(100..160);
    assert_eq!(
        blocks.iter().chain(&new_blocks).filter(|block| fixture.has_record(block)).count(),
        fixture.tier.lock().count_entries()
    );
    assert!(new_blocks[52..].iter().all(|block| fixture.read_block(block).is_ok()));
    assert!(!blocks.iter().any(|block| fixture.has_record(block)));
}

#[test]
fn t4_purged_blocks_and_lost_writes_do_not_return_after_a_restart() {
    let fixture = Fixture::new(create_config(4, 4 * BLOCK_BYTES));
    let tenants = ["purged before", "purged during the absence", "kept"];
    let blocks: Vec<_> =
        (0..).zip(tenants).map(|(number, tenant)| Block::new(tenant, number, number, BLOCK_BYTES)).collect();
    blocks.iter().for_each(|block| fixture.store_block(block));
    fixture.tier.lock().purge(tenants[0], None);
    fixture.device.set_hook(|_| Some(Fault::Lost));
    let lost = fixture.store_blocks(3..4).remove(0);
    let gate = fixture.device.hold_calls(Operation::Write, 1);
    let unfinished = create_block(4);
    fixture.commit(&unfinished);
    let key = RestartKey([1; 32].into());
    wait_until("the write is held", || gate.arrival_count.load(std::sync::atomic::Ordering::SeqCst) == 1);
    let checkpoint = export_index(&fixture, &key);
    gate.release();
    assert_eq!(fixture.commit(&create_block(5)), Offer::Unavailable);
    fixture.read_block(&blocks[2]).unwrap();
    let imported = import_index(&checkpoint, &key, fixture.create_empty_state()).unwrap();
    let fixture = fixture.restart(apply_purges(imported, [(tenants[1], None), (tenants[2], Some("v2"))]));
    let results =
        [&blocks[0], &blocks[1], &blocks[2], &lost, &unfinished].map(|block| fixture.read_block(block).err());
    let (not_found, damaged) = (Some(ReadFailure::NotFound), Some(ReadFailure::DriveFailed));
    assert_eq!(results, [not_found, not_found, None, damaged, not_found]);
}

#[test]
fn t4_a_stale_checkpoint_finds_no_later_record() {
    let fixture = Fixture::new(create_config(4, BLOCK_BYTES));
    let blocks = fixture.store_blocks(0..3);
    let key = RestartKey([1; 32].into());
    let checkpoint = export_index(&fixture, &key);
    let state = fixture.create_empty_state();
    let fixture = fixture.restart(state);
    // The same names and bytes reach the same offsets.
    fixture.store_blocks(0..3);
    let state = import_index(&checkpoint, &key, fixture.create_empty_state()).unwrap().into_state();
    let fixture = fixture.restart(state);
    assert!(blocks.iter().all(|block| fixture.read_block(block) == Err(ReadFailure::DriveFailed)));
}

#[test]
fn a_changed_truncated_or_foreign_checkpoint_is_rejected() {
    let fixture = Fixture::new(Config { index_bytes: 16 << 10, ..create_config(4, BLOCK_BYTES) });
    fixture.store_blocks(0..1);
    let key = RestartKey([1; 32].into());
    let checkpoint = export_index(&fixture, &key);
    assert_ne!(
        checkpoint[48..],
        export_index(&fixture, &key)[48..],
        "a repeated export must not reuse nonces"
    );
    let find_error = |bytes: &[u8], key| import_index(bytes, key, fixture.create_empty_state()).err();
    assert!(find_error(&checkpoint, &key).is_none());
    for index in 0..checkpoint.len() {
        let mut changed = checkpoint.clone();
        changed[index] ^= 0x80;
        assert!(
            find_error(&changed, &key).is_some() && find_error(&checkpoint[..index], &key).is_some(),
            "{index}"
        );
    }
    let other_key = RestartKey([2; 32].into());
    assert!(matches!(find_error(&checkpoint, &other_key), Some(CheckpointError::NotAuthentic)));
    assert!(matches!(find_error(&[0; 100], &key), Some(CheckpointError::UnknownFormat)));
    let other_state = create_state(create_config(5, BLOCK_BYTES), Timestamp::ZERO).unwrap();
    assert!(matches!(import_index(&checkpoint, &key, other_state), Err(CheckpointError::OtherDrives)));
    let export_context = |byte_count| {
        write_checkpoint(fixture.tier.shared_state(), Vec::new(), &key, AgeOrigin(0), &vec![0; byte_count])
    };
    assert!(export_context(MAX_CONTEXT_BYTES).is_ok() && export_context(MAX_CONTEXT_BYTES + 1).is_err());
}

/// Many frames, with the longest names and numbers.
#[test]
fn a_smaller_index_imports_the_newest_records() {
    let config = create_config(20, 1 << 19);
    let fixture = Fixture::new(config.clone());
    let create_block = |number| {
        let mut block = Block::new(&"t".repeat(256), u64::MAX - number, u64::MAX - 2000 + number, 1);
        (block.info.age_origin, block.info.position) = (AgeOrigin(i64::MIN / 2 + number as i64), u32::MAX);
        block
    };
    let blocks: Vec<_> = (0..1500).map(create_block).collect();
    blocks.iter().for_each(|block| assert_eq!(fixture.commit(block), Offer::Queued));
    wait_until("every block has a record", || blocks.iter().all(|block| fixture.has_record(block)));
    let key = RestartKey([1; 32].into());
    let state = create_state(Config { index_bytes: 64 << 10, ..config }, Timestamp::ZERO).unwrap();
    let state = import_index(&export_index(&fixture, &key), &key, state).unwrap().into_state();
    let (entry_count, fixture) = (state.count_entries(), fixture.restart(state));
    assert!((250..283).contains(&entry_count), "{entry_count}");
    blocks[1500 - entry_count..].iter().for_each(|block| fixture.read_block(block).unwrap());
}

/// A rolling upgrade keeps the drives only if the next release reads this release's checkpoint and records.
#[test]
fn format_1_still_opens() {
    let (key, block) = (RestartKey([7; 32].into()), Block::new("a", 1, 2, 40));
    let fixture = Fixture::new(create_config(4, BLOCK_BYTES));
    let (checkpoint, record) = include_str!("format-1.hex").split_once("\n\n").unwrap();
    let decode_hex = |text: &str| hex::decode(text.replace('\n', "")).unwrap();
    let mut file = std::fs::OpenOptions::new().write(true).open(&fixture.path).unwrap();
    std::io::Seek::seek_relative(&mut file, 1 << 20).unwrap();
    file.write_all(&decode_hex(record)).unwrap();
    let state =
        import_index(&decode_hex(checkpoint), &key, fixture.create_empty_state()).unwrap().into_state();
    let fixture = fixture.restart(state);
    let (info, bytes) = fixture.wait_for_answer(fixture.request_read(&block).unwrap()).unwrap();
    assert_eq!(
        info,
        BlockInfo { commit_id: CommitId(FIRST_COMMIT_ID), age_origin: AgeOrigin(-998), ..block.info }
    );
    assert_eq!(bytes, *block.bytes);
}

/// The fixture sets no file states, so its checkpoint has no ids, like one of release 0.4.0.
#[test]
fn checkpoint_without_file_ids_finds_its_reordered_files() {
    let config = create_config(8, 8 * BLOCK_BYTES);
    let (key, log_bytes) = (RestartKey([1; 32].into()), config.drives[0].count_bytes());
    let fixture = Fixture::new(Config { drives: config.drives.repeat(5), ..config });
    let blocks = fixture.store_blocks(0..60);
    let mut imported =
        import_index(&export_index(&fixture, &key), &key, fixture.create_empty_state()).unwrap();
    let fixture = fixture.restart_with(|path| {
        for (source, target) in [("1", "0"), ("2", "1"), ("4", "2"), ("0", "4")] {
            std::fs::rename(path.with_extension(source), path.with_extension(target)).unwrap();
        }
        let open_file =
            |name| Arc::new(open_when_unlocked(&path.with_extension(name), log_bytes)) as Arc<dyn Device>;
        imported.restore_file_order(&["", "1", "2", "3", "4"].map(open_file));
        imported.into_state()
    });
    blocks.iter().for_each(|block| fixture.read_block(block).unwrap());
}

const OLD_FILE: FileState = FileState::Open { id: FileId(1), is_new: false };
const NEW_FILE: FileState = FileState::Open { id: FileId(2), is_new: true };

/// Imports a checkpoint without ids of three files, of which the later two have `file_states`, and then opens the closed ones.
/// Checks that every drive is healthy and every record verifies. Returns whether each old file has kept all of its blocks.
fn upgrade_with_files(is_swapped: bool, file_states: [FileState; 2]) -> [bool; 3] {
    let config = create_config(8, 8 * BLOCK_BYTES);
    let (key, log_bytes) = (RestartKey([1; 32].into()), config.drives[0].count_bytes());
    let fixture = Fixture::new(Config { drives: config.drives.repeat(3), ..config });
    let blocks = fixture.store_blocks(0..36);
    let find_drive = |block: &Block| fixture.tier.lock().probe(block.name(), Default::default()).unwrap();
    let old_indexes = Vec::from_iter(blocks.iter().map(|block| find_drive(block).drive_index));
    let mut state = fixture.create_empty_state();
    (1..).zip(file_states).for_each(|(index, file_state)| state.set_file_state(index, file_state));
    let mut imported = import_index(&export_index(&fixture, &key), &key, state).unwrap();
    let fixture = fixture.restart_with(|path| {
        for (source, target) in [("1", "0"), ("2", "1"), ("0", "2")].into_iter().filter(|_| is_swapped) {
            std::fs::rename(path.with_extension(source), path.with_extension(target)).unwrap();
        }
        for (name, _) in ["1", "2"].into_iter().zip(file_states).filter(|&(_, state)| state == NEW_FILE) {
            std::fs::remove_file(path.with_extension(name)).unwrap();
        }
        let open_file =
            |name| Arc::new(open_when_unlocked(&path.with_extension(name), log_bytes)) as Arc<dyn Device>;
        imported.restore_file_order(&["", "1", "2"].map(open_file));
        let mut state = imported.into_state();
        for (index, _) in (1..).zip(file_states).filter(|&(_, state)| state == FileState::Closed) {
            state.set_file_state(index, OLD_FILE);
        }
        state
    });
    let mut has_kept_blocks = [true; 3];
    for (block, old_index) in blocks.iter().zip(old_indexes) {
        match fixture.has_record(block) {
            true => fixture.read_block(block).unwrap(),
            false => has_kept_blocks[old_index] = false,
        }
    }
    assert!((0..3).all(|index| fixture.tier.lock().get_drive_health(index) == DriveHealth::Healthy));
    has_kept_blocks
}

#[test]
fn checkpoint_without_file_ids_keeps_the_blocks_of_a_late_file() {
    for is_swapped in [false, true] {
        for file_states in [[FileState::Closed, OLD_FILE], [OLD_FILE, FileState::Closed]] {
            assert_eq!(
                upgrade_with_files(is_swapped, file_states),
                [true; 3],
                "{is_swapped} {file_states:?}"
            );
        }
    }
}

#[test]
fn checkpoint_without_file_ids_loses_only_the_blocks_of_a_replaced_file() {
    for is_swapped in [false, true] {
        assert_eq!(upgrade_with_files(is_swapped, [NEW_FILE, OLD_FILE]), [true, is_swapped, !is_swapped]);
        assert_eq!(upgrade_with_files(is_swapped, [OLD_FILE, NEW_FILE]), [true, !is_swapped, is_swapped]);
    }
}

/// Only a read at each late opening could tell their order.
#[test]
#[should_panic(expected = "the late files have lost their blocks")]
fn checkpoint_without_file_ids_keeps_the_blocks_of_two_late_files_of_one_size() {
    let has_kept_blocks = upgrade_with_files(true, [FileState::Closed; 2]);
    assert!(has_kept_blocks == [true; 3], "the late files have lost their blocks");
}
