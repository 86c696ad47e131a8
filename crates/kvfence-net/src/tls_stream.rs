//! Drives rustls 0.24: the handshake, and then many records in each system call.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

use rustix::net::SendFlags;
use rustls::{ClientSide, Connection, ServerSide, SideData, SliceInput, Tcp};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::tcp::OwnedWriteHalf;

use crate::sender::poll_send_slices;

pub(crate) const RECORD_BYTES: usize = (16 << 10) + 22;
const MAX_INPUT_BYTES: usize = 96 << 10;

thread_local! {
    static CIPHERTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) fn sw(name: &str, default: usize) -> usize {
    static V: std::sync::LazyLock<Vec<(String, usize)>> = std::sync::LazyLock::new(|| std::env::vars().filter(|(k, _)| k.len() == 1).filter_map(|(k, v)| Some((k, v.parse().ok()?))).collect());
    V.iter().find(|(k, _)| k == name).map_or(default, |x| x.1)
}

pub(crate) enum Endpoint {
    Client(Connection<ClientSide, Tcp>, Vec<u8>),
    Server(Connection<ServerSide, Tcp>),
}

fn describe_error(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

fn decrypt<Side: SideData>(side: &mut Connection<Side, Tcp>, input: &mut [u8], unsent: &mut Vec<u8>, consume: &mut impl FnMut(&[u8])) -> io::Result<(usize, bool)> {
    let mut input = SliceInput::new(input);
    let mut handler = side.read_tls(&mut input, unsent);
    while let Some(payload) = handler.next_payload() {
        consume(payload.map_err(describe_error)?.bytes());
    }
    drop(handler);
    Ok((input.into_used(), side.is_handshaking()))
}

impl Endpoint {
    fn decrypt(&mut self, input: &mut [u8], unsent: &mut Vec<u8>, consume: &mut impl FnMut(&[u8])) -> io::Result<(usize, bool)> {
        match self {
            Self::Client(side, hello) => { unsent.append(hello); decrypt(side, input, unsent, consume) }
            Self::Server(side) => decrypt(side, input, unsent, consume),
        }
    }

    fn encrypt(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Self::Client(side, _) => side.write(plaintext.into(), output),
            Self::Server(side) => side.write(plaintext.into(), output),
        }.map_err(describe_error)
    }
}

struct Session {
    endpoint: Endpoint,
    input: Vec<u8>,
    unsent: Vec<u8>,
}

type SharedSession = Arc<Mutex<Session>>;

fn lock_session(session: &SharedSession) -> io::Result<MutexGuard<'_, Session>> {
    session.lock().map_err(|_| io::Error::other("the other half of the TLS connection has panicked"))
}

pub(crate) async fn run_handshake(
    endpoint: Endpoint,
    mut socket: Box<dyn AsyncRead + Send + Unpin>,
    writer: OwnedWriteHalf,
) -> io::Result<(TlsReader, TlsWriter)> {
    let session = Arc::new(Mutex::new(Session { endpoint, input: Vec::new(), unsent: Vec::new() }));
    let mut writer = TlsWriter { socket: writer, session: session.clone(), flags: SendFlags::empty() };
    let (mut received, mut early_plaintext) = (Vec::with_capacity(4096), Vec::new());
    loop {
        let is_handshaking = {
            let Session { endpoint, input, unsent } = &mut *lock_session(&session)?;
            input.append(&mut received);
            let consume = &mut |bytes: &[u8]| early_plaintext.extend_from_slice(bytes);
            let (discard_bytes, is_handshaking) = endpoint.decrypt(input, unsent, consume)?;
            input.drain(..discard_bytes);
            if input.len() > MAX_INPUT_BYTES {
                return Err(ErrorKind::InvalidData.into());
            }
            is_handshaking
        };
        poll_fn(|context| Pin::new(&mut writer).poll_flush(context)).await?;
        if !is_handshaking {
            return Ok((TlsReader { socket, session, early_plaintext }, writer));
        }
        if socket.read_buf(&mut received).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
}

pub(crate) struct TlsReader {
    socket: Box<dyn AsyncRead + Send + Unpin>,
    session: SharedSession,
    early_plaintext: Vec<u8>,
}

impl TlsReader {
    pub(crate) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        scratch: &mut [u8],
        consume: &mut impl FnMut(&[u8]),
    ) -> Poll<io::Result<usize>> {
        let Session { endpoint, input, unsent } = &mut *lock_session(&self.session)?;
        let mut byte_count = self.early_plaintext.len();
        consume(&std::mem::take(&mut self.early_plaintext));
        while byte_count == 0 {
            let mut target = ReadBuf::new(scratch.get_mut(input.len()..).unwrap_or_default());
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut target))?;
            if target.filled().is_empty() {
                break;
            }
            let end = input.len() + target.filled().len();
            scratch[..input.len()].copy_from_slice(input);
            let consume = &mut |bytes: &[u8]| {
                byte_count += bytes.len();
                consume(bytes);
            };
            let (start, _) = endpoint.decrypt(&mut scratch[..end], unsent, consume)?;
            *input = scratch[start..end].to_vec();
        }
        Poll::Ready(Ok(byte_count))
    }
}

pub(crate) struct TlsWriter {
    socket: OwnedWriteHalf,
    session: SharedSession,
    flags: SendFlags,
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
        ready!(self.as_mut().poll_flush(context))?;
        ready!(self.socket.as_ref().poll_write_ready(context))?;
        let this = self.get_mut();
        let Session { endpoint, unsent, .. } = &mut *lock_session(&this.session)?;
        CIPHERTEXT.with_borrow_mut(|ciphertext| {
            let (mut byte_count, mut is_partial) = (0, false);
ciphertext.clear();
            for slice in slices {
                let budget = (sw("B", 264) << 10) - byte_count;
                is_partial = slice.len() > budget;
                let plaintext = &slice[..if is_partial { budget & !16383 } else { slice.len() }];
endpoint.encrypt(plaintext, ciphertext)?;
byte_count += plaintext.len();
                if is_partial {
                    break;
                }
            }
            this.flags = if is_partial && sw("M", 0) > 0 { SendFlags::MORE } else { SendFlags::empty() };
            let slices = [IoSlice::new(ciphertext)];
            let sent_bytes = match poll_send_slices(this.socket.as_ref(), context, &slices, this.flags)? {
                Poll::Ready(sent_bytes) => sent_bytes,
                Poll::Pending => 0,
            };
            unsent.extend_from_slice(&ciphertext[sent_bytes..]);
            Poll::Ready(Ok(byte_count))
        })
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let unsent = &mut lock_session(&self.session)?.unsent;
        while !unsent.is_empty() {
            let slices = [IoSlice::new(unsent)];
            let sent_bytes = ready!(poll_send_slices(self.socket.as_ref(), context, &slices, self.flags))?;
            unsent.drain(..sent_bytes);
        }
        *unsent = Vec::new();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
