//! The state of one node's membership, and its inputs and outputs.

mod admission;
mod peers;
mod planning;
mod results;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;

use super::admission::{Admission, Fingerprint, FormerMembership, Probes};
use super::handover::Handover;
use super::monitor::Monitor;
use super::promise::{Neighbors, PeerCall};
use super::purge::{PurgeCall, PurgeError, RunningPurges};
use super::purge_log::{PurgeDelay, PurgeHistory, PurgeLog, PurgePosition, PurgeScope, PurgedScopes};
use super::reachability::{AddressChecks, AddressReport, OwnAddress};
use super::records::Quarantine;
use super::registration::Registration;
use super::store::{HistoryId, Transaction};
use super::timing::Timing;
use crate::lease::Lease;
use crate::ring::RunLayout;
use crate::ring::{Epoch, Generation, Ring};
use crate::time::Timestamp;

/// The description of the node that a [`Machine`] registers.
#[derive(Clone, Debug)]
pub struct Config {
    /// See [`Member::name`](crate::ring::Member).
    pub name: Arc<str>,
    /// See [`Member::address`](crate::ring::Member).
    pub address: Arc<str>,
    /// See [`Member::weight`](crate::ring::Member).
    pub weight: u32,
    /// The layout of the ring while this node is its oldest member.
    pub run_layout: RunLayout,
    /// The protocol's durations.
    pub timing: Timing,
}

/// An instruction to the driver. Each must be complete before the next one starts, except that
/// `Transact` and `CallPeer` need only be started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Execute the transaction once, then call [`Machine::handle_result`] or [`Machine::handle_store_error`].
    Transact(Transaction),
    /// Send the request, and pass any reply to [`Machine::handle_peer_reply`] and any error to
    /// [`Machine::handle_peer_error`].
    CallPeer(PeerCall),
    /// Create an empty block store for the epoch, which needs only the purges after the position.
    BeginEpoch(Epoch, PurgePosition),
    /// Drop the epoch's block store.
    EndEpoch,
    /// Remove the matching blocks and reservations, then call [`Machine::record_purge_count`].
    ApplyPurge(PurgePosition, PurgeScope),
    /// Record the revisions of the purges so far.
    SetPurgeHistory(PurgeHistory),
    /// Replace the lease.
    SetLease(Option<Lease>),
    /// Replace the ring.
    SetRing(Arc<Ring>),
    /// Tell the operator that the node leaves, because no peer can reach its address.
    ReportUnreachable(AddressReport),
    /// Report the end of the purge that [`Machine::start_purge`] started with this id, and the number of
    /// blocks that it removed on all members.
    FinishPurge(u64, Result<u64, PurgeError>),
}

/// A summary of a [`Machine`]'s state for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The node has no registration and is trying to create one.
    #[default]
    Joining,
    /// The store has a new generation, and leases of an earlier one may still run.
    WaitingForOldLeases,
    /// Another registration has the node's name.
    WaitingForPredecessor,
    /// The members have other secrets than the node.
    SecretMismatch,
    /// The lease rests on a heartbeat.
    Serving,
    /// The lease rests on promises, because the store is unreachable.
    ServingOnPromises,
    /// The node serves, but its registration has weight 0 or is about to get it.
    Draining,
    /// The node has a registration but no lease.
    Fenced,
    /// No peer can reach the node at its advertised address. It leaves, and joins again once one can.
    Unreachable,
    /// The node waits out its lease before it deletes its registration.
    Leaving,
    /// The node has left. The machine has no further output.
    Left,
}

/// Counters since the machine was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    /// The phase at the time of the call.
    pub phase: Phase,
    /// Heartbeats that the store acknowledged.
    pub heartbeat_count: u64,
    /// Whether the last transaction failed or timed out.
    pub is_store_unreachable: bool,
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

/// The purpose of a transaction, where its result needs more than the common handling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    Other,
    ExtendQuarantine,
    Join,
    Heartbeat,
    Remove,
    /// The removal of a member with another secret.
    Replace,
    RecordPurges,
}

