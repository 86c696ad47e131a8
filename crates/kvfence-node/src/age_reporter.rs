//! Reconciles the ages of committed blocks with the other members, after a move or a change of a maximum age.
//!
//! This node reports its ages, because its copy may be the older one and may expire before anyone asks about it.
//! It also probes for the keys, because its copy may be the younger one. No commit waits for either.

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

/// Sends `peer` the reports of [`ReportQueue::subscribe`](crate::age_report_queue::ReportQueue::subscribe), until the future is dropped.
pub(crate) fn report_ages(node: Arc<Node>, peer: Member) -> impl Future<Output = Infallible> {
    let (retained_batches, mut batches) = node.age_reports.subscribe();
    let mut reporter = Reporter {
        node,
        peer,
        connection: None,
        is_earlier_release: false,
        transit_margin: MIN_TRANSIT_MARGIN,
    };
    async move {
        // All batches are filtered before the first is sent, because the rewritten blocks are about to move to `peer`.
        let mut filtered_batches = Vec::new();
        for batch in &retained_batches {
            let filtered_batch =
                batch.filter_blocks(|report, blocks| match reporter.node.state.get_store() {
                    Some(store) => store.omit_rewritten_blocks(
                        &report.namespace,
                        blocks,
                        report.measured_at,
                        read_clock(),
                    ),
                    None => blocks.to_vec(),
                });
            filtered_batches.push(filtered_batch.await);
        }
        // The queue retains a batch for further joiners while `_retained_batch` refers to it.
        for (batch, _retained_batch) in filtered_batches.into_iter().zip(retained_batches) {
            reporter.send_batch(&batch).await;
        }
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
        for AgeReport { namespace, blocks, measured_at } in &batch.reports {
            for blocks in blocks.chunks(MAX_REQUEST_BLOCKS) {
                while let Err(error) =
                    timeout(ROUND_TIMEOUT, self.exchange_ages(namespace, blocks, *measured_at))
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
    ) -> anyhow::Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.node.get_membership()?.connect_peer(&self.peer.address).await?,
        };
        while !self.is_earlier_release {
            // The peer counts from the arrival of the empty report, so it is repeated if it took longer than the margin.
            let sent_at = read_clock();
            let delay = sent_at.duration_since(measured_at);
            let create_report =
                |blocks| MoveRequest::ReportAges { namespace: namespace.clone(), blocks, delay };
            self.send_report(&mut connection, create_report(Vec::new())).await?;
            if read_clock().duration_since(sent_at) <= self.transit_margin {
                let added_age = delay + self.transit_margin;
                let blocks = blocks.iter().map(|&(key, age)| (key, age.saturating_add(added_age))).collect();
                self.send_report(&mut connection, create_report(blocks)).await?;
                break;
            }
            self.transit_margin *= 2;
        }
        let keys = blocks.iter().map(|&(key, _)| key).collect::<Vec<_>>();
        probe_ages(&self.node, &self.peer, &mut connection, &mut self.is_earlier_release, namespace, &keys)
            .await?;
        self.connection = Some(connection);
        Ok(())
    }

    async fn send_report(&mut self, connection: &mut Connection, report: MoveRequest) -> anyhow::Result<()> {
        let request_id = connection.sender.allocate_request_id();
        connection.sender.queue(request_id, &Request::Move(report), 0);
        connection.sender.flush().await?;
        // `Connection::call` would skip the rejection of an unknown request, which has request id 0.
        loop {
            let frame = connection.receiver.receive::<Response>().await?;
            match frame.message.reply {
                // A fill notice is a `Pong` too.
                Reply::Pong { .. } if frame.request_id == request_id => return Ok(()),
                Reply::Rejected(rejection) => {
                    self.is_earlier_release = is_unknown_request(&rejection);
                    bail!(rejection)
                }
                _ => {}
            }
        }
    }
}
