//! Tells an outage of etcd from a possible restore.
//!
//! Nothing that etcd returns can show a restore, because a copy of its disks contains all of it. But a
//! restore restarts every member, and no connection outlives its process. The client therefore keeps
//! standby connections to each member. If one from before an error still answers a linearizable read, etcd
//! has kept its history. Standby connections are idle during a partition, so they have no retransmission
//! backoff after it.
//!
//! A timeout proves nothing. The history stays unproven until a standby connection answers or all have closed.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::membership::Timing;
use kvfence_core::membership::records::MEMBER_PREFIX;
use kvfence_core::membership::store::{HistoryId, Transaction};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::connector::Connector;
use super::session::{MemberConnection, Session};
use super::standby::{KeepaliveCondition, StandbyConnections};
use super::wire::{RANGE_METHOD, RangeResponse};

/// The reads that can show that the working connection continues the previous history.
struct PendingProof {
    /// The time of the last result.
    result_at: Instant,
    /// The time in which a working connection gave results and no standby connection answered, over all reconnections.
    silent_duration: Duration,
    /// Each ends with `true` at an answer, or with `false` when its connection has closed.
    reads: JoinSet<bool>,
}

/// The standby connections and the history id that they support.
pub struct Continuity {
    connector: Arc<Connector>,
    history_id: HistoryId,
    /// etcd's id of the cluster that gave the last result.
    cluster_id: Option<u64>,
    timing: Timing,
    /// The time of the last result whose history was decided.
    decided_at: Instant,
    pending_proof: Option<PendingProof>,
    has_awaited_connections: bool,
    pub standby_connections: [StandbyConnections; 2],
}

impl Continuity {
    pub fn new(connector: Arc<Connector>, timing: Timing) -> Self {
        let standby_connections = [KeepaliveCondition::MemberAnswers, KeepaliveCondition::HostAnswers]
            .map(|condition| StandbyConnections::new(connector.clone(), condition));
        Self {
            connector,
            history_id: HistoryId::default(),
            cluster_id: None,
            timing,
            decided_at: Instant::now(),
            pending_proof: None,
            has_awaited_connections: false,
            standby_connections,
        }
    }

    /// An unproven history has a new id.
    pub fn get_history_id(&self) -> HistoryId {
        HistoryId(self.history_id.0 + u64::from(self.is_history_unproven()))
    }

    pub fn is_history_unproven(&self) -> bool {
        self.pending_proof.is_some()
    }

    /// Stops waiting for a proof, which makes the current id final.
    pub fn commit_history_id(&mut self) {
        (self.history_id, self.decided_at) = (self.get_history_id(), Instant::now());
        self.pending_proof = None;
    }

    /// Collects the standby connections that have been opened. Call it before sending `transaction`.
    ///
    /// The first call after a result, and each call for a join, waits for up to half of `request_timeout` until a
    /// connection of each kind is open. A node would otherwise join without any, and have no proof for an outage that
    /// begins before its next transaction. Neither case delays a heartbeat, because the node has no registration.
    pub async fn collect_connections(&mut self, transaction: &Transaction) {
        if self.cluster_id.is_some()
            && (!std::mem::replace(&mut self.has_awaited_connections, true) || is_join(transaction))
        {
            let wait = async {
                for connections in &mut self.standby_connections {
                    if !connections.list_connections().any(MemberConnection::is_open) {
                        connections.wait_for_connection().await;
                    }
                }
            };
            _ = timeout(self.connector.request_timeout / 2, wait).await;
        }
        self.standby_connections.iter_mut().for_each(StandbyConnections::collect_channels);
    }

    /// Records a result on `session`, which is connected to `target`. `is_reconnected` says that the previous result, if
    /// any, came on another connection.
    pub async fn record_result(
        &mut self,
        session: &Session,
        target: Option<SocketAddr>,
        cluster_id: u64,
        is_reconnected: bool,
    ) {
        if let Some(previous_id) = self.cluster_id.replace(cluster_id).filter(|id| *id != cluster_id) {
            tracing::warn!(
                previous_id,
                cluster_id,
                "another etcd cluster answers; --membership must lead to only one"
            );
            (self.history_id.0, self.pending_proof) = (self.history_id.0 + 1, None);
            self.standby_connections.iter_mut().for_each(StandbyConnections::request_check);
        } else if is_reconnected {
            // A read that was sent before this result says nothing about it.
            let reads = self.standby_connections.iter().flat_map(StandbyConnections::list_connections).map(
                |connection| {
                    wait_for_quorum_read(
                        self.connector.clone(),
                        connection.clone(),
                        session.clone(),
                        cluster_id,
                    )
                },
            );
            let silent_duration =
                self.pending_proof.as_ref().map_or(Duration::ZERO, |proof| proof.silent_duration);
            self.pending_proof =
                Some(PendingProof { result_at: Instant::now(), silent_duration, reads: reads.collect() });
            self.standby_connections.iter_mut().for_each(StandbyConnections::request_check);
        }
        if let Some(proof) = &mut self.pending_proof {
            let request_timeout = self.connector.request_timeout;
            proof.silent_duration += std::mem::replace(&mut proof.result_at, Instant::now()).elapsed();
            // A silent connection to a target that answers may be in retransmission backoff. Other hosts may be gone for good.
            let is_reachable = self
                .standby_connections
                .iter()
                .flat_map(StandbyConnections::list_connections)
                .any(|connection| connection.is_open() && Some(connection.target) == target);
            let outage_duration = self.decided_at.elapsed().saturating_sub(proof.silent_duration);
            let proof_timeout =
                self.timing.proof_timeout(if is_reachable { outage_duration } else { Duration::ZERO });
            match timeout(request_timeout / 2, has_surviving_member(&mut proof.reads)).await {
                Ok(true) => self.pending_proof = None,
                Err(_) if proof.silent_duration < proof_timeout => return,
                _ => {
                    if self.history_id != HistoryId::default() {
                        tracing::warn!(
                            "no connection to etcd outlived the outage, so etcd may have been restored; \
                             the node drops its blocks if its lease has ended"
                        );
                    }
                    self.commit_history_id();
                }
            }
        }
        self.decided_at = Instant::now();
        self.standby_connections.iter_mut().for_each(|connections| connections.refresh_connections(session));
    }
}

/// Only a join requires that a member key is absent.
fn is_join(transaction: &Transaction) -> bool {
    let mut conditions = transaction.conditions.iter();
    conditions.any(|condition| condition.expected.is_none() && condition.key.starts_with(MEMBER_PREFIX))
}

async fn has_surviving_member(reads: &mut JoinSet<bool>) -> bool {
    while let Some(read) = reads.join_next().await {
        if matches!(read, Ok(true)) {
            return true;
        }
    }
    false
}

/// Whether `connection` answers a linearizable read before it closes, which a member can do only as part of a quorum.
/// An answer from another cluster than `cluster_id` proves nothing.
async fn wait_for_quorum_read(
    connector: Arc<Connector>,
    connection: MemberConnection,
    session: Session,
    cluster_id: u64,
) -> bool {
    let mut session = Session { channel: connection.channel.clone(), ..session };
    while connection.is_open() {
        let read = connector.call_authenticated::<RangeResponse>(
            &mut session,
            RANGE_METHOD,
            connector.probe.clone(),
        );
        if let Ok(response) = read.await {
            return response.header.is_some_and(|header| header.cluster_id == cluster_id);
        }
        if connection.is_open() {
            sleep(connector.request_timeout / 4).await;
        }
    }
    false
}
