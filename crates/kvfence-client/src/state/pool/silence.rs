//! Times the silence of connections and nodes, in ticks of a connection's thread, which stop while the client is paused.

use super::{ConnectionPool, Pending, Phase};
use crate::outcome::Reason;
use crate::state::action::{Action, ConnectionId, NodeId, TICK};

/// The stall timeout is at least this many of a node's shortest round trips.
const MIN_STALL_ROUND_TRIPS: u32 = 4;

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
        (connection.silent_ticks, connection.node_silent_ticks, connection.has_stalled) = (0, 0, false);
        self.nodes.get_mut(&connection.node).into_iter().for_each(|node| node.progress_count += 1);
    }

    /// Counts a tick. Unless the connection waits for nothing, returns its node and whether that has stalled.
    pub(in crate::state) fn handle_tick(
        &mut self,
        id: ConnectionId,
        has_progress: bool,
    ) -> Option<(NodeId, bool)> {
        let connection = self.connections.get_mut(&id)?;
        connection.is_watched = false;
        let (node_id, phase) = (connection.node, connection.phase);
        let node = self.nodes.get(&node_id)?;
        if matches!(phase, Phase::Closing(_)) || !connection.table.awaits_reply() && phase == Phase::Open {
            (connection.silent_ticks, connection.node_silent_ticks, connection.has_stalled) = (0, 0, false);
            self.close_retired_connections(node_id);
            return None;
        }
        let has_node_progress = connection.seen_progress_count != node.progress_count;
        connection.seen_progress_count = node.progress_count;
        connection.node_silent_ticks = if has_node_progress { 0 } else { connection.node_silent_ticks + 1 };
        connection.silent_ticks += 1;
        if has_progress && phase == Phase::Connecting {
            // The kernel of a paused node also accepts connections, so this must not delay the stall of another one.
            (connection.silent_ticks, connection.node_silent_ticks) = (0, 0);
        } else if has_progress {
            self.record_progress(id);
        }
        let connection = &self.connections[&id];
        let stall_timeout =
            self.settings.stall_timeout.max(self.get_min_round_trip(node_id) * MIN_STALL_ROUND_TRIPS);
        let is_dead = TICK * connection.silent_ticks >= self.settings.get_connection_timeout();
        let is_stalled = TICK * connection.node_silent_ticks >= stall_timeout
            && (is_dead && !connection.has_stalled || connection.table.has_request(Pending::is_read));
        if is_dead {
            self.close_connection(id, Reason::NodeStalled);
        }
        Some((node_id, is_stalled))
    }
}
