//! Rates from consecutive snapshots.

use std::collections::{HashMap, VecDeque};

use kvfence_client::Ring;
use kvfence_node::status::{Counters, DiskStatus};

use super::prefixes::PrefixIncreases;
use crate::snapshot::{MemberSnapshot, format_summary, list_warnings};

/// More samples than a terminal has columns.
const HISTORY_LENGTH: usize = 512;

/// Blocks or bytes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rates {
    /// Blocks sent.
    pub reads: f64,
    /// Blocks that could not have been sent in time.
    pub refused_reads: f64,
    pub writes: f64,
    pub refusals: f64,
    pub evictions: f64,
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub disk_read_bytes: f64,
    pub disk_written_bytes: f64,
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
        let compute_disk_rate = |get_count: fn(&DiskStatus) -> u64| {
            let [old, new] = [old, new].map(|status| status.disk.as_ref().map_or(0, get_count));
            new.saturating_sub(old) as f64 / seconds
        };
        Some(Self {
            reads: compute_rate(|counters| counters.get_hits),
            refused_reads: compute_rate(|counters| counters.refused_gets),
            writes: compute_rate(|counters| counters.committed_puts),
            refusals: compute_rate(|counters| counters.refused_puts.values().sum()),
            evictions: compute_rate(|counters| counters.capacity_evictions + counters.quota_evictions),
            sent_bytes: compute_rate(|counters| counters.sent_bytes),
            received_bytes: compute_rate(|counters| counters.received_bytes),
            disk_read_bytes: compute_disk_rate(|disk| disk.read_bytes),
            disk_written_bytes: compute_disk_rate(|disk| disk.written_bytes + disk.copied_bytes),
        })
    }

    fn add_rates(self, other: Self) -> Self {
        Self {
            reads: self.reads + other.reads,
            refused_reads: self.refused_reads + other.refused_reads,
            writes: self.writes + other.writes,
            refusals: self.refusals + other.refusals,
            evictions: self.evictions + other.evictions,
            sent_bytes: self.sent_bytes + other.sent_bytes,
            received_bytes: self.received_bytes + other.received_bytes,
            disk_read_bytes: self.disk_read_bytes + other.disk_read_bytes,
            disk_written_bytes: self.disk_written_bytes + other.disk_written_bytes,
        }
    }
}

pub struct NodeRow {
    pub snapshot: MemberSnapshot,
    pub rates: Option<Rates>,
}

#[derive(Default)]
pub struct Model {
    pub summary: String,
    pub warnings: Vec<String>,
    pub rows: Vec<NodeRow>,
    /// The sums over all nodes, newest first.
    pub history: VecDeque<Rates>,
    /// The hit and the requested blocks of each refresh, newest first.
    pub hit_history: VecDeque<[f64; 2]>,
    /// What clients reported during the last refresh.
    pub prefixes: PrefixIncreases,
}

impl Model {
    pub fn apply_snapshots(&mut self, ring: &Ring, snapshots: Vec<MemberSnapshot>) {
        self.summary = format_summary(ring, &snapshots);
        self.warnings = list_warnings(ring, &snapshots);
        let previous: HashMap<_, _> =
            self.rows.drain(..).map(|row| (row.snapshot.member.name.clone(), row.snapshot)).collect();
        let mut prefixes = PrefixIncreases::default();
        self.rows.extend(snapshots.into_iter().map(|snapshot| {
            let previous = previous.get(&snapshot.member.name);
            let rates = previous.and_then(|previous| Rates::compute(previous, &snapshot));
            if let (Some(_), Some(Ok(old)), Ok(new)) =
                (rates, previous.map(|previous| &previous.status), &snapshot.status)
            {
                prefixes.add_node(old, new);
            }
            NodeRow { snapshot, rates }
        }));
        self.history.push_front(
            self.rows.iter().filter_map(|row| row.rates).fold(Rates::default(), Rates::add_rates),
        );
        self.history.truncate(HISTORY_LENGTH);
        self.hit_history.push_front(prefixes.sum_counts());
        self.hit_history.truncate(HISTORY_LENGTH);
        self.prefixes = prefixes;
    }
}

#[cfg(test)]
pub mod tests {
    use kvfence_core::ring::{Epoch, Generation, Member, MemberState};
    use kvfence_node::status::{NodeStatus, PrefixStatus};

    use super::*;

    pub fn create_snapshot(name: &str, revision: u64, uptime_seconds: f64, get_hits: u64) -> MemberSnapshot {
        let epoch = Epoch { generation: Generation::default(), revision, incarnation: 0 };
        let status = NodeStatus {
            uptime_seconds,
            epoch: Some(epoch.to_string()),
            lease_remaining_seconds: Some(1.0),
            counters: Counters { get_hits, ..Counters::default() },
            // Lookups find a tenth of their blocks, and all of those are then restored.
            prefixes: vec![PrefixStatus {
                tenant: "acme".into(),
                model_version: "v1".into(),
                lookup_requested_blocks: 10 * get_hits,
                lookup_hit_blocks: get_hits,
                restore_requested_blocks: get_hits,
                restore_hit_blocks: get_hits,
                served_tokens: 256 * get_hits,
                prefill_tokens: 1000,
                prefill_gpu_seconds: 0.1,
                ..PrefixStatus::default()
            }],
            ..NodeStatus::default()
        };
        let member = Member {
            name: name.into(),
            address: "127.0.0.1:1".into(),
            epoch,
            weight: 1,
            state: MemberState::Active,
        };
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
        let read_rates: Vec<_> = model.rows.iter().map(|row| row.rates.map(|rates| rates.reads)).collect();
        assert_eq!(read_rates, [Some(30.0), None]);
        assert_eq!(model.history[0].reads, 30.0);
        assert_eq!(model.hit_history[0], [60.0, 600.0]);
    }
}
