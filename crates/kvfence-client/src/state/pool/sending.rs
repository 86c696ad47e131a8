//! Starts and ends the requests and uploads of a connection.

use kvfence_core::message::{Request, ReservationId, ReserveOutcome};
use kvfence_core::time::Timestamp;

use super::{AwaitedBlocks, ConnectionPool, Pending, Upload};
use crate::outcome::Reason;
use crate::state::action::{Action, ConnectionId, NodeId};

impl ConnectionPool {
    /// Sends a frame that gets no reply.
    pub(in crate::state) fn send_message(&mut self, connection: ConnectionId, request: Request) {
        self.actions.push_back(Action::Send { connection, request_id: 0, request });
    }

    pub(in crate::state) fn send_request(
        &mut self,
        connection: ConnectionId,
        request: Request,
        pending: Pending,
        now: Timestamp,
    ) {
        self.send_with(connection, pending, now, |request_id| Action::Send {
            connection,
            request_id,
            request,
        });
    }

    /// Sends a ping whose reply matters only for its ring version, and as a sign that the client's link works.
    pub(in crate::state) fn send_plain_ping(&mut self, connection: ConnectionId, now: Timestamp) {
        self.send_request(connection, Request::Ping { payload_bytes: 0 }, Pending::RingVersion, now);
    }

    /// Registers a request, queues the action that sends it, and returns its id.
    pub(in crate::state) fn send_with(
        &mut self,
        id: ConnectionId,
        pending: Pending,
        now: Timestamp,
        create_action: impl FnOnce(u64) -> Action,
    ) -> u64 {
        // A tick wakes the connection's thread, which costs as much as the request. An inquiry has its own timer.
        if !matches!(pending, Pending::Ages { .. }) || self.get_table(id).awaits_reply() {
            self.watch_connection(id);
        }
        let request_id = self.get_table(id).insert_request(pending, now);
        self.actions.push_back(create_action(request_id));
        request_id
    }

    pub(in crate::state) fn take_request(&mut self, id: ConnectionId, request_id: u64) -> Option<Pending> {
        let connection = self.connections.get_mut(&id)?;
        let pending = connection.table.take_request(request_id)?;
        if matches!(pending, Pending::Reserve(_)) {
            self.writable_nodes.insert(connection.node);
        }
        Some(pending)
    }

    /// Tells the node to drop the rest of a get, if any is left.
    pub(in crate::state) fn cancel_get(&mut self, id: ConnectionId, request_id: u64) {
        if self.take_request(id, request_id).is_some() {
            self.send_message(id, Request::Cancel { request_id });
        }
    }

    /// Sends the payload of `upload`.
    pub(in crate::state) fn start_upload(
        &mut self,
        connection: ConnectionId,
        reservation: ReservationId,
        upload: Upload,
    ) {
        self.actions.push_back(Action::Upload {
            connection,
            call: upload.call,
            index: upload.index,
            reservation,
        });
        if !self.get_table(connection).insert_upload(reservation, upload) {
            // The node issued one reservation id twice, so a commit could name another block's bytes.
            self.close_connection(connection, Reason::BadFrame);
        }
    }

    /// Returns `None` if the connection is closing, and then `handle_closed` returns the upload.
    pub(in crate::state) fn take_upload(
        &mut self,
        id: ConnectionId,
        reservation: ReservationId,
    ) -> Option<Upload> {
        let (node, _) = self.find_open(id)?;
        self.writable_nodes.insert(node);
        self.get_table(id).take_upload(reservation)
    }

    /// Ends an upload without a commit.
    pub(in crate::state) fn abort_upload(&mut self, id: ConnectionId, reservation: ReservationId) {
        if self.take_upload(id, reservation).is_some() {
            self.send_message(id, Request::Abort { reservation });
        }
    }

    /// Releases a reservation that no call needs, if `outcome` has one.
    pub(in crate::state) fn abort_reservation(&mut self, id: ConnectionId, outcome: ReserveOutcome) {
        if let ReserveOutcome::Granted(reservation) = outcome {
            self.send_message(id, Request::Abort { reservation });
        }
    }

    /// Stops waiting for the node, and returns the blocks that may go to another one now. A get could still write to a
    /// caller's memory, so its blocks follow with [`Self::finish_abandonment`]. The connections stay open, because an
    /// overloaded node also stalls, and handshakes would keep it overloaded.
    pub(in crate::state) fn abandon_calls(&mut self, node: NodeId, reason: Reason) -> Vec<AwaitedBlocks> {
        self.writable_nodes.insert(node);
        let mut blocks = Vec::new();
        for connection in self.nodes[&node].connections.clone() {
            let (abandoned_blocks, get_ids) = self.get_table(connection).abandon_calls();
            blocks.extend(abandoned_blocks);
            self.actions.extend(get_ids.into_iter().map(|request_id| Action::Abandon {
                connection,
                request_id,
                reason,
            }));
        }
        blocks
    }

