//! Why the node ends a connection, and how long it waits for a client before that.

use std::io;
use std::time::Duration;

use kvfence_core::frame::FrameError;
use kvfence_net::NetError;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A client may delay a frame or a block for this long, plus its time at [`MIN_TRANSFER_BYTES_PER_SECOND`].
const BASE_TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = (4 << 20) as f64;

/// Why the node ended a connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the handshake did not finish within {HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,
    #[error("the client did not finish sending a payload in time")]
    StalledWriter,
    #[error("the client did not read a response in time")]
    StalledReader,
}

impl ConnectionError {
    /// Whether a peer with other TLS settings can have caused the error.
    pub(crate) fn may_be_tls_mismatch(&self) -> bool {
        match self {
            Self::Net(NetError::Frame(error)) => *error != FrameError::BadMagic,
            Self::Net(error @ NetError::Tls(_)) => !error.is_closed_by_peer(),
            _ => false,
        }
    }

    /// Returns the cause as one of a fixed set of metric labels.
    pub(crate) fn get_label(&self) -> &'static str {
        match self {
            Self::Net(error) => error.get_label(),
            Self::Io(_) => "io",
            Self::HandshakeTimeout => "handshake_timeout",
            Self::StalledWriter => "stalled_writer",
            Self::StalledReader => "stalled_reader",
        }
    }
}

/// Bounds how long a stalled or trickling client holds a block's memory.
pub(super) fn compute_transfer_timeout(byte_count: usize) -> Duration {
    BASE_TRANSFER_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_TRANSFER_BYTES_PER_SECOND)
}
