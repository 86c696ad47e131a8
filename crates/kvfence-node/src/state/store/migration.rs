//! The store's part in a handover: its ring, the copies that may have to move, and their receipts.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::block_metadata::BlockMetadata;
use kvfence_core::eviction::{BlockId, UseHistory};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::Refusal;
use kvfence_core::message::moves::OfferedBlock;
use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::Confirmation;
use kvfence_disk::state::{ListedBlock, MoveForecast};
use parking_lot::MutexGuard;

use super::age::AgeOrigin;
use super::block::{BlockHandle, BlockName, CommittedBlock};
use super::block_store::{BlockStore, State};
use super::disk_link::{DiskLink, UNWRITTEN_SHARE_DIVISOR};
use super::put::NotReserved;
use super::receipts::CopyReceipt;
use super::reservation::{BlockSource, Reservation};
use super::ring_view::{RingView, TargetCheck};
use crate::arena::compute_footprint;

/// The most blocks listed in one hold of the lock.
pub(super) const MAX_LISTED_PER_LOCK: usize = 512;

/// What a scan under one [`RingView::targets_version`] may have missed, at one instant.
pub(crate) struct Unscanned {
    /// The copies that were committed or got another placement since the last call, except those that are on their
    /// first target. Those that were accepted under a later version are left to its scan.
    pub(crate) copies: Vec<BlockHandle>,
    /// The placements of the open reservations from earlier versions.
    pub(crate) older_reservations: Vec<Placement>,
}

/// A copy that has an entry in the disk tier.
#[derive(Clone, Copy)]
pub(crate) struct DiskCopy {
    pub(crate) handle: BlockHandle,
    pub(crate) drive_index: u8,
    /// Whether memory lacks it.
    pub(crate) is_evicted: bool,
    /// Whether its entry has a [`Confirmation`].
    pub(crate) is_confirmed: bool,
}

impl From<ListedBlock<'_>> for DiskCopy {
    fn from(block @ ListedBlock { drive_index, is_evicted, confirmation, .. }: ListedBlock) -> Self {
        Self {
            handle: block.into(),
            drive_index,
            is_evicted,
            is_confirmed: confirmation != Confirmation::None,
        }
    }
}

impl State {
    /// Records that the copy with `id` has been accepted by `check`, whose placement it has.
    pub(super) fn record_acceptance(&mut self, id: BlockId, check: TargetCheck) {
        if !self.ring_view.is_final(check)
            && let Some(handle) = self.index.get_handle(id)
        {
            self.unscanned_copies.push((handle, check.targets_version()));
        }
    }

    /// Returns whether the copy is in memory.
    fn set_receipt(&mut self, handle: BlockHandle, receipt: Option<CopyReceipt>) -> bool {
        let (is_in_memory, version) = (self.find_copy(handle).is_some(), self.ring_view.targets_version());
        if is_in_memory {
            self.index.set_receipt(handle.id, receipt.filter(|receipt| receipt.targets_version == version));
        }
        is_in_memory
    }

    /// Returns the block in memory that `handle` names, unless it is gone or has another placement.
    fn find_copy(&self, handle: BlockHandle) -> Option<&Arc<CommittedBlock>> {
        self.index.get(handle.id).filter(|block| block.create_handle(handle.id) == handle)
    }
}

impl BlockStore {
    /// Replaces the ring against which reservations are checked. Call it from one thread.
    pub fn set_ring(&self, ring: Arc<Ring>) {
        self.replace_view(|previous| previous.create_successor(ring.clone(), self.epoch()));
    }

    /// Makes the node a target of no placement from now on, without the membership store.
    pub(crate) fn withdraw_node(&self) {
        if !self.get_ring_view().is_withdrawn() {
            self.replace_view(|previous| previous.withdraw_node(self.epoch()));
        }
    }

    fn replace_view(&self, create_view: impl Fn(&RingView) -> RingView) {
        loop {
            let previous = self.get_ring_view();
            let view = Arc::new(create_view(&previous));
            // An import of the disk and a drain replace the view too, each once.
            let mut state = self.state.lock();
            if Arc::ptr_eq(&state.ring_view, &previous) {
                state.lost_count_before_drain = view
                    .is_leaving(self.epoch())
                    .then(|| state.lost_count_before_drain.unwrap_or_else(|| state.count_lost_copies()));
                return state.ring_view = view;
            }
        }
    }

    pub(crate) fn get_ring_view(&self) -> Arc<RingView> {
        self.state.lock().ring_view.clone()
    }

