//! What a node's standby connections prove about the history of the store.

use std::time::Duration;

use kvfence_core::membership::store::HistoryId;

use crate::context::Context;
use crate::fault::Defect;

#[derive(Default)]
pub(super) struct History {
    id: HistoryId,
    /// The store's restart count when the standby connections were opened.
    standby_restart_count: u64,
    /// The store's restart count in the last result, unless an error followed it.
    working_restart_count: Option<u64>,
    /// The true time of the first result on the working connection, while no standby connection has answered or closed.
    unproven_since: Option<Duration>,
    /// The time between results on one connection since the history was last decided.
    silent_duration: Duration,
    result_at: Duration,
    decided_at: Duration,
}

impl History {
    pub fn record_error(&mut self) {
        self.working_restart_count = None;
    }

    /// Returns the id for a result from the store's process with `restart_count`, or `None` if the result
    /// must wait for a proof.
    pub fn record_result(
        &mut self,
        restart_count: u64,
        needs_proof: bool,
        context: &Context,
    ) -> Option<HistoryId> {
        let (now, settings) = (context.network.now, &context.settings);
        if self.working_restart_count.replace(restart_count).is_none() {
            (self.unproven_since, self.result_at) = (Some(now), now);
        }
        if let Some(unproven_since) = self.unproven_since {
            self.silent_duration += now - std::mem::replace(&mut self.result_at, now);
            let is_decided = now >= unproven_since + settings.standby_delay;
            let is_host_lost = settings.standby_delay > settings.timing.proof_timeout(Duration::MAX);
            let outage_duration =
                if is_host_lost { Duration::ZERO } else { now - self.decided_at - self.silent_duration };
            if !is_decided
                && needs_proof
                && self.silent_duration < settings.timing.proof_timeout(outage_duration)
            {
                return context.has_defect(Defect::TrustUnprovenHistory).then_some(self.id);
            }
            let is_proven = is_decided && restart_count == self.standby_restart_count;
            self.id.0 += u64::from(!is_proven && !context.has_defect(Defect::IgnoreStoreRestart));
            (self.standby_restart_count, self.unproven_since) = (restart_count, None);
            self.silent_duration = Duration::ZERO;
        }
        self.decided_at = now;
        Some(self.id)
    }
}
