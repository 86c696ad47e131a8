//! Scheduling delays and resource usage, as the kernel reports them.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::thread;
use std::time::Duration;

use super::history::{HistoryWriter, Micros, Record, Span, Usage, read_time, to_micros};

/// Names the threads that make calls. Each records its own delay, so the monitor skips them.
pub const CALLER_THREAD_NAME: &str = "caller";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const MIN_RECORDED_DELAY: Micros = 3_000;
const SAMPLES_PER_THREAD_SCAN: usize = 200;

/// Measures how long one thread has been runnable without a core.
pub struct RunQueueClock(Option<File>);

impl RunQueueClock {
    pub fn for_current_thread() -> Self {
        Self::open(Path::new("/proc/thread-self"))
    }

    fn open(task_directory: &Path) -> Self {
        Self(File::open(task_directory.join("schedstat")).ok())
    }

    /// Returns the total so far, or zero on a kernel without scheduler statistics.
    pub fn read_delay(&self) -> Micros {
        let mut bytes = [0; 96];
        let length = self.0.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
        let field = str::from_utf8(&bytes[..length]).ok().and_then(|text| text.split(' ').nth(1));
        field.and_then(|nanoseconds| nanoseconds.parse::<u64>().ok()).unwrap_or(0) / 1000
    }
}

/// Records the periods in which this process was stopped or one of its I/O threads had no core.
/// The measurement involves no client code. Returns after a last sample once `is_done` holds.
pub fn monitor_scheduling(history: &HistoryWriter, is_done: impl Fn() -> bool) {
    let mut clocks = HashMap::new();
    let mut last_time = read_time();
    for sample_index in 0.. {
        if sample_index % SAMPLES_PER_THREAD_SCAN == 0 {
            for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
                let name = fs::read_to_string(task.path().join("comm")).unwrap_or_default();
                if name.trim_end() == CALLER_THREAD_NAME {
                    clocks.remove(&task.file_name());
                } else {
                    let clock = RunQueueClock::open(&task.path());
                    clocks.entry(task.file_name()).or_insert((clock.read_delay(), clock));
                }
            }
        }
        let is_last_sample = is_done();
        thread::sleep(SAMPLE_INTERVAL);
        let thread_delays = clocks.values_mut().map(|(total, clock)| {
            let previous = std::mem::replace(total, clock.read_delay());
            total.saturating_sub(previous)
        });
        let thread_delay = thread_delays.max().unwrap_or(0);
        let now = read_time();
        // The kernel adds a wait to the total when the wait ends, so it may predate the last sample.
        let span = Span { start: last_time - thread_delay, end: now };
        let delay = thread_delay.max((now - last_time).saturating_sub(to_micros(SAMPLE_INTERVAL)));
        if delay >= MIN_RECORDED_DELAY {
            history.append(&Record::Stall { span, delay });
        }
        last_time = now;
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
