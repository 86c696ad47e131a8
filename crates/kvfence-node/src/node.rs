//! The state that all connections share, and the check that admits a data request.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock, Weak};

use kvfence_core::lease::{Lease, LeaseGrant};
use kvfence_core::message::{Advice, Rejection, Reply};
use kvfence_core::ring::{Epoch, Ring, RingVersion};
use kvfence_core::time::Timestamp;
use kvfence_membership::{Membership, NodeHooks};
use kvfence_net::ServerSecurity;
use kvfence_net::clock::read_clock;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, broadcast, watch};

use crate::advice::AdviceLimiter;
use crate::metrics::Metrics;
use crate::shared_scheduler::SharedScheduler;
use crate::store::{BlockStore, MAINTENANCE_INTERVAL, Policies, StoreContext};
use crate::watchdog::Watchdog;

/// The most notices that wait for a slow connection.
const NOTICE_QUEUE_LENGTH: usize = 64;
/// The most added or removed members that the log names for one ring change.
const MAX_LOGGED_MEMBER_COUNT: usize = 16;

/// What the membership protocol has granted.
#[derive(Default)]
struct Registration {
    store: Option<Arc<BlockStore>>,
    lease: Option<Lease>,
    ring: Arc<Ring>,
}

pub(crate) struct Node {
    pub(crate) name: String,
    pub(crate) started_at: Timestamp,
    pub(crate) store_context: StoreContext,
    pub(crate) metrics: Metrics,
    pub(crate) scheduler: SharedScheduler,
    /// One for each I/O thread.
    pub(crate) watchdogs: Vec<Arc<Watchdog>>,
    pub(crate) security: watch::Sender<ServerSecurity>,
    /// Every connection sends these with request id 0.
    pub(crate) notices: broadcast::Sender<Reply>,
    pub(crate) lease_granted: Notify,
    /// Weak, because the membership thread holds this node and runs until its handle is dropped.
    membership: OnceLock<Weak<Membership>>,
    registration: RwLock<Registration>,
    advice_limiter: Mutex<AdviceLimiter>,
}

impl Node {
    pub(crate) fn new(
        name: String,
        store_context: StoreContext,
        security: ServerSecurity,
        thread_count: usize,
        link_bytes_per_second: Option<f64>,
    ) -> Arc<Self> {
        Arc::new(Self {
            name,
            started_at: read_clock(),
            store_context,
            metrics: Metrics::default(),
            scheduler: SharedScheduler::new(thread_count, link_bytes_per_second),
            watchdogs: (0..thread_count).map(|_| Arc::default()).collect(),
            security: watch::Sender::new(security),
            notices: broadcast::Sender::new(NOTICE_QUEUE_LENGTH),
            lease_granted: Notify::new(),
            membership: OnceLock::new(),
            registration: RwLock::default(),
            advice_limiter: Mutex::default(),
        })
    }

    /// Starts the thread that releases and erases memory. It ends after the node is dropped.
    pub(crate) fn start_maintenance(self: &Arc<Self>) -> std::io::Result<()> {
        let (node, arena) = (Arc::downgrade(self), self.store_context.arena.clone());
        let run_maintenance = move || {
            while let Some(store) = node.upgrade().map(|node| node.get_store()) {
                match store {
                    Some(store) => store.run_maintenance(read_clock()),
                    None => arena.erase_free_memory(),
                }
                std::thread::sleep(MAINTENANCE_INTERVAL);
            }
        };
        std::thread::Builder::new().name("kvfence-store".into()).spawn(run_maintenance).map(drop)
    }

    /// Replaces the tenants' quotas and maximum ages. They apply to committed blocks too.
    pub(crate) fn set_policies(&self, policies: Policies) {
        if self.store_context.set_policies(policies.clone()) {
            policies.log_limits();
        }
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

    /// Passes `advice` on to all clients, if its epoch is in the ring and the rate limits permit.
    pub(crate) fn relay_advice(&self, advice: Advice, now: Timestamp) {
        if let Some(member) = self.get_ring().members.iter().find(|member| member.epoch == advice.epoch)
            && self.advice_limiter.lock().try_admit(advice, now)
        {
            tracing::warn!(node = ?member.name, symptom = ?advice.symptom, "a client avoids a node");
            self.metrics.counters.relayed_advice.inc();
            self.push_notice(Reply::Advice(advice));
        }
    }

    /// Sends `notice` to every connection.
    pub(crate) fn push_notice(&self, notice: Reply) {
        _ = self.notices.send(notice);
    }
}

/// Returns the names of the first members of `ring` whose epochs are not in `other`.
fn list_extra_members<'a>(ring: &'a Ring, other: &Ring) -> Vec<&'a str> {
    let other_epochs: HashSet<_> = other.members.iter().map(|member| member.epoch).collect();
    let members = ring.members.iter().filter(|member| !other_epochs.contains(&member.epoch));
    members.map(|member| &*member.name).take(MAX_LOGGED_MEMBER_COUNT).collect()
}

impl NodeHooks for Node {
    fn begin_epoch(&self, epoch: Epoch) {
        self.end_epoch();
        self.registration.write().store = Some(BlockStore::new(epoch, self.store_context.clone()));
        self.metrics.counters.epochs.inc();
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
        let block_count = match self.get_store() {
            Some(store) => store.purge(tenant, model_version, read_clock()),
            None => {
                self.store_context.record_purge(tenant, model_version, read_clock());
                0
            }
        };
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
            tracing::info!(
                revision = ring.version.revision,
                member_count = ring.members.len(),
                added = ?list_extra_members(&ring, &previous),
                removed = ?list_extra_members(&previous, &ring),
                "the ring changed"
            );
            self.push_notice(Reply::RingChanged);
        }
    }

    fn is_making_progress(&self) -> bool {
        let now = read_clock();
        !self.watchdogs.iter().any(|watchdog| watchdog.is_stuck(now))
    }
}
