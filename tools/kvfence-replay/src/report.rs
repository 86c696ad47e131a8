//! The result of a run, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::histogram::Percentiles;
use crate::statistics::{Counts, Statistics, StatusCounts};

/// The correctness counts cover the whole run. The other fields leave out the warm-up and
/// cancelled requests. A GB is 10^9 bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Measured requests.
    pub requests: u64,
    /// All requests of the run.
    pub total_requests: u64,
    /// Requests that were cancelled before they ended, in the whole run.
    pub cancelled_requests: u64,
    /// Hits that were compared with the stand-in state.
    pub verified_hits: u64,
    /// Hits that differed from the stand-in state.
    pub wrong_hits: u64,
    /// Calls that returned more than 50 ms after their deadline.
    pub deadline_violations: u64,
    /// Those of them that were late only by the time in which their process was stopped or had no core.
    #[serde(default)]
    pub deadline_violations_without_core: u64,
    /// From the end of the warm-up to the schedule's end or the last restore's return.
    pub measured_seconds: f64,
    /// Prefix blocks over requested blocks.
    pub prefix_hit_rate: f64,
    /// The blocks that were not in a prefix, over those that an infinite cache would have missed. It is 0 if that
    /// cache would have missed none, or the run does not know.
    #[serde(default)]
    pub amplification: f64,
    /// Prefix blocks that a host cache served, over all prefix blocks.
    #[serde(default)]
    pub host_cache_share: f64,
    /// From the scheduled arrival to the restore's return.
    pub restore_ms: Percentiles,
    /// The share of the restores that took longer than 50 ms plus 1 ms for each block of their prefix.
    #[serde(default)]
    pub slow_restore_rate: f64,
    /// From the scheduled arrival until all blocks are restored or computed.
    #[serde(default)]
    pub ready_ms: Percentiles,
    /// The compute time of the blocks behind the prefixes.
    #[serde(default)]
    pub compute_seconds: f64,
    /// From the store's entry to its return.
    pub store_ms: Percentiles,
    /// The part of `restore_ms` before the load generator started the request.
    pub dispatch_delay_ms: Percentiles,
    /// The part of `restore_ms` in which the request waited for buffers.
    pub buffer_wait_ms: Percentiles,
    /// Requested blocks per second.
    pub lookups_per_second: f64,
    /// Blocks offered to stores per second.
    pub writes_per_second: f64,
    /// Blocks `committed`, `already_present` or `in_progress` over blocks offered.
    pub write_success_rate: f64,
    /// Bytes of prefix blocks.
    pub read_gb_per_second: f64,
    /// Bytes of committed blocks.
    pub write_gb_per_second: f64,
    /// CPU time of key derivation and the clients, per GB read or committed.
    pub client_cpu_seconds_per_gb: f64,
    /// CPU time of generation, comparison and scheduling, per GB read or committed.
    pub generator_cpu_seconds_per_gb: f64,
    /// CPU time of the servers per GB read or committed, if their process ids are known.
    pub server_cpu_seconds_per_gb: Option<f64>,
    /// Restored blocks by status.
    pub restore_statuses: BTreeMap<String, u64>,
    /// Stored blocks by status.
    pub store_statuses: BTreeMap<String, u64>,
    /// Restored blocks by status and then by reason.
    pub restore_reasons: BTreeMap<String, BTreeMap<String, u64>>,
    /// Stored blocks by status and then by reason.
    pub store_reasons: BTreeMap<String, BTreeMap<String, u64>>,
    /// The wall-clock time at which the timeline begins.
    pub start_unix_seconds: f64,
    /// One entry for each interval of scheduled arrivals, including the warm-up.
    pub timeline: Vec<IntervalReport>,
}

/// The requests that were scheduled in one interval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IntervalReport {
    /// The interval's start, from the start of the run.
    pub start_seconds: f64,
    /// Requests that were not cancelled.
    pub requests: u64,
    /// Prefix blocks over requested blocks.
    pub prefix_hit_rate: f64,
    /// From the scheduled arrival to the restore's return.
    pub restore_ms: Percentiles,
    /// From the scheduled arrival until all blocks are restored or computed.
    #[serde(default)]
    pub ready_ms: Percentiles,
    /// The compute time of the blocks behind the prefixes.
    #[serde(default)]
    pub compute_seconds: f64,
    /// As in [`Report`].
    pub write_success_rate: f64,
    /// Bytes of prefix blocks.
    pub read_gb_per_second: f64,
}

/// Returns 0 for a zero `denominator`, because JSON has no NaN.
fn divide(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}

impl Counts {
    /// Returns prefix blocks over requested blocks, or 0 if none was requested.
    pub fn compute_prefix_hit_rate(&self) -> f64 {
        divide(self.prefix_blocks as f64, self.requested_blocks as f64)
    }

    /// See [`Report::amplification`].
    pub fn compute_amplification(&self) -> f64 {
        divide((self.requested_blocks - self.prefix_blocks) as f64, self.first_seen_blocks as f64)
    }

    /// Returns the prefix blocks that a host cache served over all prefix blocks, or 0 without any.
    pub fn compute_host_cache_share(&self) -> f64 {
        divide(self.cached_blocks as f64, self.prefix_blocks as f64)
    }

    /// See [`Report::slow_restore_rate`].
    pub fn compute_slow_restore_rate(&self) -> f64 {
        divide(self.slow_restores as f64, self.requests as f64)
    }

    /// Returns accepted blocks over offered blocks, or 1 if none was offered.
    pub fn compute_write_success_rate(&self) -> f64 {
        1.0 - divide((self.offered_blocks - self.accepted_blocks) as f64, self.offered_blocks as f64)
    }
}

