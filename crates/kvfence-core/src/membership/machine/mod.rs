//! One node's side of the protocol. It alternates between two roles, and has one transaction in flight at most.
//!
//! A role repeats a read, which for a member is its heartbeat. Each result may make writes due, which are sent before the
//! next read.

mod joiner;
mod member;
mod peers;
mod process;
mod view;

use std::collections::VecDeque;
use std::time::Duration;

use self::joiner::{JoinAttempt, Joiner};
use self::member::{HeartbeatReads, Member};
use self::process::{Goal, Process};
use self::view::{Action, View, ViewReads};
use super::directory::rank_ring;
use super::interface::{Config, Output, Phase, PurgeError, Statistics};
use super::records::{Fingerprint, FormatError, NO_SECRET, PurgePosition, Summary};
use super::ring_change::attach_changes;
use super::snapshot::Snapshot;
use super::store::{Transaction, TransactionResult};
use crate::purge::PurgeRequest;
use crate::ring::Epoch;
use crate::time::Timestamp;

#[derive(Clone, Debug)]
enum Role {
    Joiner(Box<Joiner>),
    Member(Box<Member>),
}

/// What the transaction in flight is for.
#[derive(Clone, Debug)]
enum Purpose {
    Read(Option<ViewReads>),
    Join(JoinAttempt),
    Heartbeat(HeartbeatReads),
    Action { is_removal: bool },
}

/// The recent results of the store.
#[derive(Clone, Copy, Debug, Default)]
struct StoreHealth {
    last_result_at: Option<Timestamp>,
    /// The first result after the last interruption.
    resumed_at: Option<Timestamp>,
    /// The revision of the first result after the last outage: errors, and a member timeout without a result.
    recovery_revision: Option<u64>,
    /// Set from an error until the next result: the time of the next attempt.
    retry_at: Option<Timestamp>,
}

/// One node's side of the membership protocol.
///
/// After each input, and at [`Machine::get_wake_time`], call [`Machine::poll`] and then drain
/// [`Machine::pop_output`]. Every `now` must be read after the event that it accompanies.
#[derive(Clone, Debug)]
pub struct Machine {
    process: Process,
    role: Role,
    /// The transaction in flight, with its send time.
    pending: Option<(Purpose, Timestamp)>,
    /// The writes that the role's last read has made due.
    actions: VecDeque<Action>,
    /// Whether the last transaction was one of those.
    has_just_acted: bool,
    store: StoreHealth,
}

impl Machine {
    /// Creates a machine that starts to join. `random_seed` must differ for every machine. A member timeout above
    /// [`MAX_MEMBER_TIMEOUT`](super::MAX_MEMBER_TIMEOUT) is lowered to it.
    pub fn new(config: Config, random_seed: [u8; 32]) -> Self {
        Self {
            process: Process::new(config, random_seed),
            role: Role::Joiner(Box::new(Joiner::new(None, Timestamp::ZERO))),
            pending: None,
            actions: VecDeque::new(),
            has_just_acted: false,
            store: StoreHealth::default(),
        }
    }

    /// Starts the work that is due at `now`.
    pub fn poll(&mut self, now: Timestamp) {
        self.end_expired_epoch(now);
        let process = &mut self.process;
        match &mut self.role {
            Role::Member(member) => member.poll(self.store.retry_at.is_none(), process, now),
            Role::Joiner(joiner) => {
                let view = joiner.view.as_ref().filter(|_| process.goal == Goal::Serve);
                let peers = view.map_or(&[][..], |view| &view.neighbors.successors);
                let calls = process.own_address.plan_requests(
                    &process.config.address,
                    peers,
                    &process.config.timing,
                    now,
                );
                process.outputs.extend(calls.into_iter().map(Output::CallPeer));
            }
        }
        // The heartbeat that acknowledges a purge carries its count, which the driver has yet to record.
        let has_unapplied_purge =
            process.outputs.iter().any(|output| matches!(output, Output::ApplyPurge(..)));
        if self.pending.is_none()
            && !has_unapplied_purge
            && !self.has_left()
            && let Some((mut transaction, purpose)) = self.plan_transaction(now)
        {
            if let Some(view) = self.get_view() {
                // A joiner's transactions are not conditional on a heartbeat, so they may reach a history without its reads.
                let known = view.cache.get_version().filter(|_| matches!(self.role, Role::Member(_)));
                attach_changes(&mut transaction, view.get_keys(), known);
            }
            self.has_just_acted = matches!(purpose, Purpose::Action { .. });
            self.pending = Some((purpose, now));
            self.process.outputs.push_back(Output::Transact(transaction));
        }
    }

