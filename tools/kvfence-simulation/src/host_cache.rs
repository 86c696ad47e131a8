//! A host cache as a map. A key gets a slot while there is room, and keeps it.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Batch, Commit, Reply};
use kvfence_core::ring::Epoch;

use crate::checker::Payload;

#[derive(Clone, Copy)]
pub struct CachedBlock {
    /// What the owner said when it sent the block. Only defects use more than the epoch and the commit id.
    pub grant: LeaseGrant,
    pub commit: Commit,
    pub payload: Payload,
    /// The true time of the last insertion or recheck.
    pub confirmed_at: Duration,
}

pub struct HostCache {
    free_slot_count: usize,
    /// By the short hash of the key, with one slot for each namespace.
    pub slots: BTreeMap<u64, Vec<Slot>>,
}

pub struct Slot {
    pub namespace: Namespace,
    pub key: BlockKey,
    pub block: Option<CachedBlock>,
}

impl HostCache {
    pub fn new(slot_count: usize) -> Self {
        Self { free_slot_count: slot_count, slots: BTreeMap::new() }
    }

    pub fn insert(&mut self, namespace: &Namespace, key: BlockKey, block: CachedBlock) {
        if let Some(slot) = self.find_slot(namespace, &key) {
            slot.block = Some(block);
        } else if self.free_slot_count > 0 {
            self.free_slot_count -= 1;
            let slots = self.slots.entry(key.to_short_hash()).or_default();
            slots.reserve_exact(1);
            slots.push(Slot { namespace: namespace.clone(), key, block: Some(block) });
        }
    }

    /// Returns the copy if it is the one of `commit` under `epoch`. Erases one that this epoch no longer holds.
    pub fn confirm(
        &mut self,
        namespace: &Namespace,
        key: &BlockKey,
        epoch: Epoch,
        commit: Option<&Commit>,
    ) -> Option<CachedBlock> {
        let slot = self.find_slot(namespace, key)?;
        slot.block.take_if(|block| {
            block.grant.epoch == epoch && commit.is_none_or(|commit| commit.id != block.commit.id)
        });
        slot.block.filter(|block| block.grant.epoch == epoch)
    }

    /// For [`Defect::SkipRevalidation`]: repeats what the owner said earlier, if all keys are cached.
    pub fn forge_probe_reply(&self, batch: &Batch) -> Option<Reply> {
        let find_block = |key| {
            let slot = self.iter_slots(key).find(|slot| slot.namespace == batch.namespace)?;
            slot.block.filter(|block| block.grant.epoch == batch.epoch)
        };
        let blocks: Vec<_> = batch.keys.iter().map(find_block).collect::<Option<_>>()?;
        let commits = blocks.iter().map(|block| Some(block.commit)).collect();
        Some(Reply::Probed {
            grant: blocks.first()?.grant,
            wait: Duration::ZERO,
            demand_bytes: 0,
            commits,
            disk: Default::default(),
        })
    }

    pub fn iter_slots(&self, key: &BlockKey) -> impl Iterator<Item = &Slot> {
        self.slots.get(&key.to_short_hash()).into_iter().flatten().filter(move |slot| slot.key == *key)
    }

    pub fn find_slot(&mut self, namespace: &Namespace, key: &BlockKey) -> Option<&mut Slot> {
        let mut slots = self.slots.get_mut(&key.to_short_hash())?.iter_mut();
        slots.find(|slot| (&slot.namespace, &slot.key) == (namespace, key))
    }
}
