//! The tier's sizes and limits.

use std::time::Duration;

use super::secrets::SECRET_BYTES;
use crate::layout::{DriveLayout, SECTOR_BYTES};

/// The index memory that is charged for each block: its entry, key, table slots and share of admission's tables.
pub const ENTRY_BYTES: u64 = 240;
/// The index memory that is charged for each namespace that has an entry.
pub const PARTITION_BYTES: u64 = 2048;
/// The most drives of one tier.
pub const MAX_DRIVE_COUNT: usize = 64;

/// One segment is being written, one is being reclaimed, and one holds records meanwhile.
const MIN_SEGMENT_COUNT: u32 = 3;
const MAX_SEGMENT_COUNT: u32 = 1 << 22;
const MIN_INDEX_BYTES: u64 = 16 << 10;
/// Keeps the number of entries below 2^32.
const MAX_INDEX_BYTES: u64 = 512 << 30;
/// One page for each reader thread of a drive.
const FULL_QUEUE_BYTES: u64 = 32 << 20;
/// The default of [`Config::restart_timeout`].
pub const DEFAULT_RESTART_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const DEFAULT_DRIVE_WRITES_PER_DAY: u64 = 4;
const BURST_SECONDS: u64 = 600;
/// Admission acts only when half of the burst is spent. A burst above this fraction of the drives would let tenants that
/// never reread displace all records before that.
const MAX_BURST_DIVISOR: u64 = 4;

/// Why a [`Config`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ConfigError {
    #[error("the number of drives is {0}; expected 1 to {MAX_DRIVE_COUNT}")]
    DriveCount(usize),
    #[error(
        "a drive has {} segments of {} bytes; expected {MIN_SEGMENT_COUNT} to {MAX_SEGMENT_COUNT} segments, \
         each a positive multiple of {SECTOR_BYTES} bytes",
        .0.segment_count, .0.segment_bytes
    )]
    Layout(DriveLayout),
    #[error("the index memory is {0} bytes; expected {MIN_INDEX_BYTES} to {MAX_INDEX_BYTES}")]
    IndexBytes(u64),
    #[error("the write limit is 0 bytes a second; expected a positive rate")]
    ZeroWriteLimit,
}

/// The parameters of a [`DiskState`](super::DiskState).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// The drives. Each gets new records in proportion to its size.
    pub drives: Vec<DriveLayout>,
    /// The limit of the index's memory, keys included. At the limit, the oldest records are removed.
    pub index_bytes: u64,
    /// The average rate that the writes to all drives, copies included, never exceed.
    pub write_bytes_per_second: u64,
    /// The bytes by which writes may run ahead of that rate. Admission's time constants are multiples of it, so a
    /// trace that is compressed in time behaves like the original if the rate grows by the same factor.
    pub write_burst_bytes: u64,
    /// The burst shrinks to this at the first reclamation.
    pub max_burst_bytes_when_full: u64,
    /// The further bytes that new records may take while their drive fills for the first time, and so displace nothing.
    /// That keeps a preload which is far faster than the limit.
    pub first_fill_bytes: u64,
    /// The limit of the caller's memory that reads fill at one time. Each drive has an equal share, and can always
    /// run one read.
    pub read_buffer_bytes: u64,
    /// The time after a move within which its sender may return with its own record.
    pub restart_timeout: Duration,
    /// Seeds the hash tables. It must be random in production, because clients choose the keys.
    pub seed: u64,
}

impl Config {
    /// Returns the defaults beside `memory_bytes` of block memory: 1/32 of it for the index, 1/64 for reads
    /// (up to 1/16 of a small memory), and
    /// four drive writes a day after the first fill, with the burst of [`Self::set_write_limit`].
    pub fn new(drives: Vec<DriveLayout>, memory_bytes: u64, seed: u64) -> Self {
        let mut config = Self {
            drives,
            index_bytes: (memory_bytes / 32).clamp(MIN_INDEX_BYTES, MAX_INDEX_BYTES),
            write_bytes_per_second: 0,
            write_burst_bytes: 0,
            max_burst_bytes_when_full: 0,
            first_fill_bytes: 0,
            read_buffer_bytes: (memory_bytes / 64).max(FULL_QUEUE_BYTES.min(memory_bytes / 16)),
            restart_timeout: DEFAULT_RESTART_TIMEOUT,
            seed,
        };
        config.set_write_limit(config.count_capacity_bytes().div_ceil(86_400 / DEFAULT_DRIVE_WRITES_PER_DAY));
        Self {
            first_fill_bytes: config.count_capacity_bytes(),
            max_burst_bytes_when_full: u64::MAX,
            ..config
        }
    }

    /// Replaces the write limit, which then covers the first fill too. The burst is ten minutes, and at most a quarter
    /// of the drives once one is full, but always two segments.
    pub fn set_write_limit(&mut self, bytes_per_second: u64) {
        let segment_bytes = self.drives.iter().map(|drive| drive.segment_bytes).max().unwrap_or(0);
        let min_burst_bytes = segment_bytes.saturating_mul(2);
        (self.write_bytes_per_second, self.first_fill_bytes) = (bytes_per_second, 0);
        self.write_burst_bytes = bytes_per_second.saturating_mul(BURST_SECONDS).max(min_burst_bytes);
        self.max_burst_bytes_when_full =
            (self.count_capacity_bytes() / MAX_BURST_DIVISOR).max(min_burst_bytes);
    }

    /// Checks every field against its limits.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let is_valid = |drive: &&DriveLayout| {
            (MIN_SEGMENT_COUNT..=MAX_SEGMENT_COUNT).contains(&drive.segment_count)
                && drive.segment_bytes > 0
                && drive.segment_bytes.is_multiple_of(SECTOR_BYTES as u64)
        };
        if !(1..=MAX_DRIVE_COUNT).contains(&self.drives.len()) {
            Err(ConfigError::DriveCount(self.drives.len()))
        } else if let Some(&drive) = self.drives.iter().find(|drive| !is_valid(drive)) {
            Err(ConfigError::Layout(drive))
        } else if !(MIN_INDEX_BYTES..=MAX_INDEX_BYTES).contains(&self.index_bytes) {
            Err(ConfigError::IndexBytes(self.index_bytes))
        } else if self.write_bytes_per_second == 0 {
            Err(ConfigError::ZeroWriteLimit)
        } else {
            Ok(())
        }
    }

    /// Returns the size of the [`KeyMemory`](super::KeyMemory) that the index needs.
    pub fn count_key_bytes(&self) -> usize {
        self.count_max_entries() * SECRET_BYTES
    }

    pub(super) fn count_max_entries(&self) -> usize {
        (self.index_bytes / ENTRY_BYTES) as usize
    }

    /// Returns the size of all drives.
    pub fn count_capacity_bytes(&self) -> u64 {
        self.drives.iter().map(DriveLayout::count_bytes).fold(0, u64::saturating_add)
    }
}
