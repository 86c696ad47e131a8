//! Finds the slot of lowest priority, without locks and in logarithmic time.
//!
//! A leaf holds the complement of its slot's priority, so that 0 means "no candidate". An inner node
//! holds an upper bound of its children, which a search tightens. A race can leave a bound too low;
//! the next sweep raises it.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

/// The priority of a slot that cannot be replaced.
pub(crate) const UNAVAILABLE: u32 = u32::MAX;
const FANOUT: usize = 32;
const LEVEL_COUNT: usize = 5;

fn count_level_nodes(slot_count: usize, level: usize) -> usize {
    slot_count.div_ceil(FANOUT.pow(level as u32))
}

pub(crate) fn count_tree_nodes(slot_count: usize) -> usize {
    (0..LEVEL_COUNT).map(|level| count_level_nodes(slot_count, level)).sum()
}

/// The levels of the tree, from the leaves to the root.
pub(crate) struct VictimTree<'a>([&'a [AtomicU32]; LEVEL_COUNT]);

impl<'a> VictimTree<'a> {
    pub(crate) fn new(mut nodes: &'a [AtomicU32], slot_count: usize) -> Self {
        Self(std::array::from_fn(|level| {
            let level_nodes;
            (level_nodes, nodes) = nodes.split_at(count_level_nodes(slot_count, level));
            level_nodes
        }))
    }

    pub(crate) fn set_priority(&self, slot: usize, priority: u32) {
        if self.0[0][slot].load(SeqCst) != !priority {
            self.0[0][slot].store(!priority, SeqCst);
        }
        let mut index = slot;
        for level in &self.0[1..] {
            index /= FANOUT;
            if level[index].load(SeqCst) < !priority {
                level[index].fetch_max(!priority, SeqCst);
            }
        }
    }

    /// Returns the slot of lowest priority and that priority, if it is below `limit`.
    pub(crate) fn find_lowest(&self, limit: u32) -> Option<(usize, u32)> {
        // Each repetition tightens one bound. The limit keeps the time short after many updates or damage.
        'search: for _ in 0..512 {
            let (mut index, mut bound) = (0, self.0[LEVEL_COUNT - 1][0].load(SeqCst));
            if !bound >= limit {
                return None;
            }
            for level in (1..LEVEL_COUNT).rev() {
                let (child, value) = self.find_largest_child(level, index);
                if value < bound {
                    self.tighten_bounds(level, index);
                    continue 'search;
                }
                (index, bound) = (child, value);
            }
            return Some((index, !bound));
        }
        None
    }

    fn find_largest_child(&self, level: usize, index: usize) -> (usize, u32) {
        let children = self.0[level - 1].iter().enumerate().skip(index * FANOUT).take(FANOUT);
        children.fold((0, 0), |largest, (child, node)| {
            let value = node.load(SeqCst);
            if value > largest.1 { (child, value) } else { largest }
        })
    }

    fn tighten_bounds(&self, first_level: usize, mut index: usize) {
        for level in first_level..LEVEL_COUNT {
            self.0[level][index].store(self.find_largest_child(level, index).1, SeqCst);
            // A child that rose during the first pass saw the old bound, and did not raise it.
            self.0[level][index].fetch_max(self.find_largest_child(level, index).1, SeqCst);
            index /= FANOUT;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn search_finds_the_exact_minimum() {
        let mut random = StdRng::seed_from_u64(1);
        for slot_count in [1, 33, 2000] {
            let nodes: Vec<_> = (0..count_tree_nodes(slot_count)).map(|_| AtomicU32::new(0)).collect();
            let tree = VictimTree::new(&nodes, slot_count);
            let mut priorities = vec![UNAVAILABLE; slot_count];
            for _ in 0..20_000 {
                let (slot, limit) = (random.random_range(0..slot_count), random.random_range(0..1000));
                priorities[slot] = random.random_range(0..100_000);
                tree.set_priority(slot, priorities[slot]);
                let expected = priorities.iter().copied().min().filter(|priority| *priority < limit);
                let found = tree.find_lowest(limit);
                assert_eq!(found.map(|(slot, _)| priorities[slot]), expected);
                assert_eq!(found.map(|(_, priority)| priority), expected);
            }
        }
    }
}
