//! A node's connections, and its answers to their requests.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{
    Admission, Advice, Batch, CommitOutcome, Purpose, Refusal, Rejection, Reply, Request, ReservationId,
    ReserveOutcome, Response,
};
use kvfence_core::ring::Epoch;
use kvfence_node::schedule::{ConnectionId, Demand, Route};
use kvfence_node::store::{BlockStore, NotReserved, ReservationTable};
use rand::Rng;

use super::transfers::{Sender, Source};
use super::{Node, THREAD_COUNT};
use crate::checker::{PAYLOAD_BYTES, generate_payload};
use crate::context::Context;
use crate::fault::Defect;
use crate::message::{CheckedCommit, Frame, Message, NodeMessage};
use crate::network::{PACKET_BYTES, SocketId};

/// About this many nodes announce a ring change to each client, as in the product.
const RING_NOTICE_COUNT: usize = 16;

pub(super) struct Session {
    pub(super) id: ConnectionId,
    pub(super) sender: Sender,
    reservations: ReservationTable,
}

pub(super) type Sessions = BTreeMap<SocketId, Box<Session>>;

/// Gives `batch` the size that its blocks have in the store, and returns the size that links are charged.
fn shrink_blocks(batch: &mut Batch) -> u64 {
    std::mem::replace(&mut batch.namespace.block_bytes, PAYLOAD_BYTES) as u64
}

impl Node {
    /// Handles a message of the data path, and returns any other message.
    pub(super) fn serve_clients(
        &mut self,
        message: NodeMessage,
        context: &mut Context,
    ) -> Option<NodeMessage> {
        match message {
            NodeMessage::Ready(socket) => {
                while !context.network.is_paused(self.host)
                    && let Some(frame) = context.network.read_frame(socket)
                {
                    self.handle_frame(socket, frame, context);
                }
                if context.network.is_paused(self.host) {
                    context.network.schedule(self.host, Duration::ZERO, Message::Node(message));
                    return None;
                }
                self.send_turns(socket, context);
            }
            NodeMessage::Report(socket) => self.handle_report_timer(socket, context),
            NodeMessage::Commit(commit) => self.finish_commit(*commit, context),
            NodeMessage::Advise(advice) => self.relay_advice(advice, context),
            message => return Some(message),
        }
        while let Some(id) = self.scheduler.pop_granted() {
            self.send_turns(self.sockets[&id], context);
        }
        None
    }

    /// Resets the connections, as the kernel does when the process ends.
    pub fn exit(self, context: &mut Context) {
        self.sessions.into_keys().for_each(|socket| context.network.close_socket(socket));
    }

    pub fn check_lease(&self, context: &Context) -> Option<LeaseGrant> {
        let (mut lease, now) = (self.lease?, context.network.read_clock(self.host));
        if context.has_defect(Defect::SkipLeaseCheck) {
            lease.expires_at = lease.expires_at.max(now + Duration::from_secs(1));
        }
        lease.check(now)
    }

    pub(super) fn check_epoch(
        &self,
        epoch: Epoch,
        context: &Context,
    ) -> Result<(Arc<BlockStore>, LeaseGrant), Rejection> {
        let (blocks, grant) = self.blocks.clone().zip(self.check_lease(context)).ok_or(Rejection::NoLease)?;
        if grant.epoch == epoch { Ok((blocks, grant)) } else { Err(Rejection::EpochMismatch) }
    }

    pub(super) fn create_response(&self, reply: Reply) -> Response {
        Response { ring_version: self.ring.version, reply }
    }

    pub(super) fn send_reply(&self, socket: SocketId, request_id: u64, reply: Reply, context: &mut Context) {
        context.network.write_frame(socket, Frame::Response(request_id, self.create_response(reply), None));
    }

    pub(super) fn announce_ring(&self, context: &mut Context) {
        for &socket in self.sessions.keys() {
            if context.network.random.random_range(0..self.ring.members.len().max(1)) < RING_NOTICE_COUNT {
                context.count_event("ring notices");
                self.send_reply(socket, 0, Reply::RingChanged, context);
            }
        }
    }

    fn relay_advice(&mut self, advice: Advice, context: &mut Context) {
        if self.ring.contains_epoch(&advice.epoch)
            && self.advice_limiter.try_admit(advice, context.network.read_clock(self.host))
        {
            for &socket in self.sessions.keys() {
                context.count_event("relayed advice");
                self.send_reply(socket, 0, Reply::Advice(advice), context);
            }
        }
    }

