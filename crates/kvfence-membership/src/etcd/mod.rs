//! etcd as the membership store. The driver uses transactions only: no etcd leases and no watches.

mod authentication;
mod compaction;
mod connector;
mod key_space;
mod latency;
mod options;
mod session;
mod wire;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use kvfence_core::membership::records::KEY_PREFIX;
use kvfence_core::membership::store::{Selector, Transaction, TransactionResult};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;

use self::authentication::{Authenticator, accepts_token};
use self::compaction::{compact_history, compute_compaction_interval};
use self::connector::{Connector, MAX_LEARNER_CONNECTION_COUNT};
use self::key_space::KeySpace;
use self::latency::AdaptiveTimeout;
pub use self::options::{CompactionMode, EtcdOptions};
use self::session::{Session, describe_status, is_request_error, require_answer};
use self::wire::{KeyRange, MEMBER_LIST_METHOD, MemberListResponse, TXN_METHOD, TxnResponse};

use crate::attempts::run_attempts;
use crate::reply::wait_for_reply;

const BACKGROUND_CALL_TIMEOUT: Duration = Duration::from_secs(30);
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
    authenticator: Authenticator,
    /// etcd's id of the cluster that gave the last result.
    cluster_id: Option<u64>,
    /// The number of etcd's voting members, or 0 while it is unknown.
    voter_count: Arc<AtomicUsize>,
    /// The number of nodes that send heartbeats.
    pub node_count: usize,
    compaction_failure_count: Arc<AtomicU64>,
}

impl EtcdClient {
    /// Checks the options and their files, without connecting.
    pub fn new(
        addresses: &[String],
        options: &EtcdOptions,
        cluster_name: &str,
        request_timeout: Duration,
    ) -> Result<Self> {
        for address in addresses {
            options.create_endpoint(address).with_context(|| format!("cannot use etcd at {address}"))?;
        }
        options.read_credentials()?;
        let key_space = KeySpace::for_cluster(&options.etcd_prefix, cluster_name);
        let (addresses, options, probe) = (addresses.to_vec(), options.clone(), build_probe(&key_space));
        let learner_permits = Arc::new(Semaphore::new(MAX_LEARNER_CONNECTION_COUNT));
        let connector = Arc::new(Connector { addresses, options, probe, request_timeout, learner_permits });
        Ok(Self {
            connector,
            key_space,
            transaction_timeout: AdaptiveTimeout::new(request_timeout),
            selected_target: None,
            is_reconnected: true,
            channel: None,
            token: None,
            authenticator: Authenticator::new(request_timeout),
            cluster_id: None,
            voter_count: Arc::default(),
            node_count: 0,
            compaction_failure_count: Arc::default(),
        })
    }

    pub async fn execute(
        &mut self,
        transaction: &Transaction,
        attempt_count: u32,
    ) -> Result<TransactionResult> {
        let session = self.open_session(attempt_count).await?;
        let (call_session, request) = (session.clone(), self.key_space.encode_transaction(transaction));
        let call = async move { call_session.call(TXN_METHOD, request).await };
        let (adaptive_timeout, mut replacement) = (&self.transaction_timeout, None);
        let response = wait_for_reply(
            adaptive_timeout.run_call(call),
            adaptive_timeout.wait_for_timeout(),
            || self.find_faster_member(transaction, &session),
            &mut replacement,
            self.connector.request_timeout,
        )
        .await;
        self.channel = replacement.map(|member| self.adopt_member(member));
        let response = response.context("etcd did not answer")?;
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
        if let Some(previous_id) = self.cluster_id.replace(cluster_id).filter(|id| *id != cluster_id) {
            tracing::warn!(
                previous_id,
                cluster_id,
                "another etcd cluster answers; --membership must lead to only one"
            );
        }
        if std::mem::take(&mut self.is_reconnected) {
            self.start_counting_voters(session.clone());
        }
        self.channel = Some(session.channel);
        Ok(result)
    }

