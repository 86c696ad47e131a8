//! Scheduling delays and resource usage, as the kernel reports them.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub use kvfence_replay::stalls::{CALLER_THREAD_NAME, RunQueueClock};
use kvfence_replay::stalls::{COPYING_THREAD_NAMES, SAMPLE_INTERVAL, Stall, StallSampler};

use super::history::{HistoryWriter, Record, Span, Usage, read_time, to_micros};

const SAMPLES_PER_THREAD_SCAN: usize = 200;

/// Records the periods in which this process was stopped or one of its I/O threads had no core.
/// The measurement involves no client code. `sample_calls` runs with each sample.
/// Returns after a last sample once `is_done` holds.
pub fn monitor_scheduling(history: &HistoryWriter, sample_calls: impl Fn(), is_done: impl Fn() -> bool) {
    let mut sampler = StallSampler::default();
    for sample_index in 0.. {
        if sample_index % SAMPLES_PER_THREAD_SCAN == 0 {
            sampler.scan_threads(COPYING_THREAD_NAMES);
        }
        let is_last_sample = is_done();
        sample_calls();
        if let Some(Stall { start, end, delay, stop_duration }) = sampler.take_sample(SAMPLE_INTERVAL) {
            let end_time = read_time() - to_micros(end.elapsed());
            let span = Span { start: end_time - to_micros(end - start), end: end_time };
            history.append(&Record::Stall { span, delay: to_micros(delay) });
            if stop_duration >= SAMPLE_INTERVAL {
                history.append(&Record::Stop(Span {
                    start: end_time - to_micros(stop_duration),
                    end: end_time,
                }));
            }
        }
        if is_last_sample {
            return;
        }
    }
}

fn read_status_field(status_path: &Path, name: &str) -> Option<String> {
    let status = fs::read_to_string(status_path).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    value.split_whitespace().next().map(str::to_owned)
}

/// Returns the usage of process `pid` without the shared memory that it maps, or `None` if it has exited.
pub fn read_private_usage(pid: u32) -> Option<Usage> {
    sum_usage(pid, &["RssAnon", "RssFile"])
}

/// Returns the memory that the files in `directory` occupy.
pub fn sum_allocated_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
}

/// Returns the usage of process `pid`, or `None` if it has exited.
pub fn read_usage(pid: u32) -> Option<Usage> {
    sum_usage(pid, &["VmRSS"])
}

fn sum_usage(pid: u32, memory_fields: &[&str]) -> Option<Usage> {
    let status_path = format!("/proc/{pid}/status");
    let read_kibibytes = |name: &&str| read_status_field(status_path.as_ref(), name)?.parse::<u64>().ok();
    Some(Usage {
        resident_bytes: memory_fields.iter().map(read_kibibytes).sum::<Option<u64>>()? << 10,
        descriptor_count: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64,
    })
}
