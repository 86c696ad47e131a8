//! The reads of one drive: one for each record, however many requests wait for it.
//!
//! Tenants share the drive's bytes equally, by start-time fair queueing. Within a tenant, the lowest rank goes first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::index::EntryId;

/// The most requests that wait for one drive.
pub const MAX_WAITER_COUNT: usize = 1 << 16;

/// The caller's name for one request for one block. It must be unique among the waiting requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WaiterId(pub u64);

/// A read's rank, and then its order of arrival.
type Priority = (u32, u64);

struct Read {
    tenant: Arc<str>,
    byte_count: u64,
    waiters: BTreeSet<WaiterId>,
    /// `None` once the read is in flight.
    priority: Option<Priority>,
}

struct TenantQueue {
    /// The virtual time, in bytes, at which the tenant's next read starts.
    start: u64,
    reads: BTreeMap<Priority, EntryId>,
    /// The bytes of `reads` by rank, without zeros.
    queued_bytes: BTreeMap<u32, u64>,
    total_bytes: u64,
}

impl TenantQueue {
    fn insert(&mut self, priority: Priority, id: EntryId, byte_count: u64) {
        self.reads.insert(priority, id);
        *self.queued_bytes.entry(priority.0).or_default() += byte_count;
        self.total_bytes += byte_count;
    }

    fn remove(&mut self, priority: Priority, byte_count: u64) {
        self.reads.remove(&priority);
        let queued_bytes = self.queued_bytes.get_mut(&priority.0).expect("the read is queued");
        *queued_bytes -= byte_count;
        self.total_bytes -= byte_count;
        if *queued_bytes == 0 {
            self.queued_bytes.remove(&priority.0);
        }
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    reads: BTreeMap<EntryId, Read>,
    waiters: BTreeMap<WaiterId, EntryId>,
    /// A tenant stays here without reads until the virtual time passes its `start`, so that it cannot get ahead by
    /// sending one read at a time.
    tenants: BTreeMap<Arc<str>, TenantQueue>,
    by_start: BTreeSet<(u64, Arc<str>)>,
    virtual_time: u64,
    arrival_count: u64,
}

impl ReadQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.waiters.len() >= MAX_WAITER_COUNT
    }

    /// Adds a waiter, and returns whether it shares an existing read.
    pub(super) fn add(
        &mut self,
        id: EntryId,
        tenant: &Arc<str>,
        byte_count: u64,
        waiter: WaiterId,
        rank: u32,
    ) -> bool {
        assert!(self.waiters.insert(waiter, id).is_none(), "{waiter:?} is already waiting");
        self.arrival_count += 1;
        let priority = (rank, self.arrival_count);
        let is_shared = self.reads.contains_key(&id);
        let create_read =
            || Read { tenant: tenant.clone(), byte_count, waiters: BTreeSet::new(), priority: None };
        let read = self.reads.entry(id).or_insert_with(create_read);
        read.waiters.insert(waiter);
        if !is_shared || read.priority.is_some_and(|previous| priority < previous) {
            let queue = self.tenants.entry(tenant.clone()).or_insert_with(|| {
                self.by_start.insert((self.virtual_time, tenant.clone()));
                TenantQueue {
                    start: self.virtual_time,
                    reads: BTreeMap::new(),
                    queued_bytes: BTreeMap::new(),
                    total_bytes: 0,
                }
            });
            if let Some(previous) = read.priority.replace(priority) {
                queue.remove(previous, byte_count);
            }
            queue.insert(priority, id, byte_count);
        }
        is_shared
    }

    /// Removes a waiter, and its read if that is queued and has no other. Returns whether it was waiting.
    pub(super) fn cancel(&mut self, waiter: WaiterId) -> bool {
        let Some(id) = self.waiters.remove(&waiter) else { return false };
        let read = self.reads.get_mut(&id).expect("each waiter has a read");
        read.waiters.remove(&waiter);
        if read.waiters.is_empty() && read.priority.is_some() {
            self.remove(id);
        }
        true
    }

    /// Returns the next read and its size.
    pub(super) fn peek(&self) -> Option<(EntryId, u64)> {
        let id = self.by_start.iter().find_map(|(_, tenant)| self.tenants[tenant].reads.values().next())?;
        Some((*id, self.reads[id].byte_count))
    }

    /// Marks the result of [`Self::peek`] as in flight.
    pub(super) fn start(&mut self, id: EntryId) {
        self.virtual_time = self.dequeue(id).expect("the read is queued");
        while let Some((_, tenant)) = self.by_start.first()
            && self.tenants[tenant].reads.is_empty()
            && self.tenants[tenant].start <= self.virtual_time
        {
            self.tenants.remove(tenant);
            self.by_start.pop_first();
        }
    }

    /// Marks the read of `id` as in flight before its turn, if it is queued. Its tenant's next turn is that much later.
    pub(super) fn try_start_early(&mut self, id: EntryId) -> bool {
        self.dequeue(id).is_some()
    }

    /// Charges a queued read to its tenant, and returns the virtual time of its start.
    fn dequeue(&mut self, id: EntryId) -> Option<u64> {
        let read = self.reads.get_mut(&id)?;
        let priority = read.priority.take()?;
        let queue = self.tenants.get_mut(&read.tenant).expect("a queued read has a tenant");
        queue.remove(priority, read.byte_count);
        let start = queue.start;
        queue.start += read.byte_count;
        self.by_start.remove(&(start, read.tenant.clone()));
        self.by_start.insert((queue.start, read.tenant.clone()));
        Some(start)
    }

    /// Removes a read, queued or in flight, and returns its waiters.
    pub(super) fn remove(&mut self, id: EntryId) -> Vec<WaiterId> {
        let read = self.reads.remove(&id).expect("the read exists");
        if let Some(priority) = read.priority {
            let queue = self.tenants.get_mut(&read.tenant).expect("a queued read has a tenant");
            queue.remove(priority, read.byte_count);
        }
        read.waiters.iter().for_each(|waiter| _ = self.waiters.remove(waiter));
        if self.reads.is_empty() {
            self.tenants.clear();
            self.by_start.clear();
        }
        read.waiters.into_iter().collect()
    }

    /// Cancels and returns all waiters. The reads in flight remain.
    pub(super) fn take_waiters(&mut self) -> Vec<WaiterId> {
        let waiters: Vec<_> = self.waiters.keys().copied().collect();
        waiters.iter().for_each(|&waiter| _ = self.cancel(waiter));
        waiters
    }

    /// Returns the queued bytes, of all tenants, that are read before a further read of `tenant` with `rank`.
    pub(super) fn count_bytes_ahead(&self, tenant: &str, rank: u32) -> u64 {
        let own_bytes = self
            .tenants
            .get(tenant)
            .map_or(0, |queue| queue.queued_bytes.range(..=rank).map(|(_, bytes)| bytes).sum());
        self.tenants.values().map(|queue| queue.total_bytes.min(own_bytes)).sum()
    }
}
