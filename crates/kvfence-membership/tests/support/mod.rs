//! Stores and nodes for the tests. A test node is a real membership thread and peer listener without
//! a block store.

#![allow(dead_code, reason = "each test executable uses a part of this module")]

pub mod proxy;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use kvfence_core::lease::Lease;
use kvfence_core::membership::{PurgeError, PurgeHistory, PurgePosition, PurgeScope};
use kvfence_core::message::purge::{PurgeReply, PurgeRequest};
use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::ring::{Epoch, MemberState, Ring, RingVersion};
use kvfence_core::time::Timestamp;
use kvfence_membership::{
    CoordinatorOptions, Membership, MembershipOptions, NodeHooks, StoreClient, run_coordinator,
};
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, NetError, ServerSecurity, accept, bind_listener};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub fn parse_options(url: &str, flags: &[&str]) -> MembershipOptions {
    MembershipOptions::parse_flags(["--membership", url].iter().chain(flags).copied()).unwrap()
}

/// Returns a client for tests of the store alone, with a request timeout of 20 s.
pub fn create_store_client(url: &str, flags: &[&str], security: ClientSecurity) -> StoreClient {
    create_store_client_with_timeout(url, flags, security, Duration::from_secs(20))
}

pub fn create_store_client_with_timeout(
    url: &str,
    flags: &[&str],
    security: ClientSecurity,
    timeout: Duration,
) -> StoreClient {
    StoreClient::new(&parse_options(url, flags), timeout, watch::channel(security).1).unwrap()
}

pub struct TestCoordinator {
    pub address: String,
    pub url: String,
    tasks: JoinSet<std::io::Result<()>>,
}

impl TestCoordinator {
    pub fn start(address: &str, security: ServerSecurity, new_cluster: bool) -> Self {
        let listener = bind_listener(address, &security).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mut tasks = JoinSet::new();
        tasks.spawn(run_coordinator(listener, security, CoordinatorOptions { new_cluster }));
        Self { url: format!("embedded://{address}"), address, tasks }
    }

    pub fn start_new_cluster() -> Self {
        Self::start(&format!("{}:0", kvfence_local::EtcdCluster::get_host()), ServerSecurity::default(), true)
    }

    pub async fn stop(&mut self) {
        self.tasks.shutdown().await;
    }
}

#[derive(Default)]
pub struct NodeState {
    pub epoch: Option<Epoch>,
    pub lease: Option<Lease>,
    pub wall_clock_limit: Option<SystemTime>,
    /// Each lease, with the wall clock limit that was in effect when it was set.
    pub leases: Vec<(Lease, Option<SystemTime>)>,
    pub ring: Arc<Ring>,
    pub purges: Vec<(String, Option<String>)>,
    /// The number of blocks of each tenant, which its next purge reports.
    pub block_counts: HashMap<String, u64>,
    /// The number of times that a lease ran out before its renewal.
    pub lapse_count: usize,
}

/// The leases that the nodes of one test have held, to check every ring against them.
#[derive(Default)]
pub struct History {
    /// Each epoch, and the latest end of its lease.
    lease_ends: Mutex<Vec<(Epoch, Timestamp)>>,
    violation_count: AtomicUsize,
}

impl History {
    fn record_lease(&self, lease: Lease) {
        let mut lease_ends = self.lease_ends.lock().unwrap();
        lease_ends.retain(|(epoch, _)| *epoch != lease.epoch);
        lease_ends.push((lease.epoch, lease.expires_at));
    }

    /// A ring must contain each epoch with a running lease, as a member or as lost, unless the epoch is newer
    /// than the ring.
    fn check_ring(&self, ring: &Ring) {
        let now = read_clock();
        let is_violated = self.lease_ends.lock().unwrap().iter().any(|(epoch, lease_end)| {
            let is_newer =
                epoch.generation == ring.version.generation && epoch.revision > ring.version.revision;
            now < *lease_end && !is_newer && !ring.contains_epoch(epoch) && !ring.lost_epochs.contains(epoch)
        });
        self.violation_count.fetch_add(is_violated.into(), Ordering::Relaxed);
    }
}

pub struct Hooks {
    pub state: Mutex<NodeState>,
    pub is_shedding: AtomicBool,
    pub is_refusing: AtomicBool,
    is_paused: AtomicBool,
    history: Arc<History>,
}

impl NodeHooks for Hooks {
    fn begin_epoch(&self, epoch: Epoch, _: Arc<PurgeHistory>) {
        assert_eq!(self.state.lock().unwrap().epoch.replace(epoch), None);
    }

