//! The nodes of a test, and the sender's answers to an exchange.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::frame::FrameError;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::lease::Lease;
use kvfence_core::membership::PurgePosition;
use kvfence_core::message::moves::{MoveRequest, Receipt};
use kvfence_core::message::{Admission, Batch, CommitOutcome, Purpose, Rejection, Reply, Request};
use kvfence_core::placement::Placement;
use kvfence_core::ring::{Epoch, Member, Ring};
use kvfence_core::time::Timestamp;

use crate::rebalance::{Exchange, HandshakeFailure, MoveCounters, POLL_INTERVAL, Progress, Rebalancer};
use crate::store::{BlockStore, Policies, RunOptions};
use crate::test_support::{EPOCH, MIB, create_context, create_key, create_namespace, generate_content};

/// More than one offer for each pair of nodes.
pub const BLOCK_COUNT: usize = 1000;
pub const LEASE_DURATION: Duration = Duration::from_secs(2);
const BLOCK_BYTES: usize = 4096;

pub struct TestNode {
    pub store: Arc<BlockStore>,
    pub rebalancer: Arc<Rebalancer>,
    pub is_silent: bool,
    /// Whether only the connections that the node opens work.
    pub is_unreachable: bool,
    /// The indexes of the nodes that cannot connect to this one.
    pub blocked_indexes: Range<usize>,
    /// How the connections from `blocked_indexes` fail. With `None` they time out.
    pub handshake_failure: Option<HandshakeFailure>,
    /// Whether the node offers blocks to a member that it has not reached, as the previous release does.
    pub is_check_skipped: bool,
    pub is_earlier_release: bool,
    /// The ring that the node has instead of the cluster's.
    pub stale_ring: Option<Arc<Ring>>,
}

pub struct Cluster {
    /// In the order of the ring's members.
    pub nodes: Vec<TestNode>,
    pub ring: Arc<Ring>,
    pub namespace: Namespace,
    pub counters: MoveCounters,
    pub now: Timestamp,
    pub exchange_count: usize,
}

impl Cluster {
    /// Returns empty nodes whose joins are long past.
    pub fn new(node_count: usize) -> Self {
        let mut cluster = Self {
            nodes: Vec::new(),
            ring: Arc::default(),
            namespace: create_namespace("acme", BLOCK_BYTES),
            counters: MoveCounters::default(),
            now: Timestamp::ZERO,
            exchange_count: 0,
        };
        (0..node_count).for_each(|_| _ = cluster.add_node());
        cluster.run_for(Duration::from_secs(30));
        cluster
    }

    /// Like [`Self::new`], with [`BLOCK_COUNT`] blocks on their owners.
    pub fn with_blocks(node_count: usize) -> Self {
        let cluster = Self::new(node_count);
        (0..BLOCK_COUNT as u64).for_each(|number| cluster.put_block(cluster.find_owner(number), number));
        cluster
    }

    pub fn add_node(&mut self) -> usize {
        let index = self.nodes.len();
        let epoch = Epoch { revision: index as u64, ..EPOCH };
        let store = BlockStore::new(epoch, create_context(8 * MIB, Policies::default()));
        let rebalancer = Rebalancer::new(store.clone(), PurgePosition::default(), self.counters.clone());
        self.nodes.push(TestNode {
            store,
            rebalancer,
            is_silent: false,
            is_unreachable: false,
            blocked_indexes: 0..0,
            handshake_failure: None,
            is_check_skipped: false,
            is_earlier_release: false,
            stale_ring: None,
        });
        let name = Arc::<str>::from(index.to_string());
        Arc::make_mut(&mut self.ring).members.push(Member { address: name.clone(), name, epoch, weight: 1 });
        index
    }

    pub fn remove_last_node(&mut self) {
        self.nodes.pop();
        Arc::make_mut(&mut self.ring).members.pop();
    }

    pub fn start_drain(&mut self, index: usize) {
        Arc::make_mut(&mut self.ring).members[index].weight = 0;
    }

    pub fn get_epoch(&self, index: usize) -> Epoch {
        self.nodes[index].store.epoch()
    }

    pub fn get_lease(&self, index: usize) -> Lease {
        Lease { epoch: self.get_epoch(index), expires_at: self.now + LEASE_DURATION }
    }

    pub fn get_progress(&self, index: usize) -> Progress {
        self.nodes[index].rebalancer.get_progress(self.now)
    }

    pub fn find_owner(&self, number: u64) -> usize {
        Placement::new(&self.ring).find_owner(create_key(number).to_short_hash()).unwrap()
    }

    pub fn put_block(&self, index: usize, number: u64) {
        self.put_run(index, number..number + 1);
    }