    fn plan_transaction(&mut self, now: Timestamp) -> Option<(Transaction, Purpose)> {
        let is_read_due = now >= self.get_read_time();
        let process = &mut self.process;
        // With a slow store a heartbeat is always due, so it alternates with the actions.
        let is_heartbeat_overdue =
            matches!(&self.role, Role::Member(member) if now >= member.get_regular_heartbeat_time(process));
        let risks_lease = matches!(&self.role, Role::Member(member) if !member.has_time_for_action(now));
        if !(risks_lease || (is_heartbeat_overdue && self.has_just_acted))
            && let Some(action) = self.actions.pop_front()
        {
            return Some((action.transaction, Purpose::Action { is_removal: action.is_removal }));
        }
        self.actions.clear();
        match &mut self.role {
            Role::Member(member) => is_read_due.then(|| {
                let (transaction, reads) = member.plan_heartbeat(process, now);
                (transaction, Purpose::Heartbeat(reads))
            }),
            Role::Joiner(joiner) => match joiner.plan_join(process, now) {
                Some((transaction, attempt)) => Some((transaction, Purpose::Join(attempt))),
                None => is_read_due.then(|| {
                    let (transaction, reads) = joiner.plan_read(process, now);
                    (transaction, Purpose::Read(reads))
                }),
            },
        }
    }

    fn get_read_time(&self) -> Timestamp {
        self.store.retry_at.unwrap_or_else(|| match &self.role {
            Role::Joiner(joiner) => joiner.get_read_time(),
            Role::Member(member) => member.get_heartbeat_time(&self.process),
        })
    }

    /// Returns the time of the next [`Machine::poll`] if no input arrives before it.
    pub fn get_wake_time(&self) -> Option<Timestamp> {
        let transaction_time = (self.pending.is_none() && !self.has_left())
            .then(|| if self.actions.is_empty() { self.get_read_time() } else { Timestamp::ZERO });
        let member_time =
            if let Role::Member(member) = &self.role { Some(member.get_wake_time()) } else { None };
        transaction_time.into_iter().chain(member_time).min()
    }

    /// Returns the next instruction to the driver.
    pub fn pop_output(&mut self) -> Option<Output> {
        self.process.outputs.pop_front()
    }

    /// Reports that the transaction in flight failed or timed out. It may still take effect.
    pub fn handle_store_error(&mut self, now: Timestamp) {
        self.pending = None;
        self.actions.clear();
        self.process.counters.store_error_count += 1;
        self.store.retry_at = Some(now + self.process.config.timing.retry_interval());
    }

    /// Reports the result of the transaction in flight. An undecodable result counts as a store error.
    pub fn handle_result(&mut self, result: &TransactionResult, now: Timestamp) -> Result<(), FormatError> {
        self.end_expired_epoch(now);
        let snapshot = Snapshot::decode(self.get_view().map(View::get_keys), &result.entries);
        let snapshot = snapshot.inspect_err(|_| self.handle_store_error(now))?;
        let Some((purpose, sent_at)) = self.pending.take() else { return Ok(()) };
        self.record_result_time(sent_at, result.revision, now);
        let process = &mut self.process;
        if !matches!(purpose, Purpose::Action { .. }) {
            process.directory.apply_snapshot(&snapshot, now);
        }
        match (&mut self.role, purpose) {
            (Role::Member(member), Purpose::Heartbeat(reads)) => {
                match member.handle_heartbeat(&reads, result, &snapshot, process, now) {
                    Ok(()) if result.succeeded => self.actions = member.plan_actions(process, now).into(),
                    Ok(()) => {}
                    Err(_) => self.end_epoch(now),
                }
            }
            (Role::Joiner(joiner), Purpose::Read(reads)) => {
                self.actions =
                    joiner.handle_read(reads.as_ref(), &snapshot, result.revision, process, now).into();
            }
            (Role::Joiner(joiner), Purpose::Join(attempt)) => {
                joiner.request_read(process);
                if result.succeeded
                    && process.goal == Goal::Serve
                    && let Some(view) = joiner.view.clone()
                    && let Some(member) = Member::begin_epoch(view, attempt, &snapshot, process, now)
                {
                    self.role = Role::Member(Box::new(member));
                }
            }
            (role, purpose) => {
                process.counters.removal_count +=
                    u64::from(result.succeeded && matches!(purpose, Purpose::Action { is_removal: true }));
                match role {
                    Role::Joiner(joiner) => joiner.request_read(process),
                    Role::Member(member) => member.request_heartbeat(),
                }
            }
        }
        Ok(())
    }

