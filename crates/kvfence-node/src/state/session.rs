//! The node's side of one connection. It has no socket, clock or thread, so the simulation runs it too.
//!
//! A driver passes each request to [`NodeSession::handle_request`] and carries out the [`Action`]. After that, and
//! whenever the session's waker is woken, it calls [`NodeSession::poll_disk`] and
//! sends payload: [`NodeSession::begin_write`], the write itself and
//! [`NodeSession::finish_write`], until there is no further write.
//!
//! The `now` of a call must be read after the request that it serves has arrived.

mod action;
mod authorization;
mod disk_waits;
mod moves;
mod open_get;
mod puts;
mod reads;
mod redirects;
mod reports;
#[cfg(test)]
mod tests;
mod transfer;
mod transfer_queue;

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

pub use action::{Action, NodeCall, OutgoingFrame, Payload, ProtocolViolation};
use authorization::{authorize_batch, authorize_purge, check_ping};
use disk_waits::DiskWaits;
use kvfence_core::credential::{Claims, Rights};
use kvfence_core::message::{Batch, Purpose, Rejection, Reply, Request, ReservationId, Response};
use kvfence_core::time::Timestamp;
use kvfence_net::Frame;
use puts::OpenPuts;
use reads::GetRequest;
#[cfg(test)]
pub(crate) use transfer_queue::MAX_TRANSFER_MEMORY_BYTES;
use transfer_queue::TransferQueue;

use crate::state::load_shedder::RequestKind;
use crate::state::node::NodeState;
use crate::state::schedule::{Delivery, Route, Scheduler};

/// About this many nodes announce a ring change to each client. If all did, one change would cost a
/// packet on every connection of the cluster. Every response carries the ring version as well.
const RING_NOTICE_COUNT: usize = 16;

/// The properties of one connection.
pub struct SessionConfig {
    /// What the client's credential permits.
    pub claims: Claims,
    /// The resources that the payload passes.
    pub route: Route,
    /// The most payload of one write.
    pub max_write_bytes: usize,
    /// For simulations: the size that every block has in the store. Transfers keep the size in the request.
    pub stored_block_bytes: Option<usize>,
    /// [`NodeState::get_ring_change_count`] before the handshake. The session announces later changes.
    pub ring_change_count: u64,
    /// Whether the connection has the capability `OVERLOAD_NOTICES`.
    pub has_overload_notices: bool,
}

/// The reservations and transfers of one connection, and the handling of its requests.
pub struct NodeSession {
    node: Arc<NodeState>,
    claims: Claims,
    thread_index: usize,
    stored_block_bytes: Option<usize>,
    puts: OpenPuts,
    transfers: TransferQueue,
    /// The ring changes that [`Self::take_ring_notice`] has handled.
    ring_change_count: u64,
    /// The link's limit at the last call of [`Self::take_link_notice`].
    link_limit: Option<u64>,
    has_overload_notices: bool,
    /// Whether [`Self::take_overload_notice`] has a new probe or get to consider, or a get that is still queued.
    has_unnotified_read: bool,
}

impl NodeSession {
    /// `waker` is woken when the session may have a new write, a notice or an ended read.
    pub fn new(node: Arc<NodeState>, config: SessionConfig, waker: Waker) -> Self {
        let SessionConfig {
            claims,
            route,
            max_write_bytes,
            stored_block_bytes,
            ring_change_count,
            has_overload_notices,
        } = config;
        let scheduled = node.scheduler().open_connection(route, waker.clone());
        let disk_waits = DiskWaits::new(node.clone(), waker);
        Self {
            claims,
            thread_index: route.thread_index,
            stored_block_bytes,
            puts: OpenPuts::default(),
            transfers: TransferQueue::new(scheduled, disk_waits, route.segment_bytes, max_write_bytes),
            ring_change_count,
            link_limit: None,
            has_overload_notices,
            has_unnotified_read: false,
            node,
        }
    }

