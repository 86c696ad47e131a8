//! One member as the client sees it: its connections and its circuit breaker.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use kvfence_core::health::{HealthSample, SLOW_NODE_HOLD};
use kvfence_core::ring::Member;
use tokio::task::AbortHandle;

use crate::call::{CallState, Operation};
use crate::connection::{ConnectionHandle, PongReceiver, Task};
use crate::dispatch::CONGESTION_PERIOD;
use crate::outcome::Reason;
use crate::recovery::recover_peer;
use crate::router::Router;
use crate::sync::Mutex;

/// A call takes a further connection to a node for each this many bytes.
const MIN_CONNECTION_BYTES: usize = 1 << 20;
/// A small read avoids connections whose backlog exceeds this.
const LONG_BACKLOG_BYTES: usize = 4 << 20;

/// How long stores avoid a node after it reported overload, or a restore gave up on its blocks.
const OVERLOAD_HOLD: Duration = Duration::from_millis(500);

enum State {
    /// The connections, opened on demand.
    Available(Vec<ConnectionHandle>),
    /// Calls fail at once. The task, if any, readmits the node when it answers again.
    Unavailable(Reason, Option<AbortHandle>),
}

/// Until when new calls are restricted although the connections stay open.
#[derive(Default)]
struct Holds {
    /// Applies to all calls but shadow restores.
    slow_until: Option<Instant>,
    /// Applies to stores. Even a refused store takes the node's time from its reads.
    shed_stores_until: Option<Instant>,
    /// Until then, restores that use the node are paced and stop early.
    overloaded_until: Option<Instant>,
}

pub(crate) struct Peer {
    pub(crate) member: Arc<Member>,
    /// Increases whenever any connection to the node makes progress.
    pub(crate) progress_count: AtomicU64,
    pub(crate) first_thread_index: usize,
    state: Mutex<State>,
    holds: Mutex<Holds>,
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
            holds: Mutex::default(),
        });
        let mut state = peer.state.lock();
        *state = State::Available(vec![ConnectionHandle::spawn(router, &peer, first_thread_index).0]);
        drop(state);
        peer
    }

    /// Makes calls avoid the node for [`SLOW_NODE_HOLD`].
    pub(crate) fn mark_slow(&self) {
        self.holds.lock().slow_until = Some(Instant::now() + SLOW_NODE_HOLD);
    }

    pub(crate) fn is_slow(&self, time: Instant) -> bool {
        Some(time) < self.holds.lock().slow_until
    }

    /// Makes stores avoid the node for [`OVERLOAD_HOLD`].
    pub(crate) fn shed_stores(&self) {
        self.holds.lock().shed_stores_until = Some(Instant::now() + OVERLOAD_HOLD);
    }

    /// Records the node's report of overload.
    pub(crate) fn mark_overloaded(&self) {
        self.shed_stores();
        self.holds.lock().overloaded_until = Some(Instant::now() + CONGESTION_PERIOD);
    }

    pub(crate) fn has_reported_overload(&self, time: Instant) -> bool {
        Some(time) < self.holds.lock().overloaded_until
    }

    /// Returns why `call` must not use the node, if a hold applies to it.
    fn find_hold(&self, call: &CallState) -> Option<Reason> {
        if !call.is_shadow && self.is_slow(call.started_at) {
            return Some(Reason::NodeSuspected);
        }
        let is_shed =
            call.operation == Operation::Store && Some(call.started_at) < self.holds.lock().shed_stores_until;
        is_shed.then_some(Reason::Overloaded)
    }

    /// Spreads the blocks at `indexes` over the least busy of at most `connection_count` connections.
    pub(crate) fn submit(
        self: &Arc<Self>,
        router: &Arc<Router>,
        call: &Arc<CallState>,
        indexes: &[usize],
        connection_count: usize,
    ) {
        if let Some(reason) = self.find_hold(call) {
            return call.fail(indexes.iter().copied(), reason);
        }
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
        let mut is_queued = false;
        for (task, (_, connection_index)) in Task::create_shares(call, indexes, part_count).zip(backlogs) {
            while connections.len() <= connection_index {
                connections.push(
                    ConnectionHandle::spawn(router, self, self.first_thread_index + connections.len()).0,
                );
            }
            is_queued |= connections[connection_index].submit(task);
        }
        drop(state);
        if !is_queued {
            call.fail(indexes.iter().copied(), Reason::QueueFull);
        }
    }

    /// Sends a health report to this node, unless it is unavailable.
    pub(crate) fn send_report(&self, samples: &[HealthSample]) {
        if let State::Available(connections) = &*self.state.lock() {
            connections[0].send_report(samples);
        }
    }

    /// Pings the node, unless it is unavailable.
    pub(crate) fn send_ping(&self) -> Option<PongReceiver> {
        let State::Available(connections) = &*self.state.lock() else { return None };
        Some(connections[0].send_ping())
    }

    /// Closes the connections, failing their calls with `reason`, until the node answers a probe.
    ///
    /// If only other clients saw the failure, an idle connection stays open for the probe. Otherwise
    /// all clients would reconnect at once, and their handshakes would stall the node again.
    pub(crate) fn open_circuit(self: &Arc<Self>, router: &Arc<Router>, reason: Reason) {
        let mut state = self.state.lock();
        let State::Available(connections) = &mut *state else { return };
        let is_kept = reason == Reason::NodeSuspected && connections[0].is_idle();
        let kept_connection = is_kept.then(|| connections.swap_remove(0));
        connections.drain(..).for_each(|connection| connection.close(reason));
        tracing::warn!(node = ?self.member.name, address = ?self.member.address, %reason, "node is unavailable");
        router.metrics.count_connection_error(reason);
        let recovery =
            router.runtime.control().spawn(recover_peer(router.clone(), self.clone(), kept_connection));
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

    /// Makes the node available on `connection`. Returns `false` if that has failed, and the probing must go on.
    pub(crate) fn readmit(&self, connection: ConnectionHandle) -> bool {
        let mut state = self.state.lock();
        // A connection that fails after this check finds the peer available and opens the circuit.
        if connection.has_failed() {
            return false;
        }
        if matches!(*state, State::Unavailable(_, Some(_))) {
            tracing::info!(node = ?self.member.name, "node is available again");
            *state = State::Available(vec![connection]);
        }
        true
    }

    /// Records why the latest probe failed, which calls then give as their reason.
    pub(crate) fn record_probe_failure(&self, failure: Reason) {
        if let State::Unavailable(reason, Some(_)) = &mut *self.state.lock() {
            *reason = failure;
        }
    }
}
