//! The committed blocks, their eviction order and each tenant's share of the memory.

mod causes;
mod unwritten;
mod victims;

pub(super) use victims::VictimRule;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use kvfence_core::block_metadata::BlockMetadata;
use kvfence_core::eviction::{BlockId, HitDensityPolicy, PutContext, UseHistory, UseKind};
use kvfence_core::identity::Namespace;
use kvfence_core::popularity::{Popularity, PopularityRank};
use kvfence_core::time::Timestamp;
use kvfence_disk::state::WriteCause;
use serde::Serialize;

use super::age::AgeOrigin;
use super::block::{BlockHandle, CommittedBlock};
use super::context::StoreContext;
use super::disk_link::DiskLink;
use super::partition::{Partition, PartitionBlocks, PartitionId};
use super::receipts::{CopyReceipt, ReceiptTable};
use super::removals::RemovalLog;
use super::replica_table::{Replica, ReplicaTable};
use crate::arena::{Arena, Evacuation, Extent, SharedPage};
use crate::evidence::RemovalCause;
use kvfence_core::location::Placement;

/// The most blocks removed in one hold of the lock, so that gets do not wait for a large put or purge.
pub(super) const MAX_REMOVALS_PER_LOCK: usize = 512;

/// The memory of one tenant, or of all, in arena bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    /// The number of committed blocks, without purged ones.
    pub block_count: usize,
    /// The memory of those blocks.
    pub committed_bytes: usize,
    /// The memory of the open reservations.
    pub reserved_bytes: usize,
    /// The part of `reserved_bytes` that is not yet allocated, and so does not count towards a quota.
    #[serde(skip)]
    pub deferred_bytes: usize,
    /// The memory of purged blocks that is not yet released.
    pub purged_bytes: usize,
}

impl Usage {
    pub(super) fn count_held_bytes(&self) -> usize {
        self.committed_bytes + self.reserved_bytes - self.deferred_bytes + self.purged_bytes
    }
}

#[derive(Default)]
struct Tenant {
    usage: Usage,
    sent_bytes: Arc<AtomicU64>,
    /// The partitions that are not purged, by model version and block size.
    partitions: BTreeMap<(Arc<str>, usize), PartitionId>,
    purged_partitions: BTreeSet<PartitionId>,
}

/// What the eviction policy learns about a block at its commit.
#[derive(Clone, Copy)]
pub(super) enum Insertion {
    Put(PutContext),
    Move(UseHistory),
    /// Like `Move`, but the first target has the record on a drive.
    Replica(UseHistory),
    /// The copy returns from a drive.
    Read(PutContext),
}

/// Removal returns the blocks, so that the caller can release their memory outside its lock. Each change of a copy also
/// goes to its entry in the disk tier.
pub(super) struct Index {
    /// Includes purged and expired blocks until they are removed.
    blocks: HitDensityPolicy<Arc<CommittedBlock>>,
    /// The partitions that hold memory.
    partitions: BTreeMap<PartitionId, PartitionBlocks>,
    /// The purged partitions that have committed blocks.
    purged_partitions: BTreeSet<PartitionId>,
    /// The tenants that hold memory.
    tenants: BTreeMap<Arc<str>, Tenant>,
    receipts: ReceiptTable,
    pub(super) removals: RemovalLog,
    pub(super) replicas: ReplicaTable,
    disk: Option<DiskLink>,
    /// See [`Self::protect_read_burst`].
    read_burst_started_at: Option<u64>,
    /// The argument of the last [`Self::advance_timestamp`].
    now: Timestamp,
    total: Usage,
    last_serial: u64,
    /// The number of insertions and changed placements.
    copy_serial: u64,
    /// The evicted blocks that had neither an entry in the disk tier nor a copy on a target.
    lost_copy_count: u64,
    /// The policy's slot at which [`Self::find_eligible_block`] continues.
    search_slot: usize,
    /// The blocks that a quota has evicted, until their writes end. See [`Self::pin_until_written`].
    write_pins: BTreeMap<BlockId, Arc<CommittedBlock>>,
}

