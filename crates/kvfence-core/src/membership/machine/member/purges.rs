//! A member's part in purges. Every member applies them. The oldest one, and any with a caller, also completes them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::{EpochEnd, HeartbeatReads, Member};
use crate::membership::interface::{Output, PurgeError};
use crate::membership::machine::process::{Goal, Process};
use crate::membership::peer::{PeerCall, PeerRequest};
use crate::membership::purge_completion::FinalWaits;
use crate::membership::purge_history::CompletionAges;
use crate::membership::records::{PurgePosition, Stage};
use crate::membership::ring_cache::Record;
use crate::membership::snapshot::Snapshot;
use crate::membership::store::Transaction;
use crate::membership::timing::{DEFAULT_OUTAGE_LIMIT, MAX_MEMBER_TIMEOUT};
use crate::purge::{PurgeRequest, PurgeWait, PurgeWaitCause};
use crate::ring::RingVersion;
use crate::time::Timestamp;

impl Member {
    pub fn start_purge(
        &mut self,
        id: u64,
        mut request: PurgeRequest,
        process: &Process,
        now: Timestamp,
    ) -> Result<(), PurgeError> {
        if process.goal != Goal::Serve {
            return Err(PurgeError::NotMember);
        }
        if request.are_old_nodes_stopped && request.ring_version == RingVersion::default() {
            request.ring_version = self.view.cache.get_ring().version;
        }
        self.calls.start_call(id, request, self.epoch.generation, now)?;
        self.request_heartbeat();
        Ok(())
    }

    pub fn record_purge_count(&mut self, position: PurgePosition, block_count: u64) {
        self.log.record_count(position.sequence, block_count);
    }

    /// Outputs the purges and completions in the result of an acknowledged heartbeat.
    pub(super) fn apply_purges(
        &mut self,
        snapshot: &Snapshot,
        process: &mut Process,
        now: Timestamp,
    ) -> Result<(), EpochEnd> {
        if snapshot.purges.is_empty() && snapshot.completions.is_empty() {
            return Ok(());
        }
        let purges = self.log.apply_snapshot(snapshot, now).map_err(|_| EpochEnd)?;
        process.counters.purge_count += purges.len() as u64;
        process.outputs.push_back(Output::SetPurgeHistory(Arc::clone(self.log.get_history())));
        process
            .outputs
            .extend(purges.into_iter().map(|purge| Output::ApplyPurge(purge.position, purge.scope)));
        Ok(())
    }

    /// Asks the older members in turn, the oldest first, since when they have known the purges to be complete.
    pub(super) fn plan_age_inquiry(&mut self, process: &Process, now: Timestamp) -> Option<PeerCall> {
        let (_, attempt_count) = self.age_inquiry.take_if(|(time, _)| *time <= now)?;
        let members = self.view.cache.get_ring().members.iter();
        let mut older = Vec::from_iter(members.filter(|member| member.epoch.revision < self.epoch.revision));
        older.sort_unstable_by_key(|member| member.epoch.revision);
        let address = older[attempt_count.checked_rem(older.len())?].address.clone();
        self.age_inquiry = Some((now + process.config.timing.heartbeat_interval(), attempt_count + 1));
        Some(PeerCall { address, request: PeerRequest::GetCompletionAges, sent_at: now })
    }

    pub fn describe_completions(&self, now: Timestamp) -> CompletionAges {
        self.log.get_history().describe_completions(now)
    }

    pub(super) fn inherit_completions(
        &mut self,
        ages: &CompletionAges,
        process: &mut Process,
        now: Timestamp,
    ) {
        if self.log.inherit_completions(ages, now) {
            self.age_inquiry = None;
            process.outputs.push_back(Output::SetPurgeHistory(Arc::clone(self.log.get_history())));
        }
    }

    pub(super) fn completes_purges(&self) -> bool {
        self.standing.age_rank == 0 || !self.calls.is_empty()
    }

    /// Whether the member waits for the records to acknowledge a purge, or for a witness among them.
    pub(super) fn needs_all_heartbeats(&self) -> bool {
        let last = self.log.get_last_sequence();
        let awaits_completion = !self.former_members.has_sighting()
            && (last > self.final_waits.get_acknowledged_sequence() || !self.run.is_witness());
        self.completes_purges()
            && last > self.log.get_completed_sequence()
            && (awaits_completion || last > self.count_sums.get_final_sequence())
    }

    /// Whether the member waits for acknowledgements that follow within a heartbeat interval.
    pub(super) fn awaits_acknowledgements(&self) -> bool {
        self.needs_all_heartbeats()
            && self.log.get_last_sequence() > self.final_waits.get_acknowledged_sequence()
            && self.view.cache.get_ring().lost_epochs.is_empty()
    }

    /// Returns the purges whose counts the next heartbeat reads in order to sum them.
    pub(super) fn select_summed_purges(&self) -> Range<u64> {
        if self.completes_purges() { self.count_sums.select_purges(self.count_records()) } else { 0..0 }
    }

    fn count_records(&self) -> usize {
        self.view.count_members() + self.view.cache.get_ring().lost_epochs.len()
    }

