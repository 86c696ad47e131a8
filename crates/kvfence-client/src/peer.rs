//! One member as the client sees it: its connections and its circuit breaker.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use kvfence_core::health::HealthSample;
use kvfence_core::message::{Reply, Request};
use kvfence_core::ring::Member;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::admin::send_request;
use crate::call::CallState;
use crate::connection::ConnectionHandle;
use crate::discovery::refresh_ring;
use crate::outcome::Reason;
use crate::router::Router;
use crate::sync::Mutex;

/// A call takes a further connection to a node for each this many bytes.
const MIN_CONNECTION_BYTES: usize = 1 << 20;
/// A small read avoids connections whose backlog exceeds this.
const LONG_BACKLOG_BYTES: usize = 4 << 20;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a readmission waits for another node's ring, and how long that ring counts as fresh.
const READMISSION_REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

enum State {
    /// The connections, opened on demand.
    Available(Vec<ConnectionHandle>),
    /// Calls fail at once. The task, if any, readmits the node when it answers again.
    Unavailable(Reason, Option<AbortHandle>),
}

pub(crate) struct Peer {
    pub(crate) member: Arc<Member>,
    /// Increases whenever any connection to the node makes progress.
    pub(crate) progress_count: AtomicU64,
    first_thread_index: usize,
    state: Mutex<State>,
}

impl Peer {
    /// Creates a peer and opens its first connection, which also carries the node's announcements.
    pub(crate) fn start(router: &Arc<Router>, member: Member, first_thread_index: usize) -> Arc<Self> {
        let state = Mutex::new(State::Available(Vec::new()));
        let peer = Arc::new(Self {
            member: Arc::new(member),
            progress_count: AtomicU64::new(0),
            first_thread_index,
            state,
        });
        peer.admit(router, &mut peer.state.lock());
        peer
    }

    fn admit(self: &Arc<Self>, router: &Arc<Router>, state: &mut State) {
        *state = State::Available(vec![ConnectionHandle::spawn(router, self, self.first_thread_index)]);
    }

    /// Spreads the blocks at `indexes` over the least busy of at most `connection_count` connections.
    pub(crate) fn submit(
        self: &Arc<Self>,
        router: &Arc<Router>,
        call: &Arc<CallState>,
        indexes: &[usize],
        connection_count: usize,
    ) {
        let mut state = self.state.lock();
        let connections = match &mut *state {
            State::Available(connections) => connections,
            &mut State::Unavailable(reason, _) => {
                drop(state);
                return call.fail(indexes.iter().copied(), reason);
            }
        };
        let get_backlog = |connection_index: usize| {
            connections.get(connection_index).map_or(0, ConnectionHandle::get_backlog_bytes)
        };
        let mut backlogs: Vec<_> = (0..connection_count)
            .map(|connection_index| (get_backlog(connection_index), connection_index))
            .collect();
        backlogs.sort_unstable();
        if call.is_small_read() && backlogs[0].0 > LONG_BACKLOG_BYTES {
            // One further connection is kept for small reads, so they do not queue behind large ones.
            backlogs = vec![(0, connection_count)];
        }
        let part_count = (indexes.len() * call.get_transfer_bytes() / MIN_CONNECTION_BYTES)
            .clamp(1, indexes.len().min(backlogs.len()));
        let mut refused_indexes = Vec::new();
        for (part, &(_, connection_index)) in backlogs[..part_count].iter().enumerate() {
            while connections.len() <= connection_index {
                connections.push(ConnectionHandle::spawn(
                    router,
                    self,
                    self.first_thread_index + connections.len(),
                ));
            }
            let part_indexes = indexes[part..].iter().copied().step_by(part_count);
            if !connections[connection_index].submit(call, part_indexes.clone().collect()) {
                refused_indexes.extend(part_indexes);
            }
        }
        drop(state);
        if !refused_indexes.is_empty() {
            call.fail(refused_indexes, Reason::QueueFull);
        }
    }

    /// Sends a health report to this node, unless it is unavailable.
    pub(crate) fn send_report(&self, samples: &[HealthSample]) {
        if let State::Available(connections) = &*self.state.lock() {
            connections[0].send_report(samples);
        }
    }

    /// Closes the connections, failing their calls with `reason`, until `hold` has passed and the
    /// node answers a probe.
    pub(crate) fn open_circuit(self: &Arc<Self>, router: &Arc<Router>, reason: Reason, hold: Duration) {
        let mut state = self.state.lock();
        let State::Available(connections) = &mut *state else { return };
        connections.drain(..).for_each(|connection| connection.close(reason));
        tracing::warn!(node = ?self.member.name, address = ?self.member.address, %reason, "node is unavailable");
        router.metrics.count_connection_error(reason);
        let recovery = router.runtime.control().spawn(self.clone().recover(router.clone(), hold));
        let reason = if reason == Reason::NodeStalled { Reason::NodeSuspected } else { reason };
        *state = State::Unavailable(reason, Some(recovery.abort_handle()));
    }

    /// Closes the connections for good.
    pub(crate) fn retire(&self, reason: Reason) {
        match std::mem::replace(&mut *self.state.lock(), State::Unavailable(reason, None)) {
            State::Available(connections) => {
                connections.into_iter().for_each(|connection| connection.close(reason))
            }
            State::Unavailable(_, recovery) => recovery.into_iter().for_each(|task| task.abort()),
        }
    }

    async fn recover(self: Arc<Self>, router: Arc<Router>, hold: Duration) {
        sleep(hold).await;
        let mut interval = MIN_PROBE_INTERVAL;
        loop {
            sleep(interval.mul_f64(rand::random_range(0.5..1.0))).await;
            interval = (interval * 2).min(MAX_PROBE_INTERVAL);
            match timeout(PROBE_TIMEOUT, send_request(&self.member.address, &router.security, &Request::Ping))
                .await
            {
                Ok(Ok(Reply::Pong { .. })) => break,
                Ok(Err(error)) => {
                    if let State::Unavailable(reason, Some(_)) = &mut *self.state.lock() {
                        *reason = Reason::from(&error);
                    }
                }
                _ => {}
            }
        }
        // A node whose clock stood still believes in its lease; the other nodes know better.
        // Nodes that return together share one refresh, or a mass reconnection would feed on itself.
        let mut refreshed_at = router.readmission_refresh.lock().await;
        if refreshed_at.is_none_or(|time| time.elapsed() > READMISSION_REFRESH_TIMEOUT) {
            _ = timeout(READMISSION_REFRESH_TIMEOUT, refresh_ring(&router, Some(&self.member.address))).await;
            *refreshed_at = Some(Instant::now());
        }
        drop(refreshed_at);
        let mut state = self.state.lock();
        if matches!(*state, State::Unavailable(_, Some(_))) {
            tracing::info!(node = ?self.member.name, "node is available again");
            self.admit(&router, &mut state);
        }
    }
}
