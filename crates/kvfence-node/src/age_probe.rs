//! Asks another member for the ages of its copies.

use std::time::Duration;

use anyhow::{bail, ensure};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{Batch, Commit, Purpose, Reply, Request, Response};
use kvfence_core::ring::Member;
use kvfence_net::Connection;
use kvfence_net::clock::read_clock;

use crate::node::Node;
use crate::rebalance::is_unknown_request;
use crate::status::NodeStatus;

/// A commit waits for a peer for at most this time. It is also the time between attempts.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// A round is abandoned after this time, and repeated on a new connection.
pub(crate) const ROUND_TIMEOUT: Duration = Duration::from_secs(2);

/// Passes the ages of the peer's copies of `keys`, which fit one request, to the block store. Sets
/// `is_earlier_release` if the peer does not know [`MoveRequest::GetAges`].
pub(crate) async fn probe_ages(
    node: &Node,
    peer: &Member,
    connection: &mut Connection,
    is_earlier_release: &mut bool,
    namespace: &Namespace,
    keys: &[BlockKey],
) -> anyhow::Result<()> {
    let commits = probe_commits(peer, connection, namespace, keys).await?;
    if !*is_earlier_release && commits.iter().any(Option::is_some) {
        let request = MoveRequest::GetAges { namespace: namespace.clone(), keys: keys.to_vec() };
        let sent_at = read_clock();
        match send_move_request(connection, request).await? {
            Reply::Ages(ages) => {
                for (key, age) in keys.iter().zip(ages) {
                    if let Some(age) = age
                        && let Some(store) = node.state.get_store()
                    {
                        store.raise_age(namespace, key, age, sent_at);
                    }
                }
                return Ok(());
            }
            Reply::Rejected(rejection) if is_unknown_request(&rejection) => {
                *is_earlier_release = true;
                *connection = node.get_membership()?.connect_peer(&peer.address).await?;
            }
            Reply::Rejected(rejection) => bail!(rejection),
            _ => bail!("the reply does not answer `GetAges`"),
        }
    }
    if commits.iter().flatten().all(|commit| commit.remaining_age.is_none()) {
        return Ok(());
    }
    // A remaining age gives the age only with the maximum age that the peer had during the probe.
    let peer_max_age = fetch_max_age(connection, &namespace.tenant).await?;
    let sent_at = read_clock();
    let commits = probe_commits(peer, connection, namespace, keys).await?;
    ensure!(
        fetch_max_age(connection, &namespace.tenant).await? == peer_max_age,
        "the peer's maximum age changed during the probe"
    );
    for (key, commit) in keys.iter().zip(commits) {
        if let Some(remaining_age) = commit.and_then(|commit| commit.remaining_age)
            && let Some(store) = node.state.get_store()
        {
            // This undoes the twelfth that the answer lacks for a client's clock. The expiry has its own drift margin,
            // and a second one would add up whenever two copies of a block exchange their ages.
            let remaining_age = remaining_age.saturating_add(remaining_age / 11);
            store.limit_remaining_age(namespace, key, remaining_age, peer_max_age, sent_at);
        }
    }
    Ok(())
}

async fn probe_commits(
    peer: &Member,
    connection: &mut Connection,
    namespace: &Namespace,
    keys: &[BlockKey],
) -> anyhow::Result<Vec<Option<Commit>>> {
    let batch = Batch {
        epoch: peer.epoch,
        namespace: namespace.clone(),
        keys: keys.to_vec(),
        // A fenced peer also answers a probe that has only context.
        context_count: keys.len() as u32,
        timeout: ROUND_TIMEOUT,
    };
    match connection.call::<Response>(&Request::Probe { batch, purpose: Purpose::Recheck }).await?.reply {
        Reply::Probed { commits, .. } => Ok(commits),
        Reply::Rejected(rejection) => bail!(rejection),
        _ => bail!("the reply does not answer a probe"),
    }
}

/// Returns the peer's maximum age for `tenant`, if its status lists one.
async fn fetch_max_age(connection: &mut Connection, tenant: &str) -> anyhow::Result<Option<Duration>> {
    let Reply::Status { json } = connection.call::<Response>(&Request::GetStatus).await?.reply else {
        bail!("the reply does not answer `GetStatus`")
    };
    let tenants = serde_json::from_str::<NodeStatus>(&json)?.tenants;
    let seconds =
        tenants.iter().find(|status| status.name == tenant).and_then(|status| status.max_age_seconds);
    Ok(seconds.map(|seconds| Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)))
}

/// Returns the reply. `Connection::call` would skip the rejection of an unknown request, which has request id 0.
async fn send_move_request(connection: &mut Connection, request: MoveRequest) -> anyhow::Result<Reply> {
    let request_id = connection.sender.allocate_request_id();
    connection.sender.queue(request_id, &Request::Move(request), 0);
    connection.sender.flush().await?;
    loop {
        let frame = connection.receiver.receive::<Response>().await?;
        if frame.request_id == request_id || matches!(frame.message.reply, Reply::Rejected(_)) {
            return Ok(frame.message.reply);
        }
    }
}
