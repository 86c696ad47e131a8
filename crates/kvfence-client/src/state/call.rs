//! A running call of either kind.

use std::sync::Arc;

use super::action::{CallId, CallRequest};
use super::answers::Decision;
use super::blocks::{Blocks, Concurrency};
use super::context::{Context, Failure};
use super::lazy_outcome::LazyOutcome;
use super::pool::AwaitedBlocks;
use super::restore::Restore;
use super::results::BlockResults;
use super::results::HORIZON_BLOCKS;
use super::store::Store;
use crate::outcome::{Operation, Reason};

pub(super) enum Call {
    /// A restore or a lookup.
    Restore(Restore),
    Store(Store),
}

impl Call {
    pub(super) fn new(
        id: CallId,
        request: CallRequest,
        results: Arc<BlockResults>,
        context: &Context,
    ) -> Self {
        let blocks = Blocks::new(id, request, results, &context.view);
        match blocks.request().operation {
            Operation::Store => Self::Store(Store::new(blocks)),
            _ => Self::Restore(Restore::new(blocks)),
        }
    }

    pub(super) fn blocks(&self) -> &Blocks {
        match self {
            Self::Restore(restore) => restore.blocks(),
            Self::Store(store) => store.blocks(),
        }
    }

    pub(super) fn blocks_mut(&mut self) -> &mut Blocks {
        match self {
            Self::Restore(restore) => restore.blocks_mut(),
            Self::Store(store) => store.blocks_mut(),
        }
    }

    /// Makes every decision that has become possible, and returns whether the outcome is settled. If more than
    /// [`HORIZON_BLOCKS`] blocks fail without a request, the remaining runs stay changed for a later event.
    pub(super) fn advance(&mut self, concurrency: Concurrency, context: &mut Context) -> bool {
        let max_settled_count = self.blocks_mut().count_settled_blocks() + HORIZON_BLOCKS;
        self.blocks_mut().start_runs(concurrency);
        while !self.blocks_mut().is_complete() {
            match self {
                Self::Restore(restore) => restore.advance(concurrency != Concurrency::Parallel, context),
                Self::Store(store) => store.advance(context),
            }
            if !self.blocks_mut().start_runs(concurrency)
                || self.blocks_mut().count_settled_blocks() >= max_settled_count
            {
                break;
            }
        }
        self.blocks_mut().is_complete()
    }

    /// Tells the call's window what it has in flight and asks for. A call without a ring asks for nothing.
    pub(super) fn report_demand(&mut self, context: &mut Context) {
        let (blocks, now) = (self.blocks_mut(), context.now);
        if let Some(window) = context.find_window(blocks.request().operation) {
            window.set_demand(blocks.call(), blocks.create_demand(), now);
        }
    }

    /// Handles the loss or the rejection of the request that `awaited` describes.
    pub(super) fn handle_failure(&mut self, awaited: &AwaitedBlocks, failure: Failure) {
        match self {
            Self::Restore(restore) => restore.handle_failure(awaited, failure),
            Self::Store(store) => store.handle_failure(awaited, failure),
        }
    }

    pub(super) fn apply_decision(&mut self, index: usize, decision: Decision) {
        match self {
            Self::Restore(restore) => _ = restore.apply_decision(index, decision),
            Self::Store(store) => store.apply_decision(index, decision),
        }
    }

    /// Cancels what the call has begun, and returns the outcome in which its unsettled blocks have `reason`.
    pub(super) fn finish(self, reason: Reason, context: &mut Context) -> LazyOutcome {
        let (id, now) = (self.blocks().call(), context.now);
        context.remove_upload_waiters(id);
        if let Some(window) = context.find_window(self.blocks().request().operation) {
            window.remove_call(id, now);
        }
        for waiters in [&mut context.ring_waiters, &mut context.stall_waiters] {
            waiters.extract_if((id, 0)..=(id, usize::MAX), |_| true).for_each(drop);
        }
        match self {
            Self::Restore(restore) => restore.finish(reason, context),
            Self::Store(store) => store.finish(reason, context),
        }
    }
}
