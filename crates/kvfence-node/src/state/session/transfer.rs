//! A queued get or ping, which turns into frames piece by piece. Only a block that has begun is pinned.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Batch, Rejection, Reply};
use kvfence_core::time::Timestamp;

use super::action::Payload;
use crate::state::node::NodeState;
use crate::state::store::{BlockStore, CommittedBlock};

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

pub(super) struct Get {
    batch: Batch,
    /// The payload of each block.
    block_bytes: usize,
    deadline: Timestamp,
    /// The queued blocks that have not begun.
    indexes: VecDeque<u32>,
    /// The block that has begun, and its bytes sent.
    open_block: Option<(Arc<CommittedBlock>, usize)>,
    is_move: bool,
}

pub(super) enum Transfer {
    Get(Get),
    Ping { remaining_bytes: usize },
}

impl Transfer {
    pub(super) fn from_get(
        batch: Batch,
        block_bytes: usize,
        deadline: Timestamp,
        indexes: VecDeque<u32>,
        is_move: bool,
    ) -> Self {
        Self::Get(Get { batch, block_bytes, deadline, indexes, open_block: None, is_move })
    }

    /// Returns the memory that the transfer holds, which does not change.
    pub(super) fn count_memory_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Get(Get { batch: Batch { keys, namespace, .. }, .. }) => {
                let name_bytes = namespace.tenant.len() + namespace.model_version.len();
                size_of_val(&**keys) + keys.len() * size_of::<u32>() + name_bytes
            }
            Self::Ping { .. } => 0,
        };
        2 * size_of::<Self>() + heap_bytes
    }

    pub(super) fn count_remaining_bytes(&self) -> u64 {
        let byte_count = match self {
            Self::Get(Get { block_bytes, indexes, open_block, .. }) => {
                indexes.len() * block_bytes + open_block.as_ref().map_or(0, |(_, sent)| block_bytes - sent)
            }
            Self::Ping { remaining_bytes } => *remaining_bytes,
        };
        byte_count as u64
    }

    /// Returns how much of the last `grant_bytes` of a grant to use. They begin no block that they cannot finish.
    pub(super) fn count_sendable_bytes(&self, grant_bytes: u64) -> u64 {
        match self {
            Self::Get(Get { block_bytes, open_block: None, .. }) if grant_bytes < *block_bytes as u64 => 0,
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
        node: &NodeState,
        max_bytes: usize,
        now: Timestamp,
        mut emit: impl FnMut(Reply, Option<Payload>),
    ) -> usize {
        let remaining_bytes = match self {
            Self::Get(get) => return get.emit_replies(node, max_bytes, now, emit),
            Self::Ping { remaining_bytes } => remaining_bytes,
        };
        let byte_count = max_bytes.min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        emit(Reply::Chunk, Some(Payload::Zeros(byte_count)));
        if *remaining_bytes == 0 {
            emit(Reply::Pong { grant: node.get_grant(now) }, None);
        }
        byte_count
    }
}

impl Get {
    fn drop_queued_blocks(&mut self, node: &NodeState) {
        node.metrics().counters.dropped_gets.inc_by(if self.is_move { 0 } else { self.indexes.len() as u64 });
        self.indexes.clear();
    }

    fn emit_replies(
        &mut self,
        node: &NodeState,
        max_bytes: usize,
        now: Timestamp,
        mut emit: impl FnMut(Reply, Option<Payload>),
    ) -> usize {
        let mut byte_count = 0;
        // Only the first block of a write may be split.
        while byte_count == 0 || byte_count + self.block_bytes <= max_bytes {
            let (reply, block, start) = match self.open_block.take() {
                Some((block, start)) => (Reply::Chunk, block, start),
                None => {
                    let Some((reply, block)) = self.begin_block(node, now, &mut emit) else { break };
                    (reply, block, 0)
                }
            };
            let end = self.block_bytes.min(start + max_bytes);
            self.open_block = (end < self.block_bytes).then(|| (block.clone(), end));
            if !self.is_move {
                block.record_sent(end - start);
            }
            emit(reply, Some(Payload::Block(block, start..end)));
            byte_count += end - start;
        }
        node.metrics().counters.sent_bytes.inc_by(byte_count as u64);
        byte_count
    }

    /// Returns the next block with its own lease check, and answers those before it that cannot be sent.
    fn begin_block(
        &mut self,
        node: &NodeState,
        now: Timestamp,
        emit: &mut impl FnMut(Reply, Option<Payload>),
    ) -> Option<(Reply, Arc<CommittedBlock>)> {
        loop {
            let index = *self.indexes.front()?;
            let (store, grant) = match check_read(node, &self.batch, self.deadline, now) {
                Ok(admission) => admission,
                Err(rejection) => {
                    self.drop_queued_blocks(node);
                    emit(Reply::Rejected(rejection), None);
                    return None;
                }
            };
            self.indexes.pop_front();
            let key = self.batch.keys[index as usize];
            if let Some((block, commit)) = store.get(&self.batch.namespace, &key, now) {
                node.metrics().counters.get_hits.inc_by((!self.is_move).into());
                return Some((Reply::Block { index, grant, key, commit }, block));
            }
            node.metrics().counters.get_misses.inc_by((!self.is_move).into());
            emit(Reply::Missing { index }, None);
        }
    }
}
