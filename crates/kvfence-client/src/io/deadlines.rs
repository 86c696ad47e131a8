//! Ends the calls that no thread waits for at their deadlines.
//!
//! The state machine has timers for them too. But the thread that runs those serves every timer of every client of
//! the runtime, and waits for each one's lock.

use std::collections::BTreeSet;
use std::time::Instant;

use tokio::sync::Notify;

use crate::state::CallId;
use crate::sync::Mutex;

#[derive(Default)]
struct Table {
    calls: BTreeSet<(Instant, CallId)>,
    wakes_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Deadlines {
    table: Mutex<Table>,
    changed: Notify,
}

impl Deadlines {
    pub(super) fn insert(&self, deadline: Instant, id: CallId) {
        let mut table = self.table.lock();
        table.calls.insert((deadline, id));
        if table.wakes_at.is_none_or(|time| deadline < time) {
            table.wakes_at = Some(deadline);
            drop(table);
            self.changed.notify_one();
        }
    }

    pub(super) fn remove(&self, deadline: Instant, id: CallId) {
        self.table.lock().calls.remove(&(deadline, id));
    }

    /// Removes and returns the next call that reaches its deadline.
    pub(super) async fn wait_for_expiry(&self) -> CallId {
        loop {
            let wakes_at = {
                let (mut table, now) = (self.table.lock(), Instant::now());
                let first = table.calls.first().copied();
                if let Some((_, id)) = first.filter(|&(deadline, _)| deadline <= now) {
                    table.calls.pop_first();
                    return id;
                }
                // Keeping the deadline of an ended call spares the following calls a notification.
                let planned_time = table.wakes_at.filter(|&time| time > now);
                table.wakes_at = planned_time.or(first.map(|(deadline, _)| deadline));
                table.wakes_at
            };
            match wakes_at {
                Some(time) => _ = tokio::time::timeout_at(time.into(), self.changed.notified()).await,
                None => self.changed.notified().await,
            }
        }
    }
}
