//! The caller's side of a purge: failover, and repetition while the purge waits.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::message::purge::{PurgeReply, PurgeRequest, PurgeWait};
use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::ring::{MemberState, Ring, RingVersion};
use kvfence_net::Connection;
use rand::seq::IteratorRandom;

use super::{
    AdminError, LONG_SEED_GRACE_PERIOD, SEED_GRACE_PERIOD, Seed, describe_reply, find_best_seed, limit_time,
};
use crate::config::ClientConfig;

/// A node answers a purge within two of its leases. After this many, another node repeats it.
const STALL_LEASE_COUNT: u32 = 3;
/// The same limit for a node without a lease.
const STALL_TIMEOUT_WITHOUT_LEASE: Duration = Duration::from_secs(2);
/// The members that can repeat a purge, besides the seeds.
const EXTRA_SEED_COUNT: usize = 3;
/// How long a purge that has failed on all seeds waits for a ring with members that have started since.
const RING_REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// A ring that arrives later may lack nodes that were members at the start of the call, so no statement covers it.
const MAX_STATEMENT_AGE: Duration = Duration::from_secs(5);

/// A purge with all of its options.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct PurgeCall {
    /// The blocks' tenant.
    pub tenant: Arc<str>,
    /// The blocks' model version; `None` matches all.
    pub model_version: Option<Arc<str>>,
    /// The time after which the call fails.
    pub timeout: Duration,
    /// Whether `timeout` counts from the end of the first wait of each cause, and not from the start of the call.
    pub extends_timeout: bool,
    /// See [`PurgeRequest::are_old_nodes_stopped`].
    pub are_old_nodes_stopped: bool,
}

/// Removes the blocks of `tenant`, or of one of its model versions. Returns the number of removed copies once none
/// can be a hit. If the node fails or stalls, another seed or member repeats the purge. It takes effect once.
pub async fn purge(
    config: &ClientConfig,
    tenant: &str,
    model_version: Option<&str>,
    timeout: Duration,
) -> Result<u64, AdminError> {
    PurgeCall::new(tenant, model_version, timeout).run(config, |_| {}).await
}

impl PurgeCall {
    /// Returns the call that [`purge`] runs.
    pub fn new(tenant: &str, model_version: Option<&str>, timeout: Duration) -> Self {
        let (tenant, model_version) = (tenant.into(), model_version.map(Into::into));
        Self { tenant, model_version, timeout, extends_timeout: false, are_old_nodes_stopped: false }
    }

    /// Like [`purge`], and passes each wait that a node announces to `report_wait`.
    pub async fn run(
        &self,
        config: &ClientConfig,
        mut report_wait: impl FnMut(PurgeWait),
    ) -> Result<u64, AdminError> {
        let mut deadline = Deadline { started_at: Instant::now(), timeout: self.timeout };
        let statement_end = deadline.started_at + MAX_STATEMENT_AGE;
        let covers_ring = |ring: &Ring| {
            self.are_old_nodes_stopped
                && ring.version != RingVersion::default()
                && Instant::now() < statement_end
        };
        let mut seed = find_best_seed(config, self.timeout, LONG_SEED_GRACE_PERIOD).await?;
        let has_incompatible_seed = seed.has_incompatible_peer;
        let mut request = PurgeRequest {
            tenant: self.tenant.clone(),
            model_version: self.model_version.clone(),
            call_id: rand::random(),
            ring_version: seed.offer.ring.version,
            are_old_nodes_stopped: covers_ring(&seed.offer.ring),
            may_purge_all_tenants: false,
        };
        let (mut last_wait, mut causes) = (None, HashSet::new());
        loop {
            let ring = seed.offer.ring.clone();
            let config = add_member_seeds(config, &ring);
            let failure = match purge_with_failover(seed, config.clone(), &request, deadline).await {
                Ok(PurgeReply::Complete { copy_count, has_old_ring })
                    if has_old_ring || has_incompatible_seed =>
                {
                    return Err(AdminError::OldRing { copy_count });
                }
                Ok(PurgeReply::Complete { copy_count, .. }) => return Ok(copy_count),
                Ok(PurgeReply::Waiting(wait)) => {
                    if self.extends_timeout && causes.insert(std::mem::discriminant(&wait.cause)) {
                        deadline.extend(self.timeout.saturating_add(wait.remaining));
                    }
                    last_wait = Some(wait);
                    report_wait(wait);
                    None
                }
                Err(error) if error.is_node_specific() => Some(error),
                Err(error) => return Err(explain_timeout(error, last_wait)),
            };
            let refresh_timeout = RING_REFRESH_TIMEOUT.min(deadline.get_remaining_time());
            seed = match (find_best_seed(&config, refresh_timeout, SEED_GRACE_PERIOD).await, failure) {
                // Nodes refuse a call from another generation, so no attempt has taken effect in this one.
                (Ok(seed), _) if seed.offer.ring.version.generation != request.ring_version.generation => {
                    // A statement about the previous generation does not cover its members, which may now be hidden.
                    request.are_old_nodes_stopped =
                        request.ring_version == RingVersion::default() && covers_ring(&seed.offer.ring);
                    request.ring_version = seed.offer.ring.version;
                    seed
                }
                // In a rolling restart, each attempt can fail because its node stops next. New members can repeat it.
                (Ok(seed), Some(_)) if has_new_member(&seed.offer.ring, &ring) => seed,
                (_, Some(error)) | (Err(error), None) => return Err(explain_timeout(error, last_wait)),
                (Ok(seed), None) => seed,
            };
        }
    }
}

