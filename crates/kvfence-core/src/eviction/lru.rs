//! Least recently used eviction, the reference that other policies are measured against.

use super::queues::Queues;
use super::{BlockId, EvictionPolicy, PutContext, UseKind};

/// Evicts the least recently used block. Every kind of use counts.
#[derive(Debug, Default)]
pub struct LruPolicy {
    queues: Queues<()>,
}

impl EvictionPolicy for LruPolicy {
    fn insert(&mut self, id: BlockId, _size_bytes: u64, _context: PutContext) {
        if !self.queues.contains(id) {
            self.queues.push_back(0, id, ());
        }
    }

    fn record_use(&mut self, id: BlockId, _kind: UseKind) {
        if self.remove(id) {
            self.queues.push_back(0, id, ());
        }
    }

    fn remove(&mut self, id: BlockId) -> bool {
        self.queues.remove(id).is_some()
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        self.queues.pop_front(0).map(|(id, ())| id)
    }

    fn len(&self) -> usize {
        self.queues.len()
    }
}
