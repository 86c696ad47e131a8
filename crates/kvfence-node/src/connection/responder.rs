//! Writes a connection's answers, in the order of the requests, and the node's notices.

use std::io;
use std::sync::Arc;

use kvfence_core::credential::Claims;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Batch, Rejection, Reply, Response};
use kvfence_core::time::Timestamp;
use kvfence_net::Sender;
use kvfence_net::clock::read_clock;
use tokio::sync::{broadcast, mpsc};
use tokio::time::timeout;

use super::{ConnectionError, Job, Work, compute_transfer_timeout};
use crate::load_monitor::LoadMonitor;
use crate::node::Node;
use crate::status::NodeStatus;
use crate::store::{BlockStore, CommittedBlock};

/// Answers share a write until they have this size or no job is waiting.
const FLUSH_THRESHOLD_BYTES: usize = 16 << 10;
/// About this many nodes announce a ring change to each client. If all did, one change would cost a
/// packet on every connection of the cluster. Every response carries the ring version as well.
const RING_NOTICE_COUNT: usize = 16;

pub(super) struct Responder<'a> {
    sender: Sender,
    node: &'a Node,
    claims: &'a Claims,
    load_monitor: &'a LoadMonitor,
    /// The payload sent since the connection last yielded.
    turn_bytes: usize,
}

/// Sends the queued frames and then the bytes of `block`: its whole pages by reference, if the
/// connection can, and the rest by copy. Unless `is_last` is set, another write must follow at once.
pub(super) async fn send_block_payload(
    sender: &mut Sender,
    block: &Arc<CommittedBlock>,
    is_last: bool,
) -> io::Result<()> {
    let slices: Vec<_> = block.memory().iter_slices().collect();
    let page_count = if sender.can_send_by_reference() { block.memory().share_pages() } else { 0 };
    let (pages, tail) = slices.split_at(page_count);
    for page in pages {
        sender.send_by_reference(page).await?;
    }
    if is_last { sender.send_payload(tail).await } else { sender.send_corked(tail).await }
}

impl<'a> Responder<'a> {
    pub(super) fn new(
        sender: Sender,
        node: &'a Node,
        claims: &'a Claims,
        load_monitor: &'a LoadMonitor,
    ) -> Self {
        Self { sender, node, claims, load_monitor, turn_bytes: 0 }
    }

    /// Runs until the reader has ended and all its jobs are done.
    pub(super) async fn run(
        mut self,
        mut jobs: mpsc::UnboundedReceiver<Job<'a>>,
        mut notices: broadcast::Receiver<Reply>,
    ) -> Result<(), ConnectionError> {
        loop {
            tokio::select! {
                biased;
                // A connection that missed notices tells its client to fetch the ring.
                notice = notices.recv() => self.queue_notice(notice.unwrap_or(Reply::RingChanged)),
                job = jobs.recv() => match job {
                    Some(job) => self.answer(job.request_id, job.work).await?,
                    None => return self.flush().await,
                },
            }
            if jobs.is_empty() || self.sender.queued_bytes() >= FLUSH_THRESHOLD_BYTES {
                self.flush().await?;
            }
        }
    }

    fn queue_notice(&mut self, notice: Reply) {
        if notice != Reply::RingChanged
            || rand::random_range(0..self.node.get_ring().members.len().max(1)) < RING_NOTICE_COUNT
        {
            self.queue(0, notice, 0);
        }
    }

    async fn answer(&mut self, request_id: u64, work: Work) -> Result<(), ConnectionError> {
        let reply = match work {
            Work::Send(reply) => reply,
            Work::Ping => Reply::Pong { grant: self.node.get_grant() },
            Work::GetRing => {
                // The lease is read first, so the ring is at least as new as the lease that confirms it.
                let grant = self.node.get_grant();
                Reply::Ring { ring: self.node.get_ring(), grant }
            }
            Work::GetStatus => {
                let status = NodeStatus::collect(self.node, self.claims);
                Reply::Status { json: serde_json::to_string(&status).expect("the status is serializable") }
            }
            Work::Lookup { batch, deadline } => {
                self.look_up(&batch, deadline).unwrap_or_else(Reply::Rejected)
            }
            Work::Get { batch, deadline } => return self.send_blocks(request_id, &batch, deadline).await,
            Work::Peer(request) => match self.node.get_membership() {
                Ok(membership) => Reply::Peer(membership.handle_peer_request(request).await),
                Err(rejection) => Reply::Rejected(rejection),
            },
            Work::Purge { tenant, model_version } => {
                self.flush().await?;
                self.purge(tenant, model_version)
                    .await
                    .map_or_else(Reply::Rejected, |block_count| Reply::Purged { block_count })
            }
        };
        self.queue(request_id, reply, 0);
        Ok(())
    }

