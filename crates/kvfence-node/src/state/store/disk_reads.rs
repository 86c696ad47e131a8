//! Returns blocks from a drive to memory, and lends blocks to the tier's writers.
//!
//! A read makes no hit. It only puts the copy back into the index, where a get finds it like any other block.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::PutContext;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::CommitId;
use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{BlockInfo, BlockName as DiskName, TenantLimits};
use kvfence_disk::state::{FinishedRead, ReadFailure, WaiterId};

use super::block::{BlockName, CommittedBlock};
use super::block_store::{BlockStore, MAX_REMOVALS_PER_LOCK, State};
use super::index::Insertion;
use crate::arena::Allocation;

/// How [`BlockStore::request_read`] has begun.
pub(crate) enum ReadStart {
    /// The block needs no read.
    InMemory,
    /// The waiter will be reported once, unless it is cancelled.
    Waiting,
}

impl BlockStore {
    /// Queues a read of a block that memory lacks, unless that would start after `max_wait`. The lock makes this atomic
    /// with the end of another get's read, so concurrent gets read the block once.
    pub(crate) fn request_read(
        &self,
        (namespace, key): (&Namespace, &BlockKey),
        waiter: WaiterId,
        rank: u32,
        max_wait: Duration,
        now: Timestamp,
    ) -> Result<ReadStart, ReadFailure> {
        let name = self.create_name(namespace, key);
        let state = self.state.lock();
        if state.find_block(&name, now).is_some() {
            return Ok(ReadStart::InMemory);
        }
        let mut disk = state.index.disk().ok_or(ReadFailure::NotFound)?.lock();
        let limits = TenantLimits::new(name.max_age, None, now);
        let probe = disk.probe(name.to_disk_name(), limits).ok_or(ReadFailure::NotFound)?;
        if probe.is_readable
            && disk.estimate_read_wait(probe.drive_index, &namespace.tenant, rank, now) > max_wait
        {
            return Err(ReadFailure::Overloaded);
        }
        disk.request_read(name.to_disk_name(), limits, waiter, rank).map(|()| ReadStart::Waiting)
    }

    /// Returns the block, pinned, if memory has it with `commit_id`.
    pub fn pin_block(
        &self,
        name: DiskName,
        commit_id: CommitId,
        now: Timestamp,
    ) -> Option<Arc<CommittedBlock>> {
        self.get(name.namespace, name.key, now)
            .filter(|(_, commit)| commit.id == commit_id)
            .map(|(block, _)| block)
    }

    /// Returns memory for a read. It is erased first, because a hung drive would keep another block's bytes in it.
    pub fn allocate_read_buffer(&self, name: DiskName) -> Option<Allocation> {
        let mut memory =
            self.allocate(name.namespace.block_bytes, self.create_name(name.namespace, name.key).id, None)?;
        memory.erase_stale_bytes(0);
        Some(memory)
    }

    /// Calls `finish` under the store's lock, so that no purge or commit comes between its check and the block's return
    /// to memory.
    pub(crate) fn complete_read(
        &self,
        name: DiskName,
        finish: impl FnOnce(TenantLimits) -> FinishedRead<(BlockInfo, Allocation)>,
        now: Timestamp,
    ) -> FinishedRead<()> {
        let name = self.create_name(name.namespace, name.key);
        // Declared before the lock guard, so dropped after it.
        let mut victims = Vec::new();
        let mut state = self.state.lock();
        let FinishedRead { waiters, result } = finish(TenantLimits::new(name.max_age, None, now));
        let result = result.map(|(info, memory)| {
            if state.index.disk().is_some() && state.find_block(&name, now).is_none() {
                victims = self.insert_read_block(&mut state, &name, (info, memory), now);
            }
        });
        drop((state, victims));
        FinishedRead { waiters, result }
    }

    /// Returns the blocks that this has removed.
    fn insert_read_block(
        &self,
        state: &mut State,
        name: &BlockName,
        (info, mut memory): (BlockInfo, Allocation),
        now: Timestamp,
    ) -> Vec<Arc<CommittedBlock>> {
        let (index, tenant) = (&mut state.index, &name.namespace.tenant);
        index.advance_timestamp(now);
        let partition = index.add_reservation(name.namespace, &self.context);
        let (quota, mut victims) = (self.context.get_quota(tenant), Vec::new());
        while victims.len() < MAX_REMOVALS_PER_LOCK
            && quota.is_some_and(|quota| index.get_tenant_usage(tenant).count_held_bytes() as u64 > quota)
            && let Some(victim) = index.evict_from_tenant(&partition, None)
        {
            self.context.counters.quota_evictions.inc_by((!victim.partition.is_purged()).into());
            victims.push(victim);
        }
        memory.finish_writing();
        let block = CommittedBlock {
            partition,
            key: *name.key,
            memory,
            commit_id: info.commit_id,
            checksum: info.checksum,
            placement: info.placement.into(),
            first_child: info.first_child.into(),
            popularity: Popularity::from_value(0, now).into(),
            age_origin: info.age_origin.into(),
        };
        if state.is_scanning {
            state.unscanned_copies.push((block.create_handle(name.id), state.ring_view.targets_version()));
        }
        let context = PutContext { position: info.position, ..PutContext::default() };
        victims.extend(index.insert(name.id, block, Insertion::Read(context)));
        victims
    }

    /// Ends this store's use of the disk tier, if it still has it, and overwrites the key of every record.
    pub(super) fn drop_disk_blocks(&self) {
        if let Some(disk) = self.state.lock().index.replace_disk(None) {
            disk.lock().clear();
        }
    }
}
