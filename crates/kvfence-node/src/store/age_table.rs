//! Reported ages, by the block and the time of the report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;

use super::age::{AgeOrigin, CopyLifetime};

/// Each entry also has a value of type `T`.
#[derive(Default)]
pub(super) struct AgeTable<T> {
    entries: BTreeMap<(BlockId, Timestamp), (CopyLifetime, T)>,
    order: BTreeSet<(Timestamp, BlockId)>,
}

impl<T> AgeTable<T> {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    fn list_reports(&self, id: BlockId) -> impl Iterator<Item = CopyLifetime> {
        let entries = self.entries.range((id, Timestamp::ZERO)..).take_while(move |(key, _)| key.0 == id);
        entries.map(|(_, value)| value.0)
    }

    /// Adds a report, and removes the block's reports that it makes redundant. It applies to no write after `reported_at`.
    pub(super) fn record_origin(
        &mut self,
        id: BlockId,
        mut lifetime: CopyLifetime,
        reported_at: Timestamp,
        value: T,
    ) {
        lifetime.end = lifetime.end.min(AgeOrigin::new(Duration::ZERO, reported_at));
        if let Some(&(known, _)) = self.entries.get(&(id, reported_at)) {
            lifetime =
                CopyLifetime { origin: lifetime.origin.min(known.origin), end: lifetime.end.max(known.end) };
        }
        let earlier_keys = (id, Timestamp::ZERO)..(id, reported_at);
        let is_redundant = |known: CopyLifetime| lifetime.origin <= known.origin && known.end <= lifetime.end;
        for ((_, time), _) in self.entries.extract_if(earlier_keys, |_, entry| is_redundant(entry.0)) {
            self.order.remove(&(time, id));
        }
        self.entries.insert((id, reported_at), (lifetime, value));
        self.order.insert((reported_at, id));
    }

    /// Makes each of the block's reports to which `lifetime` applies at least as old as that copy. It adds no entry.
    pub(super) fn raise_age(&mut self, id: BlockId, lifetime: CopyLifetime) {
        for (_, entry) in self.entries.range_mut((id, Timestamp::ZERO)..).take_while(|(key, _)| key.0 == id) {
            if lifetime.applies_to(entry.0.origin) {
                entry.0.origin = entry.0.origin.min(lifetime.origin);
            }
        }
    }

    /// Returns the origin that a copy with `origin` inherits. A report from before its write does not apply to it.
    pub(super) fn find_inherited_origin(&self, id: BlockId, origin: AgeOrigin) -> AgeOrigin {
        self.list_reports(id)
            .filter(|lifetime| lifetime.applies_to(origin))
            .map(|lifetime| lifetime.origin)
            .fold(origin, Ord::min)
    }

    /// Removes the earliest report if its time `is_selected`, and returns its time and value.
    pub(super) fn remove_oldest_if(
        &mut self,
        is_selected: impl Fn(Timestamp) -> bool,
    ) -> Option<(Timestamp, T)> {
        self.order.first().filter(|key| is_selected(key.0))?;
        let (reported_at, id) = self.order.pop_first()?;
        self.entries.remove(&(id, reported_at)).map(|(_, value)| (reported_at, value))
    }
}
