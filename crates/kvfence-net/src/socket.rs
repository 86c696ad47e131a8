//! Listening, socket options and the two halves of a connection.

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{NetError, Receiver, Sender, ServerSecurity};

const LISTEN_BACKLOG: i32 = 4096;
/// A connection to a machine that vanished ends after about this long.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(60);

/// Raises the soft descriptor limit, often 1,024, to the hard limit if possible. Returns the limit in force.
pub fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Returns a non-blocking listener. Any address other than loopback needs a cluster secret.
pub fn bind_listener(address: &str, security: &ServerSecurity) -> io::Result<TcpListener> {
    let bind = |address: SocketAddr| {
        if security.secrets.is_none() && !address.ip().to_canonical().is_loopback() {
            let cause = "an address other than loopback needs a cluster secret (--secret-file)";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, cause));
        }
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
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

pub(crate) fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    if crate::knob!("X_SNDBUF", 0) > 0 {
        socket.set_send_buffer_size(crate::knob!("X_SNDBUF", 0) << 10)?;
    }
    if crate::knob!("X_RCVBUF", 0) > 0 {
        socket.set_recv_buffer_size(crate::knob!("X_RCVBUF", 0) << 10)?;
    }
    if crate::knob!("X_LOWAT", 0) > 0 {
        socket.set_tcp_notsent_lowat((crate::knob!("X_LOWAT", 0) << 10) as u32)?;
    }
    match crate::knob!("X_CC", 0) {
        1 => socket.set_tcp_congestion(b"reno")?,
        2 => socket.set_tcp_congestion(b"bbr")?,
        _ => {}
    }
    let keepalive = TcpKeepalive::new().with_time(DEAD_PEER_TIMEOUT / 2).with_interval(DEAD_PEER_TIMEOUT / 6);
    socket.set_tcp_keepalive(&keepalive.with_retries(3))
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
        let mut sender = Sender::new(Box::new(writer));
        if crate::knob!("X_SPLICE", 0) > 0 {
            let duplicate = SockRef::from(reader.as_ref()).try_clone().unwrap();
            sender.plain_stream = Some(TcpStream::from_std(duplicate.into()).unwrap());
        }
        Self { receiver: Receiver::new(Box::new(reader)), sender }
    }

    pub(crate) fn from_tls_stream(stream: TlsStream<TcpStream>) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self { receiver: Receiver::new(Box::new(reader)), sender: Sender::new(Box::new(writer)) }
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
