//! The copies that wait for one target, and the order of their offers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfence_core::limits::MAX_BLOCK_BYTES;
use kvfence_core::time::Timestamp;

use super::POLL_INTERVAL;
use super::timers::Backoff;
use crate::arena::GRANULE_BYTES;
use crate::state::store::BlockHandle;

const _: () = assert!(MAX_BLOCK_BYTES / GRANULE_BYTES <= u16::MAX as usize);

/// Why a copy is offered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EntryKind {
    /// The copy stays, and the receiver gets a replica.
    Replica,
    /// The node is a later target.
    Substitute,
    /// Like `Substitute`, but a joiner is ready only with these blocks, although readers would find them without it. It
    /// does not wait for a drive, because a full share would take hours of its write budget.
    ForJoiner,
    /// The node is no target, and will delete the copy or leave.
    Displaced,
    /// No reader asks the node, but the copy was in no handover. It is deleted at its receipt.
    Imported,
}

/// Names one queue of copies that have a record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DiskQueueId {
    pub(super) drive_index: u8,
    /// Whether the receiver has the blocks in memory, so that their offers need no read.
    pub(super) is_received: bool,
}

impl DiskQueueId {
    pub(super) fn new(drive_index: u8) -> Self {
        Self { drive_index, is_received: false }
    }
}

/// A copy that waits for a receipt.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub(super) handle: BlockHandle,
    pub(super) kind: EntryKind,
    /// `None` for a copy in memory. The others wait for all of those.
    pub(super) disk_queue: Option<DiskQueueId>,
    /// The size of a displaced copy in memory. A drain plans its link with it.
    pub(super) granule_count: u16,
    /// Whether a receiver has put off its decision. The copy is then offered for a drive, also from memory.
    pub(super) is_retry: bool,
    /// Whether a drain has passed it on to another target.
    pub(super) is_rerouted: bool,
}

impl Entry {
    pub(super) fn new(handle: BlockHandle, kind: EntryKind, disk_queue: Option<DiskQueueId>) -> Self {
        Self { handle, kind, disk_queue, granule_count: 0, is_retry: false, is_rerouted: false }
    }

    pub(super) fn count_memory_bytes(self) -> u64 {
        if self.disk_queue.is_none() { u64::from(self.granule_count) * GRANULE_BYTES as u64 } else { 0 }
    }

    /// Whether the handover is incomplete without its receipt.
    pub(super) fn is_required(self) -> bool {
        self.kind == EntryKind::Displaced || self.kind == EntryKind::ForJoiner && self.disk_queue.is_none()
    }
}

#[derive(Default)]
struct DiskQueue {
    entries: VecDeque<Entry>,
    /// The time for which its offers were open.
    used_time: Duration,
    paused_until: Timestamp,
    backoff: Backoff,
}

/// One receiver's entries. The drives share the receiver's time, so a slow or stalled one delays only its own.
#[derive(Default)]
pub(super) struct EntryQueue {
    in_memory: VecDeque<Entry>,
    on_disk: BTreeMap<DiskQueueId, DiskQueue>,
}

impl EntryQueue {
    pub(super) fn count_entries(&self) -> usize {
        self.in_memory.len() + self.on_disk.values().map(|queue| queue.entries.len()).sum::<usize>()
    }

    pub(super) fn count_memory_entries(&self) -> usize {
        self.in_memory.len()
    }

    pub(super) fn select_part(&mut self, id: Option<DiskQueueId>) -> &mut VecDeque<Entry> {
        match id {
            Some(id) => &mut self.on_disk.entry(id).or_default().entries,
            None => &mut self.in_memory,
        }
    }

    pub(super) fn append(&mut self, mut other: Self) {
        self.in_memory.append(&mut other.in_memory);
        for (id, mut queue) in other.on_disk {
            self.select_part(Some(id)).append(&mut queue.entries);
        }
    }

    /// Returns the queue for the next offer, or `None` if that is the one in memory or all are empty or paused.
    pub(super) fn find_due_disk_queue(&self, now: Timestamp) -> Option<DiskQueueId> {
        let queues = self.on_disk.iter().filter(|_| self.in_memory.is_empty());
        let due_queues = queues.filter(|(_, queue)| !queue.entries.is_empty() && now >= queue.paused_until);
        due_queues.min_by_key(|(_, queue)| queue.used_time).map(|(&id, _)| id)
    }

    /// Charges a queue for an offer that was open for `duration`.
    pub(super) fn add_used_time(&mut self, id: DiskQueueId, duration: Duration) {
        self.on_disk.entry(id).or_default().used_time += duration;
    }

    /// Pauses a queue after a receipt without progress, so that a dead drive costs few offers.
    pub(super) fn record_receipt(&mut self, id: DiskQueueId, has_progress: bool, now: Timestamp) {
        let queue = self.on_disk.entry(id).or_default();
        match has_progress {
            true => queue.backoff = Backoff::default(),
            false => queue.paused_until = now + queue.backoff.compute_next_delay(POLL_INTERVAL),
        }
    }
}
