//! A client's state machine, and nodes that answer it at once.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::state::{Action, CallRequest, ConnectionId, RingOffer, Settings, State, TICK};
use kvfence_client::{Identity, KeyChain, Member, Operation, Outcome, Reason, Ring};
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::BlockKey;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::location::{Placement, list_block_candidates, list_targets};
use kvfence_core::message::{
    Commit, CommitId, CommitOutcome, Rejection, Reply, Request, ReservationId, ReserveOutcome, Response,
};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Epoch, Generation, MemberState, RingVersion};
use kvfence_core::time::Timestamp;
use kvfence_core::write_admission::{Completion, LastPurge};

pub const STALL_TIMEOUT: Duration = Duration::from_millis(200);
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);
pub const HOUR: Duration = Duration::from_secs(3600);
pub const GENERATION: Generation = Generation([1; 16]);

pub fn create_state(seed_count: usize) -> State {
    let settings = Settings {
        seed_count,
        thread_count: 1,
        connections_per_node: Some(1),
        stall_timeout: STALL_TIMEOUT,
        has_host_cache: false,
        credential_version: 0,
        random_seed: 1,
        reports: Default::default(),
    };
    let mut state = State::new(settings, Timestamp::ZERO);
    state.handle_timeout(Timestamp::ZERO);
    state
}

/// Returns a ring in which each node's address is its index.
pub fn create_ring(revision: u64, states: &[MemberState]) -> Arc<Ring> {
    let create_member = |(index, &state): (u64, &MemberState)| Member {
        name: format!("cache-{index:02}").into(),
        address: index.to_string().into(),
        epoch: Epoch { generation: GENERATION, revision: index, incarnation: 0 },
        weight: 1,
        state,
    };
    let version = RingVersion { generation: GENERATION, revision, member_revision: revision, nonce: 0 };
    Arc::new(Ring { version, members: (0..).zip(states).map(create_member).collect(), ..Ring::default() })
}

pub fn derive_keys(token: u32, block_count: usize) -> KeyChain {
    let identity = Identity::builder("acme", "m", "l").block_tokens(1).block_bytes(8).build().unwrap();
    identity.derive_keys(&vec![token; block_count]).unwrap()
}

/// Returns the targets of the first run of `keys`, if it does not split.
pub fn list_run_targets(ring: &Ring, keys: &KeyChain) -> Vec<usize> {
    list_targets(&Ranking::new(ring), Placement::from_run_key(&keys.to_parts().0[0]))
}

/// Returns the targets of each placement of the last block of `keys`, which has one run.
pub fn list_block_targets(ring: &Ring, keys: &KeyChain) -> Vec<usize> {
    let ((all_keys, slice, _), ranking) = (keys.to_parts(), Ranking::new(ring));
    let placements = all_keys[..slice.end].iter().map(|key| Placement::new(&all_keys[0], key));
    placements.flat_map(|placement| list_targets(&ranking, placement)).collect()
}

/// Returns the candidates of the last block of `keys`, which has one run.
pub fn list_candidates(ring: &Ring, keys: &KeyChain) -> Vec<usize> {
    let (all_keys, slice, _) = keys.to_parts();
    list_block_candidates(&Ranking::new(ring), &all_keys[..slice.end])
}

/// Returns the reason of the last block, and the index of its node.
pub fn get_last_result(outcome: &Outcome) -> (Reason, usize) {
    let block = outcome.blocks.last().unwrap();
    (block.reason, block.member.as_ref().unwrap().address.parse().unwrap())
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    /// Each connection fails with this reason.
    Unreachable(Reason),
    Silent,
    /// It closes the connection of its next request.
    ClosesOnce,
    /// It closes the connection of its next commit, before or after executing it.
    LosesCommit {
        is_executed: bool,
    },
    /// It closes the connection of its next commit, and then refuses connections.
    CrashesAtCommit,
    /// It does not answer a request for its ring.
    WithholdsRing,
    /// It reports a slow link.
    SlowLink,
}

pub struct Node {
    pub ring: Arc<Ring>,
    /// The age of each block.
    pub blocks: HashMap<BlockKey, Duration>,
    pub fault: Option<Fault>,
    pub has_max_age: bool,
    /// Otherwise it grants every reserve.
    pub reports_present_blocks: bool,
    pub last_purge: LastPurge,
    pub requests: Vec<Request>,
    reserved_keys: Vec<BlockKey>,
}

