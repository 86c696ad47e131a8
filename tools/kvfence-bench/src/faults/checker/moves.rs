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
            let target = facts.members.get(&read.target_epoch).map(|&(node, _)| node);
            let pauses =
                facts.pauses.iter().filter(|(node, span)| Some(*node) == target && span.start < read.time);
            let check_time = pauses.map(|(_, span)| span.end).fold(read.time, Micros::max);
            let removal_time = facts.removal_times.get(&read.source_epoch).copied().unwrap_or(Micros::MAX);
            let is_live = check_time.saturating_sub(facts.max_clock_skew) <= read.lease_end.min(removal_time);
            is_live.then_some((read, check_time))
        })
    }

    /// Returns the earliest time at which moves under live leases can have taken `position` from the first of
    /// the epochs to the second.
    pub fn find_arrival(
        &self,
        position: usize,
        (put_epoch, hit_epoch): (TextIndex, TextIndex),
        facts: &Facts,
    ) -> Option<Micros> {
        let mut arrivals = HashMap::from([(put_epoch, 0)]);
        for (read, check_time) in self.list_live_moves(position, facts) {
            if arrivals.get(&read.source_epoch).is_some_and(|&time| time <= read.time + facts.max_clock_skew)
            {
                let arrival = arrivals.entry(read.target_epoch).or_insert(check_time);
                *arrival = check_time.min(*arrival);
            }
        }
        arrivals.get(&hit_epoch).copied()
    }

    /// Whether a move may have committed `position` under `epoch` after `time`.
    pub fn may_arrive_after(&self, position: usize, epoch: TextIndex, time: Micros, facts: &Facts) -> bool {
        let mut moves = self.list_live_moves(position, facts);
        moves.any(|(read, _)| read.target_epoch == epoch && read.lease_end + facts.max_clock_skew >= time)
    }
}
