//! Connects the [`Handover`](crate::state::handover::Handover) to the clock and to other nodes.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use crate::io::wake_signal::WakeSignal;
use anyhow::{Context, bail};
use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::ring::{Epoch, Member, MemberState, Ring};
use kvfence_core::time::Timestamp;
use kvfence_membership::Membership;
use kvfence_net::clock::read_clock;
use kvfence_net::{Capabilities, Connection, NetError, WorkerPool, erase_scratch_buffer};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::io::node::Node;
use crate::state::handover::{Drain, DrainEnd, Exchange, MAX_RUNNING_PULLS, POLL_INTERVAL};
use crate::state::node::NodeState;
use crate::status::NodeStatus;

/// The timeout of a status request to another member, and the interval between two such requests.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Moves blocks until the future is dropped. Scans and transfers have their own threads, so they delay no client.
pub(crate) fn run_moves(node: Arc<Node>) -> anyhow::Result<impl Future<Output = Infallible>> {
    let workers =
        WorkerPool::new("kvfence-move", MAX_RUNNING_PULLS).context("cannot start the move threads")?;
    // `spawn_blocking` would panic at the process's thread limit.
    let scanner = WorkerPool::new("kvfence-scan", 1).context("cannot start the scan thread")?;
    let signal = Arc::<WakeSignal>::default();
    node.state().set_handover_waker(signal.clone().into());
    // The whole loop runs on the scan thread, so that an idle poll wakes no other one.
    let polling = async move {
        loop {
            let exchanges = node.state().get_handover().map(|handover| handover.poll(read_clock()));
            for exchange in exchanges.into_iter().flatten() {
                workers.spawn(run_exchange(exchange, node.clone()));
            }
            _ = timeout(POLL_INTERVAL, signal.wait_for_wake()).await;
        }
    };
    Ok(async move { scanner.spawn(polling).await.expect("the handover does not panic") })
}

/// Tells a joining node when it has the members' blocks in memory, if it or a sender has a disk. The blocks on their drives
/// can keep it in `Transit` for an hour, which must not hold up a rollout.
pub(crate) async fn watch_memory_handover(node: &Node, membership: &Membership) -> Infallible {
    loop {
        sleep(STATUS_TIMEOUT).await;
        let (state, ring) = (node.state(), node.state().get_ring());
        let has_disk = state.store_context().disk().is_some() || state.get_move_progress().has_disk_offer;
        let Some(store) = state.get_store().filter(|_| has_disk) else {
            continue;
        };
        let is_joining = ring
            .members
            .iter()
            .any(|member| member.epoch == store.epoch() && member.state == MemberState::Transit);
        if !is_joining || node.is_filled() {
            continue;
        }
        let own_revision =
            state.get_handover().map_or(0, |handover| handover.get_memory_handed_over_revision());
        let fetch_revision = |member| fetch_memory_revision(membership, member);
        if is_memory_handed_over(&ring, (store.epoch(), own_revision), fetch_revision).await {
            node.record_memory_handover(store.epoch());
        }
    }
}

/// Asks only the other members, because a node behind a NAT may not reach its own address.
async fn is_memory_handed_over<'a, Revision: Future<Output = Option<u64>>>(
    ring: &'a Ring,
    (own_epoch, own_revision): (Epoch, u64),
    fetch_revision: impl Fn(&'a Member) -> Revision,
) -> bool {
    for member in &ring.members {
        let revision =
            if member.epoch == own_epoch { Some(own_revision) } else { fetch_revision(member).await };
        if revision < Some(ring.version.member_revision) {
            return false;
        }
    }
    true
}

/// Returns the member revision under which `member` has handed over the blocks in its memory.
async fn fetch_memory_revision(membership: &Membership, member: &Member) -> Option<u64> {
    let status = timeout(STATUS_TIMEOUT, fetch_status(membership, &member.address)).await.ok()?.ok()?;
    (status.epoch == Some(member.epoch.to_string())).then_some(status.moves.memory_handed_over_revision)
}

