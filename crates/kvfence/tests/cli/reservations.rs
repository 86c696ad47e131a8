//! One tenant's unfinished writes leave room for those of the others.

use std::time::Instant;

use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Refusal, ReserveOutcome};
use kvfence_node::store::RESERVATION_TIMEOUT;

use crate::max_age::NodeConnection;
use crate::support::{start_cluster_with_flags, wait_until};

#[test]
fn tenant_with_many_connections_does_not_take_all_reservations() {
    let cluster = start_cluster_with_flags(1, "--memory 512MiB");
    let mut connections = Vec::new();
    let mut reserve_block = |tenant: &str, key: u8| {
        let mut connection = NodeConnection::open(&cluster.nodes[0].address);
        let mut batch = connection.create_batch(BlockKey([key; 32]));
        (batch.namespace.tenant, batch.namespace.block_bytes) = (tenant.into(), 64 << 20);
        let outcome = connection.reserve_blocks(batch);
        connections.push(connection);
        matches!(outcome, ReserveOutcome::Granted(_))
    };
    let granted_count = (0..6).filter(|&key| reserve_block("acme", key)).count();
    assert!(reserve_block("globex", 0), "acme has {granted_count} reservations");
    assert_eq!(granted_count, 3);
}

/// The first write has sent no byte, so it needs no memory yet.
#[test]
#[should_panic(expected = "known issue")]
fn write_succeeds_while_reservations_without_data_fill_the_quota() {
    let cluster = start_cluster_with_flags(1, "--tenant-quota acme=4KiB");
    let mut connection = NodeConnection::open(&cluster.nodes[0].address);
    let batches = [0, 1].map(|key| connection.create_batch(BlockKey([key; 32])));
    let [first, second] = batches.map(|batch| connection.reserve_blocks(batch));
    assert!(matches!(first, ReserveOutcome::Granted(_)), "{first:?}");
    assert!(matches!(second, ReserveOutcome::Granted(_)), "known issue: {second:?}");
}

/// The node cannot know whether an unfinished write will finish. `journal/quota-and-unfinished-writes.md` has the proof.
#[test]
fn write_is_refused_only_for_as_long_as_unfinished_writes_fill_the_quota() {
    let cluster = start_cluster_with_flags(1, "--tenant-quota acme=4KiB");
    let [mut stalled_writer, mut writer] = [(); 2].map(|()| NodeConnection::open(&cluster.nodes[0].address));
    let [first, second] = [0, 1].map(|key| writer.create_batch(BlockKey([key; 32])));
    let started_at = Instant::now();
    assert!(matches!(stalled_writer.reserve_blocks(first), ReserveOutcome::Granted(_)));
    wait_until("the stalled write has lost its memory", || match writer.reserve_blocks(second.clone()) {
        ReserveOutcome::Granted(_) => true,
        ReserveOutcome::Refused(Refusal::QuotaExceeded) => false,
        outcome => panic!("{outcome:?}"),
    });
    assert!(started_at.elapsed() >= RESERVATION_TIMEOUT, "the first write lost its reservation early");
}
