//! Checks the invariants against the true time and the true contents of the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::membership::PurgeScope;
use kvfence_core::message::ReservationId;
use kvfence_core::ring::{Epoch, Generation, Ring};
use kvfence_node::store::CommittedBlock;

use crate::network::{HostId, SocketId};

/// The real bytes of every block. Links are charged the block size of its workload.
pub const PAYLOAD_BYTES: usize = 48;
pub type Payload = [u8; PAYLOAD_BYTES];

/// A client must notice a freeze if it has had an answer from the node in this time before it.
const MAX_READING_AGE: Duration = Duration::from_secs(1);
/// The time from a freeze until such a client accepts no earlier lease: the lease and `MAX_READING_AGE`, with drift.
const FREEZE_DETECTION_TIME: Duration = Duration::from_secs(9);

/// A broken invariant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// I1: a hit is not what a writer sent for its key.
    WrongBytes,
    /// I2: a hit is a put without a commit, or one that the node refused.
    UncommittedHit,
    /// I3: a block reached the epoch that served or sent it by neither its put nor a chain of moves and imports.
    CrossedEpoch,
    /// I3: a node committed a moved block after the removal of the sender's epoch or of its own.
    MovedAfterRemoval,
    /// I3: a node committed a moved block after the end of the sender's lease.
    MovedAfterLease,
    /// I3: two registrations had one epoch.
    EpochIssuedTwice,
    /// I3: a node's lease ran past the removal of its epoch.
    LeaseAfterRemoval,
    /// I3: a new generation got a member while a lease from a heartbeat of another one ran.
    LeaseAfterQuarantine,
    /// I3: promises extended a lease beyond the outage limit.
    LeaseAfterOutageLimit,
    /// I3: a client accepted a hit or a commit under a removed epoch.
    AcceptedAfterRemoval,
    /// A client accepted a block after a purge of it had returned.
    PurgedHit,
    /// A client accepted a block that had reached its tenant's maximum age.
    ExpiredHit,
    /// A node kept a copy of which it is no candidate in its own ring.
    MisplacedCopy,
    /// A client reported `not_found` for a block that members held throughout the call.
    FalseMiss,
    /// I1: a block was written to the caller's memory after it had been accepted.
    OverwrittenHit,
    /// I7: another tenant's bytes reached a caller's memory.
    ForeignBytes,
    /// I4: a running client ended a call after its deadline.
    LateCall,
    /// A call ended twice.
    RepeatedResult,
    /// I6: a client kept a call, or entries for one, after the faults and the requests had ended.
    UndrainedClient,
    /// The cluster did not serve with one complete ring after the faults ended.
    NoRecovery,
}

/// What happened in a run. They show that the run exercised what the checks are about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names document the fields")]
pub struct Counters {
    pub get_count: u64,
    pub hit_count: u64,
    pub cached_hit_count: u64,
    pub rejected_hit_count: u64,
    pub commit_count: u64,
    pub disk_read_count: u64,
    pub import_count: u64,
    pub imported_block_count: u64,
    pub move_get_count: u64,
    pub move_count: u64,
    pub moved_hit_count: u64,
    /// Gets that followed a redirect, and those that then returned because the replica was gone.
    pub redirected_get_count: u64,
    pub absent_replica_count: u64,
    pub transaction_count: u64,
    pub entry_read_count: u64,
    pub peer_call_count: u64,
    pub removal_count: u64,
    pub generation_count: u64,
    pub promise_renewal_count: u64,
    pub purge_count: u64,
    pub restore_count: u64,
    /// Removed epochs whose key a restore brought back.
    pub restored_removed_epoch_count: u64,
    /// Hits under an epoch that the store had forgotten in a wipe or a restore.
    pub hidden_hit_count: u64,
    /// Reports of `not_found` that were compared with the members' blocks.
    pub checked_miss_count: u64,
}

