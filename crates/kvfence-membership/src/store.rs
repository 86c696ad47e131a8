//! One client type over both membership stores.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use kvfence_core::membership::extend_timeout;
use kvfence_core::membership::store::{Transaction, TransactionResult};
use kvfence_net::{ClientSecurity, Connection, connect};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::attempts::run_attempts;
use crate::coordinator::CoordinatorReply;
use crate::etcd::EtcdClient;
use crate::options::{MembershipOptions, StoreUrl};
use crate::reply::wait_for_reply;

enum Backend {
    Embedded(Box<CoordinatorClient>),
    Etcd(Box<EtcdClient>),
}

/// The numbers of overlapping connection attempts after a failed transaction. A coordinator's handshake can take two round trips.
const ETCD_ATTEMPT_COUNT: u32 = 3;
const COORDINATOR_ATTEMPT_COUNT: u32 = 5;

/// Executes transactions on the store that the options name. It connects on demand.
pub struct StoreClient {
    backend: Backend,
    /// Whether the last transaction has failed. The first failure is reported after one attempt.
    has_failed: bool,
}

impl StoreClient {
    /// Creates a client without connecting. Each new connection uses the current value of `security`.
    pub fn new(
        options: &MembershipOptions,
        request_timeout: Duration,
        security: watch::Receiver<ClientSecurity>,
    ) -> Result<Self> {
        let backend = match &options.url {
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
        };
        Ok(Self { backend, has_failed: false })
    }

    /// Sends `transaction` at most once. After an error it may or may not take effect.
    pub async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        let select_count = |attempt_count| if self.has_failed { attempt_count } else { 1 };
        let result = match &mut self.backend {
            Backend::Embedded(client) => {
                client.execute(transaction, select_count(COORDINATOR_ATTEMPT_COUNT)).await
            }
            Backend::Etcd(client) => client.execute(transaction, select_count(ETCD_ATTEMPT_COUNT)).await,
        };
        self.has_failed = result.is_err();
        result
    }

    /// Whether the store itself refuses a node with another secret.
    pub(crate) fn checks_secret(&self) -> bool {
        matches!(self.backend, Backend::Embedded(_))
    }

    /// Returns the number of times that this client had to compact the store's history and could not.
    pub fn count_compaction_failures(&self) -> u64 {
        match &self.backend {
            Backend::Embedded(_) => 0,
            Backend::Etcd(client) => client.count_compaction_failures(),
        }
    }

    /// Sets the number of nodes in the ring, with which the interval between compactions grows.
    pub fn set_node_count(&mut self, node_count: usize) {
        if let Backend::Etcd(client) = &mut self.backend {
            client.node_count = node_count;
        }
    }
}

struct CoordinatorClient {
    address: String,
    security: watch::Receiver<ClientSecurity>,
    request_timeout: Duration,
    /// Kept only after an answer or a handshake, so an error or a timeout closes the connection.
    idle: Option<Connection>,
}

impl CoordinatorClient {
    async fn execute(&mut self, transaction: &Transaction, attempt_count: u32) -> Result<TransactionResult> {
        let Self { address, security, request_timeout, idle } = self;
        let (address, security) = (&*address, &*security);
        let open_connection = |connect_timeout| async move {
            let security = security.borrow().clone();
            let connected = timeout(connect_timeout, connect(address, &security)).await.ok();
            connected
                .with_context(|| format!("the coordinator did not answer within {connect_timeout:?}"))?
                .with_context(|| format!("cannot connect to the coordinator at {address}"))
        };
        let mut connection = match idle.take() {
            Some(connection) => connection,
            None => run_attempts(attempt_count, *request_timeout, open_connection).await?,
        };
        // No election loses a transaction here.
        let overdue = sleep(extend_timeout(*request_timeout));
        let reconnect = || open_connection(*request_timeout);
        let reply = wait_for_reply(connection.call(transaction), overdue, reconnect, idle, *request_timeout);
        let reply: CoordinatorReply = reply.await.context("the coordinator did not answer")??;
        *idle = Some(connection);
        reply.map_err(|cause| anyhow!("the coordinator refused the transaction: {cause}"))
    }
}
