//! Connects the node's state to the clock, the membership protocol and the security settings.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use kvfence_core::lease::Lease;
use kvfence_core::membership::{ClaimError, PurgeHistory, PurgePosition, PurgeScope, Release, RestartKey};
use kvfence_core::message::Rejection;
use kvfence_core::ring::{Epoch, MemberState, Ring};
use kvfence_core::time::Timestamp;
use kvfence_membership::{Membership, NodeHooks};
use kvfence_net::ServerSecurity;
use kvfence_net::clock::read_clock;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::io::checkpoint::Checkpoints;
use crate::io::watchdog::Watchdog;
use crate::state::node::NodeState;
use crate::state::store::{MAINTENANCE_INTERVAL, Policies, StoreContext};

/// The most added or removed members that the log names for one ring change.
const MAX_LOGGED_MEMBER_COUNT: usize = 16;

pub(crate) struct Node {
    name: String,
    started_at: Timestamp,
    state: Arc<NodeState>,
    watchdogs: Vec<Arc<Watchdog>>,
    security: watch::Sender<ServerSecurity>,
    /// Notified when the lease or the ring changes.
    registration_changed: Notify,
    /// Set at the start of the drain.
    is_stopping: AtomicBool,
    /// See [`NodeHooks::take_refusal`].
    has_refusal: AtomicBool,
    /// The last epoch to which all members have handed over the blocks in their memory.
    filled_epoch: Mutex<Option<Epoch>>,
    /// Weak, because the membership thread holds this node and runs until its handle is dropped.
    membership: OnceLock<Weak<Membership>>,
    /// Set if the node has a disk.
    checkpoint: OnceLock<Checkpoints>,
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
            state: NodeState::new(store_context, thread_count, link_bytes_per_second),
            watchdogs: (0..thread_count).map(|_| Arc::default()).collect(),
            security: watch::Sender::new(security),
            registration_changed: Notify::new(),
            is_stopping: AtomicBool::new(false),
            has_refusal: AtomicBool::new(false),
            filled_epoch: Mutex::default(),
            membership: OnceLock::new(),
            checkpoint: OnceLock::new(),
        })
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn started_at(&self) -> Timestamp {
        self.started_at
    }

    pub(crate) fn state(&self) -> &Arc<NodeState> {
        &self.state
    }

    /// One for each I/O thread.
    pub(crate) fn watchdogs(&self) -> &[Arc<Watchdog>] {
        &self.watchdogs
    }

    pub(crate) fn subscribe_security(&self) -> watch::Receiver<ServerSecurity> {
        self.security.subscribe()
    }

    /// Starts the thread that releases and erases memory. It ends after the node is dropped.
    pub(crate) fn start_maintenance(self: &Arc<Self>) -> std::io::Result<()> {
        let (node, arena) = (Arc::downgrade(self), self.state.store_context().arena.clone());
        let run_maintenance = move || {
            while let Some(store) = node.upgrade().map(|node| node.state.get_store()) {
                match store {
                    Some(store) => store.run_maintenance(read_clock()),
                    None => arena.erase_free_memory(),
                }
                std::thread::sleep(MAINTENANCE_INTERVAL);
            }
        };
        std::thread::Builder::new().name("kvfence-store".into()).spawn(run_maintenance).map(drop)
    }

    /// Replaces the tenants' quotas and maximum ages, and the revoked tokens. They apply to committed blocks and to open
    /// connections too.
    pub(crate) fn set_policies(&self, policies: Policies) {
        self.security.send_if_modified(|security| {
            let previous = std::mem::replace(&mut security.revoked_tokens, policies.revoked_tokens.clone());
            let ids = Vec::from_iter(previous.difference(&policies.revoked_tokens));
            if !ids.is_empty() {
                tracing::warn!(?ids, "these tokens are no longer revoked");
            }
            previous != policies.revoked_tokens
        });
        if self.state.store_context().set_policies(policies.clone()) {
            policies.log_limits();
        }
    }

    pub(crate) fn attach_checkpoint(&self, checkpoint: Checkpoints) {
        self.checkpoint.get_or_init(|| checkpoint);
    }

    pub(crate) fn attach_membership(&self, membership: &Arc<Membership>) {
        self.membership.get_or_init(|| Arc::downgrade(membership));
    }

    pub(crate) fn get_membership(&self) -> Result<Arc<Membership>, Rejection> {
        let membership = self.membership.get().and_then(Weak::upgrade);
        membership.ok_or_else(|| Rejection::Failed("the node is stopping".to_owned()))
    }

    pub(crate) fn record_drain_start(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Records that the node has closed a connection whose client may get no answer.
    pub(crate) fn record_refusal(&self) {
        self.has_refusal.store(true, Ordering::Relaxed);
    }

    pub(crate) fn record_memory_handover(&self, epoch: Epoch) {
        *self.filled_epoch.lock() = Some(epoch);
    }

    /// Whether the node is active, or lacks only blocks from other members' drives.
    pub(crate) fn is_filled(&self) -> bool {
        match self.state.get_move_progress().member_state {
            Some(MemberState::Transit) => {
                self.state.get_store().is_some_and(|store| Some(store.epoch()) == *self.filled_epoch.lock())
            }
            state => state == Some(MemberState::Active),
        }
    }

    /// Returns once the node has a lease and takes blocks.
    pub(crate) async fn wait_until_writable(&self) {
        while self.state.get_grant(read_clock()).is_none()
            || self.state.get_move_progress().member_state < Some(MemberState::Transit)
        {
            self.registration_changed.notified().await;
        }
    }

    /// Replaces the security settings except for the revoked tokens. That closes the connections of a removed secret.
    pub(crate) fn set_security(&self, security: ServerSecurity) {
        self.security.send_modify(|current| {
            *current = ServerSecurity { revoked_tokens: current.revoked_tokens.clone(), ..security };
        });
    }
}

