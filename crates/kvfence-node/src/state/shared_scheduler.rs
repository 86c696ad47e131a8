//! Gives the [`Scheduler`] a lock, and wakes the connections that it issues send grants to. A change of the
//! link's limit or the start of an overload wakes all of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;

use kvfence_core::time::Timestamp;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::state::schedule::{ConnectionId, Route, Scheduler};

struct State {
    scheduler: Scheduler,
    /// Indexed by connection id.
    wakers: Vec<Option<Waker>>,
    /// The latest time of any call. Threads read the clock before they get the lock, so in any order.
    latest_time: Timestamp,
}

const NO_LIMIT: u64 = u64::MAX;

pub(crate) struct SharedScheduler {
    state: Mutex<State>,
    /// A copy of [`Scheduler::get_link_limit`], which each session reads whenever it runs.
    link_limit: AtomicU64,
    /// The same for [`Scheduler::is_overloaded`].
    is_overloaded: AtomicBool,
}

impl SharedScheduler {
    pub(crate) fn new(thread_count: usize, link_bytes_per_second: Option<f64>) -> Arc<Self> {
        let scheduler = Scheduler::new(thread_count, link_bytes_per_second);
        let state = Mutex::new(State { scheduler, wakers: Vec::new(), latest_time: Timestamp::ZERO });
        Arc::new(Self { state, link_limit: AtomicU64::new(NO_LIMIT), is_overloaded: AtomicBool::new(false) })
    }

    fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Ordering::Acquire)
    }

    pub(crate) fn get_link_limit(&self) -> Option<u64> {
        Some(self.link_limit.load(Ordering::Acquire)).filter(|&limit| limit != NO_LIMIT)
    }

    /// Calls `operation` with the scheduler and a time that never decreases.
    pub(crate) fn update<T>(
        &self,
        now: Timestamp,
        operation: impl FnOnce(&mut Scheduler, Timestamp) -> T,
    ) -> T {
        self.update_for(None, now, operation)
    }

    /// `caller` is not woken, because it looks for a grant before it sleeps.
    fn update_for<T>(
        &self,
        caller: Option<ConnectionId>,
        now: Timestamp,
        operation: impl FnOnce(&mut Scheduler, Timestamp) -> T,
    ) -> T {
        let mut state = self.state.lock();
        let State { scheduler, wakers, latest_time } = &mut *state;
        *latest_time = now.max(*latest_time);
        let was_node_overloaded = scheduler.is_node_overloaded();
        let result = operation(scheduler, *latest_time);
        let mut granted_wakers = SmallVec::<[Waker; 2]>::new();
        while let Some(id) = scheduler.pop_granted() {
            if Some(id) != caller {
                granted_wakers.extend(wakers[id.0].clone());
            }
        }
        if scheduler.get_link_limit() != self.get_link_limit() {
            self.link_limit.store(scheduler.get_link_limit().unwrap_or(NO_LIMIT), Ordering::Release);
            granted_wakers.extend(wakers.iter().flatten().cloned());
            tracing::info!(bytes_per_second = scheduler.get_link_limit(), "the link's limit changed");
        }
        if scheduler.is_overloaded() != self.is_overloaded()
            || scheduler.is_node_overloaded() != was_node_overloaded
        {
            self.is_overloaded.store(scheduler.is_overloaded(), Ordering::Release);
            let connections = scheduler.iter_overloaded_connections();
            granted_wakers.extend(connections.filter_map(|id| wakers[id.0].clone()));
        }
        // Waking another thread is a system call.
        drop(state);
        granted_wakers.into_iter().for_each(Waker::wake);
        result
    }

    /// `waker` is woken when another connection's call has issued a grant to this one.
    pub(crate) fn open_connection(self: &Arc<Self>, route: Route, waker: Waker) -> ScheduledConnection {
        let mut state = self.state.lock();
        let id = state.scheduler.open_connection(route);
        if id.0 == state.wakers.len() {
            state.wakers.push(None);
        }
        state.wakers[id.0] = Some(waker);
        ScheduledConnection { shared: self.clone(), id }
    }

    pub(crate) fn wake_connections(&self) {
        let wakers = self.state.lock().wakers.clone();
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}

/// A connection's entry in the scheduler, which is removed on drop.
pub(crate) struct ScheduledConnection {
    shared: Arc<SharedScheduler>,
    id: ConnectionId,
}

impl ScheduledConnection {
    /// See [`Scheduler::is_connection_overloaded`]. It takes the lock only in an overload.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.shared.is_overloaded() && self.shared.state.lock().scheduler.is_connection_overloaded(self.id)
    }

    /// Calls `operation` with the scheduler, this connection's id and the time. If that can issue a
    /// grant, the caller must look for one before it sleeps.
    pub(crate) fn update<T>(
        &self,
        now: Timestamp,
        operation: impl FnOnce(&mut Scheduler, ConnectionId, Timestamp) -> T,
    ) -> T {
        self.shared.update_for(Some(self.id), now, |scheduler, now| operation(scheduler, self.id, now))
    }
}

impl Drop for ScheduledConnection {
    fn drop(&mut self) {
        let waker = self.shared.state.lock().wakers[self.id.0].take();
        self.update(Timestamp::ZERO, Scheduler::close_connection);
        drop(waker);
    }
}
