//! The event loop that connects the state machine to the clock, the store, the peers and the node.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use kvfence_core::membership::store::{Transaction, TransactionResult};
use kvfence_core::membership::{
    AddressReport, CLOSED_CAUSE, Fingerprint, Machine, Output, PeerCall, PeerReply, PeerRequest, PurgeError,
    Statistics, Timing, subtract_drift_margin,
};
use kvfence_core::message::purge::{PurgeReply, PurgeRequest};
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, Connection, NetError};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::fingerprints::derive_fingerprints;
use crate::hooks::NodeHooks;
use crate::logging::{SecretLog, log_changes};
use crate::old_ring::OldRingMonitor;
use crate::peers::{ask_former_member, call_peer, check_address};
use crate::store::StoreClient;
use crate::wall_clock::WallClockHistory;

/// A request from the node, with the channel for its result.
pub(crate) enum Command {
    Purge(PurgeRequest, oneshot::Sender<Result<PurgeReply, PurgeError>>),
    Drain,
    Leave(oneshot::Sender<()>),
    AnswerPeer(PeerRequest, oneshot::Sender<PeerReply>),
}

/// The end of a background task.
#[allow(clippy::large_enum_variant, reason = "only a few are pending at once")]
enum Completion {
    Transaction(Box<StoreClient>, Result<TransactionResult>),
    PeerCall(PeerCall, Result<(PeerReply, Option<Connection>)>),
}

/// The values that the node reads through its handle.
pub(crate) struct Publishers {
    pub statistics: watch::Sender<Statistics>,
    pub linked_fingerprints: watch::Sender<Option<Vec<Fingerprint>>>,
}

pub(crate) struct Driver {
    machine: Machine,
    timing: Timing,
    hooks: Arc<dyn NodeHooks>,
    security: watch::Receiver<ClientSecurity>,
    publishers: Publishers,
    /// `None` while a transaction is in flight.
    store: Option<Box<StoreClient>>,
    tasks: JoinSet<Completion>,
    /// Idle connections to peers, with the time of their last use.
    peer_connections: HashMap<Arc<str>, (Connection, Timestamp)>,
    purge_replies: HashMap<u64, oneshot::Sender<Result<PurgeReply, PurgeError>>>,
    last_purge_id: u64,
    /// The callers of `leave` return when these are dropped.
    leave_replies: Vec<oneshot::Sender<()>>,
    leave_deadline: Option<Timestamp>,
    /// The end of the last lease.
    lease_end: Timestamp,
    wall_clock: WallClockHistory,
    /// The time of the last warning about the store, while it keeps failing.
    store_warning_at: Option<Timestamp>,
    compaction_failure_count: u64,
    /// The number of members in the last ring.
    member_count: usize,
    old_ring: OldRingMonitor,
    secret_log: SecretLog,
}

impl Driver {
    pub fn new(
        machine: Machine,
        timing: Timing,
        store: StoreClient,
        hooks: Arc<dyn NodeHooks>,
        security: watch::Receiver<ClientSecurity>,
        publishers: Publishers,
    ) -> Self {
        Self {
            machine,
            timing,
            hooks,
            security,
            publishers,
            store: Some(Box::new(store)),
            tasks: JoinSet::new(),
            peer_connections: HashMap::new(),
            purge_replies: HashMap::new(),
            last_purge_id: 0,
            leave_replies: Vec::new(),
            leave_deadline: None,
            lease_end: Timestamp::ZERO,
            wall_clock: WallClockHistory::new(subtract_drift_margin(timing.member_timeout)),
            store_warning_at: None,
            compaction_failure_count: 0,
            member_count: 0,
            old_ring: OldRingMonitor::default(),
            secret_log: SecretLog::default(),
        }
    }

