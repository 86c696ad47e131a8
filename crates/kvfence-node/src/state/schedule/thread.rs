//! An I/O thread serves one grant at a time. This measures its rate while it always has a next one.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::shares::ShareId;
use super::types::{ConnectionId, TransferId};

const INTERVAL: Duration = Duration::from_millis(20);
/// The rate is the highest of this many intervals, so a pause of the process does not lower it.
const SAMPLE_COUNT: usize = 3;

/// A time in which the thread was never idle.
struct BusyPeriod {
    interval_start: Timestamp,
    interval_bytes: u64,
    /// The latest rates, or infinity.
    samples: [f64; SAMPLE_COUNT],
}

/// The oldest transfer of one tenant on a connection that can take a grant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    pub(super) share: ShareId,
    pub(super) transfer: TransferId,
    pub(super) connection: ConnectionId,
    pub(super) host_index: usize,
}

#[derive(Default)]
pub(super) struct Thread {
    /// The connection whose grant is running.
    pub(super) running: Option<ConnectionId>,
    /// Sorted.
    candidates: Vec<Candidate>,
    /// The connections whose socket was full during their grant, and has room again.
    pub(super) resuming: Vec<ConnectionId>,
    busy_period: Option<BusyPeriod>,
}

impl Thread {
    pub(super) fn insert_candidate(&mut self, candidate: Candidate) {
        self.candidates.insert(self.candidates.partition_point(|other| *other < candidate), candidate);
    }

    pub(super) fn remove_candidate(&mut self, candidate: Candidate) {
        self.candidates
            .remove(self.candidates.binary_search(&candidate).expect("the candidate was inserted"));
    }

    /// Returns the candidates of each tenant, oldest first.
    pub(super) fn iter_candidates(&self) -> impl Iterator<Item = &[Candidate]> + Clone {
        let mut rest = &self.candidates[..];
        std::iter::from_fn(move || {
            let share = rest.first()?.share;
            rest.split_off(..rest.partition_point(|candidate| candidate.share == share))
        })
    }

    pub(super) fn begin_grant(&mut self, connection: ConnectionId, byte_count: u64, now: Timestamp) {
        self.running = Some(connection);
        self.resuming.retain(|&other| other != connection);
        let period = self.busy_period.get_or_insert(BusyPeriod {
            interval_start: now,
            interval_bytes: 0,
            samples: [f64::INFINITY; SAMPLE_COUNT],
        });
        let elapsed = now.duration_since(period.interval_start);
        // A grant counts when it begins, so an interval in which grants only resumed shows no rate.
        if elapsed >= INTERVAL && period.interval_bytes > 0 {
            period.samples.rotate_right(1);
            period.samples[0] = std::mem::take(&mut period.interval_bytes) as f64 / elapsed.as_secs_f64();
            period.interval_start = now;
        }
        period.interval_bytes += byte_count;
    }

    /// Ends the busy period if no grant is running.
    pub(super) fn check_idle(&mut self) {
        if self.running.is_none() {
            self.busy_period = None;
        }
    }

    /// Returns the rate if the thread is saturated.
    pub(super) fn get_bytes_per_second(&self) -> Option<f64> {
        let rate = self.busy_period.as_ref()?.samples.into_iter().fold(0.0, f64::max);
        rate.is_finite().then_some(rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_that_only_resume_leave_a_positive_rate() {
        let mut thread = Thread::default();
        for index in 0..20 {
            thread.begin_grant(
                ConnectionId(0),
                if index < 5 { 1000 } else { 0 },
                Timestamp::ZERO + index * INTERVAL,
            );
        }
        assert_eq!(thread.get_bytes_per_second(), Some(1000.0 / INTERVAL.as_secs_f64()));
    }
}
