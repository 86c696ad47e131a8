//! A healthy node behind slow or dropped connections, on a virtual clock.
//!
//! See `journal/bugs/limits-of-failover.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::{Action, CallRequest, ConnectionId, Notice, RingOffer, Settings, State, TICK};
use kvfence_client::{ClientConfig, Identity, Member, Operation, Outcome, Reason, Ring};
use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, Commit, CommitId, Reply, Request, Response};
use kvfence_core::ring::{Epoch, Generation, MemberState};
use kvfence_core::time::Timestamp;

const SECOND: Duration = Duration::from_secs(1);
const EPOCH: Epoch = Epoch { generation: Generation([0; 16]), revision: 1, incarnation: 1 };

struct Connection {
    opens_at: Timestamp,
    requests: Vec<(u64, Request)>,
    is_dropped: bool,
}

/// A client's state machine, and one node that has every block and answers within a tick.
struct Driver {
    state: State,
    now: Timestamp,
    ring: Arc<Ring>,
    handshake_duration: Duration,
    connections: BTreeMap<ConnectionId, Connection>,
    watched_ids: BTreeSet<ConnectionId>,
    opened_breaker_count: usize,
}

impl Driver {
    fn new(handshake_duration: Duration) -> Self {
        Self::with_connection_limit(handshake_duration, None)
    }

    fn with_connection_limit(handshake_duration: Duration, connections_per_node: Option<usize>) -> Self {
        let settings = Settings {
            seed_count: 1,
            thread_count: 1,
            connections_per_node,
            stall_timeout: ClientConfig::new([""]).stall_timeout,
            has_host_cache: false,
            credential_version: 0,
            random_seed: 1,
            reports: Default::default(),
        };
        let member = Member {
            name: "cache-0".into(),
            address: "cache-0:7401".into(),
            epoch: EPOCH,
            weight: 1,
            state: MemberState::Active,
        };
        Self {
            state: State::new(settings, Timestamp::ZERO),
            now: Timestamp::ZERO,
            ring: Arc::new(Ring { members: [member].into(), ..Ring::default() }),
            handshake_duration,
            connections: BTreeMap::new(),
            watched_ids: BTreeSet::new(),
            opened_breaker_count: 0,
        }
    }

    /// Returns a client with `connection_count` idle connections, which a large restore has opened.
    fn with_open_connections(connection_count: usize) -> Self {
        let mut driver = Self::with_connection_limit(TICK, Some(connection_count));
        assert_eq!(driver.run_lookup(), Reason::Ok);
        let identity =
            Identity::builder("acme", "m", "l").block_tokens(1).block_bytes(2 << 20).build().unwrap();
        let (keys, started_at) = (identity.derive_keys(&[1; 8]).unwrap(), driver.now);
        let operation = Operation::Restore;
        driver.state.handle_call(
            started_at,
            CallRequest {
                operation,
                keys,
                started_at,
                timeout: SECOND,
                allow_holes: false,
                lookup_mode: Default::default(),
            },
        );
        driver.run_until(started_at + SECOND);
        assert_eq!(driver.connections.len(), connection_count);
        driver
    }

    /// Advances the time by one tick. Returns the outcome of the call that has ended in it.
    fn run_tick(&mut self) -> Option<Outcome> {
        self.now += TICK;
        let (state, now) = (&mut self.state, self.now);
        state.handle_timeout(now);
        for (&id, connection) in &mut self.connections {
            if now < connection.opens_at || connection.is_dropped {
                continue;
            }
            state.handle_connected(now, id);
            for (request_id, request) in connection.requests.drain(..) {
                if let Some(reply) = create_reply(request, &self.ring, self.now) {
                    state.handle_response(
                        now,
                        id,
                        request_id,
                        Response { ring_version: self.ring.version, reply },
                    );
                }
            }
        }
        std::mem::take(&mut self.watched_ids).into_iter().for_each(|id| state.handle_tick(now, id, false));
        let mut last_outcome = None;
        while let Some(action) = state.poll_action() {
            match action {
                Action::FetchRing { attempt_id, .. } => {
                    let offer = RingOffer { ring: self.ring.clone(), confirming_epoch: Some(EPOCH) };
                    state.handle_seed_answer(now, attempt_id, Ok(offer));
                }
                Action::Connect { connection, .. } => {
                    let opens_at = now + self.handshake_duration;
                    self.connections
                        .insert(connection, Connection { opens_at, requests: Vec::new(), is_dropped: false });
                }
                Action::Close { connection } => {
                    self.connections.remove(&connection);
                    state.handle_closed(now, connection, Reason::ClientClosed);
                }
                Action::Send { connection, request_id, request }
                | Action::Fetch { connection, request_id, request, .. } => {
                    if let Some(connection) = self.connections.get_mut(&connection) {
                        connection.requests.push((request_id, request));
                    }
                }
                Action::Watch { connection } => _ = self.watched_ids.insert(connection),
                Action::Notify(Notice::BreakerOpened { .. }) => self.opened_breaker_count += 1,
                Action::Finish { outcome, .. } => last_outcome = Some(outcome.to_outcome()),
                _ => {}
            }
        }
        last_outcome
    }

