//! Evicts the block with the lowest learned hit density.
//!
//! Resident blocks are in one LRU queue for each use class and depth range. An eviction compares only
//! the fronts of these queues. Evicted blocks stay in a bounded queue of ghosts, which keeps their use
//! counts and lets the model observe reuse at ages that the cache does not reach.

use super::open_stores::{OpenStore, OpenStores};
use super::protection::Protection;
use super::queues::Queues;
use super::reuse_model::{CLASS_COUNT, ReuseModel, find_class};
use super::{BlockId, EvictionPolicy, PutContext, UseKind};

/// The density factors of chain positions from 0, 8, 16, 32, 64 and 128. A block is of use only while
/// all earlier ones are resident, so deeper blocks go first.
const DEPTH_FACTORS: [f32; 6] = [1.0, 0.87, 0.76, 0.66, 0.57, 0.5];
const GHOST_QUEUE: usize = CLASS_COUNT * DEPTH_FACTORS.len();
const GHOSTS_PER_RESIDENT_BLOCK: usize = 6;
/// The number of blocks whose age is sampled at each insertion.
const SAMPLE_COUNT: usize = 4;
/// The fewest insertions between two updates of the model, which bounds the cost in a small cache.
const MIN_UPDATE_INSERTIONS: u64 = 16;

// Durations, in turnovers. A turnover is the insertion of as many bytes as are resident.
/// Uses within this time can be steps of one request.
const REQUEST_DURATION: f32 = 1.0 / 8.0;
const UPDATE_INTERVAL: f32 = 1.0 / 8.0;
const USE_COUNT_HALF_LIFE: f32 = 32.0;
const OBSERVATION_HALF_LIFE: f32 = 64.0;

#[derive(Clone, Copy, Debug)]
struct Entry {
    last_used_at: u64,
    size_bytes: u64,
    position: u32,
    /// The number of requests for the block, with exponential decay.
    use_count: f32,
    last_use_kind: Option<UseKind>,
}

impl Entry {
    fn find_queue(&self) -> usize {
        let depth = ((self.position / 4).max(1).ilog2() as usize).min(DEPTH_FACTORS.len() - 1);
        find_class(self.use_count) * DEPTH_FACTORS.len() + depth
    }
}

/// Learns from the request stream how the chance of reuse depends on a block's age and use count.
/// It values a hit by its bytes, so it prefers no block size.
#[derive(Debug, Default)]
pub struct HitDensityPolicy {
    queues: Queues<Entry>,
    model: ReuseModel,
    /// The number of bytes inserted so far. It may wrap.
    clock: u64,
    model_updated_at: Option<u64>,
    resident_count: usize,
    resident_bytes: u64,
    protection: Protection,
    last_used_block: Option<(BlockId, Entry)>,
    sample_draw: u32,
    open_stores: OpenStores,
}

impl HitDensityPolicy {
    fn compute_age(&self, time: u64) -> u64 {
        self.clock.wrapping_sub(time)
    }

    fn convert_to_turnovers(&self, duration: u64) -> f32 {
        duration as f32 / self.resident_bytes.max(1) as f32
    }

    /// Reports a reuse to the model and returns the block's new use count.
    fn count_reuse(&mut self, entry: &Entry) -> f32 {
        let age = self.compute_age(entry.last_used_at);
        self.model.record_reuse(find_class(entry.use_count), age);
        entry.use_count * (-self.convert_to_turnovers(age) / USE_COUNT_HALF_LIFE).exp2() + 1.0
    }

    /// Ages all blocks and ghosts by `size_bytes`. A sample of them stands for all in the model.
    fn advance_clock(&mut self, size_bytes: u64) {
        let exposure = self.queues.len() as f32 * size_bytes as f32 / SAMPLE_COUNT as f32;
        for _ in 0..SAMPLE_COUNT {
            // Steps of the golden ratio cover the range evenly.
            self.sample_draw = self.sample_draw.wrapping_add(0x9e37_79b9);
            if let Some(entry) = self.queues.sample(self.sample_draw) {
                let age = self.compute_age(entry.last_used_at);
                self.model.record_exposure(find_class(entry.use_count), age, exposure);
            }
        }
        self.clock = self.clock.wrapping_add(size_bytes);
        let elapsed = self.model_updated_at.map_or(u64::MAX, |time| self.compute_age(time));
        let turnovers = self.convert_to_turnovers(elapsed);
        if turnovers > UPDATE_INTERVAL && elapsed / MIN_UPDATE_INSERTIONS >= size_bytes {
            let decay = (-turnovers / OBSERVATION_HALF_LIFE).exp2();
            self.model.update_densities(decay, self.resident_bytes.max(1) as f32);
            self.model_updated_at = Some(self.clock);
        }
    }

