//! Whether a drive gets work, and how fast it reads.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use serde::Serialize;

use super::file_state::{AwaitedFile, FileId, FileState};

/// A drive is stalled while one of its calls has lasted this long.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A drive has failed after this many errors without a success between them.
pub const MAX_CONSECUTIVE_ERRORS: u32 = 8;
/// A failed drive gets work again after this time. Its next error then disables it again.
pub const RETRY_DELAY: Duration = Duration::from_secs(30);

/// The read rate is an average over about this many bytes.
const RATE_WINDOW_BYTES: f64 = (256 << 20) as f64;
/// The weight of a read also halves in this time, so that one slow read does not outlast a light load.
const RATE_HALF_LIFE: Duration = Duration::from_secs(1);
/// A drive without a read for this time has no rate, like a new one.
const RATE_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// A drive that is not healthy keeps its records, but gets no reads and no writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub enum DriveHealth {
    /// The drive is in use.
    #[default]
    Healthy,
    /// See [`STALL_TIMEOUT`]. A paused process also causes this, so it ends when the call returns.
    Stalled,
    /// See [`MAX_CONSECUTIVE_ERRORS`] and [`RETRY_DELAY`]. A drive whose file is not open has also failed, and so has one with the records of another file.
    Failed,
}

/// A call in flight, until it is returned to [`HealthMonitor::end_call`].
#[derive(Debug)]
#[must_use]
pub(super) struct Call(u64);

#[derive(Default)]
pub(super) struct HealthMonitor {
    pub(super) health: DriveHealth,
    pub(super) file_state: FileState,
    /// Set while the drive has imported records whose file has not opened.
    pub(super) awaited_file: Option<AwaitedFile>,
    start_times: BTreeMap<u64, Timestamp>,
    last_call_number: u64,
    error_count: u32,
    retry_at: Timestamp,
}

impl HealthMonitor {
    /// The drive has had no call before, so the time does not matter.
    pub(super) fn set_file_state(&mut self, file_state: FileState) {
        self.file_state = file_state;
        self.update(Timestamp::ZERO);
    }

    pub(super) fn get_awaited_id(&self) -> Option<FileId> {
        if let Some(AwaitedFile::Expected { id, .. }) = self.awaited_file { id } else { None }
    }

    pub(super) fn begin_call(&mut self, now: Timestamp) -> Call {
        self.last_call_number += 1;
        self.start_times.insert(self.last_call_number, now);
        Call(self.last_call_number)
    }

    /// `has_succeeded` is `None` if the call says nothing about the drive.
    pub(super) fn end_call(&mut self, call: Call, has_succeeded: Option<bool>, now: Timestamp) {
        self.start_times.remove(&call.0);
        match has_succeeded {
            Some(true) => self.error_count = 0,
            Some(false) => {
                self.error_count = self.error_count.saturating_add(1);
                if self.error_count >= MAX_CONSECUTIVE_ERRORS {
                    self.retry_at = now + RETRY_DELAY;
                }
            }
            None => {}
        }
        self.update(now);
    }

    pub(super) fn update(&mut self, now: Timestamp) {
        let oldest_start = self.start_times.values().next();
        self.health =
            if now < self.retry_at || self.file_state == FileState::Closed || self.awaited_file.is_some() {
                DriveHealth::Failed
            } else if oldest_start.is_some_and(|&start| now.duration_since(start) >= STALL_TIMEOUT) {
                DriveHealth::Stalled
            } else {
                DriveHealth::Healthy
            };
    }
}

/// Measures the bytes that a drive reads in each second in which it has a read in flight.
#[derive(Default)]
pub(super) struct ReadMeter {
    pub(super) in_flight_bytes: u64,
    /// The last completion, or the start of the current busy period.
    progress_at: Timestamp,
    /// The last completion that has counted towards the rate.
    measured_at: Timestamp,
    /// The sums over the completions, without `slowest`.
    total: ReadSample,
    /// The completion with the longest weighted time. One slow read says nothing about the rate, so it does not count.
    slowest: ReadSample,
}

/// Bytes and the time that their reads took, weighted by their age.
#[derive(Clone, Copy, Default)]
struct ReadSample {
    read_bytes: f64,
    busy_seconds: f64,
}

impl ReadSample {
    fn scale(self, factor: f64) -> Self {
        Self { read_bytes: self.read_bytes * factor, busy_seconds: self.busy_seconds * factor }
    }
}

impl ReadMeter {
    pub(super) fn begin_read(&mut self, byte_count: u64, now: Timestamp) {
        if self.is_outdated(now) {
            *self = Self::default();
        }
        if self.in_flight_bytes == 0 {
            self.progress_at = now;
        }
        self.in_flight_bytes += byte_count;
    }

    pub(super) fn end_read(&mut self, byte_count: u64, now: Timestamp) {
        let half_life_count = now.duration_since(self.measured_at).div_duration_f64(RATE_HALF_LIFE);
        let decay = RATE_WINDOW_BYTES / (RATE_WINDOW_BYTES + byte_count as f64) / half_life_count.exp2();
        // One stall must not keep the estimate so high that no read is admitted that would correct it.
        let busy_time = Some(now.duration_since(self.progress_at)).filter(|&time| time < STALL_TIMEOUT);
        if let Some(busy_time) = busy_time {
            (self.total, self.slowest) = (self.total.scale(decay), self.slowest.scale(decay));
            let mut sample =
                ReadSample { read_bytes: byte_count as f64, busy_seconds: busy_time.as_secs_f64() };
            if sample.busy_seconds > self.slowest.busy_seconds {
                std::mem::swap(&mut sample, &mut self.slowest);
            }
            self.total.read_bytes += sample.read_bytes;
            self.total.busy_seconds += sample.busy_seconds;
            self.measured_at = self.measured_at.max(now);
        }
        self.progress_at = self.progress_at.max(now);
        self.in_flight_bytes -= byte_count;
    }

    fn is_outdated(&self, now: Timestamp) -> bool {
        self.in_flight_bytes == 0 && now.duration_since(self.progress_at) >= RATE_IDLE_TIMEOUT
    }

    /// Returns the time for the reads in flight and `queued_bytes`, and at least the time since the last progress.
    pub(super) fn estimate_wait(&self, queued_bytes: u64, now: Timestamp) -> Duration {
        if self.is_outdated(now) {
            return Duration::ZERO;
        }
        let seconds = (self.in_flight_bytes + queued_bytes) as f64 * self.total.busy_seconds
            / self.total.read_bytes.max(1.0);
        let silence =
            if self.in_flight_bytes > 0 { now.duration_since(self.progress_at) } else { Duration::ZERO };
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX).max(silence)
    }
}
