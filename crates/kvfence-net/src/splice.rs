//! Sends pages by reference: `vmsplice` into a pipe, then `splice` into the socket.
#![allow(unsafe_code, reason = "calls vmsplice")]

use std::cell::RefCell;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::io::Errno;
use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice};
use tokio::io::Interest;
use tokio::net::TcpStream;

/// By default an unprivileged user's pipes may hold 64 MiB together, which is 128 of these.
const PIPE_BYTES: usize = 512 << 10;
const MAX_IDLE_PIPE_COUNT: usize = 4;

static FALLBACK_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the bytes that this process had to copy because the kernel refused a pipe, `vmsplice` or `splice`.
pub fn count_fallback_bytes() -> u64 {
    FALLBACK_BYTES.load(Ordering::Relaxed)
}

fn record_fallback(bytes: &[u8]) -> &[u8] {
    FALLBACK_BYTES.fetch_add(bytes.len() as u64, Ordering::Relaxed);
    bytes
}

struct Pipe {
    output: OwnedFd,
    input: OwnedFd,
}

thread_local! {
    /// Only an empty pipe returns here. One whose transfer failed or was dropped is closed.
    static IDLE_PIPES: RefCell<Vec<Pipe>> = const { RefCell::new(Vec::new()) };
}

fn create_pipe() -> Option<Pipe> {
    let (output, input) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
    fcntl_setpipe_size(&input, PIPE_BYTES).ok()?;
    Some(Pipe { output, input })
}

/// Sends a prefix of `bytes` by reference and returns the rest. The rest is empty unless the
/// process is out of pipes or a sandbox forbids the calls.
pub(crate) async fn send_by_reference<'a>(stream: &TcpStream, mut bytes: &'a [u8]) -> io::Result<&'a [u8]> {
    let Some(pipe) = IDLE_PIPES.with_borrow_mut(Vec::pop).or_else(create_pipe) else {
        return Ok(record_fallback(bytes));
    };
    while !bytes.is_empty() {
        // SAFETY: `input` is the pipe's writing end, so the kernel only reads `bytes`.
        let result =
            unsafe { vmsplice(&pipe.input, &[IoSliceRaw::from_slice(bytes)], SpliceFlags::NONBLOCK) };
        let Ok(mut queued_bytes @ 1..) = result else { return Ok(record_fallback(bytes)) };
        while queued_bytes > 0 {
            let mut flags = SpliceFlags::NONBLOCK;
            flags.set(SpliceFlags::MORE, queued_bytes < bytes.len());
            let send = || Ok(splice(&pipe.output, None, stream, None, queued_bytes, flags)?);
            // A copying send of the rest reports the error again if the socket is its cause.
            let sent_bytes = match stream.async_io(Interest::WRITABLE, send).await {
                Ok(sent_bytes @ 1..) => sent_bytes,
                Err(error)
                    if matches!(
                        Errno::from_io_error(&error),
                        Some(Errno::PERM | Errno::NOSYS | Errno::INVAL)
                    ) =>
                {
                    return Ok(record_fallback(bytes));
                }
                _ => return Ok(bytes),
            };
            queued_bytes -= sent_bytes;
            bytes = &bytes[sent_bytes..];
        }
    }
    IDLE_PIPES.with_borrow_mut(|pipes| pipes.extend((pipes.len() < MAX_IDLE_PIPE_COUNT).then_some(pipe)));
    Ok(bytes)
}
