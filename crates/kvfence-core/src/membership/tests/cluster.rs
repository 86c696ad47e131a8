//! Machines on one in-memory store and one clock. Transactions take a fixed time, and peer calls none.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::lease::Lease;
use crate::membership::records::{KEY_PREFIX, build_new_cluster_transaction};
use crate::membership::store::{MAX_OPERATION_COUNT, MemoryStore, Selector, Transaction, TransactionResult};
use crate::membership::{
    ClaimError, Config, Fingerprint, Machine, Output, PurgeError, PurgeHistory, Release, Statistics, Timing,
    exceeds_key_limit, read_rings,
};
use crate::purge::{PurgeReply, PurgeRequest};
use crate::ring::{Epoch, Generation, MemberState, Ring, RingVersion, RunLayout};
use crate::time::Timestamp;

pub const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(5);
/// The number of blocks that each purge removes on each node.
pub const PURGED_BLOCK_COUNT: u64 = 3;

pub struct Node {
    pub machine: Machine,
    pub is_running: bool,
    pub reaches_store: bool,
    pub uses_second_store: bool,
    /// Whether peer calls to the node arrive.
    pub is_reachable: bool,
    /// Whether its own peer calls do.
    pub reaches_peers: bool,
    /// Whether the node hands its blocks over as soon as it has a ring.
    pub hands_over: bool,
    /// The time for which the node is paused between each transaction and its result.
    pub result_delay: Duration,
    pub lease: Option<Lease>,
    pub ring: Arc<Ring>,
    pub history: Arc<PurgeHistory>,
    pub linked_fingerprints: Vec<Fingerprint>,
    pub answers: VecDeque<Result<PurgeReply, PurgeError>>,
    pub claim_result: Option<Result<Release, ClaimError>>,
    transaction: Option<Transaction>,
    delayed_result: Option<(Timestamp, TransactionResult)>,
    poll_at: Timestamp,
}

/// The work that the store has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreLoad {
    pub transaction_count: u64,
    pub conflict_count: u64,
    pub entry_count: u64,
    /// Reads of the ring's keys, each of which visits all members.
    pub scan_count: u64,
}

#[derive(Default)]
pub struct Cluster {
    pub store: MemoryStore,
    pub second_store: MemoryStore,
    pub nodes: Vec<Node>,
    pub now: Timestamp,
    pub load: StoreLoad,
    /// Whether the test has filled the store, so that it may refuse a transaction.
    pub has_foreign_keys: bool,
    /// The settings of the nodes that are added next.
    pub timing: Timing,
    pub run_layout: RunLayout,
    pub fingerprints: Vec<Fingerprint>,
}

impl Cluster {
    /// Returns a cluster whose store is known to be new, and cannot be restored.
    pub fn create_new() -> Self {
        let mut cluster = Self::default();
        cluster.store.execute(&build_new_cluster_transaction(Generation([1; 16])));
        cluster
    }

    /// Adds `node_count` nodes, and runs until all are `Active`.
    pub fn start(mut self, node_count: usize) -> Self {
        self.add_nodes(node_count);
        self.wait_until_active(SECOND * 30);
        self.run_for(SECOND * 8);
        self
    }

    pub fn add_nodes(&mut self, node_count: usize) {
        for _ in 0..node_count {
            self.add_node(&format!("node-{}", self.nodes.len()));
        }
    }

    /// Returns the node's index, which is also its address.
    pub fn add_node(&mut self, name: &str) -> usize {
        let index = self.nodes.len();
        self.nodes.push(self.create_node(name, index, Timestamp::ZERO));
        index
    }

    fn create_node(&self, name: &str, index: usize, seed_time: Timestamp) -> Node {
        let (run_layout, timing) = (self.run_layout, self.timing);
        let seed = index + seed_time.duration_since(Timestamp::ZERO).as_nanos() as usize;
        let config =
            Config { name: name.into(), address: index.to_string().into(), weight: 1, run_layout, timing };
        let mut machine = Machine::new(config, *blake3::hash(&seed.to_le_bytes()).as_bytes());
        machine.set_fingerprints(self.fingerprints.clone());
        Node {
            machine,
            is_running: true,
            reaches_store: true,
            uses_second_store: false,
            is_reachable: true,
            reaches_peers: true,
            hands_over: true,
            result_delay: Duration::ZERO,
            delayed_result: None,
            lease: None,
            ring: Arc::default(),
            history: Arc::default(),
            linked_fingerprints: Vec::new(),
            answers: VecDeque::new(),
            claim_result: None,
            transaction: None,
            poll_at: self.now,
        }
    }

