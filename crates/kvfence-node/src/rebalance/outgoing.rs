//! The sender's side: which blocks go to which owner, and when the local copies are removed.
//!
//! A ring change moves the blocks that a new member owns, or all blocks of a draining node. A later commit of a
//! block that this node does not own comes from a client with an older ring, or from one that avoids the owner.
//! Such a block is copied, and the local copy is left to eviction, because that client may still read it here.
//! If its owner drains or is lost, it is copied to the next one.
//!
//! Blocks are offered only to a member that some node has reached at its address, so an unreachable joiner is not ready.
//! A copy is removed only while the member that confirmed it is its owner, and never if this node has meanwhile
//! confirmed it to another member.
//!
//! A draining node suspects a member that fails its announcements, or that has yet to learn that it is reachable. It
//! offers that member's blocks to its substitutes as well, because clients that cannot use the member look there.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::membership::PurgePosition;
use kvfence_core::message::CommitId;
use kvfence_core::message::moves::{Offer, OfferedBlock, Receipt};
use kvfence_core::placement::Placement;
use kvfence_core::ring::{Epoch, Member, Ring};
use kvfence_core::time::Timestamp;

use super::MoveCounters;
use super::outcome::Outcome;
use super::plan::{Entry, Plan, find_substitute};
use crate::store::{BlockHandle, BlockStore};

/// The most blocks in an offer, and in any other step under the lock.
pub(super) const MAX_BATCH_BLOCKS: usize = 128;
/// A moved block stays readable for this long, for a reader that has missed it on its new owner.
pub(super) const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// If all members drain, one with blocks waits for this long, because a node that has started may have yet to register.
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Within this time of a ring change, a commit on the previous owner is taken to come from an older ring.
const RING_PROPAGATION_TIME: Duration = Duration::from_secs(5);
/// Clients are taken to use an owner again once none has stored its blocks here for this long.
pub(super) const SUBSTITUTE_IDLE_TIME: Duration = Duration::from_secs(20);
/// The most blocks that wait for all avoided owners together. Later ones stay here.
const MAX_DEFERRED_BLOCKS: usize = 1 << 18;
/// An owner that has blocks waiting and asks for none is reminded after this time.
pub(super) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RUNNING_ANNOUNCEMENTS: usize = 16;
/// A member is suspected after two failed announcements that are this far apart, with no answered one in between.
const SUSPICION_DELAY: Duration = Duration::from_secs(1);

/// The signs during this node's drain that clients cannot use a member.
#[derive(Clone, Copy, Default)]
struct Suspicion {
    /// The ends of the first and the last announcement that have failed since the last answered one.
    failure_times: Option<(Timestamp, Timestamp)>,
    /// Whether the member's last receipt says that it does not know that it is reachable.
    is_unconfirmed: bool,
}

impl Suspicion {
    fn is_raised(&self) -> bool {
        self.is_unconfirmed || self.failure_times.is_some_and(|(first, last)| last >= first + SUSPICION_DELAY)
    }
}

/// The blocks for one member.
#[derive(Default)]
struct Destination {
    /// When the member appeared in the ring, until it has received its blocks.
    joined_at: Option<Timestamp>,
    queue: VecDeque<Entry>,
    /// The blocks of the last offer, until its receipt.
    offered: Vec<Entry>,
    offer_id: u64,
    /// The blocks that the member did not take during this node's drain.
    declined: Vec<BlockHandle>,
    /// The blocks that clients stored here while they avoided the member, and the time of the last one.
    deferred: Vec<BlockHandle>,
    deferred_at: Timestamp,
    next_announcement_at: Timestamp,
    /// Whether the member runs a release without moves.
    is_unsupported: bool,
    /// Whether the member has answered an announcement, or says that another member has reached it. Its pulls alone
    /// do not show that readers can connect to it.
    is_reachable: bool,
    /// Whether the member waits for an announcement before its first offer, even if that will be empty.
    is_announcement_requested: bool,
    suspicion: Suspicion,
}

