//! Times the silence of connections and nodes, in ticks of a connection's thread, which stop while the client is paused.

use std::time::Duration;

use super::{Connection, ConnectionPool, Pending, Phase, RequestKind, RequestTable};
use crate::outcome::Reason;
use crate::state::action::{Action, CallId, ConnectionId, NodeId, TICK};

/// Counts the consecutive ticks in which a count of progress has not changed.
#[derive(Default)]
pub(super) struct SilenceCounter {
    seen_progress_count: u64,
    tick_count: u32,
    /// The highest `tick_count` since the connection's own last progress.
    max_tick_count: u32,
}

impl SilenceCounter {
    fn count_tick(&mut self, progress_count: u64) {
        let has_progress = std::mem::replace(&mut self.seen_progress_count, progress_count) != progress_count;
        self.tick_count = if has_progress { 0 } else { self.tick_count + 1 };
        self.max_tick_count = self.max_tick_count.max(self.tick_count);
    }
}

/// What a connection that waits for its node has seen.
pub(in crate::state) struct Silence {
    pub(in crate::state) node: NodeId,
    /// The time without progress on any connection to the node, and on any connection at all.
    pub(in crate::state) node_duration: Duration,
    pub(in crate::state) client_duration: Duration,
    /// The longest `client_duration` within this silence.
    pub(in crate::state) max_client_duration: Duration,
    /// Whether the stall timeout applies to what it waits for, such as a read.
    pub(in crate::state) may_stall: bool,
    /// Whether it waits for a reserve that follows no payload.
    pub(in crate::state) awaits_reserve: bool,
    pub(in crate::state) is_connecting: bool,
}

impl Connection {
    fn end_silence(&mut self) {
        (self.silent_ticks, self.node_silence.tick_count, self.client_silence.tick_count) = (0, 0, 0);
        (self.node_silence.max_tick_count, self.client_silence.max_tick_count) = (0, 0);
    }
}

impl ConnectionPool {
    /// Marks the node's connections that owe a reply as stalled. If another one is open, removes the breaker's ping
    /// from them, and returns whether there was one.
    pub(in crate::state) fn record_stall(&mut self, node: NodeId) -> bool {
        for id in &self.nodes[&node].connections {
            let connection = self.connections.get_mut(id).expect("the connection exists");
            connection.has_stalled = connection.table.awaits_reply();
        }
        self.list_open_connections(node).any(|id| !self.connections[&id].has_stalled)
            && self.nodes[&node].connections.clone().into_iter().any(|id| self.get_table(id).remove_ping())
    }

    /// Resumes the ticks of the node's stalled connections, so that each reaches its timeout if it stays silent.
    pub(in crate::state) fn watch_stalled_connections(&mut self, node: NodeId) {
        let connections = self.nodes[&node].connections.iter().copied();
        for id in Vec::from_iter(connections.filter(|id| self.connections[id].has_stalled)) {
            self.watch_connection(id);
        }
    }

    /// Starts the ticks of the node's connections that owe a reply. A request for ages does not start them by itself.
    pub(in crate::state) fn watch_waiting_connections(&mut self, node: NodeId) {
        let connections = self.nodes.get(&node).into_iter().flat_map(|node| node.connections.iter().copied());
        for id in Vec::from_iter(connections.filter(|id| self.connections[id].table.awaits_reply())) {
            self.watch_connection(id);
        }
    }

    /// Asks for the connection's next tick.
    pub(in crate::state) fn watch_connection(&mut self, id: ConnectionId) {
        let connection = self.connections.get_mut(&id).expect("the connection exists");
        if !std::mem::replace(&mut connection.is_watched, true) {
            self.actions.push_back(Action::Watch { connection: id });
        }
    }

    pub(in crate::state) fn record_reply(&mut self, id: ConnectionId, request_id: u64) {
        self.get_table(id).record_reply(request_id);
        self.record_progress(id);
        if self.connections[&id].is_retiring {
            // The tick closes it if it is idle by then.
            self.watch_connection(id);
        }
    }

    pub(in crate::state) fn record_progress(&mut self, id: ConnectionId) {
        let connection = self.connections.get_mut(&id).expect("the connection exists");
        connection.end_silence();
        connection.has_stalled = false;
        self.progress_count += 1;
        self.nodes.get_mut(&connection.node).into_iter().for_each(|node| node.progress_count += 1);
    }

    /// Whether the node has unanswered payload, and all of it is of calls for which `is_running` does not hold.
    pub(in crate::state) fn has_only_obsolete_payload(
        &self,
        node: NodeId,
        is_running: impl Fn(CallId) -> bool,
    ) -> bool {
        let blocks = self.iter_tables(node).flat_map(RequestTable::list_blocks);
        let mut blocks = blocks
            .filter(|blocks| matches!(blocks.kind, RequestKind::Upload | RequestKind::Commit))
            .peekable();
        blocks.peek().is_some() && blocks.all(|blocks| !is_running(blocks.call))
    }

    /// Counts a tick. Returns `None` if the connection waits for nothing.
    pub(in crate::state) fn handle_tick(&mut self, id: ConnectionId, has_progress: bool) -> Option<Silence> {
        let connection = self.connections.get_mut(&id)?;
        connection.is_watched = false;
        let (node_id, phase) = (connection.node, connection.phase);
        let node = self.nodes.get(&node_id)?;
        if matches!(phase, Phase::Closing(_)) || !connection.table.awaits_reply() && phase == Phase::Open {
            connection.end_silence();
            connection.has_stalled = false;
            self.close_retired_connections(node_id);
            return None;
        }
        connection.node_silence.count_tick(node.progress_count);
        connection.client_silence.count_tick(self.progress_count);
        connection.silent_ticks += 1;
        if has_progress && phase == Phase::Connecting {
            // The kernel of a paused node also accepts connections, so this must not delay the stall of another one.
            connection.end_silence();
            self.progress_count += 1;
        } else if has_progress {
            self.record_progress(id);
        }
        let connection = &self.connections[&id];
        let is_dead = TICK * connection.silent_ticks >= self.settings.get_connection_timeout();
        let silence = Silence {
            node: node_id,
            node_duration: TICK * connection.node_silence.tick_count,
            client_duration: TICK * connection.client_silence.tick_count,
            max_client_duration: TICK * connection.client_silence.max_tick_count,
            may_stall: is_dead && !connection.has_stalled || connection.table.has_request(Pending::is_read),
            awaits_reserve: connection.table.upload_bytes() > 0
                && !self.iter_tables(node_id).any(RequestTable::has_payload),
            is_connecting: phase == Phase::Connecting,
        };
        if is_dead {
            self.close_connection(id, Reason::NodeStalled);
        }
        Some(silence)
    }
}
