//! The end of a lease on the wall clock.
//!
//! The lease's own clock can stop with a virtual machine. A hypervisor or a time service then steps only the wall clock.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use kvfence_core::time::Timestamp;

/// Readings of both clocks, back to the start of any lease that may still run.
pub(crate) struct WallClockHistory {
    lease_duration: Duration,
    readings: VecDeque<(Timestamp, SystemTime)>,
}

impl WallClockHistory {
    pub fn new(lease_duration: Duration) -> Self {
        Self { lease_duration, readings: VecDeque::new() }
    }

    /// Call this before the requests with the send time `now` are sent.
    pub fn record_reading(&mut self, now: Timestamp, wall_time: SystemTime) {
        self.readings.push_back((now, wall_time));
        while self.readings.get(1).is_some_and(|reading| reading.0 + self.lease_duration <= now) {
            self.readings.pop_front();
        }
    }

    /// Converts `expires_at` with the reading at the lease's start, so that each later step counts toward the lease.
    pub fn convert_lease_end(&self, expires_at: Timestamp) -> Option<SystemTime> {
        let count = self.readings.partition_point(|reading| reading.0 + self.lease_duration <= expires_at);
        let &(time, wall_time) = self.readings.get(count.saturating_sub(1))?;
        wall_time.checked_add(expires_at.duration_since(time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_counts_only_toward_the_leases_that_were_requested_before_it() {
        let get_time = |seconds| Timestamp::from_origin(Duration::from_secs(seconds));
        let get_wall_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let mut history = WallClockHistory::new(Duration::from_secs(5));
        let readings = [(1, 991), (2, 992), (10, 1000), (11, 1061), (12, 902)];
        for (seconds, wall_seconds) in readings {
            history.record_reading(get_time(seconds), get_wall_time(wall_seconds));
        }
        assert_eq!(history.readings.len(), 4);
        for (seconds, wall_seconds) in readings {
            assert_eq!(
                history.convert_lease_end(get_time(seconds + 5)),
                Some(get_wall_time(wall_seconds + 5))
            );
        }
    }
}
