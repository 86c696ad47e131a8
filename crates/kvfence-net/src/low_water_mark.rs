//! Lets a reader sleep until a large part of a payload has arrived.
//!
//! A link is slower than a copy, so a reader would otherwise wake for every packet, and the wakeups would cost more
//! CPU time than the bytes. `journal/client-cpu.md` has the measurements.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Sleep, sleep};

use crate::socket::set_option;

/// Fewer bytes often arrive in one packet, so the two system calls for the mark would save nothing.
const MIN_MARK_BYTES: usize = 32 << 10;
/// The longest that received bytes stay unread because of the mark. Stall detection counts in ticks of 10 ms, and must
/// see the progress of a slow link.
const MAX_DELAY: Duration = Duration::from_millis(4);

/// The `SO_RCVLOWAT` of a socket, which must outlive this value.
pub(crate) struct LowWaterMark {
    descriptor: RawFd,
    mark_bytes: usize,
    /// Runs from the first wait with a raised mark after a read.
    timer: Option<Pin<Box<Sleep>>>,
    /// Set for the rest of a payload once the timer has expired.
    is_link_slow: bool,
}

impl LowWaterMark {
    pub(crate) fn new(socket: &impl AsRawFd) -> Self {
        Self { descriptor: socket.as_raw_fd(), mark_bytes: 1, timer: None, is_link_slow: false }
    }

    /// Call this after a read found no data. `payload_bytes` must be certain to follow without a pause.
    ///
    /// A lower mark makes the kernel report the bytes that it already has, so none is missed.
    pub(crate) fn prepare_wait(&mut self, context: &mut Context<'_>, payload_bytes: usize) -> io::Result<()> {
        let mut mark_bytes = 1;
        if payload_bytes >= MIN_MARK_BYTES && !self.is_link_slow {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(MAX_DELAY)));
            self.is_link_slow = timer.as_mut().poll(context).is_ready();
            mark_bytes = if self.is_link_slow { 1 } else { payload_bytes };
        }
        if mark_bytes != self.mark_bytes {
            match set_option(&self.descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, mark_bytes as libc::c_int)
            {
                Ok(()) => self.mark_bytes = mark_bytes,
                // Some sandboxes lack the option, which only affects speed.
                Err(_) if self.mark_bytes == 1 => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Call this after each read, with whether the payload continues.
    pub(crate) fn record_read(&mut self, has_more_payload: bool) {
        self.timer = None;
        self.is_link_slow &= has_more_payload;
    }
}
