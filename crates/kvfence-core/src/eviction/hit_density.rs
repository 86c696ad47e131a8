//! Evicts the block with the lowest learned hit density.
//!
//! Resident blocks are in one LRU queue for each use class and depth range. An eviction compares only
//! the fronts of these queues. Evicted blocks stay in a bounded table of ghosts, which keeps their use
//! counts and lets the model observe reuse at ages that the cache does not reach.
//!
//! No history predicts that a model version is replaced. So each block is also in the LRU queue of its
//! version, and a version that has been idle for longer than the tenant's next victim goes in its place.

use super::ghosts::Ghosts;
use super::open_stores::{OpenStore, OpenStores};
use super::protection::Protection;
use super::queues::Queues;
use super::reuse_model::{CLASS_COUNT, ReuseModel, find_class};
use super::versions::Versions;
use super::{BlockId, EvictionPolicy, PutContext, UseKind};

/// The density factors of chain positions from 0, 8, 16, 32, 64 and 128. A block is of use only while
/// all earlier ones are resident, so deeper blocks go first.
const DEPTH_FACTORS: [f32; 6] = [1.0, 0.87, 0.76, 0.66, 0.57, 0.5];
const CLASS_QUEUE_COUNT: usize = CLASS_COUNT * DEPTH_FACTORS.len();
/// The family of the queues by use class and depth range.
const BY_CLASS: usize = 0;
/// The family of the queues by model version.
const BY_VERSION: usize = 1;
/// The number of blocks, and of ghosts, whose age is sampled at each insertion.
const SAMPLE_COUNT: usize = 2;
/// The fewest insertions between two updates of the model, which bounds the cost in a small cache.
const MIN_UPDATE_INSERTIONS: u64 = 16;

// Durations, in turnovers. A turnover is the insertion of as many bytes as are resident.
/// Uses within this time can be steps of one request.
const REQUEST_DURATION: f32 = 1.0 / 8.0;
/// A store call without an insertion for this long has ended.
const MAX_STORE_IDLE_TIME: f32 = 1.0 / 16.0;
const UPDATE_INTERVAL: f32 = 1.0 / 8.0;
const USE_COUNT_HALF_LIFE: f32 = 32.0;
const OBSERVATION_HALF_LIFE: f32 = 64.0;

#[derive(Clone, Copy, Debug)]
struct Entry {
    last_used_at: u64,
    size_bytes: u32,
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
    queues: Queues<Entry, 2>,
    ghosts: Ghosts,
    versions: Versions,
    model: ReuseModel,
    /// The number of bytes inserted so far. It may wrap.
    clock: u64,
    model_updated_at: Option<u64>,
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
    fn count_reuse(&mut self, use_count: f32, age: u64) -> f32 {
        self.model.record_reuse(find_class(use_count), age);
        use_count * (-self.convert_to_turnovers(age) / USE_COUNT_HALF_LIFE).exp2() + 1.0
    }

