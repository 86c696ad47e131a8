//! The client's final checks. Every hit, commit and lookup result passes through this module.

use crate::checksum::BlockHasher;
use crate::keys::BlockKey;
use crate::lease::LeaseGrant;
use crate::message::Commit;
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
