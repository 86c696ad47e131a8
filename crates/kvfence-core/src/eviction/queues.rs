//! Doubly linked queues over one slab, with constant-time access by block id.

use hashbrown::HashTable;

use super::{BlockId, SHARD_COUNT, mix_id};

const NO_SLOT: u32 = u32::MAX;
/// [`Queues::find_successor`] samples this many blocks, and then follows at most this many links.
const SEARCH_LENGTH: usize = 128;

#[derive(Clone, Copy, Debug)]
struct Link {
    previous: u32,
    next: u32,
    queue_index: u32,
}

/// A tuple of `entry` and `value` would be padded separately from `links`, which takes 8 more bytes.
#[derive(Debug)]
struct Slot<E, V, const N: usize> {
    id: BlockId,
    links: [Link; N],
    entry: E,
    value: V,
}

impl<E, V, const N: usize> Slot<E, V, N> {
    fn get_content(&self) -> (&E, &V) {
        (&self.entry, &self.value)
    }

    fn get_queue_indexes(&self) -> [usize; N] {
        self.links.map(|link| link.queue_index as usize)
    }
}

/// Uses bits of the hash that [`HashTable`] does not.
fn find_shard(id: BlockId) -> usize {
    (mix_id(id) >> 32) as usize % SHARD_COUNT
}

/// `N` families of numbered queues. A block is in one queue of each family, and has the policy's `E` and the caller's `V`.
#[derive(Debug)]
pub(super) struct Queues<E, V, const N: usize> {
    slot_indexes: Vec<HashTable<u32>>,
    /// Has no gaps, so that it can be sampled.
    slots: Vec<Slot<E, V, N>>,
    /// The front and back slot of each queue.
    ends: [Vec<(u32, u32)>; N],
}

impl<E, V, const N: usize> Default for Queues<E, V, N> {
    fn default() -> Self {
        Self {
            slot_indexes: vec![HashTable::new(); SHARD_COUNT],
            slots: Vec::new(),
            ends: std::array::from_fn(|_| Vec::new()),
        }
    }
}

impl<E, V, const N: usize> Queues<E, V, N> {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn get_front(&self, family: usize, queue_index: usize) -> Option<(BlockId, (&E, &V))> {
        let slot = self.slots.get(self.ends[family].get(queue_index)?.0 as usize)?;
        Some((slot.id, slot.get_content()))
    }

    /// Returns at most [`SEARCH_LENGTH`] blocks from the front of a queue.
    pub fn iterate_front(&self, family: usize, queue_index: usize) -> impl Iterator<Item = (BlockId, &E)> {
        let front = self.ends[family].get(queue_index).and_then(|ends| self.slots.get(ends.0 as usize));
        let slots =
            std::iter::successors(front, move |slot| self.slots.get(slot.links[family].next as usize));
        slots.take(SEARCH_LENGTH).map(|slot| (slot.id, &slot.entry))
    }

    /// Returns the queue indexes, the entry and the value of `id`.
    pub fn get(&self, id: BlockId) -> Option<([usize; N], (&E, &V))> {
        let slot = &self.slots[self.find_slot(id)? as usize];
        Some((slot.get_queue_indexes(), slot.get_content()))
    }

    pub fn get_value_mut(&mut self, id: BlockId) -> Option<&mut V> {
        let slot_index = self.find_slot(id)?;
        Some(&mut self.slots[slot_index as usize].value)
    }

    /// Like [`Self::get`], for one block. A uniform `draw` selects each block with equal probability.
    pub fn sample(&self, draw: u32) -> Option<([usize; N], (&E, &V))> {
        let slot_index = (u64::from(draw) * self.slots.len() as u64) >> 32;
        self.slots.get(slot_index as usize).map(|slot| (slot.get_queue_indexes(), slot.get_content()))
    }

    /// Returns the block in slot `slot_index`. A removal moves the block of the last slot to a lower one.
    pub fn get_slot(&self, slot_index: usize) -> Option<(BlockId, (&E, &V))> {
        self.slots.get(slot_index).map(|slot| (slot.id, slot.get_content()))
    }

    /// Returns the first block with less than `age` in a queue that is sorted by falling age, or `None` if
    /// there is none. In a long queue it may return an older block near that one.
    pub fn find_successor(
        &self,
        (family, queue_index): (usize, usize),
        age: u64,
        compute_age: impl Fn(&E) -> u64,
    ) -> Option<BlockId> {
        let get_slot = |slot_index: u32| self.slots.get(slot_index as usize);
        let is_older = |slot: &&Slot<E, V, N>| compute_age(&slot.entry) >= age;
        let (front, back) = *self.ends[family].get(queue_index)?;
        get_slot(back).filter(|slot| !is_older(slot))?;
        let samples = self.slots.iter().step_by(self.slots.len().div_ceil(SEARCH_LENGTH));
        let samples = samples.filter(|slot| slot.links[family].queue_index as usize == queue_index);
        let start = samples.filter(is_older).min_by_key(|slot| compute_age(&slot.entry)).or(get_slot(front));
        let mut slots = std::iter::successors(start, |slot| get_slot(slot.links[family].next)).enumerate();
        slots.find(|(step, slot)| *step == SEARCH_LENGTH || !is_older(slot)).map(|(_, slot)| slot.id)
    }

