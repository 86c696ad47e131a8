//! Measures what readers on the node's own host have not read.
//!
//! Their receive queues refer to the arena's pages. A page that is evicted meanwhile stays in memory, outside
//! `--memory`, until its reader continues or exits. Closing the connection does not release it.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

/// The most closed connections that are still measured.
const MAX_CLOSED_COUNT: usize = 4096;

/// The node's and the reader's address.
type Endpoints = (SocketAddr, SocketAddr);

#[derive(Default)]
pub(crate) struct SameHostReaders {
    open: Mutex<BTreeSet<Endpoints>>,
    closed: Mutex<Vec<Endpoints>>,
}

/// Marks a connection as closed on drop.
pub(crate) struct SameHostReader<'a>(&'a SameHostReaders, Endpoints);

impl SameHostReaders {
    pub(crate) fn insert(&self, node_address: SocketAddr, reader_address: SocketAddr) -> SameHostReader<'_> {
        self.open.lock().insert((node_address, reader_address));
        SameHostReader(self, (node_address, reader_address))
    }

    /// Returns 0 where a sandbox forbids the query.
    pub(crate) fn count_unread_bytes(&self) -> u64 {
        let open = self.open.lock().clone();
        let Ok(socket) = open_socket() else { return 0 };
        let mut byte_count = open.iter().map(|&endpoints| query_unread_bytes(&socket, endpoints)).sum();
        self.closed.lock().retain(|endpoints| {
            let unread_bytes =
                if open.contains(endpoints) { 0 } else { query_unread_bytes(&socket, *endpoints) };
            byte_count += unread_bytes;
            unread_bytes > 0
        });
        byte_count
    }
}

impl Drop for SameHostReader<'_> {
    fn drop(&mut self) {
        let Self(readers, endpoints) = *self;
        readers.open.lock().remove(&endpoints);
        if open_socket().is_ok_and(|socket| query_unread_bytes(&socket, endpoints) > 0) {
            let mut closed = readers.closed.lock();
            if closed.len() == MAX_CLOSED_COUNT {
                closed.remove(0);
            }
            closed.push(endpoints);
        }
    }
}

fn open_socket() -> io::Result<OwnedFd> {
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    Ok(rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?)
}

/// Returns the reader's receive queue plus the node's send queue.
fn query_unread_bytes(socket: &OwnedFd, (node_address, reader_address): Endpoints) -> u64 {
    let [receive_bytes, _] = query_queues(socket, reader_address, node_address).unwrap_or_default();
    let [_, send_bytes] = query_queues(socket, node_address, reader_address).unwrap_or_default();
    u64::from(receive_bytes) + u64::from(send_bytes)
}

/// Returns the bytes in a TCP socket's receive and send queue. `sock_diag(7)` has the layouts.
fn query_queues(socket: &OwnedFd, local: SocketAddr, remote: SocketAddr) -> Option<[u32; 2]> {
    const REQUEST_BYTES: u32 = 72;
    const SOCK_DIAG_BY_FAMILY: [u8; 2] = 20u16.to_ne_bytes();
    const NLM_F_REQUEST: [u8; 2] = 1u16.to_ne_bytes();
    const IPPROTO_TCP: u8 = 6;
    const TCP_LISTEN: u8 = 10;
    let encode_address = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(ip) => (AddressFamily::INET, (u128::from(ip.to_bits()) << 96).to_be_bytes()),
        IpAddr::V6(ip) => (AddressFamily::INET6, ip.octets()),
    };
    let ((family, local_ip), (_, remote_ip)) = (encode_address(local), encode_address(remote));
    let header = [&REQUEST_BYTES.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY, &NLM_F_REQUEST, &[0; 8]].concat();
    let filter = [family.as_raw() as u8, IPPROTO_TCP, 0, 0, 0xff, 0xff, 0xff, 0xff];
    let (ports, any_interface, no_cookie) =
        ([local, remote].map(|end| end.port().to_be_bytes()), [0; 4], [0xff; 8]);
    let request =
        [&header[..], &filter, ports.as_flattened(), &local_ip, &remote_ip, &any_interface, &no_cookie];
    rustix::net::send(socket, &request.concat(), SendFlags::empty()).ok()?;
    let mut reply = [0; 512];
    rustix::net::recv(socket, &mut reply, RecvFlags::DONTWAIT).ok()?;
    // Without a connected socket the kernel answers with an error, or describes the listener.
    let is_found = reply[4..6] == SOCK_DIAG_BY_FAMILY && reply[17] != TCP_LISTEN;
    is_found.then(|| {
        [72, 76].map(|offset| u32::from_ne_bytes(std::array::from_fn(|index| reply[offset + index])))
    })
}
