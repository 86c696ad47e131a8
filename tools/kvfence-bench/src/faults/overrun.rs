//! Measures how long the threads that end a call had no core after its deadline.

use std::sync::Arc;

use kvfence_replay::stalls::RunQueueClock;
use parking_lot::Mutex;

use super::history::Micros;

/// The clocks of a call are read from this long before its deadline.
const SAMPLING_PERIOD: Micros = 100_000;

#[derive(Clone, PartialEq)]
struct RunningCall {
    deadline: Micros,
    /// Whether the client's deadline and callback threads end the call. Otherwise the caller does.
    is_awaited: bool,
    /// The last reading of each clock before `deadline`.
    initial_delays: Vec<Micros>,
}

/// The clocks of one calling thread, which the monitor's thread reads too.
pub struct OverrunClock {
    caller_clock: RunQueueClock,
    completion_clocks: Arc<[RunQueueClock]>,
    call: Mutex<Option<RunningCall>>,
}

/// Opens the clocks of the deadline thread and the callback thread of this process's first client runtime.
pub fn open_completion_clocks() -> Arc<[RunQueueClock]> {
    [("kvfence-control", 1), ("kvfence-notify", 0)]
        .into_iter()
        .filter_map(|(name, index)| RunQueueClock::for_named_thread(name, index))
        .collect()
}

impl OverrunClock {
    pub fn for_current_thread(completion_clocks: Arc<[RunQueueClock]>) -> Self {
        Self { caller_clock: RunQueueClock::for_current_thread(), completion_clocks, call: Mutex::default() }
    }

    /// Returns the calling thread's total time without a core.
    pub fn read_caller_delay(&self) -> Micros {
        self.caller_clock.read_delay()
    }

    fn read_delays(&self, is_awaited: bool) -> Vec<Micros> {
        let clocks = self.completion_clocks.iter().filter(|_| is_awaited).chain([&self.caller_clock]);
        clocks.map(RunQueueClock::read_delay).collect()
    }

    pub fn start_call(&self, deadline: Micros, is_awaited: bool) {
        *self.call.lock() =
            Some(RunningCall { deadline, is_awaited, initial_delays: self.read_delays(is_awaited) });
    }

    /// Discards the waits so far if the deadline is near. The kernel counts a wait when it ends, so one that is in
    /// progress at the deadline counts in full.
    pub fn take_sample(&self, read_time: impl Fn() -> Micros) {
        let Some(call) = self.call.lock().clone() else { return };
        if !(1..=SAMPLING_PERIOD).contains(&call.deadline.saturating_sub(read_time())) {
            return;
        }
        let initial_delays = self.read_delays(call.is_awaited);
        if read_time() <= call.deadline
            && let Some(current) = self.call.lock().as_mut().filter(|current| **current == call)
        {
            current.initial_delays = initial_delays;
        }
    }

    /// Returns the largest delay of one thread since the last sample before the deadline, or `None` if `end_time` is
    /// not after that deadline. Waits of different threads can overlap, so they do not add.
    pub fn finish_call(&self, end_time: Micros) -> Option<Micros> {
        let call = self.call.lock().take().filter(|call| end_time > call.deadline)?;
        let readings = self.read_delays(call.is_awaited).into_iter().zip(call.initial_delays);
        readings.map(|(delay, initial_delay)| delay.saturating_sub(initial_delay)).max()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_waits_of_the_threads_of_a_call_after_its_deadline_count() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let write_delays = |delays: [Micros; 2]| {
            for (directory, delay) in directories.iter().zip(delays) {
                fs::write(directory.path().join("schedstat"), format!("0 {} 0", delay * 1000)).unwrap();
            }
        };
        write_delays([0, 0]);
        let [caller_clock, completion_clock] =
            directories.each_ref().map(|directory| RunQueueClock::open(directory.path()));
        let clock = OverrunClock {
            caller_clock,
            completion_clocks: [completion_clock].into(),
            call: Mutex::default(),
        };
        for (is_awaited, expected_delay) in [(false, 1), (true, 20)] {
            write_delays([0, 0]);
            clock.start_call(1000, is_awaited);
            write_delays([500, 500]);
            clock.take_sample(|| 999);
            write_delays([501, 520]);
            clock.take_sample(|| 1001);
            assert_eq!(clock.finish_call(2000), Some(expected_delay));
        }
    }

    #[test]
    fn client_runtime_has_both_completion_threads() {
        let _runtime = kvfence_client::Runtime::new(Some(1)).unwrap();
        // A thread sets its own name.
        crate::faults::testbed::wait_until("both threads have names", || {
            Ok(open_completion_clocks().len() == 2)
        })
        .unwrap();
    }
}
