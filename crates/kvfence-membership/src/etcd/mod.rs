//! etcd as the membership store. The driver uses transactions only: no etcd leases and no watches.

mod compaction;
mod connector;
mod continuity;
mod key_space;
mod latency;
mod options;
mod session;
mod standby;
mod wire;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use kvfence_core::membership::Timing;
use kvfence_core::membership::records::GENERATION_KEY;
use kvfence_core::membership::store::{HistoryId, Selector, Transaction, TransactionResult};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;

use self::compaction::{COMPACTION_INTERVAL_REVISIONS, compact_history};
use self::connector::{Connector, MAX_LEARNER_CONNECTION_COUNT};
use self::continuity::Continuity;
use self::key_space::KeySpace;
use self::latency::AdaptiveTimeout;
pub use self::options::{CompactionMode, EtcdOptions};
use self::session::{Session, describe_status, is_request_error};
use self::standby::StandbyConnections;
use self::wire::{KeyRange, TXN_METHOD, TxnResponse};

const COMPACTION_TIMEOUT: Duration = Duration::from_secs(30);
/// A node repeats the warning about skipped compaction after this many failures.
const COMPACTION_WARNING_INTERVAL: u64 = 64;

pub(crate) struct EtcdClient {
    connector: Arc<Connector>,
    key_space: KeySpace,
    transaction_timeout: AdaptiveTimeout,
    /// The socket address of the member that was selected last.
    selected_target: Option<SocketAddr>,
    /// The connection to that member, unless it failed to answer its last call.
    channel: Option<Channel>,
    /// Whether that connection has had no result yet.
    is_reconnected: bool,
    /// `Some(None)` if etcd needs no token, and `None` before authentication.
    token: Option<Option<AsciiMetadataValue>>,
    continuity: Continuity,
    compaction_failure_count: Arc<AtomicU64>,
}

impl EtcdClient {
    /// Checks the options and their files, without connecting.
    pub fn new(
        addresses: &[String],
        options: &EtcdOptions,
        cluster_name: &str,
        timing: Timing,
    ) -> Result<Self> {
        let request_timeout = timing.request_timeout();
        for address in addresses {
            options.create_endpoint(address).with_context(|| format!("cannot use etcd at {address}"))?;
        }
        options.read_credentials()?;
        let key_space = KeySpace::for_cluster(&options.etcd_prefix, cluster_name);
        let (addresses, options, probe) = (addresses.to_vec(), options.clone(), build_probe(&key_space));
        let learner_permits = Arc::new(Semaphore::new(MAX_LEARNER_CONNECTION_COUNT));
        let connector = Arc::new(Connector { addresses, options, probe, request_timeout, learner_permits });
        Ok(Self {
            continuity: Continuity::new(connector.clone(), timing),
            connector,
            key_space,
            transaction_timeout: AdaptiveTimeout::new(request_timeout),
            selected_target: None,
            is_reconnected: true,
            channel: None,
            token: None,
            compaction_failure_count: Arc::default(),
        })
    }

    pub async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        let result = self.send_transaction(transaction).await;
        result.inspect_err(|_| {
            self.continuity.standby_connections.iter_mut().for_each(StandbyConnections::send_keepalives)
        })
    }

    async fn send_transaction(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        let session = self.open_session().await?;
        self.continuity.collect_connections(transaction).await;
        let (call_session, request) = (session.clone(), self.key_space.encode_transaction(transaction));
        let call = async move { call_session.call(TXN_METHOD, request).await };
        let response = self.transaction_timeout.run_call(call).await;
        let response = response
            .with_context(|| format!("etcd did not answer within {:?}", self.connector.request_timeout))?;
        let response = response.inspect_err(|status| {
            if is_request_error(status) {
                // The member works. A new selection could return to one that does not.
                (self.token, self.channel) = (None, Some(session.channel.clone()));
            }
        });
        let response: TxnResponse = response.map_err(describe_status)?;
        let cluster_id = response.header.as_ref().map_or(0, |header| header.cluster_id);
        let result = self.key_space.decode_result(response)?;
        if result.succeeded && !transaction.writes.is_empty() {
            self.start_compaction(&session, result.revision);
        }
        self.continuity
            .record_result(
                &session,
                self.selected_target,
                cluster_id,
                std::mem::take(&mut self.is_reconnected),
            )
            .await;
        self.channel = Some(session.channel);
        Ok(result)
    }

    pub fn get_history_id(&self) -> HistoryId {
        self.continuity.get_history_id()
    }

    pub fn count_compaction_failures(&self) -> u64 {
        self.compaction_failure_count.load(Ordering::Relaxed)
    }

    pub fn is_history_unproven(&self) -> bool {
        self.continuity.is_history_unproven()
    }

    pub fn commit_history_id(&mut self) {
        self.continuity.commit_history_id();
    }

    /// Takes the connection out of `self`, so that any failure leads to a new selection.
    async fn open_session(&mut self) -> Result<Session> {
        let channel = match self.channel.take() {
            Some(channel) => channel,
            None => self.select_member().await?,
        };
        let mut session = Session { channel, token: self.token.clone().flatten() };
        if self.is_reconnected && session.token.is_some() && !self.connector.accepts_token(&session).await {
            self.token = None;
        }
        if self.token.is_none() {
            self.connector.authenticate_session(&mut session).await?;
            self.token = Some(session.token.clone());
        }
        Ok(session)
    }

    async fn select_member(&mut self) -> Result<Channel> {
        let member_count = self.continuity.standby_connections[0].get_member_count();
        let connection = self.connector.select_member(self.selected_target, member_count).await?;
        (self.selected_target, self.is_reconnected) = (Some(connection.target), true);
        Ok(connection.channel)
    }

    fn start_compaction(&mut self, session: &Session, revision: u64) {
        let mode = self.connector.options.etcd_compaction;
        let is_due = revision > COMPACTION_INTERVAL_REVISIONS
            && revision.is_multiple_of(COMPACTION_INTERVAL_REVISIONS);
        if mode == CompactionMode::Never || !is_due {
            return;
        }
        let failure_count = self.compaction_failure_count.clone();
        let (session, key_space) = (session.clone(), self.key_space.clone());
        tokio::spawn(async move {
            let result =
                timeout(COMPACTION_TIMEOUT, compact_history(&session, &key_space, mode, revision)).await;
            let result = result.with_context(|| format!("etcd did not answer within {COMPACTION_TIMEOUT:?}"));
            if let Err(error) = result.flatten()
                && failure_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(COMPACTION_WARNING_INTERVAL)
            {
                tracing::warn!(
                    %error,
                    "did not compact etcd's history, which grows until etcd stops taking writes; run etcd with \
                     --auto-compaction-retention and set --etcd-compaction never"
                );
            }
        });
    }
}

/// Returns a linearizable read that every node may perform and that returns no data.
fn build_probe(key_space: &KeySpace) -> KeyRange {
    KeyRange { count_only: true, ..key_space.encode_selector(&Selector::Key(GENERATION_KEY.into())) }
}
