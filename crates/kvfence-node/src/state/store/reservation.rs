//! A block that is being written. Only [`Reservation::try_commit`] turns it into a [`CommittedBlock`].

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::block_metadata::BlockMetadata;
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::eviction::{BlockId, EvictionLimit, PutContext, UseKind};
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitId, CommitOutcome, Refusal};
use kvfence_core::popularity::Popularity;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_net::copy::copy_and_hash;
use parking_lot::Mutex;

use super::age::AgeOrigin;
use super::block::CommittedBlock;
use super::block_store::{BlockStore, State};
use super::claims::{Abortable, Progress, StorePosition};
use super::index::{Insertion, VictimRule};
use super::partition::Partition;
use super::replica_table::ReplicaSource;
use super::ring_view::TargetCheck;
use crate::arena::{Allocation, Evacuation, Extent};

/// Where the bytes of a reservation come from.
#[derive(Clone, Copy)]
pub(super) enum BlockSource {
    Writer(PutContext),
    Node(BlockMetadata),
    /// A moved block that passes through memory to this node's disk, and so may evict any block.
    NodeToDisk(BlockMetadata),
    Replica(ReplicaSource),
}

/// How a claim counts towards its tenant's quota.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClaimStage {
    Deferred,
    Charged,
    Committed,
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
    pub(super) source: BlockSource,
    pub(super) stage: ClaimStage,
}

impl ClaimGuard {
    pub(super) fn get_victim_rule(&self) -> VictimRule {
        match self.source {
            BlockSource::Writer(context) => VictimRule::Limited(EvictionLimit::Put(PutContext {
                version: self.partition.version,
                ..context
            })),
            BlockSource::Node(metadata) | BlockSource::Replica(ReplicaSource { metadata, .. }) => {
                VictimRule::Limited(EvictionLimit::Move(metadata.history))
            }
            BlockSource::NodeToDisk(_) => VictimRule::WrittenFirst,
        }
    }

    /// Returns `None` unless the block is part of a store call with known positions.
    pub(super) fn find_store_position(&self) -> Option<StorePosition> {
        let BlockSource::Writer(PutContext { store_id, position, .. }) = self.source else { return None };
        Some(StorePosition { store_id: store_id?, position })
    }
}

impl Drop for ClaimGuard {
    fn drop(&mut self) {
        if self.stage != ClaimStage::Committed {
            let mut state = self.store.state.lock();
            state.claims.remove(self.id, &self.progress);
            if self.stage == ClaimStage::Deferred {
                state.index.set_deferred(&self.partition, false);
            }
            state.index.remove_reservation(&self.partition);
        }
    }
}

/// The memory and the claim of a put. Dropping it aborts the put.
pub(super) struct OpenPut {
    /// `None` until the first byte, if the tenant has a quota, and for good if the key was committed before that byte.
    // Fields drop in this order, so the memory is free before the store stops counting it.
    pub(super) memory: Option<Allocation>,
    pub(super) claim: ClaimGuard,
    pub(super) written_bytes: usize,
}

/// Holds an [`OpenPut`] until its commit or abort, and then the reason for refusing its commit. A write holds the lock
/// while it copies, so an abort by another thread takes the memory only between writes.
pub(super) type PutSlot = Mutex<Result<OpenPut, Refusal>>;

/// Takes the put out of `slot`, and leaves `refusal` there.
fn take_put(slot: &mut Result<OpenPut, Refusal>, refusal: Refusal) -> Result<OpenPut, Refusal> {
    slot.as_ref().map_err(|&earlier_refusal| earlier_refusal)?;
    std::mem::replace(slot, Err(refusal))
}

impl Abortable for PutSlot {
    fn abort(&self, refusal: Refusal) {
        let mut slot = self.lock();
        drop(take_put(&mut slot, refusal));
    }

    fn erase_stale_bytes(&self) {
        if let Ok(OpenPut { memory: Some(memory), written_bytes, .. }) = &mut *self.lock() {
            memory.erase_stale_bytes(*written_bytes);
        }
    }

    fn try_move_extent(&self, evacuation: &mut Evacuation, extent: Extent, id: BlockId) -> bool {
        match self.try_lock().as_deref_mut() {
            Some(Ok(OpenPut { memory: Some(memory), .. })) => evacuation.move_extent(memory, extent, id),
            _ => false,
        }
    }
}

