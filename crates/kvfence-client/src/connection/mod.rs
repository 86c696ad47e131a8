//! One connection to one node. Three loops share its [`Pipeline`] on one I/O thread: `send` writes
//! requests, `receive` settles blocks from replies, and `watchdog` gives up on a silent node.

mod pipeline;
mod receive;
mod send;
mod task;
mod watchdog;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use kvfence_core::health::{HealthSample, MAX_REPORT_SAMPLES, Service};
use kvfence_core::ring::RingVersion;
use kvfence_net::{Connection, NetError, connect};
use tokio::sync::{Notify, oneshot};

use self::pipeline::Pipeline;
pub(crate) use self::task::Task;
use crate::health_reports::report_health;
use crate::outcome::Reason;
use crate::peer::Peer;
use crate::router::Router;
use crate::sync::Mutex;

#[derive(Default)]
struct Shared {
    pipeline: Mutex<Pipeline>,
    send_requested: Notify,
    work_submitted: Notify,
    /// Increases whenever this connection makes progress.
    progress_count: AtomicU64,
    has_failed: AtomicBool,
}

/// Gets the ring version of a node that answers a ping, or `None` if that node has no lease.
pub(crate) type PongReceiver = oneshot::Receiver<Option<RingVersion>>;
type PongSender = oneshot::Sender<Option<RingVersion>>;
type HandshakeSender = oneshot::Sender<Result<(), Reason>>;

/// The peer's handle of a connection.
pub(crate) struct ConnectionHandle {
    shared: Arc<Shared>,
    close_sender: oneshot::Sender<Reason>,
}

impl ConnectionHandle {
    /// Starts connecting on I/O thread `thread_index`. The receiver gets the result of the handshake.
    pub(crate) fn spawn(
        router: &Arc<Router>,
        peer: &Arc<Peer>,
        thread_index: usize,
    ) -> (Self, oneshot::Receiver<Result<(), Reason>>) {
        let (shared, (close_sender, close_receiver)) = (Arc::<Shared>::default(), oneshot::channel());
        let (handshake_sender, handshake_receiver) = oneshot::channel();
        let connection =
            NodeConnection { router: router.clone(), peer: peer.clone(), shared: shared.clone() };
        router
            .runtime
            .workers
            .get_handle(thread_index)
            .spawn(connection.run(close_receiver, handshake_sender));
        (Self { shared, close_sender }, handshake_receiver)
    }

    /// Whether the connection failed. This becomes true before it opens the peer's circuit breaker.
    pub(crate) fn has_failed(&self) -> bool {
        self.shared.has_failed.load(Ordering::SeqCst)
    }

    /// The payload bytes that this connection still has to move.
    pub(crate) fn get_backlog_bytes(&self) -> usize {
        self.shared.pipeline.lock().get_backlog_bytes()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.shared.pipeline.lock().is_idle()
    }

    pub(crate) fn send_ping(&self) -> PongReceiver {
        let (sender, receiver) = oneshot::channel();
        self.shared.pipeline.lock().pings.push(sender);
        self.shared.send_requested.notify_one();
        // The watchdog closes a connection that never answers, which bounds the pings that wait on it.
        self.shared.work_submitted.notify_one();
        receiver
    }

    /// Queues `task`. `false` if the queue is full.
    pub(crate) fn submit(&self, task: Task) -> bool {
        let is_queued = self.shared.pipeline.lock().push_task(task);
        self.shared.send_requested.notify_one();
        self.shared.work_submitted.notify_one();
        is_queued
    }

    /// Queues health samples, as far as one report has room for them.
    pub(crate) fn send_report(&self, samples: &[HealthSample]) {
        let mut pipeline = self.shared.pipeline.lock();
        pipeline.health_samples.extend(samples);
        pipeline.health_samples.truncate(MAX_REPORT_SAMPLES);
        self.shared.send_requested.notify_one();
    }

    /// Closes the connection and fails its blocks with `reason`.
    pub(crate) fn close(self, reason: Reason) {
        _ = self.close_sender.send(reason);
    }
}

struct NodeConnection {
    router: Arc<Router>,
    peer: Arc<Peer>,
    shared: Arc<Shared>,
}

impl NodeConnection {
    async fn run(self, mut close_receiver: oneshot::Receiver<Reason>, handshake_sender: HandshakeSender) {
        let reason = tokio::select! {
            biased;
            reason = &mut close_receiver => reason.unwrap_or(Reason::ClientClosed),
            error = self.drive_connection(handshake_sender) => {
                tracing::debug!(node = ?self.peer.member.name, %error, "connection failed");
                self.report_failure(Reason::from(&error), &mut close_receiver)
            }
            () = self.wait_for_stall() => self.report_failure(Reason::NodeStalled, &mut close_receiver),
        };
        // The peer has dropped this connection's handle by now, so no task can arrive after this.
        let pipeline = std::mem::take(&mut *self.shared.pipeline.lock());
        pipeline.fail_all(reason);
    }

    /// Opens the circuit breaker, unless another cause closed this connection first.
    fn report_failure(&self, reason: Reason, close_receiver: &mut oneshot::Receiver<Reason>) -> Reason {
        self.shared.has_failed.store(true, Ordering::SeqCst);
        close_receiver.try_recv().unwrap_or_else(|_| {
            self.peer.open_circuit(&self.router, reason);
            if reason == Reason::NodeStalled {
                report_health(
                    &self.router,
                    &[HealthSample { epoch: self.peer.member.epoch, service: Service::Stalled }],
                );
            }
            reason
        })
    }

    async fn drive_connection(&self, handshake_sender: HandshakeSender) -> NetError {
        let result = connect(&self.peer.member.address, &self.router.security).await;
        _ = handshake_sender.send(result.as_ref().map(drop).map_err(Reason::from));
        let Connection { mut receiver, mut sender } = match result {
            Ok(connection) => connection,
            Err(error) => return error,
        };
        self.record_progress();
        let Err(error) = tokio::select! {
            biased;
            result = self.send_requests(&mut sender) => result,
            result = self.receive_replies(&mut receiver) => result,
        };
        error
    }

    fn record_progress(&self) {
        self.shared.progress_count.fetch_add(1, Ordering::Relaxed);
        self.peer.progress_count.fetch_add(1, Ordering::Relaxed);
    }
}
