//! One client type over both membership stores.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use kvfence_core::membership::store::{HistoryId, Transaction, TransactionResult};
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
    pub fn new(options: &MembershipOptions, security: watch::Receiver<ClientSecurity>) -> Result<Self> {
        let request_timeout = options.get_timing().request_timeout();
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
                    options.get_timing(),
                )?))
            }
        }))
    }

    /// Sends `transaction` at most once. After an error it may or may not take effect.
    pub async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        match &mut self.0 {
            Backend::Embedded(client) => {
                let request_timeout = client.request_timeout;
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

    /// Returns the id of the history that the last result came from.
    pub fn get_history_id(&self) -> HistoryId {
        match &self.0 {
            // The coordinator has no snapshot and no disk. A restart gives it a new generation.
            Backend::Embedded(_) => HistoryId::default(),
            Backend::Etcd(client) => client.get_history_id(),
        }
    }

    /// Whether the last result has a new history id only for lack of a proof that may still arrive. The next result
    /// then has the previous id again, unless [`Self::commit_history_id`] is called.
    pub fn is_history_unproven(&self) -> bool {
        matches!(&self.0, Backend::Etcd(client) if client.is_history_unproven())
    }

    /// Makes the history id of the last result final, and returns it. Call it before acting on that result.
    pub fn commit_history_id(&mut self) -> HistoryId {
        if let Backend::Etcd(client) = &mut self.0 {
            client.commit_history_id();
        }
        self.get_history_id()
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
