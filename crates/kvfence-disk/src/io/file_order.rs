//! Finds the files of a checkpoint of release 0.4.0, which has no file ids, by reading one record of each.

use std::io::IoSliceMut;
use std::sync::{Arc, mpsc};

use zeroize::Zeroize;

use super::cipher::SealedRecord;
use super::device::Device;
use super::memory::SecretMemory;
use crate::layout::{SECTOR_BYTES, compute_record_bytes};
use crate::state::{DiskState, RecordSnapshot, STALL_TIMEOUT};

/// Gives the records of each drive to the one that has their file now. The first file has not moved, because the checkpoint
/// is beside it. Records whose file remains uncertain beside a closed or new one are removed, because they would take a
/// healthy drive out of use.
pub(super) fn restore_file_order(state: &mut DiskState, devices: &[Arc<dyn Device>]) {
    let unmatched_indexes = match_files(state, devices);
    let layouts = &state.get_config().drives;
    let is_uncertain = |&index: &usize| {
        let mut others = unmatched_indexes.iter().copied().filter(|&other| other != index);
        others.any(|other| {
            layouts[other] == layouts[index]
                && (state.is_awaiting_file(index) || state.is_awaiting_file(other))
        })
    };
    let uncertain_indexes = Vec::from_iter(unmatched_indexes.iter().copied().filter(is_uncertain));
    state.discard_imported_records(&uncertain_indexes);
}

/// Moves records to the file in which they verify, and returns the drives that it has found none for. It considers only files
/// that have the size of another one, and stops at a read that stalls.
fn match_files(state: &mut DiskState, devices: &[Arc<dyn Device>]) -> Vec<usize> {
    let layouts = state.get_config().drives.clone();
    let mut unmatched_indexes = Vec::from_iter(1..devices.len());
    unmatched_indexes
        .retain(|&index| layouts[1..].iter().filter(|&&layout| layout == layouts[index]).count() > 1);
    for index in unmatched_indexes.clone() {
        // After a swap, the drive has the records of another one.
        while unmatched_indexes.contains(&index)
            && let Some((block_bytes, record)) = state.export_oldest_record(index)
        {
            let candidates = unmatched_indexes
                .iter()
                .copied()
                .filter(|&other| layouts[other] == layouts[index] && !state.is_awaiting_file(other));
            let mut results =
                candidates.map(|other| (other, verify_record(&devices[other], block_bytes, &record)));
            let file_index = match results.find(|&(_, result)| result != Some(false)) {
                Some((file_index, Some(_))) => file_index,
                Some((_, None)) => return unmatched_indexes,
                None => break,
            };
            unmatched_indexes.retain(|&other| other != file_index);
            if file_index != index {
                tracing::info!(
                    previous_index = index,
                    drive_index = file_index,
                    "a disk file has another index"
                );
                state.swap_records(index, file_index);
            }
        }
    }
    unmatched_indexes
}

/// Returns whether `device` has `record`, or `None` if that stays unknown. A read that hangs keeps no key.
fn verify_record(device: &Arc<dyn Device>, block_bytes: usize, record: &RecordSnapshot) -> Option<bool> {
    let (device, offset, (sender, receiver)) = (device.clone(), record.offset, mpsc::channel());
    let mut buffer = SecretMemory::map_locked(compute_record_bytes(block_bytes)).ok()?;
    let read_record = move || {
        let result = device.read_at(&mut [IoSliceMut::new(&mut buffer)], offset);
        _ = sender.send(result.is_ok_and(|byte_count| byte_count == buffer.len()).then_some(buffer));
    };
    std::thread::Builder::new().name("disk-verify".into()).spawn(read_record).ok()?;
    let Some(mut buffer) = receiver.recv_timeout(STALL_TIMEOUT).ok()? else { return Some(false) };
    let (body, trailer) = buffer.split_at_mut(block_bytes.next_multiple_of(SECTOR_BYTES));
    let sealed = SealedRecord { slices: &mut [body], trailer, block_bytes };
    let checksum = sealed.open(&record.secret, &record.key, &mut []);
    (*buffer).zeroize();
    Some(checksum == Some(record.info.checksum))
}
