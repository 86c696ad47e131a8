//! Asks another member for the ages of its copies.

use std::time::Duration;

use anyhow::bail;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Batch, Purpose, Reply, Request, Response};
use kvfence_core::ring::Member;
use kvfence_net::Connection;
use kvfence_net::clock::read_clock;

use crate::node::Node;

/// A commit waits for a peer for at most this time. It is also the time between attempts.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// A round is abandoned after this time, and repeated on a new connection.
pub(crate) const ROUND_TIMEOUT: Duration = Duration::from_secs(2);

/// Passes the ages of the peer's copies of `keys`, which fit one request, to the block store.
pub(crate) async fn probe_ages(
    node: &Node,
    peer: &Member,
    connection: &mut Connection,
    namespace: &Namespace,
    keys: &[BlockKey],
) -> anyhow::Result<()> {
    let batch = Batch {
        epoch: peer.epoch,
        namespace: namespace.clone(),
        keys: keys.to_vec(),
        // A fenced peer also answers a probe that has only context.
        context_count: keys.len() as u32,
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
            // This undoes the twelfth that the answer lacks for a client's clock. The expiry has its own drift margin,
            // and a second one would add up whenever two copies of a block exchange their ages.
            let remaining_age = remaining_age.saturating_add(remaining_age / 11);
            store.limit_remaining_age(namespace, key, remaining_age, sent_at);
        }
    }
    Ok(())
}
