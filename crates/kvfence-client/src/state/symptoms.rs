//! Finds nodes that are silent or late, which `health` then checks or avoids.
//!
//! Silence is counted in ticks of the connection's thread, which stop while the client is paused.

use std::time::Duration;

use kvfence_core::message::{Request, Symptom};
use kvfence_core::time::Timestamp;

use super::action::{ConnectionId, TICK};
use super::health::{SLOW_FACTOR, compute_slow_limit};
use super::machine::{State, Timer};
use super::peer::{Connection, Health, PeerId, Pending, Phase};
use crate::outcome::{Operation, Reason};

/// Where nodes answer quickly, the stall timeout shrinks to this share of its setting.
const MIN_STALL_SHARE: f64 = 0.35;
/// The weight of a past silence halves in this time.
const SILENCE_HALF_LIFE: Duration = Duration::from_secs(5);
/// A silent connection is closed after this many stall timeouts.
const CONNECTION_TIMEOUT_FACTOR: u32 = 10;
/// The ticks that a connection to an avoided node skips after each one.
const SKIPPED_TICK_COUNT: u32 = 24;

impl State {
    /// Handles the end of an `Action::Watch`. `has_progress` says whether payload moved in that time.
    pub fn handle_tick(&mut self, now: Timestamp, id: ConnectionId, has_progress: bool) {
        self.process_event(now, |state| {
            let Some(connection) = state.connections.get_mut(&id) else { return };
            connection.is_watched = false;
            let (is_idle, peer_id) = (connection.is_idle(), connection.peer);
            let Some(peer) = state.peers.get(&connection.peer) else { return };
            if matches!(connection.phase, Phase::Closing(_)) || is_idle && connection.phase == Phase::Open {
                (connection.silent_ticks, connection.node_silent_ticks) = (0, 0);
                return state.close_retired_connections(peer_id);
            }
            let has_node_progress = connection.seen_progress_count != peer.progress_count;
            connection.seen_progress_count = peer.progress_count;
            connection.node_silent_ticks =
                if has_node_progress { 0 } else { connection.node_silent_ticks + 1 };
            connection.silent_ticks += 1;
            if has_progress {
                state.record_progress(id);
            }
            state.continue_watch(id);
            state.review_silence(id);
            state.review_delays(id);
            state.abandon_late_gets(id);
        });
    }

    /// No call waits for an avoided node, so its connections need only their timeout. Ticks on all connections of
    /// many avoided nodes would be enough load to keep those nodes silent.
    fn continue_watch(&mut self, id: ConnectionId) {
        let peer = &self.peers[&self.connections[&id].peer];
        if matches!(peer.health, Health::Avoided { .. }) {
            self.timers.insert((self.now + TICK * SKIPPED_TICK_COUNT, Timer::Watch(id)));
            self.connections.get_mut(&id).expect("the connection exists").is_watch_paused = true;
        } else {
            self.watch_connection(id);
        }
    }

