//! The event loop that connects the state machine to the clock, the store, the peers and the node.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use kvfence_core::membership::store::{Transaction, TransactionResult};
use kvfence_core::membership::{
    AddressReport, Machine, Output, PeerCall, PeerReply, PeerRequest, Phase, PurgeCall, PurgeError,
    PurgeScope, Statistics, Timing, subtract_drift_margin,
};
use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, Connection};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::fingerprints::derive_fingerprints;
use crate::hooks::NodeHooks;
use crate::peers::{call_peer, check_address, classify_peer_error, fetch_ring};
use crate::store::StoreClient;
use crate::wall_clock::WallClockHistory;

/// A request from the node, with the channel for its result.
pub(crate) enum Command {
    Purge(PurgeCall, PurgeScope, oneshot::Sender<Result<u64, PurgeError>>),
    Drain,
    Leave(oneshot::Sender<()>),
    AnswerPeer(PeerRequest, oneshot::Sender<PeerReply>),
}

/// The end of a background task.
#[allow(clippy::large_enum_variant, reason = "only a few are pending at once")]
enum Completion {
    Transaction(Box<StoreClient>, Result<TransactionResult>),
    PeerCall(PeerCall, Result<(PeerReply, Option<Connection>)>),
    PeerRing(Option<Arc<Ring>>),
}

pub(crate) struct Driver {
    machine: Machine,
    timing: Timing,
    hooks: Arc<dyn NodeHooks>,
    security: watch::Receiver<ClientSecurity>,
    statistics: watch::Sender<Statistics>,
    /// `None` while a transaction is in flight.
    store: Option<Box<StoreClient>>,
    tasks: JoinSet<Completion>,
    /// Idle connections to peers, with the time of their last use.
    peer_connections: HashMap<Arc<str>, (Connection, Timestamp)>,
    purge_replies: HashMap<u64, oneshot::Sender<Result<u64, PurgeError>>>,
    last_purge_id: u64,
    /// The callers of `leave` return when these are dropped.
    leave_replies: Vec<oneshot::Sender<()>>,
    /// The time at which a requested leave stops waiting for running purges.
    purge_deadline: Option<Timestamp>,
    leave_deadline: Option<Timestamp>,
    /// The end of the last lease.
    lease_end: Timestamp,
    wall_clock: WallClockHistory,
    /// The time of the last warning about the store, while it keeps failing.
    store_warning_at: Option<Timestamp>,
    compaction_failure_count: u64,
}

impl Driver {
    pub fn new(
        machine: Machine,
        timing: Timing,
        store: StoreClient,
        hooks: Arc<dyn NodeHooks>,
        security: watch::Receiver<ClientSecurity>,
        statistics: watch::Sender<Statistics>,
    ) -> Self {
        Self {
            machine,
            timing,
            hooks,
            security,
            statistics,
            store: Some(Box::new(store)),
            tasks: JoinSet::new(),
            peer_connections: HashMap::new(),
            purge_replies: HashMap::new(),
            last_purge_id: 0,
            leave_replies: Vec::new(),
            purge_deadline: None,
            leave_deadline: None,
            lease_end: Timestamp::ZERO,
            wall_clock: WallClockHistory::new(subtract_drift_margin(timing.member_timeout)),
            store_warning_at: None,
            compaction_failure_count: 0,
        }
    }

