//! Moves blocks to their owners after a ring change. It opens no socket and reads no clock.
//! `journal/moves.md` has the reasons.
//!
//! The sender queues each block that it holds but does not own, and announces the queue to the owner. The owner
//! asks for an offer, reserves the blocks that it accepts, and reads them with a get of the lowest priority.
//! Each connection to another node is an [`Exchange`], which [`Rebalancer::poll`] starts.

mod drain;
mod exchange;
mod fetch;
mod incoming;
mod limit_waits;
mod outcome;
mod outgoing;
mod plan;
mod purge_history;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

pub use drain::{Drain, DrainEnd};
pub use exchange::Exchange;
pub(crate) use exchange::{HandshakeFailure, is_unknown_request};
use incoming::Incoming;
pub(crate) use incoming::MAX_RUNNING_PULLS;
use kvfence_core::membership::{PurgePosition, PurgeScope};
use kvfence_core::message::Rejection;
use kvfence_core::message::moves::{Offer, Receipt};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use limit_waits::LimitWaits;
use outgoing::Outgoing;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use purge_history::PurgeHistory;

use crate::store::BlockStore;

/// The longest time between two calls of [`Rebalancer::poll`].
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Counts the moves of all epochs. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct MoveCounters {
    /// Offered blocks that their owner has confirmed as held.
    pub delivered_blocks: Counter,
    /// Queued blocks that their owner did not take.
    pub declined_blocks: Counter,
    /// Blocks of other nodes that this node committed.
    pub received_blocks: Counter,
    /// Exchanges that ended in an error or a timeout.
    pub failed_exchanges: Counter,
}

/// The moves that are still to come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Whether the node has an epoch. Without one it has no blocks.
    pub has_epoch: bool,
    /// The blocks that wait for their owners.
    pub outgoing_count: u64,
    /// The part of `outgoing_count` that a drain also offers to substitutes.
    pub substituted_count: u64,
    /// The blocks that other nodes have announced or offered.
    pub incoming_count: u64,
    /// Whether the node still waits for the blocks that it has owned since its join.
    pub is_filling: bool,
    /// Whether the node has weight 0.
    pub is_draining: bool,
    /// Whether the node has weight 0, and staying in the ring would save no more blocks.
    pub is_drained: bool,
}

/// The moves of one epoch, in both directions. No lock is held for a time that depends on the block count.
pub struct Rebalancer {
    store: Arc<BlockStore>,
    counters: MoveCounters,
    purges: Mutex<PurgeHistory>,
    outgoing: Mutex<Outgoing>,
    incoming: Mutex<Incoming>,
    limit_waits: Mutex<LimitWaits>,
    /// Held while recent commits are neither in the store's list nor in `outgoing`.
    commit_queue_lock: Mutex<()>,
}

impl Rebalancer {
    /// `store` is empty, and needs only the purges after `last_purge`.
    pub fn new(store: Arc<BlockStore>, last_purge: PurgePosition, counters: MoveCounters) -> Arc<Self> {
        Arc::new(Self {
            purges: Mutex::new(PurgeHistory::new(last_purge)),
            outgoing: Mutex::new(Outgoing::new(counters.clone())),
            incoming: Mutex::default(),
            limit_waits: Mutex::default(),
            commit_queue_lock: Mutex::default(),
            store,
            counters,
        })
    }

    /// The epoch whose blocks it moves.
    pub fn epoch(&self) -> Epoch {
        self.store.epoch()
    }

