//! Applies the result of a transaction.

use std::sync::Arc;
use std::time::Duration;

use super::{Machine, Output, Pending, Purpose, View};
use crate::membership::handover::Handover;
use crate::membership::promise::Neighbors;
use crate::membership::purge_log::{PurgeCompletion, PurgeDelay, PurgeHistory, PurgeLog};
use crate::membership::records::{FormatError, Snapshot};
use crate::membership::registration::Registration;
use crate::membership::store::{HistoryId, TransactionResult};
use crate::membership::timing::Timing;
use crate::time::Timestamp;

impl Machine {
    /// Reports that the transaction in flight failed or timed out. It may still take effect.
    pub fn handle_store_error(&mut self, now: Timestamp) {
        // The store may now have the fingerprints of this transaction, or still the earlier ones.
        if self.pending.take().is_some_and(|pending| pending.fingerprints != self.stored_fingerprints) {
            self.stored_fingerprints.clear();
        }
        self.is_store_reachable = false;
        self.statistics.store_error_count += 1;
        let retry_at = now + self.config.timing.retry_interval();
        // A leave must not be brought forward.
        self.next_poll_at = if self.is_leaving { self.next_poll_at.max(retry_at) } else { retry_at };
    }

    /// Reports the result of the transaction in flight. An undecodable result counts as a store error.
    pub fn handle_result(
        &mut self,
        result: &TransactionResult,
        history_id: HistoryId,
        now: Timestamp,
    ) -> Result<(), FormatError> {
        self.apply_result(result, Some(history_id), now)
    }

    /// Reports a result whose history id is not decided yet. It renews no lease, but the node keeps its epoch, sends
    /// heartbeats and applies purges.
    pub fn handle_unproven_result(
        &mut self,
        result: &TransactionResult,
        now: Timestamp,
    ) -> Result<(), FormatError> {
        self.apply_result(result, None, now)
    }

    /// Whether a new history id would end the epoch. The driver then leaves the id undecided while a proof may arrive.
    pub fn needs_history_proof(&self, now: Timestamp) -> bool {
        self.registration.as_ref().is_some_and(|own| !self.is_leaving && now >= own.lease_end)
    }

    fn apply_result(
        &mut self,
        result: &TransactionResult,
        history_id: Option<HistoryId>,
        now: Timestamp,
    ) -> Result<(), FormatError> {
        let snapshot = Snapshot::decode(&result.entries).inspect_err(|_| self.handle_store_error(now))?;
        let Some(pending) = self.pending.take() else { return Ok(()) };
        let has_gap =
            now.duration_since(self.last_result_at) > self.config.timing.heartbeat_interval() * 5 / 2;
        // While the store is slow, the other members' heartbeats may be timing out.
        let is_late = now.duration_since(pending.sent_at) > self.config.timing.request_timeout();
        let was_store_impaired = has_gap || is_late || !self.is_store_reachable;
        if was_store_impaired {
            self.view.monitor.restart_timers(now);
            self.own_address.restart_timer(now);
        }
        // The members that refused the node could not have sent heartbeats meanwhile.
        if was_store_impaired || snapshot.quarantine.is_some() {
            self.refused_until = self.refused_until.and(Some(self.get_refusal_end(now)));
        }
        (self.is_store_reachable, self.last_result_at) = (true, now);

        self.check_history(&snapshot, result.revision, now);
        self.is_history_unproven = history_id.is_none();
        match history_id {
            Some(id) if id == self.history_id => {}
            Some(id) => {
                self.history_id = id;
                self.handle_possible_restore(now);
            }
            None => self.discard_waits(),
        }
        self.unrecorded_departure = None;
        if !self.view.is_rolled_back {
            let departure = self.find_due_departure(now).filter(|_| !result.succeeded);
            self.observe_own_record(&snapshot, now);
            self.unrecorded_departure = departure.filter(|_| self.registration.is_none());
            self.observe_cluster(&snapshot, &pending, now);
            self.purges.confirm_history(pending.sent_at);
            if result.succeeded {
                self.complete_purpose(&pending, history_id.is_some(), now);
            }
            self.observe_address_report(&snapshot, now);
        }
        if self.registration.is_none() {
            let timing = self.config.timing;
            // A refused node reads all members each time.
            self.next_poll_at =
                now + if self.is_refused() { timing.heartbeat_interval() } else { timing.retry_interval() };
        }
        Ok(())
    }

