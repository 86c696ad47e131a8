//! One export of Python's buffer protocol. PyO3's type rejects exporters that omit the strides, such as ctypes.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::ops::Range;
use std::ptr::NonNull;

use pyo3::ffi;
use pyo3::prelude::*;

use crate::arguments::create_value_error;
use crate::finalization::guard_thread;

/// A C-contiguous array of plain data. Its `Py_buffer` is on the heap and never moves, because it may point to itself.
pub(crate) struct Export(NonNull<ffi::Py_buffer>);

// SAFETY: `drop` attaches to the interpreter before it releases the buffer.
unsafe impl Send for Export {}
// SAFETY: the `Py_buffer` does not change until `drop`.
unsafe impl Sync for Export {}

impl Export {
    pub(crate) fn new(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let export = Self(NonNull::from(Box::leak(Box::new(ffi::Py_buffer::new()))));
        // SAFETY: the thread is attached, and both pointers are valid.
        if unsafe { ffi::PyObject_GetBuffer(object.as_ptr(), export.0.as_ptr(), ffi::PyBUF_FULL_RO) } < 0 {
            // SAFETY: `export` owns the allocation. Without `obj`, `drop` releases nothing.
            unsafe { (*export.0.as_ptr()).obj = std::ptr::null_mut() };
            return Err(PyErr::fetch(object.py()));
        }
        let view = export.get_view();
        if view.shape.is_null() {
            return Err(create_value_error("buffer is not an array of bytes: it has no shape"));
        }
        // SAFETY: `view` is exported. Null strides mean a C-contiguous array.
        if unsafe { ffi::PyBuffer_IsContiguous(view, b'C' as _) } == 0 {
            return Err(create_value_error("buffer is not C-contiguous"));
        }
        // SAFETY: a non-null `format` is a C string that lives as long as the export.
        let format = if view.format.is_null() { c"B" } else { unsafe { CStr::from_ptr(view.format) } };
        // Structure formats enclose field names in colons.
        let mut type_codes = format.to_bytes().split(|&byte| byte == b':').step_by(2).flatten();
        if type_codes.any(|&code| code == b'O') {
            return Err(create_value_error("buffer holds references to Python objects; expected plain data"));
        }
        Ok(export)
    }

    /// Returns the addresses of the bytes.
    pub(crate) fn get_range(&self) -> Range<usize> {
        let start = self.get_view().buf.expose_provenance();
        start..start + self.get_view().len as usize
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.get_view().readonly != 0
    }

    fn get_view(&self) -> &ffi::Py_buffer {
        // SAFETY: `self` owns the allocation, which is initialized.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        guard_thread();
        // SAFETY: the thread is attached, and this is the only release. A finalized interpreter needs none.
        Python::try_attach(|_| unsafe { ffi::PyBuffer_Release(self.0.as_ptr()) });
        // SAFETY: the pointer comes from `Box::leak` in `new`.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}
