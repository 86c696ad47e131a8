//! The JSON that answers a request for evidence: what one node knows about the misses of one tenant.

use std::time::Duration;

use kvfence_core::report::{Counts, IdentityDescription, IdentityId};
use serde::{Deserialize, Serialize};

/// Evidence has two windows. In each, a count loses half of its weight in this time.
pub const HALF_LIVES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(300)];
/// The multiples of a limit for which [`RemovalCounts::avoidable_misses`] is estimated.
pub const GROWTH_FACTORS: [f64; 6] = [1.5, 2.0, 4.0, 8.0, 16.0, 64.0];

/// Why a node no longer has a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemovalCause {
    /// The node's memory was full.
    Memory,
    /// The tenant was at its memory quota.
    Quota,
    /// The drives or their index were full.
    Disk,
    /// The tenant was at its disk quota.
    DiskQuota,
    /// The block reached its tenant's maximum age.
    MaxAge,
    /// A purge covered the block.
    Purge,
}

impl RemovalCause {
    /// All variants, in the order of [`Window::removals`].
    pub const ALL: [Self; 6] =
        [Self::Memory, Self::Quota, Self::Disk, Self::DiskQuota, Self::MaxAge, Self::Purge];

    /// Returns the cause's label in metrics.
    pub fn as_str(self) -> &'static str {
        ["capacity", "quota", "disk_capacity", "disk_quota", "max_age", "purge"][self as usize]
    }
}

/// A tenant's removals for one cause. The misses are estimated from a sample of the removed blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovalCounts {
    /// The removed blocks.
    pub blocks: f64,
    /// The sum of their ages.
    pub age_seconds: f64,
    /// Removed blocks that were requested or stored again.
    pub misses: f64,
    /// For each of [`GROWTH_FACTORS`], the misses that a limit of that many times its size would have avoided.
    pub avoidable_misses: [f64; GROWTH_FACTORS.len()],
}

/// Recent counts, weighted by one of [`HALF_LIVES`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// What clients have reported to this node.
    pub counts: Counts<f64>,
    /// By [`RemovalCause`].
    pub removals: [RemovalCounts; RemovalCause::ALL.len()],
}

/// The use of one identity. A node may know only its counts, or only its description.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdentityEvidence {
    /// The identity.
    pub id: IdentityId,
    /// Its model version.
    pub model_version: String,
    /// For each window, the blocks that were requested, hit and stored.
    pub blocks: [[f64; 3]; 2],
    /// For each window, the blocks that lookups found and that restores named. Nodes of 0.4.0 omit them.
    #[serde(default)]
    pub repeatable_blocks: [[f64; 2]; 2],
    /// Its fields.
    pub description: Option<IdentityDescription>,
    /// Some of the hosts that use it.
    pub host_names: Vec<String>,
}

/// A member that left the ring without a drain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LostMember {
    /// The node's name.
    pub name: String,
    /// The time since the ring removed it.
    pub seconds_ago: f64,
}

/// One node's evidence. Missing fields decode as their defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Evidence {
    /// Whether the node has a lease.
    pub is_serving: bool,
    /// The time since the tenant's first report to this node.
    pub active_seconds: Option<f64>,
    /// The time since its last one.
    pub idle_seconds: Option<f64>,
    /// The time since a purge last removed one of its blocks.
    pub purge_seconds_ago: Option<f64>,
    /// The counts, for each of [`HALF_LIVES`].
    pub windows: [Window; 2],
    /// The identities that were last in use.
    pub identities: Vec<IdentityEvidence>,
    /// The last members that were lost.
    pub lost_members: Vec<LostMember>,
    /// The size of the node's arena.
    pub memory_bytes: u64,
    /// The space for records on its drives.
    pub disk_bytes: u64,
    /// The tenant's memory quota.
    pub quota_bytes: Option<u64>,
    /// The tenant's disk quota.
    pub disk_quota_bytes: Option<u64>,
    /// The tenant's maximum age.
    pub max_age_seconds: Option<f64>,
}
