//! Gives the [`Scheduler`] a lock and a clock, and wakes the connections that it grants turns to.

use std::sync::Arc;

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::schedule::{ConnectionId, Route, Scheduler};

struct State {
    scheduler: Scheduler,
    /// Indexed by connection id.
    notifiers: Vec<Arc<Notify>>,
}

pub(crate) struct SharedScheduler(Mutex<State>);

impl SharedScheduler {
    pub(crate) fn new(thread_count: usize, link_bytes_per_second: Option<f64>) -> Self {
        let scheduler = Scheduler::new(thread_count, link_bytes_per_second);
        Self(Mutex::new(State { scheduler, notifiers: Vec::new() }))
    }

    /// Calls `operation` with the scheduler and the time.
    pub(crate) fn update<T>(&self, operation: impl FnOnce(&mut Scheduler, Timestamp) -> T) -> T {
        self.update_for(None, operation)
    }

    /// `caller` is not woken, because it looks for a turn before it sleeps.
    fn update_for<T>(
        &self,
        caller: Option<ConnectionId>,
        operation: impl FnOnce(&mut Scheduler, Timestamp) -> T,
    ) -> T {
        let mut state = self.0.lock();
        let State { scheduler, notifiers } = &mut *state;
        let result = operation(scheduler, read_clock());
        let granted = std::iter::from_fn(|| scheduler.pop_granted()).filter(|&id| Some(id) != caller);
        let notifiers: Vec<_> = granted.map(|id| notifiers[id.0].clone()).collect();
        // Waking another thread is a system call.
        drop(state);
        notifiers.iter().for_each(|notifier| notifier.notify_one());
        result
    }

    pub(crate) fn open_connection(&self, route: Route) -> ScheduledConnection<'_> {
        let mut state = self.0.lock();
        let id = state.scheduler.open_connection(route);
        if id.0 == state.notifiers.len() {
            state.notifiers.push(Arc::default());
        }
        ScheduledConnection { shared: self, id, route, notifier: state.notifiers[id.0].clone() }
    }
}

/// A connection's entry in the scheduler, which is removed on drop.
pub(crate) struct ScheduledConnection<'a> {
    shared: &'a SharedScheduler,
    id: ConnectionId,
    route: Route,
    notifier: Arc<Notify>,
}

impl ScheduledConnection<'_> {
    pub(crate) fn thread_index(&self) -> usize {
        self.route.thread_index
    }

    pub(crate) fn segment_bytes(&self) -> u64 {
        self.route.segment_bytes
    }

    /// Calls `operation` with the scheduler, this connection's id and the time. If that can grant a
    /// turn, the caller must look for one before its next [`Self::wait_for_turn`].
    pub(crate) fn update<T>(
        &self,
        operation: impl FnOnce(&mut Scheduler, ConnectionId, Timestamp) -> T,
    ) -> T {
        self.shared.update_for(Some(self.id), |scheduler, now| operation(scheduler, self.id, now))
    }

    /// Returns when another connection's call may have granted this one a turn.
    pub(crate) async fn wait_for_turn(&self) {
        self.notifier.notified().await;
    }
}

impl Drop for ScheduledConnection<'_> {
    fn drop(&mut self) {
        self.update(Scheduler::close_connection);
    }
}
