//! Evicts the block with the lowest learned hit density.
//!
//! Resident blocks are in one LRU queue for each use class and depth range. An eviction compares only
//! the fronts of these queues. Evicted blocks stay in a bounded table of ghosts, which keeps their use
//! counts and lets the model observe reuse at ages that the cache does not reach.
//!
//! No history predicts that a model version is replaced. So each block is also in the LRU queue of its
//! version. A version goes in place of the tenant's next victim if it has been idle for longer than that block,
//! and for much longer than between its own earlier uses.
//!
//! A quota evicts among one tenant's blocks. Each tenant has its own queues for that, and from its first such
//! eviction its own model. The blocks' entries and the ghosts exist only once.

mod migration;
mod own_victims;

use super::ghosts::Ghosts;
use super::open_stores::{OpenStore, OpenStores};
use super::protection::Protection;
use super::queues::Queues;
use super::reuse_model::{CLASS_COUNT, ReuseModel, find_class};
use super::tenants::{ModelId, Tenants};
use super::versions::Versions;
use super::{BlockId, EvictionLimit, EvictionPolicy, PutContext, UseKind};
use crate::time::Timestamp;

/// The density factors of chain positions from 0, 8, 16, 32, 64 and 128. A block is of use only while
/// all earlier ones are resident, so deeper blocks go first.
const DEPTH_FACTORS: [f32; 6] = [1.0, 0.87, 0.76, 0.66, 0.57, 0.5];
const CLASS_QUEUE_COUNT: usize = CLASS_COUNT * DEPTH_FACTORS.len();
/// The family of the queues by use class and depth range.
const BY_CLASS: usize = 0;
/// The family of the queues by model version.
const BY_VERSION: usize = 1;
/// The family of the queues by tenant, use class and depth range.
const BY_TENANT: usize = 2;
const FAMILY_COUNT: usize = 3;
/// The number of blocks, and of ghosts, whose age is sampled at each insertion.
const SAMPLE_COUNT: usize = 2;
/// A store call has ended after a turnover divided by this value without an insertion.
const STORE_IDLE_DIVISOR: u64 = 16;
/// Bounds the time of [`HitDensityPolicy::select_other_victim`].
const MAX_SPARED_COUNT: usize = 16;

// Durations, in turnovers. A turnover is the insertion of as many bytes as are resident.
/// Uses within this time can be steps of one request.
const REQUEST_DURATION: f32 = 1.0 / 8.0;
const USE_COUNT_HALF_LIFE: f32 = 32.0;

/// Packed into 20 bytes, so that it fills the padding after a slot's links.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Entry {
    last_used_at: u64,
    size_bytes: u32,
    /// The number of requests for the block, with exponential decay.
    use_count: f32,
    /// See [`saturate_position`].
    position: u16,
    last_use_kind: Option<UseKind>,
    /// Whether another node has handed the block over.
    is_moved: bool,
}

/// Blocks behind chain position 65,535 count as equally deep.
fn saturate_position(position: u32) -> u16 {
    position.try_into().unwrap_or(u16::MAX)
}

impl Entry {
    fn find_depth(&self) -> usize {
        ((self.position / 4).max(1).ilog2() as usize).min(DEPTH_FACTORS.len() - 1)
    }

    /// Returns the block's queue in each family.
    fn find_queues(&self, version_index: usize, tenant_index: usize) -> [usize; FAMILY_COUNT] {
        let class_index = find_class(self.use_count) * DEPTH_FACTORS.len() + self.find_depth();
        [class_index, version_index, tenant_index * CLASS_QUEUE_COUNT + class_index]
    }
}

/// The value of a block. The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    is_protected: bool,
    /// Reads do not advance the clock, so all blocks can be recent. Then the unread ones go last.
    is_protected_and_unread: bool,
    /// Densities are not negative, so their bits have the same order.
    density_bits: u32,
}

