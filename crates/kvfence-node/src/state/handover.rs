//! Moves each copy to its first target, and says under which ring that has ended. It opens no socket and reads no
//! clock. `journal/handover.md` has the argument.
//!
//! The sender queues each copy of which it is not the first target, and announces the queue. The target asks for an
//! offer, reserves the blocks that it accepts, reads them with a get of the lowest priority, and returns a receipt.
//! A copy with a record is offered until the target has written it, or has refused it for capacity.
//! Each connection to another node is an [`Exchange`], which [`Handover::poll`] starts.

mod drain;
mod exchange;
mod fetch;
mod limit_waits;
mod outcome;
mod queue;
mod receiver;
mod router;
mod sender;
#[cfg(test)]
mod tests;
mod timers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use drain::{Drain, DrainEnd};
pub use exchange::Exchange;
use kvfence_core::message::moves::{Offer, Receipt};
use kvfence_core::message::{CommitId, Rejection};
use kvfence_core::ring::{Epoch, MemberState};
use kvfence_core::time::Timestamp;
use limit_waits::LimitWaits;
use outcome::Outcome;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
pub(crate) use receiver::MAX_RUNNING_PULLS;
use receiver::Receiver;
pub use sender::DISK_HANDOVER_TIMEOUT;
use sender::{MAX_ENTRIES_PER_LOCK, Sender};
use timers::TimerTable;

use crate::state::store::{BlockStore, RingView};

/// The longest time between two calls of [`Handover::poll`].
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Counts the moves of all epochs. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct MoveCounters {
    /// Offered blocks that their target has confirmed as held.
    pub delivered_blocks: Counter,
    /// Offered blocks that their target did not take.
    pub declined_blocks: Counter,
    /// Blocks of other nodes that this node committed.
    pub received_blocks: Counter,
    /// Hot blocks of which another node has confirmed a replica. The other counters leave replicas out.
    pub replicated_blocks: Counter,
    /// Exchanges that ended in an error or a timeout.
    pub failed_exchanges: Counter,
}

/// The moves that are still to come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The node's state in the last ring that it has read. A node that is lost or not registered has none.
    pub member_state: Option<MemberState>,
    /// Whether the node takes no blocks. In an overdue drain that does not depend on `member_state`.
    pub is_standby: bool,
    /// Whether a member takes blocks, or may do so once it has joined.
    pub has_staying_member: bool,
    /// Whether the ring has changed since the last scan, so that the counts below are outdated.
    pub is_scan_pending: bool,
    /// The copies that wait for a receipt.
    pub outgoing_count: u64,
    /// The copies in memory for which a join or this node's drain waits.
    pub required_count: u64,
    /// The size of those of which the node is no target.
    pub displaced_bytes: u64,
    /// Like `required_count`, for the copies that are only on a drive.
    pub required_disk_count: u64,
    /// The blocks that other nodes have announced or offered.
    pub incoming_count: u64,
    /// Whether another node has offered a block from a drive.
    pub has_disk_offer: bool,
    /// Whether the node cannot pull from most of the members that have announced blocks.
    pub has_failed_sources: bool,
    /// Whether the node takes no blocks, and has handed over all that it has.
    pub is_drained: bool,
}

#[derive(Default)]
struct State {
    sender: Sender,
    receiver: Receiver,
    limit_waits: LimitWaits,
    timers: TimerTable,
}

/// The moves of one epoch, in both directions. Its lock is acquired before the store's, and is never held for a time
/// that depends on the number of blocks.
pub struct Handover {
    store: Arc<BlockStore>,
    counters: MoveCounters,
    /// The payload bytes sent to receivers since the last [`Self::poll`].
    sent_bytes: AtomicU64,
    state: Mutex<State>,
}

impl Handover {
    /// Creates the handover of an empty `store`.
    pub fn new(store: Arc<BlockStore>, counters: MoveCounters) -> Arc<Self> {
        Arc::new(Self { store, counters, sent_bytes: AtomicU64::new(0), state: Mutex::default() })
    }

    /// The epoch whose blocks it moves.
    pub fn epoch(&self) -> Epoch {
        self.store.epoch()
    }

