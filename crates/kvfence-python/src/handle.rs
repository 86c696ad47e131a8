//! `Handle`: a submitted call, and the owner of its buffer until it has ended.

use std::any::Any;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kvfence_client::{Call, Pending, Status};
use pyo3::exceptions::PyStopIteration;
use pyo3::prelude::*;

use crate::background::Charge;
use crate::finalization::{call_function, guard_thread, import_module};
use crate::handle_registry::BufferOwner;
use crate::interrupt::wait_interruptibly;
use crate::memory::Segments;
use crate::outcome::Outcome;
use crate::process::{ProcessLocal, acquire_lock};
use crate::session::Session;

/// The client's side of a call.
pub(crate) struct Submission {
    pub(crate) call: Call,
    /// Cancels the call when dropped. `None` if the call outlives its handle.
    pub(crate) _pending: Option<Box<dyn Any + Send>>,
    pub(crate) charge: Option<Arc<Charge>>,
    /// Keeps the connections open if the `Client` is dropped first.
    pub(crate) session: Arc<Session>,
}

impl Submission {
    pub(crate) fn new<B: Send + 'static>(session: Arc<Session>, pending: Pending<B>) -> Self {
        Self { call: pending.call().clone(), _pending: Some(Box::new(pending)), charge: None, session }
    }
}

enum State {
    Running { submission: ProcessLocal<Submission>, memory: Option<Segments> },
    Ended(Py<Outcome>),
}

impl State {
    fn get_call(&self) -> Option<Call> {
        match self {
            Self::Running { submission, .. } => submission.get().map(|submission| submission.call.clone()),
            Self::Ended(_) => None,
        }
    }
}

impl BufferOwner for Mutex<State> {
    fn release_buffer(&self, py: Python<'_>) {
        // An inherited handle has no call in this process, but it has an export.
        let call = acquire_lock(self).get_call();
        if let Some(call) = call {
            // Reacquiring a contended GIL takes milliseconds, and `close` has usually ended the call.
            if !call.is_done() {
                py.detach(|| call.cancel());
            }
            // The submission keeps the client's threads alive. After a `MemoryError`, it stays until the next poll.
            let outcome = Outcome::from(call.wait_lazy(Duration::MAX).expect("the call is done"));
            if let Ok(outcome) = Py::new(py, outcome) {
                let mut state = acquire_lock(self);
                let previous = matches!(*state, State::Running { .. })
                    .then(|| std::mem::replace(&mut *state, State::Ended(outcome.clone_ref(py))));
                drop(state);
                drop(previous);
            }
        }
        let memory = match &mut *acquire_lock(self) {
            State::Running { memory, .. } => memory.take(),
            State::Ended(_) => None,
        };
        // Releasing a buffer can run Python code, so it happens after the lock is released.
        drop(memory);
    }
}

/// A submitted call. Dropping the last reference cancels it.
#[pyclass(module = "kvfence", frozen, weakref)]
pub(crate) struct Handle {
    state: Arc<Mutex<State>>,
    block_count: usize,
    /// The status of every block as a forked child sees it.
    status_after_fork: Status,
}

impl Handle {
    pub(crate) fn new(
        submission: Submission,
        memory: Option<Segments>,
        block_count: usize,
        status_after_fork: Status,
    ) -> Self {
        let handles = submission.session.handles.clone();
        let state =
            Arc::new(Mutex::new(State::Running { submission: ProcessLocal::new(submission), memory }));
        handles.add_state(&state);
        Self { state, block_count, status_after_fork }
    }

    /// Returns the handle of a store that ended before its submission.
    pub(crate) fn create_unsubmitted(
        py: Python<'_>,
        block_count: usize,
        status: Status,
        reason: &'static str,
    ) -> PyResult<Self> {
        let outcome = Py::new(py, Outcome::create_failure(block_count, status, reason))?;
        Ok(Self { state: Mutex::new(State::Ended(outcome)).into(), block_count, status_after_fork: status })
    }

