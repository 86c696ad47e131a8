//! Sends the payload of queued gets and pings in the turns that the production scheduler grants.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::{Batch, Rejection, Reply};
use kvfence_core::time::Timestamp;
use kvfence_node::schedule::{Delivery, TransferId, Turn, TurnResult};
use kvfence_node::store::CommittedBlock;

use super::Node;
use crate::checker::read_payload;
use crate::context::Context;
use crate::message::{Frame, Message, NodeMessage};
use crate::network::{CHUNK_BYTES, SocketId};

/// The granularity of a node's timers.
const MIN_TIMER: Duration = Duration::from_millis(1);

pub(super) enum Source {
    Ping,
    /// `indexes` are the queued blocks that have not begun.
    Get {
        batch: Batch,
        deadline: Timestamp,
        indexes: VecDeque<usize>,
    },
}

struct Transfer {
    request_id: u64,
    block_bytes: u64,
    source: Source,
    /// The unsent bytes of the ping, or of the block that has begun.
    open_bytes: u64,
    open_block: Option<(Reply, Arc<CommittedBlock>)>,
}

impl Transfer {
    fn count_remaining_bytes(&self) -> u64 {
        match &self.source {
            Source::Ping => self.open_bytes,
            Source::Get { indexes, .. } => self.open_bytes + indexes.len() as u64 * self.block_bytes,
        }
    }
}

/// The sending side of one connection.
#[derive(Default)]
pub(super) struct Sender {
    transfers: BTreeMap<TransferId, Box<Transfer>>,
    /// The running turn, and the bytes that it has sent.
    turn: Option<(Turn, u64)>,
    is_blocked: bool,
    /// The true time of the next delivery report.
    report_at: Option<Duration>,
}

impl Sender {
    pub(super) fn insert(&mut self, id: TransferId, request_id: u64, block_bytes: u64, source: Source) {
        let open_bytes = if matches!(source, Source::Ping) { block_bytes } else { 0 };
        self.transfers
            .insert(id, Box::new(Transfer { request_id, block_bytes, source, open_bytes, open_block: None }));
    }
}

impl Node {
    /// Writes payload until the socket is full or the scheduler grants no further turn.
    pub(super) fn send_turns(&mut self, socket: SocketId, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        while let Some(session) = self.sessions.get_mut(&socket) {
            let (id, sender) = (session.id, &mut session.sender);
            let Some((turn, sent_bytes)) =
                sender.turn.or_else(|| Some((self.scheduler.take_turn(id, now)?, 0)))
            else {
                return;
            };
            sender.turn = Some((turn, sent_bytes));
            if !context.network.poll_writable(socket) {
                if !std::mem::replace(&mut sender.is_blocked, true) {
                    self.scheduler.block_connection(id, now);
                    self.report_delivery(socket, context);
                }
                return;
            }
            if sender.is_blocked && !self.scheduler.resume_turn(id, now) {
                return;
            }
            sender.is_blocked = false;
            let (mut result, mut is_finished) = (TurnResult { sent_bytes, ..TurnResult::default() }, true);
            if let Some(mut transfer) = sender.transfers.remove(&turn.transfer) {
                result.sent_bytes +=
                    self.write_chunk(socket, &mut transfer, turn.byte_count - sent_bytes, context);
                result.remaining_bytes = transfer.count_remaining_bytes();
                result.is_block_open = transfer.open_block.is_some();
                // The rest of a turn begins no block that it cannot finish.
                let min_bytes = if transfer.open_bytes > 0 { 1 } else { transfer.block_bytes };
                is_finished = result.remaining_bytes == 0 || turn.byte_count - result.sent_bytes < min_bytes;
                if result.remaining_bytes > 0 {
                    self.get_session(socket).sender.transfers.insert(turn.transfer, transfer);
                }
            }
            self.get_session(socket).sender.turn = (!is_finished).then_some((turn, result.sent_bytes));
            if is_finished {
                self.scheduler.finish_turn(id, result, now);
                self.report_delivery(socket, context);
            }
        }
    }

