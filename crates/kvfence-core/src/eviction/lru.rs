//! Least recently used eviction, the reference that other policies are measured against.

use super::queues::Queues;
use super::{BlockId, EvictionPolicy, PutContext, UseKind};

/// Evicts the least recently used block. Every kind of use counts.
#[derive(Debug, Default)]
pub struct LruPolicy {
    queues: Queues<(), (), 1>,
}

impl EvictionPolicy for LruPolicy {
    fn insert(&mut self, id: BlockId, _size_bytes: u64, _context: PutContext) {
        if self.queues.get(id).is_none() {
            self.queues.insert(id, ((), ()), [0], [None]);
        }
    }

    fn record_use(&mut self, id: BlockId, _kind: UseKind) {
        self.queues.move_block(id, [0], None);
    }

    fn remove(&mut self, id: BlockId) -> bool {
        self.queues.remove(id).is_some()
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        let (id, _) = self.queues.get_front(0, 0)?;
        self.remove(id).then_some(id)
    }

    fn len(&self) -> usize {
        self.queues.len()
    }
}
