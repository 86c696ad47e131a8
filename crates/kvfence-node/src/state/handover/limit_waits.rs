//! How long pulls wait while unfinished writes leave no room for a tenant's blocks.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use kvfence_core::time::Timestamp;

/// Longer than a stalled write keeps its reservation. Other tenants' blocks wait behind the offer, so it is finite.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// For each tenant, the times of the first and the last refusal since a pull reserved one of its blocks.
#[derive(Default)]
pub(super) struct LimitWaits(HashMap<String, Range<Timestamp>>);

impl LimitWaits {
    /// Returns whether the pull should ask for the refused block again.
    pub(super) fn record_refusal(&mut self, tenant: &str, now: Timestamp) -> bool {
        self.0.retain(|_, times| now < times.end + WAIT_TIMEOUT);
        let times = self.0.entry(tenant.to_owned()).or_insert(now..now);
        times.end = now;
        now < times.start + WAIT_TIMEOUT
    }

    pub(super) fn record_reservation(&mut self, tenant: &str) {
        self.0.remove(tenant);
    }
}
