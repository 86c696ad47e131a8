//! A connection's blocks that wait for a drive. They are in no transfer, so they hold no send grant and delay no block
//! that is in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Reply, UnreadCause, WAITING_INTERVAL};
use kvfence_core::time::Timestamp;
use kvfence_disk::state::{ReadFailure, WaiterId};

use super::open_get::OpenGet;
use crate::state::disk_waiters::Mailbox;
use crate::state::node::NodeState;
use crate::state::store::{BlockStore, ReadRequest, ReadStart};

/// A block of a get, by its index.
pub(super) type GetBlock = (Arc<OpenGet>, u32);

/// Dropping it cancels its reads.
pub(super) struct DiskWaits {
    node: Arc<NodeState>,
    mailbox: Arc<Mailbox>,
    blocks: BTreeMap<WaiterId, GetBlock>,
    /// The blocks whose wait has ended without the mailbox.
    ended_blocks: Vec<(GetBlock, Result<(), ReadFailure>)>,
    /// When the next [`Reply::Waiting`] is due.
    notice_at: Timestamp,
}

impl DiskWaits {
    /// `waker` is woken when a read has ended.
    pub(super) fn new(node: Arc<NodeState>, waker: Waker) -> Self {
        Self {
            node,
            mailbox: Mailbox::new(waker),
            blocks: BTreeMap::new(),
            ended_blocks: Vec::new(),
            notice_at: Timestamp::ZERO,
        }
    }

    /// Queues the reads of a get's blocks that memory lacked. Keeps the leading `indexes` whose reads can start in time: the
    /// first within `max_wait`, and all by the deadline. [`Self::take_ended_blocks`] returns each of them.
    pub(super) fn queue_reads(
        &mut self,
        (store, get): (&BlockStore, &Arc<OpenGet>),
        indexes: &mut Vec<u32>,
        max_wait: Duration,
        now: Timestamp,
    ) {
        let results = self.request_reads((store, get), indexes, max_wait, now);
        indexes.truncate(results.len());
        let ended = indexes.iter().zip(results).filter(|(_, result)| *result != Ok(ReadStart::Waiting));
        self.ended_blocks.extend(ended.map(|(&index, result)| ((get.clone(), index), result.map(drop))));
    }

    /// Queues the read of a block that has left memory since its get was admitted.
    pub(super) fn request_read(
        &mut self,
        store: &BlockStore,
        (get, index): (&Arc<OpenGet>, u32),
        now: Timestamp,
    ) -> Result<ReadStart, ReadFailure> {
        if self.node.store_context().disk().is_none() {
            return Err(ReadFailure::NotFound);
        }
        self.request_reads((store, get), &[index], Duration::MAX, now)
            .pop()
            .unwrap_or(Err(ReadFailure::Overloaded))
    }

    fn request_reads(
        &mut self,
        (store, get): (&BlockStore, &Arc<OpenGet>),
        indexes: &[u32],
        mut max_wait: Duration,
        now: Timestamp,
    ) -> Vec<Result<ReadStart, ReadFailure>> {
        if indexes.is_empty() {
            return Vec::new();
        }
        let waiters = self.node.disk_waiters().insert(&self.mailbox, indexes.len());
        let first_rank = if get.is_move { MAX_REQUEST_BLOCKS as u32 } else { 0 };
        let requests = indexes.iter().zip(&waiters).map(|(&index, &waiter)| ReadRequest {
            key: &get.batch.keys[index as usize],
            waiter,
            min_rank: first_rank + index - get.batch.context_count,
            max_wait: std::mem::replace(&mut max_wait, Duration::MAX).min(get.deadline.duration_since(now)),
        });
        let results = store.request_reads(&get.batch.namespace, requests, now);
        if self.blocks.is_empty() {
            self.notice_at = now + WAITING_INTERVAL;
        }
        for (position, (&index, waiter)) in indexes.iter().zip(waiters).enumerate() {
            match results.get(position) {
                Some(Ok(ReadStart::Waiting)) => _ = self.blocks.insert(waiter, (get.clone(), index)),
                _ => self.node.disk_waiters().remove(waiter),
            }
        }
        results
    }

    /// Returns when to call [`Self::take_ended_blocks`] and [`Self::take_notice`] at the latest.
    pub(super) fn get_poll_time(&self) -> Option<Timestamp> {
        (!self.blocks.is_empty()).then_some(self.notice_at)
    }

    /// Returns the blocks that wait no longer, by request and index. One whose deadline has passed is overloaded.
    pub(super) fn take_ended_blocks(&mut self, now: Timestamp) -> Vec<(GetBlock, Result<(), ReadFailure>)> {
        if !self.blocks.is_empty() {
            let results = self.mailbox.take_results().into_iter();
            self.ended_blocks
                .extend(results.filter_map(|(waiter, result)| Some((self.blocks.remove(&waiter)?, result))));
        }
        if self.get_poll_time().is_some_and(|time| time <= now) {
            let late_blocks = self.cancel_reads(|get| get.deadline <= now || get.is_rejected());
            self.ended_blocks
                .extend(late_blocks.into_iter().map(|block| (block, Err(ReadFailure::Overloaded))));
        }
        self.ended_blocks.sort_by_key(|((get, index), _)| (get.request_id, *index));
        std::mem::take(&mut self.ended_blocks)
    }

    /// Returns the frame that keeps the client from taking a wait for a stall, if one is due.
    pub(super) fn take_notice(&mut self, now: Timestamp) -> Option<Reply> {
        self.get_poll_time().filter(|&time| time <= now)?;
        self.notice_at = now + WAITING_INTERVAL;
        Some(Reply::Waiting)
    }

    /// Drops the blocks of the get with `request_id`.
    pub(super) fn cancel_get(&mut self, request_id: u64) {
        let ended_blocks = self.ended_blocks.extract_if(.., |((get, _), _)| get.request_id == request_id);
        let mut blocks: Vec<_> = ended_blocks.map(|(block, _)| block).collect();
        blocks.extend(self.cancel_reads(|get| get.request_id == request_id));
        blocks.iter().for_each(|(get, _)| get.record_dropped(&self.node, 1));
    }

    fn cancel_reads(&mut self, is_selected: impl Fn(&OpenGet) -> bool) -> Vec<GetBlock> {
        let Some(disk) = self.node.store_context().disk() else { return Vec::new() };
        let cancel_read = |(waiter, block)| {
            self.node.disk_waiters().remove(waiter);
            disk.lock().cancel_read(waiter);
            block
        };
        self.blocks.extract_if(.., |_, (get, _)| is_selected(get)).map(cancel_read).collect()
    }
}

impl Drop for DiskWaits {
    fn drop(&mut self) {
        self.cancel_reads(|_| true);
    }
}

/// Returns and counts the answer for a queued block that is not sent.
pub(super) fn create_failure_reply(
    node: &NodeState,
    (get, index): (&OpenGet, u32),
    failure: ReadFailure,
) -> Reply {
    let counters = &node.metrics().counters;
    let (reply, counter) = match failure {
        ReadFailure::NotFound => (Reply::Missing { index }, &counters.get_misses),
        ReadFailure::DriveFailed => {
            (Reply::Unread { index, cause: UnreadCause::DiskFailed }, &counters.disk_failed_gets)
        }
        ReadFailure::Overloaded => {
            (Reply::Unread { index, cause: UnreadCause::Overloaded }, &counters.refused_gets)
        }
    };
    counter.inc_by((!get.is_move).into());
    reply
}
