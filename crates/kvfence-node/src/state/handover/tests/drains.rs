//! A node leaves only once its blocks have receipts, or can get none.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::location::{Placement, list_targets};
use kvfence_core::message::{CommitOutcome, Reply, ReserveRequest};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::MemberState;

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster, get_placement};
use super::disk_cluster::create_disk_config;
use crate::state::handover::{Drain, DrainEnd, Exchange, POLL_INTERVAL};
use crate::state::store::NotReserved;
use crate::test_support::{MIB, create_key, create_reserve_request};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(45);

/// Runs until the drain of the node with `index` ends. Returns why, and after what time.
pub fn finish_drain(cluster: &mut Cluster, index: usize) -> (DrainEnd, Duration) {
    let (mut drain, started_at) = (Drain::new(DRAIN_TIMEOUT, 6 * SECOND, cluster.now), cluster.now);
    loop {
        if let Some(end) = drain.poll_end(true, cluster.get_progress(index), cluster.now) {
            return (end, cluster.now.duration_since(started_at));
        }
        drain.expedite_moves(&cluster.nodes[index].handover, false, cluster.now);
        cluster.run_for(POLL_INTERVAL);
    }
}

#[test]
fn draining_node_takes_no_block_and_moves_all_that_it_has_or_has_reserved() {
    let mut cluster = Cluster::with_blocks(3);
    let number = (BLOCK_COUNT as u64..).find(|&number| cluster.list_targets(number)[0] == 0).unwrap();
    let (reservation, block_count) = (cluster.reserve_block(0, number), cluster.count_blocks(0));
    cluster.start_drain(0);
    let result = cluster.nodes[0].store.reserve(&cluster.namespace, &create_key(number + 1), cluster.now);
    assert_eq!(result.err(), Some(NotReserved::NotTarget));
    cluster.run_for(3 * SECOND);
    assert!(!cluster.get_progress(0).is_drained, "a reservation is open");
    assert_eq!(cluster.commit_block(reservation, number), CommitOutcome::Committed);
    assert!(!cluster.get_progress(0).is_drained, "the last block has no receipt");
    assert_eq!(finish_drain(&mut cluster, 0), (DrainEnd::Complete, 2 * POLL_INTERVAL));
    assert_eq!(cluster.count_blocks(1) + cluster.count_blocks(2), BLOCK_COUNT + 1);
    assert_eq!((cluster.count_owned_blocks(), cluster.count_blocks(0)), (BLOCK_COUNT, block_count + 1));
}

#[test]
fn node_that_drains_before_its_first_scan_as_a_target_is_not_drained() {
    let mut cluster = Cluster::new(1);
    let joiner = cluster.add_node();
    cluster.read_rings();
    cluster.poll_node(joiner);
    assert!(cluster.get_progress(joiner).is_drained);
    cluster.write_state(joiner, Some(MemberState::Transit));
    cluster.read_rings();
    cluster.put_block(joiner, 0);
    cluster.start_drain(joiner);
    assert!(!cluster.get_progress(joiner).is_drained);
    assert!(finish_drain(&mut cluster, joiner).0 == DrainEnd::Complete && cluster.has_block(0, 0));
}

#[test]
fn blocks_of_a_receiver_that_starts_to_drain_go_to_the_remaining_member() {
    let mut cluster = Cluster::with_blocks(3);
    cluster.start_drain(0);
    cluster.run_for(SECOND);
    cluster.start_drain(1);
    assert_eq!([0, 1].map(|index| finish_drain(&mut cluster, index).0), [DrainEnd::Complete; 2]);
    assert_eq!(cluster.count_blocks(2), BLOCK_COUNT);
}

#[test]
fn cluster_in_which_all_members_drain_waits_for_a_joiner_only_if_it_has_blocks() {
    for (mut cluster, expected) in [
        (Cluster::new(3), (DrainEnd::Complete, POLL_INTERVAL)),
        (Cluster::with_blocks(3), (DrainEnd::AllMembersLeave, 3 * SECOND)),
    ] {
        (0..3).for_each(|index| cluster.start_drain(index));
        assert_eq!((finish_drain(&mut cluster, 0), cluster.exchange_count), (expected, 0));
    }
}

