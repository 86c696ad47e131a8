//! Chooses the next transaction.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Machine, Output, Pending, Purpose};
use crate::limits::MAX_MEMBER_COUNT;
use crate::membership::admission::MemberSecrets;
use crate::membership::reachability::AddressReport;
use crate::membership::records::{
    ADDRESS_REPORT_PREFIX, COMPLETED_PURGE_KEY, DEPARTURE_PREFIX, FIRST_SEQUENCE, FOUNDER_KEY,
    GENERATION_KEY, MEMBER_KEY_PREFIXES, MEMBER_PREFIX, MemberRecord, PURGE_CALLS_KEY, PURGE_COUNTS_PREFIX,
    PURGE_DELAY_KEY, PURGED_SCOPES_KEY, PURGES_KEY, QUARANTINE_KEY, Quarantine, SECRETS_PREFIX, VERSION_KEY,
    bump_version, delete_key, delete_member, format_departure_key, format_member_key, put_value,
    require_value,
};
use crate::membership::store::{Condition, Selector, Transaction, Write};
use crate::ring::Generation;
use crate::time::Timestamp;

/// The largest number of members beyond its neighbors that a node monitors because they name it.
/// After a mass start, hundreds of last-read records name the first nodes until they are read again.
const MAX_DEPENDENT_COUNT: usize = 96;
/// The largest number of other nodes' departures that a node deletes when it leaves.
const MAX_DELETED_DEPARTURE_COUNT: usize = 8;

/// A transaction without its generation condition and its reads, which all transactions share.
struct Plan(Purpose, Vec<Condition>, Vec<Write>);

impl Machine {
    pub(super) fn plan_transaction(&mut self, now: Timestamp) {
        let is_due = now >= self.get_transaction_time();
        let plan = match (&self.registration, self.is_leaving) {
            (None, true) => self.unrecorded_departure.filter(|_| is_due).map(|incarnation| {
                Plan(
                    Purpose::Other,
                    Vec::new(),
                    vec![put_value(&format_departure_key(incarnation), &incarnation), bump_version()],
                )
            }),
            (Some(_), true) if is_due => self.plan_leave(),
            (Some(_), true) => None,
            // With a slow store a heartbeat is always due, so it alternates with the other transactions.
            (Some(_), false) if is_due && !self.has_just_renewed => self.plan_heartbeat(),
            (Some(_), false) if self.is_store_reachable => self
                .plan_purge_record()
                .or_else(|| self.plan_removal(now))
                .or_else(|| self.plan_address_report(now))
                .or_else(|| self.plan_purge_completion())
                .or_else(|| is_due.then(|| self.plan_heartbeat())?),
            (Some(_), false) => None,
            (None, false) => {
                let step = if self.is_store_reachable { self.plan_join_step(now) } else { None };
                step.or(is_due.then_some(Plan(Purpose::Other, Vec::new(), Vec::new())))
            }
        };
        if let Some(plan) = plan {
            self.send_transaction(plan, now);
        }
    }

    /// Returns the time of the next heartbeat or read. A purge that waits for a result brings it forward.
    pub(super) fn get_transaction_time(&self) -> Timestamp {
        let purge_time = self.purges.get_confirmation_time();
        let purge_time = purge_time.filter(|_| self.is_store_reachable && !self.is_leaving);
        purge_time.map_or(self.next_poll_at, |time| time.min(self.next_poll_at))
    }

