//! A running call of either kind.

use kvfence_core::time::Timestamp;

use super::action::{CallRequest, NodeId};
use super::blocks::{Blocks, HORIZON_BLOCKS};
use super::context::Context;
use super::restore::{Restore, RestoreOptions};
use super::router::Router;
use super::store::Store;
use crate::outcome::{Operation, Reason};

pub(super) enum Call {
    /// A restore or a lookup.
    Restore(Restore),
    Store(Store),
}

impl Call {
    /// Places the blocks on the router's current ring.
    pub(super) fn new(
        request: CallRequest,
        options: RestoreOptions,
        router: &Router,
        now: Timestamp,
    ) -> Self {
        let mut blocks = Blocks::new(request, router.view().clone());
        for run in blocks.first_runs().to_vec() {
            let route = router.find_route(blocks.view(), blocks.get_placement_hash(run.start), now);
            run.for_each(|index| blocks.set_member(index, route.get_first_member()));
        }
        match blocks.request().operation {
            Operation::Store => Self::Store(Store::new(blocks)),
            _ => Self::Restore(Restore::new(blocks, options, router, now)),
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

    /// Makes every decision that has become possible, and returns whether the outcome is settled. A store passes
    /// the runs that need room in an upload window to `queue_run`. A serial call asks about one run at a time.
    /// If more than [`HORIZON_BLOCKS`] blocks fail without a request, the remaining runs stay changed for a later event.
    pub(super) fn advance(
        &mut self,
        is_serial: bool,
        context: &mut Context,
        mut queue_run: impl FnMut(NodeId, usize),
    ) -> bool {
        let max_settled_count = self.blocks_mut().count_settled_blocks() + HORIZON_BLOCKS;
        self.blocks_mut().start_runs(is_serial);
        while !self.blocks_mut().is_complete() {
            match self {
                Self::Restore(restore) => restore.advance(context),
                Self::Store(store) => store.advance(context, &mut queue_run),
            }
            if !self.blocks_mut().start_runs(is_serial)
                || self.blocks_mut().count_settled_blocks() >= max_settled_count
            {
                break;
            }
        }
        self.blocks_mut().is_complete()
    }

    /// Handles the loss or the rejection of the request for block `index`. It is repeated if `may_retry` is set.
    pub(super) fn handle_lost_block(&mut self, index: usize, reason: Reason, may_retry: bool) {
        match self {
            Self::Restore(restore) => restore.handle_lost_block(index, reason, may_retry),
            Self::Store(store) => store.handle_lost_block(index, reason, may_retry),
        }
    }
}
