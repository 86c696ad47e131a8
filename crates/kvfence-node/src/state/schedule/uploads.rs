//! Measures the payload that arrives without a gap. Only such traffic can keep acknowledgements in a queue.

use std::time::Duration;

use kvfence_core::time::Timestamp;

/// After this long without payload, the incoming link has no queue.
const MAX_GAP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Uploads {
    first_at: Timestamp,
    last_at: Timestamp,
    byte_count: u64,
}

impl Uploads {
    pub(super) fn record_payload(&mut self, byte_count: u64, now: Timestamp) {
        if now > self.last_at + MAX_GAP {
            (self.first_at, self.byte_count) = (now, 0);
        }
        (self.last_at, self.byte_count) = (now, self.byte_count + byte_count);
    }

    /// Returns the mean rate since the last gap, or 0 if that was within twice [`MAX_GAP`].
    pub(super) fn compute_bytes_per_second(&self, now: Timestamp) -> f64 {
        let duration = self.last_at.duration_since(self.first_at);
        if now > self.last_at + MAX_GAP || duration < 2 * MAX_GAP {
            return 0.0;
        }
        self.byte_count as f64 / duration.as_secs_f64()
    }
}
