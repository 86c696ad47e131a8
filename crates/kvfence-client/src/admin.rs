//! Requests that are not about blocks. Each opens a connection of its own.

mod purge_call;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::purge::PurgeWait;
use kvfence_core::message::{Rejection, Reply, Request, Response};
use kvfence_core::ring::Ring;
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, Connection, NetError, connect, resolve_address};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

pub use self::purge_call::{PurgeCall, purge};
use crate::config::ClientConfig;
use crate::state::RingOffer;

const UNEXPECTED_REPLY: NetError = NetError::Protocol("the reply does not fit the request");
/// How long [`fetch_ring`] waits for further seeds once one has answered with a lease.
const SEED_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// The same while only seeds without a lease have answered, and before a purge, which must not miss a second ring.
const LONG_SEED_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
#[non_exhaustive]
pub enum AdminError {
    #[error("no seed address was given")]
    NoSeeds,
    #[error("{address}: {error}")]
    Connection { address: String, error: NetError },
    #[error("{address}: {rejection}")]
    Rejected { address: String, rejection: Rejection },
    #[error("{address}: no answer within {timeout:?}")]
    Timeout { address: String, timeout: Duration },
    #[error("{} and {} serve in different rings; give all nodes the same --membership, --etcd-prefix and secret, and stop the nodes of a replaced membership store", addresses[0], addresses[1])]
    DifferentRings { addresses: [SocketAddr; 2] },
    #[error("the purge is recorded and continues without this call; {0}")]
    PurgePending(PurgeWait),
    #[error(
        "removed {copy_count} copies, but nodes of an earlier release still run; purge them with that release's command"
    )]
    OldRing { copy_count: u64 },
}

impl AdminError {
    /// Whether another node could give another answer.
    fn is_node_specific(&self) -> bool {
        matches!(
            self,
            Self::Connection { .. }
                | Self::Rejected { rejection: Rejection::Failed(_) | Rejection::Overloaded, .. }
        )
    }
}

/// A seed's answer to [`Request::GetRing`].
struct Seed {
    address: String,
    /// The one of the seed's socket addresses that has answered.
    target: SocketAddr,
    offer: RingOffer,
    grant: Option<LeaseGrant>,
    /// Whether another seed has refused this protocol version.
    has_incompatible_peer: bool,
}

pub(crate) async fn send_request(
    address: &str,
    security: &ClientSecurity,
    request: &Request,
) -> Result<Reply, NetError> {
    Ok(connect(address, security).await?.call::<Response>(request).await?.reply)
}

pub(crate) async fn request_ring(address: &str, security: &ClientSecurity) -> Result<RingOffer, NetError> {
    Ok(query_ring(connect(address, security)).await?.0)
}

async fn query_ring(
    connection: impl Future<Output = Result<Connection, NetError>>,
) -> Result<(RingOffer, Option<LeaseGrant>), NetError> {
    let sent_at = read_clock();
    let Reply::Ring { ring, grant } = connection.await?.call::<Response>(&Request::GetRing).await?.reply
    else {
        return Err(UNEXPECTED_REPLY);
    };
    Ok((RingOffer::new(ring, grant, sent_at, read_clock()), grant))
}

async fn limit_time<T>(
    address: &str,
    timeout: Duration,
    request: impl Future<Output = Result<T, NetError>>,
) -> Result<T, AdminError> {
    let address = address.to_owned();
    match tokio::time::timeout(timeout, request).await {
        Ok(result) => result.map_err(|error| AdminError::Connection { address, error }),
        Err(_) => Err(AdminError::Timeout { address, timeout }),
    }
}

fn describe_reply(address: &str, reply: Reply) -> AdminError {
    let address = address.to_owned();
    match reply {
        Reply::Rejected(rejection) => AdminError::Rejected { address, rejection },
        _ => AdminError::Connection { address, error: UNEXPECTED_REPLY },
    }
}

