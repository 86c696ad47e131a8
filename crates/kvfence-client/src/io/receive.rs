//! Reads a connection's frames, and copies each block to its caller while hashing it.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kvfence_core::acceptance::ReceivedBlock;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Rejection, Reply, Response};
use kvfence_host_cache::{Admission, HostCache};
use kvfence_net::{Frame, NetError, Receiver};

use super::call_context::CallContext;
use super::events::{EventSink, Followup};
use crate::state::{CacheRule, ConnectionId, Targets};
use crate::sync::Mutex;

/// Events share one hold of the state machine's lock until the socket is empty, or up to these limits.
const MAX_BATCH_EVENTS: usize = 64;
const MAX_BATCH_BYTES: usize = 256 << 10;

pub(super) type SharedTargets = Mutex<Targets<(Arc<CallContext>, CacheRule)>>;

/// A block whose payload is arriving, or has arrived.
struct Arrival {
    request_id: u64,
    position: usize,
    grant: LeaseGrant,
    context: Arc<CallContext>,
    index: usize,
    block: ReceivedBlock,
    received_bytes: usize,
    /// The host cache's copy, which is published only if the block is accepted.
    insertion: Option<Admission>,
}

impl Arrival {
    fn write_piece(&mut self, piece: &[u8]) {
        let is_in_order = self.received_bytes == self.block.hasher.byte_count();
        self.received_bytes += piece.len();
        if is_in_order && self.context.write_piece(self.index, piece, &mut self.block.hasher) {
            self.insertion.iter_mut().for_each(|insertion| insertion.write(piece));
        }
    }
}

#[allow(clippy::large_enum_variant, reason = "most events are blocks")]
enum Event {
    Block(Arrival),
    Response(u64, Response),
}

pub(super) struct BlockReceiver<'a, S> {
    sink: &'a S,
    id: ConnectionId,
    targets: &'a SharedTargets,
    has_progress: &'a AtomicBool,
    cache: Option<Arc<HostCache>>,
    events: Mutex<Vec<Event>>,
}

impl<'a, S: EventSink> BlockReceiver<'a, S> {
    pub(super) fn new(
        sink: &'a S,
        id: ConnectionId,
        targets: &'a SharedTargets,
        has_progress: &'a AtomicBool,
        cache: Option<Arc<HostCache>>,
    ) -> Self {
        Self { sink, id, targets, has_progress, cache, events: Mutex::default() }
    }

    pub(super) async fn receive_all(&self, receiver: Receiver) -> Result<Infallible, NetError> {
        let mut receiving = std::pin::pin!(self.receive_frames(receiver));
        poll_fn(|context| {
            let result = receiving.as_mut().poll(context);
            self.report_events();
            result
        })
        .await
    }

    async fn receive_frames(&self, mut receiver: Receiver) -> Result<Infallible, NetError> {
        receiver.enable_batched_reads();
        let (mut arrival, mut batch_bytes) = (None::<Arrival>, 0);
        loop {
            let Frame { request_id, message, payload_bytes } = receiver.receive::<Response>().await?;
            let is_payload = matches!(message.reply, Reply::Block { .. } | Reply::Chunk);
            // These can hand the open block to another source, so its payload must not continue after them.
            let is_late_admission =
                matches!(message.reply, Reply::Admitted { .. } | Reply::Rejected(Rejection::NoLease))
                    && arrival.as_ref().is_some_and(|arrival| arrival.request_id == request_id);
            if is_late_admission || matches!(message.reply, Reply::Block { .. }) {
                // An unfinished block fails its length check.
                self.events.lock().extend(arrival.take().map(Event::Block));
                arrival = self.begin_block(request_id, &message.reply);
            }
            // So can a rejection, or a report that the open block is missing.
            arrival.take_if(|arrival| {
                arrival.request_id == request_id
                    && (matches!(message.reply, Reply::Rejected(_))
                        || matches!(message.reply, Reply::Missing { index } | Reply::Unread { index, .. } if index as usize == arrival.position))
            });
            let mut current =
                arrival.as_mut().filter(|arrival| is_payload && arrival.request_id == request_id);
            if current.is_none() && message.reply != Reply::Chunk {
                self.targets.lock().apply_reply(request_id, &message.reply);
                self.events.lock().push(Event::Response(request_id, message));
            }
            // A payload that is longer than its block must not pass for the block's exact length.
            if let Some(arrival) = current
                .take_if(|arrival| arrival.received_bytes + payload_bytes > arrival.context.block_bytes())
            {
                arrival.received_bytes += payload_bytes;
            }
            let receiving = receiver.receive_payload(|piece| {
                self.has_progress.store(true, Ordering::Relaxed);
                current.iter_mut().for_each(|arrival| arrival.write_piece(piece));
            });
            receiving.await?;
            let complete = arrival.take_if(|arrival| arrival.received_bytes >= arrival.context.block_bytes());
            let mut events = self.events.lock();
            events.extend(complete.map(Event::Block));
            batch_bytes += payload_bytes;
            if events.len() >= MAX_BATCH_EVENTS || batch_bytes >= MAX_BATCH_BYTES {
                drop(events);
                batch_bytes = 0;
                self.report_events();
            }
        }
    }

    fn begin_block(&self, request_id: u64, reply: &Reply) -> Option<Arrival> {
        let &Reply::Block { index: position, grant, key, commit } = reply else { return None };
        let ((context, cache_rule), index) = self.targets.lock().take_block(request_id, position as usize)?;
        // The get was sent after its call began.
        let sent_at = context.start_timestamp;
        let insertion = self.cache.as_ref().and_then(|cache| {
            let (epoch, commit) = cache_rule.name_copy(position as usize, grant.epoch, commit);
            cache.begin_admission(context.get_cache_key(index, epoch), &commit, sent_at)
        });
        let block = ReceivedBlock { echoed_key: key, commit, hasher: context.begin_block(index) };
        Some(Arrival {
            request_id,
            position: position as usize,
            grant,
            context,
            index,
            block,
            received_bytes: 0,
            insertion,
        })
    }

    fn report_events(&self) {
        let events = std::mem::take(&mut *self.events.lock());
        if events.is_empty() {
            return;
        }
        let id = self.id;
        self.sink.queue(Box::new(move |state, now| {
            let mut insertions = Vec::new();
            for event in events {
                match event {
                    Event::Response(request_id, response) => {
                        state.handle_response(now, id, request_id, response)
                    }
                    Event::Block(Arrival { request_id, position, grant, block, insertion, .. }) => {
                        let is_hit = state.handle_block(now, (id, request_id), position, grant, block);
                        insertions.extend(insertion.map(|insertion| (insertion, is_hit)));
                    }
                }
            }
            (!insertions.is_empty()).then(|| -> Followup {
                let hits = insertions.into_iter().filter(|(_, is_hit)| *is_hit);
                Box::new(|| hits.for_each(|(insertion, _)| insertion.publish()))
            })
        }));
        self.sink.flush();
    }
}