impl Index {
    pub(super) fn new(disk: Option<DiskLink>) -> Self {
        Self {
            disk,
            read_burst_started_at: None,
            now: Timestamp::ZERO,
            blocks: HitDensityPolicy::default(),
            partitions: BTreeMap::new(),
            purged_partitions: BTreeSet::new(),
            tenants: BTreeMap::new(),
            total: Usage::default(),
            receipts: ReceiptTable::default(),
            removals: RemovalLog::default(),
            replicas: ReplicaTable::default(),
            last_serial: 0,
            copy_serial: 0,
            lost_copy_count: 0,
            search_slot: 0,
            write_pins: BTreeMap::new(),
        }
    }

    /// Returns a number that is greater than all earlier ones, for commit ids and partition ids.
    pub(super) fn issue_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub(super) fn get_last_serial(&self) -> u64 {
        self.last_serial
    }

    pub(super) fn disk(&self) -> Option<&DiskLink> {
        self.disk.as_ref()
    }

    pub(super) fn replace_disk(&mut self, disk: Option<DiskLink>) -> Option<DiskLink> {
        std::mem::replace(&mut self.disk, disk)
    }

    /// Adds the copies on `disk`, whose commit ids are at most `last_serial`.
    pub(super) fn import_disk(&mut self, disk: DiskLink, last_serial: u64) {
        (self.disk, self.last_serial) = (Some(disk), self.last_serial.max(last_serial));
        self.copy_serial += 1;
    }

    /// Returns the placement of the copy with `id`, in memory or on a drive.
    pub(super) fn get_placement(&self, id: BlockId) -> Option<Placement> {
        self.get_handle(id).map(|handle| handle.placement)
    }

    /// Returns the handle of the copy with `id`, in memory or on a drive.
    pub(super) fn get_handle(&self, id: BlockId) -> Option<BlockHandle> {
        let find_on_disk = || self.disk()?.lock().find_block(id).map(BlockHandle::from);
        self.get(id).map(|block| block.create_handle(id)).or_else(find_on_disk)
    }

    /// Offers the block with `id`, which is in memory, to the disk tier, unless it is a replica.
    pub(super) fn offer_to_disk(&self, id: BlockId, cause: WriteCause) {
        if let Some(disk) = &self.disk
            && !self.replicas.is_replica(id)
            && let Some((block, history)) = self.get(id).zip(self.blocks.get_history(id))
        {
            disk.offer_block(block, history.position, cause, self.now);
        }
    }

    /// Call it before each batch of blocks returns from a drive. Until the drives are idle, the blocks that they have read go
    /// last, so that a slightly later request for the same prompt does not queue them again.
    pub(super) fn protect_read_burst(&mut self) {
        let started_at = self.read_burst_started_at.unwrap_or(self.blocks.clock());
        self.blocks.protect_burst(started_at);
        self.read_burst_started_at =
            self.disk().is_some_and(|disk| disk.lock().has_reads()).then_some(started_at);
    }

    /// Removes the copy with `id` from memory and from the drives.
    pub(super) fn remove_copy(&mut self, id: BlockId) -> Option<Arc<CommittedBlock>> {
        self.disk().inspect(|disk| disk.update_entry(id, |state, name| _ = state.remove(name)));
        self.remove(id)
    }

    pub(super) fn get_total_usage(&self) -> Usage {
        self.total
    }

    pub(super) fn get_tenant_usage(&self, tenant: &str) -> Usage {
        self.tenants.get(tenant).map(|tenant| tenant.usage).unwrap_or_default()
    }

    pub(super) fn get_sent_bytes(&self, tenant: &str) -> u64 {
        self.tenants.get(tenant).map_or(0, |tenant| tenant.sent_bytes.load(Ordering::Relaxed))
    }

    pub(super) fn get_policy(&self) -> &HitDensityPolicy<Arc<CommittedBlock>> {
        &self.blocks
    }

    pub(super) fn list_tenants(&self) -> Vec<(Arc<str>, Usage)> {
        self.tenants.iter().map(|(name, tenant)| (name.clone(), tenant.usage)).collect()
    }

    /// Returns the block with `id`, which may be purged, expired or another key's.
    pub(super) fn get(&self, id: BlockId) -> Option<&Arc<CommittedBlock>> {
        self.blocks.get_value(id)
    }

    pub(super) fn advance_timestamp(&mut self, now: Timestamp) {
        self.now = now;
        self.blocks.advance_timestamp(now);
    }

