//! Tells the host which copies have left the tier and why, so that it can attribute later misses.

use std::sync::Arc;

use kvfence_core::eviction::BlockId;

use crate::block::AgeOrigin;

/// Why an entry ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndCause {
    /// A drive or the index was full.
    Capacity,
    /// The tenant was at its disk quota.
    Quota,
    /// The block reached its tenant's maximum age.
    MaxAge,
    /// A purge covered the block.
    Purge,
}

/// A copy that was only on a drive, and whose entry has ended.
#[derive(Clone, Debug)]
pub struct EndedCopy {
    /// The block.
    pub id: BlockId,
    /// Its tenant.
    pub tenant: Arc<str>,
    /// Why it ended.
    pub cause: EndCause,
    /// The origin of its age.
    pub age_origin: AgeOrigin,
    /// The size of its record.
    pub record_bytes: u64,
    /// The size of the tenant's records for [`EndCause::Quota`], and otherwise that of the drives.
    pub limit_bytes: u64,
    /// The entries of its partition, times the number of partitions.
    pub population: u64,
}