impl Node {
    fn answer_request(&mut self, index: usize, request: &Request) -> Option<Reply> {
        let grant = LeaseGrant {
            epoch: self.ring.members[index].epoch,
            remaining: HOUR,
            checked_at: Timestamp::ZERO,
        };
        let commit = Commit { id: CommitId(1), checksum: Checksum(0), popularity: 0, remaining_age: None };
        let is_slow = self.fault == Some(Fault::SlowLink);
        Some(match request {
            _ if self.fault == Some(Fault::Silent) => return None,
            Request::GetRing if self.fault == Some(Fault::WithholdsRing) => return None,
            Request::GetRing => Reply::Ring { ring: self.ring.clone(), grant: Some(grant) },
            Request::Ping { .. } => Reply::Pong { grant: Some(grant) },
            Request::GetLinkRate => Reply::LinkRate { recent_rate: 1 << 30, limit: is_slow.then_some(1) },
            Request::Probe { batch, .. } => {
                let commits = batch.keys.iter().map(|key| self.blocks.get(key).map(|_| commit)).collect();
                Reply::Probed {
                    grant,
                    wait: Duration::ZERO,
                    demand_bytes: 0,
                    commits,
                    disk: Default::default(),
                }
            }
            Request::GetAges(batch) => {
                Reply::Ages(batch.keys.iter().map(|key| self.blocks.get(key).copied()).collect())
            }
            Request::Reserve(reserve)
                if !list_targets(&Ranking::new(&self.ring), reserve.placement).contains(&index) =>
            {
                Reply::Rejected(Rejection::NotTarget)
            }
            // The run splits behind its first key, because no node has the keys before a slice.
            Request::Reserve(reserve) if reserve.may_split && reserve.batch.context_count > 0 => {
                let (last_purge, has_max_age) = (self.last_purge, self.has_max_age);
                Reply::Reserved { grant, accepted_count: 1, outcomes: Vec::new(), last_purge, has_max_age }
            }
            Request::Reserve(reserve) => {
                let outcomes = reserve.batch.keys[reserve.batch.context_count as usize..].iter().map(|key| {
                    if self.reports_present_blocks && self.blocks.contains_key(key) {
                        return ReserveOutcome::AlreadyPresent;
                    }
                    self.reserved_keys.push(*key);
                    ReserveOutcome::Granted(ReservationId(self.reserved_keys.len() as u64 - 1))
                });
                Reply::Reserved {
                    grant,
                    accepted_count: reserve.batch.keys.len() as u32,
                    outcomes: outcomes.collect(),
                    last_purge: self.last_purge,
                    has_max_age: self.has_max_age,
                }
            }
            Request::Commit { reservation, age, .. } => {
                self.blocks.insert(self.reserved_keys[reservation.0 as usize], *age);
                Reply::Committed { grant, outcome: CommitOutcome::Committed, commit: None }
            }
            _ => return None,
        })
    }
}

pub struct Cluster {
    pub state: State,
    pub now: Timestamp,
    pub nodes: Vec<Node>,
    /// Runs after each answer of a node, with its index.
    pub after_answer: fn(&mut [Node], usize),
    connections: BTreeMap<ConnectionId, usize>,
    watched_connections: Vec<ConnectionId>,
    outcome: Option<Outcome>,
}

impl Cluster {
    /// Starts the nodes of `ring` and a client that has it.
    pub fn start(ring: &Arc<Ring>) -> Self {
        Self::with_client_ring(
            ring,
            RingOffer { ring: ring.clone(), confirming_epoch: Some(ring.members[0].epoch) },
        )
    }

    /// Starts the nodes of `ring` and a client whose only seed has made `offer`.
    pub fn with_client_ring(ring: &Arc<Ring>, offer: RingOffer) -> Self {
        let create_node = || Node {
            ring: ring.clone(),
            blocks: HashMap::new(),
            fault: None,
            has_max_age: false,
            reports_present_blocks: false,
            last_purge: LastPurge { age: HOUR, completion: Some(Completion { age: HOUR, revision: 0 }) },
            requests: Vec::new(),
            reserved_keys: Vec::new(),
        };
        let mut state = create_state(1);
        let Some(Action::FetchRing { attempt_id, .. }) = state.poll_action() else {
            panic!("the first action is not a ring request");
        };
        state.handle_seed_answer(Timestamp::ZERO, attempt_id, Ok(offer));
        Self {
            state,
            now: Timestamp::ZERO,
            nodes: iter::repeat_with(create_node).take(ring.members.len()).collect(),
            after_answer: |_, _| {},
            connections: BTreeMap::new(),
            watched_connections: Vec::new(),
            outcome: None,
        }
    }