/// What ranks the blocks of the node, or those of one tenant.
struct Ranking<'a> {
    model: &'a ReuseModel,
    max_protected_age: u64,
    clock: u64,
}

impl Ranking<'_> {
    fn compute_rank(&self, entry: &Entry) -> Rank {
        let age = self.clock.wrapping_sub(entry.last_used_at);
        let density =
            self.model.estimate_density(find_class(entry.use_count), age) * DEPTH_FACTORS[entry.find_depth()];
        let is_protected = age <= self.max_protected_age;
        let is_protected_and_unread = is_protected && entry.last_use_kind.is_none();
        Rank { is_protected, is_protected_and_unread, density_bits: density.to_bits() }
    }
}

/// Learns from the request stream how the chance of reuse depends on a block's age and use count.
/// It values a hit by its bytes, so it prefers no block size. It stores a `V` with each block, so that
/// the caller needs no table of its own.
#[derive(Debug)]
pub struct HitDensityPolicy<V = ()> {
    queues: Queues<Entry, V, FAMILY_COUNT>,
    ghosts: Ghosts,
    versions: Versions,
    tenants: Tenants,
    model: ReuseModel,
    /// The number of bytes inserted so far. It may wrap.
    clock: u64,
    resident_bytes: u64,
    protection: Protection,
    last_used_block: Option<(BlockId, Entry)>,
    sample_draw: u32,
    open_stores: OpenStores,
}

impl<V> Default for HitDensityPolicy<V> {
    fn default() -> Self {
        Self {
            queues: Queues::default(),
            ghosts: Ghosts::default(),
            versions: Versions::default(),
            tenants: Tenants::default(),
            model: ReuseModel::default(),
            clock: 0,
            resident_bytes: 0,
            protection: Protection::default(),
            last_used_block: None,
            sample_draw: 0,
            open_stores: OpenStores::default(),
        }
    }
}

fn convert_to_turnovers(duration: u64, turnover: u64) -> f32 {
    duration as f32 / turnover.max(1) as f32
}

fn get_tenant_index(queues: [usize; FAMILY_COUNT]) -> usize {
    queues[BY_TENANT] / CLASS_QUEUE_COUNT
}

impl<V> HitDensityPolicy<V> {
    /// The current time, for [`PutContext::reserved_at`].
    pub fn clock(&self) -> u64 {
        self.clock
    }

    /// Sets the monotonic time of the following calls. Without it, only inserted bytes show an abandoned version.
    pub fn advance_timestamp(&mut self, now: Timestamp) {
        self.versions.advance_timestamp(now);
    }

    /// Returns the value of a resident block.
    pub fn get_value(&self, id: BlockId) -> Option<&V> {
        self.queues.get(id).map(|(_, (_, value))| value)
    }

    /// Like [`Self::get_value`], but mutable.
    pub fn get_value_mut(&mut self, id: BlockId) -> Option<&mut V> {
        self.queues.get_value_mut(id)
    }

    /// Like [`EvictionPolicy::insert`], with the block's `value`.
    pub fn insert_block(&mut self, id: BlockId, value: V, size_bytes: u64, context: PutContext) {
        if self.queues.get(id).is_some() {
            return;
        }
        let use_count = self.ghosts.remove(id).map_or(1.0, |ghost| {
            let turnover = self.compute_duration(self.tenants.find_index(context.version.tenant), 1);
            self.count_reuse(ghost.get_use_count(), ghost.compute_age(self.clock), turnover, ghost.model_id)
        });
        self.resident_bytes += size_bytes;
        self.advance_clock(size_bytes);
        let mut entry = Entry {
            last_used_at: context.reserved_at.unwrap_or(self.clock),
            size_bytes: size_bytes.try_into().expect("a block has less than 4 GiB"),
            position: saturate_position(context.position),
            use_count,
            last_use_kind: None,
            is_moved: false,
        };
        let version_index = self.versions.assign_index(context.version);
        let tenant_index = self.tenants.add_block(context.version.tenant, size_bytes);
        self.tenants.record_insertion(tenant_index, size_bytes, self.clock);
        let queues = entry.find_queues(version_index, tenant_index);
        let successors =
            context.store_id.and_then(|store_id| self.join_store(store_id, id, &mut entry, queues));
        self.queues.insert(id, (entry, value), queues, successors.unwrap_or_default());
        self.versions.record_use(version_index, self.clock);
        self.protection
            .record_insertion(entry.last_used_at, self.clock, |divisor| self.resident_bytes / divisor);
        self.tenants.protect_chain(tenant_index, entry.last_used_at, self.clock);
    }