impl std::ops::AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        self.get_count += other.get_count;
        self.cached_hit_count += other.cached_hit_count;
        self.hit_count += other.hit_count;
        self.rejected_hit_count += other.rejected_hit_count;
        self.disk_read_count += other.disk_read_count;
        self.commit_count += other.commit_count;
        self.import_count += other.import_count;
        self.imported_block_count += other.imported_block_count;
        self.move_get_count += other.move_get_count;
        self.move_count += other.move_count;
        self.moved_hit_count += other.moved_hit_count;
        self.redirected_get_count += other.redirected_get_count;
        self.absent_replica_count += other.absent_replica_count;
        self.transaction_count += other.transaction_count;
        self.entry_read_count += other.entry_read_count;
        self.peer_call_count += other.peer_call_count;
        self.removal_count += other.removal_count;
        self.generation_count += other.generation_count;
        self.promise_renewal_count += other.promise_renewal_count;
        self.purge_count += other.purge_count;
        self.restore_count += other.restore_count;
        self.restored_removed_epoch_count += other.restored_removed_epoch_count;
        self.hidden_hit_count += other.hidden_hit_count;
        self.checked_miss_count += other.checked_miss_count;
    }
}

/// One attempt to put a block. Its bytes are unique, so a hit identifies it.
pub struct Attempt {
    pub namespace: Namespace,
    pub key: BlockKey,
    pub epoch: Epoch,
    /// The epochs to which the block has moved.
    receivers: Vec<Epoch>,
    reserved_at: Duration,
    /// The true time of the node's commit.
    pub committed_at: Option<Duration>,
    /// The true time at which the block reaches the maximum age.
    pub expires_at: Option<Duration>,
    /// The writer sent the commit, and has not reported that nothing was committed.
    pub is_commit_possible: bool,
}

impl Attempt {
    fn has_reached(&self, epoch: Epoch) -> bool {
        self.epoch == epoch || self.receivers.contains(&epoch)
    }

    fn has_name(&self, (namespace, key): (&Namespace, BlockKey)) -> bool {
        (&self.namespace.tenant, &self.namespace.model_version, self.key)
            == (&namespace.tenant, &namespace.model_version, key)
    }
}

#[derive(Default)]
struct EpochHistory {
    has_begun: bool,
    /// The node's clock has stopped once, so its leases and ages may be too long.
    has_frozen_clock: bool,
    /// The true time of the first freeze, until the node next extends its lease.
    frozen_since: Option<Duration>,
    /// For each client, the start of the last call that accepted an answer before the first freeze.
    last_calls: BTreeMap<HostId, Duration>,
    /// The end of the lease without promises.
    heartbeat_lease_end: Duration,
    /// The epoch issues no grant from this time on, and no block may move from it.
    latest_lease_end: Duration,
    /// A peer or the node itself has deleted its record, even if a restore has undone that.
    is_removed: bool,
}

/// A block that a client has reported as `not_found`.
pub struct Miss {
    pub namespace: Namespace,
    pub key: BlockKey,
    /// The true time of the call's start.
    pub started_at: Duration,
}

#[derive(Default)]
pub struct Checker {
    pub violations: BTreeSet<Violation>,
    pub counters: Counters,
    pub attempts: Vec<Attempt>,
    /// The attempt of each reservation, by the node's socket.
    pub attempt_ids: BTreeMap<(SocketId, u64), usize>,
    /// The latest epoch of each node.
    latest_epochs: BTreeMap<HostId, Epoch>,
    /// The nodes whose clocks have stopped since their latest epochs began.
    frozen_hosts: BTreeSet<HostId>,
    epochs: BTreeMap<Epoch, EpochHistory>,
    /// The ring that the store has.
    pub ring: Ring,
    /// The generations that have had a member, or that a restore has brought back.
    opened_generations: BTreeSet<Generation>,
    /// The true time of the last wipe or restore, or at which a node last applied a purge.
    pub blocks_lost_at: Duration,
    /// The misses that the world has yet to compare with the nodes' blocks.
    pub misses: Vec<Miss>,
    /// The scope and start time of each completed purge.
    purges: Vec<(PurgeScope, Duration)>,
}

