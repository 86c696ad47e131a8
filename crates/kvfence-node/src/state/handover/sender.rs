//! The sender's side: one queue for each target, its offers and their receipts.

mod rerouting;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::moves::{Decision, Offer, OfferedBlock, Receipt};
use kvfence_core::ring::{Epoch, Member, MemberState};
use kvfence_core::time::Timestamp;
use kvfence_disk::block::Confirmation;

use self::rerouting::{DeliveryRate, Rerouting};
use super::MoveCounters;
use super::queue::{DiskQueueId, Entry, EntryKind, EntryQueue};
use super::router::{FailedTargets, Plan, RequiredCounts, Router};
use super::timers::{Timer, TimerTable};
use crate::state::store::{BlockStore, CopyReceipt, RingView};

/// The most blocks in an offer.
const MAX_OFFER_BLOCKS: usize = 128;
/// The most entries that one step under the lock handles.
pub(super) const MAX_ENTRIES_PER_LOCK: usize = 2048;
/// A target that has blocks waiting and asks for none is reminded after this time.
pub(super) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// The most time from an urgent copy to its announcement. It bounds the rate of connections to each target.
const URGENT_DELAY: Duration = Duration::from_millis(50);
/// The time from a first failed announcement to the next one.
const ANNOUNCEMENT_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RUNNING_ANNOUNCEMENTS: usize = 16;
/// A target has failed after this many failed announcements in a row.
const MAX_FAILURE_COUNT: u32 = 2;
/// After this many, which take 30 s, a join no longer waits for this node. Its copies stay on their other targets.
const MAX_JOINER_FAILURE_COUNT: u32 = 16;
/// The time between two scans, for each block. It is several times the scan's own, which bounds its share of a core
/// while the ring keeps changing.
pub(super) const SCAN_DELAY_PER_BLOCK: Duration = Duration::from_micros(5);

/// Like [`SCAN_DELAY_PER_BLOCK`], for each entry of the disk tier.
const SCAN_DELAY_PER_DISK_ENTRY: Duration = Duration::from_micros(1);
/// The longest time for which a join waits for copies that are only on a drive. The rest count as evicted.
pub const DISK_HANDOVER_TIMEOUT: Duration = Duration::from_secs(3600);

/// An offer without a receipt.
struct OpenOffer {
    id: u64,
    entries: Vec<Entry>,
    disk_queue: Option<DiskQueueId>,
    created_at: Timestamp,
}

/// The blocks for one target.
pub(super) struct Destination {
    member: Member,
    queue: EntryQueue,
    offer: Option<OpenOffer>,
    failure_count: u32,
    rate: DeliveryRate,
}

impl Destination {
    fn new(member: Member, failure_count: u32) -> Self {
        Self {
            member,
            queue: EntryQueue::default(),
            offer: None,
            failure_count,
            rate: DeliveryRate::default(),
        }
    }

    fn count_pending_blocks(&self) -> u64 {
        (self.queue.count_entries() + self.offer.as_ref().map_or(0, |offer| offer.entries.len())) as u64
    }

    /// Ends the open offer, and charges its queue for the time.
    fn close_offer(&mut self, now: Timestamp) -> Option<OpenOffer> {
        let offer = self.offer.take()?;
        offer.disk_queue.inspect(|&id| self.queue.add_used_time(id, now.duration_since(offer.created_at)));
        Some(offer)
    }

    /// Makes `entries` the next ones of their queues. Those that wait for the receiver's drives go last, in the order of
    /// its writes.
    fn requeue_entries(&mut self, entries: Vec<Entry>) {
        let is_received = |entry: &Entry| entry.disk_queue.is_some_and(|id| id.is_received);
        let (received, others): (Vec<_>, Vec<_>) = entries.into_iter().partition(is_received);
        received.into_iter().for_each(|entry| self.queue.select_part(entry.disk_queue).push_back(entry));
        others.into_iter().rev().for_each(|entry| self.queue.select_part(entry.disk_queue).push_front(entry));
    }

    fn has_failed(&self) -> bool {
        self.failure_count >= MAX_FAILURE_COUNT
    }
}

