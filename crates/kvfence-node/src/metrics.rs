//! The counters that the data path updates. `status` declares them.

pub(crate) mod activity;
pub(crate) mod recent;
mod same_host;
mod tokens;
pub(crate) mod usage;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use kvfence_core::message::{Purpose, Refusal, Rejection};
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;

use crate::status::LiveCounters;

/// Each cause of connection errors is logged at most once in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

// These labels are reported from the start, so that a rate shows their first increase.
const REFUSAL_LABELS: &[&str] = &[
    "out_of_memory",
    "quota_exceeded",
    "overloaded",
    "unknown_reservation",
    "length_mismatch",
    "checksum_mismatch",
];
const REJECTION_LABELS: &[&str] =
    &["no_lease", "epoch_mismatch", "not_target", "denied", "expired", "overloaded", "invalid", "failed"];
const CONNECTION_ERROR_LABELS: &[&str] = &[
    "accept",
    "bad_credential",
    "bad_frame",
    "cluster_mismatch",
    "connection_limit",
    "handshake_timeout",
    "io",
    "protocol",
    "stalled_reader",
    "stalled_writer",
    "tls",
    "token_expired",
    "token_revoked",
    "version_mismatch",
];

/// Counts by a label from a fixed set.
#[derive(Default)]
struct LabelledCounts(Mutex<BTreeMap<&'static str, u64>>);

impl LabelledCounts {
    fn increment(&self, label: &'static str) {
        *self.0.lock().entry(label).or_default() += 1;
    }

    fn collect(&self, initial_labels: &[&str]) -> BTreeMap<String, u64> {
        let counts = self.0.lock().clone();
        let zeros = initial_labels.iter().map(|&label| (label, 0));
        zeros.chain(counts).map(|(label, count)| (label.to_owned(), count)).collect()
    }
}

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) counters: LiveCounters,
    pub(crate) same_host_readers: same_host::SameHostReaders,
    pub(crate) connections: Gauge,
    pub(crate) tokens: tokens::TokensInUse,
    pub(crate) usage: usage::UsageTable,
    pub(crate) activity: activity::ActivityTable,
    refusals: LabelledCounts,
    rejections: LabelledCounts,
    connection_errors: LabelledCounts,
    next_log_times: Mutex<BTreeMap<&'static str, Timestamp>>,
}

impl Metrics {
    pub(crate) fn record_probe(&self, purpose: Purpose, hit_count: usize, miss_count: usize) {
        let (hits, misses) = match purpose {
            Purpose::Restore => (&self.counters.probe_hits, &self.counters.probe_misses),
            Purpose::Lookup => (&self.counters.lookup_hits, &self.counters.lookup_misses),
            Purpose::Recheck => return,
        };
        hits.inc_by(hit_count as u64);
        misses.inc_by(miss_count as u64);
    }

    pub(crate) fn record_refusal(&self, refusal: Refusal) {
        self.counters.total_refused_puts.inc();
        self.refusals.increment(match refusal {
            Refusal::OutOfMemory => "out_of_memory",
            Refusal::QuotaExceeded => "quota_exceeded",
            Refusal::Overloaded => "overloaded",
            Refusal::UnknownReservation => "unknown_reservation",
            Refusal::LengthMismatch => "length_mismatch",
            Refusal::ChecksumMismatch => "checksum_mismatch",
        });
    }

    pub(crate) fn record_rejection(&self, rejection: &Rejection) {
        self.rejections.increment(match rejection {
            Rejection::NoLease => "no_lease",
            Rejection::EpochMismatch => "epoch_mismatch",
            Rejection::NotTarget => "not_target",
            Rejection::Denied => "denied",
            Rejection::Expired => "expired",
            Rejection::Overloaded => "overloaded",
            Rejection::Invalid(_) => "invalid",
            Rejection::Failed(_) => "failed",
        });
    }

    /// Counts the error, and logs it at a bounded rate. A client that exits causes an `io` error, so
    /// those are logged only at debug level.
    pub(crate) fn record_connection_error(
        &self,
        cause: &'static str,
        peer: Option<SocketAddr>,
        error: &dyn Display,
    ) {
        self.connection_errors.increment(cause);
        let now = read_clock();
        let mut next_log_times = self.next_log_times.lock();
        let next_log_time = next_log_times.entry(cause).or_default();
        let is_due = now >= *next_log_time;
        if is_due {
            *next_log_time = now + LOG_INTERVAL;
        }
        drop(next_log_times);
        let peer = peer.map(tracing::field::display);
        if is_due && cause != "io" {
            tracing::warn!(cause, peer, error = error.to_string(), "a connection failed");
        } else {
            tracing::debug!(cause, peer, error = error.to_string(), "a connection failed");
        }
    }

    pub(crate) fn collect_refusals(&self) -> BTreeMap<String, u64> {
        self.refusals.collect(REFUSAL_LABELS)
    }

    pub(crate) fn collect_rejections(&self) -> BTreeMap<String, u64> {
        self.rejections.collect(REJECTION_LABELS)
    }

    pub(crate) fn collect_connection_errors(&self) -> BTreeMap<String, u64> {
        self.connection_errors.collect(CONNECTION_ERROR_LABELS)
    }
}
