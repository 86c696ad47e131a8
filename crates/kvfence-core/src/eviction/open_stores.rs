//! The recent store calls. The runs of one call arrive separately, and in any order.

use std::collections::HashMap;

use super::BlockId;

/// A call is remembered until this many other calls have inserted a block after its last one.
const MAX_GENERATION_LENGTH: usize = 256;

/// What a store call has inserted so far.
#[derive(Clone, Copy, Debug)]
pub(super) struct OpenStore {
    /// The policy's time at the reservation of the first inserted block.
    pub started_at: u64,
    /// The policy's time at the last insertion.
    pub last_inserted_at: u64,
    /// The position and the id of the deepest block.
    pub deepest_block: (u16, BlockId),
}

/// The current and the previous generation of calls, by store id.
#[derive(Debug, Default)]
pub(super) struct OpenStores([HashMap<u64, OpenStore>; 2]);

impl OpenStores {
    pub fn get(&self, store_id: u64) -> Option<OpenStore> {
        self.0.iter().find_map(|generation| generation.get(&store_id)).copied()
    }

    /// Adds `insertion` to the call with `store_id`, and returns the call's previous state. A later store of
    /// the same chain has the same id, so a call ends after `max_idle_time` without an insertion.
    pub fn record_insertion(
        &mut self,
        store_id: u64,
        insertion: OpenStore,
        max_idle_time: u64,
    ) -> Option<OpenStore> {
        let previous = self
            .get(store_id)
            .filter(|store| insertion.last_inserted_at.wrapping_sub(store.last_inserted_at) <= max_idle_time);
        if self.0[0].len() == MAX_GENERATION_LENGTH {
            self.0.swap(0, 1);
            self.0[0].clear();
        }
        let store = previous.unwrap_or(insertion);
        let deepest_block = store.deepest_block.max(insertion.deepest_block);
        self.0[0].insert(store_id, OpenStore { deepest_block, started_at: store.started_at, ..insertion });
        previous
    }
}
