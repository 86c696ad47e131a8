//! A node with an epoch.
//!
//! Each heartbeat is conditional on the one before, and only acknowledged heartbeats update what the member knows. A
//! restore that undoes any of that knowledge thus also undoes a heartbeat, and the next one ends the epoch.

mod duties;
mod heartbeat;
mod inquiries;
mod purges;
mod restarts;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::joiner::JoinAttempt;
use super::process::{Goal, Process};
use super::view::{View, ViewReads};
use crate::lease::{Lease, subtract_drift_margin};
use crate::membership::former_members::{FormerMembers, UnstoredAddresses};
use crate::membership::interface::{Output, Phase, Statistics};
use crate::membership::lease_keeper::LeaseKeeper;
use crate::membership::peer::{PeerCall, PeerReply, PeerRequest, RestartKey};
use crate::membership::purge_calls::PurgeCalls;
use crate::membership::purge_completion::FinalWaits;
use crate::membership::purge_counts::CountSums;
use crate::membership::purge_log::PurgeLog;
use crate::membership::reachability::AddressChecks;
use crate::membership::records::{Fingerprint, Heartbeat, Progress, Registration, Stored};
use crate::membership::restart_keys::{Claim, HeldKeys};
use crate::membership::snapshot::Snapshot;
use crate::membership::store::Write;
use crate::membership::witness::GapFreeRun;
use crate::ring::{Epoch, MemberState};
use crate::time::Timestamp;

/// The result of a heartbeat shows that the epoch must end.
#[derive(Clone, Copy, Debug)]
pub(super) struct EpochEnd;

/// The optional reads of a heartbeat.
#[derive(Clone, Debug)]
pub(super) struct HeartbeatReads {
    view: ViewReads,
    /// The sequence numbers of the purges whose counts it reads.
    counted_purges: BTreeSet<u64>,
    /// Those of the incomplete purges whose counts it reads in order to sum them.
    summed_purges: Range<u64>,
    has_former_members: bool,
    /// The addresses that it stores.
    addresses: UnstoredAddresses,
}

/// The member's two keys as it has last read them. Its next heartbeat is conditional on both.
#[derive(Clone, Debug)]
struct OwnRecord {
    registration: Stored<Registration>,
    heartbeat: Stored<Heartbeat>,
}

impl OwnRecord {
    fn find(snapshot: &Snapshot, name: &str, incarnation: u64) -> Option<Self> {
        let registration =
            snapshot.members.get(name).filter(|stored| stored.value.incarnation == incarnation)?;
        Some(Self {
            registration: registration.clone(),
            heartbeat: snapshot.heartbeats.get(&incarnation)?.clone(),
        })
    }
}

/// After a heartbeat has shown a change, one reads the ring and another acknowledges it, both without a pause.
const BURST_COUNT: u32 = 2;

/// The times of the heartbeats.
#[derive(Clone, Copy, Debug)]
struct Schedule {
    sent_at: Timestamp,
    /// The time from `sent_at` to the next heartbeat. It is short after a change of the ring, and then grows.
    interval: Duration,
    /// The time of the next heartbeat if all had kept their spacing. One may precede it by [`BURST_COUNT`] spacings.
    paced_at: Timestamp,
    /// The time of the heartbeat after which a silent record can be removed.
    removal_at: Option<Timestamp>,
    /// The time from the sending of the last acknowledged heartbeat to its result.
    reply_duration: Duration,
    /// Whether the next heartbeat should follow as soon as the ring's size allows.
    is_urgent: bool,
}

