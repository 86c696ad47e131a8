//! Seeded histories of joins, drains, crashes and lost members, on the real stores and handovers.
//!
//! A node reads the ring at random steps, and a put or an exchange can wait for any number of steps, so what holds here
//! depends on no timeout. After each step, no confirmed block may be absent from all candidates of any node's ring.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::location::{Placement, list_block_candidates, list_candidates, list_targets};
use kvfence_core::message::{CommitOutcome, Purpose, ReserveRequest};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::MemberState::{Active, Standby, Transit};
use kvfence_core::ring::Ring;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::SECOND;
use super::cluster::{Cluster, list_node_indexes};
use crate::state::handover::Exchange;
use crate::state::store::{NotReserved, Reservation};
use crate::test_support::{MIB, create_key, create_reserve_request};

const STEP_COUNT: usize = 2500;
const KEY_COUNT: u64 = 24;
const RUN_LENGTH: u64 = 4;
const MAX_MEMBER_COUNT: usize = 8;

struct History {
    cluster: Cluster,
    random: StdRng,
    /// The members. A lost node keeps running outside this list.
    member_indexes: Vec<usize>,
    /// Each with its node and its block.
    puts: Vec<(usize, u64, Reservation)>,
    exchanges: Vec<(usize, Exchange)>,
    /// The blocks that a member has confirmed, and of which no copy was evicted or lost since.
    confirmed_numbers: BTreeSet<u64>,
    /// The chance of each step to resume a put.
    commit_rate: f64,
    checked_count: usize,
}

fn list_run_numbers(number: u64) -> std::ops::RangeInclusive<u64> {
    number - number % RUN_LENGTH..=number
}

