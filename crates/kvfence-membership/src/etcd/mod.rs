//! etcd as the membership store. The driver uses transactions only: no etcd leases and no watches.

mod compaction;
mod continuity;
mod key_space;
mod options;
mod session;
mod wire;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use kvfence_core::membership::records::GENERATION_KEY;
use kvfence_core::membership::store::{HistoryId, Selector, Transaction, TransactionResult};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};

use self::compaction::{COMPACTION_INTERVAL_REVISIONS, compact_history};
use self::continuity::Continuity;
use self::key_space::KeySpace;
pub use self::options::{CompactionMode, EtcdOptions};
use self::session::{MemberConnection, Session, describe_status, is_request_error};
use self::wire::{KeyRange, TXN_METHOD};

/// etcd checks passwords with bcrypt, which is slow when many nodes start together.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(30);
/// A node repeats the warning about skipped compaction after this many failures.
const COMPACTION_WARNING_INTERVAL: u64 = 64;

pub(crate) struct EtcdClient {
    addresses: Vec<String>,
    options: EtcdOptions,
    key_space: KeySpace,
    request_timeout: Duration,
    /// The index in `addresses` of the member that was selected last.
    selected_index: Option<usize>,
    /// The connection to that member, unless its last call failed.
    channel: Option<Channel>,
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
        request_timeout: Duration,
    ) -> Result<Self> {
        for address in addresses {
            options.create_endpoint(address).with_context(|| format!("cannot use etcd at {address}"))?;
        }
        options.read_credentials()?;
        let key_space = KeySpace::for_cluster(&options.etcd_prefix, cluster_name);
        Ok(Self {
            addresses: addresses.to_vec(),
            options: options.clone(),
            continuity: Continuity::new(build_probe(&key_space), request_timeout),
            key_space,
            request_timeout,
            selected_index: None,
            channel: None,
            token: None,
            compaction_failure_count: Arc::default(),
        })
    }

    pub async fn execute(&mut self, transaction: &Transaction) -> Result<TransactionResult> {
        let is_reconnected = self.channel.is_none();
        let session = self.open_session().await?;
        self.continuity.collect_channels();
        let call = session.call(TXN_METHOD, self.key_space.encode_transaction(transaction));
        let response = timeout(self.request_timeout, call).await.ok();
        let response =
            response.with_context(|| format!("etcd did not answer within {:?}", self.request_timeout))?;
        let response = response.inspect_err(|status| {
            if is_request_error(status) {
                self.token = None;
            }
        });
        let result = self.key_space.decode_result(response.map_err(describe_status)?)?;
        if result.succeeded && !transaction.writes.is_empty() {
            self.start_compaction(&session, result.revision);
        }
        self.continuity.record_result(&session, is_reconnected).await;
        self.refresh_standby_connections();
        self.channel = Some(session.channel);
        Ok(result)
    }

    pub fn get_history_id(&self) -> HistoryId {
        self.continuity.get_history_id()
    }

    pub fn count_compaction_failures(&self) -> u64 {
        self.compaction_failure_count.load(Ordering::Relaxed)
    }

    /// Runs only after a result, so that the standby connections stay idle during an outage.
    fn refresh_standby_connections(&mut self) {
        for (index, address) in self.addresses.iter().enumerate() {
            if self.continuity.is_refresh_due(index) {
                self.continuity.start_refresh(index, self.load_endpoint(address));
            }
        }
    }

    /// Runs `read` on another thread, so that a slow file system does not stop the membership thread.
    fn read_files<T, F>(&self, read: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&EtcdOptions) -> Result<T> + Send + 'static,
    {
        let (options, request_timeout) = (self.options.clone(), self.request_timeout);
        async move {
            let result = timeout(request_timeout, spawn_blocking(move || read(&options))).await.ok();
            result.with_context(|| {
                format!("cannot read the etcd credential files within {request_timeout:?}")
            })??
        }
    }

    fn load_endpoint(&self, address: &str) -> impl Future<Output = Result<Endpoint>> + use<> {
        let address = address.to_owned();
        self.read_files(move |options| options.create_endpoint(&address))
    }

    /// Takes the connection out of `self`, so that any failure leads to a new selection.
    async fn open_session(&mut self) -> Result<Session> {
        let channel = match self.channel.take() {
            Some(channel) => channel,
            None => self.select_member().await?,
        };
        let mut session = Session { channel, token: self.token.clone().flatten() };
        if self.token.is_none() {
            if let Some(credentials) = self.read_files(EtcdOptions::read_credentials).await? {
                let token = timeout(AUTHENTICATION_TIMEOUT, session.fetch_token(credentials)).await;
                session.token = token.context("etcd did not answer the authentication request")??;
            }
            self.token = Some(session.token.clone());
        }
        Ok(session)
    }

    /// Returns the first member that answers a local read while it has a leader. Trying members in
    /// sequence would spend a whole timeout on a paused one.
    async fn select_member(&mut self) -> Result<Channel> {
        let probe = build_probe(&self.key_space);
        let mut attempts = JoinSet::new();
        for (index, address) in self.addresses.iter().enumerate() {
            let (endpoint, probe) = (self.load_endpoint(address), probe.clone());
            // The member that failed may answer local reads and still be unable to commit.
            let is_delayed = self.selected_index == Some(index) && self.addresses.len() > 1;
            let delay = if is_delayed { self.request_timeout / 8 } else { Duration::ZERO };
            let attempt = timeout(self.request_timeout, async move {
                sleep(delay).await;
                MemberConnection::open(endpoint.await?, probe).await.map(|connection| connection.channel)
            });
            attempts.spawn(async move { (index, attempt.await.context("no answer").flatten()) });
        }
        let mut causes = Vec::new();
        while let Some(attempt) = attempts.join_next().await {
            match attempt? {
                (index, Ok(channel)) => {
                    self.selected_index = Some(index);
                    return Ok(channel);
                }
                (index, Err(error)) => {
                    causes.push(format!("{}: {}", self.addresses[index], error.root_cause()))
                }
            }
        }
        bail!("no etcd member is available ({})", causes.join("; "))
    }

    fn start_compaction(&mut self, session: &Session, revision: u64) {
        let mode = self.options.etcd_compaction;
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