pub fn generate_payload(attempt_id: usize) -> Payload {
    std::array::from_fn(|index| (attempt_id as u64).to_le_bytes()[index % 8])
}

fn decode_attempt_id(payload: &Payload) -> Option<usize> {
    let attempt_id = u64::from_le_bytes(*payload.first_chunk()?) as usize;
    (*payload == generate_payload(attempt_id)).then_some(attempt_id)
}

pub fn read_payload(block: &CommittedBlock) -> Payload {
    let mut bytes = block.memory().iter_slices().flatten();
    std::array::from_fn(|_| *bytes.next().expect("a block has PAYLOAD_BYTES bytes"))
}

impl Checker {
    pub fn record_attempt(
        &mut self,
        namespace: &Namespace,
        key: BlockKey,
        epoch: Epoch,
        now: Duration,
    ) -> usize {
        let namespace = namespace.clone();
        self.attempts.push(Attempt {
            namespace,
            key,
            epoch,
            receivers: Vec::new(),
            reserved_at: now,
            committed_at: None,
            expires_at: None,
            is_commit_possible: false,
        });
        self.attempts.len() - 1
    }

    pub fn find_attempt_id(&self, socket: SocketId, reservation: ReservationId) -> Option<usize> {
        self.attempt_ids.get(&(socket, reservation.0)).copied()
    }

    pub fn get_attempt_id(&self, socket: SocketId, reservation: ReservationId) -> usize {
        self.find_attempt_id(socket, reservation).expect("the node granted the reservation")
    }

    pub fn record_commit_request(&mut self, socket: SocketId, reservation: ReservationId) {
        let attempt_id = self.get_attempt_id(socket, reservation);
        self.attempts[attempt_id].is_commit_possible = true;
    }

    /// Records what a store reported to its caller.
    pub fn record_store_result(&mut self, attempt_id: usize, may_be_committed: bool) {
        let attempt = &mut self.attempts[attempt_id];
        attempt.is_commit_possible &= may_be_committed;
        let is_violated = !may_be_committed && attempt.committed_at.is_some();
        self.report_if(is_violated, Violation::UncommittedHit);
    }

    fn find_attempt(&self, payload: &Payload) -> Option<&Attempt> {
        self.attempts.get(decode_attempt_id(payload)?)
    }

    /// Records that `receiver` has committed `payload`, which it read from `sender`.
    pub fn record_move(&mut self, sender: Epoch, receiver: Epoch, payload: &Payload, now: Duration) {
        self.counters.move_count += 1;
        let Some(attempt) = decode_attempt_id(payload).and_then(|id| self.attempts.get_mut(id)) else {
            return self.report_if(true, Violation::WrongBytes);
        };
        let has_crossed_epoch = !attempt.has_reached(sender);
        attempt.receivers.push(receiver);
        self.report_if(has_crossed_epoch, Violation::CrossedEpoch);
        // The receiver times the sender's lease.
        let has_frozen_clock = self.has_frozen_clock(sender) || self.has_frozen_clock(receiver);
        let is_fenced = self.is_fenced(sender) || self.is_fenced(receiver);
        self.report_if(is_fenced && !self.has_frozen_clock(receiver), Violation::MovedAfterRemoval);
        let has_lease_ended = now >= self.epochs[&sender].latest_lease_end;
        self.report_if(has_lease_ended && !has_frozen_clock, Violation::MovedAfterLease);
    }

