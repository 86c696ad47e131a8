//! One process's estimate of a file's slots by priority.
//!
//! Each sweep and each access to a record corrects it. A claim checks the record, so an outdated estimate only
//! delays an admission or chooses a worse victim.

use std::collections::BTreeSet;

use crate::policy::Priority;

/// The priority of a slot that is being written, allocated or erased.
pub(crate) const CLAIMED: Priority = Priority::MAX - 1;
/// The priority of a slot without memory.
pub(crate) const UNALLOCATED: Priority = Priority::MAX;

#[derive(Default)]
pub(crate) struct Victims {
    /// By slot index. Later slots are unallocated.
    priorities: Vec<Priority>,
    /// The slots that can be replaced.
    order: BTreeSet<(Priority, usize)>,
}

impl Victims {
    pub(crate) fn set_priority(&mut self, index: usize, priority: Priority) {
        if index >= self.priorities.len() {
            self.priorities.resize(index + 1, UNALLOCATED);
        }
        let previous = std::mem::replace(&mut self.priorities[index], priority);
        if previous != priority {
            self.order.remove(&(previous, index));
            self.order.extend((priority < CLAIMED).then_some((priority, index)));
        }
    }

    /// Returns the lowest priority and its slot, if that priority is below `limit`.
    pub(crate) fn find_lowest(&self, limit: Priority) -> Option<(Priority, usize)> {
        self.order.first().copied().filter(|(priority, _)| *priority < limit)
    }

    /// Returns the priorities of the slots that can be replaced, in ascending order.
    pub(crate) fn list_priorities(&self) -> impl Iterator<Item = Priority> {
        self.order.iter().map(|(priority, _)| *priority)
    }

    /// Returns the number of slots that any block can take.
    pub(crate) fn count_free_slots(&self) -> usize {
        self.order.range(..(1, 0)).count()
    }

    pub(crate) fn has_memory(&self, index: usize) -> bool {
        self.priorities.get(index).is_some_and(|priority| *priority != UNALLOCATED)
    }

    /// Returns the first unallocated slot from `start` on, which may lie behind the file's end.
    pub(crate) fn find_unallocated(&self, start: usize) -> usize {
        start + (start..).take_while(|index| self.has_memory(*index)).count()
    }
}
