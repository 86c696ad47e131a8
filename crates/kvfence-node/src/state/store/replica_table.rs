//! Which of a node's copies are replicas, and which have one.

use std::collections::{BTreeMap, BTreeSet};

use kvfence_core::block_metadata::BlockMetadata;
use kvfence_core::eviction::BlockId;
use kvfence_core::popularity::PopularityRank;

/// The origin of a replica's reservation.
#[derive(Clone, Copy)]
pub(super) struct ReplicaSource {
    pub(super) metadata: BlockMetadata,
    /// The `Epoch::incarnation` of the first target.
    pub(super) sender: u64,
    /// The tenant's hash.
    pub(super) tenant: u64,
    /// The most memory of all replicas, and of the tenant's.
    pub(super) limit_bytes: usize,
    pub(super) tenant_limit_bytes: usize,
}

/// A copy for which this node has asked for a replica.
#[derive(Clone, Copy)]
pub(super) struct Original {
    /// The copy's popularity at the last request.
    pub(super) requested_rank: PopularityRank,
    /// The `Epoch::incarnation` of the member that has confirmed the replica.
    pub(super) holder: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) struct Replica {
    /// The popularity when it was last read from the block, which can only have risen since.
    pub(super) rank: PopularityRank,
    /// The tenant's hash.
    pub(super) tenant: u64,
    pub(super) footprint: usize,
}

/// Each entry is of a block in memory.
#[derive(Default)]
pub(super) struct ReplicaTable {
    pub(super) originals: BTreeMap<BlockId, Original>,
    replicas: BTreeMap<BlockId, Replica>,
    ranks: BTreeSet<(PopularityRank, BlockId)>,
    tenant_bytes: BTreeMap<u64, usize>,
    total_bytes: usize,
}

impl ReplicaTable {
    pub(super) fn is_replica(&self, id: BlockId) -> bool {
        self.replicas.contains_key(&id)
    }

    /// The memory of all replicas.
    pub(super) fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub(super) fn get_tenant_bytes(&self, tenant: u64) -> usize {
        self.tenant_bytes.get(&tenant).copied().unwrap_or(0)
    }

    pub(super) fn insert_replica(&mut self, id: BlockId, replica: Replica) {
        self.remove_replica(id);
        self.replicas.insert(id, replica);
        self.ranks.insert((replica.rank, id));
        *self.tenant_bytes.entry(replica.tenant).or_default() += replica.footprint;
        self.total_bytes += replica.footprint;
    }

    pub(super) fn remove_replica(&mut self, id: BlockId) {
        let Some(Replica { rank, tenant, footprint }) = self.replicas.remove(&id) else { return };
        self.ranks.remove(&(rank, id));
        match self.get_tenant_bytes(tenant) - footprint {
            0 => self.tenant_bytes.remove(&tenant),
            byte_count => self.tenant_bytes.insert(tenant, byte_count),
        };
        self.total_bytes -= footprint;
    }

    /// Returns the least popular replica. `get_rank` returns a block's current rank, so that no read has to update this table.
    pub(super) fn find_coldest(
        &mut self,
        get_rank: impl Fn(BlockId) -> PopularityRank,
    ) -> Option<(PopularityRank, BlockId)> {
        loop {
            let &(listed_rank, id) = self.ranks.first()?;
            let rank = get_rank(id);
            if rank == listed_rank {
                return Some((rank, id));
            }
            self.insert_replica(id, Replica { rank, ..self.replicas[&id] });
        }
    }
}
