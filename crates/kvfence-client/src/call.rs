//! The shared state of one call: which blocks are settled, and when the call ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use kvfence_core::health::Transfer;
use kvfence_core::keys::KeyChain;
use kvfence_core::ring::Member;

use crate::config::CallOptions;
use crate::memory::CallerMemory;
use crate::metrics::Metrics;
use crate::outcome::{BlockOutcome, Outcome, Reason, Status};
use crate::sync::Mutex;

/// A restore of at most this many blocks and bytes overtakes larger ones.
const SMALL_RESTORE_BLOCKS: usize = 4;
const SMALL_RESTORE_BYTES: usize = 24 << 20;
/// Longer timeouts are cut to this, so that deadline arithmetic cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Operation {
    Restore,
    Lookup,
    Store,
}

impl Operation {
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::Restore => "restore",
            Self::Lookup => "lookup",
            Self::Store => "store",
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BlockState {
    Pending,
    /// The attempt can no longer be reported as aborted.
    CommitSent,
    Settled(Status, Reason),
}

struct Progress {
    blocks: Vec<BlockState>,
    /// When each block was submitted and settled, counted from the call's start.
    times: Vec<Range<Duration>>,
    /// The number of leading settled blocks.
    settled_count: usize,
    outcome: Option<Outcome>,
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
    /// Gets `settled_count` whenever it grows, until the call ends.
    prefix_callback: Option<Arc<dyn Fn(usize) + Send + Sync>>,
}

pub(crate) struct CallState {
    pub(crate) operation: Operation,
    pub(crate) keys: KeyChain,
    pub(crate) started_at: Instant,
    pub(crate) deadline: Instant,
    pub(crate) memory: CallerMemory,
    /// The owner of each block, once the call is routed.
    pub(crate) owners: OnceLock<Vec<Arc<Member>>>,
    pub(crate) stops_at_hole: bool,
    /// Whether the call only measures a slow node; see [`crate::health_reports`].
    pub(crate) is_shadow: bool,
    /// Blocks from this index on cannot change the outcome. Written under the `progress` lock.
    needed_count: AtomicUsize,
    progress: Mutex<Progress>,
    finished: Condvar,
    metrics: Arc<Metrics>,
}

impl CallState {
    pub(crate) fn new(
        operation: Operation,
        keys: &KeyChain,
        memory: CallerMemory,
        options: CallOptions,
        metrics: Arc<Metrics>,
    ) -> Self {
        let started_at = Instant::now();
        Self {
            operation,
            keys: keys.clone(),
            started_at,
            deadline: started_at + options.timeout.min(MAX_TIMEOUT),
            memory,
            owners: OnceLock::new(),
            stops_at_hole: operation != Operation::Store && !options.allow_holes,
            is_shadow: false,
            needed_count: AtomicUsize::new(keys.len()),
            progress: Mutex::new(Progress {
                blocks: vec![BlockState::Pending; keys.len()],
                times: vec![Range::default(); keys.len()],
                settled_count: 0,
                outcome: None,
                callbacks: Vec::new(),
                prefix_callback: None,
            }),
            finished: Condvar::new(),
            metrics,
        }
    }

    pub(crate) fn block_bytes(&self) -> usize {
        self.keys.identity().block_bytes()
    }

    /// The number of payload bytes that one block of this call moves.
    pub(crate) fn get_transfer_bytes(&self) -> usize {
        if self.operation == Operation::Lookup { 0 } else { self.block_bytes() }
    }

    /// Whether the call may have begun more than `age` ago on a node's clock, which may run faster.
    pub(crate) fn may_be_older_than(&self, age: Duration) -> bool {
        self.started_at.elapsed() >= age - age / 12
    }

    pub(crate) fn is_small_read(&self) -> bool {
        self.operation == Operation::Lookup
            || self.operation == Operation::Restore
                && self.keys.len() <= SMALL_RESTORE_BLOCKS.min(SMALL_RESTORE_BYTES / self.block_bytes())
    }

    /// Whether work on block `index` can still change the outcome.
    pub(crate) fn is_needed(&self, index: usize) -> bool {
        index < self.needed_count.load(Ordering::Relaxed)
    }

    /// Records that block `index` is about to be committed. `false` forbids the commit: the call
    /// has ended and reported the block as aborted.
    pub(crate) fn begin_commit(&self, index: usize) -> bool {
        let mut progress = self.progress.lock();
        let is_permitted = progress.outcome.is_none() && progress.blocks[index] == BlockState::Pending;
        if is_permitted {
            progress.blocks[index] = BlockState::CommitSent;
        }
        is_permitted
    }

    /// Settles blocks with the node's accepted answers.
    pub(crate) fn settle(&self, answers: impl IntoIterator<Item = (usize, Reason)>) {
        self.update_blocks(answers, |_| BlockState::Pending);
    }

    /// Settles blocks that got no acceptable answer. One whose commit was sent becomes `unknown`.
    pub(crate) fn fail(&self, indexes: impl IntoIterator<Item = usize>, reason: Reason) {
        self.update_blocks(indexes.into_iter().map(|index| (index, reason)), |state| state);
    }

    fn get_result(&self, state: BlockState, reason: Reason) -> (Status, Reason) {
        match state {
            BlockState::Settled(status, reason) => (status, reason),
            BlockState::CommitSent => (Status::Unknown, reason),
            BlockState::Pending if self.operation == Operation::Store => (reason.to_store_status(), reason),
            BlockState::Pending => (reason.to_read_status(), reason),
        }
    }

