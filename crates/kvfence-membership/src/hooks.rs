//! What the membership thread asks of its node.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use kvfence_core::lease::Lease;
use kvfence_core::membership::{ClaimError, PurgeHistory, PurgePosition, PurgeScope, Release, RestartKey};
use kvfence_core::ring::{Epoch, Ring};

/// The node as the membership thread sees it. Calls come from that one thread and delay heartbeats,
/// so their time must not depend on the number of blocks. Each takes effect before it returns.
pub trait NodeHooks: Send + Sync {
    /// Creates an empty block store for `epoch`, which needs none of the purges in `history`. The node has
    /// no lease yet.
    fn begin_epoch(&self, epoch: Epoch, history: Arc<PurgeHistory>);
    /// Drops the block store. The lease is already `None`.
    fn end_epoch(&self);
    /// Makes the matching blocks and reservations unusable, and returns the number of those blocks. The
    /// purge is already in the node's history.
    fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope) -> u64;
    /// Replaces the epoch's history of purges.
    fn set_purge_history(&self, history: Arc<PurgeHistory>);
    /// Replaces the time on the wall clock at which the lease ends at the latest.
    fn set_wall_clock_limit(&self, _limit: Option<SystemTime>) {}
    /// Replaces the lease.
    fn set_lease(&self, lease: Option<Lease>);
    /// Replaces the ring. Each later reply carries its version, and each later reserve is checked against it.
    fn set_ring(&self, ring: Arc<Ring>);
    /// Returns the highest `RingVersion::member_revision` under which the current epoch has handed over all of its
    /// blocks and reservations, or 0.
    fn get_handed_over_revision(&self) -> u64;

    /// Returns whether the node cannot get its blocks from most of the members that have some.
    fn has_failed_sources(&self) -> bool {
        false
    }
    /// Returns for how long peers may keep the key of an epoch's disk. With zero, they get none. It is read once.
    fn get_restart_timeout(&self) -> Duration {
        Duration::ZERO
    }
    /// Records the key that the new epoch deposits.
    fn set_restart_key(&self, _key: RestartKey) {}
    /// Returns the earlier epoch whose disk the node has yet to import or discard. It stays `Standby` until then.
    fn get_claimed_epoch(&self) -> Option<Epoch> {
        None
    }
    /// Starts to import the disk of `epoch`, or discards it.
    fn finish_claim(&self, _epoch: Epoch, _result: Result<Release, ClaimError>) {}
    /// Whether the data path works. Heartbeats stop while it does not.
    fn is_making_progress(&self) -> bool;
    /// Whether the node rejects requests for lack of CPU time. Checks of its address may then time out in its queues.
    fn is_shedding_requests(&self) -> bool {
        false
    }
    /// Whether the node has closed a connection since the last call, at its connection limit or for other TLS settings.
    /// That may have been a check of its address, which then fails although the address leads to the node.
    fn take_refusal(&self) -> bool {
        false
    }
}
