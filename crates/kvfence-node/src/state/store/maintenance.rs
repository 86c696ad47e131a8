//! The store's background work. Each step holds the lock for a bounded number of blocks.

use std::time::Duration;

use kvfence_core::time::Timestamp;
use parking_lot::MutexGuard;

use super::block_store::{BlockStore, MAX_REMOVALS_PER_LOCK};
use super::claims::abort_put;
use super::index::Index;
use super::index::VictimRule;
use super::partition::Partition;
use crate::evidence::RemovalCause;

/// How often a node calls [`BlockStore::run_maintenance`].
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

impl BlockStore {
    /// Releases purged and expired blocks and purged reservations, applies changed quotas, and erases
    /// free memory and the unwritten memory of slow puts.
    pub fn run_maintenance(&self, now: Timestamp) {
        self.run_in_batches(|index| index.update_removals(now));
        self.release_purged();
        let mut last_id = 0;
        while let Some(partition) = { self.state.lock().index.find_next_partition(last_id) } {
            last_id = partition.id;
            if let Some(max_age) = self.context.get_max_age(&partition.namespace.tenant) {
                self.release_expired(&partition, max_age, now);
            }
            self.apply_quota(&partition);
        }
        let slots = self.state.lock().claims.list_slots(MAINTENANCE_INTERVAL, now);
        slots.iter().filter_map(|slot| slot.upgrade()).for_each(|slot| slot.erase_stale_bytes());
        self.context.arena.erase_free_memory();
    }

    /// Ends the epoch: removes and erases all blocks, and refuses every later reservation and commit.
    pub fn close(&self) {
        self.drop_disk_blocks();
        let mut state = self.state.lock();
        state.is_closed = true;
        for (tenant, _) in state.index.list_tenants() {
            state.index.purge(&tenant, None);
        }
        state.has_purged_claims = true;
        drop(state);
        self.release_purged();
        self.context.arena.erase_free_memory();
    }

    fn release_purged(&self) {
        let mut state = self.state.lock();
        let unpinned_blocks = state.index.release_write_pins();
        let has_purged_claims = std::mem::take(&mut state.has_purged_claims);
        let slots = if has_purged_claims { state.claims.revoke_purged() } else { Vec::new() };
        drop((state, unpinned_blocks));
        slots.into_iter().for_each(abort_put);
        self.run_in_batches(Index::remove_purged);
    }

    fn release_expired(&self, partition: &Partition, max_age: Duration, now: Timestamp) {
        let block_count = self.run_in_batches(|index| {
            let id = index.find_oldest(partition.id).filter(|_| !partition.is_purged())?;
            index.get(id)?.is_expired(Some(max_age), now).then(|| index.remove_for(id, RemovalCause::MaxAge))
        });
        self.context.counters.expired_blocks.inc_by(block_count);
    }

    fn apply_quota(&self, partition: &Partition) {
        let tenant = &partition.namespace.tenant;
        let Some(quota) = self.context.get_quota(tenant) else { return };
        let block_count = self.run_in_batches(|index| {
            let usage = index.get_tenant_usage(tenant);
            let is_exceeded = usage.count_held_bytes() as u64 > quota && usage.purged_bytes == 0;
            is_exceeded.then(|| index.evict_from_tenant(partition, VictimRule::Any))?
        });
        self.context.counters.quota_evictions.inc_by(block_count);
    }

    /// Calls `step` until it returns `None`, drops its results outside the lock, and returns their number.
    fn run_in_batches<T>(&self, mut step: impl FnMut(&mut Index) -> Option<T>) -> u64 {
        let mut step_count = 0;
        loop {
            let mut state = self.state.lock();
            let results: Vec<_> = (0..MAX_REMOVALS_PER_LOCK).map_while(|_| step(&mut state.index)).collect();
            MutexGuard::unlock_fair(state);
            step_count += results.len() as u64;
            if results.len() < MAX_REMOVALS_PER_LOCK {
                return step_count;
            }
        }
    }
}
