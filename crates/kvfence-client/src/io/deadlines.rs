//! The running calls, ordered by deadline.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

use super::call_context::CallContext;
use crate::sync::Mutex;

/// How long the state machine and the running copies have to end a call. After that the call gets its fallback outcome,
/// which has only the settled blocks, and the copies are interrupted. The rest of the 50 ms after a deadline is for
/// scheduling the caller's thread.
pub(super) const END_TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Table {
    /// By expiry time and the context's address.
    calls: BTreeMap<(Instant, usize), Arc<CallContext>>,
    /// Also has the calls that have ended, because a copy can outlast the end.
    started_calls: Vec<Weak<CallContext>>,
    wakes_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Deadlines {
    table: Mutex<Table>,
    changed: Notify,
}

impl Deadlines {
    /// Adds `context` to [`Self::list_started_calls`].
    pub(super) fn record_start(&self, context: &Arc<CallContext>) {
        let started_calls = &mut self.table.lock().started_calls;
        if started_calls.len() == started_calls.capacity() {
            started_calls.retain(|call| call.strong_count() > 0);
            // At least half of the capacity is free, so the scans take amortized constant time.
            started_calls.reserve(started_calls.len());
        }
        started_calls.push(Arc::downgrade(context));
    }

    pub(super) fn insert(&self, expires_at: Instant, context: Arc<CallContext>) {
        let mut table = self.table.lock();
        table.calls.insert((expires_at, Arc::as_ptr(&context).addr()), context);
        if table.wakes_at.is_none_or(|time| expires_at < time) {
            table.wakes_at = Some(expires_at);
            drop(table);
            self.changed.notify_one();
        }
    }

    /// Returns all calls whose memory may be accessed, and some others.
    pub(super) fn list_started_calls(&self) -> Vec<Arc<CallContext>> {
        self.table.lock().started_calls.iter().filter_map(Weak::upgrade).collect()
    }

    /// Removes the entry that expires at the deadline of `context`.
    pub(super) fn remove(&self, context: &CallContext) {
        // A later caller must not wait for the lock, and the entry is about to expire.
        if Instant::now() < context.deadline {
            self.table.lock().calls.remove(&(context.deadline, std::ptr::from_ref(context).addr()));
        }
    }

    pub(super) fn has_expired_entry(&self) -> bool {
        self.table.lock().calls.keys().next().is_some_and(|&(time, _)| time <= Instant::now())
    }

    /// Removes and returns the next entry that expires.
    pub(super) async fn wait_for_expiry(&self) -> (Instant, Arc<CallContext>) {
        loop {
            let wakes_at = {
                let (mut table, now) = (self.table.lock(), Instant::now());
                if let Some(entry) = table.calls.first_entry().filter(|entry| entry.key().0 <= now) {
                    return (entry.key().0, entry.remove());
                }
                // Keeping the deadline of an ended call spares the following calls a notification.
                let planned_time = table.wakes_at.filter(|&time| time > now);
                table.wakes_at = planned_time.or(table.calls.keys().next().map(|&(time, _)| time));
                table.wakes_at
            };
            match wakes_at {
                Some(time) => _ = tokio::time::timeout_at(time.into(), self.changed.notified()).await,
                None => self.changed.notified().await,
            }
        }
    }
}
