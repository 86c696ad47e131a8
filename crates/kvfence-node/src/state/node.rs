//! The state that all sessions of a node share, and the check that admits a data request.

use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use kvfence_core::lease::{Lease, LeaseGrant};
use kvfence_core::membership::{PurgeHistory, PurgePosition, PurgeScope};
use kvfence_core::message::{Rejection, Reply, Response};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use parking_lot::{Mutex, RwLock};

use crate::metrics::Metrics;
use crate::state::disk_waiters::WaiterTable;
use crate::state::handover::{Drain, DrainEnd, Handover, MoveCounters, Progress};
use crate::state::load_shedder::LoadShedder;
use crate::state::retention::Retention;
use crate::state::shared_scheduler::SharedScheduler;
use crate::state::store::{BlockStore, StoreContext};

/// Returns the time until a lease ends on another clock, or `None` once it has.
pub(crate) type LeaseLimit = Box<dyn Fn() -> Option<Duration> + Send + Sync>;

/// What the membership protocol has granted.
#[derive(Default)]
struct Registration {
    store: Option<Arc<BlockStore>>,
    handover: Option<Arc<Handover>>,
    lease: Option<Lease>,
    ring: Arc<Ring>,
    lease_limit: Option<LeaseLimit>,
}

impl Registration {
    fn get_grant(&self, now: Timestamp) -> Option<LeaseGrant> {
        let mut grant = self.lease?.check(now)?;
        if let Some(read_limit) = &self.lease_limit {
            grant.remaining = grant.remaining.min(read_limit()?);
        }
        Some(grant)
    }
}

/// A node's lease, ring, blocks, scheduler and metrics.
pub struct NodeState {
    store_context: StoreContext,
    metrics: Metrics,
    scheduler: Arc<SharedScheduler>,
    move_counters: MoveCounters,
    disk_waiters: WaiterTable,
    /// Woken when [`Handover::poll`] has work before its interval has passed.
    handover_waker: OnceLock<Waker>,
    load_shedders: Vec<LoadShedder>,
    /// Locked before `registration`, and held while the store is replaced.
    retention: Mutex<Retention>,
    registration: RwLock<Registration>,
    ring_change_count: AtomicU64,
    /// See [`Self::is_link_reserved`].
    is_link_reserved: AtomicBool,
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
            disk_waiters: WaiterTable::default(),
            handover_waker: OnceLock::new(),
            load_shedders: (0..thread_count).map(|_| LoadShedder::default()).collect(),
            retention: Mutex::default(),
            registration: RwLock::default(),
            ring_change_count: AtomicU64::new(0),
            is_link_reserved: AtomicBool::new(false),
        })
    }

    /// What the stores of all epochs share.
    pub fn store_context(&self) -> &StoreContext {
        &self.store_context
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    pub(crate) fn scheduler(&self) -> &Arc<SharedScheduler> {
        &self.scheduler
    }

    pub(crate) fn move_counters(&self) -> &MoveCounters {
        &self.move_counters
    }

    pub(crate) fn disk_waiters(&self) -> &WaiterTable {
        &self.disk_waiters
    }

    pub(super) fn retention(&self) -> &Mutex<Retention> {
        &self.retention
    }

    /// One for each I/O thread.
    pub(crate) fn load_shedders(&self) -> &[LoadShedder] {
        &self.load_shedders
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

    /// Returns the last lease that was set, unless its limit on another clock has passed. The caller checks `expires_at`.
    pub fn get_lease(&self) -> Option<Lease> {
        let registration = self.registration.read();
        registration
            .lease
            .filter(|_| registration.lease_limit.as_ref().is_none_or(|read_limit| read_limit().is_some()))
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

    /// Returns `None` until the node should leave. Meanwhile it decides how much of the link the moves need.
    pub fn poll_drain_end(&self, drain: &mut Drain, now: Timestamp) -> Option<DrainEnd> {
        let (progress, load) = (
            self.get_move_progress(),
            self.scheduler.update(now, |scheduler, now| scheduler.collect_load(now)),
        );
        let end = drain.poll_end(self.get_grant(now).is_some(), progress, now);
        let link_rate = load.link_bytes_per_second.filter(|_| end.is_none());
        let demand = link_rate.map_or(0.0, |rate| drain.compute_link_demand(progress, rate, now));
        self.scheduler.update(now, |scheduler, _| scheduler.set_move_demand(demand));
        let sent_bytes = self.metrics.counters.sent_bytes.get();
        let is_link_busy = link_rate.is_some_and(|rate| drain.poll_link_use(sent_bytes, rate, now));
        self.is_link_reserved.store(demand >= 1.0 && is_link_busy, Ordering::Relaxed);
        self.get_handover().inspect(|handover| drain.expedite_moves(handover, self.is_link_reserved(), now));
        end
    }

    /// Whether a drain's moves need all of the link, and a refused read would leave them more of it.
    pub(crate) fn is_link_reserved(&self) -> bool {
        self.is_link_reserved.load(Ordering::Relaxed)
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
        let retention = self.retention.lock();
        if retention.has_pending_records() {
            store.detach_disk();
        }
        let handover = Handover::new(store.clone(), self.move_counters.clone());
        let mut registration = self.registration.write();
        (registration.store, registration.handover) = (Some(store), Some(handover));
        drop((registration, retention));
        self.metrics.counters.epochs.inc();
        self.request_handover_poll();
    }

    /// Ends the lease, and returns the store, which no request can reach any more. The caller closes it. Its blocks on
    /// the drives stay unreadable until the next epoch [imports](crate::retention) or discards them.
    #[must_use]
    pub fn end_epoch(&self, now: Timestamp) -> Option<Arc<BlockStore>> {
        let mut retention = self.retention.lock();
        let mut registration = self.registration.write();
        (registration.lease, registration.handover) = (None, None);
        let store = registration.store.take();
        drop(registration);
        store.inspect(|store| self.retain_records(&mut retention, store, now))
    }

    /// Applies the purge that has `position` in the history, and returns the number of its copies.
    pub fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope) -> u64 {
        self.get_store().map_or(0, |store| store.apply_purge(position, scope) as u64)
    }

    /// Replaces the epoch's history of purges.
    pub fn set_purge_history(&self, history: Arc<PurgeHistory>) {
        self.get_store().inspect(|store| store.set_purge_history(history));
    }

    /// Makes the lease end no later than `limit` says. The other clock may show a freeze of the machine.
    pub(crate) fn set_lease_limit(&self, limit: Option<LeaseLimit>) {
        self.registration.write().lease_limit = limit;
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