    pub async fn run(mut self, mut commands: mpsc::Receiver<Command>) {
        let needs_fingerprints = self.store.as_ref().is_some_and(|store| !store.checks_secret());
        self.machine.set_restart_timeout(self.hooks.get_restart_timeout());
        loop {
            if needs_fingerprints {
                self.update_fingerprints();
            }
            if self.hooks.take_refusal() {
                self.machine.record_refusal(read_clock());
            }
            if self.hooks.is_shedding_requests() {
                self.machine.record_overload(read_clock());
            }
            self.machine.set_handed_over_revision(self.hooks.get_handed_over_revision());
            self.machine.set_failed_sources(self.hooks.has_failed_sources());
            self.machine.set_claimed_epoch(self.hooks.get_claimed_epoch());
            let is_polled = self.leave_deadline.is_some() || self.hooks.is_making_progress();
            if is_polled {
                let now = read_clock();
                self.wall_clock.record_reading(now, SystemTime::now());
                self.machine.poll(now);
            }
            while let Some(output) = self.machine.pop_output() {
                self.apply_output(output);
            }
            let now = read_clock();
            self.publish_statistics(now);
            if self.machine.has_left() || self.leave_deadline.is_some_and(|deadline| now >= deadline) {
                return;
            }
            self.peer_connections.retain(|_, (_, used_at)| now < *used_at + self.timing.member_timeout);
            // The loop wakes unconditionally, so no lost event can stop the heartbeats.
            let latest = now + self.timing.heartbeat_interval();
            let wake_at = if is_polled {
                self.machine.get_wake_time().map_or(latest, |time| time.min(latest))
            } else {
                now + self.timing.retry_interval()
            };
            let wake_at = self.leave_deadline.map_or(wake_at, |time| time.min(wake_at));
            tokio::select! {
                command = commands.recv() => match command {
                    Some(command) => self.handle_command(command),
                    None => return,
                },
                Some(completion) = self.tasks.join_next() => {
                    self.handle_completion(completion.expect("membership tasks do not panic"));
                }
                () = sleep(wake_at.duration_since(now)) => {}
            }
        }
    }

    fn update_fingerprints(&mut self) {
        let fingerprints = derive_fingerprints(&self.security.borrow());
        if self.publishers.statistics.borrow().member_state.is_some() {
            let linked = self.publishers.linked_fingerprints.borrow();
            self.secret_log.log_change(&fingerprints, linked.as_deref().unwrap_or_default());
        }
        self.machine.set_fingerprints(fingerprints);
    }

    fn handle_command(&mut self, command: Command) {
        let now = read_clock();
        match command {
            Command::Purge(request, reply) => {
                self.last_purge_id += 1;
                self.purge_replies.insert(self.last_purge_id, reply);
                self.machine.start_purge(self.last_purge_id, request, now);
            }
            Command::Drain => self.machine.start_drain(),
            Command::Leave(reply) => {
                self.leave_replies.push(reply);
                if self.leave_deadline.is_none() {
                    self.leave_deadline = Some(now.max(self.lease_end) + self.timing.member_timeout * 7 / 12);
                    self.machine.start_leave();
                }
            }
            Command::AnswerPeer(request, reply) => {
                let _ = reply.send(self.machine.handle_peer_request(&request, now));
            }
        }
    }

    fn handle_completion(&mut self, completion: Completion) {
        let now = read_clock();
        match completion {
            Completion::Transaction(store, result) => {
                self.compaction_failure_count = store.count_compaction_failures();
                self.store = Some(store);
                let result = result.inspect_err(|_| self.machine.handle_store_error(now));
                let outcome = result.and_then(|mut result| {
                    self.old_ring.take_entries(&mut result, now);
                    Ok(self.machine.handle_result(&result, now)?)
                });
                self.log_store_state(outcome, now);
            }
            Completion::PeerCall(call, Ok((reply, connection))) => {
                self.machine.handle_peer_reply(&call, reply, now);
                self.peer_connections.extend(connection.map(|connection| (call.address, (connection, now))));
            }
            Completion::PeerCall(call, Err(error)) => {
                tracing::debug!(address = %call.address, %error, "a membership message failed");
                let is_closed = error.downcast_ref().is_some_and(NetError::is_closed_by_peer);
                let cause = if is_closed { CLOSED_CAUSE.to_owned() } else { error.to_string() };
                self.machine.handle_peer_error(&call, &cause);
            }
        }
    }

