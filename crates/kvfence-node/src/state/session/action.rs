//! What a session asks of its driver.

use std::ops::Range;
use std::sync::Arc;

use kvfence_core::membership::PeerRequest;
use kvfence_core::message::purge::PurgeRequest;
use kvfence_core::message::{ReservationId, Response};

use crate::state::store::CommittedBlock;

/// What the driver does for a request.
#[derive(Debug)]
pub enum Action {
    /// Nothing: the request has no answer, or a later write carries it.
    None,
    /// Sends the response under the request's id.
    Respond(Response),
    /// Passes the frame's payload to `NodeSession::receive_data`.
    ReceiveData(ReservationId),
    /// Makes the call, and sends its reply under the request's id.
    Call(NodeCall),
    /// Lets the thread's other connections run before the next request.
    Yield,
}

/// An authorized request that needs I/O.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant is the request of the same name")]
pub enum NodeCall {
    CollectStatus,
    Peer(PeerRequest),
    Purge(PurgeRequest),
}

/// A request that ends its connection.
#[derive(Debug)]
pub struct ProtocolViolation(pub &'static str);

/// A frame's payload.
pub enum Payload {
    /// A byte range of a block.
    Block(Arc<CommittedBlock>, Range<usize>),
    /// This many zeros.
    Zeros(usize),
}

impl Payload {
    /// The payload's size.
    pub fn byte_count(&self) -> usize {
        match self {
            Self::Block(_, range) => range.len(),
            Self::Zeros(byte_count) => *byte_count,
        }
    }
}

/// A frame of a write.
pub struct OutgoingFrame {
    /// The request that it answers.
    pub request_id: u64,
    /// The message.
    pub response: Response,
    /// The bytes that follow the message.
    pub payload: Option<Payload>,
}
