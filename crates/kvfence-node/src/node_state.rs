//! The state that all sessions of a node share, and the check that admits a data request. It has no socket
//! or thread, and reads a clock only for [`NodeState::set_wall_clock_limit`].

use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;
use std::time::SystemTime;

use kvfence_core::lease::{Lease, LeaseGrant};
use kvfence_core::membership::{PurgeHistory, PurgePosition, PurgeScope};
use kvfence_core::message::{Rejection, Reply, Response};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use parking_lot::RwLock;

use crate::handover::{Drain, DrainEnd, Handover, MoveCounters, Progress};
use crate::load_shedder::LoadShedder;
use crate::metrics::Metrics;
use crate::shared_scheduler::SharedScheduler;
use crate::store::{BlockStore, StoreContext};

/// What the membership protocol has granted.
#[derive(Default)]
struct Registration {
    store: Option<Arc<BlockStore>>,
    handover: Option<Arc<Handover>>,
    lease: Option<Lease>,
    ring: Arc<Ring>,
    wall_clock_limit: Option<SystemTime>,
}

impl Registration {
    fn get_grant(&self, now: Timestamp) -> Option<LeaseGrant> {
        let mut grant = self.lease?.check(now)?;
        if let Some(limit) = self.wall_clock_limit {
            grant.remaining = grant.remaining.min(limit.duration_since(SystemTime::now()).ok()?);
        }
        Some(grant)
    }
}

/// A node's lease, ring, blocks, scheduler and metrics.
pub struct NodeState {
    pub(crate) store_context: StoreContext,
    pub(crate) metrics: Metrics,
    pub(crate) scheduler: Arc<SharedScheduler>,
    pub(crate) move_counters: MoveCounters,
    /// Woken when [`Handover::poll`] has work before its interval has passed.
    handover_waker: OnceLock<Waker>,
    /// One for each I/O thread.
    pub(crate) load_shedders: Vec<LoadShedder>,
    registration: RwLock<Registration>,
    ring_change_count: AtomicU64,
    /// A drain that is short of time leaves no bandwidth for clients' gets of larger blocks.
    max_read_block_bytes: AtomicU64,
}