    /// Advances the sums of the counts after an acknowledged heartbeat.
    pub(super) fn sum_counts(
        &mut self,
        reads: &HeartbeatReads,
        snapshot: &Snapshot,
        has_all_heartbeats: bool,
    ) {
        self.count_sums.apply_snapshot(reads.summed_purges.clone(), snapshot, self.view.get_keys());
        self.count_sums.skip_purges(self.log.get_completed_sequence().max(self.log.get_dropped_sequence()));
        let members = self.view.cache.iterate_members().filter(|_| has_all_heartbeats);
        if let Some(sequence) = members.map(|record| self.find_acknowledged_sequence(record)).min() {
            self.count_sums.record_acknowledgement(sequence);
        }
        self.schedule.is_urgent |= !self.select_summed_purges().is_empty();
    }

    /// Advances the final waits and the calls after an acknowledged heartbeat.
    pub(super) fn advance_purges(&mut self, has_all_heartbeats: bool, process: &mut Process, now: Timestamp) {
        self.final_waits.record_heartbeat(self.schedule.sent_at);
        let records = self.view.cache.iterate_records().filter(|_| has_all_heartbeats);
        if self.former_members.has_sighting() {
            // The grants of a sighted node outlast its sighting.
            self.final_waits = FinalWaits::default();
        } else if let Some(sequence) = records.map(|record| self.find_acknowledged_sequence(record)).min() {
            self.final_waits.record_acknowledgement(sequence, self.find_longest_lease(sequence), now);
        }
        if !self.calls.is_empty() {
            let read_delay = self.view.cache.find_longest_member_timeout() / 3;
            process.outputs.extend(self.calls.observe_log(&self.log, read_delay, now));
            self.schedule.is_urgent |= !self.calls.list_uncounted().is_empty();
        }
    }

    /// Returns the sequence number through which no purge waits for `record`.
    fn find_acknowledged_sequence(&self, record: Record<'_>) -> u64 {
        let heartbeat = self.view.monitor.find_heartbeat(record.registration.incarnation);
        let sequence = heartbeat.map_or(0, |heartbeat| heartbeat.last_purge);
        match record.is_lost {
            true => {
                self.log.find_assured_sequence(sequence, |revision| record.entry.modify_revision < revision)
            }
            false => sequence,
        }
    }

    /// Returns the sequence number through which no purge waits for hidden nodes.
    fn find_witnessed_sequence(&self) -> u64 {
        match self.run.is_witness() {
            true => u64::MAX,
            false => self.log.find_assured_sequence(0, |revision| self.run.contains_revision(revision)),
        }
    }

    /// Whether every node outside the current members was already outside those of the ring with `version`. Only then does
    /// a caller's statement about that ring hold for the current one.
    fn preserves_assurance(&self, version: RingVersion) -> bool {
        let current = self.view.cache.get_ring().version;
        // Across a gap, a restore may have hidden members of that ring.
        self.run.contains_ring(version.revision)
            && (version.revision < current.revision || version == current)
            && self.view.cache.iterate_lost().all(|record| record.entry.modify_revision <= version.revision)
            && (!self.former_members.has_sighting() || version.member_revision == current.member_revision)
    }

    /// Returns the append of the unrecorded calls. It keeps only the statements that still hold.
    fn plan_purge_append(&self, nonce: u64) -> Option<Transaction> {
        let append_count =
            self.count_sums.count_appendable_purges(self.log.get_last_sequence(), self.count_records());
        let mut requests = Vec::from_iter(self.calls.iterate_unrecorded().take(append_count).cloned());
        let has_statement = requests.iter().any(|request| request.are_old_nodes_stopped);
        for request in &mut requests {
            request.are_old_nodes_stopped &= self.preserves_assurance(request.ring_version);
        }
        let (keys, is_store_restorable) = (self.view.get_keys(), self.view.is_store_restorable());
        let mut append = self.log.plan_append(requests.iter(), keys, is_store_restorable, nonce)?;
        if has_statement {
            // No member may become lost before the append, and an outdated cache must not discard a statement.
            append.conditions.push(self.view.cache.require_version()?);
        }
        Some(append)
    }

    /// Returns the longest member timeout of any node that can have had blocks of the purge with `sequence`.
    fn find_longest_lease(&self, sequence: u64) -> Duration {
        match self.view.is_store_restorable() && !self.log.has_assurance(sequence) {
            true => MAX_MEMBER_TIMEOUT,
            false => self.view.cache.find_longest_member_timeout(),
        }
    }

    /// Returns the longest time for which a node can serve after a wipe or restore has hidden it.
    fn find_hidden_duration(&self, process: &Process) -> Duration {
        let listed = process.longest_outage_limit.max(MAX_MEMBER_TIMEOUT);
        match self.view.cache.get_settings().stage {
            Stage::Quarantine | Stage::Open => listed.max(DEFAULT_OUTAGE_LIMIT),
            Stage::Witnessed => listed,
            Stage::Complete => Duration::ZERO,
        }
    }

