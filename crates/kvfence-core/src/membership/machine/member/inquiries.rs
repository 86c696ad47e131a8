//! A member's parts in [`former_members`](crate::membership::former_members): it asks, answers and reports.

use super::{HeartbeatReads, Member};
use crate::membership::directory::rank_ring;
use crate::membership::former_members::RoundInputs;
use crate::membership::interface::{Output, Statistics};
use crate::membership::machine::process::Process;
use crate::membership::peer::LeaseReport;
use crate::membership::records::Sighting;
use crate::membership::snapshot::Snapshot;
use crate::time::Timestamp;

impl Member {
    pub fn describe_lease(&self, now: Timestamp) -> Option<LeaseReport> {
        let sighting = Sighting {
            limit: self.lease.get_limit_time().duration_since(now),
            ring: (now < self.lease.get_gap_time())
                .then(|| (self.epoch.generation, self.view.build_summary())),
        };
        let remaining = self.get_end_time().duration_since(now);
        (!remaining.is_zero()).then_some(LeaseReport { epoch: self.epoch, remaining, sighting })
    }

    /// Ends and begins rounds after an acknowledged heartbeat.
    pub(super) fn ask_former_members(
        &mut self,
        reads: &HeartbeatReads,
        snapshot: &Snapshot,
        process: &mut Process,
        now: Timestamp,
    ) {
        process.unstored_addresses.remove_stored(&reads.addresses);
        if !reads.has_former_members || !self.view.cache.is_current() {
            return;
        }
        let inputs = RoundInputs {
            snapshot,
            cache: &self.view.cache,
            own_address: &process.config.address,
            timing: process.config.timing,
            sent_at: self.schedule.sent_at,
            acknowledged_sequence: self.final_waits.get_acknowledged_sequence(),
            assurance_revision: self.log.get_assurance_revision(),
        };
        let (writes, calls) = self.former_members.advance_rounds(&inputs, now);
        self.former_member_writes = writes;
        process.outputs.extend(calls.into_iter().map(Output::CallPeer));
    }

    pub(super) fn add_second_rings(&self, statistics: &mut Statistics, now: Timestamp) {
        let (rings, own_rank) =
            (self.former_members.list_running_rings(now), rank_ring(self.view.build_summary()));
        statistics.foreign_ring_count += rings.len() as u64;
        statistics.has_second_store = !rings.is_empty();
        statistics.has_larger_ring |= rings.into_values().any(|summary| rank_ring(summary) > own_rank);
    }
}
