//! A member's heartbeats: when they are due, what they write, and what their results mean.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use super::{BURST_COUNT, EpochEnd, HeartbeatReads, Member, OwnRecord, Standing};
use crate::membership::interface::Output;
use crate::membership::keys;
use crate::membership::machine::process::{Goal, Process};
use crate::membership::member_state::{StepInputs, find_lowest_progress, find_next_state};
use crate::membership::monitor::HeartbeatSelection;
use crate::membership::peer::{PeerCall, PeerRequest};
use crate::membership::purge_completion::FinalWaits;
use crate::membership::purge_log::PurgeLog;
use crate::membership::reachability::build_check;
use crate::membership::records::{
    Heartbeat, Progress, Registration, bump_member_version, bump_version, put_value,
};
use crate::membership::ring_cache::Record;
use crate::membership::snapshot::Snapshot;
use crate::membership::store::{Selector, Transaction, TransactionResult, Write};
use crate::membership::witness::GapFreeRun;
use crate::ring::{self, MemberState};
use crate::time::Timestamp;

/// The largest number of records that a member monitors only because they name it as a remover.
const MAX_DEPENDENT_COUNT: usize = 32;
/// The number of oldest members that rewrite the ring's summary.
const SUMMARY_WRITER_COUNT: usize = 8;

impl Member {
    /// Returns the time of the next heartbeat if nothing is urgent.
    pub fn get_regular_heartbeat_time(&self, process: &Process) -> Timestamp {
        self.schedule.sent_at + process.config.timing.heartbeat_interval()
    }

    pub fn get_heartbeat_time(&self, process: &Process) -> Timestamp {
        let timing = process.config.timing;
        let burst_duration = timing.heartbeat_spacing(self.view.count_members()) * BURST_COUNT;
        let earliest =
            Timestamp::from_origin(self.schedule.paced_at.duration_since(Timestamp::ZERO + burst_duration));
        if self.schedule.is_urgent || self.has_news(process) {
            return earliest;
        }
        let is_waiting = (self.is_joining(process) && self.view.cache.is_current())
            || self.aggregates_progress()
            || self.awaits_acknowledgements();
        let interval = if is_waiting {
            self.schedule.interval.min(timing.retry_interval())
        } else {
            self.schedule.interval
        };
        let time = self.schedule.sent_at + interval;
        let other_times =
            [self.final_waits.get_next_end_time(), self.view.get_scan_time(), self.schedule.removal_at];
        other_times.into_iter().flatten().fold(time, Timestamp::min).max(earliest)
    }

    /// Brings the next heartbeat forward.
    pub fn request_heartbeat(&mut self) {
        self.schedule.is_urgent = true;
    }

    /// Whether the next heartbeat has something to write that others wait for.
    fn has_news(&self, process: &Process) -> bool {
        let (stored, registration) = (&self.record.heartbeat.value, &self.record.registration.value);
        let removers = self.view.removers.iter().map(|member| member.epoch.incarnation);
        stored.last_purge != self.log.get_last_sequence()
            || (self.standing.has_transition && stored.progress.has_other_rings(&self.get_own_progress()))
            // An outage can be survived only with the removers that the store has.
            || !removers.eq(stored.removers.iter().copied())
            || registration.state != self.choose_state(process)
            || registration.fingerprints != process.fingerprints
            || self.find_new_progress().is_some_and(|progress| progress.has_other_rings(&self.stored_progress))
    }

    fn is_joining(&self, process: &Process) -> bool {
        process.goal == Goal::Serve && self.get_state(process) != MemberState::Active
    }

    /// One member reads all heartbeats for the joiners, which then read one key each.
    fn aggregates_progress(&self) -> bool {
        self.standing.has_transition && (self.standing.age_rank == 0 || self.replaces_oldest_member)
    }

    /// Whether the oldest member is silent, and this one is its first successor that is not.
    fn follows_silent_oldest_member(&self, process: &Process, now: Timestamp) -> bool {
        let silence = process.config.timing.max_regular_silence();
        let predecessors = self.view.neighbors.predecessors.iter();
        predecessors
            .take_while(|member| self.view.monitor.is_silent(member.epoch.incarnation, silence, now))
            .any(|member| member.epoch.revision == self.standing.oldest_revision)
    }

