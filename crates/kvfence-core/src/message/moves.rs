//! The messages with which a node takes over blocks from another. The receiver sends all requests but the
//! announcement, so it controls its own ingress and checks the sender's lease as a client does.

use serde::{Deserialize, Serialize};

use super::{Batch, CommitId};
use crate::block_metadata::BlockMetadata;
use crate::identity::Namespace;
use crate::keys::BlockKey;
use crate::membership::PurgePosition;
use crate::ring::Epoch;

/// The content of [`Request::Move`](crate::message::Request::Move).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum MoveRequest {
    /// Tells `receiver` that `sender` has `block_count` blocks for it. Answered by `Reply::Pong`.
    Announce { sender: Epoch, receiver: Epoch, block_count: u64 },
    /// Asks `sender` for the next blocks that `receiver` owns. Answered by `Reply::Offer`. Without the
    /// `receipt` for the last offer, that offer is repeated.
    List { sender: Epoch, receiver: Epoch, receipt: Option<Receipt> },
    /// Answered like `Request::Get`. It is no use of the blocks, and waits for the gets of all clients.
    Get(Batch),
}

/// Blocks that the receiver may get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Names the offer in its [`Receipt`].
    pub id: u64,
    /// A purge that the sender had applied before it read the `blocks`.
    pub last_purge: PurgePosition,
    /// The blocks, most valuable first. They are empty if the sender has no more.
    pub blocks: Vec<OfferedBlock>,
    /// The number of blocks that the sender has for the receiver, including `blocks`.
    pub pending_count: u64,
}

/// One block of an [`Offer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferedBlock {
    /// The block's namespace.
    pub namespace: Namespace,
    /// The block's key.
    pub key: BlockKey,
    /// The commit that `metadata` describes.
    pub commit_id: CommitId,
    /// What the block takes along.
    pub metadata: BlockMetadata,
}

/// The receiver's final decision on the blocks of an [`Offer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// See [`Offer::id`].
    pub offer_id: u64,
    /// For each block, whether the receiver has a commit of its key. One more entry, which earlier releases ignore, says
    /// that the receiver does not know whether clients can reach it.
    pub is_held: Vec<bool>,
}

impl Receipt {
    /// Stands for a missing receipt if some member has reached the receiver at its address. No offer has its id.
    pub const REACHED: Self = Self { offer_id: u64::MAX, is_held: Vec::new() };
}
