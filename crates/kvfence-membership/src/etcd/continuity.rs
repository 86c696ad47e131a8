//! Tells an outage of etcd from a possible restore.
//!
//! Nothing that etcd returns can show a restore, because a copy of its disks contains all of it. But a
//! restore restarts every member, and no connection outlives its process. The client therefore keeps a
//! standby connection to each member. If one from before an error still answers a linearizable read, etcd
//! has kept its history. Standby connections are idle during an outage, so they have no retransmission
//! backoff after it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use kvfence_core::membership::store::HistoryId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::transport::Endpoint;

use super::session::{MemberConnection, Session, probe_member};
use super::wire::{KeyRange, RANGE_METHOD};

/// An open standby connection is checked once in this many request timeouts, because a host that loses
/// power does not close it. A closed or missing one is opened again once in every request timeout.
const REFRESH_INTERVAL_FACTOR: u32 = 30;
/// After this many request timeouts without a result, the lease from the last heartbeat is about to end.
const LONG_OUTAGE_FACTOR: u32 = 5;
/// The reads on each standby connection after such an outage, when a false positive would cost all blocks.
/// After a shorter one there is a single read, because the delay could end the lease.
const LONG_OUTAGE_READ_COUNT: u32 = 3;

/// The standby connections and the history id that they support.
pub struct Continuity {
    history_id: HistoryId,
    /// A linearizable read that returns no data.
    probe: KeyRange,
    request_timeout: Duration,
    /// By member index. Each was open before a transaction of the current history was sent.
    standby_connections: BTreeMap<usize, MemberConnection>,
    /// Connections that become standby connections after the next successful transaction.
    opened_connections: BTreeMap<usize, MemberConnection>,
    refreshes: JoinSet<Result<Option<(usize, MemberConnection)>>>,
    /// The start of each member's last refresh. A refresh is due for a member without an entry.
    refreshed_at: BTreeMap<usize, Instant>,
    last_result_at: Instant,
}

impl Continuity {
    pub fn new(probe: KeyRange, request_timeout: Duration) -> Self {
        Self {
            history_id: HistoryId::default(),
            probe,
            request_timeout,
            standby_connections: BTreeMap::new(),
            opened_connections: BTreeMap::new(),
            refreshes: JoinSet::new(),
            refreshed_at: BTreeMap::new(),
            last_result_at: Instant::now(),
        }
    }

    pub fn get_history_id(&self) -> HistoryId {
        self.history_id
    }

    /// Collects the connections that have been opened. Call it before sending a transaction.
    pub fn collect_channels(&mut self) {
        while let Some(refresh) = self.refreshes.try_join_next() {
            self.opened_connections.extend(refresh.ok().and_then(Result::ok).flatten());
        }
    }

    /// Records a result on `session`. `is_reconnected` says that the previous result, if any, came on another
    /// connection.
    pub async fn record_result(&mut self, session: &Session, is_reconnected: bool) {
        if is_reconnected {
            self.refreshed_at.clear();
            if !self.has_surviving_member(session).await {
                if self.history_id != HistoryId::default() {
                    tracing::warn!(
                        "no connection to etcd outlived the outage, so etcd may have been restored; \
                         the node drops its blocks if its lease has ended"
                    );
                }
                self.history_id.0 += 1;
                self.standby_connections.clear();
            }
        }
        self.standby_connections.append(&mut self.opened_connections);
        self.last_result_at = Instant::now();
    }

    /// Whether [`Self::start_refresh`] should be called for member `index`.
    pub fn is_refresh_due(&self, index: usize) -> bool {
        let is_open = self.standby_connections.get(&index).is_some_and(MemberConnection::is_open);
        let interval = self.request_timeout * if is_open { REFRESH_INTERVAL_FACTOR } else { 1 };
        self.refreshed_at.get(&index).is_none_or(|time| time.elapsed() >= interval)
    }

    /// Opens a connection to member `index` in the background, unless its standby connection answers.
    pub fn start_refresh(
        &mut self,
        index: usize,
        endpoint: impl Future<Output = Result<Endpoint>> + Send + 'static,
    ) {
        self.refreshed_at.insert(index, Instant::now());
        let standby = self.standby_connections.get(&index).map(|connection| connection.channel.clone());
        let (probe, request_timeout) = (self.probe.clone(), self.request_timeout);
        self.refreshes.spawn(async move {
            if let Some(channel) = standby
                && let Ok(Ok(())) = timeout(request_timeout, probe_member(channel, probe.clone())).await
            {
                return Ok(None);
            }
            let endpoint = endpoint
                .await
                .inspect_err(|error| tracing::warn!(%error, "cannot open a standby connection to etcd"))?;
            // A paused member accepts a connection too, and must keep the one that it has.
            Ok(Some((index, timeout(request_timeout, MemberConnection::open(endpoint, probe)).await??)))
        });
    }

    /// Whether a standby connection answers a linearizable read now, which a member can do only as part of
    /// a quorum.
    async fn has_surviving_member(&self, session: &Session) -> bool {
        let request_timeout = self.request_timeout;
        let is_long_outage = self.last_result_at.elapsed() >= request_timeout * LONG_OUTAGE_FACTOR;
        let read_count = if is_long_outage { LONG_OUTAGE_READ_COUNT } else { 1 };
        let mut checks = JoinSet::new();
        for connection in self.standby_connections.values() {
            let standby = Session { channel: connection.channel.clone(), token: session.token.clone() };
            let probe = self.probe.clone();
            checks.spawn(async move {
                for read_index in 0..read_count {
                    if read_index > 0 {
                        sleep(request_timeout / 4).await;
                    }
                    let read = standby.call::<()>(RANGE_METHOD, probe.clone());
                    if matches!(timeout(request_timeout, read).await, Ok(Ok(()))) {
                        return true;
                    }
                }
                false
            });
        }
        while let Some(check) = checks.join_next().await {
            if matches!(check, Ok(true)) {
                return true;
            }
        }
        false
    }
}
