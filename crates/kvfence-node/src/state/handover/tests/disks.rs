//! A record is deleted for a move only after a target has written the block, or has refused it for capacity.

use std::time::Duration;

use kvfence_core::ring::MemberState;

use super::SECOND;
use super::cluster::Cluster;
use super::disk_cluster::{BLOCK_BYTES, create_disk_config};
use crate::state::handover::DrainEnd;
use crate::state::store::Policies;
use crate::test_support::create_key;

const BLOCK_COUNT: u64 = 1200;
const HOUR: Duration = Duration::from_secs(3600);

fn create_cluster(node_count: usize, drive_count: usize) -> Cluster {
    Cluster::with_disks(node_count, create_disk_config(drive_count, 4 * BLOCK_COUNT), BLOCK_COUNT)
}

fn assert_all_written(cluster: &mut Cluster) {
    cluster.settle_on_disks();
    assert_eq!(cluster.count_absent_blocks(BLOCK_COUNT), 0);
}

#[test]
fn drain_counts_the_records_that_a_quota_has_refused() {
    let mut cluster = create_cluster(2, 1);
    let mut policies = Policies::default();
    policies.disk_quotas.default = Some(900 * BLOCK_BYTES as u64);
    cluster.nodes[1].context.set_policies(policies);
    let result = cluster.drain_node(0);
    assert_eq!(result, (DrainEnd::Complete, cluster.count_absent_blocks(BLOCK_COUNT)));
    assert!(result.1 > 100, "{result:?}");
}

#[test]
fn drain_counts_the_records_whose_reads_have_failed() {
    let mut cluster = create_cluster(2, 1);
    cluster.update_drives(0, |drive| drive.has_read_errors = true);
    let (_, lost_count) = cluster.drain_node(0);
    assert!(lost_count > 100 && lost_count == cluster.count_absent_blocks(BLOCK_COUNT), "{lost_count}");
}

#[test]
fn rolling_restart_of_full_disks_evicts_no_sole_copy() {
    // Three of the first four nodes have room for all blocks. Two of the other three do not.
    for (node_count, capacity_blocks) in [(4, 560), (3, 560)] {
        let mut cluster =
            Cluster::with_disks(node_count, create_disk_config(1, capacity_blocks), BLOCK_COUNT);
        assert_eq!(cluster.count_absent_blocks(BLOCK_COUNT), 0);
        for index in 0..node_count {
            let (_, logged_count) = cluster.drain_node(index);
            assert!(logged_count >= cluster.count_absent_blocks(BLOCK_COUNT), "{node_count} nodes");
            cluster.return_node(index);
            cluster.run_for(3 * SECOND);
        }
        assert_all_written(&mut cluster);
    }
}

#[test]
fn rolling_restart_evicts_no_sole_copy_while_clients_read_all_blocks() {
    let mut cluster = Cluster::with_disks(4, create_disk_config(1, 400), BLOCK_COUNT);
    assert_eq!(cluster.count_absent_blocks(BLOCK_COUNT), 0);
    let keys = Vec::from_iter((0..BLOCK_COUNT).map(create_key));
    for index in 0..4 {
        cluster.drain_node(index);
        cluster.list_members().into_iter().for_each(|member| cluster.record_reads(member, &keys));
        cluster.return_node(index);
        cluster.run_for(3 * SECOND);
        cluster.list_members().into_iter().for_each(|member| cluster.record_reads(member, &keys));
    }
    cluster.settle_on_disks();
    assert_eq!(cluster.count_absent_blocks(BLOCK_COUNT), 0, "the restarts have evicted sole copies");
}

#[test]
fn drain_displaces_the_oldest_records_of_a_disk_that_has_wrapped() {
    let mut cluster = Cluster::with_disks(2, create_disk_config(1, 400), BLOCK_COUNT);
    assert_eq!(cluster.drain_node(0), (DrainEnd::Complete, 0));
}

#[test]
fn drain_waits_for_the_writes_of_several_slow_drives() {
    let mut cluster = create_cluster(2, 8);
    cluster.update_drives(1, |drive| drive.write_duration = Duration::from_millis(100));
    assert_eq!(cluster.drain_node(0), (DrainEnd::Complete, 0));
    assert_all_written(&mut cluster);
}

#[test]
fn join_waits_for_a_drive_that_is_slower_than_the_link() {
    let mut cluster = create_cluster(4, 1);
    let joiner = cluster.add_node();
    cluster.update_drives(joiner, |drive| drive.write_duration = Duration::from_millis(100));
    assert_all_written(&mut cluster);
}