    /// Cancels a withdrawn get, and returns its node and its blocks.
    ///
    /// A get that has begun continues, unless its node has failed. Only
    /// the end of the connection then stops its payload, and the blocks follow with `handle_closed`.
    pub(in crate::state) fn finish_abandonment(
        &mut self,
        (id, request_id): (ConnectionId, u64),
        reason: Reason,
        is_withdrawn: bool,
    ) -> Option<(NodeId, AwaitedBlocks)> {
        let connection = self.connections.get(&id)?;
        let blocks =
            Some(connection.node).zip(connection.table.find_request(request_id)?.pending.list_blocks());
        if !is_withdrawn {
            if reason != Reason::Overloaded {
                self.close_connection(id, reason);
            }
            return None;
        }
        self.cancel_get(id, request_id);
        blocks
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use kvfence_core::ring::{Epoch, Generation, Member, MemberState};

    use super::*;
    use crate::state::action::{CallId, Settings};
    use crate::state::timers::Timers;

    const NODE: NodeId = NodeId(1);
    const NOW: Timestamp = Timestamp::ZERO;

    /// Returns a pool with two open connections to [`NODE`], neither of which has a tick due.
    fn create_idle_pool() -> (ConnectionPool, [ConnectionId; 2]) {
        let settings = Settings {
            seed_count: 1,
            thread_count: 1,
            connections_per_node: Some(2),
            stall_timeout: Duration::from_millis(200),
            has_host_cache: false,
            credential_version: 0,
            random_seed: 0,
            reports: Default::default(),
        };
        let epoch = Epoch { generation: Generation([0; 16]), revision: 1, incarnation: 1 };
        let member =
            Member { name: "a".into(), address: "a:1".into(), epoch, weight: 1, state: MemberState::Active };
        let mut pool = ConnectionPool::new(settings, 0);
        pool.add_node(NODE, Arc::new(member), 0, 1, &mut Timers::default(), NOW);
        let ids = [(); 2].map(|()| pool.open_connection(NODE, Timestamp::ZERO));
        for id in ids {
            pool.handle_connected(id, NOW);
            pool.handle_tick(id, false);
        }
        pool.actions.clear();
        (pool, ids)
    }

    fn send_age_request(pool: &mut ConnectionPool, connection: ConnectionId) -> u64 {
        let pending = Pending::Ages { call: CallId(1), indexes: vec![0] };
        let request = Request::Ping { payload_bytes: 0 };
        pool.send_with(connection, pending, NOW, |request_id| Action::Send {
            connection,
            request_id,
            request,
        })
    }

    fn answer_request(pool: &mut ConnectionPool, connection: ConnectionId, request_id: u64) {
        pool.record_reply(connection, request_id);
        pool.take_request(connection, request_id);
    }

    fn take_watched_connections(pool: &mut ConnectionPool) -> Vec<ConnectionId> {
        let find_connection =
            |action| if let Action::Watch { connection } = action { Some(connection) } else { None };
        pool.actions.drain(..).filter_map(find_connection).collect()
    }

    #[test]
    fn request_for_ages_starts_ticks_only_behind_an_unanswered_one() {
        let (mut pool, [id, _]) = create_idle_pool();
        let request_id = send_age_request(&mut pool, id);
        answer_request(&mut pool, id, request_id);
        send_age_request(&mut pool, id);
        assert_eq!(take_watched_connections(&mut pool), []);
        send_age_request(&mut pool, id);
        assert_eq!(take_watched_connections(&mut pool), [id]);
    }

    #[test]
    fn connection_that_owes_ages_gets_the_ticks_and_the_ping() {
        for index in 0..2 {
            let (mut pool, ids) = create_idle_pool();
            send_age_request(&mut pool, ids[index]);
            pool.watch_waiting_connections(NODE);
            assert_eq!(take_watched_connections(&mut pool), [ids[index]]);
            assert_eq!(pool.choose_ping_connection(NODE, NOW), ids[index]);
        }
    }

    #[test]
    fn retiring_connection_is_closed_after_its_reply_with_ages() {
        let (mut pool, [id, _]) = create_idle_pool();
        let request_id = send_age_request(&mut pool, id);
        pool.set_credential_version(1, &mut Timers::default(), NOW);
        let new_id = pool.open_connection(NODE, Timestamp::ZERO);
        pool.handle_connected(new_id, NOW);
        pool.handle_tick(new_id, false);
        pool.actions.clear();
        assert!(pool.find_open(id).is_some());
        answer_request(&mut pool, id, request_id);
        take_watched_connections(&mut pool).into_iter().for_each(|id| _ = pool.handle_tick(id, false));
        assert!(pool.find_open(id).is_none());
    }
}
