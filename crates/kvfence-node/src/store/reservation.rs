//! A block that is being written. Only [`Reservation::commit`] turns it into a [`CommittedBlock`].

use std::sync::Arc;

use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::eviction::{BlockId, PutContext, UseKind};
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{CommitId, CommitOutcome, Refusal};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_net::copy::copy_and_hash;
use parking_lot::Mutex;

use super::block::CommittedBlock;
use super::block_store::BlockStore;
use super::claims::{Abortable, Progress};
use super::partition::Partition;
use crate::arena::Allocation;

/// A writer's entry in the store's claim table, which is removed on drop.
pub(super) struct ClaimGuard {
    pub(super) store: Arc<BlockStore>,
    pub(super) id: BlockId,
    pub(super) key: BlockKey,
    pub(super) partition: Arc<Partition>,
    pub(super) progress: Arc<Progress>,
    /// The eviction policy's time.
    pub(super) reserved_at: u64,
    pub(super) is_committed: bool,
}

impl Drop for ClaimGuard {
    fn drop(&mut self) {
        if !self.is_committed {
            let mut state = self.store.state.lock();
            state.claims.remove(self.id, &self.progress);
            state.index.remove_reservation(&self.partition);
        }
    }
}

/// The memory and the claim of a put. Dropping it aborts the put.
pub(super) struct OpenPut {
    // Fields drop in this order, so the memory is free before the store stops counting it.
    pub(super) memory: Allocation,
    pub(super) claim: ClaimGuard,
}

/// Holds an [`OpenPut`] until its commit or abort. A write holds the lock while it copies, so an
/// abort by another thread takes the memory only between writes.
pub(super) type PutSlot = Mutex<Option<OpenPut>>;

impl Abortable for PutSlot {
    fn abort(&self) {
        let put = self.lock().take();
        drop(put);
    }
}

/// A block that is being written. Dropping it aborts the put. If the store aborts the put first,
/// later writes are discarded and the commit is refused.
pub struct Reservation {
    slot: Arc<PutSlot>,
    progress: Arc<Progress>,
    epoch: Epoch,
    byte_count: usize,
    context: PutContext,
    /// `None` after more bytes arrived than the block has.
    hasher: Option<BlockHasher>,
}

impl Reservation {
    pub(super) fn new(slot: Arc<PutSlot>, put: OpenPut, context: PutContext) -> Self {
        let (progress, epoch) = (put.claim.progress.clone(), put.claim.store.epoch());
        let (byte_count, hasher) = (put.memory.byte_count(), Some(BlockHasher::new(&put.claim.key)));
        *slot.lock() = Some(put);
        Self { slot, progress, epoch, byte_count, context, hasher }
    }

    /// The epoch that granted this reservation.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The block's size.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the number of bytes that the block still takes.
    pub fn count_missing_bytes(&self) -> usize {
        self.hasher.as_ref().map_or(0, |hasher| self.byte_count - hasher.byte_count())
    }

    /// Appends the next piece of the block.
    pub fn write(&mut self, bytes: &[u8]) {
        self.hasher.take_if(|hasher| hasher.byte_count() + bytes.len() > self.byte_count);
        let Some(hasher) = &mut self.hasher else { return };
        match &mut *self.slot.lock() {
            Some(put) => put.memory.write_with(hasher.byte_count(), bytes, |destination, source| {
                copy_and_hash(destination, source, hasher)
            }),
            // Discarded bytes count too, so that `count_missing_bytes` reaches 0 after an abort.
            None => hasher.update(bytes),
        }
    }

    /// Records that the writer was active at `now`.
    pub fn record_progress(&self, now: Timestamp) {
        self.progress.record(now);
    }

    /// The last time at which the writer was active.
    pub fn get_progress_time(&self) -> Timestamp {
        self.progress.get_time()
    }

    /// Makes the block readable if it is complete, matches `checksum` and is the key's first commit.
    /// The caller checks the lease first.
    pub fn commit(self, checksum: Checksum, now: Timestamp) -> CommitOutcome {
        let Some(OpenPut { mut memory, mut claim }) = self.slot.lock().take() else {
            return CommitOutcome::Refused(Refusal::UnknownReservation);
        };
        match self.hasher.filter(|hasher| hasher.byte_count() == self.byte_count) {
            None => CommitOutcome::Refused(Refusal::LengthMismatch),
            Some(hasher) if hasher.finish() != checksum => CommitOutcome::Refused(Refusal::ChecksumMismatch),
            Some(_) => {
                memory.finish_writing();
                claim.store.clone().publish(&mut claim, (memory, checksum), self.context, now)
            }
        }
    }
}

impl BlockStore {
    /// Enters a verified block into the index, if its writer still holds a claim and is the first.
    fn publish(
        &self,
        claim: &mut ClaimGuard,
        (memory, checksum): (Allocation, Checksum),
        context: PutContext,
        now: Timestamp,
    ) -> CommitOutcome {
        let name = self.create_name(&claim.partition.namespace, &claim.key);
        let mut state = self.state.lock();
        let first_child = state.claims.remove(name.id, &claim.progress);
        if state.find_block(&name, now).is_some() {
            state.index.record_use(name.id, UseKind::DuplicatePut);
            return CommitOutcome::AlreadyPresent;
        }
        let Some(first_child) = first_child.filter(|_| !claim.partition.is_purged()) else {
            return CommitOutcome::Refused(Refusal::UnknownReservation);
        };
        let commit_id = CommitId(state.index.issue_serial());
        let block = CommittedBlock::new(
            claim.partition.clone(),
            claim.key,
            memory,
            checksum,
            commit_id,
            first_child,
            now,
        );
        let displaced = state.index.insert(
            claim.id,
            block,
            PutContext { reserved_at: Some(claim.reserved_at), ..context },
        );
        claim.is_committed = true;
        drop((state, displaced));
        CommitOutcome::Committed
    }
}
