//! The host cache that a scenario's load processes share, and the limits of its size.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;

use anyhow::Result;
use tempfile::TempDir;

use super::procfs::sum_allocated_bytes;

/// A process allocates at most an eighth of the cache, and at most this much, in one round.
const MAX_STEP_BYTES: u64 = 16 << 20;
/// An excess must end within this many samples, which span two of the cache's sweeps.
const EXCESS_SAMPLE_COUNT: usize = 9;

pub struct SharedHostCache {
    directory: TempDir,
    capacity_bytes: u64,
    /// The memory of the largest block of each process that has used the cache, by process id.
    slot_bytes: BTreeMap<u32, u64>,
    recent_sizes: VecDeque<u64>,
}

fn compute_slot_bytes(block_bytes: usize) -> u64 {
    block_bytes.next_multiple_of(4096) as u64
}

impl SharedHostCache {
    /// Creates a directory in shared memory, for `block_count` blocks of `block_bytes` bytes.
    pub fn create(block_count: u64, block_bytes: usize) -> Result<Self> {
        Ok(Self {
            directory: TempDir::with_prefix_in("kvfence-faults-", "/dev/shm")?,
            capacity_bytes: block_count * compute_slot_bytes(block_bytes),
            slot_bytes: BTreeMap::new(),
            recent_sizes: vec![0; EXCESS_SAMPLE_COUNT].into(),
        })
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn record_block_size(&mut self, process_id: u32, block_bytes: usize) {
        let slot_bytes = self.slot_bytes.entry(process_id).or_default();
        *slot_bytes = compute_slot_bytes(block_bytes).max(*slot_bytes);
    }

    /// Returns a name, a size and a limit for the files now, and for their least recent size.
    pub fn sample_sizes(&mut self) -> [(&'static str, u64, u64); 2] {
        let size = sum_allocated_bytes(self.directory());
        self.recent_sizes.pop_front();
        self.recent_sizes.push_back(size);
        let least_size = self.recent_sizes.iter().copied().fold(size, u64::min);
        let compute_limit = |step_bytes: u64| {
            self.capacity_bytes + self.slot_bytes.values().map(|&bytes| step_bytes + bytes).sum::<u64>()
        };
        [
            ("host-cache", size, compute_limit((self.capacity_bytes / 8).min(MAX_STEP_BYTES))),
            ("host-cache-minimum", least_size, compute_limit(0)),
        ]
    }
}
