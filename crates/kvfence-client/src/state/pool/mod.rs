//! Opens connections, chooses one for each request, times their silence and replaces them.

mod choice;
mod request;
mod request_table;
mod sending;
mod silence;
mod targets;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::ring::{Epoch, Member};
use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub(super) use request::{Answer, AwaitedBlocks, Get, Pending, RequestKind, Reserve, SentRequest, Upload};
use request_table::RequestTable;
pub(super) use silence::Silence;
use silence::SilenceCounter;
pub use targets::Targets;

use super::action::{Action, ConnectionId, NodeId, Settings};
use super::retry_delay::compute_retry_delay;
use super::timers::{Timer, Timers};
use crate::outcome::Reason;

/// The most connections to one node that are used by default, and at all.
const MAX_DEFAULT_CONNECTION_COUNT: usize = 16;
const MAX_CONNECTION_COUNT: usize = 64;
/// A node with this many unanswered requests on one connection gets no further call.
const MAX_REQUEST_COUNT: usize = 16_384;
/// The pause after a failed connection doubles from the first value to the second.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The retry delay is added to the second value. After a failed handshake, it is divided by this and added to the first.
const FIRST_RETRY_DIVISOR: u32 = 8;
/// A connection that no call waits for opens at a random time within this, times the square of the member count.
/// A cluster's connections grow with that square, so their rate does not. See `journal/client-restarts.md`.
const CONNECT_WINDOW_FACTOR: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Connecting,
    Open,
    Closing(Reason),
}

struct Connection {
    node: NodeId,
    phase: Phase,
    /// The start and the end of its handshake.
    started_at: Timestamp,
    opened_at: Option<Timestamp>,
    /// Whether the connection has an outdated credential. It serves only until a newer one is open.
    is_retiring: bool,
    /// Whether it owed a reply when its node stalled, and has been silent since. The network may have dropped only
    /// this connection, so the node's other ones are preferred.
    has_stalled: bool,
    table: RequestTable,
    is_watched: bool,
    /// The consecutive ticks without progress on this connection, on all connections of its node, and on all.
    silent_ticks: u32,
    node_silence: SilenceCounter,
    client_silence: SilenceCounter,
}

struct Node {
    member: Arc<Member>,
    /// Without those that are closing.
    connections: Vec<ConnectionId>,
    first_thread_index: usize,
    /// The consecutive failed connections, and the earliest time of one that no call waits for.
    failure_count: u32,
    next_connect_at: Timestamp,
    min_round_trip: Option<Duration>,
    /// Until then, it is expected to reject reserves for lack of CPU time.
    shedding_until: Timestamp,
    /// Increases whenever any connection to the node makes progress.
    progress_count: u64,
}

/// What is left of a connection that has ended.
pub(super) struct ClosedConnection {
    pub(super) node: NodeId,
    pub(super) reason: Reason,
    pub(super) table: RequestTable,
    /// Whether it never opened, and the node has no other.
    pub(super) is_node_unreachable: bool,
}

/// The connections to all members. Methods that take a node panic unless it was added and not removed.
pub(super) struct ConnectionPool {
    settings: Settings,
    random: SmallRng,
    nodes: BTreeMap<NodeId, Node>,
    connections: BTreeMap<ConnectionId, Connection>,
    last_connection_id: u64,
    /// Increases whenever any connection or handshake makes progress.
    progress_count: u64,
    /// The nodes whose reservation limits may have more room than before.
    writable_nodes: BTreeSet<NodeId>,
    actions: VecDeque<Action>,
}

impl ConnectionPool {
    pub(super) fn new(settings: Settings, random_seed: u64) -> Self {
        Self {
            settings,
            random: SmallRng::seed_from_u64(random_seed),
            nodes: BTreeMap::new(),
            connections: BTreeMap::new(),
            last_connection_id: 0,
            progress_count: 0,
            writable_nodes: BTreeSet::new(),
            actions: VecDeque::new(),
        }
    }

    pub(super) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(super) fn pop_writable_node(&mut self) -> Option<NodeId> {
        self.writable_nodes.pop_first()
    }

    /// Has the runs that wait for the node's reservation limits checked.
    pub(super) fn mark_writable(&mut self, id: NodeId) {
        self.writable_nodes.insert(id);
    }

    /// Handles [`Timer::Connect`].
    pub(super) fn handle_timeout(&mut self, id: NodeId, now: Timestamp) {
        if self.nodes[&id].connections.iter().all(|id| self.connections[id].is_retiring) {
            self.open_connection(id, now);
        }
    }

    fn schedule_connection(&mut self, id: NodeId, member_count: usize, timers: &mut Timers, now: Timestamp) {
        let window = CONNECT_WINDOW_FACTOR * (member_count as u32).saturating_pow(2);
        let time = now.max(self.nodes[&id].next_connect_at) + window.mul_f64(self.random.random());
        timers.set_time(Timer::Connect(id), Some(time));
    }

