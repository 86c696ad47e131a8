//! A new block evicts no earlier block of its store call, without which it would be of no use. So a call that
//! exceeds the memory or a quota keeps its leading blocks, in whichever order they were committed.

use std::ops::Range;

use super::{BY_TENANT, BlockId, Entry, HitDensityPolicy, PutContext, Ranking, saturate_position};

impl Entry {
    /// Until their first use, a call's blocks have the time of its start.
    fn is_from_store(&self, started_at: Option<u64>) -> bool {
        self.last_use_kind.is_none() && started_at == Some(self.last_used_at)
    }
}

impl<V> HitDensityPolicy<V> {
    /// Whether the store call of `context` has inserted the block with `id`, which has had no use since.
    pub fn is_from_store(&self, id: BlockId, context: PutContext) -> bool {
        self.queues.get(id).is_some_and(|(_, (entry, _))| entry.is_from_store(self.find_store_start(context)))
    }

    fn find_store_start(&self, context: PutContext) -> Option<u64> {
        Some(self.open_stores.get(context.store_id?)?.started_at)
    }

    /// Returns `victim`, unless the store call of `context` has inserted it. Then it returns the least
    /// valuable other block near the fronts of the given queues, or else that call's deepest block, if that is deeper than
    /// the new block.
    pub(super) fn replace_own_victim(
        &self,
        victim: BlockId,
        context: PutContext,
        (family, queue_indexes): (usize, Range<usize>),
        ranking: &Ranking,
    ) -> Option<BlockId> {
        let (started_at, position) = (self.find_store_start(context), saturate_position(context.position));
        let store_age = started_at.map_or(0, |time| self.compute_age(time));
        let (_, (entry, _)) = self.queues.get(victim)?;
        if !entry.is_from_store(started_at) {
            return Some(victim);
        }
        // Concurrent calls would put holes into each other's chains.
        let is_spared = |entry: &Entry| {
            entry.last_use_kind.is_none() && self.compute_age(entry.last_used_at) <= store_age
        };
        let queues = queue_indexes.map(|queue_index| self.queues.iterate_front(family, queue_index));
        let other_blocks =
            queues.clone().filter_map(|mut blocks| blocks.find(|(_, entry)| !is_spared(entry)));
        // A call may take all of its tenant's quota, but of the node's memory only what the ranking gives it.
        if family == BY_TENANT
            && let Some((id, _)) = other_blocks.min_by_key(|(_, entry)| ranking.compute_rank(entry))
        {
            return Some(id);
        }
        let own_blocks = queues.flatten().filter(|(_, entry)| entry.is_from_store(started_at));
        let (deepest_position, id) = own_blocks.map(|(id, entry)| (entry.position, id)).max()?;
        (deepest_position > position).then_some(id)
    }
}
