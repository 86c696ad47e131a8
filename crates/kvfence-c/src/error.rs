//! Errors, and the boundary that stops panics.

use std::ffi::{CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use kvfence_client::UsageError;
use kvfence_core::identity::RangeError;

/// An argument is NULL, out of range, malformed or not UTF-8.
pub const KVFENCE_ERROR_INVALID_ARGUMENT: u32 = 1;
/// A file could not be loaded, or the system refused a resource.
pub const KVFENCE_ERROR_SYSTEM: u32 = 2;
/// The client or call belongs to the parent of this process.
pub const KVFENCE_ERROR_FORKED: u32 = 3;
/// An options struct sets a field that this version of the library does not have.
pub const KVFENCE_ERROR_UNSUPPORTED: u32 = 4;
/// A bug in the library.
pub const KVFENCE_ERROR_INTERNAL: u32 = 5;

/// Why a function failed. A failure of the cluster is never an error: it is a block's status.
pub struct KvfenceError {
    code: u32,
    message: CString,
}

pub(crate) type Result<T> = std::result::Result<T, KvfenceError>;

impl KvfenceError {
    pub(crate) fn new(code: u32, message: impl Display) -> Self {
        Self { code, message: CString::new(message.to_string().replace('\0', "\\0")).unwrap_or_default() }
    }

    pub(crate) fn from_argument(message: impl Display) -> Self {
        Self::new(KVFENCE_ERROR_INVALID_ARGUMENT, message)
    }

    pub(crate) fn from_forked_handle(name: &str) -> Self {
        Self::new(
            KVFENCE_ERROR_FORKED,
            format!("{name} was created before fork; create a client in this process"),
        )
    }
}

impl From<RangeError> for KvfenceError {
    fn from(error: RangeError) -> Self {
        Self::from_argument(error)
    }
}

impl From<UsageError> for KvfenceError {
    fn from(error: UsageError) -> Self {
        Self::from_argument(error)
    }
}

impl From<std::io::Error> for KvfenceError {
    fn from(error: std::io::Error) -> Self {
        Self::new(KVFENCE_ERROR_SYSTEM, error)
    }
}

/// Runs `body`, and returns NULL or the error that it returned or panicked with.
pub(crate) fn run_guarded(body: impl FnOnce() -> Result<()>) -> *mut KvfenceError {
    let result = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(KvfenceError::new(KVFENCE_ERROR_INTERNAL, format!("the library panicked: {text}")))
    });
    result.err().map_or(std::ptr::null_mut(), |error| Box::into_raw(Box::new(error)))
}

/// Drops `value` in a function that cannot return an error. The panic hook has already printed any panic.
pub(crate) fn drop_guarded<T>(value: T) {
    _ = catch_unwind(AssertUnwindSafe(|| drop(value)));
}

/// Returns one of `KVFENCE_ERROR_*`, or 0 for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_error_get_code(error: Option<&KvfenceError>) -> u32 {
    error.map_or(0, |error| error.code)
}

/// Returns the message, which is valid until the error is freed, or "" for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_error_get_message(error: Option<&KvfenceError>) -> *const c_char {
    error.map_or(c"", |error| &error.message).as_ptr()
}

/// Frees an error.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_error_free(error: Option<Box<KvfenceError>>) {
    drop(error);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_an_internal_error() {
        // SAFETY: the body fails, so the pointer comes from a box.
        let error = unsafe { Box::from_raw(run_guarded(|| panic!("index\0{}", std::hint::black_box(7)))) };
        assert_eq!(
            (error.code, &*error.message),
            (KVFENCE_ERROR_INTERNAL, c"the library panicked: index\\07")
        );
    }
}
