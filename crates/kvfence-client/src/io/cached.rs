//! Finds blocks in the host cache, and has the cached blocks rechecked.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::ring::Epoch;
use kvfence_host_cache::HostCache;
use kvfence_net::ClientSecurity;

use super::call_context::CallContext;
use super::events::EventSink;
use crate::log::Logger;
use crate::state::CallId;

/// The mean time between two rounds of rechecks. A round costs a request to every node.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The first round starts once the client has a ring and its cache has attached, because the client may be short-lived.
/// It polls for that at this interval, at most this many times.
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_STARTUP_POLL_COUNT: usize = 100;
/// The time before the next rounds, which keep a restarted engine's blocks.
const SHORT_RECHECK_INTERVAL: Duration = Duration::from_secs(1);
const SHORT_ROUND_COUNT: usize = 3;
/// A round groups this many blocks at a time by node, which bounds its memory.
const RECHECK_BATCH_COUNT: usize = 2048;
/// A round asks for this many blocks in each interval. Its requests and answers pass through all I/O threads, and
/// glibc keeps for each thread the most memory that it ever used at once.
const RECHECK_BURST_COUNT: usize = 512;
const RECHECK_BURST_INTERVAL: Duration = Duration::from_millis(12);

/// Reports which of `blocks` have a copy. It is a task, because it reads files and the caller's thread must not block.
pub(super) async fn check_copies(
    sink: impl EventSink,
    cache: Arc<HostCache>,
    call: CallId,
    context: Arc<CallContext>,
    blocks: Vec<(usize, Epoch)>,
) {
    let check_block = |(index, epoch)| (index, cache.has_copy(context.get_cache_key(index, epoch)));
    let results: Vec<_> = blocks.into_iter().map(check_block).collect();
    sink.post(move |state, now| state.handle_cache_check(now, call, &results));
}

/// Limits `cache` to the tenants of the current token.
pub(super) fn update_tenants(cache: &HostCache, security: &ClientSecurity) {
    cache.set_tenants(security.get_token().as_ref().and_then(|token| token.claims().tenants.as_deref()));
}

