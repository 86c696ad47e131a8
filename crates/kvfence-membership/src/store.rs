//! One client type over both membership stores.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use kvfence_core::membership::extend_timeout;
use kvfence_core::membership::store::{Transaction, TransactionResult};
use kvfence_net::{ClientSecurity, Connection, connect};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::coordinator::CoordinatorReply;
use crate::etcd::EtcdClient;
use crate::options::{MembershipOptions, StoreUrl};

enum Backend {
    Embedded(Box<CoordinatorClient>),
    Etcd(Box<EtcdClient>),
}

/// Executes transactions on the store that the options name. It connects on demand.
pub struct StoreClient(Backend);

impl StoreClient {
    /// Creates a client without connecting. Each new connection uses the current value of `security`.
    pub fn new(
        options: &MembershipOptions,
        request_timeout: Duration,
        security: watch::Receiver<ClientSecurity>,
    ) -> Result<Self> {
        Ok(Self(match &options.url {
            StoreUrl::Embedded(address) => {
                let address = address.clone();
                Backend::Embedded(Box::new(CoordinatorClient {
                    address,
                    security,
                    request_timeout,
                    idle: None,
                }))
            }
            StoreUrl::Etcd(addresses) => {
                let cluster_name = &security.borrow().cluster_name;
                Backend::Etcd(Box::new(EtcdClient::new(
                    addresses,
                    &options.etcd,
                    cluster_name,
                    request_timeout,
                )?))
            }
        }))
    }

    /// Sends `transaction` at most once. After an error it may or may not take effect.
    pub async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        match &mut self.0 {
            Backend::Embedded(client) => {
                // No election loses a transaction here, and a new connection would wait in the same queue several times.
                let request_timeout = match client.idle {
                    Some(_) => extend_timeout(client.request_timeout),
                    None => client.request_timeout,
                };
                let result = timeout(request_timeout, client.execute(transaction)).await.ok();
                result
                    .with_context(|| format!("the coordinator did not answer within {request_timeout:?}"))?
            }
            Backend::Etcd(client) => client.execute(transaction).await,
        }
    }

    /// Whether the store itself refuses a node with another secret.
    pub(crate) fn checks_secret(&self) -> bool {
        matches!(self.0, Backend::Embedded(_))
    }

    /// Returns the number of times that this client had to compact the store's history and could not.
    pub fn count_compaction_failures(&self) -> u64 {
        match &self.0 {
            Backend::Embedded(_) => 0,
            Backend::Etcd(client) => client.count_compaction_failures(),
        }
    }

    /// Sets the number of nodes in the ring, with which the interval between compactions grows.
    pub fn set_node_count(&mut self, node_count: usize) {
        if let Backend::Etcd(client) = &mut self.0 {
            client.node_count = node_count;
        }
    }
}

struct CoordinatorClient {
    address: String,
    security: watch::Receiver<ClientSecurity>,
    request_timeout: Duration,
    /// Kept only after an answer, so an error or a timeout closes the connection.
    idle: Option<Connection>,
}

impl CoordinatorClient {
    async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        let mut connection = match self.idle.take() {
            Some(connection) => connection,
            None => {
                let security = self.security.borrow().clone();
                let connected = connect(&self.address, &security).await;
                connected.with_context(|| format!("cannot connect to the coordinator at {}", self.address))?
            }
        };
        let reply: CoordinatorReply = connection.call(transaction).await?;
        self.idle = Some(connection);
        reply.map_err(|cause| anyhow!("the coordinator refused the transaction: {cause}"))
    }
}
