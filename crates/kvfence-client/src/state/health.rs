//! One state machine for each node: healthy, suspected or avoided, on this client's own evidence.
//!
//! ```text
//!           late reply, slow get, or advice                checks fail for a while
//! healthy ─────────────────────────────────▶ suspected ─────────────────────────────▶ avoided
//!    ▲  └──────────────────────── silence, or no connection ─────────────────────────────▲ │
//!    └───────────────────────── checks pass, after a backoff ──────────────────────────────┘
//! ```
//!
//! A check is a timed ping with payload. The same ping to a healthy node is its control, so a slow client blames
//! no node. Silence is counted in ticks of the connection's thread, which stop while the client is paused.

use std::time::Duration;

use kvfence_core::limits::MAX_PING_BYTES;
use kvfence_core::message::{Advice, Request, Symptom};
use kvfence_core::time::Timestamp;
use rand::Rng;

use super::action::{ConnectionId, Notice, TICK};
use super::connections::compute_backoff;
use super::machine::{State, Timer};
use super::peer::{Check, Connection, Health, PeerId, Pending, Phase, Reference};
use crate::outcome::{Operation, Reason};

/// A node is slow if it takes this many times as long as usual, plus the margin. Avoiding a node costs hits,
/// which a small delay does not justify.
const SLOW_FACTOR: u32 = 4;
const SLOW_MARGIN: Duration = Duration::from_millis(10);
/// A suspected node is avoided if no check passes for this long.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(120);
/// At most one member in this many is avoided as slow. Beyond that, it only removes capacity.
const MEMBERS_PER_SLOW_NODE: usize = 16;
/// The checks that a slow node must pass in a row, and the longest pause between failed ones.
const SLOW_NODE_CHECK_COUNT: u32 = 2;
const MAX_SLOW_NODE_BACKOFF: Duration = Duration::from_secs(4);
/// A node that is avoided again within this time keeps its backoff, and must pass the larger check.
const PROBATION: Duration = Duration::from_secs(10);
/// How long a check waits for its control, and a readmission for the ring that the control announced.
const REFERENCE_TIMEOUT: Duration = Duration::from_millis(100);
/// Where nodes answer quickly, the stall timeout shrinks to this share of its setting.
const MIN_STALL_SHARE: f64 = 0.35;
/// The weight of a past silence halves in this time.
const SILENCE_HALF_LIFE: Duration = Duration::from_secs(5);
/// A silent connection is closed after this many stall timeouts.
const CONNECTION_TIMEOUT_FACTOR: u32 = 10;
/// The number of nodes that pass on a client's advice.
const RELAY_COUNT: usize = 2;

/// How each symptom is checked.
struct CheckRules {
    /// The payload in blocks, and its minimum, which exceeds a packet.
    block_count: usize,
    min_bytes: usize,
    /// Clients that get advice spread their checks over this time.
    advice_spread: Duration,
    /// The time without a further check after one has passed.
    trust_period: Duration,
}

fn get_rules(symptom: Symptom) -> CheckRules {
    let (block_count, min_bytes, spread_ms, trust_seconds) = match symptom {
        Symptom::Delay => (0, 16 << 10, 40, 1),
        Symptom::Bandwidth => (2, 64 << 10, 1000, 10),
    };
    let (advice_spread, trust_period) =
        (Duration::from_millis(spread_ms), Duration::from_secs(trust_seconds));
    CheckRules { block_count, min_bytes, advice_spread, trust_period }
}

