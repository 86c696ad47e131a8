//! Second copies of hot runs, which let a reader choose the shorter of two queues. `journal/hot-runs.md` has the reasons.
//!
//! A replica is an ordinary moved copy on the last target of its placement, with a receipt from the first one. So it is
//! where readers look, and has the age, the purges and the lease of any move. It is evicted first, unless it is among
//! the most popular ones within a fixed share of the memory.

use std::sync::Arc;

use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::Refusal;
use kvfence_core::message::moves::OfferedBlock;
use kvfence_core::popularity::Popularity;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;

use super::age::AgeOrigin;
use super::block::BlockHandle;
use super::block_store::{BlockStore, State};
use super::put::NotReserved;
use super::receipts::CopyReceipt;
use super::replica_table::{Original, ReplicaSource};
use super::reservation::{BlockSource, Reservation};
use super::ring_view::TargetCheck;
use crate::arena::compute_footprint;

/// A block is hot from this use count on. Sending its replica costs as much as one use.
const MIN_USE_COUNT: f64 = 8.0;
/// Replicas take at most the memory, and a tenant's quota, divided by this.
const MEMORY_DIVISOR: usize = 16;

/// The result of [`BlockStore::find_other_copy`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum OtherCopy {
    /// The member with this `Epoch::incarnation` has confirmed a copy.
    Held(u64),
    /// The next poll of the handover offers a replica.
    Requested,
    None,
}

impl State {
    /// Makes the copy with `id`, which `check` has just accepted, a replica. Returns `false` if the targets have changed
    /// since, so that the handover must decide on the copy.
    pub(super) fn keep_replica(&mut self, id: BlockId, check: TargetCheck, source: ReplicaSource) -> bool {
        let targets_version = self.ring_view.targets_version();
        if check.targets_version() != targets_version {
            return false;
        }
        let receipt = CopyReceipt { receiver: source.sender, targets_version, is_redundant: true };
        self.index.keep_replica(id, receipt);
        // The reservations of one get have all passed the same check.
        if self.index.replicas.get_tenant_bytes(source.tenant) > source.tenant_limit_bytes {
            self.index.set_receipt(id, Some(receipt));
        }
        while self.index.replicas.total_bytes() > source.limit_bytes
            && let Some((_, coldest)) = self.index.find_coldest_replica()
        {
            self.index.set_receipt(coldest, self.index.get_receipt(coldest));
        }
        true
    }
}

impl BlockStore {
    /// Looks for another copy of a block in memory that a reader would have to wait for. With `may_replicate`, a hot
    /// block without one is offered, and again whenever its use count has doubled or lasted for a half-life.
    pub(crate) fn find_other_copy(
        &self,
        (namespace, key): (&Namespace, &BlockKey),
        may_replicate: bool,
        now: Timestamp,
    ) -> OtherCopy {
        let (name, mut state) = (self.create_name(namespace, key), self.state.lock());
        let Some(block) = state.find_block(&name, now) else { return OtherCopy::None };
        let (handle, popularity) = (block.create_handle(name.id), block.popularity.load());
        let original = state.index.replicas.originals.get(&name.id).copied();
        let receipt = state.index.get_receipt(name.id).filter(|receipt| receipt.is_redundant);
        if let Some(holder) = receipt.map(|receipt| receipt.receiver).or_else(|| original?.holder) {
            return OtherCopy::Held(holder);
        }
        let requested_rank = popularity.to_rank();
        if !may_replicate
            || popularity.compute_use_count(now) < MIN_USE_COUNT
            || original.is_some_and(|original| !requested_rank.is_twice(original.requested_rank))
        {
            return OtherCopy::None;
        }
        state.index.replicas.originals.insert(name.id, Original { requested_rank, holder: None });
        state.hot_copies.push(handle);
        OtherCopy::Requested
    }

    /// Returns the copies for which [`Self::find_other_copy`] has requested a replica since the last call.
    pub(crate) fn take_hot_copies(&self) -> Vec<BlockHandle> {
        std::mem::take(&mut self.state.lock().hot_copies)
    }

    /// Whether the block waits for the confirmation of its replica.
    pub(crate) fn awaits_replica(&self, namespace: &Namespace, key: &BlockKey) -> bool {
        let id = self.create_name(namespace, key).id;
        self.state.lock().index.replicas.originals.get(&id).is_some_and(|original| original.holder.is_none())
    }

    /// Records that `holder` has a replica of the copy.
    pub(crate) fn confirm_replica(&self, handle: BlockHandle, holder: Epoch) {
        if let Some(original) = self.state.lock().index.replicas.originals.get_mut(&handle.id) {
            original.holder = Some(holder.incarnation);
        }
    }

    /// Ends the redirects to a replica that a reader has not found.
    pub(crate) fn forget_replica(&self, namespace: &Namespace, key: &BlockKey) {
        let id = self.create_name(namespace, key).id;
        if let Some(original) = self.state.lock().index.replicas.originals.get_mut(&id) {
            original.holder = None;
        }
    }

    /// Like [`Self::reserve_moved`], for a replica. If the replicas' memory is full, the block must be twice as popular
    /// as the one that it displaces, so that equally popular ones do not take turns.
    pub(crate) fn reserve_replica(
        self: &Arc<Self>,
        OfferedBlock { namespace, key, metadata, .. }: &OfferedBlock,
        sender: Epoch,
        exported_after: Timestamp,
        now: Timestamp,
    ) -> Result<Reservation, NotReserved> {
        let check = self.get_ring_view().check_target(metadata.placement);
        let check = check.filter(|check| !check.is_first_target()).ok_or(NotReserved::NotTarget)?;
        let (name, age_origin) =
            (self.create_name(namespace, key), AgeOrigin::new(metadata.age, exported_after));
        let (footprint, tenant) =
            (compute_footprint(namespace.block_bytes), self.context.compute_version_id(namespace).tenant);
        let limit_bytes = self.context.arena.capacity_bytes() / MEMORY_DIVISOR;
        let tenant_limit_bytes = self
            .context
            .get_quota(&namespace.tenant)
            .map_or(usize::MAX, |quota| quota as usize / MEMORY_DIVISOR);
        let rank = Popularity::from_value(metadata.popularity, now).to_rank();

        let mut state = self.state.lock();
        let replicas = &state.index.replicas;
        let has_room = replicas.is_replica(name.id)
            || replicas.get_tenant_bytes(tenant) + footprint <= tenant_limit_bytes
                && (replicas.total_bytes() + footprint <= limit_bytes
                    || footprint <= limit_bytes
                        && state
                            .index
                            .find_coldest_replica()
                            .is_some_and(|(coldest, _)| rank.is_twice(coldest)));
        drop(state);
        if !has_room || age_origin.is_expired(name.max_age, now) {
            return Err(NotReserved::Refused(Refusal::OutOfMemory));
        }
        let source = ReplicaSource {
            metadata: *metadata,
            sender: sender.incarnation,
            tenant,
            limit_bytes,
            tenant_limit_bytes,
        };
        self.reserve_block(&name, check, BlockSource::Replica(source), age_origin, now)
    }
}
