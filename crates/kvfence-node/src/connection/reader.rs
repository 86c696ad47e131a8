//! Reads a connection's requests. It carries out puts itself and queues everything else.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::credential::{Claims, Rights};
use kvfence_core::identity::check_range;
use kvfence_core::limits::{MAX_NAME_BYTES, MAX_PING_BYTES};
use kvfence_core::message::{
    Batch, CommitOutcome, Refusal, Rejection, Reply, Request, ReservationId, ReserveOutcome,
};
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use kvfence_net::{Frame, NetError, Receiver};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Interval, MissedTickBehavior, timeout};

use super::error::{ConnectionError, compute_transfer_timeout};
use super::job::{Job, MAX_QUEUE_BYTES, Work, authorize_batch, authorize_namespace};
use crate::node::Node;
use crate::shared_scheduler::ScheduledConnection;
use crate::store::{NotReserved, ReservationTable};

/// How often a connection with open reservations looks for expired ones.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Reader<'a> {
    receiver: Receiver,
    node: &'a Node,
    claims: &'a Claims,
    scheduled: &'a ScheduledConnection<'a>,
    jobs: mpsc::UnboundedSender<Job<'a>>,
    queue_bytes: &'a Semaphore,
    reservations: ReservationTable,
    expiry_timer: Interval,
}

