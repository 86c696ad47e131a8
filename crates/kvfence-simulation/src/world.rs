//! A whole simulated cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use kvfence_core::membership::records::{
    MEMBER_PREFIX, Snapshot, VERSION_KEY, build_new_cluster_transaction,
};
use kvfence_core::membership::store::{
    HistoryId, MAX_OPERATION_COUNT, MemoryStore, Selector, Transaction, Write,
};
use kvfence_core::membership::{PeerReply, Statistics, Timing};
use kvfence_core::ring::{Epoch, Generation, Ring};
use kvfence_node::arena::Arena;
use kvfence_node::store::{Policies, StoreContext};
use rand::Rng;

use crate::checker::{Checker, Counters, Violation};
use crate::client::Client;
use crate::fault::{Defect, Fault};
use crate::message::{ClientMessage, Message, NodeMessage};
use crate::network::{HostId, Network, STORE_HOST};
use crate::node::Node;

/// The largest error of a clock's rate that the protocol tolerates.
const MAX_DRIFT: f64 = 0.04;
const FOREIGN_KEY: &str = "other-application";

thread_local! {
    /// All nodes of a thread share one arena, so that a use after free would read another block's bytes.
    static ARENA: Arc<Arena> = Arena::new(ByteSize::mib(16)).expect("the machine has 16 MiB");
}

/// The configuration of a [`World`].
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The number of nodes at the start.
    pub node_count: usize,
    /// The number of clients.
    pub client_count: usize,
    /// The mean time between the calls of one client.
    pub call_interval: Duration,
    /// Every node's timing.
    pub timing: Timing,
    /// Whether the store starts with a generation, as with `kvfence coordinator --new-cluster`.
    pub is_new_cluster: bool,
    /// A deliberate bug.
    pub defect: Option<Defect>,
}

impl Settings {
    /// Returns the product's defaults for a new cluster of `node_count` nodes.
    pub fn new(node_count: usize) -> Self {
        let call_interval = Duration::from_millis(400);
        let timing = Timing::default();
        Self { node_count, client_count: 2, call_interval, timing, is_new_cluster: true, defect: None }
    }
}

/// What every simulated process can reach.
pub struct Context {
    pub settings: Settings,
    pub network: Network,
    pub checker: Checker,
    pub store_context: StoreContext,
    pub node_hosts: Vec<HostId>,
    /// A restart or a restore of the store ends all connections to it.
    pub restart_count: u64,
}

impl Context {
    pub fn has_defect(&self, defect: Defect) -> bool {
        self.settings.defect == Some(defect)
    }

    pub fn send_to_node(&mut self, sender: HostId, node: HostId, message: NodeMessage) {
        self.network.send(sender, node, Message::Node(message));
    }

    pub fn send_to_client(&mut self, sender: HostId, client: HostId, message: ClientMessage) {
        self.network.send(sender, client, Message::Client(message));
    }

    fn add_host(&mut self) -> HostId {
        self.network.add_host(if self.has_defect(Defect::ExceedDriftMargin) { 0.15 } else { MAX_DRIFT })
    }
}

/// A node's address is its host id.
pub fn parse_address(address: &str) -> HostId {
    address.parse().expect("addresses are host ids")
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
    nodes: BTreeMap<HostId, Node>,
    clients: BTreeMap<HostId, Client>,
}

