//! The state that all connections share, and the check that admits a data request.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use kvfence_core::health::{HealthMonitor, HealthSample, MAX_REPORT_SAMPLES, Verdict};
use kvfence_core::lease::{Lease, LeaseGrant};
use kvfence_core::message::{Rejection, Reply};
use kvfence_core::ring::{Epoch, Ring, RingVersion};
use kvfence_core::time::Timestamp;
use kvfence_membership::{Membership, NodeHooks};
use kvfence_net::ServerSecurity;
use kvfence_net::clock::read_clock;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, broadcast, watch};

use crate::load_monitor::LoadMonitor;
use crate::metrics::Metrics;
use crate::store::{BlockStore, StoreContext};

/// The most notices that wait for a slow connection.
const NOTICE_QUEUE_LENGTH: usize = 64;

/// What the membership protocol has granted.
#[derive(Default)]
struct Registration {
    store: Option<Arc<BlockStore>>,
    lease: Option<Lease>,
    ring: Arc<Ring>,
    last_purge_at: Option<Timestamp>,
}

pub(crate) struct Node {
    pub(crate) name: String,
    pub(crate) started_at: Timestamp,
    pub(crate) store_context: StoreContext,
    pub(crate) metrics: Metrics,
    /// One for each I/O thread.
    pub(crate) load_monitors: Vec<Arc<LoadMonitor>>,
    pub(crate) security: watch::Sender<ServerSecurity>,
    /// Every connection sends these with request id 0.
    pub(crate) notices: broadcast::Sender<Reply>,
    pub(crate) lease_granted: Notify,
    /// Weak, because the membership thread holds this node and runs until its handle is dropped.
    membership: OnceLock<Weak<Membership>>,
    registration: RwLock<Registration>,
    health_monitor: Mutex<HealthMonitor>,
}

impl Node {
    pub(crate) fn new(
        name: String,
        store_context: StoreContext,
        security: ServerSecurity,
        thread_count: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            name,
            started_at: read_clock(),
            store_context,
            metrics: Metrics::default(),
            load_monitors: (0..thread_count).map(|_| Arc::default()).collect(),
            security: watch::Sender::new(security),
            notices: broadcast::Sender::new(NOTICE_QUEUE_LENGTH),
            lease_granted: Notify::new(),
            membership: OnceLock::new(),
            registration: RwLock::default(),
            health_monitor: Mutex::default(),
        })
    }

    pub(crate) fn attach_membership(&self, membership: &Arc<Membership>) {
        self.membership.get_or_init(|| Arc::downgrade(membership));
    }

    pub(crate) fn get_membership(&self) -> Result<Arc<Membership>, Rejection> {
        let membership = self.membership.get().and_then(Weak::upgrade);
        membership.ok_or_else(|| Rejection::Failed("the node is stopping".to_owned()))
    }

    /// The only way from a data request to the blocks: needs a running lease for `expected_epoch`.
    pub(crate) fn check_lease(
        &self,
        expected_epoch: Epoch,
        now: Timestamp,
    ) -> Result<(Arc<BlockStore>, LeaseGrant), Rejection> {
        let registration = self.registration.read();
        let grant = registration.lease.and_then(|lease| lease.check(now)).ok_or(Rejection::NoLease)?;
        let store = registration.store.as_ref().filter(|store| store.epoch() == grant.epoch);
        let store = store.ok_or(Rejection::NoLease)?;
        if grant.epoch != expected_epoch {
            return Err(Rejection::EpochMismatch);
        }
        Ok((store.clone(), grant))
    }

    /// Returns the lease; `None` if the node is fenced.
    pub(crate) fn get_grant(&self) -> Option<LeaseGrant> {
        self.registration.read().lease?.check(read_clock())
    }

    /// Returns the time since the last purge of any tenant began on this node.
    pub(crate) fn get_time_since_purge(&self) -> Option<Duration> {
        self.registration.read().last_purge_at.map(|time| read_clock().duration_since(time))
    }

    /// Returns the current epoch's store without a lease check, for accounting and purges.
    pub(crate) fn get_store(&self) -> Option<Arc<BlockStore>> {
        self.registration.read().store.clone()
    }

    pub(crate) fn get_ring(&self) -> Arc<Ring> {
        self.registration.read().ring.clone()
    }

    pub(crate) fn get_ring_version(&self) -> RingVersion {
        self.registration.read().ring.version
    }

    /// Replaces the security settings, which closes the connections of a removed secret.
    pub(crate) fn set_security(&self, security: ServerSecurity) {
        self.security.send_replace(security);
    }

    /// Records the health report of the connection `reporter`, and announces the suspicions that follow.
    pub(crate) fn record_health(&self, reporter: u64, samples: &[HealthSample], now: Timestamp) {
        let (ring, mut monitor) = (self.get_ring(), self.health_monitor.lock());
        for &sample in samples.iter().take(MAX_REPORT_SAMPLES) {
            if let Some(suspicion) = monitor.record(&ring, reporter, sample, now) {
                if suspicion.verdict != Verdict::StillSlow {
                    tracing::warn!(epoch = %suspicion.epoch, verdict = ?suspicion.verdict, "clients report a stalled or slow node");
                }
                self.push_notice(Reply::Suspect(suspicion));
            }
        }
    }

    /// Sends `notice` to every connection.
    pub(crate) fn push_notice(&self, notice: Reply) {
        _ = self.notices.send(notice);
    }
}

impl NodeHooks for Node {
    fn begin_epoch(&self, epoch: Epoch) {
        self.end_epoch();
        self.registration.write().store = Some(BlockStore::new(epoch, self.store_context.clone()));
        self.metrics.epochs.inc();
        tracing::debug!(%epoch, "began an epoch with an empty block store");
    }

    fn end_epoch(&self) {
        let mut registration = self.registration.write();
        registration.lease = None;
        let Some(store) = registration.store.take() else { return };
        drop(registration);
        let block_count = store.get_usage().block_count;
        tracing::debug!(epoch = %store.epoch(), block_count, "ended the epoch; dropping its blocks");
        // No request can reach the store any more, and releasing its blocks must not delay heartbeats.
        let closing_store = store.clone();
        if std::thread::Builder::new().spawn(move || closing_store.close()).is_err() {
            store.close();
        }
    }

    fn apply_purge(&self, tenant: &str, model_version: Option<&str>) -> u64 {
        self.registration.write().last_purge_at = Some(read_clock());
        let block_count = self.get_store().map_or(0, |store| store.purge(tenant, model_version));
        tracing::info!(?tenant, ?model_version, block_count, "applied a purge");
        block_count as u64
    }

    fn set_lease(&self, lease: Option<Lease>) {
        self.registration.write().lease = lease;
        if lease.is_some() {
            self.lease_granted.notify_one();
        }
    }

    fn set_ring(&self, ring: Arc<Ring>) {
        let previous = std::mem::replace(&mut self.registration.write().ring, ring.clone());
        if previous.version != ring.version {
            tracing::debug!(
                revision = ring.version.revision,
                member_count = ring.members.len(),
                "the ring changed"
            );
            self.push_notice(Reply::RingChanged);
        }
    }

    fn is_making_progress(&self) -> bool {
        let now = read_clock();
        !self.load_monitors.iter().any(|monitor| monitor.is_stuck(now))
    }
}