/// Returns the names of the first members of `ring` whose epochs are not in `other`.
fn list_extra_members<'a>(ring: &'a Ring, other: &Ring) -> Vec<&'a str> {
    let other_epochs: HashSet<_> = other.members.iter().map(|member| member.epoch).collect();
    let members = ring.members.iter().filter(|member| !other_epochs.contains(&member.epoch));
    members.map(|member| &*member.name).take(MAX_LOGGED_MEMBER_COUNT).collect()
}

impl NodeHooks for Node {
    fn begin_epoch(&self, epoch: Epoch, history: Arc<PurgeHistory>) {
        self.end_epoch();
        self.state.begin_epoch(epoch, history);
        tracing::debug!(%epoch, "began an epoch with an empty block store");
    }

    fn end_epoch(&self) {
        let Some(store) = self.state.end_epoch(read_clock()) else { return };
        let block_count = store.get_usage().block_count;
        tracing::debug!(epoch = %store.epoch(), block_count, "ended the epoch; dropping its blocks");
        // No request can reach the store any more, and releasing its blocks must not delay heartbeats.
        let closing_store = store.clone();
        if std::thread::Builder::new().spawn(move || closing_store.close()).is_err() {
            store.close();
        }
    }

    fn apply_purge(&self, position: PurgePosition, scope: &PurgeScope) -> u64 {
        let block_count = self.state.apply_purge(position, scope);
        let PurgeScope { tenant, model_version } = scope;
        tracing::info!(?tenant, ?model_version, block_count, "applied a purge");
        block_count
    }

    fn set_purge_history(&self, history: Arc<PurgeHistory>) {
        self.state.set_purge_history(history);
    }

    fn set_wall_clock_limit(&self, limit: Option<SystemTime>) {
        let create_limit =
            |limit: SystemTime| Box::new(move || limit.duration_since(SystemTime::now()).ok()) as _;
        self.state.set_lease_limit(limit.map(create_limit));
    }

    fn set_lease(&self, lease: Option<Lease>) {
        self.state.set_lease(lease);
        self.registration_changed.notify_one();
    }

    fn set_ring(&self, ring: Arc<Ring>) {
        if let Some(previous) = self.state.set_ring(ring.clone()) {
            self.state.metrics().activity.record_ring_change(&previous, &ring, read_clock());
            tracing::info!(
                revision = ring.version.revision,
                member_count = ring.members.len(),
                added = ?list_extra_members(&ring, &previous),
                removed = ?list_extra_members(&previous, &ring),
                "the ring changed"
            );
        }
        self.registration_changed.notify_one();
    }

    fn get_handed_over_revision(&self) -> u64 {
        self.state.get_handed_over_revision()
    }

    fn has_failed_sources(&self) -> bool {
        self.state.get_move_progress().has_failed_sources
    }

    fn get_restart_timeout(&self) -> Duration {
        self.state.get_restart_timeout()
    }

    fn set_restart_key(&self, key: RestartKey) {
        self.state.set_restart_key(key);
    }

    fn get_claimed_epoch(&self) -> Option<Epoch> {
        self.state.get_claimed_epoch()
    }

    fn finish_claim(&self, epoch: Epoch, result: Result<Release, ClaimError>) {
        let import = self.state.finish_claim(epoch, result, read_clock());
        let (state, Some(checkpoint)) = (self.state.clone(), self.checkpoint.get().cloned()) else { return };
        let thread = std::thread::Builder::new().name("kvfence-import".into());
        if let Err(error) = thread.spawn(move || checkpoint.finish_claim(&state, epoch, import)) {
            tracing::warn!(%error, "cannot start the import of the disk");
        }
    }

    fn is_making_progress(&self) -> bool {
        let now = read_clock();
        !self.watchdogs.iter().any(|watchdog| watchdog.is_stuck(now))
    }

    fn take_refusal(&self) -> bool {
        self.has_refusal.swap(false, Ordering::Relaxed)
    }

    fn is_shedding_requests(&self) -> bool {
        let now = read_clock();
        self.state.load_shedders().iter().any(|shedder| shedder.is_overloaded(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{EPOCH, MIB, create_context};

    #[test]
    fn lease_ends_at_its_wall_clock_limit_while_its_own_clock_is_frozen() {
        let (now, hour) = (Timestamp::ZERO, Duration::from_secs(3600));
        let hooks = Node::new(
            "a".into(),
            create_context(2 * MIB, Policies::default()),
            ServerSecurity::default(),
            1,
            None,
        );
        let node = &hooks.state;
        node.begin_epoch(EPOCH, Arc::default());
        node.set_lease(Some(Lease { epoch: EPOCH, expires_at: now + 3 * hour }));
        hooks.set_wall_clock_limit(Some(SystemTime::now() - hour));
        assert_eq!(
            (node.get_grant(now), node.check_lease(EPOCH, now).err()),
            (None, Some(Rejection::NoLease))
        );
        assert!(node.get_lease().is_none(), "a move can commit after the wall clock limit");
        hooks.set_wall_clock_limit(Some(SystemTime::now() + hour));
        assert!(node.get_lease().is_some());
        assert!(node.check_lease(EPOCH, now).unwrap().1.remaining < 2 * hour);
        hooks.set_wall_clock_limit(Some(SystemTime::now() + 4 * hour));
        assert_eq!(node.check_lease(EPOCH, now).unwrap().1.remaining, 3 * hour);
    }
}