impl Statistics {
    /// Derives the rates and percentiles.
    pub fn build_report(&self) -> Report {
        let counts = &self.measured;
        let seconds = self.end.saturating_sub(self.warmup_end).as_secs_f64();
        let convert_to_gb = |block_count: u64| block_count as f64 * self.block_bytes as f64 / 1e9;
        let moved_gb = convert_to_gb(counts.prefix_blocks + counts.committed_blocks);
        let sum_reasons = |statuses: &StatusCounts| {
            statuses.iter().map(|(status, reasons)| (status.clone(), reasons.values().sum())).collect()
        };
        let timeline = self.timeline.iter().zip(0..).map(|(counts, index)| IntervalReport {
            start_seconds: (self.interval * index).as_secs_f64(),
            requests: counts.requests,
            prefix_hit_rate: counts.compute_prefix_hit_rate(),
            restore_ms: counts.restore_latency.compute_percentiles(),
            ready_ms: counts.ready_latency.compute_percentiles(),
            compute_seconds: counts.compute_time.as_secs_f64(),
            write_success_rate: counts.compute_write_success_rate(),
            read_gb_per_second: convert_to_gb(counts.prefix_blocks) / self.interval.as_secs_f64(),
        });
        Report {
            requests: counts.requests,
            total_requests: self.completed_requests,
            cancelled_requests: self.cancelled_requests,
            verified_hits: self.verified_hits,
            wrong_hits: self.wrong_hits,
            deadline_violations: self.deadline_violations,
            deadline_violations_without_core: self.deadline_violations_without_core,
            measured_seconds: seconds,
            amplification: counts.compute_amplification(),
            host_cache_share: counts.compute_host_cache_share(),
            prefix_hit_rate: counts.compute_prefix_hit_rate(),
            restore_ms: counts.restore_latency.compute_percentiles(),
            ready_ms: counts.ready_latency.compute_percentiles(),
            compute_seconds: counts.compute_time.as_secs_f64(),
            slow_restore_rate: counts.compute_slow_restore_rate(),
            store_ms: self.store_duration.compute_percentiles(),
            dispatch_delay_ms: self.dispatch_delay.compute_percentiles(),
            buffer_wait_ms: self.buffer_wait.compute_percentiles(),
            lookups_per_second: divide(counts.requested_blocks as f64, seconds),
            writes_per_second: divide(counts.offered_blocks as f64, seconds),
            write_success_rate: counts.compute_write_success_rate(),
            read_gb_per_second: divide(convert_to_gb(counts.prefix_blocks), seconds),
            write_gb_per_second: divide(convert_to_gb(counts.committed_blocks), seconds),
            client_cpu_seconds_per_gb: divide(self.cpu.client, moved_gb),
            generator_cpu_seconds_per_gb: divide(self.cpu.generator, moved_gb),
            server_cpu_seconds_per_gb: self.cpu.server.map(|cpu_seconds| divide(cpu_seconds, moved_gb)),
            restore_statuses: sum_reasons(&self.restore_statuses),
            store_statuses: sum_reasons(&self.store_statuses),
            restore_reasons: self.restore_statuses.clone(),
            store_reasons: self.store_statuses.clone(),
            start_unix_seconds: self.start_unix_seconds,
            timeline: timeline.collect(),
        }
    }
}

impl Report {
    /// Whether the run had no wrong hit and no deadline violation.
    pub fn is_correct(&self) -> bool {
        self.wrong_hits == 0 && self.deadline_violations == 0
    }
}

fn format_statuses(statuses: &StatusCounts) -> String {
    let entries = statuses.iter().flat_map(|(status, reasons)| {
        reasons.iter().map(move |(reason, count)| format!("{count} {status} ({reason})"))
    });
    entries.collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let server_cpu = self.server_cpu_seconds_per_gb.map(|value| format!(", servers {value:.3}"));
        let amplification =
            (self.amplification > 0.0).then(|| format!("; amplification {:.3}", self.amplification));
        let rows = [
            (
                "requests",
                format!(
                    "{} measured in {:.1} s; {} in total, {} cancelled",
                    self.requests, self.measured_seconds, self.total_requests, self.cancelled_requests
                ),
            ),
            ("wrong hits", format!("{} of {} compared", self.wrong_hits, self.verified_hits)),
            ("deadline violations", self.deadline_violations.to_string()),
            ("  without a core", self.deadline_violations_without_core.to_string()),
            (
                "prefix hit rate",
                format!("{:.1}%{}", self.prefix_hit_rate * 100.0, amplification.unwrap_or_default()),
            ),
            ("restore", self.restore_ms.to_string()),
            ("  dispatch delay", self.dispatch_delay_ms.to_string()),
            ("  buffer wait", self.buffer_wait_ms.to_string()),
            ("ready", format!("{}; {:.1} s of compute", self.ready_ms, self.compute_seconds)),
            ("store", self.store_ms.to_string()),
            (
                "lookups",
                format!("{:.0}/s, {:.2} GB/s read", self.lookups_per_second, self.read_gb_per_second),
            ),
            (
                "writes",
                format!(
                    "{:.0}/s, {:.2} GB/s committed, {:.2}% successful",
                    self.writes_per_second,
                    self.write_gb_per_second,
                    self.write_success_rate * 100.0
                ),
            ),
            (
                "CPU-s/GB",
                format!(
                    "clients {:.3}, load generator {:.3}{}",
                    self.client_cpu_seconds_per_gb,
                    self.generator_cpu_seconds_per_gb,
                    server_cpu.unwrap_or_default()
                ),
            ),
            ("restored blocks", format_statuses(&self.restore_reasons)),
            ("stored blocks", format_statuses(&self.store_reasons)),
        ];
        formatter.write_str(&rows.map(|(label, value)| format!("{label:<21}{value}")).join("\n"))
    }
}
