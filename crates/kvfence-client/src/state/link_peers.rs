//! Keeps the clients that share one direction of a host's link at equal progress. `journal/shared-link.md` has the
//! reasons.
//!
//! TCP gives them very different shares, but an engine can use only the shortest prefix of its shards. So each client
//! with a long transfer publishes its *position*, a count of delivered bytes. Its *lead* over the last *peer* counts as
//! payload in flight. The last client has no lead, so some client can always continue.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::time::Timestamp;

/// The least interval between two exchanges of [`Progress`].
pub(super) const EXCHANGE_INTERVAL: Duration = Duration::from_millis(2);
/// A client drops its lead while less than this share of the link is in use, because the last peer then waits for
/// something else. A measured rate can be twice too high.
const MIN_LINK_USE: f64 = 0.5;
/// A call ignores the lead if it needs less than this part of an equal share, because its deadline will not cut it.
const MIN_NEEDED_SHARE: f64 = 0.5;
/// While the link can carry all calls in time, a client does not wait for a peer that needs less than this part of its
/// own rate. The shards of one engine need about equal rates.
const MIN_PEER_RATE_SHARE: f64 = 0.5;

/// What a client tells its peers about one direction. A wrong value costs only time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The delivered bytes, counted from the last peer's position at the time when the client joined.
    pub position: u64,
    /// The delivered bytes since the client's start.
    pub delivered_bytes: u64,
    /// The payload before the client's frontiers.
    pub in_flight_bytes: u64,
    /// The bytes per second at which its calls would end at the first one's deadline.
    pub needed_rate: u64,
}

/// The progress of downloads and of uploads, each only during a long transfer.
pub type ProgressReport = [Option<Progress>; 2];

/// The time since the client has joined its peers.
struct Session {
    started_at: Timestamp,
    updated_at: Timestamp,
    position: u64,
    last_position: Option<u64>,
    /// By peer id, its last [`Progress::delivered_bytes`].
    peer_delivered_bytes: BTreeMap<u64, u64>,
    /// What all clients have delivered since `started_at`, less what they had in flight when they were first seen.
    carried_bytes: f64,
    /// The highest mean rate of `carried_bytes`, which is a lower bound of the link's.
    bytes_per_second: f64,
    /// The link's rate over the number of its clients.
    equal_rate: f64,
    /// The client's highest rate since `started_at`, perhaps from before its peers began.
    max_own_rate: f64,
    /// The bytes by which the deliveries are behind [`MIN_LINK_USE`].
    unused_bytes: f64,
    /// Whether the client has a peer, and the deliveries keep up with [`MIN_LINK_USE`].
    is_link_contended: bool,
}

#[derive(Default)]
pub(super) struct LinkPeers {
    delivered_bytes: u64,
    session: Option<Session>,
}

impl LinkPeers {
    pub(super) fn record_block(&mut self, byte_count: usize) {
        self.delivered_bytes += byte_count as u64;
        if let Some(session) = &mut self.session {
            session.position = session.position.saturating_add(byte_count as u64);
            session.carried_bytes += byte_count as f64;
            session.unused_bytes -= byte_count as f64;
        }
    }

    pub(super) fn count_lead_bytes(&self) -> f64 {
        let Some(Session { position, last_position: Some(last_position), .. }) = self.session else {
            return 0.0;
        };
        position.saturating_sub(last_position) as f64
    }

    /// Returns the number of the peers, plus one.
    pub(super) fn count_clients(&self) -> f64 {
        1.0 + self.session.as_ref().map_or(0, |session| session.peer_delivered_bytes.len()) as f64
    }

