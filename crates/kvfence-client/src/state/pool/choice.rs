//! Chooses the connection for a request.

use kvfence_core::time::Timestamp;

use super::{ConnectionPool, Phase};
use crate::state::action::{ConnectionId, NodeId};

/// A connection with this much payload outstanding is busy, and a further one is opened.
const BUSY_BYTES: usize = 1 << 20;

impl ConnectionPool {
    pub(super) fn list_open_connections(&self, node: NodeId) -> impl Iterator<Item = ConnectionId> {
        let connections = self.nodes.get(&node).into_iter().flat_map(|node| node.connections.iter().copied());
        let open = connections.filter(|id| self.connections[id].phase == Phase::Open);
        let has_current = open.clone().any(|id| !self.connections[&id].is_retiring);
        let current = open.filter(move |id| self.connections[id].is_retiring != has_current);
        let have_all_stalled = current.clone().all(|id| self.connections[&id].has_stalled);
        current.filter(move |id| self.connections[id].has_stalled == have_all_stalled)
    }

    /// Returns the node's least busy open connection.
    pub(in crate::state) fn find_open_connection(&self, node: NodeId) -> Option<ConnectionId> {
        self.list_open_connections(node).min_by_key(|id| self.connections[id].table.count_load_bytes())
    }

    /// Returns the node's least busy connections, between one and `count`. A request waits for a handshake only if
    /// no connection is open; further ones are opened for later requests.
    pub(in crate::state) fn choose_connections(
        &mut self,
        node: NodeId,
        count: usize,
        now: Timestamp,
    ) -> Vec<ConnectionId> {
        let mut chosen: Vec<_> = self.list_open_connections(node).collect();
        if chosen.is_empty() {
            let opening = self.nodes[&node].connections.first().copied();
            return vec![opening.unwrap_or_else(|| self.open_connection(node, now))];
        }
        let get_load = |id: &ConnectionId| self.connections[id].table.count_load_bytes();
        chosen.sort_by_key(get_load);
        let busy_count = chosen.iter().filter(|id| get_load(id) >= BUSY_BYTES).count();
        let expected_count = (count + busy_count).min(self.get_connection_limit());
        if now >= self.nodes[&node].next_connect_at {
            (self.nodes[&node].connections.len()..expected_count)
                .for_each(|_| _ = self.open_connection(node, now));
        }
        chosen.truncate(count);
        chosen
    }

    pub(in crate::state) fn choose_connection(&mut self, node: NodeId, now: Timestamp) -> ConnectionId {
        self.choose_connections(node, 1, now)[0]
    }

    /// Returns the connection that has been silent the longest, so that the ping also keeps it from its timeout.
    pub(in crate::state) fn choose_ping_connection(&mut self, node: NodeId, now: Timestamp) -> ConnectionId {
        let connection = self
            .list_open_connections(node)
            .max_by_key(|id| (self.connections[id].silent_ticks, self.connections[id].table.awaits_reply()));
        connection.unwrap_or_else(|| self.choose_connection(node, now))
    }

    /// Returns a connection that uses at most half of its reservation limit, and its room.
    pub(in crate::state) fn choose_upload_connection(
        &mut self,
        node: NodeId,
        limit_bytes: usize,
        now: Timestamp,
    ) -> Option<(ConnectionId, usize)> {
        let preferred = self.choose_connection(node, now);
        std::iter::once(preferred).chain(self.list_open_connections(node)).find_map(|id| {
            let used_bytes = self.connections[&id].table.upload_bytes();
            (used_bytes <= limit_bytes / 2).then(|| (id, limit_bytes - used_bytes))
        })
    }
}