    /// Follows the store's ring and its new copies, and returns the exchanges to start. Call it from one thread, after
    /// [`POLL_INTERVAL`], a ring change, an announcement or the end of an exchange. It may scan the store.
    pub fn poll(self: &Arc<Self>, now: Timestamp) -> Vec<Exchange> {
        self.state.lock().timers.expire(now);
        self.scan_if_due(now);
        self.queue_unscanned_copies(now);
        self.queue_replicas(now);
        let view = self.store.get_ring_view();
        let State { sender, receiver, timers, .. } = &mut *self.state.lock();
        sender.record_sent_bytes(self.sent_bytes.swap(0, Ordering::Relaxed), now);
        sender.reroute_copies(timers, now);
        let announcements = sender.poll_announcements(timers, now).into_iter();
        let announcements =
            announcements.map(|(peer, count)| Exchange::announce(self.clone(), peer, count, now));
        let pulls = receiver.poll_pulls(&view, timers, now).into_iter();
        announcements
            .chain(pulls.map(|(peer, receipt)| Exchange::pull(self.clone(), peer, receipt, now)))
            .collect()
    }

    fn scan_if_due(&self, now: Timestamp) {
        let (view, block_count) = (self.store.get_ring_view(), self.store.get_usage().block_count);
        let disk_entry_count = self.store.count_disk_entries();
        let router = {
            let State { sender, timers, .. } = &mut *self.state.lock();
            sender.poll_scan(&view, (block_count, disk_entry_count), timers, now)
        };
        let Some(router) = router else { return };
        // The scan sees these copies too.
        self.store.take_unscanned(view.targets_version());
        let previous = self.state.lock().sender.get_router();
        let plan = router.scan_store(&self.store, &previous);
        let _previous_queues = {
            let State { sender, timers, .. } = &mut *self.state.lock();
            sender.handle_scan(router, plan, timers)
        };
    }

    /// Queues the copies that the last scan has missed, and completes the handover if no further one can be required.
    fn queue_unscanned_copies(&self, now: Timestamp) {
        let router = self.state.lock().sender.get_router();
        let unscanned = self.store.take_unscanned(router.view().targets_version());
        for handles in unscanned.copies.chunks(MAX_ENTRIES_PER_LOCK) {
            let plan = router.route_copies(&self.store, handles);
            let State { sender, timers, .. } = &mut *self.state.lock();
            // A duplicate inherits the first target's age only until that copy expires.
            sender.handle_copies(plan, self.store.has_any_max_age(), timers, now);
        }
        if unscanned.older_reservations.into_iter().all(|placement| router.view().is_target(placement)) {
            self.state.lock().sender.try_complete(now);
        }
    }

    /// Queues the copies that have become hot. No handover waits for them, and a scan drops them.
    fn queue_replicas(&self, now: Timestamp) {
        let router = self.state.lock().sender.get_router();
        for handles in self.store.take_hot_copies().chunks(MAX_ENTRIES_PER_LOCK) {
            let plan = router.route_replicas(handles);
            let State { sender, timers, .. } = &mut *self.state.lock();
            sender.handle_copies(plan, true, timers, now);
        }
    }

    /// Returns the highest member revision under which each copy and each open reservation is on a target, or has a
    /// receipt from one. It is 0 before the first.
    pub fn get_handed_over_revision(&self) -> u64 {
        self.compute_revision(Sender::get_completed_view)
    }

    /// Like [`Self::get_handed_over_revision`], without the copies that are only on a drive.
    pub fn get_memory_handed_over_revision(&self) -> u64 {
        self.compute_revision(Sender::get_memory_completed_view)
    }

    fn compute_revision(&self, get_completed_view: fn(&Sender) -> &RingView) -> u64 {
        let (state, view) = (self.state.lock(), self.store.get_ring_view());
        let completed = get_completed_view(&state.sender);
        match completed.own_index() {
            None => 0,
            Some(_) if completed.targets_version() == view.targets_version() => view.member_revision(),
            Some(_) => completed.member_revision(),
        }
    }

