//! Traces a block from the epoch of its put to that of a hit.

use std::collections::HashMap;

use super::facts::Facts;
use crate::faults::history::{Micros, Move, TextIndex};

/// The recorded moves of one attempt, in the order of their times.
#[derive(Default)]
pub struct Moves(Vec<Move>);

impl Moves {
    pub fn add_move(&mut self, read: Move) {
        self.0.insert(self.0.partition_point(|earlier| earlier.time <= read.time), read);
    }

    /// Returns the moves of `position` that their target was allowed to commit, each with a time before which it
    /// did not.
    fn list_live_moves(&self, position: usize, facts: &Facts) -> impl Iterator<Item = (&Move, Micros)> {
        self.0.iter().filter(move |read| usize::from(read.position) == position).filter_map(|read| {
            let target = facts.nodes.get(&read.target_epoch).copied();
            if read.lease_end == Move::IMPORT_LEASE_END {
                // The checks of purges and ages decide whether the node was allowed to keep the block.
                let nodes = facts.nodes.get(&read.source_epoch).copied().zip(target);
                return nodes.is_none_or(|(source, target)| source == target).then_some((read, read.time));
            }
            let pauses =
                facts.pauses.iter().filter(|(node, span)| Some(*node) == target && span.start < read.time);
            let check_time = pauses.map(|(_, span)| span.end).fold(read.time, Micros::max);
            let removal_time = facts.removal_times.get(&read.source_epoch).copied().unwrap_or(Micros::MAX);
            let is_live = check_time.saturating_sub(facts.max_clock_skew) <= read.lease_end.min(removal_time);
            is_live.then_some((read, check_time))
        })
    }

    /// Returns the live moves of `position` into the second of the epochs whose source can have had the block from a
    /// put under the first, each with the time of [`Self::list_live_moves`].
    pub fn list_arrivals(
        &self,
        position: usize,
        (put_epoch, hit_epoch): (TextIndex, TextIndex),
        facts: &Facts,
    ) -> impl Iterator<Item = (&Move, Micros)> {
        let mut arrivals = HashMap::from([(put_epoch, 0)]);
        self.list_live_moves(position, facts).filter(move |&(read, check_time)| {
            let has_source_block = arrivals
                .get(&read.source_epoch)
                .is_some_and(|&time| time <= read.time + facts.max_clock_skew);
            if has_source_block {
                let arrival = arrivals.entry(read.target_epoch).or_insert(check_time);
                *arrival = check_time.min(*arrival);
            }
            has_source_block && read.target_epoch == hit_epoch
        })
    }
}