/// The transaction in flight.
#[derive(Clone, Debug)]
struct Pending {
    purpose: Purpose,
    sent_at: Timestamp,
    /// The members that it reads, or `None` if it reads all members.
    names: Option<Vec<Arc<str>>>,
    /// Whether it also reads the secrets of all members.
    reads_secrets: bool,
    /// The node's fingerprints when it was sent. A join or a heartbeat stores them.
    fingerprints: Vec<Fingerprint>,
}

/// What the node knows about the store's current generation.
#[derive(Clone, Debug, Default)]
struct View {
    generation: Option<Generation>,
    highest_revision: u64,
    /// The store has lost acknowledged writes, so the generation must be replaced.
    is_rolled_back: bool,
    /// The quarantine record, and a time after it was written.
    quarantine: Option<(Quarantine, Timestamp)>,
    ring: Arc<Ring>,
    /// Whether `ring` and `purges` had the store's version in the last result.
    is_ring_current: bool,
    neighbors: Neighbors,
    purges: PurgeLog,
    purged_scopes: PurgedScopes,
    /// The longest purge delay of a member of `ring`.
    ring_purge_delay: Duration,
    /// See [`PurgeHistory::mixed_ring_delay`]. Heartbeats write it while the store has a lower value.
    mixed_ring_delay: PurgeDelay,
    stored_mixed_ring_delay: PurgeDelay,
    /// [`PurgeHistory::mixed_ring_end`], and the revision of the last purge at that time.
    mixed_ring_end: Option<(Timestamp, u64)>,
    /// `None` unless the last read of all members included their secrets, and the node has not joined since.
    admission: Option<Admission>,
    monitor: Monitor,
}

/// One node's side of the membership protocol.
///
/// After each input, and at [`Machine::get_wake_time`], call [`Machine::poll`] and then drain
/// [`Machine::pop_output`]. Every `now` must be read after the event that it accompanies.
#[derive(Clone, Debug)]
pub struct Machine {
    config: Config,
    random_state: [u8; 32],
    view: View,
    /// See [`Machine::set_fingerprints`].
    fingerprints: Vec<Fingerprint>,
    /// The fingerprints in the last join or heartbeat that the store acknowledged.
    stored_fingerprints: Vec<Fingerprint>,
    former_membership: FormerMembership,
    /// Set once a running member has refused these fingerprints. Until this time the node neither removes members nor
    /// founds a ring, which would lock that cluster out after a partition or a wipe.
    refused_until: Option<Timestamp>,
    probes: Probes,
    /// Whether the node has removed a member with another secret since it last joined.
    has_replaced_member: bool,
    registration: Option<Registration>,
    /// The last incarnation that the node has generated.
    last_incarnation: Option<u64>,
    /// The incarnation of the last join attempt, which may have succeeded without an answer.
    join_incarnation: Option<u64>,
    /// Leases of an earlier generation may have been extended since the quarantine was last written.
    must_extend_quarantine: bool,
    /// The longest member timeout of the generations before the current quarantine.
    old_member_timeout: Duration,
    /// The earlier generations in which promises may still extend leases.
    handovers: Vec<Handover>,
    pending: Option<Pending>,
    /// Whether the last transaction had a result.
    is_store_reachable: bool,
    last_result_at: Timestamp,
    /// The id that accompanied the last result.
    history_id: HistoryId,
    /// Whether the last result was unproven. A promise then gives no lease, because a restored store can name removers
    /// that know nothing of an earlier removal.
    is_history_unproven: bool,
    /// The time of the next heartbeat or, without a registration, the next read.
    next_poll_at: Timestamp,
    /// The time between heartbeats, which is short after a ring change.
    poll_interval: Duration,
    /// Whether the last transaction was a heartbeat that renewed the lease.
    has_just_renewed: bool,
    purges: RunningPurges,
    /// Whether the node has stopped serving under its registration, in order to delete it.
    is_leaving: bool,
    /// Whether the node must not join again. Its heartbeats then have weight 0.
    is_stopping: bool,
    /// The incarnation whose departure is still to be written, because other nodes removed it during its leave.
    unrecorded_departure: Option<u64>,
    address_checks: AddressChecks,
    own_address: OwnAddress,
    outputs: VecDeque<Output>,
    statistics: Statistics,
}

