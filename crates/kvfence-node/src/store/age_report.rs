//! The ages that nodes report to each other, so that all copies of a key have the age of the oldest.

use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::time::Timestamp;
use parking_lot::MutexGuard;

use super::age::{AgeOrigin, CopyLifetime};
use super::block_store::BlockStore;
use super::migration::MAX_LISTED_PER_LOCK;
use super::partition::Partition;

/// Two maintenance intervals. A put that replaces an expired copy starts at most this long before that copy's report,
/// unless the node stalls.
const MAX_REPORT_LAG: Duration = Duration::from_millis(500);

/// Blocks of one namespace that may have a copy with another age on any member.
#[derive(Debug, PartialEq, Eq)]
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

    /// Records this node's `report` for the duplicates that move here later. It skips open puts: a client's put started
    /// after the reported copy had expired, and a move has inherited that copy's age at its reservation.
    pub(super) fn record_own_ages(&self, report: &AgeReport) {
        let create_name = self.prepare_names(&report.namespace);
        let namespace_hash = self.context.compute_hash(&report.namespace);
        for (key, age) in &report.blocks {
            let (name, origin) = (create_name(key), AgeOrigin::new(*age, report.measured_at));
            let lifetime =
                CopyLifetime::from_report(origin, name.max_age, Duration::ZERO, report.measured_at);
            let mut state = self.state.lock();
            state.reported_ages.record_origin((name.id, namespace_hash), lifetime, report.measured_at);
        }
    }

    /// Returns `blocks`, a part of this node's report from `measured_at`, without the keys that have started a new age
    /// on this node since. The receiver of a late report could apply the old age to the new block.
    pub(crate) fn omit_rewritten_blocks(
        &self,
        namespace: &Namespace,
        blocks: &[(BlockKey, Duration)],
        measured_at: Timestamp,
        now: Timestamp,
    ) -> Vec<(BlockKey, Duration)> {
        let create_name = self.prepare_names(namespace);
        let is_rewritten = |key, reported_age: Duration| {
            let (name, origin) =
                (create_name(key), AgeOrigin::new(reported_age.min(MAX_REPORT_LAG), measured_at));
            self.state.lock().find_block(&name, now).is_some_and(|block| block.age_origin.load() > origin)
        };
        blocks.iter().filter(|(key, age)| !is_rewritten(key, *age)).copied().collect()
    }

    /// Returns the ages of all blocks of `partition`, including the expired ones.
    pub(super) fn list_ages(&self, partition: &Partition, now: Timestamp) -> AgeReport {
        let (mut blocks, mut cursor) = (Vec::new(), None);
        loop {
            let (state, previous_count) = (self.state.lock(), blocks.len());
            for (origin, id) in state.index.list_by_age(partition.id, cursor).take(MAX_LISTED_PER_LOCK) {
                blocks.extend(state.index.get(id).map(|block| (block.key, origin.compute_age(now))));
                cursor = Some((origin, id));
            }
            MutexGuard::unlock_fair(state);
            if blocks.len() < previous_count + MAX_LISTED_PER_LOCK {
                return AgeReport { namespace: partition.namespace.clone(), blocks, measured_at: now };
            }
        }
    }
}
