//! State that must not cross `fork`.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A value that only the process that created it can reach or drop.
///
/// A forked child inherits the value's memory and descriptors but not the threads that serve it. Its
/// locks may be held forever, and its sockets and epoll instances are shared with the parent.
pub(crate) struct ProcessLocal<T> {
    process_id: u32,
    /// `None` only during `drop`.
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { process_id: std::process::id(), value: Some(value) }
    }

    /// Returns the value, or `None` in a forked child.
    pub(crate) fn get(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| self.process_id == std::process::id())
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.get().is_none() {
            std::mem::forget(self.value.take());
        }
    }
}

/// Locks `mutex`. Poisoning is ignored: PyO3 has already raised the panic as an exception.
pub(crate) fn acquire_lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