    /// Makes the blocks since `started_at`, a value of [`Self::clock`], go last like those of a chain that is being written.
    /// It has no effect once they exceed what such a chain may protect.
    pub fn protect_burst(&mut self, started_at: u64) {
        self.protection.record_burst(started_at, self.clock, |divisor| self.resident_bytes / divisor);
    }

    /// See [`EvictionPolicy::record_use`].
    pub fn use_block(&mut self, id: BlockId, kind: UseKind) {
        let Some((queues, (&entry, _))) = self.queues.get(id) else { return };
        let mut entry = entry;
        let tenant_index = get_tenant_index(queues);
        let is_later_step = entry.last_use_kind.is_some_and(|last_kind| last_kind < kind);
        let age = self.compute_age(entry.last_used_at);
        let turnover = self.compute_duration(Some(tenant_index), 1);
        if !is_later_step || convert_to_turnovers(age, turnover) > REQUEST_DURATION {
            let model_id = self.tenants.get_model_id(tenant_index);
            entry.use_count = self.count_reuse(entry.use_count, age, turnover, model_id);
        }
        // Uses with rising positions are taken as one chain, whose deeper blocks are queued in front.
        let predecessor = self.last_used_block.filter(|(_, previous)| {
            previous.position < entry.position && previous.last_used_at == self.clock
        });
        let entry = Entry { last_used_at: self.clock, last_use_kind: Some(kind), ..entry };
        let queues = entry.find_queues(queues[BY_VERSION], tenant_index);
        let moved = self.queues.move_block(id, queues, predecessor.map(|(id, _)| id));
        *moved.expect("the block is resident") = entry;
        self.versions.record_use(queues[BY_VERSION], self.clock);
        self.last_used_block = Some((id, entry));
    }

    /// Removes a block, and returns its value if it was resident.
    pub fn remove_block(&mut self, id: BlockId) -> Option<V> {
        let (queues, (entry, value)) = self.queues.remove(id)?;
        let model_id = self.tenants.get_model_id(get_tenant_index(queues));
        self.ghosts.insert(id, entry.last_used_at, entry.use_count, model_id, self.queues.len());
        self.resident_bytes -= u64::from(entry.size_bytes);
        self.tenants.remove_block(get_tenant_index(queues), entry.size_bytes.into());
        if self.queues.get_front(BY_VERSION, queues[BY_VERSION]).is_none() {
            self.versions.release_index(queues[BY_VERSION]);
        }
        Some(value)
    }

    /// Returns the next block to evict, unless `limit` excludes it.
    pub fn select_victim(&self, limit: Option<EvictionLimit>) -> Option<BlockId> {
        self.compare_fronts(BY_CLASS, 0, &self.create_ranking(), limit)
    }

    /// Like [`Self::select_victim`], among the blocks whose [`VersionId::tenant`](super::VersionId::tenant) is
    /// `tenant`.
    pub fn select_tenant_victim(&mut self, tenant: u64, limit: Option<EvictionLimit>) -> Option<BlockId> {
        let index = self.tenants.find_index(tenant)?;
        self.tenants.mark_limited(index, &self.model);
        let model = self.tenants.get_model(index).unwrap_or(&self.model);
        let max_protected_age = self.tenants.compute_max_protected_age(index, self.clock);
        let ranking = Ranking { model, max_protected_age, clock: self.clock };
        self.compare_fronts(BY_TENANT, index * CLASS_QUEUE_COUNT, &ranking, limit)
    }

