//! A set of doubly linked queues over one slab, with constant-time access by block id.

use std::collections::HashMap;

use super::BlockId;

const NO_SLOT: u32 = u32::MAX;

#[derive(Debug)]
struct Slot<T> {
    id: BlockId,
    previous: u32,
    next: u32,
    queue_index: u32,
    value: T,
}

/// Numbered queues of blocks. A block is in at most one queue.
#[derive(Debug)]
pub(super) struct Queues<T> {
    slot_indexes: HashMap<BlockId, u32>,
    /// Has no gaps, so that it can be sampled.
    slots: Vec<Slot<T>>,
    /// The front and back slot of each queue.
    ends: Vec<(u32, u32)>,
}

impl<T> Default for Queues<T> {
    fn default() -> Self {
        Self { slot_indexes: HashMap::new(), slots: Vec::new(), ends: Vec::new() }
    }
}

impl<T: Copy> Queues<T> {
    pub fn len(&self) -> usize {
        self.slot_indexes.len()
    }

    pub fn contains(&self, id: BlockId) -> bool {
        self.slot_indexes.contains_key(&id)
    }

    pub fn get_front(&self, queue_index: usize) -> Option<(BlockId, T)> {
        let slot = self.slots.get(self.ends.get(queue_index)?.0 as usize)?;
        Some((slot.id, slot.value))
    }

    /// Returns the queue index and the value of `id`.
    pub fn get(&self, id: BlockId) -> Option<(usize, T)> {
        let slot = &self.slots[*self.slot_indexes.get(&id)? as usize];
        Some((slot.queue_index as usize, slot.value))
    }

    /// Returns the value of one block. A uniform `draw` selects each block with equal probability.
    pub fn sample(&self, draw: u32) -> Option<T> {
        let slot_index = (u64::from(draw) * self.slots.len() as u64) >> 32;
        self.slots.get(slot_index as usize).map(|slot| slot.value)
    }

    /// Appends `id`, which must not be in any queue.
    pub fn push_back(&mut self, queue_index: usize, id: BlockId, value: T) {
        self.insert_before(queue_index, None, id, value);
    }

    /// Inserts `id`, which must not be in any queue, in front of `successor`. Appends it if
    /// `successor` is not in this queue.
    pub fn insert_before(&mut self, queue_index: usize, successor: Option<BlockId>, id: BlockId, value: T) {
        if self.ends.len() <= queue_index {
            self.ends.resize(queue_index + 1, (NO_SLOT, NO_SLOT));
        }
        let next = successor.and_then(|successor| self.slot_indexes.get(&successor).copied());
        let next = next.filter(|&next| self.slots[next as usize].queue_index as usize == queue_index);
        let previous = next.map_or(self.ends[queue_index].1, |next| self.slots[next as usize].previous);
        let slot_index = self.slots.len() as u32;
        let next = next.unwrap_or(NO_SLOT);
        self.slots.push(Slot { id, previous, next, queue_index: queue_index as u32, value });
        self.link_neighbors(slot_index, slot_index, slot_index);
        let replaced = self.slot_indexes.insert(id, slot_index);
        debug_assert!(replaced.is_none(), "block {id} is already in a queue");
    }

    /// Removes `id` and returns its queue index and value.
    pub fn remove(&mut self, id: BlockId) -> Option<(usize, T)> {
        let slot_index = self.slot_indexes.remove(&id)?;
        let Slot { previous, next, queue_index, value, .. } = self.slots[slot_index as usize];
        self.link_neighbors(slot_index, next, previous);
        self.slots.swap_remove(slot_index as usize);
        if let Some(moved) = self.slots.get(slot_index as usize) {
            self.slot_indexes.insert(moved.id, slot_index);
            self.link_neighbors(slot_index, slot_index, slot_index);
        }
        // A tenant that shrinks must give its metadata back.
        if self.slots.len() < self.slots.capacity() / 4 {
            self.slots.shrink_to(self.slots.len() * 2);
            self.slot_indexes.shrink_to(self.slots.len() * 2);
        }
        Some((queue_index as usize, value))
    }

    pub fn pop_front(&mut self, queue_index: usize) -> Option<(BlockId, T)> {
        let front = self.get_front(queue_index)?;
        self.remove(front.0);
        Some(front)
    }

    /// Points the predecessor of `slot_index` forward to `forward_target`, and its successor backward
    /// to `backward_target`. The queue's ends stand in for a missing neighbor.
    fn link_neighbors(&mut self, slot_index: u32, forward_target: u32, backward_target: u32) {
        let Slot { previous, next, queue_index, .. } = self.slots[slot_index as usize];
        let ends = &mut self.ends[queue_index as usize];
        match self.slots.get_mut(previous as usize) {
            Some(previous_slot) => previous_slot.next = forward_target,
            None => ends.0 = forward_target,
        }
        match self.slots.get_mut(next as usize) {
            Some(next_slot) => next_slot.previous = backward_target,
            None => ends.1 = backward_target,
        }
    }
}
