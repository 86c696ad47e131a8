//! The outcome of an ended call, whose list of blocks is built when it is first read.
//!
//! So a call ends in constant time, and thousands of long ones can end at one deadline.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use kvfence_core::ring::Member;

use super::owners::Owners;
use super::results::{BlockResults, HORIZON_BLOCKS, Snapshot};
use crate::outcome::{BlockOutcome, BlockSource, Operation, Outcome, Reason, Status};

/// Dereferences to the [`Outcome`], which takes time for each block on the first use.
pub struct LazyOutcome {
    /// See [`Outcome::prefix_blocks`].
    pub prefix_blocks: usize,
    results: Arc<BlockResults>,
    snapshot: Snapshot,
    reason: Reason,
    get_status: Box<dyn Fn(usize) -> Status + Send + Sync>,
    owners: Arc<Owners>,
    outcome: OnceLock<Arc<Outcome>>,
}

impl LazyOutcome {
    /// Each block that is unsettled now has `reason`, and the status that `get_status` gives its index.
    pub(crate) fn new(
        results: Arc<BlockResults>,
        owners: Arc<Owners>,
        reason: Reason,
        get_status: impl Fn(usize) -> Status + Send + Sync + 'static,
    ) -> Self {
        let (snapshot, get_status) = (results.take_snapshot(), Box::new(get_status));
        let prefix_blocks = snapshot.prefix_count;
        Self { prefix_blocks, results, snapshot, reason, get_status, owners, outcome: OnceLock::new() }
    }

    pub(crate) fn operation(&self) -> Operation {
        self.results.operation
    }

    pub(crate) fn block_count(&self) -> usize {
        self.results.keys.len()
    }

    /// The blocks of the prefix that came from the host cache.
    pub(crate) fn cached_count(&self) -> usize {
        self.snapshot.cached_count
    }

    /// The blocks from this index on are [`Status::Skipped`].
    pub(crate) fn unskipped_count(&self) -> usize {
        let limit = if self.results.stops_at_hole() { self.prefix_blocks + 1 } else { usize::MAX };
        self.block_count().min(limit)
    }

    /// Returns the fields of the [`BlockOutcome`] at `index` apart from its member, in constant time.
    #[inline]
    pub fn find_result(&self, index: usize) -> Option<(Status, Reason, Option<BlockSource>)> {
        if index >= self.unskipped_count() {
            return (index < self.block_count()).then_some((Status::Skipped, Reason::BehindHole, None));
        }
        let block = self.results.get(index);
        let (status, reason) =
            self.snapshot.find_result(block).unwrap_or_else(|| ((self.get_status)(index), self.reason));
        let is_restored = status == Status::Hit && self.operation() == Operation::Restore;
        Some((status, reason, is_restored.then_some(block.source)))
    }

    pub(crate) fn get_shared(&self) -> &Arc<Outcome> {
        self.outcome.get_or_init(|| Arc::new(self.to_outcome()))
    }

    /// Builds an outcome that no other reader shares.
    pub fn to_outcome(&self) -> Outcome {
        let mut members = BTreeMap::<_, &Arc<Member>>::new();
        let blocks = (0..self.block_count()).map(|index| {
            let (status, reason, source) = self.find_result(index).expect("index is below block_count");
            let member = self.results.get(index).node.map(|node| {
                if !members.contains_key(&node) {
                    members.extend(self.results.members.iter().map(|(_, (node, member))| (*node, member)));
                }
                members[&node].clone()
            });
            BlockOutcome { status, reason, member, source }
        });
        let mut blocks = Vec::from_iter(blocks);
        self.assign_owners(&mut blocks[..self.block_count().min(HORIZON_BLOCKS)]);
        Outcome { prefix_blocks: self.prefix_blocks, blocks }
    }

    /// Gives those of the leading `blocks` that have no member the owner of their run.
    fn assign_owners(&self, blocks: &mut [BlockOutcome]) {
        let (all_keys, positions, _) = self.results.keys.to_parts();
        for run in self.owners.run_layout.split_chain(&self.results.keys.slice(..blocks.len())) {
            let owner = LazyCell::new(|| self.owners.find_owner(&all_keys[run.start]));
            let run_blocks =
                &mut blocks[run.start.saturating_sub(positions.start)..run.end - positions.start];
            for block in run_blocks.iter_mut().filter(|block| block.member.is_none()) {
                block.member = owner.cloned();
            }
        }
    }
}

impl Deref for LazyOutcome {
    type Target = Outcome;

    fn deref(&self) -> &Outcome {
        self.get_shared()
    }
}

impl fmt::Debug for LazyOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_shared().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kvfence_core::time::Timestamp;

    use super::*;
    use crate::state::CallRequest;

    #[test]
    fn blocks_that_are_settled_after_the_end_do_not_change_the_outcome() {
        use Status::{Hit, Miss, Skipped, Timeout};
        let identity = crate::Identity::builder("acme", "v1", "fp8").block_tokens(1).build().unwrap();
        for (allow_holes, expected) in
            [(false, [Hit, Timeout, Skipped, Skipped]), (true, [Hit, Timeout, Hit, Miss])]
        {
            let results = Arc::new(BlockResults::new(&CallRequest {
                operation: Operation::Restore,
                keys: identity.derive_keys(&[1; 4]).unwrap(),
                started_at: Timestamp::ZERO,
                timeout: Duration::ZERO,
                allow_holes,
                lookup_mode: Default::default(),
            }));
            let end_call =
                || LazyOutcome::new(results.clone(), Arc::default(), Reason::Deadline, |_| Timeout);
            results.update(2, |block| block.source = BlockSource::HostCache);
            results.settle(2, Hit, Reason::Ok);
            results.settle(3, Miss, Reason::NotFound);
            results.settle(0, Hit, Reason::Ok);
            let outcome = end_call();
            results.settle(1, Hit, Reason::Ok);
            assert_eq!(Vec::from_iter(outcome.blocks.iter().map(|block| block.status)), expected);
            assert_eq!((outcome.prefix_blocks, outcome.cached_count()), (1, 0));
            assert_eq!((end_call().prefix_blocks, end_call().cached_count()), (3, 1));
        }
    }
}
