//! The blocks of one call that a node has yet to be asked for.
//!
//! Several connections take from one list, each when its window has room. A connection whose thread
//! is busy or descheduled then delays only the blocks that it has already requested.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::call::CallState;

struct BlockList {
    /// In ascending order.
    indexes: Box<[usize]>,
    /// The number of leading `indexes` that a connection has taken.
    taken_count: AtomicUsize,
    connection_count: usize,
}

/// One connection's access to the list.
pub(crate) struct Task {
    pub(super) call: Arc<CallState>,
    list: Arc<BlockList>,
    /// The part of an even share that this connection has not taken yet.
    remaining_share: usize,
}

impl Task {
    /// Returns one task for each of `connection_count` connections. `indexes` must be ascending.
    pub(crate) fn create_shares(
        call: &Arc<CallState>,
        indexes: &[usize],
        connection_count: usize,
    ) -> impl Iterator<Item = Self> {
        let list = BlockList { indexes: indexes.into(), taken_count: AtomicUsize::new(0), connection_count };
        let list = Arc::new(list);
        (0..connection_count).map(move |part| Self {
            call: call.clone(),
            list: list.clone(),
            remaining_share: indexes.len().saturating_sub(part).div_ceil(connection_count),
        })
    }

    fn get_untaken_indexes(&self) -> &[usize] {
        &self.list.indexes[self.list.taken_count.load(Ordering::Relaxed)..]
    }

    /// Whether an untaken block can still change the call's outcome.
    pub(super) fn is_needed(&self) -> bool {
        self.get_untaken_indexes().first().is_some_and(|&index| self.call.is_needed(index))
    }

    /// Whether other connections take from the same list.
    pub(super) fn is_shared(&self) -> bool {
        self.list.connection_count > 1
    }

    /// Whether this connection has taken less than an even share.
    pub(super) fn has_share(&self) -> bool {
        self.remaining_share > 0
    }

    /// Returns the number of untaken blocks for each connection, rounded up.
    pub(super) fn estimate_block_count(&self) -> usize {
        self.get_untaken_indexes().len().div_ceil(self.list.connection_count)
    }

    /// Takes the next needed blocks, at most `limit`. The result is empty if there are none.
    pub(super) fn take_batch(&mut self, limit: usize) -> VecDeque<usize> {
        let share = if self.has_share() { self.remaining_share } else { self.estimate_block_count() };
        let needed_count = self.list.indexes.partition_point(|&index| self.call.is_needed(index));
        let indexes = self.take_indexes(limit.min(share), needed_count);
        self.remaining_share = self.remaining_share.saturating_sub(indexes.len());
        indexes
    }

    /// Takes every untaken block.
    pub(super) fn take_all(&self) -> VecDeque<usize> {
        self.take_indexes(self.list.indexes.len(), self.list.indexes.len())
    }

    /// Takes at most `limit` of the first `end` entries. No entry is returned twice.
    fn take_indexes(&self, limit: usize, end: usize) -> VecDeque<usize> {
        let advance = |start: usize| (start + limit).min(end).max(start);
        let (Ok(start) | Err(start)) =
            self.list
                .taken_count
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |start| Some(advance(start)));
        self.list.indexes[start..advance(start)].iter().copied().collect()
    }
}
