//! Measures when this process is stopped or one of its threads has no core. No client code takes part.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

/// Names the threads that record their own delay, which a [`StallSampler`] skips.
pub const CALLER_THREAD_NAME: &str = "caller";
/// The threads that copy and accept blocks.
pub const COPYING_THREAD_NAMES: &[&str] = &["kvfence-io"];
/// The threads that an awaited call waits for.
pub(crate) const AWAITED_THREAD_NAMES: &[&str] = &["kvfence-io", "kvfence-control", "replay", "peer-client"];
/// The interval of the samples that a late call is judged by.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const MIN_STALL_DELAY: Duration = Duration::from_millis(3);

/// Measures how long one thread has been runnable without a core.
pub struct RunQueueClock(Option<File>);

impl RunQueueClock {
    /// Opens the clock of the calling thread.
    pub fn for_current_thread() -> Self {
        Self::open(Path::new("/proc/thread-self"))
    }

    /// Opens the clock of the thread that was created after `index` others with the same `name`.
    pub fn for_named_thread(name: &str, index: usize) -> Option<Self> {
        let directories = fs::read_dir("/proc/self/task").ok()?.flatten().map(|task| task.path());
        let has_name =
            |path: &PathBuf| fs::read_to_string(path.join("comm")).is_ok_and(|text| text.trim_end() == name);
        directories.filter(has_name).nth(index).map(|path| Self::open(&path))
    }

    /// Opens the clock of the thread that has `task_directory` in procfs.
    pub fn open(task_directory: &Path) -> Self {
        Self(File::open(task_directory.join("schedstat")).ok())
    }

    /// Returns the total microseconds so far, or zero on a kernel without scheduler statistics.
    pub fn read_delay(&self) -> u64 {
        let mut bytes = [0; 96];
        let length = self.0.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
        let field = str::from_utf8(&bytes[..length]).ok().and_then(|text| text.split(' ').nth(1));
        field.and_then(|nanoseconds| nanoseconds.parse::<u64>().ok()).unwrap_or(0) / 1000
    }
}

/// A thread had no core for `delay` between `start` and `end`.
#[allow(missing_docs, reason = "the type's comment covers its fields")]
pub struct Stall {
    pub start: Instant,
    pub end: Instant,
    pub delay: Duration,
    /// The time for which the whole process was stopped, until `end`.
    pub stop_duration: Duration,
}

/// Samples how long the process was stopped, and the [`RunQueueClock`] of each thread that it has scanned.
pub struct StallSampler {
    /// By thread id, each with its last reading.
    clocks: HashMap<OsString, (u64, RunQueueClock)>,
    sampled_at: Instant,
    own_clock: RunQueueClock,
    own_delay: u64,
}

impl Default for StallSampler {
    fn default() -> Self {
        let own_clock = RunQueueClock::for_current_thread();
        Self {
            clocks: HashMap::new(),
            sampled_at: Instant::now(),
            own_delay: own_clock.read_delay(),
            own_clock,
        }
    }
}

impl StallSampler {
    /// Adds the threads that now have one of `names`.
    pub fn scan_threads(&mut self, names: &[&str]) {
        for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let name = fs::read_to_string(task.path().join("comm")).unwrap_or_default();
            if !names.contains(&name.trim_end()) {
                self.clocks.remove(&task.file_name());
            } else {
                let clock = RunQueueClock::open(&task.path());
                self.clocks.entry(task.file_name()).or_insert((clock.read_delay(), clock));
            }
        }
    }

    /// Removes all threads.
    pub fn clear_threads(&mut self) {
        self.clocks.clear();
    }

    /// Sleeps for `interval`, and returns the stall since the last sample, if there was one.
    pub fn take_sample(&mut self, interval: Duration) -> Option<Stall> {
        thread::sleep(interval);
        let thread_delays = self.clocks.values_mut().map(|(total, clock)| {
            let previous = std::mem::replace(total, clock.read_delay());
            total.saturating_sub(previous)
        });
        let thread_delay = Duration::from_micros(thread_delays.max().unwrap_or(0));
        let end = Instant::now();
        let previous_end = std::mem::replace(&mut self.sampled_at, end);
        // This thread's own wait for a core delays no call.
        let previous_own_delay = std::mem::replace(&mut self.own_delay, self.own_clock.read_delay());
        let own_wait = Duration::from_micros(self.own_delay.saturating_sub(previous_own_delay));
        let stop_duration = (end - previous_end).saturating_sub(interval + own_wait);
        let delay = thread_delay.max(stop_duration);
        // The kernel adds a wait to the total when the wait ends, so it may predate the last sample.
        (delay >= MIN_STALL_DELAY).then(|| Stall {
            start: previous_end - thread_delay,
            end,
            delay,
            stop_duration,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_threads_that_a_call_waits_for_are_sampled() {
        let count_clocks = |name: &str| {
            let scan_threads = || {
                let mut sampler = StallSampler::default();
                sampler.scan_threads(&["related"]);
                sampler.clocks.len()
            };
            thread::Builder::new().name(name.into()).spawn(scan_threads).unwrap().join().unwrap()
        };
        assert_eq!([count_clocks("unrelated"), count_clocks("related")], [0, 1]);
    }
}
