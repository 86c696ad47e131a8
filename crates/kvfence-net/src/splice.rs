//! Sends pages by reference: `vmsplice` into a pipe, then `splice` into the socket.
#![allow(unsafe_code, reason = "vmsplice")]

use std::cell::RefCell;
use std::io;
use std::os::fd::OwnedFd;

use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice};
use tokio::io::Interest;
use tokio::net::TcpStream;

thread_local! {
    static EMPTY_PIPES: RefCell<Vec<(OwnedFd, OwnedFd)>> = const { RefCell::new(Vec::new()) };
}

/// Sends `bytes` without copying them. The kernel may read them at any later time.
pub(crate) async fn send_by_reference(stream: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    let (output, input) = match EMPTY_PIPES.with_borrow_mut(Vec::pop) {
        Some(pipe) => pipe,
        None => {
            let pipe = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
            _ = fcntl_setpipe_size(&pipe.1, crate::knob!("X_PIPE", 1024) << 10);
            pipe
        }
    };
    while !bytes.is_empty() {
        // SAFETY: `input` is the pipe's writing end, so the kernel only reads `bytes`.
        let mut queued =
            unsafe { vmsplice(&input, &[IoSliceRaw::from_slice(bytes)], SpliceFlags::NONBLOCK)? };
        bytes = &bytes[queued..];
        while queued > 0 {
            let send = || Ok(splice(&output, None, stream, None, queued, SpliceFlags::NONBLOCK)?);
            queued -= stream.async_io(Interest::WRITABLE, send).await?;
        }
    }
    EMPTY_PIPES.with_borrow_mut(|pipes| pipes.push((output, input)));
    Ok(())
}