    /// Whether the lease outlasts an action and the next heartbeat, if each takes as long as the last heartbeat. While
    /// promises extend it, the store is slow for the other nodes too, and the ring needs the action.
    pub fn has_time_for_action(&self, now: Timestamp) -> bool {
        let end_time = self.lease.get_end_time();
        now + self.schedule.reply_duration * 2 < end_time || end_time > self.lease.get_gap_time()
    }

    /// Whether the member could not survive an outage until it has retired a list of removers that have left the ring.
    fn must_retire_list(&self) -> bool {
        self.lease.has_list_without_quorum(|remover| {
            self.view.cache.find_record(remover).is_some_and(|record| !record.is_lost)
        })
    }

    fn find_new_progress(&self) -> Option<Progress> {
        self.computed_progress.filter(|progress| *progress != self.stored_progress)
    }

    fn get_own_progress(&self) -> Progress {
        let ring_read = self.view.cache.get_ring().version.member_revision;
        // No peer accepts the blocks of a member with a foreign secret. They count as lost, so that joins continue.
        Progress {
            ring_read,
            handed_over: if self.standing.is_outnumbered { ring_read } else { self.handed_over_revision },
            heartbeat_revision: if self.is_founding() { 0 } else { self.heartbeat_revision },
        }
    }

    /// Whether another history of the store could still have a witness when the last heartbeat was sent.
    fn is_founding(&self) -> bool {
        self.schedule.sent_at < self.founding_end
    }

    fn choose_state(&self, process: &Process) -> MemberState {
        let (state, stored_state) = (self.get_state(process), self.record.registration.value.state);
        if state != stored_state {
            return stored_state;
        }
        find_next_state(StepInputs {
            state,
            state_revision: self.standing.state_revision,
            progress: self.stored_progress,
            is_reachable: process.own_address.is_reached_by_most(&self.view.neighbors.successors),
            is_importing: process.claimed_epoch.is_some(),
            is_cut_off: process.has_failed_sources
                || process
                    .own_address
                    .has_lost_checkers(&self.view.neighbors.successors, self.schedule.sent_at),
            is_draining: process.goal != Goal::Serve,
        })
    }

    pub fn plan_heartbeat(&mut self, process: &mut Process, now: Timestamp) -> (Transaction, HeartbeatReads) {
        (self.schedule.sent_at, self.schedule.removal_at, self.schedule.is_urgent) = (now, None, false);
        // Retries after store errors are not paced, and must not delay the heartbeats that follow them.
        let spacing = process.config.timing.heartbeat_spacing(self.view.count_members());
        self.schedule.paced_at = self.schedule.paced_at.clamp(now, now + spacing * BURST_COUNT) + spacing;
        let (keys, incarnation) = (self.view.get_keys().clone(), self.epoch.incarnation);
        let (last_purge, mut writes) = self.log.plan_acknowledgement(&keys, incarnation);
        self.last_sequence += 1;
        let heartbeat = Heartbeat {
            sequence: self.last_sequence,
            last_purge,
            progress: self.get_own_progress(),
            is_witness: self.is_witness(now),
            removers: self.lease.propose_removers(&self.view.removers),
            ..Heartbeat::default()
        };
        writes.push(put_value(self.record.heartbeat.entry.key.clone(), &heartbeat));
        writes.extend(self.plan_registration(process));
        writes.extend(process.unstored_addresses.plan_writes(&self.view.cache));
        if self.standing.age_rank < SUMMARY_WRITER_COUNT {
            writes.push(put_value(keys.format_summary_key(), &self.view.build_summary()));
        }
        writes.extend(
            self.find_new_progress().map(|progress| put_value(keys.format_key(keys::PROGRESS), &progress)),
        );

        let dependents = self.view.monitor.iterate_dependents(incarnation).take(MAX_DEPENDENT_COUNT);
        let reads_all = self.aggregates_progress() || self.needs_all_heartbeats() || self.must_retire_list();
        let view = self.view.plan_reads(
            BTreeSet::from_iter(dependents.chain([incarnation])),
            reads_all,
            process,
            now,
        );

        let counted_purges = self.calls.list_uncounted();
        let mut reads = self.view.list_selectors(&view);
        let own_keys = [
            self.record.registration.entry.key.clone(),
            keys.format_numbered_key(keys::REPORTS, incarnation),
        ];
        reads.extend(own_keys.into_iter().chain([keys.format_key(keys::PROGRESS)]).map(Selector::Key));
        reads.extend(PurgeLog::list_reads(Some(&self.log), &keys));
        reads.extend(
            counted_purges
                .iter()
                .map(|each| Selector::Prefix(keys.format_numbered_key(keys::PURGE_COUNTS, *each))),
        );
        let summed_purges = self.select_summed_purges();
        reads.extend(
            (!summed_purges.is_empty())
                .then(|| keys.select_numbers(keys::PURGE_COUNTS, summed_purges.start, summed_purges.end)),
        );
        let has_former_members = self.completes_purges();
        let prefixes =
            [keys::SIGHTINGS].into_iter().chain(has_former_members.then_some(keys::FORMER_MEMBERS));
        reads.extend(prefixes.map(|prefix| Selector::Prefix(keys.format_key(prefix))));
        let addresses = process.unstored_addresses.clone();
        let conditions =
            vec![self.record.registration.require_unchanged(), self.record.heartbeat.require_unchanged()];
        (
            Transaction { conditions, writes, reads },
            HeartbeatReads { view, counted_purges, summed_purges, has_former_members, addresses },
        )
    }