    /// Returns this node's incarnation if it stops, and other nodes may count that as its vote.
    fn find_due_departure(&self, now: Timestamp) -> Option<u64> {
        let is_due = self.is_stopping && self.is_leaving && now >= self.get_promise_end_time();
        let record = &self.registration.as_ref()?.record;
        (is_due && !record.outage_limit.is_zero()).then_some(record.incarnation)
    }

    /// Whether the store has not answered for longer than the time between heartbeats explains.
    pub(super) fn has_missed_results(&self, now: Timestamp) -> bool {
        now.duration_since(self.last_result_at) > self.config.timing.heartbeat_interval() * 3 / 2
    }

    /// Detects a wiped, replaced or restored store.
    fn check_history(&mut self, snapshot: &Snapshot, revision: u64, now: Timestamp) {
        if snapshot.generation != self.view.generation {
            self.must_extend_quarantine |= self.view.generation.is_some();
            self.end_epoch();
            if !self.view.ring.members.is_empty() {
                let View { ring, monitor, .. } = &self.view;
                let longest = monitor.find_longest_timing();
                self.old_member_timeout = self.old_member_timeout.max(longest.member_timeout);
                let outage_limit = longest.outage_limit.max(self.config.timing.outage_limit);
                let timing = Timing { outage_limit, ..self.config.timing };
                self.handovers.push(Handover::new(ring, monitor, &self.config.name, &timing, now));
            }
            self.view = View { generation: snapshot.generation, ..View::default() };
        }
        if self.has_lost_writes(snapshot, revision) {
            self.view.is_rolled_back = true;
            self.end_epoch();
        }
        self.view.highest_revision = self.view.highest_revision.max(revision);
    }

    fn has_lost_writes(&self, snapshot: &Snapshot, revision: u64) -> bool {
        // The revision alone can miss a restore if other users of the store write quickly.
        let stored = snapshot.members.get(&self.config.name).map(|member| &member.record);
        let is_record_older = self.registration.as_ref().zip(stored).is_some_and(|(own, stored)| {
            stored.incarnation == own.record.incarnation && stored.sequence < own.record.sequence
        });
        revision < self.view.highest_revision || is_record_older
    }

    /// Discards what a restore could have invalidated without leaving a trace in the store's contents.
    ///
    /// No history removes an epoch, or completes a purge without it, while its lease runs. Once the lease
    /// has ended, an intact key may be a restored one. Peers cannot attest the opposite, because a node
    /// that none of them has seen may have done the removal.
    fn handle_possible_restore(&mut self, now: Timestamp) {
        let is_lease_over = self.registration.as_ref().is_some_and(|own| now >= own.lease_end);
        if is_lease_over {
            self.end_epoch();
        }
        self.discard_waits();
    }

    fn discard_waits(&mut self) {
        self.join_incarnation = None;
        self.purges.restart_waits();
        self.view.mixed_ring_end = None;
        self.view.monitor.make_votes_final();
        // `observe_cluster` restarts the wait if the store has a quarantine.
        self.view.quarantine = None;
    }

    /// Begins, continues or ends the epoch according to the node's own key.
    fn observe_own_record(&mut self, snapshot: &Snapshot, now: Timestamp) {
        let stored = snapshot.members.get(&self.config.name).zip(snapshot.generation);
        let stored = stored.map(|(member, generation)| (member.get_epoch(generation), &member.record));
        match (&mut self.registration, stored) {
            (Some(own), Some((epoch, record))) if own.epoch == epoch => own.observe_record(record),
            (Some(_), _) => self.end_epoch(),
            (None, Some((epoch, record))) if self.join_incarnation == Some(epoch.incarnation) => {
                (self.join_incarnation, self.has_replaced_member) = (None, false);
                self.reset_admission();
                self.registration = Some(Registration::new(epoch, record.clone()));
                self.next_poll_at = Timestamp::ZERO;
                self.own_address.restart_timer(now);
                self.statistics.epoch_count += 1;
                self.outputs.push_back(Output::BeginEpoch(epoch, record.last_purge));
            }
            (None, _) => {}
        }
    }

