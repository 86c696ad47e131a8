//! Tells an overload of the cluster from a fault of single nodes. See `journal/bugs/overload-collapse.md`.
//!
//! Nodes that lack CPU time look silent, and their rejections come too late. Retries, stores on substitutes and pings
//! then have no healthy node to go to, and would by themselves keep the nodes silent.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::baseline::Baseline;
use crate::state::action::NodeId;

/// A node is delayed if a request waited for the stall timeout divided by this, 100 ms by default.
const DELAY_DIVISOR: u32 = 2;
/// Fewer stalled or delayed nodes count as separate faults, also if they are most of a small ring.
const MIN_DELAYED_COUNT: usize = 4;
/// An older delay no longer counts, so the verdict ends even if no call asks those nodes again.
const MAX_DELAY_AGE: Duration = Duration::from_secs(5);

pub(super) struct OverloadDetector {
    max_delay: Duration,
    delay_seconds: Baseline,
    /// The last [`MIN_DELAYED_COUNT`] nodes that have stalled, each with its last stall, newest first.
    stalls: VecDeque<(NodeId, Timestamp)>,
}

impl OverloadDetector {
    pub(super) fn new(stall_timeout: Duration) -> Self {
        Self {
            max_delay: stall_timeout / DELAY_DIVISOR,
            delay_seconds: Baseline::default(),
            stalls: VecDeque::new(),
        }
    }

    /// Records that a request has waited `delay` longer than the node's shortest round trip.
    pub(super) fn record_delay(&mut self, node: NodeId, delay: Duration, now: Timestamp) {
        self.delay_seconds.record_cost(node, delay.as_secs_f64(), now);
    }

    /// Records that the node has been silent for the stall timeout.
    pub(super) fn record_stall(&mut self, node: NodeId, now: Timestamp) {
        self.stalls.retain(|&(other, _)| other != node);
        self.stalls.push_front((node, now));
        self.stalls.truncate(MIN_DELAYED_COUNT);
        self.record_delay(node, self.max_delay * DELAY_DIVISOR, now);
    }

    /// Whether `node` may get the stores of another one. In an overload, it must have answered without a delay, and
    /// `None` means that it has not been asked lately.
    pub(super) fn may_substitute(&self, node: NodeId, now: Timestamp) -> Option<bool> {
        if !self.is_overloaded(now) {
            return Some(true);
        }
        let seconds = self.delay_seconds.find_recent_cost(node, MAX_DELAY_AGE, now)?;
        Some(seconds < self.max_delay.as_secs_f64())
    }

    /// A node that takes longer to answer is delayed.
    pub(super) fn max_delay(&self) -> Duration {
        self.max_delay
    }

    /// Whether several nodes have stalled recently, and over half of the nodes that were asked last are delayed.
    pub(super) fn is_overloaded(&self, now: Timestamp) -> bool {
        // Delays alone cause no retries, and may come from a queue on the client's own link. The stalls of
        // a few nodes cause only the retries of any fault.
        if self.stalls.get(MIN_DELAYED_COUNT - 1).is_none_or(|&(_, time)| now >= time + MAX_DELAY_AGE) {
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
    fn late_replies_are_an_overload_only_after_recent_stalls_of_four_nodes() {
        let (mut detector, start) = (OverloadDetector::new(STALL_TIMEOUT), Timestamp::ZERO);
        let now = start + MAX_DELAY_AGE / 2;
        detector.record_stall(NodeId(0), start);
        (0..8).for_each(|index| detector.record_delay(NodeId(index), STALL_TIMEOUT * 2 / 3, now));
        for index in [1, 1, 2, 1, 2, 3] {
            assert!(!detector.is_overloaded(now));
            detector.record_stall(NodeId(index), now);
        }
        assert!(detector.is_overloaded(now));
        assert!(!detector.is_overloaded(start + MAX_DELAY_AGE));
    }

    #[test]
    fn stores_get_a_substitute_during_a_pause_of_four_of_seven_nodes() {
        let (mut detector, now) = (OverloadDetector::new(STALL_TIMEOUT), Timestamp::ZERO);
        (0..4).for_each(|index| detector.record_stall(NodeId(index), now));
        (4..7).for_each(|index| detector.record_delay(NodeId(index), Duration::ZERO, now));
        let substitutes = (0..8).filter(|&index| detector.may_substitute(NodeId(index), now) == Some(true));
        assert_eq!(Vec::from_iter(substitutes), [4, 5, 6]);
    }
}