    /// Returns the writes that change the member's state or fingerprints.
    fn plan_registration(&self, process: &mut Process) -> Vec<Write> {
        let (keys, stored) = (self.view.get_keys(), &self.record.registration);
        let registration = Registration {
            state: self.choose_state(process),
            fingerprints: process.fingerprints.clone(),
            is_draining: process.goal != Goal::Serve,
            ..stored.value.clone()
        };
        if registration == stored.value {
            return Vec::new();
        }
        let (mut writes, nonce) =
            (vec![put_value(stored.entry.key.clone(), &registration)], process.random.generate_nonce());
        match registration.state == stored.value.state {
            true => writes.push(bump_version(keys, nonce)),
            false => writes.extend(bump_member_version(keys, nonce)),
        }
        writes
    }

    /// Applies the result of a heartbeat. If it has failed only for a vote or for an earlier one whose result was lost, the
    /// member learns nothing else from it, and sends another.
    pub fn handle_heartbeat(
        &mut self,
        reads: &HeartbeatReads,
        result: &TransactionResult,
        snapshot: &Snapshot,
        process: &mut Process,
        now: Timestamp,
    ) -> Result<(), EpochEnd> {
        self.adopt_record(snapshot, result.revision, process)?;
        // A count that is written again after its sum would be added twice.
        self.log.confirm_acknowledgement(self.record.heartbeat.value.last_purge);
        if !result.succeeded {
            self.request_heartbeat();
            return Ok(());
        }
        let sent_at = self.schedule.sent_at;
        if now >= self.lease.get_gap_time() {
            (self.run, self.final_waits) =
                (GapFreeRun::new(result.revision, snapshot, now), FinalWaits::default());
            self.view.monitor.restart_lost_timers();
        }
        self.heartbeat_revision = result.revision;
        self.schedule.reply_duration = now.duration_since(sent_at);
        // The removers ask for the number of this heartbeat. If a revert of the store undoes it, they could otherwise
        // vote before their next regular check.
        if now >= process.heartbeat_at + process.config.timing.max_regular_silence()
            && self.view.is_store_restorable()
        {
            self.request_checks(&self.view.removers, process, now);
        }
        self.lease.renew_by_heartbeat(sent_at, result.revision, now);
        self.apply_purges(snapshot, process, now)?;
        self.schedule.interval =
            (self.schedule.interval * 3 / 2).min(process.config.timing.heartbeat_interval());
        if self.view.apply_snapshot(&reads.view, snapshot, process, now) {
            self.adopt_ring(process);
        }
        self.schedule.removal_at = self.view.monitor.find_next_removal_time(&self.view.cache, now);
        self.replaces_oldest_member = self.follows_silent_oldest_member(process, now);
        self.stored_progress = snapshot.progress;
        self.check_silent_members(process, now);
        let progress = self.compute_progress();
        if !self.is_founding() {
            for each in progress.into_iter().chain([snapshot.progress]) {
                self.lease.confirm_revision(each.heartbeat_revision);
            }
        }
        let has_all_heartbeats =
            reads.view.heartbeats == HeartbeatSelection::All && self.view.cache.is_current();
        self.computed_progress = progress.filter(|_| has_all_heartbeats && self.aggregates_progress());
        self.calls.record_counts(&reads.counted_purges, &snapshot.purge_counts);
        self.sum_counts(reads, snapshot, has_all_heartbeats);
        let sighted_addresses = self.former_members.observe_sightings(snapshot, now);
        process.outputs.extend(sighted_addresses.into_iter().map(Output::ReportSecondRing));
        self.advance_purges(has_all_heartbeats, process, now);
        self.ask_former_members(reads, snapshot, process, now);
        self.complete_renewal(sent_at, process, now);
        self.check_own_standing(snapshot, process, now)
    }