    pub(super) fn is_link_contended(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_link_contended)
    }

    /// Returns an equal share of the link's rate, which is at least `own_rate`.
    fn compute_equal_rate(&self, own_rate: f64) -> f64 {
        self.session.as_ref().map_or(own_rate, |session| session.bytes_per_second.max(own_rate))
            / self.count_clients()
    }

    /// Whether a client that has measured `own_rate` can expect `needed_rate` beside its peers.
    pub(super) fn is_within_equal_share(&self, needed_rate: f64, own_rate: f64) -> bool {
        let max_own_rate = self.session.as_ref().map_or(0.0, |session| session.max_own_rate);
        needed_rate <= self.compute_equal_rate(own_rate.max(max_own_rate))
    }

    /// Returns `own_rate`, which may have been measured without peers, or an equal share if that is less.
    pub(super) fn limit_rate(&self, own_rate: f64) -> f64 {
        own_rate.min(self.compute_equal_rate(own_rate))
    }

    /// Returns what the lead takes from the window of a call that needs `needed_rate` to end by its deadline.
    pub(super) fn compute_charge(&self, needed_rate: f64) -> f64 {
        let may_be_cut =
            self.session.as_ref().is_some_and(|session| needed_rate > MIN_NEEDED_SHARE * session.equal_rate);
        if may_be_cut { self.count_lead_bytes() } else { 0.0 }
    }

    /// Returns `None` unless the client has joined.
    pub(super) fn create_progress(&self, in_flight_bytes: usize, needed_rate: f64) -> Option<Progress> {
        let (position, in_flight_bytes) = (self.session.as_ref()?.position, in_flight_bytes as u64);
        Some(Progress {
            position,
            delivered_bytes: self.delivered_bytes,
            in_flight_bytes,
            needed_rate: needed_rate as u64,
        })
    }

    /// Moves the position to the last peer's, as if the client had just joined.
    pub(super) fn reset_position(&mut self) {
        if let Some(Session { position, last_position: Some(last_position), .. }) = &mut self.session {
            *position = *last_position;
        }
    }

    pub(super) fn end_session(&mut self) {
        self.session = None;
    }

    /// Joins `peers`, or records their progress. `own_rate` is the client's measured rate.
    pub(super) fn record_peers(
        &mut self,
        peers: &BTreeMap<u64, Progress>,
        (in_flight_bytes, own_rate, needed_rate): (usize, f64, f64),
        now: Timestamp,
    ) {
        let last_peer = peers.values().min_by_key(|peer| peer.position);
        let last_position = last_peer.map(|peer| peer.position);
        let session = self.session.get_or_insert_with(|| Session {
            started_at: now,
            updated_at: now,
            position: last_position.unwrap_or(0),
            last_position,
            peer_delivered_bytes: BTreeMap::new(),
            carried_bytes: -(in_flight_bytes as f64),
            bytes_per_second: 0.0,
            equal_rate: 0.0,
            max_own_rate: 0.0,
            unused_bytes: 0.0,
            is_link_contended: false,
        });
        session.last_position = last_position;
        session.max_own_rate = session.max_own_rate.max(own_rate);
        session.peer_delivered_bytes.retain(|id, _| peers.contains_key(id));
        for (&id, peer) in peers {
            match session.peer_delivered_bytes.insert(id, peer.delivered_bytes) {
                Some(previous_bytes) => {
                    let byte_count = peer.delivered_bytes.saturating_sub(previous_bytes) as f64;
                    session.carried_bytes += byte_count;
                    session.unused_bytes -= byte_count;
                }
                None => session.carried_bytes -= peer.in_flight_bytes as f64,
            }
        }
        let elapsed = now.duration_since(session.started_at).max(EXCHANGE_INTERVAL);
        session.bytes_per_second =
            session.bytes_per_second.max(session.carried_bytes / elapsed.as_secs_f64());
        let interval = now.duration_since(std::mem::replace(&mut session.updated_at, now));
        let link_rate = session.bytes_per_second.max(own_rate);
        session.equal_rate = link_rate / (peers.len() + 1) as f64;
        let interval_bytes = MIN_LINK_USE * link_rate * interval.as_secs_f64();
        session.unused_bytes += interval_bytes;
        // A block counts when it is complete, so the link may have carried nearly all that is in flight. A peer's record
        // is up to one interval old.
        let uncounted_bytes =
            interval_bytes + peers.values().map(|peer| peer.in_flight_bytes as f64).sum::<f64>();
        let total_needed_rate = needed_rate + peers.values().map(|peer| peer.needed_rate as f64).sum::<f64>();
        let needs_larger_share = total_needed_rate <= link_rate
            && last_peer.is_some_and(|peer| (peer.needed_rate as f64) < MIN_PEER_RATE_SHARE * needed_rate);
        session.is_link_contended = !peers.is_empty() && session.unused_bytes <= uncounted_bytes;
        if needs_larger_share || !session.is_link_contended {
            session.position = session.position.min(last_position.unwrap_or(u64::MAX));
        }
        session.unused_bytes = session.unused_bytes.clamp(0.0, uncounted_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 1e9;
    const WINDOW_BYTES: usize = 20_000_000;
    const STEP_COUNT: u32 = 1000;

    /// Returns the share of the link that a client takes whenever its lead allows, beside a peer with `peer_share`.
    fn measure_share(peer_share: f64) -> f64 {
        let step_bytes = RATE * EXCHANGE_INTERVAL.as_secs_f64();
        let (mut client, mut peer) = (
            LinkPeers::default(),
            Progress {
                in_flight_bytes: WINDOW_BYTES as u64,
                needed_rate: RATE as u64,
                ..Progress::default()
            },
        );
        for step in 0..STEP_COUNT {
            peer.delivered_bytes += (peer_share * step_bytes) as u64;
            peer.position = peer.delivered_bytes;
            client.record_peers(
                &[(1, peer)].into(),
                (0, RATE, RATE),
                Timestamp::ZERO + EXCHANGE_INTERVAL * step,
            );
            if client.compute_charge(RATE) < WINDOW_BYTES as f64 {
                client.record_block(((1.0 - peer_share) * step_bytes) as usize);
            }
        }
        client.delivered_bytes as f64 / (step_bytes * f64::from(STEP_COUNT))
    }

    #[test]
    fn client_keeps_to_the_rate_of_its_peer_unless_half_of_the_link_is_then_idle() {
        for (peer_share, expected_share) in [(0.4, 0.4), (0.3, 0.3), (0.1, 0.4), (0.0, 0.5)] {
            let share = measure_share(peer_share);
            assert!((share - expected_share).abs() < 0.03, "{share:.2} beside {peer_share}");
        }
    }

    #[test]
    fn client_drops_its_lead_over_a_peer_with_a_much_lower_need_only_if_the_link_carries_both() {
        for (shares, expected_bytes) in [([0.7, 0.2], 0.0), ([0.9, 0.2], 10.0), ([0.5, 0.4], 10.0)] {
            let [needed_rate, peer_rate] = shares.map(|share| share * RATE);
            let peers = [(1, Progress { needed_rate: peer_rate as u64, ..Progress::default() })].into();
            let mut client = LinkPeers::default();
            client.record_peers(&peers, (0, RATE, needed_rate), Timestamp::ZERO);
            client.record_block(10);
            client.record_peers(&peers, (0, RATE, needed_rate), Timestamp::ZERO);
            assert_eq!(client.count_lead_bytes(), expected_bytes, "{shares:?}");
        }
    }

    #[test]
    fn lead_starts_at_zero_and_delays_only_calls_that_may_be_cut() {
        let (mut client, peer) =
            (LinkPeers::default(), Progress { position: 1 << 40, ..Progress::default() });
        client.record_block(1000);
        client.record_peers(&[(1, peer)].into(), (0, RATE, RATE), Timestamp::ZERO);
        client.record_block(10);
        assert_eq!([RATE / 5.0, RATE / 3.0].map(|rate| client.compute_charge(rate)), [0.0, 10.0]);
        client.record_peers(&BTreeMap::new(), (0, RATE, RATE), Timestamp::ZERO);
        assert_eq!(client.compute_charge(RATE), 0.0);
    }
}