    fn admit_read(
        &self,
        batch: &Batch,
        deadline: Timestamp,
    ) -> Result<(Arc<BlockStore>, LeaseGrant), Rejection> {
        let now = read_clock();
        let admission = self.node.check_lease(batch.epoch, now)?;
        if now < deadline { Ok(admission) } else { Err(Rejection::Expired) }
    }

    fn look_up(&self, batch: &Batch, deadline: Timestamp) -> Result<Reply, Rejection> {
        let (store, grant) = self.admit_read(batch, deadline)?;
        let present: Vec<_> =
            batch.blocks.iter().map(|block| store.contains(&batch.namespace, &block.key)).collect();
        let hit_count = present.iter().filter(|&&is_present| is_present).count();
        self.node.metrics.lookup_hits.inc_by(hit_count as u64);
        self.node.metrics.lookup_misses.inc_by((present.len() - hit_count) as u64);
        Ok(Reply::Presence { grant, present })
    }

    /// Answers a get. Each block has its own lease and deadline check, and one is pinned at a time.
    async fn send_blocks(
        &mut self,
        request_id: u64,
        batch: &Batch,
        deadline: Timestamp,
    ) -> Result<(), ConnectionError> {
        if self.load_monitor.is_overloaded(read_clock()) {
            self.queue(0, Reply::Overloaded, 0);
        }
        let mut missing_count = 0;
        for (index, reference) in batch.blocks.iter().enumerate() {
            let (block, grant) = match self.admit_read(batch, deadline) {
                Ok((store, grant)) => (store.get(&batch.namespace, &reference.key), grant),
                Err(rejection) => {
                    self.queue_missing(request_id, missing_count);
                    self.queue(request_id, Reply::Rejected(rejection), 0);
                    return Ok(());
                }
            };
            let Some(block) = block else {
                missing_count += 1;
                continue;
            };
            self.queue_missing(request_id, std::mem::take(&mut missing_count));
            let byte_count = block.memory().byte_count();
            self.queue(
                request_id,
                Reply::Block { grant, key: reference.key, checksum: block.checksum() },
                byte_count,
            );
            let transfer = timeout(
                compute_transfer_timeout(byte_count),
                send_block_payload(&mut self.sender, &block, index + 1 == batch.blocks.len()),
            );
            transfer.await.map_err(|_| ConnectionError::StalledReader)??;
            drop(block);
            self.node.metrics.get_hits.inc();
            self.node.metrics.sent_bytes.inc_by(byte_count as u64);
            self.load_monitor.charge_payload(byte_count, &mut self.turn_bytes).await;
        }
        self.queue_missing(request_id, missing_count);
        Ok(())
    }

    async fn purge(&mut self, tenant: Arc<str>, model_version: Option<Arc<str>>) -> Result<u64, Rejection> {
        let result = self.node.get_membership()?.purge(tenant, model_version).await;
        result.map_err(|error| Rejection::Failed(error.to_string()))
    }

    fn queue_missing(&mut self, request_id: u64, block_count: u32) {
        if block_count > 0 {
            self.node.metrics.get_misses.inc_by(block_count.into());
            self.queue(request_id, Reply::Missing { block_count }, 0);
        }
    }

    fn queue(&mut self, request_id: u64, reply: Reply, payload_bytes: usize) {
        if let Reply::Rejected(rejection) = &reply {
            self.node.metrics.record_rejection(rejection);
        }
        self.sender.queue(
            request_id,
            &Response { ring_version: self.node.get_ring_version(), reply },
            payload_bytes,
        );
    }

    async fn flush(&mut self) -> Result<(), ConnectionError> {
        let transfer = timeout(compute_transfer_timeout(self.sender.queued_bytes()), self.sender.flush());
        Ok(transfer.await.map_err(|_| ConnectionError::StalledReader)??)
    }
}
