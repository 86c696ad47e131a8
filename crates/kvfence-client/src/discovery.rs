//! Keeps the client's ring current. Nodes announce changes; polling covers lost announcements.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::ring::Ring;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::admin::{RingOffer, request_ring};
use crate::outcome::Reason;
use crate::router::Router;

const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a refresh. It doubles, up to `MAX_RETRY_INTERVAL`, while refreshes fail.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// All clients hear of a change from the same node at the same time. A random delay spreads their
/// requests over the nodes that have announced it by then. It grows with the size of the ring.
const REFRESH_DELAY_PER_MEMBER: Duration = Duration::from_millis(1);
const MAX_REFRESH_DELAY: Duration = Duration::from_millis(500);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// The next candidate is asked if the earlier ones have not answered after this long.
const HEDGE_DELAY: Duration = Duration::from_millis(30);
/// The number of members that one refresh may ask, besides the hint and the seeds.
const MEMBER_SAMPLE_SIZE: usize = 3;
/// How long a ring from another history waits for a member to confirm the current one.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) async fn run_discovery(router: Arc<Router>) {
    let (mut retry_interval, mut last_failure) = (MIN_REFRESH_INTERVAL, None);
    loop {
        let failure = refresh_ring(&router, None).await.err();
        let interval = if let Some(reason) = failure {
            if last_failure != failure {
                tracing::warn!(seeds = ?router.config.seeds, %reason, "no node confirmed a ring");
            }
            router.fail_waiting_calls(reason);
            retry_interval = (retry_interval * 2).min(MAX_RETRY_INTERVAL);
            retry_interval
        } else {
            retry_interval = MIN_REFRESH_INTERVAL;
            POLL_INTERVAL.mul_f64(rand::random_range(0.5..1.5))
        };
        last_failure = failure;
        sleep(MIN_REFRESH_INTERVAL).await;
        _ = timeout(interval, router.refresh_requested.notified()).await;
        if failure.is_none() {
            let max_delay = REFRESH_DELAY_PER_MEMBER * router.get_ring().members.len() as u32;
            sleep(max_delay.min(MAX_REFRESH_DELAY).mul_f64(rand::random())).await;
        }
    }
}

fn list_candidates(router: &Router, excluded_address: Option<&str>) -> Vec<Arc<str>> {
    let (ring, mut generator) = (router.get_ring(), rand::rng());
    let members = ring.members.choose_multiple(&mut generator, MEMBER_SAMPLE_SIZE);
    let mut seeds: Vec<Arc<str>> = router.config.seeds.iter().map(|seed| seed.as_str().into()).collect();
    seeds.shuffle(&mut generator);
    let addresses =
        router.take_refresh_hint().into_iter().chain(members.map(|member| member.address.clone()));
    addresses.chain(seeds).filter(|address| Some(&**address) != excluded_address).collect()
}

/// Asks nodes other than the one at `excluded_address` until one with a lease confirms a ring.
///
/// A newer revision of the current generation is always taken. A ring from another history (a wiped
/// or restored store) is taken only if a node with a lease offers it and none confirms the current one.
pub(crate) async fn refresh_ring(router: &Arc<Router>, excluded_address: Option<&str>) -> Result<(), Reason> {
    let mut candidates = list_candidates(router, excluded_address).into_iter();
    let mut requests = JoinSet::new();
    let (mut failure, mut foreign_ring) = (Reason::NoRing, None);
    let mut expiry = std::pin::pin!(sleep(REFRESH_TIMEOUT));
    loop {
        if let Some(address) = candidates.next() {
            let router = router.clone();
            requests.spawn(async move { request_ring(&address, &router.security).await });
        }
        let answer = tokio::select! {
            answer = requests.join_next() => answer,
            () = sleep(HEDGE_DELAY), if candidates.len() > 0 => continue,
            () = &mut expiry => None,
        };
        match answer {
            Some(Ok(Ok(RingOffer { ring, confirming_epoch }))) if !ring.members.is_empty() => {
                let offered = ring.version;
                router.install_ring(ring.clone(), |current: &Ring| {
                    current.members.is_empty()
                        || offered.generation == current.version.generation
                            && offered.revision > current.version.revision
                });
                match confirming_epoch {
                    Some(epoch) if router.check_ring(|current| current.contains_epoch(&epoch)) => {
                        return Ok(());
                    }
                    Some(_) if foreign_ring.is_none() => {
                        foreign_ring = Some(ring);
                        expiry.set(sleep(CONFIRMATION_TIMEOUT));
                    }
                    _ => {}
                }
            }
            Some(Ok(Err(error))) => {
                let reason = Reason::from(&error);
                router.metrics.count_connection_error(reason);
                // A refused handshake says more than a dead seed.
                if matches!(failure, Reason::NoRing | Reason::ConnectionFailed) {
                    failure = reason;
                }
            }
            Some(_) => {}
            None => return foreign_ring.map(|ring| router.install_ring(ring, |_| true)).ok_or(failure),
        }
    }
}
