//! Connects the [`Rebalancer`](crate::rebalance::Rebalancer) to the clock and to other nodes.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail};
use kvfence_core::frame::FrameError;
use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::time::Timestamp;
use kvfence_membership::{Membership, may_come_from_member};
use kvfence_net::clock::read_clock;
use kvfence_net::{Connection, HandshakeRefusal, NetError, WorkerPool, erase_scratch_buffer};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::node_state::NodeState;
use crate::rebalance::{Drain, DrainEnd, Exchange, HandshakeFailure, MAX_RUNNING_PULLS, POLL_INTERVAL};
use crate::status::NodeStatus;

/// The timeout of a status request to another member, and the interval between two such requests.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Moves blocks until the future is dropped. Scans and transfers have their own threads, so they delay no client.
pub(super) fn run_moves(node: Arc<Node>) -> anyhow::Result<impl Future<Output = Infallible>> {
    let workers =
        WorkerPool::new("kvfence-move", MAX_RUNNING_PULLS).context("cannot start the move threads")?;
    // `spawn_blocking` would panic at the process's thread limit.
    let scanner = WorkerPool::new("kvfence-scan", 1).context("cannot start the scan thread")?;
    Ok(async move {
        loop {
            if let Some(rebalancer) = node.state.get_rebalancer() {
                let ring = node.state.get_ring();
                let exchanges = scanner.spawn(async move { rebalancer.poll(&ring, read_clock()) });
                for exchange in exchanges.await.expect("the rebalancer does not panic") {
                    workers.spawn(run_exchange(exchange, node.clone()));
                }
            }
            _ = timeout(POLL_INTERVAL, node.state.moves_changed.notified()).await;
        }
    })
}

/// Gives the node weight 0, and returns when it should leave.
pub(super) async fn drain_node(node: &Node, membership: &Membership, drain: Drain) {
    tracing::info!("draining; a second signal stops the node at once");
    node.is_stopping.store(true, Ordering::Relaxed);
    membership.start_drain().await;
    let mut pending_count = 0;
    let end = tokio::select! {
        biased;
        end = wait_for_drain_end(&node.state, drain, &mut pending_count) => end,
        () = wait_until_no_receiver(node, membership, drain) => DrainEnd::NoReceiver,
    };
    let declined_count =
        node.state.get_rebalancer().map_or(0, |rebalancer| rebalancer.count_declined_blocks(read_clock()));
    let block_count = node.state.get_store().map_or(0, |store| store.get_usage().block_count);
    let has_receiver = node.state.get_ring().members.iter().any(|member| member.weight > 0);
    match end {
        DrainEnd::Complete | DrainEnd::TimedOut if !has_receiver && block_count > 0 => {
            tracing::info!(block_count, "the drain ended because all members stop; the blocks are lost")
        }
        DrainEnd::Complete if declined_count > 0 => {
            tracing::warn!(declined_count, "the drain ended; the blocks that their owners declined are lost")
        }
        DrainEnd::Complete => tracing::info!("the drain is complete"),
        cause => {
            tracing::warn!(
                ?cause,
                pending_count,
                declined_count,
                "the drain ended early; the remaining blocks are lost"
            )
        }
    }
}

/// Updates `pending_count`, the number of blocks that have not moved, for as long as the epoch lasts.
async fn wait_for_drain_end(state: &NodeState, drain: Drain, pending_count: &mut u64) -> DrainEnd {
    loop {
        let end = state.poll_drain_end(&drain, read_clock());
        let progress = state.get_move_progress(read_clock());
        if progress.is_draining {
            *pending_count = progress.outgoing_count - progress.substituted_count;
        } else if let Some(store) = state.get_store() {
            // No block is queued before the node has weight 0.
            *pending_count = store.get_usage().block_count as u64;
        }
        match end {
            Some(end) => return end,
            None => sleep(POLL_INTERVAL / 4).await,
        }
    }
}

/// Returns once the drain waits for the membership store in vain. Without the store, the ring does not show
/// which members stop, so this asks them.
async fn wait_until_no_receiver(node: &Node, membership: &Membership, drain: Drain) {
    let is_awaiting_store = || {
        let now = read_clock();
        drain.is_awaiting_store(node.state.get_grant(now), &node.state.get_ring(), now)
    };
    while !is_awaiting_store() || has_running_peer(node, membership).await || !is_awaiting_store() {
        sleep(STATUS_TIMEOUT).await;
    }
}

async fn has_running_peer(node: &Node, membership: &Membership) -> bool {
    let peers = node.peers.borrow().clone();
    for peer in peers {
        if !timeout(STATUS_TIMEOUT, fetch_status(membership, &peer.address)).await.is_ok_and(shows_stop) {
            return true;
        }
    }
    false
}

