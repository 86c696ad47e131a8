//! The time of an event that several threads can record.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// The first time at which any thread has recorded an event. No thread waits for another one.
pub(crate) struct EventTime {
    origin: Instant,
    nanoseconds: AtomicU64,
}

impl Default for EventTime {
    fn default() -> Self {
        Self { origin: Instant::now(), nanoseconds: AtomicU64::new(u64::MAX) }
    }
}

impl EventTime {
    pub(crate) fn record(&self) {
        if self.get().is_none() {
            self.nanoseconds.fetch_min(self.origin.elapsed().as_nanos() as u64, Ordering::Relaxed);
        }
    }

    pub(crate) fn get(&self) -> Option<Instant> {
        let nanoseconds = self.nanoseconds.load(Ordering::Relaxed);
        (nanoseconds != u64::MAX).then(|| self.origin + Duration::from_nanos(nanoseconds))
    }
}