    pub(super) fn record_use(&mut self, id: BlockId, kind: UseKind) {
        self.blocks.use_block(id, kind);
    }

    /// Counts one reserved block, and returns its partition.
    pub(super) fn add_reservation(
        &mut self,
        namespace: &Namespace,
        context: &StoreContext,
    ) -> Arc<Partition> {
        let new_id = self.issue_serial();
        let tenant = self.tenants.entry(namespace.tenant.clone()).or_default();
        let name = (namespace.model_version.clone(), namespace.block_bytes);
        let id = *tenant.partitions.entry(name).or_insert(new_id);
        let blocks = self.partitions.entry(id).or_insert_with(|| {
            PartitionBlocks::new(
                id,
                namespace.clone(),
                context.compute_version_id(namespace),
                tenant.sent_bytes.clone(),
            )
        });
        blocks.reservation_count += 1;
        let partition = blocks.partition.clone();
        self.update_usage(&partition, |usage| usage.reserved_bytes += partition.footprint);
        partition
    }

    /// Begins or ends the deferral of a reservation's memory.
    pub(super) fn set_deferred(&mut self, partition: &Partition, is_deferred: bool) {
        self.update_usage(partition, |usage| match is_deferred {
            true => usage.deferred_bytes += partition.footprint,
            false => usage.deferred_bytes -= partition.footprint,
        });
    }

    pub(super) fn remove_reservation(&mut self, partition: &Partition) {
        self.get_partition_blocks(partition.id).reservation_count -= 1;
        self.update_usage(partition, |usage| usage.reserved_bytes -= partition.footprint);
        self.remove_partition_if_empty(partition);
    }

    /// Turns a reservation of an unpurged partition into `block`. Returns the previous block with `id`.
    pub(super) fn insert(
        &mut self,
        id: BlockId,
        block: CommittedBlock,
        insertion: Insertion,
    ) -> Option<Arc<CommittedBlock>> {
        let displaced = self.remove_for(id, RemovalCause::MaxAge);
        let is_put = matches!(insertion, Insertion::Put(_));
        self.removals.record_insertion(id, &block.namespace().tenant, is_put, self.now);
        self.disk().inspect(|disk| disk.pass_on_entry(id, &block, self.now));
        self.copy_serial += 1;
        let (partition, footprint) = (&block.partition, block.partition.footprint);
        self.update_usage(partition, |usage| {
            usage.block_count += 1;
            usage.committed_bytes += footprint;
        });
        self.get_partition_blocks(partition.id).by_age.insert((block.age_origin.load(), id));
        self.remove_reservation(partition);
        let (version, size_bytes, block) = (partition.version, footprint as u64, Arc::new(block));
        match insertion {
            Insertion::Put(context) | Insertion::Read(context) => {
                self.blocks.insert_block(id, block, size_bytes, PutContext { version, ..context });
            }
            Insertion::Move(history) | Insertion::Replica(history) => {
                self.blocks.insert_moved_block(id, block, size_bytes, version, history)
            }
        }
        match insertion {
            Insertion::Put(_) | Insertion::Read(_) => self.offer_to_disk(id, WriteCause::Commit),
            Insertion::Move(_) => self.offer_to_disk(id, WriteCause::Move),
            Insertion::Replica(_) => {}
        }
        displaced
    }

    /// Makes the block with `id` at least as old as `age_origin` says.
    pub(super) fn raise_age(&mut self, id: BlockId, age_origin: AgeOrigin) {
        self.disk().inspect(|disk| disk.update_entry(id, |state, name| state.raise_age(name, age_origin)));
        let Some(block) = self.get(id).filter(|block| age_origin < block.age_origin.load()) else { return };
        let previous_origin = block.age_origin.swap(age_origin);
        let by_age = &mut self.get_partition_blocks(block.partition.id).by_age;
        by_age.remove(&(previous_origin, id));
        by_age.insert((age_origin, id));
    }

    /// Gives the block with `id`, if it is in memory, the uses of another node's copy where those are more or later.
    pub(super) fn merge_uses(&mut self, id: BlockId, metadata: &BlockMetadata) {
        let Some(block) = self.get(id) else { return };
        if metadata.popularity > block.popularity.load().compute_value(self.now) {
            block.popularity.store(Popularity::from_value(metadata.popularity, self.now));
        }
        self.blocks.merge_history(id, block.partition.version, metadata.history);
    }

