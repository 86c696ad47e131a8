//! What a connection and the scheduler tell each other.

use std::net::IpAddr;

/// Names an open connection. Ids are small and are reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub usize);

/// Names a queued get or ping. Ids rise in arrival order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId(pub(super) u64);

/// The resources that a connection's payload passes.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// The I/O thread that serves it.
    pub thread_index: usize,
    /// The client's address.
    pub host: IpAddr,
    /// Whether the client runs on the node's host.
    pub is_same_host: bool,
    /// The size of one TCP segment.
    pub segment_bytes: u64,
}

/// The right to send payload now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendGrant {
    /// The transfer to continue. It may have been cancelled since.
    pub transfer: TransferId,
    /// The most bytes to send.
    pub byte_count: u64,
}

/// What a connection did with its [`SendGrant`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SendResult {
    /// The payload that it sent.
    pub sent_bytes: u64,
    /// The payload that the transfer still has.
    pub remaining_bytes: u64,
    /// Whether it stopped within a block, so that its next grant must be for the same transfer.
    pub is_block_open: bool,
}

/// The state of a connection's socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delivery {
    /// The bytes of all taken grants that the client has not acknowledged, whether sent or not.
    pub unacknowledged_bytes: u64,
    /// Whether bytes wait although none is on its way, as behind a closed receive window.
    pub is_blocked: bool,
}