    /// Ages all blocks and ghosts by `size_bytes`. A sample of them stands for all in the model.
    fn advance_clock(&mut self, size_bytes: u64) {
        let compute_exposure = |count: usize| count as f32 * size_bytes as f32 / SAMPLE_COUNT as f32;
        for _ in 0..SAMPLE_COUNT {
            // Steps of the golden ratio cover the range evenly.
            self.sample_draw = self.sample_draw.wrapping_add(0x9e37_79b9);
            if let Some(entry) = self.queues.sample(self.sample_draw) {
                let (class, age) = (find_class(entry.use_count), self.compute_age(entry.last_used_at));
                self.model.record_exposure(class, age, compute_exposure(self.queues.len()));
            }
            if let Some(ghost) = self.ghosts.sample(self.sample_draw) {
                let (class, age) = (find_class(ghost.get_use_count()), ghost.compute_age(self.clock));
                self.model.record_exposure(class, age, compute_exposure(self.ghosts.count_slots()));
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

    /// Returns the successor in each family for a new block of a store call, so that deeper blocks go
    /// first, and gives `entry` the time of the call's first reservation.
    fn join_store(
        &mut self,
        store_id: u64,
        id: BlockId,
        entry: &mut Entry,
        queues: [usize; 2],
    ) -> Option<[Option<BlockId>; 2]> {
        let insertion = OpenStore {
            started_at: entry.last_used_at,
            last_inserted_at: self.clock,
            deepest_block: (entry.position, id),
        };
        let max_idle_time =
            ((self.resident_bytes as f32 * MAX_STORE_IDLE_TIME) as u64).max(entry.size_bytes.into());
        let store = self.open_stores.record_insertion(store_id, insertion, max_idle_time)?;
        entry.last_used_at = store.started_at;
        let (_, deepest_id) = Some(store.deepest_block).filter(|&(position, _)| position < entry.position)?;
        Some(match self.queues.get(deepest_id) {
            Some(_) => [Some(deepest_id); 2],
            // A block behind a hole goes before the blocks of the remaining prefix.
            None => [BY_CLASS, BY_VERSION]
                .map(|family| self.queues.get_front(family, queues[family]).map(|(id, _)| id)),
        })
    }

    /// Returns the least recently used block of a version that has the tenant of block `id`, and has been
    /// idle for longer than that block.
    fn find_block_of_idle_version(&self, id: BlockId) -> Option<BlockId> {
        let (queues, entry) = self.queues.get(id)?;
        let (idle_time, version_index) = self.versions.find_least_recent(queues[BY_VERSION], self.clock)?;
        let (idle_id, _) = self.queues.get_front(BY_VERSION, version_index)?;
        (idle_time > self.compute_age(entry.last_used_at)).then_some(idle_id)
    }
}

impl EvictionPolicy for HitDensityPolicy {
    fn insert(&mut self, id: BlockId, size_bytes: u64, context: PutContext) {
        if self.queues.get(id).is_some() {
            return;
        }
        let ghost = self.ghosts.remove(id);
        let use_count =
            ghost.map_or(1.0, |ghost| self.count_reuse(ghost.get_use_count(), ghost.compute_age(self.clock)));
        self.resident_bytes += size_bytes;
        self.advance_clock(size_bytes);
        let mut entry = Entry {
            last_used_at: context.reserved_at.unwrap_or(self.clock),
            size_bytes: size_bytes.try_into().expect("a block has less than 4 GiB"),
            position: context.position,
            use_count,
            last_use_kind: None,
        };
        let queues = [entry.find_queue(), self.versions.assign_index(context.version)];
        let successors =
            context.store_id.and_then(|store_id| self.join_store(store_id, id, &mut entry, queues));
        self.queues.insert(id, entry, queues, successors.unwrap_or_default());
        self.versions.record_use(queues[BY_VERSION], self.clock);
        self.protection.record_insertion(entry.last_used_at, self.clock, self.resident_bytes);
    }

    fn get_clock(&self) -> u64 {
        self.clock
    }

    fn record_use(&mut self, id: BlockId, kind: UseKind) {
        let Some(([_, version_index], mut entry)) = self.queues.get(id) else { return };
        let is_later_step = entry.last_use_kind.is_some_and(|last_kind| last_kind < kind);
        let age = self.compute_age(entry.last_used_at);
        if !is_later_step || self.convert_to_turnovers(age) > REQUEST_DURATION {
            entry.use_count = self.count_reuse(entry.use_count, age);
        }
        // Uses with rising positions are taken as one chain, whose deeper blocks are queued in front.
        let predecessor = self.last_used_block.filter(|(_, previous)| {
            previous.position < entry.position && previous.last_used_at == self.clock
        });
        let entry = Entry { last_used_at: self.clock, last_use_kind: Some(kind), ..entry };
        self.queues.insert(
            id,
            entry,
            [entry.find_queue(), version_index],
            [predecessor.map(|(id, _)| id); 2],
        );
        self.versions.record_use(version_index, self.clock);
        self.last_used_block = Some((id, entry));
    }

    fn remove(&mut self, id: BlockId) -> bool {
        let Some(([_, version_index], entry)) = self.queues.remove(id) else { return false };
        self.resident_bytes -= u64::from(entry.size_bytes);
        self.ghosts.insert(id, entry.last_used_at, entry.use_count, self.queues.len());
        if self.queues.get_front(BY_VERSION, version_index).is_none() {
            self.versions.release_index(version_index);
        }
        true
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        let max_protected_age = self.protection.compute_max_age(self.clock, self.resident_bytes);
        let fronts = (0..CLASS_QUEUE_COUNT).filter_map(|queue_index| {
            let (id, entry) = self.queues.get_front(BY_CLASS, queue_index)?;
            let (class, depth) = (queue_index / DEPTH_FACTORS.len(), queue_index % DEPTH_FACTORS.len());
            let age = self.compute_age(entry.last_used_at);
            let density = self.model.estimate_density(class, age) * DEPTH_FACTORS[depth];
            // Reads do not advance the clock, so all blocks can be recent. Then the unread ones go last.
            let is_protected = age <= max_protected_age;
            Some(((is_protected, is_protected && entry.last_use_kind.is_none()), density, id))
        });
        let (_, _, id) =
            fronts.min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))?;
        let id = self.find_block_of_idle_version(id).unwrap_or(id);
        self.remove(id);
        Some(id)
    }

    fn len(&self) -> usize {
        self.queues.len()
    }
}
