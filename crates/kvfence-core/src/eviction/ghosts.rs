//! The use counts of evicted blocks, in a set-associative table with 13 bytes for each.
//!
//! Ghosts are forgotten by generation, in the order of eviction, because a chain is only as popular as its
//! least popular block. A full bucket forgets one earlier, and two blocks with the same 32-bit tag share a
//! ghost. Both are rare and change only an estimate.

use std::collections::VecDeque;

use super::tenants::ModelId;
use super::{BlockId, mix_id};

const BUCKET_LENGTH: usize = 32;
const SLOTS_PER_RESIDENT_BLOCK: usize = 8;
/// The most ghosts of the table, for each bucket. That makes six for each resident block.
const GHOSTS_PER_BUCKET: usize = 24;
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

#[derive(Debug, Default)]
pub(super) struct Ghosts {
    /// Each bucket has its latest ghost first and its empty slots last.
    buckets: Vec<[Ghost; BUCKET_LENGTH]>,
    /// The number of ghosts in each remembered generation, newest first.
    generation_lengths: VecDeque<usize>,
    newest_generation: u64,
    ghost_count: usize,
}

impl Ghosts {
    pub fn count_slots(&self) -> usize {
        self.buckets.len() * BUCKET_LENGTH
    }

    /// Returns the content of one slot. A uniform `draw` selects each slot with equal probability.
    pub fn sample(&self, draw: u32) -> Option<Ghost> {
        let slot_index = (u64::from(draw) * self.count_slots() as u64) >> 32;
        let ghost = self.buckets.as_flattened().get(slot_index as usize).copied();
        ghost.filter(|&ghost| self.find_generation(ghost).is_some())
    }

    /// Adds a block, after resizing the table for `resident_count` blocks if that is far off.
    pub fn insert(
        &mut self,
        id: BlockId,
        last_used_at: u64,
        use_count: f32,
        model_id: Option<ModelId>,
        resident_count: usize,
    ) {
        let bucket_count = (resident_count * SLOTS_PER_RESIDENT_BLOCK).div_ceil(BUCKET_LENGTH).max(1);
        if !(self.buckets.len() / 2..=self.buckets.len() + self.buckets.len() / 4).contains(&bucket_count) {
            let buckets = std::mem::replace(&mut self.buckets, vec![Default::default(); bucket_count]);
            buckets.iter().flat_map(|bucket| bucket.iter().rev()).for_each(|&ghost| self.push_ghost(ghost));
        }
        let generation_length = self.buckets.len().max(MIN_GENERATION_LENGTH);
        if self.generation_lengths.front().is_none_or(|&length| length >= generation_length) {
            self.newest_generation += 1;
            self.generation_lengths.push_front(0);
            while self.ghost_count > self.buckets.len() * GHOSTS_PER_BUCKET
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
        let index = (u64::from(tag) * self.buckets.len() as u64) >> 32;
        self.buckets.get_mut(index as usize)
    }
}
