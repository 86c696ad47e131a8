//! Charges a put to its tenant's quota.
//!
//! A writer's block is charged at its first byte, so reservations without data keep no other write out. A store call
//! that exceeds the quota keeps its leading blocks, in whichever order they arrive.

use kvfence_core::eviction::EvictionLimit;
use kvfence_core::message::Refusal;

use super::block_store::{BlockStore, State};
use super::claims::{Abortable, PutHandle};
use super::index::VictimRule;
use super::put::NotReserved;
use super::reservation::{BlockSource, ClaimGuard, ClaimStage, OpenPut, Reservation};
use crate::arena::Allocation;

impl Reservation {
    /// Gives the put its memory unless it has some or needs none, or else aborts it.
    pub(super) fn allocate_deferred_memory(&self) {
        // Each further attempt follows the abort of another put, except one: a competitor may just have committed.
        let mut is_last_attempt = false;
        loop {
            let mut guard = self.slot.lock();
            let Ok(OpenPut { memory: memory @ None, claim, .. }) = &mut *guard else { return };
            let store = claim.store.clone();
            if store.is_superseded(claim) {
                return;
            }
            let refusal = match store.allocate_charged(claim) {
                Ok(allocation) => return *memory = Some(allocation),
                Err(NotReserved::Refused(refusal) | NotReserved::LimitReached(refusal)) => refusal,
                Err(error) => unreachable!("`allocate_charged` returned {error:?}"),
            };
            let competitor = store.state.lock().take_competitor(claim);
            // Two puts may abort each other, so neither holds its slot meanwhile.
            drop(guard);
            let was_last_attempt = std::mem::replace(&mut is_last_attempt, competitor.is_none());
            match competitor {
                Some(competitor) => competitor.upgrade().into_iter().for_each(|put| put.abort(refusal)),
                None if was_last_attempt => return self.slot.abort(refusal),
                None => {}
            }
        }
    }
}

impl State {
    /// Returns a put that must leave its memory to `claim`: a stalled one of the same key, or a later one of the same
    /// store call.
    fn take_competitor(&mut self, claim: &ClaimGuard) -> Option<PutHandle> {
        let stalled = self.claims.revoke_stalled(claim.id, claim.progress.get_time());
        stalled.or_else(|| Some(self.claims.find_deepest_charge(claim.find_store_position()?)?.1))
    }
}

impl BlockStore {
    /// Returns the memory of a new claim, or `None` if it waits for its first byte. All other blocks are refused before
    /// their transfer.
    pub(super) fn allocate_at_grant(
        &self,
        claim: &mut ClaimGuard,
    ) -> Result<Option<Allocation>, NotReserved> {
        let is_deferred = matches!(claim.source, BlockSource::Writer(_))
            && self.context.get_quota(&claim.partition.namespace.tenant).is_some();
        (!is_deferred).then(|| self.allocate_charged(claim)).transpose()
    }

    /// Whether another commit or a purge has made the data of `claim` useless, so that it must evict nothing.
    fn is_superseded(&self, claim: &ClaimGuard) -> bool {
        let name = self.create_name(&claim.partition.namespace, &claim.key);
        claim.partition.is_purged()
            || self.state.lock().find_block(&name, claim.progress.get_time()).is_some()
    }

    fn allocate_charged(&self, claim: &mut ClaimGuard) -> Result<Allocation, NotReserved> {
        if claim.stage == ClaimStage::Deferred {
            self.charge_claim(claim)?;
        }
        let (block_bytes, rule) = (claim.partition.namespace.block_bytes, claim.get_victim_rule());
        self.allocate(block_bytes, claim.id, rule).ok_or(NotReserved::Refused(Refusal::OutOfMemory))
    }

    /// Counts `claim` as memory of its tenant, and evicts as many of the tenant's blocks as its quota requires.
    fn charge_claim(&self, claim: &mut ClaimGuard) -> Result<(), NotReserved> {
        let (partition, mut rule) = (&claim.partition, claim.get_victim_rule());
        let (tenant, footprint) = (&partition.namespace.tenant, partition.footprint);
        let quota = self.context.get_quota(tenant);
        let lacks_room =
            |used_bytes: usize| quota.is_some_and(|quota| (used_bytes + footprint) as u64 > quota);
        // Declared before the lock guard, so dropped after it.
        let mut victims = Vec::new();
        let mut state = self.state.lock();
        let State { index, claims, .. } = &mut *state;
        let usage = index.get_tenant_usage(tenant);
        if lacks_room(usage.reserved_bytes - usage.deferred_bytes) {
            return Err(match claim.source {
                BlockSource::Writer(_) | BlockSource::Replica(_) => {
                    NotReserved::Refused(Refusal::QuotaExceeded)
                }
                BlockSource::Node(_) | BlockSource::NodeToDisk(_) => {
                    NotReserved::LimitReached(Refusal::QuotaExceeded)
                }
            });
        }
        // An open put of the same call goes before a committed block that precedes it.
        if let VictimRule::Limited(EvictionLimit::Put(context)) = &mut rule
            && let Some((position, _)) =
                claim.find_store_position().and_then(|own| claims.find_deepest_charge(own))
        {
            context.position = position;
        }
        // The excess over a lowered quota is left to the maintenance.
        let mut evicted_bytes = 0;
        while evicted_bytes < footprint && lacks_room(index.get_tenant_usage(tenant).count_held_bytes()) {
            let victim = index.evict_from_tenant(partition, rule);
            let victim = victim.ok_or(NotReserved::Refused(Refusal::QuotaExceeded))?;
            self.context.counters.quota_evictions.inc_by((!victim.partition.is_purged()).into());
            evicted_bytes += victim.partition.footprint;
            victims.push(victim);
        }
        index.set_deferred(partition, false);
        claim.stage = ClaimStage::Charged;
        if let Some(position) = quota.and(claim.find_store_position()) {
            claims.record_charge(claim.id, &claim.progress, position);
        }
        Ok(())
    }
}
