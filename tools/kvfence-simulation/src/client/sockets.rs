//! A client's connections: frames in, frames and uploads out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfence_client::Reason;
use kvfence_client::state::{CacheRule, CallId, ConnectionId, RingOffer, Targets};
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{Commit, Purpose, Reply, Request, ReservationId, Response};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use rand::Rng;

use super::Client;
use super::cache::has_copy;
use crate::checker::{Payload, generate_payload};
use crate::context::Context;
use crate::fault::Defect;
use crate::host_cache::CachedBlock;
use crate::message::{ClientMessage, Frame};
use crate::network::{CHUNK_BYTES, HostId, SocketId};

#[derive(Clone, Copy)]
pub(super) enum Endpoint {
    Member(ConnectionId),
    Seed { attempt_id: u64, sent_at: Timestamp },
}

struct Upload {
    call: CallId,
    index: usize,
    reservation: ReservationId,
    unsent_bytes: u64,
}

pub(super) struct Connection {
    socket: SocketId,
    /// Each with its call and the time of its request.
    targets: Targets<(CallId, Timestamp, CacheRule)>,
    uploads: VecDeque<Upload>,
    /// The payload offsets of both streams at the last tick.
    ticked_offsets: [u64; 2],
    /// For [`Defect::RenewAcrossPurge`]: the commit of each received block.
    received_commits: BTreeMap<BlockKey, Commit>,
}

impl Connection {
    pub(super) fn new(socket: SocketId) -> Self {
        let (targets, uploads, ticked_offsets, received_commits) = Default::default();
        Self { socket, targets, uploads, ticked_offsets, received_commits }
    }

    pub(super) fn is_drained(&self) -> bool {
        self.targets.is_empty() && self.uploads.is_empty()
    }

    pub(super) fn expect_blocks(
        &mut self,
        request_id: u64,
        call: CallId,
        (indexes, cache_rule): (Vec<usize>, CacheRule),
        sent_at: Timestamp,
    ) {
        self.targets.insert(request_id, (call, sent_at, cache_rule), indexes);
    }
}

impl Client {
    pub(super) fn open_socket(
        &mut self,
        node: HostId,
        endpoint: Endpoint,
        context: &mut Context,
    ) -> SocketId {
        context.count_event("connection attempts");
        let socket = context.network.connect(self.index, self.host, node);
        self.endpoints.insert(socket, endpoint);
        socket
    }

    pub(super) fn close_socket(&mut self, socket: SocketId, context: &mut Context) {
        if self.endpoints.remove(&socket).is_some() {
            context.network.close_socket(socket);
        }
    }

    pub(super) fn close_connection(&mut self, id: ConnectionId, reason: Reason, context: &mut Context) {
        if let Some(connection) = self.connections.remove(&id) {
            self.close_socket(connection.socket, context);
            self.state.handle_closed(context.network.read_clock(self.host), id, reason);
        }
    }

