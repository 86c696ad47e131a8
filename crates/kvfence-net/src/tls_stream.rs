//! The halves of a TLS connection. They move many records in each system call, through buffers that belong to
//! the thread, so a connection keeps only what is incomplete or unsent. See `journal/tls-cost.md`.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::tcp::OwnedWriteHalf;

use crate::tls_endpoint::{Endpoint, Exchange, RecordBuffer};

const RECORD_PLAINTEXT_BYTES: usize = 16 << 10;
/// The size of a full TLS 1.3 record on the wire.
pub(crate) const RECORD_BYTES: usize = RECORD_PLAINTEXT_BYTES + 22;
/// The most input that may wait for the rest of a handshake message, as in rustls's buffered API.
const MAX_INCOMPLETE_BYTES: usize = 64 << 10;
/// The most plaintext that is encrypted at once, and so the most that waits for a full socket. A data frame of
/// 256 KiB leaves in one system call.
const SEND_BATCH_BYTES: usize = 264 << 10;
const HANDSHAKE_READ_BYTES: usize = 4096;

thread_local! {
    static SEND_BATCH: RefCell<RecordBuffer> = RefCell::default();
}

/// What the halves share.
struct Session {
    endpoint: Endpoint,
    /// The start of a record or of a handshake message.
    incomplete: Vec<u8>,
    /// Plaintext that arrived with the end of the handshake.
    unread: Vec<u8>,
    /// Records that the socket has not taken.
    unsent: RecordBuffer,
}

impl Session {
    /// Processes `incomplete`, then encrypts `plaintext`. The records go to `output`, or without one to `unsent`.
    fn process_in_place(&mut self, plaintext: &[u8], output: Option<&mut RecordBuffer>) -> io::Result<()> {
        let (input, output) = (&mut self.incomplete[..], output.unwrap_or(&mut self.unsent));
        let consume = |bytes: &[u8]| self.unread.extend_from_slice(bytes);
        let offset = self.endpoint.process_records(Exchange { input, consume, plaintext, output })?;
        self.incomplete.drain(..offset);
        self.check_incomplete_size()
    }

    fn check_incomplete_size(&self) -> io::Result<()> {
        if self.incomplete.len() > MAX_INCOMPLETE_BYTES {
            let cause = format!("a TLS handshake message takes more than {MAX_INCOMPLETE_BYTES} bytes");
            return Err(io::Error::new(ErrorKind::InvalidData, cause));
        }
        Ok(())
    }

    /// Encrypts a prefix of `slices` into `batch` and returns its length. Each slice begins a record, so a
    /// payload's records stay aligned with its block.
    fn encrypt_batch(&mut self, slices: &[IoSlice<'_>], batch: &mut RecordBuffer) -> io::Result<usize> {
        let mut free_bytes = SEND_BATCH_BYTES;
        for slice in slices {
            let is_last = slice.len() > free_bytes;
            let byte_count =
                if is_last { free_bytes - free_bytes % RECORD_PLAINTEXT_BYTES } else { slice.len() };
            self.process_in_place(&slice[..byte_count], Some(batch))?;
            free_bytes -= byte_count;
            if is_last {
                break;
            }
        }
        Ok(SEND_BATCH_BYTES - free_bytes)
    }
}

fn lock_session(session: &Mutex<Session>) -> io::Result<MutexGuard<'_, Session>> {
    session.lock().map_err(|_| io::Error::other("the other half of the TLS connection has panicked"))
}

