//! What the membership thread asks of its node.

use std::sync::Arc;
use std::time::SystemTime;

use kvfence_core::lease::Lease;
use kvfence_core::membership::{PurgeHistory, PurgePosition, PurgeScope};
use kvfence_core::ring::{Epoch, Ring};

/// The node as the membership thread sees it. Calls come from that one thread and delay heartbeats,
/// so their time must not depend on the number of blocks. Each takes effect before it returns.
pub trait NodeHooks: Send + Sync {
    /// Creates an empty block store for `epoch`, which needs only the purges after `last_purge`. The node has
    /// no lease yet.
    fn begin_epoch(&self, epoch: Epoch, last_purge: PurgePosition);
    /// Drops the block store. The lease is already `None`.
    fn end_epoch(&self);
    /// Makes the matching blocks and reservations unusable, and returns the number of those blocks.
    fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope) -> u64;
    /// Records the revisions of the purges so far.
    fn set_purge_history(&self, _history: &PurgeHistory) {}
    /// Replaces the time on the wall clock at which the lease ends at the latest.
    fn set_wall_clock_limit(&self, _limit: Option<SystemTime>) {}
    /// Replaces the lease.
    fn set_lease(&self, lease: Option<Lease>);
    /// Replaces the ring.
    fn set_ring(&self, ring: Arc<Ring>);
    /// Whether the data path works. Heartbeats stop while it does not.
    fn is_making_progress(&self) -> bool;
    /// Whether the node rejects requests for lack of CPU time. Checks of its address may then time out in its queues.
    fn is_shedding_requests(&self) -> bool {
        false
    }
}