#[test]
fn node_that_registers_just_after_all_members_began_to_drain_gets_their_blocks() {
    for member_count in [1, 3] {
        let mut cluster = Cluster::with_blocks(member_count);
        (0..member_count).for_each(|index| cluster.start_drain(index));
        let mut drain = Drain::new(DRAIN_TIMEOUT, 6 * SECOND, cluster.now);
        for step in 0..100 {
            // The joiner takes 5 s to leave `Standby`.
            if step == 25 {
                let joiner = cluster.add_node();
                cluster.nodes[joiner].is_cut_off = true;
            } else if step == 75 {
                cluster.nodes[member_count].is_cut_off = false;
            }
            let end = drain.poll_end(true, cluster.get_progress(0), cluster.now);
            assert!(
                end.is_none() || (step > 75 && end == Some(DrainEnd::Complete)),
                "{end:?} at step {step}"
            );
            cluster.run_for(POLL_INTERVAL);
        }
        assert_eq!(cluster.count_blocks(member_count), BLOCK_COUNT);
    }
}

#[test]
fn drain_without_the_store_ends_at_its_timeout_or_with_its_lease() {
    let mut cluster = Cluster::with_blocks(2);
    let mut drain = Drain::new(DRAIN_TIMEOUT, 6 * SECOND, cluster.now);
    assert_eq!(drain.poll_end(false, cluster.get_progress(0), cluster.now), Some(DrainEnd::NoLease));
    cluster.nodes[1].is_silent = true;
    assert_eq!(finish_drain(&mut cluster, 0), (DrainEnd::NotMarked, DRAIN_TIMEOUT));
}

/// The receiver of a split run in the ring without the node can be no target in the ring with it.
#[test]
fn drain_gives_its_blocks_to_the_targets_of_older_rings() {
    for has_store in [false, true] {
        let mut cluster = Cluster::new(5);
        let ranking = Ranking::new(&cluster.ring);
        let mut numbers = Vec::new();
        for number in 0..BLOCK_COUNT as u64 {
            let placement = Placement::new(&create_key(number - number % 4), &create_key(number));
            let batch = cluster.create_batch(0, number..number + 1);
            let request = ReserveRequest { placement, ..create_reserve_request(&batch, None, 0) };
            if list_targets(&ranking, placement)[0] == 0 {
                let mut run = cluster.nodes[0].store.reserve_run(&request, cluster.now, || true).unwrap();
                cluster.commit_block(run.results.remove(0).unwrap(), number);
                numbers.push((number, placement));
            }
        }
        cluster.nodes[1..].iter_mut().for_each(|node| node.is_cut_off = true);
        if has_store {
            cluster.start_drain(0);
        }
        let (end, duration) = finish_drain(&mut cluster, 0);
        assert!(
            end == DrainEnd::Complete && (duration < 8 * SECOND) == has_store,
            "{end:?} after {duration:?}"
        );
        assert!(has_store || duration == DRAIN_TIMEOUT, "{duration:?}");
        for (number, placement) in numbers {
            assert!(
                list_targets(&ranking, placement)[1..].iter().any(|&index| cluster.has_block(index, number))
            );
        }
        let number =
            (BLOCK_COUNT as u64..).find(|&number| list_targets(&ranking, get_placement(number))[0] == 0);
        let result =
            cluster.nodes[0].store.reserve(&cluster.namespace, &create_key(number.unwrap()), cluster.now);
        assert_eq!(result.err(), Some(NotReserved::NotTarget));
    }
}

#[test]
fn two_drains_without_the_store_offer_their_shared_blocks_at_a_bounded_rate_until_it_returns() {
    let mut cluster = Cluster::with_blocks(3);
    (0..2).for_each(|index| cluster.nodes[index].handover.set_drain_overdue(None));
    cluster.run_for(10 * SECOND);
    let exchange_count = cluster.exchange_count;
    cluster.run_for(20 * SECOND);
    assert!(cluster.exchange_count - exchange_count <= 100 && !cluster.get_progress(0).is_drained);
    (0..2).for_each(|index| cluster.start_drain(index));
    cluster.run_for(3 * SECOND);
    assert!((0..2).all(|index| cluster.get_progress(index).is_drained));
    assert_eq!(cluster.count_blocks(2), BLOCK_COUNT);
}

#[test]
fn drain_offers_its_blocks_again_after_an_outage_in_which_a_receiver_has_crashed() {
    let mut cluster = Cluster::with_blocks(4);
    let numbers = Vec::from_iter((0..BLOCK_COUNT as u64).filter(|&number| cluster.has_block(0, number)));
    cluster.nodes[0].handover.set_drain_overdue(None);
    cluster.run_for(4 * SECOND);
    assert!(cluster.get_progress(0).is_drained);
    cluster.nodes[1].is_silent = true;
    cluster.start_drain(0);
    assert_eq!(finish_drain(&mut cluster, 0).0, DrainEnd::Complete);
    assert!(numbers.into_iter().all(|number| (2..4).any(|index| cluster.has_block(index, number))));
}

