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
//! no node. `symptoms` finds silence and late replies.

use std::time::Duration;

use kvfence_core::limits::MAX_PING_BYTES;
use kvfence_core::message::{Advice, Request, Symptom};
use kvfence_core::time::Timestamp;
use rand::Rng;

use super::action::{Notice, TICK};
use super::connections::compute_backoff;
use super::machine::{State, Timer};
use super::peer::{Check, Health, Peer, PeerId, Pending, Reference};
use crate::outcome::Reason;

/// A node is slow if it takes this many times as long as usual, plus the margin. Avoiding a node costs hits,
/// which a small delay does not justify.
pub(super) const SLOW_FACTOR: u32 = 4;
const SLOW_MARGIN: Duration = Duration::from_millis(10);
/// At most one member in this many is avoided as slow. Beyond that, it only removes capacity.
const MEMBERS_PER_SLOW_NODE: usize = 16;
/// At most one member in this many is avoided as silent or slow, or the minimum if that is more.
const MEMBERS_PER_SILENT_NODE: usize = 8;
const MIN_SILENT_NODE_LIMIT: usize = 4;
/// Exceeds a packet. With more, the checks of an avoided node would cost several times its traffic of small blocks.
const MIN_CHECK_BYTES: usize = 16 << 10;
/// The checks that a slow node must pass in a row.
const SLOW_NODE_CHECK_COUNT: u32 = 2;
/// A node that is avoided again within this time keeps its backoff, and must pass the larger check.
const PROBATION: Duration = Duration::from_secs(10);
/// How long a check waits for its control, and a readmission for the ring that the control announced.
const REFERENCE_TIMEOUT: Duration = Duration::from_millis(100);
/// The number of nodes that pass on a client's advice.
const RELAY_COUNT: usize = 2;
/// A larger ring has only a few relays. Each relay writes to every client, and the clients grow with the ring, so
/// with all members the advice after one short stall is enough load to stall the others.
const MAX_RING_SIZE_WITH_ALL_RELAYS: usize = 48;
const LARGE_RING_RELAY_COUNT: usize = 8;

/// How each symptom is checked.
struct CheckRules {
    /// The payload in blocks.
    block_count: usize,
    /// Clients spread their checks over this time for each member. Their number grows with the
    /// ring, and their checks together must not fill a healthy node's link, or false advice would come true.
    spread_per_member: Duration,
    /// A suspected node is avoided if no check passes for this long. Payload also waits on the client's own link, so
    /// for bandwidth this outlasts a restore.
    suspicion_timeout: Duration,
    /// The time without a further check after one has passed.
    trust_period: Duration,
}

fn get_rules(symptom: Symptom) -> CheckRules {
    let (block_count, spread_ms, suspicion_ms, trust_seconds) = match symptom {
        Symptom::Delay => (0, 1, 120, 1),
        Symptom::Bandwidth => (2, 35, 360, 10),
    };
    let (spread_per_member, trust_period) =
        (Duration::from_millis(spread_ms), Duration::from_secs(trust_seconds));
    CheckRules {
        block_count,
        spread_per_member,
        suspicion_timeout: Duration::from_millis(suspicion_ms),
        trust_period,
    }
}

pub(super) fn compute_slow_limit(usual: Duration) -> Duration {
    usual * SLOW_FACTOR + SLOW_MARGIN
}

impl State {
    /// Schedules a check of the node that another client has found stalled or slow.
    pub(super) fn consider_advice(&mut self, Advice { epoch, symptom }: Advice) {
        let Some(id) = self.find_peer(epoch) else { return };
        // A client that has made no call has no size for a check of bandwidth.
        if symptom == Symptom::Bandwidth && (self.baseline.block_bytes == 0 || !self.can_avoid_as_slow(id)) {
            return;
        }
        if let Some(Health::Avoided { symptom: checked, .. }) =
            self.peers.get_mut(&id).map(|peer| &mut peer.health)
            && symptom == Symptom::Bandwidth
        {
            *checked = symptom;
        }
        let delay = self.get_check_spread(symptom).mul_f64(self.random.random());
        self.suspect_peer(id, symptom, self.now + delay, true);
    }

    fn get_check_spread(&self, symptom: Symptom) -> Duration {
        get_rules(symptom).spread_per_member * self.peers.len() as u32
    }