    /// Records that `target` has imported `payloads` from the disk of `source`. No member held them until `now`.
    pub fn record_import(&mut self, (source, target): (Epoch, Epoch), payloads: Vec<Payload>, now: Duration) {
        self.counters.import_count += 1;
        self.counters.imported_block_count += payloads.len() as u64;
        self.blocks_lost_at = now;
        for payload in payloads {
            let attempt =
                &mut self.attempts[decode_attempt_id(&payload).expect("the drive has a put's bytes")];
            let has_crossed_epoch = !attempt.has_reached(source);
            attempt.receivers.push(target);
            self.report_if(has_crossed_epoch, Violation::CrossedEpoch);
        }
    }

    /// Whether no response under `epoch` may pass a final check any more.
    fn is_fenced(&self, epoch: Epoch) -> bool {
        let history = &self.epochs[&epoch];
        history.is_removed && !history.has_frozen_clock
    }

    /// Whether `client` may accept a lease of `epoch` that a freeze has extended.
    fn may_overlook_freeze(&self, client: HostId, epoch: Epoch, now: Duration) -> bool {
        let history = &self.epochs[&epoch];
        let must_notice =
            history.frozen_since.zip(history.last_calls.get(&client)).is_some_and(|(since, &called_at)| {
                since <= called_at + MAX_READING_AGE && now >= since + FREEZE_DETECTION_TIME
            });
        history.has_frozen_clock && (!must_notice || self.frozen_hosts.contains(&client))
    }

    pub fn has_frozen_clock(&self, epoch: Epoch) -> bool {
        self.epochs[&epoch].has_frozen_clock
    }

    /// Exempts the epoch of `host` from the invariants on time, and its next one, whose join may be under way.
    pub fn record_frozen_clock(&mut self, host: HostId, now: Duration) {
        self.frozen_hosts.insert(host);
        if let Some(&epoch) = self.latest_epochs.get(&host) {
            let history = self.epochs.entry(epoch).or_default();
            if !std::mem::replace(&mut history.has_frozen_clock, true) {
                history.frozen_since = Some(now);
            }
        }
    }

    /// Checks bytes that reach the memory of a call for `namespace`, whether or not they become a hit.
    pub fn check_tenant(&mut self, namespace: &Namespace, payload: &Payload) {
        let is_foreign =
            self.find_attempt(payload).is_some_and(|attempt| attempt.namespace.tenant != namespace.tenant);
        self.report_if(is_foreign, Violation::ForeignBytes);
    }

    pub fn record_epoch_begin(&mut self, host: HostId, epoch: Epoch) {
        self.latest_epochs.insert(host, epoch);
        self.epochs.entry(epoch).or_default().has_frozen_clock = self.frozen_hosts.remove(&host);
        let has_begun = std::mem::replace(&mut self.epochs.entry(epoch).or_default().has_begun, true);
        self.report_if(has_begun, Violation::EpochIssuedTwice);
    }

    /// Records a lease that ends at the true time `lease_end`, and would end at `heartbeat_lease_end` without promises.
    pub fn record_lease(
        &mut self,
        epoch: Epoch,
        lease_end: Duration,
        heartbeat_lease_end: Duration,
        now: Duration,
    ) {
        self.counters.promise_renewal_count += u64::from(lease_end > heartbeat_lease_end);
        let history = self.epochs.entry(epoch).or_default();
        (history.heartbeat_lease_end, history.frozen_since) = (heartbeat_lease_end, None);
        history.latest_lease_end = history.latest_lease_end.max(lease_end);
        self.check_lease(epoch, now);
    }

    pub fn record_purge(&mut self, scope: PurgeScope, started_at: Duration) {
        self.counters.purge_count += 1;
        self.purges.push((scope, started_at));
    }