    /// Returns whether payload has moved on the connection since the last call.
    pub(super) fn take_progress(&mut self, id: ConnectionId, context: &Context) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        let [outgoing, incoming] = [connection.socket, connection.socket.get_peer()]
            .map(|socket| context.network.get_stream(socket));
        let offsets = [
            outgoing.payload_end + outgoing.acknowledged_bytes.min(outgoing.payload_end),
            incoming.received_bytes.min(incoming.payload_end),
        ];
        std::mem::replace(&mut connection.ticked_offsets, offsets) != offsets
    }

    pub(super) fn send_request(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        request: Request,
        context: &mut Context,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let (socket, cache) = (connection.socket, context.host_caches.get(&self.host));
        let mut forged_commits = None;
        match &request {
            Request::Cancel { request_id } => connection.targets.remove(*request_id),
            &Request::Commit { reservation, .. } => {
                context.checker.record_commit_request(socket.get_peer(), reservation)
            }
            Request::Probe { batch, purpose: Purpose::Recheck }
                if context.has_defect(Defect::RenewAcrossPurge) =>
            {
                forged_commits = Some(
                    batch.keys.iter().map(|key| connection.received_commits.get(key).copied()).collect(),
                );
            }
            Request::Probe { batch, .. } if context.has_defect(Defect::SkipRevalidation) => {
                if let Some(reply) = cache.and_then(|cache| cache.forge_probe_reply(batch)) {
                    let response = Response { ring_version: self.state.get_ring().version, reply };
                    return context
                        .network
                        .write_frame(socket.get_peer(), Frame::Response(request_id, response, None));
                }
            }
            Request::Probe { purpose: Purpose::Recheck, .. } => context.count_event("rechecks"),
            Request::Get { redirection: Redirection::Followed { .. }, .. } => {
                context.checker.counters.redirected_get_count += 1
            }
            Request::Get { redirection: Redirection::ReplicaAbsent, .. } => {
                context.checker.counters.absent_replica_count += 1
            }
            Request::Ping { .. } => context.count_event("pings"),
            Request::GetLinkRate => context.count_event("link requests"),
            Request::GetRing => context.count_event("ring requests"),
            _ => {}
        }
        self.forged_commits.extend(forged_commits.map(|commits| ((id, request_id), commits)));
        context.network.write_frame(socket, Frame::Request(request_id, request));
    }

    pub(super) fn withdraw_get(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        epoch: Epoch,
        context: &mut Context,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_cached = |(call, ..): &(CallId, _, _), index| {
            self.calls
                .get(call)
                .is_some_and(|call| has_copy(self.host, &call.request.keys, index, epoch, context))
        };
        if connection.targets.withdraw_get(request_id, is_cached) {
            context.count_event("withdrawn gets");
            self.state.handle_withdrawn(context.network.read_clock(self.host), id, request_id);
        }
    }

    pub(super) fn abandon_get(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        reason: Reason,
        context: &Context,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_withdrawn = connection.targets.withdraw_get(request_id, |_, _| true);
        self.state.handle_abandoned(
            context.network.read_clock(self.host),
            (id, request_id),
            reason,
            is_withdrawn,
        );
    }

    pub(super) fn queue_upload(
        &mut self,
        id: ConnectionId,
        call: CallId,
        index: usize,
        reservation: ReservationId,
        context: &mut Context,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let unsent_bytes = context.groups[self.group_index].workload.block_bytes as u64;
        connection.uploads.push_back(Upload { call, index, reservation, unsent_bytes });
        let socket = connection.socket;
        // The caller may cancel while the block is hashed.
        let delay = context.network.draw_duration(context.settings.node_link.delay);
        self.schedule(delay, ClientMessage::Ready(socket), context);
    }

    pub(super) fn serve_socket(&mut self, socket: SocketId, context: &mut Context) {
        if context.network.draw_pause(self.host) {
            return self.schedule(Duration::ZERO, ClientMessage::Ready(socket), context);
        }
        let mut has_read = false;
        while let Some(&endpoint) = self.endpoints.get(&socket) {
            let frame = context.network.read_frame(socket);
            match (endpoint, frame) {
                (Endpoint::Seed { .. }, None) => return,
                (Endpoint::Seed { attempt_id, sent_at }, Some(frame)) => {
                    self.handle_seed_frame(socket, attempt_id, sent_at, frame, context)
                }
                (Endpoint::Member(id), Some(frame)) => {
                    has_read = true;
                    for frame in garble_frame(frame, context) {
                        self.handle_frame(id, frame, context);
                        self.run_actions(context);
                    }
                }
                // Each upload has its own message.
                (Endpoint::Member(_), None) if has_read => return,
                (Endpoint::Member(id), None) => return self.send_uploads(id, context),
            }
        }
    }

    fn handle_seed_frame(
        &mut self,
        socket: SocketId,
        attempt_id: u64,
        sent_at: Timestamp,
        frame: Frame,
        context: &mut Context,
    ) {
        let now = context.network.read_clock(self.host);
        let answer = match frame {
            Frame::Response(_, Response { reply: Reply::Ring { ring, grant }, .. }, _) => {
                Ok(RingOffer::new(ring, grant, sent_at, now))
            }
            Frame::Reset => Err((Reason::ConnectionFailed, "the connection was reset".into())),
            _ => return,
        };
        self.close_socket(socket, context);
        self.state.handle_seed_answer(now, attempt_id, answer);
    }

    fn handle_frame(&mut self, id: ConnectionId, frame: Frame, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        if !self.connections.contains_key(&id) {
            return;
        }
        match frame {
            Frame::Hello => self.state.handle_connected(now, id),
            Frame::Response(request_id, mut response, payload) => {
                if payload.is_some_and(|payload| {
                    self.receive_block(id, request_id, &response.reply, &payload, context).is_some()
                }) {
                    return;
                }
                if let Reply::Probed { commits, .. } = &mut response.reply {
                    *commits = self
                        .forged_commits
                        .remove(&(id, request_id))
                        .unwrap_or_else(|| std::mem::take(commits));
                    commits.iter_mut().flatten().for_each(|commit| inject_age_defect(commit, context));
                }
                self.connections
                    .get_mut(&id)
                    .expect("the connection exists")
                    .targets
                    .apply_reply(request_id, &response.reply);
                self.state.handle_response(now, id, request_id, response);
            }
            _ => self.close_connection(id, Reason::ConnectionFailed, context),
        }
    }

    /// Returns `None` if no call expects the block.
    fn receive_block(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        reply: &Reply,
        payload: &Payload,
        context: &mut Context,
    ) -> Option<()> {
        let &Reply::Block { index: position, mut grant, key, mut commit } = reply else { return None };
        let (now, connection) = (context.network.read_clock(self.host), self.connections.get_mut(&id)?);
        let ((call, sent_at, cache_rule), index) =
            connection.targets.take_block(request_id, position as usize)?;
        inject_age_defect(&mut commit, context);
        match context.settings.defect {
            Some(Defect::SkipChecksum) => commit.checksum = Checksum::compute(&key, payload),
            Some(Defect::CountLeaseFromReceipt) => grant.remaining += now.duration_since(sent_at),
            Some(Defect::RenewAcrossPurge) => _ = connection.received_commits.insert(key, commit),
            _ => {}
        }
        let mut block = self.write_block(call, index, commit, payload, context)?;
        block.echoed_key = key;
        if self.state.handle_block(now, (id, request_id), position as usize, grant, block)
            && let Some(cache) = context.host_caches.get_mut(&self.host)
        {
            let namespace = self.calls[&call].request.keys.identity().namespace();
            (grant.epoch, commit) = cache_rule.name_copy(position as usize, grant.epoch, commit);
            cache.insert(
                namespace,
                key,
                CachedBlock { grant, commit, payload: *payload, confirmed_at: context.network.now },
            );
        }
        Some(())
    }

    fn send_uploads(&mut self, id: ConnectionId, context: &mut Context) {
        while let Some(connection) = self.connections.get_mut(&id)
            && let Some(upload) = connection.uploads.front_mut()
            && context.network.poll_writable(connection.socket)
        {
            let (socket, reservation) = (connection.socket, upload.reservation);
            let byte_count = upload.unsent_bytes.min(CHUNK_BYTES);
            upload.unsent_bytes -= byte_count;
            let call = self.calls.get_mut(&upload.call);
            if call.is_some() && upload.unsent_bytes > 0 {
                context.network.write_payload(socket, byte_count, None);
                continue;
            }
            // A block's last chunk may leave although its call has ended. The put must then be aborted.
            let attempt_id = context
                .checker
                .find_attempt_id(socket.get_peer(), reservation)
                .filter(|_| upload.unsent_bytes == 0);
            let checksum = attempt_id.and_then(|attempt_id| {
                let mut payload = generate_payload(attempt_id);
                let checksum = call.map(|call| {
                    call.slots[upload.index].attempt_ids.push(attempt_id);
                    self.unchecked_blocks.push((upload.call, upload.index));
                    Checksum::compute(&call.request.keys.keys()[upload.index], &payload)
                });
                context.network.corrupt_payload(&mut payload);
                context.network.write_payload(socket, byte_count, Some(Frame::Data(reservation, payload)));
                checksum
            });
            connection.uploads.pop_front();
            self.state.handle_uploaded(context.network.read_clock(self.host), id, reservation, checksum);
            self.run_actions(context);
        }
    }
}

fn inject_age_defect(commit: &mut Commit, context: &Context) {
    commit.remaining_age.take_if(|_| context.has_defect(Defect::IgnoreRemainingAge));
}

/// Returns what the client receives for `frame` after the network's noise.
fn garble_frame(frame: Frame, context: &mut Context) -> impl Iterator<Item = Frame> + use<> {
    let network = &mut context.network;
    let frames = match frame {
        _ if network.draw_chance(network.noise.reset) => [Some(Frame::Reset), None],
        Frame::Response(request_id, response, payload) if network.draw_chance(network.noise.misdirection) => {
            // A copy of the response, with the id of the same or a neighboring request, precedes or follows it.
            let other_id = request_id.saturating_add_signed(network.random.random_range(-2..=2));
            let mut request_ids = [request_id, other_id];
            request_ids.rotate_left(network.random.random_range(0..2));
            request_ids.map(|request_id| Some(Frame::Response(request_id, response.clone(), payload)))
        }
        frame => [Some(frame), None],
    };
    frames.into_iter().flatten()
}
