//! Checked access to the caller's pointers. Each unsafe function requires NULL, or a pointer that is valid for its
//! stated length during the C function.

use std::ffi::{CStr, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use kvfence_client::bindings::MAX_TIMEOUT;
use kvfence_core::identity::check_range;
use kvfence_core::limits::MAX_FIELD_BYTES;

use crate::error::{KVFENCE_ERROR_UNSUPPORTED, KvfenceError, Result, run_guarded};

const MAX_OPTIONS_BYTES: usize = 4096;

/// UTF-8 text with a length, so that a NUL inside a field cannot make two identities equal.
#[repr(C)]
pub struct KvfenceString {
    /// The first byte.
    pub data: *const c_char,
    /// The number of bytes, without any terminator.
    pub length: usize,
}

impl KvfenceString {
    pub(crate) unsafe fn read(&self, name: &'static str) -> Result<&str> {
        // SAFETY: the caller's contract.
        decode_text(name, unsafe { read_array(name, self.data.cast(), self.length, MAX_FIELD_BYTES) }?)
    }
}

fn decode_text<'a>(name: &str, bytes: &'a [u8]) -> Result<&'a str> {
    str::from_utf8(bytes)
        .map_err(|error| KvfenceError::from_argument(format!("{name} is not UTF-8: {error}")))
}

pub(crate) fn require_pointer<T>(name: &str, pointer: Option<T>) -> Result<T> {
    pointer.ok_or_else(|| KvfenceError::from_argument(format!("{name} is NULL")))
}

pub(crate) fn convert_timeout(name: &'static str, microseconds: u64) -> Result<Duration> {
    check_range(name, microseconds as usize, 0, MAX_TIMEOUT.as_micros() as usize)?;
    Ok(Duration::from_micros(microseconds))
}

/// `data` may be NULL if `length` is 0.
pub(crate) unsafe fn read_array<'a, T>(
    name: &str,
    data: *const T,
    length: usize,
    max_length: usize,
) -> Result<&'a [T]> {
    let problem = match length {
        0 => return Ok(&[]),
        _ if length > max_length => format!("has length {length}; expected at most {max_length}"),
        _ if data.is_null() => format!("is NULL, but has length {length}"),
        _ if !data.is_aligned() => format!("is not aligned to {} bytes", align_of::<T>()),
        // SAFETY: the caller's contract, and the checks above.
        _ => return Ok(unsafe { std::slice::from_raw_parts(data, length) }),
    };
    Err(KvfenceError::from_argument(format!("{name} {problem}")))
}

pub(crate) unsafe fn read_path<'a>(path: *const c_char) -> Option<&'a Path> {
    // SAFETY: the caller's contract.
    (!path.is_null()).then(|| Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes())))
}

pub(crate) unsafe fn read_text<'a>(name: &str, text: *const c_char) -> Result<Option<&'a str>> {
    // SAFETY: the caller's contract.
    (!text.is_null()).then(|| decode_text(name, unsafe { CStr::from_ptr(text) }.to_bytes())).transpose()
}

/// Copies an options struct of any version. Fields beyond the caller's `size` are zero.
///
/// `T` must start with its `size`, end without padding and be valid for any bytes. `min_size` is its first size.
pub(crate) unsafe fn read_options<T>(options: *const T, min_size: usize) -> Result<T> {
    // SAFETY: the caller's contract. No reference to `T` is created, because an older struct is shorter.
    let size = *require_pointer("options", unsafe { options.cast::<usize>().as_ref() })?;
    check_range("options.size", size, min_size, MAX_OPTIONS_BYTES)?;
    let (source, known_size) = (options.cast::<u8>(), size.min(size_of::<T>()));
    // SAFETY: the struct has `size` bytes.
    let unknown_fields = unsafe { std::slice::from_raw_parts(source.add(known_size), size - known_size) };
    if let Some(index) = unknown_fields.iter().position(|&byte| byte != 0) {
        let offset = known_size + index;
        let message =
            format!("options sets a field at offset {offset}; this library knows {known_size} bytes");
        return Err(KvfenceError::new(KVFENCE_ERROR_UNSUPPORTED, message));
    }
    let mut copy = std::mem::MaybeUninit::<T>::zeroed();
    // SAFETY: both structs have `known_size` bytes, and any bytes are a valid `T`.
    unsafe {
        source.copy_to_nonoverlapping(copy.as_mut_ptr().cast(), known_size);
        Ok(copy.assume_init())
    }
}

/// Writes the handle that `create` returns to `output`, or else NULL. `create` does not run if `output` is NULL.
pub(crate) unsafe fn write_handle<T>(
    output: *mut *mut T,
    create: impl FnOnce() -> Result<Option<T>>,
) -> *mut KvfenceError {
    run_guarded(|| {
        let output = require_pointer("output", std::ptr::NonNull::new(output))?;
        // SAFETY: the caller's contract.
        let write = |handle| unsafe { output.write(handle) };
        write(std::ptr::null_mut());
        if let Some(value) = create()? {
            write(Box::into_raw(Box::new(value)));
        }
        Ok(())
    })
}