impl Destination {
    fn count_pending_blocks(&self) -> u64 {
        (self.queue.len() + self.offered.len()) as u64
    }
}

pub(super) struct Outgoing {
    counters: MoveCounters,
    /// The ring of the last plan. It is empty before the first.
    ring: Arc<Ring>,
    own_index: usize,
    placement: Placement,
    /// One for each member of `ring`.
    destinations: Vec<Destination>,
    /// See [`Plan::suspected_indexes`].
    suspected_indexes: Vec<usize>,
    /// The commits that an owner or a substitute has confirmed since the last plan, if that has suspected members.
    delivered_commits: HashSet<CommitId>,
    /// The moved blocks, each with the end of its grace period and the member that confirmed it.
    removals: VecDeque<(Timestamp, Epoch, BlockHandle)>,
    /// The commits that this node has confirmed to a sender while it had moves of its own in progress.
    retained_commits: HashSet<CommitId>,
    /// When this node saw its weight of 0, and the end of the last grace period that the drain waits for.
    marked_at: Timestamp,
    grace_end: Timestamp,
    /// See [`JOIN_TIMEOUT`]. `None` while any member has a weight.
    join_deadline: Option<Timestamp>,
    last_offer_id: u64,
    running_announcement_count: usize,
}

impl Outgoing {
    pub(super) fn new(counters: MoveCounters) -> Self {
        Self {
            counters,
            ring: Arc::default(),
            own_index: 0,
            placement: Placement::default(),
            destinations: Vec::new(),
            suspected_indexes: Vec::new(),
            delivered_commits: HashSet::new(),
            removals: VecDeque::new(),
            retained_commits: HashSet::new(),
            marked_at: Timestamp::ZERO,
            grace_end: Timestamp::ZERO,
            join_deadline: None,
            last_offer_id: 0,
            running_announcement_count: 0,
        }
    }

    pub(super) fn is_draining(&self) -> bool {
        self.ring.members.get(self.own_index).is_some_and(|member| member.weight == 0)
    }

    fn find_index(&self, epoch: Epoch) -> Option<usize> {
        self.ring.members.iter().position(|member| member.epoch == epoch)
    }

    /// Returns the index of the owner of `handle`, unless that is this node or all members drain.
    fn find_other_owner(&self, handle: &BlockHandle) -> Option<usize> {
        let index = self.placement.find_owner(handle.placement_hash)?;
        (index != self.own_index && self.ring.members[index].weight > 0).then_some(index)
    }

    /// Returns the indexes in `ring` of the suspected members, or none if no member could be their substitute.
    fn list_suspected_indexes(&self, ring: &Ring) -> Vec<usize> {
        let suspects =
            self.ring.members.iter().zip(&self.destinations).filter(|(_, to)| to.suspicion.is_raised());
        let epochs: HashSet<_> = suspects.map(|(member, _)| member.epoch).collect();
        let (suspected_indexes, other_indexes): (Vec<_>, Vec<_>) = (0..ring.members.len())
            .filter(|&index| ring.members[index].weight > 0)
            .partition(|&index| epochs.contains(&ring.members[index].epoch));
        if other_indexes.is_empty() { Vec::new() } else { suspected_indexes }
    }

    fn has_changed_suspects(&self) -> bool {
        self.is_draining() && self.list_suspected_indexes(&self.ring) != self.suspected_indexes
    }

