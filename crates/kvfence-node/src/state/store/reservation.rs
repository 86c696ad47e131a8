//! A block that is being written. Only [`Reservation::commit`] turns it into a [`CommittedBlock`].

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::block_metadata::BlockMetadata;
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::eviction::{BlockId, PutContext, UseHistory, UseKind};
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{CommitId, CommitOutcome, Refusal};
use kvfence_core::popularity::Popularity;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_net::copy::copy_and_hash;
use parking_lot::Mutex;

use super::age::AgeOrigin;
use super::block::CommittedBlock;
use super::block_store::{BlockStore, State};
use super::claims::{Abortable, Progress};
use super::index::Insertion;
use super::partition::Partition;
use super::ring_view::TargetCheck;
use crate::arena::Allocation;

/// Where the bytes of a reservation come from.
#[derive(Clone, Copy)]
pub(super) enum BlockSource {
    Writer(PutContext),
    Node(BlockMetadata),
    /// A moved block that passes through memory to this node's disk, and so may evict any block.
    NodeToDisk(BlockMetadata),
}

impl BlockSource {
    /// Returns the history of a moved block, which evicts no block that is more valuable.
    pub(super) fn get_history(&self) -> Option<UseHistory> {
        match self {
            Self::Writer(_) | Self::NodeToDisk(_) => None,
            Self::Node(metadata) => Some(metadata.history),
        }
    }
}

/// A writer's entry in the store's claim table, which is removed on drop.
pub(super) struct ClaimGuard {
    pub(super) store: Arc<BlockStore>,
    pub(super) id: BlockId,
    pub(super) key: BlockKey,
    pub(super) partition: Arc<Partition>,
    pub(super) progress: Arc<Progress>,
    pub(super) check: TargetCheck,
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
    pub(super) written_bytes: usize,
}

/// Holds an [`OpenPut`] until its commit or abort. A write holds the lock while it copies, so an
/// abort by another thread takes the memory only between writes.
pub(super) type PutSlot = Mutex<Option<OpenPut>>;

impl Abortable for PutSlot {
    fn abort(&self) {
        let put = self.lock().take();
        drop(put);
    }

    fn erase_stale_bytes(&self) {
        if let Some(put) = &mut *self.lock() {
            put.memory.erase_stale_bytes(put.written_bytes);
        }
    }
}

/// A block that is being written. Dropping it aborts the put. If the store aborts the put first,
/// later writes are discarded and the commit is refused.
pub struct Reservation {
    slot: Arc<PutSlot>,
    progress: Arc<Progress>,
    epoch: Epoch,
    byte_count: usize,
    source: BlockSource,
    granted_at: Timestamp,
    /// The age of a new block begins at the grant at the latest, so that it is no younger than a copy which is
    /// committed on another node during the upload.
    age_origin: AgeOrigin,
    /// `None` after more bytes arrived than the block has.
    hasher: Option<BlockHasher>,
}

