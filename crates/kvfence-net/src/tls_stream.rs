//! Moves the records of an established TLS connection between rustls and the socket, many in each system call.
//!
//! tokio-rustls, which runs the handshake, would read 4 KiB at a time and copy each record once more. See
//! `journal/tls-cost.md`.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

use rustix::net::SendFlags;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::tcp::OwnedWriteHalf;

use crate::sender::poll_send_slices;

/// The size on the wire of a TLS 1.3 record with 16 KiB of plaintext.
pub(crate) const RECORD_BYTES: usize = (16 << 10) + 22;
/// The most plaintext that is encrypted at once, and so the most that waits for a full socket. A data frame of
/// 256 KiB leaves in one system call.
const SEND_BATCH_BYTES: usize = 264 << 10;

pub(crate) fn sw(name: &str, default: usize) -> usize {
    static V: std::sync::LazyLock<Vec<(String, usize)>> = std::sync::LazyLock::new(|| std::env::vars().filter(|(k, _)| k.len() == 1).filter_map(|(k, v)| Some((k, v.parse().ok()?))).collect());
    V.iter().find(|(k, _)| k == name).map_or(default, |x| x.1)
}

type SharedSession = Arc<Mutex<rustls::Connection>>;

fn lock_session(session: &SharedSession) -> io::Result<MutexGuard<'_, rustls::Connection>> {
    session.lock().map_err(|_| io::Error::other("the other half of the TLS connection has panicked"))
}

/// Returns the halves of a connection whose handshake is complete.
pub(crate) fn split_session(
    mut session: rustls::Connection,
    reader: Box<dyn AsyncRead + Send + Unpin>,
    writer: OwnedWriteHalf,
) -> (TlsReader, TlsWriter) {
    session.set_buffer_limit(Some(sw("B", SEND_BATCH_BYTES >> 10) << 10));
    let session = Arc::new(Mutex::new(session));
    (TlsReader { socket: reader, session: session.clone() }, TlsWriter { socket: writer, session, flags: SendFlags::empty() })
}

pub(crate) struct TlsReader {
    socket: Box<dyn AsyncRead + Send + Unpin>,
    session: SharedSession,
}

impl TlsReader {
    /// Reads ciphertext into `scratch` and passes the plaintext of each complete record to `consume`, which must
    /// not wait for the [`TlsWriter`]. Returns the number of plaintext bytes, which is less than `scratch.len()`
    /// plus one record, and 0 at the end of the stream.
    pub(crate) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        scratch: &mut [u8],
        consume: &mut impl FnMut(&[u8]),
    ) -> Poll<io::Result<usize>> {
        let session = &mut *lock_session(&self.session)?;
        // The handshake's last read may have included application data.
        let mut byte_count = drain_plaintext(session, consume)?;
        // With no plaintext left, rustls wants no more only after `close_notify`.
        while byte_count == 0 && !session.process_new_packets().map_err(describe_record_error)?.peer_has_closed() {
            let mut target = ReadBuf::new(scratch);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut target))?;
            let mut ciphertext = target.filled();
            // A peer may close without `close_notify`. Frames have lengths, so that truncates none unnoticed.
            if ciphertext.is_empty() {
                break;
            }
            while !ciphertext.is_empty() && session.read_tls(&mut ciphertext)? > 0 {
                if session.process_new_packets().map_err(describe_record_error)?.plaintext_bytes_to_read() > 0 {
                    byte_count += drain_plaintext(session, consume)?;
                }
            }
        }
        Poll::Ready(Ok(byte_count))
    }
}

fn describe_record_error(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

/// Passes the decrypted records to `consume` and returns their size.
fn drain_plaintext(session: &mut rustls::Connection, consume: &mut impl FnMut(&[u8])) -> io::Result<usize> {
    let (mut reader, mut total_bytes) = (session.reader(), 0);
    loop {
        let byte_count = match reader.fill_buf() {
            Ok([]) => return Ok(total_bytes),
            Ok(plaintext) => {
                consume(plaintext);
                plaintext.len()
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(total_bytes),
            Err(error) => return Err(error),
        };
        reader.consume(byte_count);
        total_bytes += byte_count;
    }
}

/// Encrypts a copy of what is written, so the caller's memory is not read after a write has returned.
pub(crate) struct TlsWriter {
    socket: OwnedWriteHalf,
    session: SharedSession,
    flags: SendFlags,
}

struct Adapter<'a, 'b>(&'a OwnedWriteHalf, &'a mut Context<'b>, SendFlags);
impl Write for Adapter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }
    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match poll_send_slices(self.0.as_ref(), self.1, slices, self.2) {
            Poll::Ready(result) => result,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsyncWrite for TlsWriter {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if sw("F", 1) > 0 {
        ready!(self.as_mut().poll_flush(context))?;
        }
        if sw("W", 0) > 0 {
            ready!(self.socket.as_ref().poll_write_ready(context))?;
        }
        loop {
        let byte_count = if sw("A", 0) > 0 {
 let (mut session, mut total) = (lock_session(&self.session)?, 0);
 let mut budget = sw("B", SEND_BATCH_BYTES >> 10) << 10;
 session.set_buffer_limit(None);
 for slice in slices { let n = if slice.len() <= budget { slice.len() } else { budget & !16383 }; session.writer().write_all(&slice[..n])?; total += n; budget -= n; if n < slice.len() { break } }
 total
} else { lock_session(&self.session)?.writer().write_vectored(slices)? };
        self.flags = if sw("M", 0) > 0 && byte_count < slices.iter().map(|s| s.len()).sum() { SendFlags::MORE } else { SendFlags::empty() };
        let is_pending = self.as_mut().poll_flush(context)?.is_pending();
        if byte_count > 0 { return Poll::Ready(Ok(byte_count)) }
        if is_pending { return Poll::Pending }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut session = lock_session(&self.session)?;
        while session.wants_write() {
            match session.write_tls(&mut Adapter(&self.socket, context, self.flags)) {
                Ok(0) => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Poll::Pending,
                result => _ = result?,
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
