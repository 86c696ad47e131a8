//! Keeps the pings and handshakes that all clients send to a failing node from growing with the cluster.
//!
//! A node's calls do not grow with the cluster, but its clients do. At a fixed interval, the retries of thousands of them
//! are many times its usual load, and keep it saturated after a brief overload. See `journal/scale-0.4.0.md`.

use std::time::Duration;

/// A ring of up to this size has no delay.
const SMALL_RING_MEMBER_COUNT: usize = 64;
/// With 8 clients for each member, a node then gets about 200 retries a second, which is about its rate of requests.
const DELAY_PER_MEMBER: Duration = Duration::from_millis(50);

/// Returns the time that is added before a failed ping or connection is repeated, and before a silent one is replaced.
pub(crate) fn compute_retry_delay(member_count: usize) -> Duration {
    DELAY_PER_MEMBER * member_count.saturating_sub(SMALL_RING_MEMBER_COUNT) as u32
}