    /// Returns the keys.
    pub fn put_run(&self, index: usize, numbers: Range<u64>) -> Vec<BlockKey> {
        let batch = Batch {
            epoch: self.get_epoch(index),
            namespace: self.namespace.clone(),
            keys: numbers.clone().map(create_key).collect(),
            context_count: 0,
            timeout: LEASE_DURATION,
        };
        let run = self.nodes[index].store.reserve_run(
            &batch,
            RunOptions::new(Some(0), numbers.start),
            self.now,
            || true,
        );
        for (number, result) in numbers.zip(run.results) {
            let (mut reservation, bytes) = (result.unwrap(), generate_content(number, BLOCK_BYTES));
            reservation.write(&bytes);
            let outcome = reservation.commit(Checksum::compute(&create_key(number), &bytes), self.now);
            assert_eq!(outcome, CommitOutcome::Committed);
        }
        batch.keys
    }

    pub fn record_reads(&self, index: usize, keys: &[BlockKey]) {
        keys.iter().for_each(|key| {
            _ = self.nodes[index].store.probe(&self.namespace, key, Purpose::Restore, self.now)
        });
    }

    pub fn count_blocks(&self, index: usize) -> usize {
        self.nodes[index].store.get_usage().block_count
    }

    pub fn count_copies(&self) -> usize {
        (0..self.nodes.len()).map(|index| self.count_blocks(index)).sum()
    }

    /// Counts those of the first [`BLOCK_COUNT`] blocks that their owner has, with the right bytes.
    pub fn count_owned_blocks(&self) -> usize {
        let is_on_owner = |&number: &u64| {
            let store = &self.nodes[self.find_owner(number)].store;
            store.get(&self.namespace, &create_key(number), self.now).is_some_and(|(block, _)| {
                block.memory().iter_slices().flatten().eq(&generate_content(number, BLOCK_BYTES))
            })
        };
        (0..BLOCK_COUNT as u64).filter(is_on_owner).count()
    }

    pub fn poll_node(&self, index: usize) -> Vec<Exchange> {
        let node = &self.nodes[index];
        node.rebalancer.poll(node.stale_ring.as_ref().unwrap_or(&self.ring), self.now)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            for index in 0..self.nodes.len() {
                if self.nodes[index].is_earlier_release {
                    continue;
                }
                for exchange in self.poll_node(index) {
                    self.exchange_count += 1;
                    self.run_exchange(index, exchange);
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

    /// Sends the next request of the node with `index`, and delivers its replies. Returns whether it had one.
    pub fn run_request(&self, index: usize, exchange: &mut Exchange) -> bool {
        let Some(request) = exchange.poll_request(self.now) else { return false };
        let peer = &self.nodes[exchange.address().parse::<usize>().unwrap()];
        if peer.is_earlier_release {
            let cause = FrameError::Malformed("unknown variant".into()).to_string();
            exchange.handle_reply(0, Reply::Rejected(Rejection::Invalid(cause)));
        } else if !peer.is_silent && !peer.is_unreachable && !peer.blocked_indexes.contains(&index) {
            self.deliver_replies(
                exchange,
                self.answer_request(exchange, request),
                Some(self.get_lease(index)),
            );
        } else if let Some(cause) = peer.handshake_failure {
            exchange.record_refused_handshake(cause);
        }
        true
    }

    /// Returns the replies, each with its payload.
    pub fn answer_request(&self, exchange: &Exchange, request: Request) -> Vec<(Reply, Vec<u8>)> {
        let index = exchange.address().parse().unwrap();
        let TestNode { store, rebalancer, is_check_skipped, .. } = &self.nodes[index];
        let grant = self.get_lease(index).check(self.now).unwrap();
        match request {
            Request::Move(MoveRequest::Announce { sender, block_count, .. }) => {
                let result = rebalancer.handle_announcement(sender, block_count);
                vec![(
                    result.map_or_else(Reply::Rejected, |()| Reply::Pong { grant: Some(grant) }),
                    Vec::new(),
                )]
            }
            Request::Move(MoveRequest::List { receiver, receipt, .. }) => {
                let receipt = receipt.or(is_check_skipped.then_some(Receipt::REACHED));
                vec![(Reply::Offer(rebalancer.create_offer(receiver, receipt, self.now)), Vec::new())]
            }
            Request::Move(MoveRequest::Get(batch)) => {
                let admissions = vec![Admission::Queued; batch.keys.len()];
                let blocks = (0..).zip(batch.keys).map(|(index, key)| {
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
                let commits = store.probe_batch(&batch, purpose, self.now).collect();
                vec![(Reply::Probed { grant, wait: Duration::ZERO, demand_bytes: 0, commits }, Vec::new())]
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
            exchange.handle_reply(1, reply);
            exchange.write_payload(&payload, self.now);
            exchange.finish_frame(&self.ring, lease, self.now);
        }
    }
}
