//! Probes the other members for the keys of [`AgeInquiries`](crate::age_inquiries::AgeInquiries), with one task
//! and one connection for each. A node without a maximum age opens none.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::ring::{Epoch, Member};
use kvfence_core::time::Timestamp;
use kvfence_net::Connection;
use kvfence_net::clock::read_clock;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::age_inquiries::Round;
use crate::age_probe::{ANSWER_TIMEOUT, ROUND_TIMEOUT, probe_ages};
use crate::age_reporter::report_ages;
use crate::node::Node;

/// The least time between two rounds of one peer is this for each member. A node thus starts at most 5,000 rounds
/// a second, and answers as many, in a ring of any size.
const ROUND_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(200);

/// Runs a task for each of [`Node::peers`], which also sends it the age reports.
pub(crate) async fn run_inquirer(node: Arc<Node>) -> Infallible {
    let (mut peers, mut tasks) = (node.peers.subscribe(), JoinSet::new());
    // A member keeps its task, and so its queued reports, when its weight changes.
    let mut handles = HashMap::<Epoch, AbortHandle>::new();
    loop {
        let mut previous = std::mem::take(&mut handles);
        for member in peers.borrow_and_update().iter() {
            let start_task = || {
                let inquiries = follow_peer(node.clone(), member.clone());
                let reports = report_ages(node.clone(), member.clone());
                tasks.spawn(async { tokio::join!(inquiries, reports) })
            };
            handles.insert(member.epoch, previous.remove(&member.epoch).unwrap_or_else(start_task));
        }
        previous.values().for_each(AbortHandle::abort);
        while tasks.try_join_next().is_some() {}
        peers.changed().await.expect("the node holds the sender");
    }
}

/// Decides whether commits wait for a peer. A key that is reserved during a round waits for that and the next one.
struct Responsiveness {
    previous_round_at: Timestamp,
    is_responsive: bool,
}

impl Responsiveness {
    /// Returns the time at which commits stop waiting for the round that begins at `now`. A backlog of more than two
    /// rounds is no fault of the peer, and `AgeInquiries::is_full` bounds it.
    fn begin_round(&mut self, first_reserved_at: Timestamp, now: Timestamp) -> Timestamp {
        first_reserved_at.max(std::mem::replace(&mut self.previous_round_at, now)) + ANSWER_TIMEOUT
    }

    /// Returns whether commits wait for the peer. After a timeout, two rounds must fit into [`ANSWER_TIMEOUT`].
    fn finish_round(&mut self, now: Timestamp) -> bool {
        self.is_responsive |= 2 * now.duration_since(self.previous_round_at) < ANSWER_TIMEOUT;
        self.is_responsive
    }
}

async fn follow_peer(node: Arc<Node>, peer: Member) -> Infallible {
    let inquiries = &node.state.age_inquiries;
    let (mut key_signal, mut connection) = (inquiries.key_signal.subscribe(), None);
    let mut is_earlier_release = false;
    let mut responsiveness = Responsiveness { previous_round_at: read_clock(), is_responsive: true };
    let mark_unresponsive = |responsiveness: &mut Responsiveness, cause: &dyn std::fmt::Display| {
        responsiveness.is_responsive = false;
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
        let answer_deadline = responsiveness.begin_round(round.first_reserved_at, read_clock());
        let result = {
            let probe = probe_peer(&node, &peer, connection.take(), &mut is_earlier_release, &round);
            let mut probing = pin!(timeout(ROUND_TIMEOUT, probe));
            match timeout(answer_deadline.duration_since(read_clock()), &mut probing).await {
                Ok(result) => result,
                Err(error) => {
                    mark_unresponsive(&mut responsiveness, &error);
                    probing.await
                }
            }
        };
        match result.context("the probe timed out").flatten() {
            Ok(idle) => {
                connection = Some(idle);
                inquiries.finish_round(peer.epoch, &round, responsiveness.finish_round(read_clock()));
                let next_round_at = started_at + ROUND_INTERVAL_PER_MEMBER * node.peers.borrow().len() as u32;
                if Instant::now() < next_round_at {
                    sleep_until(next_round_at).await;
                }
            }
            // The peer may have closed the idle connection, as after a rotation of the secret.
            Err(_) if is_reused => {}
            Err(error) => {
                mark_unresponsive(&mut responsiveness, &error);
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
    is_earlier_release: &mut bool,
    round: &Round,
) -> anyhow::Result<Connection> {
    let mut connection = match idle {
        Some(connection) => connection,
        None => node.get_membership()?.connect_peer(&peer.address).await?,
    };
    for (namespace, all_keys) in &round.keys {
        for keys in all_keys.chunks(MAX_REQUEST_BLOCKS) {
            probe_ages(node, peer, &mut connection, is_earlier_release, namespace, keys).await?;
        }
    }
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(milliseconds: u64) -> Timestamp {
        Timestamp::from_origin(Duration::from_millis(milliseconds))
    }

    #[test]
    fn key_that_is_reserved_during_a_round_waits_for_one_answer_timeout_in_total() {
        let mut peer = Responsiveness { previous_round_at: get_time(0), is_responsive: true };
        assert_eq!(peer.begin_round(get_time(1000), get_time(1000)), get_time(1250));
        assert!(peer.finish_round(get_time(1200)));
        assert_eq!(peer.begin_round(get_time(1010), get_time(1200)), get_time(1260));
    }

    #[test]
    fn commits_wait_for_a_late_peer_again_once_two_of_its_rounds_fit_into_the_timeout() {
        let mut peer = Responsiveness { previous_round_at: get_time(0), is_responsive: false };
        assert!(!peer.finish_round(get_time(200)));
        peer.begin_round(get_time(0), get_time(200));
        assert!(peer.finish_round(get_time(320)));
    }

    #[test]
    fn new_peer_has_the_whole_timeout_for_earlier_keys() {
        let mut peer = Responsiveness { previous_round_at: get_time(9000), is_responsive: true };
        assert_eq!(peer.begin_round(get_time(0), get_time(9000)), get_time(9250));
    }
}
