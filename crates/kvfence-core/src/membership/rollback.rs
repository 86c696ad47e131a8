//! Detects that the store has lost writes that this process has read.

use std::collections::VecDeque;

use crate::ring::Generation;

/// The number of generations that a process remembers.
const MAX_GENERATION_COUNT: usize = 16;

#[derive(Clone, Copy, Debug)]
struct HighestRevisions {
    generation: Generation,
    store: u64,
    /// That of the version key. A restore can raise the store's revision, but not that of a key.
    version: u64,
}

/// Clients order the rings of a generation by revision, so a generation whose revisions have decreased must end.
#[derive(Clone, Debug, Default)]
pub(super) struct RollbackDetector {
    /// The most recently read generation is last.
    generations: VecDeque<HighestRevisions>,
}

impl RollbackDetector {
    /// Records the revisions of a result. Returns whether `generation` is rolled back, which is final.
    pub fn observe_revisions(&mut self, generation: Generation, store: u64, version: u64) -> bool {
        let index = self.generations.iter().position(|highest| highest.generation == generation);
        let previous = index.and_then(|index| self.generations.remove(index));
        let is_rolled_back =
            previous.is_some_and(|highest| store < highest.store || version < highest.version);
        let store = if is_rolled_back { u64::MAX } else { store };
        self.generations.push_back(HighestRevisions { generation, store, version });
        if self.generations.len() > MAX_GENERATION_COUNT {
            self.generations.pop_front();
        }
        is_rolled_back
    }

    pub fn is_rolled_back(&self, generation: Generation) -> bool {
        self.generations.iter().any(|highest| highest.generation == generation && highest.store == u64::MAX)
    }

    /// Records other evidence that `generation` has lost a write.
    pub fn record_rollback(&mut self, generation: Generation) {
        self.observe_revisions(generation, u64::MAX, u64::MAX);
    }
}
