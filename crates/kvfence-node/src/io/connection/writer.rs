//! Writes a connection's frames, runs its session's timers, and reports the state of its socket.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use kvfence_core::message::Reply;
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use kvfence_net::{SendQueue, Sender};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

use super::error::{ConnectionError, compute_transfer_timeout};
use super::frames::Frames;
use super::shared::SharedState;
use crate::io::wake_signal::WakeSignal;
use crate::state::node::NodeState;
use crate::state::schedule::Delivery;
use crate::state::session::{OutgoingFrame, Payload};

thread_local! {
    /// The payload that this thread has written since it last polled its sockets.
    static BYTES_SINCE_YIELD: Cell<usize> = const { Cell::new(0) };
}
/// A thread reads new requests and continues blocked writes after the payload of this many full writes.
const WRITES_PER_YIELD: usize = 2;

pub(super) struct Writer<'a> {
    send_queue: SendQueue,
    node: &'a NodeState,
    shared: &'a Mutex<SharedState>,
    max_write_bytes: usize,
    /// Woken when a blocked write can continue.
    writable: Arc<WakeSignal>,
    /// Wakes `writable`.
    waker: Waker,
    /// The time that the client may still block writes before it is disconnected.
    remaining_timeout: Duration,
    /// The payload of the write in progress. It counts as unacknowledged in full, which only delays the
    /// reported progress.
    writing_bytes: u64,
    timer: Pin<Box<Sleep>>,
    /// When `timer` wakes the task.
    wake_at: Option<Timestamp>,
}

impl<'a> Writer<'a> {
    pub(super) fn new(
        send_queue: SendQueue,
        node: &'a NodeState,
        shared: &'a Mutex<SharedState>,
        max_write_bytes: usize,
    ) -> Self {
        let writable = Arc::<WakeSignal>::default();
        Self {
            send_queue,
            node,
            shared,
            max_write_bytes,
            waker: writable.clone().into(),
            writable,
            remaining_timeout: compute_transfer_timeout(0),
            writing_bytes: 0,
            timer: Box::pin(sleep(Duration::ZERO)),
            wake_at: None,
        }
    }

