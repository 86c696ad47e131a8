//! Writes frames. A queued header leaves in the same system call as the start of its payload.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use kvfence_core::frame::encode_frame;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;

use crate::splice::send_by_reference;

/// The most payload pieces in one system call.
const MAX_SLICE_COUNT: usize = 63;
/// The most memory that an empty queue keeps.
const IDLE_QUEUE_BYTES: usize = 2048;

enum Stream {
    Plain(OwnedWriteHalf),
    Layered(Box<dyn AsyncWrite + Send + Unpin>),
}

impl Stream {
    fn as_writer(&mut self) -> &mut (dyn AsyncWrite + Send + Unpin) {
        match self {
            Self::Plain(stream) => stream,
            Self::Layered(stream) => stream,
        }
    }

    /// A layered stream ignores `flags`.
    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
        flags: SendFlags,
    ) -> Poll<io::Result<usize>> {
        let stream: &TcpStream = match self {
            Self::Plain(stream) => (*stream).as_ref(),
            Self::Layered(stream) => return Pin::new(stream).poll_write_vectored(context, slices),
        };
        loop {
            ready!(stream.poll_write_ready(context))?;
            let send = || {
                Ok(sendmsg(stream, slices, &mut SendAncillaryBuffer::default(), flags | SendFlags::NOSIGNAL)?)
            };
            match stream.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

/// The writing half of a connection.
pub struct Sender {
    stream: Stream,
    queued: Vec<u8>,
    last_request_id: u64,
    /// Whether the kernel may be keeping a partial packet of the last write.
    is_corked: bool,
}

impl Sender {
    /// Writes frames to `stream`.
    pub fn new(stream: Box<dyn AsyncWrite + Send + Unpin>) -> Self {
        Self { stream: Stream::Layered(stream), queued: Vec::new(), last_request_id: 0, is_corked: false }
    }

    pub(crate) fn from_plain(stream: OwnedWriteHalf) -> Self {
        Self { stream: Stream::Plain(stream), queued: Vec::new(), last_request_id: 0, is_corked: false }
    }

    /// Whether [`Self::send_by_reference`] may leave references with the kernel. TLS always copies.
    pub fn can_send_by_reference(&self) -> bool {
        matches!(self.stream, Stream::Plain(_))
    }

    /// Like [`Self::send_payload`], but without a copy where that is possible.
    ///
    /// The kernel then reads the pages of `bytes` at any later time, even after the connection is
    /// closed. The peer receives whatever they hold then, so they must never be written again.
    pub async fn send_by_reference(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        if self.can_send_by_reference() && !bytes.is_empty() {
            self.send_corked(&[]).await?;
        }
        if let Stream::Plain(stream) = &self.stream {
            self.is_corked &= bytes.is_empty();
            bytes = send_by_reference(stream.as_ref(), bytes).await?;
        }
        self.send_payload(&[bytes]).await
    }

    /// Returns a request id that is new on this connection and not zero.
    pub fn allocate_request_id(&mut self) -> u64 {
        self.last_request_id += 1;
        self.last_request_id
    }

    /// Queues a frame. Its `payload_bytes` bytes must be sent before another frame is queued.
    pub fn queue(&mut self, request_id: u64, message: &impl Serialize, payload_bytes: usize) {
        encode_frame(&mut self.queued, request_id, message, payload_bytes);
    }

    /// The number of queued bytes that the kernel has not taken yet.
    pub fn queued_bytes(&self) -> usize {
        self.queued.len()
    }

    /// Hands everything queued to the kernel, and releases a corked packet. The future can be dropped without loss.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.send_payload(&[]).await
    }

    /// Sends everything queued and then `pieces`. The connection is unusable if the future is dropped.
    pub async fn send_payload(&mut self, pieces: &[&[u8]]) -> io::Result<()> {
        self.send_pieces(pieces, SendFlags::empty()).await
    }

    /// Like [`Self::send_payload`], but the kernel keeps a partial last packet for the next write to
    /// fill. That write or [`Self::flush`] must follow at once; otherwise the packet leaves only after TCP's probe timeout.
    pub async fn send_corked(&mut self, pieces: &[&[u8]]) -> io::Result<()> {
        self.send_pieces(pieces, SendFlags::MORE).await
    }

    async fn send_pieces(&mut self, pieces: &[&[u8]], flags: SendFlags) -> io::Result<()> {
        let mut slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        let mut unsent = &mut slices[..];
        IoSlice::advance_slices(&mut unsent, 0);
        while !unsent.is_empty() || !self.queued.is_empty() {
            let sent = poll_fn(|context| self.poll_send(context, unsent.iter().map(|slice| &**slice), flags));
            let byte_count = sent.await?;
            IoSlice::advance_slices(&mut unsent, byte_count);
        }
        if let Stream::Plain(stream) = &self.stream
            && self.is_corked
            && flags.is_empty()
        {
            // Setting the option again sends the partial packet.
            stream.as_ref().set_nodelay(true)?;
            self.is_corked = false;
        }
        self.stream.as_writer().flush().await
    }

    /// Writes everything queued and as much of `pieces` as the kernel takes in the same call, and
    /// returns the number of bytes taken from `pieces`. The kernel copies them before this returns.
    /// `is_corked` makes the write one of [`Self::send_corked`].
    pub fn poll_send_payload<'a>(
        &mut self,
        context: &mut Context<'_>,
        pieces: impl Iterator<Item = &'a [u8]> + Clone,
        is_corked: bool,
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, pieces, if is_corked { SendFlags::MORE } else { SendFlags::empty() })
    }

    fn poll_send<'a>(
        &mut self,
        context: &mut Context<'_>,
        pieces: impl Iterator<Item = &'a [u8]> + Clone,
        flags: SendFlags,
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut slices = [IoSlice::new(&self.queued); 1 + MAX_SLICE_COUNT];
            let piece_count = slices[1..]
                .iter_mut()
                .zip(pieces.clone())
                .map(|(slice, piece)| *slice = IoSlice::new(piece))
                .count();
            let slices = &slices[usize::from(self.queued.is_empty())..=piece_count];
            if slices.is_empty() {
                return Poll::Ready(Ok(0));
            }
            let written = ready!(self.stream.poll_send(context, slices, flags))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.is_corked = flags.contains(SendFlags::MORE);
            let from_queue = written.min(self.queued.len());
            self.queued.drain(..from_queue);
            if self.queued.is_empty() {
                self.queued.shrink_to(IDLE_QUEUE_BYTES);
                return Poll::Ready(Ok(written - from_queue));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::SendQueue;
    use crate::socket::open_stream;

    #[tokio::test]
    async fn flush_without_queued_bytes_releases_a_corked_packet() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = open_stream(listener.local_addr().unwrap()).await.unwrap();
        let (send_queue, mut sender) = (SendQueue::new(&stream), Sender::from_plain(stream.into_split().1));
        poll_fn(|context| sender.poll_send_payload(context, [&[7; 100][..]].into_iter(), true))
            .await
            .unwrap();
        sender.flush().await.unwrap();
        assert_eq!(send_queue.count_unsent_bytes(), 0);
    }
}