fn compute_slow_limit(usual: Duration) -> Duration {
    usual * SLOW_FACTOR + SLOW_MARGIN
}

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
            state.watch_connection(id);
            state.review_silence(id);
            state.review_delays(id);
            state.abandon_late_gets(id);
        });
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

    fn get_stall_timeout(&self, id: PeerId) -> Duration {
        self.settings.stall_timeout.max(self.peers[&id].min_round_trip.unwrap_or_default() * SLOW_FACTOR)
    }

    pub(super) fn get_connection_timeout(&self) -> Duration {
        self.settings.stall_timeout.saturating_mul(CONNECTION_TIMEOUT_FACTOR)
    }

    /// Returns the silence after which reads give up on the connection's node.
    fn compute_silence_limit(&self, connection: &Connection) -> Duration {
        let limit = self.get_stall_timeout(connection.peer);
        // A reply may be queued behind other nodes' payload on this client's own link.
        let is_receiving = self.now < self.baseline.last_block.0 + 2 * TICK;
        match self.peers[&connection.peer].min_round_trip {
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
        let is_admitted = |pending: &Pending| matches!(pending, Pending::Get(get) if get.admission.is_some());
        let mut requests = connection.requests.values().map(|request| &request.pending);
        // A get may wait long in a busy node's queue, but a ping does not. One answer speaks for all connections
        // to the node, so a connection needs its own ping only before its timeout.
        let is_node_ping_due =
            connection.node_silent_ticks > 1 && self.now >= self.peers[&peer].next_keepalive_at;
        let needs_keepalive = (is_node_ping_due
            || TICK * connection.silent_ticks >= self.get_connection_timeout() / 2)
            && requests.clone().any(is_admitted)
            && !requests.any(|pending| matches!(pending, Pending::Keepalive));
        if is_stalled && self.find_failure(peer).is_none_or(|reason| reason == Reason::QueueFull) {
            self.avoid_peer(peer, Reason::NodeStalled, Some(Symptom::Delay));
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

    /// Schedules a check of the node that another client has found stalled or slow.
    pub(super) fn consider_advice(&mut self, Advice { epoch, symptom }: Advice) {
        let Some(peer) = self.find_peer(epoch) else { return };
        if symptom == Symptom::Delay || self.can_avoid_as_slow(peer) {
            let delay = get_rules(symptom).advice_spread.mul_f64(self.random.random());
            self.suspect_peer(peer, symptom, self.now + delay, true);
        }
    }

    /// Makes a check begin at `since`, unless the node is being checked or has just passed.
    fn suspect_peer(&mut self, id: PeerId, symptom: Symptom, since: Timestamp, is_advised: bool) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_unchecked = match peer.health {
            Health::Healthy => true,
            Health::Suspected { since: scheduled_at, .. } => peer.check.is_none() && since < scheduled_at,
            Health::Avoided { .. } => false,
        };
        if is_unchecked
            && self.now >= peer.trusted_until[symptom as usize]
            && self.suspicion_budgets[usize::from(is_advised)].try_spend(self.now)
        {
            (peer.health, peer.next_check_at) = (Health::Suspected { symptom, since, is_advised }, since);
            self.notify(Notice::NodeSuspected(symptom));
            self.review_peer(id);
        }
    }

    fn can_avoid_as_slow(&self, id: PeerId) -> bool {
        let is_slow = |health| matches!(health, Health::Avoided { is_slow: true, .. });
        let limit = self.peers.len() / MEMBERS_PER_SLOW_NODE;
        limit > 0
            && self.peers.iter().filter(|(other, peer)| **other != id && is_slow(peer.health)).count() < limit
    }

    /// Fails the node's blocks with `reason`, and those of later calls until it passes its checks. With a
    /// `symptom`, other clients are advised to check it too.
    pub(super) fn avoid_peer(&mut self, id: PeerId, reason: Reason, symptom: Option<Symptom>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let later_reason = if reason == Reason::NodeStalled { Reason::NodeSuspected } else { reason };
        if let Health::Avoided { reason, .. } = &mut peer.health {
            *reason = later_reason;
            return;
        }
        let is_advised = matches!(peer.health, Health::Suspected { is_advised: true, .. });
        if let Health::Suspected { is_advised, .. } = peer.health {
            self.suspicion_budgets[usize::from(is_advised)].refund(self.now);
        }
        let is_on_probation = peer.readmitted_at.is_some_and(|time| self.now < time + PROBATION);
        let is_slow = reason == Reason::NodeSuspected;
        if !is_on_probation {
            peer.failed_check_count = 0;
        }
        peer.health = Health::Avoided {
            reason: later_reason,
            symptom: if is_on_probation { Symptom::Bandwidth } else { symptom.unwrap_or(Symptom::Delay) },
            is_slow,
            required_count: if is_slow { SLOW_NODE_CHECK_COUNT } else { 1 },
        };
        peer.next_check_at = self.now;
        let member = peer.member.clone();
        self.fail_peer_blocks(id, reason);
        if let Some(symptom) = symptom.filter(|_| !is_advised) {
            self.send_advice(Advice { epoch: member.epoch, symptom });
        }
        self.notify(Notice::NodeAvoided { member, reason });
        self.timers.insert((self.now, Timer::Peer(id)));
    }

    /// All clients choose the same relays for one epoch, so that those can drop the duplicates.
    fn send_advice(&mut self, advice: Advice) {
        let members = &self.view.members;
        let start = (advice.epoch.incarnation % members.len() as u64) as usize;
        let candidates = members.iter().cycle().skip(start).take(members.len());
        let relays = candidates.filter_map(|&(id, _)| self.find_healthy_connection(id)).take(RELAY_COUNT);
        for connection in Vec::from_iter(relays) {
            self.send_message(connection, Request::Advise(advice));
        }
    }

    /// Reconnects, starts a check or evaluates one, whichever is due.
    pub(super) fn review_peer(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get(&id) else { return };
        if self.now >= peer.next_connect_at
            && peer.connections.iter().all(|id| self.connections[id].is_retiring)
        {
            self.open_connection(id);
        }
        let peer = &self.peers[&id];
        let (Health::Suspected { symptom, .. } | Health::Avoided { symptom, .. }) = peer.health else {
            return;
        };
        let next_review_at = match peer.check {
            Some(check) => self.evaluate_check(id, check),
            None if self.now < peer.next_check_at => Some(peer.next_check_at),
            None => {
                self.start_check(id, symptom);
                None
            }
        };
        self.timers.extend(next_review_at.map(|time| (time, Timer::Peer(id))));
    }

    fn start_check(&mut self, subject: PeerId, symptom: Symptom) {
        let connection =
            self.list_open_connections(subject).min_by_key(|id| self.connections[id].get_load_bytes());
        let Some(connection) = connection else { return };
        let mut rules = get_rules(symptom);
        // A delay shows without payload. Only a readmission needs evidence that full packets pass.
        if symptom == Symptom::Delay && matches!(self.peers[&subject].health, Health::Suspected { .. }) {
            rules.min_bytes = 0;
        }
        let payload_bytes =
            (rules.block_count * self.baseline.last_block.1).clamp(rules.min_bytes, MAX_PING_BYTES);
        let (check_id, control) = (self.allocate_id(), self.choose_healthy_connection(Some(subject)));
        for connection in [Some(connection), control].into_iter().flatten() {
            let request = Request::Ping { payload_bytes: payload_bytes as u32 };
            self.send_request(connection, request, Pending::Check { subject, check_id });
        }
        let reference = if control.is_some() { Reference::Pending } else { Reference::Unavailable };
        let check = Check { id: check_id, started_at: self.now, elapsed: None, reference };
        self.peers.get_mut(&subject).expect("the peer exists").check = Some(check);
    }

    /// Records that `sender` has answered its ping of a check, or never will.
    pub(super) fn record_check_reply(
        &mut self,
        sender: PeerId,
        subject: PeerId,
        check_id: u64,
        is_pong: bool,
    ) {
        let Some(peer) = self.peers.get_mut(&subject) else { return };
        let Some(check) = peer.check.as_mut().filter(|check| check.id == check_id) else { return };
        let elapsed = self.now.duration_since(check.started_at);
        match (sender == subject, is_pong) {
            (true, true) => check.elapsed = Some(elapsed),
            (true, false) => (peer.check, peer.next_check_at) = (None, self.now + REFERENCE_TIMEOUT),
            (false, true) => check.reference = Reference::Answered(elapsed),
            (false, false) => check.reference = Reference::Unavailable,
        }
        self.review_peer(subject);
    }

    /// Acts on the check if it has a result. Returns when to look again.
    fn evaluate_check(&mut self, id: PeerId, check: Check) -> Option<Timestamp> {
        let health = self.peers[&id].health;
        let slow_limit = match check.reference {
            Reference::Answered(elapsed) if self.can_avoid_as_slow(id) => Some(compute_slow_limit(elapsed)),
            _ => None,
        };
        let verdict_at = match (health, slow_limit) {
            (Health::Suspected { since, .. }, Some(limit)) => {
                Some((check.started_at + limit).max(since + SUSPICION_TIMEOUT))
            }
            _ => None,
        };
        let has_passed =
            check.elapsed.is_some_and(|time| time <= slow_limit.unwrap_or(self.get_stall_timeout(id)));
        if let Health::Suspected { symptom, .. } = health
            && verdict_at.is_some_and(|time| self.now >= time && !has_passed)
        {
            self.avoid_peer(id, Reason::NodeSuspected, Some(symptom));
            return None;
        }
        let Some(elapsed) = check.elapsed else { return verdict_at };
        // A node whose clock stood still believes in its lease; the control's ring version knows better.
        let is_ring_in_doubt = check.reference == Reference::Pending || self.is_refreshing();
        if has_passed && is_ring_in_doubt && self.now < check.started_at + elapsed + REFERENCE_TIMEOUT {
            return Some(self.now + TICK);
        }
        Some(self.conclude_check(id, has_passed, slow_limit.is_some()))
    }

    /// Returns the time of the next check, should the node need one.
    fn conclude_check(&mut self, id: PeerId, has_passed: bool, is_comparison: bool) -> Timestamp {
        let max_backoff = if is_comparison { MAX_SLOW_NODE_BACKOFF } else { self.get_max_retry_interval() };
        let backoff = self.add_jitter(compute_backoff(self.peers[&id].failed_check_count + 1, max_backoff));
        let peer = self.peers.get_mut(&id).expect("the peer exists");
        (peer.check, peer.next_check_at) = (None, self.now);
        match &mut peer.health {
            Health::Suspected { symptom, .. } if has_passed || !is_comparison => {
                peer.trusted_until[*symptom as usize] = self.now + get_rules(*symptom).trust_period;
                peer.health = Health::Healthy;
            }
            Health::Avoided { required_count: 1, .. } if has_passed => {
                (peer.health, peer.readmitted_at) = (Health::Healthy, Some(self.now));
                let member = peer.member.clone();
                self.notify(Notice::NodeReadmitted(member));
                return self.now;
            }
            Health::Avoided { required_count, .. } if has_passed => *required_count -= 1,
            Health::Avoided { is_slow, required_count, .. } => {
                // The first failure of a stalled node is only the ping that waited for it.
                *is_slow = is_comparison && (*is_slow || peer.failed_check_count > 0);
                *required_count = if *is_slow { SLOW_NODE_CHECK_COUNT } else { 1 };
                peer.failed_check_count = peer.failed_check_count.saturating_add(1 + u32::from(*is_slow));
                peer.next_check_at = self.now + backoff;
            }
            Health::Healthy | Health::Suspected { .. } => {}
        }
        peer.next_check_at
    }
}
