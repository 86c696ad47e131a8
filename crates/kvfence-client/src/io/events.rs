//! How tasks reach the state machine.

use std::sync::Arc;

use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;

use crate::state::State;

/// Work that an event leaves for after the state machine's lock.
pub(super) type Followup = Box<dyn FnOnce() + Send>;
/// Gets the current time, which is after the event was queued.
pub(super) type Event = Box<dyn FnOnce(&mut State, Timestamp) -> Option<Followup> + Send>;

/// Events run in the order in which they were queued.
pub(super) trait EventSink: Clone + Send + Sync + 'static {
    fn queue(&self, event: Event);

    /// Runs the queued events, or leaves them to the thread that holds the lock. Never waits for that thread,
    /// which may have lost its core.
    fn flush(&self);

    fn get_ring(&self) -> Arc<Ring>;

    fn post(&self, handle: impl FnOnce(&mut State, Timestamp) + Send + 'static) {
        self.queue(create_event(handle));
        self.flush();
    }
}

pub(super) fn create_event(handle: impl FnOnce(&mut State, Timestamp) + Send + 'static) -> Event {
    Box::new(move |state, now| {
        handle(state, now);
        None
    })
}