    /// Runs until the connection is closing and has nothing to send.
    pub(super) async fn run(mut self, mut sender: Sender) -> Result<(), ConnectionError> {
        let mut frames = Frames::default();
        while let Some(has_grant) = poll_fn(|context| self.poll_next_write(context, &mut frames)).await {
            self.write_frames(&frames, &mut sender).await?;
            let byte_count = BYTES_SINCE_YIELD.get() + frames.payload_bytes();
            frames.clear();
            let is_grant_finished =
                has_grant && self.shared.lock().session.finish_write(read_clock(), || self.read_delivery());
            let should_yield = is_grant_finished && byte_count >= WRITES_PER_YIELD * self.max_write_bytes;
            BYTES_SINCE_YIELD.set(if should_yield { 0 } else { byte_count });
            if should_yield {
                // The runtime resumes a yielded task only after it has polled the sockets and timers.
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Moves the next write into the empty `frames`, and returns whether it has a send grant; `None` at the end.
    fn poll_next_write(&mut self, context: &mut Context<'_>, frames: &mut Frames) -> Poll<Option<bool>> {
        let (shared, now) = (&mut *self.shared.lock(), read_clock());
        self.handle_events(shared, context, now);
        let SharedState { session, pending, .. } = shared;
        // The timeout is not renewed while the same block stays pinned.
        let mut renewal_bytes = (!session.is_block_open()).then_some(0);
        let has_grant = session.begin_write(now, |OutgoingFrame { request_id, response, payload }| {
            if let (Reply::Block { .. }, Some(Payload::Block(block, _))) = (&response.reply, &payload) {
                renewal_bytes = Some(block.memory().byte_count());
            }
            pending.push(request_id, &response, payload);
        });
        if !has_grant && pending.encoded_bytes() == 0 {
            self.set_timer(shared, None, context, now);
            return if shared.is_closing { Poll::Ready(None) } else { Poll::Pending };
        }
        if shared.is_full() {
            context.waker().wake_by_ref();
        }
        std::mem::swap(&mut shared.pending, frames);
        if let Some(byte_count) = renewal_bytes {
            self.remaining_timeout =
                compute_transfer_timeout(frames.encoded_bytes() + frames.payload_bytes().max(byte_count));
        }
        Poll::Ready(Some(has_grant))
    }

    async fn write_frames(&mut self, frames: &Frames, sender: &mut Sender) -> Result<(), ConnectionError> {
        let (mut sending, writable) = (pin!(frames.send(sender)), self.writable.clone());
        self.writing_bytes = frames.payload_bytes() as u64;
        // The socket wakes `writable` and not this task, so that the scheduler decides when the write continues.
        while sending.as_mut().poll(&mut Context::from_waker(&self.waker))?.is_pending() {
            let (deadline, mut notified) = (self.block_write(), pin!(writable.wait_for_wake()));
            self.wait_until(Some(deadline), |_, context, now| {
                now >= deadline || notified.as_mut().poll(context).is_ready()
            })
            .await;
            self.remaining_timeout = deadline.duration_since(read_clock());
            if self.remaining_timeout.is_zero() {
                return Err(ConnectionError::StalledReader);
            }
            self.wait_until(None, |shared, _, now| shared.session.try_resume_write(now)).await;
        }
        self.writing_bytes = 0;
        Ok(())
    }

    /// Tells the session that the socket is full, and returns the time by which it must have room.
    fn block_write(&self) -> Timestamp {
        let (session, now) = (&mut self.shared.lock().session, read_clock());
        session.block_write(now);
        if session.get_report_time().is_none() {
            session.report_delivery(self.read_delivery(), now);
        }
        now + self.remaining_timeout
    }

    /// Handles events until `condition` holds. It is checked after every event, and at `deadline`.
    async fn wait_until(
        &mut self,
        deadline: Option<Timestamp>,
        mut condition: impl FnMut(&mut SharedState, &mut Context<'_>, Timestamp) -> bool,
    ) {
        poll_fn(|context| {
            let (shared, now) = (&mut *self.shared.lock(), read_clock());
            self.handle_events(shared, context, now);
            if condition(shared, context, now) {
                return Poll::Ready(());
            }
            self.set_timer(shared, deadline, context, now);
            Poll::Pending
        })
        .await;
    }

    /// Runs the session's due timers, and queues its notices and the replies of finished membership calls.
    fn handle_events(&self, shared: &mut SharedState, context: &mut Context<'_>, now: Timestamp) {
        let SharedState { session, pending, membership_calls, .. } = shared;
        session.expire_reservations(now);
        if session.get_report_time().is_some_and(|time| time <= now) {
            session.report_delivery(self.read_delivery(), now);
        }
        session.poll_disk(now, |request_id, response| pending.push(request_id, &response, None));
        for response in session
            .take_ring_notice(rand::random)
            .into_iter()
            .chain(session.take_link_notice(now))
            .chain(session.take_overload_notice())
        {
            pending.push(0, &response, None);
        }
        while !membership_calls.is_empty()
            && let Poll::Ready(Some(result)) = membership_calls.poll_join_next(context)
        {
            if let Ok((request_id, reply)) = result {
                pending.push(request_id, &self.node.create_response(reply), None);
            }
        }
    }

    /// Makes the task wake by the session's next timer and by `deadline`. An earlier wake time is kept, so
    /// that most calls do not touch the runtime's timer.
    fn set_timer(
        &mut self,
        SharedState { session, .. }: &SharedState,
        deadline: Option<Timestamp>,
        context: &mut Context<'_>,
        now: Timestamp,
    ) {
        let times =
            [session.get_report_time(), session.get_expiry_time(), session.get_disk_poll_time(), deadline];
        let Some(time) = times.into_iter().flatten().min() else { return };
        if self.timer.is_elapsed() || self.wake_at.is_none_or(|wake_at| time < wake_at) {
            self.wake_at = Some(time);
            self.timer.as_mut().reset(Instant::now() + time.duration_since(now));
            if self.timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
    }

    fn read_delivery(&self) -> Delivery {
        let byte_count = self.send_queue.count_unacknowledged_bytes();
        let is_blocked = byte_count > 0 && self.send_queue.count_unsent_bytes() >= byte_count;
        Delivery { unacknowledged_bytes: byte_count + self.writing_bytes, is_blocked }
    }
}