    /// Restarts the timers that an interruption of the store invalidates. After an error it may have been restored. A late
    /// result shows only that it may be slow for the other nodes too, so it delays no removal.
    fn record_result_time(&mut self, sent_at: Timestamp, revision: u64, now: Timestamp) {
        let timing = self.process.config.timing;
        let has_failed = self.store.retry_at.is_some();
        let was_interrupted = has_failed
            || self.store.last_result_at.is_some_and(|time| now > time + timing.heartbeat_interval() * 5 / 2)
            || now > sent_at + timing.request_timeout();
        let silence = self.store.last_result_at.map_or(Duration::ZERO, |time| now.duration_since(time));
        let had_outage = silence > timing.member_timeout;
        (self.store.last_result_at, self.store.retry_at) = (Some(now), None);
        if was_interrupted {
            self.store.resumed_at = Some(now);
            self.actions.clear();
            self.process.directory.restart_timers(now);
            self.process.own_address.restart_timer(now);
        }
        if had_outage && let Some(view) = self.get_view_mut() {
            view.monitor.record_outage_end(now);
        }
        // A wipe or a restore lowers the revisions.
        let earlier_revision = self.store.recovery_revision.map(|earlier| earlier.min(revision));
        self.store.recovery_revision =
            if has_failed && had_outage { Some(revision) } else { earlier_revision };
        if has_failed {
            match &mut self.role {
                Role::Joiner(joiner) => joiner.handle_interruption(silence, now),
                Role::Member(member) => member.view.monitor.restart_timers(now),
            }
        }
    }

    fn end_expired_epoch(&mut self, now: Timestamp) {
        if matches!(&self.role, Role::Member(member) if now >= member.get_end_time()) {
            self.end_epoch(now);
        }
    }

    fn end_epoch(&mut self, now: Timestamp) {
        let joiner = Role::Joiner(Box::new(Joiner::new(self.get_view().map(View::get_generation), now)));
        if let Role::Member(member) = std::mem::replace(&mut self.role, joiner) {
            member.end_epoch(&mut self.process);
        }
        self.actions.clear();
    }

    fn get_view(&self) -> Option<&View> {
        match &self.role {
            Role::Joiner(joiner) => joiner.view.as_ref(),
            Role::Member(member) => Some(&member.view),
        }
    }

    fn get_view_mut(&mut self) -> Option<&mut View> {
        match &mut self.role {
            Role::Joiner(joiner) => joiner.view.as_mut(),
            Role::Member(member) => Some(&mut member.view),
        }
    }

    /// Replaces the fingerprints of the node's secrets. Machines without any share one ring, which suits a store that
    /// checks the secret itself.
    pub fn set_fingerprints(&mut self, mut fingerprints: Vec<Fingerprint>) {
        fingerprints.sort_unstable();
        fingerprints.dedup();
        self.process.fingerprints = if fingerprints.is_empty() { vec![NO_SECRET] } else { fingerprints };
    }

    /// Records the highest member revision under which the current epoch has handed over its blocks and reservations.
    pub fn set_handed_over_revision(&mut self, revision: u64) {
        // Until the driver has begun the epoch, the value is that of an earlier one.
        let is_epoch_pending =
            self.process.outputs.iter().any(|output| matches!(output, Output::BeginEpoch(..)));
        if !is_epoch_pending && let Role::Member(member) = &mut self.role {
            member.set_handed_over_revision(revision);
        }
    }

