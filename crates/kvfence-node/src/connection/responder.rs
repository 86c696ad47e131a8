//! Answers a connection's requests at once, and sends their payload in the turns that the scheduler grants.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfence_core::credential::Claims;
use kvfence_core::message::{Admission, Batch, Purpose, Rejection, Reply};
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::error::ConnectionError;
use super::job::{Job, Work};
use super::transfer::{Transfer, check_read};
use super::writer::Writer;
use crate::node::Node;
use crate::schedule::{Decision, Demand, Scheduler, TransferId, Turn, TurnResult};
use crate::shared_scheduler::ScheduledConnection;
use crate::status::NodeStatus;

/// Answers share a write until they have this size or no job is waiting.
const FLUSH_THRESHOLD_BYTES: usize = 16 << 10;
/// The memory of a connection's queued gets and pings, about 25,000 blocks. Beyond it they are refused.
pub(super) const MAX_TRANSFER_MEMORY_BYTES: usize = 1 << 20;
/// The most purges and membership messages of a connection in progress. Further ones are rejected.
const MAX_MEMBERSHIP_CALL_COUNT: usize = 64;
/// About this many nodes announce a ring change to each client. If all did, one change would cost a
/// packet on every connection of the cluster. Every response carries the ring version as well.
const RING_NOTICE_COUNT: usize = 16;

pub(super) struct Responder<'a> {
    writer: Writer<'a>,
    node: &'a Node,
    claims: &'a Claims,
    scheduled: &'a ScheduledConnection<'a>,
    /// Each with its request id.
    transfers: BTreeMap<TransferId, (u64, Transfer)>,
    transfer_memory_bytes: usize,
    /// Whether the scheduler has had a transfer since the last look for a turn.
    may_have_turn: bool,
    membership_calls: JoinSet<(u64, Reply)>,
}

impl<'a> Responder<'a> {
    pub(super) fn new(
        writer: Writer<'a>,
        node: &'a Node,
        claims: &'a Claims,
        scheduled: &'a ScheduledConnection<'a>,
    ) -> Self {
        Self {
            writer,
            node,
            claims,
            scheduled,
            transfers: BTreeMap::new(),
            transfer_memory_bytes: 0,
            may_have_turn: false,
            membership_calls: JoinSet::new(),
        }
    }

    /// Runs until the reader has ended and all its jobs are answered.
    pub(super) async fn run(
        mut self,
        mut jobs: mpsc::UnboundedReceiver<Job<'a>>,
        mut notices: broadcast::Receiver<Reply>,
    ) -> Result<(), ConnectionError> {
        loop {
            self.answer_waiting_jobs(&mut jobs);
            if let Some(turn) = self.take_turn() {
                self.send_turn(turn, &mut jobs).await?;
                // A connection that always has a next turn never reaches the `select` below.
                while !notices.is_empty() {
                    self.queue_notice(notices.try_recv().ok());
                }
                while let Some(Ok((request_id, reply))) = self.membership_calls.try_join_next() {
                    self.writer.queue(request_id, reply, None);
                }
                continue;
            } else if self.writer.encoded_bytes() > 0 {
                self.flush().await?;
                continue;
            }
            let report_at = self.writer.report_at();
            tokio::select! {
                biased;
                () = async { sleep_until(report_at.unwrap_or_else(Instant::now)).await }, if report_at.is_some() => {
                    self.writer.report_delivery();
                }
                notice = notices.recv() => self.queue_notice(notice.ok()),
                Some(Ok((request_id, reply))) = self.membership_calls.join_next() => {
                    self.writer.queue(request_id, reply, None);
                }
                job = jobs.recv() => match job {
                    Some(job) => self.answer(job),
                    None => return Ok(()),
                },
                () = self.scheduled.wait_for_turn(), if !self.transfers.is_empty() => {}
            }
        }
    }

    async fn flush(&mut self) -> Result<(), ConnectionError> {
        if !self.transfers.values().any(|(_, transfer)| transfer.is_block_open()) {
            self.writer.renew_timeout(0);
        }
        self.writer.flush(0).await
    }

    fn take_turn(&mut self) -> Option<Turn> {
        let may_have_turn = std::mem::replace(&mut self.may_have_turn, !self.transfers.is_empty());
        if may_have_turn { self.scheduled.update(Scheduler::take_turn) } else { None }
    }

