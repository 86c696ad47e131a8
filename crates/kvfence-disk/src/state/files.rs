//! Matches the drives' files with those of a checkpoint.
//!
//! A drive that is closed at the import gets the records of a file that no other drive has. Like those of any failed drive,
//! they are purged and expire, but are not read. They stay only if that file opens within the restart timeout.

use kvfence_core::time::Timestamp;

use super::disk_state::DiskState;
use super::file_state::{AwaitedFile, FileId, FileState};
use super::listing::LogSnapshot;
use super::log::Log;

impl DiskState {
    /// Returns the value of the last [`Self::set_file_state`].
    pub fn get_file_state(&self, drive_index: usize) -> FileState {
        self.drives[drive_index].monitor.file_state
    }

    /// Records the state of a drive's file. An open file stays open.
    pub fn set_file_state(&mut self, drive_index: usize, file_state: FileState) {
        self.correct_awaiting_drive(drive_index, file_state);
        let drive = &mut self.drives[drive_index];
        if let (Some(AwaitedFile::Expected { id, block_count, .. }), Some(opened_id)) =
            (drive.monitor.awaited_file, file_state.get_id())
        {
            let is_expected = file_state == FileState::Open { id: id.unwrap_or(opened_id), is_new: false };
            drive.monitor.awaited_file = (!is_expected).then_some(AwaitedFile::Missing);
            self.late_record_count += if is_expected { block_count } else { 0 };
        }
        drive.monitor.set_file_state(file_state);
    }

    /// Moves the records of a file that opens at `drive_index` there, if the import has given them to another closed drive.
    fn correct_awaiting_drive(&mut self, drive_index: usize, file_state: FileState) {
        let (FileState::Closed, FileState::Open { id, is_new: false }) =
            (self.get_file_state(drive_index), file_state)
        else {
            return;
        };
        let is_awaiting = |index: usize| {
            self.drives[index].monitor.get_awaited_id() == Some(id)
                && self.config.drives[index] == self.config.drives[drive_index]
        };
        if !is_awaiting(drive_index)
            && let Some(other_index) = (0..self.drives.len()).find(|&index| is_awaiting(index))
        {
            self.swap_records(drive_index, other_index);
            let [left, right] =
                self.drives.get_disjoint_mut([drive_index, other_index]).expect("the drives differ");
            std::mem::swap(&mut left.monitor.awaited_file, &mut right.monitor.awaited_file);
        }
    }

    /// Whether a drive has imported records that may not be those of its file, because that is closed or new.
    pub(crate) fn is_awaiting_file(&self, drive_index: usize) -> bool {
        self.drives[drive_index].monitor.awaited_file.is_some()
    }

    /// Removes the records of `drive_indexes`, and those that new files have imported, directly after an import.
    pub(crate) fn discard_imported_records(&mut self, drive_indexes: &[usize]) {
        for &index in drive_indexes {
            self.drives[index].monitor.awaited_file = Some(AwaitedFile::Missing);
        }
        // Like the records that an import leaves out, these do not count as lost copies.
        let lost_copy_count = self.lost_copy_count;
        while self.remove_record_of_missing_file() {}
        self.lost_copy_count = lost_copy_count;
    }

    /// Returns the number of imported records whose files have opened since the last call.
    pub fn take_late_record_count(&mut self) -> u64 {
        std::mem::take(&mut self.late_record_count)
    }

    /// Counts the unpurged entries. It visits each one, and leaves those whose file has not opened to
    /// [`Self::take_late_record_count`].
    pub fn count_imported_blocks(&mut self) -> u64 {
        let mut counts = vec![0; self.drives.len()];
        for slot in (0..self.index.count_slots() as u32).filter(|&slot| self.index.is_slot_live(slot)) {
            counts[usize::from(self.index.get(slot).drive_index)] += 1;
        }
        let mut total_count = 0;
        for (drive, count) in self.drives.iter_mut().zip(counts) {
            match &mut drive.monitor.awaited_file {
                Some(AwaitedFile::Expected { block_count, .. }) => *block_count = count,
                Some(AwaitedFile::Missing) => {}
                None => total_count += count,
            }
        }
        total_count
    }

    /// Ends the wait for a file after the restart timeout, so that a dead drive does not delay every later join and drain.
    pub(super) fn expire_awaited_files(&mut self, now: Timestamp) {
        for awaited_file in self.drives.iter_mut().filter_map(|drive| drive.monitor.awaited_file.as_mut()) {
            if let AwaitedFile::Expected { deadline, .. } = awaited_file
                && now >= *deadline.get_or_insert(now + self.config.restart_timeout)
            {
                *awaited_file = AwaitedFile::Missing;
            }
        }
    }

