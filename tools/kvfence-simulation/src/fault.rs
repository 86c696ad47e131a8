//! The faults that the system must survive, and the defects that the checks must detect.

use std::time::Duration;

use kvfence_core::membership::{PurgeScope, Timing};

use crate::network::{HostId, Link};

/// An event in the environment.
#[derive(Clone, Debug)]
pub enum Fault {
    /// Stops a host. A paused store executes the waiting transactions when it resumes.
    Pause(HostId, Duration),
    /// Stops a host and its clock, as a paused virtual machine.
    Freeze(HostId, Duration),
    /// Drops the messages from the first hosts to the second hosts.
    CutOneWay(Vec<HostId>, Vec<HostId>, Duration),
    /// Drops the messages between the first hosts and the second hosts.
    Cut(Vec<HostId>, Vec<HostId>, Duration),
    /// Drops the messages between the hosts and all other hosts.
    Isolate(Vec<HostId>, Duration),
    /// Drops the peers' requests to a node, as an inbound firewall rule does. Its own requests get replies.
    BlockAddress(HostId, Duration),
    /// Replaces a host's link.
    SetLink(HostId, Link),
    /// Ends a node's process. Its address refuses connections.
    Kill(HostId),
    /// Replaces a node's process by a new one at the same address.
    Restart(HostId),
    /// Asks a node to move its blocks to the others and then to leave, as SIGTERM does.
    Drain(HostId),
    /// Asks a node to leave without a drain.
    Leave(HostId),
    /// Starts a node with this name at a new address.
    AddNode(String),
    /// Changes the timing of the node processes that start later.
    SetTiming(Timing),
    /// Asks a node to purge.
    Purge(HostId, PurgeScope),
    /// Asks a node to purge, with the operator's statement that no node runs which the store does not list.
    PurgeWithOldNodesStopped(HostId, PurgeScope),
    /// Empties the store.
    WipeStore,
    /// Ends all connections to the store, which keeps its contents.
    RestartStore,
    /// Saves a snapshot of the store.
    SaveSnapshot,
    /// Restarts the store from the snapshot with this many later ones, if there is such a snapshot. The store of
    /// a new cluster cannot be restored.
    RestoreSnapshot(usize),
    /// Restores the last snapshot and closes no connection, as a revert of a virtual machine does.
    RevertStore,
    /// Advances the store's revision by this much, as another application's writes do.
    AdvanceRevision(u64),
}

/// A deliberate bug in the simulation's own code that bypasses one protection of the product.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// The client replaces the writer's checksum by that of the received bytes.
    SkipChecksum,
    /// The client counts a grant from its receipt.
    CountLeaseFromReceipt,
    /// The client takes over a renewal's lease time across a purge.
    RenewAcrossPurge,
    /// The client answers a probe from its host cache, without the owner.
    SkipRevalidation,
    /// The client checks a cached block against its cached commit, whatever commit and epoch the owner has now.
    TrustCachedCommit,
    /// The host cache finds a block by its key alone.
    ShareCacheAcrossTenants,
    /// The client ignores the remaining age of a block.
    IgnoreRemainingAge,
    /// The node commits a complete block without a commit request.
    CommitWithoutRequest,
    /// The node keeps its block store when its epoch changes.
    KeepBlocksAcrossEpochs,
    /// The node serves after its lease has ended.
    SkipLeaseCheck,
    /// The node does not apply purges.
    SkipPurge,
    /// The receiver of a move takes its own last purge as the sender's.
    MoveAcrossPurge,
    /// The receiver of a move counts the block's age from zero.
    ResetAgeInMove,
    /// The receiver of a move takes the sender's lease as endless.
    IgnoreSenderLease,
    /// The receiver of a move replaces the writer's checksum by that of the received bytes.
    SkipChecksumInMove,
    /// A node imports the disk of its previous epoch although no peer has released its key.
    ImportWithoutRelease,
    /// A node takes its own last purge as that of the checkpoint.
    SkipPurgeInImport,
    /// A node ignores the time that has passed since its predecessor's clock began.
    ResetAgeInImport,
    /// The node takes every answer of a remover as a promise.
    TreatDeclineAsPromise,
    /// A wiped store starts as a new cluster, without a quarantine.
    SkipQuarantine,
    /// Every purge states that no unlisted node runs.
    AssumeOldNodesStopped,
    /// The node reports no change of the members in its replies.
    HideMemberRevision,
    /// An active node's block store gets no later ring.
    SkipRingChange,
    /// Clocks drift by 15%.
    ExceedDriftMargin,
}
