//! A whole simulated cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvfence_client::{KeyChain, Operation};
use kvfence_core::membership::records::{KEY_PREFIX, build_new_cluster_transaction};
use kvfence_core::membership::store::{MAX_OPERATION_COUNT, MemoryStore, Selector, Transaction, Write};
use kvfence_core::membership::{PurgeScope, Statistics, read_rings};
use kvfence_core::message::purge::PurgeRequest;
use kvfence_core::ring::{Epoch, Generation, MemberState, Ring};
use kvfence_core::time::Timestamp;
use kvfence_node::arena::Arena;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::checker::{Checker, Counters, Violation};
use crate::client::Client;
use crate::context::{Context, SHARED_MEMORY, Settings};
use crate::fault::{Defect, Fault};
use crate::host_cache::HostCache;
use crate::message::{Message, NodeMessage};
use crate::network::{HostId, Network, STORE_HOST};
use crate::node::Node;
use crate::workload::{CallRecord, ClientGroup, Workload};

const FOREIGN_KEY: &str = "other-application";

thread_local! {
    /// All nodes of a thread share one arena, so that a use after free would read another block's bytes.
    static ARENA: Arc<Arena> = Arena::new(SHARED_MEMORY).expect("the machine has 16 MiB");
}

/// A store, nodes and clients. Equal seeds, settings and calls give equal runs.
pub struct World {
    pub(crate) context: Context,
    store: MemoryStore,
    snapshots: Vec<MemoryStore>,
    pub(crate) names: BTreeMap<HostId, String>,
    /// The end of each [`Fault::BlockAddress`].
    address_block_ends: BTreeMap<HostId, Duration>,
    /// The running node processes.
    pub(crate) nodes: BTreeMap<HostId, Node>,
    clients: Vec<Client>,
    /// Draws the workloads, so that they do not depend on faults.
    workload_random: SmallRng,
}

impl World {
    /// Starts the processes without advancing the time.
    pub fn new(seed: u64, settings: Settings) -> Self {
        let mut arena = ARENA.with(Arc::clone);
        if settings.memory > SHARED_MEMORY {
            arena = Arena::new(settings.memory).expect("the machine has the memory of the settings");
        }
        let (network, checker) = (Network::new(seed), Checker::default());
        let mut world = Self {
            context: Context {
                settings,
                network,
                checker,
                arena,
                node_hosts: Vec::new(),
                groups: Vec::new(),
                host_caches: BTreeMap::new(),
                progress_reports: BTreeMap::new(),
                saved_disks: BTreeMap::new(),
                event_counts: BTreeMap::new(),
                restart_count: 0,
            },
            store: MemoryStore::default(),
            snapshots: Vec::new(),
            names: BTreeMap::new(),
            address_block_ends: BTreeMap::new(),
            nodes: BTreeMap::new(),
            clients: Vec::new(),
            workload_random: SmallRng::seed_from_u64(!seed),
        };
        assert_eq!(world.context.add_host(settings.node_link), STORE_HOST);
        if settings.is_new_cluster {
            world.create_generation();
        }
        (0..settings.node_count)
            .for_each(|index| world.inject_fault(Fault::AddNode(format!("cache-{index}"))));
        world.add_clients(settings.client_count, settings.workload);
        world
    }

    /// Starts a group of `client_count` clients on new hosts, and returns its index.
    pub fn add_clients(&mut self, client_count: usize, workload: Workload) -> usize {
        let (context, mut host) = (&mut self.context, STORE_HOST);
        let (settings, group_index) = (context.settings, context.groups.len());
        context.groups.push(ClientGroup::new(workload, &mut self.workload_random));
        for index in 0..client_count {
            if index % settings.clients_per_host == 0 {
                host = context.add_host(settings.client_link);
                context.host_caches.extend(
                    (settings.host_cache_blocks > 0)
                        .then(|| (host, HostCache::new(settings.host_cache_blocks))),
                );
            }
            self.clients.push(Client::start(
                self.clients.len(),
                host,
                group_index,
                self.workload_random.random(),
                context,
            ));
        }
        group_index
    }

    /// Multiplies the request rate of a group's workload by `load_factor`.
    pub fn set_load_factor(&mut self, group_index: usize, load_factor: f64) {
        let group = &mut self.context.groups[group_index];
        (group.load_factor, group.load_version) = (load_factor, group.load_version + 1);
        for client in self.clients.iter_mut().filter(|client| client.group_index == group_index) {
            client.schedule_arrival(&mut self.context);
        }
    }

