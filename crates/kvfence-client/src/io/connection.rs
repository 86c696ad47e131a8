//! One connection's task. Its loops share one I/O thread, so a tick always sees what has arrived.

use std::convert::Infallible;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use kvfence_core::message::Request;
use kvfence_host_cache::HostCache;
use kvfence_net::{ClientSecurity, Connection, NetError, SendQueue};
use tokio::sync::Notify;

use super::commands::{Command, CommandQueue};
use super::events::EventSink;
use super::receive::{BlockReceiver, SharedTargets};
use super::send::Outbox;
use super::ticks::compute_tick_time;
use crate::outcome::Reason;
use crate::state::{ConnectionId, TICK, compute_retry_delay};

/// A panic in `loops` fails the connection, so that its calls continue and it is replaced.
async fn catch_panic(loops: impl Future<Output = Reason>) -> Reason {
    let mut loops = pin!(loops);
    poll_fn(|context| {
        catch_unwind(AssertUnwindSafe(|| loops.as_mut().poll(context)))
            .unwrap_or(Poll::Ready(Reason::ConnectionFailed))
    })
    .await
}

pub(super) struct ConnectionTask<S> {
    sink: S,
    id: ConnectionId,
    outbox: Outbox,
    targets: SharedTargets,
    watch_requested: Notify,
    ping_queued: Notify,
    /// The connection fails if its peer's kernel acknowledges nothing for this long, plus the retry delay, after a ping.
    acknowledgement_timeout: Duration,
    /// Whether payload has moved or the handshake has advanced since the last tick.
    has_progress: Arc<AtomicBool>,
    /// Set once the connection is open.
    send_queue: OnceLock<SendQueue>,
}

impl<S: EventSink> ConnectionTask<S> {
    pub(super) fn new(sink: S, id: ConnectionId, stall_timeout: Duration) -> Self {
        let (outbox, targets, watch_requested, ping_queued, has_progress) = Default::default();
        let acknowledgement_timeout = (2 * stall_timeout).max(TICK);
        Self {
            sink,
            id,
            outbox,
            targets,
            watch_requested,
            ping_queued,
            acknowledgement_timeout,
            has_progress,
            send_queue: OnceLock::new(),
        }
    }

    pub(super) async fn run(
        self,
        address: Arc<str>,
        security: Arc<ClientSecurity>,
        cache: Option<Arc<HostCache>>,
        commands: Arc<CommandQueue>,
    ) {
        let reason = catch_panic(async {
            tokio::select! {
                biased;
                () = self.dispatch_commands(&commands, cache.as_deref()) => Reason::ClientClosed,
                result = self.exchange_frames(&address, &security, cache.clone()) => {
                    result.unwrap_or_else(|error| Reason::from(&error))
                }
                never = self.report_ticks() => match never {},
            }
        })
        .await;
        // The loops are dropped, so nothing here touches a caller's memory any more.
        commands.close();
        let id = self.id;
        self.sink.post(move |state, now| state.handle_closed(now, id, reason));
    }

    /// Returns when the connection is to be closed.
    async fn dispatch_commands(&self, commands: &CommandQueue, cache: Option<&HostCache>) {
        loop {
            match commands.pop().await {
                Command::Send { request_id, request } => {
                    match request {
                        Request::Cancel { request_id } => self.targets.lock().remove(request_id),
                        Request::Ping { .. } => self.ping_queued.notify_one(),
                        _ => {}
                    }
                    self.outbox.push_frame(request_id, request);
                }
                Command::Fetch { request_id, request, context, indexes, cache_rule } => {
                    self.targets.lock().insert(request_id, (context, cache_rule), indexes);
                    self.outbox.push_frame(request_id, request);
                }
                Command::Withdraw { request_id, epoch } => {
                    let is_withdrawn = self.targets.lock().withdraw_get(request_id, |(context, _), index| {
                        cache.is_some_and(|cache| cache.has_copy(context.get_cache_key(index, epoch)))
                    });
                    if is_withdrawn {
                        let id = self.id;
                        self.sink.post(move |state, now| state.handle_withdrawn(now, id, request_id));
                    }
                }
                Command::Abandon { request_id, reason } => {
                    let (id, is_withdrawn) =
                        (self.id, self.targets.lock().withdraw_get(request_id, |_, _| true));
                    self.sink.post(move |state, now| {
                        state.handle_abandoned(now, (id, request_id), reason, is_withdrawn)
                    });
                }
                Command::Upload { context, index, reservation } => {
                    self.outbox.push_upload(context, index, reservation)
                }
                Command::Watch => self.watch_requested.notify_one(),
                Command::Close => return,
            }
        }
    }

