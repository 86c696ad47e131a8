//! The use counts of evicted blocks, in a set-associative table with 13 bytes for each.
//!
//! Ghosts are forgotten by generation, in the order of eviction, because a chain is only as popular as its
//! least popular block. A full bucket forgets one earlier, and two blocks with the same 32-bit tag share a
//! ghost. Both are rare and change only an estimate.
//!
//! The caller holds a lock, so the table is resized shard by shard, at a constant cost for each insertion.

use std::collections::VecDeque;

use super::tenants::ModelId;
use super::{BlockId, SHARD_COUNT, mix_id};

const BUCKET_LENGTH: usize = 32;
const SLOTS_PER_RESIDENT_BLOCK: usize = 8;
/// The most ghosts of the table, for each bucket. That makes six for each resident block.
const GHOSTS_PER_BUCKET: usize = 24;
/// Each insertion pays for the resizing of this many buckets.
const RESIZED_BUCKETS_PER_INSERTION: usize = 8;
/// A generation has one ghost for each bucket, and at least this many.
const MIN_GENERATION_LENGTH: usize = 8;
/// Generations are numbered with wrapping 12-bit numbers.
const GENERATION_MASK: u64 = (1 << 12) - 1;
const MAX_GENERATION_COUNT: usize = 1024;
/// Times keep the 36 bits above those of the generation, and so cover all ages of the reuse model.
const TIME_MASK: u64 = (1 << 48) - 1 - GENERATION_MASK;
const USE_COUNT_SHIFT: u32 = 48;
/// The resolution of a use count.
const STEPS_PER_USE: f32 = 256.0;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(super) struct Ghost {
    /// Zero in an empty slot.
    tag: u32,
    /// The use count, the time and the generation.
    word: u64,
    /// The tenant's model that observes this ghost, besides the node's.
    pub model_id: Option<ModelId>,
}

impl Ghost {
    pub fn compute_age(self, now: u64) -> u64 {
        now.wrapping_sub(self.word & TIME_MASK) & TIME_MASK
    }

    pub fn get_use_count(self) -> f32 {
        (self.word >> USE_COUNT_SHIFT) as f32 / STEPS_PER_USE
    }
}

fn compute_tag(id: BlockId) -> u32 {
    ((mix_id(id) >> 32) as u32).max(1)
}

/// Returns the shard of a uniform `value`, and a uniform value within that shard.
fn split_by_shard(value: u32) -> (usize, u32) {
    (scale_to_index(value, SHARD_COUNT), value.wrapping_mul(SHARD_COUNT as u32))
}

fn scale_to_index(value: u32, length: usize) -> usize {
    ((u64::from(value) * length as u64) >> 32) as usize
}

#[derive(Debug, Default)]
pub(super) struct Ghosts {
    /// The buckets of each shard. Each bucket has its latest ghost first and its empty slots last.
    shards: Vec<Vec<[Ghost; BUCKET_LENGTH]>>,
    slot_count: usize,
    /// The size of the table once all shards have been resized.
    bucket_count: usize,
    /// The next shard to resize, and the insertions until then.
    next_shard_index: usize,
    resize_delay: usize,
    /// The number of ghosts in each remembered generation, newest first.
    generation_lengths: VecDeque<usize>,
    newest_generation: u64,
    ghost_count: usize,
}

impl Ghosts {
    pub fn count_slots(&self) -> usize {
        self.slot_count
    }

    /// Returns the content of one slot. A uniform `draw` selects each slot with equal probability, except
    /// while the table is being resized.
    pub fn sample(&self, draw: u32) -> Option<Ghost> {
        let (shard_index, draw) = split_by_shard(draw);
        let slots = self.shards.get(shard_index)?.as_flattened();
        Some(slots[scale_to_index(draw, slots.len())]).filter(|&ghost| self.find_generation(ghost).is_some())
    }