#[derive(Default)]
pub(super) struct Sender {
    /// The router of the last scan. All entries are from it.
    router: Arc<Router>,
    destinations: BTreeMap<Epoch, Destination>,
    /// The copies that keep the handover under `router` from completing.
    required: RequiredCounts,
    /// The routers under which only copies on a drive are required, each with the end of that wait. Each has a further joiner.
    disk_deadlines: VecDeque<(Arc<Router>, Timestamp)>,
    /// Whether any change of a member needs a scan, even if the targets stay the same.
    depends_on_members: bool,
    /// The last router under which the handover has completed.
    completed_router: Arc<Router>,
    /// Like `completed_router`, for the copies in memory alone.
    memory_completed_router: Arc<Router>,
    last_offer_id: u64,
    running_announcement_count: usize,
    rerouting: Rerouting,
}

impl Sender {
    pub(super) fn get_router(&self) -> Arc<Router> {
        self.router.clone()
    }

    /// Whether the last scan says nothing about a copy that may have to move or go under `view`.
    pub(super) fn is_outdated(&self, view: &RingView) -> bool {
        let scanned = self.router.view();
        scanned.targets_version() != view.targets_version()
            || scanned.own_index().is_some() != view.own_index().is_some()
            || (self.depends_on_members && scanned.member_revision() != view.member_revision())
    }

    /// Returns the router for a scan of `block_count` blocks, if one is due. A scan is correct at any time, because the
    /// store has the receipts. So it also serves to avoid failed targets, and to drop the entries of evicted copies.
    pub(super) fn poll_scan(
        &self,
        view: &Arc<RingView>,
        (block_count, disk_entry_count): (usize, usize),
        timers: &mut TimerTable,
        now: Timestamp,
    ) -> Option<Router> {
        let list_failed = |min_count| {
            let failed =
                self.destinations.iter().filter(|(_, destination)| destination.failure_count >= min_count);
            failed.map(|(&epoch, _)| epoch).collect()
        };
        let failed = FailedTargets {
            epochs: list_failed(MAX_FAILURE_COUNT),
            abandoned_epochs: list_failed(MAX_JOINER_FAILURE_COUNT),
        };
        let is_needed = self.is_outdated(view)
            || (!self.required.is_empty() && failed != *self.router.failed_targets())
            || self.count_pending_blocks()
                > (2 * (block_count + disk_entry_count) + MAX_ENTRIES_PER_LOCK) as u64;
        (is_needed && !timers.is_running(Timer::Scan)).then(|| {
            let delay = SCAN_DELAY_PER_BLOCK.mul_f64(block_count as f64)
                + SCAN_DELAY_PER_DISK_ENTRY.mul_f64(disk_entry_count as f64);
            timers.start(Timer::Scan, now + delay);
            Router::new(view.clone(), failed)
        })
    }

    /// Replaces all queues. Returns the previous ones, so that the caller can drop them outside its lock.
    pub(super) fn handle_scan(
        &mut self,
        router: Router,
        plan: Plan,
        timers: &mut TimerTable,
    ) -> BTreeMap<Epoch, Destination> {
        let previous = std::mem::take(&mut self.destinations);
        self.rerouting.refused_entries.clear();
        for (&epoch, destination) in previous.iter().filter(|(_, destination)| destination.failure_count > 0)
        {
            let member =
                router.view().find_member(epoch).filter(|member| member.state != MemberState::Standby);
            let kept =
                member.map(|member| (epoch, Destination::new(member.clone(), destination.failure_count)));
            self.destinations.extend(kept);
        }
        (self.router, self.required, self.depends_on_members) =
            (Arc::new(router), RequiredCounts::default(), false);
        for epoch in self.add_plan(plan) {
            // A target that already waits for blocks needs no further announcement.
            if previous.get(&epoch).is_none_or(|known| known.count_pending_blocks() == 0) {
                timers.stop(Timer::Announcement(epoch));
            }
        }
        previous
    }

