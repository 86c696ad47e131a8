//! The runs of one call, as ranges of positions in the whole chain.

use std::ops::Range;

use kvfence_core::keys::{HashOrder, KeyChain};
use kvfence_core::ring::RunLayout;

pub(super) enum Runs {
    Listed(Vec<Range<usize>>),
    /// Each of these positions is a run. A list of a million unordered keys would delay the call's start.
    Single(Range<usize>),
}

impl Runs {
    /// Without a `layout`, there are no runs.
    pub(super) fn new(keys: &KeyChain, layout: Option<RunLayout>) -> Self {
        match (layout, keys.to_parts()) {
            (None, _) => Self::Listed(Vec::new()),
            (Some(_), (_, positions, HashOrder::Unknown)) => Self::Single(positions),
            (Some(layout), _) => Self::Listed(layout.split_chain(keys)),
        }
    }

    pub(super) fn get(&self, run_index: usize) -> Option<Range<usize>> {
        match self {
            Self::Listed(runs) => runs.get(run_index).cloned(),
            Self::Single(positions) => {
                positions.clone().nth(run_index).map(|position| position..position + 1)
            }
        }
    }

    /// Returns the number of runs that lie wholly before `position`.
    pub(super) fn count_ended(&self, position: usize) -> usize {
        match self {
            Self::Listed(runs) => runs.partition_point(|run| run.end <= position),
            Self::Single(positions) => (positions.start..position.min(positions.end)).len(),
        }
    }
}
