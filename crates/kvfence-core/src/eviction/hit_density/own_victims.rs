//! A store call that has to evict its own blocks keeps the leading ones, in whichever order they were committed.

use std::ops::Range;

use super::{BlockId, Entry, HitDensityPolicy, PutContext, saturate_position};

impl<V> HitDensityPolicy<V> {
    /// Returns `victim`, unless the store call of `context` has inserted it. Then it returns that call's deepest block
    /// near the fronts of the given queues, if that is deeper than the new block.
    pub(super) fn replace_own_victim(
        &self,
        victim: BlockId,
        context: PutContext,
        family: usize,
        queue_indexes: Range<usize>,
    ) -> Option<BlockId> {
        let store = context.store_id.and_then(|store_id| self.open_stores.get(store_id));
        // Until their first use, a call's blocks have the time of its start.
        let is_own = |entry: &Entry| {
            entry.last_use_kind.is_none() && store.is_some_and(|store| entry.last_used_at == store.started_at)
        };
        if !self.queues.get(victim).is_some_and(|(_, (entry, _))| is_own(entry)) {
            return Some(victim);
        }
        let own_blocks = queue_indexes.flat_map(|queue_index| {
            self.queues.iterate_front(family, queue_index).take_while(|(_, entry)| is_own(entry))
        });
        let (position, id) = own_blocks.map(|(id, entry)| (entry.position, id)).max()?;
        (position > saturate_position(context.position)).then_some(id)
    }
}