    /// Adds the member at `index` of a ring with `member_count` members.
    pub(super) fn add_node(
        &mut self,
        id: NodeId,
        member: Arc<Member>,
        index: usize,
        member_count: usize,
        timers: &mut Timers,
        now: Timestamp,
    ) {
        // The offset spreads the connections of clients that share a runtime over its threads.
        let first_thread_index =
            usize::from(self.settings.random_seed as u16) + index * self.compute_limit(member_count);
        let node = Node {
            member,
            connections: Vec::new(),
            first_thread_index,
            failure_count: 0,
            next_connect_at: Timestamp::ZERO,
            min_round_trip: None,
            shedding_until: Timestamp::ZERO,
            progress_count: 0,
        };
        self.nodes.insert(id, node);
        self.schedule_connection(id, member_count, timers, now);
    }

    pub(super) fn remove_node(&mut self, id: NodeId, timers: &mut Timers) {
        self.close_node_connections(id, Reason::EpochRemoved);
        self.nodes.remove(&id);
        self.writable_nodes.insert(id);
        timers.set_time(Timer::Connect(id), None);
    }

    /// Replaces all connections if the credential has changed, before nodes close them with its secret's removal.
    pub(super) fn set_credential_version(&mut self, version: u64, timers: &mut Timers, now: Timestamp) {
        if std::mem::replace(&mut self.settings.credential_version, version) != version {
            self.connections.values_mut().for_each(|connection| connection.is_retiring = true);
            for id in Vec::from_iter(self.nodes.keys().copied()) {
                self.schedule_connection(id, self.nodes.len(), timers, now);
            }
        }
    }

    fn compute_limit(&self, member_count: usize) -> usize {
        let default =
            self.settings.thread_count.div_ceil(member_count.max(1)).min(MAX_DEFAULT_CONNECTION_COUNT);
        self.settings.connections_per_node.unwrap_or(default).clamp(1, MAX_CONNECTION_COUNT)
    }

    /// The most connections to one node.
    pub(super) fn get_connection_limit(&self) -> usize {
        self.compute_limit(self.nodes.len())
    }

    pub(super) fn get_min_round_trip(&self, node: NodeId) -> Duration {
        self.nodes[&node].min_round_trip.unwrap_or_default()
    }

    /// The earliest time of a connection that no call waits for.
    pub(super) fn find_next_connect_time(&self, node: NodeId) -> Option<Timestamp> {
        self.nodes.get(&node).map(|node| node.next_connect_at)
    }

    pub(super) fn mark_shedding(&mut self, node: NodeId, until: Timestamp) {
        self.nodes.get_mut(&node).expect("the node exists").shedding_until = until;
    }

    pub(super) fn is_shedding(&self, node: NodeId, now: Timestamp) -> bool {
        now < self.nodes[&node].shedding_until
    }

    pub(super) fn get_epoch(&self, node: NodeId) -> Epoch {
        self.nodes[&node].member.epoch
    }

    fn iter_tables(&self, node: NodeId) -> impl Iterator<Item = &RequestTable> {
        self.nodes[&node].connections.iter().map(|id| &self.connections[id].table)
    }

    pub(super) fn is_queue_full(&self, node: NodeId) -> bool {
        self.iter_tables(node).any(|table| table.count_requests() >= MAX_REQUEST_COUNT)
    }

    /// Whether a request to the node may have to wait behind payload.
    pub(super) fn has_writes(&self, node: NodeId) -> bool {
        self.iter_tables(node).any(|table| table.upload_bytes() > 0 || table.has_payload())
    }

    /// Returns the payload that gets expect from the node.
    pub(super) fn count_download_bytes(&self, node: NodeId) -> usize {
        self.iter_tables(node).map(RequestTable::download_bytes).sum()
    }

    /// Whether no request to the node is unanswered, and no upload is running.
    pub(super) fn is_idle(&self, node: NodeId) -> bool {
        self.iter_tables(node).all(RequestTable::is_idle)
    }

    /// Whether the node owes a frame.
    pub(super) fn awaits_reply(&self, node: NodeId) -> bool {
        self.iter_tables(node).any(RequestTable::awaits_reply)
    }

    /// Whether the node has all its connections, and each expects payload.
    pub(super) fn are_all_receiving(&self, node: NodeId) -> bool {
        self.nodes[&node].connections.len() >= self.get_connection_limit()
            && self.iter_tables(node).all(|table| table.download_bytes() > 0)
    }

    /// Whether no connection has a block or a byte count of a call.
    pub(super) fn is_drained(&self) -> bool {
        let mut tables = self.connections.values().map(|connection| &connection.table);
        tables.all(|table| table.count_load_bytes() == 0 && table.list_blocks().is_empty())
    }

    /// Returns the node and the requests of a connection, if it is open.
    pub(super) fn find_open(&self, id: ConnectionId) -> Option<(NodeId, &RequestTable)> {
        let connection = self.connections.get(&id).filter(|connection| connection.phase == Phase::Open)?;
        Some((connection.node, &connection.table))
    }