    /// Gives the block with `id` another placement.
    pub(super) fn set_placement(&mut self, id: BlockId, placement: Placement) {
        self.get(id).inspect(|block| block.placement.store(placement));
        self.disk().inspect(|disk| disk.update_entry(id, |state, name| state.set_placement(name, placement)));
        self.set_receipt(id, None);
        self.copy_serial += 1;
    }

    pub(super) fn get_copy_serial(&self) -> u64 {
        self.copy_serial
    }

    pub(super) fn get_lost_copy_count(&self) -> u64 {
        self.lost_copy_count
    }

    pub(super) fn get_receipt(&self, id: BlockId) -> Option<CopyReceipt> {
        self.receipts.get(id)
    }

    /// The copy is no replica afterwards.
    pub(super) fn set_receipt(&mut self, id: BlockId, receipt: Option<CopyReceipt>) {
        if let Some(block) = self.blocks.get_value(id) {
            self.receipts.set(block.partition.version.tenant, id, receipt);
            self.replicas.remove_replica(id);
        }
    }

    /// Keeps the block with `id` from being evicted first, until its receipt is set again.
    pub(super) fn spare_copy(&mut self, id: BlockId) {
        if let Some(block) = self.blocks.get_value(id) {
            self.receipts.spare_copy(block.partition.version.tenant, id);
        }
    }

    /// Makes the block with `id` a replica, if it is in memory.
    pub(super) fn keep_replica(&mut self, id: BlockId, receipt: CopyReceipt) {
        let Some(block) = self.blocks.get_value(id) else { return };
        let (tenant, footprint) = (block.partition.version.tenant, block.partition.footprint);
        self.receipts.set(tenant, id, Some(receipt));
        self.receipts.spare_copy(tenant, id);
        self.replicas
            .insert_replica(id, Replica { rank: block.popularity.load().to_rank(), tenant, footprint });
    }

    pub(super) fn find_coldest_replica(&mut self) -> Option<(PopularityRank, BlockId)> {
        let get_block = |id| self.blocks.get_value(id).expect("a replica is in memory");
        self.replicas.find_coldest(|id| get_block(id).popularity.load().to_rank())
    }

    /// Removes the block with `id` from memory. Its record stays.
    pub(super) fn remove(&mut self, id: BlockId) -> Option<Arc<CommittedBlock>> {
        let block = self.blocks.remove_block(id)?;
        self.disk().inspect(|disk| match self.find_write_pin(id, block.commit_id) {
            Some(_) => disk.lock().keep_write(block.to_disk_name()),
            None => disk.lock().cancel_write(block.to_disk_name()),
        });
        let partition = &block.partition;
        self.receipts.set(partition.version.tenant, id, None);
        self.replicas.remove_replica(id);
        self.replicas.originals.remove(&id);
        let blocks = self.get_partition_blocks(partition.id);
        blocks.by_age.remove(&(block.age_origin.load(), id));
        let is_last = blocks.by_age.is_empty();
        let tenant = self.update_usage(partition, |usage| {
            if partition.is_purged() {
                usage.purged_bytes -= partition.footprint;
            } else {
                usage.block_count -= 1;
                usage.committed_bytes -= partition.footprint;
            }
        });
        if is_last {
            tenant.purged_partitions.remove(&partition.id);
            self.purged_partitions.remove(&partition.id);
            self.remove_partition_if_empty(partition);
        }
        Some(block)
    }

    /// Marks the matching copies as purged and returns their number. It visits no block.
    pub(super) fn purge(&mut self, tenant: &str, model_version: Option<&str>) -> usize {
        let disk_only_count = self.disk().map_or(0, |disk| {
            let mut state = disk.lock();
            let block_count = state.count_evicted_blocks(tenant, model_version);
            state.purge(tenant, model_version);
            block_count as usize
        });
        disk_only_count + self.purge_memory(tenant, model_version)
    }

