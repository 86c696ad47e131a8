//! The hits on one put attempt.

use crate::faults::history::{Call, MAX_PROMPT_BLOCKS, Micros, Run, Span, TextIndex};

pub fn iterate_positions(positions: u64) -> impl Iterator<Item = usize> {
    let end = (u64::BITS - positions.leading_zeros()) as usize;
    (positions.trailing_zeros() as usize..end).filter(move |position| positions >> position & 1 == 1)
}

/// The extremes of the calls that hit one block.
#[derive(Clone, Copy)]
pub struct HitTimes {
    pub earliest_end: Micros,
    pub latest_start: Micros,
    pub latest_end: Micros,
    /// The latest of the lower bounds on the calls' final checks.
    pub latest_acceptance: Micros,
}

impl HitTimes {
    const NONE: Self =
        Self { earliest_end: Micros::MAX, latest_start: 0, latest_end: 0, latest_acceptance: 0 };

    fn merge(self, other: Self) -> Self {
        Self {
            earliest_end: self.earliest_end.min(other.earliest_end),
            latest_start: self.latest_start.max(other.latest_start),
            latest_end: self.latest_end.max(other.latest_end),
            latest_acceptance: self.latest_acceptance.max(other.latest_acceptance),
        }
    }

    /// Returns the extremes of the hits on `position` under all epochs.
    pub fn merge_epochs(groups: &[Hits], position: usize) -> Self {
        groups.iter().map(|hits| hits.times[position]).fold(Self::NONE, Self::merge)
    }
}

/// The hits on one attempt from one epoch.
pub struct Hits {
    pub epoch: TextIndex,
    pub positions: u64,
    /// The positions with a hit from a host cache.
    pub cached_positions: u64,
    /// Those of them without an earlier hit.
    pub kept_positions: u64,
    pub count: u64,
    times: [HitTimes; MAX_PROMPT_BLOCKS],
}

impl Hits {
    pub fn new(epoch: TextIndex) -> Self {
        Self {
            epoch,
            positions: 0,
            cached_positions: 0,
            kept_positions: 0,
            count: 0,
            times: [HitTimes::NONE; _],
        }
    }

    pub fn add_run(&mut self, restore: &Call, run: &Run, positions: u64, acceptance_time: Micros) {
        self.kept_positions |= if run.is_cached { positions & !self.positions } else { 0 };
        self.positions |= positions;
        self.cached_positions |= if run.is_cached { positions } else { 0 };
        self.count += u64::from(run.block_count);
        let Span { start, end } = restore.span;
        let times = HitTimes {
            earliest_end: end,
            latest_start: start,
            latest_end: end,
            latest_acceptance: acceptance_time,
        };
        iterate_positions(positions)
            .for_each(|position| self.times[position] = self.times[position].merge(times));
    }

    /// Returns those of `positions` that had a hit and that meet `condition` with their times.
    pub fn select_positions(&self, positions: u64, condition: impl Fn(usize, &HitTimes) -> bool) -> u64 {
        let selected = iterate_positions(positions & self.positions)
            .filter(|&position| condition(position, &self.times[position]));
        selected.fold(0, |set, position| set | 1 << position)
    }
}