/// A block that is being written. Dropping it aborts the put. If the store aborts the put first,
/// later writes are discarded and the commit is refused.
pub struct Reservation {
    pub(super) slot: Arc<PutSlot>,
    progress: Arc<Progress>,
    epoch: Epoch,
    byte_count: usize,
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
        age_origin: AgeOrigin,
        granted_at: Timestamp,
    ) -> Self {
        let (progress, epoch) = (put.claim.progress.clone(), put.claim.store.epoch());
        let (byte_count, hasher) =
            (put.claim.partition.namespace.block_bytes, Some(BlockHasher::new(&put.claim.key)));
        *slot.lock() = Ok(put);
        Self { slot, progress, epoch, byte_count, granted_at, age_origin, hasher }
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
        if self.count_missing_bytes() == self.byte_count && !bytes.is_empty() {
            self.allocate_deferred_memory();
        }
        let Some(hasher) = &mut self.hasher else { return };
        match &mut *self.slot.lock() {
            Ok(OpenPut { memory: Some(memory), written_bytes, .. }) => {
                memory.write_with(*written_bytes, bytes, |destination, source| {
                    copy_and_hash(destination, source, hasher)
                });
                *written_bytes += bytes.len();
            }
            // Discarded bytes count too, so that `count_missing_bytes` reaches 0 after an abort.
            _ => hasher.update(bytes),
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

    /// Like [`Self::try_commit`], for callers that need only the outcome.
    pub fn commit(self, checksum: Checksum, now: Timestamp) -> CommitOutcome {
        self.try_commit(checksum, now).err().unwrap_or(CommitOutcome::Committed)
    }

    /// Makes the block readable if it is complete, matches `checksum` and is the key's first commit.
    /// The caller checks the lease first. The error is never [`CommitOutcome::Committed`].
    pub fn try_commit(self, checksum: Checksum, now: Timestamp) -> Result<Commit, CommitOutcome> {
        // An abort waits for the commit, so that the claim is gone when it returns.
        let mut slot = self.slot.lock();
        let (mut claim, mut memory) = match take_put(&mut slot, Refusal::UnknownReservation) {
            Ok(put) => (put.claim, put.memory),
            Err(refusal) => return Err(CommitOutcome::Refused(refusal)),
        };
        match self.hasher.filter(|hasher| hasher.byte_count() == self.byte_count) {
            None => Err(CommitOutcome::Refused(Refusal::LengthMismatch)),
            Some(hasher) if hasher.finish() != checksum => {
                Err(CommitOutcome::Refused(Refusal::ChecksumMismatch))
            }
            Some(_) => {
                memory.iter_mut().for_each(Allocation::finish_writing);
                let store = claim.store.clone();
                store.publish(&mut claim, (memory, checksum), self.age_origin, now)
            }
        }
    }
}

impl BlockStore {
    /// Enters a verified block into the index, if its writer still holds a claim and is the first.
    fn publish(
        &self,
        claim: &mut ClaimGuard,
        (memory, checksum): (Option<Allocation>, Checksum),
        age_origin: AgeOrigin,
        now: Timestamp,
    ) -> Result<Commit, CommitOutcome> {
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
            let Some(check) = check else { return Err(CommitOutcome::Refused(Refusal::UnknownReservation)) };
            state.confirm_duplicate(name.id, check, &claim.source, is_valid.then_some(age_origin));
            return Err(CommitOutcome::AlreadyPresent);
        }
        let Some(first_child) = first_child.filter(|_| is_valid) else {
            return Err(CommitOutcome::Refused(Refusal::UnknownReservation));
        };
        let Some(memory) = memory else { return Err(CommitOutcome::Refused(Refusal::UnknownReservation)) };
        let (metadata, insertion) = match claim.source {
            BlockSource::Writer(context) => (
                BlockMetadata::default(),
                Insertion::Put(PutContext { reserved_at: Some(claim.reserved_at), ..context }),
            ),
            BlockSource::Node(metadata) | BlockSource::NodeToDisk(metadata) => {
                (metadata, Insertion::Move(metadata.history))
            }
            BlockSource::Replica(ReplicaSource { metadata, .. }) => {
                (metadata, Insertion::Replica(metadata.history))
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
        let commit = block.describe_commit(name.max_age, now);
        let displaced = state.index.insert(claim.id, block, insertion);
        if !matches!(claim.source, BlockSource::Replica(source) if state.keep_replica(claim.id, claim.check, source))
        {
            state.record_acceptance(claim.id, claim.check);
        }
        claim.stage = ClaimStage::Committed;
        drop((state, displaced));
        Ok(commit)
    }
}

impl State {
    /// Records a put or a move of the block with `id`, which is present. Its caller relies on this copy from now on, so
    /// the copy must have a placement of which the node is a target. The placement of a move always wins, or two nodes could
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
        } else if let BlockSource::Node(metadata) = source {
            self.index.merge_uses(id, metadata);
        }
        let is_kept = !matches!(source, BlockSource::Node(_) | BlockSource::NodeToDisk(_))
            && (held_placement == check.placement() || self.ring_view.is_target(held_placement));
        if !is_kept {
            self.index.set_placement(id, check.placement());
            self.record_acceptance(id, check);
        } else if let &BlockSource::Replica(source) = source
            && held_placement == check.placement()
        {
            self.keep_replica(id, check, source);
        }
        age_origin.inspect(|&origin| self.index.raise_age(id, origin));
    }
}