    /// Returns the next victim that is not spared, among all blocks or those of `tenant`. It looks at only the
    /// 16 oldest blocks of each class.
    pub fn select_other_victim(
        &self,
        tenant: Option<u64>,
        is_spared: impl Fn(BlockId) -> bool,
    ) -> Option<BlockId> {
        let (family, first_index) = match tenant {
            Some(tenant) => (BY_TENANT, self.tenants.find_index(tenant)? * CLASS_QUEUE_COUNT),
            None => (BY_CLASS, 0),
        };
        let fronts = (first_index..first_index + CLASS_QUEUE_COUNT).filter_map(|index| {
            self.queues.iterate_front(family, index).take(MAX_SPARED_COUNT).find(|&(id, _)| !is_spared(id))
        });
        let ranking = self.create_ranking();
        fronts.min_by_key(|(_, entry)| ranking.compute_rank(entry)).map(|(id, _)| id)
    }

    fn create_ranking(&self) -> Ranking<'_> {
        let max_protected_age =
            self.protection.compute_max_age(self.clock, |divisor| self.resident_bytes / divisor);
        Ranking { model: &self.model, max_protected_age, clock: self.clock }
    }

    /// Returns the victim among the [`CLASS_QUEUE_COUNT`] queues of `family` from `first_queue_index` on.
    fn compare_fronts(
        &self,
        family: usize,
        first_queue_index: usize,
        ranking: &Ranking,
        limit: Option<EvictionLimit>,
    ) -> Option<BlockId> {
        let fronts = (0..CLASS_QUEUE_COUNT).filter_map(|queue_index| {
            let (id, (entry, _)) = self.queues.get_front(family, first_queue_index + queue_index)?;
            Some((ranking.compute_rank(entry), id))
        });
        let (rank, id) = fronts.min_by_key(|&(rank, _)| rank)?;
        let id = self.find_block_of_idle_version(id).unwrap_or(id);
        match limit {
            Some(EvictionLimit::Move(history)) => {
                (rank <= ranking.compute_rank(&Entry::from_history(history, 0, self.clock))).then_some(id)
            }
            Some(EvictionLimit::Put(context)) => {
                let queue_indexes = first_queue_index..first_queue_index + CLASS_QUEUE_COUNT;
                self.replace_own_victim(id, context, (family, queue_indexes), ranking)
            }
            None => Some(id),
        }
    }

    fn compute_age(&self, time: u64) -> u64 {
        self.clock.wrapping_sub(time)
    }

    /// Returns a turnover divided by `divisor`. A tenant that its quota limits has a shorter one than the node.
    fn compute_duration(&self, tenant_index: Option<usize>, divisor: u64) -> u64 {
        let limited_index = tenant_index.filter(|&index| self.tenants.is_limited(index));
        let duration = limited_index.map(|index| self.tenants.compute_duration(index, divisor, self.clock));
        duration.unwrap_or(u64::MAX).min(self.resident_bytes / divisor)
    }

    /// Applies `update` to the node's model, and to the tenant's model with `model_id`.
    fn update_models(&mut self, model_id: Option<ModelId>, update: impl Fn(&mut ReuseModel)) {
        self.tenants.find_model_mut(model_id).into_iter().chain([&mut self.model]).for_each(update);
    }

    /// Reports a reuse to the models and returns the block's new use count.
    fn count_reuse(&mut self, use_count: f32, age: u64, turnover: u64, model_id: Option<ModelId>) -> f32 {
        self.update_models(model_id, |model| model.record_reuse(find_class(use_count), age));
        use_count * (-convert_to_turnovers(age, turnover) / USE_COUNT_HALF_LIFE).exp2() + 1.0
    }

    /// Ages all blocks and ghosts by `size_bytes`. A sample of them stands for all in the model.
    fn advance_clock(&mut self, size_bytes: u64) {
        for _ in 0..SAMPLE_COUNT {
            // Steps of the golden ratio cover the range evenly.
            self.sample_draw = self.sample_draw.wrapping_add(0x9e37_79b9);
            let block = self.queues.sample(self.sample_draw).map(|(queues, (entry, _))| {
                let model_id = self.tenants.get_model_id(get_tenant_index(queues));
                (entry.use_count, self.compute_age(entry.last_used_at), model_id, self.queues.len())
            });
            let ghost = self.ghosts.sample(self.sample_draw).map(|ghost| {
                (
                    ghost.get_use_count(),
                    ghost.compute_age(self.clock),
                    ghost.model_id,
                    self.ghosts.count_slots(),
                )
            });
            for (use_count, age, model_id, count) in block.into_iter().chain(ghost) {
                let exposure = count as f32 * size_bytes as f32 / SAMPLE_COUNT as f32;
                self.update_models(model_id, |model| {
                    model.record_exposure(find_class(use_count), age, exposure)
                });
            }
        }
        self.clock = self.clock.wrapping_add(size_bytes);
        self.model.record_insertion(size_bytes, self.resident_bytes, || self.resident_bytes);
    }

    /// Returns the successor in each family for a new block of a store call, so that deeper blocks go
    /// first, and gives `entry` the time of the call's first reservation.
    fn join_store(
        &mut self,
        store_id: u64,
        id: BlockId,
        entry: &mut Entry,
        queues: [usize; FAMILY_COUNT],
    ) -> Option<[Option<BlockId>; FAMILY_COUNT]> {
        let insertion = OpenStore {
            started_at: entry.last_used_at,
            last_inserted_at: self.clock,
            deepest_block: (entry.position, id),
        };
        let max_idle_time = self
            .compute_duration(Some(get_tenant_index(queues)), STORE_IDLE_DIVISOR)
            .max(entry.size_bytes.into());
        let store = self.open_stores.record_insertion(store_id, insertion, max_idle_time)?;
        entry.last_used_at = store.started_at;
        let (_, deepest_id) = Some(store.deepest_block).filter(|&(position, _)| position < entry.position)?;
        let is_resident = self.queues.get(deepest_id).is_some();
        // A block behind a hole goes before the blocks of the remaining prefix.
        let find_front = |family| self.queues.get_front(family, queues[family]).map(|(id, _)| id);
        Some(if is_resident { [Some(deepest_id); FAMILY_COUNT] } else { std::array::from_fn(find_front) })
    }

    /// Returns the least recently used block of an abandoned version that has the tenant of block `id`, and has been
    /// idle for longer than that block.
    fn find_block_of_idle_version(&self, id: BlockId) -> Option<BlockId> {
        let (queues, (entry, _)) = self.queues.get(id)?;
        let (idle_time, version_index) = self.versions.find_least_recent(queues[BY_VERSION], self.clock)?;
        let (idle_id, _) = self.queues.get_front(BY_VERSION, version_index)?;
        (idle_time > self.compute_age(entry.last_used_at)).then_some(idle_id)
    }
}

impl EvictionPolicy for HitDensityPolicy {
    fn insert(&mut self, id: BlockId, size_bytes: u64, context: PutContext) {
        self.insert_block(id, (), size_bytes, context);
    }

    fn get_clock(&self) -> u64 {
        self.clock
    }

    fn record_use(&mut self, id: BlockId, kind: UseKind) {
        self.use_block(id, kind);
    }

    fn remove(&mut self, id: BlockId) -> bool {
        self.remove_block(id).is_some()
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        self.select_victim(None).filter(|&id| self.remove(id))
    }

    fn len(&self) -> usize {
        self.queues.len()
    }
}