    pub(super) fn update_witness(&mut self, sent_at: Timestamp, process: &mut Process) {
        let confirmed_revision =
            self.view.monitor.find_witness_revision().unwrap_or(0).max(self.log.get_assurance_revision());
        self.run.record_heartbeat(sent_at, self.find_hidden_duration(process), confirmed_revision);
        if self.run.is_witness() {
            process.longest_outage_limit = self.view.cache.get_settings().longest_outage_limit;
        }
    }

    /// Returns the append of the unrecorded calls, the sums of counts, and the completion of the purges whose wait has ended.
    pub(super) fn plan_purge_writes(
        &mut self,
        process: &mut Process,
    ) -> impl Iterator<Item = Transaction> + use<> {
        let (keys, random) = (self.view.get_keys(), &mut process.random);
        let append = self.plan_purge_append(random.generate_nonce());
        let complete_sequence = self
            .find_witnessed_sequence()
            .min(self.final_waits.get_elapsed_sequence())
            .min(self.former_members.get_checked_sequence())
            .min(self.count_sums.get_summed_sequence());
        let completion = self.log.plan_completion(complete_sequence, keys, random.generate_nonce());
        // A slow store leaves time for few transactions, so the sums get none of their own beside a completion.
        let mut progress = completion.unwrap_or_default();
        progress.writes.extend(self.count_sums.take_writes());
        append.into_iter().chain((!progress.writes.is_empty()).then_some(progress))
    }

    /// Returns the time from which the lost `record` can be deleted without votes.
    pub(super) fn find_expiry_time(&self, record: Record<'_>) -> Option<Timestamp> {
        let has_stopped = record.is_lost && record.entry.modify_revision < self.log.get_assurance_revision();
        if has_stopped { Some(Timestamp::ZERO) } else { self.view.monitor.find_expiry_time(record) }
    }

    /// Returns what the purge with `sequence` waits for beyond one lease, if anything.
    pub(super) fn find_long_wait(
        &self,
        sequence: u64,
        process: &Process,
        now: Timestamp,
    ) -> Option<PurgeWait> {
        let find_remaining_time = |record: Record<'_>| {
            let is_blocking = self.find_acknowledged_sequence(record) < sequence;
            let time = self.find_expiry_time(record).filter(|time| is_blocking && now < *time)?;
            Some(time.duration_since(now) + FinalWaits::compute_duration(MAX_MEMBER_TIMEOUT))
        };
        let lost_times = Vec::from_iter(self.view.cache.iterate_lost().filter_map(find_remaining_time));
        let lost_wait = lost_times.iter().max().map(|&remaining| PurgeWait {
            cause: PurgeWaitCause::LostMembers { member_count: lost_times.len() as u32 },
            remaining,
        });
        let promise_time = self
            .view
            .cache
            .iterate_members()
            .filter(|record| self.view.monitor.serves_on_promises(record.registration.incarnation, now))
            .filter_map(find_remaining_time)
            .max();
        // A gap that has begun restarts the run.
        let run_wait = match now < self.lease.get_gap_time() {
            true => self.run.get_witness_time(self.find_hidden_duration(process)).duration_since(now),
            false => self.find_hidden_duration(process),
        };
        let has_witness = now < self.lease.get_gap_time()
            && (sequence <= self.find_witnessed_sequence()
                || self.view.monitor.find_witness_revision().is_some());
        let witness_wait = (!has_witness && !run_wait.is_zero())
            .then_some(PurgeWait { cause: PurgeWaitCause::HiddenNodes, remaining: run_wait });
        let sighting_wait = self.former_members.find_wait(now).map(|wait| PurgeWait {
            remaining: wait.remaining + FinalWaits::compute_duration(MAX_MEMBER_TIMEOUT),
            ..wait
        });
        // Only the operator ends the wait for a second ring.
        let waits = [lost_wait, witness_wait, sighting_wait].into_iter().flatten();
        let wait = waits.max_by_key(|wait| (wait.cause == PurgeWaitCause::SecondRing, wait.remaining));
        // For any other cause, callers recommend the operator's statement, which does not cover members.
        let promise_time =
            promise_time.filter(|_| wait.is_none_or(|wait| wait.cause != PurgeWaitCause::SecondRing));
        let promise_wait = promise_time.map(|time| PurgeWait {
            cause: PurgeWaitCause::Leases,
            remaining: wait.map_or(time, |wait| wait.remaining.max(time)),
        });
        promise_wait.or(wait)
    }

    /// Returns what the last recorded purge waits for.
    pub(super) fn estimate_purge_wait(&self, process: &Process, now: Timestamp) -> PurgeWait {
        let sequence = self.log.get_last_sequence();
        let remaining = match self.final_waits.get_next_end_time() {
            Some(end_time) => end_time.duration_since(now),
            None => FinalWaits::compute_duration(self.find_longest_lease(sequence)),
        };
        let long_wait = self.find_long_wait(sequence, process, now).filter(|wait| wait.remaining > remaining);
        long_wait.unwrap_or(PurgeWait { cause: PurgeWaitCause::Leases, remaining })
    }
}
