//! A model of the cache on each client host: it keeps the blocks with the highest popularity at their
//! last use, and that value halves in [`PRIORITY_HALF_LIFE`].

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use kvfence_core::eviction::BlockId;

use super::chains::Chain;

const PRIORITY_HALF_LIFE: Duration = Duration::from_secs(20 * 60);
/// The resolution of a priority.
const STEPS_PER_DOUBLING: f64 = 1e6;

/// A block's priority and its negated position, so that deeper blocks go first.
type Rank = (u64, isize);

#[derive(Default)]
pub struct HostCache {
    free_bytes: u64,
    blocks: HashMap<BlockId, (Rank, u64)>,
    ids_by_rank: BTreeSet<(Rank, BlockId)>,
}

impl HostCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { free_bytes: capacity_bytes, ..Self::default() }
    }

    /// Returns whether the cache holds the block, which its node has. If not, it may admit the block.
    pub fn read_block(&mut self, chain: &Chain, position: usize, popularity: u32) -> bool {
        let priority =
            f64::from(popularity.max(1)).log2() + chain.arrival.div_duration_f64(PRIORITY_HALF_LIFE);
        let rank = ((priority * STEPS_PER_DOUBLING) as u64, -(position as isize));
        let id = chain.references[position].id;
        let was_present = self.remove_block(id);
        while self.free_bytes < chain.block_bytes {
            match self.ids_by_rank.first() {
                Some(&(lowest_rank, victim)) if lowest_rank < rank => self.remove_block(victim),
                _ => return false,
            };
        }
        self.free_bytes -= chain.block_bytes;
        self.blocks.insert(id, (rank, chain.block_bytes));
        self.ids_by_rank.insert((rank, id));
        was_present
    }

    fn remove_block(&mut self, id: BlockId) -> bool {
        let Some((rank, block_bytes)) = self.blocks.remove(&id) else { return false };
        self.free_bytes += block_bytes;
        self.ids_by_rank.remove(&(rank, id))
    }
}