/// A timeout and its start. Unlike an `Instant`, it can hold `Duration::MAX`.
#[derive(Clone, Copy)]
struct Deadline {
    started_at: Instant,
    timeout: Duration,
}

impl Deadline {
    fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.started_at.elapsed())
    }

    /// Makes the remaining time at least `duration`.
    fn extend(&mut self, duration: Duration) {
        *self = Self { started_at: Instant::now(), timeout: duration.max(self.get_remaining_time()) };
    }
}

fn explain_timeout(error: AdminError, last_wait: Option<PurgeWait>) -> AdminError {
    match (error, last_wait) {
        (AdminError::Timeout { .. }, Some(wait)) => AdminError::PurgePending(wait),
        (error, _) => error,
    }
}

fn add_member_seeds(config: &ClientConfig, ring: &Ring) -> ClientConfig {
    // A member that leaves is in standby, and refuses a purge.
    let members = ring.members.iter().filter(|member| member.state != MemberState::Standby);
    let members = members.choose_multiple(&mut rand::rng(), EXTRA_SEED_COUNT);
    let mut config = config.clone();
    config.seeds.extend(members.iter().map(|member| member.address.to_string()));
    config
}

fn has_new_member(ring: &Ring, previous: &Ring) -> bool {
    let incarnations: HashSet<_> = previous.members.iter().map(|member| member.epoch.incarnation).collect();
    ring.members.iter().any(|member| !incarnations.contains(&member.epoch.incarnation))
}

/// Sends `request` to `seed`, and then to the best of the other seeds. The first success of either counts.
async fn purge_with_failover(
    Seed { address, target, grant, .. }: Seed,
    mut config: ClientConfig,
    request: &PurgeRequest,
    deadline: Deadline,
) -> Result<PurgeReply, AdminError> {
    let security = config.to_security();
    let call = async {
        let mut connection = Connection::open_to_target(target, &address, &security).await?;
        Ok(connection.call::<Response>(&Request::Purge(request.clone())).await?.reply)
    };
    let mut attempt = pin!(async {
        match limit_time(&address, deadline.get_remaining_time(), call).await? {
            Reply::Purge(reply) => Ok(reply),
            reply => Err(describe_reply(&address, reply)),
        }
    });
    config.seeds.retain(|seed| *seed != address);
    let mut failover = Box::pin(async {
        let seed = find_best_seed(&config, deadline.get_remaining_time(), SEED_GRACE_PERIOD).await?;
        purge_with_failover(seed, config, request, deadline).await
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
