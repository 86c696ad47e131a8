//! When each model version was last used, and how long it usually stays idle. Times are in inserted bytes.
//! A burst of writes inflates those, so a version is abandoned only if the monotonic clock confirms it.
//!
//! No history tells a replaced version from one that will return, so a change of this rule only moves a loss from one
//! case to the other (`journal/version-ambiguity.md`). The reuse model corrects a wrong choice.

use std::collections::BTreeMap;
use std::time::Duration;

use super::VersionId;
use crate::time::Timestamp;

/// One eviction compares at most this many versions of a tenant.
const MAX_COMPARED_COUNT: usize = 16;
/// The most versions without a resident block whose activity is kept.
const MAX_RELEASED_COUNT: usize = 4096;
/// A version is abandoned once it has been idle for this multiple of its longest recent idle time.
const IDLE_TIME_FACTOR: u64 = 4;
/// The longest idle time decays to zero within this multiple of itself.
const DECAY_DIVISOR: u64 = 16;
/// A period without a use of any version of a tenant adds at most this to their idle durations.
const MAX_TENANT_IDLE_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
struct Activity {
    /// The time of the last use or insertion.
    last_used_at: Option<u64>,
    /// The longest recent time between two uses, with a use of another version of the tenant between them.
    max_idle_time: u64,
    /// Like `last_used_at`, on the monotonic clock.
    last_use_timestamp: Option<Timestamp>,
    /// Like `max_idle_time`, on the monotonic clock.
    max_idle_duration: Duration,
}

impl Activity {
    fn compute_idle_duration(&self, now: Timestamp) -> Duration {
        self.last_use_timestamp.map_or(Duration::ZERO, |timestamp| now.duration_since(timestamp))
    }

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
    /// The latest reading of the monotonic clock.
    timestamp: Timestamp,
}

impl Versions {
    pub fn advance_timestamp(&mut self, now: Timestamp) {
        self.timestamp = self.timestamp.max(now);
    }

    /// Returns the index of `id`, which it assigns if necessary.
    pub fn assign_index(&mut self, id: VersionId) -> usize {
        if !self.indexes.contains_key(&id) && !self.released.contains_key(&id) {
            // A new version may replace the last used one, whose earlier idle times then predict nothing.
            let indexes = self.list_indexes(id.tenant);
            if let Some(index) = indexes.max_by_key(|&index| self.records[index].1.last_used_at) {
                self.records[index].1.max_idle_time = 0;
                self.records[index].1.max_idle_duration = Duration::ZERO;
            }
        }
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
        self.record_use_time(index, now);
        self.record_use_timestamp(index);
    }

    fn record_use_timestamp(&mut self, index: usize) {
        if self.records[index].1.compute_idle_duration(self.timestamp) > MAX_TENANT_IDLE_DURATION {
            self.limit_tenant_idle_duration(self.records[index].0.tenant);
        }
        let (id, activity) = self.records[index];
        if activity.last_use_timestamp == Some(self.timestamp) {
            return;
        }
        let idle_duration = activity.compute_idle_duration(self.timestamp);
        let mut max_idle_duration =
            activity.max_idle_duration.saturating_sub(idle_duration / DECAY_DIVISOR as u32);
        let was_used_meanwhile =
            |other: usize| self.records[other].1.last_use_timestamp > activity.last_use_timestamp;
        if idle_duration > max_idle_duration && self.list_indexes(id.tenant).any(was_used_meanwhile) {
            max_idle_duration = idle_duration;
        }
        self.records[index].1 =
            Activity { last_use_timestamp: Some(self.timestamp), max_idle_duration, ..activity };
    }

    fn limit_tenant_idle_duration(&mut self, tenant: u64) {
        let indexes = Vec::from_iter(self.list_indexes(tenant));
        let timestamps = indexes.iter().filter_map(|&index| self.records[index].1.last_use_timestamp);
        let idle_duration = self.timestamp.duration_since(timestamps.max().unwrap_or(self.timestamp));
        for index in indexes {
            if let Some(timestamp) = &mut self.records[index].1.last_use_timestamp {
                *timestamp += idle_duration.saturating_sub(MAX_TENANT_IDLE_DURATION);
            }
        }
    }