#[test]
fn replica_is_written_when_its_first_target_drains() {
    let mut cluster = Cluster::with_disks(2, create_disk_config(1, BLOCK_COUNT), 4);
    let index = cluster.find_first_target(0);
    cluster.record_reads(index, &[create_key(0); 10]);
    cluster.find_other_copy(index, 0);
    cluster.run_for(SECOND);
    assert_eq!(cluster.counters.replicated_blocks.get(), 1);
    assert_eq!(cluster.drain_node(index), (DrainEnd::Complete, 0));
    cluster.settle_on_disks();
    assert_eq!(cluster.count_absent_blocks(4), 0);
}

#[test]
fn stall_of_any_drive_in_a_join_costs_no_block() {
    for index in 0..5 {
        let mut cluster = create_cluster(4, 1);
        cluster.add_node();
        cluster.stall_drives(index, 12 * SECOND);
        assert_all_written(&mut cluster);
    }
}

#[test]
fn joiner_gets_the_blocks_in_memory_beside_a_dead_drive_and_becomes_active_at_the_timeout() {
    for index in [0, 4] {
        let mut cluster = create_cluster(4, 1);
        let joiner = cluster.add_node();
        cluster.stall_drives(index, 2 * HOUR);
        cluster.run_for(20 * SECOND);
        let revision = cluster.ring.version.member_revision;
        assert!(cluster.nodes.iter().all(|node| node.handover.get_memory_handed_over_revision() == revision));
        let exchange_count = cluster.exchange_count;
        cluster.run_for(20 * SECOND);
        assert!(cluster.exchange_count - exchange_count < 200, "{}", cluster.exchange_count - exchange_count);
        assert_eq!(cluster.get_state(joiner), Some(MemberState::Transit));
        cluster.now += HOUR;
        cluster.run_for(SECOND);
        assert!(cluster.is_ready(joiner));
    }
}

#[test]
fn drain_passes_a_receiver_whose_drive_is_out_of_use() {
    let mut cluster = create_cluster(3, 1);
    cluster.stall_drives(1, HOUR);
    assert_eq!(cluster.drain_node(0), (DrainEnd::Complete, 0));
    cluster.stall_drives(1, Duration::ZERO);
    assert_all_written(&mut cluster);
}

#[test]
fn drain_ends_beside_one_dead_drive_of_its_receiver() {
    let mut cluster = create_cluster(2, 2);
    cluster.nodes[1].disk.as_ref().unwrap().drives.borrow_mut()[0].stalled_until = cluster.now + HOUR;
    assert_eq!(cluster.drain_node(0), (DrainEnd::Complete, 0));
    cluster.stall_drives(1, Duration::ZERO);
    assert_all_written(&mut cluster);
}

#[test]
fn returning_node_offers_the_records_that_joins_have_excluded() {
    let mut cluster = create_cluster(4, 1);
    cluster.remove_node(0);
    (0..3).for_each(|_| _ = cluster.add_node());
    cluster.settle_on_disks();
    cluster.return_node(0);
    assert_all_written(&mut cluster);
}

#[test]
#[should_panic(expected = "no candidate has an imported block")]
fn imported_records_that_joins_have_excluded_are_readable_before_they_move() {
    let mut cluster = create_cluster(4, 1);
    cluster.remove_node(0);
    (0..3).for_each(|_| _ = cluster.add_node());
    cluster.settle_on_disks();
    cluster.return_node(0);
    assert_eq!(cluster.count_absent_blocks(BLOCK_COUNT), 0, "no candidate has an imported block");
}

#[test]
fn each_joiner_waits_for_a_dead_drive_until_its_own_timeout() {
    let mut cluster = create_cluster(4, 1);
    (0..4).for_each(|index| cluster.stall_drives(index, 3 * HOUR));
    let joiners = [(); 2].map(|()| {
        let joiner = cluster.add_node();
        cluster.run_for(20 * SECOND);
        cluster.now += HOUR / 2;
        joiner
    });
    for expected in [[true, false], [true, true]] {
        cluster.run_for(SECOND);
        assert_eq!(joiners.map(|joiner| cluster.is_ready(joiner)), expected);
        cluster.now += HOUR / 2;
    }
}

#[test]
fn slow_drive_does_not_take_the_time_of_the_other_one_in_a_drain() {
    let mut cluster = create_cluster(2, 2);
    let disk = cluster.nodes[0].disk.as_ref().unwrap();
    let count_records = |drive_index| {
        let tier = disk.tier.lock();
        let blocks = tier.list_blocks(0..tier.count_slots());
        blocks.filter(|block| block.is_evicted && block.drive_index == drive_index).count()
    };
    let (slow_count, healthy_count) = (count_records(0), count_records(1));
    // The time of one offer from this drive is more than the drain has.
    disk.drives.borrow_mut()[0].read_duration = SECOND / 10;
    cluster.start_drain(0);
    cluster.run_for(8 * SECOND);
    cluster.remove_node(0);
    let lost_count = cluster.count_absent_blocks(BLOCK_COUNT);
    assert!(healthy_count > 128 && (1..slow_count).contains(&lost_count), "{lost_count} of {slow_count}");
}