impl World {
    /// Starts the processes without advancing the time.
    pub fn new(seed: u64, settings: Settings) -> Self {
        let store_context = StoreContext::new(ARENA.with(Arc::clone), Policies::default(), seed);
        let (network, checker) = (Network::new(seed), Checker::default());
        let mut world = Self {
            context: Context {
                settings,
                network,
                checker,
                store_context,
                node_hosts: Vec::new(),
                restart_count: 0,
            },
            store: MemoryStore::default(),
            snapshots: Vec::new(),
            names: BTreeMap::new(),
            address_block_ends: BTreeMap::new(),
            nodes: BTreeMap::new(),
            clients: BTreeMap::new(),
        };
        assert_eq!(world.context.add_host(), STORE_HOST);
        if settings.is_new_cluster {
            world.create_generation();
        }
        (0..settings.node_count)
            .for_each(|index| world.inject_fault(Fault::AddNode(format!("cache-{index}"))));
        for _ in 0..settings.client_count {
            let host = world.context.add_host();
            world.clients.insert(host, Client::new(host));
            world.context.network.schedule(host, Duration::ZERO, Message::Client(ClientMessage::Tick));
        }
        world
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
                Message::Client(message) => {
                    self.clients
                        .get_mut(&host)
                        .expect("clients do not exit")
                        .handle_message(message, &mut self.context);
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
                self.context.checker.has_frozen_clock = true;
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
            Fault::Kill(host) => _ = self.nodes.remove(&host),
            Fault::Restart(host) => {
                _ = self.nodes.insert(host, Node::start(host, &self.names[&host], &mut self.context))
            }
            Fault::Leave(host) => network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::Leave)),
            Fault::AddNode(name) => {
                let host = self.context.add_host();
                self.context.node_hosts.push(host);
                self.names.insert(host, name);
                self.inject_fault(Fault::Restart(host));
            }
            Fault::Purge(host, scope) => {
                network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::Purge(scope)))
            }
            Fault::WipeStore => self.replace_store(MemoryStore::default()),
            Fault::RestartStore => self.context.restart_count += 1,
            Fault::SaveSnapshot => self.snapshots.push(self.store.clone()),
            Fault::RestoreSnapshot(later_count) => {
                if let Some(store) = self.snapshots.iter().nth_back(later_count).cloned() {
                    self.context.restart_count += 1;
                    self.context.checker.counters.restore_count += 1;
                    self.replace_store(store);
                }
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
        self.nodes.get(&host)?.check_lease(&self.context).map(|grant| grant.epoch)
    }

    /// Returns the membership statistics of the running node at `host`.
    pub fn get_statistics(&self, host: HostId) -> Statistics {
        self.nodes[&host].machine.get_statistics(self.context.network.read_clock(host))
    }

    /// Returns the ring that the store holds.
    pub fn read_ring(&self) -> Ring {
        self.read_store().build_ring()
    }

    /// Whether the store's ring consists of the running nodes, and each of them has it and serves.
    pub fn has_converged(&self) -> bool {
        self.nodes.keys().all(|host| self.get_serving_epoch(*host).is_some()) && {
            let ring = self.read_ring();
            ring.members.len() == self.nodes.len()
                && self.nodes.values().all(|node| {
                    *node.ring == ring && node.lease.is_some_and(|lease| ring.contains_epoch(&lease.epoch))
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

    pub(crate) fn is_running(&self, host: HostId) -> bool {
        self.nodes.contains_key(&host)
    }

    fn deliver_to_node(&mut self, host: HostId, message: NodeMessage) {
        let is_blocked =
            self.address_block_ends.get(&host).is_some_and(|end| self.context.network.now < *end);
        match (self.nodes.get_mut(&host), message) {
            (_, NodeMessage::PeerRequest { .. }) if is_blocked => {}
            (Some(node), message) => {
                node.handle_message(message, &mut self.context);
                if node.machine.has_left() {
                    self.nodes.remove(&host);
                }
            }
            (None, NodeMessage::PeerRequest { sender, process_id, call }) => {
                let refusal = NodeMessage::PeerReply { process_id, call, reply: PeerReply::Absent };
                self.context.send_to_node(host, sender, refusal);
            }
            (None, _) => {}
        }
    }

    fn execute_transaction(&mut self, sender: HostId, transaction_id: u64, mut transaction: Transaction) {
        assert!(transaction.writes.len() + transaction.reads.len() <= MAX_OPERATION_COUNT);
        let has_delete = transaction.writes.iter().any(|write| matches!(write, Write::Delete(_)));
        if has_delete && self.context.has_defect(Defect::DeleteUnconditionally) {
            transaction.conditions.retain(|condition| !condition.key.starts_with(MEMBER_PREFIX));
        }
        let result = self.store.execute(&transaction);
        let changes_ring =
            transaction.writes.iter().any(|write| matches!(write, Write::Put(key, _) if key == VERSION_KEY));
        if result.succeeded && (has_delete || changes_ring) {
            self.context.checker.observe_store(&self.read_store(), self.context.network.now);
        }
        self.context.checker.counters.transaction_count += 1;
        self.context.checker.counters.entry_read_count += result.entries.len() as u64;
        let is_restart_ignored = self.context.has_defect(Defect::IgnoreStoreRestart);
        let history_id = HistoryId(if is_restart_ignored { 0 } else { self.context.restart_count });
        self.context.send_to_node(
            STORE_HOST,
            sender,
            NodeMessage::StoreResult { transaction_id, result: Some((result, history_id)) },
        );
    }

    fn replace_store(&mut self, store: MemoryStore) {
        self.store = store;
        self.context.checker.observe_store_loss(&self.read_store());
        if self.context.has_defect(Defect::SkipQuarantine) {
            self.create_generation();
        }
    }

    fn create_generation(&mut self) {
        self.store.execute(&build_new_cluster_transaction(Generation(self.context.network.random.random())));
        self.context.checker.observe_store(&self.read_store(), self.context.network.now);
    }

    fn read_store(&self) -> Snapshot {
        Snapshot::decode(self.store.select_entries(&Selector::Prefix(String::new())))
            .expect("the store holds valid records")
    }
}
