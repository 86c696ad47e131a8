//! The ages that nodes report to each other, so that all copies of a key have the age of the oldest.

use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::time::Timestamp;
use parking_lot::MutexGuard;

use super::age::{AgeOrigin, CopyLifetime};
use super::block_store::{BlockStore, State};
use super::migration::MAX_LISTED_PER_LOCK;
use super::partition::Partition;
use super::reported_ages::MAX_ENTRY_COUNT;
use crate::arena::compute_footprint;

/// Blocks of one namespace that may have a copy with another age on any member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AgeReport {
    /// The namespace of all `blocks`.
    pub namespace: Namespace,
    /// Each key with its age at `measured_at`.
    pub blocks: Vec<(BlockKey, Duration)>,
    /// A time on this node's clock.
    pub measured_at: Timestamp,
}

impl AgeReport {
    /// Converts the ages to the later time `now`.
    pub(crate) fn advance_time(&mut self, now: Timestamp) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.measured_at, now));
        self.blocks.iter_mut().for_each(|(_, age)| *age = age.saturating_add(elapsed));
    }
}

impl BlockStore {
    /// Makes each block of `report` that is present, being written or about to move here at least as old as `report` says.
    /// The reported copies existed `delay` before `measured_at`. A block that was written after a copy expired keeps its age.
    pub fn raise_ages(&self, report: &AgeReport, delay: Duration) {
        let create_name = self.prepare_names(&report.namespace);
        let namespace_hash = self.context.compute_hash(&report.namespace);
        for (key, age) in &report.blocks {
            let (name, origin) = (create_name(key), AgeOrigin::new(*age, report.measured_at));
            let lifetime = CopyLifetime::from_report(origin, name.max_age, delay, report.measured_at);
            let mut state = self.state.lock();
            state.inherit_age(&name, lifetime);
            state.reported_ages.record_origin((name.id, namespace_hash), lifetime, report.measured_at);
        }
    }

    /// Whether this node may have dropped a report that applies to a block of `namespace` which moves here at `now`.
    pub fn has_dropped_age_report(&self, namespace: &Namespace, now: Timestamp) -> bool {
        let namespace_hash = self.context.compute_hash(namespace);
        self.state.lock().reported_ages.has_dropped_report(namespace_hash, now)
    }

    /// Keeps the ages of the offered blocks in `report`. Returns `false`, and keeps none, if the offer must wait because
    /// this node has [`MAX_ENTRY_COUNT`] ages of its own plus two for each block that it can hold.
    pub fn retain_offered_ages(&self, report: &AgeReport) -> bool {
        let max_entry_count =
            MAX_ENTRY_COUNT + 2 * self.context.arena.capacity_bytes() / compute_footprint(1);
        if self.state.lock().reported_ages.own.len() >= max_entry_count {
            return false;
        }
        let create_name = self.prepare_names(&report.namespace);
        for (key, age) in &report.blocks {
            let (id, origin) = (create_name(key).id, AgeOrigin::new(*age, report.measured_at));
            self.state.lock().reported_ages.record_offer(id, origin, report.measured_at);
        }
        true
    }

    /// Makes a block of [`Self::retain_offered_ages`] at least `age` old at `time`, before its reservation.
    pub fn raise_offered_age(&self, namespace: &Namespace, key: &BlockKey, age: Duration, time: Timestamp) {
        let id = self.create_name(namespace, key).id;
        self.state.lock().reported_ages.own.raise_age(id, CopyLifetime::new(AgeOrigin::new(age, time), time));
    }

    /// Returns, for each copy in `query`, the higher age that it inherits from a recent report, if there is one.
    pub fn find_reported_ages(&self, query: &AgeReport) -> Vec<Option<Duration>> {
        let create_name = self.prepare_names(&query.namespace);
        let ages = query.blocks.iter().map(|(key, age)| {
            let (id, origin) = (create_name(key).id, AgeOrigin::new(*age, query.measured_at));
            let inherited_origin = self.state.lock().reported_ages.find_inherited_origin(id, origin);
            (inherited_origin < origin).then(|| inherited_origin.compute_age(query.measured_at))
        });
        ages.collect()
    }

    /// Returns and retains the ages of all blocks of `partition`, including the expired ones.
    pub(super) fn list_ages(&self, partition: &Partition, now: Timestamp) -> AgeReport {
        let (mut blocks, mut cursor) = (Vec::new(), None);
        loop {
            let (mut state, previous_count) = (self.state.lock(), blocks.len());
            let State { index, reported_ages, .. } = &mut *state;
            for (origin, id) in index.list_by_age(partition.id, cursor).take(MAX_LISTED_PER_LOCK) {
                blocks.extend(index.get(id).map(|block| (block.key, origin.compute_age(now))));
                reported_ages.own.record_origin(id, CopyLifetime::new(origin, now), now, ());
                cursor = Some((origin, id));
            }
            MutexGuard::unlock_fair(state);
            if blocks.len() < previous_count + MAX_LISTED_PER_LOCK {
                return AgeReport { namespace: partition.namespace.clone(), blocks, measured_at: now };
            }
        }
    }
}