    fn run_until(&mut self, end_time: Timestamp) {
        while self.now < end_time {
            self.run_tick();
        }
    }

    /// Returns the reason of a lookup of one block with a timeout of 1 s.
    fn run_lookup(&mut self) -> Reason {
        let keys = Identity::builder("acme", "m", "l").build().unwrap().derive_keys(&[1; 256]).unwrap();
        let (operation, started_at) = (Operation::Lookup, self.now);
        let request = CallRequest {
            operation,
            keys,
            started_at,
            timeout: SECOND,
            allow_holes: false,
            lookup_mode: Default::default(),
        };
        let id = self.state.handle_call(started_at, request);
        while self.now < started_at + SECOND {
            if let Some(outcome) = self.run_tick() {
                return outcome.blocks[0].reason;
            }
        }
        self.state.handle_call_end(self.now, id, Reason::Deadline);
        self.run_tick().expect("the call ends at its deadline").blocks[0].reason
    }
}

fn create_reply(request: Request, ring: &Arc<Ring>, now: Timestamp) -> Option<Reply> {
    let grant = LeaseGrant { epoch: EPOCH, remaining: 5 * SECOND, checked_at: now };
    let commit = Commit { id: CommitId(1), checksum: Checksum(0), popularity: 0, remaining_age: None };
    Some(match request {
        Request::Ping { .. } => Reply::Pong { grant: Some(grant) },
        Request::GetRing => Reply::Ring { ring: ring.clone(), grant: Some(grant) },
        Request::Probe { batch, .. } => {
            let commits = vec![Some(commit); batch.keys.len()];
            Reply::Probed { grant, wait: Duration::ZERO, demand_bytes: 0, commits, disk: Default::default() }
        }
        Request::Get { batch, .. } => {
            Reply::Admitted { wait: Duration::ZERO, admissions: vec![Admission::Refused; batch.keys.len()] }
        }
        _ => return None,
    })
}

#[test]
fn handshake_of_300_ms_is_no_stall_of_the_node() {
    assert_eq!(Driver::new(Duration::from_millis(150)).run_lookup(), Reason::Ok);
    assert_eq!(Driver::new(Duration::from_millis(300)).run_lookup(), Reason::Ok);
}

#[test]
fn client_uses_a_node_one_second_after_its_connections_were_silently_dropped() {
    let look_up_after_drop = |delay: Duration| {
        let mut driver = Driver::new(TICK);
        assert_eq!(driver.run_lookup(), Reason::Ok);
        let dropped_at = driver.now + SECOND;
        driver.run_until(dropped_at);
        driver.connections.values_mut().for_each(|connection| connection.is_dropped = true);
        driver.run_lookup();
        driver.run_until(dropped_at + delay);
        driver.run_lookup()
    };
    assert_eq!(look_up_after_drop(3 * SECOND), Reason::Ok);
    assert_eq!(look_up_after_drop(SECOND), Reason::Ok);
}

#[test]
fn one_dropped_connection_fails_one_lookup_and_is_closed() {
    for lookup_interval in [TICK, 3 * SECOND] {
        let mut driver = Driver::with_open_connections(2);
        let dropped_id = *driver.connections.keys().next().unwrap();
        driver.connections.get_mut(&dropped_id).unwrap().is_dropped = true;
        let dropped_at = driver.now;
        assert_eq!(driver.run_lookup(), Reason::NodeStalled);
        driver.run_until(dropped_at + SECOND / 2);
        while driver.now < dropped_at + 3 * SECOND {
            assert_eq!(driver.run_lookup(), Reason::Ok);
            driver.run_until(driver.now + lookup_interval);
        }
        assert_eq!((driver.connections.contains_key(&dropped_id), driver.opened_breaker_count), (false, 1));
    }
}

#[test]
fn paused_node_keeps_all_its_connections() {
    let mut driver = Driver::with_open_connections(2);
    let (expected_ids, paused_at) = (Vec::from_iter(driver.connections.keys().copied()), driver.now);
    driver.connections.values_mut().for_each(|connection| connection.opens_at = paused_at + 2 * SECOND);
    assert_eq!(driver.run_lookup(), Reason::NodeStalled);
    driver.run_until(paused_at + 6 * SECOND);
    assert_eq!((driver.run_lookup(), driver.opened_breaker_count), (Reason::Ok, 1));
    assert_eq!(Vec::from_iter(driver.connections.into_keys()), expected_ids);
}
