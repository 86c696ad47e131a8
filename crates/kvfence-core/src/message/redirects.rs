//! How a node with a backlog sends a reader to another copy of a hot block. `journal/hot-runs.md` has the reasons.
//!
//! A redirect is only a hint. The redirecting node keeps its copy, and the reader returns to it unless the other node
//! queues the block. No redirect therefore changes where a reader searches, or what it takes for a miss.

use serde::{Deserialize, Serialize};

use super::Commit;

/// Whether a node may answer a get with [`Admission::Redirected`](super::Admission::Redirected).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Redirection {
    /// It may not.
    Forbidden,
    /// It may for a run that would wait behind more than `max_backlog_bytes`. If that run is hot and has no replica, the
    /// node has one made.
    Allowed { max_backlog_bytes: u64 },
    /// The get follows a redirect. The node may send the reader back if its backlog exceeds `max_backlog_bytes`. The
    /// get is a use of the replica.
    Followed { max_backlog_bytes: u64 },
    /// It may not, and the replica to which it has redirected the reader is gone.
    ReplicaAbsent,
}

/// The other copy of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirect {
    /// The [`Epoch::incarnation`](crate::ring::Epoch::incarnation) of the member that has it.
    pub incarnation: u64,
    /// The payload behind which the block's run would have waited.
    pub backlog_bytes: u64,
    /// The redirecting node's own copy, which later probes will find.
    pub commit: Commit,
}
