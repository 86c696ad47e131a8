//! The times of a connection's ticks. All connections of a thread have the same ones, so that one wakeup serves them.

use std::time::{Duration, Instant};

use crate::state::TICK;

thread_local! {
    /// The ticks are at multiples of [`TICK`] from this time. It differs between threads, which spreads their wakeups.
    static ORIGIN: Instant = Instant::now();
}

/// Returns the time of the tick that is requested at `now`, if the last one ran at `ticked_at`.
///
/// Consecutive ticks take at least [`TICK`] each from the request of the first. A thread that was delayed does not make
/// up for those it missed.
pub(super) fn compute_tick_time(ticked_at: Option<Instant>, now: Instant) -> Instant {
    let is_consecutive = ticked_at.is_some_and(|time| now < time + TICK / 2);
    let (origin, min_wait) = (ORIGIN.with(|origin| *origin), if is_consecutive { TICK / 2 } else { TICK });
    let offset = (now + min_wait).duration_since(origin).as_nanos().next_multiple_of(TICK.as_nanos());
    origin + Duration::from_nanos(offset as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All times are in milliseconds from the origin.
    fn compute_tick_ms(ticked_at_ms: Option<u64>, now_ms: u64) -> u128 {
        let origin = ORIGIN.with(|origin| *origin);
        let to_instant = |time_ms| origin + Duration::from_millis(time_ms);
        (compute_tick_time(ticked_at_ms.map(to_instant), to_instant(now_ms)) - origin).as_millis()
    }

    #[test]
    fn connections_share_their_ticks_and_wait_at_least_one_period_for_the_first() {
        assert_eq!([1, 5, 10, 11].map(|now_ms| compute_tick_ms(None, now_ms)), [20, 20, 20, 30]);
        assert_eq!(compute_tick_ms(Some(20), 25), 40);
    }

    #[test]
    fn consecutive_ticks_keep_their_period_and_skip_a_pause() {
        assert_eq!([20, 25, 26, 111].map(|now_ms| compute_tick_ms(Some(now_ms), now_ms)), [30, 30, 40, 120]);
    }
}
