//! The sender's side: one queue for each target, its offers and their receipts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::moves::{Decision, Offer, OfferedBlock, Receipt};
use kvfence_core::ring::{Epoch, Member, MemberState};
use kvfence_core::time::Timestamp;

use super::MoveCounters;
use super::router::{Entry, EntryQueue, Plan, RequiredCounts, Router};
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
    created_at: Timestamp,
}

/// The blocks for one target.
pub(super) struct Destination {
    member: Member,
    queue: EntryQueue,
    offer: Option<OpenOffer>,
    failure_count: u32,
}

impl Destination {
    fn new(member: Member, failure_count: u32) -> Self {
        Self { member, queue: EntryQueue::default(), offer: None, failure_count }
    }

    fn count_pending_blocks(&self) -> u64 {
        (self.queue.in_memory.len()
            + self.queue.on_disk.len()
            + self.offer.as_ref().map_or(0, |offer| offer.entries.len())) as u64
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
    /// When the handover stops waiting for copies on a drive; `None` while it waits for none.
    disk_deadline: Option<Timestamp>,
    /// Whether any change of a member needs a scan, even if the targets stay the same.
    depends_on_members: bool,
    /// The last router under which the handover has completed.
    completed_router: Arc<Router>,
    /// Like `completed_router`, for the copies in memory alone.
    memory_completed_router: Arc<Router>,
    last_offer_id: u64,
    running_announcement_count: usize,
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
        let failed = self.destinations.iter().filter(|(_, destination)| destination.has_failed());
        let failed_epochs: Vec<_> = failed.map(|(&epoch, _)| epoch).collect();
        let is_needed = self.is_outdated(view)
            || (!self.required.is_empty() && failed_epochs != self.router.failed_epochs())
            || self.count_pending_blocks()
                > (2 * (block_count + disk_entry_count) + MAX_ENTRIES_PER_LOCK) as u64;
        (is_needed && !timers.is_running(Timer::Scan)).then(|| {
            let delay = SCAN_DELAY_PER_BLOCK.mul_f64(block_count as f64)
                + SCAN_DELAY_PER_DISK_ENTRY.mul_f64(disk_entry_count as f64);
            timers.start(Timer::Scan, now + delay);
            Router::new(view.clone(), failed_epochs)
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
        self.required.on_disk += plan.required.on_disk;
        self.depends_on_members |= plan.has_displaced_copies;
        for (index, mut queue) in plan.queues {
            let member = &self.router.view().members()[index];
            let destination =
                self.destinations.entry(member.epoch).or_insert_with(|| Destination::new(member.clone(), 0));
            if destination.count_pending_blocks() == 0 {
                destination.queue = queue;
                epochs.push(member.epoch);
            } else {
                destination.queue.in_memory.append(&mut queue.in_memory);
                destination.queue.on_disk.append(&mut queue.on_disk);
            }
        }
        epochs
    }

    /// Completes the handover under the current router, unless a copy needs a receipt. The caller has passed all copies
    /// to [`Self::handle_copies`], and no open reservation can become a displaced copy.
    pub(super) fn try_complete(&mut self, now: Timestamp) {
        // A drain has its own timeout.
        let is_draining = self.router.view().get_own_state() == Some(MemberState::Standby);
        self.disk_deadline =
            (self.required.on_disk > 0).then(|| self.disk_deadline.unwrap_or(now + DISK_HANDOVER_TIMEOUT));
        let is_disk_done = self.disk_deadline.is_none_or(|deadline| now >= deadline && !is_draining);
        if self.required.in_memory == 0 && self.router.view().own_index().is_some() {
            self.memory_completed_router = self.router.clone();
            if is_disk_done {
                self.completed_router = self.router.clone();
            }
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
        store: &BlockStore,
        receiver: Epoch,
        receipt: Receipt,
        counters: &MoveCounters,
    ) {
        let Some(destination) = self.destinations.get_mut(&receiver) else { return };
        let is_answered = |offer: &mut OpenOffer| {
            offer.id == receipt.offer_id && offer.entries.len() == receipt.decisions.len()
        };
        let Some(offer) = destination.offer.take_if(is_answered) else { return };
        let targets_version = self.router.view().targets_version();
        for (entry @ Entry { handle, .. }, decision) in offer.entries.into_iter().zip(receipt.decisions) {
            if let Decision::Held { higher_age } = decision {
                higher_age.inspect(|&age| store.raise_age(handle, age, offer.created_at));
            }
            let (is_redundant, counter) = match decision {
                Decision::Held { .. } if entry.is_replica => {
                    counters.replicated_blocks.inc();
                    store.confirm_replica(handle, receiver);
                    continue;
                }
                _ if entry.is_replica => continue,
                Decision::Held { .. } => (true, &counters.delivered_blocks),
                Decision::Declined => (false, &counters.declined_blocks),
                // The copy is not lost, and may be evicted first.
                Decision::Purged => (true, &counters.declined_blocks),
                Decision::NotTarget => {
                    // The copy stays required until a scan under the newer ring.
                    self.depends_on_members = true;
                    continue;
                }
            };
            counter.inc();
            let receipt = CopyReceipt { receiver: receiver.incarnation, targets_version, is_redundant };
            // Clients may keep avoiding a first target that takes copies, so only a ring change makes a copy unused.
            let is_spared = !entry.is_required && !matches!(decision, Decision::Purged);
            store.replace_receipt(handle, Some(receipt), is_spared);
            self.required.remove(entry);
        }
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
            member_revision: self.router.view().member_revision(),
            last_purge: store.get_applied_purge(),
            blocks: Vec::new(),
            pending_count: 0,
        };
        let Some(destination) = self.destinations.get_mut(&receiver) else { return offer };
        let repeated_entries = destination.offer.take().into_iter().flat_map(|offer| offer.entries);
        repeated_entries
            .rev()
            .for_each(|entry| destination.queue.select_part(entry.is_on_disk).push_front(entry));
        // The receiver postpones a whole offer for its write budget, so blocks in memory share none with those on a drive.
        let (mut entries, is_on_disk) = (Vec::new(), destination.queue.in_memory.is_empty());
        for _ in 0..MAX_ENTRIES_PER_LOCK {
            let Some(entry) = destination.queue.select_part(is_on_disk).pop_front() else { break };
            let block = store.export_block(entry.handle, now);
            let Some(block) = block.filter(|block| !(entry.is_replica && block.is_on_disk)) else {
                self.required.remove(entry);
                continue;
            };
            if block.is_on_disk && !is_on_disk {
                let evicted_entry = Entry { is_on_disk: true, ..entry };
                self.required.remove(entry);
                self.required.add(evicted_entry);
                destination.queue.on_disk.push_front(evicted_entry);
                continue;
            }
            offer.blocks.push(OfferedBlock { is_replica: entry.is_replica, ..block });
            entries.push(entry);
            if entries.len() == MAX_OFFER_BLOCKS {
                break;
            }
        }
        destination.offer = Some(OpenOffer { id: offer.id, entries, created_at: now });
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
