//! An overdue drain gives a copy to its next target if the receiver has an older ring, or is too slow.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use kvfence_core::ring::{Epoch, MemberState};
use kvfence_core::time::Timestamp;

use super::{ANNOUNCEMENT_INTERVAL, Destination, MAX_ENTRIES_PER_LOCK, Sender};
use crate::state::handover::queue::Entry;
use crate::state::handover::router::Plan;
use crate::state::handover::timers::{Timer, TimerTable};

/// The time constant of [`SendRate`]. It spans several gets, and the first burst into the sockets' buffers.
const SEND_RATE_DECAY_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Rerouting {
    /// Whether the drain is overdue, so that the store takes no further copy.
    pub(super) is_overdue: bool,
    /// The time by which all copies in memory should have a receipt, while slow receivers may be passed.
    planned_end: Option<Timestamp>,
    /// The required entries that wait for [`Timer::Refusal`], each with its next receiver's index.
    pub(super) refused_entries: Vec<(Entry, Option<usize>)>,
    send_rate: SendRate,
}

/// The bytes that a drain has sent to all receivers, with exponential decay.
#[derive(Default)]
struct SendRate {
    recent_bytes: f64,
    peak_bytes: f64,
    updated_at: Timestamp,
}

impl SendRate {
    /// Whether the link has carried twice the current rate of moves, so that it is not what delays them.
    fn has_spare_capacity(&self) -> bool {
        self.recent_bytes * 2.0 <= self.peak_bytes
    }
}

/// One receiver's receipts for copies in memory.
#[derive(Default)]
pub(super) struct DeliveryRate {
    started_at: Option<Timestamp>,
    /// The later of `started_at` and the last receipt.
    progress_at: Timestamp,
    entry_count: usize,
}

impl DeliveryRate {
    pub(super) fn record_receipt(&mut self, entry_count: usize, now: Timestamp) {
        if entry_count > 0 && self.started_at.is_some() {
            (self.entry_count, self.progress_at) = (self.entry_count + entry_count, now);
        }
    }
}

impl Destination {
    fn list_offered_from_memory(&self) -> &[Entry] {
        self.offer.as_ref().filter(|offer| offer.disk_queue.is_none()).map_or(&[], |offer| &offer.entries)
    }

    fn has_copies_in_memory(&self) -> bool {
        self.queue.count_memory_entries() + self.list_offered_from_memory().len() > 0
    }

    /// Returns the number of queued copies that miss `planned_end`, even if the open offer is about to end.
    fn count_late_entries(&self, planned_end: Timestamp, now: Timestamp) -> usize {
        let Some(started_at) = self.rate.started_at.filter(|time| *time < now) else { return 0 };
        let entry_count = self.rate.entry_count + self.list_offered_from_memory().len();
        let time_ratio = planned_end.duration_since(now).div_duration_f64(now.duration_since(started_at));
        self.queue.count_memory_entries().saturating_sub((entry_count as f64 * time_ratio) as usize)
    }

    /// Moves the late copies for which `find_receiver` has a result to `plan`. It checks `max_count` queued ones at most,
    /// and the open offer only if the sender's link `has_spare_capacity`.
    fn take_late_entries(
        &mut self,
        (planned_end, max_count, has_spare_capacity): (Timestamp, usize, bool),
        mut find_receiver: impl FnMut(Entry) -> Option<usize>,
        plan: &mut Vec<(Entry, usize)>,
        now: Timestamp,
    ) {
        let mut split_entries = |entries: &[Entry]| {
            let is_kept =
                |entry: &Entry| find_receiver(*entry).map(|index| plan.push((*entry, index))).is_none();
            Vec::from_iter(entries.iter().copied().filter(is_kept))
        };
        let late_count = self.count_late_entries(planned_end, now).min(max_count);
        let queue = self.queue.select_part(None);
        let late_entries = Vec::from(queue.split_off(queue.len() - late_count));
        queue.extend(split_entries(&late_entries));
        // The receiver may have most of its open offer, so that moves only once half of the time has had no receipt.
        // It also continues to pull that offer, so those blocks cross the sender's link twice.
        if has_spare_capacity && now.duration_since(self.rate.progress_at) > planned_end.duration_since(now) {
            let kept = split_entries(self.list_offered_from_memory());
            if kept.len() < self.list_offered_from_memory().len() {
                self.offer = None;
                self.requeue_entries(kept);
            }
        }
    }
}

