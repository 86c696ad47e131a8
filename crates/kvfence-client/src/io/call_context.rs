//! The data of one call that the caller and the I/O threads share.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use kvfence_core::checksum::BlockHasher;
use kvfence_core::keys::KeyChain;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_host_cache::CacheKey;

use super::end_times::{EndTimes, Lateness};
use super::stored_copies::StoredCopies;
use crate::memory::CallerMemory;
use crate::outcome::{Operation, Reason, Status};
use crate::runtime::Runtime;
use crate::state::{BlockResults, CallId, CallRequest, LazyOutcome, Owners};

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
    pub(super) outcome: OnceLock<Arc<LazyOutcome>>,
    pub(super) end_times: EndTimes,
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
            end_times: EndTimes::default(),
        }
    }

    /// Returns the outcome if the call has ended and no thread accesses its memory any more. Never blocks.
    pub(crate) fn get_outcome(&self) -> Option<&Arc<LazyOutcome>> {
        self.outcome.get().filter(|_| self.memory.access.is_released())
    }

    /// Waits up to `timeout` for [`Self::get_outcome`].
    pub(crate) fn wait_for_outcome(&self, timeout: Duration) -> Option<&Arc<LazyOutcome>> {
        self.memory.access.wait_for_release(timeout);
        self.get_outcome()
    }

    /// See [`EndTimes::take_lateness`]. The call must have ended.
    pub(super) fn take_lateness(&self, waiting_since: Instant) -> Option<Lateness> {
        self.end_times.take_lateness(self.deadline, &self.memory.access.release_time, waiting_since)
    }

    /// Logs the ended call if it is late for a caller that has waited for it since `waiting_since`.
    pub(crate) fn report_delivery(&self, waiting_since: Instant, runtime: &Runtime) {
        if let Some(Lateness { outcome, release, delivery }) = self.take_lateness(waiting_since) {
            let (operation, block_count) = (self.operation, self.keys.len());
            runtime.logger.log(move || {
                tracing::info!(target: "kvfence_client::late_call", %operation, block_count, ?outcome, ?release, ?delivery, "a call was late; the times follow its deadline");
            });
        }
    }

    /// Returns an outcome that is correct whatever the state machine does until it ends the call. The settled blocks keep
    /// their results. No other block of a read is a hit, and any other block of a store may be committed.
    pub(super) fn create_fallback_outcome(&self, reason: Reason, owners: Arc<Owners>) -> LazyOutcome {
        let status =
            if self.operation == Operation::Store { Status::Unknown } else { reason.to_read_status() };
        LazyOutcome::new(self.results.clone(), owners, reason, move |_| status)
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
