//! Sends the client's log events to `python/kvfence/_logging.py`.
//!
//! They pass through a socket, so the thread that logs needs neither the GIL nor a lock, and never waits
//! for a handler.
#![allow(unsafe_code, reason = "borrows a descriptor that Python never closes")]

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use pyo3::prelude::*;
use rustix::net::{SendFlags, send};
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};

/// Negative until Python has opened the socket.
static LOG_SOCKET: AtomicI32 = AtomicI32::new(-1);

/// Starts the Python thread that reads the events, unless it runs.
pub(crate) fn start_forwarding(py: Python<'_>) -> PyResult<()> {
    py.import("kvfence._logging")?.call_method0("start_forwarding").map(drop)
}

/// Send each log event to `descriptor`, a packet socket that is never closed.
#[pyfunction(name = "_set_log_socket")]
pub(crate) fn set_log_socket(descriptor: RawFd) {
    LOG_SOCKET.store(descriptor, Relaxed);
    // A forked child already has the subscriber.
    _ = tracing::subscriber::set_global_default(SocketSubscriber);
}

/// Unlike the subscribers of `tracing_subscriber`, it has no lock that a forked child could inherit.
struct SocketSubscriber;

impl Subscriber for SocketSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= LevelFilter::DEBUG
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::DEBUG)
    }

    /// Sends the level, a space and the text. A full socket drops the event.
    fn event(&self, event: &Event<'_>) {
        let mut packet = format!("{} ", event.metadata().level());
        _ = DefaultFields::new().format_fields(Writer::new(&mut packet), event);
        if let descriptor @ 0.. = LOG_SOCKET.load(Relaxed) {
            // SAFETY: `_logging.py` detaches the descriptor from its socket object and never closes it.
            let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
            _ = send(socket, packet.as_bytes(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
