//! Competing policies, for comparison with `kvfence-bench simulate`. They take the number of resident
//! blocks as their capacity.

use super::queues::Queues;
use super::{BlockId, EvictionPolicy, UseKind};

/// Queues that know their lengths. Queues 0 and 1 hold resident blocks, and 2 and 3 evicted ones.
#[derive(Default)]
struct CountedQueues {
    queues: Queues<u8>,
    lengths: [usize; 4],
}

impl CountedQueues {
    fn push_back(&mut self, queue_index: usize, id: BlockId, use_count: u8) {
        self.lengths[queue_index] += 1;
        self.queues.push_back(queue_index, id, use_count);
    }

    fn remove(&mut self, id: BlockId) -> Option<usize> {
        let (queue_index, _) = self.queues.remove(id)?;
        self.lengths[queue_index] -= 1;
        Some(queue_index)
    }

    fn pop_front(&mut self, queue_index: usize) -> Option<(BlockId, u8)> {
        let front = self.queues.pop_front(queue_index)?;
        self.lengths[queue_index] -= 1;
        Some(front)
    }

    fn is_resident(&self, id: BlockId) -> bool {
        matches!(self.queues.get(id), Some((0 | 1, _)))
    }

    fn count_resident(&self) -> usize {
        self.lengths[0] + self.lengths[1]
    }
}

/// S3-FIFO: a small queue of a tenth of the blocks, a main queue and a queue of evicted ids.
#[derive(Default)]
pub struct S3FifoPolicy {
    queues: CountedQueues,
    use_counts: std::collections::HashMap<BlockId, u8>,
}

impl EvictionPolicy for S3FifoPolicy {
    fn insert(&mut self, id: BlockId, _size_bytes: u64, _position: Option<u32>) {
        if !self.queues.is_resident(id) {
            let was_evicted = self.queues.remove(id).is_some();
            self.queues.push_back(usize::from(was_evicted), id, 0);
            self.use_counts.insert(id, 0);
        }
    }

    fn record_use(&mut self, id: BlockId, _kind: UseKind) {
        if let Some(use_count) = self.use_counts.get_mut(&id) {
            *use_count = (*use_count + 1).min(3);
        }
    }

    fn remove(&mut self, id: BlockId) -> bool {
        self.queues.remove(id);
        self.use_counts.remove(&id).is_some()
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        loop {
            let is_small = self.queues.lengths[0] * 10 > self.len();
            let (id, _) = self.queues.pop_front(usize::from(!is_small))?;
            let use_count = self.use_counts.remove(&id)?;
            if use_count > 0 {
                self.use_counts.insert(id, if is_small { 0 } else { use_count - 1 });
                self.queues.push_back(1, id, 0);
                continue;
            }
            if is_small {
                self.queues.push_back(2, id, 0);
            }
            while self.queues.lengths[2] > self.len() {
                self.queues.pop_front(2);
            }
            return Some(id);
        }
    }

    fn len(&self) -> usize {
        self.queues.count_resident()
    }
}

/// ARC: one LRU queue for blocks used once and one for the others, balanced by hits on evicted ids.
#[derive(Default)]
pub struct ArcPolicy {
    queues: CountedQueues,
    recency_target: usize,
}

impl EvictionPolicy for ArcPolicy {
    fn insert(&mut self, id: BlockId, _size_bytes: u64, _position: Option<u32>) {
        if self.queues.is_resident(id) {
            return;
        }
        let [_, _, once_count, often_count] = self.queues.lengths;
        let queue_index = self.queues.remove(id);
        self.recency_target = match queue_index {
            Some(2) => (self.recency_target + (often_count / once_count).max(1)).min(self.len()),
            Some(_) => self.recency_target.saturating_sub((once_count / often_count).max(1)),
            None => self.recency_target,
        };
        self.queues.push_back(usize::from(queue_index.is_some()), id, 0);
    }

    fn record_use(&mut self, id: BlockId, _kind: UseKind) {
        if self.remove(id) {
            self.queues.push_back(1, id, 0);
        }
    }

    fn remove(&mut self, id: BlockId) -> bool {
        self.queues.is_resident(id) && self.queues.remove(id).is_some()
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        let capacity = self.len();
        let queue_index =
            usize::from(self.queues.lengths[0] <= self.recency_target && self.queues.lengths[1] > 0);
        let (id, _) = self.queues.pop_front(queue_index)?;
        self.queues.push_back(queue_index + 2, id, 0);
        while self.queues.lengths[0] + self.queues.lengths[2] > capacity {
            self.queues.pop_front(2);
        }
        while self.queues.lengths[2] + self.queues.lengths[3] > capacity {
            self.queues.pop_front(3);
        }
        Some(id)
    }

    fn len(&self) -> usize {
        self.queues.count_resident()
    }
}

/// Evicts the block with the largest age divided by its use count, and remembers the counts of four
/// times as many evicted blocks.
#[derive(Default)]
pub struct AgeOverCountPolicy {
    /// Queue `n` holds the blocks with use count `n`; queue 0 holds evicted ones. The values are the
    /// time of the last use and the use count.
    queues: Queues<(u64, usize)>,
    clock: u64,
    resident_count: usize,
}

const MAX_USE_COUNT: usize = 16;

impl EvictionPolicy for AgeOverCountPolicy {
    fn insert(&mut self, id: BlockId, _size_bytes: u64, _position: Option<u32>) {
        if matches!(self.queues.get(id), None | Some((0, _))) {
            let use_count = self.queues.remove(id).map_or(1, |(_, (_, count))| MAX_USE_COUNT.min(count + 1));
            self.clock += 1;
            self.resident_count += 1;
            self.queues.push_back(use_count, id, (self.clock, use_count));
        }
    }

    fn record_use(&mut self, id: BlockId, _kind: UseKind) {
        if let Some((use_count @ 1.., _)) = self.queues.get(id) {
            let use_count = MAX_USE_COUNT.min(use_count + 1);
            self.queues.remove(id);
            self.queues.push_back(use_count, id, (self.clock, use_count));
        }
    }

    fn remove(&mut self, id: BlockId) -> bool {
        let was_resident = matches!(self.queues.remove(id), Some((1.., _)));
        self.resident_count -= usize::from(was_resident);
        was_resident
    }

    fn pop_victim(&mut self) -> Option<BlockId> {
        let fronts = (1..=MAX_USE_COUNT).filter_map(|use_count| self.queues.get_front(use_count));
        let (id, value) =
            fronts.max_by_key(|&(_, (used_at, count))| ((self.clock - used_at) << 8) / count as u64)?;
        self.remove(id);
        self.queues.push_back(0, id, value);
        while self.queues.len() > self.resident_count * 5 {
            self.queues.pop_front(0);
        }
        Some(id)
    }

    fn len(&self) -> usize {
        self.resident_count
    }
}
