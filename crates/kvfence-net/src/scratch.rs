//! The buffer through which all of a thread's received bytes pass.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use crate::tls_stream::RECORD_BYTES;

/// The most payload of one read.
pub(crate) const SCRATCH_BYTES: usize = 256 << 10;
/// Each read asks for this much beyond the current frame, so the next header needs no system call.
pub(crate) const READ_AHEAD_BYTES: usize = 512;

thread_local! {
    /// Empty before the first read, and while a [`Scratch`] has the buffer.
    static IDLE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Exclusive use of the thread's buffer, or of a new one if that is in use.
pub(crate) struct Scratch(Vec<u8>);

impl Scratch {
    pub(crate) fn acquire() -> Self {
        let buffer = IDLE_BUFFER.take();
        Self(if buffer.is_empty() {
            vec![0; SCRATCH_BYTES + READ_AHEAD_BYTES + RECORD_BYTES]
        } else {
            buffer
        })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // This fails only while the thread ends.
        _ = IDLE_BUFFER.try_with(|buffer| buffer.set(std::mem::take(&mut self.0)));
    }
}

impl Deref for Scratch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Scratch {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

/// Overwrites the payload that last passed through this thread's scratch buffer.
pub fn erase_scratch_buffer() {
    Scratch::acquire().fill(0);
}
