//! Tells the host which copies have left the tier and why, so that it can attribute later misses.

use std::sync::Arc;

use kvfence_core::eviction::BlockId;

use super::disk_state::DiskState;
use crate::block::AgeOrigin;

/// The most ended copies that wait for the host. Further ones are not reported.
const MAX_WAITING_COUNT: usize = 16_384;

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

impl DiskState {
    /// Removes an entry for `cause`, unless it is purged.
    pub(super) fn end_entry(&mut self, slot: u32, cause: EndCause) {
        let (entry, partition) = (self.index.get(slot), self.index.get_partition(slot));
        if entry.is_evicted && self.ended_copies.len() < MAX_WAITING_COUNT {
            let tenant = &partition.namespace.tenant;
            self.ended_copies.push_back(EndedCopy {
                id: self.index.compute_block_id(slot),
                tenant: tenant.clone(),
                cause: if partition.is_purged { EndCause::Purge } else { cause },
                age_origin: entry.info.age_origin,
                record_bytes: self.index.count_record_bytes(slot),
                limit_bytes: match cause {
                    EndCause::Quota => self.index.get_usage(tenant).record_bytes,
                    _ => self.config.count_capacity_bytes(),
                },
                population: (partition.by_age.len() * self.index.partitions.len()) as u64,
            });
        }
        self.remove_entry(slot);
    }

    /// Returns the oldest copy that the host has not taken.
    pub fn pop_ended_copy(&mut self) -> Option<EndedCopy> {
        self.ended_copies.pop_front()
    }
}
