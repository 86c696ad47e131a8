//! Tells a call that the client ended late from one whose process had no core.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kvfence_standin::Request;
use parking_lot::Mutex;

use crate::stalls::{AWAITED_THREAD_NAMES, SAMPLE_INTERVAL, Stall, StallSampler};

/// A call that returns later than this after its deadline is a violation.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(50);
/// The samples read the threads' clocks, which disturbs the run, only from this time before a deadline.
const SAMPLING_LEAD: Duration = Duration::from_millis(50);
/// The bounds of the interval while no deadline is near. Each wakeup costs about as much CPU time as a request to a node.
const MIN_IDLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_IDLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct State {
    /// The deadline and the id of each running call.
    running_calls: BTreeSet<(Instant, u64)>,
    last_call_id: u64,
    /// From the deadline to the return of each late call.
    overruns: Vec<Range<Instant>>,
    /// The thread that is to sample. Any other one ends.
    sampling_thread: Option<thread::ThreadId>,
}

#[derive(Default)]
pub(crate) struct DeadlineMonitor(Mutex<State>);

/// Stops the sampling when it is dropped.
pub(crate) struct Sampling {
    monitor: Arc<DeadlineMonitor>,
    thread: Option<thread::JoinHandle<Vec<Stall>>>,
}

impl DeadlineMonitor {
    /// Returns the output of `call`, and whether it came more than the tolerance after `deadline`.
    pub(crate) async fn watch_call<T>(&self, deadline: Instant, call: impl Future<Output = T>) -> (T, bool) {
        let entry = {
            let state = &mut *self.0.lock();
            state.last_call_id += 1;
            state.running_calls.insert((deadline, state.last_call_id));
            (deadline, state.last_call_id)
        };
        let (output, returned_at) = (call.await, Instant::now());
        let (mut state, is_late) = (self.0.lock(), returned_at > deadline + DEADLINE_TOLERANCE);
        state.running_calls.remove(&entry);
        state.overruns.extend(is_late.then_some(deadline..returned_at));
        (output, is_late)
    }

    /// Discards the earlier late calls, and starts a thread that samples the process's stalls during `requests`.
    pub(crate) fn start_sampling(self: &Arc<Self>, requests: &[Request]) -> Sampling {
        let min_timeout = requests.iter().map(|request| request.deadline).min().unwrap_or(Duration::MAX);
        let (mut state, monitor) = (self.0.lock(), self.clone());
        let thread = thread::spawn(move || monitor.collect_stalls(min_timeout));
        *state = State { sampling_thread: Some(thread.thread().id()), ..State::default() };
        Sampling { monitor: self.clone(), thread: Some(thread) }
    }

    fn collect_stalls(&self, min_timeout: Duration) -> Vec<Stall> {
        let (mut sampler, mut stalls, mut was_near) = (StallSampler::default(), Vec::new(), false);
        loop {
            let (state, now) = (self.0.lock(), Instant::now());
            let remaining_time = state
                .running_calls
                .first()
                .map_or(Duration::MAX, |(deadline, _)| deadline.duration_since(now));
            let is_near = remaining_time <= SAMPLING_LEAD;
            let is_last_sample = state.sampling_thread != Some(thread::current().id());
            drop(state);
            if is_near && !was_near {
                sampler.scan_threads(AWAITED_THREAD_NAMES);
            }
            // A stall may have ended with the last late call, after the previous sample.
            let interval = match is_near || was_near {
                true => SAMPLE_INTERVAL,
                false if is_last_sample => Duration::ZERO,
                // A call that starts during the sleep has at least `min_timeout`.
                false => compute_idle_interval(remaining_time.min(min_timeout)),
            };
            stalls.extend(sampler.take_sample(interval));
            if is_last_sample {
                return stalls;
            }
            if !is_near {
                sampler.clear_threads();
            }
            was_near = is_near;
        }
    }
}

impl Sampling {
    /// Returns the number of late calls that are within the tolerance without their process's stalls.
    pub(crate) fn count_calls_without_core(mut self) -> u64 {
        // Joining the thread takes up to two intervals, and a warm-up has thousands of short runs.
        if self.monitor.0.lock().overruns.is_empty() {
            return 0;
        }
        self.monitor.0.lock().sampling_thread = None;
        let stalls = self.thread.take().and_then(|thread| thread.join().ok()).unwrap_or_default();
        let overruns = &self.monitor.0.lock().overruns;
        overruns.iter().filter(|overrun| is_explained_by(overrun, &stalls)).count() as u64
    }
}

impl Drop for Sampling {
    fn drop(&mut self) {
        self.monitor.0.lock().sampling_thread = None;
    }
}

/// Returns the interval of a sample that ends before a deadline in `remaining_time`, unless that is very close.
fn compute_idle_interval(remaining_time: Duration) -> Duration {
    remaining_time.saturating_sub(SAMPLING_LEAD).clamp(MIN_IDLE_INTERVAL, MAX_IDLE_INTERVAL)
}

fn is_explained_by(overrun: &Range<Instant>, stalls: &[Stall]) -> bool {
    let clip = |stall: &Stall| {
        stall.delay.min(stall.end.min(overrun.end).saturating_duration_since(stall.start.max(overrun.start)))
    };
    overrun.end - overrun.start <= DEADLINE_TOLERANCE + stalls.iter().map(clip).sum::<Duration>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_sample_ends_before_the_next_deadline() {
        let intervals = [51, 100, 400, 30_000].map(Duration::from_millis).map(compute_idle_interval);
        assert_eq!(intervals, [25, 50, 350, 500].map(Duration::from_millis));
    }

    #[test]
    fn only_the_part_of_a_stall_after_the_deadline_explains_a_late_call() {
        let origin = Instant::now();
        let to_instant = |milliseconds| origin + Duration::from_millis(milliseconds);
        let is_explained = |start, end, delay| {
            let delay = Duration::from_millis(delay);
            let stall = Stall {
                start: to_instant(start),
                end: to_instant(end),
                delay,
                stop_duration: Duration::ZERO,
            };
            is_explained_by(&(to_instant(100)..to_instant(180)), &[stall])
        };
        assert!(is_explained(100, 180, 30) && is_explained(0, 130, 130));
        assert!(!is_explained(100, 180, 29) && !is_explained(0, 129, 129) && !is_explained(160, 300, 140));
    }
}
