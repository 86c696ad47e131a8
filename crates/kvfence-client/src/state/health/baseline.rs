//! How the other nodes serve this client. A node is judged against them, so a slow client blames no node.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use crate::state::action::NodeId;

/// About the number of nodes that one restore asks, so that the baseline follows a change at once.
const WINDOW_LENGTH: usize = 16;

/// The latest cost, such as a round trip, of each of the nodes that answered last.
#[derive(Default)]
pub(super) struct Baseline(VecDeque<(NodeId, f64, Timestamp)>);

impl Baseline {
    pub(super) fn record_cost(&mut self, node: NodeId, cost: f64, now: Timestamp) {
        self.remove_node(node);
        self.0.truncate(WINDOW_LENGTH - 1);
        self.0.push_front((node, cost, now));
    }

    pub(super) fn remove_node(&mut self, node: NodeId) {
        self.0.retain(|&(other, ..)| other != node);
    }

    /// Returns the costs that are at most `max_age` old.
    pub(super) fn iter_recent_costs(
        &self,
        max_age: Duration,
        now: Timestamp,
    ) -> impl Iterator<Item = f64> + Clone {
        self.0.iter().filter(move |entry| now.duration_since(entry.2) <= max_age).map(|entry| entry.1)
    }

    /// Returns the cost of `node`, if it is at most `max_age` old.
    pub(super) fn find_recent_cost(&self, node: NodeId, max_age: Duration, now: Timestamp) -> Option<f64> {
        self.0
            .iter()
            .find(|entry| entry.0 == node && now.duration_since(entry.2) <= max_age)
            .map(|entry| entry.1)
    }

    /// Returns the nodes whose costs are from before `time`.
    pub(super) fn list_nodes_before(&self, time: Timestamp) -> Vec<NodeId> {
        self.0.iter().filter(|entry| entry.2 < time).map(|entry| entry.0).collect()
    }

    /// Returns the upper median without `node`. It is high if `node` and half of the others are slow.
    pub(super) fn compute_median(&self, node: NodeId) -> Option<f64> {
        let mut costs: Vec<_> = self.0.iter().filter(|entry| entry.0 != node).map(|entry| entry.1).collect();
        costs.sort_by(f64::total_cmp);
        costs.get(costs.len() / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_node_stands_out_unless_over_half_are_slow() {
        for node_count in 2..=WINDOW_LENGTH as u64 {
            for slow_count in 1..=node_count {
                let mut baseline = Baseline::default();
                for index in (0..3 * node_count).map(|index| index % node_count) {
                    baseline.record_cost(
                        NodeId(index),
                        if index < slow_count { 9.0 } else { 1.0 },
                        Timestamp::ZERO,
                    );
                }
                let expected = if 2 * slow_count > node_count { 9.0 } else { 1.0 };
                assert_eq!(
                    baseline.compute_median(NodeId(0)),
                    Some(expected),
                    "{slow_count} of {node_count}"
                );
            }
        }
    }
}