/// Any error but a refused connection may be a passing fault of the network or of a running member.
fn shows_stop(status: anyhow::Result<NodeStatus>) -> bool {
    match status {
        Ok(status) => status.is_stopping,
        Err(error) => {
            matches!(error.downcast_ref(), Some(NetError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused)
        }
    }
}

async fn fetch_status(membership: &Membership, address: &str) -> anyhow::Result<NodeStatus> {
    match membership.connect_peer(address).await?.call::<Response>(&Request::GetStatus).await?.reply {
        Reply::Status { json } => Ok(serde_json::from_str(&json)?),
        reply => bail!("expected a status, found {reply:?}"),
    }
}

async fn run_exchange(mut exchange: Exchange, node: Arc<Node>) {
    if let Err(error) = transfer_frames(&mut exchange, &node).await {
        tracing::debug!(address = %exchange.address(), error = format!("{error:#}"), "a move failed");
    }
    erase_scratch_buffer();
    let (sender, mut reports) = exchange.take_age_reports();
    reports.retain(|report| node.state.store_context.get_max_age(&report.namespace.tenant).is_some());
    node.age_reports.add_pull_reports(reports, sender);
    exchange.finish(read_clock());
    node.state.moves_changed.notify_one();
}

async fn transfer_frames(exchange: &mut Exchange, node: &Node) -> anyhow::Result<()> {
    let compute_timeout = |exchange: &Exchange| exchange.deadline().duration_since(read_clock());
    let membership = node.get_membership()?;
    let result = timeout(compute_timeout(exchange), membership.connect_peer(exchange.address())).await?;
    if let Some(cause) = result.as_ref().err().and_then(classify_handshake_error) {
        exchange.record_refused_handshake(cause);
    }
    let Connection { mut receiver, mut sender } = result?;
    loop {
        if let Some(request) = exchange.poll_request(read_clock()) {
            let request_id = sender.allocate_request_id();
            sender.queue(request_id, &request, 0);
        }
        if exchange.is_finished() {
            return Ok(());
        }
        let deadline = watch::Sender::new(exchange.deadline());
        run_until_deadline(|| *deadline.borrow(), async {
            sender.flush().await?;
            let frame = receiver.receive::<Response>().await?;
            exchange.handle_reply(frame.request_id, frame.message.reply);
            let write_payload = |bytes: &[u8]| {
                exchange.write_payload(bytes, read_clock());
                deadline.send_replace(exchange.deadline());
            };
            anyhow::Ok(receiver.receive_payload(write_payload).await?)
        })
        .await??;
        exchange.finish_frame(&node.state.get_ring(), node.state.get_lease(), read_clock());
    }
}

/// Returns `None` if `error` does not come from a member. If only one side uses TLS, the peer closes the connection.
fn classify_handshake_error(error: &NetError) -> Option<HandshakeFailure> {
    match error {
        // An upgrade must continue, although no block moves between protocol versions.
        NetError::Refused(HandshakeRefusal::VersionMismatch | HandshakeRefusal::ConnectionLimit)
        | NetError::Frame(FrameError::VersionMismatch(_)) => Some(HandshakeFailure::PeerUnavailable),
        error if error.is_expired_certificate() => Some(HandshakeFailure::ExpiredCertificate),
        error => may_come_from_member(error).then_some(HandshakeFailure::SecurityMismatch),
    }
}

/// Runs `future` until a deadline that can move meanwhile.
async fn run_until_deadline<T>(
    get_deadline: impl Fn() -> Timestamp,
    future: impl Future<Output = T>,
) -> anyhow::Result<T> {
    let mut future = std::pin::pin!(future);
    loop {
        let deadline = get_deadline();
        let result = timeout(deadline.duration_since(read_clock()), &mut future).await;
        if result.is_ok() || get_deadline() <= deadline {
            return Ok(result?);
        }
    }
}

#[cfg(test)]
mod tests {
    use kvfence_net::ServerSecurity;

    use super::*;
    use crate::store::Policies;
    use crate::test_support::{EPOCH, MIB, create_context};

    #[test]
    fn only_a_refused_connection_shows_that_a_member_has_stopped() {
        let kinds = [ErrorKind::ConnectionRefused, ErrorKind::NetworkUnreachable, ErrorKind::ConnectionReset];
        assert_eq!(kinds.map(|kind| shows_stop(Err(NetError::Io(kind.into()).into()))), [true, false, false]);
    }

    #[test]
    fn other_tls_settings_are_a_security_mismatch_and_another_protocol_version_is_not() {
        for (error, expected) in [
            (NetError::Tls(ErrorKind::InvalidData.into()), Some(HandshakeFailure::SecurityMismatch)),
            (NetError::Io(ErrorKind::ConnectionAborted.into()), Some(HandshakeFailure::SecurityMismatch)),
            (HandshakeRefusal::InvalidToken.into(), Some(HandshakeFailure::SecurityMismatch)),
            (HandshakeRefusal::VersionMismatch.into(), Some(HandshakeFailure::PeerUnavailable)),
            (FrameError::VersionMismatch(1).into(), Some(HandshakeFailure::PeerUnavailable)),
            (HandshakeRefusal::ConnectionLimit.into(), Some(HandshakeFailure::PeerUnavailable)),
            (NetError::Io(ErrorKind::ConnectionRefused.into()), None),
        ] {
            assert_eq!(classify_handshake_error(&error), expected, "{error:?}");
        }
    }

    #[tokio::test]
    async fn frame_times_out_only_once_its_deadline_stops_moving() {
        let duration = Duration::from_millis(10);
        let frame = tokio::time::sleep(20 * duration);
        assert!(run_until_deadline(|| read_clock() + duration, frame).await.is_ok());
        let deadline = read_clock() + duration;
        assert!(run_until_deadline(|| deadline, std::future::pending::<()>()).await.is_err());
    }

    #[test]
    fn moves_run_while_the_runtime_cannot_start_a_thread() {
        // The kernel refuses a thread with this stack size, as it does any thread at `pids.max`.
        let runtime =
            tokio::runtime::Builder::new_current_thread().thread_stack_size(1 << 60).enable_all().build();
        let context = create_context(2 * MIB, Policies::default());
        let node = Node::new("a".into(), context, ServerSecurity::default(), 1, None);
        node.state.begin_epoch(EPOCH, Default::default(), read_clock());
        let moves = run_moves(node).unwrap();
        assert!(runtime.unwrap().block_on(async { timeout(2 * POLL_INTERVAL, moves).await }).is_err());
    }
}
