//! Lets a reader sleep until a large part of a payload has arrived.
//!
//! A link is slower than a copy, so a reader would otherwise wake for every packet, and the wakeups would cost more
//! CPU time than the bytes. `journal/client-cpu.md` has the measurements.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::socket_option::set_option;

/// Fewer bytes often arrive in one packet, so the two system calls for the mark would save nothing.
const MIN_MARK_BYTES: usize = 32 << 10;
/// The longest that received bytes stay unread because of the mark. A client's stall detection counts ticks of 10 ms,
/// and each must see the progress of a slow link.
const MAX_READ_DELAY: Duration = Duration::from_millis(4);

/// The `SO_RCVLOWAT` of a socket, which must stay open while this value is used.
pub(crate) struct LowWaterMark {
    descriptor: RawFd,
    mark_bytes: usize,
    /// Runs from the first wait with a raised mark until the next read.
    timer: Option<Pin<Box<Sleep>>>,
    /// Set for the rest of a payload once the timer has expired.
    is_link_slow: bool,
}

impl LowWaterMark {
    pub(crate) fn new(stream: &TcpStream) -> Self {
        Self { descriptor: stream.as_raw_fd(), mark_bytes: 1, timer: None, is_link_slow: false }
    }

    /// Sets the mark after a read found no data. `expected_bytes` must all belong to the current frame, so that no
    /// complete message waits.
    ///
    /// When the mark is lowered, the kernel reports the bytes that it already has.
    pub(crate) fn prepare_wait(
        &mut self,
        context: &mut Context<'_>,
        expected_bytes: usize,
    ) -> io::Result<()> {
        let is_large = expected_bytes >= MIN_MARK_BYTES;
        if is_large && !self.is_link_slow {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(MAX_READ_DELAY)));
            self.is_link_slow = timer.as_mut().poll(context).is_ready();
        }
        let mark_bytes = if is_large && !self.is_link_slow { expected_bytes } else { 1 };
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

    /// Ends the wait. `has_unread_payload` says whether the frame continues.
    pub(crate) fn record_read(&mut self, has_unread_payload: bool) {
        self.timer = None;
        self.is_link_slow &= has_unread_payload;
    }
}
