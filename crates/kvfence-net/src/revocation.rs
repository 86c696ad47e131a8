//! Ends a connection when the secret that authenticated it is removed.

use std::sync::OnceLock;

use kvfence_core::credential::{Claims, Secrets};
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::handshake::accept_with_secrets;
use crate::{Connection, HandshakeRefusal, NetError, ServerSecurity};

/// The access of one connection to a server whose security settings can change. Use both methods in one
/// task.
pub struct Access {
    security: watch::Receiver<ServerSecurity>,
    /// The secrets whose keys the client has proven to hold.
    proven_secrets: OnceLock<Secrets>,
    /// Whether the connection exceeds the server's limit, so that only a node may use it.
    pub is_above_limit: bool,
}

impl Access {
    /// Follows `security`.
    pub fn new(security: watch::Receiver<ServerSecurity>) -> Self {
        Self { security, proven_secrets: OnceLock::new(), is_above_limit: false }
    }

    /// Like [`accept`](crate::accept), with the current settings.
    pub async fn accept(&self, stream: TcpStream) -> Result<(Connection, Claims), NetError> {
        let security = self.security.borrow().clone();
        let (connection, claims, secrets) =
            accept_with_secrets(stream, &security, self.is_above_limit).await?;
        if let Some(secrets) = secrets {
            _ = self.proven_secrets.set(secrets);
        }
        // The secret may have been removed during the handshake.
        if self.is_revoked(&self.security.borrow()) {
            return Err(HandshakeRefusal::InvalidToken.into());
        }
        Ok((connection, claims))
    }

    /// Returns once none of the secrets that authenticated the connection is valid.
    pub async fn wait_for_revocation(&self) {
        if self.security.clone().wait_for(|security| self.is_revoked(security)).await.is_err() {
            std::future::pending().await
        }
    }

    fn is_revoked(&self, security: &ServerSecurity) -> bool {
        let is_valid = |proven| security.secrets.as_ref().is_some_and(|secrets| secrets.contains_any(proven));
        self.proven_secrets.get().is_some_and(|proven| !is_valid(proven))
    }
}
