//! Requests that are not about blocks. Each opens a connection of its own.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::{Rejection, Reply, Request, Response};
use kvfence_core::ring::Ring;
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, NetError, connect};
use tokio::task::JoinSet;

use crate::config::ClientConfig;
use crate::state::RingOffer;

const UNEXPECTED_REPLY: NetError = NetError::Protocol("the reply does not fit the request");
/// How long [`fetch_ring`] waits for further seeds once one has answered.
const SEED_GRACE_PERIOD: Duration = Duration::from_millis(100);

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
}

pub(crate) async fn send_request(
    address: &str,
    security: &ClientSecurity,
    request: &Request,
) -> Result<Reply, NetError> {
    Ok(connect(address, security).await?.call::<Response>(request).await?.reply)
}

pub(crate) async fn request_ring(address: &str, security: &ClientSecurity) -> Result<RingOffer, NetError> {
    let sent_at = read_clock();
    let Reply::Ring { ring, grant } = send_request(address, security, &Request::GetRing).await? else {
        return Err(UNEXPECTED_REPLY);
    };
    Ok(RingOffer::new(ring, grant, sent_at, read_clock()))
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

/// Returns the seed with the best ring: confirmed if possible, then the newest.
async fn find_best_seed(config: &ClientConfig, timeout: Duration) -> Result<(String, RingOffer), AdminError> {
    let mut requests = JoinSet::new();
    for seed in &config.seeds {
        let (seed, security) = (seed.clone(), config.to_security());
        requests.spawn(async move {
            limit_time(&seed, timeout, request_ring(&seed, &security)).await.map(|offer| (seed, offer))
        });
    }
    let rank = |result: &Result<(String, RingOffer), _>| {
        result.as_ref().ok().map(|(_, offer)| (offer.confirming_epoch.is_some(), offer.ring.version.revision))
    };
    let mut best = Err(AdminError::NoSeeds);
    let mut wait_limit = Duration::MAX;
    while let Ok(Some(Ok(result))) = tokio::time::timeout(wait_limit, requests.join_next()).await {
        if rank(&result) >= rank(&best) {
            best = result;
        }
        if best.is_ok() {
            wait_limit = SEED_GRACE_PERIOD;
        }
    }
    best
}

/// Returns the newest ring that a seed offers.
pub async fn fetch_ring(config: &ClientConfig, timeout: Duration) -> Result<Arc<Ring>, AdminError> {
    Ok(find_best_seed(config, timeout).await?.1.ring)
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
/// hit. If a seed fails and another repeats the purge, the number omits what the first attempt removed.
pub async fn purge(
    config: &ClientConfig,
    tenant: &str,
    model_version: Option<&str>,
    timeout: Duration,
) -> Result<u64, AdminError> {
    let request = Request::Purge { tenant: tenant.into(), model_version: model_version.map(Into::into) };
    let (mut config, started_at) = (config.clone(), std::time::Instant::now());
    loop {
        let timeout = timeout.saturating_sub(started_at.elapsed());
        let (address, _) = find_best_seed(&config, timeout).await?;
        let error = match limit_time(
            &address,
            timeout,
            send_request(&address, &config.to_security(), &request),
        )
        .await
        {
            Ok(Reply::Purged { block_count }) => return Ok(block_count),
            Ok(reply) => describe_reply(&address, reply),
            Err(error) => error,
        };
        // A purge can be repeated, so another seed takes over from one that failed.
        config.seeds.retain(|seed| *seed != address);
        let is_seed_at_fault = matches!(
            error,
            AdminError::Connection { .. } | AdminError::Rejected { rejection: Rejection::Failed(_), .. }
        );
        if !is_seed_at_fault || config.seeds.is_empty() {
            return Err(error);
        }
    }
}
