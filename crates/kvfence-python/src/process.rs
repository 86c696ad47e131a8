//! State that must not cross `fork`.

use std::cell::Cell;
use std::sync::{Mutex, MutexGuard, PoisonError};

pub(crate) use kvfence_client::bindings::ProcessLocal;
use kvfence_net::fork::{LookupPause, has_recent_lookup, wait_for_lookups};
use pyo3::prelude::*;
use pyo3::types::IntoPyDict;

use crate::finalization::import_module;

thread_local! {
    /// Not a count: if the module is imported during a fork, only the second hook runs.
    static LOOKUP_PAUSE: Cell<Option<LookupPause>> = const { Cell::new(None) };
}

/// Makes `os.fork` wait for name lookups without the GIL. The handler inside `fork`, which has it, then finds none.
pub(crate) fn register_fork_hooks(module: &Bound<'_, PyModule>) -> PyResult<()> {
    let hooks = [
        ("before", wrap_pyfunction!(pause_lookups, module)?),
        ("after_in_parent", wrap_pyfunction!(resume_lookups, module)?),
    ];
    let py = module.py();
    import_module(py, "os")?.call_method("register_at_fork", (), Some(&hooks.into_py_dict(py)?)).map(drop)
}

#[pyfunction]
fn pause_lookups(py: Python<'_>) {
    LOOKUP_PAUSE.set(Some(LookupPause::begin()));
    if has_recent_lookup() {
        py.detach(wait_for_lookups);
    }
}

#[pyfunction]
fn resume_lookups() {
    LOOKUP_PAUSE.set(None);
}

/// Locks `mutex`. Poisoning is ignored: PyO3 has already raised the panic as an exception.
pub(crate) fn acquire_lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
