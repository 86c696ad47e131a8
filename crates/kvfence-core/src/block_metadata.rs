//! What a node keeps with a block besides its name, bytes and checksum.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::eviction::UseHistory;
use crate::first_child::FirstChild;
use crate::location::Placement;

/// The state that a block takes along to another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockMetadata {
    /// The hashes that locate the copy.
    pub placement: Placement,
    /// The time that counts against the tenant's maximum age, on the clock of the node that read it.
    pub age: Duration,
    /// See [`Commit::popularity`](crate::message::Commit::popularity).
    pub popularity: u32,
    /// Whether the block already has a first child. See [`FirstChild::to_moved`].
    pub first_child: FirstChild,
    /// The chain position and the value for eviction.
    pub history: UseHistory,
}