#[test]
fn sender_without_the_capability_gets_only_the_decisions_that_it_knows() {
    let mut cluster = create_cluster(2, 1);
    cluster.has_write_receipts = false;
    cluster.stall_drives(0, HOUR);
    let (end, lost_count) = cluster.drain_node(0);
    assert!(end == DrainEnd::Complete && lost_count > 0, "{end:?} with {lost_count} lost blocks");
    assert_eq!(lost_count, cluster.count_absent_blocks(BLOCK_COUNT));
}

#[test]
fn drain_waits_for_its_own_write_of_a_block_that_has_left_memory() {
    let mut cluster = Cluster::with_disks(2, create_disk_config(1, BLOCK_COUNT), 0);
    let index = cluster.find_first_target(0);
    cluster.stall_drives(index, 3 * SECOND);
    cluster.write_block(0);
    cluster.nodes[index].store.evict_block(&cluster.namespace, &create_key(0));
    assert_eq!((cluster.drain_node(index), cluster.count_absent_blocks(1)), ((DrainEnd::Complete, 0), 0));
}

/// A drain cannot know that its node returns, and must keep its most recent blocks if it does not.
#[test]
#[should_panic(expected = "the restart has evicted records")]
fn restart_beside_disks_that_evict_loses_no_further_block() {
    let mut cluster = Cluster::with_disks(2, create_disk_config(1, 400), BLOCK_COUNT);
    cluster.settle_on_disks();
    let absent_count = cluster.count_absent_blocks(BLOCK_COUNT);
    cluster.drain_node(0);
    cluster.return_node(0);
    cluster.settle_on_disks();
    assert_eq!(cluster.count_absent_blocks(BLOCK_COUNT), absent_count, "the restart has evicted records");
}

/// The leaver has the blocks of a tenant with a disk quota of 0 in memory, and `BLOCK_COUNT` others mostly on disk.
fn assert_drain_counts_memory_only_blocks(mut cluster: Cluster, moved_count: u64, receiver_block_count: u64) {
    let mut policies = Policies::default();
    policies.disk_quotas.tenants.insert("small".into(), 0);
    cluster.nodes.iter().for_each(|node| _ = node.context.set_policies(policies.clone()));
    let tenant = std::mem::replace(&mut cluster.namespace.tenant, "small".into());
    (0..moved_count).for_each(|number| cluster.put_block(0, number));
    (moved_count..moved_count + receiver_block_count).for_each(|number| cluster.put_block(1, number));
    cluster.record_reads(
        1,
        &Vec::from_iter((moved_count..moved_count + receiver_block_count).map(create_key)).repeat(5),
    );
    let small_tenant = std::mem::replace(&mut cluster.namespace.tenant, tenant);
    let (_, logged_count) = cluster.drain_node(0);
    assert_eq!(cluster.count_absent_blocks(BLOCK_COUNT), 0);
    cluster.namespace.tenant = small_tenant;
    let lost_count = (0..moved_count).filter(|&number| !cluster.has_block(1, number)).count();
    assert!(lost_count <= logged_count, "the log lacks lost blocks: {logged_count} of {lost_count}");
}

#[test]
fn blocks_from_disk_evict_no_block_that_the_same_drain_has_moved_to_memory_only() {
    assert_drain_counts_memory_only_blocks(create_cluster(2, 1), 16, 0);
}

#[test]
fn drain_counts_the_blocks_that_it_displaces_from_a_memory_without_records() {
    let mut cluster = create_cluster(2, 1);
    cluster.settle_on_disks();
    assert_drain_counts_memory_only_blocks(cluster, 16, 108);
}

#[test]
#[should_panic(expected = "the log lacks lost blocks")]
fn drain_counts_the_blocks_that_it_displaces_from_a_memory_that_it_has_filled_without_records() {
    let mut cluster = Cluster::with_disks(0, create_disk_config(1, 4 * BLOCK_COUNT), 0);
    for memory_blocks in [512, 128] {
        cluster.memory_bytes = memory_blocks * BLOCK_BYTES;
        cluster.add_node();
    }
    cluster.run_for(SECOND);
    (0..BLOCK_COUNT).for_each(|number| cluster.write_block(number));
    cluster.settle_on_disks();
    assert_drain_counts_memory_only_blocks(cluster, 128, 0);
}
