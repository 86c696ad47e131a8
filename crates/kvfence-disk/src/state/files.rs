//! Matches the drives' files with those of a checkpoint.

use super::disk_state::DiskState;
use super::file_state::{FileId, FileState};
use super::listing::LogSnapshot;

impl DiskState {
    /// Returns the value of the last [`Self::set_file_state`].
    pub fn get_file_state(&self, drive_index: usize) -> FileState {
        self.drives[drive_index].monitor.file_state
    }

    /// Records the state of a drive's file. An open file stays open.
    pub fn set_file_state(&mut self, drive_index: usize, file_state: FileState) {
        self.drives[drive_index].monitor.set_file_state(file_state);
    }

    /// Takes the file states of `other`, which has the same configuration.
    pub fn copy_file_states(&mut self, other: &Self) {
        (0..self.drives.len()).for_each(|index| self.set_file_state(index, other.get_file_state(index)));
    }

    pub(crate) fn list_file_ids(&self) -> Vec<Option<FileId>> {
        self.drives.iter().map(|drive| drive.monitor.file_state.get_id()).collect()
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
}
