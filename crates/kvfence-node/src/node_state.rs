//! The state that all sessions of a node share, and the check that admits a data request. It has no socket
//! or thread, and reads a clock only for [`NodeState::set_wall_clock_limit`].

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use kvfence_core::lease::{Lease, LeaseGrant};
use kvfence_core::membership::{
    MIN_MEMBER_TIMEOUT, PurgeHistory, PurgePosition, PurgeScope, Timing, subtract_drift_margin,
};
use kvfence_core::message::{Rejection, Reply, Response};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::age_inquiries::AgeInquiries;
use crate::load_shedder::LoadShedder;
use crate::metrics::Metrics;
use crate::rebalance::{Drain, DrainEnd, MoveCounters, Progress, Rebalancer};
use crate::shared_scheduler::SharedScheduler;
use crate::store::{BlockStore, StoreContext};

/// What the membership protocol has granted.
#[derive(Default)]
struct Registration {
    store: Option<Arc<BlockStore>>,
    rebalancer: Option<Arc<Rebalancer>>,
    lease: Option<Lease>,
    ring: Arc<Ring>,
    member_timeout: Duration,
    outage_limit: Duration,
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

/// Outlasts the time between the last announcement of a draining member and the failed pulls from its substitutes,
/// which announce their copies only after 20 s.
const STALLED_MOVE_PERIOD: Duration = Duration::from_secs(40);
/// How often a prolonged [`STALLED_MOVE_PERIOD`] wakes all sessions.
const WAKE_INTERVAL_SECONDS: u64 = 10;

/// A node's lease, ring, blocks, scheduler and metrics.
pub struct NodeState {
    pub(crate) store_context: StoreContext,
    pub(crate) metrics: Metrics,
    pub(crate) scheduler: Arc<SharedScheduler>,
    pub(crate) age_inquiries: AgeInquiries,
    pub(crate) move_counters: MoveCounters,
    /// Notified when the rebalancer should be polled.
    pub(crate) moves_changed: Notify,
    /// The end of the last [`STALLED_MOVE_PERIOD`], in seconds since [`Timestamp::ZERO`].
    stalled_move_end_seconds: AtomicU64,
    /// One for each I/O thread.
    pub(crate) load_shedders: Vec<LoadShedder>,
    registration: RwLock<Registration>,
    ring_change_count: AtomicU64,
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
            age_inquiries: AgeInquiries::default(),
            move_counters: MoveCounters::default(),
            moves_changed: Notify::new(),
            stalled_move_end_seconds: AtomicU64::new(0),
            load_shedders: (0..thread_count).map(|_| LoadShedder::default()).collect(),
            registration: RwLock::default(),
            ring_change_count: AtomicU64::new(0),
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

    /// Returns the current epoch's rebalancer.
    pub fn get_rebalancer(&self) -> Option<Arc<Rebalancer>> {
        self.registration.read().rebalancer.clone()
    }

    /// Returns the progress of the current epoch's moves. The only member of a ring waits for no blocks.
    pub fn get_move_progress(&self, now: Timestamp) -> Progress {
        let progress =
            self.get_rebalancer().map(|rebalancer| rebalancer.get_progress(now)).unwrap_or_default();
        Progress { is_filling: progress.is_filling && self.get_ring().members.len() > 1, ..progress }
    }

    /// Records that blocks which this node owns wait on other members: it cannot pull them, or has no lease.
    pub(crate) fn record_stalled_move(&self, now: Timestamp) {
        let end_seconds = (now.duration_since(Timestamp::ZERO) + STALLED_MOVE_PERIOD).as_secs();
        let previous_seconds = self.stalled_move_end_seconds.fetch_max(end_seconds, Ordering::Relaxed);
        // An idle connection would send the fill notice only behind its next reply, too late for that request.
        if previous_seconds / WAKE_INTERVAL_SECONDS < end_seconds / WAKE_INTERVAL_SECONDS {
            self.scheduler.wake_connections();
        }
    }

    /// Whether [`Self::record_stalled_move`] was called within [`STALLED_MOVE_PERIOD`] before `now`.
    pub(crate) fn has_stalled_move(&self, now: Timestamp) -> bool {
        now.duration_since(Timestamp::ZERO).as_secs() < self.stalled_move_end_seconds.load(Ordering::Relaxed)
    }

    /// Returns `None` until the node should leave. Before a drain is complete, the node stops taking puts and moves
    /// the last ones, because a call that began with an older ring still sends them here.
    pub fn poll_drain_end(&self, drain: &Drain, now: Timestamp) -> Option<DrainEnd> {
        let find_end =
            || drain.find_end(self.get_grant(now), &self.get_ring(), self.get_move_progress(now), now);
        find_end()?;
        self.get_rebalancer().inspect(|rebalancer| rebalancer.refuse_puts(now));
        find_end()
    }

    /// Call this before the first epoch.
    pub fn set_member_timeout(&self, member_timeout: Duration) {
        self.registration.write().member_timeout = member_timeout;
    }

    /// Call this before the first epoch.
    pub fn set_outage_limit(&self, outage_limit: Duration) {
        self.registration.write().outage_limit = outage_limit;
    }

