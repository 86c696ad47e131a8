//! When each model version that has resident blocks was last used.

use std::collections::BTreeMap;

use super::VersionId;

/// One eviction compares at most this many versions of a tenant.
const MAX_COMPARED_COUNT: usize = 16;

/// Gives each version an index, which is reused after the version's last block.
#[derive(Debug, Default)]
pub(super) struct Versions {
    indexes: BTreeMap<VersionId, usize>,
    /// The id and the time of the last use or insertion, by index.
    records: Vec<(VersionId, u64)>,
    free_indexes: Vec<usize>,
}

impl Versions {
    /// Returns the index of `id`, which it assigns if necessary.
    pub fn assign_index(&mut self, id: VersionId) -> usize {
        *self.indexes.entry(id).or_insert_with(|| {
            let index = self.free_indexes.pop().unwrap_or(self.records.len());
            self.records.resize(self.records.len().max(index + 1), Default::default());
            self.records[index].0 = id;
            index
        })
    }

    pub fn release_index(&mut self, index: usize) {
        self.indexes.remove(&self.records[index].0);
        self.free_indexes.push(index);
    }

    pub fn record_use(&mut self, index: usize, now: u64) {
        self.records[index].1 = now;
    }

    /// Returns the idle time and the index of the least recently used version of the tenant of `index`.
    pub fn find_least_recent(&self, index: usize, now: u64) -> Option<(u64, usize)> {
        let tenant = self.records[index].0.tenant;
        let range = VersionId { tenant, model_version: 0 }..=VersionId { tenant, model_version: u64::MAX };
        let indexes = self.indexes.range(range).take(MAX_COMPARED_COUNT);
        indexes.map(|(_, &index)| (now.wrapping_sub(self.records[index].1), index)).max()
    }
}