    /// Records whether the node cannot get its blocks from most of the members that have some. A joiner then stays `Transit`.
    pub fn set_failed_sources(&mut self, has_failed_sources: bool) {
        self.process.has_failed_sources = has_failed_sources;
    }

    /// Makes each later epoch deposit a key, which peers keep for at most `timeout`. Zero, the default, deposits none.
    pub fn set_restart_timeout(&mut self, timeout: Duration) {
        self.process.restart_timeout = timeout;
    }

    /// Sets the earlier epoch whose disk the node has. While there is one, a member stays `Standby`, and asks for its key
    /// until an [`Output::FinishClaim`].
    pub fn set_claimed_epoch(&mut self, epoch: Option<Epoch>) {
        self.process.claimed_epoch = epoch;
    }

    /// Records that the node is too busy to answer in time, so that missing checks say nothing about its address.
    pub fn record_overload(&mut self, now: Timestamp) {
        self.process.own_address.restart_timer(now);
    }

    /// Records that the node has closed a connection without an answer, so that reports with
    /// [`CLOSED_CAUSE`](super::CLOSED_CAUSE) say nothing about its address.
    pub fn record_refusal(&mut self, now: Timestamp) {
        self.process.own_address.record_refusal(now);
    }

    /// Starts or continues a cluster-wide purge, which [`Output::FinishPurge`] answers under `id`. Requests with the same
    /// call id and scope take effect once, on whichever nodes they are started.
    pub fn start_purge(&mut self, id: u64, request: PurgeRequest, now: Timestamp) {
        let result = match &mut self.role {
            Role::Member(member) => member.start_purge(id, request, &self.process, now),
            Role::Joiner(_) => Err(PurgeError::NotMember),
        };
        self.process.outputs.extend(result.err().map(|error| Output::FinishPurge(id, Err(error))));
    }

    /// Reports the number of blocks that the [`Output::ApplyPurge`] for `position` removed.
    pub fn record_purge_count(&mut self, position: PurgePosition, block_count: u64) {
        if let Role::Member(member) = &mut self.role {
            member.record_purge_count(position, block_count);
        }
    }

    /// Takes the member through `Transit` to `Standby`. The node does not join again, so without an epoch it leaves.
    pub fn start_drain(&mut self) {
        self.process.goal = self.process.goal.max(Goal::Drain);
    }

    /// Stops renewing the lease. The node answers until it has run out, and then deletes its record.
    pub fn start_leave(&mut self) {
        self.process.goal = Goal::Leave;
    }

    /// Whether a leave is complete.
    pub fn has_left(&self) -> bool {
        matches!(&self.role, Role::Joiner(joiner) if joiner.has_left(&self.process))
    }

    /// Returns the state at `now`, and the counters.
    pub fn get_statistics(&self, now: Timestamp) -> Statistics {
        let (process, view) = (&self.process, self.get_view());
        let generation = view.map(View::get_generation);
        let own_rank = rank_ring(
            view.map_or(Summary { member_count: 0, create_revision: u64::MAX }, View::build_summary),
        );
        let iterate_foreign_rings = || process.directory.iterate_foreign_rings(generation);
        let ring = view.map(|view| view.cache.get_ring());
        let mut statistics = Statistics {
            ring_run_length: ring
                .filter(|ring| !ring.members.is_empty())
                .map(|ring| ring.run_layout.run_length),
            lost_member_count: ring.map_or(0, |ring| ring.lost_epochs.len() as u64),
            foreign_ring_count: iterate_foreign_rings().count() as u64,
            has_larger_ring: iterate_foreign_rings().any(|summary| rank_ring(summary) > own_rank),
            has_secret_conflict: generation.is_some_and(|own| {
                process.fingerprints.iter().any(|each| process.directory.has_conflict(each, own))
            }),
            is_store_unreachable: self.store.retry_at.is_some(),
            ..process.counters
        };
        match &self.role {
            Role::Member(member) => member.add_statistics(&mut statistics, process, now),
            Role::Joiner(joiner) => {
                let is_fenced = statistics.is_store_unreachable
                    && statistics.epoch_count > 0
                    && process.goal == Goal::Serve;
                statistics.phase = if is_fenced { Phase::Fenced } else { joiner.get_phase(process) };
            }
        }
        statistics
    }
}