    /// Starts to leave if a peer has reported the node's address and no peer has reached it.
    fn observe_address_report(&mut self, snapshot: &Snapshot, now: Timestamp) {
        let Some(registration) = self.registration.as_ref().filter(|_| !self.is_leaving) else { return };
        let (report, incarnation) = (snapshot.address_report.as_ref(), registration.epoch.incarnation);
        if self.own_address.observe_report(report, incarnation, &self.config.timing, now) {
            self.stop_serving();
            self.outputs.extend(report.cloned().map(Output::ReportUnreachable));
        }
    }

    fn observe_cluster(&mut self, snapshot: &Snapshot, pending: &Pending, now: Timestamp) {
        if snapshot.quarantine != self.view.quarantine.map(|(quarantine, _)| quarantine) {
            self.view.quarantine = snapshot.quarantine.map(|quarantine| (quarantine, now));
        }
        if snapshot.generation.is_some() && snapshot.quarantine.is_none() {
            (self.must_extend_quarantine, self.old_member_timeout) = (false, Duration::ZERO);
            // It is too late to hold the quarantine, but notices still end the old epochs sooner.
            let rounds = self
                .handovers
                .drain(..)
                .filter_map(|mut handover| handover.plan_round(&self.config.timing, now));
            self.outputs.extend(rounds.flatten().map(Output::CallPeer));
        }
        if let Some(delay) = snapshot.mixed_ring_delay {
            self.view.stored_mixed_ring_delay = delay;
            self.view.mixed_ring_delay.merge_delay(delay);
        }
        let version = self.view.ring.version;
        self.view.is_ring_current =
            (Some(version.generation), version.revision) == (snapshot.generation, snapshot.ring_revision);
        // A heartbeat applies the purges before it renews the lease, so their blocks outlast them by one lease at most.
        if pending.names.is_none() || pending.purpose == Purpose::Heartbeat {
            self.apply_purges(&snapshot.purges);
        }
        if let Some(names) = &pending.names {
            for name in names {
                self.view.monitor.observe_member(name, snapshot.members.get(name), now);
            }
            return;
        }
        self.statistics.ring_read_count += 1;
        let admission = self.view.admission.as_ref();
        let has_secrets = |name| admission.is_some_and(|admission| admission.members.contains_key(name));
        let mut members = snapshot.members.iter().filter(|(name, _)| has_secrets(*name));
        if self.is_refused()
            && members.any(|(name, member)| self.view.monitor.has_new_heartbeat(name, member))
        {
            self.refused_until = Some(self.get_refusal_end(now));
        }
        self.refused_until = self.refused_until.filter(|end| now < *end);
        self.view.monitor.observe_all(&snapshot.members, now);
        self.view.monitor.departures = snapshot.departures.clone();
        self.view.admission =
            (pending.reads_secrets && self.registration.is_none()).then(|| snapshot.build_admission());
        if let Some(admission) = &self.view.admission {
            self.probes.observe_members(admission, self.refused_until.is_some(), now);
        }
        // An append is conditional on this log, so it must come from the same read as the members' positions.
        self.view.purges = snapshot.purges.clone();
        self.view.purged_scopes = snapshot.purged_scopes.clone();
        self.purges.observe_members(snapshot, now);
        // A ring without the old generation's members must not be published while their leases may run.
        let is_open = snapshot.quarantine.is_none() || !snapshot.members.is_empty();
        if !self.view.is_ring_current && snapshot.generation.is_some() && is_open {
            self.publish_ring(snapshot, now);
        }
    }

