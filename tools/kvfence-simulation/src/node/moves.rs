//! Runs a node's production handover over simulated sockets, and tells the checker about each move.

use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{Batch, Reply, Request, Response};
use kvfence_node::handover::{Exchange, POLL_INTERVAL};

use super::Node;
use crate::checker::{Payload, read_payload};
use crate::context::{Context, parse_address};
use crate::fault::Defect;
use crate::message::{Frame, Message, NodeMessage};
use crate::network::SocketId;

pub(super) struct RunningExchange {
    exchange: Exchange,
    /// The last get or probe, with the block size of the store.
    batch: Option<Batch>,
}

impl Node {
    /// Handles the timer of this process, and schedules the next one.
    pub(super) fn handle_move_timer(&mut self, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        let expired = self.exchanges.extract_if(.., |_, running| now >= running.exchange.deadline());
        for (socket, running) in expired {
            context.network.close_socket(socket);
            running.exchange.finish(now);
        }
        self.poll_import(context);
        self.poll_moves(context);
        self.state.run_disk_maintenance(now);
        if self.drain.take_if(|drain| self.state.poll_drain_end(drain, now).is_some()).is_some() {
            context.network.schedule(self.host, Duration::ZERO, Message::Node(NodeMessage::Leave));
        }
        let timer = NodeMessage::MoveTimer { process_id: self.process_id };
        context.network.schedule(self.host, POLL_INTERVAL, Message::Node(timer));
    }

    pub(super) fn poll_moves(&mut self, context: &mut Context) {
        let Some(handover) = self.state.get_handover() else { return };
        for mut exchange in handover.poll(context.network.read_clock(self.host)) {
            exchange.set_write_receipts(true);
            let socket = context.network.connect_nodes(self.host, parse_address(exchange.address()));
            self.exchanges.insert(socket, RunningExchange { exchange, batch: None });
        }
    }

    /// Reads the frames of the exchange on `socket`, and sends its requests.
    pub(super) fn advance_exchange(&mut self, socket: SocketId, context: &mut Context) {
        let Some(mut running) = self.exchanges.remove(&socket) else { return };
        let (now, mut is_open) = (context.network.read_clock(self.host), true);
        while is_open && !context.network.is_paused(self.host) {
            match context.network.read_frame(socket) {
                None => break,
                Some(Frame::Hello) => {}
                Some(Frame::Response(request_id, response, payload)) => {
                    self.receive_reply(&mut running, (request_id, response), payload, context);
                    context.network.draw_pause(self.host);
                }
                Some(_) => is_open = false,
            }
            if is_open && let Some(mut request) = running.exchange.poll_request(now) {
                if matches!(request, Request::Move(MoveRequest::Get(_))) {
                    context.checker.counters.move_get_count += 1;
                }
                if let Request::Move(MoveRequest::Get(batch)) | Request::Probe { batch, .. } = &mut request {
                    running.batch = Some(batch.clone());
                    let block_sizes = context.groups.iter().map(|group| group.workload.block_bytes);
                    batch.namespace.block_bytes = block_sizes.max().expect("the world has a group");
                }
                context.network.draw_pause_before_write(socket);
                context.network.write_frame(socket, Frame::Request(1, request));
            }
            is_open &= !running.exchange.is_finished();
        }
        if !is_open {
            context.network.close_socket(socket);
            running.exchange.finish(now);
            return self.poll_moves(context);
        }
        if context.network.is_paused(self.host) {
            context.network.schedule(self.host, Duration::ZERO, Message::Node(NodeMessage::Ready(socket)));
        }
        self.exchanges.insert(socket, running);
    }

    fn receive_reply(
        &self,
        RunningExchange { exchange, batch }: &mut RunningExchange,
        (request_id, Response { mut reply, .. }): (u64, Response),
        payload: Option<Payload>,
        context: &mut Context,
    ) {
        let now = context.network.read_clock(self.host);
        self.apply_defect(&mut reply, payload.as_ref(), context);
        let mut keys = match (&reply, &*batch) {
            (Reply::Block { key, .. }, _) => vec![*key],
            (Reply::Probed { .. }, Some(batch)) => batch.keys.clone(),
            _ => Vec::new(),
        };
        let read_block = |key| {
            let (store, batch) = self.state.get_store().zip(batch.as_ref())?;
            let (block, _) = store.get(&batch.namespace, &key, now)?;
            Some((batch.epoch, store.epoch(), read_payload(&block)))
        };
        keys.retain(|key| read_block(*key).is_none());
        exchange.handle_reply(request_id, reply);
        payload.inspect(|payload| exchange.write_payload(payload, now));
        exchange.finish_frame(&self.state.get_ring(), self.state.get_lease(), now);
        for (sender, receiver, payload) in keys.into_iter().filter_map(read_block) {
            context.checker.record_move(sender, receiver, &payload, context.network.now);
        }
    }

    fn apply_defect(&self, reply: &mut Reply, payload: Option<&Payload>, context: &Context) {
        match (reply, context.settings.defect) {
            (Reply::Offer(offer), Some(Defect::MoveAcrossPurge)) => offer.last_purge = self.last_purge,
            (Reply::Offer(offer), Some(Defect::ResetAgeInMove)) => {
                offer.blocks.iter_mut().for_each(|block| block.metadata.age = Duration::ZERO);
            }
            (Reply::Block { grant, .. }, Some(Defect::IgnoreSenderLease)) => grant.remaining = Duration::MAX,
            (Reply::Block { key, commit, .. }, Some(Defect::SkipChecksumInMove)) => {
                commit.checksum = Checksum::compute(key, payload.expect("a block has a payload"));
            }
            _ => {}
        }
    }
}
