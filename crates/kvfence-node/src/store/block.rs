//! A committed block.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::first_child::FirstChild;
use kvfence_core::keys::BlockKey;
use kvfence_core::membership::subtract_drift_margin;
use kvfence_core::message::{Commit, CommitId};
use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use parking_lot::Mutex;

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
        partition: Arc<Partition>,
        key: BlockKey,
        memory: Allocation,
        checksum: Checksum,
        commit_id: CommitId,
        first_child: FirstChild,
        now: Timestamp,
    ) -> Self {
        Self {
            partition,
            key,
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