impl Machine {
    /// Creates a machine that starts to join. `random_seed` must differ for every machine.
    pub fn new(config: Config, random_seed: [u8; 32]) -> Self {
        Self {
            poll_interval: config.timing.heartbeat_interval(),
            config,
            random_state: random_seed,
            view: View::default(),
            fingerprints: Vec::new(),
            stored_fingerprints: Vec::new(),
            former_membership: FormerMembership::default(),
            refused_until: None,
            probes: Probes::default(),
            has_replaced_member: false,
            registration: None,
            last_incarnation: None,
            join_incarnation: None,
            must_extend_quarantine: false,
            old_member_timeout: Duration::ZERO,
            handovers: Vec::new(),
            pending: None,
            is_store_reachable: false,
            last_result_at: Timestamp::ZERO,
            history_id: HistoryId::default(),
            is_history_unproven: false,
            next_poll_at: Timestamp::ZERO,
            has_just_renewed: false,
            purges: RunningPurges::default(),
            is_leaving: false,
            is_stopping: false,
            unrecorded_departure: None,
            address_checks: AddressChecks::default(),
            own_address: OwnAddress::default(),
            outputs: VecDeque::new(),
            statistics: Statistics::default(),
        }
    }

    /// Starts the work that is due at `now`.
    pub fn poll(&mut self, now: Timestamp) {
        // The heartbeat that reports a purge carries its count, which the driver has yet to record.
        let has_unapplied_purge = self.outputs.iter().any(|output| matches!(output, Output::ApplyPurge(..)));
        for (id, result) in self.purges.take_finished(now) {
            self.outputs.push_back(Output::FinishPurge(id, result));
        }
        self.check_addresses(now);
        self.probe_members(now);
        if self.pending.is_none() && !has_unapplied_purge {
            self.plan_transaction(now);
        }
        self.request_promises(now);
    }

    /// Replaces the fingerprints of the node's secrets. A machine that has never had any joins any ring, which suits a
    /// store that checks the secret itself.
    pub fn set_fingerprints(&mut self, fingerprints: Vec<Fingerprint>) {
        if self.fingerprints != fingerprints {
            self.reset_admission();
            self.fingerprints = fingerprints;
        }
    }

    /// Records that the node is too busy to answer in time, so that missing checks say nothing about its address.
    pub fn record_overload(&mut self, now: Timestamp) {
        self.own_address.restart_timer(now);
    }

