//! Decides whether a block from another node may have missed a purge that this node has applied.

use std::collections::VecDeque;

use kvfence_core::identity::Namespace;
use kvfence_core::membership::{PurgePosition, PurgeScope};

/// Twice the length of the cluster's purge log, which no member can lag behind.
const MAX_PURGE_COUNT: usize = 64;

/// The most recent purges that this node applied.
pub(super) struct PurgeHistory {
    /// The position before the first entry.
    base: PurgePosition,
    entries: VecDeque<(PurgePosition, PurgeScope)>,
}

impl PurgeHistory {
    pub(super) fn new(base: PurgePosition) -> Self {
        Self { base, entries: VecDeque::new() }
    }

    pub(super) fn append_purge(&mut self, position: PurgePosition, scope: PurgeScope) {
        self.entries.push_back((position, scope));
        if self.entries.len() > MAX_PURGE_COUNT
            && let Some((oldest, _)) = self.entries.pop_front()
        {
            self.base = oldest;
        }
    }

    pub(super) fn get_last_position(&self) -> PurgePosition {
        self.entries.back().map_or(self.base, |(position, _)| *position)
    }

    /// Returns whether a purge after `position` covers `namespace`, or `None` if `position` is unknown. A
    /// higher sequence number proves nothing, because it may come from before a restore of the membership store.
    pub(super) fn is_purged_after(&self, position: PurgePosition, namespace: &Namespace) -> Option<bool> {
        let positions = [self.base].into_iter().chain(self.entries.iter().map(|(position, _)| *position));
        let applied_count = positions.into_iter().position(|known| known == position)?;
        Some(self.entries.range(applied_count..).any(|(_, PurgeScope { tenant, model_version })| {
            *tenant == namespace.tenant
                && model_version.as_ref().is_none_or(|version| *version == namespace.model_version)
        }))
    }
}
