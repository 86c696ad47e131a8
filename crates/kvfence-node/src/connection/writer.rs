//! Collects a connection's frames, writes them, and tells the scheduler how its socket is doing.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use kvfence_core::frame::encode_frame;
use kvfence_core::limits::MAX_PING_BYTES;
use kvfence_core::message::{Reply, Response};
use kvfence_net::{SendQueue, Sender};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::error::{ConnectionError, compute_transfer_timeout};
use crate::node::Node;
use crate::schedule::{Delivery, Scheduler};
use crate::shared_scheduler::ScheduledConnection;
use crate::store::CommittedBlock;

/// The most payload between two chances for a reply without payload.
const MAX_WRITE_BYTES: usize = 256 << 10;
/// The same within one host, where no link delays the reply and each system call costs throughput.
const MAX_SAME_HOST_WRITE_BYTES: usize = 2 << 20;
/// A shorter piece is cheaper to copy than to send by reference.
const MIN_REFERENCE_BYTES: usize = 32 << 10;
/// The most memory that each empty buffer keeps.
const IDLE_BUFFER_BYTES: usize = 2048;

static ZEROS: [u8; MAX_WRITE_BYTES] = [0; MAX_WRITE_BYTES];

/// A frame's payload.
pub(super) enum Payload {
    Block(Arc<CommittedBlock>, Range<usize>),
    /// At most [`MAX_PING_BYTES`].
    Zeros(usize),
}

/// Frames that leave together.
#[derive(Default)]
pub(super) struct Frames {
    /// The headers and messages.
    encoded: Vec<u8>,
    /// Each payload, with the offset in `encoded` at which it belongs.
    payloads: Vec<(usize, Payload)>,
    payload_bytes: usize,
}

impl Frames {
    pub(super) fn push(&mut self, request_id: u64, response: &Response, payload: Option<Payload>) {
        let byte_count = match &payload {
            Some(Payload::Block(_, range)) => range.len(),
            Some(Payload::Zeros(byte_count)) => (*byte_count).min(MAX_PING_BYTES),
            None => 0,
        };
        encode_frame(&mut self.encoded, request_id, response, byte_count);
        self.payloads.extend(payload.map(|payload| (self.encoded.len(), payload)));
        self.payload_bytes += byte_count;
    }

    /// Sends the whole pages of blocks by reference, if the connection can, and the rest by copy.
    pub(super) async fn send(&self, sender: &mut Sender) -> io::Result<()> {
        let (mut pieces, mut encoded_start) = (Vec::with_capacity(2 * self.payloads.len() + 1), 0);
        for (encoded_end, payload) in &self.payloads {
            pieces.push(&self.encoded[std::mem::replace(&mut encoded_start, *encoded_end)..*encoded_end]);
            let (block, range) = match payload {
                Payload::Block(block, range) => (block, range),
                Payload::Zeros(byte_count) => {
                    let offsets = (0..*byte_count).step_by(ZEROS.len());
                    pieces.extend(offsets.map(|offset| &ZEROS[..ZEROS.len().min(byte_count - offset)]));
                    continue;
                }
            };
            let is_by_reference = sender.can_send_by_reference() && range.len() >= MIN_REFERENCE_BYTES;
            let page_count = if is_by_reference { block.memory().share_pages() } else { 0 };
            let mut offset = 0;
            for (index, slice) in block.memory().iter_slices().enumerate() {
                let [start, end] =
                    [range.start, range.end].map(|at| at.saturating_sub(offset).min(slice.len()));
                offset += slice.len();
                if start < end && index < page_count {
                    sender.send_corked(&std::mem::take(&mut pieces)).await?;
                    sender.send_by_reference(&slice[start..end]).await?;
                } else if start < end {
                    pieces.push(&slice[start..end]);
                }
            }
        }
        pieces.extend(Some(&self.encoded[encoded_start..]).filter(|rest| !rest.is_empty()));
        sender.send_payload(&pieces).await
    }

    fn clear(&mut self) {
        self.encoded.clear();
        self.encoded.shrink_to(IDLE_BUFFER_BYTES);
        self.payloads.clear();
        self.payloads.shrink_to(IDLE_BUFFER_BYTES / size_of::<(usize, Payload)>());
        self.payload_bytes = 0;
    }
}

thread_local! {
    /// The payload that this thread has written since it last polled its sockets.
    static BYTES_SINCE_YIELD: Cell<usize> = const { Cell::new(0) };
}
/// A thread reads new requests and continues blocked writes after the payload of this many full writes.
const WRITES_PER_YIELD: usize = 2;

/// Notified when a blocked write can continue.
#[derive(Default)]
struct Writable(Notify);

impl Wake for Writable {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

pub(super) struct Writer<'a> {
    sender: Sender,
    send_queue: SendQueue,
    node: &'a Node,
    scheduled: &'a ScheduledConnection<'a>,
    max_write_bytes: usize,
    frames: Frames,
    writable: Arc<Writable>,
    /// Wakes `writable`.
    waker: Waker,
    /// The time that the client may still block writes before it is disconnected.
    remaining_timeout: Duration,
    /// When the scheduler wants the next report; `None` if no payload is in flight.
    report_at: Option<Instant>,
}

