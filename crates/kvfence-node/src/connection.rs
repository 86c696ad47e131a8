//! One client connection: a [`Reader`] and a [`Responder`] in one task, with a bounded queue between.
//!
//! The reader takes puts while the responder is blocked in a send, so a client can write `Data`
//! before it reads its blocks. The responder answers at once, and sends payload when the scheduler says so.

mod error;
mod job;
mod reader;
mod responder;
#[cfg(test)]
mod tests;
mod transfer;
mod writer;

use error::{ConnectionError, HANDSHAKE_TIMEOUT};
use job::MAX_QUEUE_BYTES;
use kvfence_net::{Access, Connection, NetError, SendQueue};
use reader::Reader;
use responder::Responder;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use writer::Writer;

use crate::node::Node;
use crate::schedule::Route;

/// Serves one connection until it ends. A close by the client is not an error.
pub(crate) async fn serve_connection(
    stream: TcpStream,
    node: &Node,
    thread_index: usize,
) -> Result<(), ConnectionError> {
    let access = Access::new(node.security.subscribe());
    let result = tokio::select! {
        biased;
        () = access.wait_for_revocation() => Ok(()),
        result = serve_requests(stream, &access, node, thread_index) => result,
    };
    match result {
        Err(ConnectionError::Net(NetError::Closed)) => Ok(()),
        result => result,
    }
}

async fn serve_requests(
    stream: TcpStream,
    access: &Access,
    node: &Node,
    thread_index: usize,
) -> Result<(), ConnectionError> {
    let notices = node.notices.subscribe();
    let (send_queue, local, peer) = (SendQueue::new(&stream), stream.local_addr()?, stream.peer_addr()?);
    // The handshake's state is large and short-lived, so it is not part of this future.
    let handshake = timeout(HANDSHAKE_TIMEOUT, Box::pin(access.accept(stream)));
    let (Connection { receiver, sender }, claims) =
        handshake.await.map_err(|_| ConnectionError::HandshakeTimeout)??;

    let (host, is_same_host) = (peer.ip(), local.ip() == peer.ip() || peer.ip().to_canonical().is_loopback());
    let _same_host_reader = is_same_host.then(|| node.metrics.same_host_readers.insert(local, peer));
    let scheduled = node.scheduler.open_connection(Route {
        thread_index,
        host,
        is_same_host,
        segment_bytes: send_queue.get_segment_bytes(),
    });
    let writer = Writer::new(sender, send_queue, node, &scheduled, is_same_host);
    let queue_bytes = Semaphore::new(MAX_QUEUE_BYTES);
    let (job_sender, job_receiver) = mpsc::unbounded_channel();
    let reading = Reader::new(receiver, node, &claims, &scheduled, job_sender, &queue_bytes).run();
    let mut responding =
        std::pin::pin!(Responder::new(writer, node, &claims, &scheduled).run(job_receiver, notices));
    let error = tokio::select! {
        error = reading => error,
        result = &mut responding => return result,
    };
    if matches!(error, ConnectionError::Net(NetError::Frame(_) | NetError::Protocol(_))) {
        // The reader's last job names the error to the client.
        _ = responding.await;
    }
    Err(error)
}
