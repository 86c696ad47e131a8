//! A queued get or ping, which turns into frames piece by piece. Only a block that has begun is pinned.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Batch, Rejection, Reply};
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;

use super::job::count_heap_bytes;
use super::writer::{Payload, Writer};
use crate::node::Node;
use crate::store::{BlockStore, CommittedBlock};

/// Checks the lease and the deadline, as before each probe, get and block.
pub(super) fn check_read(
    node: &Node,
    batch: &Batch,
    deadline: Timestamp,
    now: Timestamp,
) -> Result<(Arc<BlockStore>, LeaseGrant), Rejection> {
    let admission = node.check_lease(batch.epoch, now)?;
    if now < deadline { Ok(admission) } else { Err(Rejection::Expired) }
}

pub(super) struct Get {
    batch: Batch,
    deadline: Timestamp,
    /// The queued blocks that have not begun.
    indexes: VecDeque<u32>,
    /// The block that has begun, and its bytes sent.
    open_block: Option<(Arc<CommittedBlock>, usize)>,
}

pub(super) enum Transfer {
    Get(Get),
    Ping { remaining_bytes: usize },
}

impl Transfer {
    pub(super) fn from_get(batch: Batch, deadline: Timestamp, indexes: VecDeque<u32>) -> Self {
        Self::Get(Get { batch, deadline, indexes, open_block: None })
    }

    /// Returns the memory that the transfer holds, which does not change.
    pub(super) fn count_memory_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Get(get) => count_heap_bytes(&get.batch) + get.batch.keys.len() * size_of::<u32>(),
            Self::Ping { .. } => 0,
        };
        2 * size_of::<Self>() + heap_bytes
    }

    pub(super) fn count_remaining_bytes(&self) -> u64 {
        let byte_count = match self {
            Self::Get(Get { batch, indexes, open_block, .. }) => {
                let block_bytes = batch.namespace.block_bytes;
                indexes.len() * block_bytes + open_block.as_ref().map_or(0, |(_, sent)| block_bytes - sent)
            }
            Self::Ping { remaining_bytes } => *remaining_bytes,
        };
        byte_count as u64
    }

    /// Returns how much of the last `turn_bytes` of a turn to use. They begin no block that they cannot finish.
    pub(super) fn count_sendable_bytes(&self, turn_bytes: u64) -> u64 {
        match self {
            Self::Get(Get { batch, open_block: None, .. })
                if turn_bytes < batch.namespace.block_bytes as u64 =>
            {
                0
            }
            _ => turn_bytes.min(self.count_remaining_bytes()),
        }
    }

    pub(super) fn is_block_open(&self) -> bool {
        matches!(self, Self::Get(Get { open_block: Some(_), .. }))
    }

    /// Drops the blocks that have not begun. A ping is not affected.
    pub(super) fn cancel(&mut self, node: &Node) {
        if let Self::Get(get) = self {
            get.drop_queued_blocks(node);
        }
    }

    /// Queues the frames of one write, with at most `max_bytes` of payload, and returns that payload's size.
    pub(super) fn queue_frames(
        &mut self,
        request_id: u64,
        max_bytes: usize,
        node: &Node,
        writer: &mut Writer<'_>,
    ) -> usize {
        let remaining_bytes = match self {
            Self::Get(get) => return get.queue_frames(request_id, max_bytes, node, writer),
            Self::Ping { remaining_bytes } => remaining_bytes,
        };
        let byte_count = max_bytes.min(*remaining_bytes).min(writer.max_write_bytes());
        *remaining_bytes -= byte_count;
        writer.renew_timeout(byte_count);
        writer.queue(request_id, Reply::Chunk, Some(Payload::Zeros(byte_count)));
        if *remaining_bytes == 0 {
            writer.queue(request_id, Reply::Pong { grant: node.get_grant() }, None);
        }
        byte_count
    }
}

impl Get {
    fn drop_queued_blocks(&mut self, node: &Node) {
        node.metrics.counters.dropped_gets.inc_by(self.indexes.len() as u64);
        self.indexes.clear();
    }

    fn queue_frames(
        &mut self,
        request_id: u64,
        max_bytes: usize,
        node: &Node,
        writer: &mut Writer<'_>,
    ) -> usize {
        let block_bytes = self.batch.namespace.block_bytes;
        let max_bytes = max_bytes.min(writer.max_write_bytes());
        let mut byte_count = 0;
        // Only the first block of a write may be split.
        while byte_count == 0 || byte_count + block_bytes <= max_bytes {
            let (reply, block, start) = match self.open_block.take() {
                Some((block, start)) => (Reply::Chunk, block, start),
                None => {
                    let Some((reply, block)) = self.begin_block(request_id, node, writer) else { break };
                    writer.renew_timeout(byte_count + block_bytes);
                    (reply, block, 0)
                }
            };
            let end = block_bytes.min(start + max_bytes);
            self.open_block = (end < block_bytes).then(|| (block.clone(), end));
            writer.queue(request_id, reply, Some(Payload::Block(block, start..end)));
            byte_count += end - start;
        }
        byte_count
    }

    /// Returns the next block with its own lease check, and answers those before it that cannot be sent.
    fn begin_block(
        &mut self,
        request_id: u64,
        node: &Node,
        writer: &mut Writer<'_>,
    ) -> Option<(Reply, Arc<CommittedBlock>)> {
        loop {
            let (index, now) = (*self.indexes.front()?, read_clock());
            let (store, grant) = match check_read(node, &self.batch, self.deadline, now) {
                Ok(admission) => admission,
                Err(rejection) => {
                    self.drop_queued_blocks(node);
                    writer.queue(request_id, Reply::Rejected(rejection), None);
                    return None;
                }
            };
            self.indexes.pop_front();
            let key = self.batch.keys[index as usize];
            if let Some((block, commit)) = store.get(&self.batch.namespace, &key, now) {
                node.metrics.counters.get_hits.inc();
                return Some((Reply::Block { index, grant, key, commit }, block));
            }
            node.metrics.counters.get_misses.inc();
            writer.queue(request_id, Reply::Missing { index }, None);
        }
    }

    pub(super) fn get_tenant(&self) -> &Arc<str> {
        &self.batch.namespace.tenant
    }
}
