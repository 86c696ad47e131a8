//! A block that a restore passes to the cache's thread.

use std::sync::Arc;

use memmap2::MmapMut;

use crate::backlog::{Candidate, Job};
use crate::directory::Directory;

/// A private copy of a block that is arriving. No method accesses a file. Dropping it aborts the admission.
pub struct Admission {
    directory: Arc<Directory>,
    /// `None` once the block is published.
    block: Option<(Candidate, MmapMut)>,
    /// Exceeds the block's size after too many bytes.
    written_bytes: usize,
}

impl Admission {
    /// Returns `None` if `candidate` would get no slot, or the cache's thread has enough work.
    pub(crate) fn begin(directory: &Arc<Directory>, candidate: Candidate) -> Option<Self> {
        candidate.may_get_slot(directory).then_some(())?;
        let buffer = directory.backlog.acquire_buffer(&candidate)?;
        Some(Self { directory: directory.clone(), block: Some((candidate, buffer)), written_bytes: 0 })
    }

    /// Appends `bytes`. More bytes than the block has abort the admission.
    pub fn write(&mut self, bytes: &[u8]) {
        let range = self.written_bytes..self.written_bytes.saturating_add(bytes.len());
        self.written_bytes = range.end;
        if let Some(target) = self.block.as_mut().and_then(|(_, buffer)| buffer.get_mut(range)) {
            target.copy_from_slice(bytes);
        }
    }

    /// Has the cache's thread insert the block, if all of it was written. Call it only for an accepted hit.
    pub fn publish(mut self) {
        let is_complete = |(_, buffer): &mut (_, MmapMut)| buffer.len() == self.written_bytes;
        if !self.directory.is_inherited()
            && let Some((candidate, buffer)) = self.block.take_if(is_complete)
        {
            self.directory.submit_job(Job::Insert(candidate, buffer));
        }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        if let Some((candidate, buffer)) = self.block.take().filter(|_| !self.directory.is_inherited()) {
            self.directory.backlog.release_buffer(&candidate, buffer);
        }
    }
}