    fn set_purge_history(&self, _: Arc<PurgeHistory>) {}

    /// A test node has no blocks to hand over.
    fn get_handed_over_revision(&self) -> u64 {
        self.state.lock().unwrap().ring.version.member_revision
    }

    fn end_epoch(&self) {
        assert!(self.state.lock().unwrap().epoch.take().is_some());
    }

    fn apply_purge(&self, _: PurgePosition, scope: &PurgeScope) -> u64 {
        let (tenant, model_version) = (&*scope.tenant, scope.model_version.as_deref());
        let mut state = self.state.lock().unwrap();
        state.purges.push((tenant.into(), model_version.map(Into::into)));
        state.block_counts.remove(tenant).unwrap_or(0)
    }

    fn set_wall_clock_limit(&self, limit: Option<SystemTime>) {
        self.state.lock().unwrap().wall_clock_limit = limit;
    }

    fn set_lease(&self, lease: Option<Lease>) {
        lease.inspect(|lease| self.history.record_lease(*lease));
        let mut state = self.state.lock().unwrap();
        state.lapse_count += usize::from(state.lease.is_some_and(|old| old.check(read_clock()).is_none()));
        state.lease = lease;
        let limit = state.wall_clock_limit;
        state.leases.extend(lease.map(|lease| (lease, limit)));
    }

    fn set_ring(&self, ring: Arc<Ring>) {
        self.history.check_ring(&ring);
        self.state.lock().unwrap().ring = ring;
    }

    fn is_making_progress(&self) -> bool {
        !self.is_paused.load(Ordering::Relaxed)
    }

    fn take_refusal(&self) -> bool {
        self.is_refusing.load(Ordering::Relaxed)
    }

    fn is_shedding_requests(&self) -> bool {
        self.is_shedding.load(Ordering::Relaxed)
    }
}

pub struct TestNode {
    pub membership: Membership,
    pub hooks: Arc<Hooks>,
    _listener: JoinSet<()>,
}

impl TestNode {
    pub fn get_epoch(&self) -> Option<Epoch> {
        self.hooks.state.lock().unwrap().epoch
    }

    pub fn get_ring(&self) -> Arc<Ring> {
        self.hooks.state.lock().unwrap().ring.clone()
    }

    pub fn is_serving(&self) -> bool {
        self.hooks.state.lock().unwrap().lease.is_some_and(|lease| lease.check(read_clock()).is_some())
    }

    pub fn was_never_fenced(&self) -> bool {
        self.is_serving() && self.hooks.state.lock().unwrap().lapse_count == 0
    }

    /// Returns a request to purge all blocks of `tenant`, with a new call id.
    pub fn create_purge(&self, tenant: &str) -> PurgeRequest {
        let (tenant, ring_version) = (tenant.into(), self.get_ring().version);
        PurgeRequest {
            tenant,
            model_version: None,
            call_id: rand::random(),
            ring_version,
            are_old_nodes_stopped: false,
            may_purge_all_tenants: true,
        }
    }

    /// Stops or continues the heartbeats and the answers to peers.
    pub fn set_paused(&self, is_paused: bool) {
        self.hooks.is_paused.store(is_paused, Ordering::Relaxed);
    }
}

/// Repeats `request` while the purge waits, and returns the last reply.
pub async fn complete_purge(
    membership: &Membership,
    request: PurgeRequest,
) -> Result<PurgeReply, PurgeError> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match membership.purge(request.clone()).await {
            Ok(PurgeReply::Waiting(wait)) => {
                assert!(Instant::now() < deadline, "the purge is not complete; {wait}")
            }
            result => return result,
        }
    }
}

async fn serve_peers(
    listener: TcpListener,
    membership: Membership,
    hooks: Arc<Hooks>,
    security: ServerSecurity,
) {
    let mut connections = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        connections.spawn(serve_peer(stream, membership.clone(), hooks.clone(), security.clone()));
    }
}

async fn serve_peer(
    stream: TcpStream,
    membership: Membership,
    hooks: Arc<Hooks>,
    security: ServerSecurity,
) -> Result<(), NetError> {
    let (mut connection, _) = accept(stream, &security).await?;
    loop {
        let frame = connection.receiver.receive().await?;
        if let (Request::Peer(request), true) = (frame.message, hooks.is_making_progress()) {
            let reply = Reply::Peer(membership.handle_peer_request(request).await);
            connection.sender.queue(
                frame.request_id,
                &Response { ring_version: RingVersion::default(), reply },
                0,
            );
            connection.sender.flush().await?;
        }
    }
}