    /// Returns the progress.
    pub fn get_progress(&self) -> Progress {
        let (state, view) = (self.state.lock(), self.store.get_ring_view());
        let completed = state.sender.get_completed_view();
        let is_standby = [&*view, completed].map(|view| view.get_own_state() == Some(MemberState::Standby));
        // A joiner has completed a handover as `Standby` before it took blocks.
        let is_current = completed.targets_version() == view.targets_version()
            || (completed.is_leaving(self.epoch()) && completed.stored_state() == Some(MemberState::Standby));
        Progress {
            member_state: view.stored_state(),
            is_standby: is_standby[0],
            has_failed_sources: state.receiver.has_failed_sources(),
            has_staying_member: view.has_staying_member(),
            is_scan_pending: state.sender.is_outdated(&view),
            outgoing_count: state.sender.count_pending_blocks(),
            required_count: state.sender.get_required_counts().in_memory,
            displaced_bytes: state.sender.get_required_counts().displaced_bytes,
            required_disk_count: state.sender.get_required_counts().on_disk,
            incoming_count: state.receiver.count_pending_blocks(),
            has_disk_offer: state.receiver.has_disk_offer(),
            is_drained: is_standby == [true; 2] && is_current,
        }
    }

    /// Stops waiting for rings: the node takes no further block, and each target decides by the ring that it has. With
    /// `planned_end`, idle targets get the blocks that a slow one would not have by then.
    pub(crate) fn set_drain_overdue(&self, planned_end: Option<Timestamp>) {
        self.store.withdraw_node();
        self.state.lock().sender.set_drain_overdue(planned_end);
    }

    /// Records `byte_count` bytes of payload in the replies to a `MoveRequest::Get`.
    pub(crate) fn record_sent_bytes(&self, byte_count: usize) {
        self.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Returns the number of blocks that a drain would lose if it ended at `now`. It scans the memory.
    pub fn count_lost_blocks(&self, now: Timestamp) -> u64 {
        self.store.count_unconfirmed_blocks(now)
    }

    /// Answers `MoveRequest::Announce`. The caller checks the lease.
    pub fn handle_announcement(&self, sender: Epoch, block_count: u64) -> Result<(), Rejection> {
        let State { receiver, timers, .. } = &mut *self.state.lock();
        receiver.handle_announcement(&self.store.get_ring_view(), sender, block_count, timers)
    }

    /// Answers `MoveRequest::List`. The caller checks the lease.
    pub fn handle_list(&self, receiver: Epoch, receipt: Option<Receipt>, now: Timestamp) -> Offer {
        let State { sender, timers, .. } = &mut *self.state.lock();
        if let Some(receipt) = receipt {
            sender.handle_receipt((&self.store, &self.counters), (receiver, receipt), timers, now);
        }
        sender.create_offer(&self.store, receiver, timers, now)
    }

    fn handle_announcement_end(&self, receiver: Epoch, outcome: Outcome, now: Timestamp) {
        let is_failed = matches!(outcome, Outcome::Failed);
        self.counters.failed_exchanges.inc_by(is_failed.into());
        let State { sender, timers, .. } = &mut *self.state.lock();
        sender.handle_announcement_end(receiver, is_failed, timers, now);
    }

    fn handle_pull_end(&self, sender: Epoch, outcome: Outcome, now: Timestamp) {
        let State { receiver, timers, .. } = &mut *self.state.lock();
        self.counters.failed_exchanges.inc_by(receiver.handle_pull_end(sender, outcome, timers, now).into());
    }

    /// See [`Receiver::handle_offer`].
    fn handle_offer(&self, sender: Epoch, offer: &Offer) -> bool {
        self.state.lock().receiver.handle_offer(sender, offer)
    }

    fn handle_commit(&self, sender: Epoch) {
        self.state.lock().receiver.handle_commit(sender);
    }

    /// See [`Receiver::handle_damage`].
    fn handle_damage(&self, sender: Epoch, commit_id: CommitId) -> bool {
        self.state.lock().receiver.handle_damage(sender, commit_id)
    }

    /// Returns whether a pull should ask again for a block for which unfinished writes leave no room.
    fn handle_limit_refusal(&self, tenant: &str, now: Timestamp) -> bool {
        self.state.lock().limit_waits.record_refusal(tenant, now)
    }

    fn handle_reservation(&self, tenant: &str) {
        self.state.lock().limit_waits.record_reservation(tenant);
    }
}
