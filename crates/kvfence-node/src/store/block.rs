//! The two states of a block. Only [`Reservation::commit`] turns the first into the second.

use std::sync::Arc;

use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::message::{CommitOutcome, Refusal};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;

use super::claims::Progress;
use super::{BlockName, BlockStore};
use crate::arena::Allocation;

/// A complete, verified block. Its memory stays in place and unchanged while an `Arc` pins it.
pub struct CommittedBlock {
    pub(super) name: BlockName,
    pub(super) memory: Allocation,
    checksum: Checksum,
}

impl CommittedBlock {
    /// The writer's checksum.
    pub fn checksum(&self) -> Checksum {
        self.checksum
    }

    /// Whether the bytes still match the writer's checksum.
    pub(super) fn is_intact(&self) -> bool {
        let mut hasher = BlockHasher::new(&self.name.key);
        self.memory.iter_slices().for_each(|slice| hasher.update(slice));
        hasher.finish() == self.checksum
    }

    /// The block's bytes.
    pub fn memory(&self) -> &Allocation {
        &self.memory
    }
}

/// A writer's entry in the store's claim table, which is removed on drop.
pub(super) struct ClaimGuard {
    pub(super) store: Arc<BlockStore>,
    pub(super) name: BlockName,
    pub(super) progress: Arc<Progress>,
    pub(super) is_committed: bool,
}

impl Drop for ClaimGuard {
    fn drop(&mut self) {
        if !self.is_committed {
            self.store.release_claim(self);
        }
    }
}

/// A block that is being written. It owns its memory; dropping it aborts the put.
pub struct Reservation {
    // Fields drop in this order, so the memory is free before the store stops counting it.
    memory: Allocation,
    claim: ClaimGuard,
    position: Option<u32>,
    /// `None` after more bytes arrived than the block has.
    hasher: Option<BlockHasher>,
}

impl Reservation {
    pub(super) fn new(claim: ClaimGuard, memory: Allocation, position: Option<u32>) -> Self {
        Self { hasher: Some(BlockHasher::new(&claim.name.key)), memory, claim, position }
    }

    /// The epoch that granted this reservation.
    pub fn epoch(&self) -> Epoch {
        self.claim.store.epoch()
    }

    /// The block's size.
    pub fn byte_count(&self) -> usize {
        self.memory.byte_count()
    }

    /// Returns the number of bytes that the block still takes.
    pub fn count_missing_bytes(&self) -> usize {
        self.hasher.as_ref().map_or(0, |hasher| self.byte_count() - hasher.byte_count())
    }

    /// Appends the next piece of the block.
    pub fn write(&mut self, bytes: &[u8]) {
        self.hasher.take_if(|hasher| hasher.byte_count() + bytes.len() > self.memory.byte_count());
        if let Some(hasher) = &mut self.hasher {
            self.memory.write(hasher.byte_count(), bytes);
            hasher.update(bytes);
        }
    }

    /// Records that the writer was active at `now`.
    pub fn record_progress(&self, now: Timestamp) {
        self.claim.progress.record(now);
    }

    /// The last time at which the writer was active.
    pub fn get_progress_time(&self) -> Timestamp {
        self.claim.progress.get_time()
    }

    /// Makes the block readable if it is complete, matches `checksum` and is the key's first commit.
    /// The caller checks the lease first.
    pub fn commit(self, checksum: Checksum) -> CommitOutcome {
        let Self { memory, mut claim, position, hasher } = self;
        match hasher.filter(|hasher| hasher.byte_count() == memory.byte_count()) {
            None => CommitOutcome::Refused(Refusal::LengthMismatch),
            Some(hasher) if hasher.finish() != checksum => CommitOutcome::Refused(Refusal::ChecksumMismatch),
            Some(_) => {
                let block = CommittedBlock { name: claim.name.clone(), memory, checksum };
                claim.store.clone().publish(&mut claim, block, position)
            }
        }
    }
}
