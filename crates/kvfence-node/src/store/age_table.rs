//! Reported ages, by the block and the time of the report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;

use super::age::AgeOrigin;

/// Each entry also has a value of type `T`.
#[derive(Default)]
pub(super) struct AgeTable<T> {
    entries: BTreeMap<(BlockId, Timestamp), (AgeOrigin, T)>,
    order: BTreeSet<(Timestamp, BlockId)>,
}

impl<T> AgeTable<T> {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    fn list_reports(&self, id: BlockId) -> impl Iterator<Item = (Timestamp, AgeOrigin)> {
        let entries = self.entries.range((id, Timestamp::ZERO)..).take_while(move |(key, _)| key.0 == id);
        entries.map(|(key, value)| (key.1, value.0))
    }

    /// Adds a report, and removes the block's reports that it makes redundant.
    pub(super) fn record_origin(
        &mut self,
        id: BlockId,
        mut origin: AgeOrigin,
        reported_at: Timestamp,
        value: T,
    ) {
        if let Some(&(known_origin, _)) = self.entries.get(&(id, reported_at)) {
            origin = origin.min(known_origin);
        }
        let earlier_keys = (id, Timestamp::ZERO)..(id, reported_at);
        for ((_, time), _) in self.entries.extract_if(earlier_keys, |_, entry| origin <= entry.0) {
            self.order.remove(&(time, id));
        }
        self.entries.insert((id, reported_at), (origin, value));
        self.order.insert((reported_at, id));
    }

    /// Makes each of the block's reports at least as old as `origin` says. It adds no entry.
    pub(super) fn raise_age(&mut self, id: BlockId, origin: AgeOrigin) {
        for (_, entry) in self.entries.range_mut((id, Timestamp::ZERO)..).take_while(|(key, _)| key.0 == id) {
            entry.0 = entry.0.min(origin);
        }
    }

    /// Returns the origin that a copy with `origin` inherits. A report from before its write does not apply to it.
    pub(super) fn find_inherited_origin(&self, id: BlockId, origin: AgeOrigin) -> AgeOrigin {
        self.list_reports(id)
            .filter(|&(reported_at, _)| origin <= AgeOrigin::new(Duration::ZERO, reported_at))
            .map(|(_, reported_origin)| reported_origin)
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
