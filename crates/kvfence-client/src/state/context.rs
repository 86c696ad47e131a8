//! What a call may use while it handles an event.

use std::collections::VecDeque;

use kvfence_core::message::Request;
use kvfence_core::time::Timestamp;

use super::action::{Action, CallId, NodeId};
use super::pool::ConnectionPool;
use super::request::Pending;
use super::router::Router;
use crate::outcome::Reason;

pub(super) struct Context<'a> {
    pub(super) now: Timestamp,
    pub(super) call: CallId,
    pub(super) router: &'a Router,
    pub(super) pool: &'a mut ConnectionPool,
    pub(super) actions: &'a mut VecDeque<Action>,
}

impl Context<'_> {
    /// Returns why no request may go to the node.
    pub(super) fn find_failure(&self, node: NodeId) -> Option<Reason> {
        self.router.find_failure(node).or_else(|| self.pool.is_queue_full(node).then_some(Reason::QueueFull))
    }

    /// Sends `request` on the node's least busy connection.
    pub(super) fn send_request(&mut self, node: NodeId, request: Request, pending: Pending) {
        let connection = self.pool.choose_connection(node, self.now);
        self.pool.send_request(connection, request, pending, self.now);
    }
}
