//! Decides, run by run, which blocks of a get another node should send.

use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::Batch;
use kvfence_core::message::redirects::{Redirect, Redirection};
use kvfence_core::time::Timestamp;

use super::transfer_queue::TransferQueue;
use crate::state::node::NodeState;
use crate::state::store::{BlockStore, FoundCopy, OtherCopy};

/// Sees the blocks in memory of one get, in their order.
pub(super) struct Redirector<'a> {
    node: &'a NodeState,
    store: &'a BlockStore,
    batch: &'a Batch,
    redirection: Redirection,
    block_bytes: u64,
    /// The link's backlog, with the blocks of this get that stay.
    backlog_bytes: u64,
    /// The previous block's placement, and the backlog at the start of its run.
    run: Option<(Placement, u64)>,
    has_requests: bool,
}

impl<'a> Redirector<'a> {
    pub(super) fn new(
        (node, store): (&'a NodeState, &'a BlockStore),
        transfers: &TransferQueue,
        (batch, block_bytes): (&'a Batch, usize),
        redirection: Redirection,
        now: Timestamp,
    ) -> Self {
        let backlog_bytes = match redirection {
            Redirection::Forbidden | Redirection::ReplicaAbsent => 0,
            Redirection::Allowed { .. } | Redirection::Followed { .. } => {
                let tenant = Some(batch.namespace.tenant.clone());
                transfers
                    .scheduled()
                    .update(now, |scheduler, id, now| scheduler.count_link_backlog(id, &tenant, now))
            }
        };
        Self {
            node,
            store,
            batch,
            redirection,
            block_bytes: block_bytes as u64,
            backlog_bytes,
            run: None,
            has_requests: false,
        }
    }

    /// Returns `None` if this node is to send the block.
    pub(super) fn redirect_block(
        &mut self,
        key: &BlockKey,
        copy: FoundCopy,
        now: Timestamp,
    ) -> Option<Redirect> {
        self.run.take_if(|(placement, _)| *placement != copy.placement);
        let (_, backlog_bytes) = *self.run.get_or_insert((copy.placement, self.backlog_bytes));
        let name = (&self.batch.namespace, key);
        let other_copy = match self.redirection {
            Redirection::Allowed { max_backlog_bytes } if backlog_bytes > max_backlog_bytes => {
                self.store.find_other_copy(name, true, now)
            }
            Redirection::Followed { max_backlog_bytes } if backlog_bytes > max_backlog_bytes => {
                self.store.find_other_copy(name, false, now)
            }
            Redirection::ReplicaAbsent => {
                self.store.forget_replica(&self.batch.namespace, key);
                OtherCopy::None
            }
            _ => OtherCopy::None,
        };
        match other_copy {
            OtherCopy::Held(incarnation) => {
                return Some(Redirect { incarnation, backlog_bytes, commit: copy.commit });
            }
            OtherCopy::Requested => self.has_requests = true,
            OtherCopy::None => {}
        }
        self.backlog_bytes += self.block_bytes;
        None
    }

    /// Starts the offers of the requested replicas, so that one has all blocks of a run.
    pub(super) fn finish(self) {
        if self.has_requests {
            self.node.request_handover_poll();
        }
    }
}