    fn open_connection(&mut self, node_id: NodeId, now: Timestamp) -> ConnectionId {
        self.last_connection_id += 1;
        let id = ConnectionId(self.last_connection_id);
        let node = self.nodes.get_mut(&node_id).expect("the node exists");
        let thread_index = node.first_thread_index + node.connections.len();
        node.connections.push(id);
        let connection = Connection {
            node: node_id,
            phase: Phase::Connecting,
            started_at: now,
            opened_at: None,
            is_retiring: false,
            has_stalled: false,
            table: RequestTable::default(),
            is_watched: false,
            silent_ticks: 0,
            node_silence: SilenceCounter::default(),
            client_silence: SilenceCounter::default(),
        };
        self.connections.insert(id, connection);
        self.actions.push_back(Action::Connect {
            connection: id,
            address: node.member.address.clone(),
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
            if let Some(node) = self.nodes.get_mut(&connection.node) {
                node.connections.retain(|&other| other != id);
            }
        }
    }

    pub(super) fn close_node_connections(&mut self, node: NodeId, reason: Reason) {
        for id in self.nodes[&node].connections.clone() {
            self.close_connection(id, reason);
        }
    }

    /// Closes the node's idle connections that a newer one has replaced.
    fn close_retired_connections(&mut self, node: NodeId) {
        if self.list_open_connections(node).any(|id| !self.connections[&id].is_retiring) {
            let is_retired =
                |id: &&ConnectionId| self.connections[id].is_retiring && self.connections[id].table.is_idle();
            for id in Vec::from_iter(self.nodes[&node].connections.iter().filter(is_retired).copied()) {
                self.close_connection(id, Reason::ClientClosed);
            }
        }
    }

    pub(super) fn get_table(&mut self, id: ConnectionId) -> &mut RequestTable {
        &mut self.connections.get_mut(&id).expect("the connection exists").table
    }

    /// Records and returns the round trip, without the handshake, of a request that a node answers at once.
    pub(super) fn record_round_trip(
        &mut self,
        id: ConnectionId,
        sent_at: Timestamp,
        now: Timestamp,
    ) -> Duration {
        let connection = &self.connections[&id];
        let opened_at = connection.opened_at.unwrap_or(now);
        let round_trip = now.duration_since(sent_at.max(opened_at));
        // A handshake takes at least one round trip, and a first reply may have waited for payload or for a core.
        let upper_bound = round_trip.min(opened_at.duration_since(connection.started_at));
        let node = self.nodes.get_mut(&connection.node).expect("an open connection has a node");
        node.min_round_trip = Some(node.min_round_trip.map_or(upper_bound, |known| known.min(upper_bound)));
        round_trip
    }

    pub(super) fn handle_connected(&mut self, id: ConnectionId, now: Timestamp) {
        let connection =
            self.connections.get_mut(&id).filter(|connection| connection.phase == Phase::Connecting);
        let Some(connection) = connection else { return };
        (connection.phase, connection.opened_at) = (Phase::Open, Some(now));
        let node = connection.node;
        self.record_progress(id);
        self.writable_nodes.insert(node);
        self.close_retired_connections(node);
    }

    /// Removes the connection and schedules its replacement. `reason` is ignored if the pool closed it.
    pub(super) fn handle_closed(
        &mut self,
        id: ConnectionId,
        reason: Reason,
        timers: &mut Timers,
        now: Timestamp,
    ) -> Option<ClosedConnection> {
        let Connection { node: node_id, phase, opened_at, table, .. } = self.connections.remove(&id)?;
        let reason = if let Phase::Closing(reason) = phase { reason } else { reason };
        let delay = compute_retry_delay(self.nodes.len());
        let handshake_delay = if opened_at.is_none() { delay / FIRST_RETRY_DIVISOR } else { Duration::ZERO };
        let (interval, limit) = (MIN_RETRY_INTERVAL + handshake_delay, MAX_RETRY_INTERVAL + delay);
        let mut is_node_unreachable = false;
        if let Some(node) = self.nodes.get_mut(&node_id) {
            node.connections.retain(|&other| other != id);
            if reason != Reason::ClientClosed {
                let was_stable = opened_at.is_some_and(|time| now >= time + limit);
                node.failure_count = if was_stable { 1 } else { node.failure_count.saturating_add(1) };
                let backoff = (interval * (1 << (node.failure_count - 1).min(16))).min(limit);
                node.next_connect_at = now + backoff.mul_f64(self.random.random_range(0.5..1.0));
                self.writable_nodes.insert(node_id);
                is_node_unreachable = node.connections.is_empty() && opened_at.is_none();
                self.schedule_connection(node_id, self.nodes.len(), timers, now);
            }
        }
        Some(ClosedConnection { node: node_id, reason, table, is_node_unreachable })
    }
}