    async fn send_turn(
        &mut self,
        turn: Turn,
        jobs: &mut mpsc::UnboundedReceiver<Job<'a>>,
    ) -> Result<(), ConnectionError> {
        let mut result = TurnResult::default();
        while let Some((request_id, transfer)) = self.transfers.get_mut(&turn.transfer) {
            let max_bytes = (turn.byte_count - result.sent_bytes) as usize;
            let byte_count =
                transfer.queue_frames(*request_id, max_bytes, self.node, &mut self.writer) as u64;
            if let Transfer::Get(get) = transfer {
                self.node.metrics.record_sent(get.get_tenant(), byte_count);
            }
            result.sent_bytes += byte_count;
            let later_bytes = transfer.count_sendable_bytes(turn.byte_count - result.sent_bytes);
            self.writer.flush(later_bytes).await?;
            if later_bytes == 0 {
                break;
            }
            self.answer_waiting_jobs(jobs);
        }
        if let Some((_, transfer)) = self.transfers.get(&turn.transfer) {
            result.remaining_bytes = transfer.count_remaining_bytes();
            result.is_block_open = transfer.is_block_open();
        }
        if result.remaining_bytes == 0 {
            self.remove_transfer(turn.transfer);
        }
        let delivery = self.writer.read_delivery(result.sent_bytes);
        let interval = self.scheduled.update(|scheduler, id, now| {
            scheduler.finish_turn(id, result, now);
            scheduler.report_delivery(id, delivery, now)
        });
        self.writer.schedule_report(interval);
        self.may_have_turn = !self.transfers.is_empty();
        Ok(())
    }

    /// A connection that missed notices tells its client to fetch the ring.
    fn queue_notice(&mut self, notice: Option<Reply>) {
        let notice = notice.unwrap_or(Reply::RingChanged);
        if notice != Reply::RingChanged
            || rand::random_range(0..self.node.get_ring().members.len().max(1)) < RING_NOTICE_COUNT
        {
            self.writer.queue(0, notice, None);
        }
    }

    fn answer_waiting_jobs(&mut self, jobs: &mut mpsc::UnboundedReceiver<Job<'a>>) {
        while self.writer.encoded_bytes() < FLUSH_THRESHOLD_BYTES
            && let Ok(job) = jobs.try_recv()
        {
            self.answer(job);
        }
    }

    fn answer(&mut self, Job { request_id, work, .. }: Job<'a>) {
        if let Some(reply) =
            self.create_reply(request_id, work).unwrap_or_else(|cause| Some(Reply::Rejected(cause)))
        {
            self.writer.queue(request_id, reply, None);
        }
    }

    /// Returns `None` if the answer comes later or the request has none.
    fn create_reply(&mut self, request_id: u64, work: Work) -> Result<Option<Reply>, Rejection> {
        Ok(Some(match work {
            Work::Send(reply) => reply,
            Work::Ping { payload_bytes: 0 } => Reply::Pong { grant: self.node.get_grant() },
            Work::Ping { payload_bytes } => return self.admit_ping(request_id, payload_bytes).map(|()| None),
            Work::GetRing => {
                // The lease is read first, so the ring is at least as new as the lease that confirms it.
                let grant = self.node.get_grant();
                Reply::Ring { ring: self.node.get_ring(), grant }
            }
            Work::GetStatus => {
                let status = NodeStatus::collect(self.node, self.claims);
                Reply::Status { json: serde_json::to_string(&status).expect("the status is serializable") }
            }
            Work::Probe { batch, deadline, purpose } => self.probe(&batch, deadline, purpose)?,
            Work::Get { batch, deadline, max_wait, is_probed } => {
                self.admit_get(request_id, batch, deadline, max_wait, is_probed)?
            }
            Work::Cancel => {
                self.cancel(request_id);
                return Ok(None);
            }
            Work::Peer(request) => {
                let membership = self.node.get_membership()?;
                let call = async move { Reply::Peer(membership.handle_peer_request(request).await) };
                return self.start_membership_call(request_id, call).map(|()| None);
            }
            Work::Purge { tenant, model_version } => {
                let membership = self.node.get_membership()?;
                let call = async move {
                    match membership.purge(tenant, model_version).await {
                        Ok(block_count) => Reply::Purged { block_count },
                        Err(error) => Reply::Rejected(Rejection::Failed(error.to_string())),
                    }
                };
                return self.start_membership_call(request_id, call).map(|()| None);
            }
        }))
    }

    fn start_membership_call(
        &mut self,
        request_id: u64,
        call: impl Future<Output = Reply> + Send + 'static,
    ) -> Result<(), Rejection> {
        if self.membership_calls.len() >= MAX_MEMBERSHIP_CALL_COUNT {
            return Err(Rejection::Overloaded);
        }
        self.membership_calls.spawn(async move { (request_id, call.await) });
        Ok(())
    }

