//! Everything that the event queue delivers to a process, and the frames of a connection.

use kvfence_client::KeyChain;
use kvfence_client::state::{CallId, ConnectionId};
use kvfence_core::acceptance::LeaseEvidence;
use kvfence_core::membership::store::{Transaction, TransactionResult};
use kvfence_core::membership::{PeerCall, PeerReply};
use kvfence_core::message::purge::PurgeRequest;
use kvfence_core::message::{Commit, Request, ReservationId, ReserveRequest, Response};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;

use crate::checker::Payload;
use crate::ids::{HostId, SocketId};

pub enum Message {
    /// `restart_count` is the store's when the sender connected.
    Store {
        sender: HostId,
        restart_count: u64,
        transaction_id: u64,
        transaction: Transaction,
    },
    Node(NodeMessage),
    /// For the client with this index.
    Client(usize, ClientMessage),
}

pub enum NodeMessage {
    Wake,
    /// `result` is `None` if the connection was reset.
    StoreResult {
        transaction_id: u64,
        result: Option<TransactionResult>,
    },
    PeerRequest {
        sender: HostId,
        process_id: u64,
        call: PeerCall,
    },
    PeerReply {
        process_id: u64,
        call: PeerCall,
        reply: PeerReply,
    },
    Purge(PurgeRequest),
    Drain,
    Leave,
    MoveTimer {
        process_id: u64,
    },
    /// The node's drive has finished a job.
    DriveDone {
        process_id: u64,
        job_id: u64,
    },
    /// The node's core has finished a frame.
    CpuIdle {
        process_id: u64,
    },
    /// The socket has a frame or room to write, or a timer of its session is due.
    Ready(SocketId),
    /// The process paused after it had read this request, with its id, and then this time from its clock.
    PausedRequest(Box<(SocketId, u64, Request, Timestamp)>),
}

pub enum ClientMessage {
    /// The workload's next request arrives, unless its group's load has changed since it had this version.
    Arrival(u64),
    /// A request has computed these blocks, and stores them.
    Computed(KeyChain),
    Cancel(CallId),
    Deadline(CallId),
    Timeout,
    Tick(ConnectionId),
    /// The socket has a frame, or room to write.
    Ready(SocketId),
    SeedTimeout(SocketId),
    /// The check of the host cache for these blocks ends.
    CheckCache {
        call: CallId,
        blocks: Vec<(usize, Epoch)>,
    },
    /// The copying of these blocks from the host cache ends.
    Copy {
        call: CallId,
        evidence: LeaseEvidence,
        blocks: Vec<(usize, Commit)>,
    },
    Recheck,
}

/// A frame with a [`Payload`] follows the bytes that the link was charged for it.
#[derive(Clone)]
pub enum Frame {
    /// The handshake, in both directions.
    Hello,
    Reset,
    Request(u64, Request),
    Data(ReservationId, Payload),
    Response(u64, Response, Option<Payload>),
}

impl Frame {
    /// Returns the approximate size without payload.
    pub fn estimate_bytes(&self) -> u64 {
        use kvfence_core::message::Reply;
        let variable_bytes = match self {
            Self::Request(
                _,
                Request::Probe { batch, .. }
                | Request::Get { batch, .. }
                | Request::Reserve(ReserveRequest { batch, .. })
                | Request::GetAges(batch),
            ) => 32 * batch.keys.len(),
            Self::Response(_, Response { reply: Reply::Probed { commits, .. }, .. }, _) => 24 * commits.len(),
            Self::Response(_, Response { reply: Reply::Ring { ring, .. }, .. }, _) => 64 * ring.members.len(),
            Self::Response(_, Response { reply: Reply::Offer(offer), .. }, _) => 96 * offer.blocks.len(),
            _ => 0,
        };
        128 + variable_bytes as u64
    }
}
