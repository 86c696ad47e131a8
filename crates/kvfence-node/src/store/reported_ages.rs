//! The recent age reports, for the blocks that move afterwards.
//!
//! A report can reach the receiver of a move before the block does, and the sender after the block was offered.
//! No node has the memory for the reports of a whole cluster. Each therefore keeps all of its own, and one that has
//! dropped a received report asks the other members before it takes a block of that namespace.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;

use super::age::{AgeOrigin, CopyLifetime};
use super::age_table::AgeTable;

/// By this time after a report, a reachable sender has it too, and its earlier offers have ended.
const RETENTION_TIME: Duration = Duration::from_secs(120);
/// Limits the received reports to about 40 MiB. Beyond it, the oldest is dropped.
pub(super) const MAX_ENTRY_COUNT: usize = 1 << 19;
/// Namespaces that share a bucket only cause unnecessary queries.
const NAMESPACE_BUCKET_COUNT: u64 = 1 << 12;

#[derive(Default)]
pub(super) struct ReportedAges {
    /// The reports of other nodes, each with the bucket of its namespace.
    received: AgeTable<u64>,
    /// The time of the last dropped report, by the bucket of its namespace.
    drop_times: BTreeMap<u64, Timestamp>,
    /// This node's reports and the offers that it got. None is dropped within the retention time.
    pub(super) own: AgeTable<()>,
}

impl ReportedAges {
    /// Records another node's report.
    pub(super) fn record_origin(
        &mut self,
        (id, namespace_hash): (BlockId, u64),
        lifetime: CopyLifetime,
        reported_at: Timestamp,
    ) {
        // An open offer keeps the report even if it is dropped before the block's reservation.
        self.own.raise_age(id, lifetime);
        self.received.record_origin(id, lifetime, reported_at, namespace_hash % NAMESPACE_BUCKET_COUNT);
        if self.received.len() > MAX_ENTRY_COUNT
            && let Some((reported_at, bucket)) = self.received.remove_oldest_if(|_| true)
        {
            let drop_time = self.drop_times.entry(bucket).or_default();
            *drop_time = reported_at.max(*drop_time);
        }
    }

    /// Records an offered copy with the origin that it inherits, because a received report may be dropped before its
    /// reservation.
    pub(super) fn record_offer(&mut self, id: BlockId, origin: AgeOrigin, offered_at: Timestamp) {
        let lifetime = CopyLifetime::new(self.received.find_inherited_origin(id, origin), offered_at);
        self.own.record_origin(id, lifetime, offered_at, ());
    }

    /// Whether a report for the namespace may have been dropped that would still be retained at `now`.
    pub(super) fn has_dropped_report(&self, namespace_hash: u64, now: Timestamp) -> bool {
        let drop_time = self.drop_times.get(&(namespace_hash % NAMESPACE_BUCKET_COUNT));
        drop_time.is_some_and(|&time| now < time + RETENTION_TIME)
    }

    /// See [`AgeTable::find_inherited_origin`].
    pub(super) fn find_inherited_origin(&self, id: BlockId, origin: AgeOrigin) -> AgeOrigin {
        self.received.find_inherited_origin(id, origin).min(self.own.find_inherited_origin(id, origin))
    }

    /// Removes one entry whose retention time has passed. Returns `false` if there is none.
    pub(super) fn remove_expired(&mut self, now: Timestamp) -> bool {
        let is_expired = |reported_at| reported_at + RETENTION_TIME <= now;
        self.received.remove_oldest_if(is_expired).is_some()
            || self.own.remove_oldest_if(is_expired).is_some()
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

    /// The first `overflow_count` reports are dropped.
    fn create_overflowed_ages(overflow_count: usize) -> ReportedAges {
        let mut ages = ReportedAges::default();
        for (id, origin) in generate_reports().take(MAX_ENTRY_COUNT + overflow_count) {
            ages.record_origin((id, NAMESPACE_HASH), CopyLifetime::new(origin, REPORTED_AT), REPORTED_AT);
        }
        ages
    }

    #[test]
    fn entries_are_limited_in_count_and_time() {
        let mut ages = create_overflowed_ages(1);
        for seconds in 0..=5 {
            ages.own.record_origin(
                1,
                CopyLifetime::new(create_origin(9), REPORTED_AT),
                Timestamp::from_origin(Duration::from_secs(seconds)),
                (),
            );
        }
        assert_eq!((ages.received.len(), ages.own.len()), (MAX_ENTRY_COUNT, 1));
        assert!(!ages.remove_expired(REPORTED_AT + RETENTION_TIME / 2));
        assert!(ages.has_dropped_report(NAMESPACE_HASH, REPORTED_AT + RETENTION_TIME / 2));
        assert!(!ages.has_dropped_report(NAMESPACE_HASH + 1, REPORTED_AT));
        while ages.remove_expired(REPORTED_AT + RETENTION_TIME) {}
        assert_eq!((ages.received.len(), ages.own.len()), (0, 0));
        assert!(!ages.has_dropped_report(NAMESPACE_HASH, REPORTED_AT + RETENTION_TIME));
    }

    #[test]
    fn overflow_drops_no_report_for_an_offered_block() {
        let (mut ages, offered_origin) = (ReportedAges::default(), create_origin(1));
        ages.record_origin(
            (1, NAMESPACE_HASH),
            CopyLifetime::new(create_origin(9), REPORTED_AT),
            REPORTED_AT,
        );
        (0..2).for_each(|id| ages.record_offer(id, offered_origin, REPORTED_AT));
        for (id, origin) in
            [(0, create_origin(9))].into_iter().chain(generate_reports().take(MAX_ENTRY_COUNT))
        {
            ages.record_origin((id, NAMESPACE_HASH), CopyLifetime::new(origin, REPORTED_AT), REPORTED_AT);
        }
        for id in 0..2 {
            assert_eq!(ages.received.find_inherited_origin(id, offered_origin), offered_origin);
            assert_eq!(ages.find_inherited_origin(id, offered_origin), create_origin(9), "id: {id}");
        }
    }

    #[test]
    fn overflow_does_not_change_the_age_of_unreported_blocks() {
        let (ages, own_origin) = (create_overflowed_ages(MAX_ENTRY_COUNT / 4), create_origin(1));
        let older_count = generate_reports()
            .skip(2 * MAX_ENTRY_COUNT)
            .take(10_000)
            .filter(|&(id, _)| ages.find_inherited_origin(id, own_origin) != own_origin)
            .count();
        assert_eq!(older_count, 0, "young blocks have the age of another key");
    }
}
