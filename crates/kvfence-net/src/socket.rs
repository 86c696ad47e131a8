//! Listening, socket options and the two halves of a connection.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::AsyncRead;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpSocket, TcpStream};

use crate::socket_option::set_option;
use crate::tls_endpoint::Endpoint;
use crate::tls_stream::run_tls_handshake;
use crate::{NetError, Receiver, Sender, ServerSecurity};

const LISTEN_BACKLOG: i32 = 4096;
/// Bounds the bytes that wait in a socket ahead of a small frame. Unlike a small send buffer, it
/// does not limit the bytes in flight on a long link.
const MAX_UNSENT_BYTES: u32 = 256 << 10;
/// See [`limit_same_host_send_buffer`] and [`limit_same_host_receive_buffer`].
const SAME_HOST_BUFFER_BYTES: usize = 256 << 10;
/// See [`grow_receive_buffer`].
const INITIAL_RECEIVE_WINDOW_BYTES: libc::c_int = 2 << 20;
/// A connection to a machine that vanished ends after about this long.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(60);

/// Linux's default, 200 ms, equals the client's stall timeout, so one lost packet would look like a
/// stalled node. This leaves time for two retransmissions and exceeds the usual 40 ms ACK delay.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(50);
/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

static IS_RETRANSMISSION_TIMEOUT_REFUSED: AtomicBool = AtomicBool::new(false);

/// Raises the soft descriptor limit, often 1,024, to the hard limit if possible. Returns the limit in force.
pub fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Returns a non-blocking listener. Any address other than loopback needs a cluster secret.
/// `[::]` means every IPv4 and IPv6 address, also on a kernel without IPv6.
pub fn bind_listener(address: &str, security: &ServerSecurity) -> io::Result<TcpListener> {
    let bind = |address: SocketAddr| {
        if security.secrets.is_none() && !address.ip().to_canonical().is_loopback() {
            let cause = "an address other than loopback needs a cluster secret (--secret-file)";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, cause));
        }
        let (socket, address) = create_listening_socket(address)?;
        socket.set_reuse_address(true)?;
        // Accepted sockets inherit both options, so that they apply from their handshake on.
        select_congestion_control(&socket, address.ip().is_loopback());
        if !address.ip().is_loopback() {
            shorten_retransmission_timeout(&socket);
        }
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
    };
    address
        .to_socket_addrs()
        .and_then(|mut addresses| addresses.next().ok_or_else(|| io::Error::other("the name has no address")))
        .and_then(bind)
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