impl<'a> Writer<'a> {
    pub(super) fn new(
        sender: Sender,
        send_queue: SendQueue,
        node: &'a Node,
        scheduled: &'a ScheduledConnection<'a>,
        is_same_host: bool,
    ) -> Self {
        let max_write_bytes = if is_same_host { MAX_SAME_HOST_WRITE_BYTES } else { MAX_WRITE_BYTES };
        let (frames, remaining_timeout) = (Frames::default(), compute_transfer_timeout(0));
        let writable = Arc::<Writable>::default();
        Self {
            waker: writable.clone().into(),
            writable,
            sender,
            send_queue,
            node,
            scheduled,
            max_write_bytes,
            frames,
            remaining_timeout,
            report_at: None,
        }
    }

    /// The most payload of one write.
    pub(super) fn max_write_bytes(&self) -> usize {
        self.max_write_bytes
    }

    /// The queued bytes without payload.
    pub(super) fn encoded_bytes(&self) -> usize {
        self.frames.encoded.len()
    }

    pub(super) fn report_at(&self) -> Option<Instant> {
        self.report_at
    }

    pub(super) fn queue(&mut self, request_id: u64, reply: Reply, payload: Option<Payload>) {
        if let Reply::Rejected(rejection) = &reply {
            self.node.metrics.record_rejection(rejection);
        }
        self.frames.push(
            request_id,
            &Response { ring_version: self.node.get_ring_version(), reply },
            payload,
        );
    }

    /// Gives the client a new timeout, for `byte_count` bytes. It is not renewed while a block is pinned.
    pub(super) fn renew_timeout(&mut self, byte_count: usize) {
        self.remaining_timeout = compute_transfer_timeout(byte_count + self.frames.encoded.len());
    }

    /// Writes the queued frames. `later_bytes` of the running turn follow.
    pub(super) async fn flush(&mut self, later_bytes: u64) -> Result<(), ConnectionError> {
        let payload_bytes = self.frames.payload_bytes;
        {
            let mut sending = pin!(self.frames.send(&mut self.sender));
            let mut deadline = None;
            // The socket wakes `writable` and not this task, so that the scheduler decides when the write continues.
            while sending.as_mut().poll(&mut Context::from_waker(&self.waker))?.is_pending() {
                self.scheduled.update(Scheduler::block_connection);
                let deadline = deadline.get_or_insert_with(|| Instant::now() + self.remaining_timeout);
                loop {
                    let unwritten_bytes = payload_bytes as u64 + later_bytes;
                    if self.report_at.is_none_or(|time| time <= Instant::now()) {
                        self.report_at = report_delivery(self.send_queue, self.scheduled, unwritten_bytes);
                    }
                    let wake_at = self.report_at.unwrap_or(*deadline).min(*deadline);
                    let is_writable = timeout_at(wake_at, self.writable.0.notified()).await.is_ok();
                    if Instant::now() >= *deadline {
                        return Err(ConnectionError::StalledReader);
                    } else if is_writable {
                        break;
                    }
                }
                let writable_at = Instant::now();
                while payload_bytes > 0 && !self.scheduled.update(Scheduler::resume_turn) {
                    self.scheduled.wait_for_turn().await;
                }
                *deadline += writable_at.elapsed();
            }
            if let Some(deadline) = deadline {
                self.remaining_timeout = deadline.saturating_duration_since(Instant::now());
            }
        }
        self.frames.clear();
        let byte_count = BYTES_SINCE_YIELD.get() + payload_bytes;
        let should_yield = byte_count >= WRITES_PER_YIELD * self.max_write_bytes && later_bytes == 0;
        BYTES_SINCE_YIELD.set(if should_yield { 0 } else { byte_count });
        if should_yield {
            // The runtime resumes a yielded task only after it has polled the sockets and timers.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns the state of the socket after a turn that sent `sent_bytes`.
    pub(super) fn read_delivery(&self, sent_bytes: u64) -> Delivery {
        if self.report_at.is_none() && sent_bytes <= self.scheduled.segment_bytes() {
            // The scheduler does not wait for the acknowledgement of one segment.
            return Delivery { unacknowledged_bytes: sent_bytes, is_blocked: false };
        }
        read_delivery(self.send_queue, 0)
    }

    pub(super) fn schedule_report(&mut self, interval: Option<Duration>) {
        self.report_at = interval.map(|interval| Instant::now() + interval);
    }

    /// Must be called at [`Self::report_at`].
    pub(super) fn report_delivery(&mut self) {
        self.report_at = report_delivery(self.send_queue, self.scheduled, 0);
    }
}

/// A write in progress counts as `unwritten_bytes` in full, which only delays the reported progress.
fn read_delivery(send_queue: SendQueue, unwritten_bytes: u64) -> Delivery {
    let byte_count = send_queue.count_unacknowledged_bytes();
    let is_blocked = byte_count > 0 && send_queue.count_unsent_bytes() >= byte_count;
    Delivery { unacknowledged_bytes: byte_count + unwritten_bytes, is_blocked }
}

fn report_delivery(
    send_queue: SendQueue,
    scheduled: &ScheduledConnection<'_>,
    unwritten_bytes: u64,
) -> Option<Instant> {
    let delivery = read_delivery(send_queue, unwritten_bytes);
    let interval = scheduled.update(|scheduler, id, now| scheduler.report_delivery(id, delivery, now));
    interval.map(|interval| Instant::now() + interval)
}
