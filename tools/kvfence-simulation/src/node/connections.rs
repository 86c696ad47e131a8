//! Moves frames between a node's simulated sockets and its production sessions.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::credential::Claims;
use kvfence_core::message::{CommitOutcome, Reply, Request, ReserveOutcome, ReserveRequest, Response};
use kvfence_core::time::Timestamp;
use kvfence_node::NodeState;
use kvfence_node::schedule::{Delivery, Route};
use kvfence_node::session::{Action, NodeSession, OutgoingFrame, Payload, SessionConfig};
use rand::Rng;

use crate::checker::{PAYLOAD_BYTES, generate_payload, read_payload};
use crate::context::Context;
use crate::fault::Defect;
use crate::message::{Frame, Message, NodeMessage};
use crate::network::{CHUNK_BYTES, PACKET_BYTES, SocketId};

/// The granularity of a node's timers.
const MIN_TIMER: Duration = Duration::from_millis(1);

/// The sockets whose sessions were woken, in that order.
#[derive(Clone, Default)]
pub(super) struct WakeQueue(Arc<Mutex<VecDeque<SocketId>>>);

impl WakeQueue {
    pub(super) fn pop_socket(&self) -> Option<SocketId> {
        self.0.lock().expect("no holder panics").pop_front()
    }
}

struct SocketWaker(WakeQueue, SocketId);

impl Wake for SocketWaker {
    fn wake(self: Arc<Self>) {
        self.0.0.lock().expect("no holder panics").push_back(self.1);
    }
}

pub(super) struct Connection {
    socket: SocketId,
    session: NodeSession,
    /// The frames of the write in progress that the socket has not taken.
    unwritten: Option<Vec<OutgoingFrame>>,
    is_blocked: bool,
    /// The first response of the block that is being sent.
    open_block: Option<Response>,
    /// The true time of the earliest scheduled timer.
    timer_at: Option<Duration>,
}

impl Connection {
    pub(super) fn open(
        socket: SocketId,
        node: &Arc<NodeState>,
        thread_index: usize,
        wake_queue: &WakeQueue,
        context: &mut Context,
    ) -> Self {
        let host = IpAddr::from((context.network.get_host(socket.get_peer()) as u32).to_be_bytes());
        let config = SessionConfig {
            claims: Claims::UNRESTRICTED,
            route: Route { thread_index, host, is_same_host: false, segment_bytes: PACKET_BYTES },
            max_write_bytes: CHUNK_BYTES as usize,
            stored_block_bytes: Some(PAYLOAD_BYTES),
            ring_change_count: node.get_ring_change_count(),
            has_overload_notices: true,
        };
        let waker = Waker::from(Arc::new(SocketWaker(wake_queue.clone(), socket)));
        context.network.write_frame(socket, Frame::Hello);
        let session = NodeSession::new(node.clone(), config, waker);
        Self { socket, session, unwritten: None, is_blocked: false, open_block: None, timer_at: None }
    }

    pub(super) fn get_session(&mut self) -> &mut NodeSession {
        &mut self.session
    }

    pub(super) fn close(self, now: Timestamp) {
        self.session.close(now);
    }

    /// Passes a request to the session, and tells the checker about reservations and commits. Returns whether the
    /// session rejected it.
    pub(super) fn handle_request(
        &mut self,
        request_id: u64,
        request: Request,
        queue_delay: Duration,
        now: Timestamp,
        context: &mut Context,
    ) -> bool {
        let message = request.clone();
        let frame = kvfence_net::Frame { request_id, message, payload_bytes: 0 };
        let mut response = match self
            .session
            .handle_request(frame, queue_delay, now)
            .expect("clients follow the protocol")
        {
            Action::Respond(response) => response,
            Action::None | Action::Yield => return false,
            action => panic!("no simulated client causes {action:?}"),
        };
        if context.has_defect(Defect::HideMemberRevision) {
            response.ring_version.member_revision = 0;
        }
        self.record_put(&request, &response.reply, context);
        let is_rejected = matches!(response.reply, Reply::Rejected { .. });
        context.network.draw_pause_before_write(self.socket);
        context.network.write_frame(self.socket, Frame::Response(request_id, response, None));
        is_rejected
    }

    /// Commits the reservation that `request` aborts, if the run has [`Defect::CommitWithoutRequest`].
    pub(super) fn commit_aborted_put(&mut self, request: &Request, now: Timestamp, context: &mut Context) {
        if let &Request::Abort { reservation } = request
            && context.has_defect(Defect::CommitWithoutRequest)
        {
            let attempt_id = context.checker.get_attempt_id(self.socket, reservation);
            let checksum =
                Checksum::compute(&context.checker.attempts[attempt_id].key, &generate_payload(attempt_id));
            self.handle_request(
                u64::MAX,
                Request::Commit { reservation, checksum, age: Duration::ZERO },
                Duration::ZERO,
                now,
                context,
            );
        }
    }

