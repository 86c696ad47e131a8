//! Seeded histories of joins, drains, restarts and pauses of nodes with several drives, some of them slow or stalled.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::SECOND;
use super::cluster::Cluster;
use super::disk_cluster::{BLOCK_BYTES, create_disk_config};
use crate::state::handover::DrainEnd;
use crate::state::store::Policies;
use crate::test_support::create_key;

const BLOCK_COUNT: u64 = 800;
const CHANGE_COUNT: usize = 4;

struct History {
    cluster: Cluster,
    random: StdRng,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let config = create_disk_config(*[1, 2, 4].choose(&mut random).unwrap(), 8 * BLOCK_COUNT);
        Self { cluster: Cluster::with_disks(random.random_range(2..5), config, BLOCK_COUNT), random }
    }

    fn choose_member(&mut self) -> usize {
        *self.cluster.list_members().choose(&mut self.random).unwrap()
    }

    /// Gives some blocks a replica, and makes some drives slow or stalled for up to 12 s.
    fn inject_faults(&mut self) {
        let Self { cluster, random } = self;
        for number in (0..8).map(|_| random.random_range(0..BLOCK_COUNT)) {
            let (index, key) = (cluster.find_first_target(number), create_key(number));
            _ = cluster.read_block(index, &key);
            cluster.record_reads(index, &[key; 10]);
            cluster.find_other_copy(index, number);
        }
        for index in cluster.list_members() {
            cluster.update_drives(index, |drive| {
                drive.write_duration = Duration::from_millis(*[0, 0, 10].choose(random).unwrap());
                if random.random_bool(0.2) {
                    drive.stalled_until = cluster.now + random.random_range(1..=12) * SECOND;
                }
            });
        }
    }

    fn change_ring(&mut self, seed: u64) {
        let (index, can_leave) = (self.choose_member(), self.cluster.list_members().len() > 1);
        match self.random.random_range(0..4) {
            kind @ (0 | 1) if can_leave => {
                self.inject_faults();
                self.cluster.run_for(SECOND / 2);
                assert_eq!(self.cluster.drain_node(index), (DrainEnd::Complete, 0), "seed {seed}");
                if kind == 1 {
                    self.cluster.return_node(index);
                }
            }
            2 if can_leave => {
                self.cluster.remove_node(index);
                self.cluster.add_node();
                self.cluster.settle_on_disks();
                self.inject_faults();
                self.cluster.return_node(index);
            }
            _ => {
                self.cluster.add_node();
                self.cluster.read_rings();
                self.inject_faults();
            }
        }
    }
}

/// `KVFENCE_SEED_COUNT` runs more histories.
fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("KVFENCE_SEED_COUNT").map_or(16, |count| count.parse().unwrap())
}

#[test]
fn written_block_is_a_hit_once_the_ring_has_settled() {
    for seed in list_seeds() {
        let mut history = History::new(seed);
        for step in 0..CHANGE_COUNT {
            history.change_ring(seed);
            history.cluster.settle_on_disks();
            assert_eq!(history.cluster.count_absent_blocks(BLOCK_COUNT), 0, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn logged_count_of_a_drain_covers_its_losses() {
    let mut total_count = 0;
    for seed in list_seeds() {
        let mut history = History::new(seed);
        history.inject_faults();
        let (index, History { mut cluster, mut random }) = (history.choose_member(), history);
        let receiver_count = cluster.list_members().len() as u64 - 1;
        let mut policies = Policies::default();
        match random.random_range(0..4) {
            0 => policies.disk_quotas.default = Some(BLOCK_COUNT * BLOCK_BYTES as u64 / receiver_count),
            1 => cluster.update_drives(index, |drive| drive.has_read_errors = random.random_bool(0.7)),
            2 => cluster.stall_drives(index, 3600 * SECOND),
            _ => cluster.stall_drives((index + 1) % cluster.nodes.len(), 3600 * SECOND),
        }
        cluster.nodes.iter().for_each(|node| _ = node.context.set_policies(policies.clone()));
        let (_, logged_count) = cluster.drain_node(index);
        let lost_count = cluster.count_absent_blocks(BLOCK_COUNT);
        assert!(logged_count >= lost_count, "seed {seed}: {logged_count} of {lost_count} losses are logged");
        total_count += lost_count;
    }
    assert!(total_count > 0, "no drain has lost a block");
}
