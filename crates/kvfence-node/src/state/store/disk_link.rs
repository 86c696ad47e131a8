//! Keeps the disk tier's entries in step with the memory. Every call runs under the store's lock.
//!
//! A *copy* is one commit of one key. It is in memory, has an entry in the tier, or both. If it has both, they agree in
//! the commit id, the placement, the age and the first child, so the copy is the same wherever a request finds it.

use std::sync::Arc;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{BlockInfo, BlockName as DiskName, TenantLimits};
use kvfence_disk::shared_state::{SharedState, StateGuard};
use kvfence_disk::state::{DiskState, Probe, WriteCause};

use super::block::{BlockName, CommittedBlock};
use super::context::StoreContext;

/// A block that leaves memory before its write is lost. So eviction spares unwritten blocks while they fill at most this
/// fraction of the memory, and moves wait to stay below it. A drive that falls further behind displaces no other block.
pub(super) const UNWRITTEN_SHARE_DIVISOR: usize = 4;

/// The tier, for the one store that may use it.
pub(super) struct DiskLink {
    state: Arc<SharedState>,
    context: StoreContext,
}

impl DiskLink {
    pub(super) fn new(context: &StoreContext) -> Option<Self> {
        Some(Self { state: context.disk()?.clone(), context: context.clone() })
    }

    pub(super) fn lock(&self) -> StateGuard<'_> {
        self.state.lock()
    }

    /// See [`DiskState::probe`].
    pub(super) fn probe(&self, name: &BlockName, now: Timestamp) -> Option<Probe> {
        self.lock().probe(name.to_disk_name(), TenantLimits::new(name.max_age, None, now))
    }

    /// Like [`Self::probe`], but also finds a record that is being written.
    pub(super) fn find_entry(&self, name: &BlockName, now: Timestamp) -> Option<BlockInfo> {
        let info = self.lock().find_block(name.id).filter(|block| block.name == name.to_disk_name())?.info;
        (!info.age_origin.is_expired(name.max_age, now)).then_some(info)
    }

    /// Gives `block`, which is about to replace the entry with `id`, the age and the first child of that entry.
    pub(super) fn pass_on_entry(&self, id: BlockId, block: &CommittedBlock, now: Timestamp) {
        let (namespace, max_age) = (block.namespace(), self.context.get_max_age(&block.namespace().tenant));
        if let Some(info) = self.find_entry(&BlockName { id, namespace, key: &block.key, max_age }, now) {
            block.age_origin.store(block.age_origin.load().min(info.age_origin));
            block.first_child.store(info.first_child.or(block.first_child.load()));
        }
    }

    /// Asks for a record of `block`, which is in memory, unless it has one.
    pub(super) fn offer_block(
        &self,
        block: &CommittedBlock,
        position: u32,
        cause: WriteCause,
        now: Timestamp,
    ) {
        let info = BlockInfo {
            commit_id: block.commit_id,
            checksum: block.checksum,
            age_origin: block.age_origin.load(),
            placement: block.placement.load(),
            first_child: block.first_child.load(),
            position,
        };
        let limits = self.context.get_disk_limits(&block.namespace().tenant, now);
        self.lock().offer(block.to_disk_name(), info, cause, limits, now);
    }

    /// Calls `update` if the tier has an entry with `id`.
    pub(super) fn update_entry(&self, id: BlockId, update: impl FnOnce(&mut DiskState, DiskName)) {
        let mut state = self.lock();
        if let Some((namespace, key)) =
            state.find_block(id).map(|block| (block.name.namespace.clone(), *block.name.key))
        {
            update(&mut state, DiskName { namespace: &namespace, key: &key });
        }
    }
}

impl BlockName<'_> {
    pub(super) fn to_disk_name(&self) -> DiskName<'_> {
        DiskName { namespace: self.namespace, key: self.key }
    }
}

impl CommittedBlock {
    pub(super) fn to_disk_name(&self) -> DiskName<'_> {
        DiskName { namespace: self.namespace(), key: &self.key }
    }
}
