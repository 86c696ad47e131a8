//! Accepts connections up to a limit, and those of other nodes above it, and distributes them over the I/O threads.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kvfence_net::{HandshakeRefusal, WorkerPool, refuse};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::io::connection::serve_connection;
use crate::io::node::Node;
use crate::io::task_window::TaskWindow;

/// Descriptors kept for membership, refusals and files.
const RESERVED_DESCRIPTOR_COUNT: usize = 96;
/// The most excess connections that are being refused.
const MAX_REFUSAL_COUNT: usize = 32;
/// Descriptors of one I/O thread: four of its event loop, and both ends of its four idle pipes.
const DESCRIPTORS_PER_THREAD: usize = 12;
/// A connection has its socket, and both ends of a pipe while a zero-copy send waits for the client.
const DESCRIPTORS_PER_CONNECTION: usize = 3;
/// Above the connection limit, other nodes may open this many connections for each member of the ring: a pull, an
/// announcement, two for block ages and two for membership.
const PEER_CONNECTIONS_PER_MEMBER: usize = 6;
/// One in this many of the connections that the descriptors permit is reserved for other nodes.
const PEER_RESERVE_DIVISOR: usize = 8;
/// The pause after a failed accept, which otherwise would fail again at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The time that an excess connection gets for its handshake, however many others wait.
const MIN_REFUSAL_TIME: Duration = Duration::from_millis(50);

/// Raises the soft descriptor limit to the hard one, and returns the client connections that it permits.
pub(crate) fn raise_descriptor_limit(thread_count: usize) -> usize {
    let connection_count = compute_connection_capacity(thread_count);
    connection_count - connection_count / PEER_RESERVE_DIVISOR
}

/// Returns the share of `descriptor_limit` that the admin address gets.
pub(crate) fn compute_admin_connection_limit(descriptor_limit: usize) -> usize {
    (descriptor_limit / 32).clamp(32, 1024)
}

fn compute_connection_capacity(thread_count: usize) -> usize {
    let limit = kvfence_net::raise_descriptor_limit();
    let available_count = limit.saturating_sub(
        RESERVED_DESCRIPTOR_COUNT
            + compute_admin_connection_limit(limit)
            + DESCRIPTORS_PER_THREAD * thread_count,
    );
    (available_count / DESCRIPTORS_PER_CONNECTION).max(1)
}

/// Returns the next connection, retrying after errors.
pub(crate) async fn accept_stream(listener: &TcpListener, node: &Node) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => node.state().metrics().record_connection_error("accept", None, &error),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// Serves clients until the future is dropped, which also ends `workers` and all connections.
pub(crate) async fn serve_clients(
    listener: TcpListener,
    node: Arc<Node>,
    workers: WorkerPool,
    connection_limit: usize,
) -> Infallible {
    let permits = Arc::new(Semaphore::new(connection_limit));
    let reserve_count = compute_connection_capacity(workers.thread_count()).saturating_sub(connection_limit);
    let reserve_count = reserve_count.min(Semaphore::MAX_PERMITS);
    let peer_permits = Arc::new(Semaphore::new(reserve_count));
    let acquire_peer_permit = || {
        let used_count = reserve_count - peer_permits.available_permits();
        let has_room = used_count
            < PEER_CONNECTIONS_PER_MEMBER * node.state().get_ring().members.len().saturating_sub(1);
        has_room.then(|| peer_permits.clone().try_acquire_owned().ok())?
    };
    let mut refusals = TaskWindow::new(MAX_REFUSAL_COUNT, MIN_REFUSAL_TIME);
    let mut thread_index = 0;
    loop {
        let stream = accept_stream(&listener, &node).await;
        let peer = stream.peer_addr().ok();
        let permit = permits.clone().try_acquire_owned().ok();
        let is_above_limit = permit.is_none();
        let Some(permit) = permit.or_else(acquire_peer_permit) else {
            let cause = format!("the node is at its limit of {connection_limit} connections");
            node.state().metrics().record_connection_error("connection_limit", peer, &cause);
            node.record_refusal();
            let security = node.subscribe_security().borrow().clone();
            refusals
                .spawn(async move { refuse(stream, &security, HandshakeRefusal::ConnectionLimit).await })
                .await;
            continue;
        };
        thread_index = (thread_index + 1) % workers.thread_count();
        let (node, stream) = (node.clone(), stream.into_std());
        workers.get_handle(thread_index).spawn(async move {
            node.state().metrics().connections.inc();
            let serve = async {
                let stream = TcpStream::from_std(stream?)?;
                serve_connection(stream, &node, thread_index, is_above_limit).await
            };
            if let Err(error) = serve.await {
                if error.may_be_tls_mismatch() {
                    node.record_refusal();
                }
                node.state().metrics().record_connection_error(error.get_label(), peer, &error);
            }
            node.state().metrics().connections.dec();
            drop(permit);
        });
    }
}