    /// Whether some tenant has a maximum age.
    pub(crate) fn has_any_max_age(&self) -> bool {
        self.context.has_any_max_age()
    }

    /// Returns a number that changes whenever a copy is added or gets another placement.
    pub fn get_copy_serial(&self) -> u64 {
        self.state.lock().index.get_copy_serial()
    }

    /// Returns a number that the commit id of each later copy exceeds, and that of no present one.
    pub fn get_last_serial(&self) -> u64 {
        self.state.lock().index.get_last_serial()
    }

    /// Passes each copy that is not purged to `visit`, with whether it is from an earlier epoch. It holds the store's lock
    /// throughout, so it is for checkers.
    pub fn visit_copies(&self, mut visit: impl FnMut(&Namespace, &BlockKey, Placement, bool)) {
        let state = self.state.lock();
        let policy = state.index.get_policy();
        for (.., block) in policy.list_slots(0..policy.count_slots()) {
            if !block.partition.is_purged() {
                visit(
                    block.namespace(),
                    &block.key,
                    block.placement.load(),
                    state.is_imported(block.commit_id),
                );
            }
        }
        if let Some(disk) = state.index.disk().map(DiskLink::lock) {
            for block in disk.list_blocks(0..disk.count_slots()).filter(|block| block.is_evicted) {
                visit(
                    block.name.namespace,
                    block.name.key,
                    block.info.placement,
                    state.is_imported(block.info.commit_id),
                );
            }
        }
    }

    /// Returns the memory of the copy, or 0 if memory lacks it.
    pub(crate) fn get_footprint(&self, handle: BlockHandle) -> usize {
        self.state.lock().find_copy(handle).map_or(0, |block| block.partition.footprint)
    }

    /// Returns the number of entries in the disk tier.
    pub(crate) fn count_disk_entries(&self) -> usize {
        self.context.disk().map_or(0, |disk| disk.lock().count_entries())
    }

    /// Runs `scan`, which calls [`Self::select_copies`] and then [`Self::select_disk_copies`]. A copy that leaves memory
    /// meanwhile is in the second result, and one that returns to memory is in the next [`Self::take_unscanned`].
    pub(crate) fn run_scan<T>(&self, scan: impl FnOnce() -> T) -> T {
        self.state.lock().is_scanning = true;
        let result = scan();
        self.state.lock().is_scanning = false;
        result
    }

    /// Like [`Self::select_copies`] for the entries of the disk tier, most recently used first. They keep no receipts.
    pub(crate) fn select_disk_copies<T>(&self, mut select: impl FnMut(DiskCopy) -> Option<T>) -> Vec<T> {
        let (slot_count, mut selected) =
            (self.context.disk().map_or(0, |disk| disk.lock().count_slots()), Vec::new());
        for start in (0..slot_count).step_by(MAX_LISTED_PER_LOCK) {
            let state = self.state.lock();
            let Some(disk) = state.index.disk().map(DiskLink::lock) else { break };
            let batch: Vec<_> = disk
                .list_blocks(start..start + MAX_LISTED_PER_LOCK)
                .map(|block| ((block.idle_segment_count, block.info.position), DiskCopy::from(block)))
                .collect();
            drop(disk);
            MutexGuard::unlock_fair(state);
            selected.extend(batch.into_iter().filter_map(|(order, copy)| Some((order, select(copy)?))));
        }
        selected.sort_by_key(|&(order, _)| order);
        selected.into_iter().map(|(_, value)| value).collect()
    }

    /// Returns the results of `select` for all copies in memory, most valuable first. It misses only copies that are committed
    /// during the call. `select` runs outside the lock, and may see a copy twice.
    pub(crate) fn select_copies<T>(
        &self,
        mut select: impl FnMut(BlockHandle, Option<CopyReceipt>) -> Option<T>,
    ) -> Vec<T> {
        let slot_count = self.state.lock().index.get_policy().count_slots();
        let mut selected = Vec::new();
        for start in (0..slot_count).step_by(MAX_LISTED_PER_LOCK).rev() {
            let state = self.state.lock();
            let slots = state.index.get_policy().list_slots(start..start + MAX_LISTED_PER_LOCK);
            let batch: Vec<_> = slots
                .filter(|(.., block)| !block.partition.is_purged())
                .map(|(id, rank, position, block)| {
                    ((Reverse(rank), position), block.create_handle(id), state.index.get_receipt(id))
                })
                .collect();
            MutexGuard::unlock_fair(state);
            for (order, handle, receipt) in batch {
                selected.extend(select(handle, receipt).map(|value| (order, handle.commit_id.0, value)));
            }
        }
        // A removal during the scan can move a block into the slots that are still to come.
        selected.sort_unstable_by_key(|&(_, commit_id, _)| commit_id);
        selected.dedup_by_key(|&mut (_, commit_id, _)| commit_id);
        selected.sort_by_key(|&(order, ..)| order);
        selected.into_iter().map(|(.., value)| value).collect()
    }

