//! The clock that leases run on.

use std::time::Duration;

use kvfence_core::time::Timestamp;
use rustix::time::{ClockId, clock_gettime};

/// Reads `CLOCK_BOOTTIME`, which unlike `Instant` keeps running while the machine is suspended.
pub fn read_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Boottime);
    Timestamp::from_origin(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}