/// What the member derives from each ring.
#[derive(Clone, Copy, Debug, Default)]
struct Standing {
    /// The number of older members.
    age_rank: usize,
    /// The epoch revision of the oldest member.
    oldest_revision: u64,
    /// Whether a member is not `Active`, and so may be waiting for the others' progress.
    has_transition: bool,
    /// Whether the members that share no secret with this one are more than those that do, or as many and older.
    is_outnumbered: bool,
    /// A member revision at which the member already had its state.
    state_revision: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Member {
    pub epoch: Epoch,
    pub view: View,
    record: OwnRecord,
    last_sequence: u64,
    /// That of the last acknowledged heartbeat.
    heartbeat_revision: u64,
    /// See [`JoinAttempt::founding_end`].
    founding_end: Timestamp,
    standing: Standing,
    schedule: Schedule,
    lease: LeaseKeeper,
    /// The end of the last lease in an [`Output::SetLease`].
    published_end: Timestamp,
    run: GapFreeRun,
    final_waits: FinalWaits,
    log: PurgeLog,
    count_sums: CountSums,
    calls: PurgeCalls,
    former_members: FormerMembers,
    /// The changes of their keys that the last heartbeat has made due.
    former_member_writes: Vec<Write>,
    /// The time of the next [`PeerRequest::GetCompletionAges`], and the number so far, until one is answered.
    age_inquiry: Option<(Timestamp, usize)>,
    handed_over_revision: u64,
    /// While a member may wait for this one's handover: the time at which the driver should report it again.
    handover_poll_at: Option<Timestamp>,
    /// The lowest progress of all members: as the store has it, and as this member has last computed it.
    stored_progress: Progress,
    computed_progress: Option<Progress>,
    /// Whether the member computes it because the oldest one is silent.
    replaces_oldest_member: bool,
    linked_fingerprints: Vec<Fingerprint>,
    address_checks: AddressChecks,
    restart_key: Option<RestartKey>,
    held_keys: HeldKeys,
    claim: Option<Claim>,
}

impl Member {
    /// Begins the epoch that `attempt` has registered in the generation of `view`, unless its lease has already ended.
    pub fn begin_epoch(
        mut view: View,
        attempt: JoinAttempt,
        snapshot: &Snapshot,
        process: &mut Process,
        now: Timestamp,
    ) -> Option<Self> {
        let JoinAttempt { incarnation, sent_at, mut lease, reads, founding_end } = attempt;
        let generation = view.get_generation();
        view.cache.require_full_read();
        view.monitor.forget_revisions();
        view.monitor.restart_lost_timers();
        let record = OwnRecord::find(snapshot, &process.config.name, incarnation)
            .filter(|_| now < lease.get_end_time())?;
        let epoch = Epoch { generation, revision: record.registration.entry.create_revision, incarnation };
        if process.rollbacks.observe_revisions(generation, epoch.revision, epoch.revision) {
            return None;
        }
        let mut log = PurgeLog::new(snapshot, now);
        log.apply_snapshot(snapshot, now).ok()?;
        view.apply_snapshot(&reads, snapshot, process, now);
        lease.renew_by_heartbeat(sent_at, epoch.revision, now);
        process.own_address.restart_timer(now);
        process.ledger.restart_vote_timers();
        process.counters.epoch_count += 1;
        process.outputs.push_back(Output::BeginEpoch(epoch, log.get_history().clone()));
        let restart_key =
            (!process.restart_timeout.is_zero()).then(|| RestartKey(process.random.generate_bytes().into()));
        process.outputs.extend(restart_key.clone().map(Output::SetRestartKey));
        let mut member = Self {
            epoch,
            view,
            record,
            last_sequence: 0,
            heartbeat_revision: epoch.revision,
            founding_end,
            standing: Standing::default(),
            schedule: Schedule {
                sent_at,
                paced_at: sent_at,
                removal_at: None,
                interval: Duration::ZERO,
                reply_duration: now.duration_since(sent_at),
                is_urgent: true,
            },
            lease,
            published_end: Timestamp::ZERO,
            run: GapFreeRun::new(epoch.revision, snapshot, now),
            final_waits: FinalWaits::default(),
            log,
            count_sums: CountSums::default(),
            calls: PurgeCalls::new(process.config.timing.member_timeout),
            former_members: FormerMembers::default(),
            former_member_writes: Vec::new(),
            age_inquiry: Some((now, 0)),
            handed_over_revision: 0,
            handover_poll_at: None,
            stored_progress: Progress::default(),
            computed_progress: None,
            replaces_oldest_member: false,
            linked_fingerprints: Vec::new(),
            address_checks: AddressChecks::default(),
            restart_key,
            held_keys: HeldKeys::default(),
            claim: None,
        };
        member.adopt_ring(process);
        member.complete_renewal(sent_at, process, now);
        Some(member)
    }

    /// Drops the blocks. The process deletes the record once clients accept no more replies of the epoch.
    pub fn end_epoch(self, process: &mut Process) {
        process.grants_end_at = self.get_grants_end_time(process);
        // The next epoch may be in a generation that has never listed them.
        let neighbors = &self.view.neighbors;
        let addresses = neighbors.successors.iter().chain(&neighbors.predecessors).map(|each| &each.address);
        for address in addresses.chain(self.former_members.iterate_sighted_addresses()) {
            process.unstored_addresses.insert(address);
        }
        process.outputs.extend([Output::SetLease(None), Output::EndEpoch]);
        process.outputs.extend(self.calls.fail_calls());
    }

    /// Returns the time after which no client accepts a reply of the process, unless the lease is renewed.
    pub fn get_grants_end_time(&self, process: &Process) -> Timestamp {
        // The margin covers clients whose clocks are slower than this node's.
        process.grants_end_at.max(self.published_end + process.config.timing.member_timeout / 12)
    }

    /// Returns the time at which the epoch ends without a renewal. A leaving member publishes none.
    pub fn get_end_time(&self) -> Timestamp {
        self.published_end
    }

    fn publish_lease(&mut self, process: &mut Process) {
        if process.goal != Goal::Leave && self.published_end < self.lease.get_end_time() {
            self.published_end = self.lease.get_end_time();
            process.outputs.push_back(Output::SetLease(Some(Lease {
                epoch: self.epoch,
                expires_at: self.published_end,
            })));
        }
    }

    pub fn set_handed_over_revision(&mut self, revision: u64) {
        self.handed_over_revision = revision.min(self.view.cache.get_ring().version.member_revision);
    }