    fn send_transaction(&mut self, Plan(purpose, mut conditions, writes): Plan, now: Timestamp) {
        conditions.push(require_value(GENERATION_KEY, self.view.generation.as_ref()));
        let reads_all = !self.view.is_ring_current
            || self.needs_admission()
            || self.purges.is_awaiting_members()
            || matches!(purpose, Purpose::Join | Purpose::Remove | Purpose::RecordPurges);
        let names = (!reads_all).then(|| {
            let mut names = self.list_monitored_names();
            names.insert(self.config.name.clone());
            if self.own_address.is_excluded() {
                names.extend(self.view.neighbors.successors.iter().map(|member| member.name.clone()));
            }
            Vec::from_iter(names)
        });
        let mut reads =
            Vec::from([GENERATION_KEY, QUARANTINE_KEY, VERSION_KEY].map(|key| Selector::Key(key.into())));
        if reads_all || purpose == Purpose::Heartbeat {
            reads.push(Selector::Key(PURGES_KEY.into()));
        }
        if reads_all || self.view.mixed_ring_delay != self.view.stored_mixed_ring_delay {
            reads.push(Selector::Key(PURGE_DELAY_KEY.into()));
        }
        match &names {
            Some(names) => reads.extend(names.iter().map(|name| Selector::Key(format_member_key(name)))),
            None => reads.extend([
                Selector::Key(PURGE_CALLS_KEY.into()),
                Selector::Key(PURGED_SCOPES_KEY.into()),
                Selector::Key(COMPLETED_PURGE_KEY.into()),
                Selector::Prefix(MEMBER_PREFIX.into()),
                Selector::Prefix(DEPARTURE_PREFIX.into()),
            ]),
        }
        reads.push(Selector::Key(format!("{ADDRESS_REPORT_PREFIX}{}", self.config.name)));
        if self.purges.is_awaiting_members() {
            reads.push(Selector::Prefix(PURGE_COUNTS_PREFIX.into()));
        }
        let reads_secrets = reads_all && self.registration.is_none() && !self.fingerprints.is_empty();
        if reads_secrets {
            reads.extend([Selector::Key(FOUNDER_KEY.into()), Selector::Prefix(SECRETS_PREFIX.into())]);
        }
        self.has_just_renewed = false;
        let fingerprints = self.fingerprints.clone();
        self.pending = Some(Pending { purpose, sent_at: now, names, reads_secrets, fingerprints });
        self.outputs.push_back(Output::Transact(Transaction { conditions, writes, reads }));
    }

    /// Returns the members that this node may remove: its predecessor under the same name, or a member that it
    /// replaces, while it has no registration, and a few peers afterwards.
    fn list_monitored_names(&self) -> BTreeSet<Arc<str>> {
        let Some(registration) = &self.registration else {
            if self.is_refused() {
                return BTreeSet::from_iter(self.list_replaceable_names());
            }
            return BTreeSet::from([self.config.name.clone()]);
        };
        let dependents = self.view.monitor.list_dependents(registration.epoch.incarnation);
        let predecessors = self.view.neighbors.predecessors.iter().map(|member| &member.name);
        predecessors.chain(dependents.take(MAX_DEPENDENT_COUNT)).cloned().collect()
    }

    pub(super) fn list_removers(&self) -> Vec<u64> {
        let successors = self.view.neighbors.successors.iter();
        let is_enabled = !self.config.timing.outage_limit.is_zero();
        successors.filter(|_| is_enabled).map(|member| member.epoch.incarnation).collect()
    }

    fn plan_join_step(&mut self, now: Timestamp) -> Option<Plan> {
        if self.view.generation.is_none() || self.view.is_rolled_back {
            return Some(self.plan_new_generation());
        }
        if let Some((quarantine, seen_at)) = self.view.quarantine {
            return self.plan_quarantine_step(quarantine, seen_at, now);
        }
        if self.view.monitor.contains_member(&self.config.name) || self.needs_admission() {
            return self.plan_removal(now);
        }
        if self.own_address.is_excluded() {
            // Only the successors' checks end an exclusion, so it must not outlast them.
            let (monitor, member_timeout) = (&self.view.monitor, self.config.timing.member_timeout);
            let mut successors = self.view.neighbors.successors.iter();
            if successors.any(|member| monitor.find_live_record(&member.name, member_timeout, now).is_some())
            {
                return None;
            }
            self.own_address.end_exclusion();
        }
        (self.view.ring.members.len() < MAX_MEMBER_COUNT).then(|| self.plan_join())
    }

    fn plan_new_generation(&mut self) -> Plan {
        let generation = Generation(self.generate_random());
        let nonce = u64::from_le_bytes(self.generate_random());
        let duration = self
            .config
            .timing
            .member_timeout
            .max(self.view.monitor.find_longest_timing().member_timeout)
            .max(self.old_member_timeout);
        let mut writes = vec![
            put_value(GENERATION_KEY, &generation),
            put_value(QUARANTINE_KEY, &Quarantine { nonce, duration }),
            delete_key(PURGES_KEY),
            delete_key(PURGE_CALLS_KEY),
            delete_key(PURGED_SCOPES_KEY),
            bump_version(),
        ];
        writes.extend(MEMBER_KEY_PREFIXES.map(|prefix| Write::Delete(Selector::Prefix(prefix.into()))));
        Plan(Purpose::Other, Vec::new(), writes)
    }