#[test]
fn drain_counts_no_lost_block_if_the_targets_change_after_an_outage() {
    let mut cluster = Cluster::with_blocks(4);
    cluster.nodes[0].handover.set_drain_overdue(None);
    cluster.run_for(4 * SECOND);
    (0..2).for_each(|index| cluster.start_drain(index));
    cluster.poll_node(0).into_iter().for_each(|exchange| cluster.run_exchange(0, exchange));
    assert_eq!(finish_drain(&mut cluster, 0).0, DrainEnd::Complete);
    assert_eq!(cluster.nodes[0].handover.count_lost_blocks(cluster.now), 0);
}

#[test]
#[should_panic(expected = "known issue")]
fn each_run_has_a_target_while_two_nodes_drain_in_an_outage() {
    let cluster = Cluster::new(3);
    (0..2).for_each(|index| cluster.nodes[index].handover.set_drain_overdue(None));
    for number in 0..100 {
        let is_accepted = |index: usize| {
            cluster.nodes[index].store.reserve(&cluster.namespace, &create_key(number), cluster.now).is_ok()
        };
        assert!(
            cluster.list_targets(number).into_iter().any(is_accepted),
            "known issue: both targets refuse"
        );
    }
}

#[test]
fn drain_keeps_its_blocks_beside_two_members_that_lack_a_purge_of_other_blocks() {
    let mut cluster = Cluster::with_blocks(4);
    (2..4).for_each(|index| cluster.nodes[index].is_cut_off = true);
    (0..2).for_each(|index| assert_eq!(cluster.apply_purge(index, 1, Some("another version")), 0));
    cluster.start_drain(0);
    finish_drain(&mut cluster, 0);
    assert_eq!(cluster.count_hits(&[0]), BLOCK_COUNT);
}

#[test]
fn drain_without_a_working_target_ends_at_its_timeout() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.nodes[1].is_silent = true;
    cluster.start_drain(0);
    assert_eq!(finish_drain(&mut cluster, 0), (DrainEnd::TimedOut, DRAIN_TIMEOUT));
    assert_eq!(cluster.get_progress(0).required_count, cluster.count_blocks(0) as u64);
}

#[test]
#[should_panic(expected = "the blocks of which both nodes are the targets are lost")]
fn two_drains_in_one_outage_keep_the_blocks_of_which_both_nodes_are_the_targets() {
    let count_hits_after_drains = |drain_count: usize| {
        let mut cluster = Cluster::with_blocks(4);
        // The store confirms no `Standby`, so all rings keep these nodes as targets until they have stopped.
        let drain = Drain::new(DRAIN_TIMEOUT, 6 * SECOND, cluster.now);
        let deadline = cluster.now + DRAIN_TIMEOUT;
        while cluster.now < deadline {
            for node in &cluster.nodes[..drain_count] {
                drain.expedite_moves(&node.handover, false, cluster.now);
            }
            cluster.run_for(POLL_INTERVAL);
        }
        let is_shared = |&number: &u64| cluster.list_targets(number).iter().all(|&index| index < drain_count);
        let shared_count = (0..BLOCK_COUNT as u64).filter(is_shared).count();
        (0..drain_count).for_each(|index| cluster.remove_node(index));
        let hit_count = cluster.count_hits(&[]);
        assert!(hit_count >= BLOCK_COUNT - shared_count, "a block with a remaining target is lost");
        hit_count
    };
    assert_eq!(count_hits_after_drains(1), BLOCK_COUNT);
    assert_eq!(
        count_hits_after_drains(2),
        BLOCK_COUNT,
        "the blocks of which both nodes are the targets are lost"
    );
}

#[test]
fn member_that_leaves_after_an_empty_drain_causes_no_failed_exchange() {
    let mut cluster = Cluster::new(2);
    cluster.start_drain(0);
    cluster.run_for(2 * SECOND);
    cluster.nodes[0].is_silent = true;
    cluster.run_for(12 * SECOND);
    assert_eq!((cluster.exchange_count, cluster.counters.failed_exchanges.get()), (2, 0));
}

#[test]
fn drain_reaches_a_receiver_that_it_cannot_connect_to() {
    let mut cluster = Cluster::with_blocks(2);
    cluster.nodes[1].blocked_indexes = 0..1;
    cluster.start_drain(0);
    assert_eq!((finish_drain(&mut cluster, 0).0, cluster.count_blocks(1)), (DrainEnd::Complete, BLOCK_COUNT));
}

