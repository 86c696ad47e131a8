//! The blocks that restores and stores pass to the cache's thread.

use std::sync::Arc;

use kvfence_core::message::Commit;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_net::copy::copy_streaming;

use crate::backlog::{Buffer, Candidate, Job};
use crate::directory::Directory;
use crate::record::Record;

/// A private copy of a block that is arriving. No method accesses a file. Dropping it aborts the admission.
pub struct Admission {
    directory: Arc<Directory>,
    /// `None` once the block is published.
    block: Option<(Candidate, Buffer)>,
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

    /// Returns the memory of the next `byte_count` bytes. More bytes than the block has abort the admission.
    fn advance(&mut self, byte_count: usize) -> Option<&mut [u8]> {
        let range = self.written_bytes..self.written_bytes.saturating_add(byte_count);
        self.written_bytes = range.end;
        self.block.as_mut()?.1.bytes.get_mut(range)
    }

    /// Appends `bytes`. More bytes than the block has abort the admission.
    pub fn write(&mut self, bytes: &[u8]) {
        if let Some(target) = self.advance(bytes.len()) {
            copy_streaming(target, bytes);
        }
    }

    /// Whether half of the process's buffers are in use, so that later blocks need this one to be published now.
    pub fn is_urgent(&self) -> bool {
        self.directory.is_inherited() || self.directory.backlog.is_half_full()
    }

    /// Has the cache's thread insert the block, if all of it was written. Call it only for an accepted hit.
    pub fn publish(mut self) {
        let is_complete = |(_, buffer): &mut (_, Buffer)| buffer.bytes.len() == self.written_bytes;
        if !self.directory.is_inherited()
            && let Some((candidate, buffer)) = self.block.take_if(is_complete)
        {
            self.directory.submit_job(Job::Insert(candidate, buffer));
        }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        if let Some((_, buffer)) = self.block.take().filter(|_| !self.directory.is_inherited()) {
            self.directory.backlog.release_buffer(buffer);
        }
    }
}

/// A private copy of a block that is being stored. It has no epoch and no commit id until its node confirms the commit.
pub struct StoredCopy(pub(crate) Admission);

impl StoredCopy {
    /// See [`Admission::write`].
    pub fn write(&mut self, bytes: &[u8]) {
        self.0.write(bytes);
    }

    /// Returns the admission of the block. Call it only if the node with `epoch` has made these bytes `commit`, in
    /// answer to a request that was sent at `sent_at`.
    pub fn confirm_commit(mut self, epoch: Epoch, commit: &Commit, sent_at: Timestamp) -> Admission {
        if let Some((Candidate { record, .. }, _)) = &mut self.0.block {
            let (label, popularity) = (record.label.replace_epoch(&epoch), record.popularity);
            *record =
                Record { label, commit_id: commit.id.0, popularity, ..record.apply_answer(commit, sent_at) };
        }
        self.0
    }
}
