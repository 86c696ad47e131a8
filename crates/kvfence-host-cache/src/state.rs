//! The state word of a slot, and the clock of the times in a cache file.

use std::time::Duration;

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;

/// What a slot holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// No memory.
    Unallocated,
    /// Zeros.
    Free,
    /// Claimed by a writer.
    Writing,
    /// A complete copy.
    Valid,
    /// Bytes that must be erased or overwritten.
    Stale,
    /// Claimed for allocation or erasure.
    Changing,
}

/// From the low bits: the phase (3), a sequence number (21), and the time of the last transition (40).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct State(pub(crate) u64);

impl State {
    pub(crate) fn get_phase(self) -> Phase {
        match self.0 & 7 {
            0 => Phase::Unallocated,
            1 => Phase::Free,
            2 => Phase::Writing,
            3 => Phase::Valid,
            4 => Phase::Stale,
            _ => Phase::Changing,
        }
    }

    pub(crate) fn get_time_ms(self) -> u64 {
        self.0 >> 24
    }

    pub(crate) fn create_successor(self, phase: Phase) -> Self {
        Self((read_time_ms() << 24) | (self.0.wrapping_add(8) & 0xff_fff8) | phase as u64)
    }
}

/// Returns the milliseconds since boot, on which the processes of a host agree.
pub(crate) fn read_time_ms() -> u64 {
    read_clock().duration_since(Timestamp::ZERO).as_millis() as u64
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
