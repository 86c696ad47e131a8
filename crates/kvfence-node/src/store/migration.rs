//! Lists, reads and removes the blocks that move to another node, and reserves those that arrive.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::block_metadata::BlockMetadata;
use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::Refusal;
use kvfence_core::time::Timestamp;
use parking_lot::MutexGuard;

use super::age::AgeOrigin;
use super::block::{BlockHandle, CommittedBlock};
use super::block_store::{BlockName, BlockStore, State};
use super::claims::abort_put;
use super::put::NotReserved;
use super::reservation::{BlockSource, Reservation};

/// The most blocks listed in one hold of the lock.
pub(super) const MAX_LISTED_PER_LOCK: usize = 512;
const MAX_RECENT_COMMIT_COUNT: usize = 1 << 14;

impl State {
    /// Returns the origin of the key's copy, even an expired one, if the maintenance has yet to report its age after a
    /// change of the maximum age.
    fn find_unreported_origin(&self, name: &BlockName) -> Option<AgeOrigin> {
        let block = self.index.get(name.id).filter(|block| {
            block.key == *name.key
                && !block.partition.is_purged()
                && self.index.has_other_max_age(block.partition.id, name.max_age)
        });
        block.map(|block| block.age_origin.load())
    }

    pub(super) fn record_commit(&mut self, id: BlockId, block: &CommittedBlock) {
        if self.recent_commits.len() < MAX_RECENT_COMMIT_COUNT {
            let CommittedBlock { placement_hash, commit_id, .. } = *block;
            self.recent_commits.push(BlockHandle { placement_hash, id, commit_id });
        }
    }
}

impl BlockStore {
    /// Returns the blocks whose placement hash `is_selected`, most valuable first. It misses only blocks that are
    /// committed during the call. `is_selected` runs outside the lock.
    pub fn list_blocks(&self, mut is_selected: impl FnMut(u64) -> bool) -> Vec<BlockHandle> {
        let slot_count = self.state.lock().index.get_policy().count_slots();
        let mut blocks = Vec::new();
        for start in (0..slot_count).step_by(MAX_LISTED_PER_LOCK).rev() {
            let state = self.state.lock();
            let slots = state.index.get_policy().list_slots(start..start + MAX_LISTED_PER_LOCK);
            let batch: Vec<_> = slots
                .filter(|(_, _, _, block)| !block.partition.is_purged())
                .map(|(id, rank, position, block)| {
                    let CommittedBlock { placement_hash, commit_id, .. } = **block;
                    ((Reverse(rank), position), BlockHandle { placement_hash, id, commit_id })
                })
                .collect();
            MutexGuard::unlock_fair(state);
            blocks.extend(batch.into_iter().filter(|(_, handle)| is_selected(handle.placement_hash)));
        }
        // A removal during the scan can move a block into the slots that are still to come.
        blocks.sort_unstable_by_key(|(_, handle)| handle.commit_id.0);
        blocks.dedup_by_key(|(_, handle)| handle.commit_id);
        blocks.sort_by_key(|&(order, _)| order);
        blocks.into_iter().map(|(_, handle)| handle).collect()
    }

    /// Returns the commits since the last call, up to a limit.
    pub fn take_recent_commits(&self) -> Vec<BlockHandle> {
        std::mem::take(&mut self.state.lock().recent_commits)
    }

    /// Aborts the open puts and refuses all later ones. The committed blocks stay readable.
    pub fn refuse_puts(&self, now: Timestamp) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let claims = std::mem::take(&mut state.claims);
        drop(state);
        claims.list_slots(Duration::ZERO, now).into_iter().for_each(abort_put);
    }

    /// Returns the block, pinned, and its metadata at `now`, if that commit is still readable. It records no use.
    pub fn export_block(
        &self,
        handle: BlockHandle,
        now: Timestamp,
    ) -> Option<(Arc<CommittedBlock>, BlockMetadata)> {
        let state = self.state.lock();
        let block = state.index.get(handle.id).filter(|block| block.commit_id == handle.commit_id)?;
        state.find_block(&self.create_name(block.namespace(), &block.key), now)?;
        let metadata = BlockMetadata {
            placement_hash: block.placement_hash,
            age: block.age_origin.load().compute_age(now),
            popularity: block.popularity.load().compute_value(now),
            first_child: block.first_child.load().to_moved(),
            history: state.index.get_policy().get_history(handle.id)?,
        };
        Some((block.clone(), metadata))
    }

    /// Records whether the owner of the commit of `handle` has confirmed a copy. A purge does not count it then.
    pub fn set_moved(&self, handle: BlockHandle, is_moved: bool) {
        let mut state = self.state.lock();
        if state.index.get(handle.id).is_some_and(|block| block.commit_id == handle.commit_id) {
            state.index.set_moved(handle.id, is_moved);
        }
    }

    /// Removes the commit of `handle`, and returns whether it was still there.
    pub fn remove_block(&self, handle: BlockHandle) -> bool {
        let mut state = self.state.lock();
        let is_current = state.index.get(handle.id).is_some_and(|block| block.commit_id == handle.commit_id);
        let block = is_current.then(|| state.index.remove(handle.id));
        drop((state, block));
        is_current
    }

    /// Reserves a block of the validated `namespace` that another node has exported with `metadata`, no earlier
    /// than `exported_after` on this node's clock. It is refused if it would evict a more valuable block, or
    /// has expired. A copy that is present or being written keeps the higher age of the two.
    pub fn reserve_moved(
        self: &Arc<Self>,
        (namespace, key): (&Namespace, &BlockKey),
        metadata: BlockMetadata,
        exported_after: Timestamp,
        now: Timestamp,
    ) -> Result<Reservation, NotReserved> {
        let name = self.create_name(namespace, key);
        let age_origin = AgeOrigin::new(metadata.age, exported_after);
        if age_origin.is_expired(name.max_age, now) {
            return Err(NotReserved::Refused(Refusal::UnknownReservation));
        }
        let unreported_origin = self.state.lock().find_unreported_origin(&name);
        let result = self.reserve_block(&name, BlockSource::Node { metadata, age_origin }, now);
        let namespace_hash = self.context.compute_hash(namespace);
        let mut state = self.state.lock();
        // A later report finds the reservation's claim.
        let age_origin = state.reported_ages.find_inherited_origin((name.id, namespace_hash), age_origin);
        state.raise_age(&name, unreported_origin.into_iter().fold(age_origin, Ord::min));
        drop(state);
        result
    }
}
