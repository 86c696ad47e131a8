//! The scan of the store after a ring change, which finds the blocks for each member.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use kvfence_core::placement::Placement;
use kvfence_core::ring::Ring;

use crate::store::{BlockHandle, BlockStore};

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub(super) handle: BlockHandle,
    /// Whether the local copy is removed once the owner has the block.
    pub(super) is_removable: bool,
}

/// The queues for a new ring. It is filled outside the lock.
pub(super) struct Plan {
    pub(super) ring: Arc<Ring>,
    pub(super) own_index: usize,
    pub(super) placement: Placement,
    /// For each member, its new queue, or `None` if it keeps its queue.
    pub(super) queues: Vec<Option<VecDeque<Entry>>>,
    pub(super) previous_placement: Placement,
    /// The indexes in the previous ring of the members that have begun to drain, or left without a drain.
    pub(super) lost_indexes: Vec<usize>,
    /// For each member that keeps its queue, this node's copies of the lost members' blocks that it now owns.
    pub(super) inherited_entries: Vec<Vec<Entry>>,
    /// The indexes of the members whose blocks this node's drain also copies to their substitutes.
    pub(super) suspected_indexes: Vec<usize>,
}

/// Returns the index of the member that clients ask for `hash` while they avoid those with `suspected_indexes`.
pub(super) fn find_substitute(
    ring: &Ring,
    placement: &Placement,
    suspected_indexes: &[usize],
    hash: u64,
) -> Option<usize> {
    placement
        .rank_members(hash)
        .find(|index| ring.members[*index].weight > 0 && !suspected_indexes.contains(index))
}

impl Plan {
    /// Queues the blocks of each run together, at the rank of its most valuable block. Returns the blocks that this
    /// node now owns in place of a lost member.
    pub(super) fn scan_store(&mut self, store: &BlockStore) -> Vec<BlockHandle> {
        if self.queues.iter().all(Option::is_none) && self.lost_indexes.is_empty() {
            return Vec::new();
        }
        let find_owner = |hash| self.placement.find_owner(hash).filter(|&index| index != self.own_index);
        let is_inherited = |hash| {
            !self.lost_indexes.is_empty()
                && self
                    .previous_placement
                    .find_owner(hash)
                    .is_some_and(|index| self.lost_indexes.contains(&index))
        };
        let mut handles = store.list_blocks(|hash| {
            find_owner(hash).is_some_and(|index| self.queues[index].is_some()) || is_inherited(hash)
        });
        let owned_handles =
            handles.extract_if(.., |handle| find_owner(handle.placement_hash).is_none()).collect();
        let mut run_ranks = HashMap::new();
        for (rank, handle) in handles.iter().enumerate() {
            run_ranks.entry(handle.placement_hash).or_insert(rank);
        }
        handles.sort_by_cached_key(|handle| run_ranks[&handle.placement_hash]);
        let mut suspected_handles = Vec::new();
        for handle in handles {
            let index = find_owner(handle.placement_hash).expect("a listed block has another owner");
            suspected_handles.extend(self.suspected_indexes.contains(&index).then_some(handle));
            match &mut self.queues[index] {
                Some(queue) => queue.push_back(Entry { handle, is_removable: true }),
                None => self.inherited_entries[index].push(Entry { handle, is_removable: false }),
            }
        }
        // These come last, so that a wrong suspicion delays no block that the substitute owns.
        for handle in suspected_handles {
            let index =
                find_substitute(&self.ring, &self.placement, &self.suspected_indexes, handle.placement_hash);
            if let Some(queue) = index.and_then(|index| self.queues[index].as_mut()) {
                queue.push_back(Entry { handle, is_removable: true });
            }
        }
        owned_handles
    }
}