    fn plan_quarantine_step(
        &mut self,
        quarantine: Quarantine,
        seen_at: Timestamp,
        now: Timestamp,
    ) -> Option<Plan> {
        let duration =
            quarantine.duration.max(self.config.timing.member_timeout).max(self.old_member_timeout);
        self.advance_handovers(now);
        if self.must_extend_quarantine {
            // The write needs no condition on the old value: at worst it starts another wait.
            let renewed = Quarantine { nonce: u64::from_le_bytes(self.generate_random()), duration };
            return Some(Plan(
                Purpose::ExtendQuarantine,
                Vec::new(),
                vec![put_value(QUARANTINE_KEY, &renewed)],
            ));
        }
        let conditions = vec![require_value(QUARANTINE_KEY, Some(&quarantine))];
        (self.handovers.is_empty() && now >= seen_at + duration)
            .then(|| Plan(Purpose::Other, conditions, vec![delete_key(QUARANTINE_KEY)]))
    }

    /// Restarts the quarantine with each round of notices, and once more when a handover is complete.
    fn advance_handovers(&mut self, now: Timestamp) {
        self.handovers.retain_mut(|handover| {
            let is_running = handover.is_quorum_possible(now);
            let calls = handover.plan_round(&self.config.timing, now);
            self.must_extend_quarantine |= calls.is_some() || !is_running;
            self.outputs.extend(calls.into_iter().flatten().map(Output::CallPeer));
            is_running
        });
    }

    fn plan_join(&mut self) -> Plan {
        let random_incarnation = u64::from_le_bytes(self.generate_random());
        let incarnation = self.last_incarnation.map_or(random_incarnation, |last| last.wrapping_add(1));
        (self.last_incarnation, self.join_incarnation) = (Some(incarnation), Some(incarnation));
        let record = MemberRecord {
            address: self.config.address.clone(),
            weight: self.config.weight,
            run_layout: self.config.run_layout,
            incarnation,
            sequence: FIRST_SEQUENCE,
            member_timeout: self.config.timing.member_timeout,
            outage_limit: self.config.timing.outage_limit,
            last_purge: self.view.purges.get_last_position(),
            removers: self.list_removers(),
            votes: Vec::new(),
        };
        let key = format_member_key(&self.config.name);
        let mut conditions = vec![
            require_value::<MemberRecord>(&key, None),
            require_value::<Quarantine>(QUARANTINE_KEY, None),
        ];
        let mut writes = vec![put_value(&key, &record), bump_version()];
        if let Some(admission) = &self.view.admission {
            writes.push(self.put_secrets(incarnation));
            if let Some((name, secrets)) = admission.find_match(&self.fingerprints, &self.former_membership) {
                conditions.push(require_value(&format!("{SECRETS_PREFIX}{name}"), Some(secrets)));
            } else {
                conditions.push(require_value(FOUNDER_KEY, admission.founder.as_ref()));
                writes.push(put_value(FOUNDER_KEY, &incarnation));
            }
        }
        Plan(Purpose::Join, conditions, writes)
    }

    fn put_secrets(&self, incarnation: u64) -> Write {
        let secrets = MemberSecrets { incarnation, fingerprints: self.fingerprints.clone() };
        put_value(&format!("{SECRETS_PREFIX}{}", self.config.name), &secrets)
    }

    fn plan_heartbeat(&mut self) -> Option<Plan> {
        let (key, removers) = (format_member_key(&self.config.name), self.list_removers());
        let registration = self.registration.as_mut()?;
        let weight = if self.is_stopping { 0 } else { self.config.weight };
        let mut writes = vec![put_value(&key, &registration.build_heartbeat(weight, removers))];
        // An operator's deletion of a member key leaves the version unchanged.
        let mut predecessors = self.view.neighbors.predecessors.iter();
        let has_deleted_member = self.view.is_ring_current
            && predecessors.any(|member| !self.view.monitor.contains_member(&member.name));
        if registration.record.weight != weight || has_deleted_member {
            writes.push(bump_version());
        }
        if registration.record.last_purge != registration.last_purge {
            let counts_key = format!("{PURGE_COUNTS_PREFIX}{}", self.config.name);
            writes.push(put_value(&counts_key, &registration.purge_counts));
        }
        let (condition, incarnation) =
            (require_value(&key, Some(&registration.record)), registration.epoch.incarnation);
        if self.stored_fingerprints != self.fingerprints {
            writes.push(self.put_secrets(incarnation));
        }
        if self.view.mixed_ring_delay != self.view.stored_mixed_ring_delay {
            writes.push(put_value(PURGE_DELAY_KEY, &self.view.mixed_ring_delay));
        }
        Some(Plan(Purpose::Heartbeat, vec![condition], writes))
    }