    fn probe(&self, batch: &Batch, deadline: Timestamp, purpose: Purpose) -> Result<Reply, Rejection> {
        let now = read_clock();
        let (store, grant) = check_read(self.node, batch, deadline, now)?;
        let context_count = batch.context_count as usize;
        let commits = batch.keys.iter().enumerate().map(|(index, key)| {
            let purpose = if index < context_count { Purpose::Recheck } else { purpose };
            store.probe(&batch.namespace, key, purpose, now)
        });
        let commits: Vec<_> = commits.collect();
        let hit_count = commits[context_count..].iter().flatten().count();
        self.node.metrics.record_probe(purpose, hit_count, commits.len() - context_count - hit_count);
        let tenant = Some(batch.namespace.tenant.clone());
        let (wait, demand_bytes) = self.scheduled.update(|scheduler, id, now| {
            (scheduler.estimate_wait(id, &tenant, now), scheduler.compute_demand_bytes(now))
        });
        Ok(Reply::Probed { grant, wait, demand_bytes, commits })
    }

    fn admit_get(
        &mut self,
        request_id: u64,
        batch: Batch,
        deadline: Timestamp,
        max_wait: Duration,
        is_probed: bool,
    ) -> Result<Reply, Rejection> {
        let now = read_clock();
        let (store, _) = check_read(self.node, &batch, deadline, now)?;
        let (mut admissions, mut indexes) = (Vec::with_capacity(batch.keys.len()), VecDeque::new());
        for (index, key) in (0..).zip(&batch.keys) {
            let is_context = index < batch.context_count;
            let purpose = if is_probed || is_context { Purpose::Recheck } else { Purpose::Restore };
            let is_present = store.probe(&batch.namespace, key, purpose, now).is_some();
            admissions.push(if is_present { Admission::Refused } else { Admission::Absent });
            indexes.extend((is_present && !is_context).then_some(index));
        }
        let demand = Demand {
            tenant: Some(batch.namespace.tenant.clone()),
            block_bytes: batch.namespace.block_bytes as u64,
            block_count: indexes.len(),
            max_wait,
            timeout: deadline.duration_since(now),
        };
        let Decision { wait, block_count, transfer } = self.admit(demand);
        let metrics = &self.node.metrics;
        metrics
            .counters
            .get_misses
            .inc_by((batch.keys.len() - batch.context_count as usize - indexes.len()) as u64);
        metrics.counters.refused_gets.inc_by((indexes.len() - block_count) as u64);
        indexes.truncate(block_count);
        indexes.iter().for_each(|&index| admissions[index as usize] = Admission::Queued);
        if block_count > 0 {
            self.insert_transfer(transfer, request_id, Transfer::from_get(batch, deadline, indexes));
        }
        Ok(Reply::Admitted { wait, admissions })
    }

    fn admit_ping(&mut self, request_id: u64, payload_bytes: usize) -> Result<(), Rejection> {
        let (max_wait, timeout) = (Duration::MAX, Duration::MAX);
        let demand =
            Demand { tenant: None, block_bytes: payload_bytes as u64, block_count: 1, max_wait, timeout };
        let Decision { block_count: 1, transfer, .. } = self.admit(demand) else {
            return Err(Rejection::Overloaded);
        };
        self.insert_transfer(transfer, request_id, Transfer::Ping { remaining_bytes: payload_bytes });
        Ok(())
    }

    fn admit(&self, mut demand: Demand) -> Decision {
        if self.transfer_memory_bytes >= MAX_TRANSFER_MEMORY_BYTES {
            demand.block_count = 0;
        }
        self.scheduled.update(|scheduler, id, now| scheduler.admit(id, &demand, now))
    }

    fn insert_transfer(&mut self, id: TransferId, request_id: u64, transfer: Transfer) {
        self.transfer_memory_bytes += transfer.count_memory_bytes();
        self.transfers.insert(id, (request_id, transfer));
        self.may_have_turn = true;
    }

    fn remove_transfer(&mut self, id: TransferId) {
        let transfer = self.transfers.remove(&id);
        self.transfer_memory_bytes -= transfer.map_or(0, |(_, transfer)| transfer.count_memory_bytes());
    }

    fn cancel(&mut self, request_id: u64) {
        let mut transfers = self.transfers.iter_mut();
        let Some((&transfer_id, (_, transfer))) = transfers.find(|(_, (id, _))| *id == request_id) else {
            return;
        };
        transfer.cancel(self.node);
        let remaining_bytes = transfer.count_remaining_bytes();
        self.scheduled.update(|scheduler, id, now| scheduler.cancel(id, transfer_id, remaining_bytes, now));
        if remaining_bytes == 0 {
            self.remove_transfer(transfer_id);
        }
    }
}