    /// Starts a call on the first client of a group.
    pub fn start_call(&mut self, group_index: usize, operation: Operation, keys: KeyChain) {
        let client = self.clients.iter_mut().find(|client| client.group_index == group_index);
        let client = client.expect("the group has a client");
        client.start_call(operation, keys, false, &mut self.context);
        client.run_actions(&mut self.context);
    }

    /// Starts one call on each client of a group, for the chain with its index.
    pub fn start_call_on_each_client(
        &mut self,
        group_index: usize,
        operation: Operation,
        chains: &[KeyChain],
    ) {
        let clients = self.clients.iter_mut().filter(|client| client.group_index == group_index);
        for (client, keys) in clients.zip(chains) {
            client.start_call(operation, keys.clone(), false, &mut self.context);
            client.run_actions(&mut self.context);
        }
    }

    /// Like [`Self::start_call`], but with `timeout` and `allow_holes`.
    pub fn start_call_with(
        &mut self,
        group_index: usize,
        (operation, keys): (Operation, KeyChain),
        timeout: Duration,
        allow_holes: bool,
    ) {
        let usual_timeout =
            std::mem::replace(&mut self.context.groups[group_index].workload.timeout, timeout);
        let client = self.clients.iter_mut().find(|client| client.group_index == group_index);
        let client = client.expect("the group has a client");
        client.start_call(operation, keys, allow_holes, &mut self.context);
        self.context.groups[group_index].workload.timeout = usual_timeout;
        client.run_actions(&mut self.context);
    }

    /// Starts a call on the first client of a group without load, and advances the time until it has ended.
    pub fn run_call(&mut self, group_index: usize, operation: Operation, keys: KeyChain) -> CallRecord {
        let record_index = self.get_records(group_index).len();
        self.start_call(group_index, operation, keys);
        while self.get_records(group_index).len() == record_index {
            self.run_for(Duration::from_micros(100));
        }
        self.get_records(group_index)[record_index]
    }

    /// Returns the time on the clock of the client that [`Self::run_call`] uses.
    pub fn read_client_clock(&self, group_index: usize) -> Timestamp {
        let client = self.clients.iter().find(|client| client.group_index == group_index);
        self.context.network.read_clock(client.expect("the group has a client").host)
    }

    /// Returns the prompts of a group's workload.
    pub fn list_prompts(&self, group_index: usize) -> Vec<KeyChain> {
        self.context.groups[group_index].iter_prompts().collect()
    }

    /// Returns the ended calls of a group.
    pub fn get_records(&self, group_index: usize) -> &[CallRecord] {
        &self.context.groups[group_index].records
    }

