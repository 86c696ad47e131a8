//! An admitted get. Its blocks can be spread over several transfers and the reads that wait for a drive.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use kvfence_core::message::Batch;
use kvfence_core::time::Timestamp;

use crate::state::node::NodeState;
use crate::state::schedule::{MOVE_TENANT, Tenant};

/// The memory that a get is charged besides its keys and names.
const GET_OVERHEAD_BYTES: usize = 320;

pub(super) struct OpenGet {
    pub(super) request_id: u64,
    pub(super) batch: Batch,
    /// The payload of each block.
    pub(super) block_bytes: usize,
    pub(super) deadline: Timestamp,
    /// Whether another node takes the blocks over. They then count as no hits, and wait for all other gets.
    pub(super) is_move: bool,
    /// Set by a rejection, which stands for all blocks without an answer.
    is_rejected: AtomicBool,
    _memory: MemoryCharge,
}

impl OpenGet {
    /// Adds the get's memory to `memory_bytes` until it is dropped.
    pub(super) fn new(
        request_id: u64,
        batch: Batch,
        (block_bytes, is_move): (usize, bool),
        memory_bytes: &Arc<AtomicUsize>,
        now: Timestamp,
    ) -> Arc<Self> {
        let Batch { keys, namespace, timeout, .. } = &batch;
        let name_bytes = namespace.tenant.len() + namespace.model_version.len();
        let byte_count =
            GET_OVERHEAD_BYTES + size_of_val(&**keys) + keys.len() * size_of::<u32>() + name_bytes;
        let (deadline, _memory) = (now + *timeout, MemoryCharge::new(memory_bytes, byte_count));
        Arc::new(Self {
            request_id,
            batch,
            block_bytes,
            deadline,
            is_move,
            is_rejected: false.into(),
            _memory,
        })
    }

    /// Returns whose share of the link the get uses.
    pub(super) fn select_tenant(&self) -> Tenant {
        Some(if self.is_move { MOVE_TENANT.into() } else { self.batch.namespace.tenant.clone() })
    }

    pub(super) fn mark_rejected(&self) {
        self.is_rejected.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_rejected(&self) -> bool {
        self.is_rejected.load(Ordering::Relaxed)
    }

    /// Counts queued blocks that get no answer of their own.
    pub(super) fn record_dropped(&self, node: &NodeState, block_count: usize) {
        node.metrics().counters.dropped_gets.inc_by(if self.is_move { 0 } else { block_count as u64 });
    }
}

/// A part of a connection's memory, which is subtracted on drop.
pub(super) struct MemoryCharge {
    total_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl MemoryCharge {
    pub(super) fn new(total_bytes: &Arc<AtomicUsize>, byte_count: usize) -> Self {
        total_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Self { total_bytes: total_bytes.clone(), byte_count }
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
