//! The writes that a member owes the ring after an acknowledged heartbeat.

use super::Member;
use crate::membership::keys;
use crate::membership::machine::process::Process;
use crate::membership::machine::view::Action;
use crate::membership::monitor::Voter;
use crate::membership::records::{AddressReport, Settings, Stage, bump_version, delete_key, put_value};
use crate::membership::store::Transaction;
use crate::time::Timestamp;

impl Member {
    /// Returns the writes that are due. Each is conditional on the member's last heartbeat, so it takes effect only in a
    /// history that has all that the member has read, and only before the next heartbeat.
    pub fn plan_actions(&mut self, process: &mut Process, now: Timestamp) -> Vec<Action> {
        let mut actions = Vec::from_iter(self.plan_purge_writes(process).map(Action::from));
        self.view.ask_silent_members(process, now);
        let voter = Voter { incarnation: self.epoch.incarnation, run: self.run, ledger: &mut process.ledger };
        actions.extend(self.view.plan_removals(Some(voter), process.random.generate_nonce(), now));
        if self.completes_purges() {
            actions.extend(self.plan_expiries(process, now));
        }
        let mut transactions = self.plan_address_reports(process, now);
        let writes = std::mem::take(&mut self.former_member_writes);
        transactions.extend((!writes.is_empty()).then(|| Transaction { writes, ..Transaction::default() }));
        // The oldest member deletes a link that no registration lists.
        let listed = self.record.registration.value.fingerprints.iter();
        transactions.extend(
            listed.filter_map(|fingerprint| process.directory.plan_link(fingerprint, self.epoch.generation)),
        );
        if self.standing.age_rank == 0 && self.view.cache.is_current() {
            transactions.extend(self.plan_unlinking(process));
            transactions.extend(self.plan_stage(process));
            transactions.extend(process.directory.plan_summary_deletion());
            transactions.extend(self.view.cache.plan_compaction(process.random.generate_nonce()));
        }
        actions.extend(transactions.into_iter().map(Action::from));
        for action in &mut actions {
            action.transaction.conditions.push(self.record.heartbeat.require_unchanged());
        }
        actions
    }

    /// Deletes the lost records that can no longer serve.
    fn plan_expiries(&self, process: &mut Process, now: Timestamp) -> Vec<Action> {
        let expired = self
            .view
            .cache
            .iterate_lost()
            .filter(|record| self.find_expiry_time(*record).is_some_and(|time| time <= now));
        let deletions = expired.map(|record| {
            record.build_deletion(self.view.get_keys(), false, process.random.generate_nonce())
        });
        deletions.map(|transaction| Action { transaction, is_removal: true }).collect()
    }

    /// Reports the members that send heartbeats and fail their address checks. A silent one is removed instead.
    fn plan_address_reports(&mut self, process: &Process, now: Timestamp) -> Vec<Transaction> {
        let (monitor, max_silence) = (&self.view.monitor, process.config.timing.max_regular_silence());
        let reports = self.address_checks.take_reports().filter_map(|(incarnation, cause)| {
            let heartbeat = monitor
                .find_heartbeat(incarnation)
                .filter(|_| !monitor.is_silent(incarnation, max_silence, now))?;
            let report = AddressReport {
                incarnation,
                sequence: heartbeat.sequence,
                reporter: process.config.name.clone(),
                cause,
            };
            Some(Transaction {
                conditions: vec![self.view.cache.find_record(incarnation)?.require_unchanged()],
                writes: vec![put_value(
                    self.view.get_keys().format_numbered_key(keys::REPORTS, incarnation),
                    &report,
                )],
                reads: Vec::new(),
            })
        });
        reports.collect()
    }

    /// Deletes a link that no member lists, so that a node with that secret founds its own ring.
    fn plan_unlinking(&self, process: &Process) -> Option<Transaction> {
        let cache = &self.view.cache;
        let is_listed = |fingerprint| {
            cache.iterate_members().any(|record| record.registration.fingerprints.contains(fingerprint))
        };
        let (_, link) = process
            .directory
            .iterate_links(self.epoch.generation)
            .find(|(fingerprint, _)| !is_listed(fingerprint))?;
        let conditions = vec![link.require_unchanged(), cache.require_version()?];
        Some(Transaction { conditions, writes: vec![delete_key(link.entry.key.clone())], reads: Vec::new() })
    }

    /// Records that the generation has had a witness.
    fn plan_stage(&self, process: &mut Process) -> Option<Transaction> {
        let (keys, settings) = (self.view.get_keys(), self.view.cache.get_settings());
        (settings.stage == Stage::Open && self.run.is_witness()).then(|| Transaction {
            conditions: Vec::from_iter(self.view.cache.require_settings()),
            writes: vec![
                put_value(keys.format_key(keys::SETTINGS), &Settings { stage: Stage::Witnessed, ..settings }),
                bump_version(keys, process.random.generate_nonce()),
            ],
            reads: Vec::new(),
        })
    }
}
