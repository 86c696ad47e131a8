//! Calls of Python code that can outlast the interpreter.
#![allow(unsafe_code)]

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyTuple};

type CallObject = unsafe extern "C-unwind" fn(*mut ffi::PyObject, *mut ffi::PyObject) -> *mut ffi::PyObject;
type Import = unsafe extern "C-unwind" fn(*mut ffi::PyObject) -> *mut ffi::PyObject;

struct ParkOnUnwind;

impl Drop for ParkOnUnwind {
    fn drop(&mut self) {
        loop {
            std::thread::park();
        }
    }
}

/// Calls the Python `function`. Before 3.14, a finalizing interpreter ends a daemon thread with `pthread_exit`, whose
/// unwinding aborts the process at a `catch_unwind`. This parks the thread instead, as 3.14 does.
pub(crate) fn call_function<'py>(
    function: &Bound<'py, PyAny>,
    argument: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    let arguments = PyTuple::new(function.py(), [argument])?;
    // The optimizer must not see PyO3's declaration, by which the function never unwinds.
    let address = std::hint::black_box(ffi::PyObject_CallObject as *const ());
    let guard = ParkOnUnwind;
    // SAFETY: `CallObject` is the function's signature, the thread is attached, and both objects are alive.
    let result = unsafe {
        std::mem::transmute::<*const (), CallObject>(address)(function.as_ptr(), arguments.as_ptr())
    };
    std::mem::forget(guard);
    // SAFETY: the function returns a new reference, or null with an exception set.
    unsafe { Bound::from_owned_ptr_or_err(function.py(), result) }
}

/// Imports the module `name` with the guard of [`call_function`], because a first import or a replaced `__import__`
/// runs Python code.
pub(crate) fn import_module<'py>(py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    let name = PyString::new(py, name);
    let address = std::hint::black_box(ffi::PyImport_Import as *const ());
    let guard = ParkOnUnwind;
    // SAFETY: `Import` is the function's signature, the thread is attached, and `name` is alive.
    let result = unsafe { std::mem::transmute::<*const (), Import>(address)(name.as_ptr()) };
    std::mem::forget(guard);
    // SAFETY: the function returns a new reference, or null with an exception set.
    unsafe { Bound::from_owned_ptr_or_err(py, result) }
}
