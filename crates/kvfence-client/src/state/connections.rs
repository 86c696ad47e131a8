//! Opens connections, chooses one for each request, and handles their loss.
//!
//! The loss of a connection says nothing about its node: its requests move to another one. Only a node to which
//! no connection can be opened is avoided.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::{Request, ReservationId};
use kvfence_core::ring::{Epoch, Member};
use kvfence_core::time::Timestamp;
use rand::Rng;

use super::action::{Action, ConnectionId, Notice};
use super::machine::{State, Timer};
use super::peer::{Connection, Health, Peer, PeerId, Pending, Phase, SentRequest, Upload};
use crate::outcome::Reason;

/// The most connections to one node that are used by default, and at all.
const MAX_DEFAULT_CONNECTION_COUNT: usize = 16;
const MAX_CONNECTION_COUNT: usize = 64;
/// A connection with this much payload outstanding is busy, and a further one is opened.
const BUSY_BYTES: usize = 1 << 20;
/// A node with this many unanswered requests on one connection gets no further call.
const MAX_REQUEST_COUNT: usize = 16_384;
/// The pause after a failed connection doubles from the first value to the second. A large ring raises the
/// second, so that a client's attempts on all nodes have a bounded rate.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(5);
/// The most handshakes with new members that run at once without a request waiting. When all clients of a host
/// connect to all nodes of a large ring together, the handshakes and ring requests time out and are repeated.
const MAX_EAGER_HANDSHAKE_COUNT: usize = 48;
/// The number of random members among which a healthy one is sought.
const SAMPLE_SIZE: usize = 16;

/// Returns the pause after `failure_count` consecutive failures.
pub(super) fn compute_backoff(failure_count: u32, limit: Duration) -> Duration {
    (MIN_RETRY_INTERVAL * (1 << failure_count.saturating_sub(1).min(16))).min(limit)
}

impl State {
    /// Creates a peer and queues its first connection, which also carries the node's announcements.
    pub(super) fn add_peer(&mut self, member: Arc<Member>, first_thread_index: usize) -> PeerId {
        let id = PeerId(self.allocate_id());
        self.peers.insert(id, Peer::new(member, first_thread_index));
        self.unconnected_peers.push_back(id);
        self.start_eager_handshakes();
        id
    }

    /// Connects to queued peers, except those for which a request or a check has done that.
    fn start_eager_handshakes(&mut self) {
        while self.eager_handshakes.len() < MAX_EAGER_HANDSHAKE_COUNT
            && let Some(id) = self.unconnected_peers.pop_front()
        {
            let is_due = |peer: &Peer| peer.connections.is_empty() && self.now >= peer.next_connect_at;
            if self.peers.get(&id).is_some_and(is_due) {
                let connection = self.open_connection(id);
                self.eager_handshakes.insert(connection);
            }
        }
    }

    fn end_handshake(&mut self, id: ConnectionId) {
        self.eager_handshakes.remove(&id);
        self.start_eager_handshakes();
    }

    pub(super) fn remove_peer(&mut self, id: PeerId, reason: Reason) {
        self.slow_peers.remove(&id);
        self.fail_peer_blocks(id, reason);
        for connection in self.peers.remove(&id).into_iter().flat_map(|peer| peer.connections) {
            self.close_connection(connection, reason);
        }
    }

    pub(super) fn find_peer(&self, epoch: Epoch) -> Option<PeerId> {
        self.view.members.iter().find(|(_, member)| member.epoch == epoch).map(|&(id, _)| id)
    }

    /// Returns why a call cannot use the peer now.
    pub(super) fn find_failure(&self, id: PeerId) -> Option<Reason> {
        let Some(peer) = self.peers.get(&id) else { return Some(Reason::EpochRemoved) };
        if let Health::Avoided { reason, .. } = peer.health {
            return Some(reason);
        }
        let is_full = |id: &ConnectionId| self.connections[id].requests.len() >= MAX_REQUEST_COUNT;
        peer.connections.iter().any(is_full).then_some(Reason::QueueFull)
    }

