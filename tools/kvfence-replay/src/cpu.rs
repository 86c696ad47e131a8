//! CPU time, thread scheduling and machine size.

use std::cell::Cell;
use std::num::NonZero;

use anyhow::ensure;
use rustix::time::{ClockId, clock_gettime};

/// Returns the number of usable cores.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// Returns the size of the machine's memory.
pub fn read_memory_bytes() -> usize {
    let information = rustix::system::sysinfo();
    information.totalram as usize * information.mem_unit as usize
}

fn read_clock_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Returns the CPU time of the calling thread.
pub fn read_thread_cpu_seconds() -> f64 {
    read_clock_seconds(ClockId::ThreadCPUTime)
}

/// Returns the CPU time of this process.
pub fn read_own_cpu_seconds() -> f64 {
    read_clock_seconds(ClockId::ProcessCPUTime)
}

/// Returns the sum of the user and system time of the processes `pids`.
pub fn read_cpu_seconds(pids: &[u32]) -> anyhow::Result<f64> {
    let read_process_seconds = |&pid: &u32| {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        #[allow(unsafe_code)]
        // SAFETY: each call writes only to the local variable that it is given.
        let is_read = unsafe {
            libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0
                && libc::clock_gettime(clock, &mut time) == 0
        };
        ensure!(is_read, "cannot read the CPU time of process {pid}");
        Ok(time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9)
    };
    pids.iter().map(read_process_seconds).sum()
}

/// Makes the calling thread wake on time, also on a busy machine.
pub fn request_prompt_wakeups() {
    thread_local!(static IS_REQUESTED: Cell<bool> = const { Cell::new(false) });
    if IS_REQUESTED.replace(true) {
        return;
    }
    // The default timer slack would add 50 microseconds to every sleep.
    _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
    kvfence_net::request_short_time_slice();
}