    fn record_put(&self, request: &Request, reply: &Reply, context: &mut Context) {
        let (checker, now) = (&mut context.checker, context.network.now);
        match (request, reply) {
            (Request::Reserve(ReserveRequest { batch, .. }), Reply::Reserved { grant, outcomes, .. }) => {
                for (outcome, &key) in outcomes.iter().zip(&batch.keys[batch.context_count as usize..]) {
                    if let ReserveOutcome::Granted(id) = outcome {
                        let attempt_id = checker.record_attempt(&batch.namespace, key, grant.epoch, now);
                        checker.attempt_ids.insert((self.socket, id.0), attempt_id);
                    }
                }
            }
            (
                &Request::Commit { reservation, .. },
                Reply::Committed { outcome: CommitOutcome::Committed, .. },
            ) => {
                let attempt_id = checker.get_attempt_id(self.socket, reservation);
                let attempt = &mut checker.attempts[attempt_id];
                attempt.committed_at = Some(now);
                attempt.expires_at = context.settings.max_age.map(|age| now + age);
            }
            _ => {}
        }
    }

    /// Runs the session's due timers, and writes until the socket is full or the session has nothing to send.
    pub(super) fn advance(&mut self, now: Timestamp, context: &mut Context) {
        self.session.expire_reservations(now);
        if self.session.get_report_time().is_some_and(|time| time <= now) {
            self.session.report_delivery(self.read_delivery(context), now);
        }
        self.session.poll_disk(now, |request_id, response| {
            context.network.write_frame(self.socket, Frame::Response(request_id, response, None))
        });
        if let Some(response) = self.session.take_ring_notice(|| context.network.random.random()) {
            context.count_event("ring notices");
            context.network.write_frame(self.socket, Frame::Response(0, response, None));
        }
        if let Some(response) = self.session.take_link_notice(now) {
            context.count_event("link notices");
            context.network.write_frame(self.socket, Frame::Response(0, response, None));
        }
        if let Some(response) = self.session.take_overload_notice() {
            context.count_event("overload notices");
            context.network.write_frame(self.socket, Frame::Response(0, response, None));
        }
        while self.try_write(now, context) {}
        self.schedule_timer(context);
    }

    /// Returns whether it completed a write.
    fn try_write(&mut self, now: Timestamp, context: &mut Context) -> bool {
        if self.unwritten.is_none() {
            let mut frames = Vec::new();
            if !self.session.begin_write(now, |frame| frames.push(frame)) {
                return false;
            }
            self.unwritten = Some(frames);
        }
        if !context.network.poll_writable(self.socket) {
            if !std::mem::replace(&mut self.is_blocked, true) {
                self.session.block_write(now);
                self.session.report_delivery(self.read_delivery(context), now);
            }
            return false;
        }
        if self.is_blocked && !self.session.try_resume_write(now) {
            return false;
        }
        self.is_blocked = false;
        // A write that ends within a block has no other block.
        let is_block_end = !self.session.is_block_open();
        for frame in self.unwritten.take().into_iter().flatten() {
            self.write_frame(frame, is_block_end, context);
        }
        let delivery = self.read_delivery(context);
        self.session.finish_write(now, || delivery);
        true
    }

    /// The link is charged for each piece of a block, and one frame with the block's real bytes follows the last.
    fn write_frame(
        &mut self,
        OutgoingFrame { request_id, response, payload }: OutgoingFrame,
        is_block_end: bool,
        context: &mut Context,
    ) {
        let network = &mut context.network;
        let Some(payload) = payload else {
            return network.write_frame(self.socket, Frame::Response(request_id, response, None));
        };
        let mut frame = None;
        if let Payload::Block(block, range) = &payload {
            if range.start == 0 {
                network.draw_pause_before_write(self.socket);
                self.open_block = Some(response);
            }
            if is_block_end {
                let (response, mut bytes) =
                    (self.open_block.take().expect("the block has begun"), read_payload(block));
                network.corrupt_payload(&mut bytes);
                frame = Some(Frame::Response(request_id, response, Some(bytes)));
            }
        }
        network.write_payload(self.socket, payload.byte_count() as u64, frame);
    }

    /// Receivers never close their window here.
    fn read_delivery(&self, context: &Context) -> Delivery {
        let stream = context.network.get_stream(self.socket);
        let payloads = self.unwritten.iter().flatten().filter_map(|frame| frame.payload.as_ref());
        let unwritten_bytes = payloads.map(Payload::byte_count).sum::<usize>() as u64;
        let unacknowledged_bytes = stream.written_bytes - stream.acknowledged_bytes + unwritten_bytes;
        Delivery { unacknowledged_bytes, is_blocked: false }
    }

    fn schedule_timer(&mut self, context: &mut Context) {
        let (network, times) = (
            &mut context.network,
            [
                self.session.get_report_time(),
                self.session.get_expiry_time(),
                self.session.get_disk_poll_time(),
            ],
        );
        let Some(time) = times.into_iter().flatten().min() else { return };
        let host = network.get_host(self.socket);
        let delay = (network.convert_to_delay(host, time) + Duration::from_micros(1)).max(MIN_TIMER);
        if self.timer_at.is_none_or(|timer_at| timer_at <= network.now || network.now + delay < timer_at) {
            self.timer_at = Some(network.now + delay);
            network.schedule(host, delay, Message::Node(NodeMessage::Ready(self.socket)));
        }
    }
}
