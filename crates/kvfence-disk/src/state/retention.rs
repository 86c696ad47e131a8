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
/// Equal tenants lose by unequal lifetimes. So all stay short unless their late uses vary this many times as much as
/// chance explains.
const MIN_VARIANCE_RATIO: f64 = 3.0;

/// The counts decay.
#[derive(Default)]
struct TenantHistory {
    stream: Stream,
    written_bytes: f64,
    late_use_bytes: f64,
    /// The sum of the squares of each review's late uses. One long prompt makes many at once.
    late_use_variance: f64,
    /// The late uses since the last review.
    new_late_use_bytes: f64,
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
            history.new_late_use_bytes += record_bytes as f64;
        }
    }

    fn sum_histories(&self, get_value: impl Fn(&TenantHistory) -> f64) -> f64 {
        self.tenants.values().map(get_value).sum()
    }

    /// Whether the tenants' late uses are further from `mean` for each byte written than chance explains. The evidence of
    /// all tenants is pooled, because one with few sessions never has enough of its own.
    fn do_tenants_differ(&self, mean: f64) -> bool {
        let written_bytes = self.sum_histories(|history| history.written_bytes);
        let observed_variance =
            self.sum_histories(|history| (history.late_use_bytes - mean * history.written_bytes).powi(2));
        let chance_variance = self.sum_histories(|history| history.late_use_variance)
            * (1.0 - self.sum_histories(|history| (history.written_bytes / written_bytes).powi(2)));
        observed_variance > MIN_VARIANCE_RATIO * chance_variance
    }

    fn review_streams(&mut self) {
        for history in self.tenants.values_mut() {
            let new_bytes = std::mem::take(&mut history.new_late_use_bytes);
            history.late_use_bytes += new_bytes;
            history.late_use_variance = history.late_use_variance * DECAY * DECAY + new_bytes * new_bytes;
        }
        let mean = self.sum_histories(|history| history.late_use_bytes)
            / self.sum_histories(|history| history.written_bytes);
        let do_tenants_differ = self.do_tenants_differ(mean);
        self.tenants.retain(|_, history| {
            let factor = if history.stream == Stream::Long { 1.0 } else { LONG_STREAM_FACTOR };
            let is_long = do_tenants_differ && history.late_use_bytes > factor * mean * history.written_bytes;
            history.stream = if is_long { Stream::Long } else { Stream::Short };
            history.written_bytes *= DECAY;
            history.late_use_bytes *= DECAY;
            history.written_bytes >= 1.0
        });
    }
}
