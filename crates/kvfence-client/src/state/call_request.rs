//! What a call asks for, and how its results name a node.

use std::time::Duration;

use kvfence_core::keys::KeyChain;
use kvfence_core::message::Purpose;
use kvfence_core::time::Timestamp;

use crate::config::LookupMode;
use crate::outcome::Operation;

/// Identifies one registration of a member. No id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct NodeId(pub(super) u64);

/// The arguments of a call.
#[derive(Clone, Debug)]
pub struct CallRequest {
    /// The kind of call.
    pub operation: Operation,
    /// The blocks. Actions refer to them by their index in this slice.
    pub keys: KeyChain,
    /// The time of the call's entry.
    pub started_at: Timestamp,
    /// The time from `started_at` to the deadline.
    pub timeout: Duration,
    /// Whether a read continues behind the first block that is not a hit.
    pub allow_holes: bool,
    /// What a lookup counts as. Other operations have the default.
    pub lookup_mode: LookupMode,
}

impl CallRequest {
    /// Returns the purpose of a read's probes, or `None` for a store.
    pub(super) fn get_purpose(&self) -> Option<Purpose> {
        match (self.operation, self.lookup_mode) {
            (Operation::Store, _) => None,
            (Operation::Restore, _) => Some(Purpose::Restore),
            (Operation::Lookup, LookupMode::Recheck) => Some(Purpose::Recheck),
            (Operation::Lookup, _) => Some(Purpose::Lookup),
        }
    }
}
