//! Why a connection failed.

use std::io;

use kvfence_core::frame::FrameError;
use serde::{Deserialize, Serialize};

/// Why a handshake was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum HandshakeRefusal {
    #[error("the server belongs to cluster {server:?}; the client expects {client:?}")]
    ClusterMismatch { server: String, client: String },
    #[error("the server requires a token, and the client has none")]
    MissingToken,
    #[error("the client has a token, and the server has no cluster secret to check it with")]
    MissingSecret,
    #[error("the token does not derive from the server's cluster secret")]
    InvalidToken,
    #[error("the client uses another protocol version")]
    VersionMismatch,
    #[error("the server is at its connection limit")]
    ConnectionLimit,
    #[error("token {id} has expired by the server's clock; issue a new one with `kvfence token`")]
    TokenExpired { id: String },
    #[error("token {id} is in the server's `revoked_tokens`")]
    TokenRevoked { id: String },
}

/// A failure that ends a connection.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum NetError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Refused(#[from] HandshakeRefusal),
    #[error("the TLS handshake failed: {0}")]
    Tls(io::Error),
    #[error("the peer broke the protocol: {0}")]
    Protocol(&'static str),
}

impl NetError {
    /// Whether this process or its machine has no free descriptor, which says nothing about the peer.
    pub fn is_descriptor_limit(&self) -> bool {
        matches!(self, Self::Io(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)))
    }

    /// Whether the peer has closed or reset the connection without a message. A proxy in front of it does the same.
    pub fn is_closed_by_peer(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, UnexpectedEof};
        match self {
            Self::Io(error) | Self::Tls(error) => {
                matches!(error.kind(), ConnectionReset | ConnectionAborted | BrokenPipe | UnexpectedEof)
            }
            error => matches!(error, Self::Closed),
        }
    }

    /// Whether the server's certificate has expired by this machine's clock.
    pub fn is_expired_certificate(&self) -> bool {
        let Self::Tls(error) = self else { return false };
        matches!(
            error.get_ref().and_then(|error| error.downcast_ref()),
            Some(rustls::Error::InvalidCertificate(rustls::CertificateError::ExpiredContext { .. }))
        )
    }

    /// Returns the cause as one of a fixed set of metric labels.
    pub fn get_label(&self) -> &'static str {
        match self {
            Self::Closed => "closed",
            Self::Io(_) if self.is_descriptor_limit() => "descriptor_limit",
            Self::Io(_) => "io",
            Self::Frame(FrameError::VersionMismatch(_))
            | Self::Refused(HandshakeRefusal::VersionMismatch) => "version_mismatch",
            Self::Frame(_) => "bad_frame",
            Self::Refused(HandshakeRefusal::ClusterMismatch { .. }) => "cluster_mismatch",
            Self::Refused(HandshakeRefusal::ConnectionLimit) => "connection_limit",
            Self::Refused(HandshakeRefusal::TokenExpired { .. }) => "token_expired",
            Self::Refused(HandshakeRefusal::TokenRevoked { .. }) => "token_revoked",
            Self::Refused(_) => "bad_credential",
            Self::Tls(_) => "tls",
            Self::Protocol(_) => "protocol",
        }
    }
}
