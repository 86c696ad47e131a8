//! Finds memory for a reservation, by eviction and compaction.

use std::sync::{Arc, Weak};

use kvfence_core::eviction::BlockId;

use super::block_store::{BlockStore, MAX_REMOVALS_PER_LOCK, State};
use super::index::VictimRule;
use crate::arena::{Allocation, PAGE_BYTES, compute_footprint};

/// One reservation evicts at most this many blocks whose memory readers still hold.
const MAX_PINNED_VICTIM_COUNT: usize = 32;
/// A reservation evicts this often beside other writers, which can take the memory that it released.
const CONCURRENT_ATTEMPT_COUNT: usize = 2;
/// The most rounds of eviction or compaction for one page.
const MAX_ATTEMPTS_PER_PAGE: usize = 256;
/// An allocation that finds nothing to evict waits this often for other threads to release victims.
const MAX_EMPTY_ATTEMPTS: usize = 4;

/// What one reservation may evict.
struct EvictionBudget {
    rule: VictimRule,
    /// The number of its victims whose memory readers still hold.
    pinned_count: usize,
}

impl BlockStore {
    /// Allocates a block's memory. If bytes are lacking it evicts, and if only whole pages are
    /// lacking it compacts, so that a change of the block size evicts no more than it needs.
    pub(super) fn allocate(&self, byte_count: usize, id: BlockId, rule: VictimRule) -> Option<Allocation> {
        let arena = &self.context.arena;
        let mut budget = EvictionBudget { rule, pinned_count: 0 };
        let shared_guard = self.allocation_lock.read();
        for attempt in 0..=CONCURRENT_ATTEMPT_COUNT {
            if let Some(memory) = arena.allocate(byte_count, id) {
                return Some(memory);
            } else if attempt < CONCURRENT_ATTEMPT_COUNT {
                self.evict_bytes(self.count_lacking_bytes(byte_count), &mut budget);
            }
        }
        drop(shared_guard);
        // The block keeps each page that it obtains, so smaller blocks cannot starve it.
        let mut memory = arena.allocate(0, id)?;
        while memory.byte_count() < byte_count {
            let piece_bytes = (byte_count - memory.byte_count()).min(PAGE_BYTES);
            memory.append(self.allocate_exclusively(piece_bytes, id, &mut budget)?);
        }
        Some(memory)
    }

    /// Allocates at most one page, while no other writer allocates.
    fn allocate_exclusively(
        &self,
        byte_count: usize,
        id: BlockId,
        budget: &mut EvictionBudget,
    ) -> Option<Allocation> {
        let _exclusive_guard = self.allocation_lock.write();
        let (arena, mut empty_count) = (&self.context.arena, 0);
        for _ in 0..MAX_ATTEMPTS_PER_PAGE {
            let lacking_bytes = self.count_lacking_bytes(byte_count);
            if let Some(memory) = arena.allocate(byte_count, id) {
                return Some(memory);
            }
            if lacking_bytes == 0 && self.compact_page() {
                self.context.counters.compacted_pages.inc();
            } else if self.evict_bytes(lacking_bytes.max(1), budget) == 0 {
                empty_count += 1;
                if empty_count == MAX_EMPTY_ATTEMPTS {
                    break;
                }
                arena.yield_to_releases();
            }
        }
        None
    }

    /// Frees one page by moving its extents, and returns whether it did. A page without open puts goes first, because their
    /// writers may keep them from moving.
    fn compact_page(&self) -> bool {
        let (arena, mut state) = (&self.context.arena, self.state.lock());
        let State { index, claims, .. } = &mut *state;
        let has_claim = |id| claims.iterate_slots(id).next().is_some();
        let compaction =
            index.compact_page(arena, |_| false).or_else(|| index.compact_page(arena, has_claim));
        let Some((mut evacuation, extents)) = compaction else { return false };
        let add_slots = |(extent, id)| (extent, id, Vec::from_iter(claims.iterate_slots(id)));
        let puts = Vec::from_iter(extents.into_iter().map(add_slots));
        // The last reference to a put takes this lock.
        drop(state);
        puts.into_iter().all(|(extent, id, slots)| {
            slots.iter().filter_map(Weak::upgrade).any(|put| put.try_move_extent(&mut evacuation, extent, id))
        })
    }

    fn count_lacking_bytes(&self, byte_count: usize) -> usize {
        compute_footprint(byte_count).saturating_sub(self.context.arena.free_bytes())
    }

    /// Evicts up to `lacking_bytes` in one hold of the lock, and returns the number of victims.
    fn evict_bytes(&self, mut lacking_bytes: usize, budget: &mut EvictionBudget) -> usize {
        // Declared before the lock guard, so dropped after it.
        let mut victims = Vec::new();
        let mut state = self.state.lock();
        while lacking_bytes > 0
            && victims.len() < MAX_REMOVALS_PER_LOCK
            && budget.pinned_count < MAX_PINNED_VICTIM_COUNT
            && let Some(victim) = state.index.evict(budget.rule)
        {
            match Arc::strong_count(&victim) {
                1 => lacking_bytes = lacking_bytes.saturating_sub(victim.partition.footprint),
                _ => budget.pinned_count += 1,
            }
            self.context.counters.capacity_evictions.inc_by((!victim.partition.is_purged()).into());
            victims.push(victim);
        }
        victims.len()
    }
}