    fn purge_memory(&mut self, tenant_name: &str, model_version: Option<&str>) -> usize {
        let Some(tenant) = self.tenants.get_mut(tenant_name) else { return 0 };
        let range = match model_version.map(Arc::<str>::from) {
            Some(name) => (Bound::Included((name.clone(), 0)), Bound::Included((name, usize::MAX))),
            None => (Bound::Unbounded, Bound::Unbounded),
        };
        let matches: Vec<_> = tenant.partitions.range(range).map(|(name, &id)| (name.clone(), id)).collect();
        let (mut block_count, mut byte_count) = (0, 0);
        for (name, id) in matches {
            let PartitionBlocks { partition, by_age, .. } = &self.partitions[&id];
            let purged_count = by_age.len();
            partition.mark_purged();
            tenant.partitions.remove(&name);
            if purged_count > 0 {
                tenant.purged_partitions.insert(id);
                self.purged_partitions.insert(id);
            }
            block_count += purged_count;
            byte_count += purged_count * partition.footprint;
        }
        for usage in [&mut tenant.usage, &mut self.total] {
            usage.block_count -= block_count;
            usage.committed_bytes -= byte_count;
            usage.purged_bytes += byte_count;
        }
        block_count
    }

    /// Removes one purged block.
    pub(super) fn remove_purged(&mut self) -> Option<Arc<CommittedBlock>> {
        self.remove_for(self.find_oldest(*self.purged_partitions.first()?)?, RemovalCause::Purge)
    }

    /// Returns the oldest block of a partition.
    pub(super) fn find_oldest(&self, partition_id: PartitionId) -> Option<BlockId> {
        self.partitions.get(&partition_id)?.by_age.first().map(|&(_, id)| id)
    }

    /// Returns the partition with the lowest id above `partition_id`.
    pub(super) fn find_next_partition(&self, partition_id: PartitionId) -> Option<Arc<Partition>> {
        self.partitions.range(partition_id + 1..).next().map(|(_, blocks)| blocks.partition.clone())
    }

    /// Moves the committed extents of one sparsely used page into the others' free ranges, and returns the remaining ones.
    /// `is_movable_put` accepts their ids. The page becomes free once those have moved and the evacuation is dropped.
    pub(super) fn compact_page(
        &mut self,
        arena: &Arc<Arena>,
        is_movable_put: impl Fn(BlockId) -> bool,
    ) -> Option<(Evacuation, Vec<(Extent, BlockId)>)> {
        let is_movable = |&(extent, id): &(Extent, BlockId)| match self.get(id) {
            // A reader may have pinned the block.
            Some(block) => Arc::strong_count(block) == 1 && block.memory.contains_extent(extent),
            None => is_movable_put(id),
        };
        let mut pages = (0..).map_while(|rank| arena.find_sparse_page(rank));
        let SharedPage { index, mut extents } = pages.find(|page| page.extents.iter().all(is_movable))?;
        let mut evacuation = arena.begin_evacuation(index);
        extents.retain(|&(extent, id)| {
            let block = self.blocks.get_value_mut(id).and_then(Arc::get_mut);
            !block.is_some_and(|block| evacuation.move_extent(&mut block.memory, extent, id))
        });
        Some((evacuation, extents))
    }

    fn get_partition_blocks(&mut self, id: PartitionId) -> &mut PartitionBlocks {
        self.partitions.get_mut(&id).expect("a partition that holds memory has an entry")
    }

    /// Applies `update` to the total and to the tenant of `partition`, and returns that tenant.
    fn update_usage(&mut self, partition: &Partition, update: impl Fn(&mut Usage)) -> &mut Tenant {
        let tenant = self.tenants.get_mut(&partition.namespace.tenant);
        let tenant = tenant.expect("a tenant that holds memory has an entry");
        update(&mut self.total);
        update(&mut tenant.usage);
        tenant
    }

    fn remove_partition_if_empty(&mut self, partition: &Partition) {
        let blocks = self.get_partition_blocks(partition.id);
        if blocks.reservation_count > 0 || !blocks.by_age.is_empty() {
            return;
        }
        self.partitions.remove(&partition.id);
        let Namespace { tenant: tenant_name, model_version, block_bytes } = &partition.namespace;
        let tenant = self.tenants.get_mut(tenant_name).expect("a partition's tenant has an entry");
        if tenant.usage == Usage::default() {
            self.tenants.remove(tenant_name);
        } else if !partition.is_purged() {
            tenant.partitions.remove(&(model_version.clone(), *block_bytes));
        }
    }
}
