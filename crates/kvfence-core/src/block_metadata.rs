//! What a node keeps with a block besides its name, bytes and checksum.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::eviction::UseHistory;
use crate::first_child::FirstChild;

/// The state that a block takes along to another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockMetadata {
    /// The short hash of the key that selected the block's node. Its owner is the block's owner.
    pub placement_hash: u64,
    /// The time that counts against the tenant's maximum age, on the clock of the node that read it.
    pub age: Duration,
    /// See [`Commit::popularity`](crate::message::Commit::popularity).
    pub popularity: u32,
    /// Whether the block already has a first child. See [`FirstChild::to_moved`].
    pub first_child: FirstChild,
    /// The chain position and the value for eviction.
    pub history: UseHistory,
}
