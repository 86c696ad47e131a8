//! Lists blocks by value, and carries their use history from one node's policy to another's.

use std::ops::Range;

use super::{BY_VERSION, Entry, HitDensityPolicy, Rank, saturate_position};
use crate::eviction::{BlockId, UseHistory, UseKind, VersionId};

/// The resolution of a use count.
const STEPS_PER_USE: f32 = 256.0;

impl Entry {
    pub(super) fn from_history(history: UseHistory, size_bytes: u32, clock: u64) -> Self {
        Self {
            // The clock wraps, so an unlimited value could turn into a recent use.
            last_used_at: clock.wrapping_sub(history.idle_bytes.min(u64::MAX / 2)),
            size_bytes,
            position: saturate_position(history.position),
            use_count: history.use_count_steps as f32 / STEPS_PER_USE,
            last_use_kind: history.is_used.then_some(UseKind::DuplicatePut),
            is_moved: true,
        }
    }
}

impl<V> HitDensityPolicy<V> {
    /// The number of resident blocks, each of which has one of the leading slots.
    pub fn count_slots(&self) -> usize {
        self.queues.len()
    }

    /// Returns the id, the rank, the chain position and the value of the blocks in `slots`. Blocks move only to
    /// lower slots, so a scan from the last slot to the first sees each block that stays resident at least once.
    pub fn list_slots(&self, slots: Range<usize>) -> impl Iterator<Item = (BlockId, Rank, u32, &V)> {
        let ranking = self.create_ranking();
        let blocks = slots.map_while(|slot_index| self.queues.get_slot(slot_index));
        blocks
            .map(move |(id, (entry, value))| (id, ranking.compute_rank(entry), entry.position.into(), value))
    }

    /// Whether the resident block has its history from another node.
    pub fn is_moved(&self, id: BlockId) -> bool {
        self.queues.get(id).is_some_and(|(_, (entry, _))| entry.is_moved)
    }

    /// Returns the history of a resident block.
    pub fn get_history(&self, id: BlockId) -> Option<UseHistory> {
        self.queues.get(id).map(|(_, (entry, _))| UseHistory {
            position: entry.position.into(),
            idle_bytes: self.compute_age(entry.last_used_at),
            use_count_steps: (entry.use_count * STEPS_PER_USE).ceil() as u32,
            is_used: entry.last_use_kind.is_some(),
        })
    }

    /// Like [`Self::insert_block`], for a block that another policy has held. It is neither a use nor new
    /// data, so it does not advance the clock, and it is queued among the blocks of its idle time.
    pub fn insert_moved_block(
        &mut self,
        id: BlockId,
        value: V,
        size_bytes: u64,
        version: VersionId,
        history: UseHistory,
    ) {
        if self.queues.get(id).is_some() {
            return;
        }
        let resident_bytes = self.resident_bytes + size_bytes;
        self.model.record_insertion(size_bytes, resident_bytes, || resident_bytes);
        self.insert_with_history(id, value, size_bytes, version, history);
    }

    /// Gives a resident block of `version` the later use and the higher use count of its own and another copy's `history`.
    pub fn merge_history(&mut self, id: BlockId, version: VersionId, history: UseHistory) {
        let Some(own) = self.get_history(id).filter(|_| history.is_used) else { return };
        let merged = UseHistory {
            position: own.position,
            idle_bytes: own.idle_bytes.min(history.idle_bytes),
            use_count_steps: own.use_count_steps.max(history.use_count_steps),
            is_used: true,
        };
        if merged != own {
            let size_bytes = self.queues.get(id).map_or(0, |(_, (entry, _))| entry.size_bytes.into());
            let value = self.remove_block(id).expect("the block is resident");
            self.insert_with_history(id, value, size_bytes, version, merged);
        }
    }

    fn insert_with_history(
        &mut self,
        id: BlockId,
        value: V,
        size_bytes: u64,
        version: VersionId,
        history: UseHistory,
    ) {
        self.ghosts.remove(id);
        self.resident_bytes += size_bytes;
        let entry_bytes = size_bytes.try_into().expect("a block has less than 4 GiB");
        let entry = Entry::from_history(history, entry_bytes, self.clock);
        let version_index = self.versions.assign_index(version);
        let queues = entry.find_queues(version_index, self.tenants.add_block(version.tenant, size_bytes));
        let age = self.compute_age(entry.last_used_at);
        let successors = std::array::from_fn(|family| {
            let compute_age = |entry: &Entry| self.compute_age(entry.last_used_at);
            self.queues.find_successor((family, queues[family]), age, compute_age)
        });
        if successors[BY_VERSION].is_none() {
            self.versions.record_use_time(version_index, entry.last_used_at);
        }
        self.queues.insert(id, (entry, value), queues, successors);
    }
}