    /// Returns the node's machine for an input, after which it is polled.
    pub fn access_machine(&mut self, index: usize) -> &mut Machine {
        self.nodes[index].poll_at = self.now;
        &mut self.nodes[index].machine
    }

    /// Replaces the node's process with a new one at the same address.
    pub fn restart_node(&mut self, index: usize) {
        let name = format!("node-{index}");
        let node = Node {
            uses_second_store: self.nodes[index].uses_second_store,
            ..self.create_node(&name, index, self.now)
        };
        self.nodes[index] = node;
    }

    /// Moves the nodes at `indexes` to a copy of the store.
    pub fn switch_to_copy(&mut self, indexes: &[usize]) {
        self.second_store = self.store.clone();
        indexes.iter().for_each(|index| self.nodes[*index].uses_second_store = true);
    }

    /// Cuts all nodes but the first off from the store. They reach each other, and become lost because they do not answer
    /// the first one until then.
    pub fn lose_all_but_first_node(&mut self) {
        self.nodes[1..].iter_mut().for_each(|node| node.reaches_store = false);
        self.nodes[0].reaches_peers = false;
        self.run_for(SECOND * 11);
        self.nodes[0].reaches_peers = true;
    }

    pub fn set_store_reachable(&mut self, is_reachable: bool) {
        self.nodes.iter_mut().for_each(|node| node.reaches_store = is_reachable);
    }

    /// Replaces the store's contents, and fails each node's next transaction as a restart of the store does.
    pub fn restore_store(&mut self, snapshot: &MemoryStore) {
        self.store = snapshot.clone();
        for node in &mut self.nodes {
            node.transaction = None;
            node.machine.handle_store_error(self.now);
            node.poll_at = self.now;
        }
    }

    /// Reports a store error in place of the delayed result of the node at `index`.
    pub fn lose_result(&mut self, index: usize) {
        let now = self.now;
        self.nodes[index].delayed_result.take().unwrap();
        self.access_machine(index).handle_store_error(now);
    }