impl Reservation {
    pub(super) fn new(
        slot: Arc<PutSlot>,
        put: OpenPut,
        source: BlockSource,
        age_origin: AgeOrigin,
        granted_at: Timestamp,
    ) -> Self {
        let (progress, epoch) = (put.claim.progress.clone(), put.claim.store.epoch());
        let (byte_count, hasher) = (put.memory.byte_count(), Some(BlockHasher::new(&put.claim.key)));
        *slot.lock() = Some(put);
        Self { slot, progress, epoch, byte_count, source, granted_at, age_origin, hasher }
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
            Some(put) => {
                put.memory.write_with(put.written_bytes, bytes, |destination, source| {
                    copy_and_hash(destination, source, hasher)
                });
                put.written_bytes += bytes.len();
            }
            // Discarded bytes count too, so that `count_missing_bytes` reaches 0 after an abort.
            None => hasher.update(bytes),
        }
    }

    /// The time of the grant.
    pub(super) fn granted_at(&self) -> Timestamp {
        self.granted_at
    }

    /// Makes the block at least `age` old at its grant.
    pub fn raise_age(&mut self, age: Duration) {
        self.age_origin = self.age_origin.min(AgeOrigin::new(age, self.granted_at));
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
        let Some(OpenPut { mut memory, mut claim, .. }) = self.slot.lock().take() else {
            return CommitOutcome::Refused(Refusal::UnknownReservation);
        };
        match self.hasher.filter(|hasher| hasher.byte_count() == self.byte_count) {
            None => CommitOutcome::Refused(Refusal::LengthMismatch),
            Some(hasher) if hasher.finish() != checksum => CommitOutcome::Refused(Refusal::ChecksumMismatch),
            Some(_) => {
                memory.finish_writing();
                let store = claim.store.clone();
                store.publish(&mut claim, (memory, checksum), (&self.source, self.age_origin), now)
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
        (source, age_origin): (&BlockSource, AgeOrigin),
        now: Timestamp,
    ) -> CommitOutcome {
        let name = self.create_name(&claim.partition.namespace, &claim.key);
        let mut state = self.state.lock();
        state.index.advance_timestamp(now);
        let first_child = state.claims.remove(name.id, &claim.progress);
        let is_valid = !claim.partition.is_purged() && !age_origin.is_expired(name.max_age, now);
        if state.find_block(&name, now).is_some() {
            // A handover waits only for a writer that still has its claim.
            let check = if first_child.is_some() {
                Some(claim.check)
            } else {
                state.ring_view.renew_check(claim.check)
            };
            let Some(check) = check else { return CommitOutcome::Refused(Refusal::UnknownReservation) };
            state.confirm_duplicate(name.id, check, source, is_valid.then_some(age_origin));
            return CommitOutcome::AlreadyPresent;
        }
        let Some(first_child) = first_child.filter(|_| is_valid) else {
            return CommitOutcome::Refused(Refusal::UnknownReservation);
        };
        let (metadata, insertion) = match *source {
            BlockSource::Writer(context) => (
                BlockMetadata::default(),
                Insertion::Put(PutContext { reserved_at: Some(claim.reserved_at), ..context }),
            ),
            BlockSource::Node(metadata) | BlockSource::NodeToDisk(metadata) => {
                (metadata, Insertion::Move(metadata.history))
            }
        };
        let block = CommittedBlock {
            partition: claim.partition.clone(),
            key: claim.key,
            memory,
            commit_id: CommitId(state.index.issue_serial()),
            checksum,
            placement: claim.check.placement().into(),
            first_child: metadata.first_child.or(first_child).into(),
            popularity: Popularity::from_value(metadata.popularity, now).into(),
            age_origin: age_origin.into(),
        };
        let displaced = state.index.insert(claim.id, block, insertion);
        state.record_acceptance(claim.id, claim.check);
        claim.is_committed = true;
        drop((state, displaced));
        CommitOutcome::Committed
    }
}

impl State {
    /// Records a put or a move of the block with `id`, which is present. Its caller relies on this copy from now on, so
    /// the copy must have a placement of which the node is a target. An offered placement always wins, or two nodes could
    /// each hold a receipt from the other.
    pub(super) fn confirm_duplicate(
        &mut self,
        id: BlockId,
        check: TargetCheck,
        source: &BlockSource,
        age_origin: Option<AgeOrigin>,
    ) {
        // The disk tier evicts without the store's lock.
        let Some(held_placement) = self.index.get_placement(id) else { return };
        let is_writer = matches!(source, BlockSource::Writer(_));
        if is_writer {
            self.index.record_use(id, UseKind::DuplicatePut);
        }
        let is_kept =
            is_writer && (held_placement == check.placement() || self.ring_view.is_target(held_placement));
        if !is_kept {
            self.index.set_placement(id, check.placement());
            self.record_acceptance(id, check);
        }
        age_origin.inspect(|&origin| self.index.raise_age(id, origin));
    }
}