    /// Carries out a request, and returns what the driver has to do for it. `queue_delay` is the time since
    /// the request reached the socket.
    pub fn handle_request(
        &mut self,
        frame: Frame<Request>,
        queue_delay: Duration,
        now: Timestamp,
    ) -> Result<Action, ProtocolViolation> {
        let Frame { request_id, message, payload_bytes } = frame;
        let node = &*self.node;
        node.load_shedders()[self.thread_index].record_delay(queue_delay, now);
        self.has_unnotified_read |= matches!(message, Request::Probe { .. } | Request::Get { .. });
        let reply = match message {
            Request::Data { reservation } => return Ok(Action::ReceiveData(reservation)),
            _ if payload_bytes > 0 => return Err(ProtocolViolation("only Data has a payload")),
            Request::Abort { reservation } => {
                self.puts.abort(node, reservation);
                Ok(None)
            }
            Request::Cancel { request_id } => {
                self.transfers.cancel(node, request_id, now);
                Ok(None)
            }
            Request::Report(report) => {
                reports::record_report(node, report, &self.claims, now);
                Ok(None)
            }
            Request::ReportCorruption { mut namespace, key } => {
                namespace.block_bytes = self.stored_block_bytes.unwrap_or(namespace.block_bytes);
                if self.claims.permits(&namespace.tenant, Rights::Read)
                    && node.get_store().is_some_and(|store| store.remove_if_corrupt(&namespace, &key))
                {
                    tracing::error!(tenant = ?namespace.tenant, "removed a block that changed in memory");
                }
                // Hashing a block takes as long as sending it.
                return Ok(Action::Yield);
            }
            _ if request_id == 0 => return Err(ProtocolViolation("a request has id 0")),
            _ if self.should_shed(&message, queue_delay, now) => Err(Rejection::Overloaded),
            Request::Ping { payload_bytes: 0 } => {
                self.transfers.scheduled().update(now, Scheduler::record_contact);
                Ok(Some(Reply::Pong { grant: node.get_grant(now) }))
            }
            Request::Ping { payload_bytes } => check_ping(payload_bytes).and_then(|byte_count| {
                reads::admit_ping(node, &mut self.transfers, request_id, byte_count, now)
            }),
            Request::GetLinkRate => Ok(Some(reads::measure_link(node, now))),
            Request::GetRing => {
                // The lease is read first, so the ring is at least as new as the lease that confirms it.
                let grant = node.get_grant(now);
                Ok(Some(Reply::Ring { ring: node.get_ring(), grant }))
            }
            Request::Probe { mut batch, purpose } => self
                .check_batch(&mut batch, Rights::Read, queue_delay)
                .and_then(|_| reads::probe_blocks(node, &self.transfers, &batch, purpose, now))
                .map(Some),
            Request::Get { mut batch, max_wait, is_probed, redirection } => {
                self.check_batch(&mut batch, Rights::Read, queue_delay).and_then(|block_bytes| {
                    let get = GetRequest {
                        request_id,
                        batch,
                        block_bytes,
                        max_wait,
                        is_probed,
                        redirection,
                        is_move: false,
                    };
                    reads::admit_get(node, &mut self.transfers, get, now).map(Some)
                })
            }
            Request::GetAges(mut batch) => self
                .check_batch(&mut batch, Rights::Read, queue_delay)
                .and_then(|_| reads::find_ages(node, &batch, now))
                .map(Some),
            Request::Reserve(mut request) => {
                self.check_batch(&mut request.batch, Rights::ReadWrite, queue_delay).and_then(|_| {
                    self.puts.reserve(node, &request, self.transfers.should_shed_writes(now), now).map(Some)
                })
            }
            Request::Commit { reservation, checksum, age } => {
                self.puts.commit(node, reservation, checksum, age, now).map(Some)
            }
            Request::Move(request) => {
                self.handle_move_request(request_id, request, queue_delay, now).map(Some)
            }
            Request::GetEvidence { tenant } => {
                reports::collect_evidence(node, &tenant, &self.claims, now).map(Some)
            }
            Request::GetStatus => return Ok(Action::Call(NodeCall::CollectStatus)),
            Request::Peer(request) if self.claims.rights >= Rights::Member => {
                return Ok(Action::Call(NodeCall::Peer(request)));
            }
            Request::Peer(_) => Err(Rejection::Denied),
            Request::Purge(mut request) => {
                request.may_purge_all_tenants = self.claims.tenants.is_none();
                match authorize_purge(&request.tenant, request.model_version.as_deref(), &self.claims) {
                    Ok(()) => return Ok(Action::Call(NodeCall::Purge(request))),
                    Err(rejection) => Err(rejection),
                }
            }
        };
        let reply = reply.unwrap_or_else(|rejection| Some(Reply::Rejected(rejection)));
        Ok(reply.map_or(Action::None, |reply| Action::Respond(self.node.create_response(reply))))
    }

    /// Whether `request` begins new work for which the thread has no CPU time.
    fn should_shed(&self, request: &Request, queue_delay: Duration, now: Timestamp) -> bool {
        let kind = match request {
            Request::Probe { purpose: Purpose::Restore | Purpose::Lookup, .. }
            | Request::Get { is_probed: false, .. } => RequestKind::Read,
            Request::Reserve(_) => RequestKind::Write,
            _ => return false,
        };
        self.node.load_shedders()[self.thread_index].should_shed(kind, queue_delay, now)
    }

    /// Authorizes `batch`, counts its timeout from its arrival and gives it the block size of the store. Returns the
    /// block size of its transfers.
    fn check_batch(
        &self,
        batch: &mut Batch,
        rights: Rights,
        queue_delay: Duration,
    ) -> Result<usize, Rejection> {
        authorize_batch(batch, &self.claims, rights)?;
        batch.timeout = batch.timeout.saturating_sub(queue_delay);
        let block_bytes = batch.namespace.block_bytes;
        batch.namespace.block_bytes = self.stored_block_bytes.unwrap_or(block_bytes);
        Ok(block_bytes)
    }