    fn plan_leave(&self) -> Option<Plan> {
        let (key, record) = (format_member_key(&self.config.name), &self.registration.as_ref()?.record);
        let mut writes = delete_member(&self.config.name);
        if self.purges.get_wake_time().is_some() {
            // The node that takes over a running purge needs this node's count.
            let deletion = delete_key(&format!("{PURGE_COUNTS_PREFIX}{}", self.config.name));
            writes.retain(|write| *write != deletion);
        }
        let unused = self.view.monitor.list_unused_departures().take(MAX_DELETED_DEPARTURE_COUNT);
        writes.extend(unused.map(|incarnation| delete_key(&format_departure_key(incarnation))));
        if !self.config.timing.outage_limit.is_zero() {
            writes.push(put_value(&format_departure_key(record.incarnation), &record.incarnation));
        }
        Some(Plan(Purpose::Other, vec![require_value(&key, Some(record))], writes))
    }

    fn plan_purge_record(&self) -> Option<Plan> {
        let current = &self.view.purges;
        let (log, calls) = self.purges.extend_log(current)?;
        let stored = Some(current).filter(|log| log.get_last_position().sequence > 0);
        let conditions = vec![require_value(PURGES_KEY, stored)];
        let mut writes =
            vec![put_value(PURGES_KEY, &log), put_value(PURGE_CALLS_KEY, &calls), bump_version()];
        let scopes = current.extend_scopes(&self.view.purged_scopes, &log);
        writes.extend(scopes.map(|scopes| put_value(PURGED_SCOPES_KEY, &scopes)));
        Some(Plan(Purpose::RecordPurges, conditions, writes))
    }

    /// Raises the ring version, so that nodes and clients can tell which state dates from after a purge.
    fn plan_purge_completion(&mut self) -> Option<Plan> {
        let completion = (self.view.generation?, self.purges.plan_completion(&self.view.purges)?);
        let conditions = vec![require_value(COMPLETED_PURGE_KEY, self.purges.stored_completion.as_ref())];
        Some(Plan(
            Purpose::RecordPurges,
            conditions,
            vec![put_value(COMPLETED_PURGE_KEY, &completion), bump_version()],
        ))
    }

    /// Reports a member that sends heartbeats and fails its address checks. A silent one is removed instead.
    fn plan_address_report(&mut self, now: Timestamp) -> Option<Plan> {
        let max_silence = self.config.timing.heartbeat_interval() * 2;
        while let Some((name, incarnation, cause)) = self.address_checks.take_report() {
            let record = self.view.monitor.find_live_record(&name, max_silence, now);
            if let Some(record) = record.filter(|record| record.incarnation == incarnation) {
                let reporter = self.config.name.clone();
                let report = AddressReport { incarnation, sequence: record.sequence, reporter, cause };
                let write = put_value(&format!("{ADDRESS_REPORT_PREFIX}{name}"), &report);
                return Some(Plan(Purpose::Other, Vec::new(), vec![write]));
            }
        }
        None
    }

    fn plan_removal(&mut self, now: Timestamp) -> Option<Plan> {
        if self.has_missed_results(now) {
            return None;
        }
        let voter = self.registration.as_ref().map(|registration| registration.epoch.incarnation);
        let names = self.list_monitored_names();
        let monitor = &mut self.view.monitor;
        self.outputs
            .extend(names.iter().filter_map(|name| monitor.plan_probe(name, now)).map(Output::CallPeer));
        let removal = names.iter().find_map(|name| monitor.plan_removal(name, voter, now))?;
        let key = format_member_key(&removal.name);
        let conditions = vec![require_value(&key, Some(&removal.expected))];
        Some(match removal.replacement {
            Some(record) => Plan(Purpose::Other, conditions, vec![put_value(&key, &record)]),
            None if self.is_refused() => Plan(Purpose::Replace, conditions, delete_member(&removal.name)),
            None => Plan(Purpose::Remove, conditions, delete_member(&removal.name)),
        })
    }
}