    async fn exchange_frames(
        &self,
        address: &str,
        security: &ClientSecurity,
        cache: Option<Arc<HostCache>>,
    ) -> Result<Reason, NetError> {
        let (Connection { receiver, mut sender }, send_queue) =
            Connection::open_observed(address, security, &self.has_progress).await?;
        _ = self.send_queue.set(send_queue);
        let id = self.id;
        self.sink.post(move |state, now| state.handle_connected(now, id));
        let report_uploads = |uploads: Vec<_>| {
            self.sink.post(move |state, now| {
                for (reservation, checksum) in uploads {
                    state.handle_uploaded(now, id, reservation, checksum);
                }
            });
        };
        let blocks =
            BlockReceiver::new(&self.sink, self.id, &self.targets, &self.has_progress, cache.clone());
        tokio::select! {
            biased;
            Err(error) = self.outbox.send_all(&mut sender, &self.has_progress, cache.as_deref(), report_uploads) => Err(error),
            Err(error) = blocks.receive_all(receiver) => Err(error),
            () = self.wait_for_dropped_ping(send_queue) => Ok(Reason::NodeStalled),
        }
    }

    /// Returns once the network drops this connection's segments. A new connection may then still work.
    async fn wait_for_dropped_ping(&self, send_queue: SendQueue) {
        loop {
            self.ping_queued.notified().await;
            // The last acknowledgement on an idle connection can be much older than the ping.
            let pinged_at = Instant::now();
            loop {
                tokio::time::sleep(self.acknowledgement_timeout).await;
                if send_queue.count_unacknowledged_bytes() == 0 {
                    break;
                }
                let retry_delay = compute_retry_delay(self.sink.get_ring().members.len());
                if pinged_at.elapsed() >= retry_delay
                    && send_queue.is_peer_silent(self.acknowledgement_timeout + retry_delay)
                {
                    return;
                }
            }
        }
    }

    async fn report_ticks(&self) -> Infallible {
        let mut ticked_at = None;
        loop {
            self.watch_requested.notified().await;
            tokio::time::sleep_until(compute_tick_time(ticked_at, Instant::now()).into()).await;
            ticked_at = Some(Instant::now());
            let is_draining = self
                .send_queue
                .get()
                .is_some_and(|queue| self.outbox.is_payload_draining(|| queue.count_unacknowledged_bytes()));
            let (id, has_progress) =
                (self.id, self.has_progress.swap(false, Ordering::Relaxed) || is_draining);
            self.sink.post(move |state, now| state.handle_tick(now, id, has_progress));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::atomic::AtomicUsize;

    use kvfence_core::ring::Ring;

    use super::super::events::Event;
    use super::*;

    /// Counts the events, and panics at the first.
    #[derive(Clone, Default)]
    struct PanickingSink(Arc<AtomicUsize>);

    impl EventSink for PanickingSink {
        fn queue(&self, _: Event) {
            assert!(self.0.fetch_add(1, Ordering::Relaxed) > 0, "injected by the test");
        }

        fn flush(&self) {}

        fn get_ring(&self) -> Arc<Ring> {
            Arc::default()
        }
    }

    #[tokio::test]
    async fn round_trip_of_an_unfinished_handshake_counts_as_progress() {
        let silent_node = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, security) = (silent_node.local_addr().unwrap().to_string(), ClientSecurity::default());
        let task = ConnectionTask::new(PanickingSink::default(), ConnectionId(1), TICK);
        let wait_for_hello = async { silent_node.accept().await.unwrap().0.peek(&mut [0]).await.unwrap() };
        tokio::select! {
            result = task.exchange_frames(&address, &security, None) => panic!("the handshake ended with {result:?}"),
            _ = wait_for_hello => assert!(task.has_progress.load(Ordering::Relaxed)),
        }
    }

    #[tokio::test]
    async fn closed_connection_is_reset() {
        let silent_node = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, security) = (silent_node.local_addr().unwrap().to_string(), ClientSecurity::default());
        let task = ConnectionTask::new(PanickingSink::default(), ConnectionId(1), TICK);
        let wait_for_hello = async {
            let (stream, _) = silent_node.accept().await.unwrap();
            stream.peek(&mut [0]).await.map(|_| stream).unwrap()
        };
        let stream = tokio::select! {
            result = task.exchange_frames(&address, &security, None) => panic!("the handshake ended with {result:?}"),
            stream = wait_for_hello => stream,
        };
        let wait_for_error = stream.ready(tokio::io::Interest::ERROR);
        tokio::time::timeout(Duration::from_secs(30), wait_for_error)
            .await
            .expect("no reset arrived")
            .unwrap();
    }

    #[tokio::test]
    async fn panic_closes_the_connection_and_reports_that() {
        let silent_node = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = silent_node.local_addr().unwrap().to_string().into();
        let (sink, commands) = (PanickingSink::default(), CommandQueue::new());
        commands.push(Command::Watch);
        ConnectionTask::new(sink.clone(), ConnectionId(1), TICK)
            .run(address, Arc::default(), None, commands.clone())
            .await;
        assert_eq!((commands.is_closed(), sink.0.load(Ordering::Relaxed)), (true, 2));
    }
}
