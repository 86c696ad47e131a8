//! Which writers may commit each key that is being written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::first_child::FirstChild;
use kvfence_core::message::Refusal;
use kvfence_core::time::Timestamp;

use super::age::AgeOrigin;
use super::partition::Partition;
use super::ring_view::TargetCheck;
use crate::arena::{Evacuation, Extent};

/// The most concurrent reservations of one key.
const MAX_CLAIMS_PER_KEY: usize = 2;
/// A writer without progress for this long no longer keeps other writers out.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A writer is the only one for at most this long, so that a slow writer cannot hold a key.
const EXCLUSIVE_PERIOD: Duration = Duration::from_millis(900);

/// The holder of an open put, which another thread can abort.
pub(super) trait Abortable: Send + Sync {
    /// Releases the put, whose commit then gets `refusal`.
    fn abort(&self, refusal: Refusal);
    /// Erases the bytes of removed blocks that the writer has not overwritten yet.
    fn erase_stale_bytes(&self);
    /// Like [`Evacuation::move_extent`], for the put's memory. It does not wait for a writer, which may wait for the caller.
    fn try_move_extent(&self, evacuation: &mut Evacuation, extent: Extent, id: BlockId) -> bool;
}

pub(super) type PutHandle = Weak<dyn Abortable>;

/// Aborts the put in `slot`, if it is still open. The caller must not hold the store's lock.
pub(super) fn abort_put(slot: PutHandle) {
    if let Some(slot) = slot.upgrade() {
        slot.abort(Refusal::UnknownReservation);
    }
}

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

/// A block's position within a store call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StorePosition {
    pub(super) store_id: u64,
    pub(super) position: u32,
}

struct Claim {
    partition: Arc<Partition>,
    check: TargetCheck,
    age_origin: AgeOrigin,
    created_at: Timestamp,
    progress: Arc<Progress>,
    slot: PutHandle,
    /// Set once the claim counts towards a quota.
    charged_position: Option<StorePosition>,
}

impl Claim {
    /// Whether another writer may take the claim.
    fn is_stalled(&self, now: Timestamp) -> bool {
        now >= self.progress.get_time() + STALL_TIMEOUT || self.partition.is_purged()
    }
}

#[derive(Default)]
struct KeyClaims {
    claims: Vec<Claim>,
    /// The commit takes it over.
    first_child: FirstChild,
}

/// The claims by block id. A reservation whose claim is gone cannot commit. Methods that take a claim
/// from its writer return its slot, so that the caller can abort the put outside its lock.
#[derive(Default)]
pub(super) struct ClaimTable {
    by_id: BTreeMap<BlockId, KeyClaims>,
    /// The `charged_position` of each claim that has one.
    charged_positions: BTreeSet<(StorePosition, BlockId)>,
}

impl ClaimTable {
    fn get_claims(&self, id: BlockId) -> &[Claim] {
        self.by_id.get(&id).map_or(&[], |entry| &entry.claims)
    }

    /// Whether a writer in its exclusive period keeps a new one out.
    pub(super) fn is_exclusive(&self, id: BlockId, now: Timestamp) -> bool {
        let mut claims = self.get_claims(id).iter();
        claims.any(|claim| !claim.is_stalled(now) && now < claim.created_at + EXCLUSIVE_PERIOD)
    }

    /// Returns the age origin of each of the key's claims that is not purged.
    pub(super) fn iterate_age_origins(&self, id: BlockId) -> impl Iterator<Item = AgeOrigin> {
        self.get_claims(id).iter().filter(|claim| !claim.partition.is_purged()).map(|claim| claim.age_origin)
    }

    /// Returns the slot of each of the key's claims.
    pub(super) fn iterate_slots(&self, id: BlockId) -> impl Iterator<Item = PutHandle> {
        self.get_claims(id).iter().map(|claim| claim.slot.clone())
    }

    /// Returns the check by which each claim was granted.
    pub(super) fn iterate_checks(&self) -> impl Iterator<Item = TargetCheck> {
        self.by_id.values().flat_map(|entry| &entry.claims).map(|claim| claim.check)
    }