    fn handle_frame(&mut self, socket: SocketId, frame: Frame, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        match (frame, self.sessions.get_mut(&socket)) {
            (Frame::Hello, _) => {
                let host = IpAddr::from((context.network.get_host(socket.get_peer()) as u32).to_be_bytes());
                let thread_index = self.sessions.len() % THREAD_COUNT;
                let route = Route { thread_index, host, is_same_host: false, segment_bytes: PACKET_BYTES };
                let id = self.scheduler.open_connection(route);
                let (sender, reservations) = Default::default();
                self.sessions.insert(socket, Box::new(Session { id, sender, reservations }));
                self.sockets.insert(id, socket);
                context.network.write_frame(socket, Frame::Hello);
            }
            (Frame::Request(request_id, request), Some(_)) => {
                let reply = self.answer_request(socket, request_id, request, context);
                if let Some(reply) = reply.unwrap_or_else(|rejection| Some(Reply::Rejected(rejection))) {
                    context.network.draw_pause_before_write(socket);
                    self.send_reply(socket, request_id, reply, context);
                }
            }
            (Frame::Data(id, payload), Some(session)) => {
                if let Some(reservation) = session.reservations.begin_write(id, payload.len(), now) {
                    reservation.write(&payload);
                }
            }
            _ => {
                if let Some(session) = self.sessions.remove(&socket) {
                    self.scheduler.close_connection(session.id, now);
                }
                context.network.close_socket(socket);
            }
        }
    }

    pub(super) fn get_session(&mut self, socket: SocketId) -> &mut Session {
        self.sessions.get_mut(&socket).expect("the socket is open")
    }

    /// Returns `None` if the answer comes later or the request has none.
    fn answer_request(
        &mut self,
        socket: SocketId,
        request_id: u64,
        request: Request,
        context: &mut Context,
    ) -> Result<Option<Reply>, Rejection> {
        let (now, id) = (context.network.read_clock(self.host), self.sessions[&socket].id);
        match request {
            Request::Ping { payload_bytes: 0 } => {
                return Ok(Some(Reply::Pong { grant: self.check_lease(context) }));
            }
            Request::Ping { payload_bytes } => {
                let (block_bytes, max_wait, timeout) = (payload_bytes.into(), Duration::MAX, Duration::MAX);
                let demand = Demand { tenant: None, block_bytes, block_count: 1, max_wait, timeout };
                let transfer = self.scheduler.admit(id, &demand, now).transfer;
                self.get_session(socket).sender.insert(transfer, request_id, block_bytes, Source::Ping);
            }
            Request::GetRing => {
                return Ok(Some(Reply::Ring { grant: self.check_lease(context), ring: self.ring.clone() }));
            }
            Request::Probe { mut batch, purpose } => {
                shrink_blocks(&mut batch);
                let (blocks, grant) = self.check_epoch(batch.epoch, context)?;
                let commits = (0..).zip(&batch.keys).map(|(index, key)| {
                    let purpose = if index < batch.context_count { Purpose::Recheck } else { purpose };
                    blocks.probe(&batch.namespace, key, purpose, now)
                });
                let wait = self.scheduler.estimate_wait(id, &Some(batch.namespace.tenant.clone()), now);
                let demand_bytes = self.scheduler.compute_demand_bytes(now);
                return Ok(Some(Reply::Probed { grant, wait, demand_bytes, commits: commits.collect() }));
            }
            Request::Get { batch, max_wait, is_probed } => {
                let purpose = if is_probed { Purpose::Recheck } else { Purpose::Restore };
                return self.admit_get((socket, request_id), batch, max_wait, purpose, context).map(Some);
            }
            Request::Cancel { request_id } => self.cancel_transfer(socket, request_id, now),
            Request::Reserve { batch, first_position, store_id } => {
                return self.reserve_blocks(socket, batch, first_position, store_id, context).map(Some);
            }
            Request::Commit { reservation, checksum } => {
                return self.begin_commit(socket, request_id, reservation, checksum, context);
            }
            Request::Abort { reservation } if context.has_defect(Defect::CommitWithoutRequest) => {
                let attempt_id = context.checker.get_attempt_id(socket, reservation);
                let checksum = Checksum::compute(
                    &context.checker.attempts[attempt_id].key,
                    &generate_payload(attempt_id),
                );
                self.begin_commit(socket, 0, reservation, checksum, context).ok();
            }
            Request::Abort { reservation } => _ = self.get_session(socket).reservations.remove(reservation),
            Request::Advise(advice) => self.relay_advice(advice, context),
            _ => {}
        }
        Ok(None)
    }