    /// Lets the node with `index` send its notice of a slow link.
    pub fn announce_slow_link(&mut self, index: usize) {
        self.nodes[index].fault = Some(Fault::SlowLink);
        let (&connection, _) = self.connections.iter().find(|entry| *entry.1 == index).unwrap();
        self.send_request(connection, 0, Request::GetLinkRate);
        self.run_actions();
    }

    pub fn add_blocks(&mut self, index: usize, keys: &KeyChain, age: Duration) {
        self.nodes[index].blocks.extend(keys.keys().iter().map(|&key| (key, age)));
    }

    /// Returns the indexes of the nodes that have received a matching request.
    pub fn list_asked_nodes(&self, is_match: fn(&Request) -> bool) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].requests.iter().any(is_match)).collect()
    }

    pub fn look_up(&mut self, keys: &KeyChain) -> Outcome {
        self.run_call(Operation::Lookup, keys, false)
    }

    pub fn store(&mut self, keys: &KeyChain) -> Outcome {
        self.run_call(Operation::Store, keys, false)
    }

    pub fn run_call(&mut self, operation: Operation, keys: &KeyChain, allow_holes: bool) -> Outcome {
        let (keys, started_at) = (keys.clone(), self.now);
        let id = self.state.handle_call(
            started_at,
            CallRequest {
                operation,
                keys,
                started_at,
                timeout: CALL_TIMEOUT,
                allow_holes,
                lookup_mode: Default::default(),
            },
        );
        self.run_actions();
        while self.outcome.is_none() {
            if self.now >= started_at + CALL_TIMEOUT {
                self.state.handle_call_end(self.now, id, Reason::Deadline);
            }
            self.run_for(TICK);
        }
        self.outcome.take().unwrap()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += TICK;
            for connection in std::mem::take(&mut self.watched_connections) {
                self.state.handle_tick(self.now, connection, false);
            }
            self.state.handle_timeout(self.now);
            self.run_actions();
        }
    }

    fn run_actions(&mut self) {
        let (now, mut actions) = (self.now, VecDeque::new());
        loop {
            actions.extend(iter::from_fn(|| self.state.poll_action()));
            match actions.pop_front() {
                None => return,
                Some(Action::Connect { connection, address, .. }) => {
                    let index: usize = address.parse().unwrap();
                    if let Some(Fault::Unreachable(reason)) = self.nodes[index].fault {
                        self.state.handle_closed(now, connection, reason);
                    } else {
                        self.connections.insert(connection, index);
                        self.state.handle_connected(now, connection);
                    }
                }
                Some(Action::Close { connection }) => {
                    self.connections.remove(&connection);
                    self.state.handle_closed(now, connection, Reason::ClientClosed);
                }
                Some(Action::Watch { connection }) => self.watched_connections.push(connection),
                Some(Action::Upload { connection, reservation, .. }) => {
                    self.state.handle_uploaded(now, connection, reservation, Some(Checksum(0)))
                }
                Some(Action::Send { connection, request_id, request }) => {
                    self.send_request(connection, request_id, request)
                }
                Some(Action::Finish { outcome, .. }) => self.outcome = Some(outcome.to_outcome()),
                Some(_) => {}
            }
        }
    }

    fn send_request(&mut self, connection: ConnectionId, request_id: u64, request: Request) {
        let Some(&index) = self.connections.get(&connection) else { return };
        let node = &mut self.nodes[index];
        let is_closing = |fault: &mut Fault| match fault {
            Fault::LosesCommit { .. } | Fault::CrashesAtCommit => matches!(request, Request::Commit { .. }),
            _ => *fault == Fault::ClosesOnce,
        };
        if let Some(fault) = node.fault.take_if(is_closing) {
            match fault {
                Fault::LosesCommit { is_executed: true } => _ = node.answer_request(index, &request),
                Fault::CrashesAtCommit => node.fault = Some(Fault::Unreachable(Reason::ConnectionFailed)),
                _ => {}
            }
            self.connections.remove(&connection);
            return self.state.handle_closed(self.now, connection, Reason::ConnectionFailed);
        }
        let (reply, ring_version) = (node.answer_request(index, &request), node.ring.version);
        node.requests.push(request);
        if let Some(reply) = reply {
            self.state.handle_response(self.now, connection, request_id, Response { ring_version, reply });
            (self.after_answer)(&mut self.nodes, index);
        }
    }
}
