//! What the index keeps about a block, and the limits that the caller sets for its tenant.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::eviction::BlockId;
use kvfence_core::first_child::FirstChild;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::membership::subtract_drift_margin;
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

    /// Returns the block's age at `now`.
    pub fn compute_age(self, now: Timestamp) -> Duration {
        let nanoseconds = Self::new(Duration::ZERO, now).0.saturating_sub(self.0);
        Duration::from_nanos(nanoseconds.try_into().unwrap_or(0))
    }

    /// Returns the time until the block expires. The margin keeps a slow clock on this node from extending `max_age`.
    pub fn compute_remaining_age(self, max_age: Duration, now: Timestamp) -> Duration {
        subtract_drift_margin(max_age).saturating_sub(self.compute_age(now))
    }

    /// Whether the block has reached `max_age`.
    pub fn is_expired(self, max_age: Option<Duration>, now: Timestamp) -> bool {
        max_age.is_some_and(|max_age| self.compute_remaining_age(max_age, now).is_zero())
    }
}

/// Computes the ids of one namespace's blocks. A store and a tier with the same seed give a block the same id.
#[derive(Clone)]
pub struct IdHasher(DefaultHasher);

impl IdHasher {
    /// `seed` is a secret random number, so that a client cannot choose keys with colliding ids.
    pub fn new(seed: u64, namespace: &Namespace) -> Self {
        let mut hasher = DefaultHasher::new();
        (seed, namespace).hash(&mut hasher);
        Self(hasher)
    }

    /// Returns the id of the block with `key`.
    pub fn compute_id(&self, key: &BlockKey) -> BlockId {
        let mut hasher = self.0.clone();
        hasher.write(&key.0);
        hasher.finish()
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
    /// The hashes that selected the block's node. They also select the drive.
    pub placement: Placement,
    /// The child that the block keeps on its own node.
    pub first_child: FirstChild,
    /// The position in the chain, or 0 if that is unknown.
    pub position: u32,
}

/// What a target has answered to the offer of a block. No checkpoint has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Confirmation {
    /// The record may be the only copy.
    #[default]
    None,
    /// The target has the block, but perhaps only in memory, or knows that it is purged.
    Held,
    /// The target has a record, so this one is a *duplicate*.
    Written,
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
    /// Returns the limits at `now` of a tenant with `max_age`.
    pub fn new(max_age: Option<Duration>, quota_bytes: Option<u64>, now: Timestamp) -> Self {
        Self {
            expired_through: max_age.map(|max_age| AgeOrigin::new(subtract_drift_margin(max_age), now)),
            quota_bytes,
        }
    }

    pub(crate) fn is_expired(&self, age_origin: AgeOrigin) -> bool {
        self.expired_through.is_some_and(|limit| age_origin <= limit)
    }
}