    /// Finds the members that have crashed and restarted, so that no join waits for their handover.
    fn check_silent_members(&mut self, process: &mut Process, now: Timestamp) {
        if self.aggregates_progress() {
            let incarnations = self.view.monitor.plan_process_checks(&process.config.timing, now);
            let members = self.view.cache.get_ring().members.iter();
            let silent = members.filter(|member| incarnations.contains(&member.epoch.incarnation));
            process.outputs.extend(
                silent.map(|member| Output::CallPeer(build_check(member, self.epoch.incarnation, now))),
            );
        }
    }

    /// Asks `checkers` to check the member's address.
    fn request_checks<'a>(
        &self,
        checkers: impl IntoIterator<Item = &'a ring::Member>,
        process: &mut Process,
        now: Timestamp,
    ) {
        let request = PeerRequest::RequestCheck {
            address: process.config.address.clone(),
            incarnation: self.epoch.incarnation,
        };
        let calls = checkers.into_iter().map(|checker| PeerCall {
            address: checker.address.clone(),
            request: request.clone(),
            sent_at: now,
        });
        process.outputs.extend(calls.map(Output::CallPeer));
    }

    /// Reads the member's own keys. The epoch ends if they are absent, lost or outdated, or if the store has lost any
    /// write that the member knows of.
    fn adopt_record(
        &mut self,
        snapshot: &Snapshot,
        store_revision: u64,
        process: &mut Process,
    ) -> Result<(), EpochEnd> {
        let generation = self.epoch.generation;
        let Some(version) = &snapshot.version else {
            process.rollbacks.record_rollback(generation);
            return Err(EpochEnd);
        };
        let stored = snapshot.heartbeats.get(&self.epoch.incarnation);
        if stored.is_some_and(|stored| stored.value.sequence < self.record.heartbeat.value.sequence)
            || self.view.monitor.detects_lost_heartbeat(&snapshot.heartbeats, self.schedule.sent_at)
        {
            process.rollbacks.record_rollback(generation);
        }
        if process.rollbacks.observe_revisions(generation, store_revision, version.entry.modify_revision) {
            return Err(EpochEnd);
        }
        self.record =
            OwnRecord::find(snapshot, &process.config.name, self.epoch.incarnation).ok_or(EpochEnd)?;
        Ok(())
    }

    /// Publishes the ring that the cache has just built.
    pub(super) fn adopt_ring(&mut self, process: &mut Process) {
        let ring = Arc::clone(self.view.cache.get_ring());
        self.standing = Standing {
            age_rank: ring
                .members
                .iter()
                .filter(|member| member.epoch.revision < self.epoch.revision)
                .count(),
            oldest_revision: ring.members.iter().map(|member| member.epoch.revision).min().unwrap_or(0),
            has_transition: ring.members.iter().any(|member| member.state != MemberState::Active),
            is_outnumbered: self.is_outnumbered(),
            // A change of the fingerprints raises the first value, but no member revision.
            state_revision: self.record.registration.entry.modify_revision.min(ring.version.member_revision),
        };
        self.schedule.interval = process.config.timing.heartbeat_spacing(ring.members.len().max(8) * 8);
        self.view.publish_ring(process);
    }

    /// A reload can leave a member in its ring with a secret that no peer or client has.
    fn is_outnumbered(&self) -> bool {
        let own = &self.record.registration;
        let shares_secret = |record: &Record<'_>| {
            record.registration.fingerprints.iter().any(|each| own.value.fingerprints.contains(each))
        };
        let (sharing, others): (Vec<_>, Vec<_>) = self.view.cache.iterate_members().partition(shares_secret);
        let rank = |records: &[Record<'_>]| {
            (records.len(), Reverse(records.iter().map(|record| record.entry.modify_revision).max()))
        };
        rank(&others) > rank(&sharing)
    }

    /// Returns the lowest progress, if the last result had all members' heartbeats. In a ring of up to 9, each result has.
    fn compute_progress(&self) -> Option<Progress> {
        let members = &self.view.cache.get_ring().members;
        if !self.view.cache.is_current()
            || !members.iter().all(|member| self.view.monitor.is_current(member.epoch.incarnation))
        {
            return None;
        }
        find_lowest_progress(members.iter().map(|member| {
            let heartbeat = self.view.monitor.find_heartbeat(member.epoch.incarnation);
            let mut progress = heartbeat.map(|heartbeat| heartbeat.progress).unwrap_or_default();
            if self.view.monitor.is_replaced(member.epoch.incarnation) {
                progress.handed_over = u64::MAX;
            }
            (member.epoch.revision, progress)
        }))
    }

    /// Publishes the lease of an acknowledged join or heartbeat. The outputs before it apply the purges that it has read.
    pub(super) fn complete_renewal(&mut self, sent_at: Timestamp, process: &mut Process, now: Timestamp) {
        process.heartbeat_at = now;
        process.counters.heartbeat_count += 1;
        process.ledger.drop_old_votes(|incarnation| self.view.cache.find_record(incarnation).is_some(), now);
        let monitor = &self.view.monitor;
        let find_sequence =
            |each| Some(monitor.find_heartbeat(each).filter(|_| monitor.is_current(each))?.sequence);
        process.ledger.drop_cleared_votes(find_sequence, sent_at, now);
        self.update_witness(sent_at, process);
        let is_linked = |fingerprint: &_| process.directory.is_linked(fingerprint, self.epoch.generation);
        let linked = Vec::from_iter(process.fingerprints.iter().copied().filter(is_linked));
        if linked != self.linked_fingerprints {
            self.linked_fingerprints.clone_from(&linked);
            process.outputs.push_back(Output::SetLinkedFingerprints(linked));
        }
        self.publish_lease(process);
    }

    /// Ends the epoch if no peer reaches the node, or if all of its secrets belong to other rings.
    fn check_own_standing(
        &self,
        snapshot: &Snapshot,
        process: &mut Process,
        now: Timestamp,
    ) -> Result<(), EpochEnd> {
        let (members, successors) = (&self.view.cache.get_ring().members, &self.view.neighbors.successors);
        let checkers = process.own_address.select_further_checkers(
            self.epoch,
            members,
            successors,
            &process.config.timing,
            now,
        );
        self.request_checks(checkers, process, now);
        let report = snapshot.address_report.as_ref().filter(|_| process.goal != Goal::Leave);
        if process.own_address.observe_report(report, self.epoch.incarnation, &process.config.timing, now) {
            process.outputs.extend(report.cloned().map(Output::ReportUnreachable));
            return Err(EpochEnd);
        }
        let has_conflict = |fingerprint| process.directory.has_conflict(fingerprint, self.epoch.generation);
        if process.fingerprints.iter().all(has_conflict) { Err(EpochEnd) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use crate::membership::machine::Role;
    use crate::membership::tests::cluster::{Cluster, SECOND};

    use super::*;

    fn get_member(cluster: &Cluster) -> &Member {
        let Role::Member(member) = &cluster.nodes[0].machine.role else { panic!("the node has no epoch") };
        member
    }

    /// The members that the ring lacks may have no heartbeat that would let a remover list retire.
    #[test]
    fn outdated_ring_gives_no_progress_although_all_of_its_heartbeats_are_current() {
        let mut cluster = Cluster::default().start(2);
        assert!(get_member(&cluster).compute_progress().is_some());
        cluster.nodes[0].is_running = false;
        cluster.add_nodes(4);
        cluster.wait_until(SECOND * 2, |cluster| cluster.read_ring().members.len() == 6);
        cluster.nodes[0].is_running = true;
        cluster.wait_until(SECOND * 2, |cluster| !get_member(cluster).view.cache.is_current());
        let (member, ring) = (get_member(&cluster), &cluster.nodes[0].ring);
        assert_eq!(ring.members.len(), 2);
        assert!(ring.members.iter().all(|each| member.view.monitor.is_current(each.epoch.incarnation)));
        assert_eq!(member.compute_progress(), None);
    }
}