    pub async fn run(mut self, mut commands: mpsc::Receiver<Command>) {
        let needs_fingerprints = self.store.as_ref().is_some_and(|store| !store.checks_secret());
        loop {
            if needs_fingerprints {
                self.machine.set_fingerprints(derive_fingerprints(&self.security.borrow()));
            }
            if self.hooks.is_shedding_requests() {
                self.machine.record_overload(read_clock());
            }
            self.start_requested_leave();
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
            let wake_at =
                self.purge_deadline.or(self.leave_deadline).map_or(wake_at, |time| time.min(wake_at));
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

    /// Stops serving. Running purges get the time in which the lease runs out, and most of the leave's own timeout.
    fn request_leave(&mut self, now: Timestamp) {
        let member_timeout = self.timing.member_timeout;
        let purge_deadline = if self.purge_replies.is_empty() { now } else { now + member_timeout * 4 / 3 };
        let leave_at = now.max(self.lease_end).max(self.machine.get_promise_end_time());
        self.leave_deadline =
            Some((leave_at + member_timeout * 7 / 12).max(purge_deadline + member_timeout / 4));
        self.purge_deadline = Some(purge_deadline);
        self.machine.release_lease();
    }

    /// A leaving node runs no transactions, so it first finishes its purges. After `purge_deadline`, their callers
    /// repeat them on another node.
    fn start_requested_leave(&mut self) {
        let now = read_clock();
        if self.purge_deadline.take_if(|deadline| now >= *deadline).is_some() {
            self.machine.start_leave();
        } else if self.purge_replies.is_empty() {
            // The node must send the last purge's reply before it exits.
            self.purge_deadline =
                self.purge_deadline.map(|time| time.min(now + self.timing.retry_interval()));
        }
    }

    fn handle_command(&mut self, command: Command) {
        let now = read_clock();
        match command {
            Command::Purge(call, scope, reply) => {
                self.last_purge_id += 1;
                self.purge_replies.insert(self.last_purge_id, reply);
                self.machine.start_purge(self.last_purge_id, call, scope, now);
            }
            Command::Drain => self.machine.start_drain(),
            Command::Leave(reply) => {
                self.leave_replies.push(reply);
                if self.leave_deadline.is_none() {
                    self.request_leave(now);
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
                let store = self.store.insert(store);
                let result = result.inspect_err(|_| self.machine.handle_store_error(now));
                let outcome = result.and_then(|result| {
                    if store.is_history_unproven() && self.machine.needs_history_proof(now) {
                        self.machine.handle_unproven_result(&result, now)?;
                        bail!("no standby connection has shown yet that etcd was not restored");
                    }
                    Ok(self.machine.handle_result(&result, store.commit_history_id(), now)?)
                });
                self.log_store_state(outcome, now);
            }
            Completion::PeerCall(call, Ok((reply, connection))) => {
                self.machine.handle_peer_reply(&call, reply, now);
                self.peer_connections.extend(connection.map(|connection| (call.address, (connection, now))));
            }
            Completion::PeerCall(call, Err(error)) => {
                tracing::debug!(address = %call.address, %error, "a membership message failed");
                self.machine.handle_peer_error(&call, &error.to_string());
                if let Some(result) = error.downcast_ref().and_then(classify_peer_error) {
                    self.machine.record_probe_result(&call, result, now);
                }
            }
            Completion::PeerRing(Some(ring)) => self.machine.handle_peer_ring(&ring, now),
            Completion::PeerRing(None) => {}
        }
    }

    fn apply_output(&mut self, output: Output) {
        match output {
            Output::Transact(transaction) => self.start_transaction(transaction),
            Output::CallPeer(call @ PeerCall { request: PeerRequest::CheckAddress { .. }, .. }) => {
                self.start_address_check(call);
            }
            Output::CallPeer(call) => self.start_peer_call(call),
            Output::BeginEpoch(epoch, last_purge) => {
                tracing::info!(%epoch, "joined the ring");
                self.hooks.begin_epoch(
                    epoch,
                    Arc::new(kvfence_core::membership::PurgeHistory::new(last_purge, read_clock())),
                );
            }
            Output::EndEpoch => {
                tracing::info!("the epoch has ended; dropping all blocks");
                self.hooks.end_epoch();
            }
            Output::ApplyPurge(position, scope) => {
                let block_count = self.hooks.apply_purge(position, &scope);
                self.machine.record_purge_count(position, block_count);
            }
            Output::SetPurgeHistory(_) => {}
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
                self.hooks.set_ring(ring);
            }
            Output::ReportUnreachable(AddressReport { reporter, cause, .. }) => tracing::error!(
                ?reporter,
                ?cause,
                "no peer can reach this node at its advertised address, so it leaves the ring until one can; \
                 check --advertise and the firewall"
            ),
            Output::FinishPurge(id, result) => {
                if let Some(reply) = self.purge_replies.remove(&id) {
                    let _ = reply.send(result);
                }
            }
        }
    }

    fn start_transaction(&mut self, transaction: Transaction) {
        let mut store = self.store.take().expect("the machine has one transaction in flight at most");
        self.tasks.spawn(async move {
            let result = store.execute(&transaction).await;
            Completion::Transaction(store, result)
        });
    }

    fn start_address_check(&mut self, call: PeerCall) {
        let (security, check_timeout) =
            (self.security.borrow().clone(), self.timing.address_check_interval());
        if self.statistics.borrow().phase == Phase::Fenced {
            let (address, security) = (call.address.clone(), security.clone());
            self.tasks.spawn(async move {
                Completion::PeerRing(
                    timeout(check_timeout, fetch_ring(&address, &security)).await.ok().flatten(),
                )
            });
        }
        self.tasks.spawn(async move {
            let result = timeout(check_timeout, check_address(&call, &security)).await.context("no answer");
            Completion::PeerCall(call, result.and_then(|reply| Ok((reply?, None))))
        });
    }

    fn start_peer_call(&mut self, call: PeerCall) {
        let idle = self.peer_connections.remove(&call.address).map(|(connection, _)| connection);
        let (security, request_timeout) = (self.security.borrow().clone(), self.timing.request_timeout());
        self.tasks.spawn(async move {
            let result =
                timeout(request_timeout, call_peer(&call, idle, &security)).await.context("no answer");
            Completion::PeerCall(call, result.and_then(|reply| Ok(reply?)))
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
        if self.statistics.send_replace(statistics).phase == statistics.phase {
            return;
        }
        match statistics.phase {
            Phase::WaitingForOldLeases => {
                tracing::info!(
                    "the store has a new generation; waiting until earlier leases must have ended"
                );
            }
            Phase::WaitingForPredecessor => {
                tracing::info!(
                    "the name is registered; waiting until that registration stops sending heartbeats"
                );
            }
            Phase::SecretMismatch => tracing::error!(
                "the node does not join, because the ring's members have another secret; check --secret-file, or \
                 give each cluster on this etcd its own --cluster-name; if all those members have crashed, delete their \
                 keys from etcd"
            ),
            Phase::ServingOnPromises => tracing::warn!("serving on peers' promises until the store answers"),
            Phase::Fenced => tracing::warn!("the node has no lease and refuses data requests"),
            phase => tracing::info!(?phase, "membership phase changed"),
        }
    }
}
