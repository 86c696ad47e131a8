//! Returns blocks from a drive to memory, and lends blocks to the tier's writers.
//!
//! A read makes no hit. It only puts the copy back into the index, where a get finds it like any other block.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::PutContext;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::CommitId;
use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{BlockInfo, BlockName as DiskName, TenantLimits};
use kvfence_disk::completion::{LoadedBlock, ReadCompletion};
use kvfence_disk::state::{FinishedRead, ReadFailure, WaiterId};

use super::block::{BlockName, CommittedBlock};
use super::block_store::{BlockStore, MAX_REMOVALS_PER_LOCK, State};
use super::index::{Insertion, VictimRule};
use crate::arena::Allocation;

/// How [`BlockStore::request_reads`] has begun a block's read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadStart {
    /// The block needs no read.
    InMemory,
    /// The waiter will be reported once, unless it is cancelled.
    Waiting,
}

/// One block of [`BlockStore::request_reads`].
pub(crate) struct ReadRequest<'a> {
    pub(crate) key: &'a BlockKey,
    pub(crate) waiter: WaiterId,
    /// The read's rank is this or the block's position in its chain, whichever is higher.
    pub(crate) min_rank: u32,
    /// The read is refused if it would start later.
    pub(crate) max_wait: Duration,
}

impl BlockStore {
    /// Queues the reads of blocks that memory lacks, and returns a result for each request before the first that is
    /// overloaded. The store's lock makes this atomic with the end of another get's read, so concurrent gets read a block
    /// once. No reader sees a part of the requests, so it can read adjacent ones together.
    pub(crate) fn request_reads<'a>(
        &self,
        namespace: &'a Namespace,
        requests: impl Iterator<Item = ReadRequest<'a>>,
        now: Timestamp,
    ) -> Vec<Result<ReadStart, ReadFailure>> {
        let (create_name, mut results) = (self.prepare_names(namespace), Vec::new());
        let state = self.state.lock();
        let mut disk = self.context.disk().filter(|_| state.index.disk().is_some()).map(|disk| disk.lock());
        let mut request_read = |ReadRequest { key, waiter, min_rank, max_wait }| {
            let name = create_name(key);
            if state.find_block(&name, now).is_some() {
                return Ok(ReadStart::InMemory);
            }
            let (disk, limits) =
                (disk.as_mut().ok_or(ReadFailure::NotFound)?, TenantLimits::new(name.max_age, None, now));
            let probe = disk.probe(name.to_disk_name(), limits).ok_or(ReadFailure::NotFound)?;
            // A move's rank is above this limit, which also bounds the time of the estimate.
            let rank = min_rank.max(probe.info.position.min(MAX_REQUEST_BLOCKS as u32 - 1));
            if probe.is_readable
                && disk.estimate_read_wait(probe.drive_index, &namespace.tenant, rank, now) > max_wait
            {
                return Err(ReadFailure::Overloaded);
            }
            disk.request_read(name.to_disk_name(), limits, waiter, rank).map(|()| ReadStart::Waiting)
        };
        for request in requests {
            match request_read(request) {
                Err(ReadFailure::Overloaded) => break,
                result => results.push(result),
            }
        }
        // Releasing the tier's lock wakes a reader, which needs the store's.
        drop((state, disk));
        results
    }

    /// Returns the block, pinned, if memory or a pin for its write has it with `commit_id`.
    pub fn pin_block(
        &self,
        name: DiskName,
        commit_id: CommitId,
        now: Timestamp,
    ) -> Option<Arc<CommittedBlock>> {
        let (name, state) = (self.create_name(name.namespace, name.key), self.state.lock());
        let block = state.find_block(&name, now).filter(|block| block.commit_id == commit_id);
        block.or_else(|| state.index.find_write_pin(name.id, commit_id)).cloned()
    }

    /// Returns memory for a read. It is erased first, because a hung drive would keep another block's bytes in it.
    pub fn allocate_read_buffer(&self, name: DiskName) -> Option<Allocation> {
        let mut memory = self.allocate(
            name.namespace.block_bytes,
            self.create_name(name.namespace, name.key).id,
            VictimRule::Any,
        )?;
        memory.erase_stale_bytes(0);
        Some(memory)
    }

    /// Finishes `completion` under the store's lock, so that no purge or commit comes between its check and the blocks'
    /// return to memory.
    pub(crate) fn complete_reads(
        &self,
        completion: &mut ReadCompletion<Allocation>,
        now: Timestamp,
    ) -> Vec<FinishedRead<()>> {
        let namespace = completion.namespace().clone();
        // Declared before the lock guard, so dropped after it.
        let mut victims = Vec::new();
        let mut state = self.state.lock();
        let limits = TenantLimits::new(self.context.get_max_age(&namespace.tenant), None, now);
        let reads = completion.finish(limits, now).into_iter();
        state.index.protect_read_burst();
        let mut insert_block = |LoadedBlock { key, info, buffer }| {
            let name = self.create_name(&namespace, &key);
            if state.index.disk().is_some() && state.find_block(&name, now).is_none() {
                victims.extend(self.insert_read_block(&mut state, &name, (info, buffer), now));
            }
        };
        reads
            .map(|read| FinishedRead { waiters: read.waiters, result: read.result.map(&mut insert_block) })
            .collect()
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
            && let Some(victim) = index.evict_from_tenant(&partition, VictimRule::Any)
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
