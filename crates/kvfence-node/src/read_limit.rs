//! Shortens restores on a thread that cannot serve them before their deadlines.
//!
//! Only a prefix of a chain is useful. Without a limit each node sends the first part of its share
//! of every chain, and most of that lies behind a hole. See `journal/overload.md`.

use std::time::Duration;

/// The limit starts after `ENTRY_INTERVAL_COUNT` consecutive intervals in which the mean block had
/// waited for more than this share of its request's timeout.
const ENTRY_WAIT_SHARE: f64 = 0.2;
const ENTRY_INTERVAL_COUNT: u32 = 3;
/// The limit moves so as to hold the mean wait at this share of the timeout.
const TARGET_WAIT_SHARE: f64 = 0.12;
const GAIN: f64 = 0.6;
const MIN_STEP_FACTOR: f64 = 0.8;
const MIN_POSITION_LIMIT: f64 = 8.0;
/// The limit ends at this multiple of the highest requested position.
const EXIT_FACTOR: f64 = 1.5;
/// Fewer blocks in an interval show a slow reader or a pause, not load.
const MIN_BLOCK_COUNT: u32 = 16;

/// The chain position from which one I/O thread refuses gets.
#[derive(Default)]
pub(crate) struct ReadLimit {
    position_limit: Option<f64>,
    backlog_interval_count: u32,
    /// Of the current interval.
    wait_share_sum: f64,
    block_count: u32,
    max_position: u32,
}

impl ReadLimit {
    /// Records a block whose request has `time_left` of `timeout`, and returns whether to serve it.
    pub(crate) fn admit_block(&mut self, position: u32, time_left: Duration, timeout: Duration) -> bool {
        self.max_position = self.max_position.max(position);
        let is_admitted = self.position_limit.is_none_or(|limit| f64::from(position) < limit);
        if is_admitted && !timeout.is_zero() {
            self.wait_share_sum += 1.0 - time_left.div_duration_f64(timeout).min(1.0);
            self.block_count = self.block_count.saturating_add(1);
        }
        is_admitted
    }

    pub(crate) fn is_active(&self) -> bool {
        self.position_limit.is_some()
    }

    /// Moves the limit by the waits since the last call.
    pub(crate) fn finish_interval(&mut self) {
        let wait_share = if self.block_count < MIN_BLOCK_COUNT {
            0.0
        } else {
            self.wait_share_sum / f64::from(self.block_count)
        };
        let chain_length = f64::from(self.max_position) + 1.0;
        let backlog_interval_count =
            if wait_share > ENTRY_WAIT_SHARE { self.backlog_interval_count.saturating_add(1) } else { 0 };
        let position_limit = match self.position_limit {
            None => (backlog_interval_count >= ENTRY_INTERVAL_COUNT).then_some(chain_length),
            Some(limit) if wait_share < TARGET_WAIT_SHARE && limit > EXIT_FACTOR * chain_length => None,
            Some(limit) => {
                let factor = (1.0 + GAIN * (TARGET_WAIT_SHARE - wait_share)).max(MIN_STEP_FACTOR);
                Some((limit * factor).max(MIN_POSITION_LIMIT))
            }
        };
        *self = Self { position_limit, backlog_interval_count, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests a chain of 100 blocks in each interval, and returns the admitted count of the last.
    fn run_intervals(limit: &mut ReadLimit, interval_count: u32, wait_ms: u64) -> usize {
        let (time_left, timeout) = (Duration::from_millis(1000 - wait_ms), Duration::from_secs(1));
        let mut admitted_count = 0;
        for _ in 0..interval_count {
            admitted_count =
                (0..100).filter(|&position| limit.admit_block(position, time_left, timeout)).count();
            limit.finish_interval();
        }
        admitted_count
    }

    #[test]
    fn only_a_standing_backlog_shortens_chains_and_the_limit_ends_with_it() {
        let mut limit = ReadLimit::default();
        assert_eq!(run_intervals(&mut limit, 100, 150), 100);
        run_intervals(&mut limit, ENTRY_INTERVAL_COUNT - 1, 900);
        assert_eq!(run_intervals(&mut limit, 1, 0), 100);
        assert!(!limit.is_active());
        assert!(run_intervals(&mut limit, 10, 900) < 30);
        assert_eq!(run_intervals(&mut limit, 40, 0), 100);
        assert!(!limit.is_active());
    }
}
