//! Which writers may commit each key that is being written.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::time::Timestamp;

use super::block::PutSlot;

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

    pub(super) fn is_stalled(&self, now: Timestamp) -> bool {
        now >= self.get_time() + STALL_TIMEOUT
    }
}

struct Claim {
    namespace: Namespace,
    created_at: Timestamp,
    progress: Arc<Progress>,
    slot: Weak<PutSlot>,
}

/// The claims by block id. A reservation whose claim is gone cannot commit. Methods that take a claim
/// from its writer return its slot, so that the caller can abort the put outside its lock.
#[derive(Default)]
pub(super) struct ClaimTable(HashMap<BlockId, Vec<Claim>>);

impl ClaimTable {
    /// Whether a writer in its exclusive period keeps a new one out.
    pub(super) fn is_exclusive(&self, id: BlockId, now: Timestamp) -> bool {
        let mut claims = self.0.get(&id).into_iter().flatten();
        claims.any(|claim| !claim.progress.is_stalled(now) && now < claim.created_at + EXCLUSIVE_PERIOD)
    }

    /// Removes the claim that has been inactive for longest, if it is stalled.
    pub(super) fn revoke_stalled(&mut self, id: BlockId, now: Timestamp) -> Option<Weak<PutSlot>> {
        let stalled_claims = self.0.get(&id)?.iter().filter(|claim| claim.progress.is_stalled(now));
        let claim = stalled_claims.min_by_key(|claim| claim.progress.get_time())?;
        let (progress, slot) = (claim.progress.clone(), claim.slot.clone());
        self.remove(id, &progress);
        Some(slot)
    }

    /// Whether the key takes no further claim.
    pub(super) fn is_full(&self, id: BlockId) -> bool {
        self.0.get(&id).is_some_and(|claims| claims.len() >= MAX_CLAIMS_PER_KEY)
    }

    /// Adds a claim to a key that is not full.
    pub(super) fn insert(
        &mut self,
        id: BlockId,
        namespace: Namespace,
        slot: Weak<PutSlot>,
        now: Timestamp,
    ) -> Arc<Progress> {
        let progress = Arc::new(Progress(AtomicU64::new(0)));
        progress.record(now);
        self.0.entry(id).or_default().push(Claim {
            namespace,
            created_at: now,
            progress: progress.clone(),
            slot,
        });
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
    pub(super) fn revoke(&mut self, is_match: impl Fn(&Namespace) -> bool) -> Vec<Weak<PutSlot>> {
        let mut slots = Vec::new();
        self.0.retain(|_, claims| {
            slots.extend(claims.extract_if(.., |claim| is_match(&claim.namespace)).map(|claim| claim.slot));
            !claims.is_empty()
        });
        slots
    }
}