    /// A reservation from before `targets_version` is in the result of each call until its commit is in one.
    pub(crate) fn take_unscanned(&self, targets_version: u64) -> Unscanned {
        let mut state = self.state.lock();
        let copies = std::mem::take(&mut state.unscanned_copies);
        let older_checks =
            state.claims.iterate_checks().filter(|check| check.targets_version() < targets_version);
        let older_reservations = older_checks.map(|check| check.placement()).collect();
        drop(state);
        let copies = copies.into_iter().filter(|&(_, version)| version <= targets_version);
        Unscanned { copies: copies.map(|(handle, _)| handle).collect(), older_reservations }
    }

    /// Describes the copy at `now`, if it still exists and is neither purged nor expired. It records no use.
    pub(crate) fn export_block(&self, handle: BlockHandle, now: Timestamp) -> Option<OfferedBlock> {
        let state = self.state.lock();
        let Some(block) = state.find_copy(handle) else {
            return self.export_disk_block(state.index.disk()?, handle, now);
        };
        state.find_block(&self.create_name(block.namespace(), &block.key), now)?;
        let metadata = BlockMetadata {
            placement: handle.placement,
            age: block.age_origin.load().compute_age(now),
            popularity: block.popularity.load().compute_value(now),
            first_child: block.first_child.load().to_moved(),
            history: state.index.get_policy().get_history(handle.id)?,
        };
        let (namespace, key, commit_id) = (block.namespace().clone(), block.key, handle.commit_id);
        Some(OfferedBlock { namespace, key, commit_id, metadata, is_on_disk: false, is_replica: false })
    }

    fn export_disk_block(
        &self,
        disk: &DiskLink,
        handle: BlockHandle,
        now: Timestamp,
    ) -> Option<OfferedBlock> {
        let disk = disk.lock();
        let ListedBlock { name, info, .. } =
            disk.find_block(handle.id).filter(|&block| BlockHandle::from(block) == handle)?;
        if info.age_origin.is_expired(self.context.get_max_age(&name.namespace.tenant), now) {
            return None;
        }
        let metadata = BlockMetadata {
            placement: handle.placement,
            age: info.age_origin.compute_age(now),
            popularity: 0,
            first_child: info.first_child.to_moved(),
            history: create_new_history(info.position),
        };
        let (namespace, key) = (name.namespace.clone(), *name.key);
        Some(OfferedBlock {
            namespace,
            key,
            commit_id: handle.commit_id,
            metadata,
            is_on_disk: true,
            is_replica: false,
        })
    }

    /// Replaces the receipt of a copy in memory. A receipt from other targets than the store's has no effect, because
    /// this node may have become the copy's first target.
    pub(crate) fn set_receipt(&self, handle: BlockHandle, receipt: Option<CopyReceipt>) {
        self.state.lock().set_receipt(handle, receipt);
    }

    /// Like [`Self::set_receipt`], and gives the copy's record its `confirmation`. With `is_spared`, the copy is not evicted
    /// from memory first, but by the policy.
    pub(crate) fn record_receipt(
        &self,
        handle: BlockHandle,
        (receipt, confirmation): (CopyReceipt, Confirmation),
        is_spared: bool,
    ) {
        let mut state = self.state.lock();
        if state.set_receipt(handle, Some(receipt)) && is_spared {
            state.index.spare_copy(handle.id);
        }
        if receipt.targets_version == state.ring_view.targets_version() {
            state.set_confirmation(handle, confirmation);
        }
    }

    /// Makes the copy at least `age` old at `time`.
    pub(crate) fn raise_age(&self, handle: BlockHandle, age: Duration, time: Timestamp) {
        let mut state = self.state.lock();
        if state.index.get_handle(handle.id).is_some_and(|held| held.commit_id == handle.commit_id) {
            state.index.raise_age(handle.id, AgeOrigin::new(age, time));
        }
    }