    fn update_blocks(
        &self,
        reasons: impl IntoIterator<Item = (usize, Reason)>,
        rewind: fn(BlockState) -> BlockState,
    ) {
        let mut progress = self.progress.lock();
        if progress.outcome.is_some() {
            return;
        }
        let elapsed = self.started_at.elapsed();
        for (index, reason) in reasons {
            if self.is_needed(index) && !matches!(progress.blocks[index], BlockState::Settled(..)) {
                let (status, reason) = self.get_result(rewind(progress.blocks[index]), reason);
                progress.blocks[index] = BlockState::Settled(status, reason);
                progress.times[index].end = elapsed;
                if self.stops_at_hole && status != Status::Hit {
                    self.needed_count.store(index + 1, Ordering::Relaxed);
                }
            }
        }
        let previous_count = progress.settled_count;
        while matches!(progress.blocks.get(progress.settled_count), Some(BlockState::Settled(..))) {
            progress.settled_count += 1;
        }
        let settled_count = progress.settled_count;
        if !self.is_needed(settled_count) {
            self.finish_locked(progress, Reason::BehindHole);
        } else if settled_count > previous_count
            && let Some(callback) = progress.prefix_callback.clone()
        {
            drop(progress);
            callback(settled_count);
        }
    }

    /// Makes each growth of the settled prefix run `callback`, which is dropped when the call ends.
    pub(crate) fn set_prefix_callback(&self, callback: impl Fn(usize) + Send + Sync + 'static) {
        let mut progress = self.progress.lock();
        if progress.outcome.is_none() {
            progress.prefix_callback = Some(Arc::new(callback));
        }
    }

    /// Records that the blocks in `range` are submitted now rather than at the call's start.
    pub(crate) fn record_submission(&self, range: Range<usize>) {
        let elapsed = self.started_at.elapsed();
        self.progress.lock().times[range].fill(elapsed..elapsed);
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        self.deadline - self.started_at
    }

    /// Ends the call, giving unsettled blocks `reason`. Afterwards the memory is the caller's again.
    pub(crate) fn finish(&self, reason: Reason) {
        let progress = self.progress.lock();
        if progress.outcome.is_none() {
            self.finish_locked(progress, reason);
        }
    }

    fn finish_locked(&self, mut progress: MutexGuard<'_, Progress>, reason: Reason) {
        self.needed_count.store(0, Ordering::Relaxed);
        self.memory.revoke();
        let mut is_behind_hole = false;
        let blocks = progress.blocks.iter().enumerate().map(|(index, &state)| {
            let (status, reason) = if is_behind_hole {
                (Status::Skipped, Reason::BehindHole)
            } else {
                self.get_result(state, reason)
            };
            is_behind_hole = self.stops_at_hole && status != Status::Hit;
            BlockOutcome { status, reason, member: self.owners.get().map(|owners| owners[index].clone()) }
        });
        let blocks: Vec<_> = blocks.collect();
        let is_usable = |block: &&BlockOutcome| matches!(block.reason, Reason::Ok | Reason::AlreadyPresent);
        let outcome = Outcome { prefix_blocks: blocks.iter().take_while(is_usable).count(), blocks };
        self.metrics.count_call(self.operation, &outcome);
        progress.outcome = Some(outcome);
        let callbacks = std::mem::take(&mut progress.callbacks);
        let _prefix_callback = progress.prefix_callback.take();
        drop(progress);
        self.finished.notify_all();
        for callback in callbacks {
            // A panic would end the task that serves a connection or the ring. The panic hook reports it.
            _ = catch_unwind(AssertUnwindSafe(callback));
        }
    }

    /// Returns each node's part in the hits of an ended restore. If the deadline ended it, the node
    /// that held it up counts with the time until then.
    pub(crate) fn list_transfers(&self) -> Vec<Transfer> {
        let progress = self.progress.lock();
        let mut transfers = BTreeMap::new();
        for (index, block) in progress.outcome.iter().flat_map(|outcome| &outcome.blocks).enumerate() {
            let end = match (progress.blocks[index], block.reason) {
                (BlockState::Settled(Status::Hit, _), _) => progress.times[index].end,
                (_, Reason::Deadline) => self.get_timeout(),
                _ => continue,
            };
            let elapsed = end.saturating_sub(progress.times[index].start);
            let Some(epoch) = block.member.as_ref().map(|member| member.epoch) else { continue };
            let transfer = transfers.entry(epoch).or_insert(Transfer { epoch, block_count: 0, elapsed });
            transfer.block_count += 1;
            transfer.elapsed = transfer.elapsed.max(elapsed);
        }
        transfers.into_values().collect()
    }

    /// Whether the deadline or a stalled node ended the call's prefix.
    pub(crate) fn has_timed_out(&self) -> bool {
        let progress = self.progress.lock();
        let block = progress.outcome.as_ref().and_then(|outcome| outcome.blocks.get(outcome.prefix_blocks));
        block.is_some_and(|block| matches!(block.reason, Reason::Deadline | Reason::NodeStalled))
    }

    pub(crate) fn is_done(&self) -> bool {
        self.progress.lock().outcome.is_some()
    }

    /// Blocks until the call ends or `limit` passes. The waiting thread enforces the deadline
    /// itself, so that it does not depend on any other thread being scheduled.
    pub(crate) fn wait_until(&self, limit: Instant) -> Option<Outcome> {
        let timeout = limit.min(self.deadline).saturating_duration_since(Instant::now());
        let mut progress =
            self.progress.wait_while(&self.finished, timeout, |progress| progress.outcome.is_none());
        if progress.outcome.is_none() && limit >= self.deadline {
            self.finish_locked(progress, Reason::Deadline);
            progress = self.progress.lock();
        }
        progress.outcome.clone()
    }

    pub(crate) fn add_callback(&self, callback: impl FnOnce() + Send + 'static) {
        let mut progress = self.progress.lock();
        if progress.outcome.is_none() {
            return progress.callbacks.push(Box::new(callback));
        }
        drop(progress);
        callback();
    }
}
