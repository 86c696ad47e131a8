//! A committed block.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::eviction::BlockId;
use kvfence_core::first_child::FirstChild;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::membership::subtract_drift_margin;
use kvfence_core::message::{Commit, CommitId};
use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use kvfence_disk::state::ListedBlock;

use super::age::AgeOrigin;
use super::partition::Partition;
use crate::arena::Allocation;

/// The block that a request names, with its tenant's maximum age.
pub(super) struct BlockName<'a> {
    pub(super) id: BlockId,
    pub(super) namespace: &'a Namespace,
    pub(super) key: &'a BlockKey,
    pub(super) max_age: Option<Duration>,
}

/// Names one commit of one store, with one placement. It does not pin the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BlockHandle {
    pub(super) id: BlockId,
    pub(crate) commit_id: CommitId,
    pub(crate) placement: Placement,
}

impl From<ListedBlock<'_>> for BlockHandle {
    fn from(block: ListedBlock) -> Self {
        Self { id: block.id, commit_id: block.info.commit_id, placement: block.info.placement }
    }
}

/// Returns what a client learns about a copy, in memory or on a drive.
pub(super) fn create_commit(
    (id, checksum, age_origin): (CommitId, Checksum, AgeOrigin),
    popularity: u32,
    max_age: Option<Duration>,
    now: Timestamp,
) -> Commit {
    let remaining_age = max_age.map(|max_age| age_origin.compute_remaining_age(max_age, now));
    Commit { id, checksum, popularity, remaining_age: remaining_age.map(subtract_drift_margin) }
}

/// A complete, verified block. Its memory stays in place and unchanged while an `Arc` pins it.
pub struct CommittedBlock {
    pub(super) partition: Arc<Partition>,
    pub(super) key: BlockKey,
    pub(super) memory: Allocation,
    pub(super) commit_id: CommitId,
    pub(super) checksum: Checksum,
    // These fields change only under the store's lock. A mutex would add 16 bytes to each block.
    pub(super) placement: AtomicCell<Placement>,
    pub(super) first_child: AtomicCell<FirstChild>,
    pub(super) popularity: AtomicCell<Popularity>,
    /// Only the index changes it, because it orders the blocks by it.
    pub(super) age_origin: AtomicCell<AgeOrigin>,
}

impl CommittedBlock {
    /// The block's namespace.
    pub fn namespace(&self) -> &Namespace {
        &self.partition.namespace
    }

    /// The block's key.
    pub fn key(&self) -> &BlockKey {
        &self.key
    }

    /// The writer's checksum.
    pub fn checksum(&self) -> Checksum {
        self.checksum
    }

    /// Adds `byte_count` to the payload that the block's tenant has been sent.
    pub fn record_sent(&self, byte_count: usize) {
        self.partition.tenant_sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub(super) fn create_handle(&self, id: BlockId) -> BlockHandle {
        BlockHandle { id, commit_id: self.commit_id, placement: self.placement.load() }
    }

    pub(super) fn record_restore(&self, now: Timestamp) {
        let mut popularity = self.popularity.load();
        popularity.record_use(now);
        self.popularity.store(popularity);
    }

    pub(super) fn is_expired(&self, max_age: Option<Duration>, now: Timestamp) -> bool {
        self.age_origin.load().is_expired(max_age, now)
    }

    pub(super) fn describe_commit(&self, max_age: Option<Duration>, now: Timestamp) -> Commit {
        let popularity = self.popularity.load().compute_value(now);
        create_commit((self.commit_id, self.checksum, self.age_origin.load()), popularity, max_age, now)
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
