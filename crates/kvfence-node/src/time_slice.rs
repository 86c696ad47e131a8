//! Bounds the time of one pass over an I/O thread's connections.
//!
//! A client takes a node that sends it nothing for the stall timeout to be paused. An overloaded
//! thread must therefore reach each connection sooner than that, however many it has.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Shared equally by the thread's connections. It is well below the default stall timeout of 200 ms,
/// and above the delay at which the load monitor sheds writes.
const PASS_DURATION: Duration = Duration::from_millis(60);
/// Slices shrink while the measured delay exceeds this, as it does on a core that processes share.
const TARGET_DELAY: Duration = Duration::from_millis(35);
const MAX_SLICE_DIVISOR: u32 = 32;

/// The time slices of one I/O thread.
#[derive(Default)]
pub(crate) struct TimeSlices {
    connection_count: AtomicU32,
    /// Divides every slice; 0 counts as 1.
    slice_divisor: AtomicU32,
    /// When the thread began to poll the connection that is running.
    slice_start: Mutex<Option<Instant>>,
}

/// Counts a connection until it is dropped.
struct Registration<'a>(&'a AtomicU32);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl TimeSlices {
    /// Runs `connection` and starts a slice at each of its polls.
    pub(crate) async fn run_connection<T>(&self, connection: impl Future<Output = T>) -> T {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        let _registration = Registration(&self.connection_count);
        let mut connection = pin!(connection);
        poll_fn(|context| {
            *self.slice_start.lock() = Some(Instant::now());
            connection.as_mut().poll(context)
        })
        .await
    }

    /// Adapts the slices to `delay`, the lateness of a timer on the thread.
    pub(crate) fn observe_delay(&self, delay: Duration) {
        let divisor = self.slice_divisor.load(Ordering::Relaxed).max(1);
        let divisor = if delay > TARGET_DELAY {
            (f64::from(divisor) * delay.div_duration_f64(TARGET_DELAY)).ceil() as u32
        } else {
            divisor - u32::from(delay < TARGET_DELAY / 2)
        };
        self.slice_divisor.store(divisor.min(MAX_SLICE_DIVISOR), Ordering::Relaxed);
    }

    fn get_slice(&self) -> Duration {
        PASS_DURATION
            / self.connection_count.load(Ordering::Relaxed).max(1)
            / self.slice_divisor.load(Ordering::Relaxed).max(1)
    }

    /// Whether the running connection has used its slice and must yield.
    pub(crate) fn is_expired(&self) -> bool {
        self.slice_start.lock().is_some_and(|start| start.elapsed() >= self.get_slice())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_shrink_with_the_delay_and_recover() {
        let slices = TimeSlices::default();
        slices.observe_delay(4 * TARGET_DELAY);
        assert_eq!(slices.get_slice(), PASS_DURATION / 4);
        slices.observe_delay(Duration::from_secs(20));
        assert_eq!(slices.get_slice(), PASS_DURATION / MAX_SLICE_DIVISOR);
        (0..MAX_SLICE_DIVISOR).for_each(|_| slices.observe_delay(Duration::ZERO));
        assert_eq!(slices.get_slice(), PASS_DURATION);
    }

    #[tokio::test]
    async fn connections_share_the_pass_and_each_poll_starts_a_slice() {
        let slices = TimeSlices::default();
        let inner_connection = async {
            std::thread::sleep(PASS_DURATION / 2);
            assert!(slices.is_expired());
            let before_poll = Instant::now();
            tokio::task::yield_now().await;
            assert!(*slices.slice_start.lock() >= Some(before_poll));
        };
        slices.run_connection(slices.run_connection(inner_connection)).await;
        assert_eq!(slices.connection_count.load(Ordering::Relaxed), 0);
    }
}
