//! A node's right to serve, as the node holds it and as a response reports it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ring::Epoch;
use crate::time::Timestamp;

/// A node's right to serve under `epoch`. The ring cannot remove the epoch before `expires_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    /// The epoch that the lease is for.
    pub epoch: Epoch,
    /// The end of the lease on the node's clock, less the margin for clock drift.
    pub expires_at: Timestamp,
}

impl Lease {
    /// The node's check before each data operation. `None` means that the node is fenced.
    pub fn check(&self, now: Timestamp) -> Option<LeaseGrant> {
        (now < self.expires_at).then(|| LeaseGrant {
            epoch: self.epoch,
            remaining: self.expires_at.duration_since(now),
            checked_at: now,
        })
    }
}

/// The result of [`Lease::check`], which a response carries to the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseGrant {
    /// The epoch that served the request.
    pub epoch: Epoch,
    /// The lease time that was left at the check.
    pub remaining: Duration,
    /// The node's clock at the check. Two readings show a client whether that clock has stood still.
    pub checked_at: Timestamp,
}

/// Returns the part of `duration` that a lease may use. The rest covers clocks that each run up to 4%
/// fast or slow.
pub fn subtract_drift_margin(duration: Duration) -> Duration {
    duration - duration / 12
}