    /// Applies the next purge to the store and to the moves in progress. Returns the number of blocks.
    pub fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope, now: Timestamp) -> usize {
        // The lock makes both steps atomic for an offer and for the check before a commit.
        let mut purges = self.purges.lock();
        purges.append_purge(position, scope.clone());
        self.store.purge(&scope.tenant, scope.model_version.as_deref(), now)
    }

    /// Follows `ring` and the store's new commits, and returns the exchanges to start. Call it from one thread,
    /// after [`POLL_INTERVAL`], a ring change, an announcement or the end of an exchange. After a ring change it
    /// may scan the store.
    pub fn poll(self: &Arc<Self>, ring: &Arc<Ring>, now: Timestamp) -> Vec<Exchange> {
        let own_epoch = self.store.epoch();
        let Some(own_index) = ring.members.iter().position(|member| member.epoch == own_epoch) else {
            return Vec::new();
        };
        // This precedes a scan, which would otherwise queue the same blocks again.
        self.queue_recent_commits(now);
        let plan = self.outgoing.lock().prepare_plan(ring, own_index);
        if let Some(mut plan) = plan {
            let owned_handles = plan.scan_store(&self.store);
            self.outgoing.lock().install_plan(plan, now);
            owned_handles.into_iter().for_each(|handle| self.store.set_moved(handle, false));
            self.incoming.lock().follow_ring(ring, own_index, now);
        }
        while self.outgoing.lock().remove_due_blocks(&self.store, now) {}
        let announcements = self.outgoing.lock().start_announcements(now);
        let pulls = self.incoming.lock().start_pulls(now);
        let announcements =
            announcements.into_iter().map(|(peer, count)| Exchange::announce(self.clone(), peer, count, now));
        let pulls = pulls.into_iter().map(|(peer, receipt)| Exchange::pull(self.clone(), peer, receipt, now));
        announcements.chain(pulls).collect()
    }

    fn queue_recent_commits(&self, now: Timestamp) {
        let _guard = self.commit_queue_lock.lock();
        for handles in self.store.take_recent_commits().chunks(outgoing::MAX_BATCH_BLOCKS) {
            self.outgoing.lock().queue_commits(handles, now);
        }
    }

    /// Refuses all further commits, and queues the earlier ones. [`Progress::is_drained`] is final only after this.
    pub fn refuse_puts(&self, now: Timestamp) {
        self.store.refuse_puts(now);
        self.queue_recent_commits(now);
    }

    /// Records an address check for `incarnation`, which shows that a member reaches this node if that is its own.
    pub fn record_address_check(&self, incarnation: u64) {
        if incarnation == self.epoch().incarnation {
            self.incoming.lock().record_contact();
        }
    }

    /// Records that a client has sent this node a read or a write.
    pub fn record_client_contact(&self) {
        self.incoming.lock().record_client_contact();
    }

    /// Handles `MoveRequest::Announce`. It also schedules a pull if it fails. The rejection makes a draining `sender`
    /// copy the blocks to this node's substitutes.
    pub fn handle_announcement(&self, sender: Epoch, block_count: u64) -> Result<(), Rejection> {
        let mut incoming = self.incoming.lock();
        incoming.handle_announcement(sender, block_count);
        if incoming.is_draining_source_unreachable(sender) {
            return Err(Rejection::Failed("the receiver cannot connect to the sender".to_owned()));
        }
        Ok(())
    }

    /// Answers `MoveRequest::List`, or returns `None` until `receiver` is in the ring and has answered the
    /// announcement that it needs, if any. The caller checks the lease.
    pub fn create_offer(&self, receiver: Epoch, receipt: Option<Receipt>, now: Timestamp) -> Option<Offer> {
        self.incoming.lock().record_contact();
        let last_purge = self.purges.lock().get_last_position();
        self.outgoing.lock().create_offer(&self.store, receiver, receipt, last_purge, now)
    }

    /// Returns the number of blocks that their current owners have declined during this node's drain, that no
    /// substitute holds, and that are still readable at `now`.
    pub fn count_declined_blocks(&self, now: Timestamp) -> usize {
        let mut handles = self.outgoing.lock().list_declined_blocks();
        handles.sort_unstable_by_key(|handle| handle.commit_id.0);
        handles.dedup_by_key(|handle| handle.commit_id);
        handles.into_iter().filter_map(|handle| self.store.export_block(handle, now)).count()
    }

    /// Whether blocks that this node owns wait on a member to which it cannot connect.
    pub fn has_unreachable_blocks(&self) -> bool {
        self.incoming.lock().has_unreachable_blocks()
    }

    /// Returns the progress at `now`.
    pub fn get_progress(&self, now: Timestamp) -> Progress {
        let (outgoing, incoming) = (self.outgoing.lock(), self.incoming.lock());
        Progress {
            has_epoch: true,
            outgoing_count: outgoing.count_pending_blocks(),
            substituted_count: outgoing.count_substituted_blocks(),
            incoming_count: incoming.count_pending_blocks(),
            is_filling: incoming.is_filling(now),
            is_draining: outgoing.is_draining(),
            is_drained: outgoing.is_drained(&self.store, now),
        }
    }
}
