//! A partition has the blocks that one namespace reserved between two purges. A purge sets its flag.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use kvfence_core::eviction::{BlockId, VersionId};
use kvfence_core::identity::Namespace;

use super::age::AgeOrigin;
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
    /// The payload sent to clients. All partitions of a tenant share it.
    pub(super) tenant_sent_bytes: Arc<AtomicU64>,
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
    /// The committed blocks, oldest first. An inherited age makes that differ from the order of commits.
    pub(super) by_age: BTreeSet<(AgeOrigin, BlockId)>,
    pub(super) reservation_count: usize,
}

impl PartitionBlocks {
    pub(super) fn new(
        id: PartitionId,
        namespace: Namespace,
        version: VersionId,
        tenant_sent_bytes: Arc<AtomicU64>,
    ) -> Self {
        let footprint = compute_footprint(namespace.block_bytes);
        let partition = Arc::new(Partition {
            id,
            namespace,
            version,
            footprint,
            tenant_sent_bytes,
            is_purged: false.into(),
        });
        Self { partition, by_age: BTreeSet::new(), reservation_count: 0 }
    }
}