    /// Returns an empty plan if the members of `ring`, or the suspected ones, differ from those of the last plan.
    pub(super) fn prepare_plan(&self, ring: &Arc<Ring>, own_index: usize) -> Option<Plan> {
        if (Arc::ptr_eq(ring, &self.ring) || ring.members == self.ring.members)
            && !self.has_changed_suspects()
        {
            return None;
        }
        let previous: HashMap<_, _> =
            self.ring.members.iter().map(|member| member.epoch).zip(&self.destinations).collect();
        let is_draining = ring.members[own_index].weight == 0;
        let queues = ring.members.iter().enumerate().map(|(index, member)| {
            let is_affected = match previous.get(&member.epoch) {
                Some(known) => !known.is_unsupported && (is_draining || known.joined_at.is_some()),
                None => is_draining || !previous.is_empty(),
            };
            (is_affected && index != own_index && member.weight > 0).then(VecDeque::new)
        });
        let owners: HashSet<_> =
            ring.members.iter().filter(|member| member.weight > 0).map(|member| member.epoch).collect();
        let is_lost = |(_, member): &(usize, &Member)| member.weight > 0 && !owners.contains(&member.epoch);
        Some(Plan {
            ring: ring.clone(),
            own_index,
            placement: Placement::new(ring),
            queues: queues.collect(),
            previous_placement: self.placement.clone(),
            lost_indexes: self.ring.members.iter().enumerate().filter(is_lost).map(|entry| entry.0).collect(),
            inherited_entries: vec![Vec::new(); ring.members.len()],
            suspected_indexes: self.list_suspected_indexes(ring),
        })
    }

    pub(super) fn install_plan(&mut self, plan: Plan, now: Timestamp) {
        let epochs = self.ring.members.iter().map(|member| member.epoch);
        let mut previous: HashMap<_, _> = epochs.zip(self.destinations.drain(..)).collect();
        for ((member, queue), entries) in
            plan.ring.members.iter().zip(plan.queues).zip(plan.inherited_entries)
        {
            let known = previous.remove(&member.epoch).filter(|_| member.weight > 0);
            self.destinations.push(match queue {
                Some(queue) => {
                    let suspicion = known.as_ref().map(|known| known.suspicion).unwrap_or_default();
                    let (joined_at, is_reachable) =
                        known.map_or((Some(now), false), |known| (known.joined_at, known.is_reachable));
                    Destination { joined_at, queue, is_reachable, suspicion, ..Destination::default() }
                }
                None => {
                    let mut destination = known.unwrap_or_default();
                    if member.weight > 0 && !destination.is_unsupported {
                        destination.queue.extend(entries);
                    }
                    destination
                }
            });
        }
        let was_draining = self.is_draining();
        self.suspected_indexes = plan.suspected_indexes;
        self.delivered_commits.clear();
        (self.ring, self.own_index, self.placement) = (plan.ring, plan.own_index, plan.placement);
        if self.is_draining() && !was_draining {
            (self.marked_at, self.grace_end) = (now, now + GRACE_PERIOD);
        }
        let has_receiver = self.ring.members.iter().any(|member| member.weight > 0);
        self.join_deadline = (!has_receiver).then(|| self.join_deadline.unwrap_or(now + JOIN_TIMEOUT));
    }

    /// Queues those of the store's new commits that another member owns.
    pub(super) fn queue_commits(&mut self, handles: &[BlockHandle], now: Timestamp) {
        let is_draining = self.is_draining();
        let has_room =
            self.destinations.iter().map(|to| to.deferred.len()).sum::<usize>() < MAX_DEFERRED_BLOCKS;
        for &handle in handles {
            let Some(index) = self.find_other_owner(&handle) else { continue };
            if self.suspected_indexes.contains(&index) {
                let substitute = find_substitute(
                    &self.ring,
                    &self.placement,
                    &self.suspected_indexes,
                    handle.placement_hash,
                );
                if let Some(substitute) = substitute.filter(|&index| !self.destinations[index].is_unsupported)
                {
                    self.destinations[substitute].queue.push_back(Entry { handle, is_removable: false });
                }
            }
            let destination = &mut self.destinations[index];
            if destination.is_unsupported {
                continue;
            }
            if is_draining || destination.joined_at.is_some_and(|time| now < time + RING_PROPAGATION_TIME) {
                destination.queue.push_back(Entry { handle, is_removable: false });
            } else {
                destination.deferred.extend(has_room.then_some(handle));
                destination.deferred_at = now;
            }
        }
    }

