//! A queued get or ping, which turns into frames piece by piece. Only a block that has begun is pinned.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Batch, Rejection, Reply};
use kvfence_core::time::Timestamp;

use super::action::Payload;
use super::disk_waits::{DiskWaits, create_failure_reply};
use super::open_get::OpenGet;
use crate::state::node::NodeState;
use crate::state::store::{BlockStore, CommittedBlock, ReadStart};

/// Checks the lease and the deadline, as before each probe, get and block.
pub(super) fn check_read(
    node: &NodeState,
    batch: &Batch,
    deadline: Timestamp,
    now: Timestamp,
) -> Result<(Arc<BlockStore>, LeaseGrant), Rejection> {
    let admission = node.check_lease(batch.epoch, now)?;
    if now < deadline { Ok(admission) } else { Err(Rejection::Expired) }
}

/// Blocks of one get that were in memory when they were queued.
pub(super) struct Get {
    get: Arc<OpenGet>,
    /// The queued blocks that have not begun.
    indexes: VecDeque<u32>,
    /// The block that has begun, and its bytes sent.
    open_block: Option<(Arc<CommittedBlock>, usize)>,
}

pub(super) enum Transfer {
    Get(Get),
    /// It omits the rest of its payload at `ends_at`, or once the link has no limit.
    Ping {
        remaining_bytes: usize,
        ends_at: Timestamp,
        /// Whether the zeros also end with the link's limit.
        is_trial: bool,
    },
}

impl Transfer {
    pub(super) fn from_get(get: Arc<OpenGet>, indexes: VecDeque<u32>) -> Self {
        Self::Get(Get { get, indexes, open_block: None })
    }

    pub(super) fn count_remaining_bytes(&self) -> u64 {
        let byte_count = match self {
            Self::Get(Get { get, indexes, open_block }) => {
                indexes.len() * get.block_bytes
                    + open_block.as_ref().map_or(0, |(_, sent)| get.block_bytes - sent)
            }
            Self::Ping { remaining_bytes, .. } => *remaining_bytes,
        };
        byte_count as u64
    }

    /// Returns how much of the last `grant_bytes` of a grant to use. They begin no block that they cannot finish.
    pub(super) fn count_sendable_bytes(&self, grant_bytes: u64) -> u64 {
        match self {
            Self::Get(Get { get, open_block: None, .. }) if grant_bytes < get.block_bytes as u64 => 0,
            _ => grant_bytes.min(self.count_remaining_bytes()),
        }
    }

    pub(super) fn is_block_open(&self) -> bool {
        matches!(self, Self::Get(Get { open_block: Some(_), .. }))
    }

    /// Drops the blocks that have not begun. A ping is not affected.
    pub(super) fn cancel(&mut self, node: &NodeState) {
        if let Self::Get(get) = self {
            get.drop_queued_blocks(node);
        }
    }

    /// Emits the replies of one write, with at most `max_bytes` of payload, and returns that payload's size.
    pub(super) fn emit_replies(
        &mut self,
        (node, disk_waits): (&NodeState, &mut DiskWaits),
        max_bytes: usize,
        now: Timestamp,
        mut emit: impl FnMut(Reply, Option<Payload>),
    ) -> usize {
        let (remaining_bytes, ends_at, is_trial) = match self {
            Self::Get(get) => return get.emit_replies((node, disk_waits), max_bytes, now, emit),
            Self::Ping { remaining_bytes, ends_at, is_trial } => (remaining_bytes, ends_at, *is_trial),
        };
        if now >= *ends_at || is_trial && node.scheduler().get_link_limit().is_none() {
            *remaining_bytes = 0;
        }
        let byte_count = max_bytes.min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        if byte_count > 0 {
            emit(Reply::Chunk, Some(Payload::Zeros(byte_count)));
        }
        if *remaining_bytes == 0 {
            emit(Reply::Pong { grant: node.get_grant(now) }, None);
        }
        byte_count
    }
}

impl Get {
    fn drop_queued_blocks(&mut self, node: &NodeState) {
        self.get.record_dropped(node, self.indexes.len());
        self.indexes.clear();
    }

    fn emit_replies(
        &mut self,
        (node, disk_waits): (&NodeState, &mut DiskWaits),
        max_bytes: usize,
        now: Timestamp,
        mut emit: impl FnMut(Reply, Option<Payload>),
    ) -> usize {
        let (mut byte_count, block_bytes) = (0, self.get.block_bytes);
        // Only the first block of a write may be split.
        while byte_count == 0 || byte_count + block_bytes <= max_bytes {
            let (reply, block, start) = match self.open_block.take() {
                Some((block, start)) => (Reply::Chunk, block, start),
                None => {
                    let Some((reply, block)) = self.begin_block((node, disk_waits), now, &mut emit) else {
                        break;
                    };
                    (reply, block, 0)
                }
            };
            let end = block_bytes.min(start + max_bytes);
            self.open_block = (end < block_bytes).then(|| (block.clone(), end));
            if !self.get.is_move {
                block.record_sent(end - start);
            }
            emit(reply, Some(Payload::Block(block, start..end)));
            byte_count += end - start;
        }
        node.metrics().counters.sent_bytes.inc_by(byte_count as u64);
        if self.get.is_move {
            node.get_handover().inspect(|handover| handover.record_sent_bytes(byte_count));
        }
        byte_count
    }

    /// Returns the next block with its own lease check, and answers those before it that cannot be sent. This is the
    /// only source of hits, also for a block that was on a drive.
    fn begin_block(
        &mut self,
        (node, disk_waits): (&NodeState, &mut DiskWaits),
        now: Timestamp,
        emit: &mut impl FnMut(Reply, Option<Payload>),
    ) -> Option<(Reply, Arc<CommittedBlock>)> {
        if self.get.is_rejected() {
            self.drop_queued_blocks(node);
        }
        loop {
            let index = *self.indexes.front()?;
            let (store, grant) = match check_read(node, &self.get.batch, self.get.deadline, now) {
                Ok(admission) => admission,
                Err(rejection) => {
                    self.drop_queued_blocks(node);
                    self.get.mark_rejected();
                    emit(Reply::Rejected(rejection), None);
                    return None;
                }
            };
            self.indexes.pop_front();
            let key = self.get.batch.keys[index as usize];
            if let Some((block, commit)) = store.get(&self.get.batch.namespace, &key, now) {
                node.metrics().counters.get_hits.inc_by((!self.get.is_move).into());
                return Some((Reply::Block { index, grant, key, commit }, block));
            }
            // The block may have been evicted while it was queued.
            match disk_waits.request_read(&store, (&self.get, index), now) {
                Ok(ReadStart::InMemory) => self.indexes.push_front(index),
                Ok(ReadStart::Waiting) => {}
                Err(failure) => emit(create_failure_reply(node, (&self.get, index), failure), None),
            }
        }
    }
}
