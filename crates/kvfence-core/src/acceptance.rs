//! The client's final checks. Every hit, commit and lookup result passes through this module.

use crate::checksum::{BlockHasher, Checksum};
use crate::keys::BlockKey;
use crate::lease::LeaseGrant;
use crate::ring::{Epoch, Ring};
use crate::time::Timestamp;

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
    /// The lease may have ended. [`LeaseEvidence::renew`] can repair this.
    LeaseExpired,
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

    /// Takes over the lease time of a later ping, unless the epoch changed or a purge intervened.
    pub fn renew(&mut self, ping_sent_at: Timestamp, grant: LeaseGrant) {
        if (grant.epoch, grant.purge_revision) == (self.grant.epoch, self.grant.purge_revision) {
            (self.sent_at, self.grant) = (ping_sent_at, grant);
        }
    }
}

/// A block as the reader received it.
pub struct ReceivedBlock {
    /// The key that the node echoed.
    pub echoed_key: BlockKey,
    /// The writer's checksum.
    pub checksum: Checksum,
    /// The received bytes, hashed under the key that the reader derived for the request's id and index.
    pub hasher: BlockHasher,
}

/// Decides whether a received block is a hit. `now` must be read after the last byte was hashed.
pub fn accept_hit(
    block: &ReceivedBlock,
    block_bytes: usize,
    evidence: &LeaseEvidence,
    ring: &Ring,
    now: Timestamp,
) -> Result<(), Violation> {
    if block.echoed_key != *block.hasher.key() {
        Err(Violation::KeyMismatch)
    } else if block.hasher.byte_count() != block_bytes {
        Err(Violation::LengthMismatch)
    } else if block.hasher.finish() != block.checksum {
        Err(Violation::ChecksumMismatch)
    } else {
        evidence.accept(ring, now)
    }
}
