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

    pub(crate) fn deliver_result(&self, result: ReadResult) {
        self.results.lock().push(result);
        self.waker.wake_by_ref();
    }

    pub(crate) fn take_results(&self) -> Vec<ReadResult> {
        std::mem::take(&mut self.results.lock())
    }
}

/// The mailbox of each waiter. Its lock is acquired while no other is held.
#[derive(Default)]
pub(crate) struct WaiterTable(Mutex<Waiters>);

#[derive(Default)]
struct Waiters {
    mailboxes: BTreeMap<WaiterId, Arc<Mailbox>>,
    issued_count: u64,
}

impl WaiterTable {
    /// Returns a new id, whose result goes to `mailbox`.
    pub(crate) fn insert(&self, mailbox: Arc<Mailbox>) -> WaiterId {
        let mut waiters = self.0.lock();
        waiters.issued_count += 1;
        let id = WaiterId(waiters.issued_count);
        waiters.mailboxes.insert(id, mailbox);
        id
    }

    pub(crate) fn remove(&self, id: WaiterId) -> Option<Arc<Mailbox>> {
        self.0.lock().mailboxes.remove(&id)
    }
}