impl History {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::new(0);
        (cluster.memory_bytes, cluster.namespace.block_bytes) = (2 * MIB, 8);
        let member_indexes = (0..random.random_range(1..5)).map(|_| cluster.add_node()).collect();
        cluster.run_for(SECOND);
        let (puts, exchanges, confirmed_numbers) = Default::default();
        let commit_rate = *[0.02, 0.5].choose(&mut random).unwrap();
        Self {
            cluster,
            random,
            member_indexes,
            puts,
            exchanges,
            confirmed_numbers,
            commit_rate,
            checked_count: 0,
        }
    }

    fn run_step(&mut self) {
        self.cluster.now += Duration::from_millis(5);
        let index = *self.member_indexes.choose(&mut self.random).unwrap();
        match self.random.random_range(0..1000) {
            0..8 if self.member_indexes.len() < MAX_MEMBER_COUNT => {
                for _ in 0..self.random.random_range(1..4) {
                    self.member_indexes.push(self.cluster.add_node());
                }
            }
            8..20 if self.has_other_staying_member(index) => self.cluster.nodes[index].is_leaving = true,
            20..22 if self.has_other_staying_member(index) => self.lose_member(index),
            22..32 => self.cluster.nodes[index].is_cut_off = self.random.random_bool(0.2),
            32..42 => self.cluster.nodes[index].is_silent = self.random.random_bool(0.2),
            42..60 => self.evict_block(),
            60..160 => self.start_put(index),
            160..260 if !self.puts.is_empty() && self.random.random_bool(self.commit_rate) => {
                self.finish_put()
            }
            260..400 => self.cluster.read_ring(index),
            400..550 => self.advance_state(index),
            550..720 => self
                .exchanges
                .extend(self.cluster.poll_node(index).into_iter().map(|exchange| (index, exchange))),
            720.. if !self.exchanges.is_empty() => self.advance_exchange(),
            _ => {}
        }
    }

    /// Makes a block hot on one member, whatever its part in the block's placement.
    fn heat_block(&mut self) {
        let (index, number) =
            (*self.member_indexes.choose(&mut self.random).unwrap(), self.random.random_range(0..KEY_COUNT));
        self.cluster.record_reads(index, &[create_key(number); 10]);
        self.cluster.find_other_copy(index, number);
    }

    fn has_other_staying_member(&self, index: usize) -> bool {
        self.member_indexes.iter().any(|&other| other != index && !self.cluster.nodes[other].is_leaving)
    }

    fn advance_state(&mut self, index: usize) {
        let node = &self.cluster.nodes[index];
        // The drains of half of the nodes become overdue, also before their rings say that they leave.
        if node.is_leaving && index.is_multiple_of(2) && self.random.random_bool(0.2) {
            node.handover.set_drain_overdue(Some(self.cluster.now + SECOND));
        }
        if !node.is_leaving || node.is_cut_off {
            return self.cluster.advance_join(index);
        }
        let has_read_state = node.ring.version.member_revision >= node.state_revision;
        match self.cluster.get_state(index) {
            Some(Active) => self.cluster.write_state(index, Some(Transit)),
            Some(Transit) if has_read_state => self.cluster.write_state(index, Some(Standby)),
            Some(Standby) if has_read_state && self.cluster.get_progress(index).is_drained => {
                self.cluster.remove_node(index);
                self.member_indexes.retain(|&member| member != index);
            }
            _ => {}
        }
    }

    /// Removes a member without a drain. It has crashed, or it keeps its last ring and serves the others' exchanges.
    fn lose_member(&mut self, index: usize) {
        self.cluster.remove_node(index);
        self.cluster.nodes[index].is_silent = self.random.random_bool(0.5);
        self.member_indexes.retain(|&member| member != index);
        self.confirmed_numbers.retain(|&number| !self.cluster.has_block(index, number));
    }

    fn evict_block(&mut self) {
        let number = self.random.random_range(0..KEY_COUNT);
        self.confirmed_numbers.remove(&number);
        for node in self.cluster.nodes.iter().filter(|_| self.random.random_bool(0.8)) {
            node.store.evict_block(&self.cluster.namespace, &create_key(number));
        }
    }

    /// Writes with the ring of the node with `seed_index`, with any anchor, to any of the targets.
    fn start_put(&mut self, seed_index: usize) {
        let number = self.random.random_range(0..KEY_COUNT);
        let anchor = list_run_numbers(number).choose(&mut self.random).unwrap();
        let placement = Placement::new(&create_key(*list_run_numbers(number).start()), &create_key(anchor));
        let ring = &self.cluster.nodes[seed_index].ring;
        let targets = list_node_indexes(ring, list_targets(&Ranking::new(ring), placement));
        let Some(&index) =
            targets.choose(&mut self.random).filter(|index| self.member_indexes.contains(index))
        else {
            return;
        };
        let batch = self.cluster.create_batch(index, number..number + 1);
        let request = ReserveRequest { placement, ..create_reserve_request(&batch, None, 0) };
        let run = self.cluster.nodes[index].store.reserve_run(&request, self.cluster.now, || true);
        match run.map(|mut run| run.results.remove(0)) {
            Some(Ok(reservation)) => self.puts.push((index, number, reservation)),
            Some(Err(NotReserved::AlreadyPresent)) => _ = self.confirmed_numbers.insert(number),
            _ => {}
        }
    }

    fn finish_put(&mut self) {
        let (index, number, reservation) =
            self.puts.swap_remove(self.random.random_range(0..self.puts.len()));
        if self.member_indexes.contains(&index)
            && !matches!(self.cluster.commit_block(reservation, number), CommitOutcome::Refused(_))
        {
            self.confirmed_numbers.insert(number);
        }
    }

    fn advance_exchange(&mut self) {
        let position = self.random.random_range(0..self.exchanges.len());
        let (index, exchange) = &mut self.exchanges[position];
        let is_running = !self.cluster.nodes[*index].is_silent && self.cluster.run_request(*index, exchange);
        // A block that a lost node takes is lost with it.
        if !self.member_indexes.contains(index) {
            self.confirmed_numbers.retain(|&number| !self.cluster.has_block(*index, number));
        }
        if !is_running {
            self.exchanges.swap_remove(position).1.finish(self.cluster.now);
        }
    }

    /// A reader reports a miss if each candidate of its ring answers without the block and without a newer ring.
    fn check_lookups(&mut self, seed: u64) {
        let Cluster { nodes, namespace, now, .. } = &self.cluster;
        let mut rings: Vec<&Arc<Ring>> =
            self.member_indexes.iter().map(|&index| &nodes[index].ring).collect();
        rings.sort_by_key(|ring| ring.version.member_revision);
        rings.dedup_by_key(|ring| ring.version);
        for ring in rings.into_iter().filter(|ring| !ring.members.is_empty()) {
            let ranking = Ranking::new(ring);
            for &number in &self.confirmed_numbers {
                let keys = Vec::from_iter(list_run_numbers(number).map(create_key));
                let candidates = list_node_indexes(ring, list_block_candidates(&ranking, &keys));
                let is_miss = candidates.iter().all(|index| {
                    let node = &nodes[*index];
                    self.member_indexes.contains(index)
                        && node.ring.version.member_revision <= ring.version.member_revision
                        && node.store.probe(namespace, &create_key(number), Purpose::Recheck, *now).is_none()
                });
                assert!(!is_miss, "seed {seed}: block {number} is not found under {ring:?}");
                self.checked_count += 1;
            }
        }
    }

    /// Ends all faults, and checks that each member reaches its final state and keeps only what readers look for.
    fn check_convergence(&mut self, seed: u64) {
        while !self.puts.is_empty() {
            self.finish_put();
        }
        self.exchanges.drain(..).for_each(|(_, exchange)| exchange.finish(self.cluster.now));
        for (index, node) in self.cluster.nodes.iter_mut().enumerate() {
            (node.is_silent, node.is_cut_off) = [!self.member_indexes.contains(&index); 2].into();
        }
        for _ in 0..15 {
            self.cluster.run_for(SECOND);
            self.member_indexes.clone().into_iter().for_each(|index| self.advance_state(index));
        }
        let (ring, ranking) = (&self.cluster.ring, Ranking::new(&self.cluster.ring));
        for &index in &self.member_indexes {
            let node = &self.cluster.nodes[index];
            assert!(
                self.cluster.is_ready(index) && !node.is_leaving,
                "seed {seed}: node {index} is stuck in {ring:?}"
            );
            node.store.visit_copies(|_, _, placement, _| {
                assert!(
                    list_node_indexes(ring, list_candidates(&ranking, placement)).contains(&index),
                    "seed {seed}"
                );
            });
        }
        self.check_lookups(seed);
    }
}

