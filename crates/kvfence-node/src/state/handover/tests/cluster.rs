//! The nodes of a test, the steps of their member states, and the sender's answers to an exchange.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::lease::Lease;
use kvfence_core::location::{Placement, list_candidates, list_targets};
use kvfence_core::membership::{PurgeHistory, PurgePosition, PurgeScope};
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{Admission, Batch, CommitOutcome, Purpose, Reply, Request, UnreadCause};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::MemberState::{self, Active, Standby, Transit};
use kvfence_core::ring::{Epoch, Member, Ring};
use kvfence_core::time::Timestamp;
use kvfence_disk::state::{Config, ReadFailure};

use super::drives::TestDisk;
use crate::state::handover::{Exchange, Handover, MoveCounters, POLL_INTERVAL, Progress};
use crate::state::store::{BlockStore, OtherCopy, Policies, Reservation, StoreContext};
use crate::test_support::*;

/// More than one offer for each pair of nodes.
pub const BLOCK_COUNT: usize = 1000;
pub const LEASE_DURATION: Duration = Duration::from_secs(2);
const BLOCK_BYTES: usize = 4096;

pub struct TestNode {
    pub name: Arc<str>,
    pub disk: Option<TestDisk>,
    pub store: Arc<BlockStore>,
    pub context: StoreContext,
    pub handover: Arc<Handover>,
    /// The last ring that the node has read.
    pub ring: Arc<Ring>,
    /// The member revision of the node's last change of state.
    pub state_revision: u64,
    pub is_leaving: bool,
    /// Whether the node reads no ring and changes no state.
    pub is_cut_off: bool,
    /// Whether no connection to or from the node works.
    pub is_silent: bool,
    /// The indexes of the nodes that cannot connect to this one.
    pub blocked_indexes: Range<usize>,
    purge_history: PurgeHistory,
}

pub struct Cluster {
    /// A member's address is its index here. Removed nodes stay.
    pub nodes: Vec<TestNode>,
    /// The ring of the membership store.
    pub ring: Arc<Ring>,
    pub namespace: Namespace,
    pub counters: MoveCounters,
    pub now: Timestamp,
    pub exchange_count: usize,
    pub memory_bytes: usize,
    /// The tier of each further node.
    pub disk_config: Option<Config>,
    /// Whether the connections have the capability `WRITE_RECEIPTS`.
    pub has_write_receipts: bool,
}

pub fn get_placement(number: u64) -> Placement {
    Placement::from_run_key(&create_key(number))
}

/// Converts indexes in `ring` to indexes in [`Cluster::nodes`].
pub fn list_node_indexes(ring: &Ring, member_indexes: Vec<usize>) -> Vec<usize> {
    member_indexes.into_iter().map(|index| ring.members[index].address.parse().unwrap()).collect()
}

impl Cluster {
    /// Returns empty nodes that have joined together.
    pub fn new(node_count: usize) -> Self {
        let mut cluster = Self {
            nodes: Vec::new(),
            ring: Arc::default(),
            namespace: create_namespace("acme", BLOCK_BYTES),
            counters: MoveCounters::default(),
            now: Timestamp::ZERO,
            exchange_count: 0,
            memory_bytes: 8 * MIB,
            disk_config: None,
            has_write_receipts: true,
        };
        (0..node_count).for_each(|_| _ = cluster.add_node());
        cluster.run_for(Duration::from_secs(1));
        assert!((0..node_count).all(|index| cluster.is_ready(index)));
        cluster
    }

    /// Like [`Self::new`], with [`BLOCK_COUNT`] blocks on their first targets.
    pub fn with_blocks(node_count: usize) -> Self {
        let cluster = Self::new(node_count);
        (0..BLOCK_COUNT as u64).for_each(|number| cluster.put_block(cluster.list_targets(number)[0], number));
        cluster
    }

    /// Registers a node as `Standby`, and returns its index.
    pub fn add_node(&mut self) -> usize {
        let disk = self.disk_config.clone().map(|config| TestDisk::new(config, self.now));
        self.register_node(self.nodes.len().to_string().into(), disk)
    }

    pub fn register_node(&mut self, name: Arc<str>, disk: Option<TestDisk>) -> usize {
        let index = self.nodes.len();
        let epoch = Epoch { revision: index as u64, incarnation: index as u64, ..EPOCH };
        let mut context = create_context(self.memory_bytes, Policies::default());
        if let Some(disk) = &disk {
            context = context.with_disk(disk.tier.clone());
        }
        let store = BlockStore::new(epoch, context.clone(), Arc::default());
        self.nodes.push(TestNode {
            name: name.clone(),
            disk,
            handover: Handover::new(store.clone(), self.counters.clone()),
            store,
            context,
            ring: Arc::default(),
            state_revision: 0,
            is_leaving: false,
            is_cut_off: false,
            is_silent: false,
            blocked_indexes: 0..0,
            purge_history: PurgeHistory::default(),
        });
        let member = Member { address: index.to_string().into(), name, epoch, weight: 1, state: Standby };
        Arc::make_mut(&mut self.ring).members.push(member);
        self.write_state(index, Some(Standby));
        index
    }

