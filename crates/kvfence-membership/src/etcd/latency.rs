//! Tells a transaction that is slow from one that is lost.
//!
//! A transaction that an election has lost must be repeated soon, but with a slow disk each repetition would time out
//! again. So a transaction keeps running after its timeout, and a late result extends the timeout for a while.

use std::time::Duration;

use kvfence_core::membership::extend_timeout;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Status;

/// The timeout stays extended for this many request timeouts after a slow result.
const EXTENSION_INTERVAL_FACTOR: u32 = 10;

pub struct AdaptiveTimeout {
    request_timeout: Duration,
    /// The end of the time in which the longer timeout applies.
    slow_until: watch::Sender<Instant>,
}

impl AdaptiveTimeout {
    pub fn new(request_timeout: Duration) -> Self {
        Self { request_timeout, slow_until: watch::Sender::new(Instant::now()) }
    }

    /// Returns the result of `call`. If the caller drops the future, the call continues for the longer timeout.
    pub async fn run_call<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T, Status>> + Send + 'static,
    ) -> Result<T, Status> {
        let (request_timeout, slow_until, started_at) =
            (self.request_timeout, self.slow_until.clone(), Instant::now());
        let (mut sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            let longer_timeout = extend_timeout(request_timeout);
            let result = tokio::select! {
                result = call => result,
                _ = async { tokio::join!(sleep(longer_timeout), sender.closed()) } => return,
            };
            if result.is_ok() && (request_timeout * 3 / 4..longer_timeout).contains(&started_at.elapsed()) {
                slow_until.send_replace(Instant::now() + request_timeout * EXTENSION_INTERVAL_FACTOR);
            }
            _ = sender.send(result);
        });
        receiver.await.expect("a call does not panic")
    }

    /// Returns when a call that starts now is overdue.
    pub async fn wait_for_timeout(&self) {
        let started_at = Instant::now();
        sleep(self.request_timeout).await;
        if Instant::now() < *self.slow_until.borrow() {
            sleep_until(started_at + extend_timeout(self.request_timeout)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a call that takes `milliseconds` has a result.
    async fn has_result(adaptive_timeout: &AdaptiveTimeout, milliseconds: u64) -> bool {
        let delay = tokio::time::sleep(Duration::from_millis(milliseconds));
        let call = async {
            delay.await;
            Ok(())
        };
        tokio::select! {
            _ = adaptive_timeout.run_call(call) => true,
            () = adaptive_timeout.wait_for_timeout() => false,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn late_result_extends_the_timeout_for_a_while_and_a_lost_one_does_not() {
        let (adaptive_timeout, started_at) = (AdaptiveTimeout::new(Duration::from_secs(1)), Instant::now());
        for _ in 0..5 {
            assert!(!has_result(&adaptive_timeout, 7000).await);
        }
        assert!(started_at.elapsed() < Duration::from_millis(5100));
        assert!(!has_result(&adaptive_timeout, 1500).await);
        for _ in 0..10 {
            assert!(has_result(&adaptive_timeout, 2400).await);
        }
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!(!has_result(&adaptive_timeout, 1500).await);
    }
}