/// Returns a socket and the address to bind it to.
fn create_listening_socket(address: SocketAddr) -> io::Result<(Socket, SocketAddr)> {
    let result = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None);
    match result {
        Err(error)
            if address.ip() == Ipv6Addr::UNSPECIFIED && error.raw_os_error() == Some(libc::EAFNOSUPPORT) =>
        {
            create_listening_socket((Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        // The default depends on `net.ipv6.bindv6only`.
        Ok(socket) if address.is_ipv6() => socket.set_only_v6(false).map(|()| (socket, address)),
        result => Ok((result?, address)),
    }
}

/// Whether the kernel has refused this process the lower retransmission timeout for a connection between hosts.
pub fn is_retransmission_timeout_refused() -> bool {
    IS_RETRANSMISSION_TIMEOUT_REFUSED.load(Ordering::Relaxed)
}

/// Warns once on a kernel without the option. See `journal/scale.md`.
fn shorten_retransmission_timeout(socket: &Socket) {
    let microseconds = MIN_RETRANSMISSION_TIMEOUT.as_micros() as libc::c_int;
    if let Err(error) = set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, microseconds)
        && !IS_RETRANSMISSION_TIMEOUT_REFUSED.swap(true, Ordering::Relaxed)
    {
        // An application's subscriber may block, and this is an I/O thread.
        _ = std::thread::Builder::new().name("kvfence-log".to_owned()).spawn(move || {
            tracing::warn!(
                %error,
                "cannot lower TCP's retransmission timeout, so one lost packet can cause a miss; use Linux 6.15 \
                 or later, or set `rto_min 50ms` on the routes between clients and nodes"
            );
        });
    }
}

/// Lets a new connection receive a block without stopping at a full window. With a very large MTU, the default
/// window can also stay below one segment, and the sender then waits 200 ms for its probe timer.
///
/// Linux raises the buffer's limit to fit `SO_RCVLOWAT` and keeps it. `SO_RCVBUF` would end autotuning and is
/// capped by `rmem_max`.
fn grow_receive_buffer(stream: &TcpStream) -> io::Result<()> {
    let set_low_water_mark = |value| set_option(stream, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value);
    if set_low_water_mark(INITIAL_RECEIVE_WINDOW_BYTES).is_ok() {
        set_low_water_mark(1)?;
    }
    Ok(())
}

/// Replaces BBR, which paces a connection that is mostly idle at a small share of the link's rate, and
/// keeps any other default, such as DCTCP. This must precede the TCP handshake, because a socket that
/// started with BBR stays paced. See `journal/connections.md`.
fn select_congestion_control(socket: &Socket, is_same_host: bool) {
    // Any user may select Reno. CUBIC needs a privilege or `net.ipv4.tcp_allowed_congestion_control`.
    if is_same_host
        || (socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
            && socket.set_tcp_congestion(b"cubic").is_err())
    {
        _ = socket.set_tcp_congestion(b"reno");
    }
}

fn is_same_host(stream: &TcpStream) -> io::Result<bool> {
    Ok(stream.local_addr()?.ip() == stream.peer_addr()?.ip())
}

/// Opens a TCP connection with this crate's socket options.
pub(crate) async fn open_stream(target: SocketAddr) -> io::Result<TcpStream> {
    let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    select_congestion_control(&SockRef::from(&socket), target.ip().is_loopback());
    let stream = socket.connect(target).await?;
    configure_socket(&stream)?;
    Ok(stream)
}

pub(crate) fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    let (socket, is_same_host) = (SockRef::from(stream), is_same_host(stream)?);
    socket.set_tcp_nodelay(true)?;
    grow_receive_buffer(stream)?;
    // Some sandboxes lack the option, which only affects speed.
    _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    // Only now is the peer known, and a route can have overridden the earlier selection.
    select_congestion_control(&socket, is_same_host);
    if !is_same_host {
        shorten_retransmission_timeout(&socket);
    }
    let keepalive = TcpKeepalive::new().with_time(DEAD_PEER_TIMEOUT / 2).with_interval(DEAD_PEER_TIMEOUT / 6);
    socket.set_tcp_keepalive(&keepalive.with_retries(3))
}

/// Keepalives run only while nothing is unacknowledged. Retransmissions to a vanished client last 15 minutes.
pub(crate) fn limit_retransmission_time(stream: &TcpStream) {
    // Some sandboxes lack the option.
    _ = SockRef::from(stream).set_tcp_user_timeout(Some(DEAD_PEER_TIMEOUT));
}

/// On one host the receiver copies straight out of the sender's socket buffer, which is faster while
/// that buffer fits the CPU's cache. Between hosts the kernel sizes the buffer for the link.
pub(crate) fn limit_same_host_send_buffer(stream: &TcpStream) -> io::Result<()> {
    if is_same_host(stream)? {
        SockRef::from(stream).set_send_buffer_size(SAME_HOST_BUFFER_BYTES)?;
    }
    Ok(())
}

/// The same for a node's end: acknowledged bytes leave the send buffer's limit, but still occupy the cache. A client
/// keeps its large buffer, because blocks reach it by reference. See `journal/cpu-limits.md`.
pub(crate) fn limit_same_host_receive_buffer(stream: &TcpStream) -> io::Result<()> {
    if is_same_host(stream)? {
        SockRef::from(stream).set_recv_buffer_size(SAME_HOST_BUFFER_BYTES)?;
    }
    Ok(())
}

