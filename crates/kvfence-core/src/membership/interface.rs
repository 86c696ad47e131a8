//! What a [`Machine`](super::Machine) takes from its driver and gives to it.

use std::sync::Arc;

use serde::Serialize;

use super::peer::{PeerCall, RestartKey};
use super::purge_history::PurgeHistory;
use super::records::{AddressReport, Fingerprint, PurgePosition, PurgeScope};
use super::restart_keys::{ClaimError, Release};
use super::store::Transaction;
use super::timing::Timing;
use crate::lease::Lease;
use crate::purge::{PurgeReply, PurgeWait};
use crate::ring::{Epoch, MemberState, Ring, RunLayout};

/// The number of purge calls that one node runs at once.
pub(super) const MAX_CALL_COUNT: usize = 32;

/// The description of the node that a machine registers.
#[derive(Clone, Debug)]
pub struct Config {
    /// See [`Member::name`](crate::ring::Member).
    pub name: Arc<str>,
    /// See [`Member::address`](crate::ring::Member).
    pub address: Arc<str>,
    /// See [`Member::weight`](crate::ring::Member).
    pub weight: u32,
    /// The node joins only a ring that has this layout or no members.
    pub run_layout: RunLayout,
    /// The protocol's durations.
    pub timing: Timing,
}

/// An instruction to the driver. Each must be complete before the next one starts, except that
/// `Transact` and `CallPeer` need only be started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Execute the transaction once, then call `handle_result` or `handle_store_error`.
    Transact(Transaction),
    /// Send the request, and pass any reply to `handle_peer_reply` and any error to `handle_peer_error`.
    CallPeer(PeerCall),
    /// Create an empty block store for the epoch, which needs none of the purges in the history.
    BeginEpoch(Epoch, Arc<PurgeHistory>),
    /// Record the key that the new epoch deposits with its peers.
    SetRestartKey(RestartKey),
    /// Import or discard the disk of the epoch in `set_claimed_epoch`.
    FinishClaim(Epoch, Result<Release, ClaimError>),
    /// Drop the epoch's block store.
    EndEpoch,
    /// Remove the matching blocks and reservations, then call `record_purge_count`.
    ApplyPurge(PurgePosition, PurgeScope),
    /// Replace the epoch's history of purges.
    SetPurgeHistory(Arc<PurgeHistory>),
    /// Replace the lease.
    SetLease(Option<Lease>),
    /// Replace the ring.
    SetRing(Arc<Ring>),
    /// Accept only the secrets with these fingerprints. A purge with any other would not reach this node.
    SetLinkedFingerprints(Vec<Fingerprint>),
    /// Tell the operator that the node leaves, because no peer can reach its address.
    ReportUnreachable(AddressReport),
    /// Tell the operator that the node at this address serves in a ring on another store.
    ReportSecondRing(Arc<str>),
    /// Answer the call that `start_purge` started with this id.
    FinishPurge(u64, Result<PurgeReply, PurgeError>),
}

/// Why a purge is not known to be complete. Repeating a purge is safe.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PurgeError {
    #[error("the node is stopping, is not a member of the ring, or stopped being one during the purge")]
    NotMember,
    #[error("the node already runs {MAX_CALL_COUNT} purges")]
    TooManyPurges,
    #[error("the membership store did not confirm the purge before the timeout")]
    StoreUnavailable,
    #[error("the purge is recorded, but the membership store became unreachable before it was complete")]
    Unconfirmed,
    #[error("too many purges have followed the call for the node to tell whether it has taken effect")]
    CallExpired,
    #[error("the call began in another generation of the membership store, and may have taken effect there")]
    GenerationMismatch,
}

/// A summary of a machine's state for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The node has no registration and is trying to create one.
    #[default]
    Joining,
    /// The ring has no members, and leases that a wipe or restore of the store has hidden may still run.
    WaitingForOldLeases,
    /// Another registration has the node's name.
    WaitingForPredecessor,
    /// The ring's members have another run length than the node.
    RunLengthMismatch,
    /// The lease rests on a heartbeat.
    Serving,
    /// The lease rests on promises, because the store is unreachable.
    ServingOnPromises,
    /// The node serves, and hands its blocks over.
    Draining,
    /// The node's epoch has ended, and the store is unreachable.
    Fenced,
    /// No peer can reach the node at its advertised address. It leaves, and joins again once one can.
    Unreachable,
    /// The node waits out its lease before it deletes its registration.
    Leaving,
    /// The node has left. The machine has no further output.
    Left,
}

/// The state at one time, and counters since the machine was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    /// See [`Phase`].
    pub phase: Phase,
    /// The node's state in its ring, while it has an epoch.
    pub member_state: Option<MemberState>,
    /// The run length of the ring, while that has members.
    pub ring_run_length: Option<u8>,
    /// Whether the node knows that no node serves which a wipe or restore of the store has hidden.
    pub is_witness: bool,
    /// Silent nodes that have lost their names, and may serve until their outage limit.
    pub lost_member_count: u64,
    /// Rings with other secrets, or on other stores, that send heartbeats under the cluster name.
    pub foreign_ring_count: u64,
    /// Whether one of those is on another store, so that no purge completes.
    pub has_second_store: bool,
    /// Whether one of those is larger than the node's ring, or is older and as large. The members of its own ring that share
    /// no secret with the node count as such a ring.
    pub has_larger_ring: bool,
    /// Whether one of the node's secrets belongs to one of those rings, or most members have none of them.
    pub has_secret_conflict: bool,
    /// Purges that are recorded and not complete.
    pub pending_purge_count: u64,
    /// What a purge that began now would wait for, other than leases.
    pub purge_wait: Option<PurgeWait>,
    /// Whether the last transaction failed or timed out.
    pub is_store_unreachable: bool,
    /// Heartbeats that the store acknowledged.
    pub heartbeat_count: u64,
    /// Transactions without a usable result.
    pub store_error_count: u64,
    /// Compactions of etcd's history that were due and not done. The driver counts them.
    pub compaction_failure_count: u64,
    /// Reads of the whole member list.
    pub ring_read_count: u64,
    /// Epochs that this node began.
    pub epoch_count: u64,
    /// Registrations of other processes that this node deleted.
    pub removal_count: u64,
    /// Promises that this node gave.
    pub promise_count: u64,
    /// Purges that this node applied.
    pub purge_count: u64,
}