    /// Appends copies that [`Self::get_router`] has routed. Those of a substitute share one announcement in each
    /// interval, unless they are `is_urgent`.
    pub(super) fn handle_copies(
        &mut self,
        plan: Plan,
        is_urgent: bool,
        timers: &mut TimerTable,
        now: Timestamp,
    ) {
        let is_urgent = is_urgent || !plan.required.is_empty();
        for epoch in self.add_plan(plan).into_iter().filter(|_| is_urgent) {
            timers.shorten(Timer::Announcement(epoch), now + URGENT_DELAY);
        }
    }

    /// Returns the targets that had no blocks before.
    fn add_plan(&mut self, plan: Plan) -> Vec<Epoch> {
        let mut epochs = Vec::new();
        self.required.in_memory += plan.required.in_memory;
        self.required.displaced_bytes += plan.required.displaced_bytes;
        self.required.on_disk += plan.required.on_disk;
        self.depends_on_members |= plan.has_displaced_copies;
        for (index, queue) in plan.queues {
            let member = &self.router.view().members()[index];
            let destination =
                self.destinations.entry(member.epoch).or_insert_with(|| Destination::new(member.clone(), 0));
            if destination.count_pending_blocks() == 0 {
                destination.queue = queue;
                epochs.push(member.epoch);
            } else {
                destination.queue.append(queue);
            }
        }
        epochs
    }

    /// Completes the handover under the current router, unless a copy needs a receipt. The caller has passed all copies
    /// to [`Self::handle_copies`], and no open reservation can become a displaced copy.
    pub(super) fn try_complete(&mut self, now: Timestamp) {
        if self.required.in_memory == 0 && self.router.view().own_index().is_some() {
            self.memory_completed_router = self.router.clone();
            if self.required.on_disk == 0 {
                self.completed_router = self.router.clone();
                self.disk_deadlines.clear();
            } else if self.disk_deadlines.back().is_none_or(|(last, _)| self.router.has_new_joiner(last)) {
                self.disk_deadlines.push_back((self.router.clone(), now + DISK_HANDOVER_TIMEOUT));
            }
        }
        // A drain has its own timeout.
        let is_draining = self.router.view().get_own_state() == Some(MemberState::Standby);
        if self.disk_deadlines.front().is_some_and(|&(_, deadline)| now >= deadline && !is_draining) {
            (self.completed_router, _) = self.disk_deadlines.pop_front().expect("the queue has a deadline");
        }
    }

    /// The ring of the last complete handover.
    pub(super) fn get_completed_view(&self) -> &RingView {
        self.completed_router.view()
    }

    /// Like [`Self::get_completed_view`], for the copies in memory alone.
    pub(super) fn get_memory_completed_view(&self) -> &RingView {
        self.memory_completed_router.view()
    }

    /// Returns the members to announce to, each with its block count. [`Self::handle_announcement_end`] must follow.
    pub(super) fn poll_announcements(
        &mut self,
        timers: &mut TimerTable,
        now: Timestamp,
    ) -> Vec<(Member, u64)> {
        let mut announcements = Vec::new();
        for (&epoch, destination) in &self.destinations {
            let block_count = destination.count_pending_blocks();
            // A failed target is asked even without blocks, because the target that has them may fail too.
            let is_needed = block_count > 0 || (destination.has_failed() && !self.required.is_empty());
            if is_needed
                && !timers.is_running(Timer::Announcement(epoch))
                && self.running_announcement_count < MAX_RUNNING_ANNOUNCEMENTS
            {
                timers.start(Timer::Announcement(epoch), now + ANNOUNCEMENT_INTERVAL);
                self.running_announcement_count += 1;
                announcements.push((destination.member.clone(), block_count));
            }
        }
        announcements
    }

    pub(super) fn handle_announcement_end(
        &mut self,
        receiver: Epoch,
        is_failed: bool,
        timers: &mut TimerTable,
        now: Timestamp,
    ) {
        self.running_announcement_count -= 1;
        let Some(destination) = self.destinations.get_mut(&receiver) else { return };
        destination.failure_count = if is_failed { destination.failure_count.saturating_add(1) } else { 0 };
        if is_failed && !destination.has_failed() {
            timers.start(Timer::Announcement(receiver), now + ANNOUNCEMENT_RETRY_DELAY);
        }
    }

