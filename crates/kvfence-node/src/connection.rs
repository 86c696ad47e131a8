//! One client connection: a [`Reader`] and a [`Responder`] in one task, with a bounded queue between.
//!
//! The reader takes puts while the responder is blocked in a send, so a client can write `Data`
//! before it reads its blocks. The queue keeps the answers in the order of the requests.

mod reader;
mod responder;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::credential::{Claims, Rights};
use kvfence_core::identity::check_range;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::membership::PeerRequest;
use kvfence_core::message::{Batch, Rejection, Reply};
use kvfence_core::time::Timestamp;
use kvfence_net::{Access, Connection, NetError};
use reader::Reader;
use responder::Responder;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::timeout;

use crate::load_monitor::LoadMonitor;
use crate::node::Node;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A frame's transfer may take this long, plus its time at [`MIN_TRANSFER_BYTES_PER_SECOND`].
const BASE_TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_TRANSFER_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// The memory of the requests that wait for their answer. Beyond it the node stops reading.
const MAX_QUEUE_BYTES: usize = 512 << 10;

/// Why the node ended a connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the handshake did not finish within {HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,
    #[error("the client did not finish sending a payload in time")]
    StalledWriter,
    #[error("the client did not read a response in time")]
    StalledReader,
}

impl ConnectionError {
    /// Returns the cause as one of a fixed set of metric labels.
    pub(crate) fn get_label(&self) -> &'static str {
        match self {
            Self::Net(error) => error.get_label(),
            Self::Io(_) => "io",
            Self::HandshakeTimeout => "handshake_timeout",
            Self::StalledWriter => "stalled_writer",
            Self::StalledReader => "stalled_reader",
        }
    }
}

/// What the responder does for a request. The request is already validated and authorized.
enum Work {
    Send(Reply),
    Ping,
    GetRing,
    GetStatus,
    Lookup { batch: Batch, deadline: Timestamp },
    Get { batch: Batch, deadline: Timestamp },
    Peer(PeerRequest),
    Purge { tenant: Arc<str>, model_version: Option<Arc<str>> },
}

struct Job<'a> {
    request_id: u64,
    work: Work,
    /// The job's share of [`MAX_QUEUE_BYTES`].
    _permit: SemaphorePermit<'a>,
}

/// Bounds how long a stalled or trickling client holds a block's memory.
fn compute_transfer_timeout(byte_count: usize) -> Duration {
    BASE_TRANSFER_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_TRANSFER_BYTES_PER_SECOND)
}

/// Checks a batch's limits and the credential. Every batch passes here before it reaches the store.
fn authorize_batch(batch: &Batch, claims: &Claims, rights: Rights) -> Result<(), Rejection> {
    check_range("the number of blocks", batch.blocks.len(), 0, MAX_REQUEST_BLOCKS)
        .and_then(|()| batch.namespace.validate())
        .map_err(|error| Rejection::Invalid(error.to_string()))?;
    if claims.permits(&batch.namespace.tenant, rights) { Ok(()) } else { Err(Rejection::Denied) }
}

/// Serves one connection until it ends. A close by the client is not an error.
pub(crate) async fn serve_connection(
    stream: TcpStream,
    node: &Node,
    load_monitor: &Arc<LoadMonitor>,
) -> Result<(), ConnectionError> {
    let access = Access::new(node.security.subscribe());
    let result = tokio::select! {
        biased;
        () = access.wait_for_revocation() => Ok(()),
        result = serve_requests(stream, &access, node, load_monitor) => result,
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
    load_monitor: &Arc<LoadMonitor>,
) -> Result<(), ConnectionError> {
    let notices = node.notices.subscribe();
    // The handshake's state is large and short-lived, so it is not part of this future.
    let handshake = timeout(HANDSHAKE_TIMEOUT, Box::pin(access.accept(stream)));
    let (Connection { receiver, sender }, claims) =
        handshake.await.map_err(|_| ConnectionError::HandshakeTimeout)??;

    let queue_bytes = Semaphore::new(MAX_QUEUE_BYTES);
    let (job_sender, job_receiver) = mpsc::unbounded_channel();
    let reading = Reader::new(receiver, node, &claims, load_monitor, job_sender, &queue_bytes).run();
    let mut responding =
        std::pin::pin!(Responder::new(sender, node, &claims, load_monitor).run(job_receiver, notices));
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
