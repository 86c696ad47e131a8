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
    last_stall_at: Option<Timestamp>,
    /// The node of the last stall, if no other stall came within [`MAX_DELAY_AGE`] before it.
    only_stalled_node: Option<NodeId>,
    /// Whether `only_stalled_node` serves again.
    has_recovered: bool,
    last_overload_at: Option<Timestamp>,
}

impl OverloadDetector {
    pub(super) fn new(stall_timeout: Duration) -> Self {
        Self {
            max_delay: stall_timeout / DELAY_DIVISOR,
            delay_seconds: Baseline::default(),
            last_stall_at: None,
            only_stalled_node: None,
            has_recovered: false,
            last_overload_at: None,
        }
    }

    /// Records that a request has waited `delay` longer than the node's shortest round trip.
    pub(super) fn record_delay(&mut self, node: NodeId, delay: Duration, now: Timestamp) {
        self.delay_seconds.record_cost(node, delay.as_secs_f64(), now);
        if self.is_overloaded(now) {
            self.last_overload_at = Some(now);
        }
    }

    /// Records that the node has been silent for the stall timeout.
    pub(super) fn record_stall(&mut self, node: NodeId, now: Timestamp) {
        self.only_stalled_node = (!self.has_recent_stall(now)).then_some(node);
        (self.last_stall_at, self.has_recovered) = (Some(now), false);
        self.record_delay(node, self.max_delay * DELAY_DIVISOR, now);
    }

    /// Records that the node has answered a ping and its breaker is closed.
    pub(super) fn record_recovery(&mut self, node: NodeId) {
        self.has_recovered |= self.only_stalled_node == Some(node);
    }

    fn has_recent_stall(&self, now: Timestamp) -> bool {
        self.last_stall_at.is_some_and(|time| now < time + MAX_DELAY_AGE)
    }

    /// Whether [`Self::is_overloaded`] may have held at any time since `start`.
    pub(super) fn was_overloaded_since(&self, start: Timestamp) -> bool {
        self.last_overload_at.is_some_and(|time| start < time + MAX_DELAY_AGE)
    }

    /// Whether a node has stalled recently, and over half of the nodes that were asked last are delayed.
    pub(super) fn is_overloaded(&self, now: Timestamp) -> bool {
        // Delays alone cause no retries, and may come from a queue on the client's own link. The same holds
        // after a single stall that has ended.
        if !self.has_recent_stall(now) || self.has_recovered {
            return false;
        }
        let delays = self.delay_seconds.iter_recent_costs(MAX_DELAY_AGE, now);
        let delayed_count = delays.clone().filter(|&seconds| seconds >= self.max_delay.as_secs_f64()).count();
        delayed_count >= MIN_DELAYED_COUNT && 2 * delayed_count > delays.count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALL_TIMEOUT: Duration = Duration::from_millis(200);

    #[test]
    fn late_replies_without_a_stall_are_no_overload() {
        let (mut detector, now) = (OverloadDetector::new(STALL_TIMEOUT), Timestamp::ZERO);
        (0..8).for_each(|index| detector.record_delay(NodeId(index), STALL_TIMEOUT * 2 / 3, now));
        assert!(!detector.is_overloaded(now));
        detector.record_stall(NodeId(0), now);
        assert!(detector.is_overloaded(now));
    }

    #[test]
    fn recovery_ends_an_overload_only_after_a_single_stall() {
        let (mut detector, now) = (OverloadDetector::new(STALL_TIMEOUT), Timestamp::ZERO);
        (0..8).for_each(|index| detector.record_delay(NodeId(index), STALL_TIMEOUT * 2 / 3, now));
        for is_repeated in [false, true] {
            detector.record_stall(NodeId(0), now);
            detector.record_recovery(NodeId(1));
            assert!(detector.is_overloaded(now));
            detector.record_recovery(NodeId(0));
            assert_eq!(detector.is_overloaded(now), is_repeated);
        }
    }

    #[test]
    #[should_panic(expected = "stores get no substitute")]
    fn pause_of_four_of_seven_nodes_is_no_overload() {
        let (mut detector, now) = (OverloadDetector::new(STALL_TIMEOUT), Timestamp::ZERO);
        (0..4).for_each(|index| detector.record_stall(NodeId(index), now));
        (4..7).for_each(|index| detector.record_delay(NodeId(index), Duration::ZERO, now));
        assert!(!detector.is_overloaded(now), "stores get no substitute");
    }
}