    /// Ends the open offer that `receipt` names, if there is one.
    pub(super) fn handle_receipt(
        &mut self,
        (store, counters): (&BlockStore, &MoveCounters),
        (receiver, receipt): (Epoch, Receipt),
        timers: &mut TimerTable,
        now: Timestamp,
    ) {
        let is_answered = |offer: &OpenOffer| {
            offer.id == receipt.offer_id && offer.entries.len() == receipt.decisions.len()
        };
        let destination = self.destinations.get_mut(&receiver);
        let destination =
            destination.filter(|destination| destination.offer.as_ref().is_some_and(is_answered));
        let Some(offer) = destination.and_then(|destination| destination.close_offer(now)) else { return };
        let is_draining = self.router.view().is_leaving(store.epoch());
        let memory_count = if offer.disk_queue.is_none() { offer.entries.len() } else { 0 };
        let (mut retries, mut rerouted, mut has_progress) = (Vec::new(), Plan::default(), false);
        for (entry @ Entry { handle, .. }, decision) in offer.entries.into_iter().zip(receipt.decisions) {
            if let Decision::Held { higher_age } = decision.ignore_record() {
                higher_age.inspect(|&age| store.raise_age(handle, age, offer.created_at));
            }
            if decision == Decision::NotTarget && entry.is_required() && self.rerouting.is_overdue {
                self.reroute_refused_entry((entry, receiver), &mut rerouted, timers, now);
                continue;
            }
            let Some((retry, is_disk_out_of_use)) = create_retry(store, entry, decision) else {
                self.finish_entry((store, counters), entry, (receiver, decision));
                has_progress = true;
                continue;
            };
            self.required.remove(entry);
            let find_next_receiver = || self.router.find_next_receiver(handle.placement, receiver);
            if let Some(index) = (is_draining && is_disk_out_of_use).then(find_next_receiver).flatten() {
                let disk_queue = retry.disk_queue.map(|id| DiskQueueId::new(id.drive_index));
                rerouted.add_entry(Entry { disk_queue, is_rerouted: true, ..retry }, Some(index));
                has_progress |= !entry.is_rerouted;
            } else {
                has_progress |= retry.disk_queue != entry.disk_queue;
                self.required.add(retry);
                retries.push(retry);
            }
        }
        let destination = self.destinations.get_mut(&receiver).expect("the receiver had an offer");
        destination.requeue_entries(retries);
        destination.rate.record_receipt(memory_count, now);
        offer.disk_queue.inspect(|&id| destination.queue.record_receipt(id, has_progress, now));
        self.handle_copies(rerouted, false, timers, now);
    }

    /// Records the last decision on `entry`.
    fn finish_entry(
        &mut self,
        (store, counters): (&BlockStore, &MoveCounters),
        entry @ Entry { handle, kind, .. }: Entry,
        (receiver, decision): (Epoch, Decision),
    ) {
        let (confirmation, counter) = match decision {
            Decision::Held { .. } if kind == EntryKind::Replica => {
                counters.replicated_blocks.inc();
                return store.confirm_replica(handle, receiver);
            }
            _ if kind == EntryKind::Replica => return,
            Decision::Written { .. } => (Confirmation::Written, &counters.delivered_blocks),
            Decision::Held { .. } | Decision::Unwritten { .. } => {
                (Confirmation::Held, &counters.delivered_blocks)
            }
            Decision::Declined | Decision::Later { .. } => (Confirmation::None, &counters.declined_blocks),
            // The copy is not lost, and may be evicted first.
            Decision::Purged => (Confirmation::Held, &counters.declined_blocks),
            Decision::NotTarget => {
                // The copy stays required until a scan under the newer ring.
                self.depends_on_members = true;
                return;
            }
        };
        counter.inc();
        let receipt = CopyReceipt {
            receiver: receiver.incarnation,
            targets_version: self.router.view().targets_version(),
            is_redundant: confirmation != Confirmation::None,
        };
        // Clients may keep avoiding a first target that takes copies, so only a ring change makes a copy unused.
        let is_spared = kind == EntryKind::Substitute && decision != Decision::Purged;
        store.record_receipt(handle, (receipt, confirmation), is_spared);
        if kind == EntryKind::Imported {
            store.remove_excluded_copy(handle);
        }
        self.required.remove(entry);
    }

