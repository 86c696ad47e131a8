//! Reconciles the ages of committed blocks with the other members, after a move or a change of a maximum age.
//!
//! This node reports its ages, because its copy may be the older one and may expire before anyone asks about it.
//! It also probes for the keys, because its copy may be the younger one. No commit waits for either.
//! Only a node that has dropped received reports makes a pull wait, for a query of the offered keys.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::ring::Member;
use kvfence_core::time::Timestamp;
use kvfence_net::Connection;
use kvfence_net::clock::read_clock;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{sleep, timeout};

use crate::age_probe::{ANSWER_TIMEOUT, ROUND_TIMEOUT, probe_ages};
use crate::age_report_queue::ReportBatch;
use crate::node::Node;
use crate::rebalance::is_unknown_request;
use crate::store::AgeReport;

/// Copies that moves leave behind pass their ages on, so each margin adds up over several moves.
const MIN_TRANSIT_MARGIN: Duration = Duration::from_millis(4);
/// The connection to a peer is closed after this time without a report.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A pull is postponed if some member has not answered its query within this time.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Prepares the reservation of the offered blocks in `reports`. Returns `false` if the pull must be postponed.
pub(crate) async fn prepare_offered_ages(node: &Node, reports: &[AgeReport]) -> bool {
    let Some(store) = node.state.get_store() else { return false };
    let mut queries = Vec::new();
    for report in reports {
        let has_dropped_report = || store.has_dropped_age_report(&report.namespace, report.measured_at);
        if node.state.store_context.get_max_age(&report.namespace.tenant).is_some() || has_dropped_report() {
            if !store.retain_offered_ages(report) {
                return false;
            }
            // From here on, the store loses no report for these blocks.
            queries.extend(has_dropped_report().then(|| report.clone()));
        }
    }
    queries.is_empty() || timeout(QUERY_TIMEOUT, node.age_reports.query_peers(queries)).await.is_ok()
}

/// Sends `peer` all reports that are queued after this call, until the future is dropped.
pub(crate) fn report_ages(node: Arc<Node>, peer: Member) -> impl Future<Output = Infallible> {
    let mut batches = node.age_reports.subscribe();
    let mut reporter = Reporter {
        node,
        peer,
        connection: None,
        is_earlier_release: false,
        transit_margin: MIN_TRANSIT_MARGIN,
    };
    async move {
        loop {
            match timeout(IDLE_TIMEOUT, batches.recv()).await {
                Ok(Ok(batch)) if batch.source == Some(reporter.peer.epoch) => {}
                Ok(Ok(batch)) => reporter.send_batch(&batch).await,
                Ok(Err(RecvError::Lagged(batch_count))) => {
                    tracing::warn!(node = ?reporter.peer.name, batch_count, "a member missed age reports");
                }
                Ok(Err(RecvError::Closed)) => unreachable!("the node holds the sender"),
                Err(_) => reporter.connection = None,
            }
        }
    }
}

struct Reporter {
    node: Arc<Node>,
    peer: Member,
    connection: Option<Connection>,
    /// Whether the peer closes the connection on a report. It still answers probes.
    is_earlier_release: bool,
    /// Added to each reported age. It doubles until it covers a report's round trip.
    transit_margin: Duration,
}

impl Reporter {
    async fn send_batch(&mut self, batch: &ReportBatch) {
        self.transit_margin = MIN_TRANSIT_MARGIN;
        let is_query = batch.query_waiter.is_some();
        for AgeReport { namespace, blocks, measured_at } in &batch.reports {
            for blocks in blocks.chunks(MAX_REQUEST_BLOCKS) {
                while !batch.query_waiter.as_ref().is_some_and(|waiter| waiter.is_closed())
                    && let Err(error) =
                        timeout(ROUND_TIMEOUT, self.exchange_ages(namespace, blocks, *measured_at, is_query))
                            .await
                            .context("the exchange timed out")
                            .flatten()
                {
                    tracing::debug!(node = ?self.peer.name, %error, "an age report failed");
                    sleep(ANSWER_TIMEOUT).await;
                }
            }
        }
    }

    async fn exchange_ages(
        &mut self,
        namespace: &Namespace,
        blocks: &[(BlockKey, Duration)],
        measured_at: Timestamp,
        is_query: bool,
    ) -> anyhow::Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.node.get_membership()?.connect_peer(&self.peer.address).await?,
        };
        let keys = blocks.iter().map(|&(key, _)| key).collect::<Vec<_>>();
        while !self.is_earlier_release {
            // The peer counts from the arrival of this request, so it is repeated if it took longer than the margin.
            let sent_at = read_clock();
            let delay = sent_at.duration_since(measured_at);
            let added_age = delay + self.transit_margin;
            let blocks = blocks.iter().map(|&(key, age)| (key, age.saturating_add(added_age)));
            let create_report =
                |blocks| MoveRequest::ReportAges { namespace: namespace.clone(), blocks, delay };
            let request = match is_query {
                true => MoveRequest::GetReportedAges {
                    namespace: namespace.clone(),
                    blocks: blocks.clone().collect(),
                },
                false => create_report(Vec::new()),
            };
            for (key, age) in keys.iter().zip(self.send_report(&mut connection, request).await?) {
                if let Some(age) = age
                    && let Some(store) = self.node.state.get_store()
                {
                    store.raise_offered_age(namespace, key, age, sent_at);
                }
            }
            if read_clock().duration_since(sent_at) <= self.transit_margin {
                if !is_query {
                    self.send_report(&mut connection, create_report(blocks.collect())).await?;
                }
                break;
            }
            self.transit_margin *= 2;
        }
        if !is_query {
            probe_ages(
                &self.node,
                &self.peer,
                &mut connection,
                &mut self.is_earlier_release,
                namespace,
                &keys,
            )
            .await?;
        }
        self.connection = Some(connection);
        Ok(())
    }

    /// Returns the ages in the reply, which only a query has.
    async fn send_report(
        &mut self,
        connection: &mut Connection,
        report: MoveRequest,
    ) -> anyhow::Result<Vec<Option<Duration>>> {
        let request_id = connection.sender.allocate_request_id();
        connection.sender.queue(request_id, &Request::Move(report), 0);
        connection.sender.flush().await?;
        // `Connection::call` would skip the rejection of an unknown request, which has request id 0.
        loop {
            match connection.receiver.receive::<Response>().await?.message.reply {
                Reply::Pong { .. } => return Ok(Vec::new()),
                Reply::Ages(ages) => return Ok(ages),
                Reply::Rejected(rejection) => {
                    self.is_earlier_release = is_unknown_request(&rejection);
                    bail!(rejection)
                }
                _ => {}
            }
        }
    }
}
