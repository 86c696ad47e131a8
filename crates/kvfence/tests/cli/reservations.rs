//! One tenant's unfinished writes leave room for those of the others.

use std::time::Instant;

use kvfence_client::{ClientConfig, Identity};
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{CommitOutcome, Refusal, Request, ReserveOutcome};
use kvfence_node::store::RESERVATION_TIMEOUT;

use crate::max_age::NodeConnection;
use crate::support::{TIMEOUT, create_client, start_cluster_with_flags, wait_until};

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
fn write_succeeds_while_reservations_without_data_fill_the_quota() {
    let cluster = start_cluster_with_flags(1, "--tenant-quota acme=4KiB");
    let mut connection = NodeConnection::open(&cluster.nodes[0].address);
    let batches = [0, 1].map(|key| connection.create_batch(BlockKey([key; 32])));
    let [first, second] = batches.map(|batch| connection.reserve_blocks(batch));
    assert!(matches!(first, ReserveOutcome::Granted(_)), "{first:?}");
    assert!(matches!(second, ReserveOutcome::Granted(_)), "{second:?}");
    assert_eq!(connection.try_put_block(BlockKey([2; 32])), CommitOutcome::Committed);
}

/// The node cannot know whether an unfinished write will finish. `journal/quota-and-unfinished-writes.md` has the proof.
#[test]
fn write_is_refused_only_for_as_long_as_unfinished_writes_fill_the_quota() {
    let cluster = start_cluster_with_flags(1, "--tenant-quota acme=4KiB");
    let [mut stalled_writer, mut writer] = [(); 2].map(|()| NodeConnection::open(&cluster.nodes[0].address));
    let started_at = Instant::now();
    stalled_writer.upload_block(BlockKey([0; 32]));
    // The reply shows that the node has read the data.
    stalled_writer.call(Request::Ping { payload_bytes: 0 });
    wait_until("the stalled write has lost its memory", || match writer.try_put_block(BlockKey([1; 32])) {
        CommitOutcome::Committed => true,
        CommitOutcome::Refused(Refusal::QuotaExceeded) => false,
        outcome => panic!("{outcome:?}"),
    });
    assert!(started_at.elapsed() >= RESERVATION_TIMEOUT, "the first write lost its reservation early");
}

#[test]
fn store_that_exceeds_the_quota_keeps_its_leading_blocks() {
    for block_kibibytes in [4, 1024] {
        let cluster =
            start_cluster_with_flags(1, &format!("--tenant-quota acme={}KiB", 12 * block_kibibytes));
        let client = create_client(ClientConfig {
            host_cache_bytes: Some(0),
            ..ClientConfig::new(cluster.get_seeds())
        });
        let block_bytes = block_kibibytes << 10;
        let identity = Identity::builder("acme", "v1", "layout").block_tokens(1).block_bytes(block_bytes);
        let (keys, mut state) =
            (identity.build().unwrap().derive_keys(&[1; 64]).unwrap(), vec![1; 64 * block_bytes]);
        client.store(&keys, &state, TIMEOUT).unwrap();
        assert_eq!(client.restore(&keys, &mut state, TIMEOUT).unwrap().prefix_blocks, 12);
    }
}
