//! Everything that the event queue delivers to a host: network messages, timers and suspended steps.

use std::sync::Arc;

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::membership::store::{HistoryId, Transaction, TransactionResult};
use kvfence_core::membership::{PeerCall, PeerReply, PurgeScope};
use kvfence_core::message::{Commit, CommitOutcome, ReservationId};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use kvfence_node::store::{CommittedBlock, Reservation};

use crate::network::HostId;

pub enum Message {
    /// `restart_count` is the store's when the sender connected.
    Store {
        sender: HostId,
        restart_count: u64,
        transaction_id: u64,
        transaction: Transaction,
    },
    Node(NodeMessage),
    Client(ClientMessage),
}

/// A client's request. The reply carries it back, in place of a table of pending calls.
#[derive(Clone)]
pub struct Call {
    pub client: HostId,
    pub node: HostId,
    pub epoch: Epoch,
    pub namespace: Namespace,
    pub key: BlockKey,
    pub sent_at: Timestamp,
}

/// The rest of a put after the reservation.
pub struct Upload {
    pub call: Call,
    pub attempt_id: usize,
    pub reservation: ReservationId,
    pub unsent_bytes: Vec<u8>,
    /// `None` if the writer abandons the put.
    pub commit: Option<Checksum>,
}

pub enum NodeMessage {
    Wake,
    /// `result` is `None` if the connection was reset.
    StoreResult {
        transaction_id: u64,
        result: Option<(TransactionResult, HistoryId)>,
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
    Purge(PurgeScope),
    Leave,
    GetRing {
        client: HostId,
    },
    Get(Call),
    /// The second step of a get, after the lease check.
    SendBlock {
        call: Call,
        grant: LeaseGrant,
        block: Arc<CommittedBlock>,
        commit: Commit,
    },
    Ping {
        hit: Box<Hit>,
        sent_at: Timestamp,
    },
    Reserve(Call),
    Upload {
        process_id: u64,
        upload: Upload,
    },
    /// The second step of a commit, after the lease check.
    Commit {
        upload: Upload,
        grant: LeaseGrant,
        reservation: Box<Reservation>,
        checksum: Checksum,
    },
}

/// A node's answer to a get.
pub struct Hit {
    pub call: Call,
    pub grant: LeaseGrant,
    pub commit: Commit,
    pub bytes: Vec<u8>,
}

pub enum ClientMessage {
    Tick,
    Ring { ring: Arc<Ring>, is_confirmed: bool },
    Block(Box<Hit>),
    Missing(Call),
    Pong { hit: Box<Hit>, sent_at: Timestamp, grant: LeaseGrant, commit: Option<Commit> },
    Reserved { call: Call, process_id: u64, reservation: ReservationId, attempt_id: usize },
    Committed { call: Call, grant: LeaseGrant, outcome: CommitOutcome },
}
