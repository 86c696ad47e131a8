//! The clock of the times in a cache file: milliseconds since boot, on which the processes of a host agree.

use std::time::Duration;

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;

pub(crate) fn convert_to_ms(time: Timestamp) -> u64 {
    time.duration_since(Timestamp::ZERO).as_millis().try_into().unwrap_or(u64::MAX)
}

pub(crate) fn read_time_ms() -> u64 {
    convert_to_ms(read_clock())
}

pub(crate) fn add_duration(time_ms: u64, duration: Duration) -> u64 {
    time_ms.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX))
}

/// Whether `time_ms` is damaged or from before a reboot. `now_ms` may be an old reading.
pub(crate) fn is_in_future(time_ms: u64, now_ms: u64) -> bool {
    time_ms > now_ms && time_ms > read_time_ms()
}

/// Whether `timeout` has passed since `time_ms`, or that time is invalid.
pub(crate) fn has_expired(time_ms: u64, timeout: Duration, now_ms: u64) -> bool {
    add_duration(time_ms, timeout) <= now_ms || is_in_future(time_ms, now_ms)
}
