//! What the index keeps about a block, and the limits that the caller sets for its tenant.

use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::first_child::FirstChild;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;
use serde::{Deserialize, Serialize};

/// When a block's age began, in nanoseconds since [`Timestamp::ZERO`]. It is negative for an inherited age that
/// exceeds the clock's reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AgeOrigin(pub i64);

impl AgeOrigin {
    /// Returns the origin of a block that has `age` at `time`.
    pub fn new(age: Duration, time: Timestamp) -> Self {
        let to_nanoseconds = |duration: Duration| i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX);
        Self(to_nanoseconds(time.duration_since(Timestamp::ZERO)) - to_nanoseconds(age))
    }
}

/// The full name of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockName<'a> {
    /// The tenant, model version and block size.
    pub namespace: &'a Namespace,
    /// The key within the namespace.
    pub key: &'a BlockKey,
}

/// What a block needs, besides its name and bytes, to return to memory as the same commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockInfo {
    /// The commit that the record holds.
    pub commit_id: CommitId,
    /// The writer's checksum. Every read verifies it.
    pub checksum: Checksum,
    /// When the block's age began.
    pub age_origin: AgeOrigin,
    /// The short hash of the key that selected the block's node. It also selects the drive.
    pub placement_hash: u64,
    /// The child that the block keeps on its own node.
    pub first_child: FirstChild,
    /// The position in the chain, or 0 if that is unknown.
    pub position: u32,
}

/// A tenant's limits at the time of one call. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TenantLimits {
    /// Blocks with this origin or an earlier one are expired. The caller derives it from the maximum age.
    pub expired_through: Option<AgeOrigin>,
    /// The most bytes that the tenant's records, queued ones included, may occupy.
    pub quota_bytes: Option<u64>,
}

impl TenantLimits {
    pub(crate) fn is_expired(&self, age_origin: AgeOrigin) -> bool {
        self.expired_through.is_some_and(|limit| age_origin <= limit)
    }
}
