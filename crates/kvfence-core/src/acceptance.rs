//! The client's final checks. Every hit, commit and lookup result passes through this module.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::checksum::BlockHasher;
use crate::keys::BlockKey;
use crate::lease::{LeaseGrant, subtract_drift_margin};
use crate::limits::MAX_MEMBER_COUNT;
use crate::membership::MAX_MEMBER_TIMEOUT;
use crate::message::Commit;
use crate::ring::{Epoch, Ring};
use crate::time::Timestamp;

/// The number of epochs whose clocks a client remembers. It is above the size of a ring, because a removed node can
/// offer its old ring again.
const MAX_CLOCK_COUNT: usize = 2 * MAX_MEMBER_COUNT;

/// Why a response was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// The response names another key than the reader derived.
    KeyMismatch,
    /// The payload does not have the identity's block size.
    LengthMismatch,
    /// The payload does not match the writer's checksum.
    ChecksumMismatch,
    /// The response comes from another epoch than the request named.
    EpochMismatch,
    /// The client's ring no longer has the epoch.
    EpochRemoved,
    /// The lease may have ended. A later probe that finds the same commit can repair this.
    LeaseExpired,
    /// The block may have reached its tenant's maximum age.
    MaxAgeReached,
}

/// What a response proves about its node's lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseEvidence {
    /// The epoch that the request named.
    pub expected_epoch: Epoch,
    /// A time at or before the sending of the request, and so before the node's lease check.
    pub sent_at: Timestamp,
    /// The grant in the response.
    pub grant: LeaseGrant,
}

impl LeaseEvidence {
    /// Checks that the response's epoch cannot have been removed at `now`.
    pub fn accept(&self, ring: &Ring, now: Timestamp) -> Result<(), Violation> {
        if self.grant.epoch != self.expected_epoch {
            Err(Violation::EpochMismatch)
        } else if !ring.contains_epoch(&self.expected_epoch) {
            Err(Violation::EpochRemoved)
        } else if now >= self.sent_at + self.grant.remaining {
            Err(Violation::LeaseExpired)
        } else {
            Ok(())
        }
    }

    /// Checks that `commit`, which came with this evidence, is still readable at `now`.
    pub fn accept_commit(&self, commit: &Commit, ring: &Ring, now: Timestamp) -> Result<(), Violation> {
        if commit.remaining_age.is_some_and(|age| now >= self.sent_at + age) {
            Err(Violation::MaxAgeReached)
        } else {
            self.accept(ring, now)
        }
    }
}

/// Shows that a node's clock had reached `node_time` by `received_at` on the client's clock.
#[derive(Clone, Copy, Debug)]
struct ClockReading {
    node_time: Timestamp,
    received_at: Timestamp,
}

impl ClockReading {
    /// Returns the least time for which the node's clock has stood still, if it shows `node_time` at `time` or later.
    fn compute_lag(&self, node_time: Timestamp, time: Timestamp) -> Duration {
        if time < self.received_at {
            return Duration::ZERO;
        }
        (self.node_time + subtract_drift_margin(time.duration_since(self.received_at)))
            .duration_since(node_time)
    }

    /// Takes the `later` reading if that proves at least as much lag from now on. Returns whether it did.
    fn merge_reading(&mut self, later: Self) -> bool {
        let is_better = self.compute_lag(later.node_time, later.received_at).is_zero();
        if is_better {
            *self = later;
        }
        is_better
    }
}

/// What a client knows about one epoch's clock.
#[derive(Clone, Copy, Debug)]
struct NodeClock {
    /// The reading that proves the most lag.
    reference: ClockReading,
    /// The node's time at the first grant with a lag, and the best reading since then. A freeze extends no lease that
    /// was renewed after it, so such a lease makes that reading the reference.
    resumption: Option<(Timestamp, ClockReading)>,
}

impl NodeClock {
    /// Records `grant`, and returns the lag of the node's clock at its check.
    fn record_grant(&mut self, grant: &LeaseGrant, sent_at: Timestamp, reading: ClockReading) -> Duration {
        let (expires_at, max_lease) =
            (grant.checked_at + grant.remaining, subtract_drift_margin(MAX_MEMBER_TIMEOUT));
        if let Some((_, reference)) =
            self.resumption.take_if(|(resumed_at, _)| expires_at > *resumed_at + max_lease)
        {
            self.reference = reference;
        }
        let lag = self.reference.compute_lag(grant.checked_at, sent_at);
        if self.reference.merge_reading(reading) {
            self.resumption = None;
        } else if let Some((_, best_reading)) = &mut self.resumption {
            best_reading.merge_reading(reading);
        } else if !lag.is_zero() {
            self.resumption = Some((grant.checked_at, reading));
        }
        lag
    }
}

/// Takes the time for which a node's clock has stood still, as in a frozen virtual machine, off its grants.
///
/// A clock that runs within the drift margin has no lag, whatever the delays and the order of the replies.
#[derive(Debug, Default)]
pub struct NodeClocks {
    clocks: BTreeMap<Epoch, NodeClock>,
}

impl NodeClocks {
    /// Records the `grant` in a reply that has arrived by `now`, and returns what it proves.
    pub fn create_evidence(
        &mut self,
        expected_epoch: Epoch,
        sent_at: Timestamp,
        mut grant: LeaseGrant,
        now: Timestamp,
    ) -> LeaseEvidence {
        let reading = ClockReading { node_time: grant.checked_at, received_at: now };
        if let Some(clock) = self.clocks.get_mut(&grant.epoch) {
            grant.remaining = grant.remaining.saturating_sub(clock.record_grant(&grant, sent_at, reading));
        } else {
            if self.clocks.len() == MAX_CLOCK_COUNT
                && let Some((&oldest, _)) =
                    self.clocks.iter().min_by_key(|(_, clock)| clock.reference.received_at)
            {
                self.clocks.remove(&oldest);
            }
            self.clocks.insert(grant.epoch, NodeClock { reference: reading, resumption: None });
        }
        LeaseEvidence { expected_epoch, sent_at, grant }
    }
}

/// A block as the reader received it, from its node or from the host cache.
pub struct ReceivedBlock {
    /// The key that the node echoed, or under which the host cache held the bytes.
    pub echoed_key: BlockKey,
    /// What the node said about the block during this call.
    pub commit: Commit,
    /// The received bytes, hashed under the key that the reader derived for the request's id and index.
    pub hasher: BlockHasher,
}

impl ReceivedBlock {
    /// Checks that the bytes are the committed ones. That alone does not make a hit.
    pub fn verify(&self, block_bytes: usize) -> Result<(), Violation> {
        if self.echoed_key != *self.hasher.key() {
            Err(Violation::KeyMismatch)
        } else if self.hasher.byte_count() != block_bytes {
            Err(Violation::LengthMismatch)
        } else if self.hasher.finish() != self.commit.checksum {
            Err(Violation::ChecksumMismatch)
        } else {
            Ok(())
        }
    }
}

/// Decides whether a received block is a hit. `now` must be read after the last byte was hashed.
pub fn accept_hit(
    block: &ReceivedBlock,
    block_bytes: usize,
    evidence: &LeaseEvidence,
    ring: &Ring,
    now: Timestamp,
) -> Result<(), Violation> {
    block.verify(block_bytes)?;
    evidence.accept_commit(&block.commit, ring, now)
}
