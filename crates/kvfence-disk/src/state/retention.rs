//! Which tenants' records stay longest.
//!
//! A copy costs a write, but a segment that is reclaimed later costs none. So the tenants that use idle records much
//! more often than the others get segments of their own, which stay for longer. `journal/disk-retention.md` has the
//! measurements.

use std::collections::BTreeMap;

use super::config::Config;
use super::index::compute_hash;
use super::log::{Log, Stream};

/// On a drive with fewer segments, a second head and its reserve would waste more than the long stream gains.
const MIN_SEGMENT_COUNT: u32 = 32;
/// The streams are reviewed this many times while the drives are filled once.
const REVIEWS_PER_CAPACITY: u64 = 16;
/// The weight that a review leaves to the earlier counts, which thus span four times the drives' capacity.
const DECAY: f64 = 1.0 - 1.0 / 64.0;
/// A tenant enters [`Stream::Long`] above this multiple of the mean late uses for each byte written, and leaves it
/// below the mean.
const LONG_STREAM_FACTOR: f64 = 1.5;

/// Both counts decay.
#[derive(Default)]
struct TenantHistory {
    stream: Stream,
    written_bytes: f64,
    late_use_bytes: f64,
}

pub(super) struct Retention {
    seed: u64,
    review_interval_bytes: u64,
    bytes_since_review: u64,
    /// The tenants by the hash of their name.
    tenants: BTreeMap<u64, TenantHistory>,
}

impl Retention {
    pub(super) fn new(config: &Config) -> Self {
        let review_interval_bytes = config.count_capacity_bytes() / REVIEWS_PER_CAPACITY;
        Self { seed: config.seed, review_interval_bytes, bytes_since_review: 0, tenants: BTreeMap::new() }
    }

    pub(super) fn get_stream(&self, tenant: &str) -> Stream {
        self.tenants.get(&compute_hash(self.seed, tenant)).map(|history| history.stream).unwrap_or_default()
    }

    #[cfg(test)]
    pub(super) fn set_stream(&mut self, tenant: &str, stream: Stream) {
        self.tenants.entry(compute_hash(self.seed, tenant)).or_default().stream = stream;
    }

    /// Counts a new record.
    pub(super) fn record_write(&mut self, tenant: &str, record_bytes: u64) {
        self.tenants.entry(compute_hash(self.seed, tenant)).or_default().written_bytes += record_bytes as f64;
        self.bytes_since_review += record_bytes;
        if self.bytes_since_review >= self.review_interval_bytes {
            self.bytes_since_review = 0;
            self.review_streams();
        }
    }

    /// Counts the use of a record that was idle while `log` opened `idle_segment_count` segments. Only a use after a
    /// quarter to half of the log is late: both streams keep a record that long, so a tenant's stream
    /// does not change its own evidence.
    pub(super) fn record_use(&mut self, tenant: &str, record_bytes: u64, idle_segment_count: u32, log: &Log) {
        let segment_count = log.layout.segment_count;
        if segment_count >= MIN_SEGMENT_COUNT
            && (segment_count / 4 + 1..=segment_count / 2).contains(&idle_segment_count)
            && let Some(history) = self.tenants.get_mut(&compute_hash(self.seed, tenant))
        {
            history.late_use_bytes += record_bytes as f64;
        }
    }

    fn review_streams(&mut self) {
        let sum = |get_bytes: fn(&TenantHistory) -> f64| self.tenants.values().map(get_bytes).sum::<f64>();
        let mean = sum(|history| history.late_use_bytes) / sum(|history| history.written_bytes);
        self.tenants.retain(|_, history| {
            let factor = if history.stream == Stream::Long { 1.0 } else { LONG_STREAM_FACTOR };
            let is_long = history.late_use_bytes > factor * mean * history.written_bytes;
            history.stream = if is_long { Stream::Long } else { Stream::Short };
            history.written_bytes *= DECAY;
            history.late_use_bytes *= DECAY;
            history.written_bytes >= 1.0
        });
    }
}