/// Asks each socket address of the seed `address` for its ring, and sends each result to `results`.
async fn query_seed(
    address: String,
    security: ClientSecurity,
    timeout: Duration,
    results: UnboundedSender<Result<Seed, AdminError>>,
) {
    let started_at = Instant::now();
    let targets = match limit_time(&address, timeout, async { Ok(resolve_address(&address).await?) }).await {
        Ok(targets) => targets,
        Err(error) => {
            _ = results.send(Err(error));
            return;
        }
    };
    let remaining_time =
        timeout.saturating_sub(Duration::from_millis(started_at.elapsed().as_millis() as u64));
    let mut requests = JoinSet::new();
    for target in targets {
        let (address, security, results) = (address.clone(), security.clone(), results.clone());
        requests.spawn(async move {
            let request = query_ring(Connection::open_to_target(target, &address, &security));
            let result = limit_time(&address, remaining_time, request).await;
            _ = results.send(result.map(|(offer, grant)| Seed {
                address,
                target,
                offer,
                grant,
                has_incompatible_peer: false,
            }));
        });
    }
    requests.join_all().await;
}

/// Returns the seed with the best ring: confirmed if possible, then the newest.
async fn find_best_seed(
    config: &ClientConfig,
    timeout: Duration,
    grace_period: Duration,
) -> Result<Seed, AdminError> {
    let (sender, mut results) = unbounded_channel();
    let requests = config
        .seeds
        .iter()
        .map(move |seed| query_seed(seed.clone(), config.to_security(), timeout, sender.clone()));
    let _requests = JoinSet::from_iter(requests);
    let rank = |result: &Result<Seed, _>| match result {
        Ok(Seed { offer, .. }) => (2, offer.confirming_epoch.is_some(), offer.ring.version.revision),
        Err(AdminError::NoSeeds | AdminError::Connection { error: NetError::Io(_), .. }) => (0, false, 0),
        Err(_) => (1, false, 0),
    };
    let mut best = Err(AdminError::NoSeeds);
    let (mut wait_limit, mut has_incompatible_peer) = (Duration::MAX, false);
    while let Ok(Some(result)) = tokio::time::timeout(wait_limit, results.recv()).await {
        has_incompatible_peer |= matches!(&result, Err(AdminError::Connection { error, .. }) if error.get_label() == "version_mismatch");
        if let (Ok(first), Ok(second)) = (&best, &result)
            && let [Some(epoch), Some(other)] = [first, second].map(|seed: &Seed| seed.offer.confirming_epoch)
            && epoch.generation != other.generation
        {
            return Err(AdminError::DifferentRings { addresses: [first.target, second.target] });
        }
        if rank(&result) >= rank(&best) {
            best = result;
        }
        if let Ok(Seed { offer, .. }) = &best {
            wait_limit = offer.confirming_epoch.map_or(LONG_SEED_GRACE_PERIOD, |_| grace_period);
        }
    }
    best.map(|seed| Seed { has_incompatible_peer, ..seed })
}

/// Returns the newest ring that a seed offers.
pub async fn fetch_ring(config: &ClientConfig, timeout: Duration) -> Result<Arc<Ring>, AdminError> {
    Ok(find_best_seed(config, timeout, SEED_GRACE_PERIOD).await?.offer.ring)
}

/// Returns the JSON status of the node at `address`.
pub async fn fetch_status(
    address: &str,
    config: &ClientConfig,
    timeout: Duration,
) -> Result<String, AdminError> {
    fetch_json(address, &Request::GetStatus, config, timeout).await
}

/// Returns, as JSON, what the node at `address` knows about the misses of `tenant`.
pub async fn fetch_evidence(
    address: &str,
    tenant: &str,
    config: &ClientConfig,
    timeout: Duration,
) -> Result<String, AdminError> {
    fetch_json(address, &Request::GetEvidence { tenant: tenant.into() }, config, timeout).await
}

async fn fetch_json(
    address: &str,
    request: &Request,
    config: &ClientConfig,
    timeout: Duration,
) -> Result<String, AdminError> {
    match limit_time(address, timeout, send_request(address, &config.to_security(), request)).await? {
        Reply::Status { json } => Ok(json),
        reply => Err(describe_reply(address, reply)),
    }
}