    /// Changes the member in the membership store. `None` removes it.
    pub fn write_state(&mut self, index: usize, state: Option<MemberState>) {
        let (epoch, ring) = (self.get_epoch(index), Arc::make_mut(&mut self.ring));
        ring.members.retain_mut(|member| {
            member.epoch != epoch || state.inspect(|&state| member.state = state).is_some()
        });
        ring.version.member_revision += 1;
        self.nodes[index].state_revision = ring.version.member_revision;
    }

    pub fn remove_node(&mut self, index: usize) {
        self.write_state(index, None);
        (self.nodes[index].is_silent, self.nodes[index].is_cut_off) = (true, true);
    }

    /// Makes the node `Standby`, in the rings of all nodes that are not cut off.
    pub fn start_drain(&mut self, index: usize) {
        self.nodes[index].is_leaving = true;
        for state in [Transit, Standby] {
            self.write_state(index, Some(state));
            self.read_rings();
        }
    }

    pub fn read_ring(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if !node.is_cut_off && node.ring.version != self.ring.version {
            node.ring = self.ring.clone();
            node.store.set_ring(self.ring.clone());
        }
    }

    pub fn read_rings(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.read_ring(index));
    }

    /// Takes the next step of a join, if all members' reports permit it.
    pub fn advance_join(&mut self, index: usize) {
        let TestNode { state_revision, is_leaving: false, is_cut_off: false, .. } = self.nodes[index] else {
            return;
        };
        let mut members = self.nodes.iter().filter(|node| self.ring.contains_epoch(&node.store.epoch()));
        match self.get_state(index) {
            Some(Standby) if members.all(|node| node.ring.version.member_revision >= state_revision) => {
                self.write_state(index, Some(Transit));
            }
            Some(Transit) if self.get_progress(index).has_failed_sources => {}
            Some(Transit)
                if members.all(|node| node.handover.get_handed_over_revision() >= state_revision) =>
            {
                self.write_state(index, Some(Active));
            }
            _ => {}
        }
    }

    /// Returns the node's state in the membership store.
    pub fn get_state(&self, index: usize) -> Option<MemberState> {
        self.ring
            .members
            .iter()
            .find(|member| member.epoch == self.get_epoch(index))
            .map(|member| member.state)
    }

    pub fn is_ready(&self, index: usize) -> bool {
        self.get_progress(index).member_state == Some(Active)
    }

    pub fn get_epoch(&self, index: usize) -> Epoch {
        self.nodes[index].store.epoch()
    }

    pub fn get_lease(&self, index: usize) -> Lease {
        Lease { epoch: self.get_epoch(index), expires_at: self.now + LEASE_DURATION }
    }

    pub fn get_progress(&self, index: usize) -> Progress {
        self.nodes[index].handover.get_progress()
    }

    pub fn list_targets(&self, number: u64) -> Vec<usize> {
        list_node_indexes(&self.ring, list_targets(&Ranking::new(&self.ring), get_placement(number)))
    }

    /// Applies the node's next purge of the tenant, and returns its number of copies.
    pub fn apply_purge(&mut self, index: usize, nonce: u64, model_version: Option<&str>) -> usize {
        let TestNode { store, purge_history, .. } = &mut self.nodes[index];
        let position = PurgePosition { sequence: purge_history.get_last_position().sequence + 1, nonce };
        let scope = PurgeScope { tenant: "acme".into(), model_version: model_version.map(Into::into) };
        purge_history.append_purge(position, scope.clone(), self.now);
        store.set_purge_history(Arc::new(purge_history.clone()));
        store.apply_purge(position, &scope)
    }

    /// Lets the node read that all of its purges are complete.
    pub fn complete_purges(&mut self, index: usize) {
        let TestNode { store, purge_history, .. } = &mut self.nodes[index];
        purge_history.record_completion(purge_history.get_last_position().sequence, 0, self.now);
        store.set_purge_history(Arc::new(purge_history.clone()));
    }

    pub fn create_batch(&self, index: usize, numbers: Range<u64>) -> Batch {
        let (epoch, namespace) = (self.get_epoch(index), self.namespace.clone());
        Batch {
            epoch,
            namespace,
            keys: numbers.map(create_key).collect(),
            context_count: 0,
            timeout: LEASE_DURATION,
        }
    }

    pub fn reserve_block(&self, index: usize, number: u64) -> Reservation {
        self.nodes[index].store.reserve(&self.namespace, &create_key(number), self.now).unwrap()
    }

    pub fn commit_block(&self, mut reservation: Reservation, number: u64) -> CommitOutcome {
        let bytes = generate_content(number, self.namespace.block_bytes);
        reservation.write(&bytes);
        reservation.commit(Checksum::compute(&create_key(number), &bytes), self.now)
    }

    pub fn put_block(&self, index: usize, number: u64) {
        self.put_run(index, number..number + 1);
    }

    /// Returns the keys.
    pub fn put_run(&self, index: usize, numbers: Range<u64>) -> Vec<BlockKey> {
        let request =
            create_reserve_request(&self.create_batch(index, numbers.clone()), Some(0), numbers.start);
        let run =
            self.nodes[index].store.reserve_run(&request, self.now, || true).expect("the node is a target");
        for (number, result) in numbers.zip(run.results) {
            assert_eq!(self.commit_block(result.unwrap(), number), CommitOutcome::Committed);
        }
        request.batch.keys
    }

    pub fn record_reads(&self, index: usize, keys: &[BlockKey]) {
        keys.iter().for_each(|key| {
            _ = self.nodes[index].store.probe(&self.namespace, key, Purpose::Restore, self.now)
        });
    }

    /// Does what a get behind a backlog does.
    pub fn find_other_copy(&self, index: usize, number: u64) -> OtherCopy {
        self.nodes[index].store.find_other_copy((&self.namespace, &create_key(number)), true, self.now)
    }

    pub fn find_age(&self, index: usize, number: u64) -> Option<Duration> {
        self.nodes[index].store.find_age(&self.namespace, &create_key(number), self.now)
    }

    /// Returns whether the node has the block, and checks its bytes if so.
    pub fn has_block(&self, index: usize, number: u64) -> bool {
        let Some((block, _)) = self.nodes[index].store.get(&self.namespace, &create_key(number), self.now)
        else {
            return false;
        };
        let bytes = block.memory().iter_slices().collect::<Vec<_>>().concat();
        assert!(
            bytes == generate_content(number, self.namespace.block_bytes),
            "block {number} has other bytes"
        );
        true
    }

    pub fn count_blocks(&self, index: usize) -> usize {
        self.nodes[index].store.get_usage().block_count
    }

    /// Counts the copies on members.
    pub fn count_copies(&self) -> usize {
        (0..self.nodes.len())
            .filter(|&index| self.get_state(index).is_some())
            .map(|index| self.count_blocks(index))
            .sum()
    }

    /// Counts those of the first [`BLOCK_COUNT`] blocks that their first target has.
    pub fn count_owned_blocks(&self) -> usize {
        (0..BLOCK_COUNT as u64).filter(|&number| self.has_block(self.list_targets(number)[0], number)).count()
    }

    /// Counts those of the first [`BLOCK_COUNT`] blocks that a candidate outside `avoided_indexes` has.
    pub fn count_hits(&self, avoided_indexes: &[usize]) -> usize {
        let ranking = Ranking::new(&self.ring);
        let is_hit = |&number: &u64| {
            let candidates = list_node_indexes(&self.ring, list_candidates(&ranking, get_placement(number)));
            candidates.iter().any(|index| !avoided_indexes.contains(index) && self.has_block(*index, number))
        };
        (0..BLOCK_COUNT as u64).filter(is_hit).count()
    }

    pub fn poll_node(&self, index: usize) -> Vec<Exchange> {
        let mut exchanges = self.nodes[index].handover.poll(self.now);
        exchanges.iter_mut().for_each(|exchange| exchange.set_write_receipts(self.has_write_receipts));
        exchanges
    }

    pub fn run_disk_jobs(&self, index: usize) {
        let TestNode { disk, store, .. } = &self.nodes[index];
        disk.as_ref().inspect(|disk| disk.run_jobs(store, self.now));
    }

    /// Returns the block to the node's memory, if it is only on a drive.
    pub fn read_block(&self, index: usize, key: &BlockKey) -> Result<(), ReadFailure> {
        let TestNode { disk, store, .. } = &self.nodes[index];
        disk.as_ref().map_or(Ok(()), |disk| disk.read_block(store, (&self.namespace, key), self.now))
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            for index in 0..self.nodes.len() {
                self.advance_join(index);
                self.read_ring(index);
                self.run_disk_jobs(index);
                for exchange in self.poll_node(index) {
                    self.exchange_count += 1;
                    self.run_timed_exchange(index, exchange);
                }
            }
            self.now += POLL_INTERVAL;
        }
    }

    /// Runs an exchange of the node with `index` to its end.
    pub fn run_exchange(&self, index: usize, mut exchange: Exchange) {
        while !self.nodes[index].is_silent && self.run_request(index, &mut exchange) {}
        exchange.finish(self.now);
    }

    /// Like [`Self::run_exchange`], and advances the clock by the time of the sender's reads.
    fn run_timed_exchange(&mut self, index: usize, mut exchange: Exchange) {
        while !self.nodes[index].is_silent && self.run_request(index, &mut exchange) {
            let disks = self.nodes.iter().filter_map(|node| node.disk.as_ref());
            self.now += disks.map(|disk| disk.read_time.take()).sum::<Duration>();
        }
        exchange.finish(self.now);
    }

    /// Sends the next request of the node with `index`, and delivers its replies. Returns whether it had one.
    pub fn run_request(&self, index: usize, exchange: &mut Exchange) -> bool {
        let Some(request) = exchange.poll_request(self.now) else { return false };
        self.run_disk_jobs(index);
        let peer = &self.nodes[exchange.address().parse::<usize>().unwrap()];
        if !peer.is_silent && !peer.blocked_indexes.contains(&index) {
            self.deliver_replies(
                exchange,
                self.answer_request(exchange, request),
                Some(self.get_lease(index)),
            );
        }
        true
    }

    /// Returns the replies, each with its payload.
    pub fn answer_request(&self, exchange: &Exchange, request: Request) -> Vec<(Reply, Vec<u8>)> {
        let index = exchange.address().parse().unwrap();
        let TestNode { store, handover, .. } = &self.nodes[index];
        let grant = self.get_lease(index).check(self.now).unwrap();
        match request {
            Request::Move(MoveRequest::Announce { sender, block_count, .. }) => {
                let result = handover.handle_announcement(sender, block_count);
                vec![(result.map_or_else(Reply::Rejected, |()| Reply::Announced), Vec::new())]
            }
            Request::Move(MoveRequest::List { receiver, receipt, .. }) => {
                let mut decisions = receipt.iter().flat_map(|receipt| &receipt.decisions);
                assert!(
                    self.has_write_receipts
                        || decisions.all(|&decision| decision == decision.ignore_record())
                );
                vec![(Reply::Offer(handover.handle_list(receiver, receipt, self.now)), Vec::new())]
            }
            Request::Move(MoveRequest::Get(batch)) => {
                let admissions = vec![Admission::Queued; batch.keys.len()];
                let node_index = index;
                let blocks = (0..).zip(batch.keys).map(|(index, key)| {
                    let create_unread = |cause| (Reply::Unread { index, cause }, Vec::new());
                    match self.read_block(node_index, &key) {
                        Err(ReadFailure::DriveFailed) => return create_unread(UnreadCause::DiskFailed),
                        Err(ReadFailure::Overloaded) => return create_unread(UnreadCause::Overloaded),
                        Ok(()) | Err(ReadFailure::NotFound) => {}
                    }
                    match store.get(&batch.namespace, &key, self.now) {
                        Some((block, commit)) => (
                            Reply::Block { index, grant, key, commit },
                            block.memory().iter_slices().collect::<Vec<_>>().concat(),
                        ),
                        None => (Reply::Missing { index }, Vec::new()),
                    }
                });
                [(Reply::Admitted { wait: Duration::ZERO, admissions }, Vec::new())]
                    .into_iter()
                    .chain(blocks)
                    .collect()
            }
            Request::Probe { batch, purpose } => {
                let commits =
                    store.probe_batch(&batch, purpose, self.now).map(|copy| Some(copy?.commit)).collect();
                vec![(
                    Reply::Probed {
                        grant,
                        wait: Duration::ZERO,
                        demand_bytes: 0,
                        commits,
                        disk: Default::default(),
                    },
                    Vec::new(),
                )]
            }
            request => panic!("expected a move, not {request:?}"),
        }
    }

    /// `lease` is the receiver's.
    pub fn deliver_replies(
        &self,
        exchange: &mut Exchange,
        replies: Vec<(Reply, Vec<u8>)>,
        lease: Option<Lease>,
    ) {
        for (reply, payload) in replies {
            self.nodes[exchange.address().parse::<usize>().unwrap()]
                .handover
                .record_sent_bytes(payload.len());
            exchange.handle_reply(1, reply);
            exchange.write_payload(&payload, self.now);
            exchange.finish_frame(&self.ring, lease, self.now);
        }
    }
}