    /// Records the store's ring after a transaction. An epoch is removed when its generation no longer lists it, even
    /// as lost. The end of a generation only hides its epochs.
    pub fn observe_store(&mut self, ring: Ring, now: Duration) {
        let (generation, listed) = (ring.version.generation, BTreeSet::from_iter(list_epochs(&ring)));
        if !ring.members.is_empty() && self.opened_generations.insert(generation) {
            self.counters.generation_count += 1;
            let has_lease =
                |history: &EpochHistory| now < history.heartbeat_lease_end && !history.has_frozen_clock;
            let is_violated = self
                .epochs
                .iter()
                .any(|(epoch, history)| epoch.generation != generation && has_lease(history));
            self.report_if(is_violated, Violation::LeaseAfterQuarantine);
        }
        let previous = std::mem::replace(&mut self.ring, ring);
        for epoch in
            list_epochs(&previous).filter(|epoch| epoch.generation == generation && !listed.contains(epoch))
        {
            self.counters.removal_count += 1;
            self.epochs.entry(epoch).or_default().is_removed = true;
            self.check_lease(epoch, now);
        }
    }

    /// Records that the store's contents were replaced by those with `ring`, which is empty after a wipe. A removed
    /// epoch stays removed.
    pub fn observe_store_loss(&mut self, ring: Ring, now: Duration) {
        let removed_count = list_epochs(&ring).filter(|&epoch| self.is_removed(epoch)).count();
        self.counters.restored_removed_epoch_count += removed_count as u64;
        self.opened_generations.insert(ring.version.generation);
        (self.ring, self.blocks_lost_at) = (ring, now);
    }

    pub fn record_miss(&mut self, namespace: &Namespace, key: BlockKey, started_at: Duration) {
        self.misses.push(Miss { namespace: namespace.clone(), key, started_at });
    }

    /// Whether blocks may have been lost since `time`, or an epoch outside the ring's members may have answered. Its
    /// clients have another ring, and its blocks count as lost with it.
    pub fn may_have_lost_blocks_since(&self, time: Duration) -> bool {
        let may_have_served =
            |history: &EpochHistory| history.latest_lease_end > time || history.has_frozen_clock;
        self.blocks_lost_at >= time
            || self
                .epochs
                .iter()
                .any(|(epoch, history)| may_have_served(history) && !self.ring.contains_epoch(epoch))
    }

    /// Whether the record of `epoch` was deleted, even if a restore has undone that. No client may accept its blocks.
    pub fn is_removed(&self, epoch: Epoch) -> bool {
        self.epochs.get(&epoch).is_some_and(|history| history.is_removed)
    }

    /// Whether a node committed the put of `payload` before `time`.
    pub fn is_committed_before(&self, payload: &Payload, time: Duration) -> bool {
        self.find_attempt(payload)
            .and_then(|attempt| attempt.committed_at)
            .is_some_and(|committed_at| committed_at < time)
    }

    /// Checks a response under `epoch` that passed the final check of `client`, in a call from `started_at`.
    pub fn check_acceptance(&mut self, client: HostId, epoch: Epoch, started_at: Duration, now: Duration) {
        let is_violated = self.epochs[&epoch].is_removed && !self.may_overlook_freeze(client, epoch, now);
        self.report_if(is_violated, Violation::AcceptedAfterRemoval);
        if let Some(history) = self.epochs.get_mut(&epoch).filter(|history| !history.has_frozen_clock) {
            history.last_calls.insert(client, started_at);
        }
    }