#[test]
fn first_offer_has_the_most_valuable_runs_and_keeps_each_together() {
    let mut cluster = Cluster::new(2);
    let runs: Vec<_> = (0..40).map(|index| cluster.put_run(0, 8 * index..8 * index + 8)).collect();
    (0..5).for_each(|_| cluster.record_reads(0, &runs[17]));
    cluster.start_drain(0);
    cluster.poll_node(0);
    let offer = cluster.nodes[0].handover.handle_list(cluster.get_epoch(1), None, cluster.now);
    let keys: Vec<_> = offer.blocks.iter().map(|block| block.key).collect();
    assert!(keys.chunks(8).all(|chunk| runs.iter().any(|run| run == chunk)));
    let is_offered = |index: usize| keys.contains(&runs[index][0]);
    assert_eq!(([16, 17, 18, 39].map(is_offered), offer.pending_count), ([false, true, false, true], 320));
}

#[test]
fn copy_that_the_receiver_already_has_takes_the_uses_of_the_drained_one() {
    let mut cluster = Cluster::new(2);
    let keys = [0, 1].map(|index| cluster.put_run(index, 0..1));
    (8..40).for_each(|number| cluster.put_block(1, number));
    (0..20).for_each(|_| cluster.record_reads(0, &keys[0]));
    cluster.start_drain(0);
    assert_eq!(finish_drain(&mut cluster, 0).0, DrainEnd::Complete);
    let [expected, found] = [0, 1].map(|index| {
        let store = &cluster.nodes[index].store;
        let mut blocks = store.select_copies(|handle, _| store.export_block(handle, cluster.now)).into_iter();
        blocks.find(|block| block.key == create_key(0)).unwrap().metadata
    });
    assert_eq!(found.history, expected.history);
    assert!(found.popularity > expected.popularity / 2, "{found:?}");
}

#[test]
#[should_panic(expected = "the copies on the drive have kept their slow receiver")]
fn drain_passes_a_slow_receiver_of_copies_that_are_only_on_a_drive() {
    let count_losses = |is_evicted: bool, has_slow_link: bool| {
        let mut cluster = Cluster::new(0);
        (cluster.memory_bytes, cluster.namespace.block_bytes) = (96 * MIB, 128 << 10);
        cluster.disk_config = Some(create_disk_config(1, 16_000));
        (0..3).for_each(|_| _ = cluster.add_node());
        cluster.run_for(SECOND);
        let numbers = Vec::from_iter((0..).filter(|&number| cluster.list_targets(number)[0] == 0).take(300));
        numbers.iter().for_each(|&number| cluster.put_block(0, number));
        cluster.run_for(SECOND);
        if is_evicted {
            for &number in &numbers {
                _ = cluster.nodes[0].store.evict_block(&cluster.namespace, &create_key(number));
            }
            assert_eq!(cluster.count_blocks(0), 0);
        }
        cluster.start_drain(0);
        let (deadline, mut pulls) = (cluster.now + DRAIN_TIMEOUT, Vec::new());
        let drain = Drain::new(DRAIN_TIMEOUT, 6 * SECOND, cluster.now);
        while cluster.now < deadline {
            drain.expedite_moves(&cluster.nodes[0].handover, false, cluster.now);
            for index in 0..3 {
                cluster.run_disk_jobs(index);
                for exchange in cluster.poll_node(index) {
                    match index == 1 && has_slow_link {
                        true => pulls.push((exchange, VecDeque::new())),
                        false => cluster.run_exchange(index, exchange),
                    }
                }
            }
            for (pull, replies) in &mut pulls {
                deliver_next_reply(&cluster, 1, pull, replies);
            }
            pulls
                .extract_if(.., |(pull, _)| pull.is_finished())
                .for_each(|(pull, _)| pull.finish(cluster.now));
            cluster.now += SECOND / 2;
        }
        assert!(cluster.count_blocks(1) > 0, "the slow receiver has made no progress");
        count_missing_blocks(&cluster, numbers)
    };
    assert_eq!([count_losses(false, true), count_losses(true, false)], [0; 2]);
    assert_eq!(count_losses(true, true), 0, "the copies on the drive have kept their slow receiver");
}

#[test]
fn drain_passes_a_receiver_with_a_slow_link_if_another_target_is_idle() {
    for block_count in [200, 600] {
        assert_eq!(
            count_losses_beside_slow_receiver(block_count, false),
            0,
            "the drain has kept its slow receiver"
        );
    }
}

#[test]
fn drain_sends_no_block_twice_while_its_own_link_is_the_limit() {
    assert!(count_losses_beside_slow_receiver(200, true) > 0);
}

