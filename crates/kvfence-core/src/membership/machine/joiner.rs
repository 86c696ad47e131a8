//! A node without an epoch. It finds or founds the ring of its secret, deletes its own old records, and registers.

use std::collections::BTreeSet;
use std::time::Duration;

use super::process::{Goal, Process};
use super::view::{Action, View, ViewReads};
use crate::limits::MAX_MEMBER_COUNT;
use crate::membership::directory::Directory;
use crate::membership::interface::Phase;
use crate::membership::keys::{self, RingKeys};
use crate::membership::lease_keeper::LeaseKeeper;
use crate::membership::monitor::HeartbeatSelection;
use crate::membership::purge_log::PurgeLog;
use crate::membership::records::{
    Heartbeat, Registration, Settings, Stage, build_founding_transaction, bump_member_version,
    delete_address, delete_key, put_value, require_absence,
};
use crate::membership::ring_cache::Record;
use crate::membership::snapshot::Snapshot;
use crate::membership::store::{Selector, Transaction, Write};
use crate::membership::timing::MAX_MEMBER_TIMEOUT;
use crate::ring::{Generation, MemberState};
use crate::time::Timestamp;

/// A join in flight. If its result is lost or late, the process deletes the record and joins under another incarnation.
#[derive(Clone, Debug)]
pub(super) struct JoinAttempt {
    pub incarnation: u64,
    pub sent_at: Timestamp,
    pub lease: LeaseKeeper,
    pub reads: ViewReads,
    /// See [`Joiner::plan_join`]. No member's join counts as read by all before this time.
    pub founding_end: Timestamp,
}

#[derive(Clone, Debug)]
pub(super) struct Joiner {
    /// `None` until the directory has shown a ring for the node.
    pub view: Option<View>,
    /// A time after the generation of `view` was created, and after the last outage of the store.
    found_at: Timestamp,
    /// A time after the last restore of the store.
    connected_at: Timestamp,
    /// Whether `view`'s generation may have a record of this process.
    may_have_record: bool,
    /// Whether the last read has shown that the node can join.
    can_join: bool,
    read_at: Timestamp,
    next_read_at: Timestamp,
}

impl Joiner {
    /// `generation` is that of the epoch that has just ended, if any.
    pub fn new(generation: Option<Generation>, now: Timestamp) -> Self {
        let view = generation.map(View::new);
        Self {
            may_have_record: view.is_some(),
            view,
            found_at: now,
            connected_at: now,
            can_join: false,
            read_at: now,
            next_read_at: now,
        }
    }

    pub fn has_left(&self, process: &Process) -> bool {
        process.goal != Goal::Serve && !self.may_have_record
    }

    pub fn get_read_time(&self) -> Timestamp {
        self.next_read_at
    }

    /// Brings the next read forward, to see the effect of a write.
    pub fn request_read(&mut self, process: &Process) {
        let member_count = self.view.as_ref().map_or(0, View::count_members);
        self.next_read_at = self.read_at + process.config.timing.heartbeat_spacing(member_count);
    }

    /// Discards what a restore could have invalidated. Unlike a member, a joiner has no record that would show one.
    /// `silence` is the time since the last result before the error.
    pub fn handle_interruption(&mut self, silence: Duration, now: Timestamp) {
        (self.can_join, self.connected_at) = (false, now);
        // Frequent errors must not keep the wait for an empty ring from ending.
        if silence > MAX_MEMBER_TIMEOUT {
            self.found_at = now;
        }
        if let Some(view) = &mut self.view {
            view.monitor.restart_timers(now);
            view.cache.require_full_read();
        }
    }

    pub fn plan_read(&mut self, process: &Process, now: Timestamp) -> (Transaction, Option<ViewReads>) {
        (self.read_at, self.can_join) = (now, false);
        let Some(view) = &self.view else {
            return (Transaction { reads: Directory::list_reads().into(), ..Transaction::default() }, None);
        };
        let successors = view.neighbors.successors.iter().filter(|_| process.own_address.is_excluded());
        let monitored = successors.chain(view.cache.find_member(&process.config.name));
        let reads =
            view.plan_reads(monitored.map(|member| member.epoch.incarnation).collect(), false, process, now);
        (Transaction { reads: view.list_selectors(&reads), ..Transaction::default() }, Some(reads))
    }