    /// Checks the bytes of a restored block, from a node or a host cache, when it passes the final check.
    pub fn check_hit(
        &mut self,
        client: HostId,
        name: (&Namespace, BlockKey),
        epoch: Epoch,
        payload: Option<&Payload>,
        now: Duration,
    ) {
        self.counters.hit_count += 1;
        let attempt =
            payload.and_then(|payload| self.find_attempt(payload)).filter(|attempt| attempt.has_name(name));
        let Some(attempt) = attempt else { return self.report_if(true, Violation::WrongBytes) };
        let is_purged = self.purges.iter().any(|(scope, started_at)| {
            attempt.reserved_at < *started_at
                && scope.tenant == attempt.namespace.tenant
                && scope.model_version.as_ref().is_none_or(|name| *name == attempt.namespace.model_version)
        });
        let is_committed = attempt.is_commit_possible && attempt.committed_at.is_some();
        let is_expired = attempt.expires_at.is_some_and(|time| now >= time);
        let has_crossed_epoch = !attempt.has_reached(epoch);
        // A block keeps the age that each of its holders measured.
        let has_frozen_clock =
            attempt.receivers.iter().chain([&attempt.epoch]).any(|&holder| self.has_frozen_clock(holder));
        self.counters.moved_hit_count += u64::from(attempt.epoch != epoch);
        let history = &self.epochs[&epoch];
        let is_hidden = !history.is_removed && !list_epochs(&self.ring).any(|listed| listed == epoch);
        self.counters.hidden_hit_count += u64::from(is_hidden);
        let is_exempt = self.may_overlook_freeze(client, epoch, now);
        for (is_violated, violation) in [
            (!is_committed, Violation::UncommittedHit),
            (has_crossed_epoch, Violation::CrossedEpoch),
            (is_expired && !has_frozen_clock, Violation::ExpiredHit),
            (is_purged && !is_exempt, Violation::PurgedHit),
        ] {
            self.report_if(is_violated, violation);
        }
    }

    pub fn report_if(&mut self, is_violated: bool, violation: Violation) {
        self.violations.extend(is_violated.then_some(violation));
    }

    fn check_lease(&mut self, epoch: Epoch, now: Duration) {
        let is_violated = self.is_fenced(epoch) && now < self.epochs[&epoch].latest_lease_end;
        self.report_if(is_violated, Violation::LeaseAfterRemoval);
    }
}

fn list_epochs(ring: &Ring) -> impl Iterator<Item = Epoch> {
    ring.members.iter().map(|member| member.epoch).chain(ring.lost_epochs.iter().copied())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frozen_clock_exempts_no_epoch_whose_join_began_later() {
        let mut checker = Checker::default();
        checker.record_frozen_clock(0, Duration::ZERO);
        for (revision, is_exempt) in [(1, true), (2, false)] {
            let epoch = Epoch { generation: Default::default(), revision, incarnation: 0 };
            checker.record_epoch_begin(0, epoch);
            assert_eq!(checker.has_frozen_clock(epoch), is_exempt);
        }
    }

    #[test]
    fn frozen_clock_exempts_no_client_that_had_an_answer_just_before() {
        let (mut checker, get_time) = (Checker::default(), Duration::from_secs);
        let epoch = Epoch { generation: Default::default(), revision: 1, incarnation: 0 };
        checker.record_epoch_begin(0, epoch);
        checker.check_acceptance(1, epoch, get_time(10), get_time(10));
        checker.record_frozen_clock(0, get_time(11));
        checker.epochs.get_mut(&epoch).unwrap().is_removed = true;
        for (client, time, is_violated) in [(1, 19, false), (2, 20, false), (1, 20, true)] {
            checker.check_acceptance(client, epoch, get_time(time), get_time(time));
            assert_eq!(!checker.violations.is_empty(), is_violated);
        }
    }

    #[test]
    fn frozen_clock_exempts_only_its_node() {
        let mut checker = Checker::default();
        let epochs =
            [1, 2].map(|revision| Epoch { generation: Default::default(), revision, incarnation: 0 });
        for (host, epoch) in epochs.into_iter().enumerate() {
            checker.record_epoch_begin(host, epoch);
            checker.epochs.get_mut(&epoch).unwrap().is_removed = true;
        }
        checker.record_frozen_clock(0, Duration::ZERO);
        checker.check_acceptance(2, epochs[0], Duration::ZERO, Duration::ZERO);
        assert!(checker.violations.is_empty());
        checker.check_acceptance(2, epochs[1], Duration::ZERO, Duration::ZERO);
        assert_eq!(checker.violations, [Violation::AcceptedAfterRemoval].into());
    }
}
