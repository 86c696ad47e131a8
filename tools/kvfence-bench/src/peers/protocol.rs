//! GET and SET in memcached's text protocol and in RESP, on a blocking connection.

use std::io::{self, BufRead, BufReader, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::Context;
use kvfence_core::keys::BlockKey;

pub const MAX_LINE_BYTES: u64 = 1024;
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the first address of `HOST:PORT`.
pub fn resolve_address(name: &str) -> anyhow::Result<SocketAddr> {
    let mut resolved = name.to_socket_addrs().with_context(|| format!("cannot resolve {name}"))?;
    resolved.next().with_context(|| format!("{name} has no address"))
}

/// A peer's wire protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// memcached's text protocol.
    Memcached,
    /// The protocol of Redis and Valkey.
    Resp,
}

impl Protocol {
    /// Returns the bytes that precede the value of a SET.
    pub fn format_set_header(self, key: &BlockKey, block_bytes: usize) -> String {
        match self {
            Self::Memcached => format!("set {key} 0 0 {block_bytes}\r\n"),
            Self::Resp => format!("*3\r\n$3\r\nSET\r\n$64\r\n{key}\r\n${block_bytes}\r\n"),
        }
    }
}

/// Payloads move directly between the socket and the caller's memory: `BufReader` bypasses its
/// small buffer for large reads.
pub struct PeerConnection {
    protocol: Protocol,
    reader: BufReader<TcpStream>,
    line: String,
}

impl PeerConnection {
    pub fn connect(protocol: Protocol, address: &SocketAddr, timeout: Duration) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(address, timeout)?;
        stream.set_nodelay(true)?;
        Ok(Self { protocol, reader: BufReader::with_capacity(4096, stream), line: String::new() })
    }

    /// Limits each later socket call to `timeout`.
    pub fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.reader.get_ref().set_read_timeout(Some(timeout))?;
        self.reader.get_ref().set_write_timeout(Some(timeout))
    }

    /// Sends one pipelined GET for each key.
    pub fn send_gets<'a>(&mut self, keys: impl Iterator<Item = &'a BlockKey>) -> io::Result<()> {
        let requests = keys.map(|key| match self.protocol {
            Protocol::Memcached => format!("get {key}\r\n"),
            Protocol::Resp => format!("*2\r\n$3\r\nGET\r\n$64\r\n{key}\r\n"),
        });
        let requests: String = requests.collect();
        self.reader.get_mut().write_all(requests.as_bytes())
    }

    /// Receives the response to a GET into `block`. Returns whether it was a hit.
    pub fn receive_value(&mut self, key: &BlockKey, block: &mut [u8]) -> io::Result<bool> {
        let (miss_line, hit_line, trailer) = match self.protocol {
            Protocol::Memcached => ("END", format!("VALUE {key} 0 {}", block.len()), &b"\r\nEND\r\n"[..]),
            Protocol::Resp => ("$-1", format!("${}", block.len()), &b"\r\n"[..]),
        };
        match self.read_line()? {
            line if line == miss_line => return Ok(false),
            line if line == hit_line => {}
            line => return Err(io::Error::other(format!("expected {hit_line:?}, received {line:?}"))),
        }
        self.reader.read_exact(block)?;
        let received_trailer = &mut [0; 7][..trailer.len()];
        self.reader.read_exact(received_trailer)?;
        if received_trailer != trailer {
            return Err(io::Error::other(format!("the value of {key} ends with {received_trailer:?}")));
        }
        Ok(true)
    }

    /// Sends one SET.
    pub fn send_set(&mut self, key: &BlockKey, block: &[u8]) -> io::Result<()> {
        let header = self.protocol.format_set_header(key, block.len());
        let mut slices = &mut [header.as_bytes(), block, b"\r\n"].map(IoSlice::new)[..];
        while !slices.is_empty() {
            let byte_count = self.reader.get_mut().write_vectored(slices)?;
            IoSlice::advance_slices(&mut slices, byte_count);
        }
        Ok(())
    }

    /// Receives the response to a SET. Returns whether the server stored the value.
    pub fn receive_acknowledgement(&mut self) -> io::Result<bool> {
        Ok(matches!(self.read_line()?, "STORED" | "+OK"))
    }

    fn read_line(&mut self) -> io::Result<&str> {
        self.line.clear();
        self.reader.by_ref().take(MAX_LINE_BYTES).read_line(&mut self.line)?;
        self.line.strip_suffix("\r\n").ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }
}
