//! A block that is being written. Only [`Reservation::commit`] turns it into a [`CommittedBlock`].

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::block_metadata::BlockMetadata;
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::eviction::{BlockId, PutContext, UseHistory, UseKind};
use kvfence_core::keys::BlockKey;
use kvfence_core::membership::subtract_drift_margin;
use kvfence_core::message::{CommitId, CommitOutcome, Refusal, StateOrigin};
use kvfence_core::popularity::Popularity;
use kvfence_core::ring::{Epoch, RingVersion};
use kvfence_core::time::Timestamp;
use kvfence_net::copy::copy_and_hash;
use parking_lot::Mutex;

use super::age::AgeOrigin;
use super::block::CommittedBlock;
use super::block_store::{BlockName, BlockStore, State};
use super::claims::{Abortable, Progress};
use super::index::Insertion;
use super::partition::Partition;
use crate::age_inquiries::LogPosition;
use crate::arena::Allocation;

/// Where the bytes of a reservation come from.
#[derive(Clone, Copy)]
pub(super) enum BlockSource {
    Writer {
        placement_hash: u64,
        context: PutContext,
    },
    /// `age_origin` is `metadata.age` on this node's clock.
    Node {
        metadata: BlockMetadata,
        age_origin: AgeOrigin,
    },
}

impl BlockSource {
    /// Returns the history of a moved block, which evicts no block that is more valuable.
    pub(super) fn get_history(&self) -> Option<UseHistory> {
        match self {
            Self::Writer { .. } => None,
            Self::Node { metadata, .. } => Some(metadata.history),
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
    /// The inquiry about the key's other copies, which the caller awaits before the commit.
    pub(crate) age_inquiry: Option<LogPosition>,
    slot: Arc<PutSlot>,
    progress: Arc<Progress>,
    epoch: Epoch,
    byte_count: usize,
    source: BlockSource,
    /// The age of a new block begins at the grant at the latest, so that it is no younger than a copy which is
    /// committed on another node during the upload.
    age_origin: AgeOrigin,
    /// `None` after more bytes arrived than the block has.
    hasher: Option<BlockHasher>,
}

impl Reservation {
    pub(super) fn new(slot: Arc<PutSlot>, put: OpenPut, source: BlockSource, now: Timestamp) -> Self {
        let (progress, epoch) = (put.claim.progress.clone(), put.claim.store.epoch());
        let (byte_count, hasher) = (put.memory.byte_count(), Some(BlockHasher::new(&put.claim.key)));
        *slot.lock() = Some(put);
        let age_origin = AgeOrigin::new(Duration::ZERO, now);
        Self { age_inquiry: None, slot, progress, epoch, byte_count, source, age_origin, hasher }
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

    /// Makes a writer's block at least `age` old at `time`.
    pub fn raise_age(&mut self, age: Duration, time: Timestamp) {
        self.age_origin = self.age_origin.min(AgeOrigin::new(age, time));
    }

    /// Whether a purge of the block's namespace may cover `state`. Other nodes can serve its blocks for `purge_delay`
    /// after it was recorded. A purge after `granted_at` refuses the commit by itself.
    pub fn may_be_purged(&self, state: &StateOrigin, purge_delay: Duration, granted_at: Timestamp) -> bool {
        self.slot.lock().as_ref().is_none_or(|OpenPut { claim, .. }| {
            claim.store.context.get_last_purge(&claim.partition.namespace).is_some_and(|purge| {
                let mixed_end = claim.store.context.find_mixed_purge_end(purge, purge_delay);
                let purge_delay = claim.store.context.select_purge_delay(purge, purge_delay);
                let completion = claim.store.context.find_purge_completion(purge);
                let ends =
                    mixed_end.into_iter().chain(completion.map(|completion| completion.time.max(purge.time)));
                let served_until = ends.fold(purge.time + purge_delay, Timestamp::min);
                let includes_purge = |&(age, version): &(Duration, RingVersion)| {
                    (age >= purge_delay
                        || completion.is_some_and(|completion| version.revision >= completion.revision))
                        && version.generation == self.epoch.generation
                        && version.revision >= purge.revision
                };
                state.age >= subtract_drift_margin(granted_at.duration_since(served_until))
                    && !state.ring_versions.iter().any(includes_purge)
            })
        })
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
        (source, write_origin): (&BlockSource, AgeOrigin),
        now: Timestamp,
    ) -> CommitOutcome {
        let name = self.create_name(&claim.partition.namespace, &claim.key);
        let mut state = self.state.lock();
        state.index.advance_timestamp(now);
        let key_state = state.claims.remove(name.id, &claim.progress);
        if state.find_block(&name, now).is_some() {
            state.record_duplicate(&name, source);
            return CommitOutcome::AlreadyPresent;
        }
        let Some(key_state) = key_state.filter(|_| !claim.partition.is_purged()) else {
            return CommitOutcome::Refused(Refusal::UnknownReservation);
        };
        let (metadata, age_origin, insertion) = match *source {
            BlockSource::Writer { .. } if write_origin.is_expired(name.max_age, now) => {
                return CommitOutcome::Refused(Refusal::UnknownReservation);
            }
            BlockSource::Writer { placement_hash, context } => (
                BlockMetadata { placement_hash, ..BlockMetadata::default() },
                write_origin,
                Insertion::Put(PutContext { reserved_at: Some(claim.reserved_at), ..context }),
            ),
            BlockSource::Node { metadata, age_origin } => {
                (metadata, age_origin, Insertion::Move(metadata.history))
            }
        };
        let block = CommittedBlock {
            partition: claim.partition.clone(),
            key: claim.key,
            memory,
            commit_id: CommitId(state.index.issue_serial()),
            checksum,
            placement_hash: metadata.placement_hash,
            first_child: metadata.first_child.or(key_state.first_child).into(),
            popularity: Popularity::from_value(metadata.popularity, now).into(),
            age_origin: key_state.inherited_origin.into_iter().fold(age_origin, Ord::min).into(),
        };
        state.record_commit(claim.id, &block);
        let displaced = state.index.insert(claim.id, block, insertion);
        claim.is_committed = true;
        drop((state, displaced));
        CommitOutcome::Committed
    }
}

impl State {
    /// Records a put or a move of a block that is present. A move is no use, but passes on its age.
    pub(super) fn record_duplicate(&mut self, name: &BlockName, source: &BlockSource) {
        match source {
            BlockSource::Writer { .. } => self.index.record_use(name.id, UseKind::DuplicatePut),
            BlockSource::Node { age_origin, .. } => self.raise_age(name, *age_origin),
        }
    }
}
