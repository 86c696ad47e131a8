//! Which writers may commit each key that is being written.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::time::Timestamp;

/// The most concurrent reservations of one key.
const MAX_CLAIMS_PER_KEY: usize = 2;
/// A writer without progress for this long no longer keeps other writers out.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A writer is the only one for at most this long, so that a slow writer cannot hold a key.
const EXCLUSIVE_PERIOD: Duration = Duration::from_millis(900);

/// The time of a writer's last activity. Its address identifies the claim.
pub(super) struct Progress(AtomicU64);

impl Progress {
    pub(super) fn record(&self, now: Timestamp) {
        self.0.store(now.duration_since(Timestamp::ZERO).as_nanos() as u64, Ordering::Relaxed);
    }

    pub(super) fn get_time(&self) -> Timestamp {
        Timestamp::from_origin(Duration::from_nanos(self.0.load(Ordering::Relaxed)))
    }
}

struct Claim {
    namespace: Namespace,
    created_at: Timestamp,
    progress: Arc<Progress>,
}

impl Claim {
    fn is_stalled(&self, now: Timestamp) -> bool {
        now >= self.progress.get_time() + STALL_TIMEOUT
    }
}

/// The claims by block id. A reservation whose claim is gone keeps its memory but cannot commit.
#[derive(Default)]
pub(super) struct ClaimTable(HashMap<BlockId, Vec<Claim>>);

impl ClaimTable {
    /// Whether other writers keep a new one out.
    pub(super) fn is_in_progress(&self, id: BlockId, now: Timestamp) -> bool {
        let Some(claims) = self.0.get(&id) else { return false };
        let mut active_claims = claims.iter().filter(|claim| !claim.is_stalled(now));
        active_claims.clone().count() >= MAX_CLAIMS_PER_KEY
            || active_claims.any(|claim| now < claim.created_at + EXCLUSIVE_PERIOD)
    }

    /// Adds a claim. At the limit, it replaces the claim that has been inactive for longest.
    pub(super) fn insert(&mut self, id: BlockId, namespace: Namespace, now: Timestamp) -> Arc<Progress> {
        let claims = self.0.entry(id).or_default();
        if claims.len() >= MAX_CLAIMS_PER_KEY {
            claims.sort_by_cached_key(|claim| claim.progress.get_time());
            claims.remove(0);
        }
        let progress = Arc::new(Progress(AtomicU64::new(0)));
        progress.record(now);
        claims.push(Claim { namespace, created_at: now, progress: progress.clone() });
        progress
    }

    /// Removes a claim and returns whether it was still there.
    pub(super) fn remove(&mut self, id: BlockId, progress: &Arc<Progress>) -> bool {
        let Some(claims) = self.0.get_mut(&id) else { return false };
        let was_present = claims.extract_if(.., |claim| Arc::ptr_eq(&claim.progress, progress)).count() > 0;
        if claims.is_empty() {
            self.0.remove(&id);
        }
        was_present
    }

    /// Removes the claims whose namespace satisfies `is_match`.
    pub(super) fn revoke(&mut self, is_match: impl Fn(&Namespace) -> bool) {
        self.0.retain(|_, claims| {
            claims.retain(|claim| !is_match(&claim.namespace));
            !claims.is_empty()
        });
    }
}
