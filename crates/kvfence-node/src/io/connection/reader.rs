//! Reads a connection's requests, passes them to its session and carries out the actions.

use std::convert::Infallible;
use std::future::poll_fn;
use std::task::Poll;

use kvfence_core::credential::Claims;
use kvfence_core::message::{Rejection, Reply, Request, ReservationId};
use kvfence_net::clock::read_clock;
use kvfence_net::{NetError, Receiver};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::error::{ConnectionError, compute_transfer_timeout};
use super::shared::SharedState;
use crate::io::node::Node;
use crate::io::scratch_eraser::schedule_scratch_erasure;
use crate::state::session::{Action, NodeCall, ProtocolViolation};
use crate::status::NodeStatus;

/// The most purges and membership messages of a connection in progress. Further ones are rejected.
const MAX_MEMBERSHIP_CALL_COUNT: usize = 64;

pub(super) struct Reader<'a> {
    receiver: Receiver,
    node: &'a Node,
    claims: &'a Claims,
    thread_index: usize,
    shared: &'a Mutex<SharedState>,
}

impl<'a> Reader<'a> {
    pub(super) fn new(
        receiver: Receiver,
        node: &'a Node,
        claims: &'a Claims,
        thread_index: usize,
        shared: &'a Mutex<SharedState>,
    ) -> Self {
        Self { receiver, node, claims, thread_index, shared }
    }

    pub(super) async fn read_requests(&mut self) -> Result<Infallible, ConnectionError> {
        loop {
            let frame = self.receiver.receive::<Request>().await?;
            let queue_delay = self.receiver.measure_queue_delay();
            let (request_id, payload_bytes, now) = (frame.request_id, frame.payload_bytes, read_clock());
            self.node.watchdogs()[self.thread_index].record_request(now);
            let action = self.shared.lock().session.handle_request(frame, queue_delay, now);
            match action.map_err(|ProtocolViolation(cause)| NetError::Protocol(cause))? {
                Action::None => {}
                Action::Respond(response) => self.shared.lock().pending.push(request_id, &response, None),
                Action::ReceiveData(reservation) => self.receive_data(reservation, payload_bytes).await?,
                Action::Call(call) => {
                    let reply = self.start_call(request_id, call);
                    if let Some(reply) = reply.unwrap_or_else(|rejection| Some(Reply::Rejected(rejection))) {
                        self.shared.lock().pending.push(
                            request_id,
                            &self.node.state().create_response(reply),
                            None,
                        );
                    }
                }
                Action::Yield => tokio::task::yield_now().await,
            }
            // The writer wakes the task when it takes a full buffer.
            poll_fn(|_| if self.shared.lock().is_full() { Poll::Pending } else { Poll::Ready(()) }).await;
        }
    }

    async fn receive_data(&mut self, id: ReservationId, byte_count: usize) -> Result<(), ConnectionError> {
        let shared = self.shared;
        let transfer = self.receiver.receive_payload(|bytes| {
            schedule_scratch_erasure();
            shared.lock().session.receive_data(id, bytes, read_clock());
        });
        let result = timeout(compute_transfer_timeout(byte_count), transfer).await;
        Ok(result.map_err(|_| ConnectionError::StalledWriter)??)
    }

    /// Returns `None` if the reply comes later.
    fn start_call(&self, request_id: u64, call: NodeCall) -> Result<Option<Reply>, Rejection> {
        match call {
            NodeCall::CollectStatus => {
                let status = NodeStatus::collect(self.node, self.claims);
                let json = serde_json::to_string(&status).expect("the status is serializable");
                Ok(Some(Reply::Status { json }))
            }
            NodeCall::Peer(request) => {
                let membership = self.node.get_membership()?;
                self.spawn_call(request_id, async move {
                    Reply::Peer(membership.handle_peer_request(request).await)
                })
            }
            NodeCall::Purge(request) => {
                let membership = self.node.get_membership()?;
                self.spawn_call(request_id, async move {
                    match membership.purge(request).await {
                        Ok(reply) => Reply::Purge(reply),
                        Err(error) => Reply::Rejected(Rejection::Failed(error.to_string())),
                    }
                })
            }
        }
    }

    fn spawn_call(
        &self,
        request_id: u64,
        call: impl Future<Output = Reply> + Send + 'static,
    ) -> Result<Option<Reply>, Rejection> {
        let calls = &mut self.shared.lock().membership_calls;
        if calls.len() >= MAX_MEMBERSHIP_CALL_COUNT {
            return Err(Rejection::Overloaded);
        }
        calls.spawn(async move { (request_id, call.await) });
        Ok(None)
    }
}
