//! Overlapping connection attempts. Only a new attempt finds a store soon after a partition, because TCP backs off.
//! Only a long one reaches a slow store.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

/// Starts up to `attempt_count` attempts, one in each `interval`, and returns the first output. `connect` gets the
/// timeout of an attempt, which is the sum of the intervals.
pub(crate) async fn run_attempts<Attempt: Future>(
    attempt_count: u32,
    interval: Duration,
    connect: impl Fn(Duration) -> Attempt,
) -> Attempt::Output {
    let mut attempts = FuturesUnordered::from_iter([connect(interval * attempt_count)]);
    for _ in 1..attempt_count {
        if let Ok(Some(output)) = timeout(interval, attempts.next()).await {
            return output;
        }
        attempts.push(connect(interval * attempt_count));
    }
    attempts.next().await.expect("an attempt is running")
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Attempts that start before `partition_ms` get no answer. Returns whether one has connected, and the wait in ms.
    async fn measure_attempts(partition_ms: u128, setup_ms: u64) -> (bool, u128) {
        let started_at = Instant::now();
        let connect = |attempt_timeout| {
            let setup_ms = if started_at.elapsed().as_millis() < partition_ms { 60_000 } else { setup_ms };
            timeout(attempt_timeout, sleep(Duration::from_millis(setup_ms)))
        };
        (run_attempts(5, Duration::from_secs(1), connect).await.is_ok(), started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_attempt_continues_and_delays_no_later_one() {
        assert_eq!(measure_attempts(0, 4600).await, (true, 4600));
        assert_eq!(measure_attempts(1500, 10).await, (true, 2010));
        assert_eq!(measure_attempts(9000, 10).await, (false, 5000));
    }
}
