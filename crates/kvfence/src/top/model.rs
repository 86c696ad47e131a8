//! Rates from consecutive snapshots.

use std::collections::{HashMap, VecDeque};

use kvfence_client::Ring;
use kvfence_node::status::Counters;

use crate::snapshot::{MemberSnapshot, format_summary};

/// More samples than a terminal has columns.
const HISTORY_LENGTH: usize = 512;

/// Blocks or bytes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rates {
    pub hits: f64,
    pub misses: f64,
    pub writes: f64,
    pub refusals: f64,
    pub evictions: f64,
    pub sent_bytes: f64,
    pub received_bytes: f64,
}

impl Rates {
    /// Returns `None` unless both snapshots are answers of the same process.
    fn compute(previous: &MemberSnapshot, current: &MemberSnapshot) -> Option<Self> {
        let (old, new) = (previous.status.as_ref().ok()?, current.status.as_ref().ok()?);
        let seconds = new.uptime_seconds - old.uptime_seconds;
        if previous.member.epoch != current.member.epoch || seconds <= 0.0 {
            return None;
        }
        let compute_rate = |get_count: fn(&Counters) -> u64| {
            get_count(&new.counters).saturating_sub(get_count(&old.counters)) as f64 / seconds
        };
        Some(Self {
            hits: compute_rate(|counters| counters.get_hits),
            misses: compute_rate(|counters| counters.get_misses),
            writes: compute_rate(|counters| counters.committed_puts),
            refusals: compute_rate(|counters| counters.refused_puts.values().sum()),
            evictions: compute_rate(|counters| counters.capacity_evictions + counters.quota_evictions),
            sent_bytes: compute_rate(|counters| counters.sent_bytes),
            received_bytes: compute_rate(|counters| counters.received_bytes),
        })
    }

    fn add_rates(self, other: Self) -> Self {
        Self {
            hits: self.hits + other.hits,
            misses: self.misses + other.misses,
            writes: self.writes + other.writes,
            refusals: self.refusals + other.refusals,
            evictions: self.evictions + other.evictions,
            sent_bytes: self.sent_bytes + other.sent_bytes,
            received_bytes: self.received_bytes + other.received_bytes,
        }
    }

    pub fn get_read_rate(&self) -> f64 {
        self.hits + self.misses
    }
}

pub struct NodeRow {
    pub snapshot: MemberSnapshot,
    pub rates: Option<Rates>,
}

#[derive(Default)]
pub struct Model {
    pub summary: String,
    pub rows: Vec<NodeRow>,
    /// The sums over all nodes, newest first.
    pub history: VecDeque<Rates>,
}

impl Model {
    pub fn apply_snapshots(&mut self, ring: &Ring, snapshots: Vec<MemberSnapshot>) {
        self.summary = format_summary(ring, &snapshots);
        let previous: HashMap<_, _> =
            self.rows.drain(..).map(|row| (row.snapshot.member.name.clone(), row.snapshot)).collect();
        self.rows.extend(snapshots.into_iter().map(|snapshot| {
            let rates =
                previous.get(&snapshot.member.name).and_then(|previous| Rates::compute(previous, &snapshot));
            NodeRow { snapshot, rates }
        }));
        self.history.push_front(
            self.rows.iter().filter_map(|row| row.rates).fold(Rates::default(), Rates::add_rates),
        );
        self.history.truncate(HISTORY_LENGTH);
    }
}

#[cfg(test)]
pub mod tests {
    use kvfence_core::ring::{Epoch, Generation, Member};
    use kvfence_node::status::NodeStatus;

    use super::*;

    pub fn create_snapshot(name: &str, revision: u64, uptime_seconds: f64, get_hits: u64) -> MemberSnapshot {
        let epoch = Epoch { generation: Generation::default(), revision, incarnation: 0 };
        let status = NodeStatus {
            uptime_seconds,
            epoch: Some(epoch.to_string()),
            lease_remaining_seconds: Some(1.0),
            counters: Counters { get_hits, ..Counters::default() },
            ..NodeStatus::default()
        };
        let member = Member { name: name.into(), address: "127.0.0.1:1".into(), epoch, weight: 1 };
        MemberSnapshot { member, status: Ok(status) }
    }

    #[test]
    fn rates_use_the_node_clock_and_omit_a_restarted_node() {
        let (mut model, ring) = (Model::default(), Ring::default());
        model.apply_snapshots(
            &ring,
            vec![create_snapshot("a", 1, 10.0, 100), create_snapshot("b", 2, 1.0, 5)],
        );
        model.apply_snapshots(
            &ring,
            vec![create_snapshot("a", 1, 12.0, 160), create_snapshot("b", 3, 1.5, 900)],
        );
        let hit_rates: Vec<_> = model.rows.iter().map(|row| row.rates.map(|rates| rates.hits)).collect();
        assert_eq!(hit_rates, [Some(30.0), None]);
        assert_eq!(model.history[0].hits, 30.0);
    }
}
