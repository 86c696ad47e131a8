//! A sample of the blocks that last had some event, which tells whether they are requested again.

use std::collections::{HashMap, VecDeque};

/// About this many blocks are sampled.
const SAMPLE_COUNT: f64 = 1024.0;

/// Remembers the last blocks up to a size. Each sampled block stands for the bytes of those that are left out.
#[derive(Default)]
pub(super) struct RecentBlocks {
    /// The hashes, oldest first, each with the bytes that it stands for.
    blocks: VecDeque<(u64, f64)>,
    /// How often each hash is in `blocks`.
    counts: HashMap<u64, u32>,
    byte_count: f64,
    pub(super) max_bytes: f64,
}

impl RecentBlocks {
    fn compute_sample_interval(&self, byte_count: usize) -> u64 {
        ((self.max_bytes / byte_count as f64 / SAMPLE_COUNT).ceil() as u64).max(1)
    }

    /// Returns the bytes that the block stands for, which are 0 unless it is sampled.
    pub(super) fn insert(&mut self, hash: u64, byte_count: usize) -> f64 {
        let interval = self.compute_sample_interval(byte_count);
        if !(hash >> 16).is_multiple_of(interval) {
            return 0.0;
        }
        let sample_bytes = (byte_count as u64 * interval) as f64;
        self.blocks.push_back((hash, sample_bytes));
        *self.counts.entry(hash).or_default() += 1;
        self.byte_count += sample_bytes;
        while self.byte_count > self.max_bytes
            && let Some((hash, sample_bytes)) = self.blocks.pop_front()
        {
            self.byte_count -= sample_bytes;
            let count = self.counts.remove(&hash).map_or(0, |count| count - 1);
            self.counts.extend((count > 0).then_some((hash, count)));
        }
        sample_bytes
    }

    /// Returns the bytes that the block stands for, which are 0 unless it is in the sample.
    pub(super) fn find(&self, hash: u64, byte_count: usize) -> f64 {
        if self.counts.contains_key(&hash) {
            (byte_count as u64 * self.compute_sample_interval(byte_count)) as f64
        } else {
            0.0
        }
    }

    /// Like [`Self::find`], but the block is not found again.
    pub(super) fn take(&mut self, hash: u64, byte_count: usize) -> f64 {
        let sample_bytes = self.find(hash, byte_count);
        self.counts.remove(&hash);
        sample_bytes
    }
}