    /// Returns the first child of a key that has a claim.
    pub(super) fn get_first_child(&mut self, id: BlockId) -> Option<&mut FirstChild> {
        self.by_id.get_mut(&id).map(|entry| &mut entry.first_child)
    }

    /// Removes the claim that has been inactive for longest, if it is stalled.
    pub(super) fn revoke_stalled(&mut self, id: BlockId, now: Timestamp) -> Option<PutHandle> {
        let stalled_claims = self.get_claims(id).iter().filter(|claim| claim.is_stalled(now));
        let claim = stalled_claims.min_by_key(|claim| claim.progress.get_time())?;
        let (progress, slot) = (claim.progress.clone(), claim.slot.clone());
        self.remove(id, &progress);
        Some(slot)
    }

    /// Records that a claim counts towards a quota.
    pub(super) fn record_charge(&mut self, id: BlockId, progress: &Arc<Progress>, position: StorePosition) {
        let mut claims = self.by_id.get_mut(&id).into_iter().flat_map(|entry| &mut entry.claims);
        if let Some(claim) = claims.find(|claim| Arc::ptr_eq(&claim.progress, progress)) {
            claim.charged_position = Some(position);
            self.charged_positions.insert((position, id));
        }
    }

    /// Returns the position and the slot of the deepest charged claim behind `position` in the same store call.
    pub(super) fn find_deepest_charge(&self, position: StorePosition) -> Option<(u32, PutHandle)> {
        let end = (StorePosition { position: u32::MAX, ..position }, BlockId::MAX);
        let &(deepest, id) =
            self.charged_positions.range(..=end).next_back().filter(|entry| entry.0 > position)?;
        let claim = self.get_claims(id).iter().find(|claim| claim.charged_position == Some(deepest));
        claim.map(|claim| (deepest.position, claim.slot.clone()))
    }

    /// Whether the key takes no further claim.
    pub(super) fn is_full(&self, id: BlockId) -> bool {
        self.get_claims(id).len() >= MAX_CLAIMS_PER_KEY
    }

    /// Adds a claim to a key that is not full.
    pub(super) fn insert(
        &mut self,
        id: BlockId,
        partition: Arc<Partition>,
        (check, age_origin): (TargetCheck, AgeOrigin),
        slot: PutHandle,
        now: Timestamp,
    ) -> Arc<Progress> {
        let progress = Arc::new(Progress(AtomicU64::new(0)));
        progress.record(now);
        let claim = Claim {
            partition,
            check,
            age_origin,
            created_at: now,
            progress: progress.clone(),
            slot,
            charged_position: None,
        };
        self.by_id.entry(id).or_default().claims.push(claim);
        progress
    }

    /// Removes a claim. Returns the key's first child if the claim was still there.
    pub(super) fn remove(&mut self, id: BlockId, progress: &Arc<Progress>) -> Option<FirstChild> {
        let KeyClaims { claims, first_child } = self.by_id.get_mut(&id)?;
        let claim = claims.remove(claims.iter().position(|claim| Arc::ptr_eq(&claim.progress, progress))?);
        claim.charged_position.inspect(|&position| _ = self.charged_positions.remove(&(position, id)));
        let first_child = *first_child;
        if claims.is_empty() {
            self.by_id.remove(&id);
        }
        Some(first_child)
    }

    /// Returns the slots of the claims that are at least `min_age` old.
    pub(super) fn list_slots(&self, min_age: Duration, now: Timestamp) -> Vec<PutHandle> {
        let claims = self.by_id.values().flat_map(|entry| &entry.claims);
        claims.filter(|claim| now >= claim.created_at + min_age).map(|claim| claim.slot.clone()).collect()
    }

    /// Removes the claims of purged partitions.
    pub(super) fn revoke_purged(&mut self) -> Vec<PutHandle> {
        let mut slots = Vec::new();
        self.by_id.retain(|&id, KeyClaims { claims, .. }| {
            for claim in claims.extract_if(.., |claim| claim.partition.is_purged()) {
                claim
                    .charged_position
                    .inspect(|&position| _ = self.charged_positions.remove(&(position, id)));
                slots.push(claim.slot);
            }
            !claims.is_empty()
        });
        slots
    }
}
