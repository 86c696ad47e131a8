//! Moves to a receiver that is at a limit on unfinished writes.

use super::SECOND;
use super::cluster::{BLOCK_COUNT, Cluster};
use crate::state::store::Reservation;
use crate::test_support::create_key;

/// Returns a cluster whose node 0 drains, and the unfinished writes that fill the memory of node 1.
fn start_drain_to_busy_receiver() -> (Cluster, Vec<Reservation>) {
    let mut cluster = Cluster::new(2);
    (0..BLOCK_COUNT as u64).for_each(|number| cluster.put_block(0, number));
    let reserve =
        |number| cluster.nodes[1].store.reserve(&cluster.namespace, &create_key(number), cluster.now);
    let reservations = (BLOCK_COUNT as u64..).map_while(|number| reserve(number).ok()).collect();
    cluster.start_drain(0);
    (cluster, reservations)
}

#[test]
fn drain_waits_until_stalled_writes_have_ended() {
    let (mut cluster, reservations) = start_drain_to_busy_receiver();
    cluster.run_for(6 * SECOND);
    drop(reservations);
    cluster.run_for(5 * SECOND);
    assert_eq!((cluster.count_blocks(1), cluster.get_progress(0).is_drained), (BLOCK_COUNT, true));
}

#[test]
fn limit_that_persists_declines_its_blocks_and_does_not_stop_the_queue() {
    let (mut cluster, _reservations) = start_drain_to_busy_receiver();
    cluster.run_for(20 * SECOND);
    assert!(cluster.get_progress(0).is_drained);
    assert_eq!(cluster.nodes[0].handover.count_lost_blocks(cluster.now), BLOCK_COUNT as u64);
}
