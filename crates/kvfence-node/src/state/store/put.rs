//! Reserves the blocks of a run.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::eviction::PutContext;
use kvfence_core::first_child::LaterKey;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::{Refusal, ReserveRequest};
use kvfence_core::time::Timestamp;

use super::age::AgeOrigin;
use super::block::BlockName;
use super::block_store::{BlockStore, State};
use super::claims::{PutHandle, abort_put};
use super::reservation::{BlockSource, ClaimGuard, ClaimStage, OpenPut, PutSlot, Reservation};
use super::ring_view::TargetCheck;
use crate::arena::compute_footprint;

/// Reservations may hold half of the arena, or this much if that is more.
const MIN_RESERVED_LIMIT_BYTES: usize = 128 << 20;
/// The least that one tenant may reserve. It is more than one connection may.
const MIN_TENANT_LIMIT_BYTES: usize = 192 << 20;

/// Why a key got no reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotReserved {
    /// The key is committed.
    AlreadyPresent,
    /// Another writer is making progress on the key.
    InProgress,
    /// The node is no target of the placement in its ring.
    NotTarget,
    /// The store does not take the block.
    Refused(Refusal),
    /// The store takes no moved block of the tenant until unfinished writes have ended. A writer gets `Refused`.
    LimitReached(Refusal),
}

/// The result of [`BlockStore::reserve_run`].
#[derive(Default)]
pub struct ReservedRun {
    /// The number of leading keys that belong on this node, including context keys.
    pub accepted_count: u32,
    /// One result for each accepted key that is not context.
    pub results: Vec<Result<Reservation, NotReserved>>,
}

impl BlockStore {
    /// Reserves the leading keys of the validated `request` that belong on this node by the rule of [`LaterKey`], or
    /// returns `None` if the node is no target of its placement. `may_reserve` is called before each attempt to reserve
    /// an absent key, and `false` refuses it as overloaded. After a refusal, all later keys are accepted, and refused
    /// unless present.
    pub fn reserve_run(
        self: &Arc<Self>,
        request: &ReserveRequest,
        now: Timestamp,
        mut may_reserve: impl FnMut() -> bool,
    ) -> Option<ReservedRun> {
        let &ReserveRequest { ref batch, placement, first_position, store_id, may_split } = request;
        let mut check = self.get_ring_view().check_target(placement)?;
        // Blocks with unknown positions have no order to keep.
        let store_id = first_position.map(|_| self.context.compute_hash((store_id, &batch.namespace.tenant)));
        let (mut run, create_name) = (ReservedRun::default(), self.prepare_names(&batch.namespace));
        let (mut parent, mut refusal) = (None::<BlockName>, None);
        for (index, key) in (0..).zip(&batch.keys) {
            let (name, is_context) = (create_name(key), index < batch.context_count);
            let position = first_position.map_or(0, |position| position.saturating_add(index));
            let source = BlockSource::Writer(PutContext { position, store_id, ..PutContext::default() });
            let mut state = self.state.lock();
            check = state.ring_view.renew_check(check)?;
            state.index.advance_timestamp(now);
            let is_present = state.has_copy(&name, now);
            if let Some(parent) = parent.as_ref().filter(|_| refusal.is_none()) {
                let is_held = is_present || state.claims.get_first_child(name.id).is_some();
                if !state.try_accept(parent, LaterKey { key, is_held, is_context }, now) && may_split {
                    break;
                }
            }
            if is_present && !is_context {
                state.confirm_duplicate(name.id, check, &source, None);
                state.record_duplicate_put(&name, now);
            }
            drop(state);
            run.accepted_count += 1;
            if !is_context {
                let result = match refusal {
                    _ if is_present => Err(NotReserved::AlreadyPresent),
                    Some(refusal) => Err(NotReserved::Refused(refusal)),
                    None if may_reserve() => {
                        self.reserve_block(&name, check, source, AgeOrigin::new(Duration::ZERO, now), now)
                    }
                    None => Err(NotReserved::Refused(Refusal::Overloaded)),
                };
                match result {
                    Err(NotReserved::NotTarget) => return None,
                    Err(NotReserved::Refused(cause)) => refusal = Some(cause),
                    _ => {}
                }
                run.results.push(result);
            }
            parent = Some(name);
        }
        Some(run)
    }

    /// Reserves one block of the validated `namespace`, as a run of its own with an unknown position.
    pub fn reserve(
        self: &Arc<Self>,
        namespace: &Namespace,
        key: &BlockKey,
        now: Timestamp,
    ) -> Result<Reservation, NotReserved> {
        let check =
            self.get_ring_view().check_target(Placement::from_run_key(key)).ok_or(NotReserved::NotTarget)?;
        let (name, source) = (self.create_name(namespace, key), BlockSource::Writer(PutContext::default()));
        self.reserve_block(&name, check, source, AgeOrigin::new(Duration::ZERO, now), now)
    }