/// A connection. Its halves can be used concurrently.
pub struct Connection {
    /// Reads frames.
    pub receiver: Receiver,
    /// Writes frames.
    pub sender: Sender,
}

impl Connection {
    /// Wraps a stream without a handshake.
    pub fn from_stream(stream: TcpStream) -> Self {
        let (reader, writer) = stream.into_split();
        Self { receiver: Receiver::new(Box::new(reader)), sender: Sender::from_plain(writer) }
    }

    /// Completes the TLS handshake of `endpoint`.
    pub(crate) async fn open_tls(
        endpoint: Endpoint,
        reader: Box<dyn AsyncRead + Send + Unpin>,
        writer: OwnedWriteHalf,
    ) -> Result<Self, NetError> {
        let (reader, writer) = run_tls_handshake(endpoint, reader, writer).await.map_err(NetError::Tls)?;
        Ok(Self { receiver: Receiver::from_tls(reader), sender: Sender::new(Box::new(writer)) })
    }

    /// Sends `request` and returns its one response, skipping frames that answer anything else.
    pub async fn call<R: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<R, NetError> {
        let request_id = self.sender.allocate_request_id();
        self.sender.queue(request_id, request, 0);
        self.sender.flush().await?;
        loop {
            let frame = self.receiver.receive().await?;
            if frame.request_id == request_id {
                return Ok(frame.message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[test]
    fn bbr_is_replaced_and_other_algorithms_are_kept() {
        for (default, expected) in [("reno", ["reno"; 2]), ("bbr", ["cubic", "reno"])] {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            // Only Reno is available everywhere.
            if socket.set_tcp_congestion(default.as_bytes()).is_ok() {
                select_congestion_control(&socket, false);
                let name = String::from_utf8(socket.tcp_congestion().unwrap()).unwrap();
                assert!(expected.contains(&name.trim_end_matches('\0')), "{default} became {name}");
            }
        }
        let listener = bind_listener("127.0.0.1:0", &ServerSecurity::default()).unwrap();
        assert!(SockRef::from(&listener).tcp_congestion().unwrap().starts_with(b"reno"));
    }

    #[tokio::test]
    async fn node_limits_its_receive_buffer_only_within_one_host() {
        // A connection to 127.0.0.2 comes from 127.0.0.1.
        for (address, is_limited) in [("127.0.0.1:0", true), ("127.0.0.2:0", false)] {
            let listener = tokio::net::TcpListener::bind(address).await.unwrap();
            let _stream = open_stream(listener.local_addr().unwrap()).await.unwrap();
            let (peer, _) = listener.accept().await.unwrap();
            configure_socket(&peer).unwrap();
            limit_same_host_receive_buffer(&peer).unwrap();
            // The kernel doubles the value for its bookkeeping.
            let buffer_bytes = SockRef::from(&peer).recv_buffer_size().unwrap();
            assert_eq!(
                buffer_bytes <= 2 * SAME_HOST_BUFFER_BYTES,
                is_limited,
                "{address}: {buffer_bytes} bytes"
            );
        }
    }

    #[tokio::test]
    async fn both_ends_have_a_grown_receive_buffer_that_still_delivers_a_single_byte() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = open_stream(listener.local_addr().unwrap()).await.unwrap();
        let (mut peer, _) = listener.accept().await.unwrap();
        configure_socket(&peer).unwrap();
        for end in [&stream, &peer] {
            assert!(SockRef::from(end).recv_buffer_size().unwrap() >= INITIAL_RECEIVE_WINDOW_BYTES as usize);
        }
        peer.write_u8(7).await.unwrap();
        assert_eq!(tokio::time::timeout(DEAD_PEER_TIMEOUT, stream.read_u8()).await.unwrap().unwrap(), 7);
    }
}