/// Asks the owners about the cached blocks that are due, until the client is closed. It blocks its thread.
pub(super) async fn run_rechecks(
    sink: impl EventSink,
    cache: Arc<HostCache>,
    security: Arc<ClientSecurity>,
    logger: Arc<Logger>,
) {
    let mut has_reported_problem = false;
    for _ in 0..MAX_STARTUP_POLL_COUNT {
        if cache.get_status().is_attached && !sink.get_ring().members.is_empty() {
            break;
        }
        tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
    }
    for round_index in 0.. {
        let round_start = tokio::time::Instant::now();
        cache.start_maintenance();
        update_tenants(&cache, &security);
        if let Some(problem) = cache.get_status().problem.filter(|_| !has_reported_problem) {
            has_reported_problem = true;
            logger.log(move || {
                tracing::warn!(?problem, "the host cache cannot attach or grow; nodes send the blocks")
            });
        }
        let ring = sink.get_ring();
        send_rechecks(&sink, cache.list_rechecks(move |epoch| ring.contains_epoch(epoch))).await;
        let is_short = round_index < SHORT_ROUND_COUNT;
        let interval = if is_short { SHORT_RECHECK_INTERVAL } else { RECHECK_INTERVAL };
        tokio::time::sleep_until(round_start + interval.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

async fn send_rechecks(
    sink: &impl EventSink,
    mut blocks: impl Iterator<Item = (Namespace, Epoch, BlockKey)>,
) {
    let mut burst_count = 0;
    loop {
        let mut groups = HashMap::<_, Vec<_>>::new();
        for (namespace, epoch, key) in blocks.by_ref().take(RECHECK_BATCH_COUNT) {
            groups.entry((namespace, epoch)).or_default().push(key);
        }
        if groups.is_empty() {
            return;
        }
        for ((namespace, epoch), keys) in groups {
            for keys in keys.chunks(RECHECK_BURST_COUNT) {
                burst_count += keys.len();
                if burst_count > RECHECK_BURST_COUNT {
                    burst_count = keys.len();
                    tokio::time::sleep(RECHECK_BURST_INTERVAL).await;
                }
                let (namespace, keys) = (namespace.clone(), keys.to_vec());
                sink.post(move |state, now| state.handle_recheck(now, &namespace, epoch, &keys));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use kvfence_core::checksum::BlockHasher;
    use kvfence_core::message::{Commit, CommitId};
    use kvfence_core::ring::{Generation, Member, MemberState, Ring};
    use kvfence_host_cache::{CacheKey, Settings};
    use kvfence_net::clock::read_clock;
    use tokio::time::Instant;

    use super::super::events::Event;
    use super::*;

    const EPOCH: Epoch = Epoch { generation: Generation([0; 16]), revision: 1, incarnation: 1 };
    const BLOCK_BYTES: usize = 4096;

    /// Counts the recheck requests. Its ring is empty until `ring_time`.
    #[derive(Clone)]
    struct RecheckCounter {
        request_count: Arc<AtomicUsize>,
        ring_time: Instant,
    }

    impl EventSink for RecheckCounter {
        fn queue(&self, _: Event) {
            self.request_count.fetch_add(1, Ordering::Relaxed);
        }

        fn flush(&self) {}

        fn get_ring(&self) -> Arc<Ring> {
            let member = Member {
                name: "node".into(),
                address: "127.0.0.1:1".into(),
                epoch: EPOCH,
                weight: 1,
                state: MemberState::Active,
            };
            let members = (Instant::now() >= self.ring_time).then_some(member).into_iter().collect();
            Arc::new(Ring { members, ..Ring::default() })
        }
    }

    /// Returns an attached cache with one copy that is due for a recheck.
    fn create_cache_with_due_copy(directory: &std::path::Path) -> Arc<HostCache> {
        let mut settings = Settings::resolve(Some(16 << 20), Some(directory.into())).unwrap().unwrap();
        settings.timing.recheck_interval = Duration::ZERO;
        let cache = HostCache::open(settings, "test", None);
        let identity = crate::Identity::builder("acme", "v1", "fp8").block_tokens(1).block_bytes(BLOCK_BYTES);
        let keys = identity.build().unwrap().derive_keys(&[1]).unwrap();
        let cache_key =
            CacheKey { namespace: keys.identity().namespace(), key: &keys.keys()[0], epoch: EPOCH };
        let checksum = BlockHasher::new(cache_key.key).finish();
        let commit = Commit { id: CommitId(1), checksum, popularity: 1, remaining_age: None };
        let started_at = std::time::Instant::now();
        while !cache.get_status().is_attached || cache.list_rechecks(|_| true).next().is_none() {
            assert!(
                started_at.elapsed() < Duration::from_secs(30),
                "no copy is due: {:?}",
                cache.get_status()
            );
            if let Some(mut insertion) = cache.begin_insert(cache_key, &commit, read_clock()) {
                insertion.write(&[1; BLOCK_BYTES]);
                insertion.publish();
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        cache
    }

    #[tokio::test(start_paused = true)]
    async fn client_that_lives_for_200_ms_starts_a_round_of_rechecks() {
        let directory = tempfile::tempdir().unwrap();
        let cache = create_cache_with_due_copy(directory.path());
        for ring_delay in [0, 30, 180].map(Duration::from_millis) {
            let counter =
                RecheckCounter { request_count: Arc::default(), ring_time: Instant::now() + ring_delay };
            let rechecks = run_rechecks(counter.clone(), cache.clone(), Arc::default(), Arc::default());
            _ = tokio::time::timeout(Duration::from_millis(200), rechecks).await;
            assert_eq!(counter.request_count.load(Ordering::Relaxed), 1, "ring_delay is {ring_delay:?}");
        }
    }
}
