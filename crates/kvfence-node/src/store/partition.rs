//! A partition has the blocks that one namespace reserved between two purges. A purge sets its flag.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kvfence_core::eviction::{BlockId, VersionId};
use kvfence_core::identity::Namespace;

use crate::arena::compute_footprint;

/// Positive and unique within a store.
pub(super) type PartitionId = u64;

/// What the blocks and the claims of a partition refer to.
pub(super) struct Partition {
    pub(super) id: PartitionId,
    pub(super) namespace: Namespace,
    pub(super) version: VersionId,
    /// The arena bytes of each block.
    pub(super) footprint: usize,
    /// Changes only under the store's lock.
    is_purged: AtomicBool,
}

impl Partition {
    pub(super) fn is_purged(&self) -> bool {
        self.is_purged.load(Ordering::Relaxed)
    }

    pub(super) fn mark_purged(&self) {
        self.is_purged.store(true, Ordering::Relaxed);
    }
}

/// The index's record of a partition.
pub(super) struct PartitionBlocks {
    pub(super) partition: Arc<Partition>,
    pub(super) ids_by_commit: BTreeMap<u64, BlockId>,
    pub(super) reservation_count: usize,
    /// The commit ids from before the tenant had a quota, which its policy does not have yet.
    pub(super) commits_without_policy: Range<u64>,
}

impl PartitionBlocks {
    pub(super) fn new(id: PartitionId, namespace: Namespace, version: VersionId) -> Self {
        let footprint = compute_footprint(namespace.block_bytes);
        let partition = Arc::new(Partition { id, namespace, version, footprint, is_purged: false.into() });
        Self { partition, ids_by_commit: BTreeMap::new(), reservation_count: 0, commits_without_policy: 0..0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.ids_by_commit.is_empty() && self.reservation_count == 0
    }

    pub(super) fn pop_block_without_policy(&mut self) -> Option<BlockId> {
        let (&commit_id, &id) = self.ids_by_commit.range(self.commits_without_policy.clone()).next()?;
        self.commits_without_policy.start = commit_id + 1;
        Some(id)
    }
}