/// Completes the handshake of `endpoint` on a socket's halves. The caller sets the timeout.
pub(crate) async fn run_tls_handshake(
    endpoint: Endpoint,
    mut reader: Box<dyn AsyncRead + Send + Unpin>,
    writer: OwnedWriteHalf,
) -> io::Result<(TlsReader, TlsWriter)> {
    let session =
        Session { endpoint, incomplete: Vec::new(), unread: Vec::new(), unsent: RecordBuffer::default() };
    let session = Arc::new(Mutex::new(session));
    let mut writer = TlsWriter { socket: writer, session: session.clone() };
    let mut received = Vec::with_capacity(HANDSHAKE_READ_BYTES);
    loop {
        let state = lock_session(&session).and_then(|mut session| {
            session.incomplete.append(&mut received);
            session.process_in_place(&[], None)?;
            Ok((session.endpoint.is_handshaking(), session.endpoint.has_peer_closed()))
        });
        // After an error this sends the alert, which tells the peer the cause.
        let flushed = writer.flush().await;
        let (is_handshaking, has_peer_closed) = state?;
        flushed?;
        if !is_handshaking {
            lock_session(&session)?.incomplete.shrink_to_fit();
            return Ok((TlsReader { socket: reader, session }, writer));
        }
        if has_peer_closed || reader.read_buf(&mut received).await? == 0 {
            return Err(io::Error::new(
                ErrorKind::UnexpectedEof,
                "the peer closed the connection in the TLS handshake",
            ));
        }
    }
}

pub(crate) struct TlsReader {
    socket: Box<dyn AsyncRead + Send + Unpin>,
    session: Arc<Mutex<Session>>,
}

impl TlsReader {
    /// Reads about `read_bytes` plus one record into `scratch`, and passes the plaintext of each complete record to
    /// `consume`, which must not wait for the [`TlsWriter`]. Returns the size of that plaintext; 0 at the end of
    /// the stream. `scratch` must be larger than [`MAX_INCOMPLETE_BYTES`].
    pub(crate) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        scratch: &mut [u8],
        read_bytes: usize,
        mut consume: impl FnMut(&[u8]),
    ) -> Poll<io::Result<usize>> {
        let session = &mut *lock_session(&self.session)?;
        let mut byte_count = session.unread.len();
        consume(&std::mem::take(&mut session.unread));
        while byte_count == 0 && !session.endpoint.has_peer_closed() {
            session.check_incomplete_size()?;
            let start = session.incomplete.len();
            let limit = scratch.len().min(read_bytes.max(start) + RECORD_BYTES);
            let mut target = ReadBuf::new(&mut scratch[start..limit]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut target))?;
            let end = start + target.filled().len();
            // A peer may close without `close_notify`. Frames have lengths, so that truncates none unnoticed.
            if end == start {
                break;
            }
            scratch[..start].copy_from_slice(&session.incomplete);
            let consume = |bytes: &[u8]| {
                byte_count += bytes.len();
                consume(bytes);
            };
            let exchange =
                Exchange { input: &mut scratch[..end], consume, plaintext: &[], output: &mut session.unsent };
            let offset = session.endpoint.process_records(exchange)?;
            // What follows `close_notify` is ignored.
            let offset = if session.endpoint.has_peer_closed() { end } else { offset };
            session.incomplete = scratch[offset..end].to_vec();
        }
        Poll::Ready(Ok(byte_count))
    }
}

/// Never reads the caller's memory after a write has returned. What a write has accepted may wait for a flush.
pub(crate) struct TlsWriter {
    socket: OwnedWriteHalf,
    session: Arc<Mutex<Session>>,
}

fn poll_send_records(
    socket: &mut OwnedWriteHalf,
    context: &mut Context<'_>,
    records: &mut RecordBuffer,
) -> Poll<io::Result<()>> {
    while !records.as_slice().is_empty() {
        match ready!(Pin::new(&mut *socket).poll_write(context, records.as_slice()))? {
            0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
            byte_count => records.consume_bytes(byte_count),
        }
    }
    Poll::Ready(Ok(()))
}

impl AsyncWrite for TlsWriter {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, session } = self.get_mut();
        let session = &mut *lock_session(session)?;
        ready!(poll_send_records(socket, context, &mut session.unsent))?;
        ready!(socket.as_ref().poll_write_ready(context))?;
        SEND_BATCH.with_borrow_mut(|batch| {
            batch.clear();
            let byte_count = session.encrypt_batch(slices, batch)?;
            _ = poll_send_records(socket, context, batch)?;
            session.unsent = batch.as_slice().into();
            Poll::Ready(Ok(byte_count))
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, session } = self.get_mut();
        let unsent = &mut lock_session(session)?.unsent;
        poll_send_records(socket, context, unsent).map_ok(|()| *unsent = RecordBuffer::default())
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