impl Sender {
    pub(in crate::state::handover) fn set_drain_overdue(&mut self, planned_end: Option<Timestamp>) {
        (self.rerouting.is_overdue, self.rerouting.planned_end) = (true, planned_end);
    }

    /// Records the `byte_count` bytes that receivers have pulled since the last call.
    pub(in crate::state::handover) fn record_sent_bytes(&mut self, byte_count: u64, now: Timestamp) {
        let rate = &mut self.rerouting.send_rate;
        if self.router.view().get_own_state() == Some(MemberState::Standby) {
            let decay = (-now.duration_since(rate.updated_at).div_duration_f64(SEND_RATE_DECAY_TIME)).exp();
            rate.recent_bytes = rate.recent_bytes * decay + byte_count as f64;
            (rate.peak_bytes, rate.updated_at) = (rate.peak_bytes.max(rate.recent_bytes), now);
        }
    }

    /// Adds an entry of which `receiver` is no target to `plan`. After a second refusal it waits, because only a newer ring
    /// can help.
    pub(super) fn reroute_refused_entry(
        &mut self,
        (entry, receiver): (Entry, Epoch),
        plan: &mut Plan,
        timers: &mut TimerTable,
        now: Timestamp,
    ) {
        match self.router.find_next_receiver(entry.handle.placement, receiver) {
            Some(index) if !entry.is_rerouted => {
                self.required.remove(entry);
                plan.add_entry(Entry { is_rerouted: true, ..entry }, Some(index));
            }
            next_index => {
                let find_index =
                    || self.router.view().members().iter().position(|member| member.epoch == receiver);
                self.rerouting.refused_entries.push((entry, next_index.or_else(find_index)));
                if !timers.is_running(Timer::Refusal) {
                    timers.start(Timer::Refusal, now + ANNOUNCEMENT_INTERVAL);
                }
            }
        }
    }

    /// Queues the refused copies that are due, and the late ones of which the next target is idle.
    pub(in crate::state::handover) fn reroute_copies(&mut self, timers: &mut TimerTable, now: Timestamp) {
        let mut entries = Vec::from_iter(
            self.take_late_entries(now).into_iter().map(|(entry, index)| (entry, Some(index))),
        );
        if !timers.is_running(Timer::Refusal) {
            let refused = &mut self.rerouting.refused_entries;
            entries.extend(refused.drain(..refused.len().min(MAX_ENTRIES_PER_LOCK)));
        }
        let mut plan = Plan::default();
        for (entry, index) in entries {
            self.required.remove(entry);
            plan.add_entry(Entry { is_rerouted: true, ..entry }, index);
        }
        self.handle_copies(plan, false, timers, now);
    }

    /// Each copy changes its receiver once, so two slow ones do not pass it back and forth.
    fn take_late_entries(&mut self, now: Timestamp) -> Vec<(Entry, usize)> {
        let (router, mut entries) = (&self.router, Vec::new());
        let Some(planned_end) = self.rerouting.planned_end else { return entries };
        let busy = self.destinations.iter().filter(|(_, destination)| destination.has_copies_in_memory());
        let busy_epochs = BTreeSet::from_iter(busy.map(|(&epoch, _)| epoch));
        for (&epoch, destination) in &mut self.destinations {
            if !busy_epochs.contains(&epoch) || destination.rate.started_at.is_none() {
                let started_at = busy_epochs.contains(&epoch).then_some(now);
                destination.rate = DeliveryRate { started_at, progress_at: now, entry_count: 0 };
                continue;
            }
            let mut receivers = HashMap::new();
            let find_receiver = |entry: Entry| {
                let placement =
                    (entry.is_required() && !entry.is_rerouted).then_some(entry.handle.placement)?;
                let index =
                    receivers.entry(placement).or_insert_with(|| router.find_next_receiver(placement, epoch));
                index.filter(|&index| !busy_epochs.contains(&router.view().members()[index].epoch))
            };
            let max_count = MAX_ENTRIES_PER_LOCK.div_ceil(busy_epochs.len());
            let limits = (planned_end, max_count, self.rerouting.send_rate.has_spare_capacity());
            destination.take_late_entries(limits, find_receiver, &mut entries, now);
        }
        entries
    }
}
