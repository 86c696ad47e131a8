//! `CompletionQueue`: ended calls, announced through an eventfd.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::handle::Handle;
use crate::process::{ProcessLocal, acquire_lock};

/// The part that I/O threads write. `descriptor` is readable exactly while `ended_ids` is not empty.
struct Notifier {
    descriptor: OwnedFd,
    ended_ids: Mutex<Vec<u64>>,
}

impl Notifier {
    fn new() -> io::Result<Arc<Self>> {
        let descriptor = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Arc::new(Self { descriptor, ended_ids: Mutex::default() }))
    }

    fn push_id(&self, id: u64) {
        let mut ended_ids = acquire_lock(&self.ended_ids);
        ended_ids.push(id);
        // Fails only if the counter is at its maximum, and then the descriptor is readable.
        let _ = rustix::io::write(&self.descriptor, &1u64.to_ne_bytes());
    }

    fn take_ids(&self) -> Vec<u64> {
        let mut ended_ids = acquire_lock(&self.ended_ids);
        // Fails only if the counter is already zero.
        let _ = rustix::io::read(&self.descriptor, &mut [0; 8]);
        std::mem::take(&mut ended_ids)
    }
}

struct State {
    notifier: ProcessLocal<Arc<Notifier>>,
    handles: BTreeMap<u64, Py<Handle>>,
    next_id: u64,
}

impl State {
    /// Returns the notifier. A forked child gets its own, in which all inherited calls have ended.
    fn get_notifier(&mut self) -> io::Result<Arc<Notifier>> {
        if let Some(notifier) = self.notifier.get() {
            return Ok(notifier.clone());
        }
        let notifier = Notifier::new()?;
        self.handles.keys().for_each(|&id| notifier.push_id(id));
        self.notifier = ProcessLocal::new(notifier.clone());
        Ok(notifier)
    }
}

/// Collects ended calls. It holds each handle from submission until `drain()` returns it.
#[pyclass(module = "kvfence", frozen)]
pub(crate) struct CompletionQueue(Mutex<State>);

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let notifier = ProcessLocal::new(Notifier::new()?);
        Ok(Self(Mutex::new(State { notifier, handles: BTreeMap::new(), next_id: 0 })))
    }

    /// Hold `handle`, and return it from `drain()` once it has ended.
    pub(crate) fn add(&self, handle: Py<Handle>) -> PyResult<()> {
        let call = handle.get().get_call();
        let mut state = acquire_lock(&self.0);
        let notifier = state.get_notifier()?;
        let id = state.next_id;
        state.next_id += 1;
        state.handles.insert(id, handle);
        match call {
            Some(call) => call.on_release(move || notifier.push_id(id)),
            None => notifier.push_id(id),
        }
        Ok(())
    }

    /// Return an eventfd that is readable when `drain()` has handles to return.
    fn fileno(&self) -> PyResult<RawFd> {
        Ok(acquire_lock(&self.0).get_notifier()?.descriptor.as_raw_fd())
    }

    /// Return the handles that ended since the last call. Never blocks.
    fn drain(&self, py: Python<'_>) -> PyResult<Vec<Py<Handle>>> {
        crate::finalization::guard_thread();
        let mut state = acquire_lock(&self.0);
        let ended_ids = state.get_notifier()?.take_ids();
        let handles: Vec<_> = ended_ids.iter().filter_map(|id| state.handles.remove(id)).collect();
        drop(state);
        for handle in &handles {
            // Releases the buffer.
            handle.get().poll_outcome(py)?;
        }
        Ok(handles)
    }

    fn __len__(&self) -> usize {
        acquire_lock(&self.0).handles.len()
    }
}