    /// Removes the copy if the node is no candidate for it. The check is under the lock, because under a newer ring
    /// the node can confirm the copy again.
    pub(crate) fn remove_excluded_copy(&self, handle: BlockHandle) {
        let mut state = self.state.lock();
        let is_excluded = state.index.get_handle(handle.id) == Some(handle)
            && state.ring_view.excludes_copy(handle.placement);
        let block = is_excluded.then(|| state.index.remove_copy(handle.id));
        drop((state, block));
    }

    /// Reserves a block of the validated `namespace` that another node has exported with `metadata`, no earlier
    /// than `exported_after` on this node's clock. It is refused if it would evict a more valuable block, or
    /// has expired. A copy that is present takes the placement of `metadata`, and the higher age of the two.
    ///
    /// A block that this node's disk will take may evict any other. One from the sender's disk is `InProgress` until the
    /// write budget and the write queue have room for it. Without a usable disk, such a block gets only free memory.
    pub(crate) fn reserve_moved(
        self: &Arc<Self>,
        (namespace, key): (&Namespace, &BlockKey),
        (metadata, is_on_disk): (BlockMetadata, bool),
        exported_after: Timestamp,
        now: Timestamp,
    ) -> Result<Reservation, NotReserved> {
        let check = self.get_ring_view().check_target(metadata.placement).ok_or(NotReserved::NotTarget)?;
        let name = self.create_name(namespace, key);
        let age_origin = AgeOrigin::new(metadata.age, exported_after);
        if age_origin.is_expired(name.max_age, now) {
            return Err(NotReserved::Refused(Refusal::UnknownReservation));
        }
        let reserve = |source| self.reserve_block(&name, check, source, age_origin, now);
        let for_memory = BlockSource::Node(metadata);
        // An idle block would be the next victim, and leave memory before its write.
        let for_disk = BlockSource::NodeToDisk(BlockMetadata {
            history: create_new_history(metadata.history.position),
            ..metadata
        });
        let footprint = compute_footprint(namespace.block_bytes);
        let (is_present, forecast) = {
            let state = self.state.lock();
            (state.has_copy(&name, now), self.predict_move(&state, &name, metadata.placement, now))
        };
        match forecast {
            _ if is_present => reserve(for_memory),
            MoveForecast::Queued(queued_bytes) if self.has_room_for_unwritten(namespace, queued_bytes) => {
                reserve(for_disk)
            }
            MoveForecast::Queued(_) | MoveForecast::OverBudget if is_on_disk => Err(NotReserved::InProgress),
            // A slow drive delays only the blocks that a node without a disk would decline.
            MoveForecast::Queued(_) => reserve(for_memory).map_err(|error| match error {
                NotReserved::Refused(refusal) => NotReserved::LimitReached(refusal),
                error => error,
            }),
            _ if !is_on_disk || self.context.arena.free_bytes() >= footprint => reserve(for_memory),
            _ => Err(NotReserved::Refused(Refusal::OutOfMemory)),
        }
    }

    /// Returns what the disk would do with the block if it were new. Each record passes through memory.
    pub(super) fn predict_move(
        &self,
        state: &State,
        &BlockName { namespace, .. }: &BlockName,
        placement: Placement,
        now: Timestamp,
    ) -> MoveForecast {
        let fits_memory =
            || compute_footprint(namespace.block_bytes) as u64 <= self.compute_memory_limit(namespace);
        let Some(disk) = state.index.disk().filter(|_| fits_memory()) else { return MoveForecast::Refused };
        let limits = self.context.get_disk_limits(&namespace.tenant, now);
        let pending_bytes = state.index.get_tenant_usage(&namespace.tenant).reserved_bytes as u64;
        disk.lock().predict_move(namespace, placement, limits, pending_bytes, now)
    }

    /// Whether eviction would spare a further block behind `queued_bytes` of others and the tenant's reservations.
    fn has_room_for_unwritten(&self, namespace: &Namespace, queued_bytes: u64) -> bool {
        let reserved_bytes =
            self.state.lock().index.get_tenant_usage(&namespace.tenant).reserved_bytes as u64;
        reserved_bytes + queued_bytes < self.compute_memory_limit(namespace) / UNWRITTEN_SHARE_DIVISOR as u64
    }

    fn compute_memory_limit(&self, namespace: &Namespace) -> u64 {
        let quota = self.context.get_quota(&namespace.tenant).unwrap_or(u64::MAX);
        quota.min(self.context.arena.capacity_bytes() as u64)
    }
}

/// Returns the history of a block at `position` that has just been stored.
fn create_new_history(position: u32) -> UseHistory {
    let mut history = UseHistory::default();
    history.position = position;
    history
}
