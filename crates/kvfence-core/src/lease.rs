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
    /// The revision of the last purge that the node applied before it obtained this lease.
    pub purge_revision: u64,
}

impl Lease {
    /// The node's check before each data operation. `None` means that the node is fenced.
    pub fn check(&self, now: Timestamp) -> Option<LeaseGrant> {
        (now < self.expires_at).then(|| LeaseGrant {
            epoch: self.epoch,
            remaining: self.expires_at.duration_since(now),
            purge_revision: self.purge_revision,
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
    /// See [`Lease::purge_revision`].
    pub purge_revision: u64,
}