    /// Returns the handle of a restore that timed out before its submission.
    pub(crate) fn create_restore_timeout(
        py: Python<'_>,
        block_count: usize,
        allow_holes: bool,
    ) -> PyResult<Self> {
        let outcome = Py::new(py, Outcome::create_restore_timeout(block_count, allow_holes))?;
        Ok(Self {
            state: Mutex::new(State::Ended(outcome)).into(),
            block_count,
            status_after_fork: Status::Timeout,
        })
    }

    /// Returns the call, unless its outcome has been recorded or it belongs to the parent process.
    pub(crate) fn get_call(&self) -> Option<Call> {
        acquire_lock(&self.state).get_call()
    }

    /// Returns the outcome if the call has ended, and then releases the buffer.
    pub(crate) fn poll_outcome(&self, py: Python<'_>) -> PyResult<Option<Py<Outcome>>> {
        guard_thread();
        let outcome = match &*acquire_lock(&self.state) {
            State::Ended(outcome) => return Ok(Some(outcome.clone_ref(py))),
            State::Running { submission, .. } => match submission.get() {
                None => Outcome::create_failure(self.block_count, self.status_after_fork, "forked"),
                Some(submission) if submission.call.is_done() => {
                    submission.charge.iter().for_each(|charge| charge.release());
                    submission.call.wait_lazy(Duration::MAX).expect("the call is done").into()
                }
                Some(_) => return Ok(None),
            },
        };
        let outcome = Py::new(py, outcome)?;
        let previous =
            std::mem::replace(&mut *acquire_lock(&self.state), State::Ended(outcome.clone_ref(py)));
        // Releasing a buffer can run Python code, so it happens after the lock is released.
        drop(previous);
        Ok(Some(outcome))
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // The fields, and so the exports, are dropped only after the call has ended.
        let has_memory = matches!(&*acquire_lock(&self.state), State::Running { memory: Some(_), .. });
        if let Some(call) = self.get_call().filter(|_| has_memory) {
            call.cancel();
        }
    }
}

#[pymethods]
impl Handle {
    /// Wait until the call ends. If a signal handler raises meanwhile, the call is cancelled.
    pub(crate) fn result(&self, py: Python<'_>) -> PyResult<Py<Outcome>> {
        let outcome = wait_interruptibly(py, |interval| {
            if let Some(call) = self.get_call().filter(|call| !call.is_done()) {
                py.detach(|| call.wait_lazy(interval));
            }
            self.poll_outcome(py)
        });
        outcome.or_else(|error| self.cancel(py).and(Err(error)))
    }

    /// Whether the call has ended, so that the buffer is the caller's again.
    fn done(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.poll_outcome(py)?.is_some())
    }

    /// End the call. On return the buffer is the caller's again and `result()` does not block.
    fn cancel(&self, py: Python<'_>) -> PyResult<()> {
        if let Some(call) = self.get_call() {
            py.detach(|| call.cancel());
        }
        self.poll_outcome(py).map(drop)
    }

    // The methods below are the coroutine protocol. With `__await__` alone, asyncio would wrap the handle
    // in a coroutine of its own, and a task cancelled before its first step would leave the call running.

    fn __await__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        let py = this.py();
        if let Some(outcome) = this.get().poll_outcome(py)? {
            return Err(PyStopIteration::new_err((outcome,)));
        }
        let suspension = import_module(py, "kvfence._asyncio")
            .and_then(|module| call_function(&module.getattr("suspend_task")?, this));
        suspension.or_else(|error| this.get().cancel(py).and(Err(error)))
    }

    #[pyo3(signature = (_value, /))]
    fn send<'py>(this: &Bound<'py, Self>, _value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        Self::__next__(this)
    }

    #[pyo3(signature = (exception, value = None, _traceback = None, /))]
    fn throw<'py>(
        &self,
        exception: Bound<'py, PyAny>,
        value: Option<Bound<'py, PyAny>>,
        _traceback: Option<Bound<'py, PyAny>>,
    ) -> PyResult<()> {
        self.cancel(exception.py())?;
        Err(PyErr::from_value(value.unwrap_or(exception)))
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.cancel(py)
    }
}
