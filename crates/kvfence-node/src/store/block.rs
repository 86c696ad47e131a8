//! The two states of a block. Only [`Reservation::commit`] turns the first into the second.

use std::sync::{Arc, Weak};
use std::time::Duration;

use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::eviction::{BlockId, PutContext};
use kvfence_core::first_child::FirstChild;
use kvfence_core::keys::BlockKey;
use kvfence_core::membership::subtract_drift_margin;
use kvfence_core::message::{Commit, CommitId, CommitOutcome, Refusal};
use kvfence_core::popularity::Popularity;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_net::copy::copy_and_hash;
use parking_lot::Mutex;

use super::BlockStore;
use super::claims::Progress;
use super::partition::Partition;
use crate::arena::Allocation;

/// A complete, verified block. Its memory stays in place and unchanged while an `Arc` pins it.
pub struct CommittedBlock {
    pub(super) partition: Arc<Partition>,
    pub(super) key: BlockKey,
    pub(super) memory: Allocation,
    pub(super) commit_id: CommitId,
    checksum: Checksum,
    /// Nanoseconds since [`Timestamp::ZERO`], which take half the size of a `Timestamp`.
    committed_at_nanoseconds: u64,
    /// Locked only under the store's lock.
    pub(super) mutable: Mutex<MutableFields>,
}

pub(super) struct MutableFields {
    pub(super) first_child: FirstChild,
    pub(super) popularity: Popularity,
}

impl CommittedBlock {
    pub(super) fn new(
        claim: &ClaimGuard,
        memory: Allocation,
        checksum: Checksum,
        commit_id: CommitId,
        first_child: FirstChild,
        now: Timestamp,
    ) -> Self {
        Self {
            partition: claim.partition.clone(),
            key: claim.key,
            memory,
            commit_id,
            checksum,
            committed_at_nanoseconds: now.duration_since(Timestamp::ZERO).as_nanos() as u64,
            mutable: Mutex::new(MutableFields { first_child, popularity: Popularity::default() }),
        }
    }

    /// The writer's checksum.
    pub fn checksum(&self) -> Checksum {
        self.checksum
    }

    fn compute_age(&self, now: Timestamp) -> Duration {
        now.duration_since(Timestamp::from_origin(Duration::from_nanos(self.committed_at_nanoseconds)))
    }

    /// The margin keeps a slow clock on this node from extending `max_age`.
    fn compute_remaining_age(&self, max_age: Duration, now: Timestamp) -> Duration {
        subtract_drift_margin(max_age).saturating_sub(self.compute_age(now))
    }

    pub(super) fn is_expired(&self, max_age: Option<Duration>, now: Timestamp) -> bool {
        max_age.is_some_and(|max_age| self.compute_remaining_age(max_age, now).is_zero())
    }

    pub(super) fn describe_commit(&self, max_age: Option<Duration>, now: Timestamp) -> Commit {
        let remaining_age = max_age.map(|max_age| self.compute_remaining_age(max_age, now));
        Commit {
            id: self.commit_id,
            checksum: self.checksum,
            popularity: self.mutable.lock().popularity.compute_value(now),
            remaining_age: remaining_age.map(subtract_drift_margin),
        }
    }

    /// Whether the bytes still match the writer's checksum.
    pub(super) fn is_intact(&self) -> bool {
        let mut hasher = BlockHasher::new(&self.key);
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
            self.store.release_claim(self);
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

/// Aborts the put in `slot`, if it is still open. The caller must not hold the store's lock.
pub(super) fn abort_put(slot: Weak<PutSlot>) {
    drop(slot.upgrade().and_then(|slot| slot.lock().take()));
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