    /// Applies the result of [`Joiner::plan_read`], and returns the writes that are due.
    pub fn handle_read(
        &mut self,
        reads: Option<&ViewReads>,
        snapshot: &Snapshot,
        store_revision: u64,
        process: &mut Process,
        now: Timestamp,
    ) -> Vec<Action> {
        let timing = process.config.timing;
        let member_count = self.view.as_ref().map_or(0, View::count_members);
        self.next_read_at = now + timing.retry_interval().max(timing.heartbeat_spacing(member_count));
        let Some((view, reads)) = self.view.as_mut().zip(reads) else {
            return self.choose_ring(process, now);
        };
        let Some(version) = &snapshot.version else {
            let actions = plan_unlinking(view.get_keys(), &process.directory);
            (self.view, self.may_have_record) = (None, false);
            return if actions.is_empty() { self.choose_ring(process, now) } else { actions };
        };
        if process.rollbacks.observe_revisions(
            view.get_generation(),
            store_revision,
            version.entry.modify_revision,
        ) {
            return vec![build_generation_deletion(view.get_keys()).into()];
        }
        // A ring without the old generation's members must not be published while their leases may run.
        if view.apply_snapshot(reads, snapshot, process, now)
            && view.cache.get_settings().stage != Stage::Quarantine
        {
            view.publish_ring(process);
        }
        if let Some(scan_time) = view.get_scan_time() {
            self.next_read_at = scan_time.clamp(now, now + timing.heartbeat_interval());
            return Vec::new();
        }
        let is_own = |record: &Record<'_>| process.incarnations.contains(record.registration.incarnation);
        let own_record = view.cache.iterate_records().find(is_own);
        self.may_have_record = own_record.is_some();
        if let Some(record) = own_record {
            if now < process.grants_end_at {
                self.next_read_at = process.grants_end_at.min(now + timing.heartbeat_interval());
                return Vec::new();
            }
            let is_vote = process.goal != Goal::Serve && process.ledger.close(now);
            return vec![
                record.build_deletion(view.get_keys(), is_vote, process.random.generate_nonce()).into(),
            ];
        }
        let chosen = process.directory.choose_link(&process.fingerprints).map(|link| link.value);
        if chosen != Some(view.get_generation()) {
            return self.choose_ring(process, now);
        }
        view.ask_silent_members(process, now);
        let actions = view.plan_removals(None, process.random.generate_nonce(), now);
        // A join ends the ring's inquiries at this address, so no grant of an epoch on another store may outlast it.
        self.can_join =
            actions.is_empty() && self.check_admission(process, now) && now >= process.grants_end_at;
        actions
    }

    fn choose_ring(&mut self, process: &mut Process, now: Timestamp) -> Vec<Action> {
        self.view = process.directory.choose_link(&process.fingerprints).map(|link| View::new(link.value));
        (self.found_at, self.may_have_record) = (now, false);
        self.request_read(process);
        if self.view.is_some() {
            return Vec::new();
        }
        let keys = RingKeys::new(Generation(process.random.generate_bytes()));
        vec![build_founding_transaction(&keys, &process.fingerprints, Stage::Quarantine).into()]
    }

    /// Returns whether the node can join, by a view that is current.
    fn check_admission(&mut self, process: &mut Process, now: Timestamp) -> bool {
        let Some(view) = &self.view else { return false };
        let timing = process.config.timing;
        // Only the successors' checks end an exclusion, so it must not outlast them.
        if view
            .neighbors
            .successors
            .iter()
            .all(|member| view.monitor.is_silent(member.epoch.incarnation, timing.member_timeout, now))
        {
            process.own_address.end_exclusion();
        }
        match self.get_phase(process) {
            Phase::WaitingForOldLeases => {
                let end_time = self.found_at + MAX_MEMBER_TIMEOUT;
                self.next_read_at = end_time.min(now + timing.heartbeat_interval());
                now >= end_time
            }
            phase => phase == Phase::Joining && view.count_members() < MAX_MEMBER_COUNT,
        }
    }

    pub fn get_phase(&self, process: &Process) -> Phase {
        if process.goal != Goal::Serve {
            return if self.may_have_record { Phase::Leaving } else { Phase::Left };
        }
        let Some(view) = &self.view else { return Phase::Joining };
        let ring = view.cache.get_ring();
        // Without a store error, the wait lets the first member use promises at once; see `plan_join`.
        if ring.version.revision > 0 && ring.members.is_empty() && view.is_store_restorable() {
            Phase::WaitingForOldLeases
        } else if process.own_address.is_excluded() {
            Phase::Unreachable
        } else if view.cache.find_member(&process.config.name).is_some() {
            Phase::WaitingForPredecessor
        } else if !ring.members.is_empty() && ring.run_layout != process.config.run_layout {
            Phase::RunLengthMismatch
        } else {
            Phase::Joining
        }
    }

