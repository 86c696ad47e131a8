//! Python code that runs below this library's frames, and can outlast the interpreter.
//!
//! Before 3.14, a finalizing interpreter ends a daemon thread with `pthread_exit` when it next needs the GIL. The
//! unwinding aborts the process at PyO3's `catch_unwind`. Almost any use of an object can run Python code: a conversion,
//! the release of a reference, or an allocation that starts a garbage collection. So the guard belongs to the thread.
#![allow(unsafe_code)]

use std::cell::{Cell, UnsafeCell};
use std::ffi::c_void;

use pyo3::ffi;
use pyo3::prelude::*;

/// `struct _pthread_cleanup_buffer`.
type CleanupBuffer = [usize; 4];

unsafe extern "C" {
    /// The function behind `pthread_cleanup_push`, as the Linux Standard Base specifies it.
    fn _pthread_cleanup_push(
        buffer: *mut CleanupBuffer,
        handler: extern "C" fn(*mut c_void),
        argument: *mut c_void,
    );
}

extern "C" fn park_if_finalizing(_: *mut c_void) {
    // SAFETY: the function only reads a flag, and needs no GIL.
    while unsafe { ffi::Py_IsInitialized() } == 0 {
        std::thread::sleep(std::time::Duration::from_secs(3600));
    }
}

/// From now on, a finalizing interpreter parks the calling thread instead of ending it, as 3.14 does.
pub(crate) fn guard_thread() {
    thread_local! {
        static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
        static BUFFER: UnsafeCell<CleanupBuffer> = const { UnsafeCell::new([0; 4]) };
    }
    if !IS_GUARDED.replace(true) {
        // SAFETY: `BUFFER` has no destructor, so it is valid until the thread has ended, and nothing else uses it. It
        // belongs to no frame, so glibc runs the handler before it unwinds the first one.
        unsafe {
            _pthread_cleanup_push(BUFFER.with(UnsafeCell::get), park_if_finalizing, std::ptr::null_mut())
        };
    }
}

/// Reads an argument whose conversion can run Python code. That precedes the function's body.
pub(crate) fn extract_guarded<'a, 'py, T: FromPyObject<'a, 'py>>(
    object: &'a Bound<'py, PyAny>,
) -> PyResult<T> {
    guard_thread();
    object.extract().map_err(Into::into)
}

/// Calls the Python `function` after [`guard_thread`].
pub(crate) fn call_function<'py>(
    function: &Bound<'py, PyAny>,
    argument: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    guard_thread();
    function.call1((argument,))
}

/// Imports the module `name` after [`guard_thread`], because a first import or a replaced `__import__` runs Python code.
pub(crate) fn import_module<'py>(py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    guard_thread();
    py.import(name).map(Bound::into_any)
}