    /// Takes the next piece of the payload that [`Action::ReceiveData`] announced.
    pub fn receive_data(&mut self, reservation: ReservationId, bytes: &[u8], now: Timestamp) {
        self.transfers
            .scheduled()
            .update(now, |scheduler, id, now| scheduler.record_upload(id, bytes.len() as u64, now));
        self.puts.receive_data(&self.node, reservation, bytes, now);
    }

    /// Returns when to call [`Self::expire_reservations`]; `None` without reservations.
    pub fn get_expiry_time(&self) -> Option<Timestamp> {
        self.puts.get_expiry_time()
    }

    /// Releases the reservations of an inactive or slow writer. It does nothing before [`Self::get_expiry_time`].
    pub fn expire_reservations(&mut self, now: Timestamp) {
        self.puts.expire(&self.node, now);
    }

    /// Returns the response with request id 0 that announces a changed ring, if this session is to send one.
    pub fn take_ring_notice(&mut self, create_random: impl FnOnce() -> u32) -> Option<Response> {
        let change_count = self.node.get_ring_change_count();
        let is_due = std::mem::replace(&mut self.ring_change_count, change_count) != change_count
            && create_random() as usize % self.node.get_ring().members.len().max(1) < RING_NOTICE_COUNT;
        is_due.then(|| self.node.create_response(Reply::RingChanged))
    }

    /// Returns when to call [`Self::poll_disk`] at the latest; `None` if no get waits for a drive.
    pub fn get_disk_poll_time(&self) -> Option<Timestamp> {
        self.transfers.get_disk_poll_time()
    }

    /// Handles the ends of reads from the drives. `emit` gets responses without payload, each with its request id.
    pub fn poll_disk(&mut self, now: Timestamp, mut emit: impl FnMut(u64, Response)) {
        self.transfers.poll_disk(&self.node, now, |request_id, reply| {
            emit(request_id, self.node.create_response(reply))
        });
    }

    /// Returns the response with request id 0 that states the link's rates, if its limit is new to this session.
    pub fn take_link_notice(&mut self, now: Timestamp) -> Option<Response> {
        if self.node.scheduler().get_link_limit() == self.link_limit {
            return None;
        }
        let reply = reads::measure_link(&self.node, now);
        if let Reply::LinkRate { limit, .. } = reply {
            self.link_limit = limit;
        }
        Some(self.node.create_response(reply))
    }

    /// Returns the response with request id 0 that reports an overload to a reader, at most once for each request.
    pub fn take_overload_notice(&mut self) -> Option<Response> {
        let is_due = self.has_overload_notices && self.has_unnotified_read && self.transfers.is_overloaded();
        self.has_unnotified_read &= !is_due && !self.transfers.is_empty();
        is_due.then(|| self.node.create_response(Reply::Overloaded))
    }

    /// Passes the frames of the next write to `emit`. Returns `false` if the session has no send grant.
    pub fn begin_write(&mut self, now: Timestamp, emit: impl FnMut(OutgoingFrame)) -> bool {
        self.transfers.begin_write(&self.node, now, emit)
    }

    /// Records that the socket took the frames of [`Self::begin_write`]. Returns whether that ended the send grant.
    pub fn finish_write(&mut self, now: Timestamp, read_delivery: impl FnOnce() -> Delivery) -> bool {
        self.transfers.finish_write(now, read_delivery)
    }

    /// Records that the socket is full. Other sessions get the thread until [`Self::try_resume_write`].
    pub fn block_write(&mut self, now: Timestamp) {
        self.transfers.block_write(now);
    }

    /// Returns whether a blocked write may continue. Otherwise the waker is woken when it may.
    pub fn try_resume_write(&mut self, now: Timestamp) -> bool {
        self.transfers.try_resume_write(now)
    }

    /// Whether a block is partly sent, and so is pinned.
    pub fn is_block_open(&self) -> bool {
        self.transfers.is_block_open()
    }

    /// Returns when to call [`Self::report_delivery`]; `None` if no payload is in flight.
    pub fn get_report_time(&self) -> Option<Timestamp> {
        self.transfers.get_report_time()
    }

    /// Records the state of the socket. `delivery` counts a write in progress as unacknowledged.
    pub fn report_delivery(&mut self, delivery: Delivery, now: Timestamp) {
        self.transfers.report_delivery(delivery, now);
    }

    /// Aborts the open reservations, and gives the session's share of the link to others.
    pub fn close(mut self, now: Timestamp) {
        self.puts.abort_all(&self.node);
        self.transfers.block_write(now);
    }
}
