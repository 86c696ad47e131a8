//! What an eviction among one tenant's blocks needs: the tenant's time scale and its own reuse model.
//! Times are on the node's clock, which counts the inserted bytes of all tenants.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU8;

use slab::Slab;

use super::protection::Protection;
use super::reuse_model::ReuseModel;

const CHECKPOINTS_PER_TURNOVER: u64 = 64;

/// The index of a tenant's model, plus one. Each ghost stores it, so only 255 tenants have a model, and
/// the others use the node's.
pub(super) type ModelId = NonZeroU8;

/// Converts a tenant's inserted bytes to the node's time.
#[derive(Debug, Default)]
struct Timeline {
    resident_bytes: u64,
    inserted_bytes: u64,
    /// `inserted_bytes` and the node's time before some recent insertions, newest first.
    checkpoints: VecDeque<(u64, u64)>,
}

impl Timeline {
    fn record_insertion(&mut self, size_bytes: u64, now: u64) {
        let interval_bytes = (self.resident_bytes - size_bytes) / CHECKPOINTS_PER_TURNOVER;
        if self.checkpoints.front().is_none_or(|&(bytes, _)| self.count_bytes_since(bytes) >= interval_bytes)
        {
            self.checkpoints.truncate(CHECKPOINTS_PER_TURNOVER as usize - 1);
            self.checkpoints.push_front((self.inserted_bytes, now.wrapping_sub(size_bytes)));
        }
        self.inserted_bytes = self.inserted_bytes.wrapping_add(size_bytes);
    }

    fn count_bytes_since(&self, inserted_bytes: u64) -> u64 {
        self.inserted_bytes.wrapping_sub(inserted_bytes)
    }

    /// Returns the time in which the tenant last inserted its resident bytes divided by `divisor`.
    fn compute_duration(&self, divisor: u64, now: u64) -> u64 {
        let own_bytes = self.resident_bytes / divisor;
        let index = self.checkpoints.partition_point(|&(bytes, _)| self.count_bytes_since(bytes) < own_bytes);
        let checkpoint = self.checkpoints.get(index).or(self.checkpoints.back());
        own_bytes
            + checkpoint.map_or(0, |&(bytes, time)| now.wrapping_sub(time) - self.count_bytes_since(bytes))
    }
}

#[derive(Debug, Default)]
struct Tenant {
    hash: u64,
    block_count: usize,
    timeline: Timeline,
    protection: Protection,
    /// Whether its quota has evicted a block.
    is_limited: bool,
    model_id: Option<ModelId>,
}

/// Gives each tenant an index, which is reused after the tenant's last block.
#[derive(Debug, Default)]
pub(super) struct Tenants {
    indexes: BTreeMap<u64, usize>,
    records: Slab<Tenant>,
    models: Slab<ReuseModel>,
}

impl Tenants {
    pub fn find_index(&self, hash: u64) -> Option<usize> {
        self.indexes.get(&hash).copied()
    }

    /// Counts a resident block, and returns its tenant's index.
    pub fn add_block(&mut self, hash: u64, size_bytes: u64) -> usize {
        let create_record = || self.records.insert(Tenant { hash, ..Tenant::default() });
        let index = *self.indexes.entry(hash).or_insert_with(create_record);
        self.records[index].block_count += 1;
        self.records[index].timeline.resident_bytes += size_bytes;
        index
    }

    /// Records that the insertion of a block, which is already counted, advanced the node's clock to `now`.
    pub fn record_insertion(&mut self, index: usize, size_bytes: u64, now: u64) {
        let Tenant { timeline, model_id, .. } = &mut self.records[index];
        timeline.record_insertion(size_bytes, now);
        if let Some(id) = *model_id {
            let compute_turnover = || timeline.compute_duration(1, now);
            self.models[to_model_index(id)].record_insertion(
                size_bytes,
                timeline.resident_bytes,
                compute_turnover,
            );
        }
    }

    pub fn remove_block(&mut self, index: usize, size_bytes: u64) {
        let tenant = &mut self.records[index];
        tenant.timeline.resident_bytes -= size_bytes;
        tenant.block_count -= 1;
        if tenant.block_count == 0 {
            let Tenant { hash, model_id, .. } = self.records.remove(index);
            self.indexes.remove(&hash);
            model_id.map(|id| self.models.remove(to_model_index(id)));
        }
    }

    /// Records that the tenant inserted a block at `now`, whose chain started at `chain_started_at`.
    pub fn protect_chain(&mut self, index: usize, chain_started_at: u64, now: u64) {
        let Tenant { timeline, protection, .. } = &mut self.records[index];
        protection.record_insertion(chain_started_at, now, |divisor| timeline.compute_duration(divisor, now));
    }

    pub fn compute_max_protected_age(&self, index: usize, now: u64) -> u64 {
        self.records[index]
            .protection
            .compute_max_age(now, |divisor| self.compute_duration(index, divisor, now))
    }

    /// Returns the time in which the tenant last inserted its resident bytes divided by `divisor`.
    pub fn compute_duration(&self, index: usize, divisor: u64, now: u64) -> u64 {
        self.records[index].timeline.compute_duration(divisor, now)
    }

    pub fn get_model_id(&self, index: usize) -> Option<ModelId> {
        self.records[index].model_id
    }

    pub fn is_limited(&self, index: usize) -> bool {
        self.records[index].is_limited
    }

    /// Also gives the tenant a copy of `node_model`, unless it has a model or no id is free.
    pub fn mark_limited(&mut self, index: usize, node_model: &ReuseModel) {
        self.records[index].is_limited = true;
        if self.records[index].model_id.is_none()
            && let Ok(id) = u8::try_from(self.models.vacant_key() + 1)
        {
            self.models.insert(node_model.clone());
            self.records[index].model_id = ModelId::new(id);
        }
    }

    pub fn get_model(&self, index: usize) -> Option<&ReuseModel> {
        self.models.get(to_model_index(self.get_model_id(index)?))
    }

    /// A ghost can outlive its tenant's last block. Its `id` then names no model, or another tenant's.
    pub fn find_model_mut(&mut self, id: Option<ModelId>) -> Option<&mut ReuseModel> {
        self.models.get_mut(to_model_index(id?))
    }
}

fn to_model_index(id: ModelId) -> usize {
    usize::from(id.get() - 1)
}
