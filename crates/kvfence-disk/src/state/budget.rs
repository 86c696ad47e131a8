//! The token bucket that bounds the writes to all drives.

use kvfence_core::time::Timestamp;

const NANOSECONDS_PER_SECOND: u128 = 1_000_000_000;

pub(super) struct WriteBudget {
    bytes_per_second: u64,
    pub(super) burst_bytes: u64,
    pub(super) available_bytes: u64,
    /// The bytes that the rate has allowed since `started_at`, used or not.
    pub(super) allowed_bytes: u128,
    started_at: Timestamp,
}

impl WriteBudget {
    pub(super) fn new(bytes_per_second: u64, burst_bytes: u64, now: Timestamp) -> Self {
        Self {
            bytes_per_second,
            burst_bytes,
            available_bytes: burst_bytes,
            allowed_bytes: 0,
            started_at: now,
        }
    }

    pub(super) fn advance(&mut self, now: Timestamp) {
        let nanoseconds = now.duration_since(self.started_at).as_nanos();
        let allowed_bytes = nanoseconds.saturating_mul(self.bytes_per_second.into()) / NANOSECONDS_PER_SECOND;
        // Threads read the clock before they take the lock, so `now` can precede an earlier call's.
        let new_bytes = allowed_bytes.saturating_sub(self.allowed_bytes);
        self.allowed_bytes += new_bytes;
        self.add(new_bytes.try_into().unwrap_or(u64::MAX));
    }

    pub(super) fn limit_burst(&mut self, max_bytes: u64) {
        self.burst_bytes = self.burst_bytes.min(max_bytes);
        self.available_bytes = self.available_bytes.min(max_bytes);
    }

    pub(super) fn add(&mut self, byte_count: u64) {
        self.available_bytes = self.available_bytes.saturating_add(byte_count).min(self.burst_bytes);
    }

    pub(super) fn try_spend(&mut self, byte_count: u64) -> bool {
        self.available_bytes.checked_sub(byte_count).map(|rest| self.available_bytes = rest).is_some()
    }

    /// Returns the available share of the burst, from 0 to 1.
    pub(super) fn compute_level(&self) -> f64 {
        self.available_bytes as f64 / self.burst_bytes.max(1) as f64
    }
}