    /// See [`Timing::purge_delay`].
    pub(crate) fn get_purge_delay(&self) -> Duration {
        let registration = self.registration.read();
        Timing { member_timeout: registration.member_timeout, outage_limit: registration.outage_limit }
            .purge_delay()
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

    /// Creates the empty store of `epoch`, which needs only the purges after `last_purge`. The previous epoch must
    /// have ended.
    pub fn begin_epoch(&self, epoch: Epoch, last_purge: PurgePosition, now: Timestamp) {
        // A put can have begun before a purge that this epoch never applies. Even an empty log may have replaced
        // one with purges, but each of those that returned had waited for a member timeout, which may have
        // been shorter than this node's.
        let min_purge_age =
            if last_purge.sequence > 0 { Duration::ZERO } else { subtract_drift_margin(MIN_MEMBER_TIMEOUT) };
        let purged_at = now.duration_since(Timestamp::ZERO).saturating_sub(min_purge_age);
        self.store_context.record_unknown_purge(Timestamp::from_origin(purged_at));
        let store = BlockStore::new(epoch, self.store_context.clone());
        let rebalancer = Rebalancer::new(store.clone(), last_purge, self.move_counters.clone());
        let mut registration = self.registration.write();
        (registration.store, registration.rebalancer) = (Some(store), Some(rebalancer));
        self.metrics.counters.epochs.inc();
    }

    /// Ends the lease, and returns the store, which no request can reach any more. The caller closes it.
    #[must_use]
    pub fn end_epoch(&self) -> Option<Arc<BlockStore>> {
        let mut registration = self.registration.write();
        (registration.lease, registration.rebalancer) = (None, None);
        registration.store.take()
    }

    /// Applies the purge that has `position` in the log, and returns the number of its blocks.
    pub fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope, now: Timestamp) -> u64 {
        let block_count = match self.get_rebalancer() {
            Some(rebalancer) => rebalancer.apply_purge(position, scope, now),
            None => {
                self.store_context.record_purge(&scope.tenant, scope.model_version.as_deref(), now);
                0
            }
        };
        block_count as u64
    }

    /// Records the revisions of the purges so far.
    pub fn set_purge_history(&self, history: &PurgeHistory) {
        self.store_context.set_purge_history(history);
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
        let previous = std::mem::replace(&mut self.registration.write().ring, ring);
        (previous.version != version).then(|| {
            self.ring_change_count.fetch_add(1, Ordering::Release);
            self.scheduler.wake_connections();
            self.moves_changed.notify_one();
            previous
        })
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::checksum::Checksum;
    use kvfence_core::message::CommitOutcome;
    use kvfence_core::ring::Member;

    use super::*;
    use crate::store::Policies;
    use crate::test_support::{EPOCH, MIB, create_context, create_key, create_namespace};

    #[test]
    fn drain_refuses_open_puts_and_waits_for_the_commits_since_the_last_poll() {
        let (start, timeout) = (Timestamp::ZERO, Duration::from_secs(45));
        let node = NodeState::new(create_context(2 * MIB, Policies::default()), 1, None);
        node.begin_epoch(EPOCH, PurgePosition::default(), start);
        node.set_lease(Some(Lease { epoch: EPOCH, expires_at: start + timeout }));
        let members = [("a", EPOCH, 0), ("b", Epoch { revision: 2, ..EPOCH }, 1)]
            .map(|(name, epoch, weight)| Member { name: name.into(), address: name.into(), epoch, weight });
        node.set_ring(Arc::new(Ring { members: members.into(), ..Ring::default() }));
        node.get_rebalancer().unwrap().poll(&node.get_ring(), start);

        let (store, now) = (node.get_store().unwrap(), start + timeout / 2);
        let [commit_early, commit_late] = [1, 2].map(create_key).map(|key| {
            let mut reservation = store.reserve(&create_namespace("acme", 1), &key, now).unwrap();
            reservation.write(&[1]);
            move || reservation.commit(Checksum::compute(&key, &[1]), now)
        });
        assert_eq!(commit_early(), CommitOutcome::Committed);
        assert_eq!(node.poll_drain_end(&Drain::new(timeout, timeout, start), now), None);
        assert!(matches!(commit_late(), CommitOutcome::Refused(_)));
        assert!(store.reserve(&create_namespace("acme", 1), &create_key(3), now).is_err());
        assert_eq!(node.get_move_progress(now).outgoing_count, 1);
    }

    #[test]
    fn lease_ends_at_its_wall_clock_limit_while_its_own_clock_is_frozen() {
        let (now, hour) = (Timestamp::ZERO, Duration::from_secs(3600));
        let node = NodeState::new(create_context(2 * MIB, Policies::default()), 1, None);
        node.begin_epoch(EPOCH, PurgePosition::default(), now);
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

    #[test]
    fn a_new_epoch_reports_the_latest_time_at_which_a_purge_can_have_begun_without_it() {
        let now = Timestamp::from_origin(Duration::from_secs(100));
        for (sequence, expected_milliseconds) in [(0, 275), (1, 0)] {
            let node = NodeState::new(create_context(2 * MIB, Policies::default()), 1, None);
            node.begin_epoch(EPOCH, PurgePosition { sequence, nonce: 0 }, now);
            let age = node.get_store().unwrap().get_time_since_purge(&create_namespace("acme", 1), now);
            assert_eq!(age, Some(Duration::from_millis(expected_milliseconds)));
        }
    }
}