    /// If a stalled or purged writer of the same key holds the claim or the memory that this needs, its
    /// put is aborted.
    pub(super) fn reserve_block(
        self: &Arc<Self>,
        name: &BlockName,
        check: TargetCheck,
        source: BlockSource,
        age_origin: AgeOrigin,
        now: Timestamp,
    ) -> Result<Reservation, NotReserved> {
        // Each further attempt follows the removal of a claim.
        loop {
            let slot = Arc::new(PutSlot::new(Err(Refusal::UnknownReservation)));
            let result = self
                .claim_key(name, (check, age_origin), &source, Arc::<PutSlot>::downgrade(&slot), now)
                .and_then(|mut claim| {
                    let memory = self.allocate_at_grant(&mut claim)?;
                    Ok(Reservation::new(slot, OpenPut { memory, claim, written_bytes: 0 }, age_origin, now))
                });
            if matches!(result, Ok(_) | Err(NotReserved::AlreadyPresent | NotReserved::NotTarget)) {
                return result;
            }
            let mut state = self.state.lock();
            if state.claims.is_exclusive(name.id, now) {
                return result;
            }
            let Some(slot) = state.claims.revoke_stalled(name.id, now) else { return result };
            drop(state);
            abort_put(slot);
        }
    }

    /// Checks the limits, and counts the block as reserved.
    fn claim_key(
        self: &Arc<Self>,
        name: &BlockName,
        (check, age_origin): (TargetCheck, AgeOrigin),
        source: &BlockSource,
        slot: PutHandle,
        now: Timestamp,
    ) -> Result<ClaimGuard, NotReserved> {
        let tenant = &name.namespace.tenant;
        let footprint = compute_footprint(name.namespace.block_bytes);
        let capacity_bytes = self.context.arena.capacity_bytes();
        let reserved_limit_bytes = (capacity_bytes / 2).max(MIN_RESERVED_LIMIT_BYTES).min(capacity_bytes);
        // The rest is left to the other tenants.
        let tenant_limit_bytes = (reserved_limit_bytes / 4 * 3).max(MIN_TENANT_LIMIT_BYTES);
        let quota = self.context.get_quota(tenant);
        let exceeds_quota = |byte_count: usize| quota.is_some_and(|quota| byte_count as u64 > quota);
        let create_limit_error = match source {
            BlockSource::Node(_) | BlockSource::NodeToDisk(_)
                if footprint <= reserved_limit_bytes && !exceeds_quota(footprint) =>
            {
                NotReserved::LimitReached
            }
            _ => NotReserved::Refused,
        };

        let mut state = self.state.lock();
        let check = state.ring_view.renew_check(check).ok_or(NotReserved::NotTarget)?;
        if state.has_copy(name, now) {
            state.index.advance_timestamp(now);
            state.confirm_duplicate(name.id, check, source, Some(age_origin));
            return Err(NotReserved::AlreadyPresent);
        }
        let State { index, claims, is_closed, .. } = &mut *state;
        if claims.is_exclusive(name.id, now) || claims.is_full(name.id) {
            return Err(NotReserved::InProgress);
        } else if *is_closed {
            return Err(NotReserved::Refused(Refusal::OutOfMemory));
        } else if index.get_total_usage().reserved_bytes + footprint > reserved_limit_bytes {
            return Err(create_limit_error(Refusal::OutOfMemory));
        } else if exceeds_quota(footprint) {
            return Err(create_limit_error(Refusal::QuotaExceeded));
        } else if index.get_tenant_usage(tenant).reserved_bytes + footprint > tenant_limit_bytes {
            return Err(create_limit_error(Refusal::OutOfMemory));
        }
        let partition = index.add_reservation(name.namespace, &self.context);
        index.set_deferred(&partition, true);
        Ok(ClaimGuard {
            store: self.clone(),
            id: name.id,
            key: *name.key,
            progress: claims.insert(name.id, partition.clone(), (check, age_origin), slot, now),
            check,
            partition,
            reserved_at: index.get_policy().clock(),
            source: *source,
            stage: ClaimStage::Deferred,
        })
    }
}

impl State {
    /// Applies the first-child rule. A committed parent's record has precedence over that of its claims.
    fn try_accept(&mut self, parent: &BlockName, key: LaterKey, now: Timestamp) -> bool {
        let (block, disk) = (self.find_block(parent, now), self.index.disk());
        let find_on_disk = || Some(disk?.find_entry(parent, now)?.first_child);
        let Some(mut first_child) = block.map(|block| block.first_child.load()).or_else(find_on_disk) else {
            return key.try_accept(self.claims.get_first_child(parent.id));
        };
        let is_accepted = key.try_accept(Some(&mut first_child));
        block.inspect(|block| block.first_child.store(first_child));
        disk.inspect(|disk| disk.lock().set_first_child(parent.to_disk_name(), first_child));
        is_accepted
    }

    /// Tells the disk tier that a writer has named a present block.
    fn record_duplicate_put(&self, name: &BlockName, now: Timestamp) {
        match self.index.disk() {
            Some(_) if self.find_block(name, now).is_some() => self.record_memory_use(name),
            Some(disk) => disk.lock().record_use(name.to_disk_name(), false),
            None => {}
        }
    }
}