    fn publish_ring(&mut self, snapshot: &Snapshot, now: Timestamp) {
        let ring = Arc::new(snapshot.build_ring());
        self.view.neighbors = Neighbors::select(&ring, &self.config.name);
        // Changes come in bursts, so the next heartbeats follow sooner, except in a large cluster.
        self.poll_interval =
            self.config.timing.heartbeat_interval() / 256 * (ring.members.len() as u32).max(8);
        (self.view.ring, self.view.is_ring_current) = (ring.clone(), true);
        let delay = snapshot.find_longest_purge_delay();
        let duration = std::mem::replace(&mut self.view.ring_purge_delay, delay).max(delay);
        if duration > self.config.timing.purge_delay() && snapshot.purge_revision > 0 {
            self.view
                .mixed_ring_delay
                .merge_delay(PurgeDelay { revision: snapshot.purge_revision, duration });
        }
        // A former member has no lease, and a later one has none of these purges' blocks.
        let current_end =
            (delay <= self.config.timing.purge_delay()).then_some((now, snapshot.purge_revision));
        let mut ends = self.view.mixed_ring_end.into_iter().chain(current_end);
        self.view.mixed_ring_end =
            ends.find(|(_, revision)| *revision >= self.view.mixed_ring_delay.revision);
        let history = PurgeHistory {
            revision: snapshot.purge_revision,
            sequence: snapshot.purges.get_last_position().sequence,
            completion: snapshot.find_completed_sequence().map(|sequence| PurgeCompletion {
                sequence,
                revision: snapshot.completion_revision,
                time: now,
            }),
            mixed_ring_delay: self.view.mixed_ring_delay,
            mixed_ring_end: self.view.mixed_ring_end.map(|(time, _)| time),
            scopes: snapshot.purges.list_all_scopes(&snapshot.purged_scopes),
        };
        self.outputs.extend([Output::SetPurgeHistory(history), Output::SetRing(ring)]);
    }

    fn apply_purges(&mut self, log: &PurgeLog) {
        let Some(registration) = &mut self.registration else { return };
        let Some(purges) = log.list_purges_after(registration.last_purge) else {
            // A restore has replaced the log, or a node of release 0.1 has dropped unapplied purges from it.
            return self.end_epoch();
        };
        registration.last_purge = log.get_last_position();
        self.statistics.purge_count += purges.len() as u64;
        self.outputs.extend(purges.into_iter().map(|(position, scope)| Output::ApplyPurge(position, scope)));
    }

    fn complete_purpose(&mut self, pending: &Pending, is_history_decided: bool, now: Timestamp) {
        match pending.purpose {
            Purpose::Other | Purpose::RecordPurges => {}
            Purpose::ExtendQuarantine => self.must_extend_quarantine = false,
            Purpose::Remove => self.statistics.removal_count += 1,
            Purpose::Replace => {
                self.statistics.removal_count += 1;
                self.has_replaced_member = true;
            }
            Purpose::Join | Purpose::Heartbeat => {
                self.stored_fingerprints.clone_from(&pending.fingerprints);
                self.former_membership.record_heartbeat(&self.view.ring, &pending.fingerprints);
                self.complete_heartbeat(pending.sent_at, is_history_decided, now);
            }
        }
    }

    fn complete_heartbeat(&mut self, sent_at: Timestamp, is_history_decided: bool, now: Timestamp) {
        let removers = self.list_removers();
        let Some(registration) = self.registration.as_mut().filter(|_| !self.is_leaving) else { return };
        self.statistics.heartbeat_count += 1;
        let is_purge_reported = registration.record.last_purge == registration.last_purge;
        self.poll_interval = self.poll_interval.min(self.config.timing.heartbeat_interval());
        // An outage can be survived only with the removers that the store has, so a new list is sent at once.
        let is_settled = self.view.is_ring_current
            && is_purge_reported
            && registration.record.removers == removers
            && self.is_stopping == (registration.record.weight == 0);
        self.next_poll_at = sent_at + if is_settled { self.poll_interval } else { Duration::ZERO };
        self.poll_interval = self.poll_interval * 3 / 2;
        // A node that was fenced reads the ring and applies the purges before it serves again.
        if is_history_decided && (self.view.is_ring_current || now < registration.lease_end) {
            registration.renew_by_heartbeat(sent_at);
            self.has_just_renewed = true;
            self.publish_lease();
        }
    }
}
