//! What a caller lends to a call, and how it learns of the call's end.

use std::ops::Range;
use std::sync::{Condvar, OnceLock};
use std::time::Instant;

use kvfence_core::checksum::BlockHasher;
use kvfence_core::keys::KeyChain;
use kvfence_net::copy::Piece;

use crate::memory::CallerMemory;
use crate::outcome::{Operation, Outcome};
use crate::sync::Mutex;

/// Runs on the thread that ends the call, so it must not block.
type Listener = Box<dyn FnOnce() + Send>;

pub(crate) struct CallContext {
    pub(super) operation: Operation,
    pub(super) keys: KeyChain,
    pub(crate) memory: CallerMemory,
    pub(super) started_at: Instant,
    pub(crate) deadline: Instant,
    /// Set under the state machine's lock, so that no reader waits for the thread that ended the call.
    pub(super) outcome: OnceLock<Outcome>,
    listeners: Mutex<Vec<Listener>>,
    ended: Condvar,
}

impl CallContext {
    pub(super) fn new(
        operation: Operation,
        keys: KeyChain,
        memory: CallerMemory,
        times: Range<Instant>,
    ) -> Self {
        let (outcome, listeners, ended) = Default::default();
        Self {
            operation,
            keys,
            memory,
            started_at: times.start,
            deadline: times.end,
            outcome,
            listeners,
            ended,
        }
    }

    /// Returns the outcome of an ended call, after which no thread touches the memory.
    pub(crate) fn get_outcome(&self) -> Option<&Outcome> {
        self.outcome.get().inspect(|_| self.memory.revoke())
    }

    pub(crate) fn wait_until(&self, limit: Instant) {
        let timeout = limit.saturating_duration_since(Instant::now());
        drop(self.listeners.wait_while(&self.ended, timeout, |_| self.outcome.get().is_none()));
    }

    /// Registers the result of `create`, unless the call has ended. Returns whether it did.
    pub(crate) fn add_listener(&self, create: impl FnOnce() -> Listener) -> bool {
        let mut listeners = self.listeners.lock();
        let is_running = self.outcome.get().is_none();
        listeners.extend(is_running.then(create));
        drop(listeners);
        is_running || self.get_outcome().is_none()
    }

    /// Returns the memory to the caller of an ended call.
    pub(super) fn release(&self) {
        self.memory.revoke();
        let listeners = std::mem::take(&mut *self.listeners.lock());
        self.ended.notify_all();
        listeners.into_iter().for_each(|listener| listener());
    }

    pub(super) fn block_bytes(&self) -> usize {
        self.keys.identity().block_bytes()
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
    pub(super) fn write_piece(&self, index: usize, piece: Piece<'_>, hasher: &mut BlockHasher) -> bool {
        hasher.byte_count() + piece.byte_count() <= self.block_bytes()
            && self.memory.write(self.get_block_range(index).start + hasher.byte_count(), piece, hasher)
    }
}
