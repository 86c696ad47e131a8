//! Tells an overload of the cluster from a fault of single nodes. See `journal/bug-overload-collapse.md`.
//!
//! Nodes that lack CPU time look silent, and their rejections come too late. Retries, stores on substitutes and pings
//! then have no healthy node to go to, and would by themselves keep the nodes silent.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::action::NodeId;
use super::baseline::Baseline;

/// A node is delayed if a request waited for the stall timeout divided by this, 100 ms by default.
const DELAY_DIVISOR: u32 = 2;
/// Fewer delayed nodes count as separate faults, also if they are most of a small ring.
const MIN_DELAYED_COUNT: usize = 4;
/// An older delay no longer counts, so the verdict ends even if no call asks those nodes again.
const MAX_DELAY_AGE: Duration = Duration::from_secs(5);

pub(super) struct OverloadDetector {
    max_delay: Duration,
    delay_seconds: Baseline,
}

impl OverloadDetector {
    pub(super) fn new(stall_timeout: Duration) -> Self {
        Self { max_delay: stall_timeout / DELAY_DIVISOR, delay_seconds: Baseline::default() }
    }

    /// Records that a request has waited `delay` longer than the node's shortest round trip.
    pub(super) fn record_delay(&mut self, node: NodeId, delay: Duration, now: Timestamp) {
        self.delay_seconds.record_cost(node, delay.as_secs_f64(), now);
    }

    /// Whether over half of the nodes that were asked last are delayed.
    pub(super) fn is_overloaded(&self, now: Timestamp) -> bool {
        let delays = self.delay_seconds.iter_recent_costs(MAX_DELAY_AGE, now);
        let delayed_count = delays.clone().filter(|&seconds| seconds >= self.max_delay.as_secs_f64()).count();
        delayed_count >= MIN_DELAYED_COUNT && 2 * delayed_count > delays.count()
    }
}
