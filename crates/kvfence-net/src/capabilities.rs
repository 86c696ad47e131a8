//! The optional features that a handshake negotiates.

use serde::{Deserialize, Serialize};

/// A set of optional protocol features, one bit each, with which a later release can share a ring with this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities(pub u64);

impl Capabilities {
    /// The sender of a move understands the decisions `Written`, `Unwritten` and `Later`.
    pub const WRITE_RECEIPTS: Self = Self(1);
    /// The client understands the reply `Overloaded`.
    pub const OVERLOAD_NOTICES: Self = Self(2);
    /// The features of this build.
    pub const SUPPORTED: Self = Self(Self::WRITE_RECEIPTS.0 | Self::OVERLOAD_NOTICES.0);

    /// Whether the set has each feature of `other`.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}