    fn admit_get(
        &mut self,
        (socket, request_id): (SocketId, u64),
        mut batch: Batch,
        max_wait: Duration,
        purpose: Purpose,
        context: &mut Context,
    ) -> Result<Reply, Rejection> {
        let (block_bytes, now) = (shrink_blocks(&mut batch), context.network.read_clock(self.host));
        let (blocks, _) = self.check_epoch(batch.epoch, context)?;
        let is_present =
            |&index: &usize| blocks.probe(&batch.namespace, &batch.keys[index], purpose, now).is_some();
        let mut indexes: Vec<_> = (0..batch.keys.len()).filter(is_present).collect();
        let (tenant, timeout) = (Some(batch.namespace.tenant.clone()), batch.timeout);
        let demand = Demand { tenant, block_bytes, block_count: indexes.len(), max_wait, timeout };
        let decision = self.scheduler.admit(self.sessions[&socket].id, &demand, now);
        let mut admissions = vec![Admission::Absent; batch.keys.len()];
        for (rank, &index) in indexes.iter().enumerate() {
            admissions[index] =
                if rank < decision.block_count { Admission::Queued } else { Admission::Refused };
        }
        indexes.truncate(decision.block_count);
        if !indexes.is_empty() {
            let source = Source::Get { batch, deadline: now + timeout, indexes: indexes.into() };
            self.get_session(socket).sender.insert(decision.transfer, request_id, block_bytes, source);
        }
        Ok(Reply::Admitted { wait: decision.wait, admissions })
    }

    fn reserve_blocks(
        &mut self,
        socket: SocketId,
        mut batch: Batch,
        first_position: Option<u32>,
        store_id: u64,
        context: &mut Context,
    ) -> Result<Reply, Rejection> {
        shrink_blocks(&mut batch);
        let (blocks, grant) = self.check_epoch(batch.epoch, context)?;
        let now = context.network.read_clock(self.host);
        let should_shed = self.scheduler.should_shed_writes(self.sessions[&socket].id);
        let reservations = &mut self.get_session(socket).reservations;
        reservations.expire(now);
        let run = blocks.reserve_run(&batch, first_position, store_id, now, || !should_shed);
        let keys = &batch.keys[batch.context_count as usize..];
        let outcomes = run.results.into_iter().zip(keys).map(|(result, &key)| match result {
            Ok(reservation) => {
                let id = reservations.insert(reservation);
                let attempt_id =
                    context.checker.record_attempt(&batch.namespace, key, grant.epoch, context.network.now);
                context.checker.attempt_ids.insert((socket, id.0), attempt_id);
                ReserveOutcome::Granted(id)
            }
            Err(NotReserved::AlreadyPresent) => ReserveOutcome::AlreadyPresent,
            Err(NotReserved::InProgress) => ReserveOutcome::InProgress,
            Err(NotReserved::Refused(refusal)) => ReserveOutcome::Refused(refusal),
        });
        let outcomes = outcomes.collect();
        let time_since_purge = blocks.get_time_since_purge(&batch.namespace, now);
        Ok(Reply::Reserved { grant, accepted_count: run.accepted_count, outcomes, time_since_purge })
    }

    /// Checks the lease. The process may pause before it commits.
    fn begin_commit(
        &mut self,
        socket: SocketId,
        request_id: u64,
        id: ReservationId,
        checksum: Checksum,
        context: &mut Context,
    ) -> Result<Option<Reply>, Rejection> {
        let Some(reservation) = self.get_session(socket).reservations.remove(id) else {
            let grant = self.check_lease(context).ok_or(Rejection::NoLease)?;
            return Ok(Some(Reply::Committed {
                grant,
                outcome: CommitOutcome::Refused(Refusal::UnknownReservation),
            }));
        };
        let attempt_id = context.checker.get_attempt_id(socket, id);
        let (_, grant) = self.check_epoch(context.checker.attempts[attempt_id].epoch, context)?;
        let commit = CheckedCommit { socket, request_id, attempt_id, grant, reservation, checksum };
        context.network.draw_pause(self.host);
        context.network.schedule(
            self.host,
            Duration::ZERO,
            Message::Node(NodeMessage::Commit(Box::new(commit))),
        );
        Ok(None)
    }

    fn finish_commit(&mut self, commit: CheckedCommit, context: &mut Context) {
        let CheckedCommit { socket, request_id, attempt_id, grant, reservation, checksum } = commit;
        let (network, now) = (&context.network, context.network.read_clock(self.host));
        let outcome = reservation.commit(checksum, now);
        if outcome == CommitOutcome::Committed {
            let attempt = &mut context.checker.attempts[attempt_id];
            attempt.is_committed = true;
            attempt.expires_at = context.settings.max_age.map(|age| network.now + age);
        }
        if self.sessions.contains_key(&socket) {
            self.send_reply(socket, request_id, Reply::Committed { grant, outcome }, context);
        }
    }
}