    /// Adds a block, and starts to resize the table for `resident_count` blocks if that is far off.
    pub fn insert(
        &mut self,
        id: BlockId,
        last_used_at: u64,
        use_count: f32,
        model_id: Option<ModelId>,
        resident_count: usize,
    ) {
        let bucket_count = (resident_count * SLOTS_PER_RESIDENT_BLOCK).div_ceil(BUCKET_LENGTH).max(1);
        if !(self.bucket_count / 2..=self.bucket_count + self.bucket_count / 4).contains(&bucket_count) {
            self.bucket_count = bucket_count;
        }
        match self.resize_delay.checked_sub(1) {
            Some(delay) => self.resize_delay = delay,
            None => self.resize_next_shard(),
        }
        let generation_length = self.bucket_count.max(MIN_GENERATION_LENGTH);
        if self.generation_lengths.front().is_none_or(|&length| length >= generation_length) {
            self.newest_generation += 1;
            self.generation_lengths.push_front(0);
            while self.ghost_count > self.bucket_count * GHOSTS_PER_BUCKET
                || self.generation_lengths.len() > MAX_GENERATION_COUNT
            {
                self.ghost_count -=
                    self.generation_lengths.pop_back().expect("the lengths add up to ghost_count");
            }
        }
        self.generation_lengths[0] += 1;
        self.ghost_count += 1;
        let steps = u64::from((use_count * STEPS_PER_USE).ceil() as u16);
        let word =
            steps << USE_COUNT_SHIFT | last_used_at & TIME_MASK | self.newest_generation & GENERATION_MASK;
        self.push_ghost(Ghost { tag: compute_tag(id), word, model_id });
    }

    pub fn remove(&mut self, id: BlockId) -> Option<Ghost> {
        let tag = compute_tag(id);
        let bucket = self.find_bucket(tag)?;
        let index = bucket.iter().position(|ghost| ghost.tag == tag)?;
        bucket[index..].rotate_left(1);
        let ghost = std::mem::take(&mut bucket[BUCKET_LENGTH - 1]);
        self.subtract_ghost(ghost).map(|()| ghost)
    }

    fn resize_next_shard(&mut self) {
        if self.shards.is_empty() {
            self.shards = vec![vec![Default::default()]; SHARD_COUNT];
            self.slot_count = SHARD_COUNT * BUCKET_LENGTH;
        }
        let (shard, length) =
            (&mut self.shards[self.next_shard_index], self.bucket_count.div_ceil(SHARD_COUNT));
        self.next_shard_index = (self.next_shard_index + 1) % SHARD_COUNT;
        if shard.len() != length {
            let buckets = std::mem::replace(shard, vec![Default::default(); length]);
            self.slot_count = self.slot_count + length * BUCKET_LENGTH - buckets.len() * BUCKET_LENGTH;
            self.resize_delay = length.max(buckets.len()) / RESIZED_BUCKETS_PER_INSERTION;
            buckets.iter().flat_map(|bucket| bucket.iter().rev()).for_each(|&ghost| self.push_ghost(ghost));
        }
    }

    /// Returns the index in `generation_lengths`, unless the slot is empty or its ghost is forgotten.
    fn find_generation(&self, ghost: Ghost) -> Option<usize> {
        let index = (self.newest_generation.wrapping_sub(ghost.word) & GENERATION_MASK) as usize;
        (ghost.tag != 0 && *self.generation_lengths.get(index)? > 0).then_some(index)
    }

    fn subtract_ghost(&mut self, ghost: Ghost) -> Option<()> {
        let index = self.find_generation(ghost)?;
        self.generation_lengths[index] -= 1;
        self.ghost_count -= 1;
        Some(())
    }

    fn push_ghost(&mut self, ghost: Ghost) {
        if self.find_generation(ghost).is_some() {
            let bucket = self.find_bucket(ghost.tag).expect("insert has sized the table");
            bucket.rotate_right(1);
            let displaced = std::mem::replace(&mut bucket[0], ghost);
            self.subtract_ghost(displaced);
        }
    }

    fn find_bucket(&mut self, tag: u32) -> Option<&mut [Ghost; BUCKET_LENGTH]> {
        let (shard_index, tag) = split_by_shard(tag);
        let buckets = self.shards.get_mut(shard_index)?;
        let index = scale_to_index(tag, buckets.len());
        buckets.get_mut(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_of_removals_resizes_only_a_small_part_of_the_table() {
        const BLOCK_COUNT: usize = 1 << 20;
        let (mut ghosts, full_slot_count) = (Ghosts::default(), BLOCK_COUNT * SLOTS_PER_RESIDENT_BLOCK);
        let mut max_slot_count = 0;
        for batch_start in (0..BLOCK_COUNT).step_by(512) {
            let slot_count = ghosts.count_slots();
            for index in batch_start..batch_start + 512 {
                ghosts.insert(index as u64, 0, 1.0, None, BLOCK_COUNT - index);
            }
            assert!(ghosts.count_slots().abs_diff(slot_count) < full_slot_count / 32);
            max_slot_count = max_slot_count.max(slot_count);
        }
        assert!(max_slot_count > full_slot_count * 3 / 4 && ghosts.count_slots() < full_slot_count / 32);
    }
}