impl NodeState {
    /// Without `link_bytes_per_second`, the scheduler estimates the link's rate.
    pub fn new(
        store_context: StoreContext,
        thread_count: usize,
        link_bytes_per_second: Option<f64>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store_context,
            metrics: Metrics::default(),
            scheduler: SharedScheduler::new(thread_count, link_bytes_per_second),
            move_counters: MoveCounters::default(),
            handover_waker: OnceLock::new(),
            load_shedders: (0..thread_count).map(|_| LoadShedder::default()).collect(),
            registration: RwLock::default(),
            ring_change_count: AtomicU64::new(0),
            max_read_block_bytes: AtomicU64::new(u64::MAX),
        })
    }

    /// The only way from a data request to the blocks: needs a running lease for `expected_epoch`.
    pub fn check_lease(
        &self,
        expected_epoch: Epoch,
        now: Timestamp,
    ) -> Result<(Arc<BlockStore>, LeaseGrant), Rejection> {
        let registration = self.registration.read();
        let grant = registration.get_grant(now).ok_or(Rejection::NoLease)?;
        let store = registration.store.as_ref().filter(|store| store.epoch() == grant.epoch);
        let store = store.ok_or(Rejection::NoLease)?;
        if grant.epoch != expected_epoch {
            return Err(Rejection::EpochMismatch);
        }
        Ok((store.clone(), grant))
    }

    /// Returns the last lease that was set, unless its wall clock limit has passed. The caller checks `expires_at`.
    pub fn get_lease(&self) -> Option<Lease> {
        let registration = self.registration.read();
        registration
            .lease
            .filter(|_| registration.wall_clock_limit.is_none_or(|limit| SystemTime::now() <= limit))
    }

    /// Returns the running lease; `None` if the node is fenced.
    pub fn get_grant(&self, now: Timestamp) -> Option<LeaseGrant> {
        self.registration.read().get_grant(now)
    }

    /// Returns the current epoch's store without a lease check, for accounting and purges.
    pub fn get_store(&self) -> Option<Arc<BlockStore>> {
        self.registration.read().store.clone()
    }

    /// Returns the current epoch's handover.
    pub fn get_handover(&self) -> Option<Arc<Handover>> {
        self.registration.read().handover.clone()
    }

    /// Returns the progress of the current epoch's handover.
    pub fn get_move_progress(&self) -> Progress {
        self.get_handover().map(|handover| handover.get_progress()).unwrap_or_default()
    }

    /// See [`Handover::get_handed_over_revision`]. It is 0 without an epoch.
    pub fn get_handed_over_revision(&self) -> u64 {
        self.get_handover().map_or(0, |handover| handover.get_handed_over_revision())
    }

    /// Sets the waker that asks for a call of [`Handover::poll`]. Only the first call has an effect.
    pub(crate) fn set_handover_waker(&self, waker: Waker) {
        self.handover_waker.get_or_init(|| waker);
    }

    pub(crate) fn request_handover_poll(&self) {
        self.handover_waker.get().inspect(|waker| waker.wake_by_ref());
    }

    /// Returns `None` until the node should leave. Meanwhile it decides whether clients' gets may use the link.
    pub fn poll_drain_end(&self, drain: &mut Drain, now: Timestamp) -> Option<DrainEnd> {
        let (progress, load) = (
            self.get_move_progress(),
            self.scheduler.update(now, |scheduler, now| scheduler.collect_load(now)),
        );
        let end = drain.poll_end(self.get_grant(now).is_some(), progress, now);
        let link_rate = load.link_bytes_per_second.filter(|_| end.is_none());
        let limit_bytes =
            link_rate.map_or(u64::MAX, |rate| drain.compute_bytes_per_block(progress, rate, now));
        let usage = self.get_store().map(|store| store.get_usage()).unwrap_or_default();
        let is_late = (usage.committed_bytes / usage.block_count.max(1)) as u64 > limit_bytes;
        self.max_read_block_bytes.store(if is_late { 0 } else { limit_bytes }, Ordering::Relaxed);
        end
    }

    /// Whether the node's drain needs the bandwidth that a client's get of blocks with `block_bytes` would take.
    pub(crate) fn is_link_reserved_for_drain(&self, block_bytes: usize) -> bool {
        block_bytes as u64 > self.max_read_block_bytes.load(Ordering::Relaxed)
    }

    /// Returns the node's ring.
    pub fn get_ring(&self) -> Arc<Ring> {
        self.registration.read().ring.clone()
    }

    /// Returns how often the ring has been replaced.
    pub fn get_ring_change_count(&self) -> u64 {
        self.ring_change_count.load(Ordering::Acquire)
    }

    /// Adds the ring version to `reply`, and counts it if it is a rejection.
    pub fn create_response(&self, reply: Reply) -> Response {
        if let Reply::Rejected(rejection) = &reply {
            self.metrics.record_rejection(rejection);
        }
        Response { ring_version: self.registration.read().ring.version, reply }
    }

    /// Creates the empty store of `epoch`, which needs none of the purges in `history`. The previous epoch must have
    /// ended. This and the methods below are called from one thread.
    pub fn begin_epoch(&self, epoch: Epoch, history: Arc<PurgeHistory>) {
        let store = BlockStore::new(epoch, self.store_context.clone(), history);
        store.set_ring(self.get_ring());
        let handover = Handover::new(store.clone(), self.move_counters.clone());
        let mut registration = self.registration.write();
        (registration.store, registration.handover) = (Some(store), Some(handover));
        drop(registration);
        self.metrics.counters.epochs.inc();
        self.request_handover_poll();
    }

    /// Ends the lease, and returns the store, which no request can reach any more. The caller closes it.
    #[must_use]
    pub fn end_epoch(&self) -> Option<Arc<BlockStore>> {
        let mut registration = self.registration.write();
        (registration.lease, registration.handover) = (None, None);
        registration.store.take()
    }

    /// Applies the purge that has `position` in the history, and returns the number of its copies.
    pub fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope) -> u64 {
        self.get_store().map_or(0, |store| store.apply_purge(position, scope) as u64)
    }

    /// Replaces the epoch's history of purges.
    pub fn set_purge_history(&self, history: Arc<PurgeHistory>) {
        self.get_store().inspect(|store| store.set_purge_history(history));
    }

    /// Makes the lease end no later than `limit` on the wall clock, which may show a freeze of the machine.
    pub fn set_wall_clock_limit(&self, limit: Option<SystemTime>) {
        self.registration.write().wall_clock_limit = limit;
    }

    /// Replaces the lease.
    pub fn set_lease(&self, lease: Option<Lease>) {
        self.registration.write().lease = lease;
    }

    /// Replaces the ring. If the version changes, it wakes all sessions and returns the previous ring.
    pub fn set_ring(&self, ring: Arc<Ring>) -> Option<Arc<Ring>> {
        let version = ring.version;
        let previous = std::mem::replace(&mut self.registration.write().ring, ring.clone());
        // The store comes second, so that a reply which lacks a deleted copy has the version that deleted it.
        self.get_store().inspect(|store| store.set_ring(ring));
        (previous.version != version).then(|| {
            self.ring_change_count.fetch_add(1, Ordering::Release);
            self.scheduler.wake_connections();
            self.request_handover_poll();
            previous
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::store::Policies;
    use crate::test_support::{EPOCH, MIB, create_context};

    #[test]
    fn lease_ends_at_its_wall_clock_limit_while_its_own_clock_is_frozen() {
        let (now, hour) = (Timestamp::ZERO, Duration::from_secs(3600));
        let node = NodeState::new(create_context(2 * MIB, Policies::default()), 1, None);
        node.begin_epoch(EPOCH, Arc::default());
        node.set_lease(Some(Lease { epoch: EPOCH, expires_at: now + 3 * hour }));
        node.set_wall_clock_limit(Some(SystemTime::now() - hour));
        assert_eq!(
            (node.get_grant(now), node.check_lease(EPOCH, now).err()),
            (None, Some(Rejection::NoLease))
        );
        assert!(node.get_lease().is_none(), "a move can commit after the wall clock limit");
        node.set_wall_clock_limit(Some(SystemTime::now() + hour));
        assert!(node.get_lease().is_some());
        assert!(node.check_lease(EPOCH, now).unwrap().1.remaining < 2 * hour);
        node.set_wall_clock_limit(Some(SystemTime::now() + 4 * hour));
        assert_eq!(node.check_lease(EPOCH, now).unwrap().1.remaining, 3 * hour);
    }
}