    /// Keeps the moves in progress from removing a commit. The caller has found it in the store under this lock.
    pub(super) fn retain_commit(&mut self, commit_id: CommitId) {
        if self.has_moves_in_progress() {
            self.retained_commits.insert(commit_id);
        }
    }

    fn has_moves_in_progress(&self) -> bool {
        !self.removals.is_empty() || self.count_pending_blocks() > 0
    }

    /// Removes the next moved blocks from `store`. Returns `false` if no grace period has ended. A draining node
    /// keeps all blocks.
    pub(super) fn remove_due_blocks(&mut self, store: &BlockStore, now: Timestamp) -> bool {
        let due_count = self.removals.partition_point(|&(time, ..)| time <= now).min(MAX_BATCH_BLOCKS);
        for &(_, receiver, handle) in self.removals.range(..due_count) {
            let owner = self.find_other_owner(&handle).map(|index| self.ring.members[index].epoch);
            if owner == Some(receiver)
                && !self.retained_commits.contains(&handle.commit_id)
                && !self.is_draining()
            {
                store.remove_block(handle);
            }
        }
        self.removals.drain(..due_count);
        if !self.has_moves_in_progress() {
            (self.removals, self.retained_commits) = Default::default();
        }
        due_count > 0
    }

    /// Returns the members to announce to, each with its block count. [`Self::finish_announcement`] must follow.
    pub(super) fn start_announcements(&mut self, now: Timestamp) -> Vec<(Member, u64)> {
        let mut announcements = Vec::new();
        for (member, destination) in self.ring.members.iter().zip(&mut self.destinations) {
            if now >= destination.deferred_at + SUBSTITUTE_IDLE_TIME {
                let handles = std::mem::take(&mut destination.deferred).into_iter();
                destination.queue.extend(handles.map(|handle| Entry { handle, is_removable: false }));
            }
            let block_count = destination.count_pending_blocks();
            if block_count == 0 {
                destination.joined_at.take_if(|time| now >= *time + RING_PROPAGATION_TIME);
                (destination.queue, destination.next_announcement_at) = (VecDeque::new(), Timestamp::ZERO);
            }
            let is_due = block_count > 0 && now >= destination.next_announcement_at;
            if (is_due || destination.is_announcement_requested)
                && self.running_announcement_count < MAX_RUNNING_ANNOUNCEMENTS
            {
                destination.is_announcement_requested = false;
                destination.next_announcement_at = now + ANNOUNCEMENT_INTERVAL;
                self.running_announcement_count += 1;
                announcements.push((member.clone(), block_count));
            }
        }
        announcements
    }

    pub(super) fn finish_announcement(&mut self, receiver: Epoch, outcome: Outcome, now: Timestamp) {
        self.running_announcement_count -= 1;
        let Some(index) = self.find_index(receiver) else { return };
        let (is_draining, destination) = (self.is_draining(), &mut self.destinations[index]);
        destination.is_reachable |= matches!(outcome, Outcome::Complete);
        let failure_times = &mut destination.suspicion.failure_times;
        *failure_times = (is_draining && matches!(outcome, Outcome::Failed))
            .then(|| (failure_times.map_or(now, |(first, _)| first), now));
        if matches!(outcome, Outcome::Unsupported) {
            self.counters.declined_blocks.inc_by(destination.count_pending_blocks());
            let mut declined = std::mem::take(&mut destination.declined);
            declined.extend(destination.queue.iter().filter(|_| is_draining).map(|entry| entry.handle));
            *destination = Destination { is_unsupported: true, declined, ..Destination::default() };
        }
    }

