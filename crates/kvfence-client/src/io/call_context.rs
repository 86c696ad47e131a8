//! The data of one call that the caller and the I/O threads share.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use kvfence_core::checksum::BlockHasher;
use kvfence_core::keys::KeyChain;
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use kvfence_host_cache::CacheKey;

use super::stored_copies::StoredCopies;
use crate::memory::CallerMemory;
use crate::outcome::{BlockOutcome, Operation, Outcome, Reason, Status};
use crate::state::{BlockResults, CallId, CallRequest, HORIZON_BLOCKS};

pub(crate) struct CallContext {
    pub(super) operation: Operation,
    pub(super) keys: KeyChain,
    pub(super) results: Arc<BlockResults>,
    pub(crate) memory: CallerMemory,
    pub(super) stored_copies: StoredCopies,
    pub(super) started_at: Instant,
    /// The same time on the clock of the state machine and the host cache.
    pub(super) start_timestamp: Timestamp,
    pub(crate) deadline: Instant,
    /// Set when the state machine starts the call.
    pub(super) id: OnceLock<CallId>,
    /// Set before the access to `memory` is revoked.
    pub(super) outcome: OnceLock<Arc<Outcome>>,
}

impl CallContext {
    pub(super) fn new(request: &CallRequest, memory: CallerMemory, started_at: Instant) -> Self {
        Self {
            operation: request.operation,
            keys: request.keys.clone(),
            results: Arc::new(BlockResults::new(request)),
            memory,
            stored_copies: StoredCopies::default(),
            started_at,
            start_timestamp: request.started_at,
            deadline: started_at + request.timeout,
            id: OnceLock::new(),
            outcome: OnceLock::new(),
        }
    }

    /// Returns the outcome if the call has ended and no thread accesses its memory any more. Never blocks.
    pub(crate) fn get_outcome(&self) -> Option<&Arc<Outcome>> {
        self.outcome.get().filter(|_| self.memory.access.is_released())
    }

    /// Waits up to `timeout` for [`Self::get_outcome`].
    pub(crate) fn wait_for_outcome(&self, timeout: Duration) -> Option<&Arc<Outcome>> {
        self.memory.access.wait_for_release(timeout);
        self.get_outcome()
    }

    /// Returns an outcome that is correct whatever the state machine does until it ends the call. The settled blocks keep
    /// their results. No other block of a read is a hit, and any other block of a store may be committed.
    pub(super) fn create_fallback_outcome(&self, reason: Reason, ring: &Ring) -> Outcome {
        let status =
            if self.operation == Operation::Store { Status::Unknown } else { reason.to_read_status() };
        let mut outcome = self.results.create_outcome(reason, |_| status);
        self.assign_owners(&mut outcome.blocks[..self.keys.len().min(HORIZON_BLOCKS)], ring);
        outcome
    }

    /// Gives those of the leading `blocks` that have no member the owner of their run.
    fn assign_owners(&self, blocks: &mut [BlockOutcome], ring: &Ring) {
        let (ranking, (all_keys, positions, _)) =
            (LazyCell::new(|| Ranking::new(ring)), self.keys.to_parts());
        for run in ring.run_layout.split_chain(&self.keys.slice(..blocks.len())) {
            let owner = LazyCell::new(|| {
                let index = ranking.find_owner(all_keys[run.start].to_short_hash())?;
                Some(Arc::new(ring.members[index].clone()))
            });
            let run_blocks =
                &mut blocks[run.start.saturating_sub(positions.start)..run.end - positions.start];
            run_blocks
                .iter_mut()
                .filter(|block| block.member.is_none())
                .for_each(|block| block.member.clone_from(&owner));
        }
    }

    pub(super) fn block_bytes(&self) -> usize {
        self.keys.identity().block_bytes()
    }

    pub(super) fn get_cache_key(&self, index: usize, epoch: Epoch) -> CacheKey<'_> {
        CacheKey { namespace: self.keys.identity().namespace(), key: &self.keys.keys()[index], epoch }
    }

    pub(super) fn get_block_range(&self, index: usize) -> Range<usize> {
        index * self.block_bytes()..(index + 1) * self.block_bytes()
    }

    /// Prepares the memory of block `index` for [`Self::write_piece`], and returns its hasher.
    pub(super) fn begin_block(&self, index: usize) -> BlockHasher {
        self.memory.prefault(self.get_block_range(index));
        BlockHasher::new(&self.keys.keys()[index])
    }

    /// Appends `piece` to block `index`. `false` if the call has ended or the block has no room for it.
    pub(super) fn write_piece(&self, index: usize, piece: &[u8], hasher: &mut BlockHasher) -> bool {
        hasher.byte_count() + piece.len() <= self.block_bytes()
            && self.memory.write(self.get_block_range(index).start + hasher.byte_count(), piece, hasher)
    }
}

#[cfg(test)]
mod tests;
