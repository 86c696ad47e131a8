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

    /// Registers a request, queues the action that sends it, and returns its id.
    pub(in crate::state) fn send_with(
        &mut self,
        id: ConnectionId,
        pending: Pending,
        now: Timestamp,
        create_action: impl FnOnce(u64) -> Action,
    ) -> u64 {
        self.watch_connection(id);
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