    /// The most connections to one node in a ring of `member_count` members.
    pub(super) fn get_connection_limit(&self, member_count: usize) -> usize {
        let default =
            self.settings.thread_count.div_ceil(member_count.max(1)).min(MAX_DEFAULT_CONNECTION_COUNT);
        self.settings.connections_per_node.unwrap_or(default).clamp(1, MAX_CONNECTION_COUNT)
    }

    pub(super) fn get_max_retry_interval(&self) -> Duration {
        MAX_RETRY_INTERVAL.max(RETRY_INTERVAL_PER_MEMBER * self.view.members.len() as u32)
    }

    pub(super) fn list_open_connections(&self, id: PeerId) -> impl Iterator<Item = ConnectionId> {
        let connections = self.peers.get(&id).into_iter().flat_map(|peer| peer.connections.iter().copied());
        let open = connections.filter(|id| self.connections[id].phase == Phase::Open);
        let has_current = open.clone().any(|id| !self.connections[&id].is_retiring);
        open.filter(move |id| self.connections[id].is_retiring != has_current)
    }

    /// Replaces all connections if the credential has changed, before nodes close them with its secret's removal.
    pub fn handle_credential_version(&mut self, now: Timestamp, version: u64) {
        if std::mem::replace(&mut self.settings.credential_version, version) != version {
            self.connections.values_mut().for_each(|connection| connection.is_retiring = true);
            self.timers.extend(self.peers.keys().map(|&id| (now, Timer::Peer(id))));
        }
    }

    /// Closes the peer's idle connections that a newer one has replaced.
    pub(super) fn close_retired_connections(&mut self, id: PeerId) {
        if self.list_open_connections(id).any(|id| !self.connections[&id].is_retiring) {
            let is_retired =
                |id: &&ConnectionId| self.connections[id].is_retiring && self.connections[id].is_idle();
            for id in Vec::from_iter(self.peers[&id].connections.iter().filter(is_retired).copied()) {
                self.close_connection(id, Reason::ClientClosed);
            }
        }
    }

    /// Returns the least busy connections of an existing peer, between one and `count`. A request waits for a
    /// handshake only if no connection is open; further ones are opened for later requests.
    pub(super) fn choose_connections(&mut self, id: PeerId, count: usize) -> Vec<ConnectionId> {
        let mut chosen: Vec<_> = self.list_open_connections(id).collect();
        if chosen.is_empty() {
            return vec![
                self.peers[&id].connections.first().copied().unwrap_or_else(|| self.open_connection(id)),
            ];
        }
        let get_load = |id: &ConnectionId| self.connections[id].get_load_bytes();
        chosen.sort_by_key(get_load);
        let busy_count = chosen.iter().filter(|id| get_load(id) >= BUSY_BYTES).count();
        let expected_count = (count + busy_count).min(self.get_connection_limit(self.view.members.len()));
        if self.now >= self.peers[&id].next_connect_at {
            (self.peers[&id].connections.len()..expected_count).for_each(|_| _ = self.open_connection(id));
        }
        chosen.truncate(count);
        chosen
    }

    /// Returns an open connection to a random healthy member other than `excluded`.
    pub(super) fn choose_healthy_connection(&mut self, excluded: Option<PeerId>) -> Option<ConnectionId> {
        let members = &self.view.members;
        let start = self.random.random_range(0..members.len().max(1));
        let sample = members.iter().cycle().skip(start).take(members.len().min(SAMPLE_SIZE));
        sample.filter(|(id, _)| Some(*id) != excluded).find_map(|&(id, _)| self.find_healthy_connection(id))
    }

    pub(super) fn find_healthy_connection(&self, id: PeerId) -> Option<ConnectionId> {
        self.peers.get(&id).filter(|peer| peer.health == Health::Healthy)?;
        self.list_open_connections(id).min_by_key(|id| self.connections[id].get_load_bytes())
    }

