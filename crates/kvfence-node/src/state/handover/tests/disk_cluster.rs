//! Clusters whose blocks are mostly on disk, and the procedures of their operators.

use std::time::Duration;

use kvfence_core::location::{Placement, list_candidates, list_targets};
use kvfence_core::message::{CommitOutcome, Purpose, ReserveRequest};
use kvfence_core::rendezvous::Ranking;
use kvfence_disk::layout::DriveLayout;
use kvfence_disk::state::Config;

use super::SECOND;
use super::cluster::{Cluster, list_node_indexes};
use super::drains::finish_drain;
use super::drives::TestDrive;
use crate::state::handover::{DrainEnd, POLL_INTERVAL};
use crate::state::store::DiskOrigin;
use crate::test_support::{MIB, create_key, create_reserve_request};

/// A node's memory holds 128 blocks.
pub const BLOCK_BYTES: usize = 16 << 10;
const BLOCKS_PER_SEGMENT: u64 = 16;

/// Returns `drive_count` drives that hold `capacity_blocks` together, without a write limit.
pub fn create_disk_config(drive_count: usize, capacity_blocks: u64) -> Config {
    let layout = DriveLayout {
        segment_bytes: BLOCKS_PER_SEGMENT * BLOCK_BYTES as u64,
        segment_count: (capacity_blocks / BLOCKS_PER_SEGMENT / drive_count as u64) as u32,
    };
    let mut config = Config::new(vec![layout; drive_count], 64 * MIB as u64, 1);
    config.set_write_limit(1 << 40);
    config
}

/// Runs of 8 blocks. Every second one has split from a shared start, so that a join leaves its holder no candidate.
fn get_run_placement(number: u64) -> Placement {
    let anchor_key = create_key(number - number % 8);
    Placement::new(&if number % 16 < 8 { anchor_key } else { create_key(u64::MAX) }, &anchor_key)
}

impl Cluster {
    /// Returns nodes whose first targets have written `block_count` blocks.
    pub fn with_disks(node_count: usize, config: Config, block_count: u64) -> Self {
        let mut cluster = Self::new(0);
        (cluster.memory_bytes, cluster.namespace.block_bytes) = (2 * MIB, BLOCK_BYTES);
        cluster.disk_config = Some(config);
        (0..node_count).for_each(|_| _ = cluster.add_node());
        cluster.run_for(SECOND);
        for number in 0..block_count {
            cluster.now += Duration::from_millis(1);
            cluster.write_block(number);
        }
        cluster
    }

    pub fn find_first_target(&self, number: u64) -> usize {
        list_node_indexes(&self.ring, list_targets(&Ranking::new(&self.ring), get_run_placement(number)))[0]
    }

    /// Stores a block on its first target, and runs that node's drives.
    pub fn write_block(&self, number: u64) {
        let index = self.find_first_target(number);
        let request = create_reserve_request(&self.create_batch(index, number..number + 1), None, 0);
        let request = ReserveRequest { placement: get_run_placement(number), ..request };
        let mut run = self.nodes[index].store.reserve_run(&request, self.now, || true).unwrap();
        assert_eq!(self.commit_block(run.results.remove(0).unwrap(), number), CommitOutcome::Committed);
        self.run_disk_jobs(index);
    }

    /// Applies `update` to each drive of a node.
    pub fn update_drives(&self, index: usize, update: impl FnMut(&mut TestDrive)) {
        self.nodes[index].disk.as_ref().unwrap().drives.borrow_mut().iter_mut().for_each(update);
    }

    pub fn stall_drives(&self, index: usize, duration: Duration) {
        self.update_drives(index, |drive| drive.stalled_until = self.now + duration);
    }

    /// Counts those of the first `block_count` blocks that no candidate has, in memory or on a drive.
    pub fn count_absent_blocks(&self, block_count: u64) -> usize {
        let ranking = Ranking::new(&self.ring);
        let is_absent = |&number: &u64| {
            let candidates = list_candidates(&ranking, get_run_placement(number));
            list_node_indexes(&self.ring, candidates).into_iter().all(|index| {
                let store = &self.nodes[index].store;
                store.probe(&self.namespace, &create_key(number), Purpose::Recheck, self.now).is_none()
            })
        };
        (0..block_count).filter(is_absent).count()
    }

    pub fn list_members(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.get_state(index).is_some()).collect()
    }

    /// Runs until all members are active and have no copy to offer. Then all blocks leave memory, so that only
    /// records count.
    pub fn settle_on_disks(&mut self) {
        let deadline = self.now + 600 * SECOND;
        let is_settled = |cluster: &Self, index| {
            let progress = cluster.get_progress(index);
            cluster.nodes[index].ring.version == cluster.ring.version
                && cluster.is_ready(index)
                && !progress.is_scan_pending
                && progress.outgoing_count == 0
        };
        self.run_for(SECOND);
        while !self.list_members().into_iter().all(|index| is_settled(self, index)) {
            assert!(self.now < deadline, "the ring has not settled after 600 s");
            self.run_for(POLL_INTERVAL);
        }
        let ranking = Ranking::new(&self.ring);
        for index in self.list_members() {
            let (node, mut keys) = (&self.nodes[index], Vec::new());
            node.store.visit_copies(|_, key, placement, _| {
                let candidates = list_node_indexes(&self.ring, list_candidates(&ranking, placement));
                assert!(candidates.contains(&index), "node {index} keeps a copy for which no reader asks it");
                keys.push(*key);
            });
            keys.iter().for_each(|key| _ = node.store.evict_block(&self.namespace, key));
        }
    }

    /// Drains and removes a node. Returns why the drain ended, and the number of lost blocks in its log.
    pub fn drain_node(&mut self, index: usize) -> (DrainEnd, usize) {
        self.start_drain(index);
        let (end, _) = finish_drain(self, index);
        let lost_count = self.nodes[index].handover.count_lost_blocks(self.now);
        self.remove_node(index);
        self.read_rings();
        (end, lost_count as usize)
    }

    /// Starts the next epoch of a removed node, which imports its records. Returns its index.
    pub fn return_node(&mut self, index: usize) -> usize {
        let origin: DiskOrigin = self.nodes[index].store.detach_disk().unwrap();
        self.nodes[index].store.close();
        let (name, disk) = (self.nodes[index].name.clone(), self.nodes[index].disk.take());
        disk.as_ref().unwrap().tier.lock().forget_memory(Duration::ZERO);
        let index = self.register_node(name, disk);
        self.nodes[index].store.detach_disk();
        self.read_ring(index);
        self.poll_node(index);
        self.nodes[index].store.import_disk(origin).unwrap();
        index
    }
}
