//! The raw counts of a run, which can be merged across processes.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::backend::BlockResult;
use crate::histogram::LatencyHistogram;

/// A restore is slow if it takes longer than this plus [`LATENCY_BOUND_PER_BLOCK`] for each block of its prefix.
const BASE_LATENCY_BOUND: Duration = Duration::from_millis(50);
const LATENCY_BOUND_PER_BLOCK: Duration = Duration::from_millis(1);

/// Block counts by status and then by reason.
pub(crate) type StatusCounts = BTreeMap<String, BTreeMap<String, u64>>;

/// What happened to one request.
#[derive(Default)]
pub(crate) struct RequestRecord {
    pub is_cancelled: bool,
    /// From the scheduled arrival to the start of the request's task.
    pub dispatch_delay: Duration,
    pub buffer_wait: Duration,
    /// From the scheduled arrival to the restore's return. `None` if the request only stored.
    pub restore_latency: Option<Duration>,
    pub restore_blocks: Vec<BlockResult>,
    pub prefix_blocks: usize,
    pub first_seen_blocks: usize,
    /// The time that the blocks behind the prefix take to compute.
    pub compute_time: Duration,
    pub store_duration: Option<Duration>,
    pub store_blocks: Vec<BlockResult>,
    pub verified_hits: u64,
    pub wrong_hits: u64,
    pub deadline_violations: u64,
}

/// Totals over some of the requests that were not cancelled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// The number of requests.
    pub requests: u64,
    /// Blocks that restores asked for.
    pub requested_blocks: u64,
    /// Leading hits.
    pub prefix_blocks: u64,
    /// Requested blocks that an infinite cache would have missed, if the run knows them.
    #[serde(default)]
    pub first_seen_blocks: u64,
    /// Leading hits that a host cache served.
    #[serde(default)]
    pub cached_blocks: u64,
    /// Restores whose prefix ended for another reason than an absent block.
    #[serde(default)]
    pub truncated_restores: u64,
    /// Restores that took longer than 50 ms plus 1 ms for each block of their prefix.
    #[serde(default)]
    pub slow_restores: u64,
    /// Blocks that stores offered.
    pub offered_blocks: u64,
    /// Offered blocks that were `committed`, `already_present` or `in_progress`.
    pub accepted_blocks: u64,
    /// Offered blocks that were `committed`.
    pub committed_blocks: u64,
    /// From the scheduled arrival to the restore's return.
    pub restore_latency: LatencyHistogram,
    /// The compute time of the blocks behind the prefixes.
    #[serde(default)]
    pub compute_time: Duration,
    /// From the scheduled arrival until all blocks are restored or computed.
    #[serde(default)]
    pub ready_latency: LatencyHistogram,
}

impl Counts {
    fn add_record(&mut self, record: &RequestRecord) {
        self.requests += 1;
        self.requested_blocks += record.restore_blocks.len() as u64;
        self.prefix_blocks += record.prefix_blocks as u64;
        self.first_seen_blocks += record.first_seen_blocks as u64;
        let (prefix, remainder) = record.restore_blocks.split_at(record.prefix_blocks);
        self.cached_blocks += prefix.iter().filter(|&&block| block == BlockResult::CACHED_HIT).count() as u64;
        self.truncated_restores +=
            u64::from(remainder.first().is_some_and(|&block| block != BlockResult::NOT_FOUND));
        for block in &record.store_blocks {
            self.offered_blocks += 1;
            self.accepted_blocks +=
                u64::from(matches!(block.status, "committed" | "already_present" | "in_progress"));
            self.committed_blocks += u64::from(block.status == "committed");
        }
        if let Some(latency) = record.restore_latency {
            self.restore_latency.record(latency);
            self.slow_restores += u64::from(
                latency > BASE_LATENCY_BOUND + LATENCY_BOUND_PER_BLOCK * record.prefix_blocks as u32,
            );
            self.ready_latency.record(latency + record.compute_time);
        }
        self.compute_time += record.compute_time;
    }

    /// Adds the totals of other requests.
    pub fn merge(&mut self, other: &Self) {
        self.requests += other.requests;
        self.cached_blocks += other.cached_blocks;
        self.truncated_restores += other.truncated_restores;
        self.slow_restores += other.slow_restores;
        self.requested_blocks += other.requested_blocks;
        self.prefix_blocks += other.prefix_blocks;
        self.first_seen_blocks += other.first_seen_blocks;
        self.offered_blocks += other.offered_blocks;
        self.accepted_blocks += other.accepted_blocks;
        self.committed_blocks += other.committed_blocks;
        self.restore_latency.merge(&other.restore_latency);
        self.compute_time += other.compute_time;
        self.ready_latency.merge(&other.ready_latency);
    }
}