    pub(super) fn open_connection(&mut self, peer_id: PeerId) -> ConnectionId {
        let id = ConnectionId(self.allocate_id());
        let peer = self.peers.get_mut(&peer_id).expect("the peer exists");
        let thread_index = peer.first_thread_index + peer.connections.len();
        peer.connections.push(id);
        self.connections.insert(id, Connection::new(peer_id, self.now));
        self.actions.push_back(Action::Connect {
            connection: id,
            address: peer.member.address.clone(),
            thread_index,
        });
        self.watch_connection(id);
        id
    }

    /// Closes a connection. Its requests stay until `handle_closed`, because it may still write their blocks.
    pub(super) fn close_connection(&mut self, id: ConnectionId, reason: Reason) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if !matches!(connection.phase, Phase::Closing(_)) {
            connection.phase = Phase::Closing(reason);
            self.actions.push_back(Action::Close { connection: id });
            if let Some(peer) = self.peers.get_mut(&connection.peer) {
                peer.connections.retain(|&other| other != id);
            }
        }
    }

    pub(super) fn watch_connection(&mut self, id: ConnectionId) {
        let connection = self.connections.get_mut(&id).expect("the connection exists");
        connection.is_watch_paused = false;
        if !std::mem::replace(&mut connection.is_watched, true) {
            self.actions.push_back(Action::Watch { connection: id });
        }
    }

    /// Sends a frame that gets no reply.
    pub(super) fn send_message(&mut self, connection: ConnectionId, request: Request) {
        self.actions.push_back(Action::Send { connection, request_id: 0, request });
    }

    pub(super) fn send_request(&mut self, connection: ConnectionId, request: Request, pending: Pending) {
        let request_id = self.register_request(connection, pending);
        self.actions.push_back(Action::Send { connection, request_id, request });
    }

    /// Returns the id of a new request.
    pub(super) fn register_request(&mut self, id: ConnectionId, pending: Pending) -> u64 {
        self.watch_connection(id);
        let connection = self.connections.get_mut(&id).expect("the connection exists");
        let (download_bytes, upload_bytes) = pending.count_load_bytes();
        connection.download_bytes += download_bytes;
        connection.upload_bytes += upload_bytes;
        connection.last_request_id += 1;
        connection.requests.insert(connection.last_request_id, SentRequest { sent_at: self.now, pending });
        connection.last_request_id
    }

    pub(super) fn take_request(&mut self, id: ConnectionId, request_id: u64) -> Option<Pending> {
        let connection = self.connections.get_mut(&id)?;
        let pending = connection.requests.remove(&request_id)?.pending;
        let (download_bytes, upload_bytes) = pending.count_load_bytes();
        connection.download_bytes -= download_bytes;
        connection.upload_bytes -= upload_bytes;
        if upload_bytes > 0 {
            self.changed_peers.insert(connection.peer);
        }
        Some(pending)
    }

    pub(super) fn register_upload(&mut self, id: ConnectionId, reservation: ReservationId, upload: Upload) {
        let connection = self.connections.get_mut(&id).expect("the connection exists");
        connection.upload_bytes += upload.charge;
        if connection.uploads.insert(reservation.0, upload).is_some() {
            // The node issued one reservation id twice, so a commit could name another block's bytes.
            self.close_connection(id, Reason::BadFrame);
        }
    }

    /// Returns `None` if the connection is closing, and then `handle_closed` deals with the upload.
    pub(super) fn take_upload(&mut self, id: ConnectionId, reservation: ReservationId) -> Option<Upload> {
        let connection =
            self.connections.get_mut(&id).filter(|connection| connection.phase == Phase::Open)?;
        let upload = connection.uploads.remove(&reservation.0)?;
        connection.upload_bytes -= upload.charge;
        self.changed_peers.insert(connection.peer);
        Some(upload)
    }

    /// Tells the node to drop the rest of a get, if any is left.
    pub(super) fn cancel_get(&mut self, id: ConnectionId, request_id: u64) {
        if self.take_request(id, request_id).is_some() {
            self.send_message(id, Request::Cancel { request_id });
        }
    }

    /// Fails every block that waits for the peer. Its connections stay open.
    pub(super) fn fail_peer_blocks(&mut self, id: PeerId, reason: Reason) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (waiting_runs, connections) = (std::mem::take(&mut peer.waiting_runs), peer.connections.clone());
        for (call, run_index) in waiting_runs {
            self.change_call(call).into_iter().for_each(|call| _ = call.changed_runs.insert(run_index));
        }
        for id in connections {
            let connection = &self.connections[&id];
            let is_get = |(_, request): &(&u64, &SentRequest)| matches!(request.pending, Pending::Get(_));
            let get_ids: Vec<_> = connection.requests.iter().filter(is_get).map(|(&id, _)| id).collect();
            for (call, indexes) in connection.list_blocks() {
                self.fail_blocks(call, indexes, reason);
            }
            get_ids.into_iter().for_each(|request_id| self.cancel_get(id, request_id));
        }
    }

    /// Handles the end of a connection's handshake.
    pub fn handle_connected(&mut self, now: Timestamp, id: ConnectionId) {
        self.process_event(now, |state| {
            let connection =
                state.connections.get_mut(&id).filter(|connection| connection.phase == Phase::Connecting);
            let Some(connection) = connection else { return };
            (connection.phase, connection.opened_at) = (Phase::Open, Some(now));
            let peer = connection.peer;
            state.end_handshake(id);
            state.record_progress(id);
            state.changed_peers.insert(peer);
            state.close_retired_connections(peer);
            state.review_peer(peer);
        });
    }

    /// Handles the end of a connection, which no longer touches any caller's memory. `reason` is ignored after an
    /// `Action::Close`.
    pub fn handle_closed(&mut self, now: Timestamp, id: ConnectionId, reason: Reason) {
        self.process_event(now, |state| {
            let Some(connection) = state.connections.remove(&id) else { return };
            let reason = if let Phase::Closing(reason) = connection.phase { reason } else { reason };
            if reason != Reason::ClientClosed {
                state.replace_connection(id, &connection, reason);
            }
            state.end_handshake(id);
            // After a damaged frame or a refused handshake, the caller should see the cause.
            let is_retried = matches!(reason, Reason::ConnectionFailed | Reason::NodeStalled);
            let is_retried = is_retried && state.find_failure(connection.peer).is_none();
            for (call, indexes) in connection.list_blocks() {
                let Some(call) = state.change_call(call) else { continue };
                for index in indexes {
                    if is_retried { call.retry(index, reason) } else { call.fail(index, reason) }
                }
            }
            for request in connection.requests.into_values() {
                match request.pending {
                    Pending::Check { subject, check_id } => {
                        state.record_check_reply(connection.peer, subject, check_id, false);
                    }
                    Pending::Ring { attempt_id } => {
                        state.apply_ring_answer(attempt_id, Err((reason, None)), false)
                    }
                    _ => {}
                }
            }
        });
    }

    /// Schedules the peer's next connection, and avoids the peer if it cannot have any.
    fn replace_connection(&mut self, id: ConnectionId, connection: &Connection, reason: Reason) {
        let limit = self.get_max_retry_interval();
        let Some(peer) = self.peers.get_mut(&connection.peer) else { return };
        peer.connections.retain(|&other| other != id);
        let was_stable = connection.opened_at.is_some_and(|time| self.now >= time + limit);
        peer.connect_failure_count =
            if was_stable { 1 } else { peer.connect_failure_count.saturating_add(1) };
        let (backoff, is_last) =
            (compute_backoff(peer.connect_failure_count, limit), peer.connections.is_empty());
        let next_connect_at = self.now + self.add_jitter(backoff);
        self.peers.get_mut(&connection.peer).expect("the peer exists").next_connect_at = next_connect_at;
        self.timers.insert((next_connect_at, Timer::Peer(connection.peer)));
        self.changed_peers.insert(connection.peer);
        self.notify(Notice::ConnectionFailed(reason));
        if is_last && connection.opened_at.is_none() {
            self.avoid_peer(connection.peer, reason, None);
        }
    }
}