    pub(super) fn resume_watch(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.is_watch_paused)
        else {
            return;
        };
        connection.silent_ticks += SKIPPED_TICK_COUNT;
        self.watch_connection(id);
    }

    pub(super) fn record_progress(&mut self, id: ConnectionId) {
        let longest_silence = self.get_longest_silence();
        let connection = self.connections.get_mut(&id).expect("the connection exists");
        let silence = (TICK * connection.node_silent_ticks).min(self.settings.stall_timeout / SLOW_FACTOR);
        if silence > longest_silence {
            self.baseline.longest_silence = (silence, self.now);
        }
        (connection.silent_ticks, connection.node_silent_ticks) = (0, 0);
        self.peers.get_mut(&connection.peer).into_iter().for_each(|peer| peer.progress_count += 1);
    }

    /// Records the reply to a request that a node answers at once.
    pub(super) fn record_round_trip(&mut self, id: ConnectionId, sent_at: Timestamp) {
        let connection = &self.connections[&id];
        let round_trip = self.now.duration_since(sent_at.max(connection.opened_at.unwrap_or(sent_at)));
        self.baseline.reply_seconds.record(round_trip.as_secs_f64());
        let peer = self.peers.get_mut(&connection.peer).expect("an open connection has a peer");
        peer.min_round_trip = Some(peer.min_round_trip.map_or(round_trip, |known| known.min(round_trip)));
    }

    fn get_longest_silence(&self) -> Duration {
        let (silence, ended_at) = self.baseline.longest_silence;
        silence.div_f64(1.0 + self.now.duration_since(ended_at).div_duration_f64(SILENCE_HALF_LIFE))
    }

    pub(super) fn get_stall_timeout(&self, id: PeerId) -> Duration {
        self.settings.stall_timeout.max(self.peers[&id].min_round_trip.unwrap_or_default() * SLOW_FACTOR)
    }

    pub(super) fn get_connection_timeout(&self) -> Duration {
        self.settings.stall_timeout.saturating_mul(CONNECTION_TIMEOUT_FACTOR)
    }

    /// Returns the silence after which reads give up on the connection's node.
    fn compute_silence_limit(&self, connection: &Connection) -> Duration {
        let limit = self.get_stall_timeout(connection.peer);
        // A reply may be queued behind other nodes' payload on this client's own link.
        let is_receiving = self.now < self.baseline.last_block_at + 2 * TICK;
        // Until the node has answered a request, the handshake bounds its round trip.
        let handshake_time = connection.opened_at.map(|time| time.duration_since(connection.created_at));
        match self.peers[&connection.peer].min_round_trip.or(handshake_time) {
            Some(round_trip) if !is_receiving && connection.phase == Phase::Open => {
                let usual = self.get_longest_silence().max(round_trip);
                (usual * SLOW_FACTOR).clamp(limit.mul_f64(MIN_STALL_SHARE), limit)
            }
            _ => limit,
        }
    }

    /// Whether a restore, a lookup or a check of the node waits for the connection.
    fn has_waiting_read(&self, connection: &Connection) -> bool {
        connection.requests.values().any(|request| match request.pending {
            Pending::Probe { .. } | Pending::Get(_) | Pending::Keepalive => true,
            Pending::Check { subject, .. } => subject == connection.peer,
            Pending::Renewal { call, .. } => {
                self.calls.get(&call).is_some_and(|call| call.request.operation != Operation::Store)
            }
            _ => false,
        })
    }

    fn review_silence(&mut self, id: ConnectionId) {
        let connection = &self.connections[&id];
        let (peer, node_silence) = (connection.peer, TICK * connection.node_silent_ticks);
        let is_dead = TICK * connection.silent_ticks >= self.get_connection_timeout();
        let is_stalled = node_silence >= self.compute_silence_limit(connection)
            && (is_dead || self.has_waiting_read(connection));
        let is_queued = |pending: &Pending| match pending {
            Pending::Get(get) => get.admission.is_some(),
            Pending::Check { subject, .. } => *subject == peer,
            _ => false,
        };
        let mut requests = connection.requests.values().map(|request| &request.pending);
        // Payload may wait long in a busy node's queue, but an empty ping does not. One answer speaks for all
        // connections to the node, so a connection needs its own ping only before its timeout.
        let is_usable = self.find_failure(peer).is_none_or(|reason| reason == Reason::QueueFull);
        let is_node_ping_due =
            is_usable && connection.node_silent_ticks > 1 && self.now >= self.peers[&peer].next_keepalive_at;
        let needs_keepalive = (is_node_ping_due
            || TICK * connection.silent_ticks >= self.get_connection_timeout() / 2)
            && requests.clone().any(is_queued)
            && !requests.any(|pending| matches!(pending, Pending::Keepalive));
        if is_stalled && is_usable {
            self.give_up_on_silent_peer(peer);
        } else if needs_keepalive {
            self.peers.get_mut(&peer).expect("the peer exists").next_keepalive_at = self.now + 2 * TICK;
            self.send_request(id, Request::Ping { payload_bytes: 0 }, Pending::Keepalive);
        }
        if is_dead {
            self.close_connection(id, Reason::NodeStalled);
        }
    }

    /// Suspects the node if a reply is much later than usual, beyond the wait that it announced.
    fn review_delays(&mut self, id: ConnectionId) {
        let connection = &self.connections[&id];
        let peer = connection.peer;
        let Some(opened_at) = connection.opened_at else { return };
        let symptom = connection.requests.values().find_map(|request| {
            let age = self.now.duration_since(request.sent_at.max(opened_at));
            let reply_seconds = self.baseline.reply_seconds.0?;
            let (symptom, age, usual_seconds) = match &request.pending {
                Pending::Get(get) if get.admission.is_some() => {
                    let (wait, byte_count) = get.admission?;
                    let seconds = self.baseline.seconds_per_byte.0? * byte_count as f64;
                    (Symptom::Bandwidth, age.saturating_sub(wait), seconds.max(reply_seconds))
                }
                Pending::Probe { .. } | Pending::Get(_) => (Symptom::Delay, age, reply_seconds),
                _ => return None,
            };
            (age > compute_slow_limit(Duration::from_secs_f64(usual_seconds))).then_some(symptom)
        });
        if let Some(symptom) = symptom.filter(|_| self.can_avoid_as_slow(peer)) {
            self.suspect_peer(peer, symptom, self.now, false);
        }
    }
}