/// Hands over all blocks, and returns when it should leave.
pub(crate) async fn drain_node(node: &Node, membership: &Membership, drain: Drain) {
    tracing::info!("draining; a second signal stops the node at once");
    node.record_drain_start();
    membership.start_drain().await;
    let mut pending_count = 0;
    let end = tokio::select! {
        biased;
        end = wait_for_drain_end(node.state(), drain, &mut pending_count) => end,
        () = wait_until_no_receiver(node, membership, drain) => DrainEnd::NoReceiver,
    };
    let progress = node.state().get_move_progress();
    let lost_count = node
        .state()
        .get_handover()
        .map_or(pending_count, |handover| handover.count_lost_blocks(read_clock()));
    match end {
        DrainEnd::AllMembersLeave => {
            tracing::info!(
                block_count = lost_count,
                "the drain ended because all members stop; the blocks are lost"
            )
        }
        DrainEnd::Complete if lost_count == 0 => tracing::info!("the drain is complete"),
        DrainEnd::Complete => {
            tracing::warn!(
                lost_count,
                "the drain ended; the blocks that were declined or unreadable are lost"
            )
        }
        DrainEnd::TimedOut if progress.required_count == 0 && lost_count <= progress.required_disk_count => {
            tracing::info!(
                disk_block_count = lost_count,
                "the drain has offered all blocks in memory; the remaining ones on disk had no time"
            )
        }
        cause => tracing::warn!(?cause, lost_count, "the drain ended early; the remaining blocks are lost"),
    }
}

/// Updates `pending_count`, an estimate of the blocks that have not moved, for as long as the epoch lasts.
async fn wait_for_drain_end(state: &NodeState, mut drain: Drain, pending_count: &mut u64) -> DrainEnd {
    loop {
        let end = state.poll_drain_end(&mut drain, read_clock());
        if let Some(store) = state.get_store() {
            let progress = state.get_move_progress();
            let is_scanned = progress.member_state == Some(MemberState::Standby) && !progress.is_scan_pending;
            let memory_count =
                if is_scanned { progress.required_count } else { store.get_usage().block_count as u64 };
            *pending_count = memory_count + store.count_unconfirmed_blocks_outside_memory(read_clock());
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
    let is_awaiting_store = || drain.is_awaiting_store(node.state().get_move_progress(), read_clock());
    while !is_awaiting_store() || has_running_peer(node, membership).await || !is_awaiting_store() {
        sleep(STATUS_TIMEOUT).await;
    }
}

async fn has_running_peer(node: &Node, membership: &Membership) -> bool {
    let ring = node.state().get_ring();
    for peer in ring.members.iter().filter(|member| *member.name != *node.name()) {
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
    exchange.finish(read_clock());
    node.state().request_handover_poll();
}

async fn transfer_frames(exchange: &mut Exchange, node: &Node) -> anyhow::Result<()> {
    let compute_timeout = |exchange: &Exchange| exchange.deadline().duration_since(read_clock());
    let membership = node.get_membership()?;
    let Connection { mut receiver, mut sender } =
        timeout(compute_timeout(exchange), membership.connect_peer(exchange.address())).await??;
    exchange.set_write_receipts(receiver.capabilities().contains(Capabilities::WRITE_RECEIPTS));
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
        exchange.finish_frame(&node.state().get_ring(), node.state().get_lease(), read_clock());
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
    use crate::state::store::Policies;
    use crate::test_support::{EPOCH, MIB, create_context};

    #[test]
    fn only_a_refused_connection_shows_that_a_member_has_stopped() {
        let kinds = [ErrorKind::ConnectionRefused, ErrorKind::NetworkUnreachable, ErrorKind::ConnectionReset];
        assert_eq!(kinds.map(|kind| shows_stop(Err(NetError::Io(kind.into()).into()))), [true, false, false]);
    }

    #[tokio::test]
    async fn memory_handover_needs_no_answer_from_the_own_address() {
        let build_member = |epoch| Member {
            name: "a".into(),
            address: "a".into(),
            epoch,
            weight: 1,
            state: MemberState::Transit,
        };
        let members = [EPOCH, Epoch { incarnation: EPOCH.incarnation + 1, ..EPOCH }].map(build_member).into();
        let mut ring = Ring { members, ..Ring::default() };
        ring.version.member_revision = 5;
        for (own_revision, peer_revision, expected) in
            [(5, Some(5), true), (4, Some(5), false), (5, Some(4), false), (5, None, false)]
        {
            let fetch_revision =
                |member: &Member| std::future::ready(peer_revision.filter(|_| member.epoch != EPOCH));
            assert_eq!(is_memory_handed_over(&ring, (EPOCH, own_revision), fetch_revision).await, expected);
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
        node.state().begin_epoch(EPOCH, Arc::default());
        let moves = run_moves(node).unwrap();
        assert!(runtime.unwrap().block_on(async { timeout(2 * POLL_INTERVAL, moves).await }).is_err());
    }
}
