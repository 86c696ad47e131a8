//! The I/O of one client connection: a [`Reader`] and a [`Writer`] in one task, which share its [`NodeSession`].
//!
//! The reader handles requests while the writer is blocked, so a client can write `Data` before it reads its
//! blocks. The writer is polled after each poll of the reader, so the reader need not wake it.

mod error;
mod frames;
mod reader;
mod shared;
#[cfg(test)]
mod tests;
mod writer;

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use error::{ConnectionError, HANDSHAKE_TIMEOUT};
use kvfence_core::credential::Rights;
use kvfence_core::message::{Rejection, Reply};
use kvfence_net::clock::read_clock;
use kvfence_net::{Access, Capabilities, Connection, HandshakeRefusal, NetError, SendQueue};
use parking_lot::Mutex;
use reader::Reader;
use shared::SharedState;
use tokio::net::TcpStream;
use tokio::time::timeout;
use writer::Writer;

use crate::io::node::Node;
use crate::state::schedule::Route;
use crate::state::session::{NodeSession, SessionConfig};

/// The most payload between two chances for a reply without payload.
const MAX_WRITE_BYTES: usize = 256 << 10;
/// The same within one host, where no link delays the reply and each system call costs throughput.
const MAX_SAME_HOST_WRITE_BYTES: usize = 2 << 20;

/// Serves one connection until it ends. A close by the client is not an error.
pub(crate) async fn serve_connection(
    stream: TcpStream,
    node: &Node,
    thread_index: usize,
    is_above_limit: bool,
) -> Result<(), ConnectionError> {
    let mut access = Access::new(node.subscribe_security());
    access.is_above_limit = is_above_limit;
    let result = tokio::select! {
        biased;
        refusal = access.wait_for_revocation() => match refusal {
            // A rotation ends with the removal of the old secret.
            HandshakeRefusal::InvalidToken => Ok(()),
            refusal => Err(NetError::from(refusal).into()),
        },
        result = serve_requests(stream, &access, node, thread_index) => result,
    };
    match result {
        Err(ConnectionError::Net(NetError::Closed)) => Ok(()),
        // A client ends its connections with a reset.
        Err(ConnectionError::Net(NetError::Io(error)) | ConnectionError::Io(error))
            if error.kind() == std::io::ErrorKind::ConnectionReset =>
        {
            Ok(())
        }
        result => result,
    }
}

async fn serve_requests(
    stream: TcpStream,
    access: &Access,
    node: &Node,
    thread_index: usize,
) -> Result<(), ConnectionError> {
    let (send_queue, local, peer) = (SendQueue::new(&stream), stream.local_addr()?, stream.peer_addr()?);
    let ring_change_count = node.state().get_ring_change_count();
    // The handshake's state is large and short-lived, so it is not part of this future.
    let handshake = timeout(HANDSHAKE_TIMEOUT, Box::pin(access.accept(stream)));
    let (Connection { receiver, sender }, claims) =
        handshake.await.map_err(|_| ConnectionError::HandshakeTimeout)??;
    node.state().load_shedders()[thread_index].record_delay(receiver.measure_queue_delay(), read_clock());

    let (host, is_same_host) = (peer.ip(), local.ip() == peer.ip() || peer.ip().to_canonical().is_loopback());
    let _same_host_reader =
        is_same_host.then(|| node.state().metrics().same_host_readers.insert(local, peer));
    let _token_use = access.get_credential().filter(|_| claims.rights < Rights::Member).map(|credential| {
        node.state().metrics().tokens.insert(credential.get_id(), &claims, credential.terms())
    });
    let route = Route { thread_index, host, is_same_host, segment_bytes: send_queue.get_segment_bytes() };
    let max_write_bytes = if is_same_host { MAX_SAME_HOST_WRITE_BYTES } else { MAX_WRITE_BYTES };
    let config = SessionConfig {
        claims: claims.clone(),
        route,
        max_write_bytes,
        stored_block_bytes: None,
        ring_change_count,
        has_overload_notices: receiver.capabilities().contains(Capabilities::OVERLOAD_NOTICES),
    };
    let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let shared = Mutex::new(SharedState::new(NodeSession::new(node.state().clone(), config, waker)));
    let result = {
        let mut reader = Reader::new(receiver, node, &claims, thread_index, &shared);
        let writer = Writer::new(send_queue, node.state(), &shared, max_write_bytes);
        // The writer yields by itself. A reader that uses up the task's budget must not starve it.
        let mut writing = pin!(tokio::task::unconstrained(writer.run(sender)));
        tokio::select! {
            biased;
            Err(error) = reader.read_requests() => {
                if matches!(error, ConnectionError::Net(NetError::Frame(_) | NetError::Protocol(_))) {
                    let response = node.state().create_response(Reply::Rejected(Rejection::Invalid(error.to_string())));
                    shared.lock().queue_last_response(&response);
                    _ = writing.await;
                }
                Err(error)
            }
            result = &mut writing => result,
        }
    };
    shared.into_inner().session.close(read_clock());
    result
}