    pub(super) fn create_offer(
        &mut self,
        store: &BlockStore,
        receiver: Epoch,
        receipt: Option<Receipt>,
        last_purge: PurgePosition,
        now: Timestamp,
    ) -> Option<Offer> {
        let index = self.find_index(receiver)?;
        self.destinations[index].is_reachable |= receipt == Some(Receipt::REACHED);
        if let Some(receipt) = receipt.filter(|receipt| receipt.offer_id == self.destinations[index].offer_id)
        {
            self.apply_receipt(store, index, &receipt, now);
        }
        let destination = &mut self.destinations[index];
        if !destination.is_reachable {
            // The last announcement may have preceded the receiver's first lease.
            destination.is_announcement_requested = true;
            return None;
        }
        destination.offered.drain(..).rev().for_each(|entry| destination.queue.push_front(entry));
        let mut blocks = Vec::new();
        while blocks.len() < MAX_BATCH_BLOCKS
            && let Some(entry) = destination.queue.pop_front()
        {
            if let Some((block, metadata)) = store.export_block(entry.handle, now) {
                let (namespace, key) = (block.namespace().clone(), *block.key());
                blocks.push(OfferedBlock { namespace, key, commit_id: entry.handle.commit_id, metadata });
                destination.offered.push(entry);
            }
        }
        self.last_offer_id += 1;
        destination.offer_id = self.last_offer_id;
        // Only another announcement can confirm or refute a failed one.
        if destination.suspicion.failure_times.is_none() {
            destination.next_announcement_at =
                if blocks.is_empty() { now } else { now + ANNOUNCEMENT_INTERVAL };
        }
        let pending_count = destination.count_pending_blocks();
        Some(Offer { id: self.last_offer_id, last_purge, blocks, pending_count })
    }

    fn apply_receipt(&mut self, store: &BlockStore, index: usize, receipt: &Receipt, now: Timestamp) {
        let (receiver, is_draining) = (self.ring.members[index].epoch, self.is_draining());
        let Destination { offered, declined, suspicion, .. } = &mut self.destinations[index];
        suspicion.is_unconfirmed = is_draining && receipt.is_held.len() > offered.len();
        for (entry, &is_held) in offered.drain(..).zip(&receipt.is_held) {
            let commit_id = entry.handle.commit_id;
            if is_held && !self.suspected_indexes.is_empty() {
                self.delivered_commits.insert(commit_id);
            }
            store.set_moved(entry.handle, is_held || self.delivered_commits.contains(&commit_id));
            // A client that never stops storing here must not keep the drain running. For a declined block, the grace
            // period lets this node apply a purge that the receiver has applied first.
            if entry.is_removable || now < self.marked_at + RING_PROPAGATION_TIME {
                self.grace_end = now + GRACE_PERIOD;
            }
            if !is_held {
                self.counters.declined_blocks.inc();
                declined.extend(is_draining.then_some(entry.handle));
                continue;
            }
            self.counters.delivered_blocks.inc();
            self.removals.extend(entry.is_removable.then_some((now + GRACE_PERIOD, receiver, entry.handle)));
        }
    }

    /// Returns the declined blocks that no other member has confirmed. A block appears once for each refusal.
    pub(super) fn list_declined_blocks(&self) -> Vec<BlockHandle> {
        let handles = self.destinations.iter().flat_map(|destination| &destination.declined);
        handles.filter(|handle| !self.delivered_commits.contains(&handle.commit_id)).copied().collect()
    }

    pub(super) fn count_pending_blocks(&self) -> u64 {
        self.destinations.iter().map(Destination::count_pending_blocks).sum()
    }

    /// Counts the pending blocks of the suspected members. Each is also queued for a substitute, or was offered to it.
    pub(super) fn count_substituted_blocks(&self) -> u64 {
        self.suspected_indexes.iter().map(|&index| self.destinations[index].count_pending_blocks()).sum()
    }

    /// If all members drain, the whole cluster stops and no reader needs a grace period.
    pub(super) fn is_drained(&self, store: &BlockStore, now: Timestamp) -> bool {
        match self.join_deadline {
            Some(deadline) => now >= deadline || store.get_usage().block_count == 0,
            None => {
                self.is_draining()
                    && self.count_pending_blocks() == 0
                    && now >= self.grace_end
                    && !self.has_changed_suspects()
            }
        }
    }
}