/// Dropping the cluster checks that no ring omitted an epoch whose lease was running.
pub struct TestCluster {
    pub nodes: Vec<TestNode>,
    /// The settings of the nodes that are added next.
    pub security: ClientSecurity,
    pub server_security: ServerSecurity,
    pub options: MembershipOptions,
    history: Arc<History>,
}

impl TestCluster {
    pub fn create(url: &str, flags: &[&str]) -> Self {
        let (security, options) = (ClientSecurity::default(), parse_options(url, flags));
        Self {
            nodes: Vec::new(),
            security,
            server_security: ServerSecurity::default(),
            options,
            history: Arc::default(),
        }
    }

    pub async fn start(url: &str, flags: &[&str], node_count: usize) -> Self {
        let mut cluster = Self::create(url, flags);
        (0..node_count).for_each(|index| cluster.add_node(&format!("cache-{index}")));
        cluster.wait_until_converged().await;
        cluster
    }

    pub fn add_node(&mut self, name: &str) {
        self.add_advertising_node(name, None);
    }

    /// Adds a node that advertises `advertised_address` in place of its own, and returns its own address.
    pub fn add_advertising_node(&mut self, name: &str, advertised_address: Option<&str>) -> String {
        let host = kvfence_local::EtcdCluster::get_host();
        let listener = bind_listener(&format!("{host}:0"), &ServerSecurity::default()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let hooks = Arc::new(Hooks {
            state: Mutex::default(),
            is_shedding: false.into(),
            is_refusing: false.into(),
            is_paused: false.into(),
            history: self.history.clone(),
        });
        let (options, security) = (self.options.clone(), self.security.clone());
        let membership = Membership::start(
            options,
            name,
            advertised_address.unwrap_or(&address),
            1,
            security,
            hooks.clone(),
        )
        .unwrap();
        let mut tasks = JoinSet::new();
        tasks.spawn(serve_peers(
            TcpListener::from_std(listener).unwrap(),
            membership.clone(),
            hooks.clone(),
            self.server_security.clone(),
        ));
        self.nodes.push(TestNode { membership, hooks, _listener: tasks });
        address
    }

    pub fn list_epochs(&self) -> Vec<Option<Epoch>> {
        self.nodes.iter().map(TestNode::get_epoch).collect()
    }

    /// Waits until every node serves and has a ring of exactly the nodes' epochs, all active.
    pub async fn wait_until_converged(&self) {
        wait_until("all nodes serve with the same ring", || {
            let ring = self.nodes[0].get_ring();
            ring.members.len() == self.nodes.len()
                && ring.members.iter().all(|member| member.state == MemberState::Active)
                && self.nodes.iter().all(|node| {
                    node.is_serving()
                        && node.get_ring().version == ring.version
                        && node.get_epoch().is_some_and(|epoch| ring.contains_epoch(&epoch))
                })
        })
        .await;
    }

    /// A node names its removers in the first heartbeat after it has read the ring, and uses only their promises once it
    /// has a heartbeat from a member timeout later.
    pub async fn wait_until_removers_are_stored(&self) {
        self.wait_for_two_heartbeats().await;
        tokio::time::sleep(self.options.get_timing().member_timeout * 13 / 12).await;
        self.wait_for_two_heartbeats().await;
    }

    pub async fn wait_for_two_heartbeats(&self) {
        let count_heartbeats =
            || self.nodes.iter().map(|node| node.membership.get_statistics().heartbeat_count);
        let initial_counts: Vec<_> = count_heartbeats().collect();
        wait_until("each node sent two heartbeats", || {
            count_heartbeats().zip(&initial_counts).all(|(count, initial)| count > initial + 1)
        })
        .await;
    }

    /// Waits until the cluster has converged in a generation other than that of `old_epoch`.
    pub async fn wait_for_new_generation(&self, old_epoch: Epoch) {
        let is_new =
            |node: &TestNode| node.get_epoch().is_some_and(|epoch| epoch.generation != old_epoch.generation);
        wait_until("all nodes join a new generation", || self.nodes.iter().all(is_new)).await;
        self.wait_until_converged().await;
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            assert_eq!(
                self.history.violation_count.load(Ordering::Relaxed),
                0,
                "a ring omitted a running lease"
            );
        }
    }
}