    /// Writes at most `max_bytes` of the transfer, and returns their number.
    fn write_chunk(
        &self,
        socket: SocketId,
        transfer: &mut Transfer,
        max_bytes: u64,
        context: &mut Context,
    ) -> u64 {
        if transfer.open_bytes == 0 {
            self.begin_block(socket, transfer, context);
        }
        let byte_count = transfer.open_bytes.min(max_bytes).min(CHUNK_BYTES);
        transfer.open_bytes -= byte_count;
        let frame = (transfer.open_bytes == 0 && byte_count > 0).then(|| {
            let (reply, mut payload) = match transfer.open_block.take() {
                Some((reply, block)) => (reply, Some(read_payload(&block))),
                None => (Reply::Pong { grant: self.check_lease(context) }, None),
            };
            payload.iter_mut().for_each(|payload| context.network.corrupt_payload(payload));
            Frame::Response(transfer.request_id, self.create_response(reply), payload)
        });
        context.network.write_payload(socket, byte_count, frame);
        byte_count
    }

    /// Opens the next block with its own lease check, and answers those before it that cannot be sent.
    fn begin_block(&self, socket: SocketId, transfer: &mut Transfer, context: &mut Context) {
        let Source::Get { batch, deadline, indexes } = &mut transfer.source else { return };
        let now = context.network.read_clock(self.host);
        while let Some(index) = indexes.pop_front() {
            let admission = if now < *deadline {
                self.check_epoch(batch.epoch, context)
            } else {
                Err(Rejection::Expired)
            };
            let (blocks, grant) = match admission {
                Ok(admission) => admission,
                Err(rejection) => {
                    indexes.clear();
                    return self.send_reply(socket, transfer.request_id, Reply::Rejected(rejection), context);
                }
            };
            let (key, index) = (batch.keys[index], index as u32);
            if let Some((block, commit)) = blocks.get(&batch.namespace, &key, now) {
                transfer.open_block = Some((Reply::Block { index, grant, key, commit }, block));
                transfer.open_bytes = transfer.block_bytes;
                return context.network.draw_pause_before_write(socket);
            }
            self.send_reply(socket, transfer.request_id, Reply::Missing { index }, context);
        }
    }

    pub(super) fn cancel_transfer(&mut self, socket: SocketId, request_id: u64, now: Timestamp) {
        let session = self.sessions.get_mut(&socket).expect("the socket is open");
        let transfers = &mut session.sender.transfers;
        let Some((&id, transfer)) =
            transfers.iter_mut().find(|(_, transfer)| transfer.request_id == request_id)
        else {
            return;
        };
        if let Source::Get { indexes, .. } = &mut transfer.source {
            indexes.clear();
        }
        self.scheduler.cancel(session.id, id, transfer.open_bytes, now);
        if transfer.open_bytes == 0 {
            transfers.remove(&id);
        }
    }

    pub(super) fn handle_report_timer(&mut self, socket: SocketId, context: &mut Context) {
        let report_at = self.sessions.get_mut(&socket).map(|session| &mut session.sender.report_at);
        if report_at.and_then(|time| time.take_if(|time| *time <= context.network.now)).is_some() {
            self.report_delivery(socket, context);
        }
    }

    fn report_delivery(&mut self, socket: SocketId, context: &mut Context) {
        let (network, session) =
            (&mut context.network, self.sessions.get_mut(&socket).expect("the socket is open"));
        let stream = network.get_stream(socket);
        let unwritten_bytes =
            session.sender.turn.map_or(0, |(turn, sent_bytes)| turn.byte_count - sent_bytes);
        let unacknowledged_bytes = stream.written_bytes - stream.acknowledged_bytes + unwritten_bytes;
        // Receivers never close their window here.
        let delivery = Delivery { unacknowledged_bytes, is_blocked: false };
        let Some(interval) =
            self.scheduler.report_delivery(session.id, delivery, network.read_clock(self.host))
        else {
            return;
        };
        let interval = interval.max(MIN_TIMER);
        if session.sender.report_at.is_none_or(|time| network.now + interval < time) {
            session.sender.report_at = Some(network.now + interval);
            network.schedule(self.host, interval, Message::Node(NodeMessage::Report(socket)));
        }
    }
}
