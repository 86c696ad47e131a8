//! CPU time and machine size.

use std::num::NonZero;

use anyhow::Context;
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
    let mut tick_count = 0;
    for pid in pids {
        let path = format!("/proc/{pid}/stat");
        let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
        // The command name may contain spaces; utime and stime are the 12th and 13th fields after it.
        let (_, fields) = text.rsplit_once(')').with_context(|| format!("{path} has no command name"))?;
        for field in fields.split_whitespace().skip(11).take(2) {
            tick_count += field.parse::<u64>()?;
        }
    }
    Ok(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}