/// The state of a run. [`Self::build_report`] derives the rates and percentiles.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// Completed requests, including those of the warm-up and cancelled ones.
    pub completed_requests: u64,
    /// Requests that were cancelled before they ended.
    pub cancelled_requests: u64,
    /// Hits that were compared with the stand-in state, in the whole run.
    pub verified_hits: u64,
    /// Hits that differed from the stand-in state, in the whole run.
    pub wrong_hits: u64,
    /// Calls that returned more than 50 ms after their deadline, in the whole run.
    pub deadline_violations: u64,
    /// Those of them that were late only by the time in which their process was stopped or had no core.
    #[serde(default)]
    pub deadline_violations_without_core: u64,
    /// Totals over the requests that arrived after the warm-up.
    pub measured: Counts,
    /// Totals by interval of scheduled arrival, including the warm-up.
    pub timeline: Vec<Counts>,
    pub(crate) start_unix_seconds: f64,
    pub(crate) block_bytes: usize,
    pub(crate) interval: Duration,
    pub(crate) warmup_end: Duration,
    /// The later of the schedule's end and the last restore's return.
    pub(crate) end: Duration,
    pub(crate) restore_statuses: StatusCounts,
    pub(crate) store_statuses: StatusCounts,
    pub(crate) store_duration: LatencyHistogram,
    pub(crate) dispatch_delay: LatencyHistogram,
    pub(crate) buffer_wait: LatencyHistogram,
    pub(crate) cpu: CpuSeconds,
}

/// CPU time by consumer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CpuSeconds {
    pub client: f64,
    pub generator: f64,
    pub server: Option<f64>,
}

impl Statistics {
    pub(crate) fn add_record(&mut self, arrival: Duration, record: &RequestRecord) {
        self.completed_requests += 1;
        self.verified_hits += record.verified_hits;
        self.wrong_hits += record.wrong_hits;
        self.deadline_violations += record.deadline_violations;
        if record.is_cancelled {
            self.cancelled_requests += 1;
            return;
        }
        if let Some(index) = arrival.as_nanos().checked_div(self.interval.as_nanos()) {
            self.get_interval(index as usize).add_record(record);
        }
        if arrival < self.warmup_end {
            return;
        }
        self.measured.add_record(record);
        self.end = self.end.max(arrival + record.restore_latency.unwrap_or_default());
        self.dispatch_delay.record(record.dispatch_delay);
        self.buffer_wait.record(record.buffer_wait);
        if let Some(duration) = record.store_duration {
            self.store_duration.record(duration);
        }
        for (counts, blocks) in [
            (&mut self.restore_statuses, &record.restore_blocks),
            (&mut self.store_statuses, &record.store_blocks),
        ] {
            for run in blocks.chunk_by(BlockResult::eq) {
                add_status(counts, run[0].status, run[0].reason, run.len() as u64);
            }
        }
    }

    /// Adds the statistics of another process that ran part of the same schedule.
    pub fn merge(&mut self, other: &Self) {
        self.completed_requests += other.completed_requests;
        self.cancelled_requests += other.cancelled_requests;
        self.verified_hits += other.verified_hits;
        self.wrong_hits += other.wrong_hits;
        self.deadline_violations += other.deadline_violations;
        self.deadline_violations_without_core += other.deadline_violations_without_core;
        self.measured.merge(&other.measured);
        for (index, counts) in other.timeline.iter().enumerate() {
            self.get_interval(index).merge(counts);
        }
        self.end = self.end.max(other.end);
        for (counts, other_counts) in [
            (&mut self.restore_statuses, &other.restore_statuses),
            (&mut self.store_statuses, &other.store_statuses),
        ] {
            for (status, reasons) in other_counts {
                reasons.iter().for_each(|(reason, &count)| add_status(counts, status, reason, count));
            }
        }
        self.store_duration.merge(&other.store_duration);
        self.dispatch_delay.merge(&other.dispatch_delay);
        self.buffer_wait.merge(&other.buffer_wait);
        self.cpu.client += other.cpu.client;
        self.cpu.generator += other.cpu.generator;
        // Every process observes the same servers.
        self.cpu.server = self.cpu.server.or(other.cpu.server);
    }

    fn get_interval(&mut self, index: usize) -> &mut Counts {
        if self.timeline.len() <= index {
            self.timeline.resize_with(index + 1, Counts::default);
        }
        &mut self.timeline[index]
    }
}

fn add_status(counts: &mut StatusCounts, status: &str, reason: &str, count: u64) {
    *counts.entry(status.to_owned()).or_default().entry(reason.to_owned()).or_default() += count;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_blocks_of_the_prefix_extend_the_latency_bound() {
        let mut total = Counts::default();
        for (prefix_blocks, milliseconds) in [(0, 50), (0, 51), (100, 150), (100, 151), (500, 549)] {
            let mut counts = Counts::default();
            counts.add_record(&RequestRecord {
                restore_latency: Some(Duration::from_millis(milliseconds)),
                restore_blocks: vec![BlockResult::NOT_FOUND; 500],
                prefix_blocks,
                ..RequestRecord::default()
            });
            total.merge(&counts);
        }
        assert_eq!((total.slow_restores, total.compute_slow_restore_rate()), (2, 0.4));
    }
}
