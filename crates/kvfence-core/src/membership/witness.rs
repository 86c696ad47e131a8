//! Whether a wipe or restore of the store can have hidden a serving node from this one.

use std::time::Duration;

use super::snapshot::Snapshot;
use crate::time::Timestamp;

/// A sequence of a node's acknowledged heartbeats without a gap. A gap replaces it with a new one.
///
/// Each heartbeat is conditional on the one before, so a restore during the run has lost less than one member timeout of
/// history. That is too short for a node to join and use promises, or to drop a remover list. Only nodes that were hidden
/// before the run remain, and they stop at their outage limit. From then on this node is a *witness*.
#[derive(Clone, Copy, Debug)]
pub(super) struct GapFreeRun {
    /// A time after the first heartbeat.
    started_at: Timestamp,
    /// The revision of the first heartbeat.
    start_revision: u64,
    /// The revision of the version key that the first heartbeat has read.
    start_version_revision: u64,
    is_witness: bool,
}

impl GapFreeRun {
    pub fn new(start_revision: u64, snapshot: &Snapshot, now: Timestamp) -> Self {
        let version = snapshot.version.as_ref();
        let start_version_revision = version.map_or(start_revision, |version| version.entry.modify_revision);
        Self { started_at: now, start_revision, start_version_revision, is_witness: false }
    }

    pub fn is_witness(&self) -> bool {
        self.is_witness
    }

    /// Whether the write with `revision`, which a heartbeat of the run has read, happened during the run.
    pub fn contains_revision(&self, revision: u64) -> bool {
        revision > self.start_revision
    }

    /// Whether the ring with `revision` was still the store's when the run began.
    pub fn contains_ring(&self, revision: u64) -> bool {
        revision >= self.start_version_revision
    }

    /// Returns the time from which a heartbeat makes the node a witness, if hidden nodes serve for `hidden_duration`.
    pub fn get_witness_time(&self, hidden_duration: Duration) -> Timestamp {
        self.started_at + hidden_duration
    }

    /// Records a heartbeat of the run that was sent at `sent_at`. `confirmed_revision` is a revision after which another
    /// witness or the operator has stated that no hidden node serves.
    pub fn record_heartbeat(
        &mut self,
        sent_at: Timestamp,
        hidden_duration: Duration,
        confirmed_revision: u64,
    ) {
        self.is_witness |= hidden_duration.is_zero()
            || sent_at >= self.get_witness_time(hidden_duration)
            || self.contains_revision(confirmed_revision);
    }
}