/// The link carries 4 blocks in a second, so the drain needs about 41 of its 45 s.
#[test]
fn drain_that_fits_its_own_slow_link_is_complete() {
    let (mut cluster, numbers) = start_drain_of_large_blocks([8, 1, 3], 160);
    let (mut drain, mut pulls) = (Drain::new(DRAIN_TIMEOUT, 6 * SECOND, cluster.now), VecDeque::new());
    let end = loop {
        if let Some(end) = drain.poll_end(true, cluster.get_progress(0), cluster.now) {
            break end;
        }
        drain.expedite_moves(&cluster.nodes[0].handover, false, cluster.now);
        cluster.poll_node(0).into_iter().for_each(|exchange| cluster.run_exchange(0, exchange));
        for index in 1..3 {
            pulls.extend(cluster.poll_node(index).into_iter().map(|pull| (index, pull, VecDeque::new())));
        }
        // The pulls take turns, and one block ends the step.
        let mut has_sent_block = false;
        while !has_sent_block && let Some((index, mut pull, mut replies)) = pulls.pop_front() {
            has_sent_block = deliver_next_reply(&cluster, index, &mut pull, &mut replies);
            match pull.is_finished() {
                true => pull.finish(cluster.now),
                false => pulls.push_back((index, pull, replies)),
            }
        }
        cluster.now += SECOND / 4;
    };
    assert_eq!((count_missing_blocks(&cluster, numbers), end), (0, DrainEnd::Complete));
}

/// Returns three nodes with `weights`, and the numbers of the blocks on the first one, which drains.
fn start_drain_of_large_blocks(weights: [u32; 3], block_count: usize) -> (Cluster, Vec<u64>) {
    let mut cluster = Cluster::new(0);
    (cluster.memory_bytes, cluster.namespace.block_bytes) = (96 * MIB, 128 << 10);
    for weight in weights {
        let index = cluster.add_node();
        Arc::make_mut(&mut cluster.ring).members[index].weight = weight;
    }
    cluster.run_for(SECOND);
    let numbers =
        Vec::from_iter((0..).filter(|&number| cluster.list_targets(number)[0] == 0).take(block_count));
    numbers.iter().for_each(|&number| cluster.put_block(0, number));
    assert_eq!(cluster.count_blocks(0), block_count);
    cluster.start_drain(0);
    (cluster, numbers)
}

/// Delivers one reply to a `pull` of the node with `index`. Returns whether it had a payload.
fn deliver_next_reply(
    cluster: &Cluster,
    index: usize,
    pull: &mut Exchange,
    replies: &mut VecDeque<(Reply, Vec<u8>)>,
) -> bool {
    if let Some(request) = replies.is_empty().then(|| pull.poll_request(cluster.now)).flatten() {
        replies.extend(cluster.answer_request(pull, request));
    }
    let has_payload = replies.front().is_some_and(|(_, payload)| !payload.is_empty());
    cluster.deliver_replies(pull, Vec::from_iter(replies.pop_front()), Some(cluster.get_lease(index)));
    has_payload
}

fn count_missing_blocks(cluster: &Cluster, numbers: Vec<u64>) -> usize {
    numbers.into_iter().filter(|&number| !(1..3).any(|index| cluster.has_block(index, number))).count()
}

fn count_losses_beside_slow_receiver(block_count: usize, is_link_reserved: bool) -> usize {
    let (mut cluster, numbers) = start_drain_of_large_blocks([1; 3], block_count);
    let (deadline, mut slow_pulls) = (cluster.now + DRAIN_TIMEOUT, Vec::new());
    let drain = Drain::new(DRAIN_TIMEOUT, 6 * SECOND, cluster.now);
    while cluster.now < deadline {
        drain.expedite_moves(&cluster.nodes[0].handover, is_link_reserved, cluster.now);
        cluster.read_rings();
        for index in [0, 2] {
            cluster.poll_node(index).into_iter().for_each(|exchange| cluster.run_exchange(index, exchange));
        }
        // Each pull of node 1 gets one reply in a step.
        slow_pulls.extend(cluster.poll_node(1).into_iter().map(|pull| (pull, VecDeque::new())));
        for (pull, replies) in &mut slow_pulls {
            deliver_next_reply(&cluster, 1, pull, replies);
        }
        slow_pulls
            .extract_if(.., |(pull, _)| pull.is_finished())
            .for_each(|(pull, _)| pull.finish(cluster.now));
        cluster.now += SECOND / 2;
    }
    assert!(cluster.count_blocks(1) > 0, "the slow receiver has made no progress");
    count_missing_blocks(&cluster, numbers)
}