    /// Makes a check begin at `since`, unless the node is being checked or has just passed.
    pub(super) fn suspect_peer(&mut self, id: PeerId, symptom: Symptom, since: Timestamp, is_advised: bool) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_unchecked = match peer.health {
            Health::Healthy => true,
            // A check of bandwidth also shows a delay, but not the reverse.
            Health::Suspected { symptom: checked, .. } if checked != symptom => symptom == Symptom::Bandwidth,
            Health::Suspected { since: scheduled_at, .. } => peer.check.is_none() && since < scheduled_at,
            Health::Avoided { .. } => false,
        };
        if is_unchecked
            && self.now >= peer.trusted_until[symptom as usize]
            && self.suspicion_budgets[usize::from(is_advised)].try_spend(self.now)
        {
            (peer.health, peer.next_check_at) = (Health::Suspected { symptom, since, is_advised }, since);
            peer.check = None;
            self.notify(Notice::NodeSuspected(symptom));
            self.review_peer(id);
        }
    }

    pub(super) fn can_avoid_as_slow(&self, id: PeerId) -> bool {
        let other_count = self.slow_peers.len() - usize::from(self.slow_peers.contains(&id));
        other_count < self.peers.len() / MEMBERS_PER_SLOW_NODE
    }

    /// Avoids a silent node, unless so many are that the cause is probably common to them, such as a lack of CPU
    /// time. Their checks would then add to it, so only the waiting blocks fail.
    pub(super) fn give_up_on_silent_peer(&mut self, id: PeerId) {
        let is_silent =
            |peer: &&Peer| matches!(peer.health, Health::Avoided { reason: Reason::NodeSuspected, .. });
        let limit = (self.peers.len() / MEMBERS_PER_SILENT_NODE).max(MIN_SILENT_NODE_LIMIT);
        if self.peers.values().filter(is_silent).count() < limit {
            self.avoid_peer(id, Reason::NodeStalled, Some(Symptom::Delay));
        } else {
            self.fail_peer_blocks(id, Reason::NodeStalled);
        }
    }

    /// Fails the node's blocks with `reason`, and those of later calls until it passes its checks. With a
    /// `symptom`, other clients are advised to check it too.
    pub(super) fn avoid_peer(&mut self, id: PeerId, reason: Reason, symptom: Option<Symptom>) {
        let slow_delay = self.get_check_spread(Symptom::Bandwidth).mul_f64(self.random.random());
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
        // A node with too little bandwidth also falls silent, and would pass the small check of a silent node.
        let is_slow = reason == Reason::NodeSuspected
            || reason == Reason::NodeStalled
                && matches!(peer.health, Health::Suspected { symptom: Symptom::Bandwidth, .. });
        if !is_on_probation {
            peer.failed_check_count = 0;
        }
        peer.health = Health::Avoided {
            reason: later_reason,
            symptom: if is_slow || is_on_probation {
                Symptom::Bandwidth
            } else {
                symptom.unwrap_or(Symptom::Delay)
            },
            is_slow,
            required_count: if is_slow { SLOW_NODE_CHECK_COUNT } else { 1 },
        };
        peer.next_check_at = if is_slow { self.now + slow_delay } else { self.now };
        if is_slow {
            peer.check = None;
            self.slow_peers.insert(id);
        }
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
        let mut members = Vec::from_iter(&self.view.members);
        if members.len() > MAX_RING_SIZE_WITH_ALL_RELAYS {
            // Incarnations are random, so the relays are spread over the machines and outlast most ring changes.
            members.sort_unstable_by_key(|(_, member)| member.epoch.incarnation);
            members.truncate(LARGE_RING_RELAY_COUNT);
        }
        let start = (advice.epoch.incarnation % members.len() as u64) as usize;
        let candidates = members.iter().cycle().skip(start).take(members.len());
        let relays = candidates.filter_map(|&&(id, _)| self.find_healthy_connection(id)).take(RELAY_COUNT);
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
        // A delay shows without payload. Only a readmission needs evidence that full packets pass.
        let payload_bytes = match self.peers[&subject].health {
            Health::Suspected { symptom: Symptom::Delay, .. } => 0,
            _ => (get_rules(symptom).block_count * self.baseline.block_bytes)
                .clamp(MIN_CHECK_BYTES, MAX_PING_BYTES),
        };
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
            (Health::Suspected { symptom, since, .. }, Some(limit)) => {
                Some((check.started_at + limit).max(since + get_rules(symptom).suspicion_timeout))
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
        let peer = &self.peers[&id];
        let backoff = match peer.health {
            Health::Avoided { symptom: Symptom::Bandwidth, .. } if is_comparison => {
                2 * self.get_check_spread(Symptom::Bandwidth)
            }
            _ => compute_backoff(peer.failed_check_count + 1, self.get_max_retry_interval()),
        };
        let backoff = self.add_jitter(backoff);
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
                self.slow_peers.remove(&id);
                self.notify(Notice::NodeReadmitted(member));
                return self.now;
            }
            Health::Avoided { required_count, .. } if has_passed => *required_count -= 1,
            Health::Avoided { is_slow, required_count, symptom, .. } => {
                // The first failure of a stalled node is only the ping that waited for it.
                *is_slow = is_comparison && (*is_slow || peer.failed_check_count > 0);
                if *is_slow {
                    *symptom = Symptom::Bandwidth;
                    self.slow_peers.insert(id);
                } else {
                    self.slow_peers.remove(&id);
                }
                *required_count = if *is_slow { SLOW_NODE_CHECK_COUNT } else { 1 };
                peer.failed_check_count = peer.failed_check_count.saturating_add(1);
                peer.next_check_at = self.now + backoff;
            }
            // All clients get the advice, so checks in quick succession would multiply the load that delayed this one.
            Health::Suspected { symptom: Symptom::Bandwidth, since, is_advised: true } => {
                peer.next_check_at = *since + get_rules(Symptom::Bandwidth).suspicion_timeout
            }
            Health::Healthy | Health::Suspected { .. } => {}
        }
        peer.next_check_at
    }
}