    /// Returns the number of control messages and health transitions since the last call, by name.
    pub fn take_event_counts(&mut self) -> BTreeMap<&'static str, u64> {
        std::mem::take(&mut self.context.event_counts)
    }

    /// Returns the true time.
    pub fn get_time(&self) -> Duration {
        self.context.network.now
    }

    /// Whether no client has a call, or any entry for one.
    pub fn has_drained(&self) -> bool {
        self.clients.iter().all(Client::is_drained)
    }

    /// Advances the time by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.context.network.now + duration;
        while let Some((host, message)) = self.context.network.pop_event(end) {
            match message {
                Message::Store { sender, restart_count, transaction_id, .. }
                    if restart_count != self.context.restart_count =>
                {
                    self.context.send_to_node(
                        STORE_HOST,
                        sender,
                        NodeMessage::StoreResult { transaction_id, result: None },
                    );
                }
                Message::Store { sender, transaction_id, transaction, .. } => {
                    self.execute_transaction(sender, transaction_id, transaction);
                }
                Message::Node(message) => self.deliver_to_node(host, message),
                Message::Client(index, message) => {
                    self.clients[index].handle_message(message, &mut self.context);
                    self.check_misses();
                }
            }
        }
    }

    /// Advances the time until `is_done` holds, and returns the time that took, or `None` after `timeout`.
    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> Option<Duration> {
        let mut elapsed = Duration::ZERO;
        while !is_done(self) {
            let step = Duration::from_millis(50);
            self.run_for(step);
            elapsed += step;
            if elapsed > timeout {
                return None;
            }
        }
        Some(elapsed)
    }

    /// Applies `fault` now.
    pub fn inject_fault(&mut self, fault: Fault) {
        let network = &mut self.context.network;
        match fault {
            Fault::Pause(host, duration) => network.pause_host(host, duration, false),
            Fault::Freeze(host, duration) => {
                self.context.checker.record_frozen_clock(host, network.now);
                network.pause_host(host, duration, true);
            }
            Fault::CutOneWay(senders, receivers, duration) => {
                for sender in senders {
                    receivers.iter().for_each(|receiver| network.cut_link(sender, *receiver, duration));
                }
            }
            Fault::Cut(first, second, duration) => {
                self.inject_fault(Fault::CutOneWay(first.clone(), second.clone(), duration));
                self.inject_fault(Fault::CutOneWay(second, first, duration));
            }
            Fault::Isolate(hosts, duration) => {
                let others = (0..network.count_hosts()).filter(|host| !hosts.contains(host)).collect();
                self.inject_fault(Fault::Cut(hosts, others, duration));
            }
            Fault::BlockAddress(host, duration) => {
                _ = self.address_block_ends.insert(host, network.now + duration)
            }
            Fault::SetLink(host, link) => network.set_link(host, link),
            Fault::Kill(host) => {
                self.nodes.remove(&host).into_iter().for_each(|node| node.exit(&mut self.context))
            }
            Fault::Restart(host) => {
                self.inject_fault(Fault::Kill(host));
                self.nodes.insert(host, Node::start(host, &self.names[&host], &mut self.context));
            }
            Fault::Drain(host) => network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::Drain)),
            Fault::Leave(host) => network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::Leave)),
            Fault::AddNode(name) => {
                let host = self.context.add_host(self.context.settings.node_link);
                self.context.node_hosts.push(host);
                self.names.insert(host, name);
                self.inject_fault(Fault::Restart(host));
            }
            Fault::SetTiming(timing) => self.context.settings.timing = timing,
            Fault::Purge(host, scope) => {
                self.start_purge(host, scope, self.context.has_defect(Defect::AssumeOldNodesStopped));
            }
            Fault::PurgeWithOldNodesStopped(host, scope) => self.start_purge(host, scope, true),
            Fault::WipeStore => self.replace_store(MemoryStore::default()),
            Fault::RestartStore => self.context.restart_count += 1,
            Fault::SaveSnapshot => self.snapshots.push(self.store.clone()),
            Fault::RestoreSnapshot(later_count) => {
                assert!(
                    !self.context.settings.is_new_cluster,
                    "the store of a new cluster cannot be restored"
                );
                if let Some(store) = self.snapshots.iter().nth_back(later_count).cloned() {
                    self.context.restart_count += 1;
                    self.context.checker.counters.restore_count += 1;
                    self.replace_store(store);
                }
            }
            Fault::RevertStore => {
                let restart_count = self.context.restart_count;
                self.inject_fault(Fault::RestoreSnapshot(0));
                self.context.restart_count = restart_count;
            }
            Fault::AdvanceRevision(revision_count) => {
                let put = Write::Put(FOREIGN_KEY.into(), Vec::new());
                let delete = Write::Delete(Selector::Key(FOREIGN_KEY.into()));
                // The key is deleted again, because the simulated store has no key prefix.
                for write in
                    [put, delete].into_iter().cycle().take(revision_count.next_multiple_of(2) as usize)
                {
                    self.store.execute(&Transaction { writes: vec![write], ..Transaction::default() });
                }
            }
        }
    }

    /// Returns the hosts of all nodes that were ever added, in that order.
    pub fn list_node_hosts(&self) -> Vec<HostId> {
        self.context.node_hosts.clone()
    }

    /// Returns the epoch under which the node at `host` has a running lease.
    pub fn get_serving_epoch(&self, host: HostId) -> Option<Epoch> {
        self.nodes.get(&host)?.state.get_grant(self.context.network.read_clock(host)).map(|grant| grant.epoch)
    }

    /// Whether the running node at `host` has an epoch, and so may hold blocks.
    pub fn has_block_store(&self, host: HostId) -> bool {
        self.nodes[&host].state.get_store().is_some()
    }

    /// Returns the number of blocks on the running node at `host`.
    pub fn count_blocks(&self, host: HostId) -> usize {
        let mut block_count = 0;
        self.nodes[&host]
            .state
            .get_store()
            .inspect(|store| store.visit_copies(|_, _, _, _| block_count += 1));
        block_count
    }

    /// Returns the membership statistics of the running node at `host`.
    pub fn get_statistics(&self, host: HostId) -> Statistics {
        self.nodes[&host].machine.get_statistics(self.context.network.read_clock(host))
    }

    /// Whether the node at `host` serves and is active, as `/readyz` reports.
    pub fn is_ready(&self, host: HostId) -> bool {
        self.get_serving_epoch(host).is_some()
            && self.nodes[&host].state.get_move_progress().member_state == Some(MemberState::Active)
    }

    /// Returns the ring that the store holds.
    pub fn read_ring(&self) -> Ring {
        let selector = Selector::Prefix(KEY_PREFIX.into());
        let mut rings =
            read_rings(self.store.select_entries(&selector)).expect("the store holds valid records");
        assert!(rings.len() <= 1, "one secret has {} rings", rings.len());
        rings.pop().unwrap_or_default()
    }

    /// Whether the store's ring consists of the running nodes, and each of them has it and is ready.
    pub fn has_converged(&self) -> bool {
        self.nodes.keys().all(|host| self.is_ready(*host)) && {
            let ring = self.read_ring();
            ring.members.len() == self.nodes.len()
                && self.nodes.values().all(|node| {
                    *node.state.get_ring() == ring
                        && node.state.get_lease().is_some_and(|lease| ring.contains_epoch(&lease.epoch))
                })
        }
    }

    /// Returns the counters so far.
    pub fn get_counters(&self) -> Counters {
        self.context.checker.counters
    }

    /// Returns the invariants that were broken so far.
    pub fn get_violations(&self) -> &BTreeSet<Violation> {
        &self.context.checker.violations
    }

    /// Whether each imported copy is on one of its candidates.
    pub fn has_moved_imports(&self) -> bool {
        !self.nodes.values().any(|node| node.has_moving_import(&self.context))
    }

    /// Whether the node at `host` has a process.
    pub fn is_running(&self, host: HostId) -> bool {
        self.nodes.contains_key(&host)
    }

    fn start_purge(
        &mut self,
        host: HostId,
        PurgeScope { tenant, model_version }: PurgeScope,
        are_old_nodes_stopped: bool,
    ) {
        let (call_id, ring_version) = (self.context.network.allocate_id(), Default::default());
        let request = PurgeRequest {
            tenant,
            model_version,
            call_id,
            ring_version,
            are_old_nodes_stopped,
            may_purge_all_tenants: true,
        };
        self.context.network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::Purge(request)));
    }

    /// Compares the blocks that clients have just reported as `not_found` with those that the members hold.
    fn check_misses(&mut self) {
        for miss in std::mem::take(&mut self.context.checker.misses) {
            if !self.context.checker.may_have_lost_blocks_since(miss.started_at) {
                // No reader can find a misplaced import, or the copy that it becomes during the call.
                let has_moving_import = self.nodes.values().any(|node| node.was_moving_import(&miss));
                let is_held = self.nodes.values().any(|node| {
                    node.has_findable_copy(&miss, &self.context)
                        && (!has_moving_import || node.had_copy_throughout(&miss, &self.context))
                });
                self.context.checker.counters.checked_miss_count += 1;
                self.context.checker.report_if(is_held, Violation::FalseMiss);
            }
        }
    }

    fn deliver_to_node(&mut self, host: HostId, message: NodeMessage) {
        let is_blocked =
            self.address_block_ends.get(&host).is_some_and(|end| self.context.network.now < *end);
        match (self.nodes.get_mut(&host), message) {
            (_, NodeMessage::PeerRequest { .. }) if is_blocked => {}
            (Some(node), message) => {
                node.handle_message(message, &mut self.context);
                node.check_copies(&mut self.context);
                if node.machine.has_left() {
                    node.save_disk(&mut self.context);
                    self.inject_fault(Fault::Kill(host));
                }
            }
            (None, NodeMessage::Ready(socket)) => {
                if self.context.network.read_frame(socket).is_some() {
                    self.context.network.close_socket(socket);
                }
            }
            (None, _) => {}
        }
    }

    fn execute_transaction(&mut self, sender: HostId, transaction_id: u64, transaction: Transaction) {
        assert!(transaction.writes.len() + transaction.reads.len() <= MAX_OPERATION_COUNT);
        let has_delete = transaction.writes.iter().any(|write| matches!(write, Write::Delete(_)));
        let result = self.store.execute(&transaction);
        let changes_ring = transaction
            .writes
            .iter()
            .any(|write| matches!(write, Write::Put(key, _) if key.ends_with("/version")));
        if result.succeeded && (has_delete || changes_ring) {
            self.context.checker.observe_store(self.read_ring(), self.context.network.now);
        }
        self.context.checker.counters.transaction_count += 1;
        self.context.checker.counters.entry_read_count += result.entries.len() as u64;
        self.context.send_to_node(
            STORE_HOST,
            sender,
            NodeMessage::StoreResult { transaction_id, result: Some(result) },
        );
    }

    fn replace_store(&mut self, store: MemoryStore) {
        self.store = store;
        self.context.checker.observe_store_loss(self.read_ring(), self.context.network.now);
        if self.context.has_defect(Defect::SkipQuarantine) && self.context.settings.is_new_cluster {
            self.create_generation();
        }
    }

    fn create_generation(&mut self) {
        self.store.execute(&build_new_cluster_transaction(Generation(self.context.network.random.random())));
        self.context.checker.observe_store(self.read_ring(), self.context.network.now);
    }
}
