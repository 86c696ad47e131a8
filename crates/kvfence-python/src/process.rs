//! State that must not cross `fork`.

use std::sync::{Mutex, MutexGuard, PoisonError};

pub(crate) use kvfence_client::bindings::ProcessLocal;

/// Locks `mutex`. Poisoning is ignored: PyO3 has already raised the panic as an exception.
pub(crate) fn acquire_lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
