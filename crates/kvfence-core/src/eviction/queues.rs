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
#[derive(Debug, Default)]
pub(super) struct Queues<T> {
    slot_indexes: HashMap<BlockId, u32>,
    slots: Vec<Slot<T>>,
    free_slots: Vec<u32>,
    /// The front and back slot of each queue.
    ends: Vec<(u32, u32)>,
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

    /// Appends `id`, which must not be in any queue.
    pub fn push_back(&mut self, queue_index: usize, id: BlockId, value: T) {
        if self.ends.len() <= queue_index {
            self.ends.resize(queue_index + 1, (NO_SLOT, NO_SLOT));
        }
        let previous = self.ends[queue_index].1;
        let slot = Slot { id, previous, next: NO_SLOT, queue_index: queue_index as u32, value };
        let slot_index = self.free_slots.pop().unwrap_or(self.slots.len() as u32);
        match self.slots.get_mut(slot_index as usize) {
            Some(free_slot) => *free_slot = slot,
            None => self.slots.push(slot),
        }
        match self.slots.get_mut(previous as usize) {
            Some(previous_slot) => previous_slot.next = slot_index,
            None => self.ends[queue_index].0 = slot_index,
        }
        self.ends[queue_index].1 = slot_index;
        let replaced = self.slot_indexes.insert(id, slot_index);
        debug_assert!(replaced.is_none(), "block {id} is already in a queue");
    }

    /// Removes `id` and returns its queue index and value.
    pub fn remove(&mut self, id: BlockId) -> Option<(usize, T)> {
        let slot_index = self.slot_indexes.remove(&id)?;
        let Slot { previous, next, queue_index, value, .. } = self.slots[slot_index as usize];
        let ends = &mut self.ends[queue_index as usize];
        match self.slots.get_mut(previous as usize) {
            Some(previous_slot) => previous_slot.next = next,
            None => ends.0 = next,
        }
        match self.slots.get_mut(next as usize) {
            Some(next_slot) => next_slot.previous = previous,
            None => ends.1 = previous,
        }
        self.free_slots.push(slot_index);
        Some((queue_index as usize, value))
    }

    pub fn pop_front(&mut self, queue_index: usize) -> Option<(BlockId, T)> {
        let front = self.get_front(queue_index)?;
        self.remove(front.0);
        Some(front)
    }
}
