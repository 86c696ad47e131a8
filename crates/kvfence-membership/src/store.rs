//! One client type over both membership stores.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use kvfence_core::membership::store::{Transaction, TransactionResult};
use kvfence_net::{ClientSecurity, Connection, connect};
use tokio::sync::watch;

use crate::coordinator::CoordinatorReply;
use crate::options::{MembershipOptions, StoreUrl};

enum Backend {
    Embedded { address: String, security: watch::Receiver<ClientSecurity>, connection: Option<Connection> },
}

/// Executes transactions on the store that the options name. It connects on demand.
pub struct StoreClient {
    backend: Backend,
    timeout: Duration,
}

impl StoreClient {
    /// Creates a client without connecting. Each new connection uses the current value of `security`.
    pub fn new(options: &MembershipOptions, security: watch::Receiver<ClientSecurity>) -> Result<Self> {
        let backend = match &options.url {
            StoreUrl::Embedded(address) => {
                Backend::Embedded { address: address.clone(), security, connection: None }
            }
            StoreUrl::Etcd(_) => bail!("this build has no etcd driver"),
        };
        Ok(Self { backend, timeout: options.get_timing().request_timeout() })
    }

    /// Sends `transaction` at most once. After an error it may or may not take effect.
    pub async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        let timeout = self.timeout;
        let attempt = tokio::time::timeout(timeout, self.backend.execute(transaction));
        attempt.await.map_err(|_| anyhow!("the membership store did not answer within {timeout:?}"))?
    }
}

impl Backend {
    /// A connection is kept only after a success, so an error or a timeout closes it.
    async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        match self {
            Self::Embedded { address, security, connection: idle } => {
                let mut connection = match idle.take() {
                    Some(connection) => connection,
                    None => {
                        let security = security.borrow().clone();
                        let connected = connect(address, &security).await;
                        connected
                            .with_context(|| format!("cannot connect to the coordinator at {address}"))?
                    }
                };
                let reply: CoordinatorReply = connection.call(transaction).await?;
                *idle = Some(connection);
                reply.map_err(|cause| anyhow!("the coordinator refused the transaction: {cause}"))
            }
        }
    }
}
