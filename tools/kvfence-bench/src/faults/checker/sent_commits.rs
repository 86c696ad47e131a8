//! The commits of one put attempt that the proxies saw.

use super::facts::Texts;
use super::hits::iterate_positions;
use crate::faults::history::{Call, Run, Status, TextIndex};

/// A client reports `unknown` blocks without an epoch if it ends a store while its I/O thread is preempted.
pub fn is_epoch_missing(run: &Run, texts: &Texts) -> bool {
    run.status == Status::Unknown && texts.get(run.epoch).is_empty()
}

/// Each epoch with the positions whose commit was sent to it.
#[derive(Default)]
pub struct SentCommits(Vec<(TextIndex, u64)>);

impl SentCommits {
    pub fn add_commit(&mut self, position: u8, epoch: TextIndex) {
        let position_bit = 1u64.unbounded_shl(position.into());
        match self.0.iter_mut().find(|(known_epoch, _)| *known_epoch == epoch) {
            Some((_, positions)) => *positions |= position_bit,
            None => self.0.push((epoch, position_bit)),
        }
    }

    pub fn collect_positions(&self) -> u64 {
        self.0.iter().fold(0, |all, (_, positions)| all | positions)
    }

    /// Gives each block of `store` whose epoch is missing the epoch of its commit.
    pub fn fill_missing_epochs(&self, store: &mut Call, texts: &Texts) {
        let mut runs = Vec::new();
        for (&run, positions) in store.iterate_runs() {
            if !is_epoch_missing(&run, texts) {
                runs.push(run);
                continue;
            }
            runs.extend(iterate_positions(positions).map(|position| {
                let commit = self.0.iter().find(|(_, positions)| positions >> position & 1 == 1);
                Run { block_count: 1, epoch: commit.map_or(run.epoch, |&(epoch, _)| epoch), ..run }
            }));
        }
        store.runs = runs;
    }
}