    pub fn count_compaction_failures(&self) -> u64 {
        self.compaction_failure_count.load(Ordering::Relaxed)
    }

    /// Takes the connection out of `self`, so that any failure leads to a new selection.
    async fn open_session(&mut self, attempt_count: u32) -> Result<Session> {
        let channel = match self.channel.take() {
            Some(channel) => channel,
            None => self.select_member(attempt_count).await.map(|member| self.adopt_member(member))?,
        };
        let mut session = Session { channel, token: self.token.clone().flatten() };
        if self.is_reconnected && session.token.is_some() && !accepts_token(&self.connector, &session).await?
        {
            self.token = None;
        }
        if self.token.is_none() {
            session.token = None;
            if let Some(credentials) = self.connector.read_files(EtcdOptions::read_credentials).await? {
                let result =
                    self.authenticator.fetch_token(&session, credentials, &self.connector.probe).await;
                session.token = result.map_err(|status| {
                    self.channel = is_request_error(&status).then(|| session.channel.clone());
                    describe_status(status)
                })?;
            }
            self.token = Some(session.token.clone());
        }
        Ok(session)
    }

    /// Returns a new connection once it has committed the reads of the overdue `transaction`. If all commits are slow,
    /// the transaction's own reply arrives first. Without that reply, the next heartbeat would fail its condition.
    async fn find_faster_member(
        &self,
        transaction: &Transaction,
        session: &Session,
    ) -> Result<(SocketAddr, Channel)> {
        let (target, channel) = self.select_member(1).await?;
        let reads = Transaction { reads: transaction.reads.clone(), ..Transaction::default() };
        let session = Session { channel, token: session.token.clone() };
        let call = session.call::<()>(TXN_METHOD, self.key_space.encode_transaction(&reads));
        require_answer(timeout(self.connector.request_timeout, call).await?)?;
        Ok((target, session.channel))
    }

    async fn select_member(&self, attempt_count: u32) -> Result<(SocketAddr, Channel)> {
        let voter_count = self.voter_count.load(Ordering::Relaxed);
        let select = |timeout| self.connector.select_member(self.selected_target, voter_count, timeout);
        run_attempts(attempt_count, self.connector.request_timeout * 5 / 4, select).await
    }

    fn adopt_member(&mut self, (target, channel): (SocketAddr, Channel)) -> Channel {
        (self.selected_target, self.is_reconnected) = (Some(target), true);
        channel
    }

    /// Behind a proxy, the next selection opens one connection for each voting member, so that a paused one cannot
    /// get them all.
    fn start_counting_voters(&self, session: Session) {
        let voter_count = self.voter_count.clone();
        tokio::spawn(timeout(BACKGROUND_CALL_TIMEOUT, async move {
            if let Ok(list) = session.call::<MemberListResponse>(MEMBER_LIST_METHOD, ()).await {
                voter_count.store(
                    list.members.iter().filter(|member| !member.is_learner).count(),
                    Ordering::Relaxed,
                );
            }
        }));
    }

    fn start_compaction(&mut self, session: &Session, revision: u64) {
        let mode = self.connector.options.etcd_compaction;
        let interval = compute_compaction_interval(self.node_count);
        let is_due = revision > interval && revision.is_multiple_of(interval);
        if mode == CompactionMode::Never || !is_due {
            return;
        }
        let failure_count = self.compaction_failure_count.clone();
        let (session, key_space) = (session.clone(), self.key_space.clone());
        tokio::spawn(async move {
            let result = timeout(
                BACKGROUND_CALL_TIMEOUT,
                compact_history(&session, &key_space, mode, revision - interval),
            )
            .await;
            let result =
                result.with_context(|| format!("etcd did not answer within {BACKGROUND_CALL_TIMEOUT:?}"));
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
    KeyRange { count_only: true, ..key_space.encode_selector(&Selector::Key(KEY_PREFIX.into())) }
}