impl<'a> Reader<'a> {
    pub(super) fn new(
        receiver: Receiver,
        node: &'a Node,
        claims: &'a Claims,
        scheduled: &'a ScheduledConnection<'a>,
        jobs: mpsc::UnboundedSender<Job<'a>>,
        queue_bytes: &'a Semaphore,
    ) -> Self {
        let mut expiry_timer = tokio::time::interval(EXPIRY_INTERVAL);
        expiry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            receiver,
            node,
            claims,
            scheduled,
            jobs,
            queue_bytes,
            reservations: ReservationTable::default(),
            expiry_timer,
        }
    }

    /// Reads until the connection fails, and aborts the open reservations.
    pub(super) async fn run(mut self) -> ConnectionError {
        let Err(error) = self.read_requests().await;
        self.node.metrics.counters.aborted_puts.inc_by(self.reservations.clear() as u64);
        if matches!(error, ConnectionError::Net(NetError::Frame(_) | NetError::Protocol(_))) {
            self.queue(0, Work::Send(Reply::Rejected(Rejection::Invalid(error.to_string())))).await;
        }
        error
    }

    async fn read_requests(&mut self) -> Result<std::convert::Infallible, ConnectionError> {
        loop {
            tokio::select! {
                biased;
                _ = self.expiry_timer.tick(), if !self.reservations.is_empty() => self.expire_reservations(),
                frame = self.receiver.receive() => self.handle_frame(frame?).await?,
            }
        }
    }

    fn expire_reservations(&mut self) {
        self.node.metrics.counters.expired_puts.inc_by(self.reservations.expire(read_clock()) as u64);
    }

    async fn handle_frame(&mut self, frame: Frame<Request>) -> Result<(), ConnectionError> {
        let now = read_clock();
        self.node.watchdogs[self.scheduled.thread_index()].record_request(now);
        let work = match frame.message {
            Request::Data { reservation } => {
                return self.receive_data(reservation, frame.payload_bytes, now).await;
            }
            _ if frame.payload_bytes > 0 => return Err(NetError::Protocol("only Data has a payload").into()),
            Request::Abort { reservation } => {
                self.node
                    .metrics
                    .counters
                    .aborted_puts
                    .inc_by(self.reservations.remove(reservation).is_some().into());
                return Ok(());
            }
            Request::Advise(advice) => {
                self.node.relay_advice(advice, now);
                return Ok(());
            }
            Request::ReportPrefixes { namespace, purpose, counts } => {
                if authorize_namespace(&namespace, self.claims, Rights::Read).is_ok() {
                    self.node.metrics.usage.record_prefixes(&namespace, purpose, counts, now);
                }
                return Ok(());
            }
            Request::Cancel { request_id } => {
                self.queue(request_id, Work::Cancel).await;
                return Ok(());
            }
            Request::ReportCorruption { namespace, key } => {
                if self.claims.permits(&namespace.tenant, Rights::Read)
                    && self.node.get_store().is_some_and(|store| store.remove_if_corrupt(&namespace, &key))
                {
                    tracing::error!(tenant = ?namespace.tenant, "removed a block that changed in memory");
                }
                // Hashing a block takes as long as sending it.
                tokio::task::yield_now().await;
                return Ok(());
            }
            _ if frame.request_id == 0 => return Err(NetError::Protocol("a request has id 0").into()),
            Request::Ping { payload_bytes } => {
                check_range("payload_bytes", payload_bytes as usize, 0, MAX_PING_BYTES)
                    .map(|()| Work::Ping { payload_bytes: payload_bytes as usize })
                    .map_err(|error| Rejection::Invalid(error.to_string()))
            }
            Request::GetRing => Ok(Work::GetRing),
            Request::GetStatus => Ok(Work::GetStatus),
            Request::Probe { batch, purpose } => authorize_batch(&batch, self.claims, Rights::Read)
                .map(|()| Work::Probe { deadline: now + batch.timeout, batch, purpose }),
            Request::Get { batch, max_wait, is_probed } => authorize_batch(&batch, self.claims, Rights::Read)
                .map(|()| Work::Get { deadline: now + batch.timeout, batch, max_wait, is_probed }),
            Request::Reserve { batch, first_position, store_id } => {
                self.reserve(&batch, first_position, store_id, now).map(Work::Send)
            }
            Request::Commit { reservation, checksum } => {
                self.commit(reservation, checksum, now).map(Work::Send)
            }
            Request::Peer(request) if self.claims.rights >= Rights::Member => Ok(Work::Peer(request)),
            Request::Peer(_) => Err(Rejection::Denied),
            Request::Purge { tenant, model_version } => self.authorize_purge(tenant, model_version),
        };
        self.queue(frame.request_id, work.unwrap_or_else(|rejection| Work::Send(Reply::Rejected(rejection))))
            .await;
        Ok(())
    }

    /// Waits until the queue has room for `work`.
    async fn queue(&mut self, request_id: u64, work: Work) {
        let byte_count = work.count_bytes().min(MAX_QUEUE_BYTES);
        let permit = loop {
            tokio::select! {
                biased;
                permit = self.queue_bytes.acquire_many(byte_count as u32) => {
                    break permit.expect("the semaphore stays open");
                }
                _ = self.expiry_timer.tick(), if !self.reservations.is_empty() => self.expire_reservations(),
            }
        };
        // The send fails only if the responder has ended, which ends the connection.
        _ = self.jobs.send(Job { request_id, work, _permit: permit });
    }

    fn reserve(
        &mut self,
        batch: &Batch,
        first_position: Option<u32>,
        store_id: u64,
        now: Timestamp,
    ) -> Result<Reply, Rejection> {
        authorize_batch(batch, self.claims, Rights::ReadWrite)?;
        let (store, grant) = self.node.check_lease(batch.epoch, now)?;
        if batch.timeout.is_zero() {
            return Err(Rejection::Expired);
        }
        let should_shed = self.scheduled.update(|scheduler, id, _| scheduler.should_shed_writes(id));
        let mut granted_count = 0;
        let run = store.reserve_run(batch, first_position, store_id, now, || {
            granted_count += 1;
            !should_shed && self.reservations.has_room(granted_count - 1, batch.namespace.block_bytes)
        });
        let outcomes = run.results.into_iter().map(|result| match result {
            Ok(reservation) => ReserveOutcome::Granted(self.reservations.insert(reservation)),
            Err(NotReserved::AlreadyPresent) => {
                self.node.metrics.counters.duplicate_puts.inc();
                ReserveOutcome::AlreadyPresent
            }
            Err(NotReserved::InProgress) => {
                self.node.metrics.counters.in_progress_puts.inc();
                ReserveOutcome::InProgress
            }
            Err(NotReserved::Refused(refusal)) => {
                self.node.metrics.record_refusal(refusal);
                ReserveOutcome::Refused(refusal)
            }
        });
        // The purge time is read last: a purge either shows in it or revokes these reservations.
        let outcomes = outcomes.collect();
        let time_since_purge = store.get_time_since_purge(&batch.namespace, read_clock());
        Ok(Reply::Reserved { grant, accepted_count: run.accepted_count, outcomes, time_since_purge })
    }

    async fn receive_data(
        &mut self,
        id: ReservationId,
        byte_count: usize,
        now: Timestamp,
    ) -> Result<(), ConnectionError> {
        let mut reservation = self.reservations.begin_write(id, byte_count, now);
        let transfer = self.receiver.receive_payload(|bytes| {
            if let Some(reservation) = &mut reservation {
                reservation.write(bytes);
                reservation.record_progress(read_clock());
            }
        });
        timeout(compute_transfer_timeout(byte_count), transfer)
            .await
            .map_err(|_| ConnectionError::StalledWriter)??;
        self.node.metrics.counters.received_bytes.inc_by(byte_count as u64);
        Ok(())
    }

    fn commit(&mut self, id: ReservationId, checksum: Checksum, now: Timestamp) -> Result<Reply, Rejection> {
        let (grant, outcome) = match self.reservations.remove(id) {
            Some(reservation) => {
                let (_, grant) = self.node.check_lease(reservation.epoch(), now)?;
                (grant, reservation.commit(checksum, now))
            }
            None => {
                let grant = self.node.get_grant().ok_or(Rejection::NoLease)?;
                (grant, CommitOutcome::Refused(Refusal::UnknownReservation))
            }
        };
        match outcome {
            CommitOutcome::Committed => _ = self.node.metrics.counters.committed_puts.inc(),
            CommitOutcome::AlreadyPresent => _ = self.node.metrics.counters.duplicate_puts.inc(),
            CommitOutcome::Refused(refusal) => self.node.metrics.record_refusal(refusal),
        }
        Ok(Reply::Committed { grant, outcome })
    }

    fn authorize_purge(&self, tenant: Arc<str>, model_version: Option<Arc<str>>) -> Result<Work, Rejection> {
        let version_bytes = model_version.as_deref().map_or(1, str::len);
        check_range("the byte length of tenant", tenant.len(), 1, MAX_NAME_BYTES)
            .and_then(|()| check_range("the byte length of model_version", version_bytes, 1, MAX_NAME_BYTES))
            .map_err(|error| Rejection::Invalid(error.to_string()))?;
        if !self.claims.permits(&tenant, Rights::Admin) {
            return Err(Rejection::Denied);
        }
        Ok(Work::Purge { tenant, model_version })
    }
}