    /// Returns the next instruction to the driver.
    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns the time of the next [`Machine::poll`] if no input arrives before it.
    pub fn get_wake_time(&self) -> Option<Timestamp> {
        let transaction_time =
            (self.pending.is_none() && !self.has_left()).then(|| self.get_transaction_time());
        let check_time = self.address_checks.get_round_time().filter(|_| self.registration.is_some());
        [transaction_time, check_time, self.get_promise_round_time(), self.purges.get_wake_time()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Starts a cluster-wide purge. [`Output::FinishPurge`] reports its end under `id`. Purges with the same `call`
    /// and `scope` take effect once, on whichever nodes they are started.
    pub fn start_purge(&mut self, id: u64, call: impl Into<PurgeCall>, scope: PurgeScope, now: Timestamp) {
        let call = call.into();
        let result = match &self.registration {
            Some(registration)
                if call
                    .ring_version
                    .is_some_and(|version| version.generation != registration.epoch.generation) =>
            {
                Err(PurgeError::GenerationMismatch)
            }
            Some(_) if self.purges.is_call_expired(call, &scope) => Err(PurgeError::CallExpired),
            Some(_) if !self.is_leaving && !self.is_stopping => {
                self.purges.start_purge(id, call.id, scope, now, self.config.timing.member_timeout)
            }
            _ => Err(PurgeError::NotMember),
        };
        if let Err(error) = result {
            self.outputs.push_back(Output::FinishPurge(id, Err(error)));
        }
    }

    /// Reports the number of blocks that the [`Output::ApplyPurge`] for `position` removed.
    pub fn record_purge_count(&mut self, position: PurgePosition, block_count: u64) {
        if let Some(registration) = &mut self.registration {
            registration.purge_counts.add_count(position, block_count);
        }
    }

    /// Sets the registration's weight to 0, so that the node owns no key but keeps its epoch and its lease.
    /// The node does not join again, so without a registration it has left.
    pub fn start_drain(&mut self) {
        self.is_stopping = true;
        self.is_leaving |= self.registration.is_none();
        if !self.is_leaving {
            self.next_poll_at = Timestamp::ZERO;
        }
    }

    /// Stops serving, but keeps sending heartbeats and running purges. The lease thus runs out before
    /// [`Machine::start_leave`].
    pub fn release_lease(&mut self) {
        self.start_drain();
        self.outputs.push_back(Output::SetLease(None));
        if let Some(registration) = &mut self.registration {
            registration.served_until.get_or_insert(registration.lease_end);
        }
    }

    /// Stops serving. The machine deletes the registration once the lease has run out.
    pub fn start_leave(&mut self) {
        self.is_stopping = true;
        self.stop_serving();
    }

    fn stop_serving(&mut self) {
        self.is_leaving = true;
        self.outputs.push_back(Output::SetLease(None));
        if let Some(registration) = &self.registration {
            // The margin covers clients whose clocks are slower than this node's.
            let grants_end_at = registration.served_until.unwrap_or(registration.lease_end)
                + self.config.timing.member_timeout / 12;
            // Other nodes count the departure as a vote, so the node's promises must have ended too.
            self.next_poll_at = grants_end_at.max(self.view.monitor.promises_end_at);
        }
    }

    /// Whether a leave is complete.
    pub fn has_left(&self) -> bool {
        self.is_stopping && self.registration.is_none() && self.unrecorded_departure.is_none()
    }

    /// Returns the end of the last promise that this node gave. No leave is complete before it.
    pub fn get_promise_end_time(&self) -> Timestamp {
        self.view.monitor.promises_end_at
    }

    /// Returns the counters and the phase at `now`.
    pub fn get_statistics(&self, now: Timestamp) -> Statistics {
        let phase = match &self.registration {
            None if self.is_stopping => Phase::Left,
            _ if self.own_address.is_excluded() && !self.is_stopping => Phase::Unreachable,
            None if self.view.quarantine.is_some() => Phase::WaitingForOldLeases,
            None if self.is_refused() => Phase::SecretMismatch,
            None if self.view.monitor.contains_member(&self.config.name) => Phase::WaitingForPredecessor,
            None => Phase::Joining,
            Some(_) if self.has_stopped_serving() => Phase::Leaving,
            Some(registration) if now >= registration.lease_end => Phase::Fenced,
            Some(_) if self.is_stopping => Phase::Draining,
            Some(Registration { renewed_at: Some(renewed_at), .. })
                if now < *renewed_at + self.config.timing.member_timeout =>
            {
                Phase::Serving
            }
            Some(_) => Phase::ServingOnPromises,
        };
        let is_store_unreachable = !self.is_store_reachable && self.statistics.store_error_count > 0;
        Statistics { phase, is_store_unreachable, ..self.statistics }
    }

    fn has_stopped_serving(&self) -> bool {
        self.is_leaving || self.registration.as_ref().is_some_and(|own| own.served_until.is_some())
    }

    fn publish_lease(&mut self) {
        if let Some(registration) = self.registration.as_ref().filter(|_| !self.has_stopped_serving()) {
            self.outputs.push_back(Output::SetLease(Some(registration.get_lease())));
        }
    }

    /// Abandons the registration, which is final.
    fn end_epoch(&mut self) {
        if self.registration.take().is_some() {
            self.is_leaving = self.is_stopping;
            self.address_checks = AddressChecks::default();
            self.outputs.extend([Output::SetLease(None), Output::EndEpoch]);
            let ids = self.purges.take_all().into_iter();
            self.outputs.extend(ids.map(|id| Output::FinishPurge(id, Err(PurgeError::NotMember))));
        }
    }

    fn generate_random<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        let mut reader = blake3::Hasher::new_keyed(&self.random_state).finalize_xof();
        reader.fill(&mut self.random_state);
        reader.fill(&mut bytes);
        bytes
    }
}
