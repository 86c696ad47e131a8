//! One process's estimate of where a file's slots of lowest priority are.
//!
//! It keeps three bits for each slot, and one lower bound of the priorities for each group of slots. A search reads the
//! records of the group with the lowest bound. Each sweep and each access to a record corrects the estimate. A claim
//! checks the record, so an outdated estimate only delays an admission or chooses a worse victim.

use std::collections::BTreeSet;

use crate::policy::Priority;

/// The priority of a slot that is being written, allocated or erased.
pub(crate) const CLAIMED: Priority = Priority::MAX - 1;
/// The priority of a slot without memory.
pub(crate) const UNALLOCATED: Priority = Priority::MAX;
/// The consecutive slots that share a bound.
pub(crate) const GROUP_SLOT_COUNT: usize = u64::BITS as usize;

/// Each mask has one bit for each slot.
#[derive(Clone, Copy)]
struct Group {
    /// No replaceable slot has a lower priority.
    bound: Priority,
    allocated_mask: u64,
    replaceable_mask: u64,
    /// The slots that any block can take.
    free_mask: u64,
}

const UNALLOCATED_GROUP: Group =
    Group { bound: CLAIMED, allocated_mask: 0, replaceable_mask: 0, free_mask: 0 };

#[derive(Default)]
pub(crate) struct Victims {
    /// Later slots are unallocated.
    groups: Vec<Group>,
    /// The bounds below [`CLAIMED`], each with the index of its group.
    order: BTreeSet<(Priority, usize)>,
}

fn get_bit(index: usize) -> u64 {
    1 << (index % GROUP_SLOT_COUNT)
}

impl Victims {
    fn get_group(&self, index: usize) -> Group {
        self.groups.get(index / GROUP_SLOT_COUNT).copied().unwrap_or(UNALLOCATED_GROUP)
    }

    pub(crate) fn set_priority(&mut self, index: usize, priority: Priority) {
        let group_index = index / GROUP_SLOT_COUNT;
        if group_index >= self.groups.len() {
            self.groups.resize(group_index + 1, UNALLOCATED_GROUP);
        }
        let (group, bit) = (&mut self.groups[group_index], get_bit(index));
        let set_bit = |mask: &mut u64, is_set: bool| *mask = if is_set { *mask | bit } else { *mask & !bit };
        set_bit(&mut group.allocated_mask, priority != UNALLOCATED);
        set_bit(&mut group.replaceable_mask, priority < CLAIMED);
        set_bit(&mut group.free_mask, priority == 0);
        if priority < group.bound {
            self.set_bound(index, priority);
        }
    }

    /// Sets the bound of the group of slot `index`.
    pub(crate) fn set_bound(&mut self, index: usize, bound: Priority) {
        let (group_index, bound) = (index / GROUP_SLOT_COUNT, bound.min(CLAIMED));
        if let Some(group) = self.groups.get_mut(group_index).filter(|group| group.bound != bound) {
            self.order.remove(&(std::mem::replace(&mut group.bound, bound), group_index));
            self.order.extend((bound < CLAIMED).then_some((bound, group_index)));
        }
    }

    /// Returns the lowest bound and the first slot of its group, if that bound is below `limit`.
    pub(crate) fn find_lowest_group(&self, limit: Priority) -> Option<(Priority, usize)> {
        let &(bound, group_index) = self.order.first().filter(|(bound, _)| *bound < limit)?;
        Some((bound, group_index * GROUP_SLOT_COUNT))
    }

    /// Corrects the replaceable slots and the bound of the group that begins at slot `start`. Returns the lowest
    /// priority in the group and its slot.
    pub(crate) fn update_group(
        &mut self,
        start: usize,
        get_priority: impl Fn(usize) -> Priority,
    ) -> (Priority, usize) {
        let (mask, mut lowest) = (self.get_group(start).replaceable_mask, (CLAIMED, start));
        for index in (start..start + GROUP_SLOT_COUNT).filter(|index| mask & get_bit(*index) != 0) {
            let priority = get_priority(index);
            self.set_priority(index, priority);
            lowest = lowest.min((priority, index));
        }
        self.set_bound(start, lowest.0);
        lowest
    }

    /// Returns the number of slots that any block can take.
    pub(crate) fn count_free_slots(&self) -> usize {
        self.order.range(..(1, 0)).map(|(_, index)| self.groups[*index].free_mask.count_ones() as usize).sum()
    }

    /// Returns the first unallocated slot from `start` on, which may lie behind the file's end.
    pub(crate) fn find_unallocated(&self, start: usize) -> usize {
        let mut index = start;
        loop {
            let bit_index = index % GROUP_SLOT_COUNT;
            let allocated_count =
                (self.get_group(index).allocated_mask >> bit_index).trailing_ones() as usize;
            index += allocated_count;
            if bit_index + allocated_count < GROUP_SLOT_COUNT {
                return index;
            }
        }
    }
}
