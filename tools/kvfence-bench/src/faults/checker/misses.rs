//! Finds the blocks that are `not_found` although a call had confirmed them.

use std::collections::HashMap;

use super::facts::Facts;
use super::hits::iterate_positions;
use crate::faults::history::{Call, MAX_PROMPT_BLOCKS, Micros, Run, Status};

/// The end of the first call that confirmed each block, by the prompt's digest and the position.
#[derive(Default)]
pub struct Confirmations(HashMap<u64, [Micros; MAX_PROMPT_BLOCKS]>);

impl Confirmations {
    /// Records the blocks of `run` if it shows that a node has them. Calls arrive in the order of their ends.
    pub fn add_run(&mut self, call: &Call, run: &Run, positions: u64) {
        if matches!(run.status, Status::Committed | Status::AlreadyPresent | Status::Hit) {
            let times = self.0.entry(call.digest).or_insert([Micros::MAX; _]);
            iterate_positions(positions)
                .for_each(|position| times[position] = times[position].min(call.span.end));
        }
    }

    /// Returns the first of `positions` that `run` reports as `not_found` after its confirmation, and the time of that.
    pub fn find_false_miss(
        &self,
        call: &Call,
        run: &Run,
        positions: u64,
        facts: &Facts,
    ) -> Option<(usize, Micros)> {
        let times = self.0.get(&call.digest).filter(|_| facts.texts.get(run.reason) == "not_found")?;
        iterate_positions(positions)
            .map(|position| (position, times[position]))
            .find(|&(_, time)| time.saturating_add(facts.max_clock_skew) < call.span.start)
    }
}
