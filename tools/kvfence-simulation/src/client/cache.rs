//! A client's use of its host cache.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_client::KeyChain;
use kvfence_client::state::CallId;
use kvfence_core::acceptance::LeaseEvidence;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::Commit;
use kvfence_core::ring::Epoch;

use super::Client;
use crate::checker::{Payload, generate_payload};
use crate::context::Context;
use crate::fault::Defect;
use crate::host_cache::{CachedBlock, Slot};
use crate::message::ClientMessage;
use crate::network::HostId;

/// The rate at which a client copies and hashes cached blocks, with all its threads.
const COPY_BYTES_PER_SECOND: f64 = 16e9;
/// The time until a task has checked the host cache for a call's blocks.
const CHECK_TIME: Duration = Duration::from_micros(100);
/// The mean time between a client's rounds of rechecks, and the time after which a copy is due.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
const RECHECK_AGE: Duration = Duration::from_secs(20);

/// Whether `host` has a copy of block `index` of `keys` under `epoch`.
pub(super) fn has_copy(host: HostId, keys: &KeyChain, index: usize, epoch: Epoch, context: &Context) -> bool {
    context.host_caches[&host].iter_slots(&keys.keys()[index]).any(|slot| {
        let is_own_namespace = slot.namespace == *keys.identity().namespace();
        slot.block.is_some_and(|block| match context.settings.defect {
            Some(Defect::TrustCachedCommit) => is_own_namespace,
            Some(Defect::ShareCacheAcrossTenants) => true,
            _ => is_own_namespace && block.grant.epoch == epoch,
        })
    })
}

impl Client {
    /// Returns the cached payload of a call's block, and the commit to check it against.
    fn read_cache(
        &self,
        call: CallId,
        (index, commit): (usize, Commit),
        epoch: Epoch,
        context: &mut Context,
    ) -> Option<(Payload, Commit)> {
        let keys = &self.calls.get(&call)?.request.keys;
        let (namespace, key) = (keys.identity().namespace(), &keys.keys()[index]);
        let cache = context.host_caches.get_mut(&self.host)?;
        match context.settings.defect {
            Some(Defect::TrustCachedCommit) => {
                cache.find_slot(namespace, key)?.block.map(|block| (block.payload, block.commit))
            }
            Some(Defect::ShareCacheAcrossTenants) => {
                cache.iter_slots(key).next()?.block.map(|block| (block.payload, commit))
            }
            _ => cache.confirm(namespace, key, epoch, Some(&commit)).map(|block| (block.payload, commit)),
        }
    }

    pub(super) fn schedule_cache_check(
        &self,
        call: CallId,
        blocks: Vec<(usize, Epoch)>,
        context: &mut Context,
    ) {
        context.network.draw_pause(self.host);
        self.schedule(CHECK_TIME, ClientMessage::CheckCache { call, blocks }, context);
    }

    pub(super) fn check_cache(&mut self, call: CallId, blocks: &[(usize, Epoch)], context: &mut Context) {
        let Some(keys) = self.calls.get(&call).map(|call| &call.request.keys) else { return };
        let results: Vec<_> = blocks
            .iter()
            .map(|&(index, epoch)| (index, has_copy(self.host, keys, index, epoch, context)))
            .collect();
        self.state.handle_cache_check(context.network.read_clock(self.host), call, &results);
    }

    pub(super) fn search_cache(
        &mut self,
        call: CallId,
        evidence: LeaseEvidence,
        mut blocks: Vec<(usize, Commit)>,
        context: &mut Context,
    ) {
        let mut results = Vec::with_capacity(blocks.len());
        blocks.retain(|&block| {
            let is_cached = self.read_cache(call, block, evidence.grant.epoch, context).is_some();
            results.push((block.0, is_cached));
            is_cached
        });
        self.state.handle_cache_search(context.network.read_clock(self.host), call, &results);
        if !blocks.is_empty() {
            let byte_count = blocks.len() * context.groups[self.group_index].workload.block_bytes;
            let now = context.network.now;
            self.copies_end_at = self.copies_end_at.max(now)
                + Duration::from_secs_f64(byte_count as f64 / COPY_BYTES_PER_SECOND);
            context.network.draw_pause(self.host);
            self.schedule(self.copies_end_at - now, ClientMessage::Copy { call, evidence, blocks }, context);
        }
    }

    pub(super) fn copy_cached_blocks(
        &mut self,
        call: CallId,
        evidence: &LeaseEvidence,
        blocks: Vec<(usize, Commit)>,
        context: &mut Context,
    ) {
        for (index, commit) in blocks {
            let cached = self.read_cache(call, (index, commit), evidence.grant.epoch, context);
            let block = cached.and_then(|(mut payload, commit)| {
                context.network.corrupt_payload(&mut payload);
                self.write_block(call, index, commit, &payload, context)
            });
            self.state.handle_cached_block(
                context.network.read_clock(self.host),
                call,
                index,
                block,
                evidence,
            );
            self.run_actions(context);
        }
    }

    /// Keeps the payload that this client uploaded, as the copy of `commit`.
    pub(super) fn keep_stored_block(
        &self,
        call: CallId,
        index: usize,
        grant: LeaseGrant,
        commit: Commit,
        context: &mut Context,
    ) {
        let Some(call) = self.calls.get(&call).filter(|_| context.settings.keeps_stores) else { return };
        let (keys, attempt_id) = (&call.request.keys, call.slots[index].attempt_ids.last().copied());
        let payload = generate_payload(attempt_id.expect("a committed block was uploaded"));
        let block = CachedBlock { grant, commit, payload, confirmed_at: context.network.now };
        let cache = context.host_caches.get_mut(&self.host).expect("the host has a cache");
        cache.insert(keys.identity().namespace(), keys.keys()[index], block);
        context.count_event("kept stores");
    }

    pub(super) fn schedule_recheck(&self, context: &mut Context) {
        if context.host_caches.contains_key(&self.host) {
            let delay = RECHECK_INTERVAL / 2 + context.network.draw_duration(RECHECK_INTERVAL);
            self.schedule(delay, ClientMessage::Recheck, context);
        }
    }

    pub(super) fn recheck_cache(&mut self, context: &mut Context) {
        let (cache, now) =
            (context.host_caches.get_mut(&self.host).expect("the host has a cache"), context.network.now);
        let mut groups = BTreeMap::<_, (_, Vec<_>)>::new();
        for Slot { namespace, key, block } in cache.slots.values_mut().flatten() {
            if let Some(block) = block.as_mut().filter(|block| now >= block.confirmed_at + RECHECK_AGE) {
                block.confirmed_at = now;
                let group = (block.grant.epoch, &namespace.tenant, &namespace.model_version);
                groups.entry(group).or_insert((&*namespace, Vec::new())).1.push(*key);
            }
        }
        for ((epoch, ..), (namespace, keys)) in groups {
            self.state.handle_recheck(context.network.read_clock(self.host), namespace, epoch, &keys);
        }
        self.schedule_recheck(context);
    }
}
