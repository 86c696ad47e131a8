//! The messages with which a node takes over blocks from another. The receiver sends all requests but the
//! announcement, so it controls its own ingress and checks the sender's lease as a client does.

use std::time::Duration;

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
    /// Tells `receiver` that `sender` has `block_count` blocks for it. Answered by `Reply::Announced`, or
    /// rejected if `receiver` cannot get them.
    Announce { sender: Epoch, receiver: Epoch, block_count: u64 },
    /// Asks `sender` for the next blocks of which `receiver` is a target. Answered by `Reply::Offer`. Without the
    /// `receipt` for the last offer, that offer is repeated.
    List { sender: Epoch, receiver: Epoch, receipt: Option<Receipt> },
    /// Answered like `Request::Get`. It is no use of the blocks, and waits for the gets of all clients, unless it
    /// is for replicas.
    Get(Batch),
}

/// Blocks that the receiver may get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Names the offer in its [`Receipt`]. The sender's epoch uses it once.
    pub id: u64,
    /// The ring in which the receiver is a target of the `blocks`. The receiver decides only under a ring that is no older.
    /// It is 0 in an overdue drain.
    pub member_revision: u64,
    /// A purge that the sender had applied before it read the `blocks`.
    pub last_purge: PurgePosition,
    /// The blocks, most valuable first. It may be empty although the sender has more.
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
    /// Whether the block is only on the sender's disk. Its `metadata` then has no history of uses.
    pub is_on_disk: bool,
    /// Whether the sender, which is the first target, keeps its copy and will redirect readers to the receiver's.
    pub is_replica: bool,
}

/// The receiver's decisions on the blocks of an [`Offer`]. The epochs of the request and the offer's id bind it to
/// one sender, one receiver and one member revision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// See [`Offer::id`].
    pub offer_id: u64,
    /// One for each offered block.
    pub decisions: Vec<Decision>,
}

/// What the receiver has done with an offered block. The last three need the capability `WRITE_RECEIPTS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// It has a copy, as a target of the offered placement. That copy may never get a record.
    Held {
        /// The age of that copy at some time after the offer, if it is older than the offered one.
        higher_age: Option<Duration>,
    },
    /// It does not take the block, which counts as evicted.
    Declined,
    /// It is no target in its newer ring.
    NotTarget,
    /// It has applied a purge of the block, which the sender has yet to apply.
    Purged,
    /// Like `Held`, and a drive that is in use has written the copy.
    Written {
        /// See `Held`.
        higher_age: Option<Duration>,
    },
    /// Like `Held`, but a drive has yet to write the copy. A sender with a record keeps that, and offers it again.
    Unwritten {
        /// See `Held`.
        higher_age: Option<Duration>,
        /// Whether no drive of the receiver is in use.
        is_disk_out_of_use: bool,
    },
    /// It has no copy for a reason that will pass. A sender with a record keeps that, and offers it again.
    Later {
        /// See `Unwritten`.
        is_disk_out_of_use: bool,
    },
}

impl Decision {
    /// Returns what the decision means for a sender without a record of the block, or without the capability.
    #[must_use]
    pub fn ignore_record(self) -> Self {
        match self {
            Self::Written { higher_age } | Self::Unwritten { higher_age, .. } => Self::Held { higher_age },
            Self::Later { .. } => Self::Declined,
            decision => decision,
        }
    }
}