    /// Returns the join, if the last read has allowed one. Its result has all that an epoch begins with.
    ///
    /// An empty ring may be a restored snapshot, and a second restore could hide its new members. They use promises only
    /// once it has lasted for so long that every node of the later history has had a gap, and so is no witness.
    pub fn plan_join(&mut self, process: &mut Process, now: Timestamp) -> Option<(Transaction, JoinAttempt)> {
        let view = self.view.as_mut().filter(|_| std::mem::take(&mut self.can_join))?;
        let link = process
            .directory
            .choose_link(&process.fingerprints)
            .filter(|link| link.value == view.get_generation())?;
        let (keys, config, incarnation) =
            (view.get_keys().clone(), &process.config, process.incarnations.issue_next());
        let mut lease = LeaseKeeper::new(config.timing, view.is_store_restorable(), now);
        let registration = Registration {
            incarnation,
            address: config.address.clone(),
            weight: config.weight,
            state: MemberState::Standby,
            member_timeout: config.timing.member_timeout,
            outage_limit: config.timing.outage_limit,
            fingerprints: process.fingerprints.clone(),
            is_draining: false,
        };
        let heartbeat =
            Heartbeat { removers: lease.propose_removers(&view.removers), ..Heartbeat::default() };
        let mut transaction = plan_settings(view, process, incarnation);
        transaction
            .conditions
            .extend([link.require_unchanged(), require_absence(keys.format_member_key(&config.name))]);
        transaction.writes.extend([
            put_value(keys.format_member_key(&config.name), &registration),
            put_value(keys.format_numbered_key(keys::HEARTBEATS, incarnation), &heartbeat),
        ]);
        transaction.writes.extend(delete_address(&keys, &config.address));
        transaction.writes.extend(bump_member_version(&keys, process.random.generate_nonce()));
        let ring = Some(Selector::Prefix(keys.format_key(keys::RING)));
        let reads =
            ViewReads { ring, heartbeats: HeartbeatSelection::Incarnations(BTreeSet::from([incarnation])) };
        transaction.reads = view.list_selectors(&reads);
        transaction.reads.extend(PurgeLog::list_reads(None, &keys));
        process.own_address.clear_checkers(now);
        self.may_have_record = true;
        let founding_end = match view.count_members() == 0 && view.is_store_restorable() {
            true => self.found_at.max(self.connected_at) + MAX_MEMBER_TIMEOUT,
            false => Timestamp::ZERO,
        };
        Some((transaction, JoinAttempt { incarnation, sent_at: now, lease, reads, founding_end }))
    }
}

/// Returns the conditions and writes of a join that concern the ring as a whole. Joins of a ring that has members change
/// nothing on which other joins are conditional, unless they raise the outage limit.
fn plan_settings(view: &View, process: &Process, incarnation: u64) -> Transaction {
    let (stored, config) = (view.cache.get_settings(), &process.config);
    let mut transaction =
        Transaction { conditions: Vec::from_iter(view.cache.require_settings()), ..Transaction::default() };
    let mut settings = Settings {
        longest_outage_limit: stored.longest_outage_limit.max(config.timing.outage_limit),
        ..stored
    };
    if view.count_members() == 0 {
        transaction.conditions.extend(view.cache.require_version());
        (settings.run_layout, settings.first_incarnation) = (config.run_layout, incarnation);
        if settings.stage == Stage::Quarantine {
            settings.stage = Stage::Open;
        }
        // A node with one of the other secrets would share none with this one.
        let links = process.directory.iterate_links(view.get_generation());
        for (_, link) in links.filter(|(fingerprint, _)| !process.fingerprints.contains(fingerprint)) {
            transaction.conditions.push(link.require_unchanged());
            transaction.writes.push(delete_key(link.entry.key.clone()));
        }
    }
    if settings != stored {
        transaction.writes.push(put_value(view.get_keys().format_key(keys::SETTINGS), &settings));
    }
    transaction
}

/// Returns the deletions of the links to a generation that has no keys.
fn plan_unlinking(keys: &RingKeys, directory: &Directory) -> Vec<Action> {
    let links = directory.iterate_links(keys.generation).map(|(_, link)| Transaction {
        conditions: vec![link.require_unchanged(), require_absence(keys.format_key(keys::VERSION))],
        writes: vec![delete_key(link.entry.key.clone())],
        reads: Vec::new(),
    });
    links.map(Action::from).collect()
}

/// Returns the transaction that wipes a generation which has lost writes. Its nodes then found another.
fn build_generation_deletion(keys: &RingKeys) -> Transaction {
    let writes =
        vec![Write::Delete(Selector::Prefix(keys.format_key(""))), delete_key(keys.format_summary_key())];
    Transaction { writes, ..Transaction::default() }
}
