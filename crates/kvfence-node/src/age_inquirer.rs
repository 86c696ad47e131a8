//! Probes the other members for the keys of [`AgeInquiries`](crate::age_inquiries::AgeInquiries), with one task
//! and one connection for each. A node without a maximum age opens none.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Batch, Purpose, Reply, Request, Response};
use kvfence_core::ring::Member;
use kvfence_net::Connection;
use kvfence_net::clock::read_clock;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::age_inquiries::Round;
use crate::node::Node;

/// Commits stop waiting for a peer whose round takes this long. It is also the time between attempts.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// A round is abandoned after this time, and repeated on a new connection.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two rounds of one peer is this for each member. A node thus starts at most 5,000 rounds
/// a second, and answers as many, in a ring of any size.
const ROUND_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(200);

/// Runs a task for each of [`Node::peers`].
pub(crate) async fn run_inquirer(node: Arc<Node>) -> Infallible {
    let (mut peers, mut tasks) = (node.peers.subscribe(), JoinSet::new());
    let mut handles = HashMap::<Member, AbortHandle>::new();
    loop {
        let mut previous = std::mem::take(&mut handles);
        for member in peers.borrow_and_update().iter() {
            let start_task = || tasks.spawn(follow_peer(node.clone(), member.clone()));
            handles.insert(member.clone(), previous.remove(member).unwrap_or_else(start_task));
        }
        previous.values().for_each(AbortHandle::abort);
        while tasks.try_join_next().is_some() {}
        peers.changed().await.expect("the node holds the sender");
    }
}

async fn follow_peer(node: Arc<Node>, peer: Member) -> Infallible {
    let inquiries = &node.state.age_inquiries;
    let (mut key_signal, mut connection) = (inquiries.key_signal.subscribe(), None);
    let mark_unresponsive = |cause: &dyn std::fmt::Display| {
        if inquiries.mark_unresponsive(peer.epoch) {
            tracing::info!(node = ?peer.name, %cause, "puts no longer wait for the ages of a member's blocks");
        }
    };
    loop {
        let Some(round) = inquiries.begin_round(peer.epoch) else {
            key_signal.changed().await.expect("the node holds the sender");
            continue;
        };
        let (started_at, is_reused) = (Instant::now(), connection.is_some());
        let result = {
            let mut probing =
                pin!(timeout(ROUND_TIMEOUT, probe_peer(&node, &peer, connection.take(), &round)));
            match timeout(ANSWER_TIMEOUT, &mut probing).await {
                Ok(result) => result,
                Err(error) => {
                    mark_unresponsive(&error);
                    probing.await
                }
            }
        };
        match result.context("the probe timed out").flatten() {
            Ok(idle) => {
                connection = Some(idle);
                inquiries.finish_round(peer.epoch, &round, started_at.elapsed() < ANSWER_TIMEOUT);
                let next_round_at = started_at + ROUND_INTERVAL_PER_MEMBER * node.peers.borrow().len() as u32;
                if Instant::now() < next_round_at {
                    sleep_until(next_round_at).await;
                }
            }
            // The peer may have closed the idle connection, as after a rotation of the secret.
            Err(_) if is_reused => {}
            Err(error) => {
                mark_unresponsive(&error);
                sleep(ANSWER_TIMEOUT).await;
            }
        }
    }
}

/// Passes the ages of the peer's copies to the block store, and returns the connection.
async fn probe_peer(
    node: &Node,
    peer: &Member,
    idle: Option<Connection>,
    round: &Round,
) -> anyhow::Result<Connection> {
    let mut connection = match idle {
        Some(connection) => connection,
        None => node.get_membership()?.connect_peer(&peer.address).await?,
    };
    for (namespace, all_keys) in &round.keys {
        for keys in all_keys.chunks(MAX_REQUEST_BLOCKS) {
            let batch = Batch {
                epoch: peer.epoch,
                namespace: namespace.clone(),
                keys: keys.to_vec(),
                context_count: 0,
                timeout: ROUND_TIMEOUT,
            };
            let (request, sent_at) = (Request::Probe { batch, purpose: Purpose::Recheck }, read_clock());
            let commits = match connection.call::<Response>(&request).await?.reply {
                Reply::Probed { commits, .. } => commits,
                Reply::Rejected(rejection) => bail!(rejection),
                _ => bail!("the reply does not answer a probe"),
            };
            for (key, commit) in keys.iter().zip(commits) {
                if let Some(remaining_age) = commit.and_then(|commit| commit.remaining_age)
                    && let Some(store) = node.state.get_store()
                {
                    store.limit_remaining_age(namespace, key, remaining_age, sent_at);
                }
            }
        }
    }
    Ok(connection)
}
