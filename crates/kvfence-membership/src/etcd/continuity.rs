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
use tonic::transport::{Channel, Endpoint};

use super::session::{Session, connect_once, probe_member};
use super::wire::{KeyRange, RANGE_METHOD};

/// The standby connections are checked, and replaced if closed, once in this many request timeouts.
const REFRESH_INTERVAL_FACTOR: u32 = 30;
/// After this many request timeouts without a result, the lease from the last heartbeat is about to end.
const LONG_OUTAGE_FACTOR: u32 = 5;
/// The reads on each standby connection after such an outage, when a false alarm would cost all blocks.
/// After a shorter one there is a single read, because the delay could end the lease.
const LONG_OUTAGE_READ_COUNT: u32 = 3;

/// The standby connections and the history id that they support.
pub struct Continuity {
    history_id: HistoryId,
    /// A linearizable read that returns no data.
    probe: KeyRange,
    request_timeout: Duration,
    /// By member index. Each was open before a transaction of the current history was sent.
    standby_channels: BTreeMap<usize, Channel>,
    /// Connections that become standby connections after the next successful transaction.
    opened_channels: BTreeMap<usize, Channel>,
    refreshes: JoinSet<Result<Option<(usize, Channel)>>>,
    /// `None` if a refresh is due.
    refreshed_at: Option<Instant>,
    last_result_at: Instant,
}

impl Continuity {
    pub fn new(probe: KeyRange, request_timeout: Duration) -> Self {
        Self {
            history_id: HistoryId::default(),
            probe,
            request_timeout,
            standby_channels: BTreeMap::new(),
            opened_channels: BTreeMap::new(),
            refreshes: JoinSet::new(),
            refreshed_at: None,
            last_result_at: Instant::now(),
        }
    }

    pub fn get_history_id(&self) -> HistoryId {
        self.history_id
    }

    /// Collects the connections that have been opened. Call it before sending a transaction.
    pub fn collect_channels(&mut self) {
        while let Some(refresh) = self.refreshes.try_join_next() {
            self.opened_channels.extend(refresh.ok().and_then(Result::ok).flatten());
        }
    }

    /// Records a result on `session`. `is_reconnected` says that the previous result, if any, came on another
    /// connection.
    pub async fn record_result(&mut self, session: &Session, is_reconnected: bool) {
        if is_reconnected {
            self.refreshed_at = None;
            if !self.has_surviving_member(session).await {
                if self.history_id != HistoryId::default() {
                    tracing::warn!(
                        "no connection to etcd outlived the outage, so etcd may have been restored; \
                         the node drops its blocks if its lease has ended"
                    );
                }
                self.history_id.0 += 1;
                self.standby_channels.clear();
            }
        }
        self.standby_channels.append(&mut self.opened_channels);
        self.last_result_at = Instant::now();
    }

    /// Whether [`Self::start_refresh`] should be called for each member. It then counts as done.
    pub fn take_due_refresh(&mut self) -> bool {
        let interval = self.request_timeout * REFRESH_INTERVAL_FACTOR;
        let is_due = self.refreshed_at.is_none_or(|time| time.elapsed() >= interval);
        if is_due {
            self.refreshed_at = Some(Instant::now());
        }
        is_due
    }

    /// Opens a connection to member `index` in the background, unless its standby connection answers.
    pub fn start_refresh(
        &mut self,
        index: usize,
        endpoint: impl Future<Output = Result<Endpoint>> + Send + 'static,
    ) {
        let standby = self.standby_channels.get(&index).cloned();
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
            let open_channel = async {
                let channel = connect_once(endpoint).await?;
                probe_member(channel.clone(), probe).await?;
                Ok(Some((index, channel)))
            };
            timeout(request_timeout, open_channel).await?
        });
    }

    /// Whether a standby connection answers a linearizable read now, which a member can do only as part of
    /// a quorum.
    async fn has_surviving_member(&self, session: &Session) -> bool {
        let request_timeout = self.request_timeout;
        let is_long_outage = self.last_result_at.elapsed() >= request_timeout * LONG_OUTAGE_FACTOR;
        let read_count = if is_long_outage { LONG_OUTAGE_READ_COUNT } else { 1 };
        let mut checks = JoinSet::new();
        for channel in self.standby_channels.values() {
            let standby = Session { channel: channel.clone(), token: session.token.clone() };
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