    /// Moves a resident block to the ghosts. Returns whether it was resident.
    fn retire_block(&mut self, id: BlockId) -> bool {
        let Some((0..GHOST_QUEUE, entry)) = self.queues.get(id) else { return false };
        self.queues.remove(id);
        self.queues.push_back(GHOST_QUEUE, id, entry);
        self.resident_count -= 1;
        self.resident_bytes -= entry.size_bytes;
        while self.queues.len() > self.resident_count * (1 + GHOSTS_PER_RESIDENT_BLOCK) {
            self.queues.pop_front(GHOST_QUEUE);
        }
        true
    }
}

impl EvictionPolicy for HitDensityPolicy {
    fn insert(&mut self, id: BlockId, size_bytes: u64, context: PutContext) {
        let use_count = match self.queues.get(id) {
            None => 1.0,
            Some((GHOST_QUEUE, ghost)) => {
                self.queues.remove(id);
                self.count_reuse(&ghost)
            }
            Some(_) => return,
        };
        self.resident_count += 1;
        self.resident_bytes += size_bytes;
        self.advance_clock(size_bytes);
        let position = context.position;
        let mut entry = Entry {
            last_used_at: context.reserved_at.unwrap_or(self.clock),
            size_bytes,
            position,
            use_count,
            last_use_kind: None,
        };
        // The blocks of a store call get the time of its first reservation. Deeper ones are queued in front.
        let insertion = OpenStore { started_at: entry.last_used_at, deepest_block: (position, id) };
        let store =
            context.store_id.and_then(|store_id| self.open_stores.record_insertion(store_id, insertion));
        let mut successor = None;
        if let Some(OpenStore { started_at, deepest_block: (deepest_position, deepest_id) }) = store {
            entry.last_used_at = started_at;
            successor = match self.queues.get(deepest_id) {
                _ if position <= deepest_position => None,
                Some((0..GHOST_QUEUE, _)) => Some(deepest_id),
                // A block behind a hole goes before the blocks of the remaining prefix.
                _ => self.queues.get_front(entry.find_queue()).map(|(id, _)| id),
            };
        }
        self.queues.insert_before(entry.find_queue(), successor, id, entry);
        self.protection.record_insertion(entry.last_used_at, self.clock, self.resident_bytes);
    }

    fn get_clock(&self) -> u64 {
        self.clock
    }

    fn record_use(&mut self, id: BlockId, kind: UseKind) {
        let Some((0..GHOST_QUEUE, mut entry)) = self.queues.get(id) else { return };
        let is_later_step = entry.last_use_kind.is_some_and(|last_kind| last_kind < kind);
        if !is_later_step
            || self.convert_to_turnovers(self.compute_age(entry.last_used_at)) > REQUEST_DURATION
        {
            entry.use_count = self.count_reuse(&entry);
        }
        self.queues.remove(id);
        // Uses with rising positions are taken as one chain, whose deeper blocks are queued in front.
        let predecessor = self.last_used_block.filter(|(_, previous)| {
            previous.position < entry.position && previous.last_used_at == self.clock
        });
        let entry = Entry { last_used_at: self.clock, last_use_kind: Some(kind), ..entry };
        self.queues.insert_before(entry.find_queue(), predecessor.map(|(id, _)| id), id, entry);
        self.last_used_block = Some((id, entry));
    }

    fn remove(&mut self, id: BlockId) -> bool {
        self.retire_block(id)
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        let max_protected_age = self.protection.compute_max_age(self.clock, self.resident_bytes);
        let fronts = (0..GHOST_QUEUE).filter_map(|queue_index| {
            let (id, entry) = self.queues.get_front(queue_index)?;
            let (class, depth) = (queue_index / DEPTH_FACTORS.len(), queue_index % DEPTH_FACTORS.len());
            let age = self.compute_age(entry.last_used_at);
            let density = self.model.estimate_density(class, age) * DEPTH_FACTORS[depth];
            // Reads do not advance the clock, so all blocks can be recent. Then the unread ones go last.
            let is_protected = age <= max_protected_age;
            Some(((is_protected, is_protected && entry.last_use_kind.is_none()), density, id))
        });
        let (_, _, id) =
            fronts.min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))?;
        self.retire_block(id);
        Some(id)
    }

    fn len(&self) -> usize {
        self.resident_count
    }
}