    /// Adds the absent block `id`. In each family it goes in front of its successor, which is another
    /// block, or to the back if that is not in the same queue.
    pub fn insert(
        &mut self,
        id: BlockId,
        (entry, value): (E, V),
        queue_indexes: [usize; N],
        successors: [Option<BlockId>; N],
    ) {
        let successors = successors.map(|successor| self.find_slot(successor?));
        let slot_index = self.slots.len() as u32;
        let links = [Link { previous: NO_SLOT, next: NO_SLOT, queue_index: 0 }; N];
        self.slots.push(Slot { id, links, entry, value });
        let slots = &self.slots;
        self.slot_indexes[find_shard(id)]
            .insert_unique(mix_id(id), slot_index, |&index| mix_id(slots[index as usize].id));
        (0..N)
            .for_each(|family| self.link_slot(family, slot_index, queue_indexes[family], successors[family]));
    }

    /// Moves `id` as [`Self::insert`] would place it. Returns its entry, or `None` if it is absent.
    pub fn move_block(
        &mut self,
        id: BlockId,
        queue_indexes: [usize; N],
        successor: Option<BlockId>,
    ) -> Option<&mut E> {
        let slot_index = self.find_slot(id)?;
        let successor = successor.filter(|&successor| successor != id).and_then(|id| self.find_slot(id));
        for (family, queue_index) in queue_indexes.into_iter().enumerate() {
            self.unlink_slot(family, slot_index);
            self.link_slot(family, slot_index, queue_index, successor);
        }
        Some(&mut self.slots[slot_index as usize].entry)
    }

    /// Removes `id` and returns its queue indexes, entry and value.
    pub fn remove(&mut self, id: BlockId) -> Option<([usize; N], (E, V))> {
        let shard = &mut self.slot_indexes[find_shard(id)];
        let entry = shard.find_entry(mix_id(id), |&index| self.slots[index as usize].id == id);
        let (slot_index, _) = entry.ok()?.remove();
        if shard.len() < shard.capacity() / 4 {
            shard.shrink_to(shard.len() * 2, |&index| mix_id(self.slots[index as usize].id));
        }
        (0..N).for_each(|family| self.unlink_slot(family, slot_index));
        let slot = self.slots.swap_remove(slot_index as usize);
        if let Some(moved) = self.slots.get(slot_index as usize) {
            let entry = self.slot_indexes[find_shard(moved.id)]
                .find_mut(mix_id(moved.id), |&index| index as usize == self.slots.len());
            *entry.expect("each slot has an index entry") = slot_index;
            (0..N).for_each(|family| self.link_neighbors(family, slot_index, slot_index, slot_index));
        }
        // Larger blocks can replace many small ones.
        if self.slots.len() < self.slots.capacity() / 4 {
            self.slots.shrink_to(self.slots.len() * 2);
        }
        Some((slot.get_queue_indexes(), (slot.entry, slot.value)))
    }

    fn find_slot(&self, id: BlockId) -> Option<u32> {
        self.slot_indexes[find_shard(id)]
            .find(mix_id(id), |&index| self.slots[index as usize].id == id)
            .copied()
    }

    fn link_slot(&mut self, family: usize, slot_index: u32, queue_index: usize, successor: Option<u32>) {
        if self.ends[family].len() <= queue_index {
            self.ends[family].resize(queue_index + 1, (NO_SLOT, NO_SLOT));
        }
        let get_link = |index: u32| self.slots[index as usize].links[family];
        let next = successor.filter(|&next| get_link(next).queue_index as usize == queue_index);
        let previous = next.map_or(self.ends[family][queue_index].1, |next| get_link(next).previous);
        self.slots[slot_index as usize].links[family] =
            Link { previous, next: next.unwrap_or(NO_SLOT), queue_index: queue_index as u32 };
        self.link_neighbors(family, slot_index, slot_index, slot_index);
    }

    fn unlink_slot(&mut self, family: usize, slot_index: u32) {
        let link = self.slots[slot_index as usize].links[family];
        self.link_neighbors(family, slot_index, link.next, link.previous);
    }

    /// Points the predecessor of `slot_index` forward to `forward_target`, and its successor backward
    /// to `backward_target`. The queue's ends stand in for a missing neighbor.
    fn link_neighbors(&mut self, family: usize, slot_index: u32, forward_target: u32, backward_target: u32) {
        let Link { previous, next, queue_index } = self.slots[slot_index as usize].links[family];
        let ends = &mut self.ends[family][queue_index as usize];
        match self.slots.get_mut(previous as usize) {
            Some(previous_slot) => previous_slot.links[family].next = forward_target,
            None => ends.0 = forward_target,
        }
        match self.slots.get_mut(next as usize) {
            Some(next_slot) => next_slot.links[family].previous = backward_target,
            None => ends.1 = backward_target,
        }
    }
}
