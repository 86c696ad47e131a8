//! The recent age reports of this node and of others, for the blocks that move here afterwards.
//!
//! A report can reach the receiver of a move before the block does, and the sender after the block was offered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;

use super::age::{AgeOrigin, CopyLifetime};
use super::age_sketch::{AgeSketch, RETENTION_TIME};

/// Limits the memory to about 40 MiB. Beyond it, the oldest entry moves to the sketch.
const MAX_ENTRY_COUNT: usize = 1 << 19;

#[derive(Default)]
pub(super) struct ReportedAges {
    /// By the block and the time of the report.
    origins: BTreeMap<(BlockId, Timestamp), CopyLifetime>,
    /// The keys of `origins` in the order of their insertion, each with the hash of its namespace.
    order: VecDeque<(BlockId, Timestamp, u64)>,
    /// The entries that exceeded [`MAX_ENTRY_COUNT`]. Each applies to all writes before its report.
    pub(super) sketch: AgeSketch,
}

impl ReportedAges {
    pub(super) fn record_origin(
        &mut self,
        (id, namespace_hash): (BlockId, u64),
        mut lifetime: CopyLifetime,
        reported_at: Timestamp,
    ) {
        lifetime.end = lifetime.end.min(AgeOrigin::new(Duration::ZERO, reported_at));
        if let Some(known) = self.origins.get_mut(&(id, reported_at)) {
            known.origin = known.origin.min(lifetime.origin);
            known.end = known.end.max(lifetime.end);
            return;
        }
        if self.order.len() == MAX_ENTRY_COUNT
            && let Some(&(id, reported_at, namespace_hash)) = self.order.front()
            && let Some(origin) = self.remove_oldest()
        {
            self.sketch.record_origin((id, namespace_hash), origin, reported_at);
        }
        self.origins.insert((id, reported_at), lifetime);
        self.order.push_back((id, reported_at, namespace_hash));
    }

    /// Returns the origin that a copy with `origin` inherits. A report from before its write does not apply to it.
    pub(super) fn find_inherited_origin(
        &self,
        (id, namespace_hash): (BlockId, u64),
        origin: AgeOrigin,
    ) -> AgeOrigin {
        let entries = self.origins.range((id, Timestamp::ZERO)..).take_while(|(key, _)| key.0 == id);
        entries
            .filter(|(_, lifetime)| lifetime.applies_to(origin))
            .map(|(_, lifetime)| lifetime.origin)
            .chain(self.sketch.find_origin((id, namespace_hash), origin))
            .fold(origin, Ord::min)
    }

    /// Removes one entry whose retention time has passed. Returns `None` if there is none.
    pub(super) fn remove_expired(&mut self, now: Timestamp) -> Option<AgeOrigin> {
        self.order.front().filter(|key| key.1 + RETENTION_TIME <= now)?;
        self.remove_oldest()
    }

    fn remove_oldest(&mut self) -> Option<AgeOrigin> {
        let (id, reported_at, _) = self.order.pop_front()?;
        self.origins.remove(&(id, reported_at)).map(|lifetime| lifetime.origin)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const NAMESPACE_HASH: u64 = 1;
    const REPORTED_AT: Timestamp = Timestamp::from_origin(Duration::from_secs(5));

    fn create_origin(age_seconds: u64) -> AgeOrigin {
        AgeOrigin::new(Duration::from_secs(age_seconds), REPORTED_AT)
    }

    fn generate_reports() -> impl Iterator<Item = (BlockId, AgeOrigin)> {
        let mut generator = StdRng::seed_from_u64(1);
        std::iter::repeat_with(move || (generator.random(), create_origin(generator.random_range(2..1000))))
    }

    /// The first `overflow_count` reports are in the sketch.
    fn create_overflowed_ages(overflow_count: usize) -> ReportedAges {
        let mut ages = ReportedAges::default();
        for (id, origin) in generate_reports().take(MAX_ENTRY_COUNT + overflow_count) {
            ages.record_origin(
                (id, NAMESPACE_HASH),
                CopyLifetime { origin, end: create_origin(0) },
                REPORTED_AT,
            );
        }
        ages
    }

    #[test]
    fn entries_are_limited_in_count_and_time() {
        let mut ages = create_overflowed_ages(1);
        assert_eq!(ages.origins.len(), MAX_ENTRY_COUNT);
        assert_eq!(ages.remove_expired(REPORTED_AT + RETENTION_TIME / 2), None);
        assert!(ages.sketch.take_if_expired(REPORTED_AT + RETENTION_TIME / 2).is_none());
        while ages.remove_expired(REPORTED_AT + RETENTION_TIME).is_some() {}
        assert!(ages.origins.is_empty());
        assert!(ages.sketch.take_if_expired(REPORTED_AT + RETENTION_TIME).is_some());
    }

    #[test]
    fn overflow_makes_no_block_younger_and_few_blocks_older() {
        let ages = create_overflowed_ages(MAX_ENTRY_COUNT);
        let (own_origin, mut older_count) = (create_origin(1), 0);
        let later_origin = AgeOrigin::new(Duration::ZERO, REPORTED_AT + Duration::from_secs(1));
        for (id, reported_origin) in generate_reports().take(MAX_ENTRY_COUNT) {
            let origin = ages.find_inherited_origin((id, NAMESPACE_HASH), own_origin);
            assert!(origin <= reported_origin, "block {id} lacks the reported age");
            older_count += usize::from(origin < reported_origin);
            assert_eq!(ages.sketch.find_origin((id, NAMESPACE_HASH + 1), own_origin), None);
            assert_eq!(ages.sketch.find_origin((id, NAMESPACE_HASH), later_origin), None);
        }
        assert!(older_count < MAX_ENTRY_COUNT / 16, "{older_count} blocks have the age of another key");
    }

    /// A known issue: the sketch cannot distinguish keys whose cells collide.
    #[test]
    #[should_panic(expected = "young blocks have the age of another key")]
    fn overflow_does_not_change_the_age_of_unreported_blocks() {
        let (ages, own_origin) = (create_overflowed_ages(MAX_ENTRY_COUNT / 4), create_origin(1));
        let older_count = generate_reports()
            .skip(2 * MAX_ENTRY_COUNT)
            .take(10_000)
            .filter(|&(id, _)| ages.find_inherited_origin((id, NAMESPACE_HASH), own_origin) != own_origin)
            .count();
        assert_eq!(older_count, 0, "young blocks have the age of another key");
    }
}