    fn apply_output(&mut self, output: Output) {
        match output {
            Output::Transact(transaction) => self.start_transaction(transaction),
            Output::CallPeer(call @ PeerCall { request: PeerRequest::CheckAddress { .. }, .. }) => {
                self.start_address_check(call);
            }
            Output::CallPeer(call @ PeerCall { request: PeerRequest::GetLease { .. }, .. }) => {
                self.start_lease_inquiry(call);
            }
            Output::CallPeer(call) => self.start_peer_call(call),
            Output::BeginEpoch(epoch, history) => {
                tracing::info!(%epoch, "joined the ring");
                self.hooks.begin_epoch(epoch, history);
            }
            Output::SetRestartKey(key) => self.hooks.set_restart_key(key),
            Output::FinishClaim(epoch, result) => self.hooks.finish_claim(epoch, result),
            Output::EndEpoch => {
                tracing::info!("the epoch has ended; dropping all blocks");
                self.hooks.end_epoch();
            }
            Output::ApplyPurge(position, scope) => {
                let block_count = self.hooks.apply_purge(position, &scope);
                self.machine.record_purge_count(position, block_count);
            }
            Output::SetPurgeHistory(history) => self.hooks.set_purge_history(history),
            Output::SetLinkedFingerprints(fingerprints) => {
                self.publishers
                    .linked_fingerprints
                    .send_modify(|linked| *linked = linked.take().and(Some(fingerprints)));
            }
            Output::SetLease(lease) => {
                self.lease_end = lease.map_or(self.lease_end, |lease| lease.expires_at);
                if let Some(lease) = lease {
                    self.hooks.set_wall_clock_limit(self.wall_clock.convert_lease_end(lease.expires_at));
                }
                self.hooks.set_lease(lease);
            }
            Output::SetRing(ring) => {
                tracing::debug!(
                    revision = ring.version.revision,
                    member_count = ring.members.len(),
                    "new ring"
                );
                self.member_count = ring.members.len();
                self.hooks.set_ring(ring);
            }
            Output::ReportUnreachable(AddressReport { reporter, cause, .. }) => tracing::error!(
                ?reporter,
                ?cause,
                "no peer can reach this node at its advertised address, so it leaves the ring until one can; \
                 check --advertise and the firewall"
            ),
            Output::ReportSecondRing(address) => tracing::error!(
                ?address,
                "a former member serves in a second ring on another membership store, so no purge completes; give all \
                 nodes the same --membership, or each cluster its own --cluster-name"
            ),
            Output::FinishPurge(id, result) => self.finish_purge(id, result),
        }
    }

    fn finish_purge(&mut self, id: u64, mut result: Result<PurgeReply, PurgeError>) {
        if let Ok(PurgeReply::Complete { has_old_ring, .. }) = &mut result {
            *has_old_ring = self.old_ring.is_old_ring_running(read_clock());
        }
        if let Some(reply) = self.purge_replies.remove(&id) {
            let _ = reply.send(result);
        }
    }

    fn start_transaction(&mut self, mut transaction: Transaction) {
        self.old_ring.add_read(&mut transaction, read_clock());
        let mut store = self.store.take().expect("the machine has one transaction in flight at most");
        store.set_node_count(self.member_count);
        self.tasks.spawn(async move {
            let result = store.execute(&transaction).await;
            Completion::Transaction(store, result)
        });
    }

    fn start_address_check(&mut self, call: PeerCall) {
        let (security, check_timeout) =
            (self.security.borrow().clone(), self.timing.address_check_interval());
        self.tasks.spawn(async move {
            let result = timeout(check_timeout, check_address(&call, &security)).await.context("no answer");
            Completion::PeerCall(call, result.and_then(|reply| Ok((reply?, None))))
        });
    }

    fn start_lease_inquiry(&mut self, call: PeerCall) {
        let (security, request_timeout) = (self.security.borrow().clone(), self.timing.request_timeout());
        self.tasks.spawn(async move {
            let result =
                timeout(request_timeout, ask_former_member(&call, &security)).await.context("no answer");
            Completion::PeerCall(call, result.and_then(|reply| Ok((reply?, None))))
        });
    }

    fn start_peer_call(&mut self, call: PeerCall) {
        let idle = self.peer_connections.remove(&call.address).map(|(connection, _)| connection);
        let (security, request_timeout) = (self.security.borrow().clone(), self.timing.request_timeout());
        self.tasks.spawn(async move {
            let result =
                timeout(request_timeout, call_peer(&call, idle, &security)).await.context("no answer");
            let result = result.and_then(|reply| Ok(reply?));
            Completion::PeerCall(call, result.map(|(reply, connection)| (reply, Some(connection))))
        });
    }

    fn log_store_state(&mut self, outcome: Result<()>, now: Timestamp) {
        match outcome {
            Ok(()) if self.store_warning_at.take().is_some() => {
                tracing::info!("the membership store answers again");
            }
            Err(error)
                if self.store_warning_at.is_none_or(|time| now > time + self.timing.member_timeout * 10) =>
            {
                self.store_warning_at = Some(now);
                tracing::warn!(error = format!("{error:#}"), "a membership transaction failed; retrying");
            }
            _ => {}
        }
    }

    fn publish_statistics(&self, now: Timestamp) {
        let statistics = Statistics {
            compaction_failure_count: self.compaction_failure_count,
            ..self.machine.get_statistics(now)
        };
        log_changes(&self.publishers.statistics.send_replace(statistics), &statistics);
    }
}
