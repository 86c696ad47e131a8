//! Ends a connection when its token expires or is revoked, or when the token's secret is removed.

use std::sync::OnceLock;
use std::time::Duration;

use kvfence_core::credential::Claims;
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};

use crate::credential::Credential;
use crate::handshake::accept_with_credential;
use crate::{Connection, HandshakeRefusal, NetError, ServerSecurity};

/// Timers do not follow a step of the wall clock, so a connection with an expiring token reads it at least this often.
const WALL_CLOCK_INTERVAL: Duration = Duration::from_secs(5);

/// The access of one connection to a server whose security settings can change.
pub struct Access {
    security: watch::Receiver<ServerSecurity>,
    credential: OnceLock<Credential>,
    has_credential: Notify,
    /// Whether the connection exceeds the server's limit, so that only a node may use it.
    pub is_above_limit: bool,
}

impl Access {
    /// Follows `security`.
    pub fn new(security: watch::Receiver<ServerSecurity>) -> Self {
        Self {
            security,
            credential: OnceLock::new(),
            has_credential: Default::default(),
            is_above_limit: false,
        }
    }

    /// Like [`accept`](crate::accept), with the current settings.
    pub async fn accept(&self, stream: TcpStream) -> Result<(Connection, Claims), NetError> {
        let security = self.security.borrow().clone();
        let (connection, claims, credential) =
            accept_with_credential(stream, &security, self.is_above_limit).await?;
        if let Some(credential) = credential {
            // The settings may have changed during the handshake.
            credential.check_validity(&self.security.borrow())?;
            _ = self.credential.set(credential);
            self.has_credential.notify_one();
        }
        Ok((connection, claims))
    }

    /// Returns what has authenticated the connection, if the server has a secret.
    pub fn get_credential(&self) -> Option<&Credential> {
        self.credential.get()
    }

    /// Returns once the connection's credential is no longer valid, with the refusal that a new connection would get.
    pub async fn wait_for_revocation(&self) -> HandshakeRefusal {
        self.has_credential.notified().await;
        let (credential, mut security) =
            (self.credential.get().expect("it is set before the notification"), self.security.clone());
        loop {
            let remaining = match credential.check_validity(&security.borrow_and_update()) {
                Ok(remaining) => remaining,
                Err(refusal) => return refusal,
            };
            let wait_for_change = async {
                if security.changed().await.is_err() {
                    std::future::pending().await
                }
            };
            match remaining {
                Some(time) => _ = tokio::time::timeout(time.min(WALL_CLOCK_INTERVAL), wait_for_change).await,
                None => wait_for_change.await,
            }
        }
    }
}
