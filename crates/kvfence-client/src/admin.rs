//! Requests that are not about blocks. Each opens a connection of its own.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Rejection, Reply, Request, Response};
use kvfence_core::ring::Ring;
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, Connection, NetError, connect, resolve_address};
use rand::seq::IteratorRandom;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use crate::config::ClientConfig;
use crate::state::RingOffer;

const UNEXPECTED_REPLY: NetError = NetError::Protocol("the reply does not fit the request");
/// How long [`fetch_ring`] waits for further seeds once one has answered with a lease.
const SEED_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// The same while only seeds without a lease have answered, and before a purge, which must not miss a second ring.
const LONG_SEED_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// A purge takes less than two of its node's leases. After this many, another node repeats it.
const STALL_LEASE_COUNT: u32 = 3;
/// The same limit for a node without a lease.
const STALL_TIMEOUT_WITHOUT_LEASE: Duration = Duration::from_secs(2);
/// The members that can repeat a purge, besides the seeds.
const EXTRA_SEED_COUNT: usize = 3;
/// How long a purge that has failed on all seeds waits for a ring with members that have started since.
const RING_REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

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
    #[error("{} and {} serve in different rings; give all nodes the same --membership and --etcd-prefix", addresses[0], addresses[1])]
    DifferentRings { addresses: [SocketAddr; 2] },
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
            _ = results.send(result.map(|(offer, grant)| Seed { address, target, offer, grant }));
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
    let mut wait_limit = Duration::MAX;
    while let Ok(Some(result)) = tokio::time::timeout(wait_limit, results.recv()).await {
        // The leases of one generation end before those of its successor begin.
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
    best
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
    match limit_time(address, timeout, send_request(address, &config.to_security(), &Request::GetStatus))
        .await?
    {
        Reply::Status { json } => Ok(json),
        reply => Err(describe_reply(address, reply)),
    }
}

/// Removes the blocks of `tenant`, or of one of its model versions. Returns their number once none can be a
/// hit. If the node fails or stalls, another seed or member repeats the purge. It takes effect once.
pub async fn purge(
    config: &ClientConfig,
    tenant: &str,
    model_version: Option<&str>,
    timeout: Duration,
) -> Result<u64, AdminError> {
    let (mut config, started_at) = (config.clone(), Instant::now());
    let mut seed = find_best_seed(&config, timeout, LONG_SEED_GRACE_PERIOD).await?;
    let (call_id, mut ring_version) = (rand::random(), seed.offer.ring.version);
    loop {
        let request = Request::PurgeOnce {
            tenant: tenant.into(),
            model_version: model_version.map(Into::into),
            call_id,
            ring_version,
        };
        let ring = seed.offer.ring.clone();
        // A draining member has weight 0, and refuses a purge.
        let members = ring.members.iter().filter(|member| member.weight > 0);
        let members = members.choose_multiple(&mut rand::rng(), EXTRA_SEED_COUNT);
        config.seeds.extend(members.iter().map(|member| member.address.to_string()));
        let error = match purge_with_failover(seed, config.clone(), &request, (started_at, timeout)).await {
            Err(error) if error.is_node_specific() => error,
            result => return result,
        };
        // In a rolling restart, each attempt can fail because its node stops next. The new members can repeat it.
        let refresh_timeout = RING_REFRESH_TIMEOUT.min(timeout.saturating_sub(started_at.elapsed()));
        seed = match find_best_seed(&config, refresh_timeout, SEED_GRACE_PERIOD).await {
            // Nodes refuse a call from another generation, so no attempt has taken effect in this one.
            Ok(seed) if seed.offer.ring.version.generation != ring_version.generation => {
                ring_version = seed.offer.ring.version;
                seed
            }
            Ok(seed) if has_new_member(&seed.offer.ring, &ring) => seed,
            _ => return Err(error),
        };
    }
}

fn has_new_member(ring: &Ring, previous: &Ring) -> bool {
    let incarnations: HashSet<_> = previous.members.iter().map(|member| member.epoch.incarnation).collect();
    ring.members.iter().any(|member| !incarnations.contains(&member.epoch.incarnation))
}

async fn send_purge(
    target: SocketAddr,
    address: &str,
    security: &ClientSecurity,
    request: &Request,
) -> Result<Reply, NetError> {
    let open_connection = || Connection::open_to_target(target, address, security);
    let mut connection = open_connection().await?;
    let request_id = connection.sender.allocate_request_id();
    connection.sender.queue(request_id, request, 0);
    connection.sender.flush().await?;
    loop {
        let frame = connection.receiver.receive::<Response>().await?;
        match (frame.message.reply, request) {
            // A node of an earlier release cannot decode the request, and says so with request id 0.
            (Reply::Rejected(Rejection::Invalid(_)), Request::PurgeOnce { tenant, model_version, .. }) => {
                let request = Request::Purge { tenant: tenant.clone(), model_version: model_version.clone() };
                return Ok(open_connection().await?.call::<Response>(&request).await?.reply);
            }
            (reply, _) if frame.request_id == request_id => return Ok(reply),
            _ => {}
        }
    }
}

/// Sends `request` to `seed`, and then to the best of the other seeds. The first success of either counts.
async fn purge_with_failover(
    Seed { address, target, grant, .. }: Seed,
    mut config: ClientConfig,
    request: &Request,
    (started_at, timeout): (Instant, Duration),
) -> Result<u64, AdminError> {
    let compute_timeout = || timeout.saturating_sub(started_at.elapsed());
    let security = config.to_security();
    let mut attempt = pin!(async {
        match limit_time(&address, compute_timeout(), send_purge(target, &address, &security, request))
            .await?
        {
            Reply::Purged { block_count } => Ok(block_count),
            reply => Err(describe_reply(&address, reply)),
        }
    });
    config.seeds.retain(|seed| *seed != address);
    let mut failover = Box::pin(async {
        let seed = find_best_seed(&config, compute_timeout(), SEED_GRACE_PERIOD).await?;
        purge_with_failover(seed, config, request, (started_at, timeout)).await
    });
    let stall_timeout =
        grant.map_or(STALL_TIMEOUT_WITHOUT_LEASE, |grant| grant.remaining.saturating_mul(STALL_LEASE_COUNT));
    let result = match tokio::time::timeout(stall_timeout, &mut attempt).await {
        Ok(result) => result,
        Err(_) => tokio::select! {
            result = &mut attempt => result,
            result = &mut failover => return if result.is_ok() { result } else { attempt.await },
        },
    };
    match result {
        Err(error) if error.is_node_specific() => failover.await.or(Err(error)),
        result => result,
    }
}