    fn run_step(&mut self) {
        self.now += STEP;
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            let is_waiting = node.transaction.is_some() || node.delayed_result.is_some();
            if !node.is_running || (!is_waiting && self.now < node.poll_at) {
                continue;
            }
            match node.transaction.take() {
                Some(transaction) if node.reaches_store => {
                    assert!(transaction.writes.len() + transaction.reads.len() <= MAX_OPERATION_COUNT);
                    let store = if node.uses_second_store { &mut self.second_store } else { &mut self.store };
                    if exceeds_key_limit(store, &transaction) {
                        assert!(self.has_foreign_keys, "the protocol has filled the store");
                        node.machine.handle_store_error(self.now);
                        continue;
                    }
                    let result = store.execute(&transaction);
                    self.load.transaction_count += 1;
                    self.load.conflict_count += u64::from(!result.succeeded);
                    self.load.scan_count +=
                        transaction.reads.iter().filter(|read| read.get_start().ends_with("/ring/")).count()
                            as u64;
                    self.load.entry_count += result.entries.len() as u64;
                    node.delayed_result = Some((self.now + node.result_delay, result));
                }
                Some(_) => node.machine.handle_store_error(self.now),
                None => {}
            }
            match node.delayed_result.take_if(|(time, _)| *time <= self.now) {
                Some((_, result)) => node.machine.handle_result(&result, self.now).unwrap(),
                None if node.delayed_result.is_some() => continue,
                None => {}
            }
            self.drain_outputs(index);
            let node = &mut self.nodes[index];
            if node.hands_over {
                node.machine.set_handed_over_revision(node.ring.version.member_revision);
            }
            node.machine.poll(self.now);
            self.drain_outputs(index);
            self.nodes[index].poll_at =
                self.nodes[index].machine.get_wake_time().unwrap_or(self.now + SECOND);
        }
    }

    fn drain_outputs(&mut self, index: usize) {
        let (now, initial_lease) = (self.now, self.nodes[index].lease);
        while let Some(output) = self.nodes[index].machine.pop_output() {
            let node = &mut self.nodes[index];
            match output {
                Output::Transact(transaction) => node.transaction = Some(transaction),
                Output::CallPeer(call) => {
                    let target: usize = call.address.parse().unwrap();
                    if node.reaches_peers && self.nodes[target].is_running && self.nodes[target].is_reachable
                    {
                        let reply = self.access_machine(target).handle_peer_request(&call.request, now);
                        self.nodes[index].machine.handle_peer_reply(&call, reply, now);
                    }
                }
                Output::BeginEpoch(_, history) | Output::SetPurgeHistory(history) => node.history = history,
                Output::ApplyPurge(position, _) => {
                    assert_eq!(node.lease, initial_lease, "a lease was renewed before a purge was applied");
                    node.machine.record_purge_count(position, PURGED_BLOCK_COUNT)
                }
                Output::SetLease(lease) => node.lease = lease,
                Output::SetRing(ring) => node.ring = ring,
                Output::SetLinkedFingerprints(fingerprints) => node.linked_fingerprints = fingerprints,
                Output::FinishPurge(_, answer) => node.answers.push_back(answer),
                Output::EndEpoch
                | Output::ReportUnreachable(_)
                | Output::ReportSecondRing(_)
                | Output::SetRestartKey(_) => {}
                Output::FinishClaim(_, result) => {
                    node.machine.set_claimed_epoch(None);
                    node.claim_result = Some(result);
                }
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step();
        }
    }

    /// Returns the time until `condition` holds.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now < start + timeout, "the condition did not hold within {timeout:?}");
            self.run_step();
        }
        self.now.duration_since(start)
    }

    #[track_caller]
    pub fn wait_until_active(&mut self, timeout: Duration) -> Duration {
        self.wait_until(timeout, |cluster| {
            let mut running = (0..cluster.nodes.len()).filter(|index| cluster.nodes[*index].is_running);
            running.all(|index| cluster.get_statistics(index).member_state == Some(MemberState::Active))
        })
    }

    pub fn get_statistics(&self, index: usize) -> Statistics {
        self.nodes[index].machine.get_statistics(self.now)
    }

    pub fn list_serving_epochs(&self) -> BTreeSet<Epoch> {
        let leases = self.nodes.iter().filter(|node| node.is_running).filter_map(|node| node.lease);
        leases.filter_map(|lease| lease.check(self.now)).map(|grant| grant.epoch).collect()
    }

    pub fn read_rings(&self) -> Vec<Ring> {
        read_rings(self.store.select_entries(&Selector::Prefix(KEY_PREFIX.into()))).unwrap()
    }

    #[track_caller]
    pub fn read_ring(&self) -> Ring {
        let [ring] = self.read_rings().try_into().unwrap();
        ring
    }

    /// Starts `request` on a node, and returns its answer.
    #[track_caller]
    pub fn call_purge(&mut self, index: usize, request: &PurgeRequest) -> Result<PurgeReply, PurgeError> {
        let now = self.now;
        self.access_machine(index).start_purge(0, request.clone(), now);
        self.wait_until(SECOND * 31, |cluster| !cluster.nodes[index].answers.is_empty());
        self.nodes[index].answers.pop_front().unwrap()
    }

    /// Repeats `request` until it is complete. Returns the time that it took, and its count.
    #[track_caller]
    pub fn complete_purge(&mut self, index: usize, request: &PurgeRequest) -> (Duration, u64) {
        let start = self.now;
        loop {
            if let PurgeReply::Complete { copy_count, .. } = self.call_purge(index, request).unwrap() {
                return (self.now.duration_since(start), copy_count);
            }
            assert!(self.now < start + SECOND * 1000, "the purge does not complete");
        }
    }
}

pub fn create_request(call_id: u64, are_old_nodes_stopped: bool) -> PurgeRequest {
    let ring_version = RingVersion::default();
    PurgeRequest {
        tenant: "acme".into(),
        model_version: None,
        call_id,
        ring_version,
        are_old_nodes_stopped,
        may_purge_all_tenants: true,
    }
}
