//! When each model version was last used, and how long it usually stays idle. Times are in inserted bytes.

use std::collections::BTreeMap;

use super::VersionId;

/// One eviction compares at most this many versions of a tenant.
const MAX_COMPARED_COUNT: usize = 16;
/// The most versions without a resident block whose activity is kept.
const MAX_RELEASED_COUNT: usize = 4096;
/// A version is abandoned once it has been idle for this multiple of its longest recent idle time.
const IDLE_TIME_FACTOR: u64 = 4;
/// The longest idle time decays to zero within this multiple of itself.
const DECAY_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Debug, Default)]
struct Activity {
    /// The time of the last use or insertion.
    last_used_at: Option<u64>,
    /// The longest recent time between two uses.
    max_idle_time: u64,
}

impl Activity {
    /// A moved block can have a use before `last_used_at`, which gives zero.
    fn compute_idle_time(&self, now: u64) -> u64 {
        self.last_used_at.map_or(0, |time| (now.wrapping_sub(time) as i64).max(0) as u64)
    }
}

/// Gives each version an index, which is reused after the version's last block.
#[derive(Debug, Default)]
pub(super) struct Versions {
    indexes: BTreeMap<VersionId, usize>,
    /// By index.
    records: Vec<(VersionId, Activity)>,
    free_indexes: Vec<usize>,
    /// A version that was wrongly evicted as abandoned learns its idle time from this, when it returns.
    released: BTreeMap<VersionId, Activity>,
}

impl Versions {
    /// Returns the index of `id`, which it assigns if necessary.
    pub fn assign_index(&mut self, id: VersionId) -> usize {
        *self.indexes.entry(id).or_insert_with(|| {
            let index = self.free_indexes.pop().unwrap_or(self.records.len());
            self.records.resize(self.records.len().max(index + 1), Default::default());
            self.records[index] = (id, self.released.remove(&id).unwrap_or_default());
            index
        })
    }

    pub fn release_index(&mut self, index: usize) {
        let (id, activity) = self.records[index];
        if self.released.len() == MAX_RELEASED_COUNT {
            self.released.pop_first();
        }
        self.released.insert(id, activity);
        self.indexes.remove(&id);
        self.free_indexes.push(index);
    }

    pub fn record_use(&mut self, index: usize, now: u64) {
        let activity = &mut self.records[index].1;
        let idle_time = activity.compute_idle_time(now);
        let max_idle_time = activity.max_idle_time.saturating_sub(idle_time / DECAY_DIVISOR).max(idle_time);
        *activity = Activity { last_used_at: Some(now), max_idle_time };
    }

    /// Returns the idle time and the index of the least recently used abandoned version of the tenant of `index`.
    pub fn find_least_recent(&self, index: usize, now: u64) -> Option<(u64, usize)> {
        let tenant = self.records[index].0.tenant;
        let range = VersionId { tenant, model_version: 0 }..=VersionId { tenant, model_version: u64::MAX };
        let abandoned = self.indexes.range(range).take(MAX_COMPARED_COUNT).filter_map(|(_, &index)| {
            let activity = &self.records[index].1;
            let idle_time = activity.compute_idle_time(now);
            (idle_time / IDLE_TIME_FACTOR > activity.max_idle_time).then_some((idle_time, index))
        });
        abandoned.max()
    }
}
