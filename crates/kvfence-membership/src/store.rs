//! One client type over both membership stores.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use kvfence_core::membership::extend_timeout;
use kvfence_core::membership::store::{Transaction, TransactionResult};
use kvfence_net::{ClientSecurity, Connection, connect};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::coordinator::CoordinatorReply;
use crate::etcd::EtcdClient;
use crate::options::{MembershipOptions, StoreUrl};
use crate::reply::wait_for_reply;

enum Backend {
    Embedded(Box<CoordinatorClient>),
    Etcd(Box<EtcdClient>),
}

/// Selects the timeout of a new connection. A short one finds a store soon after an outage, but never a slow store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectState {
    Unused,
    /// Each transaction so far has failed.
    Failing,
    HasResult,
}

/// The factors of the connection timeout in [`ConnectState::Failing`]. A coordinator's handshake can take two round trips.
const SLOW_ETCD_FACTOR: u32 = 3;
const SLOW_COORDINATOR_FACTOR: u32 = 5;

/// Executes transactions on the store that the options name. It connects on demand.
pub struct StoreClient(Backend, ConnectState);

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
        Ok(Self(backend, ConnectState::Unused))
    }

    /// Sends `transaction` at most once. After an error it may or may not take effect.
    pub async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        let is_failing = self.1 == ConnectState::Failing;
        let select_factor = |slow_factor| if is_failing { slow_factor } else { 1 };
        let result = match &mut self.0 {
            Backend::Embedded(client) => {
                client.execute(transaction, select_factor(SLOW_COORDINATOR_FACTOR)).await
            }
            Backend::Etcd(client) => client.execute(transaction, select_factor(SLOW_ETCD_FACTOR)).await,
        };
        if self.1 != ConnectState::HasResult {
            self.1 = if result.is_ok() { ConnectState::HasResult } else { ConnectState::Failing };
        }
        result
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
    /// Kept only after an answer or a handshake, so an error or a timeout closes the connection.
    idle: Option<Connection>,
}

impl CoordinatorClient {
    async fn execute(&mut self, transaction: &Transaction, connect_factor: u32) -> Result<TransactionResult> {
        let Self { address, security, request_timeout, idle } = self;
        let connect_timeout = *request_timeout * connect_factor;
        let open_connection = || async {
            let security = security.borrow().clone();
            let connected = timeout(connect_timeout, connect(address, &security)).await.ok();
            connected
                .with_context(|| format!("the coordinator did not answer within {connect_timeout:?}"))?
                .with_context(|| format!("cannot connect to the coordinator at {address}"))
        };
        let mut connection = match idle.take() {
            Some(connection) => connection,
            None => open_connection().await?,
        };
        // No election loses a transaction here.
        let overdue = sleep(extend_timeout(*request_timeout));
        let reply =
            wait_for_reply(connection.call(transaction), overdue, open_connection, idle, *request_timeout);
        let reply: CoordinatorReply = reply.await.context("the coordinator did not answer")??;
        *idle = Some(connection);
        reply.map_err(|cause| anyhow!("the coordinator refused the transaction: {cause}"))
    }
}
