//! The clock that leases run on.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use rustix::time::{ClockId, clock_gettime};

use crate::fork::ProcessCell;
use crate::sync::Mutex;

const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
/// A smaller growth of the offset, in nanoseconds, is the noise of reading two clocks.
const MIN_OFFSET_GROWTH: i128 = 1_000_000;
const MAX_SAMPLE_COUNT: usize = 256;

/// Reads `CLOCK_BOOTTIME`, which unlike `Instant` keeps running while the machine is suspended.
pub fn read_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Boottime);
    Timestamp::from_origin(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Lower bounds of `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC`, in nanoseconds. That offset begins with the one of the
/// time namespace, and grows with each suspension.
struct OffsetHistory {
    initial_offset: i128,
    /// A monotonic time, and a bound that holds from then on.
    samples: Vec<(i128, i128)>,
}

impl OffsetHistory {
    fn add_sample(&mut self, time: i128, offset: i128) {
        if offset > self.find_offset(i128::MAX) + MIN_OFFSET_GROWTH {
            self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLE_COUNT - 1));
            self.samples.push((time, offset));
        }
    }

    fn find_offset(&self, time: i128) -> i128 {
        let sample = self.samples.iter().rfind(|(sample_time, _)| *sample_time <= time);
        sample.map_or(self.initial_offset, |(_, offset)| *offset)
    }
}

/// Returns the monotonic time and the offset. A delay between the two readings can only lower the offset.
fn sample_offset() -> (i128, i128) {
    let [boot_time, time] = [ClockId::Boottime, ClockId::Monotonic]
        .map(clock_gettime)
        .map(|time| i128::from(time.tv_sec) * NANOSECONDS_PER_SECOND + i128::from(time.tv_nsec));
    (time, boot_time - time)
}

/// Parses `/proc/self/timens_offsets`.
fn parse_namespace_offset(text: &str) -> Option<i128> {
    let [boot_offset, offset] = ["boottime", "monotonic"].map(|name| {
        let mut fields = text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace();
        let mut parse_field = || fields.next()?.parse::<i128>().ok();
        Some(parse_field()? * NANOSECONDS_PER_SECOND + parse_field()?)
    });
    Some(boot_offset? - offset?)
}

fn update_offset_history() -> Arc<Mutex<OffsetHistory>> {
    // A forked child can be in another time namespace.
    static HISTORY: ProcessCell<Mutex<OffsetHistory>> = ProcessCell::new();
    let (time, offset) = sample_offset();
    let history = HISTORY.get_or_create(|| {
        let text = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        // The file describes the namespace of future children, if the process has called `unshare`.
        let initial_offset = parse_namespace_offset(&text).unwrap_or(0).min(offset);
        Arc::new(Mutex::new(OffsetHistory { initial_offset, samples: Vec::new() }))
    });
    history.lock().add_sample(time, offset);
    history
}

/// Lets [`convert_monotonic_time`] count the suspensions so far for all later times.
pub fn record_clock_offset() {
    update_offset_history();
}

/// Converts `time` of `CLOCK_MONOTONIC` to the clock of [`read_clock`]. The result is never too late. It is too early
/// by the suspensions between the last conversion or [`record_clock_offset`] before `time`, and `time`.
pub fn convert_monotonic_time(time: Duration) -> Timestamp {
    let time = time.as_nanos() as i128;
    let boot_time = time + update_offset_history().lock().find_offset(time);
    Timestamp::from_origin(Duration::from_nanos(boot_time.clamp(0, u64::MAX.into()) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suspension_counts_only_for_the_times_after_it_was_seen() {
        let text = "monotonic        3600         0\nboottime          -10 500000000\n";
        let initial_offset = parse_namespace_offset(text).unwrap();
        assert_eq!(initial_offset, -3_609_500_000_000);
        let mut history = OffsetHistory { initial_offset, samples: Vec::new() };
        for (time, offset) in [(10, initial_offset - 50), (20, 0), (30, -50), (40, NANOSECONDS_PER_SECOND)] {
            history.add_sample(time, offset);
        }
        let offsets = [19, 20, 39, 40].map(|time| history.find_offset(time));
        assert_eq!(offsets, [initial_offset, 0, 0, NANOSECONDS_PER_SECOND]);
    }
}
