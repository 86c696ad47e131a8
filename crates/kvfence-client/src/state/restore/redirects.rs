//! Follows a node's redirect to the replica of a block, and returns to that node unless the replica delivers.
//!
//! The block stays located throughout, so the search and its misses do not depend on redirects. Each block is redirected
//! at most once.

use std::collections::BTreeMap;

use kvfence_core::location::Placement;
use kvfence_core::message::Commit;
use kvfence_core::message::redirects::{Redirect, Redirection};
use kvfence_core::ring::Epoch;

use super::steps::{ReadBlocks, ReadStep};
use crate::state::action::NodeId;
use crate::state::balance::CacheRule;
use crate::state::context::Context;

/// A backlog of fewer blocks is not worth a further request.
const MIN_BACKLOG_BLOCK_COUNT: u64 = 4;

/// The node that has redirected a block.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Origin {
    node: NodeId,
    epoch: Epoch,
    backlog_bytes: u64,
}

/// What the blocks of one get have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AtReplica {
        replica: NodeId,
        origin: Origin,
    },
    Returned {
        is_replica_absent: bool,
    },
    /// Returned from a replica that did not begin it in time.
    Overloaded,
}

/// Whether the breaker of a target of block `index` is open. A redirect would be in vain, and a replica's
/// transfer to a slow node would hold up the link.
fn has_avoided_target(index: usize, blocks: &ReadBlocks, context: &Context) -> bool {
    context.health.has_open_breaker() && {
        let targets = context.view.list_targets(Placement::from_run_key(&blocks.get_run_keys(index)[0]));
        targets.into_iter().any(|node| !context.health.is_closed(node))
    }
}

/// By index, the redirected blocks and their commits at the origin.
#[derive(Default)]
pub(super) struct Redirects(BTreeMap<usize, (Stage, Commit)>);

impl Redirects {
    /// Returns the origin of block `index` if the block's node is its replica.
    fn find_origin(&self, index: usize, blocks: &ReadBlocks) -> Option<Origin> {
        match self.0.get(&index)?.0 {
            Stage::AtReplica { replica, origin } if replica == blocks.get_node(index) => Some(origin),
            _ => None,
        }
    }

    /// Returns the epoch under which the host cache keeps block `index`, unless that is its node's.
    pub(super) fn find_cache_epoch(&self, index: usize, blocks: &ReadBlocks) -> Option<Epoch> {
        self.find_origin(index, blocks).map(|origin| origin.epoch)
    }

    /// Records that block `index` has returned because its replica was overloaded, and not because that has failed.
    pub(super) fn record_overload(&mut self, index: usize) {
        self.0.entry(index).and_modify(|(stage, _)| *stage = Stage::Overloaded);
    }

    pub(super) fn was_overloaded(&self, index: usize) -> bool {
        matches!(self.0.get(&index), Some((Stage::Overloaded, _)))
    }

    /// Returns the index behind the last redirected block. The blocks before it were requested without waiting for each
    /// other's locations, and a second request does not wait either.
    pub(super) fn find_end(&self) -> usize {
        self.0.last_key_value().map_or(0, |(&index, _)| index + 1)
    }

    /// Whether two blocks of one node can be in the same get. A run that cannot be redirected gets its own, because its
    /// node has more load and needs to redirect the others.
    pub(super) fn may_share_get(
        &self,
        first: usize,
        second: usize,
        blocks: &ReadBlocks,
        context: &Context,
    ) -> bool {
        let get_stage = |index| self.0.get(&index).map(|&(stage, _)| stage);
        get_stage(first) == get_stage(second)
            && (blocks.find_run(first) == blocks.find_run(second)
                || has_avoided_target(first, blocks, context) == has_avoided_target(second, blocks, context))
    }

    /// Returns the redirection and the cache rule of a get for the blocks at `indexes`, which may share it.
    pub(super) fn prepare_get(
        &self,
        indexes: &[usize],
        blocks: &ReadBlocks,
        context: &Context,
    ) -> (Redirection, CacheRule) {
        let node = blocks.get_node(indexes[0]);
        // Each redirect costs a round trip, and so does the way back.
        let round_trip = context.pool.get_min_round_trip(node);
        let cost_bytes = (context.download_window.rate.bytes_per_second() * round_trip.as_secs_f64()) as u64;
        let cost_bytes = cost_bytes.max(MIN_BACKLOG_BLOCK_COUNT * blocks.block_bytes() as u64);
        if let Some(Origin { node: origin, epoch, backlog_bytes }) = self.find_origin(indexes[0], blocks) {
            let commits = indexes.iter().map(|index| self.0[index].1).collect();
            let rule = CacheRule::for_replicas(context.health.get_cache_weight(origin), epoch, commits);
            return (
                Redirection::Followed { max_backlog_bytes: backlog_bytes.saturating_add(cost_bytes) },
                rule,
            );
        }
        let redirection = match self.0.get(&indexes[0]) {
            Some((Stage::Returned { is_replica_absent: true }, _)) => Redirection::ReplicaAbsent,
            Some(_) => Redirection::Forbidden,
            None if has_avoided_target(indexes[0], blocks, context) => Redirection::Forbidden,
            None => Redirection::Allowed { max_backlog_bytes: cost_bytes },
        };
        (redirection, CacheRule::new(context.health.get_cache_weight(node)))
    }

    /// Handles the `redirect` of block `index` by its node. Returns `false` if the get did not allow it.
    pub(super) fn follow_redirect(
        &mut self,
        index: usize,
        redirect: Redirect,
        blocks: &mut ReadBlocks,
        context: &Context,
    ) -> bool {
        if self.0.contains_key(&index) {
            return self.return_block(index, false, blocks);
        }
        let node = blocks.get_node(index);
        let origin =
            Origin { node, epoch: context.pool.get_epoch(node), backlog_bytes: redirect.backlog_bytes };
        let is_usable = |replica| {
            context.health.is_closed(replica)
                && context.find_failure(replica).is_none()
                && !context.pool.is_shedding(replica, context.now)
        };
        let stage = match context.view.find_incarnation(redirect.incarnation) {
            Some(replica) if is_usable(replica) => {
                blocks.set_node(index, replica, &context.view);
                Stage::AtReplica { replica, origin }
            }
            replica => Stage::Returned { is_replica_absent: replica.is_none() },
        };
        self.0.insert(index, (stage, redirect.commit));
        blocks.set_step(index, ReadStep::Located);
        true
    }

    /// Locates block `index` at its origin again, if it is at its replica. Returns whether it was.
    pub(super) fn return_block(
        &mut self,
        index: usize,
        is_replica_absent: bool,
        blocks: &mut ReadBlocks,
    ) -> bool {
        let Some(origin) = self.find_origin(index, blocks) else { return false };
        self.0.entry(index).and_modify(|(stage, _)| *stage = Stage::Returned { is_replica_absent });
        blocks.restore_node(index, origin.node);
        blocks.set_step(index, ReadStep::Located);
        true
    }
}