    /// Removes one record of a missing file, or empties its drive's log after the last. Returns `false` if no file is missing.
    pub(super) fn remove_record_of_missing_file(&mut self) -> bool {
        let mut drives = self.drives.iter_mut();
        let Some(drive) =
            drives.find(|drive| matches!(drive.monitor.awaited_file, Some(AwaitedFile::Missing)))
        else {
            return false;
        };
        match drive.log.find_oldest_record() {
            Some(slot) => {
                self.record_loss(slot);
                self.remove_entry(slot);
            }
            None => (drive.log, drive.monitor.awaited_file) = (Log::new(drive.log.layout, &[]), None),
        }
        true
    }

    /// Exchanges the records of two drives with the same layout that have had no I/O since the import. It visits each entry.
    pub(crate) fn swap_records(&mut self, left_index: usize, right_index: usize) {
        let [left, right] =
            self.drives.get_disjoint_mut([left_index, right_index]).expect("the drives differ");
        std::mem::swap(&mut left.log, &mut right.log);
        for slot in 0..self.index.count_slots() as u32 {
            match self.index.has_record(slot).then(|| &mut self.index.get_mut(slot).drive_index) {
                Some(index) if usize::from(*index) == left_index => *index = right_index as u8,
                Some(index) if usize::from(*index) == right_index => *index = left_index as u8,
                _ => {}
            }
        }
    }

    /// Takes the file states of `other`, which has the same configuration.
    pub fn copy_file_states(&mut self, other: &Self) {
        (0..self.drives.len()).for_each(|index| self.set_file_state(index, other.get_file_state(index)));
    }

    /// Returns the id of the file that has each drive's records. No later import matches those of a missing file.
    pub(crate) fn list_file_ids(&self) -> Vec<Option<FileId>> {
        let monitors = self.drives.iter().map(|drive| &drive.monitor);
        monitors
            .map(|monitor| match monitor.awaited_file {
                Some(_) => monitor.get_awaited_id(),
                None => monitor.file_state.get_id(),
            })
            .collect()
    }

    /// Returns the index that each drive of a checkpoint has now, unless its file is closed, replaced or resized.
    /// Without `saved_ids`, the drives must have kept their number and order.
    pub(crate) fn match_drives(
        &self,
        logs: &[LogSnapshot],
        saved_ids: &[Option<FileId>],
    ) -> Vec<Option<usize>> {
        let has_ids = saved_ids.iter().any(Option::is_some);
        let is_match = |saved_index: usize, index: usize| match self.get_file_state(index) {
            _ if logs[saved_index].layout != self.config.drives[index] => false,
            FileState::Closed | FileState::Open { is_new: true, .. } => false,
            FileState::Open { id, .. } if has_ids => saved_ids.get(saved_index) == Some(&Some(id)),
            _ => saved_index == index && logs.len() == self.drives.len(),
        };
        let mut indexes = Vec::new();
        for saved_index in 0..logs.len() {
            // Copies of one file share an id.
            let mut unmatched = (0..self.drives.len()).filter(|&index| !indexes.contains(&Some(index)));
            let index = unmatched.find(|&index| is_match(saved_index, index));
            indexes.push(index);
        }
        indexes
    }

    /// Gives each file of a checkpoint that `indexes` has not matched to a closed drive of its size, if possible at its old index.
    /// Without `saved_ids`, a closed or new file after the first gets the records at its index, which may be another file's.
    pub(crate) fn assign_closed_drives(
        &mut self,
        logs: &[LogSnapshot],
        saved_ids: &[Option<FileId>],
        indexes: &mut [Option<usize>],
    ) {
        if saved_ids.iter().all(Option::is_none) && logs.len() == self.drives.len() {
            for (index, drive) in self.drives.iter_mut().enumerate().skip(1) {
                if indexes[index].is_none() && drive.log.layout == logs[index].layout {
                    indexes[index] = Some(index);
                    drive.monitor.awaited_file = Some(match drive.monitor.file_state {
                        FileState::Closed => {
                            AwaitedFile::Expected { id: None, deadline: None, block_count: 0 }
                        }
                        _ => AwaitedFile::Missing,
                    });
                }
            }
        }
        for is_same_index in [true, false] {
            for (saved_index, ((log, saved_id), assigned_index)) in
                logs.iter().zip(saved_ids).zip(&mut *indexes).enumerate()
            {
                let (&Some(id), None) = (saved_id, *assigned_index) else { continue };
                *assigned_index = self.drives.iter().enumerate().position(|(index, drive)| {
                    (index == saved_index) == is_same_index
                        && drive.log.layout == log.layout
                        && drive.monitor.file_state == FileState::Closed
                        && drive.monitor.awaited_file.is_none()
                });
                if let Some(index) = *assigned_index {
                    self.drives[index].monitor.awaited_file =
                        Some(AwaitedFile::Expected { id: Some(id), deadline: None, block_count: 0 });
                }
            }
        }
    }
}
