//! Passes the ends of reads from the disk tier's threads to the sessions that wait for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use kvfence_disk::state::{ReadFailure, WaiterId};
use parking_lot::Mutex;

/// How a waiter's read has ended.
pub(crate) type ReadResult = (WaiterId, Result<(), ReadFailure>);

/// The ended reads that one session has yet to handle.
pub(crate) struct Mailbox {
    results: Mutex<Vec<ReadResult>>,
    waker: Waker,
}

impl Mailbox {
    pub(crate) fn new(waker: Waker) -> Arc<Self> {
        Arc::new(Self { results: Mutex::default(), waker })
    }

    pub(crate) fn take_results(&self) -> Vec<ReadResult> {
        std::mem::take(&mut self.results.lock())
    }
}

/// The mailbox of each waiter. Its lock is acquired while no other is held, and before a mailbox's.
#[derive(Default)]
pub(crate) struct WaiterTable(Mutex<Waiters>);

#[derive(Default)]
struct Waiters {
    mailboxes: BTreeMap<WaiterId, Arc<Mailbox>>,
    issued_count: u64,
}

impl WaiterTable {
    /// Returns `count` new ids, whose results go to `mailbox`.
    pub(crate) fn insert(&self, mailbox: &Arc<Mailbox>, count: usize) -> Vec<WaiterId> {
        let mut waiters = self.0.lock();
        let ids = Vec::from_iter((waiters.issued_count..).take(count).map(WaiterId));
        waiters.issued_count += count as u64;
        waiters.mailboxes.extend(ids.iter().map(|&id| (id, mailbox.clone())));
        ids
    }

    pub(crate) fn remove(&self, id: WaiterId) {
        self.0.lock().mailboxes.remove(&id);
    }

    /// Wakes the sessions only after all `results` are in their mailboxes, so that each sends its blocks together.
    pub(crate) fn deliver_results(&self, results: impl Iterator<Item = ReadResult>) {
        let (mut waiters, mut mailboxes) = (self.0.lock(), Vec::new());
        for result in results {
            if let Some(mailbox) = waiters.mailboxes.remove(&result.0) {
                mailbox.results.lock().push(result);
                mailboxes.push(mailbox);
            }
        }
        drop(waiters);
        mailboxes.dedup_by(|left, right| Arc::ptr_eq(left, right));
        mailboxes.iter().for_each(|mailbox| mailbox.waker.wake_by_ref());
    }
}