/// `KVFENCE_SEED_COUNT` runs more histories. Returns the mean number of replicas in one.
fn run_histories(has_hot_blocks: bool) -> u64 {
    let seed_count = std::env::var("KVFENCE_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    let (mut checked_count, mut moved_count, mut departure_count, mut replica_count) = (0, 0, 0, 0);
    for seed in 0..seed_count {
        let mut history = History::new(seed);
        for _ in 0..STEP_COUNT {
            history.run_step();
            if has_hot_blocks {
                history.heat_block();
            }
            history.check_lookups(seed);
        }
        history.check_convergence(seed);
        checked_count += history.checked_count;
        moved_count += history.cluster.counters.received_blocks.get();
        replica_count += history.cluster.counters.replicated_blocks.get();
        departure_count += history.cluster.nodes.len() - history.member_indexes.len();
    }
    println!("{checked_count} lookups, {moved_count} moved blocks, {departure_count} departures");
    assert!(moved_count > 10 * seed_count && departure_count as u64 > seed_count);
    replica_count / seed_count
}

#[test]
fn confirmed_block_is_never_absent_from_all_candidates() {
    run_histories(false);
}

#[test]
fn replicas_hide_no_confirmed_block() {
    let replica_count = run_histories(true);
    assert!(replica_count >= 2, "{replica_count}");
}
