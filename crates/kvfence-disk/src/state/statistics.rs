//! The numbers that the tier reports.

use serde::Serialize;

/// The entries of one tenant, queued ones included and purged ones excluded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TenantUsage {
    /// The number of entries.
    pub block_count: u64,
    /// The size of their records.
    pub record_bytes: u64,
}

/// Totals since the state was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters {
    /// The bytes of new records that were written.
    pub written_bytes: u64,
    /// The bytes that reclamation copied.
    pub copied_bytes: u64,
    /// The bytes of the records that were read and verified.
    pub read_bytes: u64,
    /// The requests that joined another one's read.
    pub shared_reads: u64,
    /// The offers that were refused for any reason.
    pub refused_blocks: u64,
    /// The admitted blocks that left memory before their write began.
    pub dropped_blocks: u64,
    /// The records that were removed for space on a drive or in the index.
    pub evicted_blocks: u64,
    /// The records that were removed for their tenant's quota.
    pub quota_evictions: u64,
    /// The records that were removed for their age.
    pub expired_blocks: u64,
    /// The reads that failed or did not verify.
    pub read_errors: u64,
    /// The write jobs that failed.
    pub write_errors: u64,
}