    /// Starts the peer calls, and answers the purge calls, that are due.
    pub fn poll(&mut self, is_store_reachable: bool, process: &mut Process, now: Timestamp) {
        let (timing, predecessors) = (process.config.timing, &self.view.neighbors.predecessors);
        let mut calls = self.lease.plan_round(self.epoch, now);

        calls.extend(self.address_checks.plan_joiner_checks(
            predecessors,
            self.epoch.incarnation,
            &timing,
            now,
        ));
        calls.extend(self.address_checks.plan_round(predecessors, self.epoch.incarnation, &timing, now));
        calls.extend(self.plan_age_inquiry(process, now));
        process.outputs.extend(calls.into_iter().map(Output::CallPeer));
        self.poll_restart_keys(process, now);
        self.publish_lease(process);
        let is_handing_over = self.handed_over_revision < self.view.cache.get_ring().version.member_revision;
        self.handover_poll_at =
            (self.standing.has_transition && is_handing_over).then(|| now + timing.retry_interval() / 2);
        if !self.calls.is_empty() {
            let wait = is_store_reachable.then(|| self.estimate_purge_wait(process, now));
            process.outputs.extend(self.calls.take_answers(wait, now));
        }
    }

    /// Returns the next time at which [`Member::poll`] has work, or the epoch ends.
    pub fn get_wake_time(&self) -> Timestamp {
        let times = [
            self.handover_poll_at,
            self.lease.get_round_time(),
            self.address_checks.get_round_time(),
            self.calls.get_wake_time(),
            self.claim.as_ref().and_then(|claim| claim.next_round_at),
        ];
        times.into_iter().flatten().fold(self.get_end_time(), Timestamp::min)
    }

    pub fn handle_peer_reply(
        &mut self,
        call: &PeerCall,
        reply: PeerReply,
        process: &mut Process,
        now: Timestamp,
    ) {
        self.handle_key_reply(call, &reply, process);
        match (&call.request, &reply) {
            (PeerRequest::GetCompletionAges, PeerReply::CompletionAges(ages)) => {
                self.inherit_completions(ages, process, now)
            }
            (PeerRequest::GetLease { .. }, _) => self.former_members.record_reply(call, &reply),
            (PeerRequest::Promise { remover, epoch, duration }, PeerReply::Promised)
                if *epoch == self.epoch =>
            {
                self.lease.record_promise(*remover, call.sent_at + subtract_drift_margin(*duration), now);
                self.publish_lease(process);
            }
            (&PeerRequest::CheckAddress { generation, .. }, PeerReply::GenerationEnded) => {
                // The result of the next heartbeat ends the epoch.
                process.rollbacks.record_rollback(generation);
                self.request_heartbeat();
            }
            (PeerRequest::CheckAddress { incarnation, .. }, PeerReply::Absent) => {
                self.view.monitor.record_replacement(*incarnation, call.sent_at);
                self.address_checks.record_cause(*incarnation, "another process answers at the address");
            }
            (PeerRequest::CheckAddress { incarnation, .. }, _) => {
                self.address_checks.record_success(*incarnation, now);
                if let PeerReply::Reached { sequence, .. } = reply {
                    self.address_checks.record_arrival(*incarnation);
                    // Other nodes may be about to remove a silent member, so its report is compared with the store at once.
                    let silence = self.view.monitor.record_report(*incarnation, sequence, now);
                    self.schedule.is_urgent |= silence >= Some(process.config.timing.max_regular_silence());
                }
            }
            _ => {}
        }
    }

    pub fn handle_peer_error(&mut self, call: &PeerCall, cause: &str) {
        if let PeerRequest::CheckAddress { incarnation, .. } = call.request {
            self.address_checks.record_cause(incarnation, cause);
        }
    }

    /// Returns the number of the last heartbeat that the member has found in the store.
    pub fn get_stored_sequence(&self) -> u64 {
        self.record.heartbeat.value.sequence
    }

    pub fn record_contact(&mut self, now: Timestamp) {
        self.address_checks.record_contact(now);
    }

    /// Returns the member's state in the ring that it has published.
    fn get_state(&self, process: &Process) -> MemberState {
        self.view.cache.find_member(&process.config.name).map_or(MemberState::Standby, |own| own.state)
    }

    fn is_witness(&self, now: Timestamp) -> bool {
        self.run.is_witness() && now < self.lease.get_gap_time()
    }

    /// Sets the fields of `statistics` that depend on the epoch.
    pub fn add_statistics(&self, statistics: &mut Statistics, process: &Process, now: Timestamp) {
        statistics.phase = match process.goal {
            Goal::Leave => Phase::Leaving,
            _ if now >= self.get_end_time() => Phase::Fenced,
            Goal::Drain => Phase::Draining,
            Goal::Serve if now < self.lease.get_gap_time() => Phase::Serving,
            Goal::Serve => Phase::ServingOnPromises,
        };
        statistics.member_state = Some(self.get_state(process));
        statistics.has_larger_ring |= self.standing.is_outnumbered;
        statistics.has_secret_conflict |= self.standing.is_outnumbered;
        self.add_second_rings(statistics, now);
        statistics.is_witness = self.is_witness(now);
        statistics.pending_purge_count =
            self.log.get_last_sequence().saturating_sub(self.log.get_completed_sequence());
        statistics.purge_wait = self.find_long_wait(u64::MAX, process, now);
    }
}