    /// Like [`Self::record_use`], for a use without a timestamp, such as that of a moved block.
    pub fn record_use_time(&mut self, index: usize, now: u64) {
        let (id, activity) = self.records[index];
        let idle_time = activity.compute_idle_time(now);
        let mut max_idle_time = activity.max_idle_time.saturating_sub(idle_time / DECAY_DIVISOR);
        // While the whole tenant is idle, no version of it displaces another.
        let was_used_meanwhile = |other: usize| self.records[other].1.last_used_at > activity.last_used_at;
        if idle_time > max_idle_time && self.list_indexes(id.tenant).any(was_used_meanwhile) {
            max_idle_time = idle_time;
        }
        self.records[index].1 = Activity { last_used_at: Some(now), max_idle_time, ..activity };
    }

    /// Returns the idle time and the index of the least recently used abandoned version of the tenant of `index`.
    pub fn find_least_recent(&self, index: usize, now: u64) -> Option<(u64, usize)> {
        let abandoned = self.list_indexes(self.records[index].0.tenant).filter_map(|index| {
            let activity = &self.records[index].1;
            let idle_time = activity.compute_idle_time(now);
            let is_abandoned = idle_time / IDLE_TIME_FACTOR > activity.max_idle_time
                && activity.compute_idle_duration(self.timestamp) / IDLE_TIME_FACTOR as u32
                    >= activity.max_idle_duration;
            is_abandoned.then_some((idle_time, index))
        });
        abandoned.max()
    }

    fn list_indexes(&self, tenant: u64) -> impl Iterator<Item = usize> {
        let range = VersionId { tenant, model_version: 0 }..=VersionId { tenant, model_version: u64::MAX };
        self.indexes.range(range).take(MAX_COMPARED_COUNT).map(|(_, &index)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies `uses` of the form (model version, inserted bytes, seconds), and returns the abandoned version.
    fn find_abandoned_version(uses: &[(u64, u64, u64)]) -> Option<u64> {
        let mut versions = Versions::default();
        for &(model_version, now, seconds) in uses {
            versions.advance_timestamp(Timestamp::ZERO + Duration::from_secs(seconds));
            let index = versions.assign_index(VersionId { tenant: 1, model_version });
            versions.record_use(index, now);
        }
        let (_, index) = versions.find_least_recent(0, uses.last()?.1)?;
        Some(versions.records[index].0.model_version)
    }

    #[test]
    fn burst_of_writes_abandons_a_version_only_after_four_of_its_idle_durations() {
        for (seconds, expected) in [(10, None), (25, None), (26, Some(2))] {
            let uses = [(1, 0, 0), (2, 1, 1), (1, 10, 5), (2, 11, 6), (1, 10_000, seconds)];
            assert_eq!(find_abandoned_version(&uses), expected, "at {seconds} s");
        }
    }

    #[test]
    fn replaced_version_is_abandoned_despite_two_earlier_idle_periods() {
        let uses = [(1, 0, 0), (1, 1, 8), (1, 2, 16), (1, 3, 17), (1, 4, 18), (2, 5, 19), (2, 10_000, 23)];
        assert_eq!(find_abandoned_version(&uses), Some(1));
    }

    #[test]
    fn idle_day_of_the_whole_tenant_protects_a_version_only_for_minutes() {
        let uses = [(1, 0, 0), (2, 1, 1), (1, 10, 86_400), (2, 11, 86_401), (1, 10_000, 86_460)];
        let later_uses = [86_520, 86_580, 86_640, 86_700].map(|seconds| (1, 10_000, seconds));
        assert_eq!(find_abandoned_version(&uses), None);
        assert_eq!(find_abandoned_version(&[&uses[..], &later_uses].concat()), Some(2));
    }

    #[test]
    fn idle_time_of_the_whole_tenant_does_not_protect_a_version() {
        let mut versions = Versions::default();
        let [replaced, successor] =
            [1, 2].map(|model_version| versions.assign_index(VersionId { tenant: 1, model_version }));
        for (index, now) in [(successor, 0), (replaced, 1), (replaced, 1000), (successor, 1500)] {
            versions.record_use(index, now);
        }
        assert_eq!(versions.find_least_recent(successor, 1500), Some((500, replaced)));
    }

    #[test]
    fn new_version_discards_the_idle_history_only_of_the_last_used_one() {
        let mut versions = Versions::default();
        let mut use_version = |model_version, now| {
            let index = versions.assign_index(VersionId { tenant: 1, model_version });
            versions.record_use(index, now);
            index
        };
        let uses = [(1, 0), (2, 1), (1, 900), (2, 1000), (3, 1001), (3, 1500)];
        let [_, replaced, .., successor] = uses.map(|(model_version, now)| use_version(model_version, now));
        assert_eq!(versions.find_least_recent(successor, 1500), Some((500, replaced)));
    }
}