    /// Returns the next blocks for `receiver`, beginning with those of its open offer.
    pub(super) fn create_offer(
        &mut self,
        store: &BlockStore,
        receiver: Epoch,
        timers: &mut TimerTable,
        now: Timestamp,
    ) -> Offer {
        self.last_offer_id += 1;
        let mut offer = Offer {
            id: self.last_offer_id,
            // A node that takes no copy back needs no receiver with a newer ring.
            member_revision: if self.rerouting.is_overdue { 0 } else { self.router.view().member_revision() },
            last_purge: store.get_applied_purge(),
            blocks: Vec::new(),
            pending_count: 0,
        };
        let Some(destination) = self.destinations.get_mut(&receiver) else { return offer };
        if let Some(repeated) = destination.close_offer(now) {
            destination.requeue_entries(repeated.entries);
        }
        // The receiver postpones a whole offer for its write budget, so blocks in memory share none with those on a drive.
        let (mut entries, disk_queue) = (Vec::new(), destination.queue.find_due_disk_queue(now));
        for _ in 0..MAX_ENTRIES_PER_LOCK {
            let Some(entry) = destination.queue.select_part(disk_queue).pop_front() else { break };
            let (block, is_replica) =
                (store.export_block(entry.handle, now), entry.kind == EntryKind::Replica);
            let Some(block) = block.filter(|block| !(is_replica && block.is_on_disk)) else {
                self.required.remove(entry);
                continue;
            };
            if block.is_on_disk && disk_queue.is_none() {
                self.required.remove(entry);
                if let Some(drive_index) = store.find_drive_index(entry.handle) {
                    let evicted_entry = Entry { disk_queue: Some(DiskQueueId::new(drive_index)), ..entry };
                    self.required.add(evicted_entry);
                    destination.queue.select_part(evicted_entry.disk_queue).push_front(evicted_entry);
                }
                continue;
            }
            offer.blocks.push(OfferedBlock {
                is_replica,
                is_on_disk: block.is_on_disk || entry.is_retry,
                ..block
            });
            entries.push(entry);
            if entries.len() == MAX_OFFER_BLOCKS {
                break;
            }
        }
        if self.rerouting.is_overdue {
            // A receiver without the store cannot place a purge that still waits for it.
            let namespaces = offer.blocks.iter().map(|block| &block.namespace);
            offer.last_purge =
                store.find_complete_purge(offer.last_purge, namespaces).unwrap_or(offer.last_purge);
        }
        destination.offer = Some(OpenOffer { id: offer.id, entries, disk_queue, created_at: now });
        offer.pending_count = destination.count_pending_blocks();
        if offer.pending_count == 0 {
            destination.queue = EntryQueue::default();
        } else if destination.failure_count == 0 {
            // Only another announcement can confirm or refute a failed one.
            timers.start(Timer::Announcement(receiver), now + ANNOUNCEMENT_INTERVAL);
        }
        offer
    }

    pub(super) fn count_pending_blocks(&self) -> u64 {
        self.destinations.values().map(Destination::count_pending_blocks).sum()
    }

    pub(super) fn get_required_counts(&self) -> RequiredCounts {
        self.required
    }
}

/// Returns the entry for the next offer, if `decision` is none for a copy with a record, and whether the receiver's disk
/// is out of use. The entry waits like any copy on a drive, so no readiness depends on a write.
fn create_retry(store: &BlockStore, entry: Entry, decision: Decision) -> Option<(Entry, bool)> {
    let (is_received, is_disk_out_of_use) = match decision {
        _ if entry.kind == EntryKind::Replica => return None,
        Decision::Unwritten { is_disk_out_of_use, .. } => (true, is_disk_out_of_use),
        Decision::Later { is_disk_out_of_use } => (false, is_disk_out_of_use),
        _ => return None,
    };
    let disk_queue = Some(DiskQueueId { drive_index: store.find_drive_index(entry.handle)?, is_received });
    Some((Entry { disk_queue, is_retry: true, ..entry }, is_disk_out_of_use))
}
