//! The handles and slot rings of one client, whose resources `close` releases.

use std::sync::{Arc, Mutex, Weak};

use pyo3::Python;

use crate::process::acquire_lock;

pub(crate) trait BufferOwner: Send + Sync {
    /// Releases the buffer. The client's session in this process, if any, must be closed.
    fn release_buffer(&self, py: Python<'_>);
}

/// A forked child shares it with the inherited handles. Its lock is held only with the GIL, so no `fork` leaves it locked.
#[derive(Default)]
pub(crate) struct HandleRegistry(Mutex<Vec<Weak<dyn BufferOwner>>>);

impl HandleRegistry {
    pub(crate) fn add_state<T: BufferOwner + 'static>(&self, state: &Arc<T>) {
        let mut states = acquire_lock(&self.0);
        if states.len() == states.capacity() {
            states.retain(|state| state.strong_count() > 0);
            let live_count = states.len();
            states.reserve(live_count);
        }
        states.push(Arc::<T>::downgrade(state));
    }

    pub(crate) fn release_buffers(&self, py: Python<'_>) {
        let states = acquire_lock(&self.0).clone();
        states.iter().filter_map(Weak::upgrade).for_each(|state| state.release_buffer(py));
    }
}
