//! Asks the kernel how much of a socket's data the peer has not acknowledged.
#![allow(unsafe_code, reason = "rustix and socket2 do not have these calls")]

use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use tokio::net::TcpStream;

/// From `linux/sockios.h`.
const SIOCOUTQNSD: libc::Ioctl = 0x894b;

/// The send queue of a socket, also under TLS and while a send is in progress. It does not keep the
/// socket open. Where a sandbox lacks the calls, the queue appears empty.
#[derive(Clone, Copy, Debug)]
pub struct SendQueue(RawFd);

impl SendQueue {
    /// Observes `stream`.
    pub fn new(stream: &TcpStream) -> Self {
        Self(stream.as_raw_fd())
    }

    /// Returns the bytes that are written and not acknowledged, whether sent or not.
    pub fn count_unacknowledged_bytes(self) -> u64 {
        self.read_count(libc::TIOCOUTQ)
    }

    /// Returns the bytes that are written and not sent.
    pub fn count_unsent_bytes(self) -> u64 {
        self.read_count(SIOCOUTQNSD)
    }

    /// Returns the size of the largest segment that the route permits.
    pub fn get_segment_bytes(self) -> u64 {
        let info = self.read_tcp_info();
        info.tcpi_advmss.max(info.tcpi_snd_mss).into()
    }

    /// Whether TCP is retrying, and has received no acknowledgement for `duration`. That never holds for a peer that is
    /// only paused or lacks CPU time, because its kernel acknowledges segments and window probes.
    pub fn is_peer_silent(self, duration: Duration) -> bool {
        let info = self.read_tcp_info();
        (info.tcpi_retransmits > 0 || info.tcpi_probes > 1)
            && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= duration
    }

    fn read_tcp_info(self) -> libc::tcp_info {
        // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of it.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let mut length = size_of_val(&info) as libc::socklen_t;
            libc::getsockopt(self.0, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
            info
        }
    }

    fn read_count(self, request: libc::Ioctl) -> u64 {
        let mut byte_count: libc::c_int = 0;
        // SAFETY: both requests write one `int` and change nothing else, whatever the descriptor is.
        unsafe { libc::ioctl(self.0, request, &raw mut byte_count) };
        byte_count.max(0) as u64
    }
}
