//! Reads a socket together with the kernel's receive timestamps, which show how long data waited for the reader.
#![allow(unsafe_code, reason = "rustix and socket2 do not have receive timestamps")]

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

/// When the last bytes that were read had reached the socket, in nanoseconds of `CLOCK_REALTIME`; 0 if unknown.
#[derive(Clone, Default)]
pub(crate) struct ArrivalTime(Arc<AtomicU64>);

impl ArrivalTime {
    /// Returns the time since the arrival; zero if it is unknown. A step of the clock falsifies it only for
    /// the bytes that wait at that moment. The clock is read from the kernel, like the timestamp, because a preloaded
    /// library can shift that of libc.
    pub(crate) fn measure_age(&self) -> Duration {
        match self.0.load(Ordering::Relaxed) {
            0 => Duration::ZERO,
            nanoseconds => Duration::try_from(clock_gettime(ClockId::Realtime))
                .map_or(Duration::ZERO, |now| now.saturating_sub(Duration::from_nanos(nanoseconds))),
        }
    }
}

pub(crate) struct TimestampedReader {
    stream: OwnedReadHalf,
    arrival_time: ArrivalTime,
}

impl TimestampedReader {
    /// Where a sandbox has no receive timestamps, the arrival time stays unknown.
    pub(crate) fn new(stream: OwnedReadHalf) -> (Self, ArrivalTime) {
        let (is_enabled, arrival_time) = (1 as libc::c_int, ArrivalTime::default());
        let (pointer, length) = ((&raw const is_enabled).cast(), size_of_val(&is_enabled) as libc::socklen_t);
        // SAFETY: the descriptor is open, and the kernel only reads the `length` bytes of `is_enabled`.
        unsafe {
            libc::setsockopt(
                stream.as_ref().as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_TIMESTAMPNS,
                pointer,
                length,
            )
        };
        (Self { stream, arrival_time: arrival_time.clone() }, arrival_time)
    }
}

/// Returns the number of bytes written to `target`, and their arrival time as in [`ArrivalTime`].
fn receive_with_timestamp(descriptor: RawFd, target: &mut [MaybeUninit<u8>]) -> io::Result<(usize, u64)> {
    let mut slice = libc::iovec { iov_base: target.as_mut_ptr().cast(), iov_len: target.len() };
    // Has the alignment of a control message, and room for one with a `timespec`.
    let mut control = [0u64; 4];
    // SAFETY: `msghdr` consists of integers and pointers, and the kernel writes only within the two buffers that it
    // names. `CMSG_FIRSTHDR` is null or a header in `control`, whose type says that a `timespec` follows.
    unsafe {
        let mut message: libc::msghdr = std::mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (&raw mut slice, 1);
        (message.msg_control, message.msg_controllen) =
            (control.as_mut_ptr().cast(), size_of_val(&control) as _);
        let result = libc::recvmsg(descriptor, &raw mut message, 0);
        let byte_count = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
        let header = libc::CMSG_FIRSTHDR(&raw const message);
        if header.is_null()
            || ((*header).cmsg_level, (*header).cmsg_type) != (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS)
        {
            return Ok((byte_count, 0));
        }
        let time = libc::CMSG_DATA(header).cast::<libc::timespec>().read_unaligned();
        Ok((byte_count, time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64))
    }
}

impl AsyncRead for TimestampedReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let stream = self.stream.as_ref();
        loop {
            ready!(stream.poll_read_ready(context))?;
            let mut is_read = false;
            let result = stream.try_io(Interest::READABLE, || {
                // SAFETY: the kernel only writes to the unfilled part, and has then initialized `byte_count` bytes.
                let (byte_count, arrived_at) = unsafe {
                    let received = receive_with_timestamp(stream.as_raw_fd(), target.unfilled_mut())?;
                    target.assume_init(received.0);
                    received
                };
                target.advance(byte_count);
                self.arrival_time.0.store(arrived_at, Ordering::Relaxed);
                is_read = true;
                // A short read has emptied the socket. Clearing the readiness saves a read that would fail.
                let is_drained = byte_count > 0 && target.remaining() > 0;
                if is_drained { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match result {
                _ if is_read => return Poll::Ready(Ok(())),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}
